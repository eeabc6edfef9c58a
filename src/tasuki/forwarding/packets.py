"""All that a node does once for each packet. Everything else happens once for each batch, or more rarely.

Packets travel as *records*, back to back: the length of the packet, its tag, and the packet. The loop knows
nothing of generations, holds or hosts. It looks a tag up, and appends the packet to an *outlet*, which is
only a number. That keeps it small enough to have a native twin.

A packet that has run a segment has a *revision*: that of the writes which it meets (see `feeds.py`). Inside
a node it is kept beside the record, in the packet's *origin*. On a link it is that of the last *marker* for
the packet's tag, and a marker is sent only when that changes. So packets carry nothing for it.
"""

import enum
import itertools
import struct
from array import array
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from tasuki.fabric import TAG_BYTES
from tasuki.forwarding.flows import flow_hash
from tasuki.p4 import PASS_PORT, Queue

RECORD_HEADER = struct.Struct("<HH")
LARGEST_PACKET_BYTES = 0xFFFF
# A tag's top bit marks a packet that entered beyond its port's demand. The other bits name an entry.
EXCESS = 1 << 8 * TAG_BYTES - 1
TAGS = EXCESS - 1
# The one tag that is left. Such a record is no packet, and holds a tag and the revision of its next packets.
MARKER = EXCESS | TAGS
MARKER_BODY = struct.Struct("<HI")
VXLAN_HEADER_BYTES = 8
VXLAN_HAS_VNI = 0x08
ETHERNET_HEADER_BYTES = 14

# An origin is a native 64-bit word: a packet's revision, the tag that it had here, and the group it took.
REVISION_SHIFT, ORIGIN_SHIFT = 32, 16
ORIGIN_BYTES = 8
REVISIONS = 1 << 32
"""A packet has its revision modulo this, and 0 for none."""
NO_TAG = -1
# A rule that is sampled also puts each frame that its segment takes and gives in this outlet. The tag of
# such a record is the output port, or else one of the other two.
SAMPLES_OUTLET, SAMPLE_ARRIVAL, SAMPLE_DROP = 1 << 20, TAGS, TAGS - 1
# A datagram of an unknown VNI goes whole to this outlet while there is room, of which it takes a little more
# than its size.
STRAYS_OUTLET, STRAY_OVERHEAD_BYTES = SAMPLES_OUTLET + 4, 256
# All other packets wait while segments run. So excess gets this long until the node has caught up.
MOST_EXCESS_S = 0.1
# And one segment gets this long in a *turn* for its held packets. The rest go to this outlet unrun, just as
# they came.
MOST_RUN_S, DEFERRED_OUTLET = 0.025, SAMPLES_OUTLET + 1
# For packets from links it may run that much longer than this for each of their bytes, until the node has
# caught up. So a slow segment cannot take a little from every turn, and a fast one is deferred only
# once it has had the longest turn.
RUN_S_PER_BYTE, LONGEST_TURN_S = 16e-9, 0.1
RELEASED = 0
"""The link by which held packets come back into the loop."""
# For the frames that a segment has made too large for their link, and for those so large that this may yet
# happen. The first takes no more once it has so many bytes, and the second may wait until it has.
GROWN_OUTLET, MAY_GROW_OUTLET, COPIED_BYTES = SAMPLES_OUTLET + 2, SAMPLES_OUTLET + 3, 256 << 10
# For packets that are to wait until a standby has their writes. Such an exit's backup is where they go then.
GATE_OUTLET = SAMPLES_OUTLET + 5
TRACE_BODY = struct.Struct("<QQQ")
"""What a segment puts in those outlets: the size of a frame that grew, or else the fingerprint that it left
with; then the fingerprint that it came with, and the port that it came by."""
_MIXER, _WORD = 0x9E3779B97F4A7C15, (1 << 64) - 1
_BURST_S, _MOST_SAVED_S = 1.0, 600.0
PIECE_BYTES, LARGEST_PIECE_BYTES = 16 << 10, 256 << 10
"""Packets that must wait are kept in *pieces*: batches from one group each, of the first size at most.

Python's work goes by the piece, and adds to the load of a node that is behind already. So pieces are as
large as the second in a hold, and as large as that for a link which can send it in `PIECE_S`.
"""
PIECE_S = 0.001

Records = bytes | bytearray | memoryview


class Runner(Protocol):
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
        """Makes one of those, from the same frame."""

    @property
    def reads_queues(self) -> bool: ...

    def set_queue(self, port: int, queue: Queue, /) -> None:
        """Says what the next packets find ahead of them, if they leave by this port."""


class Event(enum.IntEnum):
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
    REPLICATED = 14
    RUN_US = 15
    ARRIVED = 16
    DEPARTED = ARRIVED + EXCESS


class Exit(NamedTuple):
    """Where a group leads at present, and where if that link dies. `most_bytes` leaves out the tag."""

    outlet: int
    tag: int
    most_bytes: int = LARGEST_PACKET_BYTES
    backup: "Exit | None" = None

    def with_backups(self) -> Iterator["Exit"]:
        yield self
        if self.backup:
            yield from self.backup.with_backups()


class Allowance:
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
    """

    sources: frozenset[int]
    exits: Mapping[int, Exit | None]
    runner: Runner | None = None
    in_port: int = 0
    allowance: Allowance | None = None
    may_defer: bool = False
    sheds_excess: bool = False
    large_bytes: int = LARGEST_PACKET_BYTES


@dataclass(frozen=True, slots=True)
class IngressRule:
    """For a VNI: a flow takes the group whose number is how many of `bounds` are at or below its hash.

    A frame longer than `most_bytes` goes to the outlet `too_big` instead, with this rule's tag.
    One that is within `growth_bytes` of that is copied to `MAY_GROW_OUTLET`.
    """

    tag: int
    bounds: tuple[int, ...]
    exits: Mapping[int, Exit | None]
    most_bytes: int
    too_big: int
    growth_bytes: int = 0


class Loop(Protocol):
    """What `PacketLoop` and its native twin both offer."""

    def set_budget(self, budget_bytes: int, /) -> None: ...
    def set_rule(self, tag: int, rule: Rule | None, /) -> None: ...
    def set_ingress(self, vni: int, rule: IngressRule | None, /) -> None: ...
    def set_sampled(self, tag: int, is_sampled: bool, /) -> None: ...
    def keep_strays(self, room_bytes: int, /) -> None: ...
    def process(self, link: int, records: Records, /) -> None: ...
    def enter(self, datagrams: Records, /) -> None: ...
    def take(self) -> list[tuple[int, bytes, bytes]]: ...
    def take_counts(self) -> list[tuple[int, int, int]]: ...
    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes: ...
    def forget_markers(self, link: int, /) -> None: ...
    def begin_turn(self) -> None: ...
    def has_deferred(self) -> bool: ...
    def divide(self, records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]: ...
    def readdress(
        self, records: bytes, origins: bytes, tag: int, group: int, exit_: Exit, /
    ) -> tuple[bytes, bytes]: ...
    def shed_excess(self, records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]: ...


def origin(revision: int, tag: int, group: int) -> int:
    return revision << REVISION_SHIFT | tag << ORIGIN_SHIFT | group


def split_origin(word: int) -> tuple[int, int, int]:
    """Returns the revision, the tag and the group."""
    revision, place = divmod(word, REVISIONS)
    return revision, *divmod(place, 1 << ORIGIN_SHIFT)


def fingerprint(frame: bytes) -> int:
    """Returns a hash of all of a frame's bytes. Only a sender that means to can make two of them equal."""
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


class _Packet(NamedTuple):
    frame: bytes
    mark: int
    revision: int = 0


class PacketLoop:
    """`cpu_clock` gives the thread's processor time. The default clocks never move.

    `queue_between` says what a packet finds between two links. Without a datapath, queues are empty.
    """

    def __init__(
        self, budget_bytes: int, cpu_clock: Callable[[], float] = float, clock: Callable[[], float] = float
    ) -> None:
        self._cpu_clock, self._clock = cpu_clock, clock
        self.excess_s = 0.0  # The time that segments have spent on excess since the node last caught up.
        self.is_behind = False  # Set while some link has more waiting than was read.
        self._turn_s: defaultdict[int, float] = defaultdict(float)  # By the runner's `id`.
        self._debt_s: defaultdict[int, float] = defaultdict(float)  # Since the node last caught up.
        self._deferred: set[int] = set()  # In this turn.
        self._most_carried_bytes = budget_bytes - TAG_BYTES
        self._rules: dict[int, Rule | None] = {}
        self._ingress: dict[int, IngressRule | None] = {}
        self._sampled: set[int] = set()
        self._stray_room_bytes = 0
        self.outlets: dict[int, tuple[bytearray, array[int]]] = {}
        self.queue_between: Callable[[int, int], Queue] | None = None
        self.ran = False  # Set when a segment runs.
        self._counts: Counter[tuple[int, int]] = Counter()
        self._sent_markers: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self._received_markers: defaultdict[int, dict[int, int]] = defaultdict(dict)

    def set_budget(self, budget_bytes: int, /) -> None:
        self._most_carried_bytes = budget_bytes - TAG_BYTES

    def set_rule(self, tag: int, rule: Rule | None, /) -> None:
        self._rules[tag] = rule
        self._sampled.discard(tag)

    def set_sampled(self, tag: int, is_sampled: bool, /) -> None:
        """Holds for a tag's present rule, if it has one."""
        if is_sampled:
            self._sampled.add(tag)
        else:
            self._sampled.discard(tag)

    def set_ingress(self, vni: int, rule: IngressRule | None, /) -> None:
        self._ingress[vni] = rule

    def keep_strays(self, room_bytes: int, /) -> None:
        """Puts datagrams of unknown VNIs out from now on, until they have used up this room."""
        self._stray_room_bytes = room_bytes

    def process(self, link: int, records: Records, /) -> None:
        """Takes a batch that came over a link."""
        for marked_tag, packet in split_records(records):
            tag, mark = marked_tag & ~EXCESS, marked_tag & EXCESS
            rule = self._rules.get(tag)
            if marked_tag == NO_TAG:
                self._counts[NO_TAG, Event.MALFORMED] += 1
            elif marked_tag == MARKER and len(packet) == MARKER_BODY.size:
                tag, revision = MARKER_BODY.unpack(packet)
                self._received_markers[link][tag & ~EXCESS] = revision
            elif rule is None or link not in rule.sources:
                self._counts[NO_TAG, Event.UNKNOWN_TAG] += 1
            else:
                self._counts[tag, Event.ARRIVED + link] += 1
                self._show_queues(rule, link)
                self._pass(tag, rule, link, _Packet(packet, mark, self._received_markers[link].get(tag, 0)))

    def enter(self, datagrams: Records, /) -> None:
        """Takes VXLAN datagrams from hosts, one to a record. Only the VNI decides their tag.

        A record's own tag is `EXCESS` or 0, and the packet keeps that mark from hop to hop.
        """
        for mark, datagram in split_records(datagrams):
            frame = datagram[VXLAN_HEADER_BYTES:]
            if mark == NO_TAG or len(frame) < ETHERNET_HEADER_BYTES or not datagram[0] & VXLAN_HAS_VNI:
                self._counts[NO_TAG, Event.MALFORMED] += 1
            elif (rule := self._ingress.get(int.from_bytes(datagram[4:7], "big"))) is None:
                self._stray(_Packet(datagram, mark & EXCESS))
            else:
                self._counts[rule.tag, Event.ENTERED] += 1
                if len(frame) > rule.most_bytes:
                    self._append(rule.tag, 0, Exit(rule.too_big, rule.tag), _Packet(frame, mark & EXCESS))
                else:
                    if len(frame) > rule.most_bytes - rule.growth_bytes:
                        self._append(rule.tag, 0, Exit(MAY_GROW_OUTLET, rule.tag), _Packet(frame, 0))
                    group = bisect_right(rule.bounds, flow_hash(frame)) if rule.bounds else 0
                    self._leave(rule.tag, group, rule.exits.get(group), _Packet(frame, mark & EXCESS))

    def next_hop(self, link: int, tag: int) -> Exit | None:
        """Returns where a tag from this link is passed on to, if its entry does nothing else."""
        rule = self._rules.get(tag)
        return rule.exits.get(0) if rule and link in rule.sources and not rule.runner else None

    def fail_over(self, dead_links: Collection[int]) -> None:
        """Moves what waits for links that have died to the backups. A packet that has none stays."""
        for link in dead_links:
            records, origins = self.outlets.pop(link, (bytearray(), array("Q")))
            for each, (next_tag, frame) in zip(origins, split_records(records), strict=True):
                revision, tag, group = split_origin(each)
                packet = _Packet(frame, next_tag & EXCESS, revision)
                if backup := self._first_live_exit(tag, group, dead_links):
                    self._counts[tag, Event.DEPARTED + link] -= 1
                    self._leave(tag, group, backup, packet)
                else:
                    self._append(tag, group, Exit(link, next_tag), packet)

    def take(self) -> list[tuple[int, bytes, bytes]]:
        """Empties the outlets. For each that has packets: its number, their records, and their origins."""
        outlets, self.outlets = self.outlets, {}
        if not self.is_behind:
            self.excess_s = 0
        return [(outlet, bytes(records), origins.tobytes()) for outlet, (records, origins) in outlets.items()]

    def begin_turn(self) -> None:
        """Gives every segment its time again, unless later packets would then overtake deferred ones."""
        if not self.has_deferred():
            self._turn_s.clear()
            self._deferred.clear()
            if not self.is_behind:
                self._debt_s.clear()

    def has_deferred(self) -> bool:
        return DEFERRED_OUTLET in self.outlets

    def take_counts(self) -> list[tuple[int, int, int]]:
        """Each tag, event and how often it happened since the last call."""
        counts, self._counts = self._counts, Counter()
        return [(tag, event, count) for (tag, event), count in counts.items() if count]

    def with_markers(self, link: int, records: bytes | bytearray, origins: bytes, /) -> bytes:
        """Returns what to send on a link for these records, which must then be sent."""
        sent, marked = self._sent_markers[link], bytearray()
        for each, (tag, packet) in zip(memoryview(origins).cast("Q"), split_records(records), strict=True):
            if (revision := each >> REVISION_SHIFT) != sent.get(tag & ~EXCESS, 0):
                sent[tag & ~EXCESS] = revision
                marked += record(MARKER, MARKER_BODY.pack(tag & ~EXCESS, revision))
            marked += record(tag, packet)
        return bytes(marked)

    def forget_markers(self, link: int, /) -> None:
        """The link's session has ended, and both ends start the next one with no markers."""
        self._sent_markers.pop(link, None)
        self._received_markers.pop(link, None)

    def divide(self, records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]:
        """Returns a batch's pieces, in the order in which they began. Each group's packets stay in order."""
        pieces: list[tuple[bytearray, array[int]]] = []
        newest: dict[int, tuple[bytearray, array[int]]] = {}
        for each, (tag, packet) in zip(memoryview(origins).cast("Q"), split_records(records), strict=True):
            place = each % REVISIONS
            if place not in newest or len(newest[place][0]) + len(record(tag, packet)) > most_bytes:
                newest[place] = bytearray(), array("Q")
                pieces.append(newest[place])
            newest[place][0].extend(record(tag, packet))
            newest[place][1].append(each)
        return [(bytes(piece), words.tobytes()) for piece, words in pieces]

    def readdress(
        self, records: bytes, origins: bytes, tag: int, group: int, exit_: Exit, /
    ) -> tuple[bytes, bytes]:
        """Returns those packets that fit an exit, as if they had taken it. Marks and revisions are kept."""
        fitting, words = bytearray(), array("Q")
        for each, (old, packet) in zip(memoryview(origins).cast("Q"), split_records(records), strict=True):
            if len(packet) <= exit_.most_bytes:
                fitting += record(exit_.tag | old & EXCESS, packet)
                words.append(origin(each >> REVISION_SHIFT, tag, group))
        return bytes(fitting), words.tobytes()

    def shed_excess(self, records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]:
        """Returns the packets within their demand, and the oldest others for which those leave room."""
        packets = list(zip(memoryview(origins).cast("Q"), split_records(records), strict=True))
        room_bytes -= sum(len(record(tag, packet)) for _, (tag, packet) in packets if not tag & EXCESS)
        kept, words = bytearray(), array("Q")
        for each, (tag, packet) in packets:
            room_bytes -= len(record(tag, packet)) if tag & EXCESS else 0
            if not tag & EXCESS or room_bytes >= 0:
                kept += record(tag, packet)
                words.append(each)
        return bytes(kept), words.tobytes()

    def _first_live_exit(self, tag: int, group: int, dead_links: Collection[int]) -> Exit | None:
        entrances = (rule for rule in self._ingress.values() if rule and rule.tag == tag)
        rule = self._rules.get(tag) or next(entrances, None)
        first = rule.exits.get(group) if rule else None
        for exit_ in first.with_backups() if first else ():
            if exit_.outlet not in dead_links:
                return exit_
        return None

    def _show_queues(self, rule: Rule, link: int) -> None:
        if self.queue_between and rule.runner and rule.runner.reads_queues:
            for port, exit_ in rule.exits.items():
                onward = exit_.backup if exit_ and exit_.outlet == GATE_OUTLET else exit_
                rule.runner.set_queue(port, self.queue_between(link, onward.outlet) if onward else Queue())

    def _pass(self, tag: int, rule: Rule, link: int, packet: _Packet) -> None:
        if rule.runner is None:
            self._leave(tag, 0, rule.exits.get(0), packet)
        elif packet.mark and (rule.sheds_excess or self.excess_s > MOST_EXCESS_S):
            self._counts[tag, Event.OVER_DEMAND] += 1
        elif rule.may_defer and self._is_out_of_time(id(rule.runner), link):
            self._append(tag, 0, Exit(DEFERRED_OUTLET, tag), packet)
        elif (revision := rule.runner.meet(packet.revision, rule.in_port != PASS_PORT)) is None:
            self._counts[tag, Event.TOO_LATE] += 1
        else:
            started_s = self._cpu_clock()
            self._run(tag, rule, rule.runner, packet._replace(revision=revision))
            if rule.may_defer and (run_s := self._cpu_clock() - started_s):
                self._turn_s[key := id(rule.runner)] += run_s
                self._debt_s[key] = max(self._debt_s[key] + run_s - len(packet.frame) * RUN_S_PER_BYTE, 0)
                self._counts[tag, Event.RUN_US] += round(run_s * 1e6)

    def _is_out_of_time(self, runner: int, link: int) -> bool:
        """Once it is, it stays so for the turn, or later packets would overtake the deferred ones."""
        spent_s = self._turn_s[runner] if link == RELEASED else self._debt_s[runner]
        if spent_s > MOST_RUN_S or self._turn_s[runner] > LONGEST_TURN_S:
            self._deferred.add(runner)
        return runner in self._deferred

    def _run(self, tag: int, rule: Rule, runner: Runner, packet: _Packet) -> None:
        """Runs a packet and each of its copies. From the first copy beyond the allowance, they are excess."""
        self.ran, started_s, mark = True, self._cpu_clock(), packet.mark
        self._sample(tag, SAMPLE_ARRIVAL, packet.frame)
        port, frame, carried_bytes = runner.process(rule.in_port, packet.frame)
        for number in itertools.count():
            if not mark:
                size_bytes = 0 if port is None else len(frame)
                allowance = rule.allowance
                is_allowed = allowance and allowance.spend(size_bytes, self._clock(), is_copy=number > 0)
                if number and not is_allowed:
                    mark, started_s = EXCESS, self._cpu_clock()
            leaving = _Packet(frame, mark, packet.revision)
            self._leave_segment(tag, rule, port, carried_bytes, leaving, came=packet.frame)
            if not runner.waiting_copies:
                break
            if mark and self.excess_s + self._cpu_clock() - started_s > MOST_EXCESS_S:
                self._counts[tag, Event.REPLICATED] += runner.waiting_copies
                self._counts[tag, Event.OVER_DEMAND] += runner.waiting_copies
                break
            port, frame, carried_bytes = runner.next_copy(packet.frame)
            self._counts[tag, Event.REPLICATED] += 1
        if mark:
            self.excess_s += self._cpu_clock() - started_s

    def _leave_segment(
        self, tag: int, rule: Rule, port: int | None, carried_bytes: int, packet: _Packet, *, came: bytes
    ) -> None:
        self._counts[tag, Event.RAN] += 1
        self._sample(tag, SAMPLE_DROP if port is None else port, packet.frame)
        if port is None:
            self._counts[tag, Event.PROGRAM] += 1
        elif port == PASS_PORT and not packet.frame:
            self._counts[tag, Event.CLONE_LOST] += 1
        elif port not in rule.exits:
            self._counts[tag, Event.TOO_MANY_PASSES if port == PASS_PORT else Event.NO_SUCH_PORT] += 1
        elif carried_bytes > self._most_carried_bytes:
            self._counts[tag, Event.OVER_BUDGET] += 1
        else:
            self._leave(tag, port, exit_ := rule.exits[port], packet)
            if exit_ and len(packet.frame) > exit_.most_bytes:
                if GROWN_OUTLET not in self.outlets or len(self.outlets[GROWN_OUTLET][0]) < COPIED_BYTES:
                    self._trace(tag, rule, GROWN_OUTLET, len(packet.frame), came)
            elif exit_ and len(packet.frame) > rule.large_bytes:
                self._trace(tag, rule, MAY_GROW_OUTLET, fingerprint(packet.frame), came)

    def _trace(self, tag: int, rule: Rule, outlet: int, outcome: int, came: bytes) -> None:
        body = TRACE_BODY.pack(outcome, fingerprint(came), rule.in_port)
        self._append(tag, 0, Exit(outlet, tag), _Packet(body, 0))

    def _leave(self, tag: int, group: int, exit_: Exit | None, packet: _Packet) -> None:
        if exit_ is None:
            self._counts[tag, Event.NO_PATH] += 1
        elif len(packet.frame) > exit_.most_bytes:
            self._counts[tag, Event.TOO_BIG] += 1
        else:
            self._counts[tag, Event.DEPARTED + exit_.outlet] += 1
            self._append(tag, group, exit_, packet)

    def _stray(self, datagram: _Packet) -> None:
        if self._stray_room_bytes > 0:
            self._stray_room_bytes -= len(datagram.frame) + STRAY_OVERHEAD_BYTES
            self._append(0, 0, Exit(STRAYS_OUTLET, 0), datagram)
        else:
            self._counts[NO_TAG, Event.UNKNOWN_VNI] += 1

    def _sample(self, tag: int, kind: int, frame: bytes) -> None:
        if tag in self._sampled:
            kept = b"" if kind == SAMPLE_DROP else frame[:LARGEST_PACKET_BYTES]
            self._append(tag, 0, Exit(SAMPLES_OUTLET, kind), _Packet(kept, 0))

    def _append(self, tag: int, group: int, exit_: Exit, packet: _Packet) -> None:
        if exit_.outlet not in self.outlets:
            self.outlets[exit_.outlet] = bytearray(), array("Q")
        records, origins = self.outlets[exit_.outlet]
        records += record(exit_.tag | packet.mark, packet.frame)
        origins.append(origin(packet.revision, tag, group))
