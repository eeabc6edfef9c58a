"""Plays a full workload to the real leader and compiler, on nodes that only obey: waits, bytes and hops.

    tasuki workload full-shared work
    python -m benchmarks.control.fullness work [--edits 300] [--gap 2] [--drain random domains]
    python -m benchmarks.control.fullness work --start first.kept --reprogram-ms 25000 --gap 50

Each decision and each job takes as much simulated time as it took of the processor, and workers never run
short. A node takes a tenth of a second over each config. No packets are sent, and no better splits are sought
in the background. `benchmarks.main_job` plays the same folder to a real cluster.
"""

import argparse
import gc
import json
import math
import time
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from random import Random
from statistics import fmean
from types import SimpleNamespace
from typing import NamedTuple

import msgspec

from benchmarks.control.edit_waits import TimedEdit, summary
from benchmarks.creep.cluster import Cluster
from benchmarks.main_job.workloads import with_reprogramming
from tasuki.client.files import read_deployment
from tasuki.control.compiling.builds import compile_version
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.control.persistence import ledger
from tasuki.fabric import Refusal, load_fabric
from tasuki.forwarding import NodeConfig, NodeReport
from tasuki.place import Placement
from tasuki.rollout import (
    DEFAULT_POLICY,
    Compiled,
    CompileJob,
    Policy,
    Receipt,
    Reconciler,
    Requester,
    State,
    Submission,
    intent,
    maintenance_progress,
    reconciler,
)
from tasuki.rollout.background.shortening import mean_hops
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.view.jobs import Job
from tasuki.workload.maintenance import draw_maintenance

NODE_S = 0.1
LONGEST_WAIT_S = 120.0
REST_S = 7.0
TICKS_IN_AN_OUTAGE = 25


class _Kept(NamedTuple):
    stored: dict[str, bytes]
    blobs: dict[str, bytes]
    files: dict[str, str]
    reports: dict[str, NodeReport]
    now_s: float
    serial: int


class FullFabric(Cluster):
    def __init__(self, folder: Path, policy: Policy, reprogram_ms: int, *, is_verbose: bool = False) -> None:
        self._folder, self._is_verbose, self.outage_s = folder, is_verbose, reprogram_ms / 1000
        self._files: dict[str, str] = {}
        self._requests: dict[str, ParsedRequest] = {}
        self._blobs: dict[str, bytes] = {}
        self._impossible = json.loads((folder / "expect.json").read_bytes())["refused_edits"]
        self._above_witness_bytes = [0]
        self._waiting: dict[int, TimedEdit] = {}
        self._timed_s, self._on_one_copy = 0.0, 0
        fabric = load_fabric((folder / "fabric.json").read_bytes())
        tick_s = max(
            policy.tick_s, self.outage_s / TICKS_IN_AN_OUTAGE
        )  # Idle ticks would take most of a run.
        self._policy = replace(policy, improve_after_s=math.inf, tick_s=tick_s)
        super().__init__(with_reprogramming(fabric, reprogram_ms, share=1), self._policy)

    def save_to(self, path: Path) -> None:
        self.wait(REST_S + 2 * self.outage_s)
        stored = ledger.changes(State(), self.state)
        kept = _Kept(stored, self._blobs, self._files, self.nodes.reports, self.now_s, next(self._serials))
        path.write_bytes(msgspec.msgpack.encode(kept))

    def resume_from(self, path: Path) -> None:
        kept = msgspec.msgpack.decode(path.read_bytes(), type=_Kept)
        stored, self._blobs, self._files, reports, self.now_s, serial = kept
        state = ledger.load_state(stored)
        self._serials = count(serial)
        self._reconciler = Reconciler(self.network, state, self.now_s, splitters=1, policy=self._policy)
        self._observer = type(self._observer)(self.network.fabric.neighbours)
        self.nodes.resume(reports)
        self.wait(2)

    def _note(self, text: str) -> None:
        if self._is_verbose:
            print(f"  {self.now_s:.2f} {text}")

    def _solve(self, ticket: int, job: Job) -> tuple[object, float]:
        if isinstance(job, CompileJob):
            kind, (outcome, took_s) = "carve" if job.limits.carving else "split", self._work("splitters", job)
        else:
            kind, (outcome, took_s) = "place and rehearse", super()._solve(ticket, job)
        if edit := self._waiting.get(ticket):
            self._note(f"{edit.name} JOB {_name_of(job)} {took_s:.2f} s: {_in_short(outcome)}")
            edit.job, edit.job_ends_s = kind, self.now_s + took_s
        return outcome, took_s

    def _turn(self) -> None:
        due = {ticket: edit for ticket, edit in self._waiting.items() if edit.due_s <= self.now_s}
        for edit in filter(lambda each: each.cause, due.values()):
            edit.spent_s[edit.cause] += self.now_s - self._timed_s
        self.spent_s["segments on one copy"] += self._on_one_copy * (self.now_s - self._timed_s)
        self._timed_s = self.now_s
        super()._turn()
        for ticket, edit in due.items():
            edit.note_cause(self.state, self.answers.get(ticket), self.now_s)

    def _work(self, kind: str, job: Job) -> tuple[object, float]:
        began_s = time.process_time()
        outcome = self._compile(job) if isinstance(job, CompileJob) else job.run(self.network)
        self.spent_s[kind] += (took_s := time.process_time() - began_s)
        return outcome, took_s

    def _compile(self, job: CompileJob) -> Compiled | Refusal:
        if job.document not in self._requests:
            self._requests[job.document] = read_request(*read_deployment(Path(self._files[job.document])))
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
        serving = filter(None, map(after.current, after.deployments))
        self._on_one_copy = sum(len(hosts) == 1 for generation in serving for hosts in generation.hosts)
        relaid = (
            before.releases.get(serial)
            for serial, each in differences(before.releases, after.releases).items()
            if each
            and serial in before.releases
            and each.placement.copies != before.releases[serial].placement.copies
        )
        self.counts["relayouts"] += any(relaid)
        for switch in after.nodes.blocked.keys() - before.nodes.blocked.keys():
            self._note(f"{switch} is blocked. {after.node(switch).blocked[0].message}")

    def submit_all(self, files: list[Path], gap_s: float) -> list[TimedEdit]:
        """Submit each at its own random moment, and time it until it is live or refused."""
        random, due_s, waiting = Random(0), self.now_s, self._waiting
        for file in files:
            name, body = read_deployment(file)
            request, ticket = read_request(name, body), next(self._serials)
            self._requests[request.digest], self._files[request.digest] = request, str(file)
            submission = Submission(
                name, request.service, request.digest, Requester(""), name, arrived_s=due_s, accepts_loss=True
            )
            asked = reconciler.Asked(ticket, reconciler.Submit(submission))
            self.later(due_s - self.now_s, partial(self._post, asked))
            waiting[ticket] = TimedEdit(file, name, due_s)
            due_s += random.expovariate(1 / gap_s) if gap_s else 0
        edits = list(waiting.values())

        def have_all_ended() -> bool:
            for ticket in waiting.keys() & self.answers.keys():
                edit = waiting[ticket]
                edit.took_s = self.now_s - edit.due_s
                if outcome := self._outcome(edit.file, edit.name, self.answers[ticket]):
                    waiting.pop(ticket).outcome = outcome
            return not waiting or self.now_s > due_s + self._longest_wait_s()

        self.run_until(have_all_ended)
        waiting.clear()
        return edits

    def _longest_wait_s(self) -> float:
        return LONGEST_WAIT_S + 10 * self.outage_s

    def _outcome(self, file: Path, name: str, answer: object) -> str | None:
        if not isinstance(answer, Receipt):
            if isinstance(answer, Refusal) and file.stem in self._impossible:
                return "refused"
            print(f"    {file.stem}: {str(answer)[:300]}")
            return "WRONGLY REFUSED"
        if (self.state.deployments[name].live_version or 0) < answer.version:
            return None
        witness = json.loads((self._folder / "witness" / file.name).read_bytes())
        self._above_witness_bytes.append(answer.metadata_bytes - witness["metadata_bytes"])
        return "live"

    def drain(self, case: str) -> str:
        """Drain a set of the workload's. A number is the seed of another random set."""
        if case.isdigit():
            fabric = self.network.fabric
            switches = tuple(draw_maintenance(fabric, fabric.endpoints, Random(int(case)))["random"])
        else:
            switches = tuple(
                json.loads((self._folder / "maintenance" / f"{case}.json").read_bytes())["switches"]
            )
        self.wait(REST_S + 2 * self.outage_s)
        self.take_costs()
        asked_s = self.now_s

        def progress() -> str:
            return maintenance_progress(self._reconciler.situation(), self.state.maintenance["m"]).state

        self.change(lambda now: intent.request_maintenance(now, "m", switches, "", allow_drops=False))
        self.run_until(lambda: progress() != "draining" or self.now_s > asked_s + self._longest_wait_s())
        return f"drain {case}, {len(switches)} switches: {progress()} after {self.now_s - asked_s:.1f} s"

    def undrain(self, after_s: float) -> str:
        """Say how many segments have one copy at the grant, and again before the switches return."""
        at_first = self._lone_segments()
        self.wait(after_s)
        outcome = f"    segments on one copy: {at_first}, and {self._lone_segments()} after {after_s:.0f} s"
        self.change(lambda now: intent.end_maintenance(now, "m", ""))
        return outcome

    def _lone_segments(self) -> int:
        situation = self._reconciler.situation()
        serving = (self.state.release(each.serving) for each in self.state.deployments.values())
        return sum(len(hosts) == 1 for release in filter(None, serving) for hosts in situation.hosts(release))

    def take_costs(self) -> str:
        """Say what has been spent since the last call."""
        costs = [
            f"{self.counts[kind]} {kind}"
            for kind in ("generations", "detours", "reprogrammings", "carvings", "relayouts")
        ]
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


def _name_of(job: Job) -> str:
    work = getattr(job, "work", None)
    return work.func.__name__ if isinstance(work, partial) else type(job).__name__


def _in_short(outcome: object) -> str:
    if isinstance(outcome, Placement):
        return " | ".join(
            " ".join(copy.switch + "*" * bool(copy.evicts) + "(late)" * copy.late for copy in row)
            for row in outcome.copies
        )
    return outcome.reasons[0].message if isinstance(outcome, Refusal) else type(outcome).__name__


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder that `tasuki workload full-...` wrote")
    parser.add_argument("--edits", type=int, default=300)
    parser.add_argument("--at-once", type=int, default=1000, metavar="N", help="first versions in a burst")
    parser.add_argument("--gap", type=float, default=2, help="seconds between them, on average")
    parser.add_argument("--drain", metavar="CASE", nargs="*", default=["random"])
    parser.add_argument("--drained-for", type=float, default=0, metavar="S", help="after each grant")
    parser.add_argument("--reprogram-ms", type=int, default=1000, help="every switch's outage")
    parser.add_argument("--start", type=Path, help="a file that keeps the first versions for later runs")
    parser.add_argument("--verbose", action="store_true", help="print every split and event")
    options = parser.parse_args()
    gc.disable()  # A collection would charge the leader for its workers' heaps.
    cluster = FullFabric(options.workload, DEFAULT_POLICY, options.reprogram_ms, is_verbose=options.verbose)

    def play(title: str, files: list[Path], gap_s: float) -> None:
        waits = [f"    {line}" for line in summary(cluster.submit_all(files, gap_s), cluster.outage_s)]
        print(f"{title}: {cluster.describe()}", *waits, cluster.take_costs(), sep="\n", flush=True)

    if options.start and options.start.exists():
        cluster.resume_from(options.start)
    else:
        files = sorted((options.workload / "deployments").iterdir())
        for first in range(0, len(files), options.at_once):
            play("first versions", files[first : first + options.at_once], 0)
        if options.start:
            cluster.save_to(options.start)
    cluster.take_costs()
    if options.edits:
        play("edits", sorted((options.workload / "edits").iterdir())[: options.edits], options.gap)
    for case in options.drain:
        print(cluster.drain(case), cluster.take_costs(), sep="\n", flush=True)
        print(cluster.undrain(options.drained_for), flush=True)
    cluster.close()


if __name__ == "__main__":
    main()
