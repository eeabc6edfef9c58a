"""Shares the cores and the time among the programs, and keeps a valid plan all the while.

Workers split, a slice at a time. This process places: first each deployment in name order, as they
would be submitted, and then again whenever one has a better split. So at the deadline there is nothing
left to do but to write the plan. The deadline ends only the search for fewer bytes: a deployment that has
no place by then still gets its turn, since a slow machine is no reason to refuse it.

A deployment that does not fit a crowded fabric is carved for the scraps. If that fails, other deployments are
moved to make room. Then it is split in other ways. As a last resort, the deployments that could not move are
split in other ways too.
"""

import math
import time
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import islice
from pathlib import Path
from statistics import fmean

from tasuki.fabric import Refusal
from tasuki.offline.jobs import CompiledSplit, SplitJob, run_job
from tasuki.offline.plan import PlannedDeployment, WorkloadPlan
from tasuki.offline.tenant import OfflineTenant
from tasuki.offline.workers import ForkedWorkers
from tasuki.offline.workload import Workload, WorkloadDeployment
from tasuki.place import (
    Bookings,
    Chain,
    Network,
    NoRoom,
    RoomMade,
    first_limits,
    gate,
    lacks_room,
    limits_for_giving_way,
    make_room,
    next_limits,
    place,
    roomier_limits,
    thorough_ms,
)
from tasuki.place.hosts import Site, idle_share_is_low
from tasuki.place.scraps import hosts_wanted, plan_carving
from tasuki.split import Solver
from tasuki.system.priorities import available_cores

_ONLY_PASS = 0.7
"""The part of the time that is for splitting, with a solver that cannot improve on its first split."""

_SLICES = 8
_LONGEST_SLICE_S = 4.0
_SHORTEST_SLICE_S = 1.5
_LAST_PLACING_S = 0.4
_POLL_S = 0.05
_CAUTION = 2.0
_SEARCHES_BEFORE_ANOTHER_SPLIT = 2
"""The effort to make room, in thorough searches, before a deployment gives up bytes instead."""

_MOST_ASKED_TO_GIVE_WAY = 4
_SPLITS_TO_GIVE_WAY = 2
_ROOMIER_EVERY = 3
_MOST_CARVINGS = 3
_CARVING_S = 0.5


def place_workload(
    workload: Workload,
    *,
    time_limit_s: float,
    solver: Solver = "default",
    cores: int | None = None,
    seed: int = 0,
) -> WorkloadPlan:
    """Splits and places every deployment.

    It exceeds the time limit only for deployments that still lack a place.
    """
    deadline_s = time.monotonic() + time_limit_s
    with ForkedWorkers(cores or available_cores()) as workers:
        return _Schedule(workload, workers, solver, seed, deadline_s).run()


class _Schedule:
    def __init__(
        self,
        workload: Workload,
        workers: ForkedWorkers,
        solver: Solver,
        seed: int,
        deadline_s: float,
    ) -> None:
        self._network = Network(workload.fabric)
        self._workers = workers
        self._solver: Solver = solver
        self._seed = seed
        self._deadline_s = deadline_s
        self._had_last_chance: set[str] = set()
        self._bookings = Bookings()
        self._placing_s: deque[float] = deque(maxlen=8)
        self._backlog_s = 0.0
        self._tenants = {
            d.name: OfflineTenant(d, first_limits(self._network, d.service)) for d in workload.deployments
        }
        self._slice_s = min(_LONGEST_SLICE_S, max(_SHORTEST_SLICE_S, self._left_s() / _SLICES))
        self._only_slices_s = _shares(workload.deployments, _ONLY_PASS * self._left_s(), workers.cores)

    def _left_s(self) -> float:
        return self._deadline_s - time.monotonic()

    def run(self) -> WorkloadPlan:
        while self._left_s() > 0 or self._unsettled() or self._awaiting_last_chance():
            self._dispatch()
            has_placed = self._place_first() or self._give_last_chance() or self._place_again()
            if not has_placed and not any(tenant.running for tenant in self._tenants.values()):
                break
            for done in self._workers.collect(timeout_s=0.0 if has_placed else _POLL_S):
                self._tenants[done.job.deployment.name].learn(done)
        return self._plan()

    def _unsettled(self) -> list[OfflineTenant]:
        return [tenant for tenant in self._tenants.values() if not tenant.is_settled]

    def _awaiting_last_chance(self) -> list[OfflineTenant]:
        """Lists the deployments that have a split, and are refused for no proven reason."""
        waiting = []
        for name, tenant in self._tenants.items():
            has_split = tenant.is_refused and tenant.unplaced
            if has_split and name not in self._had_last_chance and not tenant.refusal(self._network).is_final:
                waiting.append(tenant)
        return waiting

    # Splitting

    def _dispatch(self) -> None:
        """Gives each idle worker a first split to find, or else the split that most wants improving."""
        tenants = self._tenants.values()
        # If this process may not get through first placements in time, the workers leave it the machine.
        self._backlog_s = _CAUTION * len(self._unsettled()) * fmean(self._placing_s or [0.0])
        for _ in range(self._workers.idle):
            if first := next((tenant for tenant in tenants if not tenant.jobs), None):
                self._submit(first, self._first_slice_s(first))
            elif worst := max(filter(self._wants_a_slice, tenants), key=OfflineTenant.urgency, default=None):
                self._submit(worst, self._slice_s)

    def _first_slice_s(self, tenant: OfflineTenant) -> float:
        """The default solver gives its quickest answer, and so shows where more time is best spent."""
        return 0.0 if self._solver == "default" else self._only_slices_s[tenant.deployment.name]

    def _wants_a_slice(self, tenant: OfflineTenant) -> bool:
        in_time = tenant.best is None or self._left_s() > 2 * _LAST_PLACING_S + self._backlog_s
        return self._solver == "default" and in_time and tenant.urgency() > 0

    def _submit(self, tenant: OfflineTenant, slice_s: float) -> None:
        best, limits = tenant.best, tenant.limits
        # Every other slice starts afresh, in case the best split is in a poor neighbourhood.
        previous = best.split if best and tenant.jobs % 2 else None
        # Once all have a place, the large switches that are left over may as well save bytes.
        if tenant.jobs % _ROOMIER_EVERY == 2 and all(other.placed for other in self._tenants.values()):
            limits = [limits, *roomier_limits(self._network, tenant.deployment.service)][-1]
        job = SplitJob(
            tenant.deployment,
            limits,
            self._solver,
            previous,
            to_beat=best.cost if best else None,
            seed=self._seed + tenant.jobs,
            slice_s=slice_s,
            deadline_s=self._deadline_s - _LAST_PLACING_S if best or not tenant.unsplit else math.inf,
        )
        self._workers.submit(job)
        tenant.jobs += 1
        tenant.running += 1

    def _split_now(self, jobs: Sequence[SplitJob]) -> dict[str, list[CompiledSplit]]:
        """Runs these jobs ahead of any other, waits for them, and returns their splits by deployment."""
        splits: dict[str, list[CompiledSplit]] = defaultdict(list)
        unsent, unfinished = list(jobs), len(jobs)
        while unfinished:
            while unsent and self._workers.idle:
                self._workers.submit(unsent.pop())
            for done in self._workers.collect(timeout_s=_POLL_S):
                name = done.job.deployment.name
                if all(done.job is not job for job in jobs):
                    self._tenants[name].learn(done)
                    continue
                unfinished -= 1
                if isinstance(done.result, CompiledSplit):
                    splits[name].append(done.result)
        return splits

    # Placing

    def _place_first(self) -> bool:
        """Places the next deployment that has no place, and says whether there was one.

        It goes in name order, except that a deployment that must be split again is skipped.
        """
        for tenant in self._unsettled():
            if tenant.awaits_first_split:
                return False
            if candidate := tenant.candidate:
                started_s = time.monotonic()
                refusal = self._place_or_carve(tenant, candidate)
                self._placing_s.append(time.monotonic() - started_s)
                if refusal and not self._places_by_moving_others(tenant, candidate, refusal):
                    self._try_other_limits(tenant, refusal, candidate)
                return True
            if tenant.unsplit and not tenant.running and not self._wants_a_slice(tenant):
                self._try_other_limits(tenant, tenant.unsplit, None)
                return True
        return False

    def _places_by_moving_others(
        self, tenant: OfflineTenant, compiled: CompiledSplit, refusal: Refusal
    ) -> bool:
        if refusal.is_final:
            return False
        most_ms = _SEARCHES_BEFORE_ANOTHER_SPLIT * thorough_ms(self._network)
        return isinstance(self._make_room(tenant, compiled, {}, most_ms), RoomMade)

    def _try_other_limits(
        self, tenant: OfflineTenant, refusal: Refusal, compiled: CompiledSplit | None
    ) -> None:
        tenant.note_refusal(refusal, compiled)
        service, occupancy = tenant.deployment.service, self._bookings.occupancy()
        tenant.turn_to(next_limits(self._network, service, occupancy, tenant.attempts))

    def _give_last_chance(self) -> bool:
        """Makes every effort for one refused deployment, once all the others have had their turn."""
        waiting = self._awaiting_last_chance()
        if self._unsettled() or not waiting:
            return False
        tenant = waiting[0]
        self._had_last_chance.add(tenant.deployment.name)
        for compiled in tenant.unplaced:
            found = self._make_room(tenant, compiled, {})
            if isinstance(found, NoRoom) and found.immovable:
                found = self._make_room(tenant, compiled, self._split_now(self._jobs_to_give_way(found)))
            if isinstance(found, RoomMade):
                break
        return True

    def _jobs_to_give_way(self, failure: NoRoom) -> list[SplitJob]:
        jobs = []
        for name, occupancy in islice(failure.immovable.items(), _MOST_ASKED_TO_GIVE_WAY):
            chain, _ = self._bookings.placed[name]
            for limits in islice(limits_for_giving_way(self._network, chain, occupancy), _SPLITS_TO_GIVE_WAY):
                deployment = self._tenants[name].deployment
                jobs.append(
                    SplitJob(
                        deployment, limits, self._solver, None, None, self._seed, _SHORTEST_SLICE_S, math.inf
                    )
                )
        return jobs

    def _make_room(
        self,
        tenant: OfflineTenant,
        compiled: CompiledSplit,
        other_splits: Mapping[str, Sequence[CompiledSplit]],
        most_ms: float = math.inf,
    ) -> RoomMade | NoRoom:
        """Places a split by moving other deployments, which may change to one of their `other_splits`."""
        chains = {name: [other.chain for other in splits] for name, splits in other_splits.items()}
        found = make_room(
            self._network,
            compiled.chain,
            self._bookings,
            other_splits=chains,
            seed=self._seed,
            most_ms=most_ms,
        )
        if isinstance(found, RoomMade):
            for chain, placement in found.moves:
                self._bookings.book(chain, placement)
                if chain in chains.get(chain.name, ()):
                    self._tenants[chain.name].placed = other_splits[chain.name][
                        chains[chain.name].index(chain)
                    ]
            self._bookings.book(compiled.chain, found.placement)
            tenant.placed, tenant.fruitless, tenant.is_refused = compiled, 0, False
        return found

    def _place_again(self) -> bool:
        """Places the better split that saves the most bytes, and says whether there was one."""
        gains = {}
        for name, tenant in self._tenants.items():
            if tenant.placed and tenant.candidate:
                saved_bytes = tenant.placed.split.carried_bytes - tenant.candidate.split.carried_bytes
                gains[saved_bytes, name] = tenant, tenant.candidate
        if gains:
            self._place_or_carve(*gains[max(gains)])
        return bool(gains)

    def _place_or_carve(self, tenant: OfflineTenant, compiled: CompiledSplit) -> Refusal | None:
        """Places a split, or else its pieces. They are carved in this process, so the room stays as it is."""
        refusal = latest = self._place(tenant, compiled)
        for _ in range(_MOST_CARVINGS if self._solver == "default" else 0):
            if latest is None or not lacks_room(latest) or not (carved := self._carve(tenant, compiled)):
                break
            compiled, latest = carved, self._place(tenant, carved)
        return latest and refusal

    def _carve(self, tenant: OfflineTenant, compiled: CompiledSplit) -> CompiledSplit | None:
        earlier = self._bookings.release(compiled.chain.name)
        site = Site(self._network, compiled.chain, self._bookings.occupancy())
        if earlier:
            self._bookings.book(*earlier)
        if not site.is_crowded or (earlier and self._left_s() < _CAUTION * _CARVING_S):
            return None
        if (carving := plan_carving(site, tenant.limits.model, spares_idle_switches=False)) is None:
            return None
        limits, to_beat = (
            replace(tenant.limits, carving=carving),
            tenant.placed.cost if tenant.placed else None,
        )
        job = SplitJob(
            tenant.deployment,
            limits,
            self._solver,
            compiled.split,
            to_beat,
            self._seed,
            _CARVING_S,
            self._deadline_s,
        )
        found = run_job(job).result
        return found if isinstance(found, CompiledSplit) else None

    def _place(self, tenant: OfflineTenant, compiled: CompiledSplit) -> Refusal | None:
        """Places a split in the room that is free. If it cannot, the deployment keeps what it had."""
        chain, tenant.candidate = compiled.chain, None
        earlier = self._bookings.release(chain.name)
        occupancy = replace(self._bookings.occupancy(), is_filling_up=self._would_fill_the_fabric(chain))
        thorough = not earlier or 1000 * self._left_s() / _CAUTION > thorough_ms(self._network)
        found = place(self._network, chain, occupancy, seed=self._seed, thorough=thorough)
        if not isinstance(found, Refusal):
            faults = gate(self._network.fabric, chain, found, occupancy)
            if not faults:
                self._bookings.book(chain, found)
                tenant.placed, tenant.fruitless = compiled, 0
                return None
            found = Refusal(faults)
        if earlier:
            self._bookings.book(*earlier)
        return found

    def _would_fill_the_fabric(self, chain: Chain) -> bool:
        """Says whether the workload would fill the fabric. Programs with no split yet count as average."""
        chains = [chain, *(tenant.best.chain for tenant in self._tenants.values() if tenant.best)]
        switches = self._network.census.switches
        return idle_share_is_low(switches - hosts_wanted(chains, len(self._tenants)), switches)

    def _plan(self) -> WorkloadPlan:
        placed, refused = [], {}
        for name, tenant in self._tenants.items():
            if tenant.placed:
                chain, placement = self._bookings.placed[name]
                chain = replace(chain, warnings=chain.warnings_at(self._network.fabric.mtu_bytes))
                placed.append(PlannedDeployment(chain, placement, tenant.placed))
            else:
                refused[name] = tenant.refusal(self._network)
        return WorkloadPlan(tuple(placed), refused)


def _shares(deployments: Sequence[WorkloadDeployment], time_s: float, cores: int) -> dict[str, float]:
    """Divides the cores' time by the size of the programs. The last to start must end in time too."""
    sizes = {}
    for deployment in deployments:
        program = deployment.program
        sizes[deployment.name] = 1 + (program.stat().st_size if isinstance(program, Path) else len(program))
    total = sum(sizes.values()) + (cores - 1) * max(sizes.values(), default=0)
    return {name: time_s * cores * size / total for name, size in sizes.items()}
