"""Bytes and time of each solver, by program size, as tables and a plot. See docs/design/solvers.md.

    python -m benchmarks.compiler.solvers WORKLOAD... [--seconds 3] [--exact-seconds 20] [--plot FILE.svg]

The first four solvers are given the model of the prior work, in which every metadata field crosses whole
and nothing is recomputed. The last is the whole splitter, with the compiler's passes.
"""

import argparse
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean

from tasuki import p4
from tasuki.fabric import TAG_BYTES, Refusal, array_need, table_blocks
from tasuki.fabric.cost import control_flow, deciding_nodes, members, table_dependencies
from tasuki.offline import read_workload
from tasuki.split import Limits, split
from tasuki.split.search import SearchUnit, SplitProblem, Value, solve

COMPILED = "default, with passes"
SOLVERS = ("hermes", "source-order", "exact", "default", COMPILED)
SIZES = (0, 125, 200, 300, 400)


@dataclass(frozen=True)
class Job:
    program: Path | bytes
    limits: Limits
    solver: str
    seconds: float


@dataclass(frozen=True)
class Result:
    tables: int
    bytes: int
    bound_bytes: int
    segments: int
    cpu_s: float


def whole_fields(program: p4.Program) -> SplitProblem:
    """A table also reads what the conditionals around it read. Headers travel anyway, and are free."""
    nodes, successors = control_flow(program)
    deciding = deciding_nodes(successors)
    writers, readers = defaultdict(list), defaultdict(list)
    units, position = [], {}
    for number, later_than, not_before in table_dependencies(program, nodes, successors):
        table, position[number] = nodes[number], len(units)
        guards = [g for i in members(deciding[number]) if isinstance(g := nodes[i], p4.Conditional)]
        for field in set().union(*(p4.reads(code, program) for code in (table, *guards))) & writers.keys():
            readers[field].append(len(units))
        for field in sorted(p4.writes(table, program)):
            writers[field].append(len(units))
        arrays = tuple(array_need(program.arrays[name]) for name in sorted(p4.arrays(table)))
        after = tuple((position[i], later_than >> i & 1) for i in members(later_than | not_before))
        units.append(
            SearchUnit(table.name, *table_blocks(table, program), not p4.is_glue(table), arrays, after)
        )
    readers[p4.EGRESS_SPEC].append(len(units))
    units.append(SearchUnit("the output", staged=False, follows=tuple(range(len(units)))))
    values = (
        Value(str(field), program.bits(field), tuple(own), tuple(readers[field]))
        for field, own in writers.items()
        if program.headers[field.header].metadata
    )
    return SplitProblem(tuple(units), tuple(values))


def run(job: Job) -> Result:
    program = p4.load_program(job.program.read_bytes() if isinstance(job.program, Path) else job.program)
    tables, began_s = len(program.tables()), time.process_time()
    if job.solver == COMPILED:
        found = split(program, job.limits, time_limit_s=job.seconds, clock=time.process_time)
        if not isinstance(found, Refusal):
            figures = found.carried_bytes, 0
    else:
        # The exact solver has several threads, and a limit in wall time.
        clock = time.monotonic if job.solver == "exact" else time.process_time
        found = solve(
            whole_fields(program), job.limits, time_limit_s=job.seconds, clock=clock, solver=job.solver
        )
        if not isinstance(found, Refusal):
            figures = found.worst_bytes, -(-found.lower_bound_bits // 8)
    if isinstance(found, Refusal):
        raise SystemExit(found.reasons[0].message)
    return Result(tables, *figures, len(found.segments), time.process_time() - began_s)


def totals(results: dict[str, list[Result]], budget_bytes: int) -> Iterator[str]:
    yield "| solver | sum of bytes | worst | over the budget | segments | CPU seconds |\n" + "|---" * 6 + "|"
    for solver, rows in results.items():
        sizes = [row.bytes for row in rows]
        over = sum(size > budget_bytes for size in sizes)
        segments, cpu_s = sum(row.segments for row in rows), sum(row.cpu_s for row in rows)
        yield f"| {solver} | {sum(sizes)} | {max(sizes)} | {over} of {len(rows)} | {segments} | {cpu_s:.0f} |"


def by_size(results: dict[str, list[Result]]) -> Iterator[str]:
    """Mean bytes and, in brackets, CPU seconds."""
    yield f"| tables | programs | {' | '.join(results)} |\n" + "|---" * (2 + len(results)) + "|"
    for low, high in pairwise((*SIZES[:-1], max(SIZES[-1], *(row.tables for row in results["default"])))):
        groups = [[row for row in rows if low < row.tables <= high] for rows in results.values()]
        if groups[0]:
            cells = (f"{mean(r.bytes for r in g):.1f} ({mean(r.cpu_s for r in g):.2f} s)" for g in groups)
            yield f"| {low + 1} to {high} | {len(groups[0])} | {' | '.join(cells)} |"


def gap(ours: Sequence[Result], exact: Sequence[Result]) -> Iterator[str]:
    yield "| tables | optimum proven | default is optimal | default's sum | optimal sum | largest gap |"
    yield "|---" * 6 + "|"
    for low, high in pairwise(SIZES):
        pairs = [(a, b) for a, b in zip(ours, exact, strict=True) if low < a.tables <= high]
        gaps = [a.bytes - b.bytes for a, b in pairs if b.bound_bytes == b.bytes]
        optimal = sum(b.bytes for _, b in pairs if b.bound_bytes == b.bytes)
        if gaps:
            hits = sum(bytes_over <= 0 for bytes_over in gaps)
            cells = f"{len(gaps)} of {len(pairs)} | {hits} | {optimal + sum(gaps)} | {optimal} | {max(gaps)}"
            yield f"| {low + 1} to {high} | {cells} |"


def plot(results: dict[str, list[Result]], budget_bytes: int, file: Path) -> None:
    import matplotlib.pyplot as plt

    plt.rcParams["svg.fonttype"] = "none"
    figure, (left, right) = plt.subplots(1, 2, figsize=(11, 4.2), layout="constrained")
    for (solver, rows), marker in zip(results.items(), "^vs+.", strict=True):
        tables = [row.tables for row in rows]
        left.plot(tables, [row.bytes for row in rows], marker, label=solver, markersize=5, alpha=0.75)
        right.plot(tables, [row.cpu_s for row in rows], marker, markersize=5, alpha=0.75)
    left.axhline(budget_bytes, color="grey", linestyle="--", label="budget, less the tag")
    left.set(xlabel="tables", ylabel="bytes carried on the worst cut")
    right.set(xlabel="tables", ylabel="CPU seconds", yscale="log")
    left.legend(frameon=False)
    figure.savefig(file, metadata={"Date": None})


def measure(folder: Path, options: argparse.Namespace) -> tuple[dict[str, list[Result]], int]:
    workload = read_workload(folder)
    budget_bytes = workload.fabric.metadata_budget_bytes - TAG_BYTES
    model = max((switch.model for switch in workload.fabric.switches.values()), key=lambda m: m.stages)
    results = {}
    for solver in SOLVERS:
        seconds, cores = (options.exact_seconds, 2) if solver == "exact" else (options.seconds, 1)
        jobs = [Job(d.program, Limits(model, budget_bytes), solver, seconds) for d in workload.deployments]
        with ProcessPoolExecutor(max(1, options.cores // cores)) as pool:
            results[solver] = list(pool.map(run, jobs))
    return results, budget_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--seconds", type=float, default=3.0, help="of CPU, for each program")
    parser.add_argument("--exact-seconds", type=float, default=20.0, help="of wall time, for each program")
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    together: dict[str, list[Result]] = {solver: [] for solver in SOLVERS}
    for folder in options.workloads:
        results, budget_bytes = measure(folder, options)
        print(folder.name, "", *totals(results, budget_bytes), "", sep="\n", flush=True)
        for solver, rows in results.items():
            together[solver] += rows
    print(*by_size(together), "", *gap(together["default"], together["exact"]), sep="\n")
    if options.plot:
        plot(together, budget_bytes, options.plot)


if __name__ == "__main__":
    main()
