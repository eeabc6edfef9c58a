"""Datagrams from and to hosts: batching and policing. The twin of engine/native/hosts.c."""

import math
import os
import select
import struct
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from socket import AF_INET, CMSG_SPACE, MSG_PEEK, SOCK_DGRAM, SOL_SOCKET, fromfd

from tasuki.emulator.datapath.interface import TrafficClass, Upcall
from tasuki.forwarding.flows import flow_hash
from tasuki.forwarding.packets import (
    EXCESS,
    LARGEST_PACKET_BYTES,
    VXLAN_HEADER_BYTES,
    record,
    split_records,
    vxlan_header,
)
from tests.emulator.datapath.twin.shared import Backlog, Bucket, Shared

_ENOUGH_DATAGRAMS = 2048
_STAMP = struct.Struct("ll")


@dataclass(slots=True)
class Policer:
    """`buckets` are the demand's packets and bytes, and then the limit of each class. Counts are by class."""

    buckets: list[Bucket]
    admitted: list[int] = field(default_factory=lambda: [0, 0])
    shed: list[int] = field(default_factory=lambda: [0, 0])

    def police(self, frame_bytes: int, came_at: float) -> int | None:
        """Returns the mark with which a packet enters, or None if it is shed.

        Demand and limits go by when packets came, since an endpoint that runs late reads them all at once.
        """
        packets, bytes_, *limits = self.buckets
        kind = TrafficClass.BEYOND_DEMAND
        if packets.refill(came_at) >= 1 and bytes_.refill(came_at) >= frame_bytes:
            kind = TrafficClass.WITHIN_DEMAND
            packets.level -= 1
            bytes_.level -= frame_bytes
        if limits[kind].refill(came_at) < 1:
            self.shed[kind] += 1
            return None
        limits[kind].level -= 1
        self.admitted[kind] += 1
        return EXCESS if kind == TrafficClass.BEYOND_DEMAND else 0


class Intake:
    """A socket that hosts send to. `due_at` is when it is next read, if it is gathering a batch."""

    def __init__(
        self, shared: Shared, socket: int, policers: Mapping[int, Policer], intakes: Mapping[int, "Intake"]
    ) -> None:
        self._shared, self._socket, self._policers, self._intakes = shared, socket, policers, intakes
        self._backlog = Backlog(shared, socket.to_bytes(4, sys.byteorder))
        self.phase_s = self.interval_s = 0.0
        self.trains = -1
        self.due_at = math.inf
        shared.watch(socket, select.EPOLLIN, self.serve)

    def serve(self, _events: int = 0) -> None:
        """Reads it. If batches are wanted and it had anything, it is left alone until its next instant."""
        shared = self._shared
        count = self.read(_ENOUGH_DATAGRAMS)
        self._backlog.note(is_behind=count >= _ENOUGH_DATAGRAMS)
        interval_s = max(self.interval_s, self._spend_on_batch()) if 0 < count < _ENOUGH_DATAGRAMS else 0
        shared.epoll.modify(self._socket, 0 if interval_s else select.EPOLLIN)
        self.due_at = math.inf
        if interval_s:
            self.due_at = shared.now + interval_s - (shared.now + self.phase_s) % interval_s

    def _spend_on_batch(self) -> float:
        """Pays for a batch. Returns the interval that the machine needs during a surge, or else 0."""
        budget, now = self._shared.batch_budget, self._shared.now
        if not budget:
            return 0
        spent_until, surge_until = budget.shared
        if now >= surge_until:
            spent_until = budget.shared[0] = max(spent_until, now) + budget.batch_s
            if spent_until <= now + budget.burst_s:
                return 0
            budget.shared[1] = now + budget.surge_s
        return budget.surge_interval_s

    def read(self, enough: int) -> int:
        """Lets its port's datagrams enter, and returns how many they were. It stops soon after `enough`."""
        pairs = ((each.trains, socket) for socket, each in self._intakes.items() if each.trains >= 0)
        sockets, count = next((pair for pair in pairs if self._socket in pair), (self._socket,)), 0
        while count < enough and (received := _receive(min(sockets, key=_next_stamp_s))):
            train, age_s = received
            self._shared.read_clock()
            count += len(train)
            self._shared.moved = True
            for datagram in train:
                if (mark := self._police(datagram, self._shared.now - age_s)) is not None:
                    self._shared.loop.enter(record(mark, datagram))
        return count

    def _police(self, datagram: bytes, came_at: float) -> int | None:
        frame_bytes = len(datagram) - VXLAN_HEADER_BYTES
        policer = self._policers.get(int.from_bytes(datagram[4:7], "big")) if frame_bytes > 0 else None
        return policer.police(frame_bytes, came_at) if policer else EXCESS


def deliver(shared: Shared, sockets: Sequence[int], vni: int, records: bytearray) -> None:
    """Sends an outlet's packets to their host, unless there are no `sockets`."""
    failed = 0
    for _, packet in split_records(records) if sockets else ():
        socket, datagram = sockets[flow_hash(packet) % len(sockets)], vxlan_header(vni) + packet
        # A first refusal may be news of an earlier datagram.
        if not _send(socket, datagram) and not _send(socket, datagram):
            failed += 1
    if failed:
        shared.upcall(Upcall.UNREACHABLE, vni, failed.to_bytes(4, sys.byteorder))


def _receive(descriptor: int) -> tuple[list[bytes], float] | None:
    """Returns the next datagram, or all those of the next train, and how long ago that came."""
    with fromfd(descriptor, AF_INET, SOCK_DGRAM) as sock:
        try:
            data, controls, _, _ = sock.recvmsg(LARGEST_PACKET_BYTES, CMSG_SPACE(4) + CMSG_SPACE(_STAMP.size))
        except OSError:
            return None
    size, age_s = LARGEST_PACKET_BYTES, 0.0
    for level, _, value in controls:
        if level == SOL_SOCKET:
            seconds, nanoseconds = _STAMP.unpack(value)
            age_s = max(time.time() - seconds - nanoseconds * 1e-9, 0)
        else:
            size = int.from_bytes(value, sys.byteorder)
    return [data[at : at + size] for at in range(0, len(data) or 1, size)], age_s


def _next_stamp_s(descriptor: int) -> float:
    with fromfd(descriptor, AF_INET, SOCK_DGRAM) as sock:
        try:
            _, controls, _, _ = sock.recvmsg(0, CMSG_SPACE(4) + CMSG_SPACE(_STAMP.size), MSG_PEEK)
        except OSError:
            return math.inf
    stamps = (_STAMP.unpack(value) for level, _, value in controls if level == SOL_SOCKET)
    return sum(seconds + nanoseconds * 1e-9 for seconds, nanoseconds in stamps)


def _send(socket: int, datagram: bytes) -> bool:
    try:
        os.write(socket, datagram)
    except OSError:
        return False
    return True
