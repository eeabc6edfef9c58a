"""The generator as its user sees it: a few worker processes behind one object."""

import math
import multiprocessing
import os
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from operator import methodcaller
from typing import Any, Self

import numpy as np

from tasuki.emulator.traffic.flows import make_flows
from tasuki.emulator.traffic.packets import Rows
from tasuki.emulator.traffic.tally import TrafficReport
from tasuki.emulator.traffic.tenants import TrafficTenant, TrafficVersion, Vectors
from tasuki.emulator.traffic.worker import TrafficWorker, WorkerShare, work
from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Port
from tasuki.net.addresses import host_and_port

# On a full machine a process gets about a third of a core.
_PPS_PER_PROCESS = 200_000
_COST_OF_CHECKING = 0.3
_QUIET_S = 1.0


class Traffic:
    """A traffic generator, which threads may share.

    It listens from the start of its `with` block, and sends once `set_scale` is called.

    `vxlan` gives every endpoint's address. With `hosts`, it drives only the endpoints on those hosts and
    listens only on them, so that each machine can run a generator with the same tenants, and their reports
    add up.
    """

    def __init__(
        self,
        tenants: Sequence[TrafficTenant],
        vxlan: Mapping[str, str],
        *,
        hosts: Collection[str] | None = None,
        processes: int = 1,
    ) -> None:
        driven = {name: at for name, at in vxlan.items() if hosts is None or host_and_port(at)[0] in hosts}
        flows = make_flows(tenants)
        self._flow_count = max(1, len(flows))
        self._shares = []
        for load in _divide(tenants, processes):
            checked = {tenant.name for tenant in load.checked}
            ports = {port.vni: tenant for tenant, port in load.ports if port.endpoint in driven}
            sinks = {host_and_port(at) for tenant in load.checked for at in _sinks_of(tenant)}
            names = checked | {tenant.name for tenant in ports.values()}
            share = WorkerShare(
                tenants=tuple(tenant for tenant in tenants if tenant.name in names),
                vnis=frozenset(ports),
                sent=tuple(flow for flow in flows if flow.port.vni in ports),
                checked=tuple(flow for flow in flows if flow.tenant in checked),
                vxlan=driven,
                sinks=tuple(sink for sink in sinks if hosts is None or sink[0] in hosts),
            )
            self._shares.append(share)
        self._workers: list[tuple[multiprocessing.process.BaseProcess, Connection]] = []
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        context = multiprocessing.get_context("spawn")
        for share in self._shares:
            ours, theirs = context.Pipe()
            process = context.Process(target=work, args=(share, theirs), name="traffic", daemon=True)
            process.start()
            theirs.close()
            self._workers.append((process, ours))
        if errors := [error for _, pipe in self._workers if (error := pipe.recv())]:
            self.__exit__()
            raise InputError(f"The generator cannot use its addresses: {errors[0]}.")
        return self

    def __exit__(self, *_: object) -> None:
        for process, pipe in self._workers:
            pipe.close()
            process.terminate()
            process.join()

    @property
    def pids(self) -> list[int]:
        return [process.pid for process, _ in self._workers if process.pid]

    def set_scale(self, scale: float) -> None:
        """Offers this multiple of every demand from now on."""
        self._ask(methodcaller("set_scale", scale))

    def allow(self, tenant: str, version: int, vectors: Vectors) -> None:
        """Call this before submitting an edit: packets may meet it before its acknowledgement is read."""
        self._ask(methodcaller("allow", tenant, version, vectors), tenant)

    def withdraw(self, tenant: str, version: int) -> None:
        """The edit was refused, so any packet that it processed is wrong."""
        self._ask(methodcaller("withdraw", tenant, version), tenant)

    def require(self, tenant: str, version: int) -> None:
        """The version is live, so no packet sent from now on may get an older one."""
        self._ask(methodcaller("require", tenant, version), tenant)

    def start_stopwatch(self, from_time: float, for_s: float) -> None:
        """Times apart the packets that are sent in a span, which begins at a Unix time."""
        self._ask(methodcaller("start_stopwatch", int(from_time * 1e6) % (1 << 32), int(for_s * 1e6)))

    def read_stopwatch(self) -> float:
        """Returns the longest delay so far of any packet that the stopwatch covers, in seconds."""
        return float(max(self._ask(TrafficWorker.read_stopwatch)) / 1e6)

    def report(self) -> TrafficReport:
        """Totals so far. Packets on their way count as sent, and not yet as anything else."""
        return sum(self._ask(TrafficWorker.report), TrafficReport())

    def right_by_flow(self) -> Rows:
        """Returns how many packets have come back right, by the numbers that `make_flows` gives."""
        totals = np.zeros(self._flow_count, np.int64)
        for right in self._ask(TrafficWorker.right_by_flow):
            totals[: len(right)] += right
        return totals

    def finish(self) -> TrafficReport:
        """Stops sending, and waits until nothing more comes back."""
        self.set_scale(0)
        report = self.report()
        while True:
            time.sleep(_QUIET_S)
            earlier, report = report, self.report()
            if report.total == earlier.total:
                return report

    def _ask(self, command: Callable[[TrafficWorker], object], tenant: str | None = None) -> list[Any]:
        pipes = [
            pipe
            for share, (_, pipe) in zip(self._shares, self._workers, strict=True)
            if tenant is None or any(held.name == tenant for held in share.tenants)
        ]
        try:
            with self._lock:
                for pipe in pipes:
                    pipe.send(command)
                return [pipe.recv() for pipe in pipes]
        except (EOFError, ConnectionError) as error:
            raise UnavailableError("A process of the traffic generator has died.") from error


def processes_for(pps: float) -> int:
    return max(1, min(math.ceil(pps / _PPS_PER_PROCESS), len(os.sched_getaffinity(0))))


def with_sinks(
    versions: Sequence[TrafficVersion], vxlan: Mapping[str, str], take_port: Callable[[], int]
) -> list[TrafficVersion]:
    """Has each port deliver to its own endpoint's machine, at a UDP port taken for it.

    A socket for each port, and not for each deployment, gives a large tenant room for the burst after a flip.
    """
    ports = sorted({(version.name, port.port) for version in versions for port in version.service.ports})
    sinks = {port: take_port() for port in ports}
    hosts = {endpoint: host_and_port(address)[0] for endpoint, address in vxlan.items()}
    return [
        version.delivered_to(
            {p.port: f"{hosts[p.endpoint]}:{sinks[version.name, p.port]}" for p in version.service.ports}
        )
        for version in versions
    ]


def _sinks_of(tenant: TrafficTenant) -> set[str]:
    for port in tenant.service.ports:
        if port.deliver_to is None:
            raise InputError(
                f"Port {port.port} of {tenant.name} has no deliver_to, so nothing could be checked."
            )
    return {port.deliver_to for port in tenant.service.ports if port.deliver_to}


@dataclass(slots=True)
class _Load:
    """Work for one process: tenants to check, and ports to send from. Sending a packet costs 1."""

    checked: list[TrafficTenant] = field(default_factory=list)
    ports: list[tuple[TrafficTenant, Port]] = field(default_factory=list)

    @property
    def cost(self) -> float:
        checked_pps = sum(demand.pps for tenant in self.checked for demand in tenant.service.demand)
        return _COST_OF_CHECKING * checked_pps + sum(tenant.pps_from(port) for tenant, port in self.ports)


def _divide(tenants: Sequence[TrafficTenant], processes: int) -> list[_Load]:
    """Shares the work out evenly. A tenant that is too large for one process is sent from several."""
    wholes = [
        _Load(unit, [(tenant, port) for tenant in unit for port in tenant.service.ports])
        for unit in _sharing_sinks(tenants)
    ]
    fair_cost, pieces = sum(whole.cost for whole in wholes) / processes, []
    for whole in wholes:
        if whole.cost <= fair_cost:
            pieces.append(whole)
        else:
            pieces += [_Load(checked=whole.checked), *(_Load(ports=[port]) for port in whole.ports)]
    loads = [_Load() for _ in range(processes)]
    for piece in sorted(pieces, key=lambda piece: -piece.cost):
        lightest = min(loads, key=lambda load: load.cost)
        lightest.checked += piece.checked
        lightest.ports += piece.ports
    return [load for load in loads if load.checked or load.ports]


def _sharing_sinks(tenants: Sequence[TrafficTenant]) -> list[list[TrafficTenant]]:
    """Groups the tenants that deliver to one address. One socket gets them all."""
    units: list[list[TrafficTenant]] = []
    for tenant in tenants:
        joined = [unit for unit in units if any(_sinks_of(tenant) & _sinks_of(other) for other in unit)]
        units = [unit for unit in units if unit not in joined]
        units.append([tenant, *(other for unit in joined for other in unit)])
    return units
