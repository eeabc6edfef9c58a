"""Carried bytes and refusals on programs of every shape, beside the plain split, the worst first.

    python -m benchmarks.compiler.families [WORKLOAD...] [--preset kestrel] [--family NAME...] [--seed N]

It generates each family of programs at the preset's size, and adds the workload folders that are given, such
as one of real programs. Each distinct program is split for the largest switch of its own fabric, within its
`max_hops`. Bytes are a program's worst cut, without the tag. They are measured with no budget, and a program
that would be over its fabric's budget, or that gets no split at all, counts as refused.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import get_args

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES, Refusal
from tasuki.offline import read_workload
from tasuki.split import Limits, Solver, split
from tasuki.workload import FAMILIES, PRESETS, write_workload
from tasuki.workload.families.planted import ANSWER_SUFFIX

_NO_BUDGET_BYTES = 1 << 16


@dataclass(frozen=True)
class Case:
    """One program of a workload. `answer_bytes` is known where it was planted."""

    workload: str
    name: str
    program: Path | bytes
    limits: Limits
    answer_bytes: int | None


@dataclass(frozen=True)
class Result:
    """`carried_bytes` is None where there is no split even without a budget."""

    carried_bytes: int | None
    is_refused: bool
    segments: int = 0
    cpu_s: float = 0.0

    def __str__(self) -> str:
        if self.carried_bytes is None:
            return "no split"
        return f"{self.carried_bytes}{' (refused)' * self.is_refused}"


@dataclass(frozen=True)
class Measured:
    case: Case
    tables: int
    default: Result
    baseline: Result


def cases_of(label: str, folder: Path) -> Iterator[Case]:
    workload = read_workload(folder)
    model = max((switch.model for switch in workload.fabric.switches.values()), key=lambda each: each.stages)
    budget_bytes = workload.fabric.metadata_budget_bytes - TAG_BYTES
    for program, deployment in {each.program: each for each in reversed(workload.deployments)}.items():
        answer = program.with_suffix(ANSWER_SUFFIX) if isinstance(program, Path) else None
        answer_bytes = (
            json.loads(answer.read_bytes())["carried_bytes"] if answer and answer.exists() else None
        )
        limits = Limits(model, budget_bytes, deployment.service.max_hops)
        yield Case(label, deployment.name, program, limits, answer_bytes)


def measure(case: Case, *, baseline: Solver, seconds: float, without_clones: bool = False) -> Measured:
    document = case.program.read_bytes() if isinstance(case.program, Path) else case.program
    program = p4.load_program(document, without=(p4.INGRESS_SESSIONS, p4.EGRESS_SESSIONS) * without_clones)
    unlimited = replace(case.limits, carried_budget_bytes=_NO_BUDGET_BYTES)

    def result_of(solver: Solver) -> Result:
        started_s = time.process_time()
        found = split(program, unlimited, time_limit_s=seconds, clock=time.process_time, solver=solver)
        if isinstance(found, Refusal):
            return Result(None, is_refused=True)
        is_refused = found.carried_bytes > case.limits.carried_budget_bytes
        return Result(found.carried_bytes, is_refused, len(found.segments), time.process_time() - started_s)

    return Measured(case, len(program.tables()), result_of("default"), result_of(baseline))


def badness(measured: Measured) -> tuple[bool, int]:
    return measured.default.carried_bytes is None, measured.default.carried_bytes or 0


def excess(result: Result, other_bytes: int | None) -> int:
    """By how many bytes a result is above another figure, where both are known."""
    if result.carried_bytes is None or other_bytes is None:
        return 0
    return max(0, result.carried_bytes - other_bytes)


def summary(group: Sequence[Measured]) -> list[object]:
    cells: list[object] = [group[0].case.workload, len(group), sum(each.tables for each in group)]
    for results in ([each.default for each in group], [each.baseline for each in group]):
        carried = [result.carried_bytes or 0 for result in results]
        cells += [sum(result.is_refused for result in results), max(carried), sum(carried)]
    cells.append(max(excess(each.default, each.baseline.carried_bytes) for each in group))
    above_answers = [excess(each.default, each.case.answer_bytes) for each in group if each.case.answer_bytes]
    return [*cells, max(above_answers, default=""), f"{max(each.default.cpu_s for each in group):.1f}"]


def details(each: Measured) -> list[object]:
    case, segments = each.case, f"{each.default.segments}, {each.baseline.segments}"
    return [
        case.workload,
        case.name,
        each.tables,
        each.default,
        each.baseline,
        case.answer_bytes or "",
        segments,
    ]


def print_table(headings: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    for cells in (headings, ["---"] * len(headings), *rows):
        print(f"| {' | '.join(map(str, cells))} |")
    print()


def report(measured: Sequence[Measured], *, baseline: Solver, listed: int) -> None:
    """A row for each workload, and then one for each of its worst programs."""
    groups: dict[str, list[Measured]] = {}
    for each in sorted(measured, key=badness, reverse=True):
        groups.setdefault(each.case.workload, []).append(each)
    figures = ["refused", "worst", "sum"]
    headings = ["workload", "programs", "tables", *figures, *(f"{baseline}: {name}" for name in figures)]
    headings += [f"most above {baseline}", "most above its answer", "most CPU s"]
    print_table(headings, [summary(group) for group in groups.values()])
    worst = sorted((each for group in groups.values() for each in group[:listed]), key=badness, reverse=True)
    headings = ["workload", "program", "tables", "bytes", baseline, "answer", "segments of both"]
    print_table(headings, [details(each) for each in worst])


def generated(options: argparse.Namespace, scratch: Path) -> Iterator[tuple[str, Path]]:
    """Writes a workload of each family that is wanted, unless an earlier run has left it in `scratch`."""
    preset = replace(PRESETS[options.preset], edits=0)
    for family in options.family:
        folder = scratch / f"{options.preset}-{family}-{options.seed}"
        try:
            if not folder.exists():
                write_workload(preset, folder, family=family, seed=options.seed, cores=options.workers)
        except InputError as error:
            print(f"Left out: {error}\n")
            continue
        yield family, folder


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workloads", type=Path, nargs="*")
    parser.add_argument("--preset", choices=PRESETS, default="medium")
    parser.add_argument("--family", choices=FAMILIES, nargs="*", default=list(FAMILIES), help="default: all")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--keep", type=Path, help="keep the generated workloads here, and use them again")
    parser.add_argument("--baseline", choices=get_args(Solver), default="plain")
    parser.add_argument("--seconds", type=float, default=2.0, help="for each program and solver")
    parser.add_argument("--listed", type=int, default=4, help="how many programs of each workload to list")
    parser.add_argument("--without-clones", action="store_true", help="as where they do not fit the budget")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folders = [*generated(options, options.keep or Path(scratch))]
        folders += [(folder.name, folder) for folder in options.workloads]
        cases = [case for label, folder in folders for case in cases_of(label, folder)]
        with ProcessPoolExecutor(options.workers) as pool:
            measured = list(
                pool.map(
                    partial(
                        measure,
                        baseline=options.baseline,
                        seconds=options.seconds,
                        without_clones=options.without_clones,
                    ),
                    cases,
                )
            )
    report(measured, baseline=options.baseline, listed=options.listed)


if __name__ == "__main__":
    main()
