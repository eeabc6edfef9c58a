"""A world in which nodes fail and return under busy flows, judged by each flow's order at its port.

Half of the seeds fail nodes under traffic, so that silent switches may hide packets. Those may be passed, and
must then be counted as `late`. The other seeds silence all the switches of a rack or a segment together, or
a rack alone, while nothing is inside. All packets then wait in sight, and none may be passed.
"""

import math
from collections import Counter
from collections.abc import Callable

from tasuki.forwarding import LATE
from tasuki.rollout import packet_counts
from tests.simulator.paths import GRACE_S, ReturningWorld
from tests.simulator.promises import ORDER, Packet, expect
from tests.simulator.tenants import Setting

PACKETS_PER_TICK = 4
IN_FLIGHT_S = 0.5
"""A packet that took no longer has not waited for a failure to be noticed."""


class OrderWorld(ReturningWorld):
    def __init__(self, seed: int, log: Callable[[str], None] | None, setting: Setting) -> None:
        super().__init__(seed, log, setting)
        self._hides_packets = bool(seed // 2 % 2)
        self._last_failure_s = -math.inf

    def run(self) -> None:
        self._pass(self.rng.uniform(3, 5), self.storm)
        self.settle()
        self.after(self.rng.uniform(0, 4), self._lose_the_leader)
        if self._hides_packets:
            self._fail_under_traffic()
        else:
            self._silence_a_layer()
        self._pass(14, self._send_busily)
        self.has_election = True
        self._pass(3, self._send_busily)
        for name in sorted(self.fabric.neighbours.keys() - self.wiring.processes.keys()):
            self.wiring.start(name)
        self.settle()
        self._check_order()
        self.promises.check_accounts(self.leader.state, nodes_failed=True, endpoints_died=False)

    def _send_busily(self) -> None:
        for _ in range(PACKETS_PER_TICK):
            self.send_packets()

    def _fail_under_traffic(self) -> None:
        for _ in range(self.rng.randint(1, 4)):
            self._pass(self.rng.uniform(0.1, 1.5), self._send_busily)
            self._fail()
        self._last_failure_s = self.now_s

    def _silence_a_layer(self) -> None:
        """They fail together and return together, so that no packet passes some of them and not others."""
        racks = sorted({port.endpoint for each in self._releases for port in each.chain.service.ports})
        layers = [[rack] for rack in racks] + [self.fabric.endpoints[rack].switches for rack in racks]
        layers += [[copy.switch for copy in row] for each in self._releases for row in each.placement.copies]
        kind, seconds = self.rng.choice(["pause", "isolate"]), self.rng.choice([2, 4, 7, 12])
        self.wiring.long_silent.update(self.fabric.neighbours)
        for name in self.rng.choice(layers or [[]]):
            self.fail_node(name, kind, seconds)

    def _was_in_flight(self, packet: Packet) -> bool:
        """A backup can be faster than the way behind a hop that has just died. No node sees that."""
        is_near_a_failure = packet.sent_s < self._last_failure_s + GRACE_S
        return is_near_a_failure and packet.delivered_s - packet.sent_s < IN_FLIGHT_S

    def _check_order(self) -> None:
        passed = [packet for packet in self.promises.passed if not self._was_in_flight(packet)]
        late = Counter({name: each[LATE] for name, each in packet_counts(self.leader.state).items()})
        uncounted = Counter(packet.deployment for packet in passed) - late
        how = f"{len(passed)} were passed, and {late.total()} are late: {passed[:1]}"
        expect(not (uncounted if self._hides_packets else passed), ORDER, how)
