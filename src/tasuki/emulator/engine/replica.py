"""A bank with the writes that have been made to it: the engine's side of `tasuki.forwarding.feeds`.

The bank never changes, and keeps its indexes. Each table that is written to gets `Rows` beside it, which
holds every revision of each written row, and the revision at which each row of the bank was removed. So any
revision can be looked up.
"""

import contextlib
import hashlib
import random
import weakref
from array import array
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from mmap import MADV_DONTNEED, MADV_NOHUGEPAGE, MAP_PRIVATE, PAGESIZE, mmap
from typing import Protocol

from tasuki.emulator.engine._native import Machine, Rows
from tasuki.emulator.engine.direct import RowCounters
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES
from tasuki.emulator.engine.packing import CHANGE_HEAD_WORDS, Packer
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries import ItemChange, ItemKind, items
from tasuki.errors import InputError
from tasuki.forwarding.feeds import FeedRecord
from tasuki.p4 import Call, DigestConfig, Masked, Range, cell_in, state_id
from tasuki.p4.digests import digest_config_in
from tasuki.p4.program import DIGEST_PREFIX

Exclusive = Callable[[], AbstractContextManager[object]]
"""Keeps packets out for as long as it is entered."""

_CHANGES_IN_A_STEP = 500
_LISTS_IN_A_STEP_BYTES = 1 << 20
_ROWS_COLLECTED_IN_A_STEP = 10_000
_ROOM_FOR_CALLS_WORDS = 1 << 30, 1 << 27, 1 << 24
"""Sizes of address space to reserve, which take no memory.

The leader lets a tenant fill far less. The smaller sizes are fallbacks for a kernel that limits overcommit.
"""
_MAP_NORESERVE = 0x4000
# The kinds of change, as in native/rows.c.
_DELETE, _PUT, _SET_DEFAULT = range(3)


@dataclass(frozen=True, slots=True)
class Bank:
    """One version of a segment's entries, which never changes. The first `used_words` are in use.

    `ranks` has each row's rank and order, by table. `cells` has each row's `state_id`, if any.
    `presets` has the cells that each register starts with. `bucket_cells` has, for each table of a meter's
    rates, the cells that its rows name.
    """

    words: mmap
    used_words: int
    ranks: Mapping[str, bytes]
    cells: Mapping[str, Sequence[int]]
    presets: Mapping[str, Mapping[int, bytes]]
    bucket_cells: Mapping[str, Mapping[int, int]]
    digest_configs: Mapping[str, DigestConfig]
    """Of the digests that it turns on, by table."""


class _Runner(Protocol):
    machine: Machine
    stamp: int


class Replica:
    """`words` and `counters` are what its runners' machines are to be given."""

    def __init__(
        self,
        bank: Bank,
        formats: Sequence[RowFormat],
        exclusive: Exclusive = contextlib.nullcontext,
        *,
        takes_writes: bool = True,
    ) -> None:
        """A replica that `takes_writes` reserves gigabytes of address space for its selectors' calls."""
        self.bank = bank
        self.through = self.floor = 0
        self.digest_configs = dict(bank.digest_configs)
        """Of the digests that are on after all writes, by table."""
        forgetful = {each.name for each in formats if each.counts_only_hits}
        self.counters = {
            name: RowCounters(cells, remembers=name not in forgetful) for name, cells in bank.cells.items()
        }
        self._formats = {each.name: (number, each) for number, each in enumerate(formats)}
        self._exclusive = exclusive
        has_selectors = any(each.has_selector for each in formats)
        self._call_lists = _CallLists(bank) if takes_writes and has_selectors else None
        self.words = self._call_lists.words if self._call_lists else bank.words
        self._written: dict[str, Rows] = {}
        self._packers: dict[str, Packer] = {}
        self._written_bucket_cells: dict[str, dict[int, int]] = {}
        self._runners: weakref.WeakSet[_Runner] = weakref.WeakSet()
        self._collected_floor = 0
        self._step = items.WorkSlice(_CHANGES_IN_A_STEP)

    @property
    def tables(self) -> tuple[str, ...]:
        return tuple(self._formats)

    def bucket_cells(self, rates: str) -> Mapping[int, int]:
        """Return the cell that each row of a direct meter has after all writes, by the row's id."""
        return self._written_bucket_cells.get(rates, self.bank.bucket_cells.get(rates, {}))

    def attach(self, runner: _Runner) -> None:
        """Have a new runner, which no packet uses yet, follow the writes."""
        self._runners.add(runner)
        for name, rows in self._written.items():
            runner.machine.use_rows(self._formats[name][0], rows)
        runner.machine.set_revisions(self.floor, self.through, runner.stamp)

    def clear(self) -> None:
        self.digest_configs = dict(self.bank.digest_configs)
        for name in self._written:
            self._begin_table(name)
        if self._call_lists:
            self._call_lists.clear()
        for counters in self.counters.values():
            counters.release_all()

    def apply(self, record: FeedRecord, /) -> Iterator[None]:
        for space, encoded in record.changes.items():
            if space.kind not in (ItemKind.ROW, ItemKind.DEFAULT) or space.name not in self._formats:
                continue
            if space.name not in self._written:
                self._begin_table(space.name)
            form, done = self._formats[space.name][1], 0
            if space.kind is ItemKind.ROW and form.name.startswith(DIGEST_PREFIX):
                self._note_digest_config(form.name, items.decode_changes(encoded))
            if space.kind is ItemKind.ROW and form.name not in self._written_bucket_cells:
                slots = self.counters[form.name].slots if form.has_counter else None
                for words, count in self._packers[form.name].changes(encoded, slots):
                    self._write(form, record.revision, words)
                    done += count
                    if self._step.is_full_after(None, count=count):
                        yield
            if done < items.count_and_start(encoded)[0]:
                rest = items.decode_changes(encoded)[done:]
                yield from self._apply_one_by_one(form, space.kind, record.revision, rest)

    def _note_digest_config(self, table: str, changes: Sequence[ItemChange]) -> None:
        for change in changes:
            if change.value and (config := digest_config_in(items.calls_in(change.value))):
                self.digest_configs[table] = config
            else:
                self.digest_configs.pop(table, None)

    def _apply_one_by_one(
        self, form: RowFormat, kind: ItemKind, revision: int, changes: Sequence[ItemChange]
    ) -> Iterator[None]:
        pack = self._pack_row if kind is ItemKind.ROW else self._pack_default
        size_bytes, words = self._packers[form.name].change_words * WORD_BYTES, bytearray()
        for count, change in enumerate(changes, 1):
            if (packed := pack(form, change)) is not None:
                words += packed.to_bytes(size_bytes, "little")
            is_step_over = self._step.is_full_after(change.value) or self._has_made_a_long_list()
            if is_step_over or count == len(changes):
                self._write(form, revision, words)
                words.clear()
            if is_step_over:
                yield

    def _write(self, form: RowFormat, revision: int, words: bytearray) -> None:
        with self._exclusive():
            if form.has_counter:
                self._cover_slots(self.counters[form.name])
            self._written[form.name].apply(revision, bytes(words))

    def _cover_slots(self, counters: RowCounters) -> None:
        """Give every slot room to count in, before any packet can hit its row."""
        before = counters.values
        counters.grow()
        for runner in self._runners if counters.values is not before else ():
            runner.machine.replace_region(before, counters.values)

    def _has_made_a_long_list(self) -> bool:
        """Say whether the lists made since the last yes come to a step's work. Padding can outweigh a row."""
        if self._call_lists is None or self._call_lists.made_bytes < _LISTS_IN_A_STEP_BYTES:
            return False
        self._call_lists.made_bytes = 0
        return True

    def publish(self) -> Iterator[None]:
        for counters in self.counters.values():
            counters.through = max(counters.through, self.through)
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
        self._written[name], self._packers[name] = rows, Packer(form)
        if name in self.bank.bucket_cells:
            self._written_bucket_cells[name] = dict(self.bank.bucket_cells[name])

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

    def _pack_row(self, form: RowFormat, change: ItemChange) -> int | None:
        """Pack a changed row, or return None if only another version can hold it.

        Later records of the log delete or modify such rows.
        """
        priority, *numbers = items.numbers_in(change.key)
        if (bounds := form.bounds(numbers)) is None:
            return None
        key_bits = form.key.words * WORD_BITS
        head = form.rank(priority, bounds[0]) << WORD_BITS
        match = bounds[0] | bounds[1] << key_bits
        held = self._row_data(form, change.value) if change.value else None
        if (cells := self._written_bucket_cells.get(form.name)) is not None:
            cells.pop(numbers[-1], None)
            if change.value and held and (cell := cell_in(items.calls_in(change.value)[0])) is not None:
                cells[numbers[-1]] = cell
        if change.value is None or held is None:
            return _DELETE | head | match << CHANGE_HEAD_WORDS * WORD_BITS
        data, hits = held
        if form.has_counter or form.has_row_id:
            pairs = zip(form.key.fields, numbers[::2], numbers[1::2], strict=True)
            parts = [Range(a, b) if field.is_range else Masked(b, a) for field, a, b in pairs]
            cell = state_id(parts, priority, form.key_changes)
            if form.has_counter:
                data = self.counters[form.name].take(cell, is_new=change.is_new) | data << WORD_BITS
            if form.has_row_id and hits:
                data = form.with_row_id(data, cell)
        head |= _PUT | items.order_in(change.value) << 2 * WORD_BITS
        return head | (match | data << 2 * key_bits) << CHANGE_HEAD_WORDS * WORD_BITS

    def _row_data(self, form: RowFormat, value: bytes) -> tuple[int, bool] | None:
        """Return a row's data and whether it hits, or None if this version cannot hold its calls.

        Many rows may follow one group, whose list is decoded and laid out only for the first.
        """
        lists, name = self._call_lists if form.has_selector else None, None
        if lists:
            name = form.name, hashlib.sha256(items.decode_shallow(items.body_in(value)).calls).digest()
            if data := lists.take_known(name):
                return data, True
        calls = items.calls_in(value)
        # A row whose group is empty still hides the rows below it, and makes its packets miss.
        if lists and not calls:
            return self._data(form, [form.default], hit=False), False
        return (self._data(form, calls, hit=True, name=name), True) if form.can_hold(calls) else None

    def _pack_default(self, form: RowFormat, change: ItemChange) -> int:
        calls = items.calls_in(change.value) if change.value else ()
        data = self._data(form, calls if form.can_hold(calls) else [form.default], hit=False)
        if form.has_counter:
            data = RowCounters.NO_SLOT | data << WORD_BITS
        return _SET_DEFAULT | data << (CHANGE_HEAD_WORDS + 2 * form.key.words) * WORD_BITS

    def _data(
        self, form: RowFormat, calls: Sequence[Call | None], *, hit: bool, name: Hashable = None
    ) -> int:
        if form.has_selector and self._call_lists:
            words = form.call_list(calls, hit=hit)
            name = name or (len(calls), words)
            return self._call_lists.take_known(name) or self._call_lists.add(name, words, len(calls))
        return form.call(calls[0], hit=hit)


@dataclass(slots=True)
class _CallList:
    """`data` is what a row holds of it: its address, and how many calls it has."""

    name: Hashable
    data: int
    room_words: int
    uses: int = 1


class _CallLists:
    """A copy of a bank with room behind it, since code fetches a selector's calls from the bank.

    Lists of one name are kept once. Sizes are rounded up to powers of two, so that freed room is used again.
    """

    def __init__(self, bank: Bank) -> None:
        self.words = _addresses_for(bank.used_words)
        self.words.write(memoryview(bank.words)[: bank.used_words * WORD_BYTES])
        self.made_bytes = 0
        self._first_address = bank.used_words
        self.clear()

    def clear(self) -> None:
        self._next_address = self._first_address
        self._by_name: dict[Hashable, _CallList] = {}
        self._by_address: dict[int, _CallList] = {}
        self._free: defaultdict[int, list[int]] = defaultdict(list)

    def add(self, name: Hashable, words: bytes, call_count: int) -> int:
        """Lay a list out, and return its `data`. It stays until each use has had its `release`."""
        room_words = 1 << (len(words) // WORD_BYTES).bit_length()
        address = self._allocate(room_words)
        self.words[address * WORD_BYTES : address * WORD_BYTES + len(words)] = words
        self.made_bytes += len(words)
        added = _CallList(name, address | call_count << WORD_BITS, room_words)
        self._by_name[name] = self._by_address[address] = added
        return added.data

    def take_known(self, name: Hashable) -> int | None:
        """Use a list once more, if it is there, and return its `data`."""
        if known := self._by_name.get(name):
            known.uses += 1
        return known.data if known else None

    def release(self, address: int) -> None:
        if known := self._by_address.get(address):
            known.uses -= 1
            if not known.uses:
                del self._by_address[address], self._by_name[known.name]
                self._free[known.room_words].append(address)
                self._give_back_pages(address * WORD_BYTES, (address + known.room_words) * WORD_BYTES)

    def _give_back_pages(self, start: int, end: int) -> None:
        start, end = start + -start % PAGESIZE, end - end % PAGESIZE
        if start < end:
            self.words.madvise(MADV_DONTNEED, start, end - start)

    def _allocate(self, words: int) -> int:
        if self._free[words]:
            return self._free[words].pop()
        if (self._next_address + words) * WORD_BYTES > len(self.words):
            raise InputError("The switch has no room for more groups of actions.")
        self._next_address += words
        return self._next_address - words


def _addresses_for(used_words: int) -> mmap:
    """Map a power of two of words, which cost nothing until they are written."""
    for room_words in _ROOM_FOR_CALLS_WORDS:
        with contextlib.suppress(OSError):
            size_bytes = max(room_words, 2 << used_words.bit_length()) * WORD_BYTES
            words = mmap(-1, size_bytes, flags=MAP_PRIVATE | _MAP_NORESERVE)
            with contextlib.suppress(OSError):  # A kernel may be built without huge pages.
                words.madvise(MADV_NOHUGEPAGE)
            return words
    raise InputError("The switch has no room for groups of actions.")
