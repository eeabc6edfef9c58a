"""Reads the file in which a node of 0.6.0 left its registers when it was terminated."""

from collections.abc import Mapping
from typing import Any

import msgspec
import zstandard

from tasuki.forwarding.machine.registers.log import Checkpoint, Membership, SavedCopy
from tasuki.forwarding.pages import Page
from tasuki.forwarding.snapshots import Snapshot
from tasuki.forwarding.terms import Stamp, Standing

_PAGE_FIELDS, _MARKS_FIELD = 6, 7


class _LeftCopy(msgspec.Struct):
    stamp: Stamp
    standings: Mapping[int, Standing]


def checkpoint_of(content: bytes) -> Checkpoint:
    copies = msgspec.msgpack.decode(
        zstandard.decompress(content), type=dict[str, tuple[_LeftCopy, list[list[Any]]]]
    )
    saved = []
    for register, (left, rows) in copies.items():
        pages = tuple(msgspec.convert(row[:_PAGE_FIELDS], Page) for row in rows)
        snapshot = Snapshot(left.stamp, pages, rows[0][_MARKS_FIELD] if rows else b"")
        saved.append(SavedCopy(snapshot, Membership(register, left.standings)))
    return tuple(saved)
