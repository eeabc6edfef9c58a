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
from tasuki.p4.entries import Match, row_id
from tasuki.p4.key_conversion import CannotFollowError, Keys, RowKey, spellings_of
from tasuki.p4.limits import MAX_FIELD_BITS
from tasuki.p4.program import Program
from tasuki.p4.signatures import TableSignature, signature_of


@dataclass(frozen=True)
class KeyChange:
    """One edit of a table's keys.

    A row may have two spellings on either side (see `spellings_of`), and only one can have its state. The
    first spelling has it, unless that side's `as_written` list has the `row_id` of the second.
    """

    old: Keys
    new: Keys
    old_as_written: tuple[int, ...] = ()
    new_as_written: tuple[int, ...] = ()

    @classmethod
    def of(cls, old: Keys, new: Keys, rows: Iterable[tuple[RowKey, RowKey]]) -> "KeyChange":
        """Describe an edit, given the key before it and the key after it of each row that it keeps."""
        old_as_written, new_as_written = [], []
        for before, after in rows:
            with suppress(CannotFollowError):
                if before != spellings_of(after, new, old)[0]:
                    old_as_written.append(row_id(*before))
                if after != spellings_of(before, old, new)[0]:
                    new_as_written.append(row_id(*after))
        return cls(old, new, tuple(sorted(old_as_written)), tuple(sorted(new_as_written)))

    def earlier_row(self, row: RowKey) -> RowKey | None:
        """Return the key that a row had before the edit. No two rows get the same."""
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


KeyChanges = Mapping[str, tuple[KeyChange, ...]]
"""By table, the oldest first."""


def state_id(match: Sequence[Match], priority: int, key_changes: str) -> int:
    """Number a row's state, given its table's `key_changes`."""
    if not key_changes:
        return row_id(match, priority)
    changes, row = list(_decoded_at(id(key_changes), key_changes)), (tuple(match), priority)
    while changes and (earlier := changes[-1].earlier_row(row)):
        row = earlier
        changes.pop()
    layout = f"{len(changes)} {[(k.name, k.kind, k.bits) for k in changes[-1].new]} " if changes else ""
    return row_id(*row, layout)


def are_numbered_alike(old: Keys, new: Keys) -> bool:
    """Say whether each place has the same key as before, if perhaps by a new name."""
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
        raise InputError(
            f"The deployment's `key_changes` are not those of table {table.name!r}. Remove them."
        )


def _chosen(spellings: Sequence[RowKey], as_written: frozenset[int]) -> RowKey:
    return spellings[-1] if as_written and row_id(*spellings[-1]) in as_written else spellings[0]


@lru_cache(maxsize=32)
def _decoded_at(_address: int, key_changes: str) -> tuple[KeyChange, ...]:
    """Cache by address, or each row would compare two equal copies of a text that may list every row."""
    return decode_key_changes(key_changes)


@lru_cache(maxsize=256)
def decode_key_changes(key_changes: str) -> tuple[KeyChange, ...]:
    return msgspec.json.decode(key_changes or "[]", type=tuple[KeyChange, ...])
