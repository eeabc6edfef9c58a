"""`events` and `audit`."""

import time
from datetime import datetime
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.fabric import PANEL
from tasuki.cli.remote.options import duration_s, remote

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer()

OfDeployment = Annotated[str | None, typer.Argument(help="Only this deployment's.")]
Limit = Annotated[int, typer.Option(min=1, max=4096, help="Only the latest so many.")]


class SeverityOption(StrEnum):
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def _time_s(text: str) -> float:
    """Read an age such as 8h, or a date and time, which is local unless it names a zone."""
    if (age_s := duration_s(text)) is not None:
        return max(0.0, time.time() - age_s)
    try:
        return max(0.0, datetime.fromisoformat(text).timestamp())
    except ValueError:
        raise typer.BadParameter(
            f"{text!r} is no age such as 8h, nor a time such as '2026-05-01 22:00'"
        ) from None


@app.command(rich_help_panel=PANEL)
@remote
def events(
    session: "Session",
    deployment: OfDeployment = None,
    since_s: Annotated[
        float | None,
        typer.Option(
            "--since", parser=_time_s, metavar="WHEN", help="An age such as 8h, or a date and time."
        ),
    ] = None,
    until_s: Annotated[
        float | None, typer.Option("--until", parser=_time_s, metavar="WHEN", help="Only those before this.")
    ] = None,
    kinds: Annotated[list[str] | None, typer.Option("--kind", help="Only this kind. Repeat it.")] = None,
    severity: Annotated[
        SeverityOption, typer.Option(help="Only those at least this severe.")
    ] = SeverityOption.INFO,
    unfolded: Annotated[bool, typer.Option("--unfolded", help="Give each repeat a line.")] = False,
    limit: Limit = 200,
) -> None:
    """List what has happened, oldest first, with repeats folded into one line.

    Examples:
      tasuki events --since 12h --severity warning
      tasuki events firewall --kind stranded --kind packets_lost
      tasuki events --since '2026-05-01 22:00' --until '2026-05-02 06:00' --unfolded
    """
    from tasuki.cli import display

    if since_s is not None and until_s is not None and until_s < since_s:
        raise typer.BadParameter("--until is before --since")
    found = session.client.events(
        deployment=deployment,
        since_s=since_s,
        until_s=until_s,
        kinds=kinds or (),
        severity=severity.value,
        folded=not unfolded,
        limit=limit + 1,
    )
    session.show(found[-limit:], display.events)
    if len(found) > limit:
        typer.echo(f"These are the latest {limit:,}. Raise --limit for earlier ones.", err=True)


@app.command(rich_help_panel=PANEL)
@remote
def audit(
    session: "Session",
    deployment: OfDeployment = None,
    limit: Limit = 50,
    everything: Annotated[bool, typer.Option("--all", help="Also what the cluster did by itself.")] = False,
) -> None:
    """List who changed what, and when.

    Examples:
      tasuki audit
      tasuki audit firewall --all
    """
    from tasuki.cli import display

    found = session.client.events(deployment=deployment, limit=limit, audited=not everything)
    session.show(found, display.audit)
