"""Puts ECMP paths, backups and register routes together into a generation."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import pairwise

from tasuki.fabric import Reason, RiskGroup
from tasuki.place.model import (
    TOLERANCE_MBPS,
    Chain,
    ChainSegment,
    Load,
    Occupancy,
    Outage,
    PickUp,
    Placed,
    Route,
    Routing,
    SidePaths,
    added,
)
from tasuki.place.network import Network, NetworkView
from tasuki.place.routes import reasons, registers
from tasuki.place.routes.arbiters import any_switch
from tasuki.place.routes.backups import Protector
from tasuki.place.routes.ecmp import EcmpRouter
from tasuki.place.routes.failures import Failures, try_failures
from tasuki.place.routes.graph import NextHops, RouteGraph
from tasuki.place.routes.lost_shards import lost_shards
from tasuki.place.routes.paths import Link, LinkLedger, Loads, Margin, Path, Pathfinder, add_load, larger_load
from tasuki.place.routes.pickups import pick_up
from tasuki.place.routes.registers import Arbiters, Holders, Replication, StreamPath
from tasuki.place.routes.sram import SpareSram, SramLedger
from tasuki.place.routes.standbys import find_cells_only_standby, find_standby_on_a_rack
from tasuki.place.routes.traffic import (
    WRITES,
    EcmpPath,
    TrafficMatrix,
    ecmp_paths_of,
    loads_by_port,
    loads_by_sender,
)


def route(
    network: Network,
    chain: Chain,
    hosts: tuple[tuple[str, ...], ...],
    primary: tuple[Route, ...],
    occupancy: Occupancy,
    *,
    outage: Outage,
    holders: Holders,
    pickups: Sequence[PickUp] = (),
    with_backups: bool = True,
    without_bypasses: frozenset[str] = frozenset(),
    reserved: Load | None = None,
    side_paths: SidePaths | None = None,
    spare_sram: SpareSram | None = None,
    seeks_arbiters: bool = True,
) -> Routing:
    """Keeps each primary path that is usable, and detours the rest. Its flaws are listed, never raised.

    `hosts` are each segment's usable copies, preferred first, and `holders` the live nodes that have
    each register's cells, the present owner first.

    Backups take most of the time. Without them the result
    cannot be installed, but has the same `load`, and the same flaws in all else. No bypass crosses the
    switches `without_bypasses`, which have no entries to spare, even if a hop then has no backup.
    Packets that need another pass go back within the placement's `reserved` load, if they can.
    They and the writes of registers keep to the `side_paths` that are usable, as packets do to `primary`.

    With `spare_sram`, an owner gets a cells-only standby if no other copy is as safe. Without it, the room
    for arbiters is only foreseen, and the routes must not be installed. Unless it `seeks_arbiters`, a
    witness takes no longer route for the sake of a switch with room.
    """
    traffic = TrafficMatrix(chain)
    primary_paths = ecmp_paths_of(primary, traffic)
    view = network.without(outage)
    # A detour that fits beside the primary paths can be entered, and left, one port at a time.
    new_draft = partial(
        _Draft, view, chain, hosts, occupancy, holders, reserved, spare_sram, seeks_arbiters=seeks_arbiters
    )
    draft = new_draft()
    draft.lay(
        primary_paths, known=primary_paths, before=loads_by_port(primary_paths, traffic), side=side_paths
    )
    if draft.is_overloaded and draft.ecmp_paths != primary_paths:
        draft = new_draft()
        draft.lay(primary_paths, known=primary_paths, before={}, side=side_paths)
    if spare_sram:
        draft.add_cells_only_standbys(spare_sram, side_paths or SidePaths())
    return draft.finish(outage, pickups, with_backups=with_backups, without_bypasses=without_bypasses)


def lay_primary(
    view: NetworkView,
    chain: Chain,
    hosts: tuple[tuple[str, ...], ...],
    occupancy: Occupancy,
    *,
    previous: Placed | None,
    serving: Placed | None,
    given: Sequence[EcmpPath] = (),
    without_bypasses: frozenset[str] = frozenset(),
) -> Routing:
    """Routes a new placement within `max_hops`, so that it fits beside the `serving` version.

    The ECMP paths that are `given` are used as they are. Other paths follow earlier placements where they
    can. The entries include those by which the serving version hands its registers over.
    """
    known = list(given)
    for old_chain, old in filter(None, (previous, serving)):
        known += ecmp_paths_of(old.routes, TrafficMatrix(old_chain))
    before = loads_by_sender(serving)
    # Register writes are routed first, and must leave the given paths their room.
    for port, load in loads_by_port(given, TrafficMatrix(chain)).items():
        before[port] = larger_load(load, before.get(port, {}))
    for seeks_arbiters in (True, False):
        draft = _Draft(
            view, chain, hosts, occupancy, registers.holders_at_rest(serving), seeks_arbiters=seeks_arbiters
        )
        draft.lay(given, known=known, before=before, max_hops=chain.service.max_hops)
        routing = draft.finish(Outage(), (), without_bypasses=without_bypasses)
        if not draft.overfills_a_witness(routing):
            break
    # Whether the cells can be handed over is for the rehearsal to say, which knows who has them.
    return replace(routing, warnings=tuple(each for each in routing.warnings if each.code != "no_path"))


class _Draft:
    def __init__(
        self,
        view: NetworkView,
        chain: Chain,
        hosts: Sequence[Sequence[str]],
        occupancy: Occupancy,
        holders: Holders,
        reserved: Load | None = None,
        spare_sram: SpareSram | None = None,
        *,
        seeks_arbiters: bool,
    ) -> None:
        self._view = view
        self._reserved = reserved
        self._spare_sram = spare_sram
        self._seeks_arbiters = seeks_arbiters
        self._sram = (
            SramLedger.of(spare_sram)
            if spare_sram
            else SramLedger.foreseen(view.network.fabric, occupancy, chain, hosts)
        )
        self._chain = chain
        self._occupancy = occupancy
        self._holders = holders
        self._capacity_mbps = view.network.fabric.capacity_mbps
        self._traffic = TrafficMatrix(chain)
        self._hosts = registers.assign_hosts(view, chain, self._traffic, hosts, holders)
        self._lost_shards = lost_shards(view, chain, self._hosts)
        self._finder = Pathfinder(view, chain, occupancy, (host for row in hosts for host in row))
        self._replications: list[Replication | None] = []
        self._load: Loads = {}
        self._cells_only_load: Loads = {}
        self.ecmp_paths: list[EcmpPath] = []
        self._ways_back: list[Path | None] = []

    @property
    def is_overloaded(self) -> bool:
        return any(reasons.overloads(self._capacity_mbps, self._occupancy, self._load))

    def overfills_a_witness(self, routing: Routing) -> bool:
        """Says whether a witness has passed over a full switch, and crosses one that lacks entries."""
        crossed = {node for each in routing.side_paths.witnesses if each for node in each.path}
        switches = crossed & self._view.network.fabric.switches.keys() if self._sram.has_refused else ()
        return any(len(routing.entries[each]) > self._finder.most_entries(each) for each in switches)

    def lay(
        self,
        kept: Iterable[EcmpPath],
        *,
        known: Iterable[EcmpPath],
        before: Mapping[int, Load],
        max_hops: int | None = None,
        side: SidePaths | None = None,
    ) -> None:
        """Lays all that carries load while nothing fails."""
        side = side or SidePaths()
        for path in (path for ecmp_path in known for path in ecmp_path.paths()):
            if self._finder.is_intact(path):
                self._finder.remember(path)
        for hosts in self._hosts:
            self._finder.footprint.update(hosts.holders())
        for endpoint in self._traffic.endpoints.values():
            self._finder.footprint.update(self._view.beside(endpoint))
        ledger = LinkLedger(self._capacity_mbps, self._occupancy)
        ports_before = {port: load for port, load in before.items() if port != WRITES}
        self._replicate(ledger, ports_before, before.get(WRITES, {}), side)
        active = [
            self._hosts[self._lost_shards.get(index, index)].active for index in range(len(self._hosts))
        ]
        layer = EcmpRouter(self._finder, ledger, self._traffic, active, max_hops)
        self.ecmp_paths = layer.lay(kept, ports_before)
        for ecmp_path in self.ecmp_paths:
            self._charge(ecmp_path.load(self._traffic))
        known_ways = {port: iter(side.ways_back.get(port, ())) for port in self._traffic.endpoints}
        for ecmp_path in self.ecmp_paths:
            self._ways_back.append(
                self._lay_way_back(ledger, ecmp_path, next(known_ways[ecmp_path.port], ()))
            )

    def _lay_way_back(self, ledger: LinkLedger, ecmp_path: EcmpPath, known: Path) -> Path | None:
        """Routes the packets that need another pass, from the path's last host to its first."""
        if self._chain.passes == 1:
            return None
        ends = ecmp_path.hosts()[-1], ecmp_path.hosts()[0]
        mbps = ecmp_path.share * self._traffic.sent_mbps[ecmp_path.port] * (self._chain.passes - 1)
        way_back = self._finder.take_again(known, *ends, ledger, mbps)
        way_back = way_back or self._find_reserved(*ends, ledger, mbps)
        way_back = way_back or self._finder.find_with_room(*ends, ledger, mbps)
        load: Loads = {}
        add_load(load, way_back or (), mbps)
        self._charge(load)
        ledger.add(load)
        return way_back

    def _find_reserved(self, start: str, goal: str, ledger: LinkLedger, mbps: float) -> Path | None:
        """Finds a path on what is left of the reservation.

        Any other path may take room that a rollout needs.
        """
        reserved, has_room = self._reserved, ledger.admits(mbps, Margin(), {})
        if not reserved or has_room is None:
            return None

        def admits(link: Link) -> bool:
            left_mbps = reserved.get(link, 0.0) - self._load.get(link, 0.0)
            return left_mbps >= mbps - TOLERANCE_MBPS and has_room(link)

        return self._finder.find(start, goal, admits=admits)

    def _replicate(
        self, ledger: LinkLedger, ports_before: Mapping[int, Load], writes_before: Load, known: SidePaths
    ) -> None:
        """Register writes are routed first, since they cannot be spread, but round the ports' old loads."""
        for load in ports_before.values():
            ledger.add(load)
        racks = self._traffic.endpoints.values()
        known_writes, known_witnesses = iter(known.writes), iter(known.witnesses)
        for segment, hosts in zip(self._chain.segments, self._hosts, strict=True):
            mbps = registers.writes_mbps(segment, self._traffic)
            found = registers.replicate(
                self._finder,
                ledger,
                hosts,
                mbps,
                racks,
                self._arbiters_for(segment),
                known_writes=next(known_writes, ()),
                known_witness=next(known_witnesses, None),
            )
            self._replications.append(found)
            self._take_sram(len(self._replications) - 1)
            writes_load: Loads = {}
            add_load(writes_load, found.writes if found else (), mbps)
            self._charge(writes_load)
            ledger.add(writes_load)
        for load in ports_before.values():
            ledger.add(load, -1)
        ledger.add({link: max(0.0, mbps - self._load.get(link, 0.0)) for link, mbps in writes_before.items()})

    def _arbiters_for(self, segment: ChainSegment) -> Arbiters:
        has_room = partial(self._sram.fits, segment) if segment.has_tenants_registers else any_switch
        return Arbiters(has_room, has_room if self._seeks_arbiters else any_switch)

    def _take_sram(self, index: int, ledger: SramLedger | None = None) -> None:
        segment, found = self._chain.segments[index], self._replications[index]
        for node in filter(
            None, (self._hosts[index].cells_only, found.arbiter_of(segment) if found else None)
        ):
            (ledger or self._sram).take(segment, node)

    def add_cells_only_standbys(self, spare: SpareSram, known: SidePaths) -> None:
        """Adds cells-only standbys.

        Their writes take only what other loads leave, and are reserved like backups.
        """
        ledger, finder = LinkLedger(self._capacity_mbps, self._occupancy), self._finder
        ledger.add(self._load)
        switches = self._view.network.fabric.switches
        for index in sorted(self._chain.stateful_segments):
            segment, hosts = self._chain.segments[index], self._hosts[index]
            mbps, arbiters = registers.writes_mbps(segment, self._traffic), self._arbiters_for(segment)
            usual = {each.arbiter for each in known.witnesses[index : index + 1] if each} & switches.keys()
            found = None
            if spare.is_for_standbys:
                found = find_cells_only_standby(
                    finder, ledger, self._traffic, segment, hosts, self._holders, arbiters, usual
                )
            holders = (found[0] if found else hosts).holders()
            on_a_rack = partial(find_standby_on_a_rack, finder, ledger, self._traffic, mbps, holders)
            if len(holders) == 1:
                found = on_a_rack(spare.racks) or on_a_rack(spare.ending_racks)
            elif holders and segment.has_tenants_registers:
                found = on_a_rack(spare.racks) or found
            if found is None:
                continue
            self._hosts[index], self._replications[index] = found
            add_load(self._cells_only_load, found[1].writes, mbps)
            ledger.add(dict.fromkeys(pairwise(found[1].writes), mbps))
            self._take_sram(index)

    def _lacked_sram(self) -> dict[int, frozenset[str]]:
        """Lists, for each segment with no arbiter, the switches that are too full to keep its cells."""
        if self._spare_sram is None:
            return {}
        left, lacked = SramLedger.of(self._spare_sram), {}
        switches = self._view.network.fabric.switches
        for index in self._chain.stateful_segments:
            self._take_sram(index, left)
        for index in sorted(self._chain.stateful_segments):
            segment, found = self._chain.segments[index], self._replications[index]
            if not (found and found.has_an_arbiter):
                full = (each for each in self._spare_sram.free_blocks if not left.fits(segment, each))
                blocks = segment.register_blocks
                lacked[index] = frozenset(
                    each for each in full if switches[each].model.totals.sram_blocks >= blocks
                )
        return {index: full for index, full in lacked.items() if full}

    def _charge(self, load: Load) -> None:
        for link, mbps in self._between_switches(load).items():
            self._load[link] = self._load.get(link, 0.0) + mbps

    def _between_switches(self, load: Load) -> Load:
        return {link: mbps for link, mbps in load.items() if link in self._capacity_mbps}

    def finish(
        self,
        outage: Outage,
        pickups: Sequence[PickUp],
        *,
        with_backups: bool = True,
        without_bypasses: frozenset[str] = frozenset(),
    ) -> Routing:
        """Turns what has been laid into entries, and lists its flaws."""
        graph = RouteGraph()
        ecmp_paths: dict[int, list[EcmpPath]] = {port: [] for port in self._traffic.endpoints}
        for ecmp_path in self.ecmp_paths:
            ecmp_paths[ecmp_path.port].append(ecmp_path)
        failures = Failures({}, {}, (), frozenset())
        # Streams go first, so that bypasses can tell which switches have no entry left.
        for segment, hosts, found in zip(self._chain.segments, self._hosts, self._replications, strict=True):
            for stream in found.streams(segment, hosts) if found else ():
                stream.add_to(graph)
        if with_backups:
            failures = self._protect(graph, ecmp_paths, without_bypasses)
        registers.keep_cells(graph, self._chain, self._hosts)
        lasting = frozenset(graph.nodes())
        warnings = [
            *reasons.overloads(self._capacity_mbps, self._occupancy, self._load),
            *reasons.weak_backups(self._capacity_mbps, self._occupancy, self._load, failures),
            *reasons.single_points(self._view, self._chain, failures),
            *reasons.single_failures(self._chain, failures),
            *self._take_over(graph, outage, pickups),
        ]
        routes = *(route for ecmp_path in self.ecmp_paths for route in ecmp_path.routes()), *failures.backups
        return Routing(
            entries=graph.entries(),
            lasting=lasting,
            carrying=frozenset(graph.carrying()),
            holders={
                register.id: hosts.holders()
                for segment, hosts in zip(self._chain.segments, self._hosts, strict=True)
                for register in segment.registers
                if hosts.active
            },
            routes=() if self._lost_shards else routes,
            partial_routes=tuple(filter(self._avoids_lost_shards, routes)) if self._lost_shards else (),
            load=self._load,
            spare_load=added(failures.spare_load, self._between_switches(self._cells_only_load)),
            stranded=(
                *reasons.stranded_pairs(self._view, self._chain, self._hosts, ecmp_paths, self._lost_shards),
                *self._missing_ways_back(),
            ),
            warnings=tuple(warnings),
            copiers=graph.hosts_of({i for i, each in enumerate(self._chain.segments) if each.makes_copies}),
            side_paths=self._side_paths(),
            cells_only={
                register.id: hosts.cells_only
                for segment, hosts in zip(self._chain.segments, self._hosts, strict=True)
                if hosts.cells_only
                for register in segment.registers
            },
            arbiters={
                register.id: arbiter
                for segment, found in zip(self._chain.segments, self._replications, strict=True)
                if found and (arbiter := found.arbiter_of(segment))
                for register in segment.registers
            },
            lacked_sram=self._lacked_sram(),
        )

    def _side_paths(self) -> SidePaths:
        ways_back: dict[int, tuple[Path, ...]] = {}
        for ecmp_path, way_back in zip(self.ecmp_paths, self._ways_back, strict=True):
            if self._chain.passes > 1:
                ways_back[ecmp_path.port] = (*ways_back.get(ecmp_path.port, ()), way_back or ())
        found = self._replications if any(self._replications) else ()
        writes = tuple(each.writes if each else () for each in found)
        return SidePaths(writes, ways_back, tuple(each.witness if each else None for each in found))

    def _avoids_lost_shards(self, route: Route) -> bool:
        return not any(self._chain.forks.is_on(route.way, shard) for shard in self._lost_shards)

    def _missing_ways_back(self) -> Iterator[Reason]:
        for ecmp_path, way_back in zip(self.ecmp_paths, self._ways_back, strict=True):
            if way_back is None and self._chain.passes > 1:
                first, last = ecmp_path.hosts()[0], ecmp_path.hosts()[-1]
                message = f"{self._chain.name} has no path from {last} back to {first}, for a further pass."
                yield Reason("no_path", message, subjects=(f"port {ecmp_path.port} to its next pass",))

    def _protect(
        self, graph: RouteGraph, ecmp_paths: Mapping[int, Sequence[EcmpPath]], closed: frozenset[str]
    ) -> Failures:
        ledger = LinkLedger(self._capacity_mbps, self._occupancy)
        ledger.add(self._load)
        protector = Protector(
            graph,
            self._finder,
            ledger,
            self._traffic,
            self._hosts,
            closed,
            self._chain.stateful_segments,
            self._lost_shards,
        )
        entrances: list[tuple[EcmpPath, NextHops]] = []
        ways_back: dict[int, list[Path | None]] = {port: [] for port in ecmp_paths}
        for ecmp_path, way_back in zip(self.ecmp_paths, self._ways_back, strict=True):
            ways_back[ecmp_path.port].append(way_back)
        for port, own in ecmp_paths.items():
            entrances += zip(own, protector.add_port(port, own, ways_back[port]), strict=True)
        fabric = self._view.network.fabric
        stopping = {group for found in self._replications if found for group in found.exposure(fabric).stop}
        writes = (
            (found, registers.writes_mbps(segment, self._traffic))
            for segment, found in zip(self._chain.segments, self._replications, strict=True)
            if found
        )
        failures = try_failures(self._view, graph, self._traffic, entrances, stopping, writes)
        if self._lost_shards:  # Some flows stop whatever else fails.
            return replace(failures, backups=(), indispensable=frozenset(), fatal=frozenset())
        return replace(
            failures, fatal=failures.fatal.union(self._with_all_holders(), self._racks_that_stand_by())
        )

    def _racks_that_stand_by(self) -> Iterator[RiskGroup]:
        """Yields each rack that keeps a register's cells, if other racks' flows wait for its receipts."""
        racks = {port.endpoint for port in self._chain.service.ports}
        for index in self._chain.stateful_segments if len(racks) > 1 else ():
            if (standby := self._hosts[index].cells_only) and standby in racks:
                yield RiskGroup("rack", standby, frozenset([standby]))

    def _with_all_holders(self) -> Iterator[RiskGroup]:
        """Yields the failures that would lose a register's cells. They count even if they take all racks."""
        for index in self._chain.stateful_segments:
            yield from self._view.network.fabric.risks_shared_by(self._hosts[index].holders())

    def _take_over(self, graph: RouteGraph, outage: Outage, pickups: Sequence[PickUp]) -> list[Reason]:
        """Adds the routes that close by themselves, once older cells and packets have crossed."""
        moves = registers.hand_overs(self._chain, self._hosts, self._holders)
        if not moves and not pickups:
            return []
        alive = self._view.network.without(Outage(outage.nodes, outage.links))
        finder = Pathfinder(alive, self._chain, self._occupancy, graph.nodes())
        finder.footprint.update(graph.nodes())
        pick_up(
            graph, finder, outage.draining, self._traffic.endpoints, pickups, self._chain.stateful_segments
        )
        finders, network = [finder], self._view.network
        if network.fabric.drained_links:
            # Their drain ends only once the old holders have left, so they are a stream's last resort.
            finders.append(Pathfinder(network.alive(outage), self._chain, self._occupancy, graph.nodes()))
        unrouted = []
        for found in registers.route_hand_overs(finders, graph, outage.draining, moves):
            if isinstance(found, StreamPath):
                found.add_to(graph)
            else:
                unrouted.append(found)
        return unrouted
