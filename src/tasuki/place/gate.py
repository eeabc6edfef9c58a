"""Rechecks a proposed placement against the present state. It shares no code with the search."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from tasuki.fabric import (
    Fabric,
    Reason,
    StageUse,
    SwitchModel,
    layout_faults,
    overuse,
    stage_use,
    sum_stage_use,
)
from tasuki.place.model import TOLERANCE_MBPS, Chain, Copy, Occupancy, Placed, Placement, Route

_Link = tuple[str, str]
_SHARE_TOLERANCE = 1e-6


def gate(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, *, serving: Placed | None = None
) -> tuple[Reason, ...]:
    """Every reason not to accept the placement beside `occupancy`, as the successor of `serving`."""
    if malformed := tuple(_shape_faults(fabric, chain, placement)):
        return malformed
    return (
        *_budget_faults(fabric, chain),
        *_stage_faults(fabric, chain, placement, occupancy, serving),
        *transition_faults(chain, placement, serving),
        *routing_faults(fabric, chain, placement, occupancy, serving),
    )


def _shape_faults(fabric: Fabric, chain: Chain, placement: Placement) -> Iterator[Reason]:
    if len(placement.copies) != len(chain.segments):
        yield Reason(
            "copies", "The placement is of another chain.", len(chain.segments), len(placement.copies)
        )
        return
    for index, (segment, copies) in enumerate(zip(chain.segments, placement.copies, strict=True)):
        hosts = {copy.switch for copy in copies} & fabric.switches.keys()
        if len(hosts) < max(len(copies), chain.service.copies):
            yield Reason(
                "copies", f"Segment {index} is on too few switches.", chain.service.copies, len(hosts)
            )
        for copy in copies:
            for fault in layout_faults(segment.needs, copy.layout):
                yield Reason("stages", f"On {copy.switch}, {fault}.", subjects=(copy.switch,))
    uplinks = {port.port: fabric.endpoints[port.endpoint].switches for port in chain.service.ports}
    for route in placement.routes:
        if not (
            _meets_the_segments(chain, placement, route)
            and route.path[0] in uplinks.get(route.from_port, ())
            and route.path[-1] in uplinks.get(route.to_port, ())
            and all(link in fabric.capacity_mbps for link in pairwise(route.path))
        ):
            message = (
                f"A route from port {route.from_port} to port {route.to_port} does not lead through the"
                " segments."
            )
            yield Reason("no_path", message, subjects=route.path)


def _meets_the_segments(chain: Chain, placement: Placement, route: Route) -> bool:
    """In order, one in a visit, and where there are registers, on the owner unless it is a backup."""
    path, runs = route.path, route.runs
    if route.share < 0 or len(runs) != len(chain.segments):
        return False
    return all(a < b for a, b in pairwise((-1, *runs, len(path)))) and all(
        path[at] in [copy.switch for copy in (copies[:1] if segment.registers and route.share else copies)]
        for segment, copies, at in zip(chain.segments, placement.copies, runs, strict=True)
    )


def _budget_faults(fabric: Fabric, chain: Chain) -> Iterator[Reason]:
    if chain.metadata_bytes > fabric.metadata_budget_bytes:
        message = f"It adds {chain.metadata_bytes} bytes, and the budget is {fabric.metadata_budget_bytes}."
        yield Reason("metadata_budget", message, chain.metadata_bytes, fabric.metadata_budget_bytes)


def _copies_by_switch(placed: Placed | None) -> dict[str, dict[str, tuple[Copy, tuple[StageUse, ...]]]]:
    found: dict[str, dict[str, tuple[Copy, tuple[StageUse, ...]]]] = defaultdict(dict)
    for segment, copies in zip(placed[0].segments, placed[1].copies, strict=True) if placed else ():
        for copy in copies:
            found[copy.switch][segment.id] = copy, stage_use([(copy.layout, segment.needs)])
    return found


def _stage_faults(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    """Each switch must fit before the flip, without its late copies, and after it, with them."""
    old = _copies_by_switch(serving)
    for switch, copies in _copies_by_switch((chain, placement)).items():
        model = fabric.switches[switch].model
        if any(
            name in old[switch] and old[switch][name][0].layout != copy.layout
            for name, (copy, _) in copies.items()
        ):
            yield Reason("stages", f"A serving segment would be moved within {switch}.", subjects=(switch,))
        new = [part for name, part in copies.items() if name not in old[switch]]
        for loaded in ([part for part in new if not part[0].late], new) if new else ():
            evicted = {name for copy, _ in loaded for name in copy.evicts} - copies.keys()
            staying = [use for name, (_, use) in old[switch].items() if name not in evicted]
            # Another deployment that replaces copies in turn is counted twice, which is no fault of this one.
            there = sum_stage_use([occupancy.stages.get(switch, ()), *staying])
            capped = tuple(_capped(stage, model) for stage in there)
            if faults := overuse(model, sum_stage_use([capped, *(use for _, use in loaded)])):
                yield Reason("stages", f"On {switch}, {'; '.join(faults)}.", subjects=(switch,))
                break


def _capped(use: StageUse, model: SwitchModel) -> StageUse:
    return StageUse(
        min(use.tables, model.tables_per_stage),
        min(use.sram_blocks, model.sram_blocks_per_stage),
        min(use.tcam_blocks, model.tcam_blocks_per_stage),
        min(use.arrays, model.registers_per_stage),
    )


def transition_faults(chain: Chain, placement: Placement, serving: Placed | None) -> Iterator[Reason]:
    """A switch is out while it is loaded, so each segment in use must then have a copy on another."""
    old, new = _copies_by_switch(serving), _copies_by_switch((chain, placement))
    loaded = [
        copy
        for switch, copies in new.items()
        for name, (copy, _) in copies.items()
        if name not in old[switch]
    ]
    early, late = ({copy.switch for copy in loaded if copy.late == is_late} for is_late in (False, True))
    evicted = {
        (c.switch, name) for c in loaded if not c.late for name in c.evicts if name not in new[c.switch]
    }
    for segment, copies in zip(serving[0].segments, serving[1].copies, strict=True) if serving else ():
        left = {copy.switch for copy in copies if (copy.switch, segment.id) not in evicted}
        if len(left) < 2 and left <= early:
            yield Reason("copies", "A serving segment would have no copy at some time before the flip.", 1, 0)
    for index, (segment, copies) in enumerate(zip(chain.segments, placement.copies, strict=True)):
        ready = {copy.switch for copy in copies if not copy.late or segment.id in old[copy.switch]}
        if len(ready) < 2 and ready <= late:
            yield Reason("copies", f"Segment {index} would have no copy at some time after the flip.", 1, 0)


def routing_faults(
    fabric: Fabric, chain: Chain, placement: Placement, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    carrying: dict[tuple[int, int], list[Route]] = {
        (d.from_port, d.to_port): [] for d in chain.service.demand
    }
    for route in (route for route in placement.routes if route.share):
        carrying.setdefault((route.from_port, route.to_port), []).append(route)
    for pair, routes in carrying.items():
        flow, limit = f"port {pair[0]} to port {pair[1]}", chain.service.max_hops
        if abs(sum(route.share for route in routes) - 1) > _SHARE_TOLERANCE:
            yield Reason("no_path", f"The routes from {flow} do not carry all its demand.", subjects=(flow,))
        elif limit is not None and (hops := max(len(route.path) for route in routes)) > limit:
            message = f"A route from {flow} has {hops} hops, and max_hops is {limit}."
            yield Reason(
                "max_hops", message, hops, limit, subjects=(flow,), remedy=f"Raise max_hops to {hops}."
            )
    for switch, count in placement.route_entries.items():
        free = fabric.switches[switch].model.route_entries - occupancy.route_entries.get(switch, 0)
        if count > max(free, serving[1].route_entries.get(switch, 0) if serving else 0):
            message = f"Two generations of routes need {count} entries on {switch}, which has {free} free."
            yield Reason("route_entries", message, count, free, subjects=(switch,), remedy="Use fewer ports.")
    yield from _capacity_faults(fabric, (chain, placement), occupancy, serving)


def _capacity_faults(
    fabric: Fabric, new: Placed, occupancy: Occupancy, serving: Placed | None
) -> Iterator[Reason]:
    """Ports flip in any order, so a link is charged each port's larger load, old or new."""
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
    """Each link's load by ingress port. What is reserved beyond that, for register writes, is under None."""
    loads: dict[_Link, defaultdict[int | None, float]] = defaultdict(lambda: defaultdict(float))
    if placed is None:
        return loads
    chain, placement = placed
    mbps: dict[tuple[int, int], float] = defaultdict(float)
    for demand in chain.service.demand:
        mbps[demand.from_port, demand.to_port] += (
            demand.pps * (demand.packet_bytes + chain.metadata_bytes) * 8e-6
        )
    for link, reserved in placement.load.items():
        loads[link][None] = reserved
    for route in placement.routes:
        for link, times in Counter(pairwise(route.path) if route.share else ()).items():
            carried = times * route.share * mbps[route.from_port, route.to_port]
            loads[link][route.from_port] += carried
            loads[link][None] -= carried
    return loads
