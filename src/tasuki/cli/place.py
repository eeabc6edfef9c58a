"""`tasuki place`: a whole workload at once, with no cluster."""

import enum
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.exits import ExitCode

if TYPE_CHECKING:
    from tasuki.offline import WorkloadPlan

DEFAULT_TIME_LIMIT_S = 30.0
START_AND_EXIT_S = 1.3
"""What the interpreter takes before this command's clock starts, and to print and exit."""

WRITING_S_PER_DEPLOYMENT = 0.006

app = typer.Typer()


class SolverName(enum.StrEnum):
    DEFAULT = "default"
    # Gains a proven optimum on small programs: 4.4 bytes against 4.5 up to 125 tables, in the whole-field
    # model. It is off because it took 27 s against 3 s beyond 300 tables, and did worse there. Choose it to
    # check the search. See journal/decisions/searching-for-splits.md, and docs/design/solvers.md.
    EXACT = "exact"
    HERMES = "hermes"
    PLAIN = "plain"
    SOURCE_ORDER = "source-order"


_TimeLimit = Annotated[float, typer.Option(min=0, max=1e6, metavar="SECONDS", help="For the whole command.")]
_Solver = Annotated[SolverName, typer.Option(help="plain and hermes are baselines to compare with.")]
_Cores = Annotated[int | None, typer.Option(min=1, help="Processes that split.", show_default="all")]


@app.command(rich_help_panel="Plan offline")
def place(
    workload: Annotated[Path, typer.Argument(help="A folder with fabric.json and deployments/.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="Where plan.json and the segments go.")],
    time_limit: _TimeLimit = DEFAULT_TIME_LIMIT_S,
    down: Annotated[Path | None, typer.Option(metavar="CASE.json", help="Switches to do without.")] = None,
    solver: _Solver = SolverName.DEFAULT,
    cores: _Cores = None,
    seed: Annotated[int, typer.Option(min=0, help="For the search.")] = 0,
    link: Annotated[
        bool, typer.Option("--link", help="Also write a stock BMv2 program for each switch.")
    ] = False,
) -> None:
    """Split and place every deployment of a workload on its empty fabric. Starts nothing.

    The search for fewer bytes ends at the time limit. Nothing is refused for lack of time: a deployment
    that has no place by then still gets its turn, and the command ends late.

    Examples:
      tasuki place workload --out plan
      tasuki place workload --out plan --time-limit 10 --down workload/maintenance/spines.json
    """
    started_s = time.monotonic()
    # Nothing here multiplies matrices, and a thread for each core would spin for seconds at import.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from tasuki.offline import place_workload, read_switch_set, read_workload, write_plan

    given = read_workload(workload)
    if down:
        given = given.without(read_switch_set(down))
    out.mkdir(parents=True, exist_ok=True)
    writing_s = WRITING_S_PER_DEPLOYMENT * len(given.deployments)
    kept_s = time.monotonic() - started_s + START_AND_EXIT_S + writing_s
    plan = place_workload(
        given,
        time_limit_s=time_limit - kept_s,
        solver=solver.value,
        cores=cores,
        seed=seed,
    )
    file = write_plan(plan, out)
    _report(plan, len(given.fabric.switches))
    is_linked = _link(plan, given.fabric.switches, out) if link else True
    typer.echo(f"Wrote {file} after {time.monotonic() - started_s:.1f} s.")
    if plan.refused or not is_linked:
        raise typer.Exit(ExitCode.REFUSED)


def _link(plan: "WorkloadPlan", switches: Iterable[str], out: Path) -> bool:
    """Return whether every deployment of the plan could be linked."""
    from tasuki.offline.linking import LINKED_FOLDER, write_linked

    refusals = write_linked(plan, switches, out)
    for refusal in refusals.values():
        typer.echo(f"{typer.style('not linked:', fg='red', bold=True)} {refusal}")
    typer.echo(f"Linked {len(plan.deployments) - len(refusals)} into {out / LINKED_FOLDER}.")
    return not refusals


def _report(plan: "WorkloadPlan", switches: int) -> None:
    from rich.console import Console
    from rich.table import Column, Table

    numbers = (Column(title, justify="right") for title in ("segments", "bytes added"))
    table = Table("deployment", *numbers, box=None)
    for deployment in plan.deployments:
        chain = deployment.chain
        table.add_row(chain.name, *map(str, (len(chain.segments), chain.metadata_bytes)))
    if plan.deployments:
        Console(markup=False).print(table)
    for deployment in plan.deployments:
        for warning in (*deployment.chain.warnings, *deployment.placement.warnings):
            typer.echo(f"{typer.style('warning:', fg='yellow')} {deployment.chain.name}: {warning.message}")
    for name, refusal in plan.refused.items():
        typer.echo(f"{typer.style('refused:', fg='red', bold=True)} {name}")
        for reason in refusal.reasons:
            proof = "proven" if reason.proven else "not proven"
            typer.echo(f"  {reason.code} ({proof}): {reason.message} {reason.remedy or ''}".rstrip())
    worst_bytes = max((deployment.chain.metadata_bytes for deployment in plan.deployments), default=0)
    typer.echo(
        f"Placed {len(plan.deployments)} and refused {len(plan.refused)},"
        f" on {len(plan.hosts())} of {switches}"
        f" switches. At most {worst_bytes} bytes added, and {plan.hops_by_traffic():.1f} hops by traffic."
    )
