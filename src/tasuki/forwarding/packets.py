"""The packet loop's inputs and outputs. The loop does all of a node's per-packet work.

Packets travel as *records*, back to back: the length of the packet, its tag, and the packet. The loop knows
nothing of generations, holds or hosts. It looks a tag up, and appends the packet to an *outlet*, which is
only a number. That keeps it small enough to have a native twin.

A packet that has run a segment has a *revision*: that of the writes which it meets (see `feeds.py`). One with
a register ahead has a *mark*: its place among its port's packets (see `marks.py`). Inside a node both are
kept beside the record, in the packet's *origin*. On a link they follow from the last *markers* for the
packet's tag, and a marker is sent only where they would not. So packets carry nothing for them.
"""

import enum
import struct
from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Protocol

from tasuki.fabric import TAG_BYTES
from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.marks import NO_MARK, Lanes, Mark, Ordering
from tasuki.p4 import PASS_PORT, OutputQueue

RECORD_HEADER = struct.Struct("<HH")
LARGEST_PACKET_BYTES = 0xFFFF
# A tag's top bit is set on a packet that entered beyond its port's demand. The other bits name an entry.
EXCESS = 1 << 8 * TAG_BYTES - 1
TAGS = EXCESS - 1
# The one tag that is left. Such a record is no packet, and holds a tag with the revision or the mark of its
# next packet. Its length says which.
MARKER = EXCESS | TAGS
REVISION_MARKER, MARK_MARKER = struct.Struct("<HI"), struct.Struct("<HQQ")
VXLAN_HEADER_BYTES = 8
VXLAN_HAS_VNI = 0x08
ETHERNET_HEADER_BYTES = 14

# An origin has the group that a packet took, the tag that it had here, its revision and its mark.
_ORIGIN = struct.Struct("=HHIQQ")
ORIGIN_BYTES = _ORIGIN.size
GROUPS = 1 << 16
REVISIONS = 1 << 32
"""A packet has its revision modulo this, and 0 for none."""
NO_TAG = NO_OUTLET = -1
_EXIT = struct.Struct("=4q16x")
# A rule that is sampled also puts each frame that its segment takes and gives in this outlet. The tag of
# such a record is the output port, or else one of the other two.
SAMPLES_OUTLET, SAMPLE_ARRIVAL, SAMPLE_DROP = 1 << 20, TAGS, TAGS - 1
# A datagram of an unknown VNI goes whole to this outlet while there is room, of which it takes a little more
# than its size.
STRAYS_OUTLET, STRAY_OVERHEAD_BYTES = SAMPLES_OUTLET + 4, 256
# All other packets wait while segments run. So excess gets this long until the node has caught up.
MOST_EXCESS_S = 0.1
# One segment gets this long in a *turn* for its held packets. The rest go to this outlet unrun, just as they
# came.
MOST_RUN_S, DEFERRED_OUTLET = 0.025, SAMPLES_OUTLET + 1
# For packets from links, a segment may run `MOST_RUN_S` longer than `RUN_S_PER_BYTE` for each of their bytes,
# until the node has caught up. So a slow segment cannot take a little from every turn, and a fast segment is
# deferred only once it has had `LONGEST_TURN_S`.
RUN_S_PER_BYTE, LONGEST_TURN_S = 16e-9, 0.1
RELEASED = 0
"""The link by which held packets come back into the loop."""
# `GROWN_OUTLET` is for the frames that a segment has made too large for their link, and takes no more once it
# has `COPIED_BYTES`. `MAY_GROW_OUTLET` is for frames so large that this may yet happen, and may wait until it
# has `COPIED_BYTES`.
GROWN_OUTLET, MAY_GROW_OUTLET, COPIED_BYTES = SAMPLES_OUTLET + 2, SAMPLES_OUTLET + 3, 256 << 10
# For packets whose group the loop cannot send along.
NO_ROUTE_OUTLET = SAMPLES_OUTLET + 5
# Packets wait at `GATE_OUTLETS + holder` until a standby has their writes. They then take that exit's backup.
GATE_OUTLETS = 2 * SAMPLES_OUTLET
TRACE_BODY = struct.Struct("<QQQ")
"""What a segment puts in `GROWN_OUTLET` and `MAY_GROW_OUTLET`.

First comes the size of a frame that grew, or else the fingerprint that it left with. Then come the
fingerprint that it came with, and the port that it came by.
"""
_MIXER, _WORD = 0x9E3779B97F4A7C15, (1 << 64) - 1
_BURST_S, _MOST_SAVED_S = 1.0, 600.0
PIECE_BYTES, LARGEST_PIECE_BYTES = 16 << 10, 256 << 10
"""Packets that must wait are kept in *pieces*: batches from one group each, of `PIECE_BYTES` at most.

Python's work goes by the piece, and adds to the load of a node that is behind already. So pieces are as large
as `LARGEST_PIECE_BYTES` in a hold, and also for a link which can send that much in `PIECE_S`.
"""
PIECE_S = 0.001

Records = bytes | bytearray | memoryview


class SegmentRunner(Protocol):
    """A segment, with its entries and cells."""

    def meet(self, revision: int, stamps: bool, /) -> int | None:
        """Get ready for a packet of this revision. Gives the one that it leaves with, or None if too old.

        Only where it `stamps` may a packet that has none be given one, and that is not on a later pass.
        """

    def take_up_registers(self) -> None:
        """Gives its cells this version's shapes and presets. That is a write, if they had others.

        To be called before its first packet, once the cells have every write of the earlier versions.
        """

    def process(self, port: int, frame: bytes, /) -> tuple[int | None, bytes, int]:
        """Gives the output port, or None for a drop, the frame, and how many of its bytes are carried."""

    @property
    def waiting_copies(self) -> int:
        """How many copies of the last packet are known to be still to make. The next packet ends the wait."""

    def next_copy(self, frame: bytes, /) -> tuple[int | None, bytes, int]:
        """Makes the next of the waiting copies, from the same frame."""

    @property
    def reads_queues(self) -> bool: ...

    def set_queue(self, port: int, queue: OutputQueue, /) -> None:
        """Says what the next packets find ahead of them, if they leave by this port."""


class PacketEvent(enum.IntEnum):
    """What the loop counts. All but the first two and the last four are drops, reported in lower case.

    A packet that arrives over link n is counted as `ARRIVED + n`, and one that takes a group to outlet n as
    `DEPARTED + n`. `RUN_US` is the processor time of a rule that may defer.
    """

    ENTERED = 0
    RAN = 1
    PROGRAM = 2
    NO_SUCH_PORT = 3
    NO_PATH = 4
    TOO_BIG = 5
    OVER_BUDGET = 6
    UNKNOWN_TAG = 7
    UNKNOWN_VNI = 8
    MALFORMED = 9
    OVER_DEMAND = 10
    TOO_LATE = 11
    TOO_MANY_PASSES = 12
    CLONE_LOST = 13
    ENGINE_FAULT = 14
    OVERTAKEN = 15
    REPLICATED = 16
    RUN_US = 17
    ARRIVED = 18
    DEPARTED = ARRIVED + EXCESS


FAULT_PORT = TAGS - 2
"""The port that the engine gives a packet which it could not run. No program can name it."""


def drop_after_segment(port: int | None, frame: bytes, exits: Container[int]) -> PacketEvent | None:
    """Say why a segment's output is dropped, or None if it leaves by one of the `exits`."""
    if port is None:
        return PacketEvent.PROGRAM
    if port == FAULT_PORT:
        return PacketEvent.ENGINE_FAULT
    if port == PASS_PORT and not frame:
        return PacketEvent.CLONE_LOST
    if port not in exits:
        return PacketEvent.TOO_MANY_PASSES if port == PASS_PORT else PacketEvent.NO_SUCH_PORT
    return None


class GroupExit(NamedTuple):
    """Where a group leads at present, and where if that link dies. `most_bytes` leaves out the tag."""

    outlet: int
    tag: int
    most_bytes: int = LARGEST_PACKET_BYTES
    backup: "GroupExit | None" = None

    def with_backups(self) -> Iterator["GroupExit"]:
        yield self
        if self.backup:
            yield from self.backup.with_backups()


def pack_exit(group: int, first: GroupExit | None) -> bytes:
    """Returns a group's exits as the native loop keeps them: see `Exit` in loop.h."""
    exits = (first or GroupExit(NO_OUTLET, 0)).with_backups()
    return b"".join(_EXIT.pack(group, each.outlet, each.tag, each.most_bytes) for each in exits)


class SharedExit(NamedTuple):
    """A group's exit that hundreds of rules may have. It is packed once for all of them."""

    group: int
    exit: GroupExit | None
    packed: bytes

    @classmethod
    def of(cls, group: int, exit_: GroupExit | None) -> "SharedExit":
        return cls(group, exit_, pack_exit(group, exit_))


class CopyAllowance:
    """The packets that a segment may make, dropped or not, before further copies count as excess.

    It is a rate, and not a number for each packet, so that copies of copies do not multiply it. But a node
    that runs late gets many seconds' packets at once. So time that was not used is saved, and each packet
    that arrives within demand brings `packet_s` of that back, which is the time between two such packets.
    """

    def __init__(self, pps: float, bytes_per_s: float, packet_s: float = 0) -> None:
        self.pps, self.bytes_per_s, self.packet_s = pps, bytes_per_s, packet_s
        self._packets = self._bytes = self._saved_s = 0.0
        self._refilled_s = -_BURST_S

    def spend(self, size_bytes: int, now_s: float, *, is_copy: bool = True) -> bool:
        """Takes a packet off, and says whether there was enough left for it."""
        brought_s = 0 if is_copy else min(self._saved_s, self.packet_s)
        earned_s, self._refilled_s = now_s - self._refilled_s + brought_s, now_s
        unused_s = max(self._packets / self.pps + earned_s - _BURST_S, 0) if self.pps else 0
        self._saved_s = min(self._saved_s - brought_s + unused_s, _MOST_SAVED_S)
        self._packets = min(self._packets + earned_s * self.pps, _BURST_S * self.pps)
        self._bytes = min(self._bytes + earned_s * self.bytes_per_s, _BURST_S * self.bytes_per_s)
        if self._packets < 1 or self._bytes < size_bytes:
            return False
        self._packets -= 1
        self._bytes -= size_bytes
        return True


@dataclass(frozen=True, slots=True)
class Rule:
    """For packets from the links in `sources`: run, and take the output port's group, or else take group 0.

    A group whose exit is None has no path. All the rules of one runner share its `allowance`, without
    which every further copy is excess. One that `may_defer` runs only for so long in a turn.
    A frame that its runner gives out with more than `large_bytes` leaves a trace in `MAY_GROW_OUTLET`.
    A runner with registers has a `holder`, whose number is the tag of one of its entries.
    Only a last segment has `ways_out`: where it sends a lease's probe that has come straight from a rack.
    Its groups to ports are in `shared_exits`, and not in `exits`.
    """

    sources: frozenset[int]
    exits: Mapping[int, GroupExit | None]
    runner: SegmentRunner | None = None
    in_port: int = 0
    allowance: CopyAllowance | None = None
    may_defer: bool = False
    sheds_excess: bool = False
    large_bytes: int = LARGEST_PACKET_BYTES
    ordering: Ordering = field(default_factory=Ordering)
    holder: int = NO_TAG
    ways_out: tuple[GroupExit, ...] | None = None
    shared_exits: Sequence[SharedExit] = ()

    def unshared(self) -> "Rule":
        """Returns the same rule with all its groups in `exits`."""
        shared = {each.group: each.exit for each in self.shared_exits}
        return replace(self, exits=shared | dict(self.exits), shared_exits=()) if shared else self


@dataclass(frozen=True, slots=True)
class IngressRule:
    """For a VNI: a flow takes the group whose number is how many of `bounds` are at or below its hash.

    A frame longer than `most_bytes` is dropped, and copied to the outlet `too_big` unless that has
    `COPIED_BYTES`. A frame within `growth_bytes` of the limit is copied to `MAY_GROW_OUTLET`. With `lanes`,
    packets get marks.

    `lease_ends` says, by the loop's clock, until when each group may send packets over a link. Later packets
    are held in the loop: see `lane_holds.py`. The loop reads the array itself, so a lease needs no new rule.
    It writes each packet's time to the first word of `renewals`: see `PortLeases`.
    """

    tag: int
    bounds: tuple[int, ...]
    exits: Mapping[int, GroupExit | None]
    most_bytes: int
    too_big: int
    growth_bytes: int = 0
    lanes: Lanes | None = None
    lease_ends: "memoryview[float] | None" = None
    renewals: "memoryview[float] | None" = None
    tenant: str = ""


class Loop(Protocol):
    """What `PacketLoop` and its native twin both offer. Only the native loop counts in `kept` itself."""

    kept: KeptCounts

    def keep_counts_in(self, kept: KeptCounts, /) -> None: ...
    def set_budget(self, budget_bytes: int, /) -> None: ...
    def set_rule(self, tag: int, rule: Rule | None, /) -> None: ...
    def set_ingress(self, vni: int, rule: IngressRule | None, /) -> None: ...
    def held(self, vni: int, /) -> dict[int, int]: ...
    def release_held(self) -> bool: ...
    def give_up_held(self, vni: int, /) -> None: ...
    def set_sampled(self, tag: int, is_sampled: bool, /) -> None: ...
    def keep_strays(self, room_bytes: int, /) -> None: ...
    def process(self, link: int, records: Records, /) -> None: ...
    def enter(self, datagrams: Records, /) -> None: ...
    def enter_frames(self, header: bytes, records: bytes, /) -> None: ...
    def take(self) -> list[tuple[int, bytes, bytes]]: ...
    def take_counts(self) -> list[tuple[int, int, int]]: ...
    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes: ...
    def forget_markers(self, link: int, /) -> None: ...
    def marks(self, table: int, /) -> bytes: ...
    def merge_marks(self, table: int, snapshot: bytes, /) -> None: ...
    def forget_marks(self, table: int, /) -> None: ...
    def begin_turn(self) -> None: ...
    def has_deferred(self) -> bool: ...
    def divide(self, records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]: ...
    def readdress(
        self, records: bytes, origins: bytes, tag: int, group: int, exit_: GroupExit, /
    ) -> tuple[bytes, bytes]: ...
    def shed_excess(self, records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]: ...
    def sort_by_marks(self, records: bytes, origins: bytes, /) -> tuple[bytes, bytes]: ...


def origin(revision: int, tag: int, group: int, mark: Mark = NO_MARK) -> bytes:
    return _ORIGIN.pack(group, tag, revision, *mark)


def split_origins(origins: Records) -> Iterator[tuple[int, int, int, Mark]]:
    """Each revision, tag, group and mark."""
    for group, tag, revision, lane, number in _ORIGIN.iter_unpack(origins):
        yield revision, tag, group, Mark(lane, number)


def fingerprint(frame: bytes) -> int:
    """Returns a hash of all of a frame's bytes. Collisions occur only if a sender crafts them."""
    state = len(frame)
    for start in range(0, len(frame), 8):
        product = (state ^ int.from_bytes(frame[start : start + 8], "little") ^ _MIXER) * _MIXER
        state = product >> 64 ^ product & _WORD
    return state


def record(tag: int, packet: bytes) -> bytes:
    return RECORD_HEADER.pack(len(packet), tag) + packet


def vxlan_header(vni: int) -> bytes:
    return struct.pack("!B3xI", VXLAN_HAS_VNI, vni << 8)


def split_records(records: Records) -> Iterator[tuple[int, bytes]]:
    """Each tag and packet. A record that is cut short comes last, as NO_TAG."""
    data, at = bytes(records), 0
    while at + RECORD_HEADER.size <= len(data):
        length, tag = RECORD_HEADER.unpack_from(data, at)
        end = at + RECORD_HEADER.size + length
        if end > len(data):
            break
        yield tag, data[end - length : end]
        at = end
    if at < len(data):
        yield NO_TAG, data[at:]
