"""A program with one of each extern that can be set, and its frames."""

import json
import struct
from pathlib import Path
from typing import NamedTuple

from tasuki import p4
from tasuki.p4runtime.p4info import read_p4info

_FOLDER = Path(__file__).parent / "programs" / "p4runtime"
PROGRAM = (_FOLDER / "externs.json").read_bytes().strip()
P4INFO_TEXT = (_FOLDER / "externs.p4info.txtpb").read_text()
P4INFO = read_p4info(P4INFO_TEXT)
KEYS = {"program": json.loads(PROGRAM), "p4info": P4INFO_TEXT, "cpu_port": None}

_DESCRIBED = [
    *P4INFO.tables,
    *P4INFO.actions,
    *P4INFO.meters,
    *P4INFO.digests,
    *P4INFO.value_sets,
    *P4INFO.registers,
]
IDS = {each.preamble.alias: each.preamble.id for each in _DESCRIBED}

GREEN, YELLOW, RED = range(3)
FIXED_KIND, ALARM_KIND = 7, 0xFF85
_FINDINGS = struct.Struct("!9x4B2H3I")
FRAME_BYTES = _FINDINGS.size


class Findings(NamedTuple):
    row_colour: int
    fixed_colour: int
    cell_colour: int
    is_special: int
    preset: int
    crc16: int
    crc32: int
    depth: int
    delay_us: int


def frame(address: int = 0, *, kind: int = 0, cell: int = 0) -> bytes:
    return (address.to_bytes(6) + kind.to_bytes(2) + bytes([cell])).ljust(FRAME_BYTES, b"\0")


def findings_in(sent: bytes) -> Findings:
    return Findings(*_FINDINGS.unpack_from(sent))


def bursts(green: int, passed: int) -> dict[str, int]:
    """Return rates at which nothing is ever refilled, so that the colours do not depend on timing."""
    return {"cir": 0, "cburst": green, "pir": 0, "pburst": passed}


def host(address: int, prefix: int = 48, *, offset: int = 0, **keys) -> dict:
    call = {"action_name": "ingress.known", "action_params": {"offset": offset}}
    return {"table": "ingress.hosts", "match": {"h.frame.address": [address, prefix]}, **call, **keys}


def load(entries: dict) -> tuple[p4.Program, p4.Entries]:
    program = p4.load_program(PROGRAM, entries)
    return program, p4.load_entries(entries, program)
