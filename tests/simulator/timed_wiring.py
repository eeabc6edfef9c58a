"""Wiring in which time matters as it does to real nodes: links have rates, and a pause stops a clock."""

import math
import random

from tasuki.fabric import Fabric
from tasuki.forwarding.machine import PacketBatch
from tasuki.forwarding.messages import CellWrites
from tests.simulator.nodes import Process, Wiring
from tests.simulator.promises import Promises

BYTES_PER_TURN = (150, 400, 400, 5000)
"""The rates from which each link's is drawn.

A packet takes 20 bytes and a register's changes about 50, so bursts queue.
"""
CRAWLING_BYTES_PER_TURN = 4


class TimedWiring(Wiring):
    """A link that is `crawling` is nearly full of other traffic. That is no failure."""

    def __init__(self, rng: random.Random, fabric: Fabric, promises: Promises) -> None:
        super().__init__(rng, fabric, promises)
        self.crawling: set[frozenset[str]] = set()
        self._turns = 0
        self._rates: dict[frozenset[str], int] = {}
        self._credit: dict[tuple[str, str], tuple[float, int]] = {}  # In bytes, and as of which turn.
        self._paused_since_s: dict[Process, float] = {}

    @property
    def has_queues(self) -> bool:
        waiting = ((each, other) for each in self.processes.values() for other in each.machine.waiting)
        return super().has_queues or any(self._credit_of(each.name, other) <= 0 for each, other in waiting)

    def longest_queue_turns(self, deployment: str) -> int:
        """How long a link will take to send what now waits for it, at most, if some is this deployment's."""
        return max(
            (
                each.machine._traffic.links.outboxes.packet_bytes(each.machine.link_numbers[other])
                // self._rates.get(frozenset((each.name, other)), 1 << 62)
                for each in self.processes.values()
                for other in each.machine.waiting
                if deployment in each.machine.waiting_bytes(other)
            ),
            default=0,
        )

    def is_awake(self, process: Process) -> bool:
        return super().is_awake(process) and process not in self._paused_since_s

    def turn(self, now_s: float, *, tick: bool) -> None:
        self._turns += 1
        for process in self.processes.values():
            if process.paused:
                self._paused_since_s.setdefault(process, now_s)
            elif process in self._paused_since_s:
                self._wake(process, now_s - self._paused_since_s.pop(process))
            elif self._turns % 3 == 0 and process.machine.needs_tick:
                process.machine.tick()  # A node ticks twice as often as the world.
        super().turn(now_s, tick=tick)

    def _wake(self, process: Process, paused_s: float) -> None:
        """A node that wakes does nothing special. Its sessions have ended, or they have not."""
        for neighbour in process.silent_since_s:
            process.silent_since_s[neighbour] += paused_s  # Silence counts only while its judge runs.

    def _take(self, process: Process, neighbour: str) -> list:
        credit_bytes = self._credit_of(process.name, neighbour)
        items = process.machine.take(neighbour, credit_bytes, credit_bytes)
        for item in items:
            if isinstance(item, PacketBatch | CellWrites):
                parts = (
                    [item.records] if isinstance(item, PacketBatch) else [each.cells for each in item.updates]
                )
                credit_bytes -= sum(map(len, parts))
        self._credit[process.name, neighbour] = credit_bytes, self._turns
        return items

    def _credit_of(self, sender: str, receiver: str) -> float:
        """A link keeps one turn's credit at most. An uplink has no limit."""
        if sender in self.fabric.endpoints or receiver in self.fabric.endpoints:
            return math.inf
        link = frozenset((sender, receiver))
        if link not in self._rates:
            self._rates[link] = self.rng.choice(BYTES_PER_TURN)
        rate = CRAWLING_BYTES_PER_TURN if link in self.crawling else self._rates[link]
        credit_bytes, turn = self._credit.get((sender, receiver), (rate, 0))
        return min(rate, credit_bytes + rate * (self._turns - turn))
