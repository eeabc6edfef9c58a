"""Brings back what edits have set aside.

What comes back is just what went: a whole row, or only the rates or arguments of a row that stayed. It comes
back once, and never over a later write.
"""

import contextlib
from collections.abc import Callable, Container, Iterable, Sequence

from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.comparing import (
    Differences,
    EarlierRows,
    Original,
    differs_from_file,
    file_rows,
    has_ranks,
    originals_of,
    written_rows,
)
from tasuki.entries.edits import Merged, Returned, Serving, SetAside
from tasuki.entries.filling import filled_in, note_filled, parameters_of
from tasuki.entries.following import Follower
from tasuki.entries.items import FIRST_WRITTEN_ORDER, Space
from tasuki.entries.merging.reviving import note_row
from tasuki.entries.merging.trimming import LeftOut, Trimming
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    Row,
    Rows,
    Steps,
    are_alike,
    item_spaces,
    rows_in,
    spaces_of,
)
from tasuki.entries.schema import Schema
from tasuki.p4.key_conversion import CannotFollowError

Convert = Callable[[bytes, Row | None, Container[str], Original | None, Follower], tuple[bytes, Row | None]]
"""As `RowConversion.row`."""


def stranded_in(serving: Serving, latest: Schema) -> Steps[SetAside]:
    """Return the stranded writes as if one edit had set them aside. That edit may be forgotten by now."""
    schema, kept = serving.catalog.schema, set(spaces_of(latest))
    stranded = SetAside(schema, {})
    for space in spaces_of(schema):
        if space in kept and not Trimming(schema, latest, space):
            continue
        present = yield from rows_in(serving.contents.spaces, schema, space)
        before = yield from file_rows(serving.file, schema, space)
        if writes := (yield from written_rows(present, before, schema, space)):
            stranded.writes[space] = writes
            if space in kept:
                stranded.trimmed[space] = dict.fromkeys(writes, True)
    return stranded


class Undoing:
    """Puts what the `undone` edits have set aside, the latest first, into the rows of a `merged` version."""

    def __init__(self, undone: Sequence[SetAside], merged: Merged, ranked_by: Sequence[SetAside]) -> None:
        self._undone, self._ranked_by = undone, ranked_by
        # Passed-over versions have discarded no write, but what held undos gave them went with them.
        self._passed_over = [
            SetAside(each.schema, {}, each.returned, withdrawn=each.withdrawn) for each in reversed(ranked_by)
        ]
        self._merged, self._schema = merged, merged.catalog.schema
        self._step = items.WorkSlice(ITEMS_IN_A_STEP)

    def touches(self, space: Space) -> bool:
        edits = (*self._undone, *self._passed_over)
        parts = (part for each in edits for part in (each.writes, each.withdrawn, each.ranks))
        return any(space in part for part in parts) or bool(
            self._ranked_by and has_ranks(self._schema, space)
        )

    def restored_order(self, space: Space, file: Rows) -> Steps[list[bytes]]:
        """Return the restored version's `kept_order`. The first edit that changed it has noted it."""
        for each in self._ranked_by or (*reversed(self._undone), self._merged.set_aside):
            if space in each.ranks:
                keys = yield from self.followed_keys(space, each.schema, each.ranks[space], file)
                return list(keys.values())
        return []

    def keep_arguments_of(self, held: Sequence[SetAside]) -> Steps[None]:
        """Set aside the parts of rows that only held versions have, in case one of them is restored.

        Of several versions of a row, the first is kept.
        """
        last, seen = self._merged.set_aside, set[tuple[Space, bytes]]()
        for each in held:
            kept = SetAside(each.schema, {}, were_filled=each.were_filled)
            kept.is_unwritten, kept.is_doubted = each.is_unwritten, each.is_doubted
            for space in each.writes.keys() & set(spaces_of(self._schema)):
                trimming, filled = Trimming(each.schema, self._schema, space), each.were_filled.get(space, {})
                for key, row in each.writes[space].items() if trimming else ():
                    if self._step.is_full_after(row.body if row else None):
                        yield
                    if (
                        row
                        and (space, key) not in seen
                        and trimming.trims(row, filled_in(filled, key, row.body))
                    ):
                        seen.add((space, key))
                        kept.writes.setdefault(space, {})[key] = row
                        kept.trimmed.setdefault(space, {})[key] = True
                        self._merged.set_aside.writes.setdefault(space, {})
            if kept.writes:
                last.of_held, last = kept, kept

    def trimmed_rows(
        self, space: Space, schema: Schema, *, before: SetAside | None = None
    ) -> list[EarlierRows]:
        """Return the rows that were set aside with arguments which `schema` lacks, the latest first.

        A row may have stayed without those, or come back without them. Only edits `before` one count.
        """
        start = next((place + 1 for place, each in enumerate(self._undone) if each is before), 0)
        earlier = (each for each in self._undone[start:] if each.writes.get(space))
        return [each.rows_of(space) for each in earlier if Trimming(each.schema, schema, space)]

    def bring_back(
        self, space: Space, rows: Rows, file: Rows, written: set[bytes], convert: Convert
    ) -> Steps[None]:
        """Reapply the writes that fit. A row that is `written`, or is back already, gets only rates."""
        capacity = self._schema.capacity(item_spaces(self._schema, space)[0])
        met, own, parameters = set[bytes](), self._merged.set_aside, parameters_of(self._schema, space)
        is_ranked, left_out = has_ranks(self._schema, space), LeftOut(own, self._schema, space)
        for set_aside, writes in (yield from self._owed(space, file)):
            follower = Follower(set_aside.schema, self._schema, drops_arguments=True)
            trimmed, were_filled = set_aside.trimmed.get(space, {}), set_aside.were_filled.get(space, {})
            trimming = Trimming(set_aside.schema, self._schema, space) if trimmed else None
            earlier = self.trimmed_rows(space, set_aside.schema, before=set_aside)
            whole = {key: row for key, row in writes.items() if row} if earlier else {}
            originals = yield from originals_of(whole, [], earlier, follower, space)
            added = parameters - parameters_of(set_aside.schema, space)
            for key, row in sorted(writes.items(), key=lambda write: write[1].order if write[1] else -1):
                if self._step.is_full_after(row.body if row else None):
                    yield
                with contextlib.suppress(CannotFollowError):
                    filled = filled_in(were_filled, key, row.body) if row else set()
                    unwritten = added
                    if original := originals.get(key):
                        filled = original.filled
                        unwritten = parameters - parameters_of(original.follower.origin, space)
                    new_key, new_row = convert(key, row, filled, original, follower)
                    if not (row and trimming and key in trimmed and trimming.trims(row, filled)):
                        met.add(new_key)
                    if new_key in written or trimmed.get(key):
                        if key in trimmed and new_row and _lacks_only_rates_of(new_row, rows.get(new_key)):
                            self._put(rows, new_key, replace(rows[new_key], rates=new_row.rates))
                            if new_row.rates:
                                note_row(own.completed, space, new_key, rows[new_key])
                    elif not (new_row and new_key not in rows and len(rows) >= capacity):
                        written.add(new_key)
                        self._put(rows, new_key, new_row)
                        if row and original:
                            as_written = Row(row.order, original.body)
                            left_out.note(original.follower.origin, original.key, as_written, filled)
                        if row:
                            own_filled = filled_in(were_filled, key, row.body)
                            left_out.note(set_aside.schema, key, row, own_filled)
                        if differs_from_file(new_row, file.get(new_key), is_ranked=is_ranked):
                            note_row(own.revived, space, new_key, new_row)
                            note_row(own.spared, space, new_key, new_row)
                        if new_row and (names := unwritten | (filled & parameters)):
                            note_filled(own.filled.setdefault(space, {}), names, new_key, new_row.body)
        yield from self.note_returned(space, met, rows, file)

    def _owed(self, space: Space, file: Rows) -> Steps[list[tuple[SetAside, Differences]]]:
        """Return what each edit has set aside, less the rows that an undo has brought back since.

        A withdrawal cancels the return before it. If that return is not undone, the withdrawn row is owed.
        """
        owed, returned = list[tuple[SetAside, Differences]](), set[bytes]()
        withdrawn: dict[bytes, tuple[SetAside, bytes]] = {}
        own = self._merged.set_aside
        edits = [SetAside(own.schema, {}, withdrawn=own.withdrawn), *self._undone, *self._passed_over]
        for each in edits:
            returns = yield from self._keys_returned(space, each, file)
            standing = {key for key in returns if withdrawn.pop(key, None) is None}
            if each.from_a_backup and each.from_a_backup.is_whole:
                returned |= standing  # A restore writes its rows after it has set the others aside.
            keys = yield from self.followed_keys(space, each.schema, each.writes.get(space, ()), file)
            due = (
                key for key, new_key in keys.items() if new_key not in returned and new_key not in withdrawn
            )
            owed.append((each, {key: each.writes[space][key] for key in due}))
            returned |= standing
            keys = yield from self.followed_keys(space, each.schema, each.withdrawn.get(space, ()), file)
            withdrawn |= {new_key: (each, key) for key, new_key in keys.items() if new_key not in returned}
        for each in edits:
            yield
            rows = {key: each.withdrawn[space][key] for edit, key in withdrawn.values() if edit is each}
            owed.append((SetAside(each.schema, {}), rows))
        return [each for each in owed if each[1]]

    def _put(self, rows: Rows, key: bytes, row: Row | None) -> None:
        self._merged.restored_rows += not are_alike(row, rows.get(key))
        if row:
            rows[key] = replace(row, cell=None)
        else:
            rows.pop(key, None)

    def _keys_returned(self, space: Space, set_aside: SetAside, file: Rows) -> Steps[set[bytes]]:
        if (returned := set_aside.returned) is None:
            return set()
        keys = yield from self.followed_keys(space, returned.schema, returned.keys.get(space, ()), file)
        return set(keys.values())

    def followed_keys(
        self, space: Space, origin: Schema, keys: Iterable[bytes], file: Rows
    ) -> Steps[dict[bytes, bytes]]:
        """Map each key that can follow to its key in the merged version."""
        follower, followed = Follower(origin, self._schema), {}
        for key in keys:
            if self._step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                followed[key] = follower.key(space, key, file)
        return followed

    def note_returned(self, space: Space, keys: Iterable[bytes], rows: Rows, file: Rows) -> Steps[None]:
        own, is_ranked = self._merged.set_aside, has_ranks(self._schema, space)
        for key in sorted(keys):
            if self._step.is_full_after(None):
                yield
            if differs_from_file(rows.get(key), file.get(key), is_ranked=is_ranked):
                own.writes.setdefault(space, {})
                own.returned = own.returned or Returned(self._schema, {})
                own.returned.keys.setdefault(space, []).append(key)


def _lacks_only_rates_of(original: Row, row: Row | None) -> bool:
    """In a table with ranks, a row that was deleted and inserted again is known to be another row."""
    if row is None or row.rates:
        return False
    return row.order == original.order or max(row.order, original.order) < FIRST_WRITTEN_ORDER
