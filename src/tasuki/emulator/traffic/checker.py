"""Judges every packet that comes back, byte for byte, against the vectors of the allowed versions.

A *case* is one flow at one size. Nearly every packet equals the last right output of its case, so a batch
is compared with those as arrays. Only a packet that differs, as the first after an edit does, is looked at
alone, and becomes the new pattern if it is right.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from tasuki.emulator.engine import record_starts
from tasuki.emulator.traffic.flows import MARK, SIZES, Flow, vxlan_header
from tasuki.emulator.traffic.sender import Numbers, now_us
from tasuki.emulator.traffic.tally import LATENCY_BUCKETS_PER_DOUBLING
from tasuki.emulator.traffic.tenants import MARK_BYTES, Tenant, Vectors, padded
from tasuki.forwarding.packets import RECORD_HEADER, VXLAN_HEADER_BYTES

NOBODY = ""
"""The deployment of a packet whose mark names none of this checker's flows."""

_COUNTER_BYTES = 4
_NO_COUNTER = _NO_VERSION = _UNKNOWN = -1
_MOST_EXAMPLES = 5
# A duplicate that comes more than this many packets of its flow late counts as right, and `lost` falls.
_DUPLICATE_WINDOW = 2048
_WORD = (1 << 32) - 1


class Checker:
    """Arrays are by flow number, or by case. `faults` is by deployment and by the name of `Tally`'s field."""

    def __init__(self, tenants: Sequence[Tenant], flows: Sequence[Flow]) -> None:
        self.flows = {flow.number: flow for flow in flows}
        count = max(self.flows, default=0) + 1
        self.right = np.zeros(count, np.int64)
        self.latency = np.zeros(32 * LATENCY_BUCKETS_PER_DOUBLING + 1, np.int64)
        self.faults: Counter[tuple[str, str]] = Counter()
        self.examples: list[str] = []
        self.versions = {tenant.name: {1: tenant.vectors} for tenant in tenants}
        self._vnis = {(t.name, port.port): port.vni for t in tenants for port in t.service.ports}
        self._known = np.isin(np.arange(count), list(self.flows))
        self._seen = np.zeros(count * _DUPLICATE_WINDOW, np.uint64)
        self._counter_lead = np.full(count, _UNKNOWN, np.int64)
        # The pattern of each case: its bytes up to the mark, and the newest version that gives them.
        self._patterns = np.zeros((count * SIZES, 0), np.uint8)
        self._lengths = np.zeros(count * SIZES, np.int64)
        self._counter_at = np.full(count * SIZES, _NO_COUNTER, np.int64)
        self._newest = np.full(count * SIZES, _NO_VERSION, np.int64)
        self._first_seen_as: Counter[tuple[str, frozenset[int]]] = Counter()

    def allow(self, tenant: str, version: int, vectors: Vectors) -> None:
        self.versions[tenant][version] = vectors

    def withdraw(self, tenant: str, version: int) -> None:
        """Outputs that only this version gives have turned out wrong. Each counts at least once."""
        del self.versions[tenant][version]
        if count := self._first_seen_as.pop((tenant, frozenset({version})), 0):
            self.faults[tenant, "mangled"] += count
            self.faults[tenant, "right"] -= count
        for flow in self.flows.values():
            if flow.tenant == tenant:
                self._newest[flow.number * SIZES : (flow.number + 1) * SIZES] = _NO_VERSION

    def check(self, records: bytes) -> None:
        data = np.frombuffer(records + bytes(MARK_BYTES), np.uint8)
        starts = np.asarray(record_starts(records), np.int64) + RECORD_HEADER.size
        lengths = np.diff(starts, append=len(records) + RECORD_HEADER.size) - RECORD_HEADER.size - MARK_BYTES
        marks = sliding_window_view(data, MARK_BYTES)[np.maximum(starts + lengths, 0)].view(MARK)[:, 0]
        flows = np.minimum(marks["flow"], len(self._known) - 1).astype(np.int64)
        ours = (lengths > 0) & (flows == marks["flow"]) & self._known[flows] & (marks["size"] < SIZES)
        if not ours.all():
            self._note(NOBODY, "mangled", int((~ours).sum()), "a packet came with no valid mark")
            starts, lengths, marks, flows = starts[ours], lengths[ours], marks[ours], flows[ours]
        fresh = self._first_arrivals(flows, marks["sequence"])
        cases = flows * SIZES + marks["size"]
        right = self._equal_patterns(data, starts, lengths, cases)
        right &= fresh & (self._newest[cases] >= marks["oldest_version"])
        for at in np.flatnonzero(fresh & ~right).tolist():
            datagram = records[starts[at] : starts[at] + lengths[at]]
            right[at] = self._judge(int(cases[at]), datagram, int(marks["oldest_version"][at]))
        self.right += np.bincount(flows[right], minlength=len(self.right))
        counted = right & (self._counter_at[cases] != _NO_COUNTER)
        self._follow_counters(data, starts[counted] + self._counter_at[cases[counted]], marks[counted])
        delays_us = (np.uint32(now_us()) - marks["sent_us"]).view(np.int32)  # below 0 if clocks differ
        buckets = (np.log2(np.maximum(delays_us, 1)) * LATENCY_BUCKETS_PER_DOUBLING).astype(np.int64)
        self.latency += np.bincount(buckets, minlength=len(self.latency))

    def _first_arrivals(self, flows: Numbers, sequences: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """Each packet leaves a ticket in its flow's ring. Of twins in one batch, only one finds its own."""
        places = flows * _DUPLICATE_WINDOW + sequences % _DUPLICATE_WINDOW
        numbers = sequences.astype(np.uint64) + 1
        tickets = numbers << 32 | np.arange(len(places), dtype=np.uint64)
        again: NDArray[np.bool_] = self._seen[places] >> 32 == numbers
        self._seen[places] = tickets
        left = self._seen[places]
        again |= (left != tickets) & (left >> 32 == numbers)
        for flow in flows[again].tolist():
            self._note(
                self.flows[flow].tenant, "duplicated", 1, f"a packet of {self._describe(flow)} came twice"
            )
        return ~again

    def _equal_patterns(
        self, data: NDArray[np.uint8], starts: Numbers, lengths: Numbers, cases: Numbers
    ) -> NDArray[np.bool_]:
        equal: NDArray[np.bool_] = self._lengths[cases] == lengths
        for length in np.unique(lengths[equal]).tolist():
            chosen = np.flatnonzero(equal & (lengths == length))
            found = sliding_window_view(data, length)[starts[chosen]]
            counter_at = self._counter_at[cases[chosen]]
            rows = np.flatnonzero(counter_at != _NO_COUNTER)
            found[rows[:, None], counter_at[rows, None] + np.arange(_COUNTER_BYTES)] = 0
            differs = found != self._patterns[cases[chosen], :length]
            if differs.any():
                equal[chosen] = ~differs.any(axis=1)
        return equal

    def _judge(self, case: int, datagram: bytes, oldest_version: int) -> bool:
        flow = self.flows[case // SIZES]
        versions = self.versions[flow.tenant]
        giving = [
            number
            for number, vectors in versions.items()
            if _without_counter(datagram, vectors) == self._expected(flow, case % SIZES, vectors)
        ]
        if not giving:
            self._note(
                flow.tenant, "mangled", 1, f"{self._describe(flow.number)} came out as {datagram[:160].hex()}"
            )
            return False
        if (newest := max(giving)) < oldest_version:
            what = f"{self._describe(flow.number)} got version {newest} once {oldest_version} was live"
            self._note(flow.tenant, "stale", 1, what)
            return False
        self._first_seen_as[flow.tenant, frozenset(giving)] += 1
        self._remember(case, datagram, newest, versions[newest])
        return True

    def _expected(self, flow: Flow, size: int, vectors: Vectors) -> bytes | None:
        sample = vectors.samples[flow.sample]
        if sample.out is None or (vni := self._vnis.get((flow.tenant, sample.out_port or 0))) is None:
            return None
        return _without_counter(
            vxlan_header(vni) + padded(sample.out, flow.padding_bytes[size])[:-MARK_BYTES], vectors
        )

    def _remember(self, case: int, datagram: bytes, version: int, vectors: Vectors) -> None:
        if (lacking := len(datagram) - self._patterns.shape[1]) > 0:
            self._patterns = np.pad(self._patterns, ((0, 0), (0, lacking)))
        self._patterns[case, : len(datagram)] = np.frombuffer(_without_counter(datagram, vectors), np.uint8)
        self._lengths[case], self._newest[case] = len(datagram), version
        at = _counter_place(datagram, vectors)
        self._counter_at[case] = _NO_COUNTER if at is None else at

    def _follow_counters(self, data: NDArray[np.uint8], places: Numbers, marks: NDArray[Any]) -> None:
        """While nothing goes wrong, a flow's counter stays a fixed way ahead of its sequence numbers."""
        counters = sliding_window_view(data, _COUNTER_BYTES)[places].view(">u4")[:, 0]
        leads = (counters.astype(np.int64) - marks["sequence"]) & _WORD
        slipped = leads != self._counter_lead[marks["flow"]]
        for flow, lead in zip(marks["flow"][slipped].tolist(), leads[slipped].tolist(), strict=True):
            if (before := int(self._counter_lead[flow])) not in (lead, _UNKNOWN):
                what = f"the counter of {self._describe(flow)} went from {before} to {lead} ahead"
                self._note(self.flows[flow].tenant, "miscounted", 1, what)
            self._counter_lead[flow] = lead

    def _describe(self, flow: int) -> str:
        return f"{self.flows[flow].tenant}'s sample {self.flows[flow].sample}"

    def _note(self, tenant: str, kind: str, count: int, what: str) -> None:
        self.faults[tenant, kind] += count
        if len(self.examples) < _MOST_EXAMPLES:
            self.examples.append(what)


def _counter_place(datagram: bytes, vectors: Vectors) -> int | None:
    if vectors.counter_at is None:
        return None
    at = VXLAN_HEADER_BYTES + vectors.counter_at
    return at if at + _COUNTER_BYTES <= len(datagram) else None


def _without_counter(datagram: bytes, vectors: Vectors) -> bytes:
    at = _counter_place(datagram, vectors)
    return datagram if at is None else datagram[:at] + bytes(_COUNTER_BYTES) + datagram[at + _COUNTER_BYTES :]
