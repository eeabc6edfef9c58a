"""Tells which of a table's rows have not been hit for as long as their idle time-outs.

No single switch can detect this, since a row's packets are spread over all the copies of its segment. So the
sum of their counts is read again and again, and a row counts as hit whenever the sum has changed. A copy that
comes or goes changes the sum too, which can only delay a notification. So a notification is never early.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import filterfalse

import msgspec

from tasuki import p4
from tasuki.entries import Kind, Space, TimedRow, View, items

_NANOSECOND_S = 1e-9
_LEAST_PAUSE_S = 0.05
_SORTED_AT_ONCE = 2000
_SEARCH_PAUSE_S = 50e-6
"""Between two searches of a whole table, for each of its rows."""
_SWEEP_PAUSE_S, _PAUSE_SHARE = 200e-6, 1 / 32
"""Between two sweeps of a cohort, for each of its rows, but at most this share of its longest time-out."""


class WatchedRow(msgspec.Struct, gc=False):
    """`key` and `written` are its item. `cell` is its counter's, and `packets` what that last held."""

    key: bytes
    written: TimedRow
    cell: int
    timeout_s: float
    packets: int | None = None
    hit_s: float = 0.0
    notified_s: float = 0.0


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

    @property
    def has_rows_to_sort(self) -> bool:
        return bool(self._unsorted or self._unsearched)

    def find_rows(self, view: View, now_s: float) -> None:
        """Put some of the new rows into their cohorts, the most recently written first."""
        held = view.items_in(Space(Kind.ROW, self.table.name))
        if id(held) != self._searched_items or (now_s >= self._next_search_s and not self._unsearched):
            # Only a search finds a file's rows, and written rows that have other keys in the latest version.
            self._unsearched, self._searched_items = list(held), id(held)
            self._next_search_s = now_s + _SEARCH_PAUSE_S * len(held)
        written, self._revision = view.timed_keys_written_after(self.table.name, self._revision)
        self._unsorted += written
        keys = self._unsorted or self._unsearched
        some, keys[-_SORTED_AT_ONCE:] = keys[-_SORTED_AT_ONCE:], []
        for cohort in self._cohorts.values() if keys is self._unsearched else ():
            some = list(filterfalse(cohort.keys.__contains__, some))
        for key in some:
            if (value := held.get(key)) and items.has_idle_timeout(value):
                self._cohorts[_timeout_ns(value).bit_length()].keys[key] = None

    def due_cohorts(self, now_s: float) -> list[int]:
        for cohort in self._cohorts.values():
            if not cohort.left_in_sweep and now_s >= cohort.next_sweep_s:
                cohort.left_in_sweep = list(reversed(cohort.keys))
        return sorted(number for number, cohort in self._cohorts.items() if cohort.left_in_sweep)

    def is_sweeping(self, cohort_number: int) -> bool:
        return bool(self._cohorts[cohort_number].left_in_sweep)

    def next_rows(self, view: View, *, cohort_number: int, most: int, now_s: float) -> list[WatchedRow]:
        """Return the next rows of a cohort's sweep, and forget the rows that have left the cohort."""
        cohort, rows, new = self._cohorts[cohort_number], [], []
        for _ in range(min(most, len(cohort.left_in_sweep))):
            key = cohort.left_in_sweep.pop()
            written, row = view.timed_row(self.table.name, key), self._rows.get(key)
            if row and row.written != written:
                del self._rows[key]
                row = None
            if written and (timeout_ns := _timeout_ns(written.value)).bit_length() == cohort_number:
                if row is None:
                    row = self._rows[key] = WatchedRow(key, written, 0, timeout_ns * _NANOSECOND_S)
                    new.append(row)
                rows.append(row)
            else:
                del cohort.keys[key]
                self._unsorted.append(key)  # The row may have another time-out now.
        for row, cell in zip(new, items.state_ids([row.key for row in new], self.table), strict=True):
            row.cell = cell
        longest_pause_s = (1 << cohort_number) * _NANOSECOND_S * _PAUSE_SHARE
        cohort.next_sweep_s = now_s + max(
            _LEAST_PAUSE_S, min(longest_pause_s, _SWEEP_PAUSE_S * len(cohort.keys))
        )
        return rows

    def idle_ns(self, key: bytes, now_s: float) -> int:
        """Say how long ago a row was last seen to be hit. It is 0 for a row that is not watched."""
        row = self._rows.get(key)
        return 0 if row is None or row.packets is None else round((now_s - row.hit_s) / _NANOSECOND_S)


def _timeout_ns(value: bytes) -> int:
    return items.decode_shallow(items.body_in(value)).idle_timeout_ns


def note_counts(
    rows: Sequence[WatchedRow], packets: Mapping[int, int], asked_s: float, answered_s: float
) -> list[WatchedRow]:
    """Take in counts that were read between two times, and return the rows that the controller is to hear of.

    A row that stays idle is named again after each further time-out, in case the last notification was lost.
    """
    idle = []
    for row in rows:
        if packets.get(row.cell, 0) != row.packets:
            row.packets, row.hit_s = packets.get(row.cell, 0), answered_s
        elif asked_s >= max(row.hit_s, row.notified_s) + row.timeout_s:
            row.notified_s = asked_s
            idle.append(row)
    return idle
