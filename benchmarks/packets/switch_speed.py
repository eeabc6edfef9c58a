"""One segment on a switch process, on simple_switch and on the interpreter, by processor time a packet.

python -m benchmarks.packets.switch_speed WORKLOAD DEPLOYMENT...

It takes the segment with most tables, and the packets that reach it and are not dropped. Each switch is
pinned to one core, and its own input and output count: sockets for ours, capture files for simple_switch.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import resource
import statistics
import struct
import tempfile
import time
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Barrier
from pathlib import Path

from tasuki import p4
from tasuki.emulator.engine import (
    Segment,
    connected_socket,
    listening_socket,
    receive_datagrams,
    send_datagrams,
)
from tasuki.emulator.node import Node
from tasuki.forwarding import Deliver, Forward, Ingress, Phase, Run
from tasuki.forwarding.packets import record, vxlan_header
from tasuki.split import Limits, Split, segment_entries, split
from tasuki.system.logs import configure_logging
from tasuki.workload import RMT
from tests.emulator.node.rig import directory_of
from tests.support import simple_switch
from tests.support.graphs import VNI, Graph, square
from tests.support.machine_code import machine_code_of
from tests.support.process_probes import process_probe_of

ROUNDS = 3
OUR_PACKETS, THEIR_PACKETS, BURST_PACKETS = 1_000_000, 50_000, 500
PATIENCE_S = 120
CORE = max(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Case:
    program: p4.Program
    entries: p4.Entries
    port: int
    frames: list[bytes]
    out_ports: set[int]


def largest_segment(workload: Path, name: str) -> Case:
    folder = workload / "deployments"
    deployment = json.loads((folder / f"{name}.json").read_bytes())
    program = p4.load_program((folder / deployment["program"]).read_bytes())
    entries = p4.load_entries((folder / deployment["entries"]).read_bytes(), program)
    vectors = json.loads((workload / "vectors" / f"{name}.json").read_bytes())["packets"]
    packets = [(vector["port"], bytes.fromhex(vector["in"])) for vector in vectors if vector["out"]]
    chain = split(program, Limits(RMT, 999), time_limit_s=2, clock=time.monotonic)
    if not isinstance(chain, Split):
        raise SystemExit(f"{name} cannot be split: {chain}")
    cases = []
    for segment, document in zip(chain.segments, segment_entries(program, chain, entries), strict=True):
        part = p4.load_segment(segment.program)
        interpreter = p4.Interpreter(part, p4.load_entries(document, part))
        port = statistics.mode(port for port, _ in packets)
        frames = [frame for at, frame in packets if at == port]
        packets = [(o.port, o.frame) for o in (interpreter.process(*packet) for packet in packets)]
        cases.append(Case(part, interpreter.entries, port, frames, {port for port, _ in packets}))
    return max(cases, key=lambda case: len(case.program.tables()))


def interpreter_us(case: Case) -> float:
    interpreter, started = p4.Interpreter(case.program, case.entries), time.process_time()
    for frame in case.frames * 5:
        interpreter.process(case.port, frame)
    return (time.process_time() - started) / len(case.frames) / 5 * 1e6


def simple_switch_s(case: Case, count: int) -> float:
    """It may shed packets between ingress and egress, which only flatters it."""
    head, ports = struct.pack("=IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 1 << 16, 1), {case.port, *case.out_ports}
    frames = (case.frames[number % len(case.frames)] for number in range(count))
    capture = b"".join(struct.pack("=IIII", 1, 0, len(frame), len(frame)) + frame for frame in frames)
    with tempfile.TemporaryDirectory() as name:
        folder, before = Path(name), resource.getrusage(resource.RUSAGE_CHILDREN)
        (folder / "program.json").write_bytes(
            p4.dump_program(simple_switch.with_const_entries(case.program, case.entries))
        )
        for port in ports:
            (folder / f"{port}_in.pcap").write_bytes(head + capture * (port == case.port))
        everywhere = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {CORE})
        simple_switch.run_until_quiet(folder, [f"--interface={port}@{port}" for port in ports])
        os.sched_setaffinity(0, everywhere)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def simple_switch_us(case: Case) -> float:
    return (simple_switch_s(case, THEIR_PACKETS) - simple_switch_s(case, 0)) / THEIR_PACKETS * 1e6


class Line:
    """Endpoint, the measured switch in a process of its own, a second switch, and endpoint."""

    def __init__(self, case: Case) -> None:
        self._case, self._sink = case, listening_socket("127.0.0.1", 0)
        self._fabric = replace(square(mbps=1e6), metadata_budget_bytes=999)
        self._directory = directory_of(self._fabric, one_machine=True)
        graph = Graph(1, deliver_to=f"127.0.0.1:{self._sink.getsockname()[1]}")
        onward = graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)})
        run = graph.add("a", Run(0, case.port), dict.fromkeys(case.out_ports, (onward,)))
        graph.add("west", Ingress(1, (1.0,)), {0: (run,)})
        self._routes = graph.routes()

    def switch_us(self) -> float:
        context = multiprocessing.get_context("fork")
        listening = context.Barrier(2)
        switch = context.Process(target=lambda: asyncio.run(self._serve(listening)), daemon=True)
        switch.start()
        try:
            return asyncio.run(self._drive_watched(listening, switch.pid))
        finally:
            switch.kill()

    async def _start(self, names: list[str], listening: Barrier) -> list[Node]:
        segment = Segment(self._case.program)
        segment.machine_code.install(machine_code_of(segment))
        runner = segment.bind(segment.load_bank(self._case.entries))
        options = {"segments": lambda *_: runner, "on_change": lambda: None}
        nodes = [Node(name, self._fabric, self._directory, **options) for name in names]
        for node in nodes:
            await node.start()
        listening.wait()
        for node in nodes:
            node.install(self._routes[node.name])
        return nodes

    async def _serve(self, listening: Barrier) -> None:
        os.sched_setaffinity(0, {CORE})
        await self._start(["a"], listening)
        await asyncio.Event().wait()

    async def _drive_watched(self, listening: Barrier, pid: int) -> float:
        """With a process probe, as in a cluster, or the switch is fenced whenever its one core is taken."""
        with process_probe_of(self._directory) as pids:
            pids["a"] = pid
            return await self._drive(listening, pid)

    async def _drive(self, listening: Barrier, pid: int) -> float:
        nodes, frames = await self._start(["west", "b", "east"], listening), self._case.frames
        while any(node.progress()[1].phase < Phase.READY for node in nodes):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        nodes[0].commit("tenant", (1,))
        burst = b"".join(record(0, frames[number % len(frames)]) for number in range(BURST_PACKETS))
        with connected_socket(str(self._directory.nodes["west"].vxlan)) as host:
            started_ns, sent, received = processor_ns(pid), 0, 0
            deadline = time.monotonic() + PATIENCE_S
            while received < OUR_PACKETS:
                if time.monotonic() > deadline:
                    counts = {node.name: node.counts() for node in nodes}
                    raise SystemExit(f"{sent - received} packets did not come back. Counted: {counts}")
                if sent < min(OUR_PACKETS, received + 4 * BURST_PACKETS):
                    sent += BURST_PACKETS - send_datagrams(host, vxlan_header(VNI), burst)
                await asyncio.sleep(0)
                if arrived := receive_datagrams(self._sink, OUR_PACKETS)[1]:
                    received, deadline = received + arrived, time.monotonic() + PATIENCE_S
        used_ns = processor_ns(pid) - started_ns
        for node in nodes:
            node.close()
        return used_ns / received / 1e3


def processor_ns(pid: int) -> int:
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads)


def spread(figures: list[float]) -> str:
    return f"{statistics.median(figures):.2f} us ({min(figures):.2f} to {max(figures):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("deployments", nargs="+")
    options = parser.parse_args()
    configure_logging("benchmark")
    for name in options.deployments:
        case = largest_segment(options.workload, name)
        ours, theirs = zip(
            *((Line(case).switch_us(), simple_switch_us(case)) for _ in range(ROUNDS)), strict=True
        )
        print(
            f"{name}: {len(case.program.tables())} tables, {len(case.frames)} flows;"
            f" interpreter {interpreter_us(case):.0f} us,"
            f" simple_switch {spread(theirs)}, ours {spread(ours)}:"
            f" {statistics.median(theirs) / statistics.median(ours):.0f} times as fast",
            flush=True,
        )


if __name__ == "__main__":
    main()
