"""`apply`, `plan`, `status` and `delete`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Name, Timeout, remote

if TYPE_CHECKING:
    from collections.abc import Callable

    from tasuki import api
    from tasuki.cli.remote.session import Session

PANEL = "Deploy programs"

app = typer.Typer()

Rename = Annotated[str | None, typer.Option("--name", help="Instead of the name in the file.")]
Wait = Annotated[bool, typer.Option("--wait", help="Return only once it is live.")]


@app.command(rich_help_panel=PANEL)
@remote
def apply(
    session: "Session",
    files: Annotated[list[Path], typer.Argument(help="Deployments, as JSON or YAML.", dir_okay=False)],
    name: Rename = None,
    wait: Wait = False,
    base_version: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Fail unless N is the latest version. 0 is none.")
    ] = None,
    timeout_s: Timeout = 300,
) -> None:
    """Submit a new version of a deployment. Exits with 3 if it is refused, which changes nothing.

    A file names its program and entries by paths relative to itself. A .p4 program needs p4c on PATH.

    Examples:
      tasuki apply firewall.yaml --wait
      tasuki apply firewall.yaml --base-version 4
      tasuki apply deployments/*.json
    """
    from functools import partial

    from tasuki.client.files import read_deployment

    if len(files) > 1 and (name or base_version is not None):
        raise typer.BadParameter("--name and --base-version are for one file")
    with session.progress("Reading"):
        wanted = [read_deployment(file, name=name) for file in files]
    accepted = [
        submit(
            session,
            each,
            partial(session.client.apply, each, body, base_version=base_version),
            wait_s=timeout_s if wait else None,
        )
        for each, body in wanted
    ]
    if not all(accepted):
        raise typer.Exit(ExitCode.REFUSED)


def submit(
    session: "Session", name: str, send: "Callable[[], api.Acknowledgement]", *, wait_s: float | None
) -> bool:
    """Shows the acknowledgement or the refusal, and says whether it was the first."""
    from tasuki import api
    from tasuki.cli import display

    try:
        with session.progress(f"{name}: splitting and placing"):
            acknowledged = send()
    except api.RefusedError as refusal:
        reasons = refusal.reasons
        session.show({"name": name, "reasons": reasons}, lambda _: display.refusal(name, reasons))
        return False
    words = f"{name}: version {acknowledged.version} is acknowledged"
    if wait_s is not None:
        session.wait_until_live(name, acknowledged.version, wait_s)
        words += " and live"
    answer = {"name": name, **dict(acknowledged), "live": wait_s is not None}
    session.say(answer, f"{words}. It adds {acknowledged.metadata_bytes} bytes to a packet.")
    return True


@app.command(rich_help_panel=PANEL)
@remote
def plan(
    session: "Session",
    file: Annotated[Path, typer.Argument(help="A deployment, as JSON or YAML.", dir_okay=False)],
    name: Rename = None,
) -> None:
    """Show what `apply` would do, and change nothing. Exits with 3 if it would be refused.

    Example:
      tasuki plan firewall.yaml
    """
    from tasuki.cli import display
    from tasuki.client.files import read_deployment

    with session.progress("Splitting and placing"):
        planned = session.client.plan(*read_deployment(file, name=name))
    session.show(planned, display.plan)
    if planned.reasons:
        raise typer.Exit(ExitCode.REFUSED)


@app.command(rich_help_panel=PANEL)
@remote
def status(
    session: "Session", name: Annotated[str | None, typer.Argument(help="One deployment, in full.")] = None
) -> None:
    """Show the cluster and its deployments.

    Examples:
      tasuki status
      tasuki status firewall -o json
    """
    from tasuki.cli import display

    client = session.client
    if name:
        session.show(client.deployment(name), lambda shown: display.deployment(shown, client.routes(name)))
        return
    caller = client.caller()
    overview = display.Overview(
        caller=caller,
        cluster=None if caller.tenant else client.cluster(),
        maintenance=[] if caller.tenant else client.all_maintenance(),
        deployments=client.deployments(),
    )
    session.show(overview, display.overview)


@app.command(rich_help_panel=PANEL)
@remote
def delete(session: "Session", name: Name) -> None:
    """Remove a deployment, with its versions, counters and registers.

    Example:
      tasuki delete firewall
    """
    session.client.delete(name)
    session.say({"name": name, "deleted": True}, f"{name} is deleted.")
