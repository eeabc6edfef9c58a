"""Lets a packet that is late in its lane meet a register, unless its own flow has passed it.

A packet carries nothing that names its flow. So only the first segment, on the first pass, can tell: it gets
the frame as the host sent it. Any other segment must take a whole lane for one flow. `marks.c` is the twin.

**Why it is right.** Each packet that a register has met is covered by one of two records: its flow's last
mark is no lower, or the `floor` of its lane is no lower. A late packet runs only if it is below neither. The
floor takes in all that this node cannot tell apart: another holder's packets, packets of unknown flow, and
the flows that it has forgotten.
"""

from collections import defaultdict

from tasuki.forwarding.flows import flow_hash
from tasuki.forwarding.marks import NO_MARK, Mark, MarkTable, Ordering

REMEMBERED_FLOWS = 1 << 14
"""A segment remembers at least this many of its latest flows, and at most twice as many."""

_Flow = tuple[int, int]
"""The port by which a flow enters, and its hash."""


class _RecentFlows:
    def __init__(self) -> None:
        self.floor = MarkTable()
        self._newer: dict[_Flow, Mark] = {}
        self._older: dict[_Flow, Mark] = {}
        self._above_older = b""

    def has_passed(self, flow: _Flow, mark: Mark) -> bool:
        last = self._newer.get(flow) or self._older.get(flow, NO_MARK)
        return self.floor.is_late(mark, 0) or mark.seniority < last.seniority

    def note(self, flow: _Flow, mark: Mark, highest: MarkTable) -> None:
        """`highest` has met every mark that was noted here."""
        self._newer[flow] = mark
        if len(self._newer) == REMEMBERED_FLOWS:
            self.floor.merge(self._above_older)
            self._newer, self._older, self._above_older = {}, self._newer, highest.snapshot()


class RegisterMarks:
    """The marks that each register of a node has met, by the number of its table.

    The registers of one segment share the recent flows of the first. `_flows_in` names that table for each
    register whose packets it all covers.
    """

    def __init__(self) -> None:
        self._tables: defaultdict[int, MarkTable] = defaultdict(MarkTable)
        self._flows: defaultdict[int, _RecentFlows] = defaultdict(_RecentFlows)
        self._flows_in: dict[int, int] = {}

    def admit(self, ordering: Ordering, mark: Mark, frame: bytes) -> bool:
        """Says whether a packet may meet a segment's registers, and notes it."""
        if ordering.sees_flows and ordering.tables:
            return self._admit_by_flow(ordering.tables, mark, (mark.port, flow_hash(frame)))
        for number in ordering.tables:
            if not self._tables[number].admit(mark, ordering.earlier_passes):
                return False
            if not ordering.earlier_passes:
                self._flows_in.pop(number, None)
        return True

    def snapshot(self, number: int) -> bytes:
        return self._tables[number].snapshot()

    def merge(self, number: int, snapshot: bytes) -> None:
        """Takes in another holder's marks. A higher mark stands for packets that this node has not seen."""
        before = self.snapshot(number) if number in self._flows_in else None
        self._tables[number].merge(snapshot)
        if before is not None and before != self.snapshot(number):
            del self._flows_in[number]

    def forget(self, number: int) -> None:
        self._tables.pop(number, None)
        self._flows.pop(number, None)
        self._flows_in = {one: first for one, first in self._flows_in.items() if number not in (one, first)}

    def _admit_by_flow(self, numbers: tuple[int, ...], mark: Mark, flow: _Flow) -> bool:
        first, recent, is_late = numbers[0], self._flows[numbers[0]], False
        for number in numbers:
            if self._flows_in.get(number) != first:
                self._flows_in[number] = first
                recent.floor.merge(self.snapshot(number))
            is_late |= not self._tables[number].admit(mark, 0)
        if is_late and recent.has_passed(flow, mark):
            return False
        recent.note(flow, mark, self._tables[first])
        return True
