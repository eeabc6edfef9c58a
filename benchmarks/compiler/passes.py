"""Measures what each of the compiler's passes saves and costs.

docs/design/compiler.md describes the passes.

    python -m benchmarks.compiler.passes WORKLOAD [--model-of OTHER_WORKLOAD] [--seconds S] [--each-program]

Every distinct program of the workload is split with no pass, with each pass alone, with all but each,
and with all. Times are CPU seconds. Bytes leave out the tag.
"""

import argparse
import json
import time
from collections.abc import Collection
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import get_args

from tasuki import p4
from tasuki.fabric import Refusal, SwitchModel, load_fabric
from tasuki.split import ALL_PASSES, Limits, Pass, split

_NO_BUDGET_BYTES = 1 << 16


@dataclass(frozen=True)
class Measured:
    carried_bytes: int
    segments: int
    tables: int
    blocks: int
    program_bytes: int
    cpu_s: float


def measure(path: Path, *, model: SwitchModel, passes: Collection[Pass], seconds: float) -> Measured:
    program = p4.load_program(path.read_bytes())
    started_s = time.process_time()
    limits = Limits(model, _NO_BUDGET_BYTES)
    result = split(program, limits, time_limit_s=seconds, clock=time.process_time, passes=passes)
    if isinstance(result, Refusal):
        raise SystemExit(f"{path.name}: {result.reasons[0].message}")
    tables = [table for segment in result.segments for table in segment.needs.tables]
    return Measured(
        result.carried_bytes,
        len(result.segments),
        len(tables),
        sum(table.sram_blocks + table.tcam_blocks for table in tables),
        sum(len(segment.program) for segment in result.segments),
        time.process_time() - started_s,
    )


def choices() -> dict[str, frozenset[Pass]]:
    """Only tables that have been renamed can be repeated, so `repeat` alone includes `rename`."""
    alone = {f"{name} alone": frozenset({name}) for name in get_args(Pass)}
    alone["repeat alone"] |= {"rename"}
    without = {f"all but {name}": ALL_PASSES - {name} for name in get_args(Pass)}
    return {"none": frozenset(), **alone, **without, "all": ALL_PASSES}


def row(name: str, results: list[Measured]) -> str:
    cells = [
        sum(r.carried_bytes for r in results),
        max(r.carried_bytes for r in results),
        sum(r.segments for r in results),
        sum(r.tables for r in results),
        sum(r.blocks for r in results),
        f"{sum(r.program_bytes for r in results) / 1e6:.1f}",
        f"{sum(r.cpu_s for r in results):.0f}",
    ]
    return f"| {name} | {' | '.join(map(str, cells))} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--model-of", type=Path, help="take the switch model from this workload's fabric")
    parser.add_argument("--seconds", type=float, default=1.0, help="for each program")
    parser.add_argument("--each-program", action="store_true", help="list each one's bytes as well")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    fabric = load_fabric(((options.model_of or options.workload) / "fabric.json").read_bytes())
    model = max((switch.model for switch in fabric.switches.values()), key=lambda model: model.stages)
    deployments = options.workload.glob("deployments/*.json")
    paths = sorted(
        {(path.parent / json.loads(path.read_bytes())["program"]).resolve() for path in deployments}
    )
    print("| passes | bytes | worst | segments | tables | blocks | MB of JSON | CPU s |\n" + "|---" * 8 + "|")
    by_choice = {}
    with ProcessPoolExecutor(options.workers) as pool:
        for name, passes in choices().items():
            job = partial(measure, model=model, passes=passes, seconds=options.seconds)
            by_choice[name] = list(pool.map(job, paths))
            print(row(name, by_choice[name]), flush=True)
    for path, none, every in zip(paths, by_choice["none"], by_choice["all"], strict=True):
        if options.each_program and none.segments > 1:
            print(
                f"{path.stem}: {none.carried_bytes} bytes in {none.segments} segments with no pass,", end=" "
            )
            print(f"{every.carried_bytes} in {every.segments} with all")


if __name__ == "__main__":
    main()
