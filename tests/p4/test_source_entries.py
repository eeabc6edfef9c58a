"""A program's own `entries` mean what its source says, although p4c's JSON says less."""

import json

import pytest

from tasuki import p4
from tasuki.control.compiling.meanings import moved_members
from tasuki.p4.bmv2.annotations import with_entries_as_in
from tasuki.p4c import compile_p4, has_p4c
from tests.support.p4runtime import document

SOURCE = """
#include <core.p4>
#include <v1model.p4>
typedef int<8> offset_t;
header h_t { int<8> a; }
struct hs { h_t h; }
struct ms {}
register<int<8>>(1) outer;
parser P(packet_in p, out hs h, inout ms m, inout standard_metadata_t s) {
    state start { p.extract(h.h); transition accept; }
}
control None(inout hs h, inout ms m) { apply {} }
control In(inout hs h, inout ms m, inout standard_metadata_t s) {
    register<offset_t>(1) offset;
    register<bit<8>>(1) plain;
    action hit(int<8> v) { offset.write(0, v); plain.write(0, (bit<8>) v); outer.write(0, v); }
    table t { key = { h.h.a: range; } actions = { hit; } const entries = { LOW .. HIGH: hit(1); } }
    apply { t.apply(); }
}
control Out(inout hs h, inout ms m, inout standard_metadata_t s) { apply {} }
control D(packet_out p, in hs h) { apply { p.emit(h.h); } }
V1Switch(P(), None(), In(), Out(), None(), D()) main;
"""

needs_p4c = pytest.mark.skipif(not has_p4c(), reason="p4c-bm2-ss is not on PATH")


@needs_p4c
@pytest.mark.parametrize(("low", "high"), [(-5, -2), (-5, 5), (-128, 0), (3, 9)])
def test_negative_entries_match_their_range_and_leave_registers_their_signs(tmp_path, low, high):
    (tmp_path / "signed.p4").write_text(SOURCE.replace("LOW", str(low)).replace("HIGH", str(high)))
    compiled = compile_p4(tmp_path / "signed.p4")
    rows = p4.load_program(compiled).tables()["In.t"].const_entries
    matched = [n for n in range(-128, 128) if any(row.match[0].matches(n % 256) for row in rows)]
    assert matched == list(range(low, high + 1))
    signs = p4.load_externs(json.dumps(compiled).encode()).register_signs
    assert signs == {"In.offset": True, "In.plain": False, "outer": True}


def with_moods(
    tmp_path, *members: str, key: str = "m.mood", parsing: str = "", using: str = ""
) -> list[bytes]:
    """Return a document for each list of members of an enum that a register holds."""
    keyed = f"""register<mood_t>(1) moods;
    table u {{ key = {{ {key}: exact; }} actions = {{ hit; }} }}
    apply {{ {using} moods.read(m.mood, 0); u.apply(); moods.write(0, mood_t.ANGRY); }}"""
    source = SOURCE.replace("LOW .. HIGH", "1 .. 2").replace("apply { t.apply(); }", keyed)
    source, bodies = source.replace("transition accept", f"{parsing} transition accept"), []
    for each in members:
        types = f"""enum mood_t {{ {each} }} const mood_t BAD = mood_t.ANGRY; typedef mood_t alias_t;
        struct ms {{ mood_t mood; mood_t other; bit<32> n; }}"""
        (tmp_path / "moods.p4").write_text(source.replace("struct ms {}", types))
        bodies.append(document(1, program=compile_p4(tmp_path / "moods.p4"), p4info=None))
    return bodies


@needs_p4c
@pytest.mark.parametrize("key", ["h.h.a", "m.mood"])
def test_a_registers_enum_is_noted_so_that_no_edit_renumbers_it_unasked(tmp_path, key):
    bodies = with_moods(tmp_path, "CALM, ANGRY", "CALM, GLAD, ANGRY", key=key)
    holders = [("register", "In.moods"), *[("key", "In.u", key)] * (key == "m.mood")]
    assert moved_members("app", bodies[0], *bodies).of_serving == {holder: {1: "ANGRY"} for holder in holders}


@needs_p4c
@pytest.mark.parametrize(
    ("members", "moved"), [("CALM, ANGRY", {1: "GLAD", 2: "ANGRY"}), ("CALM, HAPPY, ANGRY", None)]
)
def test_a_removed_members_rows_go_to_no_other_member_but_a_renamed_one_keeps_its_own(
    tmp_path, members, moved
):
    bodies = with_moods(tmp_path, "CALM, GLAD, ANGRY", members)
    assert moved_members("app", bodies[0], *bodies).of_serving.get(("key", "In.u", "m.mood")) == moved


@needs_p4c
@pytest.mark.parametrize(
    "use", [{"parsing": "m.n = 1;"}, {"using": "if (m.mood == mood_t.ANGRY && m.n == 1) { h.h.a = 2; }"}]
)
def test_a_small_number_is_not_taken_for_an_enum(tmp_path, use):
    bodies = with_moods(tmp_path, "CALM, ANGRY", "CALM, GLAD, ANGRY", key="m.n", **use)
    assert ("key", "In.u", "m.n") not in moved_members("app", bodies[0], *bodies).of_serving


@needs_p4c
@pytest.mark.parametrize(
    "use",
    [
        {"using": "if (m.other == BAD) { h.h.a = 2; }"},
        {"using": "if (h.h.a == 2) { m.other = alias_t.ANGRY; }"},
        {"using": "switch (m.other) { BAD: { h.h.a = 2; } default: {} }"},
        {"parsing": "m.other = mood_t.CALM;"},
    ],
)
def test_members_are_found_where_the_json_does_not_name_their_enum(tmp_path, use):
    bodies = with_moods(tmp_path, "CALM, ANGRY", "ANGRY, CALM", key="m.other", **use)
    assert ("key", "In.u", "m.other") in moved_members("app", bodies[0], *bodies).of_serving


def program(keys: str, **more) -> bytes:
    rows = [
        {
            "match_key": [{"match_type": "ternary", "key": f"0x{key}", "mask": "0xf"}],
            "action_entry": {"action_id": 0, "action_data": []},
            "priority": place,
        }
        for place, key in enumerate(keys, 1)
    ]
    return json.dumps({"pipelines": [{"tables": [{"name": "t", "entries": rows, **more}]}]}).encode()


@pytest.mark.parametrize(
    ("keys", "priorities", "const"),
    [
        ("ab", [100, 50], [1]),
        ("ac", [100, 50], [1]),
        (["00a", "00b", "00c"], [100, 50, 1], [1]),
        ("b", [50], [0]),
        ("bc", [50, 1], [0]),
        ("cadbe", [101, 100, 51, 50, 1], [3]),
        ("ba", [101, 100], [0]),
    ],
)
def test_a_controllers_json_takes_over_the_priorities_that_the_source_gave(keys, priorities, const):
    earlier = program("ab", initial_entries={"size": 8, "priorities": [100, 50], "const": [1]})
    expected = program(keys, initial_entries={"size": 9, "priorities": priorities, "const": const})
    assert json.loads(with_entries_as_in(program(keys), earlier, {"t": 9})) == json.loads(expected)
    for counted_down in (program("ab"), program("ab", initial_entries={"size": 8, "priorities": [10, 20]})):
        assert with_entries_as_in(program(keys), counted_down, {"t": 9}) == program(keys)


def test_rows_of_one_value_are_told_apart_by_their_masks():
    earlier = program("aa", initial_entries={"size": 8, "priorities": [100, 10], "const": []})
    earlier = earlier.replace(b'"0xf"', b'"0xe"', 1)
    expected = program("a", initial_entries={"size": 8, "priorities": [10], "const": []})
    assert json.loads(with_entries_as_in(program("a"), earlier, {"t": 8})) == json.loads(expected)
