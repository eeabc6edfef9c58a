"""`machines`, and its `off`, `drain`, `move` and `cancel`."""

from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer.core import TyperGroup

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.fabric import warn_of_losses
from tasuki.cli.remote.options import Timeout, remote
from tasuki.errors import NotFoundError

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session


class _ListsByDefault(TyperGroup):
    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        names_no_command = not args or (args[0].startswith("-") and args[0] not in ctx.help_option_names)
        return super().parse_args(ctx, ["list", *args] if names_no_command else args)


app = typer.Typer(cls=_ListsByDefault, help="List the machines, give up a silent one, or move their nodes.")

_Machine = Annotated[str, typer.Argument(help="The machine, as `tasuki machines` lists it.")]
_Wait = Annotated[bool, typer.Option(help="Return only once it is done or blocked.")]
# Gains a machine that can be emptied while tenants have ports on it. It is off because a rack that moves gets
# a new VXLAN address, and what its hosts send to the old one is lost uncounted. Turn it on once you can point
# those hosts elsewhere. See journal/decisions/adding-and-removing-machines.md.
_AllowDrops = Annotated[
    bool, typer.Option("--allow-drops", help="Also move racks that have ports. Their addresses change.")
]


@app.command("list")
@remote
def list_machines(session: "Session") -> None:
    """Show which machines answer, and how far an upgrade or a rotation has come. This is the default.

    Example:
      tasuki machines
    """
    from tasuki.cli import display

    session.show(session.client.machines(), display.machines)


@app.command()
@remote
def off(session: "Session", name: _Machine, wait: _Wait = True, timeout_s: Timeout = 300) -> None:
    """Say that a silent machine is off. After 60 s of silence, no edit, write or register waits for it.

    Make sure that it is: a register that it holds goes on without its latest writes. If it returns, it goes
    back into service by itself.

    Example:
      tasuki machines off c
    """
    from tasuki.cli import display

    machine = session.client.say_machine_is_off(name)
    warn_of_losses(machine.registers_at_stake)
    if wait:
        with session.progress(f"{name}: waiting until it has been silent for long enough"):
            machine = session.client.wait_until_off(name, timeout_s=timeout_s)
    session.show(machine, display.machine_outage)


@app.command()
@remote
def drain(
    session: "Session",
    name: _Machine,
    to: Annotated[str | None, typer.Option(help="By default, the machines with fewest nodes.")] = None,
    allow_drops: _AllowDrops = False,
    wait: _Wait = True,
    timeout_s: Timeout = 1800,
) -> None:
    """Move all of a machine's switches and racks to others, while traffic flows. Exits with 3 if any stay.

    Example:
      tasuki machines drain c --to d
    """
    from tasuki import api

    wanted = api.MoveRequest(nodes=list(session.client.machine(name).nodes), to=to, allow_drops=allow_drops)
    _move(session, wanted, timeout_s if wait else None)


@app.command()
@remote
def move(
    session: "Session",
    patterns: Annotated[list[str], typer.Argument(help="Switches or racks, globs of them, or domains.")],
    to: Annotated[str, typer.Option(help="The machine that is to run them.")],
    allow_drops: _AllowDrops = False,
    wait: _Wait = True,
    timeout_s: Timeout = 1800,
) -> None:
    """Move switches and racks to another machine, while traffic flows. Exits with 3 if any stay.

    Example:
      tasuki machines move plane1 --to d
    """
    from tasuki import api

    domains = {switch.name: switch.domain for switch in session.client.switches()}
    domains |= {rack.name: domains[rack.switches[0]] for rack in session.client.endpoints()}
    nodes = []
    for pattern in patterns:
        found = [node for node, domain in domains.items() if fnmatchcase(node, pattern) or domain == pattern]
        if not found:
            raise NotFoundError(f"No switch, rack or domain matches {pattern}.")
        nodes += [pattern] if pattern in domains else found
    _move(session, api.MoveRequest(nodes=nodes, to=to, allow_drops=allow_drops), timeout_s if wait else None)


def _move(session: "Session", wanted: "api.MoveRequest", wait_s: float | None) -> None:
    from tasuki import api
    from tasuki.cli import display

    shown = begun = session.client.move_nodes(wanted)
    if wait_s is not None:
        with session.progress("Moving") as report:
            shown = session.client.wait_until_moved(
                timeout_s=wait_s, on_progress=lambda now: report(f"waiting for {now.waiting_for}")
            )
    running_on = {node: machine.name for machine in session.client.machines() for node in machine.nodes}
    ended = {node: to for node, to in begun.targets.items() if node not in shown.targets}
    moved = {node: to for node, to in ended.items() if running_on.get(node) == to}
    cancelled = [
        api.Reason(code="rollout", message=f"The move of {node} was cancelled.", subjects=(node,))
        for node in ended
        if node not in moved
    ]
    racks = [rack for rack in session.client.endpoints() if rack.name in moved]
    shown = shown.model_copy(update={"staying": (*begun.staying, *cancelled)})
    session.show(shown, lambda _: display.move(shown, moved, racks))
    if shown.blocked or shown.staying:
        raise typer.Exit(ExitCode.REFUSED)


@app.command()
@remote
def cancel(session: "Session") -> None:
    """End a drain or a move. The nodes that have yet to move stay where they are.

    Example:
      tasuki machines cancel
    """
    session.client.cancel_move()
    session.say({"cancelled": True}, "The nodes that have yet to move stay where they are.")
