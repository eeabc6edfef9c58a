"""Reads each tenant's packets and their expected outcomes from a workload folder."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from tasuki import p4
from tasuki.emulator.engine import Bank, Segment
from tasuki.errors import InputError
from tasuki.fabric import Fabric, Port, Service, dump_service, load_service, parse_document
from tasuki.inputs import inline_deployment, name_of
from tasuki.values.json_text import as_utf8

MARK_BYTES = 16
"""A sample's last bytes are payload that its program neither reads nor sums, so the sender may use them."""

PADDING = bytes(range(256)) * 256
_PROBE_PADDING_BYTES = 777


@dataclass(frozen=True, slots=True)
class FlowSample:
    """One flow's packet, and what the unsplit program makes of it. `out` is None where it is dropped."""

    port: int
    frame: bytes
    out_port: int | None
    out: bytes | None


@dataclass(frozen=True, slots=True)
class Vectors:
    """At `counter_at` the program writes how many packets of the flow it has seen, in four bytes.

    If `counter_is_shared`, several flows may count in one cell, so those bytes can hold anything. `paddable`
    is None unless it was determined when the vectors were recorded.
    """

    samples: tuple[FlowSample, ...]
    counter_at: int | None = None
    counter_is_shared: bool = False
    paddable: bool | None = None


@dataclass(frozen=True, slots=True)
class TrafficTenant:
    """`vectors` are those of version 1. Frames are padded to other sizes only if it is `paddable`."""

    name: str
    service: Service
    vectors: Vectors
    paddable: bool = True

    def pps_from(self, port: Port) -> float:
        return sum(demand.pps for demand in self.service.demand if demand.from_port == port.port)


def padded(frame: bytes, padding_bytes: int) -> bytes:
    return frame[:-MARK_BYTES] + PADDING[:padding_bytes] + frame[-MARK_BYTES:]


class _VectorPacket(msgspec.Struct):
    port: int
    frame: str = msgspec.field(name="in")
    out_port: int | None = None
    out: str | None = None


class _VectorsFile(msgspec.Struct):
    packets: list[_VectorPacket]
    counter_at: int | None = None
    counter_is_shared: bool = False
    paddable: bool | None = None


class _DefaultRow(msgspec.Struct):
    table: str
    default_action: bool = False


class _EntriesFile(msgspec.Struct):
    table_entries: list[_DefaultRow] = []


def dump_vectors(vectors: Vectors) -> bytes:
    packets = [
        _VectorPacket(one.port, one.frame.hex(), one.out_port, None if one.out is None else one.out.hex())
        for one in vectors.samples
    ]
    return msgspec.json.encode(
        _VectorsFile(packets, vectors.counter_at, vectors.counter_is_shared, vectors.paddable)
    )


@dataclass(frozen=True, slots=True)
class TrafficVersion:
    """One file of a workload's `deployments` or `edits`."""

    name: str
    path: Path
    service: Service

    def delivered_to(self, addresses: Mapping[int, str]) -> "TrafficVersion":
        """With another `deliver_to` for these ports."""
        ports = (
            replace(port, deliver_to=addresses.get(port.port, port.deliver_to)) for port in self.service.ports
        )
        return replace(self, service=replace(self.service, ports=tuple(ports)))

    def request(self) -> bytes:
        """The body that submits it. Only the generator's packets have written its registers."""
        parts = {key: msgspec.Raw(text) for key, text in self._parts().items()}
        return msgspec.json.encode(
            {"name": self.name, "accept_loss": True, **dump_service(self.service), **parts}
        )

    def load(self) -> tuple[p4.Program, p4.Entries]:
        parts = self._parts()
        program = p4.load_program(parts["program"], parts.get("entries"))
        return program, p4.load_entries(parts.get("entries"), program)

    def rows_by_table(self) -> Counter[str]:
        entries = msgspec.json.decode(self._parts().get("entries", b"{}"), type=_EntriesFile)
        return Counter(row.table for row in entries.table_entries if not row.default_action)

    @property
    def vectors_path(self) -> Path:
        return self.path.parent.parent / "vectors" / self.path.name

    def vectors(self) -> Vectors:
        path = self.vectors_path
        try:
            read = msgspec.json.decode(as_utf8(path.read_bytes()), type=_VectorsFile)
            samples = tuple(
                FlowSample(
                    p.port,
                    bytes.fromhex(p.frame),
                    p.out_port,
                    None if p.out is None else bytes.fromhex(p.out),
                )
                for p in read.packets
            )
        except (msgspec.DecodeError, ValueError) as error:
            raise InputError(f"{path} is not a vectors file: {error}.") from error
        return Vectors(samples, read.counter_at, read.counter_is_shared, read.paddable)

    def tenant(self) -> TrafficTenant:
        """Runs the unsplit program once, to learn whether a frame's length matters to it."""
        vectors = self.vectors()
        if (paddable := vectors.paddable) is None:
            program, entries = self.load()
            segment = Segment(program)
            paddable = ignores_padding(segment, segment.load_bank(entries), vectors)
        return TrafficTenant(self.name, self.service, vectors, paddable)

    def _parts(self) -> dict[str, bytes]:
        document = parse_document(self.path.read_bytes(), str(self.path))
        inlined = msgspec.json.decode(inline_deployment(document, self.path), type=dict[str, msgspec.Raw])
        return {key: bytes(inlined[key]) for key in ("program", "entries") if document.get(key)}


def read_versions(folder: Path, fabric: Fabric) -> list[TrafficVersion]:
    """A workload's `deployments` or `edits`, in the order in which they are to be submitted."""
    versions = []
    for path in sorted(folder.glob("*.json")):
        document = parse_document(path.read_bytes(), str(path))
        versions.append(TrafficVersion(name_of(document, path), path, load_service(document, fabric)))
    return versions


def ignores_padding(segment: Segment, bank: Bank, vectors: Vectors) -> bool:
    """Says whether every sample, made longer, comes out longer by as much and otherwise the same."""
    plain, longer = (segment.bind(bank, segment.new_cells()) for _ in range(2))
    for sample in vectors.samples:
        expected = plain.process(sample.port, sample.frame, 0)
        found = longer.process(sample.port, padded(sample.frame, _PROBE_PADDING_BYTES), 0)
        if found.port != expected.port or (
            found.frame and found.frame != padded(expected.frame, _PROBE_PADDING_BYTES)
        ):
            return False
    return True
