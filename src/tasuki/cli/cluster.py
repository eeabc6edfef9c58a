"""Commands that run a cluster: `up`, `upgrade`, `node` and `cluster`."""

import sys
from contextlib import suppress
from pathlib import Path
from threading import Thread
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Timeout, remote
from tasuki.errors import TasukiError

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.fabric import Fabric

LINK_MBPS = 1000
"""The capacity of a link for which none is given."""
PANEL = "Run a cluster"

app = typer.Typer()
node_app = typer.Typer(no_args_is_help=True, help="Start and stop single processes on this machine.")
cluster_app = typer.Typer(
    no_args_is_help=True, help="Prepare, stop and start a cluster; change its machines and secrets."
)

State = Annotated[
    Path, typer.Option("--state", envvar="TASUKI_STATE", metavar="DIR", help="The cluster's state folder.")
]
ProcessName = Annotated[str, typer.Argument(help="A name from cluster.json.")]
DeliverTo = Annotated[
    list[str] | None,
    typer.Option(
        metavar="NETWORK", help="Where hosts may send and receive. Repeat it.", show_default="loopback"
    ),
]
VxlanHost = Annotated[
    str | None,
    typer.Option(metavar="IP", help="Where endpoints take VXLAN.", show_default="127.0.0.1"),
]
# Gains delays that are the links' and not the emulator's: a call on an idle link took 3.3 ms, against 107 ms
# with batching on a full machine. It is off because batches are what carry a million packets a second, and
# because a node that is scheduled late can then drop packets. Turn it on to measure delay or goodput at low
# rates. See journal/runs/measuring-with-real-tcp.md and journal/decisions/batching.md.
ExactTiming = Annotated[
    bool | None,
    typer.Option(help="For measuring delay at low rates: no batching, and no bursts past a link's capacity."),
]
# Without rings, every packet crosses every link through its socket, as it does between machines. That gains
# an emulation in which switches share no memory. Rings are on because they save three of a hop's four passes
# over each packet. Turn them off to measure links as sockets. See journal/decisions/shared-rings.md.
SharedRings = Annotated[
    bool | None,
    typer.Option(help="Carry a link's packets in shared memory, not in its socket.", show_default="on"),
]
STORE_HELP = "sqlite, etcd (three members are started), or etcd:HOST:PORT,... for one that runs already."


@app.command(rich_help_panel=PANEL)
def up(
    state: State,
    fabric: Annotated[
        Path | None, typer.Argument(help="The fabric, as JSON or YAML.", dir_okay=False)
    ] = None,
    store: Annotated[str | None, typer.Option(help=STORE_HELP, show_default="sqlite")] = None,
    orchestrators: Annotated[int | None, typer.Option(min=1, help="How many.", show_default="1")] = None,
    vxlan_host: VxlanHost = None,
    deliver_to: DeliverTo = None,
    exact_timing: ExactTiming = None,
    shared_rings: SharedRings = None,
    # Gains a crash that lasts, with no figure measured. It is off because nothing then heals by itself. Turn
    # it on to test faults, or to look at what a dead process left. No journal entry is about it.
    no_restart: Annotated[bool, typer.Option("--no-restart", help="Leave dead processes dead.")] = False,
    cluster: Annotated[Path | None, typer.Option(help="A file from `tasuki cluster init`.")] = None,
    machine: Annotated[str | None, typer.Option(help="Which machine of that file this is.")] = None,
    stop_with_stdin: Annotated[bool, typer.Option("--stop-with-stdin", hidden=True)] = False,
    take_over: Annotated[bool, typer.Option("--take-over", hidden=True)] = False,
    rehearse: Annotated[bool, typer.Option("--rehearse", hidden=True)] = False,
) -> None:
    """Run a cluster, or this machine's share of one, until interrupted. An old DIR resumes.

    Examples:
      tasuki up fabric.json --state run
      tasuki up fabric.json --state run --vxlan-host 198.18.0.1 --deliver-to 198.18.0.0/24
      tasuki up --cluster kestrel.cluster --machine a --state /var/lib/tasuki
    """
    import msgspec

    from tasuki.cluster import StateFolder
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.service import Conduct
    from tasuki.cluster.up import Choices, rehearse_taking_over, up_again, up_alone, up_as
    from tasuki.software import THIS_SOFTWARE
    from tasuki.system.logs import configure_logging

    configure_logging("supervisor")
    folder = StateFolder(state)
    conduct = Conduct(
        not no_restart,
        stop_with_stdin,
        on_waiting=lambda blueprint: _say_waiting(blueprint, machine),
        on_ready=lambda blueprint: _say_ready(blueprint, folder.info_file),
    )
    choices = Choices(
        store, orchestrators, vxlan_host, tuple(deliver_to or ()) or None, exact_timing, shared_rings
    )
    if take_over and rehearse:
        rehearse_taking_over(folder)
        typer.echo(msgspec.json.encode(THIS_SOFTWARE))
    elif take_over:
        up_again(folder, conduct)
    elif fabric and not (cluster or machine):
        up_alone(_read_fabric(fabric), folder, conduct, choices)
    elif cluster and machine and not fabric and choices == Choices():
        up_as(machine, Blueprint.read(cluster), folder, conduct)
    else:
        raise typer.BadParameter("give FABRIC, or else --cluster and --machine, whose file settles the rest")


@node_app.command()
def start(
    name: ProcessName,
    state: State,
    wipe: Annotated[bool, typer.Option("--wipe", help="Empty its disk first.")] = False,
    # Gains a store that serves while one member is down and a second has rebooted. The time saved was not
    # measured. It is off because an old disk that votes can lose acknowledged writes. Turn it on only in that
    # case, if the disk is surely current. See journal/decisions/a-store-member-with-an-old-disk.md.
    trust_disk: Annotated[
        bool,
        typer.Option(
            "--trust-disk",
            help="Let a store member vote on its own word. If its disk is old, writes may be lost.",
        ),
    ] = False,
) -> None:
    """Start a dead process. Returns once cluster.json has its pid, which is before it is ready.

    Example:
      tasuki node start p00-tor00 --state run --wipe
    """
    from tasuki.cluster.requests import StartProcess, ask
    from tasuki.cluster.state import StateFolder

    ask(StateFolder(state), StartProcess(name, wipe, trust_disk))


@node_app.command()
def stop(name: ProcessName, state: State) -> None:
    """Kill a process without draining it, and keep it down until `tasuki node start`.

    Example:
      tasuki node stop store-1 --state run
    """
    from tasuki.cluster.requests import StopProcess, ask
    from tasuki.cluster.state import StateFolder

    ask(StateFolder(state), StopProcess(name))


@app.command(rich_help_panel=PANEL)
def upgrade(
    state: State,
    wait: Annotated[bool, typer.Option(help="Return only once all is replaced, or is blocked.")] = True,
    check: Annotated[
        bool, typer.Option("--check", help="Only check. Do this before a planned stop.")
    ] = False,
    allow_drops: Annotated[
        bool, typer.Option("--allow-drops", help="Go on although some deployments would stop serving.")
    ] = False,
    timeout_s: Timeout = 3600,
) -> None:
    """Replace this machine's running Tasuki with the one that runs this command, while traffic flows.

    Run it on every machine. They take turns, and each switch is drained before it restarts.
    It is refused if a deployment's split is known to be wrong, and no new one fits.

    Example:
      tasuki upgrade --state /var/lib/tasuki
    """
    import asyncio

    from tasuki import __version__
    from tasuki.cluster import StateFolder
    from tasuki.cluster import upgrade as upgrading

    folder, said = StateFolder(state), [""]

    def say(machine: "api.Machine") -> None:
        if machine.waiting_for and machine.waiting_for != said[-1]:
            said.append(machine.waiting_for)
            typer.echo(f"waiting for {machine.waiting_for}", err=True)

    is_checked = check or (not allow_drops and upgrading.has_an_orchestrator(folder))
    at_stake = asyncio.run(upgrading.deployments_at_stake(folder)) if is_checked else []
    if at_stake:
        remedy = "An upgrade would drop their packets, and nothing has changed. Free some room first."
        typer.echo("\n".join([*at_stake, remedy]), err=True)
        raise typer.Exit(ExitCode.REFUSED)
    if check:
        typer.echo(f"Tasuki {__version__} can serve every deployment.")
        return
    replaced = upgrading.begin(folder)
    typer.echo(f"The supervisor is now Tasuki {__version__}, and has {len(replaced)} processes to replace.")
    if not wait:
        return
    machine = upgrading.wait(folder, replaced, timeout_s=timeout_s, on_progress=say)
    for reason in machine.blocked:
        typer.echo(f"blocked: {reason.message}")
    if any(reason.code != "registers" for reason in machine.blocked):
        typer.echo("It goes on once that switch is drained, as by `tasuki drain SWITCH --allow-drops`.")
    if machine.blocked:
        raise typer.Exit(ExitCode.REFUSED)
    typer.echo(f"Machine {machine.name} runs Tasuki {machine.version}.")


@cluster_app.command()
def init(
    fabric: Annotated[Path, typer.Argument(help="The fabric, as JSON or YAML.", dir_okay=False)],
    out: Annotated[Path, typer.Option(help="The cluster file to write. It holds every secret.")],
    machine: Annotated[list[str], typer.Option(metavar="NAME=HOST", help="Runs switches. Repeat it.")],
    control_machine: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=HOST", help="Runs only the control plane, which otherwise is spread."),
    ] = None,
    store: Annotated[str, typer.Option(help=STORE_HELP)] = "etcd",
    orchestrators: Annotated[int, typer.Option(min=1, help="How many.")] = 3,
    first_port: Annotated[int, typer.Option(min=1, help="Each machine's ports count up from here.")] = 7400,
    deliver_to: DeliverTo = None,
) -> None:
    """Share the roles among machines, and write the file from which each starts its share.

    Example:
      tasuki cluster init fabric.json --out kestrel.cluster --machine a=host-a --machine b=host-b
    """
    from tasuki.cluster.layout.machines import draft_cluster
    from tasuki.wire.directory import LOOPBACK_ONLY

    require_absent(out)
    blueprint = draft_cluster(
        _read_fabric(fabric),
        _hosts(machine),
        control_hosts=_hosts(control_machine or []),
        first_port=first_port,
        store=store,
        orchestrators=orchestrators,
        deliver_to_networks=deliver_to or LOOPBACK_ONLY,
    )
    blueprint.write(out)
    typer.echo(f"Wrote {out}. Copy it to each machine, keep it secret, and run there:")
    for name in blueprint.machines:
        typer.echo(
            f"  tasuki up --cluster {out.name} --machine {name} --state DIR  # {_census(blueprint, name)}"
        )


@cluster_app.command()
def rotate(
    file: Annotated[
        Path | None, typer.Argument(help="The cluster file in use.", dir_okay=False, exists=True)
    ] = None,
    out: Annotated[
        Path | None, typer.Option(help="The cluster file to write. It holds every secret.")
    ] = None,
    state: Annotated[
        Path | None, typer.Option(envvar="TASUKI_STATE", metavar="DIR", help="Alone, for one machine.")
    ] = None,
) -> None:
    """Replace the operator's token, the cluster's secret and every certificate, while traffic flows.

    A cluster on one machine changes at once. For several, it writes a file for `tasuki cluster use`.

    Examples:
      tasuki cluster rotate --state run
      tasuki cluster rotate kestrel.cluster --out kestrel-2.cluster
    """
    from tasuki.cluster import RunningCluster
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.layout.machines import with_new_secrets

    if file and out:
        require_absent(out)
        old = Blueprint.read(file)
        new, authorities = with_new_secrets(old), out.with_name(f"{out.name}.pem")
        new.write(out)
        authorities.write_text(new.authority + old.authority)
        typer.echo(f"Wrote {out}. First have every client trust {authorities}. Then run on each machine:")
        typer.echo(f"  tasuki cluster use {out.name} --state DIR")
    elif state and not (file or out):
        cluster = RunningCluster(state)
        cluster.rotate_alone()
        typer.echo(f"The secrets are new. The operator's token is in {cluster.state.info_file}.")
    else:
        raise typer.BadParameter("give FILE and --out, or else --state")


@cluster_app.command()
def use(
    file: Annotated[Path, typer.Argument(help="The next cluster file.", dir_okay=False, exists=True)],
    state: State,
) -> None:
    """Give this machine a file from `cluster rotate`, `add`, `move` or `remove`. Then see `tasuki machines`.

    Example:
      tasuki cluster use kestrel-2.cluster --state /var/lib/tasuki
    """
    from tasuki.cluster import RunningCluster
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.errors import ConflictError

    rotated = Blueprint.read(file)
    running = RunningCluster(state)
    if rotated.layout not in Blueprint.read(running.state.blueprint_file).layouts:
        running.change_layout_to(rotated)
        typer.echo(
            f"This machine has the layout {rotated.layout}. `tasuki machines` shows how far all have come."
        )
        return
    under_way = _secrets_in_use(state, rotated)
    if len(under_way) > 1 and rotated.secrets().label not in under_way:
        raise ConflictError("Other machines have been given another file. All must get the same one.")
    running.rotate_to(rotated)
    typer.echo("This machine has that file's secrets. `tasuki machines` shows how far all have come.")


def _secrets_in_use(state: Path, rotated: "Blueprint") -> set[str]:
    """Ask the leader for the machines' labels. A machine from before a rotation needs the file's secrets."""
    from tempfile import NamedTemporaryFile

    from tasuki.client import Client
    from tasuki.cluster.layout.blueprint import Blueprint
    from tasuki.cluster.state import StateFolder
    from tasuki.errors import ForbiddenError, UnavailableError

    try:
        with Client.from_state(state) as client:
            machines = client.machines()
    except (ForbiddenError, UnavailableError):
        with NamedTemporaryFile("w") as authority:
            own = Blueprint.read(StateFolder(state).blueprint_file)
            print(own.authority, rotated.authority, sep="", file=authority, flush=True)
            with Client(rotated.api_urls(), rotated.operator_token, authority=Path(authority.name)) as client:
                machines = client.machines()
    return {label for machine in machines for label in machine.secrets}


@cluster_app.command("stop")
@remote
def stop_cluster(session: "Session") -> None:
    """End all traffic and save every counter and register, so that all machines can be shut down.

    On one machine, Ctrl-C does this by itself.

    Example:
      tasuki cluster stop
    """
    session.client.stop_cluster()
    session.say({"stopped": True}, "All is saved. Traffic flows again once every machine has restarted.")


@cluster_app.command("start")
@remote
def start_cluster(session: "Session") -> None:
    """Carry traffic again after `cluster stop`, without waiting for every machine to restart.

    Example:
      tasuki cluster start
    """
    session.client.start_cluster()
    session.say({"stopped": False}, "The deployments are being loaded.")


def require_absent(out: Path) -> None:
    from tasuki.errors import ConflictError

    if out.exists():
        raise ConflictError(f"{out} exists, and a cluster may depend on its secrets. Remove it first.")


def _read_fabric(file: Path) -> "Fabric":
    """Another tool's topology is taken as `tasuki fabric import` would write it with no options."""
    from tasuki.fabric import is_foreign_topology, load_fabric, parse_document

    document = parse_document(file.read_bytes(), "The fabric")
    if not is_foreign_topology(document):
        return load_fabric(document)
    from tasuki.cli.generate import imported
    from tasuki.workload import RMT

    return imported(str(file), RMT, LINK_MBPS)


def _hosts(options: list[str]) -> dict[str, str]:
    """A bare HOST is its own name."""
    hosts = {name: host or name for name, _, host in (option.partition("=") for option in options)}
    if len(hosts) < len(options):
        raise typer.BadParameter("two machines have the same name")
    return hosts


def _census(blueprint: "Blueprint", machine: str | None = None) -> str:
    from collections import Counter

    processes = blueprint.share(machine) if machine else blueprint.processes
    return ", ".join(f"{role} x{n}" for role, n in Counter(p.role for p in processes.values()).items())


def _say_waiting(blueprint: "Blueprint", machine: str | None) -> None:
    control = {process.machine: None for process in blueprint.processes.values() if not process.role.is_node}
    typer.echo(f"Started on {machine}: {_census(blueprint, machine)}.")
    typer.echo(f"Waiting for the control plane, which runs on {', '.join(control)}.")


def _say_ready(blueprint: "Blueprint", info_file: Path) -> None:
    typer.echo(f"The cluster is up: {_census(blueprint)}.")
    typer.echo(f"API: {' '.join(blueprint.api_urls())}")
    typer.echo(f"For a link to the page, run: tasuki page --state {info_file.parent}")
    typer.echo(f"The operator's token is in {info_file}. Ctrl-C stops everything on this machine.")
    if sys.stdout.isatty():  # Whoever reads a log could use the link.
        Thread(target=_say_link, args=[info_file.parent], daemon=True).start()


def _say_link(state: Path) -> None:
    from tasuki.client import Client

    with suppress(TasukiError), Client.from_state(state) as client:
        typer.echo(f"The page: {client.page_link()}")
