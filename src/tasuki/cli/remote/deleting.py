"""`delete` and `undelete`."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.deployments import PANEL, Wait, submit
from tasuki.cli.remote.options import Name, Timeout, remote
from tasuki.errors import NotFoundError

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
@remote
def delete(
    session: "Session",
    name: Name,
    yes: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask, even on a terminal.")] = False,
    purge: Annotated[
        bool, typer.Option("--purge", help="Keep nothing for `undelete`, even if it is deleted already.")
    ] = False,
) -> None:
    """Remove a deployment, with its history. `undelete` works for a day.

    Example:
      tasuki delete firewall
    """
    from tasuki.cli.display.words import moment

    client = session.client

    def kept() -> list[float]:
        names = name, f"{tenant.name}.{name}" if (tenant := client.caller().tenant) else name
        return [each.expires_s for each in client.deleted() if each.name in names]

    if not yes and sys.stdin.isatty():
        loss = "all that it has" if purge else "its history"
        typer.confirm(
            f"This ends the traffic of {name}, and destroys {loss}. Delete it?", abort=True, err=True
        )
    try:
        client.delete(name)
    except NotFoundError:
        if not (purge and kept()):
            raise
    if purge and kept():
        client.purge(name)
    expires_s = next(iter(kept()), None)
    fate = " for good"
    if expires_s:
        fate = f". `tasuki undelete {name}` brings it back until {moment(expires_s)}"
    elif not purge:
        fate += ", since the store is too full to keep it"
    session.say({"name": name, "deleted": True, "expires_s": expires_s}, f"{name} is deleted{fate}.")


@app.command(rich_help_panel=PANEL)
@remote
def undelete(
    session: "Session",
    name: Annotated[str | None, typer.Argument(help="Without it, list those that can come back.")] = None,
    wait: Wait = False,
    timeout_s: Timeout = 300,
) -> None:
    """Undo a deletion of the last day, with rows, registers and counters. Exits with 3 if it no longer fits.

    Examples:
      tasuki undelete
      tasuki undelete firewall --wait
    """
    from functools import partial

    from tasuki.cli import display

    if name is None:
        session.show(session.client.deleted(), display.deleted)
    elif not submit(
        session, name, partial(session.client.undelete, name), wait_s=timeout_s if wait else None
    ):
        raise typer.Exit(ExitCode.REFUSED)
