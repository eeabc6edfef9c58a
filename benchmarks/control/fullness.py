"""Plays a full workload to the real leader and compiler, on simulated nodes: waits, bytes and hops.

    tasuki workload full-clos work --sram-percent 80
    python -m benchmarks.control.fullness work [--edits 300] [--gap 2] [--drain random domains]

Each decision and each job takes as much simulated time as it took of the processor, and workers never run
short. So one busy core gives about the figures of a large idle machine. No packets are sent, and no better
splits are sought in the background. `benchmarks.main_job` plays the same folder to a real cluster.
"""

import argparse
import json
import math
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean
from types import SimpleNamespace

from benchmarks.control.churn import LONGEST_WAIT_S, Churn
from tasuki.client.files import read_deployment
from tasuki.control.builds import compile_version
from tasuki.control.request import Request, read_request
from tasuki.fabric import Refusal, load_fabric
from tasuki.rollout import (
    DEFAULT_POLICY,
    Caller,
    Compiled,
    CompileJob,
    Receipt,
    State,
    Submission,
    intent,
    maintenance_progress,
    reconciler,
)
from tasuki.rollout.phases import phases_of
from tasuki.rollout.shortening import mean_hops

SLOWEST_SHOWN = 5


class FullFabric(Churn):
    tick_s = 0.1

    def __init__(self, folder: Path, *, is_verbose: bool = False) -> None:
        self._folder, self._is_verbose = folder, is_verbose
        self._requests: dict[str, Request] = {}
        self._blobs: dict[str, bytes] = {}
        self._impossible = json.loads((folder / "expect.json").read_bytes())["refused_edits"]
        self._above_witness_bytes: list[int] = []
        fabric = load_fabric((folder / "fabric.json").read_bytes())
        super().__init__(fabric, Random(0), replace(DEFAULT_POLICY, improve_after_s=math.inf))

    def compile(self, job: CompileJob) -> Compiled | Refusal:
        no_target = SimpleNamespace(load_bank=lambda _: None)
        compiled = compile_version(job, self._requests[job.document], self._blobs, lambda _: no_target)
        self.record.counts["carvings"] += job.limits.carving is not None
        self.record.counts["splits for smaller switches"] += not (job.may_keep_split or job.limits.carving)
        if isinstance(compiled, Compiled):
            if self._is_verbose:
                chain, carving = compiled.build.chain, job.limits.carving
                blocks = [segment.needs.totals().sram_blocks for segment in chain.segments]
                model = carving.scrap if carving else job.limits.model
                print(
                    f"  {self.now_s:.1f} {job.name} for {model.name}: {chain.metadata_bytes} bytes, {blocks}"
                )
            self._blobs.update(compiled.blobs)
            self.promises.propose(compiled.build)
        return compiled

    def check_stored(self, state: State) -> None:
        """The simulator's checks know only builds that were made by hand."""

    def submit_all(self, files: list[Path], kind: str, gap_s: float) -> None:
        for file in files:
            name, body = read_deployment(file)
            request = read_request(name, body)
            self._requests[request.digest] = request
            submission = Submission(
                name, request.service, request.digest, Caller("operator"), name, arrived_s=self.now_s
            )
            self._unanswered += 1
            self.leader.ask(reconciler.Submit(submission), partial(self._judge, file, name, kind, self.now_s))
            self.wait(self._random.expovariate(1 / gap_s) if gap_s else 0)
        self._finish()

    def _judge(self, file: Path, name: str, kind: str, sent_s: float, answer: object) -> None:
        self._unanswered -= 1
        if isinstance(answer, Receipt):
            self._not_yet_live.append((name, answer.version, sent_s, kind))
            witness = json.loads((self._folder / "witness" / file.name).read_bytes())
            self._above_witness_bytes.append(answer.metadata_bytes - witness["metadata_bytes"])
        else:
            is_right = isinstance(answer, Refusal) and file.stem in self._impossible
            self.record.waits_s["refusals" if is_right else "WRONG REFUSALS"].append(self.now_s - sent_s)
        if self._is_verbose:
            print(f"{file.stem} after {self.now_s - sent_s:.1f} s: {str(answer)[:300]}", flush=True)

    def drain(self, case: str) -> str:
        switches = json.loads((self._folder / "maintenance" / f"{case}.json").read_bytes())["switches"]
        asked_s = self.now_s
        self.change(intent.request_maintenance, "m", tuple(switches), "operator", allow_drops=False)
        state = "draining"
        while state == "draining" and self.now_s < asked_s + LONGEST_WAIT_S:
            self.tick(self.send_packets)
            state = maintenance_progress(self.situation, self.leader.state.maintenance["m"]).state
        took_s, stuck = (
            self.now_s - asked_s,
            sum(bool(d.stuck) for d in self.leader.state.deployments.values()),
        )
        self.change(intent.end_maintenance, "m", "operator")
        self.wait(5)
        return f"drain {case}, {len(switches)} switches: {state} after {took_s:.1f} s, {stuck} could not move"

    def slowest_edits(self) -> Iterator[str]:
        edits = [v for v in self.leader.state.versions.values() if v.number > 1 and v.live_s]
        for version in sorted(edits, key=lambda version: -sum(phases_of(version).values()))[:SLOWEST_SHOWN]:
            spent = ", ".join(f"{phase} {spent_s:.1f}" for phase, spent_s in phases_of(version).items())
            yield f"    {version.deployment} version {version.number}: {spent}"

    def describe(self) -> str:
        state = self.leader.state
        placed = [state.target(deployment).placed for deployment in state.deployments.values()]
        blocks = 0
        for chain, placement in placed:
            for segment, copies in zip(chain.segments, placement.copies, strict=True):
                blocks += len(copies) * segment.needs.totals().sram_blocks
        room = {s.name: s.model.totals.sram_blocks for s in self.fabric.switches.values() if s.model.stages}
        idle = set(room).difference(*(placement.hosts() for _, placement in placed))
        added = [chain.metadata_bytes for chain, _ in placed]
        return (
            f"SRAM {blocks / sum(room.values()):.1%}, {len(idle)} of {len(room)} switches idle;"
            f" bytes worst {max(added)}, mean {fmean(added):.2f},"
            f" at most {max(self._above_witness_bytes):+} on the witness;"
            f" segments {fmean(len(chain.segments) for chain, _ in placed):.2f},"
            f" hops {fmean(mean_hops(*each) for each in placed):.1f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder that `tasuki workload full-...` wrote")
    parser.add_argument("--edits", type=int, default=300)
    parser.add_argument("--gap", type=float, default=2, help="seconds between them, on average")
    parser.add_argument("--drain", metavar="CASE", nargs="*", default=["random"])
    parser.add_argument("--verbose", action="store_true", help="print every answer")
    options = parser.parse_args()
    cluster = FullFabric(options.workload, is_verbose=options.verbose)
    cluster.submit_all(sorted((options.workload / "deployments").iterdir()), "first versions", 0)
    print(f"at first: {cluster.describe()}", flush=True)
    cluster.submit_all(sorted((options.workload / "edits").iterdir())[: options.edits], "edits", options.gap)
    print(f"after the edits: {cluster.describe()}", flush=True)
    print(*cluster.slowest_edits(), sep="\n", flush=True)
    for case in options.drain:
        print(cluster.drain(case), flush=True)
    print(f"{cluster.record}\n    in all {time.process_time():.0f} s of the processor")


if __name__ == "__main__":
    main()
