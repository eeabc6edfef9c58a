"""Builds the frames that users ask to trace."""

import ipaddress
import struct

from tasuki.checksums import with_checksum
from tasuki.errors import InputError

USUAL_SOURCE = "10.0.0.1:49152"
LONGEST_BYTES = 0xFFFF

_MACS = bytes.fromhex("020000000002020000000001")
_ETHERNET_HEADER_BYTES = 14
_PAYLOAD = bytes(32)
_TCP, _UDP = 6, 17
_SYN = 0x02
_HOP_LIMIT = 64


def from_hex(text: str) -> bytes:
    try:
        frame = bytes.fromhex(text)
    except ValueError:
        raise InputError("The frame must be pairs of hex digits.") from None
    if not _ETHERNET_HEADER_BYTES <= len(frame) <= LONGEST_BYTES:
        raise InputError(f"A frame has {_ETHERNET_HEADER_BYTES} to 65,535 bytes, and this has {len(frame)}.")
    return frame


def build(source: str, destination: str, *, tcp: bool) -> bytes:
    """A UDP datagram or a TCP SYN over IPv4, between two addresses given as IP:PORT."""
    (from_ip, from_port), (to_ip, to_port) = _address(source), _address(destination)
    if tcp:
        protocol, sum_at = _TCP, 16
        segment = struct.pack("!HHIIBBHHH", from_port, to_port, 0, 0, 5 << 4, _SYN, 0xFFFF, 0, 0) + _PAYLOAD
    else:
        protocol, sum_at = _UDP, 6
        segment = struct.pack("!HHHH", from_port, to_port, 8 + len(_PAYLOAD), 0) + _PAYLOAD
    pseudo_header = from_ip + to_ip + struct.pack("!HH", protocol, len(segment))
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(segment), 0, _HOP_LIMIT, protocol, 0) + from_ip + to_ip
    return (
        _MACS
        + b"\x08\x00"
        + with_checksum(header, at=10)
        + with_checksum(segment, at=sum_at, also=pseudo_header)
    )


def _address(text: str) -> tuple[bytes, int]:
    host, _, port = text.rpartition(":")
    try:
        return ipaddress.IPv4Address(host).packed, int.from_bytes(int(port).to_bytes(2))
    except (ValueError, OverflowError):
        raise InputError(f"{text} is not an IPv4 address and a port, such as 10.0.0.2:80.") from None
