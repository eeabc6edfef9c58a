"""What updates do to a deployment's entries, and which are rejected."""

import json
from dataclasses import replace

import pytest

from tasuki.entries import (
    Catalog,
    Code,
    Contents,
    ContentsView,
    DefaultAction,
    ItemKind,
    ProfileMember,
    Rejection,
    Schema,
    SelectorGroup,
    Space,
    TableEntry,
    Transaction,
    Update,
    Verb,
    read_write,
)
from tasuki.errors import InputError
from tasuki.p4 import ActionProfile, Call, KeySignature, Masked, Parameter, TableSignature
from tests.support.merging import misfits

ACTIONS = {"forward": (Parameter("port", 9),), "drop": ()}
ROUTES = TableSignature("routes", (KeySignature("to", "lpm", 128),), ACTIONS, 2, False, False, False, False)
PATHS = TableSignature("paths", (KeySignature("id", "exact", 8),), ACTIONS, 8, False, True, False, True)
SCHEMA = Schema({"routes": ROUTES, "paths": PATHS}, {"ecmp": ActionProfile("ecmp", ("paths",), 4, True)})
TOP_BYTE = 0xFF << 120


def forward(port):
    return Call("forward", (port,))


def route(prefix, port=1):
    return TableEntry("routes", (Masked(prefix << 120, TOP_BYTE),), calls=(forward(port),))


class Switch:
    def __init__(self):
        self.transaction = Transaction(Contents())
        self.view = ContentsView(SCHEMA, self.transaction.contents)

    def write(self, verb, entity):
        checked = SCHEMA.check(Update(verb, entity))
        rejection = checked if isinstance(checked, Rejection) else self.transaction.apply(checked, SCHEMA, 1)
        while self.transaction.stale and not rejection:
            rejection = self.transaction.refresh_next()
        return rejection and rejection.code


@pytest.fixture
def switch():
    return Switch()


def test_a_row_is_inserted_once_and_must_exist_to_be_changed(switch):
    assert switch.write(Verb.MODIFY, route(1)) is Code.NOT_FOUND
    assert switch.write(Verb.DELETE, route(1)) is Code.NOT_FOUND
    assert switch.write(Verb.INSERT, route(1)) is None
    assert switch.write(Verb.INSERT, route(1, port=2)) is Code.ALREADY_EXISTS
    assert list(switch.view.all_in(Space(ItemKind.ROW, "routes"))) == [route(1)]


def test_a_full_table_takes_a_modify_and_no_insert(switch):
    switch.write(Verb.INSERT, route(1))
    switch.write(Verb.INSERT, route(2))
    assert switch.write(Verb.INSERT, route(3)) is Code.RESOURCE_EXHAUSTED
    assert switch.write(Verb.MODIFY, route(2, port=7)) is None
    assert switch.view.find(route(2)) == route(2, port=7)


@pytest.mark.parametrize(
    ("entity", "code"),
    [
        (replace(route(1), table="nowhere"), Code.NOT_FOUND),
        (replace(route(1), priority=3), Code.INVALID_ARGUMENT),
        (replace(route(1), match=(Masked(1, 5),)), Code.INVALID_ARGUMENT),
        (replace(route(1), calls=()), Code.INVALID_ARGUMENT),
        (route(1, port=512), Code.OUT_OF_RANGE),
        (DefaultAction("paths", forward(1)), Code.PERMISSION_DENIED),
    ],
)
def test_an_unsound_update_gets_the_specifications_code(switch, entity, code):
    assert switch.write(Verb.MODIFY, entity) is code


def test_rows_follow_their_group_and_groups_their_members(switch):
    path = TableEntry("paths", (Masked(1, 255),), group=9)
    assert switch.write(Verb.INSERT, path) is Code.NOT_FOUND
    for entity in (ProfileMember("ecmp", 1, forward(1)), ProfileMember("ecmp", 2, forward(2))):
        switch.write(Verb.INSERT, entity)
    switch.write(Verb.INSERT, SelectorGroup("ecmp", 9, ((1, 2), (2, 1))))
    switch.write(Verb.INSERT, path)
    switch.write(Verb.MODIFY, ProfileMember("ecmp", 1, forward(5)))
    assert switch.view.find(path).calls == (forward(5), forward(5), forward(2))
    assert switch.write(Verb.DELETE, ProfileMember("ecmp", 2)) is Code.FAILED_PRECONDITION
    assert switch.write(Verb.DELETE, SelectorGroup("ecmp", 9)) is Code.FAILED_PRECONDITION
    list(switch.transaction.roll_back())
    assert switch.transaction.contents.size_bytes == 0


def test_the_entries_that_a_new_program_cannot_keep_are_named(switch):
    switch.write(Verb.INSERT, route(1, port=300))
    switch.write(Verb.INSERT, route(2, port=3))
    narrower = Schema({"routes": replace(ROUTES, actions={"forward": (Parameter("port", 8),)})})
    (found,) = misfits(switch.transaction.contents, SCHEMA, narrower)
    assert f"[{1 << 120},8]" in found
    assert "300 does not fit in 8 bits" in found


def test_an_edit_cannot_make_the_entries_larger_than_writes_could(switch, monkeypatch):
    switch.write(Verb.INSERT, route(1, port=3))
    monkeypatch.setattr(
        "tasuki.entries.merging.all_spaces.MOST_BYTES", switch.transaction.contents.size_bytes
    )
    parameters = Parameter("port", 9), Parameter("key", 128)
    wider = Schema({"routes": replace(ROUTES, actions={"forward": parameters})})
    wider = wider.with_added_params({"forward": {"key": 1 << 127}})
    assert "entries may take" in misfits(switch.transaction.contents, SCHEMA, wider)[0]


def test_a_larger_table_with_another_action_is_known_to_fit_without_a_look_at_its_rows():
    larger = Schema({"routes": replace(ROUTES, max_size=9, actions=ACTIONS | {"mirror": ()})})
    assert larger.allows_all_of(SCHEMA, Space(ItemKind.ROW, "routes"))
    assert not SCHEMA.allows_all_of(larger, Space(ItemKind.ROW, "routes"))


def test_a_document_names_its_first_bad_row():
    good = {"table": "routes", "match": {"to": ["2001:db8::", 32]}, "action_name": "drop"}
    with pytest.raises(InputError, match=r"insert 1: there is no action 'dorp'; did you mean 'drop'\?"):
        read_write(json.dumps({"insert": [good, good | {"action_name": "dorp"}]}).encode(), SCHEMA)


def test_a_catalog_survives_the_store():
    catalog = Catalog(SCHEMA, {Space(ItemKind.ROW, "routes"): {b"key": b"value"}})
    assert Catalog.decode(catalog.encode()) == catalog


def test_rows_of_one_priority_are_listed_in_the_order_in_which_they_win():
    rules = TableSignature("rules", (KeySignature("a", "ternary", 8),), ACTIONS, 8, True, False, False, False)
    schema, transaction = Schema({"rules": rules}), Transaction(Contents())
    winner, loser = (TableEntry("rules", (Masked(0, mask),), 1, (forward(1),)) for mask in (1, 2))
    for row, order in ((loser, 2), (winner, 1)):  # as a compacted log may have them
        transaction.apply(schema.check(Update(Verb.INSERT, row)), schema, order)
    assert list(ContentsView(schema, transaction.contents).all_in(Space(ItemKind.ROW, "rules"))) == [
        winner,
        loser,
    ]
