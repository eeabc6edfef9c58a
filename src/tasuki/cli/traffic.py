"""`tasuki traffic`: a workload's demand, sent and checked."""

import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.cluster import PANEL, State
from tasuki.cli.exits import ExitCode

if TYPE_CHECKING:
    from tasuki.cluster.exercise import Account, Exercise
    from tasuki.emulator.traffic import Traffic, TrafficVersion

_PROGRESS_S = 1.0

_Workload = Annotated[
    Path, typer.Argument(help="A workload folder with vectors.", exists=True, file_okay=False)
]
_Pps = Annotated[
    float | None, typer.Option(min=1, help="Packets a second in all.", show_default="the demand")
]
_Edits = Annotated[int, typer.Option(min=0, help="Submit so many of its edits meanwhile, evenly spread.")]

_of_several = partial(typer.Option, rich_help_panel="On several machines")
_Hosts = Annotated[list[str] | None, _of_several(help="Drive only this address's endpoints.")]
_FirstPort = Annotated[int | None, _of_several(help="Where deliveries go; the same on all.")]
_At = Annotated[float, _of_several(help="The Unix time at which to start sending.", show_default=False)]
_Follow = Annotated[bool, _of_several("--follow", help="Submit nothing: another machine does.")]

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
def traffic(
    context: typer.Context,
    workload: _Workload,
    state: State,
    pps: _Pps = None,
    seconds: Annotated[float, typer.Option(min=0, help="How long to send, at least.")] = 10,
    edits: _Edits = 0,
    processes: Annotated[int | None, typer.Option(min=1, show_default="by the rate")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the account as JSON.")] = False,
    replaces: Annotated[
        bool,
        typer.Option("--replace", help="Also replace deployments that it did not make, and their state."),
    ] = False,
    host: _Hosts = None,
    first_port: _FirstPort = None,
    at: _At = 0,
    follow: _Follow = False,
) -> None:
    """Deploy a workload so that it delivers here, send its demand, and check every packet that comes back.

    It replaces only deployments that it has made itself. It exits 1 if a packet was wrong, or went missing
    without a counted reason.

    Examples:
      tasuki traffic workload --state run
      tasuki traffic workload --state run --pps 1000000 --seconds 300 --edits 60
    """
    from tasuki.cluster.exercise import Exercise

    if follow and (edits or first_port is None):
        raise typer.BadParameter("--follow needs --first-port, and cannot go with --edits")
    exercise = context.with_resource(Exercise(workload, state, first_port=first_port))
    if not follow:
        _deploy(exercise, replaces=replaces)
    if not exercise.demand_pps:
        raise typer.BadParameter("no deployment of this workload has any demand")
    pps = pps or exercise.demand_pps
    with exercise.traffic(pps, hosts=host, processes=processes, at=at, follow=follow) as generator:
        with suppress(KeyboardInterrupt):
            _run(exercise, generator, seconds, exercise.edits[:edits], follow=follow)
        account = exercise.finish(generator)
    _conclude(account, as_json=as_json, whole=not host)


def _deploy(exercise: "Exercise", *, replaces: bool) -> None:
    typer.echo(f"Deploying {len(exercise.firsts)} programs...", err=True)
    if refused := exercise.deploy(replaces=replaces):
        typer.echo(f"Refused, and left out: {', '.join(refused)}", err=True)


def _conclude(account: "Account", *, as_json: bool, whole: bool) -> None:
    import msgspec

    typer.echo(msgspec.json.encode(account).decode() if as_json else _describe(account, whole=whole))
    total = account.report.total
    if total.wrong or total.miscounted or (account.unexplained and whole):
        raise typer.Exit(ExitCode.ERROR)


def _run(
    exercise: "Exercise", generator: "Traffic", seconds: float, edits: "list[TrafficVersion]", *, follow: bool
) -> None:
    from concurrent.futures import Future, ThreadPoolExecutor

    started, earlier = time.monotonic(), generator.report()
    due = [(started + seconds * number / len(edits), edit) for number, edit in enumerate(edits)]
    with ThreadPoolExecutor(1) as editor:
        submitted: list[Future[None]] = []
        while due or time.monotonic() < started + seconds or not all(edit.done() for edit in submitted):
            while due and due[0][0] <= time.monotonic():
                submitted.append(editor.submit(_edit, exercise, generator, due.pop(0)[1]))
            time.sleep(_PROGRESS_S)
            if follow:
                exercise.require_what_is_live(generator)
            report = generator.report()
            typer.echo(report.progress_since(earlier), err=True)
            earlier = report
    for edit in submitted:
        edit.result()


def _edit(exercise: "Exercise", generator: "Traffic", version: "TrafficVersion") -> None:
    outcome = exercise.edit(generator, version)
    verdict = "was refused" if outcome.live_s is None else f"is live after {outcome.live_s:.2f} s"
    typer.echo(f"edit {outcome.file} {verdict}", err=True)


def _describe(account: "Account", *, whole: bool) -> str:
    """One machine of several cannot tell what is missing: its report must be added to the others'."""
    report, total = account.report, account.report.total
    lines = {
        "offered": f"{total.offered:>14,}  ({report.offered_pps:,.0f} pps)",
        "sent": f"{total.sent:>14,}  ({report.achieved_pps:,.0f} pps)",
        "delivered right": f"{total.right:>14,}  (p99 of delay {report.latency_ms(0.99):.0f} ms)",
        "delivered wrong": f"{total.wrong:>14,}",
        "register slips": f"{total.miscounted:>14,}",
    }
    lines |= {f"dropped: {reason}": f"{count:>14,}" for reason, count in account.drops_by_reason.items()}
    if whole:
        lines["unexplained"] = f"{account.unexplained:>14,}"
    if report.overflowed:
        lines["generator overflows"] = f"{report.overflowed:>14,}"
    return "\n".join([*(f"{name:<24}{figures}" for name, figures in lines.items()), *report.examples])
