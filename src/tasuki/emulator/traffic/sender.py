"""Sends each flow's packets as they fall due, a tick's worth at a time."""

import time
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from tasuki.emulator.engine import connected_socket, send_datagrams
from tasuki.emulator.traffic.flows import MARK, SIZES, Flow, vxlan_header
from tasuki.emulator.traffic.tenants import MARK_BYTES, padded
from tasuki.forwarding.packets import RECORD_HEADER, VXLAN_HEADER_BYTES, record

# A sender that is later than this gives up on the rest, which shows as offered and not sent.
_MOST_BACKLOG_S = 0.5

Numbers = NDArray[np.int64]


def now_us() -> int:
    """By the wall clock, which is the only one that machines share."""
    return time.time_ns() // 1000 % (1 << 32)


class Sender:
    """Arrays are by position in `flows`. A port's packets of one tick have one size, and go as a train."""

    def __init__(self, flows: Sequence[Flow], vxlan: Mapping[str, str]) -> None:
        self.flows = sorted(flows, key=lambda flow: (flow.port.endpoint, flow.port.vni))
        self.sent = np.zeros(len(flows), np.int64)
        self.sent_bytes = np.zeros(len(flows), np.int64)
        self.failed = 0
        self._random = np.random.default_rng(0)
        self._pps = np.array([flow.pps for flow in self.flows], np.float64)
        self._credit = self._random.random(len(flows))
        self._numbers = np.array([flow.number for flow in self.flows], np.int64)
        self._oldest_version = np.ones(len(flows), np.int64)
        self._size_bounds = np.cumsum(
            [flow.size_shares for flow in self.flows] or np.empty((0, SIZES)), axis=1
        )[:, :-1]
        self._ports = np.unique([flow.port.vni for flow in self.flows], return_inverse=True)[1]
        endpoints, self._endpoints = np.unique([f.port.endpoint for f in self.flows], return_inverse=True)
        self._sockets = [connected_socket(vxlan[endpoint]) for endpoint in endpoints]
        records = [
            record(0, vxlan_header(flow.port.vni) + padded(flow.frame, padding))
            for flow in self.flows
            for padding in flow.padding_bytes
        ]
        self._lengths = np.array([len(one) for one in records], np.int64).reshape(-1, SIZES)
        widest = int(self._lengths.max(initial=1))
        joined = b"".join(one.ljust(widest, b"\0") for one in records)
        self._templates = np.frombuffer(joined, np.uint8).reshape(-1, SIZES, widest)

    def require(self, tenant: str, version: int) -> None:
        self._oldest_version[[at for at, flow in enumerate(self.flows) if flow.tenant == tenant]] = version

    def send(self, elapsed_s: float, scale: float) -> None:
        self._credit += self._pps * (scale * min(elapsed_s, _MOST_BACKLOG_S))
        due = self._credit.astype(np.int64)
        self._credit -= due
        draws = self._random.random(len(self.flows))[self._ports]
        sizes = (draws[:, None] >= self._size_bounds).sum(axis=1)
        lengths = self._lengths[np.arange(len(sizes)), sizes]
        for length in np.unique(lengths[due > 0]).tolist():
            flows = np.flatnonzero((lengths == length) & (due > 0))
            self._send_of_length(flows, due[flows], sizes, length)
        self.sent += due
        self.sent_bytes += due * (lengths - RECORD_HEADER.size - VXLAN_HEADER_BYTES)

    def _send_of_length(self, flows: Numbers, counts: Numbers, sizes: Numbers, length: int) -> None:
        ends = np.cumsum(counts)
        records = np.repeat(self._templates[flows, sizes[flows], :length], counts, axis=0)
        marks = records[:, -MARK_BYTES:].view(MARK)[:, 0]
        marks["flow"] = np.repeat(self._numbers[flows], counts)
        marks["sequence"] = np.repeat(self.sent[flows] - (ends - counts), counts) + np.arange(len(records))
        marks["oldest_version"] = np.repeat(self._oldest_version[flows], counts)
        marks["size"] = np.repeat(sizes[flows], counts)
        marks["sent_us"] = now_us()
        # No train may mix ports, since the kernel takes all of one for its first datagram's tenant.
        endpoints, ports = self._endpoints[flows], self._ports[flows]
        last = np.append(ports[1:] != ports[:-1], True)
        start = 0
        for endpoint, end in zip(endpoints[last].tolist(), ends[last].tolist(), strict=True):
            self.failed += send_datagrams(self._sockets[endpoint], b"", records[start:end].tobytes())
            start = end
