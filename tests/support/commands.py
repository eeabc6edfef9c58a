"""A program with a table of each kind that simple_switch_CLI fills, and its frames."""

import struct
from pathlib import Path

PROGRAM_FILE = Path(__file__).parent / "programs" / "p4runtime" / "commands.json"
PROGRAM = PROGRAM_FILE.read_bytes().strip()
KINDS, ROUTES, RULES, OPTIONS, SPREAD, CELLS = range(6)

_FRAME = struct.Struct("!BIHHh")


def frame(use: int, *, address: int = 0, small: int = 0, kind: int = 0) -> bytes:
    return _FRAME.pack(use, address, small, kind, 0) + b"payload"


def shown_in(sent: bytes) -> int:
    return _FRAME.unpack_from(sent)[-1]


def is_paired(sent: bytes) -> bool:
    return bool(_FRAME.unpack_from(sent)[2] >> 9)
