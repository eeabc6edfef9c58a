"""Routing as jobs, so that the planner's caller can have many deployments routed side by side."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from tasuki.place import Chain, Network, Occupancy, Outage, PickUp, Route, Routing, route
from tasuki.rollout.facts.sums import Sum

Charges = Mapping[str, Occupancy]
"""The links and route entries that each deployment holds."""


def others_of(charges: Charges, deployment: str | None) -> Occupancy:
    others = [charge for name, charge in charges.items() if name != deployment]
    return Occupancy(
        load=Sum([charge.load for charge in others]),
        spare_load=Sum([charge.spare_load for charge in others]),
        route_entries=Sum([charge.route_entries for charge in others]),
    )


@dataclass(frozen=True, slots=True)
class RouteJob:
    deployment: str
    chain: Chain
    hosts: tuple[tuple[str, ...], ...]
    home: tuple[Route, ...]
    outage: Outage
    holders: Mapping[str, tuple[str, ...]]
    pickups: tuple[PickUp, ...]

    def run(self, network: Network, charges: Charges) -> Routing:
        return route(
            network,
            self.chain,
            self.hosts,
            self.home,
            others_of(charges, self.deployment),
            outage=self.outage,
            holders=self.holders,
            pickups=self.pickups,
        )


Router = Callable[[Network, Charges, Sequence[RouteJob]], Sequence[Routing]]
"""Gives what `run` gives for each job, wherever it runs them."""


def route_here(network: Network, charges: Charges, jobs: Sequence[RouteJob]) -> Sequence[Routing]:
    return [job.run(network, charges) for job in jobs]


@dataclass(frozen=True, slots=True)
class Routed:
    """A job's routes, made ahead of their turn, and the charges that they took into account."""

    job: RouteJob
    charges: Charges
    routing: Routing

    def still_fits(self, capacity_mbps: Mapping[tuple[str, str], float], charges: Charges) -> bool:
        """Whether each of its links that another has taken since has room for all loads and all backups."""
        own = self.routing.load.keys() | self.routing.spare_load.keys()
        contested: set[tuple[str, str]] = set()
        for name, charge in charges.items():
            if name != self.job.deployment and charge is not self.charges.get(name):
                contested |= own.intersection(charge.load) | own.intersection(charge.spare_load)
        before, now = (others_of(each, self.job.deployment) for each in (self.charges, charges))
        for link in contested:
            load, spare = now.load.get(link, 0.0), now.spare_load.get(link, 0.0)
            mine = self.routing.load.get(link, 0.0) + self.routing.spare_load.get(link, 0.0)
            if load + spare + mine > capacity_mbps[link] and (
                load > before.load.get(link, 0.0) or spare > before.spare_load.get(link, 0.0)
            ):
                return False
        return True
