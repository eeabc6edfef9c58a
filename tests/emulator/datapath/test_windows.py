"""A rack keeps the backlog of a slow way, and sheds only what it is told is an overload. The test answers."""

import contextlib
import time

import pytest

from tasuki.emulator.datapath import Rate, frames, native_datapath
from tasuki.emulator.engine import send_datagrams
from tasuki.forwarding.leases import WHOLE_PROBE, PortLeases
from tasuki.forwarding.messages import LeaseReply
from tasuki.forwarding.packets import GroupExit, IngressRule, PacketEvent, record, vxlan_header
from tasuki.forwarding.room import MOST_BUFFERED_BYTES
from tests.emulator.datapath.test_datapath import NEXT_TAG, NO_LIMIT, OUT, VNI, Bench, frame
from tests.support.waiting import PATIENCE_S

ENTRANCE, LATE_S, SPARE_PACKETS, BURST, GENERATION = 9, 0.51, 2048, 500, 3


class Rack(Bench):
    """Its port's one lane has a lease for ever, and numbers its packets."""

    def __init__(self):
        super().__init__(native_datapath)
        self.leases, self.offered, self.arrived = PortLeases(1, time.monotonic), 0, []
        self.leases.ends[0] = float("inf")
        self.datapath.set_policer(VNI, *[NO_LIMIT] * 4)
        self.route(ENTRANCE)

    def route(self, tag):
        exits, leases = {0: GroupExit(OUT, NEXT_TAG)}, self.leases
        rule = IngressRule(tag, (), exits, 1500, 99, lease_ends=leases.ends, renewals=leases.renewals)
        self.loop.set_ingress(VNI, rule)

    def offer(self, packets):
        for first in range(self.offered, self.offered + packets, BURST):
            frames = (number.to_bytes(4).ljust(14) for number in range(first, first + BURST))
            send_datagrams(self.host, vxlan_header(VNI), b"".join(record(0, each) for each in frames))
            self.collect()
        self.offered += packets

    def collect(self):
        self.arrived += [int.from_bytes(frame[:4]) for _, frame in self.sent()]

    def fall_behind(self):
        self.offer(BURST)
        time.sleep(LATE_S)

    def answer_until_empty(self):
        deadline_s = time.monotonic() + PATIENCE_S
        while self.loop.held(VNI) and time.monotonic() < deadline_s:
            self.answer()
            time.sleep(0.01)
            self.collect()

    def answer(self):
        if (sent_s := self.leases.start_probe(0)) is not None:
            self.leases.grant(0, sent_s, WHOLE_PROBE)

    def next_probe(self):
        """From now on the datapath probes the lane itself. Returns the fields of a probe."""
        self.datapath.add_sender(GENERATION, 0, ENTRANCE, 1, [])
        self.loop.enter(record(0, vxlan_header(VNI) + bytes(14)))
        self.datapath.poll()
        self.feed(frame(frames.PROBE), OUT)  # The lane's probe goes ahead of the link's answer.
        probes = (body for kind, body in self.frames_on(OUT) if kind == frames.LEASE)
        return frames.LEASE_HEAD.unpack(next(probes))

    def fill_the_hold(self):
        for frame_bytes, most_packets in ((1400, MOST_BUFFERED_BYTES // 1400), (14, BURST)):
            self.loop.enter(record(0, vxlan_header(VNI) + bytes(frame_bytes)) * most_packets)
        assert self.without_a_path() or self.loop.held(VNI)[0] > MOST_BUFFERED_BYTES // 1400 + BURST

    def without_a_path(self):
        return sum(count for _, event, count in self.loop.take_counts() if event == PacketEvent.NO_PATH)

    def shed(self):
        """By class."""
        return tuple(
            map(sum, zip((0, 0), *(shed for _, _, shed in self.datapath.take_policed()), strict=True))
        )


@pytest.fixture
def rack():
    with contextlib.closing(Rack()) as rack:
        yield rack


def test_a_lane_whose_answers_are_not_late_has_no_window(rack):
    datagram = record(0, vxlan_header(VNI) + bytes(14))
    rack.loop.enter(datagram * 10 * SPARE_PACKETS)
    assert rack.loop.held(VNI) == {}


def test_a_late_answer_keeps_the_backlog_at_the_rack_and_loses_none_of_it(rack):
    rack.fall_behind()
    rack.offer(20 * BURST)
    assert len(rack.arrived) == SPARE_PACKETS
    assert rack.datapath.lane_backlogs() == [(VNI, 0, rack.offered - SPARE_PACKETS, SPARE_PACKETS)]
    rack.answer_until_empty()
    assert (rack.arrived, rack.shed(), rack.upcalls()) == (list(range(rack.offered)), (0, 0), [])


def test_an_overloaded_lane_sheds_new_packets_before_they_enter_and_keeps_those_that_have(rack):
    rack.fall_behind()
    rack.offer(10 * BURST)
    rack.datapath.shed_lane(VNI, 0)
    kept = rack.offered
    rack.offer(4 * BURST)
    entered = sum(count for _, event, count in rack.loop.take_counts() if event == PacketEvent.ENTERED)
    assert (entered, rack.shed()) == (kept, (4 * BURST, 0))
    rack.answer_until_empty()
    rack.offer(BURST)
    rack.answer_until_empty()
    assert rack.arrived == [*range(kept), *range(rack.offered - BURST, rack.offered)]


def test_excess_does_not_lengthen_a_backlog(rack):
    rack.fall_behind()
    rack.offer(10 * BURST)
    rack.datapath.set_policer(VNI, Rate(0, 0), *[NO_LIMIT] * 3)
    rack.offer(BURST)
    assert rack.shed() == (0, BURST)


def test_excess_waits_like_any_packet_while_its_lane_has_no_lease(rack):
    rack.datapath.set_policer(VNI, Rate(0, 0), *[NO_LIMIT] * 3)
    rack.fall_behind()
    rack.leases.ends[0] = 0
    rack.offer(10 * BURST)
    assert (rack.shed(), rack.loop.held(VNI)) == ((0, 0), {0: 10 * BURST})


def test_a_full_hold_is_an_overload_if_late_answers_come_although_the_lease_has_lapsed(rack):
    rack.fall_behind()
    rack.offer(10 * BURST)
    rack.answer()
    rack.leases.ends[0] = 0
    rack.fill_the_hold()
    rack.offer(BURST)
    assert (rack.shed(), rack.without_a_path()) == ((BURST, 0), 0)


def test_a_full_hold_is_a_lack_of_a_path_if_no_answer_comes(rack):
    rack.fall_behind()
    rack.offer(10 * BURST)
    rack.leases.ends[0] = 0
    rack.fill_the_hold()
    rack.offer(BURST)
    assert (rack.shed(), rack.without_a_path()) == ((0, 0), BURST)


def test_a_flips_backlog_that_finds_no_room_has_a_path_while_its_lane_has_a_lease(rack):
    rack.fall_behind()
    rack.loop.enter(
        record(0, vxlan_header(VNI) + bytes(1400)) * (MOST_BUFFERED_BYTES // 1400 + SPARE_PACKETS)
    )
    assert rack.without_a_path() == 0


def test_a_new_generation_does_not_open_a_full_window(rack):
    rack.fall_behind()
    rack.route(ENTRANCE + 1)
    rack.offer(10 * BURST)
    assert len(rack.arrived) == SPARE_PACKETS


@pytest.mark.parametrize(("is_overloaded", "urgency"), [(False, 4), (True, 0)])
def test_a_lane_that_is_far_behind_is_urgent_until_it_is_shed(rack, is_overloaded, urgency):
    rack.fall_behind()
    rack.offer(20 * BURST)
    if is_overloaded:
        rack.datapath.shed_lane(VNI, 0)
    assert divmod(rack.next_probe()[2], frames.URGENCY_UNIT) == (urgency, 0)


def test_the_answer_to_an_urgent_probe_is_for_its_lane_in_the_datapath_and_in_python(rack):
    rack.fall_behind()
    rack.offer(20 * BURST)
    generation, tag, group, sent_s, weight, *_ = rack.next_probe()
    assert group >= frames.URGENCY_UNIT
    answer = frames.LEASE_HEAD.pack(generation, tag, group, sent_s, weight, 0, True, True)
    assert frames.decode_lease(answer) == LeaseReply(GENERATION, ENTRANCE, 0, sent_s, WHOLE_PROBE, (), True)
    assert rack.leases.is_awaited(0, sent_s)
    rack.feed(frame(frames.LEASE, answer), OUT)
    assert not rack.leases.is_awaited(0, sent_s)
