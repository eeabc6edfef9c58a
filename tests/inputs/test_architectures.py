"""A program that is not P4-16 for v1model is turned down as what it is."""

import json

import pytest

from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.inputs import read_program
from tests.support.commands import PROGRAM

P4_14 = """
header_type frame_t { fields { kind: 16; } }
header frame_t frame;
parser start { extract(frame); return ingress; }
control ingress { }
"""


@pytest.mark.parametrize("has_compiler", [True, False])
@pytest.mark.parametrize(
    ("source", "complaint"),
    [
        (P4_14, "is P4-14.*--std p4-14"),
        ("#include <core.p4>\n#include <psa.p4>\n", "the PSA architecture.*v1model"),
        ("#include <core.p4>\n// #include <v1model.p4>\n#include <tna.p4>\n", "Tofino's TNA.*v1model"),
    ],
)
def test_source_is_named_with_or_without_p4c(tmp_path, monkeypatch, has_compiler, source, complaint):
    if not has_compiler:
        monkeypatch.setenv("PATH", str(tmp_path))
    (tmp_path / "other.p4").write_text(source)
    with pytest.raises(UnsupportedError, match=complaint):
        read_program(tmp_path / "other.p4")


@pytest.mark.parametrize(("parser", "architecture"), [("ingress_parser", "PSA"), ("main_parser", "PNA")])
def test_compiled_json_is_named_and_not_its_first_strange_key(parser, architecture):
    program = json.loads(PROGRAM)
    program["parsers"][0]["name"] = parser
    program["header_types"][0]["fields"].append([])
    with pytest.raises(UnsupportedError, match=f"the {architecture} architecture.*V1Switch"):
        p4.load_program(program)


def test_a_p4info_in_the_programs_place_is_told_where_it_belongs():
    with pytest.raises(InputError, match="a P4Info, which belongs in `p4info`"):
        p4.load_program({"pkgInfo": {"arch": "v1model"}})
