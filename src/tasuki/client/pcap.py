"""Captured packets as a pcap file, which `tasuki.lua` teaches Wireshark to read.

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
_LINKTYPE_USER0 = 147
_LONGEST_RECORD_BYTES = 1 << 17


def as_pcap(packets: Iterable[api.CapturedPacket]) -> bytes:
    header = struct.pack("!IHHiIII", _MAGIC, 2, 4, 0, 0, _LONGEST_RECORD_BYTES, _LINKTYPE_USER0)
    return header + b"".join(map(_record, packets))


def _record(packet: api.CapturedPacket) -> bytes:
    names = (name.encode() for name in (packet.sender, packet.receiver, packet.deployment or ""))
    context = struct.pack("!IH", packet.version or 0, packet.carried_bytes)
    data = context + b"".join(bytes([len(name)]) + name for name in names) + bytes.fromhex(packet.data)
    seconds, microseconds = divmod(round(packet.time_s * 1e6), 1_000_000)
    return struct.pack("!IIII", seconds, microseconds, len(data), len(data)) + data
