"""What links alone cost: one process for each node of a Clos, forwarding along random 13-switch walks.

python -m benchmarks.packets.links --pods 30 --pps 1000000     1,200 switches and 420 endpoints
python -m benchmarks.packets.links --pods 2 --routes 1 --pps 100     the delay of a hop at light load

No segment runs. `--batch-ms` has the endpoints gather batches for that long, whatever the load. Linux only.
"""

import argparse
import asyncio
import gc
import itertools
import json
import multiprocessing
import os
import random
import select
import statistics
import struct
import time
from collections import defaultdict
from collections.abc import Iterable
from multiprocessing.queues import Queue
from pathlib import Path
from typing import NoReturn

import uvloop

from tasuki.emulator.engine import connected_socket, listening_socket, receive_datagrams, send_datagrams
from tasuki.emulator.node import Node
from tasuki.emulator.node.hosts import Hosts
from tasuki.fabric import Fabric, Port
from tasuki.forwarding import Deliver, Forward, Ingress, NextHop, NodeRoutes, RouteEntry
from tasuki.forwarding.packets import RECORD_HEADER, VXLAN_HEADER_BYTES, record
from tasuki.system.logs import configure_logging
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tasuki.workload import clos
from tests.support.keyrings import keyring

HOST = f"127.77.{os.getpid() % 250}.1"
HOPS = 13
PACKET_BYTES = 256
HOSTS = 4
HOST_TICK_S = 0.005
SINK_PORT = 9000
SENT_AT = struct.Struct("d")

Walks = list[list[str]]


def random_walk(fabric: Fabric, rng: random.Random) -> list[str]:
    walk = [rng.choice(list(fabric.endpoints))]
    while len(walk) <= HOPS:
        walk.append(rng.choice([n for n in fabric.neighbours[walk[-1]] if n in fabric.switches]))
    ends = [n for n in fabric.neighbours[walk[-1]] if n in fabric.endpoints]
    return [*walk, ends[0]] if ends and len(set(walk)) > HOPS - 2 else random_walk(fabric, rng)


def routes_along(walk: list[str], number: int) -> dict[str, NodeRoutes]:
    hops = [NextHop(node, walk[:i].count(node)) for i, node in enumerate(walk)]
    entries = defaultdict(list)
    for i, node in enumerate(walk):
        action = Ingress(1, (1.0,)) if i == 0 else Deliver(2) if i == len(walk) - 1 else Forward()
        groups = {} if isinstance(action, Deliver) else {0: (hops[i + 1],)}
        entries[node].append(RouteEntry(action, groups, tuple(walk[i - 1 : i] if i else ())))
    ports = (Port(1, walk[0], number), Port(2, walk[-1], 1 << 20, f"{HOST}:{SINK_PORT + number % HOSTS}"))
    tags = dict.fromkeys(walk, HOPS * number)
    return {n: NodeRoutes(str(number), number, tuple(e), tags, {}, ports, 1500) for n, e in entries.items()}


def no_segments(*_: object) -> NoReturn:
    raise LookupError("These routes only forward.")


def run_node(name: str, fabric: Fabric, directory: Directory, routes: list[NodeRoutes], start: float) -> None:
    async def serve() -> None:
        node = Node(name, fabric, directory, segments=no_segments, on_change=lambda: None)
        await node.start()
        await asyncio.sleep(start - 4 - time.monotonic())
        for share in routes:
            node.install(share)
        await asyncio.sleep(start - 1 - time.monotonic())
        for share in routes:
            node.commit(share.deployment, (share.generation,))
        while name in fabric.endpoints:  # as its reports would, which is when it looks at the load
            node.counts()
            await asyncio.sleep(0.5)
        await asyncio.Event().wait()

    uvloop.run(serve())


def run_host(index: int, flows: dict[int, tuple[str, float]], start: float, end: float, out: Queue) -> None:
    """Sends its flows, each a VNI's endpoint and rate, and receives the same."""
    sink, rng = listening_socket(HOST, SINK_PORT + index), random.Random(index)
    sockets = {vni: connected_socket(address) for vni, (address, _) in flows.items()}
    due, sent, received, delays_s = {vni: rng.random() for vni in flows}, 0, 0, []
    tick_s = min(HOST_TICK_S, 1 / max((pps for _, pps in flows.values()), default=1))
    tick_s = HOST_TICK_S if len(flows) > 1 else tick_s
    time.sleep(start - time.monotonic())
    last = start
    while (now := time.monotonic()) < end + 3:
        if now >= last + tick_s:
            for vni, (_, pps) in flows.items():
                count, due[vni] = divmod(due[vni] + pps * (now - last) * (now < end), 1)
                if count:
                    packets = record(0, SENT_AT.pack(time.monotonic()).ljust(PACKET_BYTES)) * int(count)
                    send_datagrams(sockets[vni], struct.pack("!II", 1 << 27, vni << 8), packets)
                    sent += int(count)
            last = now
        if select.select([sink], [], [], max(last + tick_s - time.monotonic(), 0))[0]:
            records, count = receive_datagrams(sink, 4096)
            received += count
            (sent_at,) = SENT_AT.unpack_from(records, RECORD_HEADER.size + VXLAN_HEADER_BYTES)
            delays_s += [time.monotonic() - sent_at] * (start + 2 < sent_at)
    out.put((sent, received, delays_s))


def cpu_s(pids: Iterable[int | None]) -> float:
    threads = (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def measure(fabric: Fabric, walks: Walks, pps: float, seconds: float) -> dict[str, float]:
    addresses = {
        name: NodeAddresses(i, Address(HOST, 1), Address(HOST, 10_000 + i), vxlan)
        for i, name in enumerate(fabric.neighbours)
        for vxlan in [Address(HOST, 10_000 + i) if name in fabric.endpoints else None]
    }
    directory, held = Directory(addresses, {}, {}, keyring(os.urandom(32))), defaultdict(list)
    for number, walk in enumerate(walks, 1):
        for name, share in routes_along(walk, number).items():
            held[name].append(share)
    weights = [rank**-0.8 for rank in range(1, len(walks) + 1)]
    flows = {
        vni: (str(addresses[walk[0]].vxlan), pps * weight / sum(weights))
        for vni, (walk, weight) in enumerate(zip(walks, weights, strict=True), 1)
    }
    fork, start = multiprocessing.get_context("fork"), time.monotonic() + 5 + len(held) / 150
    out = fork.Queue()
    gc.freeze()
    nodes = [fork.Process(target=run_node, args=(n, fabric, directory, held[n], start)) for n in held]
    shares = [{vni: flow for vni, flow in flows.items() if vni % HOSTS == i} for i in range(HOSTS)]
    hosts = [
        fork.Process(target=run_host, args=(i, shares[i], start, start + seconds, out)) for i in range(HOSTS)
    ]
    for process in hosts + nodes:  # The hosts first, while file descriptors are low enough for select.
        process.daemon = True
        process.start()
    time.sleep(start + 2 - time.monotonic())
    since, before = time.monotonic(), cpu_s(node.pid for node in nodes)
    time.sleep(start + seconds - time.monotonic())
    cores = (cpu_s(node.pid for node in nodes) - before) / (time.monotonic() - since)
    sent, received, delays_s = zip(*(out.get(timeout=30) for _ in hosts), strict=True)
    for node in nodes:
        node.kill()
    per_hop_ms = statistics.quantiles((1e3 * d / (HOPS + 2) for some in delays_s for d in some), n=100)
    return {
        "nodes": len(nodes),
        "busy_links": len({link for walk in walks for link in itertools.pairwise(walk)}),
        "pps": sum(sent) / seconds,
        "lost": sum(sent) - sum(received),
        "cores": round(cores, 2),
        "hop_p50_ms": round(per_hop_ms[49], 3),
        "hop_p99_ms": round(per_hop_ms[98], 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pods", type=int, default=30)
    parser.add_argument("--routes", type=int, default=240)
    parser.add_argument("--pps", type=float, default=1e6)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--batch-ms", type=float)
    args = parser.parse_args()
    if args.batch_ms is not None:
        Hosts._batch_interval_s = lambda *_: args.batch_ms / 1e3
    configure_logging("links")
    fabric, rng = clos(pods=args.pods, racks=14, planes=8, spines=15, mbps=10_000), random.Random(1)
    walks = [random_walk(fabric, rng) for _ in range(args.routes)]
    print(json.dumps(measure(fabric, walks, args.pps, args.seconds)))


if __name__ == "__main__":
    main()
