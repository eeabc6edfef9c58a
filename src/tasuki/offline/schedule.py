"""Shares the cores and the time among the programs, and keeps a valid plan all the while.

Workers split, a slice at a time. This process places: first each deployment in name order, as they
would be submitted, and then again whenever one has a better split. So at the deadline there is nothing
left to do but to write the plan.
"""

import time

from tasuki.errors import UnavailableError
from tasuki.fabric import TAG_BYTES, Refusal
from tasuki.forwarding import Register
from tasuki.offline.jobs import Compiled, Job, Workers, available_cores
from tasuki.offline.plan import Plan, PlannedDeployment
from tasuki.offline.tenant import Tenant
from tasuki.offline.workload import Deployment, Workload
from tasuki.place import Bookings, Chain, ChainSegment, Network, Occupancy, gate, place, split_limits
from tasuki.split import Solver

_FIRST_PASS = 0.3
"""The part of the time that first splits take, where later slices can improve on them."""

_ONLY_PASS = 0.7
_SLICES = 8
_LONGEST_SLICE_S = 4.0
_SHORTEST_SLICE_S = 0.5
_LAST_PLACING_S = 0.4
_POLL_S = 0.05
_RETRIES = 3
"""Slices that a program gets, if the splitter refuses it without proof, before other limits are tried."""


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
        self._tenants = {
            d.name: Tenant(d, next(split_limits(self._network, d.service, Occupancy(), frozenset())))
            for d in workload.deployments
        }
        waves = max(1, -(-len(self._tenants) // workers.cores))
        if solver == "default":
            self._slice_s = min(_LONGEST_SLICE_S, self._left_s() / _SLICES)
            self._first_slice_s = min(self._slice_s, _FIRST_PASS * self._left_s() / waves)
        else:
            self._slice_s = self._first_slice_s = _ONLY_PASS * self._left_s() / waves

    def _left_s(self) -> float:
        return self._deadline_s - time.monotonic()

    def run(self, *, overrun: bool) -> Plan:
        tenants = self._tenants.values()
        while self._left_s() > 0 or (overrun and not all(tenant.settled for tenant in tenants)):
            if self._left_s() < 0 and self._workers.lost_a_job():
                raise UnavailableError("A process that was splitting died, perhaps for lack of memory.")
            self._dispatch()
            placing = self._place_next()
            if not placing and not any(tenant.running for tenant in tenants):
                break
            for done in self._workers.collect(timeout_s=0.0 if placing else _POLL_S):
                self._tenants[done.job.deployment.name].learn(done)
        return self._plan()

    def _dispatch(self) -> None:
        """Keeps a few jobs queued beyond the cores, so that none idles while this process is placing."""
        tenants, cores = self._tenants.values(), self._workers.cores
        for _ in range(cores + cores // 8 + 1 - sum(tenant.running for tenant in tenants)):
            if first := next((tenant for tenant in tenants if not tenant.jobs and not tenant.settled), None):
                self._submit(first, self._first_slice_s)
            elif worst := max(filter(self._can_improve, tenants), key=Tenant.urgency, default=None):
                self._submit(worst, self._slice_s)

    def _can_improve(self, tenant: Tenant) -> bool:
        in_time = self._left_s() > _SHORTEST_SLICE_S + _LAST_PLACING_S
        return self._solver == "default" and in_time and tenant.urgency() > 0

    def _submit(self, tenant: Tenant, slice_s: float) -> None:
        # Every other slice starts afresh, in case the best split is in a poor neighbourhood.
        previous = tenant.best.split if tenant.best and tenant.jobs % 2 else None
        deadline_s = self._deadline_s - _LAST_PLACING_S
        job = Job(
            tenant.deployment,
            tenant.limits,
            self._solver,
            previous,
            self._seed + tenant.jobs,
            slice_s,
            deadline_s,
        )
        tenant.jobs += 1
        tenant.running += 1
        self._workers.submit(job)

    def _place_next(self) -> bool:
        """Takes one step for the deployment whose turn it is, or else for one that has a better split."""
        tenants = self._tenants.values()
        if tenant := next((tenant for tenant in tenants if not tenant.settled), None):
            if tenant.candidate:
                if refusal := self._place(tenant, tenant.candidate):
                    self._try_other_limits(tenant, refusal)
                return True
            if tenant.unsplit and (
                tenant.fruitless >= _RETRIES or not (tenant.running or self._can_improve(tenant))
            ):
                self._try_other_limits(tenant, tenant.unsplit)
                return True
        for tenant in tenants:
            if tenant.placed and tenant.candidate:
                self._place(tenant, tenant.candidate)
                return True
        return False

    def _place(self, tenant: Tenant, compiled: Compiled) -> Refusal | None:
        """If the split cannot be placed, the deployment keeps what it had."""
        chain, tenant.candidate = _chain(tenant.deployment, compiled), None
        earlier = self._bookings.release(chain.name)
        occupancy = self._bookings.occupancy()
        found = place(self._network, chain, occupancy, seed=self._seed)
        if not isinstance(found, Refusal):
            if not (faults := gate(self._network.fabric, chain, found, occupancy)):
                self._bookings.book(chain, found)
                tenant.placed, tenant.settled = compiled, True
                return None
            found = Refusal(faults)
        if earlier:
            self._bookings.book(*earlier)
        return found

    def _try_other_limits(self, tenant: Tenant, refusal: Refusal) -> None:
        """Limits that the refused split already meets would only give that split again."""
        tenant.refusals.append(refusal)
        if tenant.other_limits is None:
            occupancy = self._bookings.occupancy()
            tenant.other_limits = split_limits(
                self._network, tenant.deployment.service, occupancy, frozenset()
            )
        final = any(reason.proven for reason in refusal.reasons) and bool(tenant.best)
        segments = len(tenant.best.split.segments) if tenant.best else 0
        for limits in () if final else tenant.other_limits:
            if limits.model != tenant.limits.model or (limits.max_segments or segments) < segments:
                tenant.split_for(limits)
                return
        tenant.settled = True

    def _plan(self) -> Plan:
        placed, refused = [], {}
        for name, tenant in self._tenants.items():
            if tenant.placed:
                chain, placement = self._bookings.placed[name]
                placed.append(PlannedDeployment(chain, placement, tenant.placed))
            else:
                refused[name] = tenant.refusal()
        return Plan(tuple(placed), refused)


def _chain(deployment: Deployment, compiled: Compiled) -> Chain:
    segments = tuple(
        ChainSegment(
            f"{deployment.name}:{index}",
            segment.needs,
            tuple(
                Register(f"{deployment.name}:{r.name}", r.name, r.width_bits, r.size)
                for r in segment.registers
            ),
        )
        for index, segment in enumerate(compiled.split.segments)
    )
    return Chain(deployment.name, deployment.service, TAG_BYTES + compiled.split.carried_bytes, segments)
