"""The header that a packet has on a link between stock switches. It is an Ethernet header:

    02 generation:24 tag:16 | kind:8 revision:32 00 | 88b5

Frames on the CPU port have the same header. There the three constants are free, and hold a `port`, a
`SwitchOrder` and a `note`.
"""

import enum
import struct
from typing import NamedTuple

from tasuki.errors import InputError

FIELD_BITS = {"port": 8, "generation": 24, "tag": 16, "kind": 8, "revision": 32, "order": 8, "note": 16}
HEADER_BYTES = sum(FIELD_BITS.values()) // 8
GENERATIONS, PORTS = 1 << FIELD_BITS["generation"], 1 << FIELD_BITS["port"]
LOCAL_UNICAST, ETHER_TYPE = 0x02, 0x88B5

_LAYOUT = struct.Struct("!IHBIBH")


class FrameKind(enum.IntEnum):
    """Each is the first byte of a locally administered unicast address."""

    DATA = 0x02
    MARKER = 0x06
    """It crosses one link, from agent to agent, behind the packets. Its `revision` is its number."""


class SwitchOrder(enum.IntEnum):
    """What an agent asks of its switch, or why the switch gives a frame to the agent."""

    NONE = 0
    """The frame is for the entry that its tag names."""
    SEND = 1
    """Send it out of `port`."""
    SET = 2
    """The body is the tag's new `EntryWord`. It admits no port that the present one does not."""
    OPEN = 3
    """As `SET`, but all its ports are admitted if `note` is that of the tag's last `UNRUN` frame."""
    READ = 4
    """Return the frame, with the word of memory at `revision` as its body."""
    WRITE = 5
    """Store the body in the word of memory at `revision`."""
    FLUSH = 6
    """Go through the queue of `port`, and then leave `note` in that port's cell of `FLUSHED`."""
    UNRUN = 7
    """It came by `port`, and was not admitted. `note` counts such frames of its tag."""
    RAN = 8
    """Its entry has run it, and has no row for the output port in `note`."""


class LinkHeader(NamedTuple):
    """`generation` is modulo `GENERATIONS`."""

    generation: int = 0
    tag: int = 0
    revision: int = 0
    kind: int = FrameKind.DATA
    order: int = SwitchOrder.NONE
    port: int = LOCAL_UNICAST
    note: int = ETHER_TYPE

    def pack(self) -> bytes:
        first = self.port * GENERATIONS + self.generation
        return _LAYOUT.pack(first, self.tag, self.kind, self.revision, self.order, self.note)

    @classmethod
    def of(cls, frame: bytes) -> "LinkHeader":
        if len(frame) < HEADER_BYTES:
            raise InputError("The frame is too short for a link header.")
        first, tag, kind, revision, order, note = _LAYOUT.unpack_from(frame)
        port, generation = divmod(first, GENERATIONS)
        return cls(generation, tag, revision, kind, order, port, note)
