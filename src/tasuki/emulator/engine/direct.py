"""A direct counter, whose counts survive the replacement of banks and rows."""

import random
import secrets
import weakref
from array import array
from collections import deque
from collections.abc import Iterable, Sequence
from itertools import chain

from tasuki.emulator.engine._packing import Slots
from tasuki.emulator.engine.kept_counters import (
    NO_CELL,
    CounterMemory,
    Counts,
    KeptCells,
    add_to_cell,
    counted_slots,
    values_and_cells,
)
from tasuki.emulator.engine.memory import WORD_BITS
from tasuki.p4runtime.hits import Hits

_REPLICA_ID_BITS = 60
_STOPPED_BATCHES = 2
"""Each new replica finds a batch of stopped ones, of any size, since they are collected as garbage."""


class RowCounters:
    """One table's counts in one replica. A row counts in a *slot*, and is known outside by its cell.

    The bank's rows have the first slots. A written row has one for as long as any of its states is kept.
    What it had counted by then lasts only if the table `remembers`.

    Each insertion gets a slot of its own, since packets of earlier revisions may still meet a deleted row
    that had the same cell.
    """

    NO_SLOT = (1 << 64) - 1

    def __init__(self, cells: Iterable[int], *, remembers: bool = True) -> None:
        self.remembers = remembers
        self.slots = Slots(array("Q", cells), random.getrandbits(WORD_BITS))
        self._memory = CounterMemory()
        self._kept = KeptCells(self._memory)
        self._region = self._memory.for_slots(len(self.slots) + 1)
        self.values, self._cells = values_and_cells(self._region)
        self._bank_rows = len(self.slots)
        self._of_freed_slots: Counts = {}
        self.through = 0
        """The latest revision that its packets may have met."""
        self._cleared_through = 0
        self._superseded: dict[int, set[int]] = {}
        """By cell, the slots of deleted rows whose cell a new row has taken over."""
        self._closed: set[int] = set()
        """The slots of replaced rows, whose late packets are not counted."""

    def keep_in(self, memory: CounterMemory, settled: KeptCells) -> None:
        """Count in this memory, and add to `settled` what leaves a slot. No runner may have `values` yet."""
        if self.remembers and memory.is_kept:
            self._memory, self._kept = memory, settled
            self._move_to(len(self._cells), ())

    def _move_to(self, slot_count: int, written: Iterable[range]) -> None:
        old, words = self._region, self.values
        with self._memory.moving():
            self._region = self._memory.for_slots(slot_count)
            self.values, self._cells = values_and_cells(self._region)
            for span in written:
                span_words = slice(span.start, min(span.stop, len(words)))
                self.values[span_words] = words[span_words]
            if self._memory.is_kept:
                self.slots.mirror(self._cells)
            for slot in self._closed:
                self._close(slot)
            old.disown()

    def _close(self, slot: int) -> None:
        self._closed.add(slot)
        if slot < len(self._cells):
            self._cells[slot] = NO_CELL

    def settle(self) -> None:
        """Move the kept counts out of its slots, since no packet will count in them again."""
        if self._memory.is_kept:
            with self._memory.moving():
                for slot in counted_slots(self._region, len(self._cells)):
                    self._kept.add(self.slots[slot], *self._counts_in(slot))
                self._region.disown()

    def take(self, cell: int, *, is_new: bool = False) -> int:
        """Return a row's slot, which stays its own until each `take` has had its `release`."""
        return self.slots.take(cell, is_new)

    def grow(self) -> None:
        """Make the slots ready after any `take`. This may replace `values`, so no packet may run."""
        superseded = self.slots.superseded()
        for slot in superseded:
            self._superseded.setdefault(self.slots[slot], set()).add(slot)
        superseded.clear()
        if len(self._cells) < len(self.slots):
            self._move_to(2 * len(self.slots), self._region.written())

    def _counts_in(self, slot: int) -> tuple[int, int]:
        """Return a slot's packets and bytes. A slot that was taken since the last `grow` has counted none."""
        packets, octets = self.values[2 * slot : 2 * slot + 2] or (0, 0)
        return (0, 0) if slot in self._closed else (packets, octets)

    def release(self, slot: int) -> bool:
        """Say whether the slot is still taken."""
        takes_left = self.slots.release(slot)
        if takes_left == 0:
            self._empty(slot)
            self._closed.discard(slot)
        return bool(takes_left)

    def _empty(self, slot: int) -> None:
        cell = self.slots[slot]
        packets, octets = self._counts_in(slot)
        if self.remembers and packets:
            with self._memory.moving():
                add_to_cell(self._of_freed_slots, cell, packets, octets)
                self._kept.add(cell, packets, octets)
                self._zero(slot)
        self._zero(slot)
        if superseded := self._superseded.get(cell):
            superseded.discard(slot)
            if not superseded:
                del self._superseded[cell]

    def _zero(self, slot: int) -> None:
        if any(self.values[2 * slot : 2 * slot + 2]):
            self.values[2 * slot] = self.values[2 * slot + 1] = 0

    def _slots_of(self, cell: int) -> list[int]:
        newest = self.slots.find(cell)
        return [*self._superseded.get(cell, ()), *(() if newest is None else (newest,))]

    def close_replaced(self, cell: int, revision: int) -> tuple[int, int]:
        """Stop counting for the rows that had a cell before the row which a revision inserted.

        Return what they are known to have counted.
        """
        counts: Counts = {}
        if self.through < revision:
            self.add_cell_to(counts, cell)
        elif self._cleared_through < revision:  # Otherwise the new row's slot may have been freed too.
            for slot in list(self._superseded.get(cell, ())):
                self._empty(slot)
                self._close(slot)
            counts = self._of_freed_slots
        return counts.get(cell, (0, 0))

    def release_all(self) -> None:
        self._cleared_through = self.through
        for slot in range(self._bank_rows, len(self.slots)):
            while self.release(slot):
                pass

    def add_to(self, counts: Counts) -> None:
        for cell, (packets, octets) in self._of_freed_slots.items():
            add_to_cell(counts, cell, packets, octets)
        for slot in counted_slots(self._region, min(len(self.slots), len(self._cells))):
            add_to_cell(counts, self.slots[slot], *self._counts_in(slot))

    def add_cell_to(self, counts: Counts, cell: int) -> None:
        add_to_cell(counts, cell, *self._of_freed_slots.get(cell, (0, 0)))
        for slot in self._slots_of(cell):
            add_to_cell(counts, cell, *self._counts_in(slot))

    def forget(self, cell: int) -> None:
        self._of_freed_slots.pop(cell, None)
        for slot in self._slots_of(cell):
            self._zero(slot)


class DirectCounter:
    """A table's direct counter across all replicas. A row's cell is its `state_id`.

    Of a replica that is gone it keeps only the cells that have counted. The leader has it forget the cells of
    rows that are gone, in two steps (see `control/leading/forgetting.py`).
    """

    def __init__(self, memory: CounterMemory | None = None) -> None:
        self._memory = memory or CounterMemory()
        self._settled = KeptCells(self._memory)
        """The counts of freed slots and of earlier replicas, for a later process."""
        self._shares: dict[int, tuple[weakref.ref[object], RowCounters]] = {}
        self._next_id = secrets.randbits(_REPLICA_ID_BITS)
        self._is_watched = False
        self._stopped: deque[list[tuple[int, RowCounters]]] = deque(maxlen=_STOPPED_BATCHES)
        """The last replicas to leave `_shares`, kept for a leader that watches for idle rows."""
        self._of_earlier_replicas: Counts = {}
        self._earlier_replicas_through = 0
        self._sweep = ""
        self._offered: Counts = {}

    def add_replica(self, holder: object, rows: RowCounters) -> None:
        """`rows` may count for as long as `holder` exists."""
        self._stopped.append([])
        for number, (earlier_holder, earlier_rows) in list(self._shares.items()):
            if earlier_holder() is None:
                del self._shares[number]
                if self._is_watched:
                    self._stopped[-1].append((number, earlier_rows))
                if earlier_rows.remembers:
                    earlier_rows.add_to(self._of_earlier_replicas)
                    earlier_rows.settle()
                self._earlier_replicas_through = max(self._earlier_replicas_through, earlier_rows.through)
        rows.keep_in(self._memory, self._settled)
        self._shares[self._next_id] = weakref.ref(holder), rows
        self._next_id += 1

    def hits(self, cells: Sequence[int], only_replica: int | None = None) -> Hits:
        """Count some cells' packets in each replica that still runs, or all cells' in `only_replica`."""
        self._is_watched, packets = True, {}
        shares = [(number, rows) for number, (_, rows) in self._shares.items()]
        running = {number for number, (holder, _) in self._shares.items() if holder() is not None}
        for number, rows in chain(*self._stopped, shares):
            counts: Counts = {}
            if number == only_replica:
                rows.add_to(counts)
            elif only_replica is None and number in running:
                for cell in cells:
                    rows.add_cell_to(counts, cell)
            else:
                continue
            packets[number] = {cell: count for cell, (count, _) in counts.items()}
        return Hits(packets, min(self._shares), self._next_id)

    def offer(self, sweep: str) -> list[int]:
        """List the cells that have counted, for a sweep to choose from."""
        self._sweep, self._offered = sweep, self.nonzero()
        return list(self._offered)

    def forget(self, sweep: str, cells: Iterable[int]) -> None:
        """Clear the offered cells among `cells`, unless they were read or have counted since the offer."""
        offered = self._offered if sweep == self._sweep else {}
        for cell in offered.keys() & cells:
            then = offered[cell]
            if self.nonzero_among([cell]).get(cell) == then:
                self._of_earlier_replicas.pop(cell, None)
                self._settled.forget(cell)
                for _, rows in self._shares.values():
                    rows.forget(cell)
        offered.clear()

    def close_replaced(self, cells: Iterable[int], revision: int) -> Counts:
        """As `RowCounters.close_replaced`, in all replicas. No packet of a new row is in the result."""
        counts: Counts = {}
        for cell in cells:
            if self._earlier_replicas_through < revision:
                add_to_cell(counts, cell, *self._of_earlier_replicas.get(cell, (0, 0)))
            for _, rows in self._shares.values():
                add_to_cell(counts, cell, *rows.close_replaced(cell, revision))
        return counts

    def nonzero(self) -> Counts:
        self._offered = {}
        counts = dict(self._of_earlier_replicas)
        for _, rows in self._shares.values():
            rows.add_to(counts)
        return counts

    def nonzero_among(self, cells: Iterable[int]) -> Counts:
        counts: Counts = {}
        for cell in cells:
            self._offered.pop(cell, None)
            add_to_cell(counts, cell, *self._of_earlier_replicas.get(cell, (0, 0)))
            for _, rows in self._shares.values():
                rows.add_cell_to(counts, cell)
        return counts
