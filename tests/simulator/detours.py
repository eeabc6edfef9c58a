"""A world in which deployments often detour round outages, and something is aimed at each step of one.

What strikes is a failure of the leaving switch or of a node that stands in for it, the loss of the leader, a
slow link, or an operation that ends the detour. Tenants write entries all the while. Half of all seeds spare
the data plane, and must then lose and reorder nothing.
"""

import random
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import replace
from functools import partial

from tasuki.rollout import AdminState, Generation, Stage, intent
from tests.simulator import tenants
from tests.simulator.world import Weather, World
from tests.simulator.writes import WritingWorld

OUTAGES_MS = (200, 200, 1000, 1000, 4000)
BETWEEN_STRIKES_S = 1.5


class DetouringWorld(WritingWorld):
    """`struck` counts the strikes that met a detour, by the step that they were aimed at."""

    sizes = (12, 16)

    def __init__(self, seed: int, log: Callable[[str], None] | None = None) -> None:
        rng = random.Random(f"setting {seed}")
        setting = tenants.Setting(
            link_mbps=rng.choice([(1000,), (1000,), (5, 10, 1000)]),
            models=(replace(tenants.MODEL, reprogram_ms=rng.choice(OUTAGES_MS)),),
            blocks=rng.choice([(1, 3), (1, 7)]),
            names="abcd",
            has_forks=rng.random() < 0.15,
            lasting_drains=0.1,
            stateful_share=rng.choice((0, 0.2, 0.5, 0.8)),
        )
        edits, maintenance = rng.choice([(0.2, 0.02), (0.1, 0.1), (0.02, 0.3)])
        super().__init__(seed, Weather(edits, maintenance), log, setting=setting)
        self.struck = Counter[str]()
        self._may_fail_nodes = seed % 2 == 1
        self._aim: tuple[str, set[Hashable], int] | None = None
        self._next_aim_s = self._storm_s = 0.0
        self.wiring.after_reading = self._watch

    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        return cls(seed, log)

    def run(self) -> None:
        for _ in range(3):
            self.settle()
            self._edit()
        self.settle()
        super().run()

    def storm(self) -> None:
        super().storm()
        for _ in range(self.rng.choice((0, 0, 1, 4))):
            self.send_packets()
        self._storm_s = self.now_s
        if self.now_s >= self._next_aim_s:
            step = self.rng.choice(list(self._steps()))
            self._aim = step, self._steps()[step](), int(self.rng.expovariate(1 / 10))
            self._next_aim_s = self.now_s + BETWEEN_STRIKES_S

    def _leaving(self, generation: Generation) -> set[str]:
        """Returns the switches out of service that a generation crosses, or goes round."""
        return self.stored.nodes.out_of_service.keys() & (generation.routing.lasting | generation.missing)

    def _detouring(self) -> list[Generation]:
        return [generation for generation in self.stored.generations.values() if self._leaving(generation)]

    def _steps(self) -> dict[str, Callable[[], set[Hashable]]]:
        """Gives, for each step of an outage, a set that gains a member as the step is taken."""

        def switches(*states: AdminState) -> set[Hashable]:
            nodes = self.stored.nodes.items()
            return {(name, node.pipeline.number) for name, node in nodes if node.admin_state in states}

        def detours(stage: Stage) -> set[Hashable]:
            return {each.number for each in self._detouring() if each.stage is stage}

        def loaded() -> set[Hashable]:
            processes = self.wiring.processes.items()
            return {(name, each.pipeline.number) for name, each in processes if not each.loading}

        return {
            "a claim": partial(switches, AdminState.DRAINING),
            "a detour": partial(detours, Stage.COMMITTED),
            "a grant": partial(switches, AdminState.DRAINED),
            "an outage": partial(switches, AdminState.REPROGRAMMING),
            "the end of an outage": loaded,
            "a return": partial(switches, AdminState.IN_SERVICE),
        }

    def _watch(self) -> None:
        """Strikes some of the nodes' turns after the step."""
        if self._aim is None or self.now_s > self._storm_s:
            return
        step, seen, turns = self._aim
        if seen is not None and self._steps()[step]() <= seen:
            return
        self._aim = (step, None, turns - 1) if turns else None
        if not turns and (struck := self._detouring() or list(self.stored.generations.values())):
            self.note(f"? a strike at {step}")
            if self._detouring():
                self.struck[step] += 1
            self._strike(self.rng.choice(struck))

    def _strike(self, generation: Generation) -> None:
        if self.rng.random() < 0.5:
            self.after(0, self._lose_the_leader)
        if self._may_fail_nodes:
            self._fail_a_node_of(generation)
        if self.rng.random() < 0.5:
            self.after(0, partial(self.rng.choice((self._crawl, self._replace, self._hide)), generation))

    def _lose_the_leader(self) -> None:
        self._depose()
        if self.rng.random() < 0.5:
            self.has_election = False
            self.after(self.rng.uniform(1, 5), partial(setattr, self, "has_election", True))

    def _near(self, generation: Generation) -> str:
        """Picks a leaving switch, a neighbour, a switch that carries the flows, or a register's member."""
        nodes, leaving = (
            generation.routing.entries.keys() or self.fabric.switches.keys(),
            self._leaving(generation),
        )
        neighbours = {each for switch in leaving for each in self.fabric.neighbours[switch] if each in nodes}
        standing_in = generation.routing.carrying & self.fabric.switches.keys()
        return self.rng.choice(
            sorted(self.rng.choice([leaving, neighbours, standing_in, generation.members]) or nodes)
        )

    def _fail_a_node_of(self, generation: Generation) -> None:
        if (node := self._near(generation)) in self.wiring.processes:
            kind = self.rng.choice(["kill", "pause", "cut", "cut", "isolate"])
            self.fail_node(node, kind, self.rng.choice([0.3, 1.5, 3, 10]))

    def _crawl(self, generation: Generation) -> None:
        node = self._near(generation)
        self.note(f"~ the links of {node} crawl")
        self.wiring.crawling |= {frozenset((node, each)) for each in self.fabric.neighbours[node]}
        self.after(self.rng.choice((0.5, 1.5, 4)), self.wiring.crawling.clear)

    def _hide(self, generation: Generation) -> None:
        if (node := self._near(generation)) not in self.out_of_reach:
            self.note(f"! {node} is out of reach")
            self.out_of_reach.add(node)
            self.after(self.rng.uniform(0.5, 4), partial(self.out_of_reach.discard, node))

    def _replace(self, generation: Generation) -> None:
        """Withdraws the drain, or else edits the deployment that detours."""
        state = self.leader and self.leader.state
        deployment = state and state.deployments.get(generation.deployment)
        if state and "m" in state.maintenance and not self.leader.has_requests:
            self.change(intent.end_maintenance, "m", "operator")
        elif deployment and deployment.target:
            build = state.target(deployment).build
            self.send_version(
                deployment.id, tenants.edited(self.rng, self.fabric, deployment.id, build, self.setting)
            )
