"""Builds the frames that users ask to trace, and words those that they capture."""

import ipaddress
import struct

from tasuki.errors import InputError
from tasuki.net.checksums import with_checksum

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


def build(source: str | None, destination: str, *, tcp: bool) -> bytes:
    """A UDP datagram or a TCP SYN, between two addresses given as IPV4:PORT or [IPV6]:PORT."""
    to_ip, to_port = _address(destination)
    from_ip, from_port = _address(source or usual_source(destination))
    if len(from_ip) != len(to_ip):
        raise InputError(f"{source} and {destination} must both be IPv4, or both IPv6.")
    if tcp:
        protocol, sum_at = _TCP, 16
        segment = struct.pack("!HHIIBBHHH", from_port, to_port, 0, 0, 5 << 4, _SYN, 0xFFFF, 0, 0) + _PAYLOAD
    else:
        protocol, sum_at = _UDP, 6
        segment = struct.pack("!HHHH", from_port, to_port, 8 + len(_PAYLOAD), 0) + _PAYLOAD
    addresses = from_ip + to_ip
    segment = with_checksum(segment, at=sum_at, also=addresses + struct.pack("!HH", protocol, len(segment)))
    if len(to_ip) > 4:
        return (
            _MACS
            + struct.pack("!HIHBB", 0x86DD, 6 << 28, len(segment), protocol, _HOP_LIMIT)
            + addresses
            + segment
        )
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(segment), 0, _HOP_LIMIT, protocol, 0) + addresses
    return _MACS + b"\x08\x00" + with_checksum(header, at=10) + segment


def in_brief(frame: bytes) -> str:
    """Word a frame's ends if it is untagged TCP or UDP over IP, and otherwise its type."""
    ether_type, packet = int.from_bytes(frame[12:14]), frame[_ETHERNET_HEADER_BYTES:]
    if ether_type == 0x0800 and len(packet) >= 20:
        protocol, start = packet[9], 4 * (packet[0] & 0xF)
        ends = [str(ipaddress.IPv4Address(packet[at : at + 4])) for at in (12, 16)]
    elif ether_type == 0x86DD and len(packet) >= 40:
        protocol, start = packet[6], 40
        ends = [f"[{ipaddress.IPv6Address(packet[at : at + 16])}]" for at in (8, 24)]
    else:
        return f"type {ether_type:#06x}, {len(frame)} bytes"
    name = {_TCP: "TCP", _UDP: "UDP"}.get(protocol)
    if name and len(packet) >= start + 4:
        ends = [
            f"{end}:{port}" for end, port in zip(ends, struct.unpack_from("!HH", packet, start), strict=True)
        ]
    return f"{name or f'protocol {protocol}'} {ends[0]} → {ends[1]}, {len(frame)} bytes"


def usual_source(destination: str) -> str:
    return "[2001:db8::1]:49152" if destination.startswith("[") else "10.0.0.1:49152"


def _address(text: str) -> tuple[bytes, int]:
    host, _, port = text.rpartition(":")
    try:
        is_ipv6 = host.startswith("[") and host.endswith("]")
        address = ipaddress.IPv6Address(host[1:-1]) if is_ipv6 else ipaddress.IPv4Address(host)
        return address.packed, int.from_bytes(int(port).to_bytes(2))
    except (ValueError, OverflowError):
        raise InputError(
            f"{text} is not an address and a port, such as 10.0.0.2:80 or [2001:db8::2]:80."
        ) from None
