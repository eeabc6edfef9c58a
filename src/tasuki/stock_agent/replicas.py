"""A bank and its writes on a stock switch, and what stands for a segment in the packet loop's rules."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

from finsy.proto import p4r

from tasuki import p4
from tasuki.emulator import engine
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries import ItemChange, ItemKind, items
from tasuki.forwarding.feeds import FeedRecord, choose_revision
from tasuki.stock.rows import RowKey, StockRow, TableRows, Updates
from tasuki.stock_agent.segments import StockSegment
from tasuki.stock_agent.switch import DrivenSwitch

_ROWS_IN_A_STEP = 200
_Changes = Mapping[str, Mapping[RowKey, StockRow | None]]


class StockReplica:
    """The switch's twin of an engine's replica, which it feeds too, since that numbers the counted rows.

    Its generators pause between writes. `on_publish` puts its floor and its
    runners' stamps in force, and returns once no packet of an earlier floor is left in the switch.
    """

    twin: engine.Replica

    def __init__(
        self,
        switch: DrivenSwitch,
        segment: StockSegment,
        number: int,
        entries: p4.Entries,
        on_publish: Callable[["StockReplica"], None],
    ) -> None:
        self.segment, self.number = segment, number
        self.through = self.floor = 0
        self._switch, self._entries, self._on_publish = switch, entries, on_publish
        self._rows = {name: TableRows(room, number) for name, room in segment.rooms.items()}
        self._formats: dict[str, RowFormat] = {}
        self._unwritten: deque[Callable[[], None]] = deque()

    @property
    def tables(self) -> tuple[str, ...]:
        return self.twin.tables

    def load(self) -> Iterator[None]:
        """Write the bank's rows. Raises `InputError`, and writes none, if they do not fit."""
        changes = {name: rows.first_rows(self._entries.of(name)) for name, rows in self._rows.items()}
        yield from self._change(0, changes)

    def unload(self) -> None:
        """Delete all its rows. A feed that is under way then changes nothing."""
        self._delete_all()
        self._rows = {}

    def attach(self, twin: engine.Replica, formats: tuple[RowFormat, ...]) -> None:
        self.twin, self._formats = twin, {form.name: form for form in formats}
        self._find_counters()

    # What a feed does

    def apply(self, record: FeedRecord, /) -> Iterator[None]:
        changes: dict[str, dict[RowKey, StockRow | None]] = {}
        for space, encoded in record.changes.items():
            if space.kind in (ItemKind.ROW, ItemKind.DEFAULT) and space.name in self._rows:
                decode = self._row if space.kind is ItemKind.ROW else self._default
                decoded = (decode(space.name, change) for change in items.decode_changes(encoded))
                changes.setdefault(space.name, {}).update(filter(None, decoded))
        self._require_room(changes)
        yield from self.twin.apply(record)
        yield from self._change(record.revision, changes)
        self._find_counters()

    def publish(self) -> Iterator[None]:
        self._on_publish(self)
        if ended := {name: rows for name, rows in self._rows.items() if rows.has_rows_before(self.floor)}:
            self.segment.fetch_row_counts()
        for name, rows in ended.items():
            self._delete(name, partial(rows.collect, self.floor))
        self.twin.through, self.twin.floor = self.through, self.floor
        yield from self.twin.publish()

    def clear(self) -> None:
        self._delete_all()
        self.twin.clear()
        for _ in self.load():
            pass
        self._find_counters()

    def _row(self, table: str, change: ItemChange) -> tuple[RowKey, StockRow | None] | None:
        """A key that this version cannot match is passed over, and calls that it lacks delete their row."""
        form, (priority, *numbers) = self._formats[table], items.numbers_in(change.key)
        if form.bounds(numbers) is None:
            return None
        pairs = zip(form.key.fields, numbers[::2], numbers[1::2], strict=True)
        match = [p4.Range(a, b) if field.is_range else p4.Masked(b, a) for field, a, b in pairs]
        key, calls = (
            self._rows[table].key_of(match, priority),
            items.calls_in(change.value) if change.value else (),
        )
        if change.value is None or not (form.can_hold(calls) or (form.has_selector and not calls)):
            return key, None
        cell = p4.state_id(match, priority, form.key_changes) if form.has_counter else None
        return key, StockRow(calls if form.has_selector else calls[:1], items.order_in(change.value), cell)

    def _default(self, table: str, change: ItemChange) -> tuple[RowKey, StockRow | None]:
        calls = items.calls_in(change.value) if change.value else ()
        return None, StockRow(calls) if self._formats[table].can_hold(calls) else None

    def _require_room(self, changes: _Changes) -> None:
        for name, own in changes.items():
            self._rows[name].require_room(own)

    def _change(self, revision: int, changes: _Changes) -> Iterator[None]:
        """All tables take their room at once, before another replica can."""
        changes = {name: own for name, own in changes.items() if name in self._rows}
        self._require_room(changes)
        for name, own in changes.items():
            self._queue(self._rows[name].apply(revision, own))
        while self._unwritten:
            self._unwritten.popleft()()
            yield

    def _queue(self, updates: Updates) -> None:
        for kind, rows in ((p4r.Update.INSERT, updates.inserts), (p4r.Update.DELETE, updates.deletes)):
            for start in range(0, len(rows), _ROWS_IN_A_STEP):
                self._unwritten.append(
                    partial(self._switch.write, kind, rows[start : start + _ROWS_IN_A_STEP])
                )

    def _find_counters(self) -> None:
        for name, rows in self._rows.items():
            known = self.segment.row_counters[name]
            for cell in rows.counted.keys() - known.keys():
                counters = self.twin.counters[name]
                if (slot := counters.slots.find(rows.counted[cell])) is not None:
                    known[cell] = counters, slot

    def _delete_all(self) -> None:
        self.segment.fetch_row_counts()
        for name, rows in self._rows.items():
            self._delete(name, rows.clear)

    def _delete(self, table: str, delete: Callable[[], Updates]) -> None:
        """This does not pause, since another replica may take the numbers of the rows' calls at once."""
        before, updates = set(self._rows[table].counted), delete()
        for cell in before - self._rows[table].counted.keys():
            self.segment.row_counters[table].pop(cell, None)
        self._queue(updates)
        while self._unwritten:
            self._unwritten.popleft()()


@dataclass(eq=False, slots=True)
class StockRunner:
    """A segment with one replica and its registers. Only the switch runs its packets."""

    replica: StockReplica
    twin: engine.Runner
    epoch: int
    stamp: int = 0

    @property
    def registers(self) -> dict[str, engine.Cells]:
        return {name: cells for name, (cells, _) in self.twin.registers.items()}

    def take_up_registers(self) -> None:
        self.twin.take_up_registers()

    def meet(self, revision: int, stamps: bool, /) -> int | None:
        return choose_revision(revision, self, stamps=stamps)
