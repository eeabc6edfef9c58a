"""`init`, `test`, `apply`, `plan` and `status`."""

import contextlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.examples import write_examples
from tasuki.cli.exits import ExitCode
from tasuki.cli.remote.options import (
    Defines,
    IncludeDirs,
    Output,
    OutputOption,
    Rename,
    SharedOptions,
    Timeout,
    preprocessing,
    remote,
    with_shared_options,
)
from tasuki.errors import ConflictError, TasukiError

if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from typing import Any

    from tasuki import api
    from tasuki.cli.remote.session import Session

PANEL = "Deploy programs"

_USUAL_WATCH_S = 5

app = typer.Typer()

Files = Annotated[list[Path], typer.Argument(help="Deployments, as JSON or YAML.", dir_okay=False)]
Wait = Annotated[bool, typer.Option("--wait", help="Return only once it is live at every port in reach.")]
AcceptLoss = Annotated[
    bool,
    typer.Option("--accept-loss", help="Let it destroy registers' cells, or removed tables' written rows."),
]


def _percent(text: str) -> float:
    with contextlib.suppress(ValueError):
        if 0 <= (percent := float(text.removesuffix("%"))) < 100:
            return percent
    raise typer.BadParameter(f"{text!r} is not a percentage from 0 to below 100")


@app.command(rich_help_panel=PANEL)
@with_shared_options
def init(
    options: SharedOptions,
    program: Annotated[
        Path | None, typer.Argument(help="P4 source, or p4c's JSON for BMv2.", dir_okay=False)
    ] = None,
    examples: Annotated[
        bool, typer.Option("--examples", help="Write the folder examples/ instead. It needs no cluster.")
    ] = False,
    ports: Annotated[int, typer.Option(min=1, max=510, help="How many, numbered from 1.")] = 2,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
) -> None:
    """Write a deployment beside a program, with endpoints and VNIs that you may use on this cluster.

    Examples:
      tasuki init router.p4 --ports 4
      tasuki init --examples
    """
    from tasuki.cli.remote.session import Terminal

    if examples == (program is not None):
        raise typer.BadParameter("give either a program or --examples")
    if program is None:
        write_examples(folder := Path("examples"))
        words = f"Wrote {folder}/. Start its fabric with `tasuki up {folder}/fabric.json --state run`."
        Terminal(as_json=options.as_json).say({"folder": folder}, words)
        return
    with options.session() as session:
        _write_deployment(session, program, ports, defines, include_dirs)


def _write_deployment(
    session: "Session", program: Path, ports: int, defines: list[str] | None, include_dirs: list[Path] | None
) -> None:
    import os
    import re

    from tasuki import p4
    from tasuki.client import starter
    from tasuki.inputs import read_program

    out = program.with_suffix(".yaml")
    if out.exists():
        raise ConflictError(f"{out} exists already.")
    loaded = p4.load_program(read_program(program, preprocessing(defines, include_dirs)))
    name = re.sub(r"[^A-Za-z0-9_-]", "-", program.stem).strip("_-") or "program"
    text = starter.deployment_text(name, program.name, loaded, starter.free_ports(session.client, ports))
    folders = [os.path.relpath(folder.resolve(), out.parent.resolve()) for folder in include_dirs or ()]
    for key, values in (("defines", defines), ("include_dirs", folders)):
        text += f"{key}: {starter.quoted(values)}\n" if values else ""
    out.write_text(text)
    session.say({"file": out}, f"Wrote {out}. Deploy it with `tasuki apply {out} --wait`.")


@app.command(rich_help_panel=PANEL)
def test(
    files: Files,
    tests: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Tests or vectors, instead of the deployment's own.")
    ] = None,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
    output: OutputOption = Output.TEXT,
) -> None:
    """Run a deployment's `tests` on its program and entries, with no cluster. Exits with 3 if one fails.

    `plan` and `apply` run them too, with the rows that have been written. `trace --as-test` writes one.

    Examples:
      tasuki test firewall.yaml
      tasuki test deployments/firewall.json --tests vectors/firewall.json
    """
    from tasuki.cli import display
    from tasuki.cli.remote.session import Terminal
    from tasuki.client.testing import run_tests_of

    reports = [run_tests_of(file, tests, preprocessing(defines, include_dirs)) for file in files]
    Terminal(as_json=output is Output.JSON).show(reports, display.tested_files)
    if any(report.failed for report in reports):
        raise typer.Exit(ExitCode.REFUSED)


@app.command(rich_help_panel=PANEL)
@with_shared_options
def apply(
    options: SharedOptions,
    files: Files,
    name: Rename = None,
    wait: Wait = False,
    base_version: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Fail unless N is the latest version. 0 is none.")
    ] = None,
    message: Annotated[str | None, typer.Option("--message", "-m", help="Why, for the history.")] = None,
    force: Annotated[bool, typer.Option("--force", help="Submit it even if nothing has changed.")] = False,
    accept_loss: AcceptLoss = False,
    undo_if_drops: Annotated[
        float | None,
        typer.Option(
            parser=_percent,
            metavar="PERCENT",
            help="Wait, and undo it if the share of packets that its program drops rises by more points.",
        ),
    ] = None,
    undo_if_traffic_falls: Annotated[
        float | None,
        typer.Option(
            min=1,
            max=100,
            metavar="PERCENT",
            show_default="90",
            help="With --undo-if-drops, also undo it if its deliveries fall by more. 100 is never.",
        ),
    ] = None,
    watch_s: Annotated[
        float | None,
        typer.Option(
            "--watch",
            min=0.5,
            max=3600,
            metavar="SECONDS",
            show_default=str(_USUAL_WATCH_S),
            help="With --undo-if-drops, for how long.",
        ),
    ] = None,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
    timeout_s: Timeout = 300,
) -> None:
    """Submit a new version of a deployment. Exits with 3 if it is refused, which changes nothing.

    A file names its program and entries by paths relative to itself. A .p4 program needs p4c on PATH.
    Several files are sent side by side, unless they are guarded.

    Examples:
      tasuki apply firewall.yaml --wait
      tasuki apply firewall.yaml --base-version 4 -m 'Open port 443'
      tasuki apply firewall.yaml --undo-if-drops 5
      tasuki apply deployments/*.json
    """
    from functools import partial

    from tasuki.cli.remote import several
    from tasuki.inputs.deployment_files import read_deployment

    if len(files) > 1 and (name or base_version is not None):
        raise typer.BadParameter("--name and --base-version are for one file")
    if (watch_s or undo_if_traffic_falls) and undo_if_drops is None:
        raise typer.BadParameter("--watch and --undo-if-traffic-falls need --undo-if-drops")
    given = preprocessing(defines, include_dirs)
    read = partial(
        read_deployment, name=name, preprocessing=given, parses_large_entries=False, accept_loss=accept_loss
    )
    wait_s = timeout_s if wait or undo_if_drops is not None else None

    def version_like(file: tuple[str, bytes]) -> "api.Version | None":
        same = None if force else session.client.version_that_is(*file)
        return same if same and base_version in (None, same.number) else None

    def apply_in_turn(each: str, body: bytes) -> bool:
        from tasuki.cli.remote.guarding import GuardedEdit

        if same := version_like((each, body)):
            return _test_unchanged(session, each, body, same, wait_s=wait_s)
        send = partial(_upload, session, each, body, base_version, message)
        if undo_if_drops is None:
            return submit(session, each, send, wait_s=wait_s)
        guarded = GuardedEdit(session, each, watch_s or _USUAL_WATCH_S, timeout_s)
        send = partial(
            send, undo_if_drops=undo_if_drops, undo_if_traffic_falls=undo_if_traffic_falls, watch_s=watch_s
        )
        is_accepted = submit(session, each, send, wait_s=wait_s, afterwards=guarded.watch)
        guarded.raise_if_failed()
        return is_accepted

    # Opening the session takes half a second of imports, in which p4c runs.
    with several.begun_side_by_side(read, files) as all_read, options.session() as session:
        with session.progress("Reading"):
            wanted = all_read()
        if len(dict(wanted)) == len(wanted) > 1 and undo_if_drops is None:
            sames = several.map_side_by_side(version_like, wanted)
            accepted = _apply_side_by_side(session, wanted, sames, message, wait_s)
        else:
            accepted = [apply_in_turn(*each) for each in wanted]
    if not all(accepted):
        raise typer.Exit(ExitCode.REFUSED)


def _apply_side_by_side(
    session: "Session",
    wanted: "Sequence[tuple[str, bytes]]",
    sames: "Sequence[api.Version | None]",
    message: str | None,
    wait_s: float | None,
) -> list[bool]:
    """Show every answer, in the order of the files. Errors come last, since the other files are sent."""
    from functools import partial

    from tasuki.cli.remote import several

    changed = [file for file, same in zip(wanted, sames, strict=True) if same is None]
    sends = [partial(session.client.apply, name, body, message=message) for name, body in changed]
    accepted, failures = [], []
    with several.sent_side_by_side(sends) as answers:
        for (name, body), same in zip(wanted, sames, strict=True):
            try:
                if same:
                    accepted.append(_test_unchanged(session, name, body, same, wait_s=wait_s))
                else:
                    accepted.append(submit(session, name, next(answers), wait_s=wait_s))
            except TasukiError as error:
                failures.append(f"{name}: {error}")
    if failures:
        raise TasukiError(" ".join(failures))
    return accepted


def _test_unchanged(
    session: "Session", name: str, body: bytes, same: "api.Version", *, wait_s: float | None
) -> bool:
    if has_passed := _passes_its_tests(session, name, body):
        _say_unchanged(session, name, same, wait_s=wait_s)
    return has_passed


def _upload(
    session: "Session", name: str, body: bytes, base_version: int | None, message: str | None, **guard: "Any"
) -> "api.Acknowledgement":
    with session.progress_bar("Uploading") as report:
        return session.client.apply(
            name, body, base_version=base_version, message=message, on_progress=report, **guard
        )


def _passes_its_tests(session: "Session", name: str, body: bytes) -> bool:
    """Run an unchanged file's tests on the present entries, and show any that fail."""
    import msgspec

    if "tests" not in msgspec.json.decode(body, type=dict[str, msgspec.Raw]):
        return True
    with session.progress(f"{name}: running its tests"):
        failed = [each for each in session.client.plan(name, body).reasons if each.code == "test_failed"]
    if failed:
        _show_refusal(session, name, failed)
    return not failed


def _show_refusal(session: "Session", name: str, reasons: "Sequence[api.Reason]") -> None:
    from tasuki.cli import display

    session.show({"name": name, "reasons": reasons}, lambda _: display.refusal(name, reasons))


def _say_with_drift(session: "Session", name: str, answer: dict[str, object], words: str) -> None:
    from tasuki.client.changes import drift_in_words

    try:
        drift = session.client.drift(name)
    except TasukiError as error:  # The version is acknowledged all the same.
        drift, words = None, f"{words}\nIts entries could not be compared with the file's. {error}"
    if drift:
        heading = "Written rows stay, so its entries differ from the file's:"
        words = "\n  ! ".join([f"{words}\n{heading}", *drift_in_words(drift)])
    session.say(answer | {"drift": drift}, words)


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
    _say_with_drift(session, name, answer, words)


def submit(
    session: "Session",
    name: str,
    send: "Callable[[], api.Acknowledgement]",
    *,
    wait_s: float | None,
    afterwards: "Callable[[int], tuple[dict[str, object], str]] | None" = None,
) -> bool:
    """Shows the acknowledgement or the refusal, and says whether it was the first.

    `afterwards` is given the version's number, and returns more keys and words for the answer.
    """
    from tasuki import api
    from tasuki.cli.display.words import counted, except_at

    try:
        with session.progress(f"{name}: splitting and placing"):
            acknowledged = send()
    except api.RefusedError as refusal:
        _show_refusal(session, name, refusal.reasons)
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
    words = " ".join([words, *(warning.message for warning in acknowledged.warnings)])
    if afterwards:
        keys, more_words = afterwards(acknowledged.version)
        answer, words = answer | keys, f"{words}\n{more_words}"
    _say_with_drift(session, name, answer, words)
    return True


@app.command(rich_help_panel=PANEL)
@remote
def plan(
    session: "Session",
    files: Files,
    name: Rename = None,
    accept_loss: AcceptLoss = False,
    replay: Annotated[
        bool, typer.Option("--replay", help="Run both versions on a sample of the deployment's packets.")
    ] = False,
    sample_s: Annotated[
        float | None,
        typer.Option(
            "--sample",
            min=0.1,
            max=30,
            metavar="SECONDS",
            show_default="2",
            help="With --replay, for how long to wait for 10,000 packets.",
        ),
    ] = None,
    exit_code: Annotated[
        bool,
        typer.Option(
            "--exit-code", help="Exit with 4 if a file is not applied, or written rows differ from it."
        ),
    ] = False,
    defines: Defines = None,
    include_dirs: IncludeDirs = None,
) -> None:
    """Show what `apply` would do, and change nothing. Exits with 3 if any would be refused.

    Of several files, each is planned as if those before it that fit were live.

    Examples:
      tasuki plan firewall.yaml
      tasuki plan firewall.yaml --replay
      tasuki plan deployments/*.json --exit-code
    """
    from tasuki import api
    from tasuki.cli import display
    from tasuki.client.changes import changes_from_live, discards
    from tasuki.client.files import read_deployment

    if sample_s is not None and not replay:
        raise typer.BadParameter("--sample needs --replay")
    if replay and files[1:]:
        raise typer.BadParameter("--replay is for one file")
    replay_s = (sample_s or api.USUAL_SAMPLING_S) if replay else None
    client, given = session.client, preprocessing(defines, include_dirs)
    with session.progress("Splitting and placing"):
        bodies = dict(
            read_deployment(
                file, name=name, preprocessing=given, parses_large_entries=False, accept_loss=accept_loss
            )
            for file in files
        )
        if len(bodies) < len(files):
            raise typer.BadParameter("each file must be of another deployment")
        plans = (
            client.plan_together(bodies)
            if files[1:]
            else [client.plan(*each, replay_s=replay_s) for each in bodies.items()]
        )
    any_differs = False
    for planned, (each, body) in zip(plans, bodies.items(), strict=True):
        changes = [] if planned.reasons else [*changes_from_live(client, each, body), *discards(planned)]
        is_unchanged = not changes and client.version_that_is(each, body) is not None
        lines = display.plan(planned, changes, is_unchanged=is_unchanged)
        differs = not is_unchanged or bool(planned.drift)
        any_differs |= differs
        answer = {**planned.model_dump(), "changes": changes, "differs": differs}
        session.show(answer, lambda _: lines)  # noqa: B023
    refused = [planned.name for planned in plans if planned.reasons]
    if files[1:] and not session.as_json:
        session.say(None, f"{len(plans) - len(refused)} of {len(plans)} fit together.")
    if refused:
        raise typer.Exit(ExitCode.REFUSED)
    if replay and plans[0].replay is None:
        typer.echo("No version serves yet, so there were no packets to replay.", err=True)
    if exit_code and any_differs:
        raise typer.Exit(ExitCode.DIFFERS)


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
