"""Captured packets as a pcap file. A deployment's are plain, and `tasuki.lua` teaches Wireshark a link's.

A link's packets cannot be read without the routes of that moment. So each record begins with what the
orchestrator knew of it: the version (4 bytes), the length of the carried values (2), and the names of
sender, receiver and deployment, each behind a byte with its length. Then comes what was on the link.
"""

import struct
from collections.abc import Iterable
from pathlib import Path

from tasuki import api

DISSECTOR = Path(__file__).with_name("tasuki.lua")

_MAGIC = 0xA1B2C3D4
_LINKTYPE_ETHERNET, _LINKTYPE_USER0 = 1, 147
_LONGEST_RECORD_BYTES = 1 << 17


def as_pcap(packets: Iterable[api.CapturedPacket]) -> bytes:
    return _file(_LINKTYPE_USER0, ((packet.time_s, _with_context(packet)) for packet in packets))


def frames_at(packets: Iterable[api.OwnPacket], port: int | None) -> list[tuple[float, bytes]]:
    """List each frame that enters or leaves, by one port or by any, with its time."""
    return [
        (packet.time_s, bytes.fromhex(each.frame))
        for packet in packets
        for each in (api.LeavingFrame(port=packet.port, frame=packet.frame), *packet.left)
        if port in (None, each.port)
    ]


def of_ethernet(frames: Iterable[tuple[float, bytes]]) -> bytes:
    return _file(_LINKTYPE_ETHERNET, frames)


def _with_context(packet: api.CapturedPacket) -> bytes:
    names = (name.encode() for name in (packet.sender, packet.receiver, packet.deployment or ""))
    context = struct.pack("!IH", packet.version or 0, packet.carried_bytes)
    return context + b"".join(bytes([len(name)]) + name for name in names) + bytes.fromhex(packet.data)


def _file(link_type: int, records: Iterable[tuple[float, bytes]]) -> bytes:
    parts = [struct.pack("!IHHiIII", _MAGIC, 2, 4, 0, 0, _LONGEST_RECORD_BYTES, link_type)]
    for time_s, data in records:
        parts += struct.pack("!IIII", *divmod(round(time_s * 1e6), 1_000_000), len(data), len(data)), data
    return b"".join(parts)
