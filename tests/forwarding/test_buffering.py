"""Buffered packets keep their place in the queue, and a sweep drops them only once they are stale."""

from types import SimpleNamespace

from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S, NoRoute, PacketBuffer
from tasuki.forwarding.machine.vertex import Duty
from tasuki.forwarding.packets import ORIGIN_BYTES, record
from tasuki.forwarding.room import Room

FIRST, SECOND = (PacketBatch(record(0, frame), bytes(ORIGIN_BYTES)) for frame in (b"first", b"second"))


class Entry:
    """As much of a vertex as the buffer uses."""

    waited_s = 0.0
    is_passed = False
    duty = Duty.RUN
    generation = SimpleNamespace(buffered=set(), routes=SimpleNamespace(deployment="a", tenant="t"))

    def __init__(self, index):
        self.index, self.buffered = index, set()


def test_moved_packets_stay_ahead_of_later_ones_and_expire_on_time():
    buffer, old, new = PacketBuffer(), NoRoute(Entry(0), 0), NoRoute(Entry(1), 0)
    buffer.put(old, FIRST)
    buffer.age(STALE_AFTER_S - 1)
    assert not list(buffer.sweep("a", 1))
    buffer.put(new, SECOND)
    assert buffer.move(old, new) == 1
    buffer.age(1)
    assert list(buffer.sweep("a", 2)) == [(new, FIRST)]
    assert buffer.take(new) == SECOND


class OthersEntry(Entry):
    generation = SimpleNamespace(buffered=set(), routes=SimpleNamespace(deployment="b", tenant="t"))


def test_one_deployments_flood_leaves_room_for_another_deployments_packets():
    buffer, megabyte = PacketBuffer(), PacketBatch(bytes(1 << 20), bytes(ORIGIN_BYTES))
    while buffer.put(NoRoute(Entry(3), 0), megabyte):
        pass
    assert all(buffer.put(NoRoute(OthersEntry(4), 0), megabyte) for _ in range(20))


def test_a_repeated_sweep_and_other_deployments_sweeps_drop_nothing():
    buffer, place = PacketBuffer(), NoRoute(Entry(2), 0)
    buffer.put(place, FIRST)
    assert not list(buffer.sweep("a", 1))
    buffer.age(STALE_AFTER_S)
    for deployment, number in [("a", 1), ("b", 2), ("b", 3)]:
        assert not list(buffer.sweep(deployment, number))
    assert buffer.take(place) == FIRST


def test_no_number_of_one_tenants_deployments_takes_the_room_of_another_tenant():
    room, most_bytes = Room(), 1600

    def fill(deployment, tenant):
        while room.fits(1, deployment, tenant, most_bytes):
            room.note(1, deployment, tenant)
        return room.taken_bytes[deployment]

    floods = [fill(number, "loud") for number in range(16)]
    assert floods[:2] == [most_bytes, most_bytes // 5]
    assert fill("other", "quiet") >= most_bytes // 5
