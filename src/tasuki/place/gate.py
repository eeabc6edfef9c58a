"""Rechecks a proposed placement against the present state. It relies on nothing that the search says."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from tasuki.fabric import (
    Endpoint,
    Fabric,
    Reason,
    RiskGroup,
    StageUse,
    SwitchModel,
    layout_faults,
    overuse,
    sum_stage_use,
    wrong_target,
)
from tasuki.place.model import (
    TOLERANCE_MBPS,
    Chain,
    ChainSegment,
    Copy,
    Occupancy,
    Placed,
    Placement,
    Route,
    each_copy,
    most_route_entries,
    single_failures,
)
from tasuki.place.redundancy import copies_to_spare, fewest_copies

_Link = tuple[str, str]
_SHARE_TOLERANCE = 1e-6


class _HeldCopy(NamedTuple):
    copy: Copy
    segment: ChainSegment

    def use(self) -> tuple[StageUse, ...]:
        return self.copy.use(self.segment)


def gate(
    fabric: Fabric,
    chain: Chain,
    placement: Placement,
    occupancy: Occupancy,
    *,
    serving: Placed | None = None,
    is_stored: bool = False,
) -> tuple[Reason, ...]:
    """Lists every reason not to accept the placement beside `occupancy`, as the successor of `serving`.

    A placement that `is_stored` may have been made for other machines and domains, so its warnings are not
    checked.
    """
    if malformed := tuple(_shape_faults(fabric, chain, placement, serving, is_stored=is_stored)):
        return malformed
    return (
        *_arbiter_faults(fabric, chain, placement),
        *(() if is_stored else unreported_failures(fabric, chain, placement)),
        *_budget_faults(fabric, chain),
        *_stage_faults(fabric, chain, placement, occupancy, serving),
        *transition_faults(chain, placement, serving),
        *routing_faults(fabric, chain, placement, occupancy, serving),
    )


def room_faults(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> tuple[Reason, ...]:
    """Lists only the gate's reasons that depend on `occupancy`."""
    return (
        *_stage_faults(fabric, chain, placement, occupancy, serving),
        *_entry_faults(fabric, placement, occupancy, serving),
        *_capacity_faults(fabric, (chain, placement), occupancy, serving),
    )


def _shape_faults(
    fabric: Fabric, chain: Chain, placement: Placement, serving: Placed | None, *, is_stored: bool
) -> Iterator[Reason]:
    """Checks that each segment has its copies, laid out as it needs, and that each route meets them."""
    if fault := wrong_target(chain.service, fabric):
        yield Reason("unsupported", fault, proven=True)
    if len(placement.copies) != len(chain.segments):
        message = "The placement is of another chain."
        yield Reason("copies", message, len(chain.segments), len(placement.copies))
        return
    fewest = fewest_copies(chain, (chain, placement) if is_stored else serving)
    checked_before = _copies_by_switch(serving)
    for index, (segment, copies) in enumerate(zip(chain.segments, placement.copies, strict=True)):
        hosts = {copy.switch for copy in copies} & fabric.switches.keys()
        if len(hosts) < max(len(copies), fewest[index]):
            yield Reason("copies", f"Segment {index} is on too few switches.", fewest[index], len(hosts))
        for copy in copies:
            if checked_before[copy.switch].get(segment.id) == _HeldCopy(copy, segment):
                continue
            for fault in layout_faults(segment.needs, copy.layout):
                yield Reason("stages", f"On {copy.switch}, {fault}.", subjects=(copy.switch,))
    uplinks = {port.port: fabric.endpoints[port.endpoint].switches for port in chain.service.ports}
    for route in placement.routes:
        is_sound = (
            _meets_the_segments(chain, placement, route)
            and route.path[0] in uplinks.get(route.from_port, ())
            and route.path[-1] in uplinks.get(route.to_port, ())
            and all(link in fabric.capacity_mbps for link in pairwise(route.path))
        )
        if not is_sound:
            flow = f"port {route.from_port} to port {route.to_port}"
            message = f"A route from {flow} does not lead through the segments."
            yield Reason("no_path", message, subjects=route.path)


def _meets_the_segments(chain: Chain, placement: Placement, route: Route) -> bool:
    """Whether a route runs the segments in order, one in a visit. Only a backup may miss an owner."""
    if route.share < 0 or len(route.runs) != len(chain.segments):
        return False
    visits = {index: route.runs[index] for index in chain.forks.on_way(route.way, len(route.runs))}
    if not all(earlier < later for earlier, later in pairwise((-1, *visits.values(), len(route.path)))):
        return False
    for index, visit in visits.items():
        segment, copies = chain.segments[index], placement.copies[index]
        allowed = copies[:1] if segment.registers and route.share else copies
        if all(copy.switch != route.path[visit] for copy in allowed):
            return False
    return True


def _arbiter_faults(fabric: Fabric, chain: Chain, placement: Placement) -> Iterator[Reason]:
    """Checks that each route of writes has a witness between the same holders, by way of a third node."""
    side_paths, racks = placement.side_paths, {port.endpoint for port in chain.service.ports}
    for index, (writes, witness) in enumerate(zip(side_paths.writes, side_paths.witnesses, strict=False)):
        if not writes:
            continue
        holders = writes[0], writes[-1]
        is_sound = (
            witness is not None
            and 0 < witness.arbiter_index < len(witness.path) - 1
            and witness.arbiter not in holders
            and (witness.path[0], witness.path[-1]) == holders
            and all(b in fabric.neighbours.get(a, ()) for a, b in pairwise(witness.path))
            and set(witness.path) - fabric.switches.keys() <= racks & {witness.arbiter}
        )
        if not is_sound:
            message = f"The holders of segment {index} have no route by way of an arbiter."
            yield Reason("no_path", message, subjects=holders)


def unreported_failures(fabric: Fabric, chain: Chain, placement: Placement) -> Iterator[Reason]:
    """Checks that a warning names each machine and domain with all of a segment's copies, or of its voters.

    A failure that takes a rack, or all its switches, from every route is excused.
    """
    if chain.service.copies == 1:
        return
    needed = [[{copy.switch} for copy in copies] for copies in placement.copies]
    for writes, witness in zip(placement.side_paths.writes, placement.side_paths.witnesses, strict=False):
        needed += [[set(path) for path in (writes, *witness.halves)]] if witness else []
    racks = {port.port: fabric.endpoints[port.endpoint] for port in chain.service.ports}
    pairs = {(racks[route.from_port], racks[route.to_port]) for route in placement.routes}
    reported = single_failures(placement.warnings)
    for group in fabric.risk_groups_of(sorted(placement.hosts())):
        is_fatal = any(all(group.nodes & nodes for nodes in alternatives) for alternatives in needed)
        if is_fatal and group.kind != "switch" and group.label not in reported:
            lost = {rack for rack in racks.values() if _is_lost_with(group, rack, fabric)}
            if any(lost.isdisjoint(pair) for pair in pairs):
                message = f"It could not outlast the failure of {group.label}, and no warning says so."
                yield Reason("copies", message, subjects=(group.label,))


def _is_lost_with(group: RiskGroup, rack: Endpoint, fabric: Fabric) -> bool:
    uplinks = (each for each in rack.switches if frozenset((rack.name, each)) not in fabric.drained_links)
    return rack.name in group.nodes or group.nodes.issuperset(uplinks)


def _budget_faults(fabric: Fabric, chain: Chain) -> Iterator[Reason]:
    if chain.metadata_bytes > (budget_bytes := chain.service.budget_bytes(fabric.metadata_budget_bytes)):
        message = f"It adds {chain.metadata_bytes} bytes, and the budget is {budget_bytes}."
        yield Reason("metadata_budget", message, chain.metadata_bytes, budget_bytes)


def _copies_by_switch(placed: Placed | None) -> dict[str, dict[str, _HeldCopy]]:
    """Indexes a placement's copies by switch, and then by segment's id."""
    found: dict[str, dict[str, _HeldCopy]] = defaultdict(dict)
    for segment, copy in each_copy(placed):
        found[copy.switch][segment.id] = _HeldCopy(copy, segment)
    return found


def _stage_faults(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    """Checks that each switch fits before the flip, without its late copies, and after it, with them."""
    old_by_switch = _copies_by_switch(serving)
    for switch, new in _copies_by_switch((chain, placement)).items():
        old, model = old_by_switch[switch], fabric.switches[switch].model
        if any(old[name].copy.layout != new[name].copy.layout for name in old.keys() & new.keys()):
            yield Reason("stages", f"A serving segment would be moved within {switch}.", subjects=(switch,))
        after_flip = [held for name, held in new.items() if name not in old]
        if not after_flip:
            continue
        before_flip = [held for held in after_flip if not held.copy.late]
        for loaded in (before_flip, after_flip) if len(before_flip) < len(after_flip) else (after_flip,):
            evicted = {name for held in loaded for name in held.copy.evicts} - new.keys()
            staying = [held.use() for name, held in old.items() if name not in evicted]
            # Another deployment that replaces copies in turn is counted twice, which is no fault of this
            # deployment.
            there = _capped(sum_stage_use([occupancy.stages.get(switch, ()), *staying]), model)
            if faults := overuse(model, sum_stage_use([there, *(held.use() for held in loaded)])):
                yield Reason("stages", f"On {switch}, {'; '.join(faults)}.", subjects=(switch,))
                break


def _capped(use: tuple[StageUse, ...], model: SwitchModel) -> tuple[StageUse, ...]:
    """Cuts what each stage is said to hold down to what it can."""
    return tuple(StageUse(*map(min, stage, model.per_stage)) for stage in use)


def transition_faults(chain: Chain, placement: Placement, serving: Placed | None) -> Iterator[Reason]:
    """Checks that each segment in use has its `min_copies` elsewhere, while any one switch is loading."""
    old, new = _copies_by_switch(serving), _copies_by_switch((chain, placement))
    early_switches, late_switches = set(), set()
    evicted_early: set[tuple[str, str]] = set()
    for segment, copy in each_copy((chain, placement)):
        if segment.id in old[copy.switch]:
            continue
        if copy.late:
            late_switches.add(copy.switch)
        else:
            early_switches.add(copy.switch)
            evicted_early.update((copy.switch, name) for name in copy.evicts - new[copy.switch].keys())

    least = chain.service.min_copies
    kept = serving[0].service.min_copies if serving else least
    too_few = "no copy" if least == kept == 1 else "fewer copies than min_copies"
    for segment, copies in zip(serving[0].segments, serving[1].copies, strict=True) if serving else ():
        left = {copy.switch for copy in copies if (copy.switch, segment.id) not in evicted_early}
        left -= set(sorted(left & early_switches)[:1])
        if serving and copies_to_spare(serving[0].service, left) < 0:
            message = f"A serving segment would have {too_few} at some time before the flip."
            yield Reason("copies", message, kept, len(left))
    for index, (segment, copies) in enumerate(zip(chain.segments, placement.copies, strict=True)):
        ready = {copy.switch for copy in copies if not copy.late or segment.id in old[copy.switch]}
        ready -= set(sorted(ready & late_switches)[:1])
        if copies_to_spare(chain.service, ready) < 0:
            message = f"Segment {index} would have {too_few} at some time after the flip."
            yield Reason("copies", message, least, len(ready))


def routing_faults(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    """Checks that the routes carry all demand, within `max_hops`, the route entries and the links."""
    yield from _demand_faults(chain, placement)
    yield from _entry_faults(fabric, placement, occupancy, serving)
    yield from _capacity_faults(fabric, (chain, placement), occupancy, serving)


def _entry_faults(
    fabric: Fabric, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    held = {**serving[1].route_entries, **serving[1].rack_entries} if serving else {}
    for node, count in (*placement.route_entries.items(), *placement.rack_entries.items()):
        free = most_route_entries(fabric, node) - occupancy.route_entries.get(node, 0)
        if count > max(free, held.get(node, 0)):
            message = (
                f"Two generations of routes need {count} entries on {node}, which has {max(0, free)} free."
            )
            yield Reason("route_entries", message, count, free, subjects=(node,), remedy="Use fewer ports.")


def _demand_faults(chain: Chain, placement: Placement) -> Iterator[Reason]:
    by_pair: dict[tuple[int, int], list[Route]] = {(d.from_port, d.to_port): [] for d in chain.service.demand}
    for route in placement.routes:
        if route.share:
            by_pair.setdefault((route.from_port, route.to_port), []).append(route)
    limit = chain.service.max_hops
    for (from_port, to_port), routes in by_pair.items():
        flow = f"port {from_port} to port {to_port}"
        hops = max((len(route.path) for route in routes), default=0)
        lacks_a_way = {route.way for route in routes} != set(chain.forks.ways)
        if lacks_a_way or abs(sum(route.share for route in routes) - 1) > _SHARE_TOLERANCE:
            yield Reason("no_path", f"The routes from {flow} do not carry all its demand.", subjects=(flow,))
        elif limit is not None and hops > limit:
            message = f"A route from {flow} has {hops} hops, and max_hops is {limit}."
            remedy = f"Raise max_hops to {hops}."
            yield Reason("max_hops", message, hops, limit, subjects=(flow,), remedy=remedy)


def _capacity_faults(
    fabric: Fabric, new: Placed, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    """Checks each link. Ports flip in any order, so it is charged each port's larger load, old or new."""
    after, before = _loads(new), _loads(serving)
    for link, by_port in after.items():
        if by_port[None] < -TOLERANCE_MBPS:
            yield Reason(
                "link_capacity", f"Too little is reserved from {link[0]} to {link[1]}.", subjects=link
            )
        needed = sum(max(by_port[port], before[link][port]) for port in by_port.keys() | before[link].keys())
        free = fabric.capacity_mbps[link] - occupancy.load.get(link, 0.0)
        if needed > max(free, sum(before[link].values())) + 2 * TOLERANCE_MBPS:
            message = (
                f"The link from {link[0]} to {link[1]} must take {needed:.1f} Mbit/s,"
                f" and has {free:.1f} free."
            )
            remedy = (
                f"Lower the demand by {math.ceil(100 - 100 * max(0, free) / needed)}%,"
                " or add capacity beside this link."
            )
            yield Reason("link_capacity", message, needed, free, subjects=link, remedy=remedy)


def _loads(placed: Placed | None) -> dict[_Link, defaultdict[int | None, float]]:
    """Each link's load by ingress port. What is reserved beyond that is under None.

    The extra reservation is for register writes, for the way back to the first segment, and for packets that
    all take one shard.
    """
    loads: dict[_Link, defaultdict[int | None, float]] = defaultdict(lambda: defaultdict(float))
    if placed is None:
        return loads
    chain, placement = placed
    mbps: dict[tuple[int, int], float] = defaultdict(float)
    for demand in chain.service.demand:
        mbps[demand.from_port, demand.to_port] += demand.mbps(chain.reserved_bytes)
    for link, reserved in placement.load.items():
        loads[link][None] = reserved
    for route in placement.routes:
        links = list(pairwise(route.path))
        links += links[route.runs[0] : route.runs[-1]] * (chain.passes - 1)
        for link, times in Counter(links if route.share else ()).items():
            carried = times * route.share * mbps[route.from_port, route.to_port]
            loads[link][route.from_port] += carried
            loads[link][None] -= carried
    return loads
