"""What it costs to compile an edit, how many segments it changes, and whether bytes creep up over many.

    python -m benchmarks.compiler.edits WORKLOAD... [--every N] [--cold]

Each deployment's versions are compiled in turn, each from the last, as a leader's worker does it: the
document is read, the program is split, and new segments and banks are loaded on trial. The last version is
then compiled from scratch too. Times are processor time, with that of forks.
Placement begins at the draft.
"""

import argparse
import gc
import resource
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from statistics import median

import numpy as np

from benchmarks.compiler.families import print_table
from tasuki.control.compiling.builds import compile_version, decode_split
from tasuki.control.compiling.request import read_sent_request
from tasuki.emulator.engine import Segment
from tasuki.emulator.traffic import TrafficVersion, read_versions
from tasuki.fabric import Refusal, load_fabric
from tasuki.place import Network, first_limits
from tasuki.rollout import DEFAULT_POLICY, Compiled, CompileJob, Draft
from tasuki.split import Limits, Split
from tasuki.values.memo import Memos

_FEW_SEGMENTS = 2
_KINDS = ("first", "tables: to the draft", "tables", "entries", "refused")


@dataclass
class History:
    """One deployment's edits. `last` is its split after them all, and `fresh` the same from scratch."""

    changed_segments: list[int] = field(default_factory=list)
    cpu_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    refused_without_proof: int = 0
    last: Split | None = None
    fresh: Split | None = None


def _processor_s() -> float:
    forks = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + forks.ru_utime + forks.ru_stime


def compiled(
    version: TrafficVersion, limits: Limits, last: Compiled | None
) -> tuple[Compiled | Refusal, float, float]:
    """Return what a worker makes of a version, its processor time, and that until a draft that comes true."""
    name, body = version.name, version.request()
    search_s = DEFAULT_POLICY.edit_search_s if last else DEFAULT_POLICY.first_search_s
    gc.collect()
    started_s = _processor_s()
    request, _ = read_sent_request(name, body)
    job = CompileJob(name, name, 1, request.digest, limits, (last.build,) if last else (), search_s)
    drafted_s: dict[tuple[str, ...], float] = {}

    def note(draft: Draft) -> None:
        drafted_s[draft.build.programs] = _processor_s() - started_s

    target = partial(Segment, is_on_trial=True)
    found = compile_version(job, request, last.blobs if last else {}, target, on_draft=note if last else None)
    cpu_s = _processor_s() - started_s
    return found, cpu_s, drafted_s.get(found.build.programs, cpu_s) if isinstance(found, Compiled) else cpu_s


def replay(versions: Sequence[TrafficVersion], limits: Limits, *, is_cold: bool) -> History:
    gc.disable()  # A worker collects between its jobs.
    history, last, accepted = History(), None, None
    memos = Memos(0 if is_cold else 1 << 30)
    for version in versions:
        with memos.of(version.name):
            found, cpu_s, draft_s = compiled(version, limits, last)
        if isinstance(found, Refusal):
            history.cpu_s["refused"].append(cpu_s)
            history.refused_without_proof += not found.reasons[0].proven
            continue
        kind = "first" if last is None else "entries" if found.build.source == last.build.source else "tables"
        history.cpu_s[kind].append(cpu_s)
        if last and kind == "tables":
            history.cpu_s["tables: to the draft"].append(draft_s)
            history.changed_segments.append(len(set(found.build.programs) - set(last.build.programs)))
        last, accepted = found, version
    if last and accepted:
        fresh, *_ = compiled(accepted, limits, None)
        history.last, history.fresh = (
            _split_of(last),
            _split_of(fresh if isinstance(fresh, Compiled) else last),
        )
    return history


def _split_of(version: Compiled) -> Split:
    return decode_split(version.blobs[version.build.split])


def times(histories: Sequence[History]) -> list[object]:
    cells: list[object] = []
    for kind in _KINDS:
        cpu_ms = [1000 * seconds for history in histories for seconds in history.cpu_s[kind]]
        shown = " / ".join(f"{each:.0f}" for each in np.percentile(cpu_ms, (50, 90, 100))) if cpu_ms else ""
        cells.append(f"{shown} ({len(cpu_ms)})")
    return cells


def outcomes(histories: Sequence[History]) -> list[object]:
    changed = [count for history in histories for count in history.changed_segments]
    few_share = sum(count <= _FEW_SEGMENTS for count in changed) / len(changed)
    cells: list[object] = [sum(history.refused_without_proof for history in histories)]
    cells += [f"{median(changed)}; {sum(changed) / len(changed):.2f}", f"{few_share:.0%}"]
    pairs = [(each.last, each.fresh) for each in histories if each.last and each.fresh]
    for splits in zip(*pairs, strict=True):
        carried_bytes = sum(each.carried_bytes for each in splits)
        cells.append(f"{carried_bytes} in {sum(len(each.segments) for each in splits)} segments")
    return [*cells, max(last.carried_bytes - fresh.carried_bytes for last, fresh in pairs)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--every", type=int, default=1, help="take only every Nth deployment")
    parser.add_argument("--cold", action="store_true", help="as if each version met another worker")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    histories = {}
    with ProcessPoolExecutor(options.workers) as pool:
        for folder in options.workloads:
            fabric = load_fabric((folder / "fabric.json").read_bytes())
            network, edits = Network(fabric), read_versions(folder / "edits", fabric)
            replays = []
            for first in read_versions(folder / "deployments", fabric)[:: options.every]:
                versions = [first, *(edit for edit in edits if edit.name == first.name)]
                limits = first_limits(network, first.service)
                replays.append(pool.submit(replay, versions, limits, is_cold=options.cold))
            histories[folder.name] = [each.result() for each in replays]
    print("CPU ms: median / p90 / most (count)")
    print_table(["workload", *_KINDS], [[name, *times(each)] for name, each in histories.items()])
    headings = ["workload", "refused without proof", "segments changed: median; mean", "two at most"]
    headings += ["bytes after the edits", "from scratch", "most above its own"]
    print_table(headings, [[name, *outcomes(each)] for name, each in histories.items()])


if __name__ == "__main__":
    main()
