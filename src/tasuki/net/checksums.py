"""The Internet checksum (RFC 1071), for the frames that we build and those that a program gives."""

_VLANS = (0x8100, 0x88A8)
_IPV4, _IPV6 = 0x0800, 0x86DD
_ICMP, _TCP, _UDP, _ICMPV6 = 1, 6, 17, 58


def with_checksum(data: bytes, *, at: int, also: bytes = b"") -> bytes:
    """Fills in the two zero bytes at `at`. `also` is a pseudo-header, which is summed but not sent."""
    # A ones' complement sum of 16-bit words is the whole number modulo 0xFFFF.
    total = int.from_bytes(also + data + bytes(len(data) % 2))
    return data[:at] + (-total % 0xFFFF).to_bytes(2) + data[at + 2 :]


def has_wrong_checksum(frame: bytes) -> bool:
    """Check the outermost IPv4 header, and the TCP, UDP or ICMP just behind IPv4 or IPv6.

    Any other frame passes. Of a fragment, or of a packet that is cut short, only the IPv4 header is checked.
    """
    at = 12
    while (ether_type := int.from_bytes(frame[at : at + 2])) in _VLANS:
        at += 4
    packet = frame[at + 2 :]
    if ether_type == _IPV4 and len(packet) >= 20:
        start, end = 4 * (packet[0] & 0xF), int.from_bytes(packet[2:4])
        protocol, addresses = packet[9], packet[12:20]
        if not _adds_up(packet[:start]):
            return True
        is_a_fragment = int.from_bytes(packet[6:8]) & 0x3FFF
        if is_a_fragment or (protocol == _UDP and packet[start + 6 : start + 8] == bytes(2)):
            return False
    elif ether_type == _IPV6 and len(packet) >= 40:
        start, end, protocol, addresses = 40, 40 + int.from_bytes(packet[4:6]), packet[6], packet[8:40]
    else:
        return False
    if protocol not in (_ICMP, _TCP, _UDP, _ICMPV6) or not start < end <= len(packet):
        return False
    pseudo_header = b"" if protocol == _ICMP else addresses + protocol.to_bytes(2) + (end - start).to_bytes(2)
    return not _adds_up(pseudo_header + packet[start:end])


def _adds_up(data: bytes) -> bool:
    return int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF == 0
