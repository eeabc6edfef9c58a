"""The reference packet loop, in Python. The native loop is tested against it."""

import itertools
import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple, cast

from tasuki.fabric import TAG_BYTES
from tasuki.forwarding.flow_order import RegisterMarks
from tasuki.forwarding.flows import flow_hash
from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.lane_holds import HeldPacket, LaneHolds, LaneKey, lease_end
from tasuki.forwarding.marks import NO_MARK, Mark, MarkRenumbering
from tasuki.forwarding.packets import (
    COPIED_BYTES,
    DEFERRED_OUTLET,
    ETHERNET_HEADER_BYTES,
    EXCESS,
    GATE_OUTLETS,
    GROWN_OUTLET,
    LARGEST_PACKET_BYTES,
    LONGEST_TURN_S,
    MARK_MARKER,
    MARKER,
    MAY_GROW_OUTLET,
    MOST_EXCESS_S,
    MOST_RUN_S,
    NO_ROUTE_OUTLET,
    NO_TAG,
    RECORD_HEADER,
    RELEASED,
    REVISION_MARKER,
    RUN_S_PER_BYTE,
    SAMPLE_ARRIVAL,
    SAMPLE_DROP,
    SAMPLES_OUTLET,
    STRAY_OVERHEAD_BYTES,
    STRAYS_OUTLET,
    TRACE_BODY,
    VXLAN_HAS_VNI,
    VXLAN_HEADER_BYTES,
    GroupExit,
    IngressRule,
    PacketEvent,
    Records,
    Rule,
    SegmentRunner,
    drop_after_segment,
    fingerprint,
    origin,
    record,
    split_origins,
    split_records,
)
from tasuki.p4 import PASS_PORT, OutputQueue


class _LoopPacket(NamedTuple):
    """`excess` is `EXCESS` or 0."""

    frame: bytes
    excess: int
    revision: int = 0
    mark: Mark = NO_MARK


class _WaitingPacket(NamedTuple):
    """A packet of a batch, with its next tag, the tag that it had here and the group that it took."""

    packet: _LoopPacket
    next_tag: int
    tag: int
    group: int

    @property
    def size_bytes(self) -> int:
        return RECORD_HEADER.size + len(self.packet.frame)


def _unpack(records: Records, origins: Records) -> Iterator[_WaitingPacket]:
    for (next_tag, frame), (revision, tag, group, mark) in zip(
        split_records(records), split_origins(origins), strict=True
    ):
        yield _WaitingPacket(
            _LoopPacket(frame, next_tag & EXCESS, revision, mark), next_tag & ~EXCESS, tag, group
        )


def _pack(batch: Iterable[_WaitingPacket]) -> tuple[bytes, bytes]:
    records, origins = bytearray(), bytearray()
    for packet, next_tag, tag, group in batch:
        records += record(next_tag | packet.excess, packet.frame)
        origins += origin(packet.revision, tag, group, packet.mark)
    return bytes(records), bytes(origins)


class _Markers:
    """One direction of a link. By tag, the revision and the mark that the next packet has with no marker."""

    def __init__(self) -> None:
        self._revisions: dict[int, int] = {}
        self._marks: dict[int, Mark] = {}

    def write(self, tag: int, revision: int, mark: Mark) -> bytes:
        """Returns the markers that must go ahead of a packet."""
        markers = b""
        if revision != self._revisions.get(tag, 0):
            markers += record(MARKER, REVISION_MARKER.pack(tag, revision))
        if mark != self._marks.get(tag, NO_MARK):
            markers += record(MARKER, MARK_MARKER.pack(tag, *mark))
        self._revisions[tag], self._marks[tag] = revision, mark.following
        return markers

    def read(self, body: bytes) -> None:
        if len(body) == REVISION_MARKER.size:
            tag, revision = REVISION_MARKER.unpack(body)
            self._revisions[tag & ~EXCESS] = revision
        else:
            tag, lane, number = MARK_MARKER.unpack(body)
            self._marks[tag & ~EXCESS] = Mark(lane, number)

    def count(self, tag: int) -> tuple[int, Mark]:
        """Returns the revision and the mark of a packet that has arrived."""
        if mark := self._marks.get(tag):
            self._marks[tag] = mark.following
        return self._revisions.get(tag, 0), mark or NO_MARK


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
        self._holds = LaneHolds()
        self._sampled: set[int] = set()
        self._stray_room_bytes = 0
        self.outlets: dict[int, tuple[bytearray, bytearray]] = {}
        self.queue_between: Callable[[int, int], OutputQueue] | None = None
        self.ran = False  # Set when a segment with registers runs.
        self._counts: Counter[tuple[int, int]] = Counter()
        self._sent_markers: defaultdict[int, _Markers] = defaultdict(_Markers)
        self._received_markers: defaultdict[int, _Markers] = defaultdict(_Markers)
        self._met = RegisterMarks()
        self._renumberings: dict[int, MarkRenumbering] = {}  # By tag.
        self.kept = KeptCounts()

    def keep_counts_in(self, kept: KeptCounts, /) -> None:
        self.kept = kept

    def set_budget(self, budget_bytes: int, /) -> None:
        self._most_carried_bytes = budget_bytes - TAG_BYTES

    def set_rule(self, tag: int, rule: Rule | None, /) -> None:
        self._rules[tag] = rule and rule.unshared()
        self._sampled.discard(tag)
        if rule and rule.runner:
            self._renumberings[tag] = MarkRenumbering(rule.ordering.copy_bits)

    def set_sampled(self, tag: int, is_sampled: bool, /) -> None:
        """Turns sampling on or off for a tag's present rule, if it has one."""
        if is_sampled:
            self._sampled.add(tag)
        else:
            self._sampled.discard(tag)

    def set_ingress(self, vni: int, rule: IngressRule | None, /) -> None:
        self._ingress[vni] = rule
        self._give_up(
            [each for each in self._holds.packets if each.vni == vni and lease_end(rule, each) is None]
        )

    def held(self, vni: int, /) -> dict[int, int]:
        """Counts, by group, the packets of a port that wait for a lease."""
        return {lane.group: len(packets) for lane, packets in self._holds.packets.items() if lane.vni == vni}

    def release_held(self) -> bool:
        """Sends on a turn's worth from each hold whose lane has a lease. Says whether more could go."""
        for lane in list(filter(self._has_a_lease, self._holds.packets)):
            exit_ = cast(IngressRule, self._ingress[lane.vni]).exits[lane.group]
            for frame, excess, mark in self._holds.take(lane):
                self._leave(lane.tag, lane.group, exit_, _LoopPacket(frame, excess, 0, mark))
        return any(map(self._has_a_lease, self._holds.packets))

    def give_up_held(self, vni: int, /) -> None:
        """Moves all of a port's packets that wait for a lease to `NO_ROUTE_OUTLET`."""
        self._give_up([lane for lane in self._holds.packets if lane.vni == vni])

    def _give_up(self, lanes: list[LaneKey]) -> None:
        for lane in lanes:
            for frame, excess, mark in self._holds.take(lane, math.inf):
                self._append(
                    lane.tag,
                    lane.group,
                    GroupExit(NO_ROUTE_OUTLET, lane.tag),
                    _LoopPacket(frame, excess, 0, mark),
                )

    def _has_a_lease(self, lane: LaneKey) -> bool:
        end = lease_end(self._ingress[lane.vni], lane)
        return end is None or end > self._clock()

    def keep_strays(self, room_bytes: int, /) -> None:
        """Puts datagrams of unknown VNIs out from now on, until they have used up this room."""
        self._stray_room_bytes = room_bytes

    def process(self, link: int, records: Records, /) -> None:
        """Takes a batch that came over a link."""
        markers = self._received_markers[link]
        for whole_tag, frame in split_records(records):
            if whole_tag == NO_TAG:
                self._counts[NO_TAG, PacketEvent.MALFORMED] += 1
            elif whole_tag == MARKER and len(frame) in (REVISION_MARKER.size, MARK_MARKER.size):
                markers.read(frame)
            else:
                tag = whole_tag & ~EXCESS
                self._arrive(link, tag, _LoopPacket(frame, whole_tag & EXCESS, *markers.count(tag)))

    def enter(self, datagrams: Records, /) -> None:
        """Takes VXLAN datagrams from hosts, one to a record. Only the VNI decides their tag.

        A record's own tag is `EXCESS` or 0, and the packet keeps that bit from hop to hop.
        """
        for excess, datagram in split_records(datagrams):
            frame = datagram[VXLAN_HEADER_BYTES:]
            if excess == NO_TAG or len(frame) < ETHERNET_HEADER_BYTES or not datagram[0] & VXLAN_HAS_VNI:
                self._counts[NO_TAG, PacketEvent.MALFORMED] += 1
            elif (rule := self._ingress.get(vni := int.from_bytes(datagram[4:7], "big"))) is None:
                self._stray(_LoopPacket(datagram, excess & EXCESS))
            else:
                self._enter(vni, rule, frame, excess & EXCESS)

    def _enter(self, vni: int, rule: IngressRule, frame: bytes, excess: int) -> None:
        self._counts[rule.tag, PacketEvent.ENTERED] += 1
        if rule.renewals:
            rule.renewals[0] = self._clock()
        if len(frame) > rule.most_bytes:
            self._counts[rule.tag, PacketEvent.TOO_BIG] += 1
            if self._has_room_for_copies(rule.too_big):
                self._append(rule.tag, 0, GroupExit(rule.too_big, rule.tag), _LoopPacket(frame, excess))
            return
        if len(frame) > rule.most_bytes - rule.growth_bytes:
            self._append(rule.tag, 0, GroupExit(MAY_GROW_OUTLET, rule.tag), _LoopPacket(frame, 0))
        group = bisect_right(rule.bounds, flow_hash(frame)) if rule.bounds else 0
        mark = rule.lanes.next_mark(group) if rule.lanes else NO_MARK
        lane = LaneKey(vni, rule.tag, group, rule.tenant)
        if self._has_a_lease(lane) and lane not in self._holds.packets:
            self._leave(rule.tag, group, rule.exits.get(group), _LoopPacket(frame, excess, 0, mark))
        elif not self._holds.put(lane, HeldPacket(frame, excess, mark)):
            self._counts[rule.tag, PacketEvent.NO_PATH] += 1

    def enter_frames(self, header: bytes, records: bytes, /) -> None:
        """Takes each record's frame as if it had come from a host, behind this VXLAN header."""
        self.enter(b"".join(record(tag & EXCESS, header + frame) for tag, frame in split_records(records)))

    def fail_over(self, dead_links: Collection[int]) -> None:
        """Moves what waits for links that have died to the backups. A packet with no backup stays."""
        for link in dead_links:
            for packet, next_tag, tag, group in _unpack(*self.outlets.pop(link, (b"", b""))):
                if backup := self._first_live_exit(tag, group, dead_links):
                    self._counts[tag, PacketEvent.DEPARTED + link] -= 1
                    self._leave(tag, group, backup, packet)
                else:
                    self._append(tag, group, GroupExit(link, next_tag), packet)

    def take(self) -> list[tuple[int, bytes, bytes]]:
        """Empties the outlets. For each that has packets: its number, their records, and their origins."""
        outlets, self.outlets = self.outlets, {}
        if not self.is_behind:
            self.excess_s = 0
        return [(outlet, bytes(records), bytes(origins)) for outlet, (records, origins) in outlets.items()]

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
        markers, marked = self._sent_markers[link], bytearray()
        for (tag, frame), (revision, _, _, mark) in zip(
            split_records(records), split_origins(origins), strict=True
        ):
            marked += markers.write(tag & ~EXCESS, revision, mark) + record(tag, frame)
        return bytes(marked)

    def forget_markers(self, link: int, /) -> None:
        """The link's session has ended, and both ends start the next one with no markers."""
        self._sent_markers.pop(link, None)
        self._received_markers.pop(link, None)

    def marks(self, table: int, /) -> bytes:
        return self._met.snapshot(table)

    def merge_marks(self, table: int, snapshot: bytes, /) -> None:
        self._met.merge(table, snapshot)

    def forget_marks(self, table: int, /) -> None:
        self._met.forget(table)

    def divide(self, records: bytes, origins: bytes, most_bytes: int, /) -> list[tuple[bytes, bytes]]:
        """Returns a batch's pieces, in the order in which they began. Each group's packets stay in order."""
        pieces: list[list[_WaitingPacket]] = []
        newest: dict[tuple[int, int], list[_WaitingPacket]] = {}
        sizes_bytes: dict[tuple[int, int], int] = {}
        for each in _unpack(records, origins):
            place = each.tag, each.group
            if place not in newest or sizes_bytes[place] + each.size_bytes > most_bytes:
                newest[place], sizes_bytes[place] = [], 0
                pieces.append(newest[place])
            newest[place].append(each)
            sizes_bytes[place] += each.size_bytes
        return list(map(_pack, pieces))

    def readdress(
        self, records: bytes, origins: bytes, tag: int, group: int, exit_: GroupExit, /
    ) -> tuple[bytes, bytes]:
        """Returns the packets that fit an exit, as if they had taken it."""
        packets = (each.packet for each in _unpack(records, origins))
        return _pack(
            _WaitingPacket(each, exit_.tag, tag, group)
            for each in packets
            if len(each.frame) <= exit_.most_bytes
        )

    def shed_excess(self, records: bytes, origins: bytes, room_bytes: float, /) -> tuple[bytes, bytes]:
        """Returns the packets within their demand, and as many of the oldest excess packets as still fit."""
        batch, kept = list(_unpack(records, origins)), []
        room_bytes -= sum(each.size_bytes for each in batch if not each.packet.excess)
        for each in batch:
            room_bytes -= each.size_bytes if each.packet.excess else 0
            if not each.packet.excess or room_bytes >= 0:
                kept.append(each)
        return _pack(kept)

    def sort_by_marks(self, records: bytes, origins: bytes, /) -> tuple[bytes, bytes]:
        """Returns a batch in which each flow's packets have the order in which they entered."""
        return _pack(sorted(_unpack(records, origins), key=lambda each: each.packet.mark.seniority))

    def _arrive(self, link: int, tag: int, packet: _LoopPacket) -> None:
        rule = self._rules.get(tag)
        if rule is None or link not in rule.sources:
            self._counts[NO_TAG, PacketEvent.UNKNOWN_TAG] += 1
        else:
            self._counts[tag, PacketEvent.ARRIVED + link] += 1
            self._show_queues(rule, link)
            self._pass(tag, rule, link, packet)

    def _first_live_exit(self, tag: int, group: int, dead_links: Collection[int]) -> GroupExit | None:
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
                onward = exit_.backup if exit_ and exit_.outlet >= GATE_OUTLETS else exit_
                rule.runner.set_queue(
                    port, self.queue_between(link, onward.outlet) if onward else OutputQueue()
                )

    def _pass(self, tag: int, rule: Rule, link: int, packet: _LoopPacket) -> None:
        if rule.runner is None:
            self._sample(tag, SAMPLE_ARRIVAL, packet.frame)
            self._leave(tag, 0, rule.exits.get(0), packet)
        elif packet.excess and (rule.sheds_excess or self.excess_s > MOST_EXCESS_S):
            self._counts[tag, PacketEvent.OVER_DEMAND] += 1
        elif rule.may_defer and self._is_out_of_time(id(rule.runner), link):
            self._append(tag, 0, GroupExit(DEFERRED_OUTLET, tag), packet)
        elif (revision := rule.runner.meet(packet.revision, rule.in_port != PASS_PORT)) is None:
            self._counts[tag, PacketEvent.TOO_LATE] += 1
        elif not self._is_in_order(rule, packet):
            self._counts[tag, PacketEvent.OVERTAKEN] += 1
        else:
            started_s = self._cpu_clock()
            self._run(tag, rule, rule.runner, packet._replace(revision=revision))
            if rule.may_defer and (run_s := self._cpu_clock() - started_s):
                self._turn_s[key := id(rule.runner)] += run_s
                self._debt_s[key] = max(self._debt_s[key] + run_s - len(packet.frame) * RUN_S_PER_BYTE, 0)
                self._counts[tag, PacketEvent.RUN_US] += round(run_s * 1e6)

    def _is_in_order(self, rule: Rule, packet: _LoopPacket) -> bool:
        return self._met.admit(rule.ordering, packet.mark, packet.frame)

    def _is_out_of_time(self, runner: int, link: int) -> bool:
        """Whether a runner is out of time.

        That lasts all turn, or later packets would overtake deferred ones.
        """
        spent_s = self._turn_s[runner] if link == RELEASED else self._debt_s[runner]
        if spent_s > MOST_RUN_S or self._turn_s[runner] > LONGEST_TURN_S:
            self._deferred.add(runner)
        return runner in self._deferred

    def _run(self, tag: int, rule: Rule, runner: SegmentRunner, packet: _LoopPacket) -> None:
        """Runs a packet and each of its copies. From the first copy beyond the allowance, they are excess."""
        self.ran |= rule.holder != NO_TAG
        started_s, excess = self._cpu_clock(), packet.excess
        self._sample(tag, SAMPLE_ARRIVAL, packet.frame)
        self._renumberings[tag].take(packet.mark)
        port, frame, carried_bytes = runner.process(rule.in_port, packet.frame)
        for number in itertools.count():
            if not excess:
                size_bytes = 0 if port is None else len(frame)
                allowance = rule.allowance
                is_allowed = allowance and allowance.spend(size_bytes, self._clock(), is_copy=number > 0)
                if number and not is_allowed:
                    excess, started_s = EXCESS, self._cpu_clock()
            leaving = _LoopPacket(frame, excess, packet.revision)
            self._leave_segment(tag, rule, port, carried_bytes, leaving, came=packet.frame)
            if not runner.waiting_copies:
                break
            if excess and self.excess_s + self._cpu_clock() - started_s > MOST_EXCESS_S:
                self._counts[tag, PacketEvent.REPLICATED] += runner.waiting_copies
                self._counts[tag, PacketEvent.OVER_DEMAND] += runner.waiting_copies
                break
            port, frame, carried_bytes = runner.next_copy(packet.frame)
            self._counts[tag, PacketEvent.REPLICATED] += 1
        if excess:
            self.excess_s += self._cpu_clock() - started_s

    def _leave_segment(
        self, tag: int, rule: Rule, port: int | None, carried_bytes: int, packet: _LoopPacket, *, came: bytes
    ) -> None:
        self._counts[tag, PacketEvent.RAN] += 1
        self._sample(tag, SAMPLE_DROP if port is None else port, packet.frame)
        if drop := drop_after_segment(port, packet.frame, rule.exits):
            self._counts[tag, drop] += 1
        elif carried_bytes > self._most_carried_bytes:
            self._counts[tag, PacketEvent.OVER_BUDGET] += 1
        elif port is not None:
            if port == rule.ordering.group:
                packet = packet._replace(mark=self._renumberings[tag].give())
            self._leave(tag, port, exit_ := rule.exits[port], packet)
            if exit_ and len(packet.frame) > exit_.most_bytes:
                if self._has_room_for_copies(GROWN_OUTLET):
                    self._trace(tag, rule, GROWN_OUTLET, len(packet.frame), came)
            elif exit_ and len(packet.frame) > rule.large_bytes:
                self._trace(tag, rule, MAY_GROW_OUTLET, fingerprint(packet.frame), came)

    def _has_room_for_copies(self, outlet: int) -> bool:
        return outlet not in self.outlets or len(self.outlets[outlet][0]) < COPIED_BYTES

    def _trace(self, tag: int, rule: Rule, outlet: int, outcome: int, came: bytes) -> None:
        body = TRACE_BODY.pack(outcome, fingerprint(came), rule.in_port)
        self._append(tag, 0, GroupExit(outlet, tag), _LoopPacket(body, 0))

    def _leave(self, tag: int, group: int, exit_: GroupExit | None, packet: _LoopPacket) -> None:
        if exit_ is None:
            self._counts[tag, PacketEvent.NO_PATH] += 1
        elif len(packet.frame) > exit_.most_bytes:
            self._counts[tag, PacketEvent.TOO_BIG] += 1
        else:
            self._counts[tag, PacketEvent.DEPARTED + exit_.outlet] += 1
            self._append(tag, group, exit_, packet)

    def _stray(self, datagram: _LoopPacket) -> None:
        if self._stray_room_bytes > 0:
            self._stray_room_bytes -= len(datagram.frame) + STRAY_OVERHEAD_BYTES
            self._append(0, 0, GroupExit(STRAYS_OUTLET, 0), datagram)
        else:
            self._counts[NO_TAG, PacketEvent.UNKNOWN_VNI] += 1

    def _sample(self, tag: int, kind: int, frame: bytes) -> None:
        if tag in self._sampled:
            kept = b"" if kind == SAMPLE_DROP else frame[:LARGEST_PACKET_BYTES]
            self._append(tag, 0, GroupExit(SAMPLES_OUTLET, kind), _LoopPacket(kept, 0))

    def _append(self, tag: int, group: int, exit_: GroupExit, packet: _LoopPacket) -> None:
        if exit_.outlet not in self.outlets:
            self.outlets[exit_.outlet] = bytearray(), bytearray()
        records, origins = self.outlets[exit_.outlet]
        records += record(exit_.tag | packet.excess, packet.frame)
        origins += origin(packet.revision, tag, group, packet.mark)
