"""A world in which only the control plane is cut off from nodes, so no packet may be lost.

The leader takes whole pods for down, lays routes round them, and gets their nodes back one by one, as it does
when another controller takes them over.
"""

import random
from collections.abc import Callable
from functools import partial

from tasuki.workload import clos
from tests.simulator import tenants
from tests.simulator.promises import LOSS, expect
from tests.simulator.world import Weather, World


class UnheardWorld(World):
    @classmethod
    def of(cls, seed: int, kind: str | None = None, log: Callable[[str], None] | None = None) -> World:
        rng = random.Random(f"fabric {seed}")
        pods, racks = rng.choice([(2, 1), (3, 1), (3, 1), (4, 1)])
        fabric = clos(pods=pods, racks=racks, planes=2, spines=1, mbps=1000, model=tenants.MODEL)
        weather = Weather(edits=rng.choice((0.03, 0.15)), maintenance=rng.choice((0, 0, 0.02)))
        return cls(
            seed, weather, log, fabric if seed % 4 else None, tenants.Setting(names="ab", blocks=(1, 5))
        )

    def run(self) -> None:
        self.settle()
        for _ in range(2):
            self._edit()
        self.settle()
        first, seconds = len(self.promises.packets), self.rng.choice((2, 3, 5, 10))
        self._cut(seconds)
        for _ in range(round((seconds + 3) / self.tick_s)):
            self.tick(self.storm)
        self._return()
        self.settle()
        lost = [
            packet for packet in self.promises.packets[first:] if packet.had_port and not packet.delivered
        ]
        expect(not lost, LOSS, f"only the control plane was cut, and {len(lost)} were lost: {lost[:1]}")
        self.promises.check_histories(self.stored)

    def send_packets(self) -> None:
        for _ in range(3):
            super().send_packets()

    def _cut(self, seconds: float) -> None:
        domains = {name: switch.domain for name, switch in self.fabric.switches.items()}
        domains |= {name: domains[rack.switches[0]] for name, rack in self.fabric.endpoints.items()}
        names = sorted(set(domains.values()))
        hidden = self.rng.sample(names, self.rng.randint(1, len(names)))
        spread_s = self.rng.choice((0, 0.5, 1.5))
        for node in sorted(name for name, domain in domains.items() if domain in hidden):
            back_s = seconds + self.rng.uniform(0, spread_s)
            self.note(f"! {node} is out of reach for {back_s:.1f} s")
            self.out_of_reach.add(node)
            self.after(back_s, partial(self.out_of_reach.discard, node))
        if self.rng.random() < 0.3:
            self.after(self.rng.uniform(0, seconds + 1), self._depose)
