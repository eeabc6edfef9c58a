"""Finds the cheapest ECMP path of a port, given a price for each link and for each host of each segment.

This is Bellman and Ford's method, run backwards from the egress. After round r it knows, for each switch and
each number of segments done, the least that the rest costs in at most r more visits. So `max_hops` is kept
exactly, by stopping after that many rounds.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from tasuki.place.network import FAR, NetworkView, Vector
from tasuki.place.routes import EcmpPath, Path
from tasuki.place.search.effort import PlacingEffort

_MS_PER_ROUND = 0.02
_MS_PER_LINK = 5e-6


class Walks:
    """`link_prices` are for each Mbit/s, in the order of `view.links`, and all above zero."""

    def __init__(self, view: NetworkView, link_prices: Vector, effort: PlacingEffort) -> None:
        self._view = view
        self._network = view.network
        self._link_prices = link_prices
        self._effort = effort

    def between(self, start: str, goal: str) -> Path | None:
        """Returns the cheapest path from one switch to another."""
        costs = [rows[0] for rows in self._tail_costs([{goal}], FAR)]
        switch = self._network.index[start]
        return self._tail(switch, costs) if np.isfinite(costs[-1][switch]) else None

    def through(
        self,
        port: int,
        endpoints: Mapping[int, str],
        demand_mbps: Mapping[int, float],
        host_prices: Sequence[Vector],
        max_hops: int,
    ) -> EcmpPath | None:
        """Returns the cheapest way from a port through the segments to each port that it sends to."""
        uplinks = [self._view.beside(endpoints[to_port]) for to_port in demand_mbps]
        tail_costs = self._tail_costs(uplinks, max_hops)
        shares = np.array(list(demand_mbps.values())) / sum(demand_mbps.values())
        finishing = [(shares[:, None] * costs).sum(axis=0) for costs in tail_costs]
        arriving, running = self._chain_costs(finishing, np.array(host_prices), max_hops)

        first_switches = sorted(self._network.index[name] for name in self._view.beside(endpoints[port]))
        visits_left = len(arriving) - 1
        switch = min(first_switches, key=lambda first: arriving[visits_left][0, first], default=None)
        if switch is None or not np.isfinite(arriving[visits_left][0, switch]):
            return None
        legs: list[Path] = []
        leg = [endpoints[port]]
        while True:
            leg.append(self._network.switches[switch])
            done = len(legs)
            if running[visits_left][done, switch] <= arriving[visits_left][done, switch]:
                legs.append(tuple(leg))
                leg = leg[-1:]
                if len(legs) == len(host_prices):
                    break
            visits_left -= 1
            switch = self._best_neighbour(switch, arriving[visits_left][len(legs)])

        tails = {}
        for row, to_port in enumerate(demand_mbps):
            costs = [rows[row] for rows in tail_costs[: visits_left + 1]]
            tails[to_port] = (*self._tail(switch, costs), endpoints[to_port])
        return EcmpPath(port, 1.0, tuple(legs), tails)

    def _tail_costs(self, goals: Sequence[frozenset[str] | set[str]], max_hops: int) -> list[Vector]:
        """For each round, set of goals and switch, finds the least cost of reaching one of the goals."""
        rounds = [np.where([self._network.mask(switches) for switches in goals], 0.0, np.inf)]
        while len(rounds) < max_hops:
            better = np.minimum(rounds[-1], self._one_hop_before(rounds[-1]))
            if np.array_equal(better, rounds[-1]):
                break
            rounds.append(better)
        return rounds

    def _chain_costs(
        self, finishing: Sequence[Vector], host_prices: Vector, max_hops: int
    ) -> tuple[list[Vector], list[Vector]]:
        """For each round, segment and switch, finds what the rest costs a packet that arrives there.

        The first result is for a packet that may run the segment there or pass on, and the second for one
        that runs it. `finishing` is each round's cost from the last host to the ports.
        """
        arriving: list[Vector] = []
        running: list[Vector] = []
        leaving = np.full(host_prices.shape, np.inf)
        while len(arriving) < max_hops:
            tails = finishing[min(len(arriving), len(finishing) - 1)]
            running.append(host_prices + np.vstack([leaving[1:], tails]))
            arriving.append(np.minimum(leaving, running[-1]))
            if len(arriving) > len(finishing) and np.array_equal(arriving[-1], arriving[-2]):
                break
            leaving = self._one_hop_before(arriving[-1])
        return arriving, running

    def _one_hop_before(self, costs: Vector) -> Vector:
        by_link = costs[:, self._view.link_ends] + self._link_prices
        self._effort.spend(_MS_PER_ROUND + _MS_PER_LINK * by_link.size)
        return self._view.least_by_switch(by_link)

    def _tail(self, switch: int, rounds: Sequence[Vector]) -> Path:
        """Follows the costs of `_tail_costs` from a switch down to a goal."""
        path = [switch]
        for costs in reversed(rounds[:-1]):
            if rounds[0][path[-1]] == 0:
                break
            path.append(self._best_neighbour(path[-1], costs))
        return tuple(self._network.switches[number] for number in path)

    def _best_neighbour(self, switch: int, costs: Vector) -> int:
        links = slice(self._view.first_link[switch], self._view.first_link[switch + 1])
        neighbours = self._view.link_ends[links]
        return int(neighbours[np.argmin(self._link_prices[links] + costs[neighbours])])
