"""The deployments that join every workload.

Two have their entries written to, over HTTP and over P4Runtime. One makes copies. Two count their packets in
a register and a counter, and one of those is mostly idle.

They are streams like any other, so every check of packets and requests holds them too.
"""

import struct
from dataclasses import replace
from pathlib import Path

from benchmarks.writes import probe

from . import programs
from .record import Note
from .workload import MARK_BYTES, QUIET_RACK, Stream, Version, read_json

WRITTEN, CONTROLLED, MIRROR = "check-written", "check-controlled", "check-mirror"
TALLY, IDLE = "check-tally", "check-idle"
FIRST_VNI = 15_000_000
FLOWS = 64
STEPS_AT = 22  # Where the written program puts the number of the write that a packet met.
TABLE_SIZES = (1024, 2048, 4096)  # An edit changes the size of one table.

_PROGRAMS = Path(__file__).parents[2] / "examples" / "programs"
_ARRIVING_MACS, _LEAVING_MAC = bytes.fromhex("020000000001020000000110"), bytes.fromhex("020000000210")
_IPV4, _ARP, _MIRRORED = b"\x08\x00", b"\x08\x06", b"\x88\xb6"
_ICMP, _UDP, _WATCHED_HOST = 1, 17, 66
_PAYLOAD = bytes(24 + MARK_BYTES)


def probe_streams(fabric: Note) -> list[Stream]:
    racks = [endpoint["name"] for endpoint in fabric["endpoints"] if endpoint["name"] != QUIET_RACK]
    quiet = [endpoint["name"] for endpoint in fabric["endpoints"] if endpoint["name"] == QUIET_RACK]
    depth = depth_of(fabric)
    return [
        _written(WRITTEN, [racks[0], racks[-1]], FIRST_VNI, depth),
        _mirror(racks),
        _written(CONTROLLED, [racks[-2], racks[1]], FIRST_VNI + 20, depth),
        _tally(TALLY, [racks[-1], racks[0], *quiet], FIRST_VNI + 30, depth),
        replace(_tally(IDLE, [racks[1], racks[-1]], FIRST_VNI + 40, depth), is_idle=True),
    ]


def depth_of(fabric: Note) -> int:
    """Return a number of steps that no one switch has the stages for."""
    return max(model["stages"] for model in fabric["models"].values()) + 2


def document_of(name: str, racks: list[str], first_vni: int, demand: list[Note]) -> Note:
    ports = [{"port": n, "endpoint": rack, "vni": first_vni + n} for n, rack in enumerate(racks, 1)]
    return {"name": name, "ports": ports, "demand": [d | {"pps": 2000, "packet_bytes": 128} for d in demand]}


def _tally(name: str, racks: list[str], first_vni: int, depth: int) -> Stream:
    """Its edits change the segment with the register, or that with the counter, or resize the register."""
    document = document_of(name, racks, first_vni, [{"from": 1, "to": 2}])
    preset = {"register": programs.REGISTER, "index": programs.PRESET_CELL, "value": programs.PRESET_VALUE}
    document["entries"] = {"register_entries": [preset]}
    frames = [programs.frame(key).hex() for key in range(FLOWS // 2)]
    packets = [{"port": 1, "in": frame, "out_port": 2, "out": frame} for frame in frames]
    vectors = {"packets": packets, "counter_at": programs.COUNT_AT}
    shapes = {
        "plain": programs.Shape(depth),
        "first": programs.Shape(depth, first_size=32),
        "last": programs.Shape(depth, first_size=32, last_size=32),
        "resized": programs.Shape(depth, register_cells=2 * programs.CELLS),
    }
    versions = []
    for label, shape in shapes.items():
        version = Version(
            Path(f"{name}-{label}"), document | {"program": programs.program(shape)}, vectors, True
        )
        versions.append(replace(version, is_withdrawn=label == "resized"))
    return Stream(name, tuple(versions))


def _written(name: str, racks: list[str], first_vni: int, depth: int) -> Stream:
    document = document_of(name, racks, first_vni, [{"from": 1, "to": 2}])
    document |= {"entries": {"table_entries": probe.steps(depth, 1)}, "keep_entries": True}
    frames = [(bytes([flow]) * 14 + bytes(12) + _PAYLOAD).hex() for flow in range(FLOWS)]
    packets = [{"port": 1, "in": frame, "out_port": 2, "out": frame} for frame in frames]
    vectors = {"packets": packets, "counter_at": STEPS_AT}
    versions = [
        Version(Path(f"{name}-{size}"), document | {"program": probe.program(depth, size)}, vectors, True)
        for size in TABLE_SIZES
    ]
    return Stream(name, tuple(versions), is_written=True)


def _mirror(racks: list[str]) -> Stream:
    """Every packet leaves twice: first by port 2, and second by port 1 or 3."""
    demand = [{"from": 1, "to": 2, "fan_out": 2}, {"from": 3, "to": 1, "fan_out": 2}]
    document = document_of(MIRROR, [racks[1], racks[len(racks) // 2], racks[-2]], FIRST_VNI + 10, demand)
    document["entries"] = read_json(_PROGRAMS / "mirror.entries.json")
    vectors = {"packets": [packet for flow in range(FLOWS // 2) for packet in _mirrored_packets(flow)]}
    versions = []
    for size in TABLE_SIZES:
        program = read_json(_PROGRAMS / "mirror.json")
        tables = {table["name"]: table for table in program["pipelines"][0]["tables"]}
        tables["Router.next_hops"]["max_size"] = size
        versions.append(Version(Path(f"{MIRROR}-{size}"), document | {"program": program}, vectors, True))
    return Stream(MIRROR, tuple(versions), second_ports=(1, 3))


def _mirrored_packets(flow: int) -> list[Note]:
    """Return both copies of a flooded packet, of one cloned in ingress, and of one cloned in egress."""
    flooded = b"\xff" * 6 + _ARRIVING_MACS[6:] + _ARP + bytes([flow]) * 8 + _PAYLOAD
    watched, watched_routed = _before_and_after_routing(_WATCHED_HOST, flow, _UDP)
    ping, ping_routed = _before_and_after_routing(5, flow, _ICMP)
    cases = [
        (3, flooded, flooded, 1, flooded),
        (1, watched, watched_routed, 3, _for_the_analyser(watched, rule=2, is_leaving=False)),
        (1, ping, ping_routed, 3, _for_the_analyser(ping_routed, rule=3, is_leaving=True)),
    ]
    packets = []
    for port, frame, first, second_port, second in cases:
        entering = {"port": port, "in": frame.hex(), "longest_bytes": len(second)}
        packets.append(entering | {"out_port": 2, "out": first.hex()})
        packets.append(entering | {"out_port": second_port, "out": second.hex()})
    return packets


def _before_and_after_routing(source: int, destination: int, protocol: int) -> tuple[bytes, bytes]:
    def ipv4(ttl: int) -> bytes:
        start = struct.pack("!BBHIBB", 0x45, 0, 20 + len(_PAYLOAD), 0, ttl, protocol)
        addresses = bytes([10, 3, 1, source, 10, 3, 2, destination])
        checksum = -int.from_bytes(start + addresses) % 0xFFFF
        return _IPV4 + start + checksum.to_bytes(2) + addresses + _PAYLOAD

    return _ARRIVING_MACS + ipv4(64), _LEAVING_MAC + _ARRIVING_MACS[6:] + ipv4(63)


def _for_the_analyser(frame: bytes, *, rule: int, is_leaving: bool) -> bytes:
    from_port = 1
    return frame[:12] + _MIRRORED + struct.pack("!HH", rule, is_leaving << 9 | from_port) + frame[12:]
