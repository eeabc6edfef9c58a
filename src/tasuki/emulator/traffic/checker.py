"""Judges every packet that comes back, byte for byte, against the vectors of the allowed versions.

Nearly every packet equals the last right output of its flow, which is kept as the flow's *pattern*, and
`sift_packets` counts such packets. Only a packet that differs, as the first after an edit does, is looked at
here, and becomes the new pattern if it is right.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from tasuki.emulator.engine import sift_packets
from tasuki.emulator.traffic.flows import Flow
from tasuki.emulator.traffic.packets import (
    COUNTER_BYTES,
    NONE,
    SHARED,
    SINK,
    STOPWATCH,
    Doubt,
    Rows,
    count_right,
    mark_of,
    without_counter,
)
from tasuki.emulator.traffic.sender import now_us
from tasuki.emulator.traffic.tally import LATENCY_BUCKETS_PER_DOUBLING
from tasuki.emulator.traffic.tenants import MARK_BYTES, PADDING, TrafficTenant, Vectors
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, split_records, vxlan_header

NOBODY = ""
"""The deployment of a packet whose mark names none of this checker's flows."""

_MOST_EXAMPLES = 5


class Checker:
    """`faults` is by deployment and by the name of `TrafficTally`'s field."""

    def __init__(self, tenants: Sequence[TrafficTenant], flows: Sequence[Flow]) -> None:
        self.latency = np.zeros(32 * LATENCY_BUCKETS_PER_DOUBLING + 1, np.int64)
        self.stopwatch: Rows = np.zeros(1, STOPWATCH)
        self.faults: Counter[tuple[str, str]] = Counter()
        self.examples: list[str] = []
        self._versions = {tenant.name: {1: tenant.vectors} for tenant in tenants}
        self._drops = {tenant.name: {1: _dropped_samples(tenant.vectors)} for tenant in tenants}
        self._vnis = {(t.name, port.port): port.vni for t in tenants for port in t.service.ports}
        self._first_seen_as: Counter[tuple[str, frozenset[int]]] = Counter()
        self._flows = {flow.number: flow for flow in flows}
        # Rows are by flow number. The rows of other checkers' flows are never touched, so they take no
        # memory.
        self.sinks: Rows = np.zeros(max(self._flows, default=0) + 1, SINK)
        self.patterns: Rows = np.zeros((len(self.sinks), _widest_pattern(tenants)), np.uint8)
        self._rows = {t.name: np.array([f.number for f in flows if f.tenant == t.name], int) for t in tenants}
        for flow in flows:
            self.sinks[flow.number] = (1, 0, 0, 0, NONE, NONE, NONE, 0, flow.padding_bytes, 0)

    def allow(self, tenant: str, version: int, vectors: Vectors) -> None:
        self._versions[tenant][version] = vectors
        self._drops[tenant][version] = _dropped_samples(vectors)

    def withdraw(self, tenant: str, version: int) -> None:
        """Outputs that only this version gives have turned out wrong. Each counts at least once."""
        del self._versions[tenant][version], self._drops[tenant][version]
        if count := self._first_seen_as.pop((tenant, frozenset({version})), 0):
            self.faults[tenant, "mangled"] += count
            self.faults[tenant, "right"] -= count
        self.sinks["newest"][self._rows[tenant]] = NONE

    def right(self, tenant: str) -> int:
        return int(self.sinks["right"][self._rows[tenant]].sum())

    def slips(self, tenant: str) -> int:
        """Returns how often a flow's counter did not rise with its packets."""
        return int(self.sinks["slips"][self._rows[tenant]].sum())

    def droppable(self, tenant: str) -> Rows:
        """Says of each sample whether some allowed version drops it."""
        return np.asarray(np.any(list(self._drops[tenant].values()), axis=0))

    def check(self, records: bytes) -> None:
        doubtful = sift_packets(records, self.sinks, self.patterns, self.latency, self.stopwatch, now_us())
        for doubt, datagram in split_records(doubtful):
            if doubt == Doubt.UNMARKED:
                self._note(None, "mangled", "a packet came with no valid mark")
            elif doubt == Doubt.DUPLICATE:
                self._note(self._flows[mark_of(datagram).flow], "duplicated", "came twice")
            else:
                self._judge(datagram)

    def _judge(self, datagram: bytes) -> None:
        mark = mark_of(datagram)
        flow = self._flows[mark.flow]
        versions, padding = self._versions[flow.tenant], PADDING[: flow.padding_bytes[mark.size]]
        giving = {}
        for number, vectors in versions.items():
            pattern, counter_at = self._pattern(flow, vectors)
            if pattern and without_counter(datagram[:-MARK_BYTES], counter_at) == pattern + padding:
                giving[number] = pattern, counter_at
        if not giving:
            self._note(flow, "mangled", f"came out as {datagram[:160].hex()}")
        elif (newest := max(giving)) < mark.oldest_version:
            self._note(flow, "stale", f"got version {newest} once {mark.oldest_version} was live")
        else:
            pattern, counter_at = giving[newest]
            self._first_seen_as[flow.tenant, frozenset(giving)] += 1
            self._remember(flow, pattern, counter_at, newest)
            if versions[newest].counter_is_shared:
                self.sinks[flow.number]["counter_lead"] = SHARED
            count_right(self.sinks[flow.number], datagram)

    def _pattern(self, flow: Flow, vectors: Vectors) -> tuple[bytes, int]:
        """Returns a version's output for a flow, up to the padding, and the offset of its counter."""
        sample = vectors.samples[flow.sample]
        if sample.out is None or (vni := self._vnis.get((flow.tenant, sample.out_port or 0))) is None:
            return b"", NONE
        pattern = vxlan_header(vni) + sample.out[:-MARK_BYTES]
        if vectors.counter_at is None or VXLAN_HEADER_BYTES + vectors.counter_at + COUNTER_BYTES > len(
            pattern
        ):
            return pattern, NONE
        counter_at = VXLAN_HEADER_BYTES + vectors.counter_at
        return without_counter(pattern, counter_at), counter_at

    def _remember(self, flow: Flow, pattern: bytes, counter_at: int, version: int) -> None:
        if (lacking := len(pattern) - self.patterns.shape[1]) > 0:
            self.patterns = np.pad(self.patterns, ((0, 0), (0, lacking)))
        self.patterns[flow.number, : len(pattern)] = np.frombuffer(pattern, np.uint8)
        sink = self.sinks[flow.number]
        sink["length"], sink["counter_at"], sink["newest"] = len(pattern), counter_at, version

    def _note(self, flow: Flow | None, kind: str, what: str) -> None:
        self.faults[flow.tenant if flow else NOBODY, kind] += 1
        if len(self.examples) < _MOST_EXAMPLES:
            self.examples.append(f"{flow.tenant}'s sample {flow.sample} {what}" if flow else what)


def _dropped_samples(vectors: Vectors) -> Rows:
    return np.array([sample.out is None for sample in vectors.samples], bool)


def _widest_pattern(tenants: Sequence[TrafficTenant]) -> int:
    outputs = (sample.out for tenant in tenants for sample in tenant.vectors.samples if sample.out)
    return VXLAN_HEADER_BYTES + max(map(len, outputs), default=0)
