"""A program that uses the P4 features on which simple_switch departs from the language."""

import json
from pathlib import Path
from typing import NamedTuple

from tasuki.p4runtime.p4info import read_p4info

SOURCE = Path(__file__).parent / "programs" / "p4runtime" / "language.p4"
PROGRAM = SOURCE.with_suffix(".json").read_bytes().strip()
P4INFO_TEXT = SOURCE.with_suffix(".p4info.txtpb").read_text()
P4INFO = read_p4info(P4INFO_TEXT)
KEYS = {"program": json.loads(PROGRAM), "p4info": P4INFO_TEXT}
IDS = {each.preamble.alias: each.preamble.id for each in (*P4INFO.tables, *P4INFO.actions, *P4INFO.digests)}


class Marks(NamedTuple):
    """What the program has written in a frame. A table that missed leaves 0."""

    by_prefix: int
    by_kind: int
    by_priority: int
    by_vrf: int
    count: int


def frame(label: int = 0, kind: int = 0) -> bytes:
    return (label << 4 | kind).to_bytes(3) + bytes(20)


def marks_in(delivered: bytes) -> Marks:
    return Marks(*delivered[3:8])


def kind_row(kind: int, mark: int) -> dict:
    match = {"hdr.probe.kind": kind}
    return {
        "table": "ingress.kinds",
        "match": match,
        "action_name": "ingress.by_kind",
        "action_params": {"mark": mark},
    }
