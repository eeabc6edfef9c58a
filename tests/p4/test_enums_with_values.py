"""p4c's JSON does not list an enum with values. Its edits are still followed, or else are in doubt."""

import pytest

from tasuki.p4.types.description import key_holder
from tasuki.p4.types.recoding import Recoding, recoding_between
from tasuki.p4.types.source import with_declared_types
from tasuki.p4runtime.declared_types import types_of
from tests.support.programs import valued

ANY_IS_BARE = [(True, True), (True, False), (False, True)]


def recoding(old: str, new: str, are_bare=(True, True), table: str = "In.t") -> Recoding | None:
    programs = (valued.program(each, is_bare=bare) for each, bare in zip((old, new), are_bare, strict=True))
    before, after = (types_of(each, None) for each in programs)
    found = recoding_between(before, after, (key_holder(table, "k"),) * 2, (8, 8))
    assert found is None or before.outline() != after.outline()
    return found


@pytest.mark.parametrize("are_bare", ANY_IS_BARE)
@pytest.mark.parametrize(
    ("old", "new", "number"),
    [
        ("first", "swapped", 1),
        ("first", "inserted", 2),
        ("signed", "signed_swapped", 255),
    ],
)
def test_a_renumbering_in_bare_json_asks_for_the_source(old, new, number, are_bare):
    assert "apply the present program from its .p4 source" in recoding(old, new, are_bare).why_lost(number)


@pytest.mark.parametrize(("old", "new"), [("first", "names_swapped"), ("choice", "choice_swapped")])
def test_exchanged_names_and_members_within_an_expression_are_in_doubt_in_bare_json(old, new):
    assert recoding(old, new)


@pytest.mark.parametrize("are_bare", [*ANY_IS_BARE, (False, False)])
@pytest.mark.parametrize("edit", ["first", "appended", "reordered", "use_removed", "other_constant"])
def test_an_edit_that_renumbers_nothing_changes_no_meaning(edit, are_bare):
    assert [recoding("first", edit, are_bare, table) for table in ("In.t", "In.u")] == [None, None]


@pytest.mark.parametrize(
    ("old", "new"), [("first", "swapped"), ("first", "names_swapped"), ("choice", "choice_swapped")]
)
def test_the_source_shows_where_each_member_goes(old, new):
    assert recoding(old, new, (False, False)).moved == ((1, 2, "A"), (2, 1, "B"))


@pytest.mark.parametrize(
    ("key", "kind"),
    [
        ("(n == 8w1 ? E.A : E.B)", "E"),
        ("(n[3:0] == 4w1 ? (n > 8w2 ? E.A : e) : e)", "E"),
        ("(e == E.A ? n : 8w0)", "bit"),
        ("n", "bit"),
    ],
)
def test_a_key_that_chooses_between_two_values_has_their_type(key, kind):
    printed = f"""enum bit<8> E {{
        A = 8w1,
        B = 8w2
    }}
    control In(inout E e, inout bit<8> n) {{
        @name("In.t") table t_0 {{
            key = {{
                {key}: exact @name("k");
            }}"""
    assert f'"{key_holder("In.t", "k")}":"{kind}"'.encode() in with_declared_types(b"{}", printed)


def test_a_p4info_that_only_one_version_has_settles_nothing():
    p4info = """type_info { serializable_enums { key: "E" value {
        underlying_type { bitwidth: 8 }
        members { name: "A" value: "\\001" } members { name: "B" value: "\\002" }
    } } }"""
    listed = types_of(valued.program("first", is_bare=True), p4info)
    bare = types_of(valued.program("swapped", is_bare=True), None)
    for pair in ((listed, bare), (bare, listed)):
        assert recoding_between(*pair, (key_holder("In.t", "k"),) * 2, (8, 8)).for_doubt


def test_a_p4info_without_the_negative_values_settles_nothing():
    p4info = """type_info { serializable_enums { key: "E" value {
        underlying_type { bitwidth: 8 } members { name: "A" } members { name: "B" }
    } } }"""
    pair = (types_of(valued.program(each, is_bare=True), p4info) for each in ("signed", "signed_swapped"))
    assert recoding_between(*pair, (key_holder("In.t", "k"),) * 2, (8, 8)).for_doubt
