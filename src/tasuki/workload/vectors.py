"""What the unsplit program does to a workload's packets, by the reference interpreter."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from tasuki import p4


class Packet(NamedTuple):
    """One flow's packet, and the port by which it enters."""

    port: int
    frame: bytes


def record_vectors(
    program: p4.Program, entries: p4.Entries, packets: Iterable[Packet], *, counter_at: int | None = None
) -> bytes:
    """A vectors file, with a line for each packet. Each one meets empty registers."""
    lines = []
    for port, frame in packets:
        outcome = p4.Interpreter(program, entries).process(port, frame)
        out = None if outcome.dropped else outcome.frame.hex()
        lines.append(
            msgspec.json.encode({"port": port, "in": frame.hex(), "out_port": outcome.port, "out": out})
        )
    counter = b"" if counter_at is None else b'"counter_at":%d,' % counter_at
    return b'{%s"packets":[\n%s\n]}\n' % (counter, b",\n".join(lines))
