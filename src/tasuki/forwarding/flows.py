"""What an endpoint reads of a tenant's frame: where its IP header is, and which flow it belongs to."""

import zlib
from collections.abc import Sequence
from itertools import accumulate

IPV4, IPV6 = b"\x08\x00", b"\x86\xdd"
_VLANS = (b"\x81\x00", b"\x88\xa8")
_MOST_VLANS = 2
_HASHES = 1 << 32
_WITH_PORTS = (b"\x06", b"\x11", b"\x84")  # TCP, UDP, SCTP


def network_layer(frame: bytes) -> tuple[bytes, int]:
    """The EtherType behind any VLAN tags, and the offset of the header that it names."""
    at = 12
    for _ in range(_MOST_VLANS):
        if frame[at : at + 2] in _VLANS:
            at += 4
    return frame[at : at + 2], at + 2


def flow_hash(frame: bytes) -> int:
    """32 bits that depend only on the 5-tuple, or on the MAC addresses where there is none."""
    ether_type, at = network_layer(frame)
    if ether_type == IPV4 and len(frame) >= at + 20:
        protocol, addresses = frame[at + 9 : at + 10], frame[at + 12 : at + 20]
        fragment = frame[at + 6] & 0x3F or frame[at + 7]
        ports_at = at + 4 * (frame[at] & 0xF)
    elif ether_type == IPV6 and len(frame) >= at + 40:
        protocol, addresses = frame[at + 6 : at + 7], frame[at + 8 : at + 40]
        fragment, ports_at = 0, at + 40
    else:
        return zlib.crc32(frame[:12])
    # Only the first fragment has ports, and all of them should go the same way.
    ports = frame[ports_at : ports_at + 4] if protocol in _WITH_PORTS and not fragment else b""
    return zlib.crc32(addresses + protocol + ports)


def share_bounds(shares: Sequence[float]) -> tuple[int, ...]:
    """The hashes at which one share ends and the next begins."""
    total = sum(shares) or 1
    bounds = (round(_HASHES * share / total) for share in accumulate(shares[:-1]))
    return tuple(bound for bound in bounds if bound < _HASHES)
