"""`switches`, `links`, `endpoints`, `drain` and `undrain`."""

from fnmatch import fnmatchcase
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Timeout, remote
from tasuki.errors import ConflictError, NotFoundError

if TYPE_CHECKING:
    from tasuki import api
    from tasuki.cli.remote.session import Session

PANEL = "Operate the fabric"

app = typer.Typer()

Patterns = Annotated[
    list[str] | None,
    typer.Argument(metavar="SWITCH...", help="Names, patterns such as 'pod0-*', or domains."),
]
_SwitchFile = Annotated[
    Path | None, typer.Option("--file", "-f", help="Or a file with a list of `switches`.")
]
_DrainName = Annotated[str | None, typer.Option(help="For `undrain`. Reusing one replaces its list.")]
_AllowDrops = Annotated[bool, typer.Option("--allow-drops", help="Even if flows lose their last path.")]


@app.command(rich_help_panel=PANEL)
@remote
def switches(
    session: "Session",
    patterns: Patterns = None,
    idle: Annotated[bool, typer.Option("--all", help="Also those in service that hold no tables.")] = False,
) -> None:
    """List switches with their use and limits. One switch is shown stage by stage.

    Examples:
      tasuki switches
      tasuki switches 'pod0-*'
      tasuki switches pod0-leaf1
    """
    from tasuki.cli import display

    found = session.client.switches()
    chosen = matching(found, patterns) if patterns else found
    if patterns == [chosen[0].name]:
        session.show(session.client.switch(chosen[0].name), display.switch)
    else:
        session.show(chosen, lambda _: display.switches(chosen, with_idle=idle or bool(patterns)))


@app.command(rich_help_panel=PANEL)
@remote
def links(
    session: "Session",
    patterns: Patterns = None,
    limit: Annotated[int, typer.Option(min=1, help="Only the fullest so many.")] = 20,
) -> None:
    """List the fullest links, with the load that is reserved and the load that is measured.

    Examples:
      tasuki links
      tasuki links 'pod0-*' --limit 100
    """
    from tasuki.cli import display

    loads = list(session.client.fabric_status().loads)
    if patterns:
        ends = {switch.name for switch in matching(session.client.switches(), patterns)}
        loads = [each for each in loads if {each.a, each.b} & ends]
    session.show(sorted(loads, key=lambda each: -each.fullness)[:limit], display.links)


@app.command(rich_help_panel=PANEL)
@remote
def endpoints(session: "Session") -> None:
    """List the endpoints, and where their hosts send VXLAN.

    Example:
      tasuki endpoints
    """
    from tasuki.cli import display

    session.show(session.client.endpoints(), display.endpoints)


@app.command(rich_help_panel=PANEL)
@remote
def drain(
    session: "Session",
    patterns: Patterns = None,
    file: _SwitchFile = None,
    link: Annotated[
        list[str] | None, typer.Option(metavar="A,B", help="A link, by its two ends. Repeat it for more.")
    ] = None,
    name: _DrainName = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show what would happen.")] = False,
    allow_drops: _AllowDrops = False,
    # Gains that a register goes on whose latest writes are on a switch without power. It is off because the
    # switch may only be paused. See journal/bugs/registers/allowed-drops-gave-up-a-paused-holder.md.
    off: Annotated[
        bool, typer.Option("--off", help="The silent ones are off. Allow drops, and give up their registers.")
    ] = False,
    wait: Annotated[bool, typer.Option(help="Return only once all is drained or blocked.")] = True,
    timeout_s: Timeout = 600,
) -> None:
    """Move all traffic off switches or links, so that they can be worked on. Exits with 3 if any is blocked.

    Examples:
      tasuki drain 'plane0-*' --dry-run
      tasuki drain pod0-agg0 pod1-agg0 --name optics
      tasuki drain pod0 --allow-drops
      tasuki drain --link pod0-leaf0,pod0-agg0
    """
    from tasuki import api
    from tasuki.cli import display
    from tasuki.client.files import read_switches

    patterns = [*(patterns or ()), *(read_switches(file) if file else ())]
    if not (patterns or link):
        raise typer.BadParameter("name some switches, or give --file or --link")
    names = [switch.name for switch in matching(session.client.switches(), patterns)]
    ends = [api.LinkEnds(a=a, b=b) for a, _, b in (each.partition(",") for each in link or ())]
    wanted = api.MaintenanceRequest(
        switches=names, links=ends, allow_drops=allow_drops or off, keep_registers=not off
    )
    if not name:
        name = file.stem if file else [*names, *(link or ())][0]
        wanted = wanted.model_copy(update={"only_if_new": not _extends_a_maintenance(session, name, wanted)})
    try:
        is_blocked = (
            _plan_drain(session, name, wanted)
            if dry_run
            else _drain(session, name, wanted, timeout_s if wait else None)
        )
    except api.RefusedError as refusal:
        reasons, is_blocked = refusal.reasons, True
        session.show({"reasons": reasons}, lambda _: display.fabric_refusal(reasons))
    if is_blocked:
        raise typer.Exit(ExitCode.REFUSED)


def warn_of_losses(at_stake: "tuple[api.Reason, ...]") -> None:
    for reason in at_stake:
        typer.echo(f"warning: {reason.message}", err=True)


def _plan_drain(session: "Session", name: str, wanted: "api.MaintenanceRequest") -> bool:
    """Show what a drain would do, and say whether any of it would be blocked."""
    from tasuki.cli import display

    with session.progress("Placing and routing without them"):
        planned = session.client.plan_drain(name, wanted)
    warn_of_losses(planned.registers_at_stake)
    session.show(planned, display.maintenance_plan)
    return bool(planned.blocked)


def _drain(session: "Session", name: str, wanted: "api.MaintenanceRequest", wait_s: float | None) -> bool:
    """Ask for a drain, and say whether any of it is blocked."""
    from tasuki.cli import display

    outcome = session.client.drain(name, wanted)
    warn_of_losses(outcome.registers_at_stake)
    if wait_s is not None:
        with session.progress(f"{name}: draining") as report:
            outcome = session.client.wait_until_drained(
                name, timeout_s=wait_s, on_progress=lambda now: report(display.drain_progress(now))
            )
    session.show(outcome, display.maintenance)
    return bool(outcome.blocked or outcome.links_blocked)


@app.command(rich_help_panel=PANEL)
@remote
def undrain(
    session: "Session", name: Annotated[str, typer.Argument(help="The maintenance, as `status` lists it.")]
) -> None:
    """End a maintenance, and put its switches and links back in service.

    Example:
      tasuki undrain optics
    """
    known = {each.name: each for each in session.client.all_maintenance()}
    if name not in known:
        raise NotFoundError(f"There is no maintenance named {name}. There are: {', '.join(known) or 'none'}.")
    session.client.undrain(name)
    parts = "switches" if known[name].switches else "links"
    words = f"Maintenance {name} has ended, and its {parts} return to service."
    session.say({"name": name, "switches": known[name].switches}, words)


def matching(known: "list[api.Switch]", patterns: list[str]) -> "list[api.Switch]":
    """A switch's own name means that switch alone, even if it is also the name of a domain."""
    by_name = {switch.name: switch for switch in known}
    chosen: dict[str, api.Switch] = {}
    for pattern in patterns:
        if pattern in by_name:
            found = [by_name[pattern]]
        else:
            found = [s for s in known if fnmatchcase(s.name, pattern) or s.domain == pattern]
        if not found:
            raise NotFoundError(f"No switch or domain matches {pattern}. `tasuki switches --all` lists them.")
        chosen.update((switch.name, switch) for switch in found)
    return list(chosen.values())


def _extends_a_maintenance(session: "Session", name: str, wanted: "api.MaintenanceRequest") -> bool:
    """Say whether a maintenance has this name, and raise if it has anything that is not `wanted`.

    Reusing a name by accident would put drained switches back in service, perhaps while they are off.
    """
    wanted_links = [{link.a, link.b} for link in wanted.links]
    namesakes = [each for each in session.client.all_maintenance() if each.name == name]
    for other in namesakes:
        has_its_links = all({link.a, link.b} in wanted_links for link in other.links)
        is_covered = set(other.switches) <= set(wanted.switches) and has_its_links
        if not is_covered:
            raise ConflictError(
                f"A maintenance of other switches or links is already named {name}. Give --name."
            )
    return bool(namesakes)
