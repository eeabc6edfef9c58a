"""Plays a full workload to the real leader and compiler, on nodes that only obey: waits, bytes and hops.

    tasuki workload full-clos work --sram-percent 80
    python -m benchmarks.control.fullness work [--edits 300] [--gap 2] [--drain random domains]

Each decision and each job takes as much simulated time as it took of the processor, and workers never run
short. A node takes a tenth of a second over each config. No packets are sent, and no better splits are sought
in the background. `benchmarks.main_job` plays the same folder to a real cluster.
"""

import argparse
import gc
import json
import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean
from types import SimpleNamespace

from benchmarks.creep.cluster import Cluster
from benchmarks.creep.scale import RIDES
from benchmarks.main_job.summary import quantile
from tasuki.client.files import read_deployment
from tasuki.control.compiling.builds import compile_version
from tasuki.control.compiling.request import Request, read_request
from tasuki.fabric import Refusal, load_fabric
from tasuki.forwarding import NodeConfig
from tasuki.rollout import (
    Caller,
    Compiled,
    CompileJob,
    Policy,
    Receipt,
    State,
    Submission,
    maintenance_progress,
    reconciler,
)
from tasuki.rollout.background.shortening import mean_hops
from tasuki.rollout.routing.phases import phases_of
from tasuki.rollout.view.jobs import Job
from tasuki.rollout.wishes import intent

SLOWEST_SHOWN = 5
NODE_S = 0.1
LONGEST_WAIT_S = 120.0
REST_S = 7.0


class FullFabric(Cluster):
    def __init__(self, folder: Path, policy: Policy, *, is_verbose: bool = False) -> None:
        self._folder, self._is_verbose = folder, is_verbose
        self._requests: dict[str, Request] = {}
        self._blobs: dict[str, bytes] = {}
        self._impossible = json.loads((folder / "expect.json").read_bytes())["refused_edits"]
        self._above_witness_bytes: list[int] = []
        self._timed: list[tuple[float, str]] = []
        fabric = load_fabric((folder / "fabric.json").read_bytes())
        super().__init__(fabric, replace(policy, improve_after_s=math.inf))

    def _note(self, text: str) -> None:
        if self._is_verbose:
            print(f"  {self.now_s:.2f} {text}")

    def _solve(self, ticket: int, job: Job) -> tuple[object, float]:
        return self._work("splitters", job) if isinstance(job, CompileJob) else super()._solve(ticket, job)

    def _work(self, kind: str, job: Job) -> tuple[object, float]:
        began_s = time.process_time()
        outcome = self._compile(job) if isinstance(job, CompileJob) else job.run(self.network)
        self.spent_s[kind] += (took_s := time.process_time() - began_s)
        return outcome, took_s

    def _compile(self, job: CompileJob) -> Compiled | Refusal:
        no_target = SimpleNamespace(load_bank=lambda _: None)
        compiled = compile_version(job, self._requests[job.document], self._blobs, lambda _: no_target)
        self.counts["carvings"] += job.limits.carving is not None
        if isinstance(compiled, Compiled):
            chain, carving = compiled.build.chain, job.limits.carving
            blocks = [segment.needs.totals().sram_blocks for segment in chain.segments]
            model = carving.scrap if carving else job.limits.model
            self._note(f"{job.name} for {model.name}: {chain.metadata_bytes} bytes, {blocks}")
            self._blobs.update(compiled.blobs)
        return compiled

    def _deliver(self, configs: Mapping[str, NodeConfig], state: State) -> None:
        self.later(NODE_S, partial(super()._deliver, configs, state))

    def _save(self, before: State, after: State) -> None:
        super()._save(before, after)
        for event in filter(None, map(after.events.get, range(before.serial + 1, after.serial + 1))):
            self.counts["reprogrammings"] += event.kind == "reprogrammed"
            self._note(f"{event.deployment or ''} {event.message} {' '.join(event.switches)}")

    def submit_all(self, files: list[Path], gap_s: float) -> Iterator[str]:
        """Submit each at its own random moment, and say how long they took to go live or to be refused."""
        random, due_s = Random(0), self.now_s
        waiting: dict[int, tuple[Path, str, float]] = {}
        waits_s: dict[str, list[float]] = defaultdict(list)
        for file in files:
            name, body = read_deployment(file)
            request, ticket = read_request(name, body), next(self._serials)
            self._requests[request.digest] = request
            submission = Submission(name, request.service, request.digest, Caller(""), name, arrived_s=due_s)
            asked = reconciler.Asked(ticket, reconciler.Submit(submission))
            self.later(due_s - self.now_s, partial(self._post, asked))
            waiting[ticket] = file, name, due_s
            due_s += random.expovariate(1 / gap_s) if gap_s else 0

        def have_all_ended() -> bool:
            for ticket in waiting.keys() & self.answers.keys():
                file, name, sent_s = waiting[ticket]
                if outcome := self._outcome(file, name, self.answers[ticket]):
                    waits_s[outcome].append(self.now_s - sent_s)
                    del waiting[ticket]
            return not waiting or self.now_s > due_s + LONGEST_WAIT_S

        self.run_until(have_all_ended)
        for outcome, each in sorted(waits_s.items()):
            spread = ", ".join(f"p{rank} {quantile(each, rank / 100):.1f}" for rank in (50, 90, 99))
            yield f"    {len(each)} {outcome}: {spread}, worst {max(each):.1f} s"
        if waiting:
            yield f"    {len(waiting)} UNFINISHED"

    def _outcome(self, file: Path, name: str, answer: object) -> str | None:
        if not isinstance(answer, Receipt):
            self._note(f"{file.stem}: {str(answer)[:300]}")
            return (
                "refused"
                if isinstance(answer, Refusal) and file.stem in self._impossible
                else "WRONGLY REFUSED"
            )
        if (self.state.deployments[name].live_version or 0) < answer.version:
            return None
        witness = json.loads((self._folder / "witness" / file.name).read_bytes())
        self._above_witness_bytes.append(answer.metadata_bytes - witness["metadata_bytes"])
        for version in self.state.versions.of(name).values():
            if 1 < version.number == answer.version:
                phases_s = phases_of(version)
                spent = ", ".join(f"{phase} {spent_s:.1f}" for phase, spent_s in phases_s.items())
                self._timed.append((sum(phases_s.values()), f"    {name} version {version.number}: {spent}"))
        return "live"

    def slowest_edits(self) -> list[str]:
        return [line for _, line in sorted(self._timed, reverse=True)[:SLOWEST_SHOWN]]

    def drain(self, case: str) -> str:
        switches = tuple(json.loads((self._folder / "maintenance" / f"{case}.json").read_bytes())["switches"])
        self.wait(REST_S)
        asked_s = self.now_s

        def progress() -> str:
            return maintenance_progress(self._reconciler.situation(), self.state.maintenance["m"]).state

        self.change(lambda now: intent.request_maintenance(now, "m", switches, "", allow_drops=False))
        self.run_until(lambda: progress() != "draining" or self.now_s > asked_s + LONGEST_WAIT_S)
        stuck = sum(bool(deployment.stuck) for deployment in self.state.deployments.values())
        outcome = f"{progress()} after {self.now_s - asked_s:.1f} s, {stuck} could not move"
        self.change(lambda now: intent.end_maintenance(now, "m", ""))
        return f"drain {case}, {len(switches)} switches: {outcome}"

    def take_costs(self) -> str:
        """Say what has been spent since the last call."""
        costs = [f"{self.counts[kind]} {kind}" for kind in ("generations", "reprogrammings", "carvings")]
        costs += [f"{kind} {spent_s:.1f} s" for kind, spent_s in self.spent_s.items()]
        self.counts.clear()
        self.spent_s.clear()
        return f"    {', '.join(costs)}"

    def describe(self) -> str:
        state, switches = self.state, self.network.fabric.switches
        placed = [state.target(deployment).placed for deployment in state.deployments.values()]
        blocks = 0
        for chain, placement in placed:
            for segment, copies in zip(chain.segments, placement.copies, strict=True):
                blocks += len(copies) * segment.needs.totals().sram_blocks
        room = {s.name: s.model.totals.sram_blocks for s in switches.values() if s.model.stages}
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
    parser.add_argument("--rides", choices=RIDES, default="all", help="the outages that are ridden out")
    parser.add_argument("--verbose", action="store_true", help="print every split and event")
    options = parser.parse_args()
    gc.disable()  # A collection would charge the leader for its workers' heaps.
    cluster = FullFabric(options.workload, RIDES[options.rides], is_verbose=options.verbose)
    for title, files, gap_s in (
        ("first versions", sorted((options.workload / "deployments").iterdir()), 0),
        ("edits", sorted((options.workload / "edits").iterdir())[: options.edits], options.gap),
    ):
        waits = list(cluster.submit_all(files, gap_s))
        lines = f"{title}: {cluster.describe()}", *waits, *cluster.slowest_edits(), cluster.take_costs()
        print(*lines, sep="\n", flush=True)
    for case in options.drain:
        print(cluster.drain(case), cluster.take_costs(), sep="\n", flush=True)


if __name__ == "__main__":
    main()
