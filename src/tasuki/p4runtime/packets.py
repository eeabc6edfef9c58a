"""Packet-in and packet-out. To the program, their metadata is a header in front of the frame."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from finsy.proto import p4r

from tasuki.errors import InputError
from tasuki.p4runtime.values import invalid, to_bytes, to_number

_MOST_HEADER_BITS = 8 * 4096
MOST_FIELDS = 256


@dataclass(frozen=True, slots=True)
class ControllerHeader:
    """`bits` has each field's width by its id, in wire order. A program may have no such header."""

    bits: Mapping[int, int]

    @classmethod
    def of(cls, widths: Sequence[tuple[int, int]]) -> "ControllerHeader":
        """Build a header from the id and the width of each field."""
        bits = dict(widths)
        if min(bits.values(), default=0) < 0 or sum(bits.values()) > _MOST_HEADER_BITS:
            raise InputError(f"a controller's header has from 0 to {_MOST_HEADER_BITS} bits")
        if len(widths) > MOST_FIELDS:
            raise InputError(f"a controller's header has {MOST_FIELDS} fields at most")
        return cls(bits)

    @property
    def size_bytes(self) -> int:
        return (sum(self.bits.values()) + 7) // 8

    def to_packet_in(self, frame: bytes) -> p4r.PacketIn:
        """Take the header off a frame that left by the CPU port."""
        size_bytes = self.size_bytes
        packet = p4r.PacketIn(payload=frame[size_bytes:])
        header, bits_left = int.from_bytes(frame[:size_bytes].ljust(size_bytes, b"\0")), 8 * size_bytes
        for number, bits in self.bits.items():
            bits_left -= bits
            packet.metadata.add(metadata_id=number, value=to_bytes((header >> bits_left) % (1 << bits)))
        return packet

    def to_frame(self, packet: p4r.PacketOut) -> bytes:
        """Put the header on a packet. A field that is left out is 0, since controllers leave out padding."""
        values = self._values_in(packet)
        header, bits_left = 0, 8 * self.size_bytes
        for number, bits in self.bits.items():
            bits_left -= bits
            header |= values.get(number, 0) << bits_left
        return header.to_bytes(self.size_bytes) + packet.payload

    def bare(self, packet: p4r.PacketOut) -> p4r.PacketOut:
        """Return a copy to keep, with no padded value and no unknown field."""
        copy = p4r.PacketOut(payload=packet.payload)
        for number, value in self._values_in(packet).items():
            copy.metadata.add(metadata_id=number, value=to_bytes(value))
        return copy

    def _values_in(self, packet: p4r.PacketOut) -> dict[int, int]:
        values = {}
        for given in packet.metadata:
            number = given.metadata_id
            if number not in self.bits:
                raise invalid(f"The P4Info's packet_out has no metadata with id {number}.")
            if number in values:
                raise invalid(f"The packet has metadata {number} twice.")
            values[number] = to_number(given.value, self.bits[number], f"Metadata {number}")
        return values
