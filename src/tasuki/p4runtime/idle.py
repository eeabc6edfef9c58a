"""Tells which of a table's rows have not been hit for as long as their idle time-outs.

No switch could: a row's packets are spread over all the copies of its segment. So the sum of their counts is
read again and again, and a row counts as hit whenever that has changed. A copy that comes or goes changes it
too, which can only delay a notification. So one is never early.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tasuki import p4
from tasuki.entries import TimedRow, items

_NANOSECOND_S = 1e-9


@dataclass(slots=True)
class WatchedRow:
    """`key` and `written` are its item. `cell` is its counter's, and `packets` what that last held."""

    key: bytes
    written: TimedRow
    cell: int
    timeout_s: float
    packets: int | None = None
    hit_s: float = 0.0
    notified_s: float = 0.0


class IdleWatch:
    """A row's time starts when it is first read, and again when it is written."""

    def __init__(self, table: p4.TableSignature) -> None:
        self.table = table
        self._rows: dict[bytes, WatchedRow] = {}

    def keep_only(self, present: Mapping[bytes, TimedRow]) -> None:
        """Forget the rows that are gone, or have been written. `present` are the items with time-outs."""
        self._rows = {key: row for key, row in self._rows.items() if present.get(key) == row.written}

    def row(self, key: bytes, written: TimedRow) -> WatchedRow:
        if key not in self._rows:
            cell = items.state_id(key, self.table)
            timeout_ns = items.decode_shallow(items.body_in(written.value)).idle_timeout_ns
            self._rows[key] = WatchedRow(key, written, cell, timeout_ns * _NANOSECOND_S)
        return self._rows[key]

    def idle_ns(self, key: bytes, now_s: float) -> int:
        """Say how long ago a row was last seen to be hit. That is 0 for one that is not watched."""
        row = self._rows.get(key)
        return 0 if row is None or row.packets is None else round((now_s - row.hit_s) / _NANOSECOND_S)


def note_counts(
    rows: Sequence[WatchedRow], packets: Mapping[int, int], asked_s: float, answered_s: float
) -> list[WatchedRow]:
    """Take in counts that were read between two times, and return the rows that the controller is to hear of.

    One that stays idle is named again after each further time-out, in case the last notification was lost.
    """
    idle = []
    for row in rows:
        if packets.get(row.cell, 0) != row.packets:
            row.packets, row.hit_s = packets.get(row.cell, 0), answered_s
        elif asked_s >= max(row.hit_s, row.notified_s) + row.timeout_s:
            row.notified_s = asked_s
            idle.append(row)
    return idle
