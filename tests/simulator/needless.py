"""Holds the reconciler's refusals and blocked drains, on very small fabrics, against an exhaustive search.

    python -m tests.simulator.needless [SEEDS] [FIRST_SEED]

Refusing everything would pass every other check. The search is generous: to drain a switch it may route every
deployment afresh, and it charges nothing for register writes meanwhile. So its count is an upper bound.
"""

import random
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from tasuki.fabric import Refusal
from tasuki.rollout import Build, intent, maintenance_progress, occupancy
from tests.rollout.scenario import Scenario
from tests.simulator import tenants
from tests.support.exhaustive import can_be_carried, can_be_placed

SWITCHES = 5, 7
DRAINS = 2


class Trial(Scenario):
    """One request at a time, each on a fabric at rest. Each verdict judges one answer."""

    def __init__(self, seed: int) -> None:
        self.draws, setting = random.Random(seed), tenants.Setting.of(seed)
        super().__init__(tenants.draw_fabric(self.draws, setting, SWITCHES))
        self.setting = setting
        self.verdicts: list[tuple[str, str]] = []

    def play(self) -> list[tuple[str, str]]:
        for name in "abc":
            self._submit(
                "first version", name, tenants.first_build(self.draws, self.fabric, name, name, self.setting)
            )
        for name in list(self.leader.state.deployments):
            old = self.leader.state.target(self.deployment(name)).build
            build = tenants.edited(self.draws, self.fabric, name, old, self.setting)
            if build.chain.metadata_bytes <= self.fabric.metadata_budget_bytes:
                self._submit("edit", name, build)
        for switch in self.draws.sample(sorted(self.fabric.switches), DRAINS):
            self._drain(switch)
        return self.verdicts

    def _placed(self) -> list:
        state = self.leader.state
        return [state.target(deployment).placed for deployment in state.deployments.values()]

    def _submit(self, question: str, name: str, build: Build) -> None:
        answer = self.answer(self.send_version(name, build))
        self.come_to_rest()
        if not isinstance(answer, Refusal):
            self.verdicts.append((question, "granted"))
            return
        placed, known = self._placed(), self.leader.state.named(name)
        undrainable = {
            s for s in self.fabric.switches if not can_be_carried(self.fabric, placed, frozenset([s]))
        }
        room = replace(occupancy(self.situation, besides=name), pinned=frozenset(undrainable))
        serving = self.leader.state.target(known).placed if known else None
        fits = can_be_placed(self.fabric, [build.chain], room, serving=serving)
        verdict = (
            "fits only by pinning the last switches" if answer.reasons[0].code == "pinned" else "needless"
        )
        self.verdicts.append((question, verdict if fits else "right"))

    def _drain(self, switch: str) -> None:
        self.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
        self.come_to_rest()
        placed, absent = self._placed(), frozenset([switch])
        if maintenance_progress(self.situation, self.leader.state.maintenance["m"]).state == "ready":
            verdict = "granted"
        elif can_be_carried(self.fabric, placed, absent):
            verdict = "needless"
        elif can_be_placed(self.fabric, [chain for chain, _ in placed], absent=absent):
            verdict = "right unless all were placed anew"
        else:
            verdict = "right"
        self.verdicts.append(("drain", verdict))
        self.change(intent.end_maintenance, "m", "operator")
        self.come_to_rest()


def play(seed: int) -> list[tuple[str, str]]:
    return Trial(seed).play()


def main(count: int = 200, first: int = 0) -> None:
    seeds = range(first, first + count)
    found = defaultdict(lambda: defaultdict(list))
    with ProcessPoolExecutor(4) as pool:
        for seed, verdicts in zip(seeds, pool.map(play, seeds), strict=True):
            for question, verdict in verdicts:
                found[question][verdict].append(seed)
    for question, by_verdict in found.items():
        counts = ", ".join(f"{len(seeds)} {verdict}" for verdict, seeds in sorted(by_verdict.items()))
        print(f"{question}: {counts}. Needless on seeds {by_verdict['needless']}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
