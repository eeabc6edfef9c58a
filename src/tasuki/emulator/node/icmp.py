"""The answers that path MTU discovery needs: RFC 1191 for IPv4, and RFC 8201 for IPv6."""

import struct

from tasuki.forwarding.flows import IPV4, IPV6, network_layer
from tasuki.net.checksums import with_checksum

_ICMP, _ICMP6 = 1, 58
_HOP_LIMIT = 64
# Each answer quotes as much as fits in the smallest packet that every host must accept.
_IPV4_QUOTE_BYTES = 576 - 20 - 8
_IPV6_QUOTE_BYTES = 1280 - 40 - 8


def answer_too_big(frame: bytes, most_frame_bytes: int) -> bytes | None:
    """A frame for the sender, as if from the destination. None where the frame is not IP."""
    ether_type, at = network_layer(frame)
    packet, mtu_bytes = frame[at:], max(most_frame_bytes - at, 0)
    if ether_type == IPV4 and len(packet) >= 20:
        answer = _fragmentation_needed(packet, mtu_bytes)
    elif ether_type == IPV6 and len(packet) >= 40:
        answer = _packet_too_big(packet, mtu_bytes)
    else:
        return None
    return frame[6:12] + frame[:6] + frame[12:at] + answer


def _fragmentation_needed(packet: bytes, mtu_bytes: int) -> bytes:
    message = struct.pack("!BBHHH", 3, 4, 0, 0, mtu_bytes) + packet[:_IPV4_QUOTE_BYTES]
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(message), 0, _HOP_LIMIT, _ICMP, 0)
    return with_checksum(header + packet[16:20] + packet[12:16], at=10) + with_checksum(message, at=2)


def _packet_too_big(packet: bytes, mtu_bytes: int) -> bytes:
    message = struct.pack("!BBHI", 2, 0, 0, mtu_bytes) + packet[:_IPV6_QUOTE_BYTES]
    addresses = packet[24:40] + packet[8:24]
    pseudo_header = addresses + struct.pack("!II", len(message), _ICMP6)
    header = struct.pack("!IHBB", 6 << 28, len(message), _ICMP6, _HOP_LIMIT)
    return header + addresses + with_checksum(message, at=2, also=pseudo_header)
