"""Who has reserved which stages, links and route entries, and so what each switch should hold.

These are sums over every deployment, and are asked for at each step. Releases and generations never change,
so each one's share is worked out once.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, ItemsView, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Any, TypeVar

from tasuki.fabric import StageUse, stage_use, sum_stage_use
from tasuki.forwarding import LoadedSegment
from tasuki.place import GENERATIONS, Occupancy, Placement, Routing
from tasuki.rollout.indexed import cached_while_alive, difference, known_while
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Generation, Release, Stage, State

Result = TypeVar("Result")
Key = TypeVar("Key")
Amount = TypeVar("Amount", int, float)

Charges = Mapping[str, Occupancy]
"""The links and route entries that each deployment holds."""

Wanted = Mapping[str, Mapping[str, LoadedSegment]]
"""The segments that each switch should hold, by their ids."""


def cached_by_intent(function: Callable[[State], Result]) -> Callable[[State], Result]:
    """Cache what depends only on the deployments and their releases, which few steps change."""

    def cached(state: State) -> Result:
        known = known_while(state.deployments.stamp, state.releases.stamp)
        if function not in known:
            known[function] = function(state)
        result: Result = known[function]
        return result

    return cached


# Segments


@cached_by_intent
def wanted_segments(state: State) -> Wanted:
    """Say what each switch would be loaded with now. A retired segment stays until that happens anyway."""
    wanted: dict[str, dict[str, LoadedSegment]] = defaultdict(dict)
    for deployment in state.deployments.values():
        for switch, segment in wanted_by(state.release(deployment.serving), state.next_release(deployment)):
            wanted[switch][segment.id] = segment
    return dict(wanted)


@cached_while_alive
def wanted_by(serving: Release | None, coming: Release | None) -> list[tuple[str, LoadedSegment]]:
    """List one deployment's copies, with their switches, for as long as `serving` has the traffic.

    Those are the coming release's, but for its late ones, and the serving release's that they do not evict.
    """
    is_before_flip = serving is not None and serving is not coming
    arriving = []
    evicted: set[tuple[str, str]] = set()
    if coming:
        programs = _programs(coming)
        for segment, copy in coming.copies():
            if not (copy.late and is_before_flip):
                arriving.append((copy.switch, LoadedSegment(segment.id, programs[segment.id], copy.layout)))
                evicted.update((copy.switch, victim) for victim in copy.evicts)
    staying = []
    if serving:
        programs = _programs(serving)
        for segment, copy in serving.copies():
            if (copy.switch, segment.id) not in evicted:
                staying.append((copy.switch, LoadedSegment(segment.id, programs[segment.id], copy.layout)))
    return staying + arriving


@cached_by_intent
def wanted_when_empty(state: State) -> Wanted:
    """Add to `wanted_segments` the copies of paused releases that take nobody's place.

    No switch is drained for those. But once it carries traffic again, it may be impossible to drain.
    """
    wanted = dict(wanted_segments(state))
    for deployment in state.deployments.values():
        if state.is_held(deployment) and deployment.interim in (None, deployment.serving):
            target = state.target(deployment)
            in_turns = {copy.switch for _, copy in target.copies() if copy.late or copy.evicts}
            for switch, segment in wanted_by(None, target):
                if switch not in in_turns:
                    wanted[switch] = {segment.id: segment, **wanted.get(switch, {})}
    return wanted


def _programs(release: Release) -> dict[str, str]:
    ids = [segment.id for segment in release.chain.segments]
    return dict(zip(ids, release.build.programs, strict=True))


def stale_switches(state: State) -> frozenset[str]:
    """Return the switches that hold retired segments and no others."""
    return difference(state.nodes.with_segments, _hosts(state))


@cached_by_intent
def _hosts(state: State) -> frozenset[str]:
    return frozenset[str]().union(*(release.switches for release in state.releases.values()))


# Links and route entries


def charges_of(state: State, lenders: Collection[int] = ()) -> dict[str, Occupancy]:
    """Charge each deployment, on each link, the largest of its reserved and its running loads.

    The reservations of the releases in `lenders` are left out.
    """
    running: dict[str, list[Generation]] = defaultdict(list)
    for generation in state.generations.values():
        if generation.stage is not Stage.CLOSED:
            running[generation.deployment].append(generation)
    charges = {}
    for deployment in state.deployments.values():
        releases = [release for release in state.releases_of(deployment) if release.serial not in lenders]
        charges[deployment.id] = charge_for(*releases, *running[deployment.id])
    return charges


@cached_while_alive
def charge_for(*parts: Release | Generation) -> Occupancy:
    placements = [part.placement for part in parts if isinstance(part, Release)]
    routings = [part.routing for part in parts if isinstance(part, Generation)]
    detours = [Occupancy(load=part.detour_load) for part in parts if isinstance(part, Release)]
    entries = [{**each.route_entries, **each.rack_entries} for each in placements]
    for routing in routings:
        entries.append({node: GENERATIONS * count for node, count in lasting_entries(routing).items()})
    return largest_charge([*placements, *routings, *detours], _largest(entries))


@cached_while_alive
def lasting_entries(routing: Routing) -> Mapping[str, int]:
    """Count a routing's entries on each node that it needs for as long as it serves."""
    return {node: len(entries) for node, entries in routing.entries.items() if node in routing.lasting}


def largest_charge(
    parts: Sequence[Placement | Routing | Occupancy], route_entries: Mapping[str, int]
) -> Occupancy:
    return Occupancy(
        load=_largest([part.load for part in parts]),
        spare_load=_largest([part.spare_load for part in parts]),
        route_entries=route_entries,
    )


def _largest(parts: Sequence[Mapping[Key, Amount]]) -> dict[Key, Amount]:
    largest = dict(parts[0]) if parts else {}
    for part in parts[1:]:
        for key, amount in part.items():
            if amount > largest.get(key, 0):
                largest[key] = amount
    return largest


def others_of(charges: Charges, deployment: str | None) -> Occupancy:
    """Add up the charges of all but one deployment."""
    others = [charge for name, charge in charges.items() if name != deployment]
    return Occupancy(
        load=Sum([charge.load for charge in others]),
        spare_load=Sum([charge.spare_load for charge in others]),
        route_entries=Sum([charge.route_entries for charge in others]),
    )


class Sum(Mapping[Key, Amount]):
    """Mappings added up key by key, but only where someone looks.

    A detour asks about a few hundred of the tens of thousands of links that other deployments load.
    """

    def __init__(self, parts: Sequence[Mapping[Key, Amount]]) -> None:
        self._parts: Sequence[Mapping[Key, Amount]] = parts
        self._asked: dict[Key, Amount | None] = {}
        self._totals: dict[Key, Amount] | None = None

    def get(self, key: Key, default: Any = None) -> Any:
        if self._totals is not None:
            return self._totals.get(key, default)
        if key not in self._asked:
            amounts = [part[key] for part in self._parts if key in part]
            self._asked[key] = sum(amounts) if amounts else None
        total = self._asked[key]
        return default if total is None else total

    def __getitem__(self, key: Key) -> Amount:
        total: Amount | None = self.get(key)
        if total is None:
            raise KeyError(key)
        return total

    def items(self) -> ItemsView[Key, Amount]:
        if self._totals is None:
            totals: dict[Key, Amount] = {}
            for part in self._parts:
                shared = {key: totals[key] + part[key] for key in totals.keys() & part.keys()}
                totals.update(part)
                totals.update(shared)
            self._totals = totals
        return self._totals.items()

    def __iter__(self) -> Iterator[Key]:
        return (key for key, _ in self.items())

    def __len__(self) -> int:
        return len(self.items())


# All of it together


def occupancy(situation: Situation, *, besides: str | None) -> Occupancy:
    """Add up all that a new placement of one deployment must leave to the others."""
    links = others_of(charges_of(situation.state), besides)
    return _occupancy(situation, links, without={besides}, pinned=_pinned(situation, without=()))


def occupancy_on(situation: Situation, switches: frozenset[str], *, besides: str) -> Occupancy:
    """Add up only what the gate asks about a placement on these switches, which costs far less."""
    state = situation.state
    uses: dict[str, list[tuple[StageUse, ...]]] = defaultdict(list)
    for deployment in state.deployments.values():
        releases = state.releases_of(deployment)
        if deployment.id != besides and any(switches & release.switches for release in releases):
            for switch, use in _stage_uses(*releases):
                uses[switch].append(use)
    stages = {switch: _stages_of(uses[switch]) for switch in switches & uses.keys()}
    return replace(others_of(charges_of(state), besides), stages=stages)


def occupancy_without(situation: Situation, movable: Collection[str]) -> Occupancy:
    """Add up all that would be left if these deployments gave up their placements. Their detours are left."""
    state = situation.state
    charges = charges_of(state)
    for deployment in movable:
        reserved = state.target(state.deployments[deployment]).placement.load
        beyond = {link: mbps - reserved.get(link, 0.0) for link, mbps in charges[deployment].load.items()}
        charges[deployment] = Occupancy(load={link: mbps for link, mbps in beyond.items() if mbps > 0})
    return _occupancy(
        situation, others_of(charges, None), without=movable, pinned=_pinned(situation, without=movable)
    )


def _occupancy(
    situation: Situation, links: Occupancy, *, without: Collection[str | None], pinned: set[str]
) -> Occupancy:
    """Complete an occupancy of links with the stages of all deployments but some."""
    state, switches = situation.state, situation.fabric.switches
    uses: dict[str, list[tuple[StageUse, ...]]] = defaultdict(list)
    crossings: Counter[str] = Counter()
    for switch in situation.switches_in(AdminState.REPROGRAMMING):
        # A copy would have to wait for a switch that is being emptied, so that counts as crossed.
        if not state.node(switch).pipeline.segments:
            crossings[switch] += 1
    carrying: set[str] = set()
    backups: set[str] = set()
    for deployment in state.deployments.values():
        releases = state.releases_of(deployment)
        if deployment.id not in without and releases:
            for switch, use in _stage_uses(*releases):
                uses[switch].append(use)
            crossings.update(_primary_switches(releases[-1]))
            carrying |= releases[-1].carrying
            backups.update(releases[-1].placement.route_entries)
            if current := state.current(deployment.id):
                carrying |= current.routing.carrying
                backups |= current.routing.lasting
    return Occupancy(
        stages={switch: _stages_of(parts) for switch, parts in uses.items() if switch in switches},
        load=links.load,
        spare_load=links.spare_load,
        route_entries=links.route_entries,
        crossings={switch: count for switch, count in crossings.items() if switch in switches},
        pinned=frozenset(pinned & switches.keys()),
        stale=frozenset(stale_switches(state) & switches.keys()),
        carrying=frozenset(carrying & switches.keys()),
        backups=frozenset(backups & switches.keys()),
        busy=frozenset(_busy(situation) & switches.keys()),
    )


@cached_while_alive
def _stage_uses(*releases: Release) -> list[tuple[str, tuple[StageUse, ...]]]:
    """List what each copy takes of its switch. One that several releases share counts once."""
    distinct = {}
    for release in releases:
        for segment, copy in release.copies():
            distinct[copy.switch, segment.id] = copy.layout, segment.needs
    return [(switch, stage_use([part])) for (switch, _), part in distinct.items()]


def _stages_of(uses: list[tuple[StageUse, ...]]) -> tuple[StageUse, ...]:
    return uses[0] if len(uses) == 1 else _sum_of_stages(*uses)


@lru_cache(maxsize=4096)
def _sum_of_stages(*uses: tuple[StageUse, ...]) -> tuple[StageUse, ...]:
    return sum_stage_use(uses)


@cached_while_alive
def _primary_switches(release: Release) -> frozenset[str]:
    """Return the switches that hold its copies, or carry its traffic while nothing fails."""
    return release.switches | release.carrying


def _busy(situation: Situation) -> set[str]:
    """Return the switches that are being loaded or soon will be, and those that must stand in for them."""
    state, fabric = situation.state, situation.fabric
    loading = set(situation.reprogramming())
    for deployment in state.deployments.values():
        coming = state.next_release(deployment)
        if coming and coming.serial != deployment.serving:
            for segment, copy in coming.copies():
                if segment.id not in situation.loaded(copy.switch):
                    loading.add(copy.switch)
    busy = set(loading)
    racks = {node for switch in loading for node in fabric.neighbours[switch] if node in fabric.endpoints}
    for release in state.releases.values() if loading else ():
        endpoints = racks.intersection(port.endpoint for port in release.chain.service.ports)
        alternatives = [fabric.endpoints[endpoint].switches for endpoint in endpoints]
        if not loading.isdisjoint(release.switches):
            alternatives += [tuple(copy.switch for copy in copies) for copies in release.placement.copies]
        for switches in alternatives:
            if not loading.isdisjoint(switches) and len(left := set(switches) - loading) == 1:
                busy |= left
    return busy


def _pinned(situation: Situation, *, without: Collection[str]) -> set[str]:
    """Return the switches that could not be reprogrammed without dropping traffic, or at all."""
    state, fabric = situation.state, situation.fabric
    away = state.requested().union(situation.observed.down)
    pinned = set(away)
    for name, node in state.nodes.blocked.items():
        if node.admin_state is AdminState.IN_SERVICE:
            pinned.add(name)
    for deployment in state.deployments.values():
        for release in state.releases_of(deployment) if deployment.id not in without else ():
            pinned |= _primary_switches(release) & fabric.cut_switches
            pinned.update(copies[0].switch for copies in release.placement.copies if len(copies) == 1)
            for port in release.chain.service.ports:
                uplinks = set(fabric.neighbours.get(port.endpoint, ())) - away
                if len(uplinks) == 1:
                    pinned |= uplinks
    return pinned
