"""Works out the entries that a new version starts from, and which writes that discards.

One definition covers every kind of edit: **the writes are whatever the present entries differ by from the
last file.** A new version's entries are its own file with some writes on top, and `Mode` says which writes.
Every write that is not still a difference afterwards is set aside, so an undo can put it on top again,
once.

A switch has a version's entries as a base, with a log replayed over it. A log is valid only for the base that
it was written over. So a space whose rows stay exactly as they are keeps its base and its log, and any other
space is *cut off*: it starts from the new version's own file, and its differences from that file are written
to a new log.
"""

import contextlib
import dataclasses
from collections import Counter
from collections.abc import Container, Mapping
from itertools import chain

from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import (
    Differences,
    Original,
    differs_from_file,
    file_rows,
    follows_unchanged,
    has_ranks,
    kept_order,
    originals_of,
    unconverted_items,
    written_rows,
)
from tasuki.entries.contents import MOST_BYTES, Contents
from tasuki.entries.documents import describe
from tasuki.entries.edits import Edit, Merged, Mode, Serving, SetAside, Successors
from tasuki.entries.filling import Filled, filled_in, note_filled, parameters_of
from tasuki.entries.following import Follower
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS
from tasuki.entries.held_writes import keys_written_while_held
from tasuki.entries.items import FIRST_WRITTEN_ORDER, SESSION_SPACES, Change, Kind, Space
from tasuki.entries.packed import is_worth_packing, keys_that_differ, open_in_steps, size_bytes_of, unshared
from tasuki.entries.reviving import fingerprint_of, note_row
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    SESSIONS,
    Items,
    Row,
    Rows,
    Steps,
    are_alike,
    is_a_meter,
    item_spaces,
    items_for,
    rates_table,
    rows_in,
    spaces_of,
)
from tasuki.entries.schema import Schema
from tasuki.entries.undoing import Trimming, Undoing, stranded_in
from tasuki.entries.updates import Rejection
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError

MOST_MISFITS_NAMED = 10
_Hidden = dict[bytes, tuple[Row | None, Row | None]]
"""Each write that serves and that the latest version has too, with the serving file's row in its place."""


def merge(latest: Catalog, contents: Contents, edit: Edit) -> Steps[Merged]:
    """Merge an edit into the `contents` of the latest version, which do not change."""
    return _Merge(latest, contents, edit).run()


def writes_in(
    contents: Contents, schema: Schema, file: Catalog, kept: Mapping[Space, Catalog] | None = None
) -> Steps[SetAside]:
    """Return all that a version's entries differ by from a file, or in some spaces from a `kept` one."""
    writes = {}
    for space in spaces_of(schema):
        present = yield from rows_in(contents.spaces, schema, space)
        own_file = (kept or {}).get(space, file)
        before = yield from file_rows(own_file, schema, space, needs_room=own_file is file)
        if differences := (yield from written_rows(present, before, schema, space)):
            writes[space] = differences
    return SetAside(schema, writes)


class _Merge:
    def __init__(self, latest: Catalog, contents: Contents, edit: Edit) -> None:
        self._latest, self._contents, self._edit = latest, contents, edit
        self._origin, self._schema = latest.schema, edit.given.schema
        self._old_spaces, self._new_spaces = (
            dict.fromkeys(spaces_of(s)) for s in (self._origin, self._schema)
        )
        self._follower = Follower(self._origin, self._schema, drops_arguments=edit.mode is Mode.UNDO)
        self._base: dict[Space, Items] = {}
        self._merged = Merged(Catalog(self._schema, self._base), SetAside(self._origin, {}), edit.given)
        self._result = self._merged.result
        self._const_rows: dict[Space, Rows] = {}
        """The program's const rows, in tables whose other rows can be written. They win over any write."""
        self._stranded: dict[Space, Differences] = {}
        self._added_since_serving: dict[Space, set[str]] = {}
        """The parameters that stranded writes get from `added_params`."""
        self._hidden: dict[Space, _Hidden] = {}
        self._direct_keys: dict[Space, dict[bytes, bytes]] = {}
        """The new keys that present rows get from the version that serves, and not through the latest."""
        self._overruled: dict[Space, set[bytes]] = {}
        """The present writes that give way, since the new file has changed the serving file's row."""
        self._written_while_held: dict[Space, list[bytes]] = {}
        self._originals: dict[Space, dict[bytes, Original]] = {}
        self._undoing = self._completing = Undoing(edit.undone, self._merged)
        """The writes that come back, and those that only give rows their lost arguments."""
        self._step = items.Step(ITEMS_IN_A_STEP)

    def run(self) -> Steps[Merged]:
        edit, stranded = self._edit, None
        if edit.serving:
            writes = yield from stranded_in(edit.serving, self._origin)
            self._completing = Undoing([*edit.undone, writes], self._merged)
            if edit.mode is Mode.UNDO:
                self._undoing = self._completing
            else:
                stranded = _MergeOfStranded(edit.serving, edit, self)
        for space in self._new_spaces | self._old_spaces | (stranded._old_spaces if stranded else {}):
            yield
            if stranded and space in self._old_spaces:
                self._hidden[space] = yield from stranded.rows_beneath_writes(space)
                self._stranded[space] = yield from stranded.staying_writes(space)
            elif stranded and ((yield from stranded.merge(space)) or space not in self._new_spaces):
                continue
            yield from self._find_originals(space)
            yield from self._find_held_writes(space)
            self._note_what_is_inherited(space)
            stays = self._stays_as_it_is(space)
            if stays and self._has_the_same_file(space):
                self._keep_as_it_is(space)
            elif not (stays and self._can_be_patched(space) and (yield from self._patch(space))):
                yield from self._merge(space)
        if edit.saved and edit.mode is Mode.UNDO:
            yield from self._undoing.keep_arguments_of(edit.saved[0])
        if any(self._merged.rewritten.get(space) for space in self._schema.call_bytes):
            wanted = self._result.groups_bytes(self._schema)
            if wanted > max(MOST_GROUPS_BYTES, self._contents.groups_bytes(self._origin)):
                self._note_misfit(f"its groups, which would take {wanted >> 20} MiB: {TOO_MANY_GROUPS}")
        sizes = map(size_bytes_of, self._result.spaces.values())
        if self._merged.rewritten and (size_bytes := sum(sizes)) > MOST_BYTES:
            why = f"a deployment's entries may take {MOST_BYTES >> 20} MiB"
            self._note_misfit(f"its entries, which would take {size_bytes >> 20} MiB: {why}")
        return self._merged

    def _find_held_writes(self, space: Space) -> Steps[None]:
        held, origin = self._edit.held, self._origin
        if (
            any(space in each.writes for each in held)
            and space in self._old_spaces
            and origin.is_writable(space)
        ):
            present = yield from rows_in(self._contents.spaces, origin, space)
            keys = yield from keys_written_while_held(held, origin, present, space)
            shown, _ = yield from self._writes_and_file(space)
            self._written_while_held[space] = [key for key in keys if key not in shown]

    def _note_what_is_inherited(self, space: Space) -> None:
        edit, merged = self._edit, self._merged
        if edit.mode is not Mode.REPLACE and (filled := edit.filled.get(space)):
            merged.set_aside.filled[space] = filled
        has_file_rows = any(file.base.get(space) for file in (edit.file, edit.last_file_of(space)))
        if edit.mode is Mode.KEEP and (has_file_rows or space == SESSIONS) and self._is_in_both(space):
            merged.kept_spaces.add(space)

    def _is_in_both(self, space: Space) -> bool:
        """Say whether a version that keeps the present entries takes a space's rows from those."""
        origin, schema = self._origin, self._schema
        if space not in self._old_spaces or space not in self._new_spaces:
            return False
        comes_into_use = space.name in origin.unused and space.name not in schema.unused
        return origin.is_writable(space) and schema.is_writable(space) and not comes_into_use

    def _find_originals(self, space: Space) -> Steps[None]:
        saved = [each.rows_of(space) for each in self._edit.saved if space in each.writes]
        trimmed = (yield from self._completing.trimmed_rows(space)) if space in self._new_spaces else []
        if self._edit.mode is Mode.UNDO:
            saved, trimmed = [], saved + trimmed
        if (saved or trimmed) and space in self._old_spaces:
            present, _ = yield from self._present_and_file(space)
            self._originals[space] = yield from originals_of(present, saved, trimmed, self._follower, space)

    # Spaces that need no look at their rows

    def _stays_as_it_is(self, space: Space) -> bool:
        """Say whether the new version could use a space's items, and any later write to them, unchanged."""
        origin, schema = self._origin, self._schema
        if self._edit.mode is Mode.REPLACE or space not in self._old_spaces or space not in self._new_spaces:
            return False
        old, new = item_spaces(origin, space), item_spaces(schema, space)
        if old != new[: len(old)] or (space == SESSIONS and old != new):
            return False
        if self._originals.get(space) or self._stranded.get(space) or self._hidden.get(space):
            return False
        if self._written_while_held.get(space) or space in self._edit.revived or space in self._edit.spared:
            return False
        if space in self._edit.filled and origin.added_params != schema.added_params:
            return False
        if not schema.is_writable(space) and not rates_table(schema, space):
            return False
        if is_a_meter(space) and origin.capacity(space) != schema.capacity(space):
            return False
        profile = origin.profile_by_table.get(space.name) if space.kind is Kind.ROW else None
        sources = [Space(Kind.MEMBER, space.name)] if space.kind is Kind.GROUP else []
        sources += [Space(kind, profile.name) for kind in (Kind.MEMBER, Kind.GROUP) if profile]
        return self._merged.cut_off.isdisjoint(sources) and all(map(self._follower.changes_nothing, old))

    def _has_the_same_file(self, space: Space) -> bool:
        """Say whether the new file gives the new version just the rows that the last file gave the latest."""
        edit, spaces = self._edit, item_spaces(self._schema, space)
        if self._undoing.touches(space) or (space in edit.kept and has_ranks(self._schema, space)):
            return False
        if self._has_const_rows(space):
            return False
        if not self._schema.is_writable(space):  # Const entries are the program's.
            return all(edit.given.base.get(each) == self._latest.base.get(each) for each in spaces)
        file, last_file = edit.file_of(space), edit.last_file_of(space)
        if file is last_file and follows_unchanged(self._schema, self._origin, space):
            return True
        before = unconverted_items(last_file, self._origin, space)
        return before is not None and before == unconverted_items(file, self._schema, space)

    def _keep_as_it_is(self, space: Space) -> None:
        kept = item_spaces(self._origin, space)
        for each in kept:
            self._result.spaces[each] = self._contents.spaces[each]
            if base := self._latest.base.get(each):
                self._base[each] = base
        self._merged.cut_off.update(item_spaces(self._schema, space)[len(kept) :])
        if self._is_large(space):
            self._merged.large_spaces.add(space)

    # Large tables, in which only the rows that the file changes are looked at

    def _is_large(self, space: Space) -> bool:
        if not self._contents.is_plain(space) or space == SESSIONS:
            return False
        return is_worth_packing(self._schema.tables[space.name], len(self._contents.spaces[space]))

    def _can_be_patched(self, space: Space) -> bool:
        """Say whether the log is just as true of the new file, for each row that the two files give alike."""
        edit, schema = self._edit, self._schema
        if not self._is_large(space) or rates_table(schema, space) or self._has_const_rows(space):
            return False
        if edit.mode is Mode.KEEP or edit.file_of(space) is not edit.given or self._undoing.touches(space):
            return False
        before = unconverted_items(edit.last_file_of(space), self._origin, space)
        return before is not None and before.get(space, {}) == self._latest.base.get(space, {})

    def _patch(self, space: Space) -> Steps[bool]:
        """Do what `_merge` would. If the rows would be too many, do nothing, and return False."""
        given, present = self._edit.given.base.get(space, {}), self._contents.spaces[space]
        before, file, changed = dict[bytes, bytes](), dict[bytes, bytes](), set[bytes]()
        for held, opened in zip(
            unshared(self._latest.base.get(space, {}), given), (before, file), strict=True
        ):
            yield from open_in_steps(held, opened)
        for keys in chain(keys_that_differ(before, file), keys_that_differ(file, before)):
            changed.update(keys)
            yield
        rows, aside, changes, discarded = present.copy(), Differences(), list[Change](), 0
        for key in sorted(changed):
            now, was, wanted = (_row_in(held, key) for held in (present, before, file))
            if self._step.is_full_after(present.get(key)):
                yield
            is_written, is_as_wanted = not are_alike(now, was), are_alike(now, wanted)
            if is_written and self._edit.mode is Mode.UNDO:
                note_row(self._merged.set_aside.spared, space, key, now)
                if not is_as_wanted:
                    changes.append(Change(key, present.get(key), wanted is None))
                    continue
            if is_written:
                aside[key] = now
                discarded += not is_as_wanted
            if wanted:
                rows[key] = file[key]
            else:
                rows.pop(key, None)
        if len(rows) > self._schema.capacity(space):
            return False
        merged, self._result.spaces[space] = self._merged, rows
        merged.patched[space] = changed
        merged.large_spaces.add(space)
        merged.discarded += Counter({space.name: discarded})
        if given:
            self._base[space] = given
        if aside:
            merged.set_aside.writes[space] = aside
        if changes:
            merged.rewritten[space] = changes
        return True

    # Merging one space

    def _merge(self, space: Space) -> Steps[None]:
        edit, (present, before) = self._edit, (yield from self._present_and_file(space))
        if withdrawn := self._withdrawn(space):
            self._merged.set_aside.withdrawn[space] = withdrawn
        if present and has_ranks(self._origin, space) and (order := (yield from kept_order(present, before))):
            self._merged.set_aside.ranks[space] = order
        yield from self._uncover_writes(space, present, before)
        writes = yield from written_rows(present, before, self._origin, space)
        writes |= {key: present[key] for key in self._originals.get(space, ())}
        writes |= {key: present.get(key) for key in self._written_while_held.get(space, ())}
        if space not in self._new_spaces:
            yield from self._set_aside(space, writes, {}, {}, {})
            self._merged.cut_off.update(item_spaces(self._origin, space) if writes else ())
            return
        file = yield from self._file_rows(space)
        if edit.mode is Mode.KEEP:
            rows = yield from self._rows_of_what_is_new(space)
            layer = writes | present if self._origin.is_writable(space) else writes
        else:
            rows, layer = dict(file), writes
        if edit.mode in (Mode.MERGE, Mode.UNDO):
            yield from self._keep_insertion_orders(space, rows, present, before, file)
        if self._has_const_rows(space):
            given = yield from rows_in(edit.given.base, self._schema, space)
            self._const_rows[space] = {key: row for key, row in given.items() if self._is_const(space, key)}
            rows |= self._const_rows[space]
        followed = yield from self._follow(space, layer, before, file)
        yield from self._note_what_an_undo_gave(space, followed, present, before, file)
        if edit.mode is not Mode.REPLACE:
            yield from self._put_on_top(space, rows, followed, before, file)
        if edit.mode is Mode.UNDO and (withdrawn or self._undoing.touches(space)):
            written = {key for key, _ in followed.values()}
            yield from self._undoing.bring_back(space, rows, file, written, self._converted)
        yield from self._add_stranded(space, rows, file)
        yield from self._set_aside(space, writes, followed, rows, file)
        successors, is_rekeyed = Successors(), self._follower.is_rekeyed(space)
        if is_rekeyed or rates_table(self._schema, space):
            successors = yield from self._successors(space, present, before, followed, rows)
        if is_rekeyed:
            self._merged.successors[space.name] = successors
        if edit.mode is not Mode.REPLACE and not self._merged.misfits:
            yield from self._rank(space, rows, present, before, file)
            yield from self._lay_out(space, rows, present, successors)

    def _note_what_an_undo_gave(
        self,
        space: Space,
        followed: Mapping[bytes, tuple[bytes, Row | None]],
        present: Rows,
        before: Rows,
        file: Rows,
    ) -> Steps[None]:
        edit, own = self._edit, self._merged.set_aside
        for key in followed if edit.mode in (Mode.KEEP, Mode.UNDO) else ():
            if self._step.is_full_after(None):
                yield
            if edit.mode is Mode.KEEP and key in edit.revived.get(space, ()):
                note_row(own.revived, space, *followed[key])
            spares_it = edit.mode is Mode.UNDO and (
                key in self._originals.get(space, ()) or self._file_has_changed(space, key, before, file)
            )
            if spares_it or self._was_spared(space, key, present.get(key)):
                note_row(own.spared, space, *followed[key])

    def _was_spared(self, space: Space, key: bytes, row: Row | None) -> bool:
        spared = self._edit.spared.get(space, {})
        return key in spared and spared[key] == fingerprint_of(row)

    def _withdrawn(self, space: Space) -> Differences:
        keeps_them = self._edit.mode is Mode.KEEP and space in self._new_spaces
        return {} if keeps_them else self._edit.revived.get(space, {})

    def _present_and_file(self, space: Space) -> Steps[tuple[Rows, Rows]]:
        """Return the latest version's rows, as they are without the withdrawn ones, and those of its file."""
        if space not in self._old_spaces:
            return {}, {}
        present = yield from rows_in(self._contents.spaces, self._origin, space)
        last_file, is_kept = self._edit.last_file_of(space), space in self._edit.last_kept
        before = yield from file_rows(last_file, self._origin, space, needs_room=not is_kept)
        for key in self._withdrawn(space):
            if self._step.is_full_after(None):
                yield
            if key in before:
                present[key] = before[key]
            else:
                present.pop(key, None)
        return present, before

    def _uncover_writes(self, space: Space, present: Rows, before: Rows) -> Steps[None]:
        """A file that has not served makes no write its own. The serving file stands in for it there."""
        for key, (written, beneath) in self._hidden.get(space, {}).items():
            if self._step.is_full_after(None):
                yield
            if not are_alike(present.get(key), before.get(key)):
                continue
            if written and written.order >= FIRST_WRITTEN_ORDER > present[key].order:
                present[key] = replace(present[key], order=written.order)
            if beneath:
                before[key] = beneath
            else:
                before.pop(key, None)

    def _add_stranded(self, space: Space, rows: Rows, file: Rows) -> Steps[None]:
        """Put the serving version's writes on the rows that have none on top. Others get only their rates."""
        returned, is_ranked = [], has_ranks(self._schema, space)
        for key, row in self._stranded.get(space, {}).items():
            if self._step.is_full_after(None):
                yield
            is_written = differs_from_file(rows.get(key), file.get(key), is_ranked=is_ranked)
            if self._edit.mode is Mode.MERGE and not is_written:
                rows.pop(key, None)
                rows.update({key: row} if row else {})
                if row and (added := self._added_since_serving.get(space)):
                    note_filled(self._merged.set_aside.filled.setdefault(space, {}), added, key, row.body)
            elif row and row.rates and key in rows and not rates_table(self._origin, space):
                rows[key] = replace(rows[key], rates=row.rates)
            else:
                continue
            returned.append(key)
        if returned and len(rows) > (capacity := self._schema.capacity(item_spaces(self._schema, space)[0])):
            self._note_misfit(f"the {len(rows)} entries of {space}: it would have room for {capacity}")
        yield from self._undoing.note_returned(space, returned, rows, file)

    def _has_const_rows(self, space: Space) -> bool:
        table = self._schema.tables.get(space.name)
        return space.kind is Kind.ROW and table is not None and bool(table.const_rows)

    def _is_const(self, space: Space, key: bytes) -> bool:
        table = self._schema.tables[space.name]
        return table.is_const(*items.unpack_row_key(key, table))

    def _file_rows(self, space: Space) -> Steps[Rows]:
        file = self._edit.file_of(space)
        has_them = file.schema.is_writable(space) and self._schema.is_writable(space)
        return file_rows(file if has_them else self._edit.given, self._schema, space)

    def _writes_and_file(self, space: Space) -> Steps[tuple[Differences, Rows]]:
        present, before = yield from self._present_and_file(space)
        return (yield from written_rows(present, before, self._origin, space)), before

    def _rows_of_what_is_new(self, space: Space) -> Steps[Rows]:
        """Return the rows that a version which keeps the present entries takes from its own document."""
        rows = yield from rows_in(self._edit.given.base, self._schema, space)
        if not self._is_in_both(space):
            return rows
        cells = rows.items() if is_a_meter(space) else ()
        return {key: row for key, row in cells if items.numbers_in(key)[-1] >= self._origin.capacity(space)}

    def _follow(
        self, space: Space, layer: Mapping[bytes, Row | None], before: Rows, file: Rows
    ) -> Steps[dict[bytes, tuple[bytes, Row | None]]]:
        """Return, by its old key, each row's new key and form. Rows that cannot follow are left out."""
        followed: dict[bytes, tuple[bytes, Row | None]] = {}
        if self._edit.mode is Mode.REPLACE and not file:
            return followed
        taken: dict[bytes, Row | None] = {}
        were_filled, are_filled = self._merged.set_aside.filled.pop(space, {}), Filled()
        parameters = parameters_of(self._schema, space)
        added = parameters - parameters_of(self._origin, space) if layer else set()
        only_held = (
            self._parameters_since_serving(space) - parameters if space in self._edit.spared else set()
        )
        for key, row in layer.items():
            if self._step.is_full_after(row.body if row else None):
                yield
            try:
                original = self._originals.get(space, {}).get(key)
                filled = (
                    original.filled if original else filled_in(were_filled, key, row.body) if row else set()
                )
                if only_held and self._was_spared(space, key, row):
                    filled = filled | only_held
                new_key, new_row = self._converted(self._follower, space, key, row, file, filled, original)
                new_key = self._direct_keys.get(space, {}).get(key, new_key)
                self._note_lost_meaning(space, row)
                if taken.get(new_key) and new_row:
                    raise CannotFollowError("the table's keys cannot tell it from another row")
                if not taken.get(new_key):
                    followed[key], taken[new_key] = (new_key, new_row), new_row
                unwritten = parameters - parameters_of(original.follower.origin, space) if original else added
                if new_row and (names := unwritten | (filled & parameters)):
                    note_filled(are_filled, names, new_key, new_row.body)
            except MeaningLostError as error:
                self._note_lost_meaning(space, row, error)
            except CannotFollowError as error:
                if row and self._must_follow(space, key, before, file):
                    self._note_unfit_row(space, key, row, error)
                    if len(self._merged.misfits) >= MOST_MISFITS_NAMED:
                        break
        if are_filled and self._edit.mode is not Mode.REPLACE:
            self._merged.set_aside.filled[space] = are_filled
        return followed

    def _parameters_since_serving(self, space: Space) -> set[str]:
        """An edit may do without the arguments that only a held undo has given back."""
        if (serving := self._edit.serving) is None or not serving.catalog.schema.can_hold(space):
            return set()
        return parameters_of(self._origin, space) - parameters_of(serving.catalog.schema, space)

    def _converted(
        self,
        follower: Follower,
        space: Space,
        key: bytes,
        row: Row | None,
        file: Rows,
        filled: Container[str] = (),
        original: Original | None = None,
    ) -> tuple[bytes, Row | None]:
        """Convert a write. Of a const entry only the rates were written. Rates go with their meter."""
        new_key = follower.key(space, key, file)
        if row and row.rates and not follower.rates(space, row.rates):
            row = Row(row.order, row.body)
        if const := self._const_rows.get(space, {}).get(new_key):
            return new_key, replace(const, rates=row.rates, cell=row.cell) if row else const
        if row is None:
            if not self._schema.is_writable(space):
                raise CannotFollowError("the table has const entries")
            return new_key, None
        if not follower.origin.is_writable(space):
            if new_key not in file:
                raise CannotFollowError("the program no longer has it")
            return new_key, replace(file[new_key], rates=row.rates, cell=row.cell)
        follower, written = (original.follower, original.body) if original else (follower, row.body)
        body = follower.body(space, new_key, written, filled)
        if items.sources_in(body):
            resolved = self._result.with_calls_of_sources(body)
            if isinstance(resolved, Rejection):
                why = self._merged.lost_meanings.get(items.sources_in(body)[0].space.name)
                raise MeaningLostError(why) if why else CannotFollowError(resolved.message)
            body = resolved
        return new_key, row if body is row.body else replace(row, body=body)

    def _must_follow(self, space: Space, key: bytes, before: Rows, file: Rows) -> bool:
        if not self._origin.is_writable(space) or self._edit.mode in (Mode.REPLACE, Mode.UNDO):
            return False
        if key in self._overruled.get(space, ()):
            return False
        return self._edit.mode is Mode.KEEP or not self._file_has_changed(space, key, before, file)

    def _file_has_changed(self, space: Space, key: bytes, before: Rows, file: Rows) -> bool:
        """Say whether the new file has another row than the last one, for a key of the latest version."""
        try:
            new_key = self._follower.key(space, key, file)
            if not self._schema.is_writable(space) and self._origin.is_writable(space):
                return key in before
            row = (
                self._converted(self._follower, space, key, before.get(key), file)[1]
                if key in before
                else None
            )
        except CannotFollowError:
            return key in before
        return not are_alike(row, file.get(new_key))

    def _keep_insertion_orders(
        self, space: Space, rows: Rows, present: Rows, before: Rows, file: Rows
    ) -> Steps[None]:
        """An inserted row that both files give alike keeps its order, as in a space that stays as it is."""
        for key, given in before.items():
            if self._step.is_full_after(None):
                yield
            row = present.get(key)
            if row is None or row.order < FIRST_WRITTEN_ORDER or not are_alike(row, given):
                continue
            if not self._file_has_changed(space, key, before, file):
                new_key = self._follower.key(space, key, file)
                rows[new_key] = replace(rows[new_key], order=row.order)

    def _put_on_top(
        self,
        space: Space,
        rows: Rows,
        followed: Mapping[bytes, tuple[bytes, Row | None]],
        before: Rows,
        file: Rows,
    ) -> Steps[None]:
        mode, added = self._edit.mode, []
        for key, (new_key, row) in followed.items():
            if self._step.is_full_after(None):
                yield
            is_in_a_file = key in before or new_key in file
            if mode is Mode.MERGE and is_in_a_file and self._file_has_changed(space, key, before, file):
                continue
            if key in self._overruled.get(space, ()):
                continue
            if row is None:
                rows.pop(new_key, None)
                continue
            if new_key not in rows:
                added.append(new_key)
            rows[new_key] = row
        capacity = self._schema.capacity(item_spaces(self._schema, space)[0])
        if len(rows) > capacity and added and mode is not Mode.UNDO:
            self._note_misfit(f"the {len(rows)} entries of {space}: it would have room for {capacity}")
        elif len(rows) > capacity:  # The rows that were written last go.
            for key in sorted(added, key=lambda key: rows[key].order)[capacity - len(rows) :]:
                del rows[key]

    def _set_aside(
        self,
        space: Space,
        writes: Differences,
        followed: Mapping[bytes, tuple[bytes, Row | None]],
        rows: Rows,
        file: Rows,
    ) -> Steps[None]:
        """Keep for an undo each write that is discarded or trimmed, or that the new file makes too."""
        aside, trimmed, discarded = Differences(), dict[bytes, bool](), 0
        trimming = Trimming(self._origin, self._schema, space) if followed else None
        filled = self._edit.filled.get(space, {})
        is_ranked = space in self._new_spaces and has_ranks(self._schema, space)
        for key, written in writes.items():
            if self._step.is_full_after(None):
                yield
            if key in followed:
                new_key, row = followed[key]
                is_whole = written is None or row is None or written.rates == row.rates
                const = self._const_rows.get(space, {}).get(new_key)
                is_whole &= const is None or (written is not None and written.body == const.body)
                kept = rows.get(new_key)
                if row and kept and not row.rates and kept is not file.get(new_key):
                    kept = replace(kept, rates=None)  # Any that it has have just come back.
                is_there = are_alike(row, kept)
                stays = is_whole and is_there
                differs = differs_from_file(rows.get(new_key), file.get(new_key), is_ranked=is_ranked)
                if (
                    is_there
                    and written
                    and trimming
                    and trimming.trims(written, filled_in(filled, key, written.body))
                ):
                    trimmed[key] = differs
                elif stays and differs:
                    continue
            else:
                stays = written is None and not self._has_again(space, key, rows)
            aside[key] = written
            discarded += not stays
        if aside:
            self._merged.set_aside.writes[space] = aside
        if aside and filled:
            self._merged.set_aside.were_filled[space] = filled
        if trimmed:
            self._merged.set_aside.trimmed[space] = trimmed
        if discarded:
            self._merged.discarded[space.name] += discarded

    def _has_again(self, space: Space, key: bytes, rows: Rows) -> bool:
        """Say whether the new version has a row whose deletion could not follow. Its keys may be renamed."""
        with contextlib.suppress(CannotFollowError):
            return self._follower.key(space, key, rows) in rows
        old, new = (each.tables.get(space.name) for each in (self._origin, self._schema))
        return bool(old and new and old.keys != new.keys and key in rows)

    def _successors(
        self,
        space: Space,
        present: Rows,
        before: Rows,
        followed: Mapping[bytes, tuple[bytes, Row | None]],
        rows: Rows,
    ) -> Steps[Successors]:
        """A key that two rows would get goes to a write that stays, a file's row, or an unchanged key."""
        successors: Successors = dict.fromkeys(present)
        claims: dict[bytes, tuple[tuple[bool, ...], bytes]] = {}
        for key in present:
            if self._step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                new_key, written = followed.get(key, (key, None))
                stays = written is not None and rows.get(new_key) is written
                new_key = new_key if stays else self._follower.key(space, key, rows)
                claim = (stays, key in before, new_key == key), key
                if new_key in rows and claim >= (rival := claims.get(new_key, claim)):
                    successors[rival[1]] = None
                    claims[new_key], successors[key] = claim, new_key
        return successors

    def _lay_out(self, space: Space, rows: Rows, present: Rows, successors: Successors) -> Steps[None]:
        """Turn a space's new rows into a base, and the changes that a new log begins with."""
        # A row keeps its buckets' cell, whether its rates come from the file or a write.
        if rates_table(self._schema, space):
            cells = {new_key: present[key].cell for key, new_key in successors.items()}
            for key, row in rows.items():
                if self._step.is_full_after(None):
                    yield
                if row.rates:
                    rows[key] = replace(row, cell=cells.get(key))
        if self._stays_as_it_is(space) and self._schema.is_writable(space) and rows == present:
            self._keep_as_it_is(space)
            return
        given, own = self._edit.given.base, item_spaces(self._schema, space)
        for each, held in (yield from items_for(rows, self._schema, space, given.get(space, {}))).items():
            self._result.spaces[each] = dict(held)
            self._merged.cut_off.add(each)
            if each in given:
                self._base[each] = given[each]
            base = given.get(own[0] if each in SESSION_SPACES else each, {})
            if changes := (yield from self._changes(base, held)):
                self._merged.rewritten[each] = changes

    def _rank(self, space: Space, rows: Rows, present: Rows, before: Rows, file: Rows) -> Steps[None]:
        """Put the new rows in order. If that may not be their file's, note that the order before them was."""
        if self._edit.mode is not Mode.KEEP:
            yield from self._put_in_order(rows, (yield from self._ranks(space, rows, present, before, file)))
        if has_ranks(self._schema, space) and (
            space in self._edit.kept or (yield from kept_order(rows, file))
        ):
            self._merged.set_aside.ranks.setdefault(space, [])

    def _ranks(self, space: Space, rows: Rows, present: Rows, before: Rows, file: Rows) -> Steps[Rows]:
        """Return the rows that define the order: the present rows, unless the file reorders or adds rows."""
        if self._edit.mode is Mode.UNDO:
            keys = yield from self._undoing.restored_order(space, file)
            return {key: Row(order, b"") for order, key in enumerate(keys)} or file
        if not has_ranks(self._schema, space) or space not in self._old_spaces:
            return file
        now, earlier = Rows(), Rows()
        for old, new in ((present, now), (before, earlier)):
            for key, row in old.items():
                if self._step.is_full_after(None):
                    yield
                with contextlib.suppress(CannotFollowError):
                    if row.order < FIRST_WRITTEN_ORDER:
                        new[self._follower.key(space, key, file)] = row
        adds_none = all(key in now for key, row in rows.items() if row.order < FIRST_WRITTEN_ORDER)
        return now if adds_none and list(earlier) == list(file) else file

    def _put_in_order(self, rows: Rows, ranks: Rows) -> Steps[None]:
        """Order the rows: first as in `ranks`, then other rows from files, then inserted rows."""
        strays = []
        for key, row in rows.items():
            if self._step.is_full_after(None):
                yield
            if row.order < FIRST_WRITTEN_ORDER and key not in ranks:
                strays.append(key)
            elif row.order < FIRST_WRITTEN_ORDER and row is not ranks[key]:
                rows[key] = replace(row, order=ranks[key].order)
        first = 1 + max((row.order for row in ranks.values()), default=-1) if strays else 0
        for order, key in enumerate(sorted(strays, key=lambda key: rows[key].order), first):
            rows[key] = replace(rows[key], order=order)

    def _changes(self, base: Items, held: Items) -> Steps[list[Change]]:
        changes = [Change(key, None) for key in base.keys() - held.keys()]
        for key, value in held.items():
            if self._step.is_full_after(value):
                yield
            if base.get(key) != value:
                changes.append(Change(key, value, key not in base))
        return changes

    def _note_lost_meaning(
        self, space: Space, row: Row | None, error: MeaningLostError | None = None
    ) -> None:
        """With no `error` the row itself has followed, though perhaps without its rates."""
        if row and (why := error or (row.rates and self._follower.why_rates_are_lost(space))):
            self._merged.lost_meanings.setdefault(space.name, str(why))

    def _note_unfit_row(self, space: Space, key: bytes, row: Row, why: CannotFollowError) -> None:
        entity = items.unpack(item_spaces(self._origin, space)[0], key, row.body, self._origin.tables)
        self._note_misfit(f"{describe(entity, self._origin)}: {why}")

    def _note_misfit(self, misfit: str) -> None:
        if len(self._merged.misfits) < MOST_MISFITS_NAMED:
            self._merged.misfits.append(misfit)


class _MergeOfStranded(_Merge):
    """Merges the serving version's stranded writes into the result of the `main` merge."""

    def __init__(self, serving: Serving, edit: Edit, main: _Merge) -> None:
        direct = Edit(edit.mode, edit.given, edit.file, serving.file)
        super().__init__(serving.catalog, serving.contents, direct)
        merged = main._merged
        merged.stranded = own = SetAside(self._origin, {}, filled=merged.set_aside.filled)
        self._main, self._base, self._result = main, main._base, main._result
        self._merged = dataclasses.replace(
            merged, set_aside=own, successors={}, kept_spaces=merged.kept_stranded_spaces
        )

    def merge(self, space: Space) -> Steps[bool]:
        """Merge a space that the latest version lacks. Return False if it has nothing to hand on."""
        writes, _ = yield from self._writes_and_file(space)
        self._note_what_is_inherited(space)
        hands_on = bool(writes) or space in self._merged.kept_spaces
        if writes and space not in self._new_spaces:
            self._merged.set_aside.writes[space] = writes
        elif hands_on:
            yield from self._merge(space)
            if space in self._merged.set_aside.ranks:
                self._main._merged.set_aside.ranks[space] = []
            file = yield from self._file_rows(space)
            undoing = self._main._undoing
            keys = yield from undoing.followed_keys(space, self._origin, writes, file)
            rows = yield from rows_in(self._result.spaces, self._schema, space)
            yield from undoing.note_returned(space, keys.values(), rows, file)
        return hands_on

    def rows_beneath_writes(self, space: Space) -> Steps[_Hidden]:
        """Return, for the latest version, what the serving file has under each write that is in both."""
        writes, file = yield from self._writes_and_file(space)
        latest, beneath = self._main._origin, _Hidden()
        to_latest = Follower(self._origin, latest)
        present = (yield from self._main._present_and_file(space))[0] if writes else {}
        for key, written in writes.items() if latest.is_writable(space) else ():
            if self._step.is_full_after(written.body if written else None):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = to_latest.key(space, key, present)
                on_top, below = (
                    row and replace(row, body=to_latest.body(space, own_key, row.body))
                    for row in (written, file.get(key))
                )
                if are_alike(on_top, present.get(own_key)):
                    beneath[own_key] = on_top, below
        return beneath

    def staying_writes(self, space: Space) -> Steps[Differences]:
        """Return, by their new keys, the writes to a space of the latest version that would stay."""
        kept = Differences()
        writes, before = yield from self._writes_and_file(space)
        if space not in self._new_spaces:
            self._merged.set_aside.writes[space] = writes
            return kept
        old, new = (parameters_of(each, space) if writes else set() for each in (self._origin, self._schema))
        self._main._added_since_serving[space] = new - old
        has_rates = [bool(rates_table(s, space)) for s in (self._origin, self._main._origin, self._schema)]
        if has_rates == [True, False, False]:
            self._merged.set_aside.writes[space] = writes
        file = (yield from self._file_rows(space)) if writes else {}
        to_latest, present = Follower(self._origin, self._main._origin), self._main._contents.spaces[space]
        direct_keys, unfit = self._main._direct_keys.setdefault(space, {}), []
        yield from self._find_overruled(space, writes, before, file)
        for key, row in writes.items():
            if self._step.is_full_after(row.body if row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                direct_keys[to_latest.key(space, key, present)] = self._follower.key(space, key, file)
            if self._edit.mode is Mode.KEEP or not self._file_has_changed(space, key, before, file):
                try:
                    new_key, new_row = self._converted(self._follower, space, key, row, file)
                    if not (self._has_const_rows(space) and self._is_const(space, new_key)):
                        kept[new_key] = new_row
                    elif new_row and new_key in file:
                        kept[new_key] = replace(file[new_key], rates=new_row.rates)
                    self._note_lost_meaning(space, row)
                except MeaningLostError as error:
                    self._note_lost_meaning(space, row, error)
                except CannotFollowError as error:
                    unfit += [(key, row, error)] if row else []
        if unfit and self._edit.mode is Mode.MERGE and self._origin.is_writable(space):
            yield from self._refuse_discarded(space, unfit)
        return kept

    def _find_overruled(self, space: Space, writes: Differences, before: Rows, file: Rows) -> Steps[None]:
        """Judge by the serving file the writes that nobody has made over a held one.

        A held version that has kept the serving file may have no place for the row beneath a write.
        """
        main, kept = self._main, self._main._edit.last_kept.get(space)
        has_this_file = kept is not None and kept.base.get(space) == self._edit.last_file.base.get(space)
        if self._edit.mode is not Mode.MERGE or not (has_this_file or space in main._edit.spared):
            return
        to_latest, (present, _) = (
            Follower(self._origin, main._origin),
            (yield from main._present_and_file(space)),
        )
        for key in writes:
            if self._step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = to_latest.key(space, key, present)
                is_carried = has_this_file or main._was_spared(space, own_key, present.get(own_key))
                if is_carried and self._file_has_changed(space, key, before, file):
                    main._overruled.setdefault(space, set()).add(own_key)

    def _refuse_discarded(
        self, space: Space, unfit: list[tuple[bytes, Row, CannotFollowError]]
    ) -> Steps[None]:
        """The main merge judges the writes that the latest version has. The others must be able to follow."""
        main, to_latest = self._main, Follower(self._origin, self._main._origin)
        judged = (yield from main._writes_and_file(space))[0].keys() | main._hidden[space].keys()
        for key, row, error in unfit:
            if self._step.is_full_after(row.body):
                yield
            with contextlib.suppress(CannotFollowError):
                if to_latest.key(space, key, judged) in judged:
                    continue
            self._note_unfit_row(space, key, row, error)

    def _stays_as_it_is(self, space: Space) -> bool:
        """The new version goes on with the latest version's log, which has none of these writes."""
        return False


def _row_in(held: Items, key: bytes) -> Row | None:
    return Row(items.order_in(held[key]), items.body_in(held[key])) if key in held else None
