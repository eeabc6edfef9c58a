"""A bank and its writes on a stock switch, and what stands for a segment in the packet loop's rules."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import chain

import structlog
from finsy.proto import p4r

from tasuki import p4
from tasuki.emulator import engine
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries import ItemChange, ItemKind, items
from tasuki.errors import ConflictError, InputError
from tasuki.forwarding.feeds import FeedRecord, choose_revision
from tasuki.stock.rows import RowKey, StockRow, TableRows, Updates
from tasuki.stock_agent.segments import StockSegment
from tasuki.stock_agent.switch import DrivenSwitch

_Changes = Mapping[str, Mapping[RowKey, StockRow | None]]

log = structlog.get_logger()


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
        self._is_unloaded = False
        self._rejection: str | None = None

    @property
    def tables(self) -> tuple[str, ...]:
        return self.twin.tables

    def load(self) -> Iterator[None]:
        """Write the bank's rows. Raises `InputError`, and writes none, if they do not fit."""
        self._queue_the_bank()
        yield from self._write_queued()

    def unload(self) -> None:
        """Queue the deletion of all its rows. A feed that is under way then fails."""
        self._delete_all()
        self._is_unloaded = True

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
        self._require_no_rejection()
        if self._has_rows_before_the_floor():  # As a new replica has, once it has caught up with the floor.
            yield from self._raise_the_floor()
        self._require_room(changes)
        yield from self.twin.apply(record)
        self._change(record.revision, changes)
        yield from self._write_queued()
        self._find_counters()

    def publish(self) -> Iterator[None]:
        yield from self._raise_the_floor()
        self.twin.through, self.twin.floor = self.through, self.floor
        yield from self.twin.publish()

    def clear(self) -> None:
        self._require_its_place()
        self._delete_all()
        self.twin.clear()
        self._rejection = None
        self._queue_the_bank()
        self._find_counters()

    def _raise_the_floor(self) -> Iterator[None]:
        yield from self._write_queued()
        self._on_publish(self)
        if self._has_rows_before_the_floor():
            self.segment.fetch_row_counts()
            for name, rows in self._rows.items():
                self._delete(name, partial(rows.collect, self.floor))
            yield from self._write_queued()

    def _has_rows_before_the_floor(self) -> bool:
        return any(rows.has_rows_before(self.floor) for rows in self._rows.values())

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

    # Rows

    def _require_its_place(self) -> None:
        """To be called after each pause, before the switch is used again."""
        if self._is_unloaded or not self.segment.is_loaded:
            raise ConflictError("The replica is no longer on its switch.")

    def _require_no_rejection(self) -> None:
        if self._rejection:
            raise InputError(self._rejection)

    def _require_room(self, changes: _Changes) -> None:
        for name, own in changes.items():
            self._rows[name].require_room(own)

    def _queue_the_bank(self) -> None:
        self._change(0, {name: rows.first_rows(self._entries.of(name)) for name, rows in self._rows.items()})

    def _change(self, revision: int, changes: _Changes) -> None:
        """All tables take their room at once, before another replica can."""
        self._require_its_place()
        self._require_room(changes)
        updates = [self._rows[name].apply(revision, own) for name, own in changes.items()]
        self.segment.queue(self._adding(chain.from_iterable(updates)))

    def _write_queued(self) -> Iterator[None]:
        yield from self.segment.write_queued()
        self._require_its_place()
        self._require_no_rejection()

    def _adding(self, updates: Updates) -> Iterator[None]:
        """After a rejection the replica still answers for its earlier revisions, and takes no feed."""
        try:
            for step in updates:
                self._switch.try_to_write(
                    p4r.Update.INSERT if step.is_insertion else p4r.Update.DELETE, step.rows
                )
                yield
        except InputError as error:
            self._rejection = str(error)

    def _deleting(self, updates: Updates) -> Iterator[None]:
        for step in updates:
            try:
                self._switch.try_to_write(p4r.Update.DELETE, step.rows)
            except InputError as error:
                log.warning("some rows to delete were not on the switch", reason=str(error))
            yield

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
        before, updates = set(self._rows[table].counted), delete()
        for cell in before - self._rows[table].counted.keys():
            self.segment.row_counters[table].pop(cell, None)
        self.segment.queue(self._deleting(updates))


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
