"""A bank with the writes that have been made to it: the engine's side of `tasuki.forwarding.feeds`.

The bank never changes, and keeps its indexes. Each table that is written to gets `Rows` beside it, which
has every state of each written row, and knows when a row of the bank ended. So any revision can be looked up.
"""

import contextlib
import random
import weakref
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from mmap import mmap
from typing import Protocol

from tasuki.emulator.engine._native import Machine, Rows
from tasuki.emulator.engine.direct import RowCounters
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, zeroed
from tasuki.emulator.engine.tables import RowFormat
from tasuki.entries import Change, Kind, items
from tasuki.errors import InputError
from tasuki.forwarding.feeds import Record
from tasuki.p4 import Call, Masked, Range, row_id

Exclusive = Callable[[], AbstractContextManager[object]]
"""Keeps packets out for as long as it is entered."""

_CHANGES_IN_A_STEP = 500
_ROWS_COLLECTED_IN_A_STEP = 10_000
_ROOM_FOR_CALLS_WORDS = 1 << 23
# As in native/rows.c: a change is its kind, its row's rank and order, and then the row as a bank has it.
_DELETE, _PUT, _SET_DEFAULT = range(3)
_HEAD_WORDS = 3


@dataclass(frozen=True, slots=True)
class Bank:
    """One version of a segment's entries, which never changes. The first `used_words` are in use.

    `ranks` has each row's rank and order, by table. `cells` has each row's `row_id`, if it has a counter.
    `presets` has the cells that each register starts with.
    """

    words: mmap
    used_words: int
    ranks: Mapping[str, bytes]
    cells: Mapping[str, Sequence[int]]
    presets: Mapping[str, Mapping[int, bytes]]


class _Runner(Protocol):
    machine: Machine
    stamp: int


class Replica:
    """`words` and `counters` are what its runners' machines are to be given."""

    def __init__(
        self, bank: Bank, formats: Sequence[RowFormat], exclusive: Exclusive = contextlib.nullcontext
    ) -> None:
        self.bank = bank
        self.through = self.floor = 0
        forgetful = {each.name for each in formats if each.counts_only_hits}
        self.counters = {
            name: RowCounters(cells, remembers=name not in forgetful) for name, cells in bank.cells.items()
        }
        self._formats = {each.name: (number, each) for number, each in enumerate(formats)}
        self._exclusive = exclusive
        self._call_lists = _CallLists(bank) if any(each.has_selector for each in formats) else None
        self.words = self._call_lists.words if self._call_lists else bank.words
        self._written: dict[str, Rows] = {}
        self._runners: weakref.WeakSet[_Runner] = weakref.WeakSet()
        self._collected_floor = 0

    @property
    def tables(self) -> tuple[str, ...]:
        return tuple(self._formats)

    def attach(self, runner: _Runner) -> None:
        """Have a new runner, which no packet uses yet, follow the writes."""
        self._runners.add(runner)
        for name, rows in self._written.items():
            runner.machine.use_rows(self._formats[name][0], rows)
        runner.machine.set_revisions(self.floor, self.through, runner.stamp)

    def clear(self) -> None:
        for name in self._written:
            self._begin_table(name)
        if self._call_lists:
            self._call_lists.clear()
        for counters in self.counters.values():
            counters.release_all()

    def apply(self, record: Record, /) -> Iterator[None]:
        for space, encoded in record.changes.items():
            if space.kind not in (Kind.ROW, Kind.DEFAULT) or space.name not in self._formats:
                continue
            if space.name not in self._written:
                self._begin_table(space.name)
            form, changes = self._formats[space.name][1], items.decode_changes(encoded)
            pack = self._pack_row if space.kind is Kind.ROW else self._pack_default
            size_bytes = (_HEAD_WORDS + 2 * form.key.words + form.shape.data_words) * WORD_BYTES
            for start in range(0, len(changes), _CHANGES_IN_A_STEP):
                if start:
                    yield
                packed = (pack(form, change) for change in changes[start : start + _CHANGES_IN_A_STEP])
                words = b"".join([each.to_bytes(size_bytes, "little") for each in packed if each is not None])
                with self._exclusive():
                    self._written[space.name].apply(record.revision, words)

    def publish(self) -> Iterator[None]:
        with self._exclusive():
            for runner in self._runners:
                runner.machine.set_revisions(self.floor, self.through, runner.stamp)
        if self.floor == self._collected_floor:
            return
        self._collected_floor = self.floor
        for name, rows in self._written.items():
            while self._collect(self._formats[name][1], rows):
                yield

    def _begin_table(self, name: str) -> None:
        number, form = self._formats[name]
        # A tenant who cannot know the seed cannot choose keys that collide.
        seed = random.getrandbits(WORD_BITS)
        rows = Rows(self.bank.words, number, form.shape, self.bank.ranks[name], seed, form.has_priorities)
        with self._exclusive():
            for runner in self._runners:
                runner.machine.use_rows(number, rows)
        self._written[name] = rows

    def _collect(self, form: RowFormat, rows: Rows) -> bool:
        """Free some of the rows that ended before the floor, and what they held. Say if there were any."""
        with self._exclusive():
            freed = array("Q", rows.collect(self.floor, _ROWS_COLLECTED_IN_A_STEP))
            for slot in freed[:: form.shape.data_words] if form.has_counter else ():
                self.counters[form.name].release(slot)
        if form.has_selector and self._call_lists:
            for address in freed[form.has_counter :: form.shape.data_words]:
                self._call_lists.release(address)
        return bool(freed)

    def _pack_row(self, form: RowFormat, change: Change) -> int | None:
        """The log may have rows that only another version can hold. Later records delete or modify those."""
        priority, *numbers = items.numbers_in(change.key)
        if (bounds := form.bounds(numbers)) is None:
            return None
        key_bits = form.key.words * WORD_BITS
        head = form.rank(priority, bounds[0]) << WORD_BITS
        match = bounds[0] | bounds[1] << key_bits
        calls = items.calls_in(change.value) if change.value else ()
        has_an_empty_group = form.has_selector and not calls
        if change.value is None or not (has_an_empty_group or form.can_hold(calls)):
            return _DELETE | head | match << _HEAD_WORDS * WORD_BITS
        # The row of an empty group still takes its packets from the other rows, and makes them miss.
        data = self._data(form, calls or [form.default], hit=bool(calls))
        if form.has_counter or form.has_row_id:
            pairs = zip(form.key.fields, numbers[::2], numbers[1::2], strict=True)
            parts = [Range(a, b) if field.is_range else Masked(b, a) for field, a, b in pairs]
            number = row_id(parts, priority)
            if form.has_counter:
                data = self.counters[form.name].take(number) | data << WORD_BITS
            if form.has_row_id and calls:
                data = form.with_row_id(data, number)
        head |= _PUT | items.order_in(change.value) << 2 * WORD_BITS
        return head | (match | data << 2 * key_bits) << _HEAD_WORDS * WORD_BITS

    def _pack_default(self, form: RowFormat, change: Change) -> int:
        calls = items.calls_in(change.value) if change.value else ()
        data = self._data(form, calls if form.can_hold(calls) else [form.default], hit=False)
        if form.has_counter:
            data = RowCounters.NO_SLOT | data << WORD_BITS
        return _SET_DEFAULT | data << (_HEAD_WORDS + 2 * form.key.words) * WORD_BITS

    def _data(self, form: RowFormat, calls: Sequence[Call | None], *, hit: bool) -> int:
        if form.has_selector and self._call_lists:
            return self._call_lists.take(form.call_list(calls, hit=hit)) | len(calls) << WORD_BITS
        return form.call(calls[0], hit=hit)


class _CallLists:
    """A copy of a bank with room behind it, since code fetches a selector's calls from the bank.

    Equal lists are kept once. Sizes are rounded up to powers of two, so that freed room is used again.
    """

    def __init__(self, bank: Bank) -> None:
        self.words = zeroed(1 << (bank.used_words + _ROOM_FOR_CALLS_WORDS).bit_length())
        self.words.write(memoryview(bank.words)[: bank.used_words * WORD_BYTES])
        self._first_address = bank.used_words
        self.clear()

    def clear(self) -> None:
        self._next_address = self._first_address
        self._addresses: dict[bytes, int] = {}
        self._lists: dict[int, bytes] = {}
        self._uses: Counter[int] = Counter()
        self._free: defaultdict[int, list[int]] = defaultdict(list)

    def take(self, calls: bytes) -> int:
        """Return the address of a list, which stays there until each `take` has had its `release`."""
        address = self._addresses.get(calls)
        if address is None:
            address = self._addresses[calls] = self._allocate(_room_words(calls))
            self._lists[address] = calls
            self.words[address * WORD_BYTES : address * WORD_BYTES + len(calls)] = calls
        self._uses[address] += 1
        return address

    def release(self, address: int) -> None:
        if address in self._uses:
            self._uses[address] -= 1
            if not self._uses[address]:
                calls = self._lists.pop(address)
                del self._uses[address], self._addresses[calls]
                self._free[_room_words(calls)].append(address)

    def _allocate(self, words: int) -> int:
        if self._free[words]:
            return self._free[words].pop()
        if (self._next_address + words) * WORD_BYTES > len(self.words):
            raise InputError("The switch has no room for more groups of actions.")
        self._next_address += words
        return self._next_address - words


def _room_words(calls: bytes) -> int:
    return 1 << (len(calls) // WORD_BYTES).bit_length()
