"""Records writers and packets through faults, edits and drains, and judges the record.

python -m benchmarks.writes.faults
python -m benchmarks.writes.faults --leader-kills 20 --store etcd

Each tenant runs the probe program, and write n makes all its steps give n. So a packet that comes out with 0
met half a write, and one with less than was answered before it was sent missed one. It exits 1 on either,
if an answered write is lost, and if a packet arrives twice or is lost uncounted.
"""

import argparse
import contextlib
import itertools
import random
import signal
import socket
import sys
import tempfile
import threading
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.writes import probe
from tasuki import api
from tasuki.client import Client
from tasuki.cluster import RunningCluster, running_cluster
from tasuki.errors import UnavailableError
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tasuki.workload import RMT, clos

FABRIC = clos(pods=2, racks=2, planes=2, spines=3, model=replace(RMT, stages=3, reprogram_ms=100))
DEPTH = probe.depth_for(FABRIC)
PATIENCE_S = 120.0
COUNTS_LAG_S = 5.0


@dataclass(frozen=True, slots=True)
class Write:
    value: int
    sent_s: float
    answered_s: float


class Tenant:
    """One deployment, its writer and its two hosts. `packets` has when each was sent, by its number."""

    def __init__(self, cluster: RunningCluster, number: int) -> None:
        self.name, self._vni = f"probe{number}", 100 + 2 * number
        self.client = Client(cluster.api, cluster.token, patience_s=PATIENCE_S)
        self._is_stock = any(switch.p4runtime for switch in self.client.fabric().switches)
        self.writes = [Write(1, 0.0, 0.0)]
        self.packets: list[float] = []
        self.arrivals: list[tuple[int, int, float]] = []
        self._host = socket.socket(type=socket.SOCK_DGRAM)
        self._host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self._host.bind(("127.0.0.1", 0))
        self._host.settimeout(0.2)
        self.client.wait_until_live(self.name, self.edit(large_size=1024))

    def edit(self, *, large_size: int) -> int:
        deliver_to = "{}:{}".format(*self._host.getsockname())
        body = probe.deployment(
            FABRIC,
            self._vni,
            large_size=large_size,
            deliver_to=deliver_to,
            keep_entries=True,
            stock=self._is_stock,
        )
        return self.client.apply(self.name, body).version

    def write(self, over: threading.Event) -> None:
        """A write that is refused ends the run: it rests on the one before, which must have been lost."""
        for value in itertools.count(2):
            first, *rest = probe.steps(DEPTH, value)
            sent_s = time.monotonic()
            self.client.write(
                self.name, modify=[first], insert=rest, delete=probe.steps(DEPTH, value - 1)[1:]
            )
            self.writes.append(Write(value, sent_s, time.monotonic()))
            if over.wait(0.005):
                return

    def send(self, over: threading.Event, pps: float) -> None:
        host, port = self.client.endpoint(next(iter(FABRIC.endpoints))).vxlan.split(":")
        while not over.wait(5 / pps):
            for _ in range(5):
                frame = probe.FRAME.pack(0, 0, 0, len(self.packets))
                self.packets.append(time.monotonic())
                self._host.sendto(vxlan_header(self._vni) + frame, (host, int(port)))

    def receive(self, over: threading.Event) -> None:
        while not over.is_set():
            with contextlib.suppress(TimeoutError):
                _, _, value, number = probe.FRAME.unpack(self._host.recv(2000)[VXLAN_HEADER_BYTES:])
                self.arrivals.append((number, value, time.monotonic()))

    def _broken_counts(self) -> Counter[str]:
        """Each packet arrives once or is counted, by the time that counts are due."""
        arrived = {number for number, _, _ in self.arrivals}
        lost, due_s = len(self.packets) - len(arrived), self.packets[-1] + 1 + COUNTS_LAG_S
        while True:
            asked_s = time.monotonic()
            uncounted = lost - sum(self.client.deployment(self.name).drops.values())
            if uncounted <= 0 or asked_s > due_s:
                break
            time.sleep(0.1)
        found: Counter[str] = Counter()
        found["packets that were lost uncounted"] = uncounted
        found["packets that arrived twice"] = len(self.arrivals) - len(arrived)
        found["deployments that delivered nothing"] = not arrived
        return +found

    def broken_promises(self) -> Counter[str]:
        found = self._broken_counts()
        answered_s = [write.answered_s for write in self.writes]
        for number, value, arrived_s in self.arrivals:
            if value == 0:
                found["packets that met half a write"] += 1
            elif value < bisect_right(answered_s, self.packets[number]):
                found["packets that missed an answered write"] += 1
            elif value > len(self.writes) or self.writes[value - 1].sent_s > arrived_s:
                found["packets that met a write nobody had made"] += 1
        held = self.client.entries(self.name)
        expected = probe.steps(DEPTH, self.writes[-1].value)
        if held.table_entries != expected or held.revision != len(self.writes) - 1:
            found["deployments whose entries are not what was answered"] += 1
        return found


class Faults:
    """One at a time, each followed by its repair. `log` has the kind and the start of each."""

    def __init__(self, cluster: RunningCluster, tenants: list[Tenant], seed: int) -> None:
        self._cluster, self._tenants, self._random = cluster, tenants, random.Random(seed)
        self._client = Client(cluster.api, cluster.token, patience_s=PATIENCE_S)
        self.log: list[tuple[float, str]] = [(0.0, "nothing")]

    def run(self, leader_kills: int) -> None:
        others: list[Callable[[], None]] = [self.kill_a_switch, self.pause_a_switch, self.edit, self.drain]
        others += [self.pause_the_leader, self.kill_a_controller, self.kill_the_control_plane]
        for _, other in zip(range(leader_kills), itertools.cycle(others)):
            for fault in (self.kill_the_leader, other):
                time.sleep(self._random.uniform(0.3, 1))
                self.log.append((time.monotonic(), fault.__name__.replace("_", " ")))
                fault()
                self._await_a_write()

    def _await_a_write(self) -> None:
        counts, deadline_s = [len(each.writes) for each in self._tenants], time.monotonic() + PATIENCE_S
        while any(len(each.writes) <= count + 1 for each, count in zip(self._tenants, counts, strict=True)):
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"No write has been answered since: {self.log[-1][1]}.")
            time.sleep(0.02)

    def _a_host(self) -> str:
        """Return a switch that runs a segment for some tenant's packets right now."""
        routes = self._client.routes(self._random.choice(self._tenants).name).routes
        route = max(routes, key=lambda route: route.share)
        return route.path[self._random.choice(route.runs)]

    def _kill(self, name: str) -> None:
        self._cluster.signal(signal.SIGKILL, name)
        self._await_a_write()
        self._cluster.start(name)

    def _pause(self, name: str, seconds: float) -> None:
        self._cluster.signal(signal.SIGSTOP, name)
        time.sleep(seconds)
        self._cluster.signal(signal.SIGCONT, name)

    def kill_the_leader(self) -> None:
        self._kill(self._client.cluster().leader)

    def pause_the_leader(self) -> None:
        self._pause(self._client.cluster().leader, 5)

    def kill_a_controller(self) -> None:
        name = self._random.choice(sorted(self._cluster.processes("controller")))
        self._cluster.signal(signal.SIGKILL, name)
        time.sleep(0.5)
        self._cluster.start(name)

    def kill_the_control_plane(self) -> None:
        """The store too, so that an answered write survives only if it was on disk."""
        roles = ("store", "orchestrator", "controller")
        names = [name for role in roles for name in self._cluster.processes(role)]
        self._cluster.signal(signal.SIGKILL, *names)
        time.sleep(0.5)
        for name in names:
            self._cluster.start(name)

    def kill_a_switch(self) -> None:
        self._kill(self._a_host())

    def pause_a_switch(self) -> None:
        self._pause(self._a_host(), self._random.choice([0.5, 5]))

    def edit(self) -> None:
        """The next fault comes while this is still rolling out."""
        self._random.choice(self._tenants).edit(large_size=self._random.randrange(1, 64) * 1024)

    def drain(self) -> None:
        self._client.drain("probe", api.MaintenanceRequest(switches=[self._a_host()]))
        self._client.wait_until_drained("probe")
        self._client.undrain("probe")


def record(
    cluster: RunningCluster, *, tenants: int, leader_kills: int, pps: float, seed: int
) -> tuple[list[Tenant], Faults]:
    probes = [Tenant(cluster, number) for number in range(tenants)]
    faults, sent_all, heard_all = Faults(cluster, probes, seed), threading.Event(), threading.Event()
    with ThreadPoolExecutor(3 * tenants) as pool:
        work = [pool.submit(each.receive, heard_all) for each in probes]
        work += [pool.submit(each.send, sent_all, pps) for each in probes]
        work += [pool.submit(each.write, sent_all) for each in probes]
        try:
            faults.run(leader_kills)
        finally:
            sent_all.set()
            time.sleep(1)
            heard_all.set()
            for each in work:
                each.result()
    return probes, faults


def longest_waits_s(tenants: list[Tenant], faults: Faults) -> dict[str, float]:
    """Return the longest that a write took, by the last fault before its answer."""
    longest: dict[str, float] = defaultdict(float)
    for write in itertools.chain(*(tenant.writes[1:] for tenant in tenants)):
        _, kind = faults.log[bisect_right(faults.log, (write.answered_s, "")) - 1]
        longest[kind] = max(longest[kind], write.answered_s - write.sent_s)
    return longest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--leader-kills", type=int, default=20, help="another fault follows each")
    parser.add_argument("--tenants", type=int, default=3)
    parser.add_argument("--pps", type=float, default=2000, help="of each tenant")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="fresh unless given")
    parser.add_argument("--store", default="etcd")
    parser.add_argument("--state", type=Path, help="a new folder in which to keep the cluster's logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        state = options.state or Path(scratch)
        with running_cluster(FABRIC, state, store=options.store, orchestrators=3, restart=False) as cluster:
            tenants, faults = record(
                cluster,
                tenants=options.tenants,
                leader_kills=options.leader_kills,
                pps=options.pps,
                seed=options.seed,
            )
            broken = sum((tenant.broken_promises() for tenant in tenants), Counter())
            drops = sum((Counter(each.client.deployment(each.name).drops) for each in tenants), Counter())
    sent, arrived = sum(len(each.packets) for each in tenants), sum(len(each.arrivals) for each in tenants)
    print(f"seed {options.seed}, faults: {dict(Counter(kind for _, kind in faults.log[1:]))}")
    print(f"{sum(len(each.writes) - 1 for each in tenants):,} writes; the longest, by the fault before it:")
    for kind, seconds in longest_waits_s(tenants, faults).items():
        print(f"  {kind:24} {seconds:.2f} s")
    print(f"{sent:,} packets sent, {sent - arrived:,} lost, reported as {dict(drops)}")
    print(f"broken promises: {dict(broken) or 'none'}")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
