"""A program that uses a `const` in one of several ways, before and after an edit exchanges its 1 and 2.

`compiled.json.xz` has what p4c made of each, so that tests need no p4c. After a change here, write it again:

    python -m tests.support.programs.consts
"""

import json
import lzma
from functools import cache
from pathlib import Path
from string import Template

HERE = Path(__file__).parent
COMPILED = HERE / "compiled.json.xz"

_COMPARED = "if (meta.mode == BLOCKED) { hdr.h.b = 0; }"
_OF_CONSTS = {"allow": "ONE", "deny": "TWO"}
OF_AN_ENUM = {
    "compared": {"use": _COMPARED},
    "in_a_longer_condition": {"use": "if (hdr.h.a == 2 && BLOCKED != meta.mode) { hdr.h.b = 0; }"},
    "in_a_rewritten_condition": {"use": "if (meta.mode $operator BLOCKED) { hdr.h.b = 0; }"},
    "beside_a_rewritten_condition": {
        "use": "if (hdr.h.a == $first && meta.mode == BLOCKED) { hdr.h.b = 0; }"
    },
    "under_a_cast": {"use": "if ((bit<8>) meta.mode == (bit<8>) BLOCKED) { hdr.h.b = 0; }"},
    "in_a_function": {"use": "if (is_blocked(meta.mode)) { hdr.h.b = 0; }"},
    "assigned": {"use": "if (hdr.h.b == 1) { meta.mode = BLOCKED; }"},
    "member_is_a_const": {"use": "if (hdr.h.b == 1) { meta.mode = mode_t.DENY; }"} | _OF_CONSTS,
    "in_a_switch": {"use": "switch (meta.mode) {\nBLOCKED: { hdr.h.b = 0; }\ndefault: { hdr.h.b = 7; }\n}"},
    "in_an_entry": {"entry": "BLOCKED: forward(3);"},
    "in_a_cell": {"cell": "mode_t", "use": "modes.write(2, BLOCKED);\nmodes.write(1, meta.mode);"},
    "sent_in_a_header": {"use": f"{_COMPARED}\nhdr.h.a = (bit<8>) meta.mode;"},
}
"""In these, the edit makes each stored 1 and 2 the other member."""

_NUMBER = {"kind": "bit<8>"}
OF_A_NUMBER = {
    "literal": _NUMBER | {"use": "if (meta.mode == $second) { hdr.h.b = 0; }"},
    "threshold": _NUMBER | {"use": "if (meta.mode > TWO) { hdr.h.b = 0; }"},
    "counted": _NUMBER | {"use": "meta.mode = meta.mode + 1;\nif (meta.mode == TWO) { hdr.h.b = 0; }"},
    "port": _NUMBER | {"use": "standard.egress_spec = PORT;"},
    "from_a_header": _NUMBER
    | {"use": "if (hdr.h.b == 1) { meta.mode = TWO; } else if (hdr.h.b == 2) { meta.mode = hdr.h.a; }"},
}
"""In these, p4c's JSON shows that the stored numbers keep their meaning."""

USES = {
    **OF_AN_ENUM,
    **OF_A_NUMBER,
    "plain_const": _NUMBER | {"use": "if (meta.mode == TWO) { hdr.h.b = 0; }"},
    "renamed": {"use": "const mode_t BAD$first = mode_t.DENY;\nif (meta.mode == BAD$first) { hdr.h.b = 0; }"},
}


def source(use: str, *, is_edited: bool) -> str:
    first, second, operator = (2, 1, "!=") if is_edited else (1, 2, "==")
    parts = {
        "kind": "mode_t",
        "cell": "bit<8>",
        "use": "",
        "entry": "",
        "allow": "$first",
        "deny": "$second",
    } | USES[use]
    text = Template((HERE / "template.p4").read_text()).safe_substitute(parts)
    return Template(text).substitute(first=first, second=second, operator=operator)


@cache
def _compiled() -> dict:
    return json.loads(lzma.decompress(COMPILED.read_bytes()))


def program(use: str, *, is_edited: bool, is_bare: bool = True) -> dict:
    return {k: v for k, v in _compiled()[use][is_edited].items() if not (is_bare and k == "declared_types")}
