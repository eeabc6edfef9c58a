"""`cluster add`, `move` and `remove`, which write the next cluster file, and `cluster unit`."""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.cluster import State, require_absent

if TYPE_CHECKING:
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.layout.next_change import SeenCluster

app = typer.Typer()

_Out = Annotated[Path, typer.Option(help="The cluster file to write. It holds every secret.")]


@app.command()
def add(
    machine: Annotated[str, typer.Argument(metavar="NAME=HOST")],
    state: State,
    out: _Out,
    control_only: Annotated[bool, typer.Option("--control-only", help="It is never given a node.")] = False,
) -> None:
    """Write a cluster file with one more machine. `machines move` and `cluster move` then give it work.

    Example:
      tasuki cluster add d=host-d --state /var/lib/tasuki --out kestrel-2.cluster
    """
    from tasuki.cluster.layout.membership import with_machine

    name, _, host = machine.partition("=")
    _write(state, out, lambda now, _: with_machine(now, name, host or name, runs_nodes=not control_only))
    typer.echo(f"Then on {name}:\n  tasuki up --cluster {out.name} --machine {name} --state DIR")


@app.command()
def move(
    processes: Annotated[list[str], typer.Argument(help="Such as store-2, orchestrator-2 and controller-1.")],
    to: Annotated[str, typer.Option(help="The machine that is to run them.")],
    state: State,
    out: _Out,
) -> None:
    """Write a cluster file in which some processes of the control plane run on another machine.

    Example:
      tasuki cluster move store-2 orchestrator-2 --to d --state /var/lib/tasuki --out kestrel-3.cluster
    """
    from tasuki.cluster.layout.membership import with_control_moved

    _write(state, out, lambda now, _: with_control_moved(now, processes, to))


@app.command()
def remove(
    machine: Annotated[str, typer.Argument(help="One that `tasuki machines drain` has emptied.")],
    state: State,
    out: _Out,
    control_to: Annotated[
        str | None, typer.Option(help="Where its part of the control plane goes. By default, where least is.")
    ] = None,
) -> None:
    """Write a cluster file without a machine. It may be running, or lost for good.

    Example:
      tasuki cluster remove c --control-to d --state /var/lib/tasuki --out kestrel-3.cluster
    """
    from tasuki.cluster.layout.membership import without_machine

    _write(state, out, lambda now, away: without_machine(now, machine, control_to=control_to, away=away))


def _write(state: Path, out: Path, change: "Callable[[Blueprint, set[str]], Blueprint]") -> None:
    """`change` gets the present layout, and the machines that do not answer."""
    from tasuki.cluster import StateFolder
    from tasuki.cluster.layout import next_change
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.layout.membership import machines_with_a_quorum

    require_absent(out)
    folder = StateFolder(state)
    folder.read_info()  # Only a machine that runs is known to have the present nodes.
    present = Blueprint.read(folder.blueprint_file)
    seen = _look_at(state, present)
    changed = change(present, seen.away)
    next_change.require_ready(present, changed, seen)
    changed.write(out)
    for machine in machines_with_a_quorum(changed):
        typer.echo(f"warning: {machine} has most store members, so the store cannot outlive it.", err=True)
    if changed.api_urls() != present.api_urls():
        typer.echo(
            f"Give clients tls/authority.pem, and the API's new addresses: {' '.join(changed.api_urls())}"
        )
    typer.echo(f"Wrote {out}. Run on each of {', '.join(present.machines)} that is up:")
    typer.echo(f"  tasuki cluster use {out.name} --state DIR")


def _look_at(state: Path, present: "Blueprint") -> "SeenCluster":
    """Ask the leader. If none answers, ask the store's members, since the change may be what brings one."""
    from tasuki.client import Client
    from tasuki.cluster import Role, StateFolder
    from tasuki.cluster.agent import silent_members
    from tasuki.cluster.layout.next_change import SeenCluster
    from tasuki.errors import UnavailableError

    try:
        with Client.from_state(state) as client:
            machines, failures = client.machines(), client.cluster().failures
    except UnavailableError as error:
        down = asyncio.run(silent_members(present, StateFolder(state)))
        return SeenCluster((), down, {present.seat(each).machine for each in down}, no_leader=str(error))
    down = {each.name for each in failures} & set(present.names(Role.STORE))
    return SeenCluster(machines, down, {each.name for each in machines if each.state in ("silent", "off")})


@app.command()
def unit(
    state: State,
    fabric: Annotated[Path | None, typer.Argument(help="As for `up`.", dir_okay=False, exists=True)] = None,
    cluster: Annotated[Path | None, typer.Option(help="As for `up`.", dir_okay=False, exists=True)] = None,
    machine: Annotated[str | None, typer.Option(help="As for `up`.")] = None,
    user: Annotated[str | None, typer.Option(help="Who is to run it.", show_default="you")] = None,
) -> None:
    """Print a systemd unit that runs `tasuki up` with these arguments.

    Example:
      tasuki cluster unit --cluster /etc/kestrel.cluster --machine a --state /var/lib/tasuki --user tasuki
    """
    import getpass

    from tasuki.cluster.systemd import unit_text

    if fabric and not (cluster or machine):
        share = [str(fabric.absolute())]
    elif cluster and machine and not fabric:
        share = ["--cluster", str(cluster.absolute()), "--machine", machine]
    else:
        raise typer.BadParameter("give FABRIC, or else --cluster and --machine")
    command = [sys.executable, "-P", "-m", "tasuki", "up", *share, "--state", str(state.absolute())]
    typer.echo(unit_text(command, user or getpass.getuser()), nl=False)
