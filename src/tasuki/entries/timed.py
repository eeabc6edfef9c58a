"""Tracks which rows with idle time-outs were written recently, since a write restarts a row's timer."""

from collections import deque
from itertools import chain, takewhile

from tasuki.entries.items import ItemChange, has_idle_timeout

_MOST_RECENT_KEYS = 1 << 19
"""Enough keys for over two seconds of writes.

A watcher that falls further behind finds the rest when it next searches.
"""


class TimedWrites:
    """The recent writes to one table.

    An insert needs no entry by key, since its revision is part of the row's value.
    """

    def __init__(self) -> None:
        self._modified_at: dict[bytes, int] = {}
        self._recent: deque[tuple[int, list[bytes]]] = deque()
        self._recent_keys = 0

    def note(self, revision: int, changes: list[ItemChange]) -> None:
        for change in [change for change in changes if not change.is_new]:
            if change.value and has_idle_timeout(change.value):
                self._modified_at[change.key] = revision
            else:
                self._modified_at.pop(change.key, None)
        if keys := [change.key for change in changes if change.value and has_idle_timeout(change.value)]:
            self._recent.append((revision, keys))
            self._recent_keys += len(keys)
        while self._recent_keys > _MOST_RECENT_KEYS:
            self._recent_keys -= len(self._recent.popleft()[1])

    def modified_at(self, key: bytes) -> int:
        """Return the revision that last modified a row, or 0 if none has since it was inserted."""
        return self._modified_at.get(key, 0)

    def keys_after(self, revision: int) -> tuple[list[bytes], int]:
        """List the rows that later revisions wrote, oldest first. Also give the last of those revisions."""
        later = list(takewhile(lambda write: write[0] > revision, reversed(self._recent)))
        return list(chain.from_iterable(keys for _, keys in reversed(later))), later[0][
            0
        ] if later else revision
