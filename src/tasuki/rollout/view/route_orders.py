"""Routes that workers find between two steps, so that the planner need not wait for them.

A step that wants routes *orders* them, and leaves that deployment as it is. The step after their arrival
decides afresh, on the latest state, and only takes them in place of a search. So no decision is ever made on
a stale state, and two decisions never have to be merged.

Routes that have arrived are used if they are harmless, cross nothing that has left since, and have no flaw
that a returned node or link might fix. Otherwise they are ordered again. After `_MOST_ORDERS`, or if they do
harm, the step searches and waits, as it does for a repair. So no deployment starves, and every reason that is
given is true of the state that it is stored in.
"""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace

from tasuki.place import Occupancy, Routing, is_overloaded
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.view.route_jobs import RouteBatch, RouteJob

_MOST_ORDERS = 3
_KEPT_S = 2.0
"""An answer that no step has used for this long is no longer wanted, unless its wave awaits others."""

CouldGain = Callable[[Release, Routing], bool]
"""Says whether routes might be better for a switch that has come back."""


@dataclass(slots=True)
class RouteOrder:
    """`number` counts the orders since the deployment last got routes. `routing` is None if it has failed."""

    release: Release
    job: RouteJob
    charges: Mapping[str, Occupancy]
    number: int
    lost: frozenset[str]
    """The racks whose flows no routes can help, and their switches."""
    wave: frozenset[str]
    """The deployments whose routes are needed for the same decision."""
    answered_s: float = math.inf
    routing: Routing | None = None

    @property
    def is_under_way(self) -> bool:
        return self.answered_s == math.inf

    @property
    def batch(self) -> RouteBatch:
        return RouteBatch(self.charges, (self.job,), is_ordered=True)

    @property
    def is_in_vain(self) -> bool:
        routing = self.routing
        if routing is None or self.release.excusing(routing, self.lost).stranded or is_overloaded(routing):
            return True
        return any(warning.code == "no_path" for warning in routing.warnings)

    def serves(self, job: RouteJob, could_gain: CouldGain) -> bool:
        """Say whether its routes could be a job's, had that been run before some switches came back."""
        routing, old, new = self.routing, self.job.outage, job.outage
        if routing is None or self.is_in_vain or old.links != new.links:
            return False
        if replace(self.job, outage=new, spare_sram=job.spare_sram) != job:
            return False
        if not self.lost.isdisjoint(old.nodes - new.nodes):
            return False
        routing = self.release.excusing(routing, self.lost)
        is_anything_back = not old.nodes | old.draining <= new.nodes | new.draining
        if is_anything_back and could_gain(self.release, routing):
            return False
        then, now = self.job.spare_sram, job.spare_sram
        if then and now and (then.racks, then.ending_racks) != (now.racks, now.ending_racks):
            return False
        if then and now and any(then.on(each) != now.on(each) for each in routing.beside_pipelines):
            return False
        return routing.entries.keys().isdisjoint((new.nodes - old.nodes) | (new.draining - old.draining))


class RouteOrders:
    """One leader's orders, at most one for each deployment. Unless it `is_open`, steps search and wait.

    Each of the `waves` has switches that are to be claimed together, once their detours have come.
    """

    def __init__(self) -> None:
        self._orders: dict[str, RouteOrder] = {}
        self._unsent: list[RouteOrder] = []
        self._looked_s = -math.inf
        self.is_open = True
        self.waves: list[list[str]] = []

    def __iter__(self) -> Iterator[str]:
        return iter(self._orders)

    def __contains__(self, deployment: str) -> bool:
        return deployment in self._orders

    def under_way(self) -> set[str]:
        return {deployment for deployment, order in self._orders.items() if order.is_under_way}

    def serving(self, job: RouteJob, could_gain: CouldGain) -> RouteOrder | None:
        order = self._orders.get(job.deployment)
        return order if order and order.serves(job, could_gain) else None

    def order_lacking(
        self,
        jobs: Collection[tuple[Release, RouteJob]],
        charges: Mapping[str, Occupancy],
        could_gain: CouldGain,
        lost: Callable[[Release], frozenset[str]],
    ) -> bool:
        """Order the routes that these jobs still lack. Say whether their decision should await any."""
        lacking = [
            (release, job, self._orders.get(job.deployment))
            for release, job in jobs
            if not self.serving(job, could_gain)
        ]
        answered = [order for _, _, order in lacking if order and not order.is_under_way]
        if not self.is_open or any(order.is_in_vain or order.number >= _MOST_ORDERS for order in answered):
            return False
        wave = frozenset(job.deployment for _, job in jobs)
        for name in wave & self._orders.keys():
            self._orders[name].wave = wave
        for release, job, earlier in lacking:
            if earlier is None or not earlier.is_under_way:
                self._orders[job.deployment] = RouteOrder(
                    release,
                    job,
                    charges,
                    earlier.number + 1 if earlier else 1,
                    lost(release),
                    wave,
                )
                self._unsent.append(self._orders[job.deployment])
        return bool(lacking)

    def take_unsent(self) -> list[RouteOrder]:
        unsent, self._unsent = self._unsent, []
        return unsent

    def forget(self, deployments: Iterable[str]) -> None:
        """Forget the orders of deployments that have been decided.

        The result of a running order is ignored.
        """
        for deployment in deployments:
            self._orders.pop(deployment, None)

    def forget_unused(self, now_s: float) -> None:
        """Forget the old answers that an earlier step could have used, as the rest of their wave had come."""
        stale_s, self._looked_s = min(self._looked_s, now_s - _KEPT_S), now_s
        fresh = {name for name, order in self._orders.items() if order.answered_s >= stale_s}
        self.forget([name for name, order in self._orders.items() if fresh.isdisjoint(order.wave)])
