"""`fabric show`, `fabric plan`, `fabric apply` and `fabric status`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Timeout, remote

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

fabric_app = typer.Typer(no_args_is_help=True, help="Make a fabric, and change one while it carries traffic.")

_FabricFile = Annotated[Path, typer.Argument(help="The whole new fabric, as JSON or YAML.", dir_okay=False)]


@fabric_app.command()
@remote
def plan(session: "Session", file: _FabricFile) -> None:
    """Show what changing to a fabric would do, and whom it would move. Exits with 3 if it would be refused.

    Example:
      tasuki fabric plan smaller.json
    """
    from tasuki.cli import display

    with session.progress("Placing and routing on the new fabric"):
        planned = session.client.plan_fabric(file.read_bytes())
    session.show(planned, display.fabric_plan)
    if planned.reasons:
        raise typer.Exit(ExitCode.REFUSED)


@fabric_app.command()
@remote
def apply(
    session: "Session",
    file: _FabricFile,
    yes: Annotated[bool, typer.Option("--yes", help="On a terminal, do not ask first.")] = False,
    wait: Annotated[bool, typer.Option(help="Return only once it is done or blocked.")] = True,
    timeout_s: Timeout = 1800,
) -> None:
    """Add, change and retire switches, links and racks, draining what must go. Exits with 3 if refused.

    Examples:
      tasuki fabric apply larger.json
      tasuki fabric apply smaller.json --yes --no-wait
    """
    from tasuki import api
    from tasuki.cli import display

    body, asks = file.read_bytes(), sys.stdin.isatty() and not (yes or session.as_json)
    if asks:
        plan.__wrapped__(session, file)  # type: ignore[attr-defined]
        typer.confirm("Apply this?", abort=True)
    try:
        with session.progress("Placing and routing on the new fabric"):
            planned = session.client.apply_fabric(body)
    except api.RefusedError as refusal:
        reasons = refusal.reasons
        session.show({"reasons": reasons}, lambda _: display.fabric_refusal(reasons))
        raise typer.Exit(ExitCode.REFUSED) from None
    if not asks:
        session.show(planned, display.fabric_plan)
    if wait and not planned.is_unchanged:
        _wait_for_change(session, body, timeout_s)


def _wait_for_change(session: "Session", wanted: bytes, timeout_s: float) -> None:
    from tasuki.cli import display
    from tasuki.errors import ConflictError, UnavailableError

    with session.progress("Changing the fabric") as report:
        change = session.client.wait_for_fabric(
            timeout_s=timeout_s, on_progress=lambda now: report(f"waiting for {now.waiting_for}")
        )
    if not change.blocked and not session.client.plan_fabric(wanted).is_unchanged:
        raise ConflictError(
            "The fabric is not as the file says. The change was undone, or another has followed."
        )
    if not session.as_json:
        session.show(
            change, display.fabric_change if change.blocked else lambda _: ["The fabric has changed."]
        )
    if change.blocked:
        raise UnavailableError(f"The change is blocked, and goes on once it can. {change.blocked[0].message}")


@fabric_app.command()
@remote
def status(session: "Session") -> None:
    """Show how far a change of the fabric has come, and what it waits for.

    Example:
      tasuki fabric status
    """
    from tasuki.cli import display

    session.show(session.client.fabric_change(), display.fabric_change)


@fabric_app.command()
@remote
def show(session: "Session") -> None:
    """Print the cluster's fabric, as a file to edit and apply.

    Example:
      tasuki fabric show
    """
    print(session.client.fabric().model_dump_json(indent=1))
