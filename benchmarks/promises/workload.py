"""A workload folder, as streams: each a deployment, with its versions and the packets of its flows."""

import hashlib
import json
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from .record import Note

TENANT = "probe"
TENANT_VNIS = range(16_000_000, 16_001_000)
QUIET_RACK = "check-rack"
MARK_BYTES = 16
DROPPED = 0


def read_json(file: Path) -> Any:
    return json.loads(file.read_bytes())


def with_a_quiet_rack(fabric: Note) -> Note:
    """Add a rack that has ports and never a packet. Its two switches only forward, beside the last rack's."""
    twin = fabric["endpoints"][-1]["switches"][0]
    switch = next(switch for switch in fabric["switches"] if switch["name"] == twin)
    leaves, links = [f"{QUIET_RACK}-leaf{number}" for number in (0, 1)], list(fabric["links"])
    for link in fabric["links"]:
        if twin in (link["a"], link["b"]):
            neighbour = link["b"] if link["a"] == twin else link["a"]
            links += [link | {"a": leaf, "b": neighbour} for leaf in leaves]
    return fabric | {
        "models": fabric["models"] | {"check-plain": fabric["models"][switch["model"]] | {"stages": 0}},
        "switches": fabric["switches"] + [switch | {"name": leaf, "model": "check-plain"} for leaf in leaves],
        "links": links,
        "endpoints": [*fabric["endpoints"], {"name": QUIET_RACK, "switches": leaves}],
    }


def outcome_of(vni: int, frame: bytes, counter_at: int | None) -> int:
    """A digest of where a packet left and what it held, less the bytes that differ within a flow."""
    fixed = frame[:-MARK_BYTES]
    if counter_at is not None:
        fixed = fixed[:counter_at] + fixed[counter_at + 4 :]
    return int.from_bytes(hashlib.blake2b(vni.to_bytes(3) + fixed, digest_size=8).digest()) | 1


@dataclass(frozen=True)
class Version:
    file: Path
    document: Note
    vectors: Note
    fits: bool
    is_withdrawn: bool = False  # It is only submitted under a pause, and undone before that ends.

    def body(self, deliver_to: str) -> Note:
        paths = {key: self.document.get(key) for key in ("program", "entries")}
        inline = {key: read_json(self.file.parent / at) for key, at in paths.items() if isinstance(at, str)}
        ports = [port | {"deliver_to": deliver_to} for port in self.document["ports"]]
        return self.document | inline | {"ports": ports}

    def port(self, number: int | None) -> Note:
        return next((port for port in self.document["ports"] if port["port"] == number), {})

    def entrance(self, flow: int) -> tuple[str, int]:
        port = self.port(self.vectors["packets"][flow]["port"])
        return port.get("endpoint", ""), port.get("vni", 0)

    def describe(self, counter_at: int | None) -> list[Note]:
        """What must become of each flow under this version."""
        flows = []
        for flow, packet in enumerate(self.vectors["packets"]):
            way_out, frame = self.port(packet["out_port"]), bytes.fromhex(packet["out"] or "")
            flows.append(
                {
                    "outcome": outcome_of(way_out["vni"], frame, counter_at)
                    if frame and way_out
                    else DROPPED,
                    "port": packet["port"],
                    "racks": sorted({port["endpoint"] for port in self.document["ports"]}),
                    "ends": [self.entrance(flow)[0], way_out.get("endpoint")],
                    "bytes": max(len(packet["in"]) // 2, len(frame), packet.get("longest_bytes", 0)),
                }
            )
        return flows


@dataclass(frozen=True)
class Stream:
    name: str
    versions: tuple[Version, ...]
    transient: bool = False  # It is deleted now and then, and is judged only while it is live.
    is_written: bool = False  # Its packets bear the number of a write, where others bear a count.
    is_idle: bool = False  # It has packets only now and then.
    second_ports: tuple[int, ...] = ()
    """If it has any, each packet leaves twice: by one of these, and by another port.

    The record has two packets for each one sent: of an even flow, and of the next for the second copy.
    """

    @property
    def fan_out(self) -> int:
        return 2 if self.second_ports else 1

    @property
    def second_vnis(self) -> set[int]:
        return {self.versions[0].port(number)["vni"] for number in self.second_ports}

    @property
    def counter_at(self) -> int | None:
        return next((v.vectors["counter_at"] for v in self.versions if "counter_at" in v.vectors), None)

    def steady_flows(self) -> list[int]:
        """A flow whose port moves has no one right place to enter, so it is left out."""
        flows = range(0, len(self.versions[0].vectors["packets"]), self.fan_out)
        return [flow for flow in flows if len({v.entrance(flow) for v in self.versions if v.fits}) == 1]

    def describe(self) -> Note:
        has_counter = all(v.vectors.get("counter_at") is not None for v in self.versions)
        return {
            "name": self.name,
            "transient": self.transient,
            "is_written": self.is_written,
            "fan_out": self.fan_out,
            "counted": has_counter and not self.is_written,
            "copies": min(v.document.get("copies", 2) for v in self.versions),
            "versions": {v.file.stem: v.describe(self.counter_at) for v in self.versions},
        }

    def lent_to_tenant(self, name: str, first_vni: int, *, transient: bool) -> "Stream":
        """The same programs under the probing tenant's name and VNIs, with next to no demand."""
        versions = []
        for version in self.versions:
            ports = [port | {"vni": first_vni + port["port"]} for port in version.document["ports"]]
            demand = [pair | {"pps": 100} for pair in version.document["demand"]]
            document = version.document | {"name": f"{TENANT}.{name}", "ports": ports, "demand": demand}
            versions.append(replace(version, document=document))
        return Stream(f"{TENANT}.{name}", tuple(versions), transient)


def read_streams(folder: Path, probes: list[Stream]) -> list[Stream]:
    """The workload's deployments, the probes, and last the probing tenant's two: `pulse` and `scratch`."""
    expect = read_json(folder / "expect.json") if (folder / "expect.json").exists() else {}
    misfits = {*expect.get("refused", ()), *expect.get("refused_edits", ())}
    versions: dict[str, list[Version]] = {}
    for file in sorted(folder.glob("deployments/*.json")) + sorted(folder.glob("edits/*.json")):
        document = read_json(file)
        version = Version(file, document, read_json(folder / "vectors" / file.name), file.stem not in misfits)
        versions.setdefault(document.get("name", file.stem), []).append(version)
    streams = [Stream(name, tuple(found)) for name, found in versions.items() if found[0].fits]
    smallest = min(streams, key=lambda s: (s.counter_at is None, len(json.dumps(s.versions[0].body("")))))
    pulse = replace(smallest, versions=smallest.versions[:1])
    return [
        *streams,
        *probes,
        pulse.lent_to_tenant("pulse", TENANT_VNIS[0], transient=False),
        smallest.lent_to_tenant("scratch", TENANT_VNIS[500], transient=True),
    ]
