"""Times the path between a leader and its nodes, and measures what it costs when idle. Linux only.

python -m benchmarks.control.southbound FABRIC.json
"""

import asyncio
import gc
import itertools
import multiprocessing
import os
import random
import signal
import statistics
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from multiprocessing.process import BaseProcess
from pathlib import Path

import uvloop

from tasuki.control.domain import Fleet, run_controller
from tasuki.emulator import run_endpoint, run_switch
from tasuki.fabric import Fabric, load_fabric
from tasuki.forwarding import NodeConfig, NodeReport
from tasuki.system.logs import configure_logging
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tests.support.keyrings import keyring

NODES_PER_CONTROLLER = 135
NODES_PER_EDIT = 80
IDLE_S = 10


class Leader:
    def __init__(self, fabric: Fabric, directory: Directory) -> None:
        self.reports: dict[str, NodeReport | None] = {}
        self.false_alarms = 0
        self.fleet = Fleet(fabric, directory, epoch=1, blob=self._no_blob, on_report=self._hear)
        self._boots: dict[str, str] = {}
        self._revisions = itertools.count(1)

    async def _no_blob(self, digest: str) -> bytes:
        raise KeyError(digest)

    def _hear(self, node: str, report: NodeReport | None) -> None:
        self.reports[node] = report
        if report:
            self._boots[node] = report.boot
        elif node in self._boots:
            self.false_alarms += 1

    async def write(self, nodes: list[str]) -> float:
        """Seconds from `configure` until every node has reported the new revision."""
        began, revision = time.perf_counter(), next(self._revisions)
        commits = {"tenant": (revision,)}
        self.fleet.configure({node: NodeConfig(self._boots[node], revision, (), commits) for node in nodes})
        for node in nodes:
            await until(
                lambda n=node: (report := self.reports[n]) is not None and report.revision >= revision
            )
        return time.perf_counter() - began


async def until(condition: Callable[[], object]) -> float:
    began = time.perf_counter()
    while not condition():  # noqa: ASYNC110
        await asyncio.sleep(0.001)
    return time.perf_counter() - began


def cpu_s(processes: Iterable[BaseProcess]) -> float:
    return sum(int(Path(f"/proc/{each.pid}/schedstat").read_text().split()[0]) for each in processes) / 1e9


def pss_mb(process: BaseProcess) -> float:
    rollup = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
    return int(rollup.partition("Pss:")[2].split()[0]) / 1024


async def measure_idle(processes: Mapping[str, BaseProcess], directory: Directory) -> None:
    groups = {"nodes": directory.nodes, "controllers": directory.controllers}
    before = {role: cpu_s(processes[name] for name in names) for role, names in groups.items()}
    await asyncio.sleep(IDLE_S)
    for role, names in groups.items():
        cores = (cpu_s(processes[name] for name in names) - before[role]) / IDLE_S
        print(f"idle {role}: {cores:.2f} cores")
    sizes = [pss_mb(processes[name]) for name in directory.nodes]
    print(f"a node's PSS: median {statistics.median(sizes):.1f} MB, most {max(sizes):.1f} MB")


async def measure_writes(leader: Leader, nodes: list[str]) -> None:
    def edit() -> list[str]:
        return random.sample(nodes, min(NODES_PER_EDIT, len(nodes)))

    for label, draw in (("one node", lambda: edit()[:1]), ("one edit's nodes", edit)):
        times = [await leader.write(draw()) * 1000 for _ in range(100)]
        print(f"write to {label}: median {statistics.median(times):.1f} ms, worst {max(times):.1f} ms")
    worst_s = max(await asyncio.gather(*(leader.write(edit()) for _ in range(60))))
    print(f"60 edits' writes at once: {worst_s * 1000:.0f} ms")


async def measure_faults(leader: Leader, processes: Mapping[str, BaseProcess], directory: Directory) -> None:
    nodes, controllers = list(directory.nodes), iter(directory.controllers)
    faults = {"killed": signal.SIGKILL, "paused": signal.SIGSTOP}
    for label, fault in faults.items():
        os.kill(processes[next(controllers)].pid or 0, fault)
        print(f"write to every node, a controller just {label}: {await leader.write(nodes):.2f} s")
    print(f"false alarms: {leader.false_alarms}")
    for label, fault in faults.items():
        victim = nodes.pop()
        os.kill(processes[victim].pid or 0, fault)
        print(f"{label} node reported after {await until(lambda v=victim: not leader.reports[v]):.3f} s")


async def measure(fabric: Fabric, directory: Directory, processes: Mapping[str, BaseProcess]) -> None:
    leader, nodes = Leader(fabric, directory), list(directory.nodes)
    async with asyncio.TaskGroup() as tasks:
        fleet = tasks.create_task(leader.fleet.run())
        heard_s = await until(lambda: all(leader.reports.get(node) for node in nodes))
        print(f"all {len(nodes)} nodes heard after {heard_s:.2f} s")
        await measure_writes(leader, nodes)
        await measure_idle(processes, directory)
        await measure_faults(leader, processes, directory)
        fleet.cancel()


def directory_for(fabric: Fabric) -> Directory:
    addresses = (Address("127.77.0.1", port) for port in itertools.count(10_000))
    nodes = {
        name: NodeAddresses(n, next(addresses), next(addresses), next(addresses) if is_endpoint else None)
        for n, name in enumerate(fabric.neighbours, 1)
        for is_endpoint in [name in fabric.endpoints]
    }
    count = max(3, len(nodes) // NODES_PER_CONTROLLER)
    return Directory(
        nodes, {f"controller-{n}": next(addresses) for n in range(count)}, {}, keyring(os.urandom(32))
    )


def main() -> None:
    os.environ.setdefault("TASUKI_LOG_LEVEL", "error")
    configure_logging("benchmark")
    fabric = load_fabric(Path(sys.argv[1]).read_bytes())
    directory = directory_for(fabric)
    roles = dict.fromkeys(fabric.switches, run_switch) | dict.fromkeys(fabric.endpoints, run_endpoint)
    fork = multiprocessing.get_context("fork").Process
    processes = {name: fork(target=run, args=(name, fabric, directory)) for name, run in roles.items()}
    processes |= {name: fork(target=run_controller, args=(name, directory)) for name in directory.controllers}
    _ = fabric.capacity_mbps  # cached here, so that the children share it
    gc.freeze()
    try:
        for process in processes.values():
            process.start()
        uvloop.run(measure(fabric, directory, processes))
    finally:
        for process in multiprocessing.active_children():
            process.kill()


if __name__ == "__main__":
    main()
