"""Keeps a leader busy with edits and drains on planted fabrics, and reports how long each had to wait.

    python -m benchmarks.control.churn [SHAPE...] [--seeds 2] [--rate 3] [--seconds 60] [--failures]

The leader is the real one, and the nodes are the simulator's. Each decision and each job takes as much
simulated time as it took of the processor, so a busy machine changes the figures little. Programs are not
split, which leaves placing, rehearsing, routing and waiting. Every version is known to fit.
"""

import argparse
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random

from benchmarks.control.planted import SHAPES
from tasuki.fabric import Fabric, Refusal
from tasuki.place import Chain
from tasuki.rollout import DEFAULT_POLICY, Build, Policy, Receipt, intent, maintenance_progress, reconciler
from tasuki.workload import draw_chain, plant, redraw_segment
from tests.rollout.scenario import Scenario
from tests.simulator.control import Leader

WORKERS = 6
MOST_IN_A_DRAIN = 4
CALM_S = 5.0
"""The mean time between one drain or failure and the next."""

LONGEST_WAIT_S = 120.0


@dataclass(slots=True)
class Record:
    """How long things took, by kind, and how often other things happened."""

    waits_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    counts: Counter[str] = field(default_factory=Counter)
    processor_s: Counter[str] = field(default_factory=Counter)

    def add(self, other: "Record") -> None:
        for kind, waits_s in other.waits_s.items():
            self.waits_s[kind] += waits_s
        self.counts.update(other.counts)
        self.processor_s.update(other.processor_s)

    def __str__(self) -> str:
        lines = []
        for kind, waits_s in sorted(self.waits_s.items()):
            ranked = sorted(waits_s)
            median_s, p99_s = ranked[len(ranked) // 2], ranked[len(ranked) * 99 // 100]
            lines.append(
                f"{len(ranked)} {kind}: median {median_s:.1f} s, p99 {p99_s:.1f}, worst {ranked[-1]:.1f}"
            )
        lines.append(", ".join(f"{count} {name}" for name, count in sorted(self.counts.items())))
        lines.append(", ".join(f"{name} {took_s:.1f} s" for name, took_s in self.processor_s.most_common()))
        return "\n".join(f"    {line}" for line in lines)


class TimedLeader(Leader):
    """A leader whose work takes time."""

    _busy_until_s = 0.0

    def _tick(self) -> None:
        started_s = time.process_time()
        outputs = self.reconciler.handle(reconciler.Tick(), self.world.now_s)
        took_s = time.process_time() - started_s
        self.world.record.processor_s["leader"] += took_s
        self._busy_until_s = max(self._busy_until_s, self.world.now_s - self.world.tick_s) + took_s
        for output in outputs:
            self.carry_out(output)
        self._next_tick_s = self.reconciler.next_tick_s

    @property
    def is_stalled(self) -> bool:
        return self.world.now_s < self._busy_until_s

    def carry_out(self, output: reconciler.Output) -> None:
        waiting_s = self._busy_until_s - self.world.now_s
        if isinstance(output, reconciler.Solve):
            kind, started_s = type(output.job).__name__, time.process_time()
            outcome = self._solve(output.job)
            took_s = time.process_time() - started_s
            self.world.record.processor_s[kind] += took_s
            self.world.record.counts[kind] += 1
            side_by_side = min(WORKERS, len(getattr(output.job, "jobs", ())) or 1)
            self._after(waiting_s + took_s / side_by_side, lambda: reconciler.Done(output.ticket, outcome))
        else:
            super().carry_out(output)

    def _save_s(self) -> float:
        return self._busy_until_s - self.world.now_s


class Churn(Scenario):
    """Each tenant sends its next edit a while after the last was answered, live or not."""

    leader_type = TimedLeader
    tick_s = 0.05

    def __init__(self, fabric: Fabric, random: Random, policy: Policy = DEFAULT_POLICY) -> None:
        self.record = Record()
        self._random = random
        self._chains: dict[str, Chain] = {}
        self._unanswered = 0
        self._not_yet_live: list[tuple[str, int, float, str]] = []
        self._edits_per_s = 0.0
        super().__init__(fabric, policy)

    def send_packets(self) -> None:
        """None are sent. This is called in every tick, which is when versions are seen to be live."""
        waiting = []
        for name, version, sent_s, kind in self._not_yet_live:
            if (self.deployment(name).live_version or 0) >= version:
                self.record.waits_s[f"{kind} live"].append(self.now_s - sent_s)
            else:
                waiting.append((name, version, sent_s, kind))
        self._not_yet_live = waiting

    def play(self, chains: list[Chain], options: argparse.Namespace) -> Record:
        for chain in chains:
            self._send(chain, "first versions")
            self._finish()
        for _ in range(options.in_turn):
            self._edit(self._random.choice(sorted(self._chains)), "edits in turn")
            self._finish()
        self._edits_per_s = options.rate
        for name in self._chains:
            self._edit_later(name)
        if options.failures:
            self._fail_later()
        end_s = self.now_s + options.seconds
        while self.now_s < end_s:
            self.wait(self._random.expovariate(1 / CALM_S))
            if options.drains:
                self._drain()
        self._edits_per_s = 0.0
        self._finish()
        return self.record

    def _finish(self) -> None:
        deadline_s = self.now_s + LONGEST_WAIT_S
        while (self._unanswered or self._not_yet_live) and self.now_s < deadline_s:
            self.tick(self.send_packets)
        if self._unanswered or self._not_yet_live:
            self.record.counts["UNFINISHED"] += self._unanswered + len(self._not_yet_live)

    def _send(self, chain: Chain, kind: str) -> None:
        ids = tuple(segment.id for segment in chain.segments)
        self._unanswered += 1
        answered = partial(self._note_answer, chain, kind, self.now_s)
        self.send_version(chain.name, Build(chain, "", "", ids, ids), answered)

    def _note_answer(self, chain: Chain, kind: str, sent_s: float, answer: object) -> None:
        self._unanswered -= 1
        self.record.waits_s[f"{kind} answered"].append(self.now_s - sent_s)
        if isinstance(answer, Receipt):
            self._chains[chain.name] = chain
            self._not_yet_live.append((chain.name, answer.version, sent_s, kind))
        else:
            why = answer.reasons[0].code if isinstance(answer, Refusal) else type(answer).__name__
            self.note(f"{chain.name} is not admitted: {answer}")
            self.record.counts[f"{kind} REFUSED ({why})"] += 1
        self._edit_later(chain.name)

    def _edit(self, name: str, kind: str) -> None:
        self._send(redraw_segment(self._chains[name], f"{self.now_s:.3f}", self._random), kind)

    def _edit_later(self, name: str) -> None:
        if self._edits_per_s:
            gap_s = self._random.expovariate(self._edits_per_s / len(self._chains))
            self.after(gap_s, lambda: self._edits_per_s and self._edit(name, "edits"))

    def _drain(self) -> None:
        switches = self._random.sample(sorted(self.fabric.switches), self._random.randint(1, MOST_IN_A_DRAIN))
        asked_s = self.now_s
        self.note(f"! a drain of {' '.join(switches)}")
        self.change(intent.request_maintenance, "m", tuple(switches), "operator", allow_drops=False)

        def progress() -> str:
            return maintenance_progress(self.situation, self.leader.state.maintenance["m"]).state

        while progress() == "draining" and self.now_s < asked_s + LONGEST_WAIT_S:
            self.tick(self.send_packets)
        self.record.waits_s[f"drains {progress()}"].append(self.now_s - asked_s)
        self.wait(self._random.uniform(0, CALM_S))
        self.change(intent.end_maintenance, "m", "operator")

    def _fail_later(self) -> None:
        def fail() -> None:
            if self._edits_per_s:
                switch = self._random.choice(sorted(self.fabric.switches.keys() & self.wiring.processes))
                kind = self._random.choice(["kill", "pause"])
                self.fail_node(switch, kind, self._random.choice([1, 3, 10]))
                self._fail_later()

        self.after(self._random.expovariate(1 / CALM_S), fail)


def prepared(shape: str, seed: int, options: argparse.Namespace) -> tuple[Churn, list[Chain]]:
    """Returns an empty cluster, and the deployments that were planted in it, in a random order."""
    random = Random(seed)
    draw_fabric, planting = SHAPES[shape]
    planting = replace(planting, fill=options.fill, link_fill=options.link_fill or planting.link_fill)
    planted = plant(draw_fabric(random), planting, draw_chain, random)
    chains = [chain for chain, _ in planted.deployments]
    return Churn(planted.fabric, random), random.sample(chains, len(chains))


def measure(shape: str, seed: int, options: argparse.Namespace) -> Record:
    cluster, chains = prepared(shape, seed, options)
    return cluster.play(chains, options)


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", default=["clos", "wan"], help=", ".join(SHAPES))
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--fill", type=float, default=0.5)
    parser.add_argument("--link-fill", type=float, help="instead of the shape's")
    parser.add_argument("--in-turn", type=int, default=0, help="first this many edits, one at a time")
    parser.add_argument("--rate", type=float, default=3.0, help="edits a second, of all tenants together")
    parser.add_argument("--seconds", type=float, default=60.0)
    parser.add_argument("--drains", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--failures", action="store_true", help="switches are also killed and paused")
    parser.add_argument("--cores", type=int, default=4)
    return parser


def main() -> None:
    options = parser().parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.cores) as pool:
        runs = {
            shape: [pool.submit(measure, shape, seed, options) for seed in seeds] for shape in options.shapes
        }
        for shape, futures in runs.items():
            total = Record()
            for future in futures:
                total.add(future.result())
            print(f"{shape}\n{total}", flush=True)


if __name__ == "__main__":
    main()
