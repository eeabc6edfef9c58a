"""Who has reserved which links and route entries, and what each switch should hold.

These are sums over every deployment, and are asked for at each step. So they are running sums, which take in
only the `plans` that have changed.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence, Set
from typing import TypeVar

from tasuki.forwarding import LoadedSegment
from tasuki.place import GENERATIONS, Occupancy, Placement, Routing
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, Ride, Stage
from tasuki.rollout.model.indexed import IndexedTable, cached_while_alive, inverted, keys_where, mapped
from tasuki.rollout.model.plans import ReleasePlan, plans_of, unsettled
from tasuki.rollout.model.state import NodeRecord, State
from tasuki.rollout.model.sums import Amount

Key = TypeVar("Key")

Wanted = Mapping[str, Mapping[str, LoadedSegment]]
"""The segments that each switch should hold, by their ids."""


# Segments


def wanted_segments(state: State) -> IndexedTable[str, Mapping[str, LoadedSegment]]:
    """Say what each switch would be loaded with now. A retired segment stays until that happens anyway."""
    return _joined(_wanted_by_switch(plans_of(state)))


def wanting(state: State, switch: str) -> Collection[str]:
    """Return the deployments that have some of a switch's `wanted_segments`."""
    return _wanted_by_switch(plans_of(state)).get(switch, ())


@cached_while_alive
def _wanted_on_each_switch(serving: Release | None, coming: Release | None) -> Wanted:
    wanted: dict[str, dict[str, LoadedSegment]] = defaultdict(dict)
    for switch, segment in wanted_by(serving, coming):
        wanted[switch][segment.id] = segment
    return dict(wanted)


@inverted
def _wanted_by_switch(plan: ReleasePlan) -> Wanted:
    return _wanted_on_each_switch(plan.serving, plan.coming)


@mapped
def _joined(by_deployment: Mapping[str, Mapping[str, LoadedSegment]]) -> Mapping[str, LoadedSegment]:
    return {
        name: segment for _, segments in sorted(by_deployment.items()) for name, segment in segments.items()
    }


@cached_while_alive
def wanted_by(serving: Release | None, coming: Release | None) -> list[tuple[str, LoadedSegment]]:
    """List one deployment's copies, with their switches, for as long as `serving` has the traffic.

    They are the coming release's copies, except its late ones, and the serving release's copies that are not
    evicted.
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


def wanted_when_empty(state: State) -> Wanted:
    """Add to `wanted_segments` the copies of paused releases that take nobody's place.

    No switch is drained for such copies. But once an empty switch carries traffic again, it may be impossible
    to drain.
    """
    wanted, with_more = wanted_segments(state), dict[str, Mapping[str, LoadedSegment]]()
    for _, target in sorted(_paused_releases(plans_of(state)).items()):
        in_turns = {copy.switch for _, copy in target.copies() if copy.late or copy.evicts}
        for switch, segment in wanted_by(None, target):
            if switch not in in_turns:
                with_more[switch] = {segment.id: segment, **with_more.get(switch, wanted.get(switch, {}))}
    return {**wanted, **with_more} if with_more else wanted


@mapped
def _paused_releases(plan: ReleasePlan) -> Release | None:
    is_paused = plan.is_held and plan.deployment.interim in (None, plan.deployment.serving)
    return plan.releases[-1] if is_paused else None


def _programs(release: Release) -> dict[str, str]:
    ids = [segment.id for segment in release.chain.segments]
    return dict(zip(ids, release.build.programs, strict=True))


def stale_switches(state: State, *, among: Set[str] | None = None) -> frozenset[str]:
    """Return the switches that hold retired segments and no others."""
    stale = _stale(state.nodes, releases_by_host(state.releases))
    return stale if among is None else stale & frozenset(among)


@keys_where
def _stale(node: NodeRecord | None, releases: Mapping[int, Release] | None) -> bool:
    return bool(node and node.pipeline.segments and not releases)


@inverted
def releases_by_host(release: Release) -> Mapping[str, Release]:
    return dict.fromkeys(release.switches, release)


# Links and route entries


@mapped
def releases_with_detours(release: Release) -> Release | None:
    return release if release.detour_load or release.detour_routes else None


def charges_of(state: State, lenders: Collection[int] = ()) -> IndexedTable[str, Occupancy]:
    """Charge each deployment, on each link, the largest of its reserved and its running loads.

    The reservations of the releases in `lenders` are left out.
    """
    charges = _charges(plans_of(state))
    if lenders:
        charges = charges.copy()
        for plan in unsettled(state):
            charges[plan.deployment.id] = _charge_of(plan, lenders)
    return charges


def _charge_of(plan: ReleasePlan, lenders: Collection[int] = ()) -> Occupancy:
    releases = (release for release in plan.releases if release.serial not in lenders)
    return charge_for(*releases, *(each for each in plan.generations if each.stage is not Stage.CLOSED))


_charges = mapped(_charge_of)


def charge_for(*parts: Release | Generation) -> Occupancy:
    """A generation's record changes at each stage, and its charge only with a ride."""
    steady = _charge_for(*[part.routing if isinstance(part, Generation) else part for part in parts])
    rides = [part.ride for part in parts if isinstance(part, Generation) and part.ride and part.ride.load]
    return _with_rides(steady, *rides) if rides else steady


@cached_while_alive
def _with_rides(steady: Occupancy, *rides: Ride) -> Occupancy:
    load = _largest([steady.load, *(ride.load for ride in rides)])
    return Occupancy(load=load, spare_load=steady.spare_load, route_entries=steady.route_entries)


@cached_while_alive
def _charge_for(*parts: Release | Routing) -> Occupancy:
    placements = [part.placement for part in parts if isinstance(part, Release)]
    routings = [part for part in parts if isinstance(part, Routing)]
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
