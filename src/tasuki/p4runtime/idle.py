"""Tells which of a table's rows have not been hit for as long as their idle time-outs.

No single switch can detect this, since a row's packets are spread over all the copies of its segment. So each
replica's count of a row is read again and again, and the row counts as hit whenever one of them is new.

A notification is never early, because no hit goes unread. A replica that has stopped is read once more.
If its counts are lost by then, or a replica may have come and gone unseen, every row counts as hit.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from itertools import chain, filterfalse
from typing import NamedTuple

import msgspec

from tasuki import p4
from tasuki.entries import ContentsView, ItemKind, Space, TimedRow, items
from tasuki.p4runtime.hits import Hits

_NANOSECOND_S = 1e-9
_LEAST_PAUSE_S = 0.05
_SORTED_AT_ONCE = 2000
_SEARCH_PAUSE_S = 50e-6
"""Between two searches of a whole table, for each of its rows."""
_SWEEP_PAUSE_S, _PAUSE_SHARE = 200e-6, 1 / 32
"""Between two sweeps of a cohort, for each of its rows, but at most this share of its longest time-out."""
_UNTIMED = 0
"""The cohort of the rows with no time-out. A read may still ask when one of them was last hit."""
_LEAST_UNTIMED_PAUSE_S, _UNTIMED_PAUSE_S = 0.25, 1e-3
"""Between two sweeps of that cohort: at least, and for each of its rows."""
_NOBODY = frozenset[str]()


class HitCounter(NamedTuple):
    switch: str
    segment: str
    name: str


ReadHits = Callable[[HitCounter, tuple[int, ...]], Awaitable[Hits]]
ReadLastHits = Callable[[HitCounter, int], Awaitable[Mapping[int, int] | None]]
"""Reads all that one replica has counted, by cell. It returns None if that is lost."""


class WatchedRow(msgspec.Struct, gc=False):
    """`key` and `written` are its item. `cell` is its counter's, and `packets` each replica's last count.

    The `untold` roles are yet to hear of the time-out at `notified_s`. A hit clears them.
    """

    key: bytes
    written: TimedRow
    cell: int
    timeout_s: float
    packets: tuple[tuple[int, int], ...] | None = None
    hit_s: float = 0.0
    notified_s: float = 0.0
    untold: frozenset[str] = _NOBODY
    read_in_period: int = 0


@dataclass(slots=True)
class _Cohort:
    """The rows whose time-outs are within a factor of two."""

    keys: dict[bytes, None] = field(default_factory=dict)
    left_in_sweep: list[bytes] = field(default_factory=list)
    next_sweep_s: float = 0.0


class IdleWatch:
    """A row's time starts when it is first read, and again when it is written.

    Each cohort is swept by itself, so a million rows with long time-outs do not delay one with a short one.
    """

    def __init__(self, table: p4.TableSignature) -> None:
        self.table = table
        self._rows: dict[bytes, WatchedRow] = {}
        self._cohorts: defaultdict[int, _Cohort] = defaultdict(_Cohort)
        self._unsorted: list[bytes] = []
        self._unsearched: list[bytes] = []
        self._revision = self._searched_items = 0
        self._next_search_s = 0.0
        self._generations: Set[int] = frozenset()
        """The generations whose hosts were read last."""
        self._generations_since: set[int] = set()
        """Every generation that has existed since the last read."""
        self._next_ids: dict[HitCounter, int] = {}
        self._running: dict[int, HitCounter] = {}
        """The replicas that ran at the last read, by id."""
        self._all_hit_s = 0.0
        self._period = 0
        """Counts the interruptions of the sweeps."""

    @property
    def has_rows_to_sort(self) -> bool:
        return bool(self._unsorted or self._unsearched)

    def find_rows(self, view: ContentsView, now_s: float) -> None:
        """Put some of the new rows into their cohorts, the most recently written first."""
        held = view.items_in(Space(ItemKind.ROW, self.table.name))
        if id(held) != self._searched_items or (now_s >= self._next_search_s and not self._unsearched):
            # Only a search finds a file's rows, and written rows that have other keys in the latest version.
            self._unsearched, self._searched_items = list(held), id(held)
            self._next_search_s = now_s + _SEARCH_PAUSE_S * len(held)
        written, self._revision = view.timed_keys_written_after(self.table.name, self._revision)
        self._unsorted += written
        keys = self._unsorted or self._unsearched
        some, keys[-_SORTED_AT_ONCE:] = keys[-_SORTED_AT_ONCE:], []
        for number in self._cohorts.keys() - {_UNTIMED} if keys is self._unsearched else ():
            some = list(filterfalse(self._cohorts[number].keys.__contains__, some))
        for key in some:
            if value := held.get(key):
                self._cohorts[_timeout_ns(value).bit_length()].keys[key] = None

    def due_cohorts(self, now_s: float) -> list[int]:
        for cohort in self._cohorts.values():
            if not cohort.left_in_sweep and now_s >= cohort.next_sweep_s:
                cohort.left_in_sweep = list(reversed(cohort.keys))
        return sorted(number for number, cohort in self._cohorts.items() if cohort.left_in_sweep)

    def is_sweeping(self, cohort_number: int) -> bool:
        return bool(self._cohorts[cohort_number].left_in_sweep)

    def next_rows(
        self, view: ContentsView, *, cohort_number: int, most: int, now_s: float
    ) -> list[WatchedRow]:
        """Return the next rows of a cohort's sweep, and forget the rows that have left the cohort."""
        cohort, rows, new = self._cohorts[cohort_number], [], []
        for _ in range(min(most, len(cohort.left_in_sweep))):
            key = cohort.left_in_sweep.pop()
            written, row = view.timed_row(self.table.name, key), self._rows.get(key)
            if row and row.written != written and not _differs_only_by_its_source(row.written, written):
                del self._rows[key]
                row = None
            if written and (timeout_ns := _timeout_ns(written.value)).bit_length() == cohort_number:
                if row is None:
                    row = self._rows[key] = WatchedRow(key, written, 0, timeout_ns * _NANOSECOND_S)
                    new.append(row)
                row.written = written
                rows.append(row)
            else:
                del cohort.keys[key]
                self._unsorted.append(key)  # The row may have another time-out now.
        for row, cell in zip(new, items.state_ids([row.key for row in new], self.table), strict=True):
            row.cell = cell
        cohort.next_sweep_s = now_s + _pause_s(cohort_number, len(cohort.keys))
        return rows

    async def find_idle(
        self,
        rows: Sequence[WatchedRow],
        generations: Set[int],
        counters: Sequence[HitCounter],
        *,
        read: ReadHits,
        read_last: ReadLastHits,
        clock: Callable[[], float],
    ) -> list[WatchedRow]:
        """Read some rows' counts on the hosts of all generations. Return those that are to be notified.

        A row that stays idle is named again after each further time-out, in case a notification was lost.
        """
        asked_s, cells = clock(), tuple(row.cell for row in rows)
        since = frozenset(self._generations_since)
        found = await asyncio.gather(*(read(counter, cells) for counter in counters))
        answers = dict(zip(counters, found, strict=True))
        has_missed_hosts = bool(since - generations - self._generations)
        if has_missed_hosts or not await self._read_stopped_replicas(answers, read_last, clock):
            self._all_hit_s = clock()
        self._generations = generations
        self._generations_since -= since
        self._next_ids = {counter: hits.next_id for counter, hits in answers.items()}
        self._running = {replica: counter for counter, hits in answers.items() for replica in hits.packets}
        by_replica = sorted(each for hits in found for each in hits.packets.items())
        answered_s, idle = clock(), []
        for row in rows:
            packets = tuple(
                (replica, counts[row.cell]) for replica, counts in by_replica if row.cell in counts
            )
            if row.packets is None or any(each not in row.packets for each in packets):
                row.hit_s = answered_s
            elif 0 < row.timeout_s <= asked_s - max(row.hit_s, self._all_hit_s, row.notified_s):
                row.notified_s = asked_s
                idle.append(row)
            if max(row.hit_s, self._all_hit_s) > row.notified_s:
                row.untold = _NOBODY
            row.packets, row.read_in_period = packets, self._period
        return idle

    def interrupt(self) -> None:
        """Note that no row is read for a while. The counts keep their hits, so the rows keep their times."""
        self._period += 1

    def follow(self, generations: Set[int]) -> bool:
        """Note the generations after each change. Say whether their hosts are to be read before any sweep."""
        self._generations_since |= generations
        return generations != self._generations

    async def _read_stopped_replicas(
        self, answers: Mapping[HitCounter, Hits], read_last: ReadLastHits, clock: Callable[[], float]
    ) -> bool:
        """Note the last hits of the replicas that have stopped since the last read. Say if none was lost."""
        running = {replica for hits in answers.values() for replica in hits.packets}
        made_since = (
            (replica, counter)
            for counter, hits in answers.items()
            for replica in range(self._next_ids.get(counter) or hits.oldest_id, hits.next_id)
        )
        for replica, counter in chain(self._running.items(), made_since):
            if replica in running:
                continue
            if (counts := await read_last(counter, replica)) is None:
                return False
            now_s = clock()
            for row in self._rows.values() if counts else ():
                if row.cell in counts and (replica, counts[row.cell]) not in (row.packets or ()):
                    row.hit_s = now_s
        return True

    def idle_ns(self, key: bytes, now_s: float) -> int:
        """Say how long ago a row was last seen to be hit. It is 0 for a row that is not watched."""
        if (row := self._rows.get(key)) is None or row.packets is None or row.read_in_period < self._period:
            return 0
        return round((now_s - max(row.hit_s, self._all_hit_s)) / _NANOSECOND_S)


def _differs_only_by_its_source(old: TimedRow, new: TimedRow | None) -> bool:
    """A row's value has a copy of its member's or group's calls. To write those is not to write the row."""
    if new is None or (old.revision, items.order_in(old.value)) != (new.revision, items.order_in(new.value)):
        return False
    before, after = (items.decode_shallow(items.body_in(each.value)) for each in (old, new))
    return bool(before.sources) and msgspec.structs.replace(before, calls=after.calls) == after


def _pause_s(cohort_number: int, row_count: int) -> float:
    if cohort_number == _UNTIMED:
        return max(_LEAST_UNTIMED_PAUSE_S, _UNTIMED_PAUSE_S * row_count)
    longest_s = (1 << cohort_number) * _NANOSECOND_S * _PAUSE_SHARE
    return max(_LEAST_PAUSE_S, min(longest_s, _SWEEP_PAUSE_S * row_count))


def _timeout_ns(value: bytes) -> int:
    return items.decode_shallow(items.body_in(value)).idle_timeout_ns if items.has_idle_timeout(value) else 0
