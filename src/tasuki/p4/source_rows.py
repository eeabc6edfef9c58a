"""Follows the rows of a program's own `entries` from one version to another.

P4 numbers such rows' priorities by their places, so a line that is added or removed renumbers other lines.
**A source row is therefore known by its match, whatever its priority.** Any other row keeps its priority.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from operator import attrgetter

from tasuki.p4.entries import match_id
from tasuki.p4.key_conversion import CannotFollowError, RowKey, spellings_of
from tasuki.p4.signatures import SourceRow, TableSignature

_LIKENESSES: tuple[Callable[[SourceRow], Hashable], ...] = (
    attrgetter("call", "priority"),
    attrgetter("call"),
    attrgetter("priority"),
    lambda _: None,
)
"""What tells apart the source rows that have one match, the surest sign first."""


class PriorityMap:
    """The priorities that a table's source rows have in another version of that table."""

    def __init__(self, old: TableSignature, new: TableSignature) -> None:
        self._old, self._new = old, new
        self._priorities: dict[tuple[int, int], tuple[dict[int, int], set[int]]] = {}

    @property
    def is_needed(self) -> bool:
        """Whether any row may get another priority than `spellings_of` gives it."""
        old, new = self._old, self._new
        has_numbered_rows = bool(new.has_priorities and old.source_rows and new.source_rows)
        return has_numbered_rows and (old.keys, old.source_rows) != (new.keys, new.source_rows)

    def spellings(self, row: RowKey) -> list[RowKey]:
        """Return what `spellings_of` does, but give each source row's new key to that row alone."""
        spellings = spellings_of(row, self._old.keys, self._new.keys)
        if not self._new.has_priorities:
            return spellings
        for match, _ in spellings:
            successors, _ = self._paired(match_id(row[0]), match_id(match))
            if row[1] in successors:
                return [(match, successors[row[1]])]
        if free := [each for each in spellings if not self._succeeds_a_source_row(each)]:
            return free
        raise CannotFollowError("one of the program's own entries has its match and its priority there")

    def _succeeds_a_source_row(self, row: RowKey) -> bool:
        if (number := match_id(row[0])) in self._new.source_rows:
            with suppress(CannotFollowError):
                earlier = spellings_of(row, self._new.keys, self._old.keys)
                return any(row[1] in self._paired(match_id(match), number)[1] for match, _ in earlier)
        return False

    def _paired(self, old_match: int, new_match: int) -> tuple[dict[int, int], set[int]]:
        """Map the priorities of one match's source rows to their new priorities, and also list the latter."""
        old, new = self._old.source_rows.get(old_match), self._new.source_rows.get(new_match)
        if not (old and new):
            return {}, set()
        if (old_match, new_match) not in self._priorities:
            successors = _pair(old, new)
            self._priorities[old_match, new_match] = successors, set(successors.values())
        return self._priorities[old_match, new_match]


def _pair(old: Sequence[SourceRow], new: Sequence[SourceRow]) -> dict[int, int]:
    successors: dict[int, int] = {}
    for likeness in _LIKENESSES:
        taken, free = set(successors.values()), defaultdict[Hashable, deque[int]](deque)
        for row in new:
            if row.priority not in taken:
                free[likeness(row)].append(row.priority)
        for row in old:
            if row.priority not in successors and (alike := free[likeness(row)]):
                successors[row.priority] = alike.popleft()
    return successors
