"""`rollout status`, `history`, `show`, `diff`, `pause`, `resume` and `undo`."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.deployments import Wait, submit
from tasuki.cli.remote.options import Name, Timeout, remote
from tasuki.errors import ConflictError
from tasuki.values.printable import printable, printable_json

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

app = typer.Typer(no_args_is_help=True, help="Follow, pause or undo the rollout of a version.")


@app.command()
@remote
def status(session: "Session", name: Name, wait: Wait = False, timeout_s: Timeout = 300) -> None:
    """Show the latest version's steps so far, where its time went, and what it is waiting for.

    Example:
      tasuki rollout status firewall --wait
    """
    from tasuki.cli import display

    deployment = session.client.deployment(name)
    if wait:
        deployment = session.wait_until_live(name, deployment.version, timeout_s)
    steps = [e for e in session.client.events(deployment=name) if e.at_s >= deployment.acknowledged_s]
    version = session.client.versions(name)[-1]
    shown = {"deployment": deployment, "version": version, "events": steps}
    session.show(shown, lambda _: display.rollout(deployment, version, steps))


@app.command()
@remote
def history(
    session: "Session",
    name: Name,
    keep: Annotated[
        int | None,
        typer.Option(min=10, max=200, metavar="N", help="Keep so many from now on. It is 10 at first."),
    ] = None,
) -> None:
    """List the versions that can be restored.

    Examples:
      tasuki rollout history firewall
      tasuki rollout history firewall --keep 100
    """
    from tasuki.cli import display

    if keep:
        session.client.keep_versions(name, keep)
    session.show(session.client.versions(name), display.versions)


@app.command()
@remote
def show(
    session: "Session",
    name: Name,
    version: Annotated[int | None, typer.Argument(help="By default the latest.")] = None,
) -> None:
    """Print a version as it was submitted, with its program and entries inline. `apply` takes that file.

    Example:
      tasuki rollout show firewall 2 > firewall-2.json
    """
    number = version or session.client.deployment(name).version
    document = session.client.document(name, number)
    is_terminal = sys.stdout.isatty()  # A file gets every byte, so that it is the same document.
    typer.echo(printable(printable_json(document.decode(errors="replace"))) if is_terminal else document)


@app.command()
@remote
def diff(
    session: "Session",
    name: Name,
    old: Annotated[int | None, typer.Argument(help="By default the one before NEW.")] = None,
    new: Annotated[int | None, typer.Argument(help="By default the latest.")] = None,
) -> None:
    """Compare two versions as they were submitted: their tables, entries, ports and lines of source.

    Examples:
      tasuki rollout diff firewall
      tasuki rollout diff firewall 1 3
    """
    from tasuki.cli import display
    from tasuki.client.changes import changes_between

    kept = [each.number for each in session.client.versions(name)]
    new = new or kept[-1]
    old = old or max((number for number in kept if number < new), default=new - 1)
    if not old:
        raise ConflictError(f"Version 1 of {name} is its first, so there is none to compare it with.")
    session.show(changes_between(session.client, name, old, new), display.differences)


@app.command()
@remote
def pause(session: "Session", name: Name) -> None:
    """Stay on the version that serves. New ones are acknowledged and wait; repairs and drains go on.

    Example:
      tasuki rollout pause firewall
    """
    session.client.pause(name)
    session.say({"name": name, "paused": True}, f"The rollout of {name} is paused.")


@app.command()
@remote
def resume(session: "Session", name: Name, wait: Wait = False, timeout_s: Timeout = 300) -> None:
    """Roll out the latest version.

    Example:
      tasuki rollout resume firewall --wait
    """
    from tasuki.cli.display.words import except_at

    session.client.resume(name)
    words = f"The rollout of {name} is resumed."
    if wait:
        live = session.wait_until_live(name, session.client.deployment(name).version, timeout_s)
        version = live.reachable_version or live.live_version or 0
        words += f" Version {version} is live{except_at(live.ports_without(version))}."
    session.say({"name": name, "paused": False}, words)


@app.command()
@remote
def undo(
    session: "Session",
    name: Name,
    to: Annotated[
        int | None, typer.Option(metavar="N", help="By default the one that served before the latest.")
    ] = None,
    wait: Wait = False,
    timeout_s: Timeout = 300,
) -> None:
    """Submit an earlier version again, under a new number. Exits with 3 if it no longer fits.

    A version that a guard has undone is restored only if --to names it.

    Examples:
      tasuki rollout undo firewall --wait
      tasuki rollout undo firewall --to 2
    """
    from functools import partial

    latest = session.client.deployment(name).version
    number = session.client.version_before(name, latest) if to is None else to
    if any(each.is_rejected for each in session.client.versions(name) if each.number == number):
        why = f"A guard undid version {number} of {name}, because it harmed its traffic."
        if to is None:
            raise ConflictError(f"{why} Nothing was sent. Name the version to go back to with --to.")
        typer.echo(f"warning: {why}", err=True)
    send = partial(session.client.restore, name, number, base_version=latest)
    if not submit(session, name, send, wait_s=timeout_s if wait else None):
        raise typer.Exit(ExitCode.REFUSED)
