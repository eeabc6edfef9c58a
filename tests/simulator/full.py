"""The crowded storm with no switch idle. Drains corner segments, and residents must be laid out again."""

import string
from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from tasuki.fabric import overuse, stage_use
from tasuki.place import lacks_a_spare
from tasuki.rollout import State
from tasuki.rollout.model.room import wanted_segments
from tests.simulator import tenants
from tests.simulator.crowded import CrowdedWorld
from tests.simulator.promises import PROGRESS, WITHIN_LIMITS, expect
from tests.simulator.world import Weather

_BLOCKS_OF_A_TENANT = 36


class FullWorld(CrowdedWorld):
    def __init__(
        self, seed: int, weather: Weather, log: Callable[[str], None] | None, is_tight: bool
    ) -> None:
        super().__init__(seed, replace(weather, edits=0.25, maintenance=0.1), log, is_tight)
        blocks = self.rng.uniform(0.8, 1) * tenants.MODEL.totals.sram_blocks * len(self.fabric.switches)
        names = string.ascii_lowercase[: round(blocks / _BLOCKS_OF_A_TENANT)]
        self.setting = replace(self.setting, names=names, unordered_share=0.5, stateful_share=0.25)
        self.seen = Counter[str]()
        """How often each of the ways to use a full fabric was taken."""

    def switches_to_drain(self) -> tuple[str, ...]:
        """Most drains take all the hosts of some segment."""
        rows = [hosts for release in self.leader.state.releases.values() for hosts in release.hosts]
        cornering = self.rng.choice(rows) if rows and self.rng.random() < 0.8 else ()
        return tuple(dict.fromkeys((*cornering, *super().switches_to_drain())))

    def check_stored(self, state: State) -> None:
        before = self.stored
        super().check_stored(state)
        for serial, release in state.releases.items():
            if (old := before.releases.get(serial)) is None:
                least = release.chain.service.min_copies
                expect(min(map(len, release.hosts)) >= least, WITHIN_LIMITS, "a segment has too few copies")
                self.seen["without a spare"] += lacks_a_spare(release.placed)
                self.seen["in place"] += any(copy.evicts for _, copy in release.copies())
            elif old.placement.copies != release.placement.copies:
                self.seen["laid out again"] += 1
        if state.releases.stamp is not before.releases.stamp:
            self._check_next_pipelines(state)

    def _check_next_pipelines(self, state: State) -> None:
        """Any switch may restart now, and would be loaded with these layouts."""
        needs = {
            each.id: each.needs for release in state.releases.values() for each in release.chain.segments
        }
        for switch, segments in wanted_segments(state).items():
            use = stage_use((each.layout, needs[each.id]) for each in segments.values())
            faults = overuse(self.fabric.switches[switch].model, use)
            expect(not faults, WITHIN_LIMITS, f"the next pipeline of {switch} does not fit: {faults}")

    def check_accounts(self) -> None:
        super().check_accounts()
        state = self.leader.state
        for deployment in state.deployments.values():
            is_silently_short = lacks_a_spare(state.target(deployment).placed) and not deployment.stuck
            expect(not is_silently_short, PROGRESS, f"{deployment.id} lacks a spare, and does not say why")
