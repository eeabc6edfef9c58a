"""Gives any workload more flows and fuller tables, and records what its programs then do.

A new flow is one of the workload's own, from another source address and port. Outputs come from the unsplit
program on the bytecode machine, since the interpreter would take hours.
"""

import functools
import itertools
import math
import multiprocessing
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

import msgspec

from tasuki import p4
from tasuki.emulator.engine import Runner, Segment
from tasuki.emulator.traffic.tenants import (
    MARK_BYTES,
    FlowSample,
    TrafficVersion,
    Vectors,
    dump_vectors,
    ignores_padding,
    read_versions,
)
from tasuki.fabric import load_fabric, parse_document
from tasuki.forwarding.flows import IPV4, IPV6, network_layer
from tasuki.workload.filling import fill_entries

_TCP, _UDP = 6, 17
_COUNT_OF_ONE = (1).to_bytes(4)
_DRAWS_PER_FLOW = 3


def enlarge_workload(folder: Path, *, flows: int = 0, fill_rows: int = 0, cores: int = 1) -> None:
    """Rewrites the folder so that its tenants share `flows` flows, and have `fill_rows` rows in each table.

    Either may be 0, which leaves that as it is.
    """
    fabric = load_fabric((folder / "fabric.json").read_bytes())
    by_tenant = defaultdict(list)
    for version in read_versions(folder / "deployments", fabric) + read_versions(folder / "edits", fabric):
        if version.vectors_path.exists():
            by_tenant[version.name].append(version)
    enlarge = functools.partial(_enlarge_tenant, flows=math.ceil(flows / len(by_tenant)), fill_rows=fill_rows)
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(enlarge, by_tenant.values()))


def _enlarge_tenant(versions: Sequence[TrafficVersion], *, flows: int, fill_rows: int) -> None:
    """The flows are drawn for the first version, and every version is recorded on the same ones."""
    samples: Sequence[FlowSample] = ()
    for version in versions:
        program, entries = version.load()
        if fill_rows:
            entries = fill_entries(program, entries, fill_rows)
            _replace_entries(version, p4.dump_entries(entries, program))
        own, segment = version.vectors(), Segment(program)
        bank = segment.load_bank(entries)
        if not samples:
            samples = _draw_flows(segment.bind(bank, segment.new_cells()), own, flows, Random(version.name))
        runner = segment.bind(bank, segment.new_cells())
        recorded = tuple(_run(runner, sample.port, sample.frame) for sample in samples)
        shared = not all(_has_own_cell(sample, own.counter_at) for sample in recorded)
        paddable = ignores_padding(segment, bank, replace(own, samples=recorded[: len(own.samples)]))
        version.vectors_path.write_bytes(dump_vectors(Vectors(recorded, own.counter_at, shared, paddable)))


def _draw_flows(runner: Runner, own: Vectors, wanted: int, random: Random) -> list[FlowSample]:
    """Returns the workload's own flows, and then new ones that the program delivers.

    Flows that get a register cell to themselves are preferred, because only their counts can be checked.
    """
    samples = [_run(runner, sample.port, sample.frame) for sample in own.samples]
    delivered = [sample for sample in samples if sample.out]
    seen = {sample.frame for sample in samples}
    sharing: list[FlowSample] = []
    for model in itertools.islice(itertools.cycle(delivered), wanted * _DRAWS_PER_FLOW):
        if len(samples) >= wanted:
            break
        frame = _from_another_source(model.frame, random)
        if frame not in seen and (sample := _run(runner, model.port, frame)).out:
            seen.add(frame)
            (samples if _has_own_cell(sample, own.counter_at) else sharing).append(sample)
    return samples + sharing[: max(0, wanted - len(samples))]


def _run(runner: Runner, port: int, frame: bytes) -> FlowSample:
    result = runner.process(port, frame, now_us=0)
    return FlowSample(port, frame, result.port, None if result.port is None else result.frame)


def _has_own_cell(sample: FlowSample, counter_at: int | None) -> bool:
    """Says whether no flow before this one has counted in its cell, so far as its output shows."""
    return counter_at is None or sample.out is None or sample.out.startswith(_COUNT_OF_ONE, counter_at)


def _replace_entries(version: TrafficVersion, entries: bytes) -> None:
    path = version.path.parent.parent / "programs" / f"{version.path.stem}.filled.json"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(entries)
    document = parse_document(version.path.read_bytes(), str(version.path))
    version.path.write_bytes(msgspec.json.encode({**document, "entries": f"../programs/{path.name}"}))


def _from_another_source(frame: bytes, random: Random) -> bytes:
    """Draws the low 16 bits of the source address, and the source port. A frame that is not IP stays."""
    ether_type, at = network_layer(frame)
    room, changed = len(frame) - MARK_BYTES, bytearray(frame)
    if ether_type == IPV4 and at + 20 <= room:
        protocol, ports_at = frame[at + 9], at + 4 * (frame[at] & 0xF)
        changed[at + 14 : at + 16] = random.randbytes(2)
        changed[at + 10 : at + 12] = bytes(2)
        changed[at + 10 : at + 12] = p4.HASHES["csum16"](bytes(changed[at:ports_at])).to_bytes(2)
    elif ether_type == IPV6 and at + 40 <= room:
        protocol, ports_at = frame[at + 6], at + 40
        changed[at + 22 : at + 24] = random.randbytes(2)
    else:
        return frame
    if protocol in (_TCP, _UDP) and ports_at + 2 <= room:
        changed[ports_at : ports_at + 2] = random.randbytes(2)
    return bytes(changed)
