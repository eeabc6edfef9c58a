"""Runs in which an operation is interrupted by others, and nothing heals to get the leader out of a wait.

`liveness.py` lets each operation finish. Here up to three follow each other within a rollout's time. So a
node is lost for good, a leader dies or a drain ends while an edit or a move is half done.
"""

import math
from collections.abc import Callable
from dataclasses import replace

from tests.simulator.liveness import PatientWorld

GAPS_IN_TICKS = (0, 1, 2, 3, 5, 8, 13)


class InterruptedWorld(PatientWorld):
    rounds = 8

    def __init__(self, seed: int, log: Callable[[str], None] | None = None, *, is_tight: bool = True) -> None:
        super().__init__(seed, log, is_tight=is_tight)
        if self.has_no_luck:
            # No node fails on these seeds, so the schedule alone must do: no obstructed rollout is placed
            # again.
            self.policy = replace(self.policy, move_after_s=math.inf)

    def _operations(self) -> dict[Callable[[], None], int]:
        more = {
            self._replace_the_leader: 2,
            self._drain_a_host: 4,
            self._bring_all_back: self._may_lose_nodes,
        }
        return super()._operations() | more

    def _operate(self) -> None:
        for _ in range(self.rng.randint(2, 3)):
            super()._operate()
            for _ in range(self.rng.choice(GAPS_IN_TICKS)):
                self.tick(self.send_packets)

    def _replace_the_leader(self) -> None:
        self.leader = self.leader_type(self)

    def _drain_a_host(self) -> None:
        if releases := list(self.leader.state.releases.values()):
            host = self.rng.choice(sorted(self.rng.choice(releases).switches))
            self._last_drain = (host,), self.setting.allows_drops and self.rng.random() < 0.5
            self._drain_again()
