"""Packets that wait at their rack for a lease, in the native datapath and in its twin."""

import contextlib
import math
from array import array
from collections import Counter

import pytest

from tasuki.forwarding.packets import (
    NO_ROUTE_OUTLET,
    GroupExit,
    IngressRule,
    PacketEvent,
    record,
    split_records,
    vxlan_header,
)
from tasuki.forwarding.room import MOST_BUFFERED_BYTES, TURN_BYTES
from tests.emulator.datapath.test_datapath import BACKUP, BOTH, NEXT_TAG, NO_LIMIT, OUT, VNI, Bench

ENTRANCE, OTHER_VNI, LARGE_BYTES = 9, 78, 60_000
FIRST, SECOND = b"the first frame", b"the second frame"
TO_OUT = GroupExit(OUT, NEXT_TAG)


class Rack(Bench):
    """Its port's one lane has no lease at first."""

    def __init__(self, new_datapath):
        super().__init__(new_datapath)
        self.lease_ends = memoryview(array("d", [0]))
        self.datapath.set_policer(VNI, *[NO_LIMIT] * 4)
        self.route()

    def route(self, exit_=TO_OUT, *, vni=VNI, tag=ENTRANCE, tenant="first"):
        self.loop.set_ingress(
            vni, IngressRule(tag, (), {0: exit_}, LARGE_BYTES, 99, lease_ends=self.lease_ends, tenant=tenant)
        )

    def enter_large(self, numbers, vni=VNI):
        for number in numbers:
            self.loop.enter(record(0, vxlan_header(vni) + number.to_bytes(4).ljust(LARGE_BYTES)))

    def given_up(self):
        outlets = {outlet: records for outlet, records, _ in self.loop.take()}
        return [frame for _, frame in split_records(outlets.get(NO_ROUTE_OUTLET, b""))]


@pytest.fixture(params=BOTH, ids=["native", "twin"])
def rack(request):
    with contextlib.closing(Rack(request.param)) as rack:
        yield rack


def test_packets_wait_for_a_lease_and_keep_their_order_with_no_turn_of_python(rack):
    rack.enter(FIRST)
    assert (rack.sent(), rack.given_up(), rack.loop.held(VNI)) == ([], [], {0: 1})
    rack.lease_ends[0] = math.inf
    rack.enter(SECOND)
    assert rack.sent() == [(NEXT_TAG, FIRST), (NEXT_TAG, SECOND)]
    assert (rack.upcalls(), rack.loop.held(VNI)) == ([], {})


def test_held_packets_take_the_exit_that_their_group_has_when_they_leave(rack):
    rack.enter(FIRST)
    rack.route(GroupExit(BACKUP, 30))
    rack.lease_ends[0] = math.inf
    assert (rack.sent(), rack.sent(BACKUP)) == ([], [(30, FIRST)])


@pytest.mark.parametrize(
    "change",
    [
        lambda rack: rack.loop.give_up_held(VNI),
        lambda rack: rack.loop.set_ingress(VNI, None),
        lambda rack: rack.route(tag=ENTRANCE + 1),
        lambda rack: rack.route(GroupExit(NO_ROUTE_OUTLET, ENTRANCE)),
        lambda rack: rack.route(None),
    ],
    ids=["asked", "no rule", "another entry", "no hop", "no path"],
)
def test_the_machine_gets_the_packets_that_no_lease_could_send(rack, change):
    rack.enter(FIRST, SECOND)
    change(rack)
    assert (rack.given_up(), rack.loop.held(VNI)) == ([FIRST, SECOND], {})


def test_a_long_hold_leaves_in_turns_and_later_packets_stay_behind_it(rack):
    in_a_turn = TURN_BYTES // LARGE_BYTES + 1
    rack.enter_large(range(packets := 3 * in_a_turn))
    rack.lease_ends[0] = math.inf
    assert rack.loop.release_held()
    rack.enter_large([packets])
    assert rack.loop.release_held()
    rack.loop.give_up_held(VNI)
    assert [int.from_bytes(each[:4]) for each in rack.given_up()] == [*range(2 * in_a_turn, packets + 1)]


def test_one_ports_flood_is_counted_as_it_is_dropped_and_leaves_room_for_another(rack):
    rack.route(vni=OTHER_VNI, tag=ENTRANCE + 1)
    rack.enter_large(range(offered := MOST_BUFFERED_BYTES // LARGE_BYTES + 50))
    rack.enter_large(range(100), OTHER_VNI)
    counts = Counter({(tag, event): packets for tag, event, packets in rack.loop.take_counts()})
    assert 50 <= counts[ENTRANCE, PacketEvent.NO_PATH] == offered - rack.loop.held(VNI)[0] <= 51
    assert rack.loop.held(OTHER_VNI) == {0: 100}


def test_one_tenants_floods_on_many_ports_leave_room_for_another_tenant(rack):
    for number in range(5):
        rack.route(vni=100 + number, tag=20 + number)
        rack.enter_large(range(MOST_BUFFERED_BYTES // LARGE_BYTES // 4**number + 50), 100 + number)
    rack.route(vni=OTHER_VNI, tag=ENTRANCE + 1, tenant="second")
    rack.enter_large(range(100), OTHER_VNI)
    assert rack.loop.held(OTHER_VNI) == {0: 100}
