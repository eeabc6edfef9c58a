"""0.6.0 did not note which arguments were written to a held version. No undo guesses that."""

import pytest
from tasuki.entries.written_arguments import note_of, notes_of

from tasuki.entries import Catalog, Contents, Schema, items
from tasuki.entries.edits import EntriesEdit, Merged, Mode, SetAside
from tasuki.entries.rows import Row
from tasuki.p4 import Call, Masked
from tests.entries.test_following import SPACE, schema
from tests.support.merging import merged

SERVING, WIDER = schema("a exact 8", port=8), schema("a exact 8", port=8, spare=8)
KEY = items.row_key([Masked(1, 0xFF)], 0)


def body(*arguments: int) -> bytes:
    return items.encode_body(items.Body((), items.pack_calls([Call("go", arguments)])))


def undo_to(restored: Schema, *, is_noted: bool = False, **how) -> Merged:
    notes = {notes_of(SPACE): {KEY: note_of({"go spare": [9]})}} if is_noted else {}
    contents = Contents({SPACE: {KEY: items.value_of(0, body(1))}, **notes})
    serving, given = Catalog(SERVING, {}), Catalog(restored, {})
    return merged(serving, contents, EntriesEdit(Mode.UNDO, given, given, serving, **how))


def held_by_0_6_0() -> dict:
    return {"saved": [SetAside(WIDER, {SPACE: {KEY: Row(0, body(1, 9))}})], "has_notes": False}


def test_an_undo_that_would_put_such_an_argument_live_is_refused():
    (misfit,) = undo_to(WIDER, **held_by_0_6_0()).misfits
    assert "whether a write or a file gave its arguments" in misfit


def test_writing_the_row_again_settles_it():
    result = undo_to(WIDER, is_noted=True, **held_by_0_6_0())
    assert (result.misfits, items.body_in(result.result.get(SPACE, KEY))) == ([], body(1, 9))


@pytest.mark.parametrize("is_the_held_version", [False, True])
def test_after_an_undo_that_does_without_it_only_the_held_version_gets_it_back(is_the_held_version):
    first = undo_to(SERVING, **held_by_0_6_0())
    assert not first.misfits
    second = undo_to(WIDER, undone=[first.set_aside], ranked_by=[first.set_aside] * is_the_held_version)
    assert bool(second.misfits) != is_the_held_version
    assert second.misfits or items.body_in(second.result.get(SPACE, KEY)) == body(1, 9)
