"""Packets that wait inside the loop, at their rack, for their lane's lease. A part of `PacketLoop`.

A packet joins its lane's hold if the lease has ended, or if earlier packets are there. It has been counted as
entered, and has its mark. The loop sends it on once the lease is renewed, so the machine takes no part in a
short wait. A hold lasts only while its rule would send the lane's packets over a link. Otherwise, or when the
machine asks, the loop *gives the packets up*: they come out at `NO_ROUTE_OUTLET`.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from tasuki.forwarding.marks import Mark
from tasuki.forwarding.packets import RECORD_HEADER, TAGS, IngressRule
from tasuki.forwarding.room import MOST_BUFFERED_BYTES, TURN_BYTES, Room


class LaneKey(NamedTuple):
    vni: int
    tag: int
    group: int
    tenant: str


class HeldPacket(NamedTuple):
    frame: bytes
    excess: int
    mark: Mark

    @property
    def size_bytes(self) -> int:
        return RECORD_HEADER.size + len(self.frame)


class LaneHolds:
    """No hold is empty."""

    def __init__(self) -> None:
        self.packets: dict[LaneKey, deque[HeldPacket]] = {}
        self._room = Room[int]()  # By VNI.

    def put(self, lane: LaneKey, packet: HeldPacket) -> bool:
        """Says whether there was room."""
        if not self._room.fits(packet.size_bytes, lane.vni, lane.tenant, MOST_BUFFERED_BYTES):
            return False
        self._room.note(packet.size_bytes, lane.vni, lane.tenant)
        self.packets.setdefault(lane, deque()).append(packet)
        return True

    def take(self, lane: LaneKey, enough_bytes: float = TURN_BYTES) -> Iterator[HeldPacket]:
        packets = self.packets[lane]
        while packets and enough_bytes > 0:
            enough_bytes -= packets[0].size_bytes
            self._room.note(-packets[0].size_bytes, lane.vni, lane.tenant)
            yield packets.popleft()
        if not packets:
            del self.packets[lane]


def lease_end(rule: IngressRule | None, lane: LaneKey) -> float | None:
    """Returns None if the rule holds no packet of this lane."""
    if rule is None or rule.tag != lane.tag or not rule.lease_ends or lane.group >= len(rule.lease_ends):
        return None
    exit_ = rule.exits.get(lane.group)
    return rule.lease_ends[lane.group] if exit_ and exit_.outlet < TAGS else None
