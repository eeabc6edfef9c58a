"""What a worker is given to find a deployment's routes."""

import traceback
from collections.abc import Mapping
from dataclasses import dataclass, replace

from tasuki.place import (
    Chain,
    Load,
    Network,
    Outage,
    PickUp,
    Route,
    Routing,
    SidePaths,
    SpareSram,
    is_overloaded,
    route,
    spread,
)
from tasuki.rollout.model.sums import Charges, others_of

Routings = dict[str, Routing | Exception]
"""By deployment, its routes or the bug that their search ran into."""

_MOST_JOBS_IN_A_PORTION = 8
_PORTIONS_FOR_A_ROUTER = 2


@dataclass(frozen=True, slots=True, weakref_slot=True)
class RouteJob:
    """The arguments of `route`, but for the room that others have left.

    Unless it `is_urgent` or `is_explicit`, a slower search goes on where that would overload a link.
    """

    deployment: str
    chain: Chain
    hosts: tuple[tuple[str, ...], ...]
    primary: tuple[Route, ...]
    outage: Outage
    holders: Mapping[str, tuple[str, ...]]
    pickups: tuple[PickUp, ...] = ()
    is_urgent: bool = False
    with_backups: bool = True
    without_bypasses: frozenset[str] = frozenset()
    reserved: Load | None = None
    side_paths: SidePaths | None = None
    is_explicit: bool = False
    spare_sram: SpareSram | None = None
    seeks_arbiters: bool = True

    def run(self, network: Network, charges: Charges) -> Routing:
        others = others_of(charges, self.deployment)

        def route_along(paths: tuple[Route, ...]) -> Routing:
            return route(
                network,
                self.chain,
                self.hosts,
                paths,
                others,
                outage=self.outage,
                holders=self.holders,
                pickups=self.pickups,
                with_backups=self.with_backups,
                without_bypasses=self.without_bypasses,
                reserved=self.reserved,
                side_paths=self.side_paths,
                spare_sram=self.spare_sram,
                seeks_arbiters=self.seeks_arbiters,
            )

        routing = route_along(self.primary)
        if self.is_urgent or self.is_explicit or routing.stranded or not is_overloaded(routing):
            return routing
        paths = spread(network, self.chain, self.hosts, others, self.outage, routing)
        better = route_along(paths) if paths else routing
        return routing if is_overloaded(better) or better.stranded else better


@dataclass(frozen=True, slots=True)
class RouteBatch:
    """Route several deployments side by side, each as if it were the only one to change.

    Unless it `is_ordered`, the planner waits for it.
    """

    charges: Charges
    jobs: tuple[RouteJob, ...]
    is_ordered: bool = False

    def portions_for(self, routers: int) -> list["RouteBatch"]:
        """Divide the jobs so that routers which take the portions in order finish at about the same time.

        One deployment can take fifty times as long as another, so the longest go first, and alone.
        """
        if len(self.jobs) <= 1:
            return [self]
        most_work = sum(map(_work_of, self.jobs)) / (_PORTIONS_FOR_A_ROUTER * routers)
        portions: list[list[RouteJob]] = [[]]
        for job in sorted(self.jobs, key=_work_of, reverse=True):
            if len(portions[-1]) == _MOST_JOBS_IN_A_PORTION or sum(map(_work_of, portions[-1])) >= most_work:
                portions.append([])
            portions[-1].append(job)
        return [replace(self, jobs=tuple(jobs)) for jobs in portions]

    def run(self, network: Network) -> Routings:
        routings: Routings = {}
        for job in self.jobs:
            try:
                routings[job.deployment] = job.run(network, self.charges)
            except Exception as error:
                error.add_note(f"While routing:\n{traceback.format_exc()}")  # Pickling drops tracebacks.
                routings[job.deployment] = error
        return routings


def _work_of(job: RouteJob) -> int:
    """Routing takes about as long for each port as for each segment."""
    return len(job.chain.service.ports) + len(job.chain.segments)
