"""A program's own `entries` mean what its source says, although p4c's JSON says less."""

import json

import pytest

from tasuki import p4
from tasuki.p4.bmv2.annotations import with_entries_as_in
from tasuki.p4c import compile_p4, has_p4c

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
