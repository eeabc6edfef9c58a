"""Datagrams from and to hosts: batching and policing. The twin of engine/native/hosts.c."""

import math
import os
import select
import sys
from collections.abc import Mapping
from dataclasses import dataclass, field

from tasuki.emulator.datapath.interface import TrafficClass, Upcall
from tasuki.emulator.datapath.shared import Backlog, Bucket, Shared
from tasuki.forwarding.packets import (
    EXCESS,
    LARGEST_PACKET_BYTES,
    VXLAN_HEADER_BYTES,
    record,
    split_records,
    vxlan_header,
)

_ENOUGH_DATAGRAMS = 2048


@dataclass(slots=True)
class Policer:
    """`buckets` are the demand's packets and bytes, and then the limit of each class. Counts are by class."""

    buckets: list[Bucket]
    admitted: list[int] = field(default_factory=lambda: [0, 0])
    shed: list[int] = field(default_factory=lambda: [0, 0])

    def police(self, frame_bytes: int, now: float) -> int | None:
        """Returns the mark with which a packet enters, or None if it is shed."""
        packets, bytes_, *limits = self.buckets
        kind = TrafficClass.BEYOND_DEMAND
        if packets.refill(now) >= 1 and bytes_.refill(now) >= frame_bytes:
            kind = TrafficClass.WITHIN_DEMAND
            packets.level -= 1
            bytes_.level -= frame_bytes
        if limits[kind].refill(now) < 1:
            self.shed[kind] += 1
            return None
        limits[kind].level -= 1
        self.admitted[kind] += 1
        return EXCESS if kind == TrafficClass.BEYOND_DEMAND else 0


class Intake:
    """A socket that hosts send to. `due_at` is when it is next read, if it is gathering a batch."""

    def __init__(self, shared: Shared, socket: int, policers: Mapping[int, Policer]) -> None:
        self._shared, self._socket, self._policers = shared, socket, policers
        self._backlog = Backlog(shared)
        self.phase_s = self.interval_s = 0.0
        self.due_at = math.inf
        shared.watch(socket, select.EPOLLIN, self.serve)

    def serve(self, _events: int = 0) -> None:
        """Reads it. If batches are wanted and it had anything, it is left alone until its next instant."""
        shared, count = self._shared, self._read()
        shared.moved |= count > 0
        self._backlog.note(is_behind=count >= _ENOUGH_DATAGRAMS)
        gathers = self.interval_s > 0 and 0 < count < _ENOUGH_DATAGRAMS
        shared.epoll.modify(self._socket, 0 if gathers else select.EPOLLIN)
        self.due_at = math.inf
        if gathers:
            self.due_at = shared.now + self.interval_s - (shared.now + self.phase_s) % self.interval_s

    def _read(self) -> int:
        for count in range(_ENOUGH_DATAGRAMS):
            try:
                datagram = os.read(self._socket, LARGEST_PACKET_BYTES)
            except OSError:
                return count
            if (mark := self._police(datagram)) is not None:
                self._shared.loop.enter(record(mark, datagram))
        return _ENOUGH_DATAGRAMS

    def _police(self, datagram: bytes) -> int | None:
        frame_bytes = len(datagram) - VXLAN_HEADER_BYTES
        policer = self._policers.get(int.from_bytes(datagram[4:7], "big")) if frame_bytes > 0 else None
        return policer.police(frame_bytes, self._shared.now) if policer else EXCESS


def deliver(shared: Shared, socket: int, vni: int, records: bytearray) -> None:
    """Sends an outlet's packets to their host, unless `socket` is -1."""
    failed = 0
    for _, packet in split_records(records) if socket >= 0 else ():
        datagram = vxlan_header(vni) + packet
        # A first refusal may be news of an earlier datagram.
        if not _send(socket, datagram) and not _send(socket, datagram):
            failed += 1
    if failed:
        shared.upcall(Upcall.UNREACHABLE, vni, failed.to_bytes(4, sys.byteorder))


def _send(socket: int, datagram: bytes) -> bool:
    try:
        os.write(socket, datagram)
    except OSError:
        return False
    return True
