"""Keeps account of the rates and arguments that rows do without in a version that has no place for them.

**What an undo leaves out of a row, that undo sets aside**, whether the row stayed or has just come back. What
a held version has and nobody wrote belongs to that version alone: no undo to another version finds it.
"""

import contextlib
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.contents import Contents
from tasuki.entries.edits import EntriesEdit, SetAside
from tasuki.entries.filling import note_filled, parameter_name
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.merging.reviving import fingerprint_of
from tasuki.entries.rows import ITEMS_IN_A_STEP, SESSIONS, Row, Steps, rates_table, spaces_of
from tasuki.entries.schema import Schema
from tasuki.entries.written_arguments import Arguments, arguments_in, notes_of, read_note
from tasuki.p4.key_conversion import CannotFollowError

_Key = tuple[Space, bytes]


class Trimming:
    """What the rows of a space that both versions have would lose on their way from `origin` to `schema`."""

    def __init__(self, origin: Schema, schema: Schema, space: Space) -> None:
        self._takes_rates = bool(rates_table(origin, space) and not rates_table(schema, space))
        self._takes_rates |= bool(Follower(origin, schema).why_rates_are_lost(space))
        old, new = ({} if space == SESSIONS else each.actions_of(space) for each in (origin, schema))
        self._lost_parameters = {
            action: {parameter_name(action, name) for name in lost}
            for action in old.keys() & new.keys()
            if (lost := {each.name for each in old[action]} - {each.name for each in new[action]})
        }

    def __bool__(self) -> bool:
        return self._takes_rates or bool(self._lost_parameters)

    def trims(self, row: Row, filled: Container[str] = ()) -> bool:
        """To do without a `filled` argument, which nobody wrote, is no loss."""
        if row.rates and self._takes_rates:
            return True
        calls = items.unpack_calls(items.decode_body(row.body).calls) if self._lost_parameters else ()
        return any(
            name not in filled for call in calls for name in self._lost_parameters.get(call.action, ())
        )


class LeftOut:
    """Sets aside the rows of one space that come back into `schema` without their rates or some arguments."""

    def __init__(self, own: SetAside, schema: Schema, space: Space) -> None:
        self._own, self._schema, self._space = own, schema, space
        self._by_origin: dict[int, tuple[Trimming, SetAside]] = {}

    def note(self, origin: Schema, key: bytes, row: Row, filled: set[str]) -> None:
        space = self._space
        if id(origin) not in self._by_origin:
            self._by_origin[id(origin)] = Trimming(origin, self._schema, space), SetAside(origin, {})
        trimming, part = self._by_origin[id(origin)]
        if not (trimming and trimming.trims(row, filled)):
            return
        if not part.writes:
            self._own.of_returned.append(part)
        part.writes.setdefault(space, {})[key] = row
        part.trimmed.setdefault(space, {})[key] = True
        if filled:
            note_filled(part.were_filled.setdefault(space, {}), filled, key, row.body)


def undone_parts(edit: EntriesEdit, origin: Schema) -> Steps[list[SetAside]]:
    """Return each part of what an edit's `undone` have set aside that counts for it, the latest first.

    A row that was withdrawn again has never come back, so nothing was left out of it.
    """
    parts, schema, withdrawn = list[SetAside](), edit.given.schema, set[_Key]()
    has_returned_rows = any(each.of_returned for each in edit.undone)
    if has_returned_rows:
        withdrawn.update((yield from _followed(origin, edit.revived, schema)).values())
    for each in edit.undone:
        for part in each.of_returned:
            keys = (yield from _followed(part.schema, part.writes, schema)) if withdrawn else {}
            yield
            gone = {key for key, new_key in keys.items() if new_key in withdrawn}
            parts.append(_split(part, gone)[1] if gone else part)
        has_passed_it_over = bool(edit.ranked_by) and each is edit.undone[-1]
        if has_passed_it_over:  # The restored version has the arguments that it had, whoever gave them.
            parts += (replace(part, is_doubted=False) for part in each.parts)
        else:
            parts += (part for part in each.parts if not part.is_unwritten)
        if withdrawn and (returned := each.returned):
            withdrawn -= set((yield from _followed(returned.schema, returned.keys, schema)).values())
        if has_returned_rows:
            withdrawn.update((yield from _followed(each.schema, each.withdrawn, schema)).values())
    return parts


def by_author(
    saved: SetAside, edit: EntriesEdit, serving: Schema, contents: Contents
) -> Steps[list[SetAside]]:
    """Divide a held version's rows into the written ones, and those that a file or an undo has completed.

    Each argument that was written has a note in the `contents` of the version that serves, which also has all
    written rates. A row that is older than the notes may be either, unless it is as a held undo gave it.
    """
    follower, step = Follower(saved.schema, serving), items.WorkSlice(ITEMS_IN_A_STEP)
    unwritten, doubted = set[_Key](), set[_Key]()
    for space, rows in saved.writes.items():
        given, notes = set[bytes](), contents.spaces.get(notes_of(space), {})
        for each in edit.held:
            given.update(each.completed.get(space, {}).values(), each.revived.get(space, {}).values())
        for key, row in rows.items() if serving.can_hold(space) else ():
            if step.is_full_after(row.body if row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                note = notes.get(follower.key(space, key, notes))
                if row and not (note and _is_as_noted(saved.schema, space, row, read_note(note))):
                    (unwritten if edit.has_notes or fingerprint_of(row) in given else doubted).add(
                        (space, key)
                    )
    if not (unwritten or doubted):
        return [saved]
    of_no_writer, rest = _split(saved, unwritten)
    of_either, written = _split(rest, doubted)
    return [written, replace(of_either, is_doubted=True), replace(of_no_writer, is_unwritten=True)]


def _is_as_noted(schema: Schema, space: Space, row: Row, written: Arguments) -> bool:
    own = arguments_in(schema, space, items.value_of(0, row.body), written)
    return all(own[name] == written[name] for name in own)


def _split(whole: SetAside, keys: Container[_Key]) -> tuple[SetAside, SetAside]:
    """Return the part with these keys, and the rest."""
    chosen, rest = replace(whole, writes={}), replace(whole, writes={})
    for space, rows in whole.writes.items():
        for key, row in rows.items():
            (chosen if (space, key) in keys else rest).writes.setdefault(space, {})[key] = row
    return chosen, rest


def _followed(
    origin: Schema, keys: Mapping[Space, Iterable[bytes]], schema: Schema
) -> Steps[dict[_Key, _Key]]:
    follower, step, followed = Follower(origin, schema), items.WorkSlice(ITEMS_IN_A_STEP), {}
    for space in keys.keys() & set(spaces_of(schema)):
        for key in keys[space]:
            if step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                followed[space, key] = space, follower.key(space, key)
    return followed
