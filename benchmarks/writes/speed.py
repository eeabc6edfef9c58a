"""How fast entries are written, on a running cluster with checked traffic.

python -m benchmarks.writes.speed
python -m benchmarks.writes.speed kestrel --store etcd --pps 300000

WORKLOAD is a folder, or the name of a preset. It exits 1 if any tenant's packet was lost or wrong.
"""

import argparse
import asyncio
import itertools
import json
import random
import socket
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.main_job.summary import describe_packets, quantile
from benchmarks.main_job.workloads import prepare
from benchmarks.writes import probe
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.cluster.exercise import Exercise
from tasuki.fabric import Fabric
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header

ROWS = 50_000
BATCH = 1000
CLIENT_PROCESSES = 4
MOST_CONNECTIONS = 120
"""Of each of those: 8 for each of 60 tenants in all, which is what a tenant may use."""
VNI = 16_000_000


@dataclass(frozen=True, slots=True)
class Leader:
    """Writes go over plain sockets, since an HTTP library would take more time than the server does."""

    host: str
    port: int
    token: str

    def request(self, name: str, write: dict) -> bytes:
        body = msgspec.json.encode(write)
        head = (
            f"POST /v1/deployments/{name}/entries HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.token}"
        )
        return f"{head}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body

    async def send(self, request: bytes, idle: list) -> None:
        """Use one of the `idle` connections, or a new one if the server may have closed those."""
        is_fresh = idle and idle[-1][2] > time.monotonic() - 1
        reader, writer = idle.pop()[:2] if is_fresh else await asyncio.open_connection(self.host, self.port)
        writer.write(request)
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(head.lower().partition(b"content-length:")[2].split()[0]))
        if not head.startswith(b"HTTP/1.1 200"):
            raise RuntimeError(body.decode())
        idle.append((reader, writer, time.monotonic()))

    def in_turn(self, requests: Iterable[bytes], *, connections: int = 1) -> list[float]:
        """Send each as soon as a connection's last is answered. Return the milliseconds that each took."""
        times_ms, left = [], iter(requests)

        async def work() -> None:
            idle: list = []
            for request in left:
                began_s = time.monotonic()
                await self.send(request, idle)
                times_ms.append(1000 * (time.monotonic() - began_s))

        async def run() -> None:
            await asyncio.gather(*(work() for _ in range(connections)))

        asyncio.run(run())
        return times_ms

    def on_time(self, requests: Sequence[bytes], per_s: float, seconds: float) -> list[float]:
        """Send at random moments, answered or not. A time runs from when its request was due."""
        times_ms, idle, connections = [], [], asyncio.Semaphore(MOST_CONNECTIONS)

        async def one(due_s: float) -> None:
            async with connections:
                await self.send(random.choice(requests), idle)
            times_ms.append(1000 * (time.monotonic() - due_s))

        async def run() -> None:
            due_s = began_s = time.monotonic()
            async with asyncio.TaskGroup() as tasks:
                while (due_s := due_s + random.expovariate(per_s)) < began_s + seconds:
                    await asyncio.sleep(max(0, due_s - time.monotonic()))
                    tasks.create_task(one(due_s))

        random.seed()
        asyncio.run(run())
        return times_ms


class Probe:
    """A deployment of the probe program, and a host on each of its ports."""

    def __init__(
        self, client: Client, leader: Leader, fabric: Fabric, name: str, vni: int, **keys: int
    ) -> None:
        self._client, self._leader, self._name, self._vni = client, leader, name, vni
        self._depth = probe.depth_for(fabric)
        self._host = socket.socket(type=socket.SOCK_DGRAM)
        self._host.bind(("127.0.0.1", 0))
        self._host.settimeout(5)
        body = probe.deployment(fabric, vni, deliver_to="{}:{}".format(*self._host.getsockname()), **keys)
        self.segments = client.wait_until_live(name, client.apply(name, body).version).segments
        host, port = client.endpoint(next(iter(fabric.endpoints))).vxlan.split(":")
        self._entrance = host, int(port)

    def requests(self, verb: str, keys: Iterable[int], *, batch: int, to: int) -> Iterator[bytes]:
        left = iter(keys)
        while rows := [probe.large_row(self._depth, key, to) for key in itertools.islice(left, batch)]:
            yield self._leader.request(self._name, {verb: rows})

    def check(self, key: int, expected: int) -> None:
        """Make sure that what was timed has reached the switches."""
        self._host.sendto(vxlan_header(self._vni) + probe.FRAME.pack(key, 0, 0, 0), self._entrance)
        found = probe.FRAME.unpack(self._host.recv(2000)[VXLAN_HEADER_BYTES:])[1]
        if found != expected:
            raise RuntimeError(f"A packet with key {key} met {found}, and not {expected}.")

    def time_single_writes(self, rows: int, count: int) -> str:
        keys = random.sample(range(rows), count)
        times_ms = self._leader.in_turn(list(self.requests("modify", keys, batch=1, to=2)))
        self.check(keys[-1], 2)
        return f"{spread(times_ms)}  (the first {times_ms[0]:.1f})"


def spread(times_ms: Sequence[float]) -> str:
    return f"p50 {quantile(times_ms, 0.5):.1f}, p99 {quantile(times_ms, 0.99):.1f}, worst {max(times_ms):.1f}"


def rewrites(client: Client, leader: Leader, names: Iterable[str]) -> list[list[bytes]]:
    """Return writes for each tenant. They give rows the actions that they have, so that checks hold."""
    found = []
    for name in names:
        rows = [row for row in client.entries(name).table_entries if "match" in row]
        chosen = random.sample(rows, min(50, len(rows)))
        found.append([leader.request(name, {"modify": [row]}) for row in chosen])
    return [each for each in found if each]


def measure(
    options: argparse.Namespace, client: Client, leader: Leader, fabric: Fabric, names: list[str]
) -> None:
    small = Probe(client, leader, fabric, "probe", VNI, rows=ROWS, large_size=8 * ROWS)
    print(
        f"one write to {ROWS:,} rows in {small.segments} segments, ms: {small.time_single_writes(ROWS, 1000)}"
    )
    for connections, first in ((1, ROWS), (4, 4 * ROWS)):
        keys = range(first, first + 3 * ROWS)
        requests, began_s = list(small.requests("insert", keys, batch=BATCH, to=3)), time.monotonic()
        leader.in_turn(requests, connections=connections)
        rate = len(keys) / (time.monotonic() - began_s)
        print(f"batches of {BATCH:,}, {connections} at a time: {rate:,.0f} rows a second")
        small.check(keys[-1], 3)

    tenants = rewrites(client, leader, names)
    everyones = list(itertools.chain(*tenants))
    with ProcessPoolExecutor(CLIENT_PROCESSES) as pool:
        for rate in options.rates:
            began_s, share = time.monotonic(), rate / CLIENT_PROCESSES
            parts = [
                pool.submit(leader.on_time, everyones, share, options.seconds)
                for _ in range(CLIENT_PROCESSES)
            ]
            times_ms = list(itertools.chain(*(part.result() for part in parts)))
            achieved = len(times_ms) / (time.monotonic() - began_s)
            print(f"{len(tenants)} tenants, {achieved:,.0f} writes a second, ms: {spread(times_ms)}")
        if options.large:
            large = Probe(client, leader, fabric, "large", VNI + 2, large_size=options.large)
            requests = list(large.requests("insert", range(options.large), batch=BATCH, to=1))
            others, began_s = (
                pool.submit(leader.on_time, everyones, 50, options.large / 40_000),
                time.monotonic(),
            )
            leader.in_turn(requests, connections=4)
            print(f"{options.large:,} rows load in {time.monotonic() - began_s:.1f} s")
            print(f"  other tenants' writes meanwhile, ms: {spread(others.result())}")
            large.check(options.large - 1, 1)
            print(f"  one write then, ms: {large.time_single_writes(options.large, 1000)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", default="small")
    parser.add_argument("--seed", type=int, default=0, help="of a preset")
    parser.add_argument("--pps", type=float, default=20_000, help="of all tenants together")
    parser.add_argument(
        "--rates", type=json.loads, default=[3000], help="a list: all tenants' writes a second"
    )
    parser.add_argument("--seconds", type=float, default=10, help="at each of those rates")
    parser.add_argument("--large", type=int, default=1_000_000, help="rows of the largest table")
    parser.add_argument("--settle", type=float, default=0, help="seconds for first splits to be improved")
    parser.add_argument("--store", default="etcd")
    parser.add_argument("--state", type=Path, help="a new folder in which to keep the cluster's logs")
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory() as scratch:
        workload, fabric = prepare(options.workload, Path(scratch), seed=options.seed)
        state = options.state or Path(scratch) / "state"
        with (
            running_cluster(fabric, state, store=options.store) as cluster,
            Exercise(workload, state) as exercise,
        ):
            exercise.deploy()
            status = exercise.client.cluster()
            host, port = status.orchestrators[status.leader].split(":")
            names = [each.name for each in exercise.client.deployments()]
            time.sleep(options.settle)
            with exercise.traffic(min(options.pps, exercise.demand_pps)) as traffic:
                measure(options, exercise.client, Leader(host, int(port), cluster.token), fabric, names)
                account = exercise.finish(traffic)
    print(describe_packets(account), *account.report.examples, sep="\n")
    sys.exit(bool(account.report.total.wrong or account.lost or account.unexplained))


if __name__ == "__main__":
    main()
