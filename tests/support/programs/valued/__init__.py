"""A program whose key is an enum with values, in versions that p4c's JSON can hardly tell apart.

`compiled.json.xz` has what p4c made of each, so that tests need no p4c. After a change here, write it again:

    python -m tests.support.programs.valued
"""

import json
import lzma
from functools import cache
from pathlib import Path
from string import Template

HERE = Path(__file__).parent
COMPILED = HERE / "compiled.json.xz"

_FIRST = {"kind": "bit<8>", "members": "A = 1, B = 2, C = 3", "uses": "AB", "key": "meta.e", "constant": 5}
_CHOICE = "(hdr.h.a == 1 ? E.A : E.B)"
_SWAPPED = {"members": "A = 2, B = 1, C = 3"}
VERSIONS = {
    "first": {},
    "swapped": _SWAPPED,
    "names_swapped": {"members": "B = 1, A = 2, C = 3"},
    "inserted": {"members": "D = 1, A = 2, B = 3, C = 4", "uses": "ABD"},
    "appended": {"members": "A = 1, B = 2, C = 3, D = 4", "uses": "ADB"},
    "reordered": {"uses": "BA"},
    "use_removed": {"uses": "B"},
    "other_constant": {"constant": 6},
    "signed": {"kind": "int<8>", "members": "A = -1, B = -2, C = 3"},
    "signed_swapped": {"kind": "int<8>", "members": "A = -2, B = -1, C = 3"},
    "choice": {"key": _CHOICE},
    "choice_swapped": {"key": _CHOICE} | _SWAPPED,
}


def source(version: str) -> str:
    parts = _FIRST | VERSIONS[version]
    uses = (f"if (hdr.h.a == {ord(each)}) {{ meta.e = E.{each}; }}" for each in parts["uses"])
    parts |= {"members": parts["members"].replace(", ", ",\n    "), "uses": "\n".join(uses)}
    return Template((HERE / "template.p4").read_text()).substitute(parts)


@cache
def program(version: str, *, is_bare: bool) -> bytes:
    compiled = json.loads(lzma.decompress(COMPILED.read_bytes()))[version]
    return json.dumps({k: v for k, v in compiled.items() if not (is_bare and k == "declared_types")}).encode()
