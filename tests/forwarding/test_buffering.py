"""Packets that move on to a later generation's buffer keep their place in the queue."""

from types import SimpleNamespace
from typing import NamedTuple

from tasuki.forwarding.machine.buffering import BUFFERING_TICKS, NoRoute, PacketBuffer
from tasuki.forwarding.machine.outbox import Packet


class Entry(NamedTuple):
    """As much of a vertex as the buffer uses."""

    index: int
    generation = SimpleNamespace(buffered=set())


def test_moved_packets_stay_ahead_of_later_ones_and_expire_on_time():
    buffer, old, new = PacketBuffer(), NoRoute(Entry(0), 0), NoRoute(Entry(1), 0)
    first, second = [Packet(b"first", 0)], [Packet(b"second", 0)]
    buffer.put(old, first)
    for _ in range(BUFFERING_TICKS - 1):
        assert not list(buffer.tick())
    buffer.put(new, second)
    assert buffer.move(old, new) == 1
    assert list(buffer.tick()) == [(new, first)]
    assert buffer.take(new) == second
