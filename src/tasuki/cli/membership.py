"""`cluster add`, `move` and `remove`, which write the next cluster file, and `cluster unit`."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.cluster import State, require_absent

if TYPE_CHECKING:
    from tasuki.cluster.layout.blueprint import Blueprint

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
    _write(state, out, lambda now: with_machine(now, name, host or name, runs_nodes=not control_only))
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

    _write(state, out, lambda now: with_control_moved(now, processes, to))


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

    _write(state, out, lambda now: without_machine(now, machine, control_to=control_to))


def _write(state: Path, out: Path, change: "Callable[[Blueprint], Blueprint]") -> None:
    from tasuki.cluster import StateFolder
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.layout.membership import machines_with_a_quorum

    require_absent(out)
    folder = StateFolder(state)
    folder.read_info()  # Only a machine that runs is known to have the present nodes.
    present = Blueprint.read(folder.blueprint_file)
    changed = change(present)
    _require_settled(state, present, changed)
    changed.write(out)
    for machine in machines_with_a_quorum(changed):
        typer.echo(f"warning: {machine} has most store members, so the store cannot outlive it.", err=True)
    if changed.api_urls() != present.api_urls():
        typer.echo(
            f"Give clients tls/authority.pem, and the API's new addresses: {' '.join(changed.api_urls())}"
        )
    typer.echo(f"Wrote {out}. Run on each of {', '.join(present.machines)} that is up:")
    typer.echo(f"  tasuki cluster use {out.name} --state DIR")


def _require_settled(state: Path, present: "Blueprint", changed: "Blueprint") -> None:
    """The control plane restarts in turns for a new layout, so all of it that stays must be in order."""
    from tasuki.client import Client
    from tasuki.errors import ConflictError

    with Client.from_state(state) as client:
        machines, failures = client.machines(), client.cluster().failures
    moved = {name for name, process in present.processes.items() if changed.processes.get(name) != process}
    # The other members' restarts wait for a member that is down, so its move cannot wait for them.
    mends_the_store = any(each.role == "store" and each.name in moved for each in failures)
    for each in (each for each in machines if each.name in changed.machines):
        is_away = each.state in ("silent", "off")
        if not is_away and (each.layout != present.layout or (each.waiting_for and not mends_the_store)):
            raise ConflictError(
                f"Machine {each.name} has yet to finish the last change: see `tasuki machines`."
            )
    for failure in failures:
        if failure.role == "store" and present.store == "etcd" and failure.name not in moved:
            raise ConflictError(
                f"{failure.name} is down. First bring it back, move it, or remove its machine."
            )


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
