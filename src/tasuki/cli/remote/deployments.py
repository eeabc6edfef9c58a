"""`init`, `apply`, `plan`, `status` and `delete`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import Name, Timeout, remote
from tasuki.errors import ConflictError

if TYPE_CHECKING:
    from collections.abc import Callable

    from tasuki import api
    from tasuki.cli.remote.session import Session

PANEL = "Deploy programs"

app = typer.Typer()

Files = Annotated[list[Path], typer.Argument(help="Deployments, as JSON or YAML.", dir_okay=False)]
Rename = Annotated[str | None, typer.Option("--name", help="Instead of the name in the file.")]
Wait = Annotated[bool, typer.Option("--wait", help="Return only once it is live at every port in reach.")]


@app.command(rich_help_panel=PANEL)
@remote
def init(
    session: "Session",
    program: Annotated[Path, typer.Argument(help="P4 source, or p4c's JSON for BMv2.", dir_okay=False)],
    ports: Annotated[int, typer.Option(min=1, max=510, help="How many, numbered from 1.")] = 2,
) -> None:
    """Write a deployment beside a program, with endpoints and VNIs that you may use on this cluster.

    Example:
      tasuki init router.p4 --ports 4
    """
    import re

    from tasuki import p4
    from tasuki.client import starter
    from tasuki.inputs import read_program

    out = program.with_suffix(".yaml")
    if out.exists():
        raise ConflictError(f"{out} exists already.")
    loaded = p4.load_program(read_program(program))
    name = re.sub(r"[^A-Za-z0-9_-]", "-", program.stem).strip("_-") or "program"
    out.write_text(
        starter.deployment_text(name, program.name, loaded, starter.free_ports(session.client, ports))
    )
    session.say({"file": out}, f"Wrote {out}. Deploy it with `tasuki apply {out} --wait`.")


@app.command(rich_help_panel=PANEL)
@remote
def apply(
    session: "Session",
    files: Files,
    name: Rename = None,
    wait: Wait = False,
    base_version: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Fail unless N is the latest version. 0 is none.")
    ] = None,
    message: Annotated[str | None, typer.Option("--message", "-m", help="Why, for the history.")] = None,
    force: Annotated[bool, typer.Option("--force", help="Submit it even if nothing has changed.")] = False,
    timeout_s: Timeout = 300,
) -> None:
    """Submit a new version of a deployment. Exits with 3 if it is refused, which changes nothing.

    A file names its program and entries by paths relative to itself. A .p4 program needs p4c on PATH.

    Examples:
      tasuki apply firewall.yaml --wait
      tasuki apply firewall.yaml --base-version 4 -m 'Open port 443'
      tasuki apply deployments/*.json
    """
    from functools import partial

    from tasuki.client.files import read_deployment

    if len(files) > 1 and (name or base_version is not None):
        raise typer.BadParameter("--name and --base-version are for one file")
    with session.progress("Reading"):
        wanted = [read_deployment(file, name=name) for file in files]
    wait_s, is_any_refused = timeout_s if wait else None, False
    for each, body in wanted:
        same = None if force else session.client.version_that_is(each, body)
        if same and base_version in (None, same.number):
            _say_unchanged(session, each, same, wait_s=wait_s)
            continue
        send = partial(session.client.apply, each, body, base_version=base_version, message=message)
        is_any_refused |= not submit(session, each, send, wait_s=wait_s)
    if is_any_refused:
        raise typer.Exit(ExitCode.REFUSED)


def _say_unchanged(session: "Session", name: str, same: "api.Version", *, wait_s: float | None) -> None:
    from tasuki.cli.display.words import except_at

    ports = (
        ()
        if wait_s is None
        else session.wait_until_live(name, same.number, wait_s).ports_without(same.number)
    )
    answer = {"name": name, "version": same.number, "metadata_bytes": same.metadata_bytes, "unchanged": True}
    words = f"{name}: version {same.number} is the same, so nothing was sent."
    if ports:
        answer, words = answer | {"unreachable_ports": ports}, f"{words} It is live{except_at(ports)}."
    session.say(answer, words)


def submit(
    session: "Session", name: str, send: "Callable[[], api.Acknowledgement]", *, wait_s: float | None
) -> bool:
    """Shows the acknowledgement or the refusal, and says whether it was the first."""
    from tasuki import api
    from tasuki.cli import display
    from tasuki.cli.display.words import counted, except_at

    try:
        with session.progress(f"{name}: splitting and placing"):
            acknowledged = send()
    except api.RefusedError as refusal:
        reasons = refusal.reasons
        session.show({"name": name, "reasons": reasons}, lambda _: display.refusal(name, reasons))
        return False
    words = f"{name}: version {acknowledged.version} is acknowledged"
    answer = {"name": name, **acknowledged.model_dump(), "live": False}
    if wait_s is not None:
        ports = session.wait_until_live(name, acknowledged.version, wait_s).ports_without(
            acknowledged.version
        )
        words += f" and live{except_at(ports)}"
        answer |= {"unreachable_ports": ports} if ports else {"live": True}
    words += f". It adds {acknowledged.metadata_bytes} bytes to a packet."
    if acknowledged.restored_rows:
        words += f" It brings back {counted(acknowledged.restored_rows, 'row')}."
    if acknowledged.discarded_rows:
        discarded = counted(acknowledged.discarded_rows, "written row")
        words += f" It discards {discarded}, which `tasuki rollout undo` brings back."
    session.say(answer, " ".join([words, *(warning.message for warning in acknowledged.warnings)]))
    return True


@app.command(rich_help_panel=PANEL)
@remote
def plan(
    session: "Session",
    files: Files,
    name: Rename = None,
) -> None:
    """Show what `apply` would do, and change nothing. Exits with 3 if any would be refused.

    Of several files, each is planned as if those before it that fit were live.

    Examples:
      tasuki plan firewall.yaml
      tasuki plan deployments/*.json
    """
    from tasuki.cli import display
    from tasuki.client.changes import changes_from_live, discards
    from tasuki.client.files import read_deployment

    client = session.client
    with session.progress("Splitting and placing"):
        bodies = dict(read_deployment(file, name=name) for file in files)
        if len(bodies) < len(files):
            raise typer.BadParameter("each file must be of another deployment")
        plans = client.plan_together(bodies) if files[1:] else [client.plan(*each) for each in bodies.items()]
    for planned, (each, body) in zip(plans, bodies.items(), strict=True):
        changes = [] if planned.reasons else [*changes_from_live(client, each, body), *discards(planned)]
        lines = display.plan(planned, changes)
        session.show({**planned.model_dump(), "changes": changes}, lambda _: lines)  # noqa: B023
    refused = [planned.name for planned in plans if planned.reasons]
    if files[1:] and not session.as_json:
        session.say(None, f"{len(plans) - len(refused)} of {len(plans)} fit together.")
    if refused:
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
