"""How many segments an edit of tables changes, and whether bytes creep up over many edits.

    python -m benchmarks.compiler.edits WORKLOAD... [--every N]

Each deployment's versions are split in turn, each from the last, with the limits and the time that a running
cluster gives them. The last version is then split from scratch too. Edits of entries alone are left out.
"""

import argparse
import json
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from benchmarks.compiler.families import print_table
from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.offline import read_workload
from tasuki.place import Network, first_limits
from tasuki.rollout import Policy
from tasuki.split import Limits, Split, split

_FEW_SEGMENTS = 2


@dataclass
class History:
    """One deployment's edits. `last` is its split after them all, and `fresh` the same from scratch."""

    changed_segments: list[int] = field(default_factory=list)
    cpu_s: list[float] = field(default_factory=list)
    refused: int = 0
    last: Split | None = None
    fresh: Split | None = None


def versions_of(folder: Path, name: str) -> list[bytes]:
    """Read a deployment's programs in order, leaving out each that is the same as the one before."""
    programs: list[bytes] = []
    for file in (folder / "deployments" / f"{name}.json", *sorted(folder.glob(f"edits/*-{name}.json"))):
        program = (file.parent / json.loads(file.read_bytes())["program"]).read_bytes()
        if program not in programs[-1:]:
            programs.append(program)
    return programs


def replay(folder: Path, name: str, limits: Limits) -> History:
    policy, history, accepted = Policy(), History(), None
    for program in map(p4.load_program, versions_of(folder, name)):
        previous, started_s = history.last, time.process_time()
        search_s = policy.edit_search_s if previous else policy.first_search_s
        found = split(program, limits, time_limit_s=search_s, clock=time.process_time, previous=previous)
        if isinstance(found, Refusal):
            history.refused += not found.reasons[0].proven
            continue
        history.last, accepted = found, program
        if previous:
            old_programs = {segment.program for segment in previous.segments}
            history.changed_segments.append(sum(new.program not in old_programs for new in found.segments))
            history.cpu_s.append(time.process_time() - started_s)
    if accepted:
        fresh = split(accepted, limits, time_limit_s=policy.first_search_s, clock=time.process_time)
        history.fresh = fresh if isinstance(fresh, Split) else history.last
    return history


def summary(histories: list[History]) -> list[object]:
    changed = [count for history in histories for count in history.changed_segments]
    cpu_s = [seconds for history in histories for seconds in history.cpu_s]
    few_share = sum(count <= _FEW_SEGMENTS for count in changed) / len(changed)
    cells: list[object] = [len(changed), sum(history.refused for history in histories), median(changed)]
    cells += [f"{few_share:.0%}", f"{median(cpu_s):.2f}", f"{max(cpu_s):.2f}"]
    for splits in ([each.last for each in histories], [each.fresh for each in histories]):
        carried_bytes = sum(each.carried_bytes for each in splits if each)
        cells.append(f"{carried_bytes} in {sum(len(each.segments) for each in splits if each)} segments")
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--every", type=int, default=1, help="take only every Nth deployment")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    rows = []
    with ProcessPoolExecutor(options.workers) as pool:
        for folder in options.workloads:
            workload = read_workload(folder)
            network = Network(workload.fabric)
            replays = [
                pool.submit(replay, folder, deployment.name, first_limits(network, deployment.service))
                for deployment in workload.deployments[:: options.every]
            ]
            rows.append([folder.name, *summary([each.result() for each in replays])])
    headings = ["workload", "edits", "refused without proof", "segments changed, median", "two at most"]
    print_table([*headings, "CPU s, median", "most", "bytes after the edits", "from scratch"], rows)


if __name__ == "__main__":
    main()
