"""Shares the cores and the time among the programs, and keeps a valid plan all the while.

Workers split, a slice at a time. This process places: first each deployment in name order, as they
would be submitted, and then again whenever one has a better split. So at the deadline there is nothing
left to do but to write the plan.
"""

import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from operator import itemgetter
from pathlib import Path
from statistics import fmean

from tasuki.fabric import TAG_BYTES, Refusal
from tasuki.forwarding import Register
from tasuki.offline.jobs import Compiled, Job
from tasuki.offline.plan import Plan, PlannedDeployment
from tasuki.offline.tenant import Tenant
from tasuki.offline.workers import Workers, available_cores
from tasuki.offline.workload import Deployment, Workload
from tasuki.place import Bookings, Chain, ChainSegment, Network, Occupancy, gate, place, split_limits
from tasuki.split import Limits, Solver

_FIRST_PASS = 0.4
"""The part of the time that first splits may take, where later slices can improve on them."""

_ONLY_PASS = 0.7
_SLICES = 8
_LONGEST_SLICE_S = 4.0
_SHORTEST_SLICE_S = 1.5
_LAST_PLACING_S = 0.4
_POLL_S = 0.05
_CAUTION = 2.0


def place_workload(
    workload: Workload,
    *,
    time_limit_s: float,
    solver: Solver = "default",
    cores: int | None = None,
    seed: int = 0,
    overrun: bool = False,
) -> Plan:
    """Deployments that have no place when time is up are refused, unless it may `overrun` for them."""
    deadline_s = time.monotonic() + time_limit_s
    with Workers(cores or available_cores()) as workers:
        return _Schedule(workload, workers, solver, seed, deadline_s).run(overrun=overrun)


class _Schedule:
    def __init__(
        self, workload: Workload, workers: Workers, solver: Solver, seed: int, deadline_s: float
    ) -> None:
        self._network = Network(workload.fabric)
        self._workers = workers
        self._solver: Solver = solver
        self._seed = seed
        self._deadline_s = deadline_s
        self._bookings = Bookings()
        self._placing_s: deque[float] = deque(maxlen=8)
        self._backlog_s = 0.0
        self._tenants = {
            d.name: Tenant(d, next(split_limits(self._network, d.service, Occupancy(), frozenset())))
            for d in workload.deployments
        }
        self._slice_s = min(_LONGEST_SLICE_S, max(_SHORTEST_SLICE_S, self._left_s() / _SLICES))
        first_pass_s = self._left_s() * (_FIRST_PASS if solver == "default" else _ONLY_PASS)
        self._first_slices_s = _shares(workload.deployments, first_pass_s, workers.cores)

    def _left_s(self) -> float:
        return self._deadline_s - time.monotonic()

    def run(self, *, overrun: bool) -> Plan:
        tenants = self._tenants.values()
        while self._left_s() > 0 or (overrun and not all(tenant.is_settled for tenant in tenants)):
            self._dispatch(overrun=overrun)
            placing = self._place_first() or self._place_again()
            if not placing and not any(tenant.running for tenant in tenants):
                break
            for done in self._workers.collect(timeout_s=0.0 if placing else _POLL_S):
                self._tenants[done.job.deployment.name].learn(done)
        return self._plan()

    def _dispatch(self, *, overrun: bool) -> None:
        tenants = self._tenants.values()
        # If this process may not get through first placements in time, the workers leave it the machine.
        waiting = sum(not tenant.is_settled for tenant in tenants)
        self._backlog_s = _CAUTION * waiting * fmean(self._placing_s or [0.0])
        for _ in range(self._workers.idle):
            if first := next((tenant for tenant in tenants if not tenant.jobs), None):
                slice_s = self._first_slices_s[first.deployment.name]
                self._submit(
                    first, min(slice_s, self._slice_s) if self._solver == "default" else slice_s, overrun
                )
            elif worst := max(filter(self._wants_a_slice, tenants), key=Tenant.urgency, default=None):
                self._submit(worst, self._slice_s, overrun)

    def _wants_a_slice(self, tenant: Tenant) -> bool:
        in_time = tenant.best is None or self._left_s() > 2 * _LAST_PLACING_S + self._backlog_s
        return self._solver == "default" and in_time and tenant.urgency() > 0

    def _submit(self, tenant: Tenant, slice_s: float, overrun: bool) -> None:
        # Every other slice starts afresh, in case the best split is in a poor neighbourhood.
        previous = tenant.best.split if tenant.best and tenant.jobs % 2 else None
        deadline_s = math.inf if overrun and not tenant.best else self._deadline_s - _LAST_PLACING_S
        to_beat, seed = tenant.best.cost if tenant.best else None, self._seed + tenant.jobs
        job = Job(
            tenant.deployment, tenant.limits, self._solver, previous, to_beat, seed, slice_s, deadline_s
        )
        self._workers.submit(job)
        tenant.jobs += 1
        tenant.running += 1

    def _place_first(self) -> bool:
        """Goes in name order, except that nobody waits for a deployment that must be split again."""
        for tenant in (tenant for tenant in self._tenants.values() if not tenant.is_settled):
            if tenant.awaits_first_split:
                return False
            if candidate := tenant.candidate:
                started_s = time.monotonic()
                if refusal := self._place(tenant, candidate):
                    final = any(reason.proven for reason in refusal.reasons)
                    others = () if final else self._other_limits(tenant)
                    tenant.give_up_limits(refusal, len(candidate.split.segments), others)
                self._placing_s.append(time.monotonic() - started_s)
                return True
            if tenant.unsplit and not tenant.running and not self._wants_a_slice(tenant):
                tenant.give_up_limits(tenant.unsplit, 0, self._other_limits(tenant))
                return True
        return False

    def _other_limits(self, tenant: Tenant) -> Iterator[Limits]:
        return split_limits(self._network, tenant.deployment.service, self._bookings.occupancy(), frozenset())

    def _place_again(self) -> bool:
        gains = [
            (
                tenant.placed.split.carried_bytes - tenant.candidate.split.carried_bytes,
                tenant,
                tenant.candidate,
            )
            for tenant in self._tenants.values()
            if tenant.placed and tenant.candidate
        ]
        if gains:
            self._place(*max(gains, key=itemgetter(0))[1:])
        return bool(gains)

    def _place(self, tenant: Tenant, compiled: Compiled) -> Refusal | None:
        """If the split cannot be placed, the deployment keeps what it had."""
        chain, tenant.candidate = _chain(tenant.deployment, compiled), None
        earlier = self._bookings.release(chain.name)
        occupancy = self._bookings.occupancy()
        found = place(self._network, chain, occupancy, seed=self._seed)
        if not isinstance(found, Refusal):
            if not (faults := gate(self._network.fabric, chain, found, occupancy)):
                self._bookings.book(chain, found)
                tenant.placed, tenant.fruitless = compiled, 0
                return None
            found = Refusal(faults)
        if earlier:
            self._bookings.book(*earlier)
        return found

    def _plan(self) -> Plan:
        placed, refused = [], {}
        for name, tenant in self._tenants.items():
            if tenant.placed:
                chain, placement = self._bookings.placed[name]
                placed.append(PlannedDeployment(chain, placement, tenant.placed))
            else:
                refused[name] = tenant.refusal()
        return Plan(tuple(placed), refused)


def _shares(deployments: Sequence[Deployment], time_s: float, cores: int) -> dict[str, float]:
    """Divides the cores' time by the size of the programs. The last to start must end in time too."""
    sizes = {
        d.name: 1 + (d.program.stat().st_size if isinstance(d.program, Path) else len(d.program))
        for d in deployments
    }
    total = sum(sizes.values()) + (cores - 1) * max(sizes.values(), default=0)
    return {name: time_s * cores * size / total for name, size in sizes.items()}


def _chain(deployment: Deployment, compiled: Compiled) -> Chain:
    segments = tuple(
        ChainSegment(
            f"{deployment.name}:{index}",
            segment.needs,
            tuple(
                Register(f"{deployment.name}:{r.name}", r.name, r.width_bits, r.size, r.writes_per_packet)
                for r in segment.registers
            ),
        )
        for index, segment in enumerate(compiled.split.segments)
    )
    return Chain(deployment.name, deployment.service, TAG_BYTES + compiled.split.carried_bytes, segments)
