"""Identifies a row's state: its direct counter's count, and its direct meter's rates and buckets.

**A row's state belongs to that row, whatever becomes of its key, and never to another row.** All of it is
kept under the row's `state_id`. To compute the id, the row is converted back through each change of its
table's keys, for as long as it has a counterpart there, and the oldest counterpart is hashed. Each step is
one to one, so two rows never share an id. No state is ever moved, and versions that serve side by side use
the same ids. `control/compiling/key_changes.py` records changes under which each row that outlasts an edit
keeps its number.
"""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import pairwise

import msgspec

from tasuki.errors import InputError
from tasuki.p4.entries import Match, match_id, row_id
from tasuki.p4.key_conversion import CannotFollowError, Keys, RowKey, spellings_of
from tasuki.p4.limits import MAX_FIELD_BITS, MAX_KEYS
from tasuki.p4.program import Program
from tasuki.p4.signatures import TableSignature, signature_of

MOST_REMEMBERED_KEYS = 2 * MAX_KEYS
"""Of all the changes of one table together. Each costs some microseconds for every row that is written."""

_Priorities = dict[tuple[int, int], int]
"""An earlier priority, by a row's `match_id` and its present priority."""


@dataclass(frozen=True)
class KeyChange:
    """One edit of a table's keys.

    A row may have two spellings on either side (see `spellings_of`), and only one can have its state. The
    first spelling has it, unless that side's `as_written` list has the `row_id` of the second.

    This edit and later ones may also have renumbered the program's own rows (see `source_rows.py`).
    `renumbered` has such a row's `match_id`, its present priority, and the priority that its state goes by.
    For each match it is a permutation of priorities, so no two rows go by the same.
    """

    old: Keys
    new: Keys
    old_as_written: tuple[int, ...] = ()
    new_as_written: tuple[int, ...] = ()
    renumbered: tuple[tuple[int, int, int], ...] = ()

    @classmethod
    def of(cls, old: Keys, new: Keys, rows: Iterable[tuple[RowKey, RowKey]]) -> "KeyChange":
        """Describe an edit, given the key before it and the key after it of each row that it keeps."""
        old_as_written, new_as_written, renumbered = [], [], {}
        for before, (match, priority) in rows:
            with suppress(CannotFollowError):
                spellings, after = spellings_of(before, old, new), (match, priority)
                if after not in spellings:
                    after = next(each for each in spellings if each[0] == match)
                    renumbered[match_id(match), priority] = after[1]
                if before != spellings_of(after, new, old)[0]:
                    old_as_written.append(row_id(*before))
                if after != spellings[0]:
                    new_as_written.append(row_id(*after))
        lists = tuple(sorted(old_as_written)), tuple(sorted(new_as_written))
        return cls(old, new, *lists, _listed(_as_permutation(renumbered)))

    def then_renumbered(self, later: "KeyChange") -> "KeyChange":
        """Add the renumbering of a later edit, which has changed no key."""
        added = {
            (match, now): self._priorities.get((match, before), before)
            for match, now, before in later.renumbered
        }
        return replace(self, renumbered=_listed(self._priorities | added))

    def before_renumbering(self, row: RowKey) -> RowKey:
        match, priority = row
        return (
            (match, self._priorities.get((match_id(match), priority), priority)) if self.renumbered else row
        )

    def earlier_row(self, row: RowKey) -> RowKey | None:
        """Return the key before the edit, given the key `before_renumbering`. No two rows get the same."""
        old_as_written, new_as_written = self._as_written
        try:
            earlier = _chosen(spellings_of(row, self.new, self.old), old_as_written)
            later = _chosen(spellings_of(earlier, self.old, self.new), new_as_written)
        except CannotFollowError:
            return None
        return earlier if later == row else None

    @cached_property
    def _as_written(self) -> tuple[frozenset[int], frozenset[int]]:
        return frozenset(self.old_as_written), frozenset(self.new_as_written)

    @cached_property
    def _priorities(self) -> _Priorities:
        return {(match, now): before for match, now, before in self.renumbered}


KeyChanges = Mapping[str, tuple[KeyChange, ...]]
"""By table, the oldest first."""


def state_id(match: Sequence[Match], priority: int, key_changes: str) -> int:
    """Number a row's state, given its table's `key_changes`."""
    if not key_changes:
        return row_id(match, priority)
    changes, row = list(_decoded_at(id(key_changes), key_changes)), (tuple(match), priority)
    while changes:
        row = changes[-1].before_renumbering(row)
        if (earlier := changes[-1].earlier_row(row)) is None:
            break
        row = earlier
        changes.pop()
    layout = f"{len(changes)} {[(k.name, k.kind, k.bits) for k in changes[-1].new]} " if changes else ""
    return row_id(*row, layout)


def followed_by(changes: tuple[KeyChange, ...], change: KeyChange) -> tuple[KeyChange, ...]:
    """Add an edit to a table's changes. One that only renumbers rows does not make the list longer."""
    if change.old != change.new:
        return (*changes, change)
    if changes:
        return (*changes[:-1], changes[-1].then_renumbered(change))
    return (change,) if change.renumbered else ()


def remembered_keys(changes: Iterable[KeyChange]) -> int:
    """Count the keys that `state_id` may have to convert for one row."""
    return sum(max(1, len(change.new)) for change in changes)


def are_numbered_alike(old: Keys, new: Keys) -> bool:
    """Say whether each place has the same key as before, if perhaps by a new name, with its numbers."""
    if any(key.recoding for key in new):
        return False
    moved = {key.name for key in old} & {key.name for key in new}
    shapes = [[(key.kind, key.bits, key.name if key.name in moved else "") for key in k] for k in (old, new)]
    return shapes[0] == shapes[1]


def with_key_changes(program: Program, key_changes: KeyChanges) -> Program:
    """Tell each table how its keys have changed. Raises `InputError` for changes that cannot be its own."""
    told = {}
    for name, table in program.tables().items():
        if changes := key_changes.get(name):
            _check(changes, signature_of(table, program))
        if changes or table.key_changes:
            told[name] = replace(table, key_changes=msgspec.json.encode(changes).decode() if changes else "")
    ingress, egress = (
        replace(each, nodes={name: told.get(name, node) for name, node in each.nodes.items()})
        for each in (program.ingress, program.egress)
    )
    return replace(program, ingress=ingress, egress=egress) if told else program


def _check(changes: Sequence[KeyChange], table: TableSignature) -> None:
    steps = [*changes, KeyChange(table.keys, table.keys)]
    shapes = [[[(k.kind, k.bits) for k in keys] for keys in (a.new, b.old)] for a, b in pairwise(steps)]
    widths = [key.bits for change in changes for key in change.old]
    if any(one != other for one, other in shapes) or not all(0 <= bits <= MAX_FIELD_BITS for bits in widths):
        raise InputError(f"The version's `key_changes` are not those of table {table.name!r}.")


def _as_permutation(priorities: _Priorities) -> _Priorities:
    """Give each priority that a row has left, and no row has taken, an earlier one that no row goes by."""
    present = {(match, before): now for (match, now), before in priorities.items()}
    added = {}
    for match, left in present.keys() - priorities.keys():
        unused = left
        while (match, unused) in present:
            unused = present[match, unused]
        added[match, left] = unused
    return priorities | added


def _listed(priorities: _Priorities) -> tuple[tuple[int, int, int], ...]:
    return tuple(sorted((*row, before) for row, before in priorities.items() if row[1] != before))


def _chosen(spellings: Sequence[RowKey], as_written: frozenset[int]) -> RowKey:
    return spellings[-1] if as_written and row_id(*spellings[-1]) in as_written else spellings[0]


@lru_cache(maxsize=32)
def _decoded_at(_address: int, key_changes: str) -> tuple[KeyChange, ...]:
    """Cache by address, or each row would compare two equal copies of a text that may list every row."""
    return decode_key_changes(key_changes)


@lru_cache(maxsize=256)
def decode_key_changes(key_changes: str) -> tuple[KeyChange, ...]:
    return msgspec.json.decode(key_changes or "[]", type=tuple[KeyChange, ...])
