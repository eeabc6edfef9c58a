"""Datagrams that came to an endpoint on a VNI for which it had no port, and may be about to get one.

An endpoint that has restarted, or that wakes from a pause, reads its sockets before it hears of its ports. So
it keeps such *strays*: all of them until its first config, the strays of a port that the leader has announced
until the port's routes have come, and any others for a moment. When the port opens they enter, ahead of later
ones.

But they must not reach a deployment that they were not sent to. So those that are here before their port has
even been committed are given up, and so are those that came before the endpoint heard that their VNI has
changed hands. Only the leader can know that: see `rollout/model/vni_transfers.py`.

Time is counted in the node's retries, so a pause ages nothing.
"""

from collections import Counter, deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from itertools import chain

from tasuki.forwarding.kept_counts import KeptCounts
from tasuki.forwarding.node import PortDemand
from tasuki.forwarding.packets import (
    RECORD_HEADER,
    STRAY_OVERHEAD_BYTES,
    VXLAN_HEADER_BYTES,
    record,
    split_records,
)
from tasuki.forwarding.room import MOST_BUFFERED_BYTES

MOST_STRAY_BYTES = 16 << 20
"""The room for strays on unannounced VNIs.

Packets that wait for a known port get as much room as buffered packets.
"""
UNANNOUNCED_RETRIES = 10
ANNOUNCED_RETRIES = 100
WITHIN_DEMAND_S = 3
"""This many seconds of a port's demand may have come while its rack restarted.

The rack cannot tell how long the restart took.
"""
_MOST_REMEMBERED_VNIS = 1024
_OTHER_VNIS = -1


@dataclass(slots=True)
class StrayLot:
    """The records of one VNI that came between two retries. A barred lot must never enter."""

    since: int
    records: bytearray
    packets: int = 0
    size_bytes: int = 0
    is_barred: bool = False


class StrayAllowance:
    """What is left of the demand that a port had no chance to use. No policer has judged its strays."""

    def __init__(self, demand: PortDemand) -> None:
        self._packets, self._bytes = WITHIN_DEMAND_S * demand.pps, WITHIN_DEMAND_S * demand.bytes_per_s

    def spend_on(self, records: bytearray) -> None:
        """Takes the mark of excess from as many of these records as it covers, and looks at no others."""
        at = 0
        while at < len(records) and self._packets >= 1:
            length, _ = RECORD_HEADER.unpack_from(records, at)
            self._packets -= 1
            self._bytes -= length - VXLAN_HEADER_BYTES
            if self._bytes < 0:
                return
            RECORD_HEADER.pack_into(records, at, length, 0)
            at += RECORD_HEADER.size + length


class Strays:
    """`ports` has the deployment of each VNI that the leader has announced, and is None before any config."""

    def __init__(self, kept: KeptCounts) -> None:
        self._kept = kept
        self.ports: Mapping[int, str] | None = None
        self._kept_bytes = 0
        self.lots: dict[int, deque[StrayLot]] = {}
        # By VNI, the strays given up since the last config. An invitation may yet tell whose they were.
        self.unclaimed: Counter[int] = Counter()
        # By VNI, the strays that found no room and are yet to be counted. None stands for too many VNIs.
        self._overflow: Counter[int | None] = Counter()
        self._retries = 0
        self.arrivals = 0

    def announce(self, ports: Mapping[int, str] | None) -> None:
        self.ports = ports
        self.unclaimed.clear()

    def disown(self, vni: int) -> int:
        """Gives up a VNI's strays so that no deployment can claim them. Says how many are yet uncounted."""
        del self.unclaimed[vni]
        self._kept.add_strays(vni, -self._overflow[vni])
        return self._overflow.pop(vni, 0) + sum(lot.packets for lot in self.take(vni))

    def start_afresh(self, vni: int) -> int:
        """Gives up all that came before a port that is about to open. Says how many packets that was."""
        packets = sum(lot.packets for lot in self.take(vni))
        if packets:
            self.unclaimed[vni] += packets
        return packets

    @property
    def are_ageing(self) -> bool:
        return bool(self.lots or self._overflow) and self.ports is not None

    @property
    def wanted_bytes(self) -> int:
        """How much the loop is to put out. While a port is awaited, that is also what is only counted."""
        is_awaiting = self.ports is None or any(
            vni in self.lots or vni in self._overflow for vni in self.ports
        )
        return MOST_STRAY_BYTES if is_awaiting else MOST_STRAY_BYTES - self._kept_bytes

    def put(self, records: bytes) -> None:
        for mark, datagram in split_records(records):
            vni = int.from_bytes(datagram[4:7], "big")
            self.arrivals += 1
            is_awaited = self.ports is None or vni in self.ports
            if self._kept_bytes >= (MOST_BUFFERED_BYTES if is_awaited else MOST_STRAY_BYTES):
                is_remembered = vni in self._overflow or len(self._overflow) < _MOST_REMEMBERED_VNIS
                self._overflow[vni if is_remembered else None] += 1
                self._kept.add_strays(vni if is_remembered else None, 1)
                continue
            self._kept.add_strays(vni, 1)
            lots = self.lots.setdefault(vni, deque())
            if not lots or lots[-1].since != self._retries or lots[-1].is_barred:
                lots.append(StrayLot(self._retries, bytearray()))
            lot, size_bytes = lots[-1], len(datagram) + STRAY_OVERHEAD_BYTES
            lot.records += record(mark, datagram)
            lot.packets += 1
            lot.size_bytes += size_bytes
            self._kept_bytes += size_bytes

    def uncounted(self) -> dict[int, int]:
        """Returns how many packets each VNI has here. Those of too many VNIs go under one that is none."""
        packets: Counter[int] = Counter()
        kept = ((vni, sum(lot.packets for lot in lots)) for vni, lots in self.lots.items())
        for vni, count in chain(kept, self._overflow.items()):
            if vni is None or (vni not in packets and len(packets) >= _MOST_REMEMBERED_VNIS):
                packets[_OTHER_VNIS] += count
            else:
                packets[vni] += count
        return dict(packets)

    def take(self, vni: int) -> deque[StrayLot]:
        lots = self.lots.pop(vni, deque())
        self._kept_bytes -= sum(lot.size_bytes for lot in lots)
        self._kept.add_strays(vni, -sum(lot.packets for lot in lots))
        return lots

    def bar(self, vni: int) -> None:
        """Bars a VNI's strays, because the VNI's senders have changed and the strays' senders are unknown."""
        for lot in self.lots.get(vni, ()):
            lot.is_barred = True

    def age(self) -> Iterator[tuple[str | None, int]]:
        """Lets one retry pass. Yields the deployment, if known, and the packets of each lot given up."""
        if self.ports is None:
            return
        self._retries += 1
        overflow, self._overflow = self._overflow, Counter()
        for named, packets in overflow.items():
            self._kept.add_strays(named, -packets)
            yield None if named is None else self.ports.get(named), packets
        for vni, lots in list(self.lots.items()):
            deployment = self.ports.get(vni)
            oldest_kept = self._retries - (ANNOUNCED_RETRIES if deployment else UNANNOUNCED_RETRIES)
            while lots and lots[0].since < oldest_kept:
                lot = lots.popleft()
                self._kept_bytes -= lot.size_bytes
                self._kept.add_strays(vni, -lot.packets)
                if not deployment and (vni in self.unclaimed or len(self.unclaimed) < _MOST_REMEMBERED_VNIS):
                    self.unclaimed[vni] += lot.packets
                yield deployment, lot.packets
            if not lots:
                del self.lots[vni]
