"""All that a placement must leave to others: stages, links, and the switches that cannot be loaded."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Set
from dataclasses import replace
from itertools import chain
from typing import TypeVar

from tasuki.fabric import Needs, StageLayout, StageUse, stage_use, sum_stage_use
from tasuki.place import Occupancy, Routing, only_copies
from tasuki.place.redundancy import is_guarded
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.indexed import IndexedTable, cached_while_alive, inverted, mapped
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import ReleasePlan, plans_of, unsettled, users_of_releases
from tasuki.rollout.model.room import charges_of, releases_by_host, stale_switches
from tasuki.rollout.model.state import State
from tasuki.rollout.model.sums import others_of
from tasuki.rollout.view.situation import Situation

Value = TypeVar("Value")

Stages = tuple[StageUse, ...]


def occupancy(situation: Situation, *, besides: str | None) -> Occupancy:
    """Add up all that a new placement of one deployment must leave to the others."""
    links = others_of(charges_of(situation.state), besides)
    return _occupancy(
        situation, links, besides=besides, without={besides}, pinned=_pinned(situation, without=())
    )


def occupancy_on(situation: Situation, switches: frozenset[str], *, besides: str) -> Occupancy:
    """Add up only what the gate asks about a placement on these switches, which costs far less."""
    state = situation.state
    plans, by_host, stages = plans_of(state), releases_by_host(state.releases), {}
    users = users_of_releases(plans)
    for switch in switches:
        others = {name for serial in by_host.get(switch, ()) for name in users.get(serial, ())} - {besides}
        if uses := [use for name in others if (use := _stage_uses(*plans[name].releases).get(switch))]:
            stages[switch] = sum_stage_use(uses)
    return replace(others_of(charges_of(state), besides), stages=stages)


def occupancy_without(situation: Situation, movable: Collection[str]) -> Occupancy:
    """Add up all that would be left if these deployments gave up their placements. Their detours are left."""
    state = situation.state
    charges = charges_of(state).copy()
    for deployment in movable:
        reserved = state.target(state.deployments[deployment]).placement.load
        beyond = {link: mbps - reserved.get(link, 0.0) for link, mbps in charges[deployment].load.items()}
        charges[deployment] = Occupancy(load={link: mbps for link, mbps in beyond.items() if mbps > 0})
    return _occupancy(
        situation,
        others_of(charges, None),
        besides=None,
        without=movable,
        pinned=_pinned(situation, without=movable),
    )


def _occupancy(
    situation: Situation,
    links: Occupancy,
    *,
    besides: str | None,
    without: Collection[str | None],
    pinned: set[str],
) -> Occupancy:
    """Complete an occupancy of links with the stages of all deployments but some."""
    state, switches = situation.state, situation.fabric.switches.keys()
    plans, loading = _plans_without(state, without), _loading(situation)
    crossings = _only(switches, _crossing_counts(_by_primary_switch(plans)))
    for switch in situation.switches_in(AdminState.REPROGRAMMING):
        # A copy would have to wait for a switch that is being emptied, so that counts as crossed.
        if not state.node(switch).pipeline.segments:
            crossings[switch] = crossings.get(switch, 0) + 1
    return replace(
        links,
        stages=_only(switches, _summed(_stages_by_switch(plans))),
        crossings=crossings,
        pinned=frozenset(pinned & switches),
        stale=frozenset(stale_switches(state) & switches),
        routed=_only(switches, _routed_counts(_by_routed_node(plans))),
        busy=frozenset(_busy(situation, loading) & switches),
        disturbed=frozenset(_disturbed(state, loading) & switches),
        needed_open=needed_open(state, besides=besides),
    )


def _plans_without(state: State, deployments: Collection[str | None]) -> IndexedTable[str, ReleasePlan]:
    plans = plans_of(state).copy()
    for name in filter(None, deployments):
        plans.put(name, None)
    return plans


def _only(switches: Set[str], by_node: Mapping[str, Value]) -> dict[str, Value]:
    kept = dict(by_node)
    for node in kept.keys() - switches:
        del kept[node]
    return kept


@inverted
def _by_primary_switch(plan: ReleasePlan) -> Mapping[str, bool]:
    return dict.fromkeys(_primary_switches(plan.releases[-1]) if plan.releases else (), True)


@inverted
def _by_routed_node(plan: ReleasePlan) -> Mapping[str, bool]:
    reserved = (release.placement.route_entries for release in plan.releases[-1:])
    return dict.fromkeys(chain(*reserved, *(routing.lasting for routing in _in_use(plan))), True)


def _in_use(plan: ReleasePlan) -> list[Routing]:
    """List the routes that packets get now, if there are any."""
    return [each.routing for each in plan.generations if each.stage is not Stage.PENDING][-1:]


def _count(by_deployment: Mapping[str, bool]) -> int:
    return len(by_deployment)


# A derived table follows one source. Given two in turn, it would be rebuilt at every call.
_crossing_counts, _routed_counts = mapped(_count), mapped(_count)


@cached_while_alive
def _stage_uses(*releases: Release) -> Mapping[str, Stages]:
    """Add up what the copies take of each switch. A copy that several releases share counts once."""
    distinct: dict[str, dict[str, tuple[StageLayout, Needs]]] = defaultdict(dict)
    for release in releases:
        for segment, copy in release.copies():
            distinct[copy.switch][segment.id] = copy.layout, segment.needs
    return {switch: stage_use(parts.values()) for switch, parts in distinct.items()}


@inverted
def _stages_by_switch(plan: ReleasePlan) -> Mapping[str, Stages]:
    return _stage_uses(*plan.releases)


@mapped
def _summed(by_deployment: Mapping[str, Stages]) -> Stages:
    return sum_stage_use(by_deployment.values())


@cached_while_alive
def _primary_switches(release: Release) -> frozenset[str]:
    """Return the switches that hold its copies, or carry its traffic while nothing fails."""
    return release.switches | release.carrying


def _loading(situation: Situation) -> set[str]:
    """Return the switches that are being loaded, or soon will be."""
    loading = set(situation.reprogramming())
    for plan in unsettled(situation.state):
        if plan.coming:
            for segment, copy in plan.coming.copies():
                if segment.id not in situation.loaded(copy.switch):
                    loading.add(copy.switch)
    return loading


def _disturbed(state: State, loading: Set[str]) -> set[str]:
    """Return the nodes of the deployments that are changing their routes, or go round another outage."""
    nodes = set[str]()
    for plan in unsettled(state):
        running = [each for each in plan.generations if each.stage is not Stage.CLOSED]
        is_flipping = any(each.stage is Stage.PENDING or each.keepers for each in running)
        if plan.serving and plan.coming and (is_flipping or plan.coming is not plan.serving):
            nodes.update(plan.coming.placement.route_entries, *(each.routing.lasting for each in running))
    crossing = (each.routing.lasting for each in state.generations.on(*loading))
    return nodes.union(*(lasting for lasting in crossing if not loading.isdisjoint(lasting)))


def _busy(situation: Situation, loading: Set[str]) -> set[str]:
    """Return the switches that are `loading`, and their stand-ins."""
    state, fabric, busy = situation.state, situation.fabric, set(loading)
    racks = {node for switch in loading for node in fabric.neighbours[switch] if node in fabric.endpoints}
    by_host, by_rack = releases_by_host(state.releases), _releases_by_rack(state.releases)
    nearby = [*(by_host.get(each, {}) for each in loading), *(by_rack.get(each, {}) for each in racks)]
    for release in {release for releases in nearby for release in releases.values()}:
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
    plans = _plans_without(state, without)
    pinned.update(_by_only_copy(plans))
    drained, by_host = frozenset(situation.switches_in(AdminState.DRAINED)), releases_by_host(state.releases)
    for release in {release for switch in drained for release in by_host.get(switch, {}).values()}:
        if is_guarded(release.chain):
            pinned |= only_copies(*release.placed, drained)
    if fabric.cut_switches:
        pinned |= _by_primary_switch_of_any(plans).keys() & fabric.cut_switches
    return pinned | _last_uplinks(situation, plans, away)


def _last_uplinks(
    situation: Situation, plans: IndexedTable[str, ReleasePlan], away: frozenset[str]
) -> set[str]:
    last: set[str] = set()
    for rack in _by_rack(plans):
        uplinks = situation.fabric.neighbours.get(rack, ())
        if (len(uplinks) == 1 or not away.isdisjoint(uplinks)) and len(left := set(uplinks) - away) == 1:
            last |= left
    return last


def only_uplinks(situation: Situation) -> set[str]:
    """Return the switches that are the only uplink of a rack in use."""
    return _last_uplinks(situation, plans_of(situation.state), frozenset())


def pinning_deployments(state: State) -> Mapping[str, Mapping[str, bool]]:
    """Give, for each switch that holds an only copy, the ids of the deployments that have one there."""
    return _by_only_copy(plans_of(state))


def needed_open(state: State, *, besides: str | None) -> int:
    """Count the switches that an edit of another deployment may have to reprogram for one segment."""
    wanting = _by_copies(plans_of(state))
    return max((copies for copies, names in wanting.items() if len(names) > (besides in names)), default=0)


@inverted
def _by_copies(plan: ReleasePlan) -> Mapping[int, bool]:
    return {release.chain.service.copies: True for release in plan.releases[-1:]}


@inverted
def _by_only_copy(plan: ReleasePlan) -> Mapping[str, bool]:
    return {
        switch: True for release in plan.releases for switch in only_copies(release.chain, release.placement)
    }


@inverted
def _by_primary_switch_of_any(plan: ReleasePlan) -> Mapping[str, bool]:
    return dict.fromkeys(chain(*map(_primary_switches, plan.releases)), True)


@inverted
def _by_rack(plan: ReleasePlan) -> Mapping[str, bool]:
    return {port.endpoint: True for release in plan.releases for port in release.chain.service.ports}


@inverted
def _releases_by_rack(release: Release) -> Mapping[str, Release]:
    return {port.endpoint: release for port in release.chain.service.ports}
