"""Names the cell of a row's direct counter, so that it stays the same when an edit changes the table's keys.

A row is converted back through each change, for as long as it has a counterpart there, and is numbered as
that oldest counterpart. So no count is ever moved, and versions that serve side by side count in one cell.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import pairwise

import msgspec

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.following import CannotFollowError, spellings_of
from tasuki.errors import InputError
from tasuki.p4 import KeySignature, Match, TableSignature
from tasuki.p4.limits import MAX_FIELD_BITS

Keys = tuple[KeySignature, ...]


@dataclass(frozen=True)
class KeyChange:
    """One edit of a table's keys.

    A row may have two spellings on one side (see `Follower.spellings`), and only one can have its count.
    That is the first, unless the `row_id` of the second is among those that a file has `as_written`.
    """

    old: Keys
    new: Keys
    as_written: tuple[int, ...] = ()

    @classmethod
    def of(
        cls, old: Keys, new: Keys, old_rows: Iterable[p4.Entry], new_rows: Iterable[p4.Entry]
    ) -> "KeyChange":
        """Describe an edit, given the rows of the files before and after it."""
        before, after = _table_with(old), _table_with(new)
        as_written = {
            *_second_spellings(old_rows, before, after),
            *_second_spellings(new_rows, after, before),
        }
        return cls(old, new, tuple(sorted(as_written)))

    def earlier_row(self, key: bytes) -> bytes | None:
        """Return the key that a row had before the edit. No two rows get the same."""
        old, new = _table_with(self.old), _table_with(self.new)
        try:
            earlier = self._converted(key, new, old)
            return earlier if self._converted(earlier, old, new) == key else None
        except CannotFollowError:
            return None

    def _converted(self, key: bytes, origin: TableSignature, table: TableSignature) -> bytes:
        first, *others = spellings_of(key, origin, table)
        is_as_written = others and p4.row_id(*items.unpack_row_key(others[0], table)) in self._as_written
        return others[0] if is_as_written else first

    @cached_property
    def _as_written(self) -> frozenset[int]:
        return frozenset(self.as_written)


KeyChanges = Mapping[str, tuple[KeyChange, ...]]
"""By table, the oldest first."""


def counter_cell(match: Sequence[Match], priority: int, key_changes: str) -> int:
    """Number a row's count, given its table's `key_changes`. With none, that is its `row_id`."""
    changes = list(_decode(key_changes)) if key_changes else []
    while changes and (earlier := changes[-1].earlier_row(items.row_key(match, priority))) is not None:
        match, priority = items.unpack_row_key(earlier, _table_with(changes.pop().old))
    layout = f"{len(changes)} {[(k.name, k.kind, k.bits) for k in changes[-1].new]} " if changes else ""
    return p4.row_id(match, priority, layout)


def are_numbered_alike(old: Keys, new: Keys) -> bool:
    """Say whether each place has the same key as before, if perhaps by a new name."""
    moved = {key.name for key in old} & {key.name for key in new}
    shapes = [[(key.kind, key.bits, key.name if key.name in moved else "") for key in k] for k in (old, new)]
    return shapes[0] == shapes[1]


def with_key_changes(program: p4.Program, key_changes: KeyChanges) -> p4.Program:
    """Tell each table how its keys have changed. Raises `InputError` for changes that cannot be its own."""
    told = {}
    for name, table in program.tables().items():
        if changes := key_changes.get(name):
            _check(changes, p4.signature_of(table, program))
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
        raise InputError(
            f"The deployment's `key_changes` are not those of table {table.name!r}. Remove them."
        )


def _second_spellings(rows: Iterable[p4.Entry], table: TableSignature, other: TableSignature) -> set[int]:
    found = set()
    for row in rows:
        key = items.row_key(row.match, row.priority)
        try:
            if key in spellings_of(spellings_of(key, table, other)[0], other, table)[1:]:
                found.add(p4.row_id(row.match, row.priority))
        except CannotFollowError:
            continue
    return found


@lru_cache(maxsize=256)
def _decode(key_changes: str) -> tuple[KeyChange, ...]:
    return msgspec.json.decode(key_changes, type=tuple[KeyChange, ...])


@lru_cache(maxsize=256)
def _table_with(keys: Keys) -> TableSignature:
    has_priorities = any(key.kind in ("ternary", "range") for key in keys)
    return TableSignature(
        "", keys, {}, 0, has_priorities, has_selector=False, has_const_entries=False, has_const_default=False
    )
