"""The processor time that one packet takes through all its segments, on one core.

python -m benchmarks.packets.segments WORKLOAD [--flows 1000000] [--fill 1000] [--batches 1 32 256]

*Warm* runs all of one segment's batches together. *In turn* shuffles the batches of all segments,
which leaves the caches about as cold as a thousand switch processes do.
"""

import argparse
import gc
import os
import shutil
import statistics
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.emulator.engine._native import limit_vectors
from tasuki.emulator.traffic import TrafficVersion, enlarge_workload, read_versions
from tasuki.emulator.traffic.flows import Flow, make_flows
from tasuki.fabric import load_fabric
from tasuki.forwarding.packets import GroupExit, Rule, record
from tasuki.split import Limits, Split, segment_entries, split
from tasuki.workload import RMT
from tests.support.machine_code import machine_code_of

PACKETS, ROUNDS = 8192, 5
BUDGET_BYTES = 999

Packet = tuple[int, bytes]


@dataclass(frozen=True)
class Hop:
    """A segment, and the records that reach it."""

    segment: Segment
    loop: NativeLoop
    records: list[bytes]


def draw_packets(flows: list[Flow]) -> list[Packet]:
    drawn = Random(0).choices(flows, [flow.pps for flow in flows], k=PACKETS)
    return [(flow.port.port, flow.frame) for flow in drawn]


def hops_of(version: TrafficVersion, packets: list[Packet]) -> list[Hop]:
    program, entries = version.load()
    chain = split(program, Limits(RMT, BUDGET_BYTES), time_limit_s=0.5, clock=time.monotonic)
    if not isinstance(chain, Split):
        raise SystemExit(f"{version.name} cannot be split: {chain}")
    hops = []
    for part, document in zip(chain.segments, segment_entries(program, chain, entries), strict=True):
        segment, loop = Segment(p4.load_segment(part.program)), NativeLoop(BUDGET_BYTES)
        runner = segment.bind(segment.load_bank(p4.load_entries(document, segment.program)))
        records = [record(port, frame) for port, frame in packets]
        results = [runner.process(port, frame) for port, frame in packets]
        exits = {result.port: GroupExit(1, 0) for result in results if result.port is not None}
        for port in {port for port, _ in packets}:
            loop.set_rule(port, Rule(frozenset({0}), exits, runner, port))
        hops.append(Hop(segment, loop, records))
        packets = [(result.port, result.frame) for result in results if result.port is not None]
    return hops


def describe_speed(hops: list[Hop], packets: int, batch_packets: int) -> str:
    warm = [
        (hop.loop, b"".join(hop.records[at : at + batch_packets]))
        for hop in hops
        for at in range(0, len(hop.records), batch_packets)
    ]
    figures = []
    for name, order in (("warm", warm), ("in turn", Random(0).sample(warm, len(warm)))):
        times_us = []
        for _ in range(ROUNDS):
            started = time.process_time()
            for loop, batch in order:
                loop.process(0, batch)
                loop.take()
            times_us.append((time.process_time() - started) / packets * 1e6)
        figures.append(
            f"{name} {statistics.median(times_us):.2f} us ({min(times_us):.2f} to {max(times_us):.2f})"
        )
    return f"batches of {batch_packets}, " + ", ".join(figures)


def measure(workload: Path, batch_sizes: list[int]) -> None:
    versions = read_versions(workload / "deployments", load_fabric((workload / "fabric.json").read_bytes()))
    hops, flow_count, rows = [], 0, []
    for version in versions:
        flows = make_flows([version.tenant()])
        flow_count += len(flows)
        rows += version.rows_by_table().values()
        hops += hops_of(version, draw_packets(flows))
    tables = sum(len(hop.segment.image.compiled.shapes) for hop in hops) / len(versions)
    print(f"{flow_count:,} flows, {statistics.mean(rows):,.0f} rows a table, {tables:.0f} tables a program")
    for size in batch_sizes:
        print("bytecode:    ", describe_speed(hops, PACKETS * len(versions), size), flush=True)
    started = time.process_time()
    for hop in hops:
        hop.segment.machine_code.install(machine_code_of(hop.segment))
    print(
        f"compiling:    {(time.process_time() - started) / len(hops):.2f} s for each of {len(hops)} segments"
    )
    for size in batch_sizes:
        print("machine code:", describe_speed(hops, PACKETS * len(versions), size))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("--flows", type=int, default=0, help="in all, skewed; default: the workload's")
    parser.add_argument("--fill", type=int, default=0, help="rows in each table; default: the workload's")
    parser.add_argument("--batches", type=int, nargs="+", default=[32], help="packets in a batch")
    parser.add_argument("--vector-bits", type=int, choices=[256, 512], default=512, help="256 keeps to AVX2")
    options = parser.parse_args()
    limit_vectors(options.vector_bits)
    gc.disable()
    with tempfile.TemporaryDirectory() as scratch:
        workload = options.workload
        if options.flows or options.fill:
            workload = shutil.copytree(
                workload, Path(scratch, "workload"), ignore=shutil.ignore_patterns("edits")
            )
            enlarge_workload(
                workload, flows=options.flows, fill_rows=options.fill, cores=len(os.sched_getaffinity(0))
            )
        measure(workload, options.batches)


if __name__ == "__main__":
    main()
