"""Sends each port's packets as they fall due, a tick's worth at a time."""

import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from socket import socket

import numpy as np

from tasuki.emulator.engine import connected_socket, make_packets, send_datagrams
from tasuki.emulator.traffic.flows import Flow
from tasuki.emulator.traffic.packets import SOURCE, Rows
from tasuki.emulator.traffic.tenants import MARK_BYTES
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header

# A sender that is later than this gives up on the rest, which shows as offered and not sent.
_MOST_BACKLOG_S = 0.5
_MOST_AT_ONCE = 1024
# Half a second of large frames has the bytes of two seconds, which is beyond any port's demand.
_LONGEST_OF_ONE_SIZE_S = 0.05
# Steps of this spread evenly from 0 to 1. With random sizes a port's bytes would wander beyond its demand.
_GOLDEN_RATIO = (5**0.5 - 1) / 2


def now_us() -> int:
    """The time by the wall clock, which is the only clock that machines share."""
    return time.time_ns() // 1000 % (1 << 32)


class PortSender:
    """The flows of one port. Its packets of one tick have one size, and go as trains."""

    def __init__(self, flows: Sequence[Flow], sock: socket, rng: random.Random) -> None:
        flows = sorted(flows, key=lambda flow: len(flow.frame))  # Only packets of one length form a train.
        self.tenant = flows[0].tenant
        self.samples = np.array([flow.sample for flow in flows])
        self.oldest_version = 1
        self._socket, self._rng = sock, rng
        self._pps = sum(flow.pps for flow in flows)
        self._credit, self._size_draw = rng.random(), rng.random()
        heads = [vxlan_header(flow.port.vni) + flow.frame[:-MARK_BYTES] for flow in flows]
        self.heads = b"".join(heads)
        self.sources: Rows = np.zeros(len(flows), SOURCE)
        self.sources["until"] = np.cumsum([flow.pps for flow in flows]) / (self._pps or 1)
        self.sources["size_bounds"] = np.cumsum([flow.size_shares for flow in flows], axis=1)[:, :-1]
        self.sources["number"] = [flow.number for flow in flows]
        self.sources["length"] = [len(head) for head in heads]
        self.sources["start"] = np.cumsum(self.sources["length"]) - self.sources["length"]
        self.sources["padding_bytes"] = [flow.padding_bytes for flow in flows]

    def send(self, seconds: float, scale: float) -> int:
        """Sends the packets due in `seconds` at a multiple of the demand. Returns how many could not go."""
        self._credit += self._pps * scale * seconds
        most = min(math.ceil(self._pps * scale * _LONGEST_OF_ONE_SIZE_S), _MOST_AT_ONCE)
        failed = 0
        while count := min(int(self._credit), most):
            self._credit -= count
            offset, size_draw = self._rng.random(), (self._size_draw + _GOLDEN_RATIO) % 1
            self._size_draw = size_draw
            records = make_packets(
                self.sources, self.heads, count, offset, size_draw, now_us(), self.oldest_version
            )
            failed += send_datagrams(self._socket, b"", records)
        return failed


class Sender:
    """No train mixes ports, since the kernel takes all of one for its first datagram's tenant."""

    def __init__(self, flows: Sequence[Flow], vxlan: Mapping[str, str]) -> None:
        self.failed = 0
        sockets = {name: connected_socket(vxlan[name]) for name in {flow.port.endpoint for flow in flows}}
        by_vni = defaultdict(list)
        for flow in flows:
            by_vni[flow.port.vni].append(flow)
        rng = random.Random(0)
        self.ports = [PortSender(some, sockets[some[0].port.endpoint], rng) for some in by_vni.values()]

    def require(self, tenant: str, version: int) -> None:
        for port in self.ports:
            if port.tenant == tenant:
                port.oldest_version = version

    def send(self, elapsed_s: float, scale: float) -> None:
        for port in self.ports:
            self.failed += port.send(min(elapsed_s, _MOST_BACKLOG_S), scale)

    def counts(self, tenant: str, droppable: Rows) -> Counter[str]:
        """Returns a tenant's part of a `TrafficTally`.

        `droppable` says of each sample whether it may be dropped.
        """
        counts: Counter[str] = Counter()
        for port in self.ports:
            if port.tenant == tenant:
                sent = port.sources["sent"]
                counts["sent"] += int(sent.sum())
                counts["sent_bytes"] += int(
                    port.sources["sent_bytes"].sum() - sent.sum() * VXLAN_HEADER_BYTES
                )
                counts["droppable"] += int(sent[droppable[port.samples]].sum())
        return counts
