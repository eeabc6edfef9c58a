"""Wherever bare JSON has a member of an enum with values, its renumbering is in doubt."""

import json
from string import Template

import pytest

from tasuki.p4.types.description import index_holder, key_holder, parameter_holder
from tasuki.p4.types.recoding import recoding_between
from tasuki.p4c import compile_p4, has_p4c
from tasuki.p4runtime.declared_types import types_of

pytestmark = pytest.mark.skipif(not has_p4c(), reason="p4c-bm2-ss is not on PATH")

SOURCE = Template("""#include <core.p4>
#define V1MODEL_VERSION 20200408
#include <v1model.p4>
const bit<8> BASE = $base;
$types
header h_t { bit<8> a; bit<8> b; }
struct hs { h_t h; }
struct ms { $kind e; }
parser Parse(packet_in packet, out hs hdr, inout ms meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.h); $parsing }
    state other { hdr.h.b = 0; transition accept; }
}
control In(inout hs hdr, inout ms meta, inout standard_metadata_t standard) {
    register<bit<8>, $index>(4) cells;
    action mark($kind e) { $marking }
    table t { key = { meta.e: exact @name("k"); hdr.h.a: exact; } actions = { mark; NoAction; } $properties }
    apply {
        $using
        t.apply();
    }
}
control Out(inout hs hdr, inout ms meta, inout standard_metadata_t standard) { apply {} }
control NoChecksums(inout hs hdr, inout ms meta) { apply {} }
control Deparse(packet_out packet, in hs hdr) { apply { packet.emit(hdr.h); } }
V1Switch(Parse(), NoChecksums(), In(), Out(), NoChecksums(), Deparse()) main;
""")
USUAL = {"kind": "E", "index": "E", "parsing": "transition accept;", "marking": "meta.e = e;", "base": 0}
USUAL |= {"using": "", "properties": "", "types": "enum bit<8> E {\nA = 1,\nB = 2\n}"}
SWAPPED = {"types": "enum bit<8> E {\nA = 2,\nB = 1\n}"}
NUMBERS = {"kind": "bit<8>", "index": "bit<8>", "types": ""}
KEY, INDEX = key_holder("In.t", "k"), index_holder("In.cells")
ASSIGNING = "if (hdr.h.a == 1) { meta.e = E.A; }\n if (hdr.h.a == 2) { meta.e = E.B; }\n"


@pytest.fixture
def compiled(tmp_path):
    def forms(*changes: dict) -> tuple[dict, dict]:
        """Return a program with its source's types, and as bare JSON."""
        parts = USUAL | {name: part for each in changes for name, part in each.items()}
        (tmp_path / "sites.p4").write_text(SOURCE.substitute(parts))
        typed = dict(compile_p4(tmp_path / "sites.p4"))
        return typed, {name: part for name, part in typed.items() if name != "declared_types"}

    return forms


def recodings(old: tuple[dict, dict], new: tuple[dict, dict], holder: str) -> list:
    types = (
        [types_of(json.dumps(each).encode(), None) for each in pair] for pair in zip(old, new, strict=True)
    )
    return [recoding_between(before, after, (holder, holder), (8, 8)) for before, after in types]


def expressions(first: int, second: int) -> dict:
    return {"types": f"enum bit<8> E {{\nA = BASE + {first},\nB = {second} << 0\n}}"}


@pytest.mark.parametrize(
    ("use", "edit", "holder"),
    [
        ({"using": ASSIGNING} | expressions(1, 2), expressions(2, 1), KEY),
        ({"using": "if (hdr.h.a == 1 && meta.e == E.A) { hdr.h.b = 1; }"}, SWAPPED, KEY),
        ({"using": "if (hdr.h.a == 1 &&\nE.A != meta.e) { hdr.h.b = 1; }"}, SWAPPED, KEY),
        ({"parsing": "meta.e = E.A; transition accept;"}, SWAPPED, KEY),
        ({"parsing": "transition select(meta.e) { E.A: other; default: accept; }"}, SWAPPED, KEY),
        ({"parsing": "transition select(meta.e, hdr.h.a) { (E.A, 3): other; }"}, SWAPPED, KEY),
        ({"properties": "const entries = {\n(E.A, 3): NoAction();\n}"}, SWAPPED, KEY),
        (
            {"marking": "\nif (hdr.h.a == 1) { meta.e = E.A; } else { meta.e = E.B; }\n"},
            {"types": "enum bit<8> E {\nB = 1,\nA = 2\n}"},
            KEY,
        ),
        ({"using": "cells.write(E.A, 1);"}, SWAPPED, INDEX),
        ({"using": ASSIGNING + "cells.write(meta.e, 1);"}, SWAPPED, INDEX),
        (
            {"using": ASSIGNING + "cells.write((bit<32>) (bit<8>) meta.e, 1);", "index": "bit<32>"},
            SWAPPED,
            INDEX,
        ),
        (
            {"marking": "cells.write(e, 1);", "types": "enum E { X, A, B }"},
            {"types": "enum E { X, B, A }"},
            INDEX,
        ),
    ],
)
def test_a_renumbering_follows_from_the_source_and_is_in_doubt_in_bare_json(compiled, use, edit, holder):
    typed, bare = recodings(compiled(use), compiled(use, edit), holder)
    assert (typed.new_number(1), typed.why_lost(1)) == (2, None)
    assert "from its .p4 source" in bare.why_lost(1)


@pytest.mark.parametrize(
    ("use", "edit"),
    [
        ({"using": "if (hdr.h.a == 1 && meta.e == BASE) { cells.write(BASE, 1); }"}, {"base": 1}),
        ({"using": "if (hdr.h.a == 1) { meta.e = 1; }"}, {"using": "if (hdr.h.a == 1) { meta.e = 2; }"}),
        (
            {"parsing": "transition select(meta.e) { 1: other; default: accept; }"},
            {"parsing": "transition select(meta.e) { 2: other; 1: other; default: accept; }"},
        ),
    ],
)
def test_an_edit_of_what_is_shown_to_be_a_number_is_in_no_doubt(compiled, use, edit):
    old, new = compiled(NUMBERS, use), compiled(NUMBERS, use, edit)
    assert [recodings(old, new, holder) for holder in (KEY, INDEX)] == [[None, None]] * 2


def test_the_source_settles_a_constant_in_the_parser(compiled):
    old, new = (compiled(NUMBERS, {"parsing": f"meta.e = {n}; transition accept;"}) for n in (1, 2))
    typed, bare = recodings(old, new, KEY)
    assert (typed, [bool(bare.why_lost(number)) for number in (1, 2, 3)]) == (None, [True, True, False])


def without_positions(part: object) -> object:
    if isinstance(part, dict):
        return {
            name: without_positions(each) for name, each in part.items() if name not in ("line", "column")
        }
    return [without_positions(each) for each in part] if isinstance(part, list) else part


@pytest.mark.parametrize("default", ["", "default_action = mark($A);"])
def test_bare_json_cannot_tell_some_renumberings_from_edits_that_must_pass(compiled, default):
    """This is the argument of docs/reference/limits.md: two edits have the same JSON, and other meanings."""

    def program(member: str, *changes: dict) -> tuple[dict, dict]:
        return compiled({"properties": Template(default).substitute(A=member)}, *changes)

    padded = NUMBERS | {"types": "\n" * USUAL["types"].count("\n")}
    with_an_enum = program("E.A"), program("E.A", SWAPPED)
    with_numbers = program("1", padded), program("2", padded)
    for (_, one), (_, other) in zip(with_an_enum, with_numbers, strict=True):
        assert without_positions(one) == without_positions(other)
    holder = parameter_holder("In.mark", "e")
    assert (recodings(*with_an_enum, holder)[0].new_number(1), recodings(*with_numbers, holder)[0]) == (
        2,
        None,
    )
