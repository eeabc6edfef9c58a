"""Spreads a chain's traffic over links and hosts as well as can be, by linear programming.

Each variable is the share of a port's traffic on one ECMP path. There are far too many to list, so they are
added as they are needed (*column generation*): the solution so far puts a price on each full link, and
`Walks` finds the path that is cheapest at those prices. When no port has a cheaper path than its present
paths, the solution is optimal. A link may be overloaded at a very high cost, so there always is a solution,
and the traffic fits exactly if the optimum overloads nothing.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any, TypeAlias

import numpy as np

from tasuki.place.hosts import Site
from tasuki.place.model import TOLERANCE_MBPS, Load
from tasuki.place.network import FAR, NetworkView, Vector
from tasuki.place.routes import (
    COMFORTABLE_FILL,
    WRITES,
    EcmpPath,
    Link,
    TrafficMatrix,
    entries_are_scarce,
    loads_by_sender,
)
from tasuki.place.search.effort import PlacingEffort
from tasuki.place.search.walks import Walks

# What it costs, in hops, if all of the chain's traffic passes one of a link's limits.
_UNCOMFORTABLE = 1.0
_CONTESTED = 10.0
_OVERLOAD = 1e7

_HOPELESS = 1e5
"""No solution that overloads nothing costs this much."""

_FIRST_GUESS = 8.0
"""Before there are prices, a link with no room counts as this many more hops."""

_SOLVER_PARAMETERS = "use_preprocessing: false max_number_of_iterations: 20000 max_deterministic_time: 1"
"""The simplex method can cycle for ever on these costs. Both limits count work, and neither reads a clock."""

_ROUNDS_OF_POLISH = 2
_LEAST_GAIN = 1e-6
_LEAST_SHARE = 1e-9
_IDLE_SHARE = 1e-6
_MS_PER_SOLVE = 0.3
_MS_PER_VARIABLE = 0.004


@dataclass(frozen=True, slots=True)
class WriteFlow:
    """The register writes of one segment, which take a single path from the owner to the standby."""

    owner: str
    standby: str
    mbps: float


_Sender = int | WriteFlow
"""A port, or a stream of register writes."""

# OR-Tools has no types for these.
_Variable: TypeAlias = Any
_Row: TypeAlias = Any


@dataclass(frozen=True, slots=True)
class _Column:
    """One path, its length times all of its sender's traffic, and the variable for its share."""

    sender: _Sender
    path: EcmpPath | None
    mbps_hops: float
    share: _Variable


class Flows:
    """The linear programme of one chain. It is solved many times, and keeps the paths that it has found.

    `visit_prices` are the hops that it costs to pass through each switch.
    """

    def __init__(self, site: Site, view: NetworkView, visit_prices: Vector, effort: PlacingEffort) -> None:
        # Importing OR-Tools takes a third of a second, and most placements never come here.
        from ortools.linear_solver import pywraplp

        self._site = site
        self._view = view
        self._effort = effort
        self._traffic = TrafficMatrix(site.chain)
        self._total_mbps = sum(self._traffic.sent_mbps.values()) or 1.0
        self._solver = pywraplp.Solver.CreateSolver("GLOP")
        self._solver.SetSolverSpecificParametersAsString(_SOLVER_PARAMETERS)
        self._links = _LinkLimits(site, view, self._solver, self._total_mbps, visit_prices)
        self._demands: dict[_Sender, _Row] = {}
        self._columns: dict[tuple[_Sender, object], _Column] = {}
        self._shares: list[tuple[_Column, float]] = []

    def solve(self, host_prices: Sequence[Vector], writes: Sequence[WriteFlow] = ()) -> list[EcmpPath] | None:
        """Returns ECMP paths that carry all demand within every limit, or None if there are none.

        `host_prices` are in hops, for each segment and switch, and infinite where it may not run.
        """
        ports = [port for port, demands in self._traffic.mbps.items() if demands]
        senders: list[_Sender] = [*ports, *writes]
        for sender in senders:
            if sender not in self._demands:
                self._demands[sender] = self._solver.Constraint(0, 0)
        for sender, row in self._demands.items():
            wanted = senders.count(sender)
            row.SetBounds(wanted, wanted)
        for column in self._columns.values():
            self._set_cost(column, host_prices)
        if not self._generate(senders, host_prices):
            return None
        for stream in writes:
            if self._keep_to_one_path(stream):
                senders = [sender for sender in senders if sender != stream]
                if not self._generate(senders, host_prices):
                    return None
        return [path for port in ports for path in self._paths_of(port)]

    def _generate(self, senders: Sequence[_Sender], host_prices: Sequence[Vector]) -> bool:
        """Adds paths until no link is overloaded and a few rounds have shortened them. False if it cannot."""
        for sender in senders:
            guessed = self._links.guess_prices(self._sent_mbps(sender))
            if self._add_cheapest(sender, guessed, host_prices) is None:
                return False
        polished = 0
        while not self._effort.is_spent and self._run_solver():
            fits = self._links.overload_mbps() <= TOLERANCE_MBPS
            polished += fits
            if polished > _ROUNDS_OF_POLISH:
                return True
            # A solution can be read only until the programme is changed.
            cost = self._solver.Objective().Value()
            offers = [(s, self._demands[s].dual_value(), self._links.prices(_group(s))) for s in senders]
            known, gain = len(self._columns), 0.0
            for sender, paid, link_prices in offers:
                cheapest = self._add_cheapest(sender, link_prices, host_prices)
                gain += 0.0 if cheapest is None else max(0.0, paid - cheapest)
            if gain < _LEAST_GAIN or len(self._columns) == known or cost - gain > _HOPELESS:
                return fits
        return False

    def _run_solver(self) -> bool:
        self._effort.spend(_MS_PER_SOLVE + _MS_PER_VARIABLE * self._solver.NumVariables())
        if self._solver.Solve() != self._solver.OPTIMAL:
            return False
        shares = [(column, column.share.solution_value()) for column in self._columns.values()]
        self._shares = [(column, share) for column, share in shares if share > _LEAST_SHARE]
        return True

    def _add_cheapest(
        self, sender: _Sender, link_prices: Vector, host_prices: Sequence[Vector]
    ) -> float | None:
        """Adds the sender's cheapest path, if it has any, and returns what that costs at these prices."""
        found = self._cheapest(sender, link_prices, host_prices)
        if found is None:
            return None
        path, load = found
        key = (sender, path.paths() if path else tuple(load))
        if key not in self._columns:
            mbps_hops = self._links.cost(load, self._links.hops)
            column = self._columns[key] = _Column(sender, path, mbps_hops, self._solver.NumVar(0, 0, ""))
            self._demands[sender].SetCoefficient(column.share, 1)
            for link, mbps in load.items():
                for row in self._links.rows(link, _group(sender)):
                    row.SetCoefficient(column.share, mbps)
            self._set_cost(column, host_prices)
        return (self._links.cost(load, link_prices) + self._host_cost(path, host_prices)) / self._total_mbps

    def _cheapest(
        self, sender: _Sender, link_prices: Vector, host_prices: Sequence[Vector]
    ) -> tuple[EcmpPath | None, Load] | None:
        """Returns the sender's cheapest path with its load. Of register writes only the load matters."""
        too_small = self._links.too_small_for(sender.mbps if isinstance(sender, WriteFlow) else 0.0)
        if isinstance(sender, WriteFlow):
            walks = Walks(self._view, np.where(too_small, np.inf, link_prices), self._effort)
            switches = walks.between(sender.owner, sender.standby)
            return (None, dict.fromkeys(pairwise(switches), sender.mbps)) if switches else None
        if self._traffic.sent_mbps[sender]:
            link_prices = np.where(too_small, np.inf, link_prices)
        # A demand of no packets must still have a route within `max_hops`.
        idle_mbps = _IDLE_SHARE * self._total_mbps
        demands = {to_port: mbps or idle_mbps for to_port, mbps in self._traffic.mbps[sender].items()}
        max_hops = self._site.chain.service.max_hops or FAR
        walks = Walks(self._view, link_prices, self._effort)
        path = walks.through(sender, self._traffic.endpoints, demands, host_prices, max_hops)
        if path is None:
            return None
        load = path.load(self._traffic)
        return path, {link: mbps for link, mbps in load.items() if link in self._links.index}

    def _set_cost(self, column: _Column, host_prices: Sequence[Vector]) -> None:
        """Charges a path its hops and its hosts, or closes it if one of the hosts is ruled out."""
        cost = (column.mbps_hops + self._host_cost(column.path, host_prices)) / self._total_mbps
        column.share.SetUb(self._solver.infinity() if cost < np.inf else 0)
        self._solver.Objective().SetCoefficient(column.share, cost if cost < np.inf else 0)

    def _host_cost(self, path: EcmpPath | None, host_prices: Sequence[Vector]) -> float:
        if path is None:
            return 0.0
        index = self._site.network.index
        hops = sum(prices[index[host]] for host, prices in zip(path.hosts(), host_prices, strict=True))
        return float(hops) * (self._traffic.sent_mbps[path.port] or _IDLE_SHARE * self._total_mbps)

    def _sent_mbps(self, sender: _Sender) -> float:
        return sender.mbps if isinstance(sender, WriteFlow) else self._traffic.sent_mbps[sender]

    def _keep_to_one_path(self, stream: WriteFlow) -> bool:
        """Closes all but the busiest path of writes that the solution has spread. False if it has not."""
        used = [(share, column) for column, share in self._shares if column.sender == stream]
        if len(used) < 2:
            return False
        _, busiest = max(used, key=lambda pair: pair[0])
        for column in self._columns.values():
            if column.sender == stream and column is not busiest:
                column.share.SetUb(0)
        return True

    def _paths_of(self, port: int) -> Iterator[EcmpPath]:
        used = [
            (column.path, share) for column, share in self._shares if column.path and column.sender == port
        ]
        total = sum(share for _, share in used)
        for path, share in used:
            yield replace(path, share=share / total)


def _group(sender: _Sender) -> int:
    """Names the load that a sender's new load replaces: its port's, or that of all register writes."""
    return WRITES if isinstance(sender, WriteFlow) else sender


class _LinkLimits:
    """The rows of the programme that bound the load on links. Each is made when a path first needs it."""

    def __init__(
        self, site: Site, view: NetworkView, solver: Any, total_mbps: float, visit_prices: Vector
    ) -> None:
        self._site = site
        self._solver = solver
        self._total_mbps = total_mbps
        self._before = loads_by_sender(site.serving)
        self._rows: dict[Link, list[_Row]] = {}
        self._transition_rows: dict[Link, _Row] = {}
        self._group_rows: dict[tuple[Link, int], _Row] = {}
        self._overloads: list[_Variable] = []
        # Spreading traffic only to leave slack takes more paths, and so more route entries.
        self._leaves_slack = not entries_are_scarce(site.network, site.chain, site.occupancy)
        self.hops = 1 + visit_prices[view.link_ends]
        self.index = {link: number for number, link in enumerate(view.links)}

        self._capacity_mbps = np.array([site.network.fabric.capacity_mbps[link] for link in view.links])
        self._before_mbps = self._by_link(site.serving[1].load if site.serving else {})
        self._free_mbps = self._capacity_mbps - self._by_link(site.others.load)
        self._held_mbps = self._by_link(site.contest.held.load if site.contest else {})
        if site.claim:
            self._limit_mbps = np.maximum(0.0, self._capacity_mbps - self._by_link(site.occupancy.load))
        else:
            self._limit_mbps = np.maximum(self._free_mbps, self._before_mbps)

    def _by_link(self, load: Mapping[Link, float]) -> Vector:
        vector = np.zeros(len(self.index))
        for link in load.keys() & self.index.keys():
            vector[self.index[link]] = load[link]
        return vector

    def cost(self, load: Load, prices: Vector) -> float:
        return float(sum(mbps * prices[self.index[link]] for link, mbps in load.items()))

    def too_small_for(self, mbps: float) -> Vector:
        """Marks the links that are full, or have less room than this."""
        return np.asarray(self._limit_mbps < max(mbps - TOLERANCE_MBPS, TOLERANCE_MBPS))

    def guess_prices(self, mbps: float) -> Vector:
        """Prices each link by how much of this load it has no room for."""
        fitting = np.clip((self._limit_mbps - self._held_mbps) / (mbps or TOLERANCE_MBPS), 0, 1)
        return np.asarray(self.hops + _FIRST_GUESS * (1 - fitting))

    def prices(self, group: int) -> Vector:
        """Reads off the last solution what more load on each link would cost, in hops."""
        prices = self.hops.copy()
        for link in self._rows:
            saving = -sum(row.dual_value() for row in self.rows(link, group))
            prices[self.index[link]] += max(0.0, saving) * self._total_mbps
        return prices

    def overload_mbps(self) -> float:
        return float(sum(variable.solution_value() for variable in self._overloads))

    def rows(self, link: Link, group: int) -> list[_Row]:
        """Returns the rows in which a load of this group on this link counts."""
        if link not in self._rows:
            self._add_rows(link)
        in_transition = self._group_rows.get((link, group)) or self._transition_rows.get(link)
        return [*self._rows[link], in_transition] if in_transition else self._rows[link]

    def _add_rows(self, link: Link) -> None:
        number, contest = self.index[link], self._site.contest
        limit_mbps = self._limit_mbps[number]
        slack_mbps = (1 - COMFORTABLE_FILL) * self._capacity_mbps[number]
        slack_mbps += self._site.occupancy.spare_load.get(link, 0.0)
        rows = self._rows[link] = [self._limit(limit_mbps, _OVERLOAD)]
        if self._leaves_slack:
            rows.append(self._limit(limit_mbps - slack_mbps, _UNCOMFORTABLE))
        if contest and self._held_mbps[number]:
            cost = _CONTESTED * (1 + contest.link_penalties.get(link, 0.0))
            rows.append(self._limit(limit_mbps - self._held_mbps[number], cost))
        if not self._before_mbps[number]:
            return
        # Ports flip in any order, so what each adds to its old load must fit beside all the old loads.
        transition = self._limit(self._free_mbps[number] - self._before_mbps[number], _OVERLOAD)
        self._transition_rows[link] = transition
        for group, load in self._before.items():
            if load.get(link, 0.0) > 0:
                added = self._solver.NumVar(0, self._solver.infinity(), "")
                transition.SetCoefficient(added, 1)
                row = self._group_rows[link, group] = self._solver.Constraint(
                    -self._solver.infinity(), load[link]
                )
                row.SetCoefficient(added, -1)

    def _limit(self, mbps: float, cost: float) -> _Row:
        """Makes a row that may pass this many Mbit/s only at a cost."""
        excess = self._solver.NumVar(0, self._solver.infinity(), "")
        self._solver.Objective().SetCoefficient(excess, cost / self._total_mbps)
        if cost == _OVERLOAD:
            self._overloads.append(excess)
        row = self._solver.Constraint(-self._solver.infinity(), max(0.0, float(mbps)))
        row.SetCoefficient(excess, -1)
        return row
