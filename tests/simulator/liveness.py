"""Runs in which nothing but the leader's own progress can end a wait.

The usual storm heals every fault and keeps the facts changing, and either gets a leader out of a wait that it
should never have been in. Here one thing is done at a time, and the fabric must come to rest after each.
Requests are repeated and overlap, route entries may be few, nodes stay dead or silent, jobs fail or hang, a
new leader's clock may be far behind, and the planner may have no luck in any search for a detour.
"""

import random
from collections.abc import Callable
from dataclasses import replace

from tasuki.errors import UnavailableError
from tasuki.place import Occupancy
from tasuki.rollout import RouteBatch, RouteJob, State, intent, reconciler, waiting_for
from tests.simulator import tenants
from tests.simulator.control import Leader
from tests.simulator.promises import NO_DROPS, expect
from tests.simulator.world import Weather, World, is_decided

MAINTENANCES = ("m", "n")
HANGS_FOR_S = 10.0
"""After this long the shell has killed a worker that hangs, and its job fails."""


class UnluckyLeader(Leader):
    """While it `is_unlucky`, its planner finds no way round a switch for which the schedule has a step."""

    is_unlucky = True

    def _solve(self, job) -> object:
        answers = super()._solve(job)
        if isinstance(job, RouteBatch) and self.is_unlucky:
            full = {"others": Occupancy(load=self.world.fabric.capacity_mbps)}
            for each in filter(self._is_a_needless_search, job.jobs):
                answers[each.deployment] = each.run(self.reconciler.network, full)
        return answers

    def _is_a_needless_search(self, job: RouteJob) -> bool:
        scheduled = job.outage.draining.intersection(self.state.steps) - self.state.requested()
        scheduled -= self.state.nodes.out_of_service.keys()
        must_detour = any(route.share and scheduled.intersection(route.path) for route in job.primary)
        return must_detour and not job.is_explicit


class LeaderWithFrailWorkers(UnluckyLeader):
    """The next `jobs_to_lose` jobs die with their workers, some at once and some after hanging."""

    jobs_to_lose = 0

    @property
    def is_unlucky(self) -> bool:
        return self.world.has_no_luck

    def carry_out(self, output: reconciler.Output) -> None:
        if isinstance(output, reconciler.Solve) and self.jobs_to_lose and self.rng.random() < 0.5:
            self.jobs_to_lose -= 1
            lost = reconciler.Done(output.ticket, UnavailableError("A solver process died."))
            self._after(self.rng.choice((0, 0, HANGS_FOR_S)), lambda: lost)
        else:
            super().carry_out(output)

    def contain(self, error: Exception) -> None:
        if not isinstance(error, UnavailableError):
            raise error


class PatientWorld(World):
    leader_type = LeaderWithFrailWorkers
    rounds = 14

    def __init__(self, seed: int, log: Callable[[str], None] | None = None, *, is_tight: bool = True) -> None:
        setting = tenants.Setting.of(seed) if is_tight else tenants.ROOMY
        if route_entries := random.Random(f"entries {seed}").choice((None, None, 16, 32, 64)):
            models = tuple(replace(model, route_entries=route_entries) for model in setting.models)
            setting = replace(setting, models=models)
        super().__init__(seed, Weather(), log, setting=setting)
        self.has_no_luck = seed % 3 == 1
        self._dead: set[str] = set()
        self._may_lose_nodes = seed % 3 == 0
        self._last_drain: tuple[tuple[str, ...], bool] | None = None

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        return cls(seed, log, is_tight="tight" in kind if kind else seed % 8 != 0)

    def run(self) -> None:
        self.settle()
        for _ in range(self.rounds):
            self._operate()
            self.tick(self.send_packets)
            self.come_to_rest()

        self._bring_all_back()
        for deployment in [each for each in self.leader.state.deployments.values() if each.paused]:
            self.change(intent.pause, deployment.name, "tenant", paused=False)
        for name in list(self.leader.state.maintenance):
            self.change(intent.end_maintenance, name, "operator")
        self.come_to_rest()
        self.check_accounts()

    def _undecided(self) -> object:
        """Every drain must be decided. While no node is dead, every edit that is not paused must be live."""
        if motion := self._in_motion():
            return motion
        situation = self.leader.situation(self.now_s)
        state, waits = situation.state, {}
        for name, request in state.maintenance.items():
            if not is_decided(situation, request):
                return f"the drain {name}"
        for deployment in state.deployments.values() if not self._dead else ():
            is_live = deployment.target and deployment.live_version == deployment.version
            if (deployment.paused and state.is_held(deployment)) or (is_live and state.maintenance):
                continue
            if what := waiting_for(situation, deployment):
                waits[deployment.id] = what
        return waits

    def _check_rest(self, state: State) -> None:
        for generation in () if state.may_drop() or self._dead else state.generations.values():
            expect(not generation.routing.stranded, NO_DROPS, f"at rest: {generation.routing.stranded[:1]}")

    # Operations

    def _operations(self) -> dict[Callable[[], None], int]:
        """Give each operation its weight."""
        return {
            self._edit: 8,
            self._edit_side_by_side: 3,
            self._drain: 4,
            self._drain_again: 1,
            self._end_a_drain: 3,
            self._pause_or_resume: 2,
            self._lose_jobs: 1,
            self._set_the_clock_back: 1,
            self._lose_a_node: 2 * self._may_lose_nodes,
        }

    def _operate(self) -> None:
        operations = self._operations()
        [operation] = self.rng.choices(list(operations), list(operations.values()))
        self.note(f"? {operation.__name__}")
        self.tick(operation)

    def _edit_side_by_side(self) -> None:
        for _ in range(3):
            self._edit()

    def _drain(self) -> None:
        switches = tuple(self.rng.sample(sorted(self.fabric.switches), self.rng.randint(1, 2)))
        self._last_drain = switches, self.setting.allows_drops and self.rng.random() < 0.5
        self._drain_again()

    def _drain_again(self) -> None:
        if self._last_drain:
            (switches, allow_drops), name = self._last_drain, self.rng.choice(MAINTENANCES)
            self.note(f"? {name} is {switches}, drops {allow_drops}")
            self.change(intent.request_maintenance, name, switches, "operator", allow_drops=allow_drops)

    def _end_a_drain(self) -> None:
        if names := sorted(self.leader.state.maintenance):
            self.change(intent.end_maintenance, self.rng.choice(names), "operator")

    def _pause_or_resume(self) -> None:
        if known := self.leader.state.named(self.rng.choice(self.setting.names)):
            self.change(intent.pause, known.name, "tenant", paused=not known.paused)

    def _lose_jobs(self) -> None:
        self.leader.jobs_to_lose = 3

    def _set_the_clock_back(self) -> None:
        """Starts a new leader whose clock is behind. Within a term the clock never goes back."""
        self.leaders_skew_s -= 512
        self.leader = self.leader_type(self)

    def _lose_a_node(self) -> None:
        node = self.rng.choice(sorted(self.wiring.processes))
        kind = self.rng.choice(("kill", "pause", "lose touch with"))
        self.note(f"! {kind} {node} for good")
        self.note_failure()
        self._dead.add(node)
        if kind == "kill":
            self.kill(node)
        elif kind == "pause":
            self.wiring.processes[node].paused = True
        else:
            self.out_of_reach.add(node)

    def _bring_all_back(self) -> None:
        for node in sorted(self._dead):
            if process := self.wiring.processes.get(node):
                process.paused = False
            else:
                self.wiring.start(node)
        self.out_of_reach.clear()
        self._dead.clear()

    def _in_motion(self) -> object:
        """Packets may wait for good on the links of a node that is paused."""
        motion = super()._in_motion()
        if motion == "links to empty" and self._dead:
            return not self.leader.reconciler.is_idle and "requests and moves to end"
        return motion
