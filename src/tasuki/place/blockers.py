"""Why a chain cannot be placed, in terms that a tenant can act on."""

from collections.abc import Iterator, Sequence
from itertools import islice

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import maximum_flow

from tasuki.fabric import Reason, Service
from tasuki.place.hosts import HostRoom, Shortage, Site, totals
from tasuki.place.model import Chain, ChainSegment, Load, Occupancy, Outage
from tasuki.place.network import FAR, Network

_RESOURCES = (
    ("table_slots", "table slots"),
    ("sram", "SRAM blocks"),
    ("tcam", "TCAM blocks"),
    ("registers", "array slots"),
)
_FLOW_UNITS = 1_000_000


def of_any_program(network: Network, service: Service) -> tuple[Reason, ...]:
    """Lists what the fabric rules out for these ports, copies and `max_hops`, whatever the program is."""
    return tuple(of_any_split(Site(network, Chain("", service, service.tag_bytes, ()), Occupancy())))


def of_any_split(site: Site) -> Iterator[Reason]:
    """Yields what the fabric rules out, however the program is split."""
    yield from _of_too_few_switches(site)
    yield from _of_ports_apart(site)
    yield from _of_shortest_paths(site)
    yield from _of_demand(site)


def _of_too_few_switches(site: Site) -> Iterator[Reason]:
    copies, available = site.chain.service.copies, int(site.programmable.sum())
    if available < copies:
        message = f"{copies} copies need as many switches that hold tables, and the fabric has {available}."
        remedy = f"Set copies to {available}." if available else "Add a switch that has stages."
        proven = not site.network.fabric.has_interim_models
        yield Reason("copies", message, copies, available, proven=proven, remedy=remedy)


def _of_ports_apart(site: Site) -> Iterator[Reason]:
    view = site.network.without(Outage())
    endpoints = [port.endpoint for port in site.chain.service.ports]
    first = endpoints[0]
    for name in dict.fromkeys(endpoints):
        if view.hops(first, name) >= FAR:
            message = (
                f"No path leads from endpoint {first} to endpoint {name},"
                " and every port must reach every port."
            )
            remedy = "Move one of the ports."
            # A drained link will be back, so it proves nothing.
            proven = site.network.whole().hops(first, name) >= FAR
            yield Reason("no_path", message, proven=proven, subjects=(first, name), remedy=remedy)


def _of_shortest_paths(site: Site) -> Iterator[Reason]:
    """Finds the demands whose shortest path is longer than `max_hops` already."""
    service, view = site.chain.service, site.network.without(Outage())
    endpoints = {port.port: port.endpoint for port in service.ports}
    too_far, proven = {}, False
    for demand in service.demand:
        ends = endpoints[demand.from_port], endpoints[demand.to_port]
        links = view.hops(*ends)
        if links < FAR and links - 1 > (service.max_hops or FAR):
            too_far[f"port {demand.from_port} to port {demand.to_port}"] = links - 1
            proven |= site.network.whole().hops(*ends) - 1 > (service.max_hops or FAR)
    if too_far:
        flows, most = tuple(too_far), max(too_far.values())
        message = (
            f"The shortest path of {', '.join(flows)} has up to {most} hops,"
            f" and max_hops is {service.max_hops}."
        )
        remedy = f"Raise max_hops to {max(most, _segments_on_a_route(site.chain))} or more."
        yield Reason("max_hops", message, most, service.max_hops, proven, subjects=flows, remedy=remedy)


def _segments_on_a_route(chain: Chain) -> int:
    return len(chain.segments) - len(chain.forks.further_shards)


def _of_demand(site: Site) -> Iterator[Reason]:
    """Finds each demand above the maximum flow between its endpoints, with no byte added but the tag."""
    chain = site.chain
    network = site.network
    uplinks = {port.port: network.fabric.endpoints[port.endpoint].switches for port in chain.service.ports}
    for demand in chain.service.demand:
        mbps = demand.mbps(chain.service.tag_bytes)
        sources, sinks = uplinks[demand.from_port], uplinks[demand.to_port]
        # A demand that a typical link could carry is left to the search, which is cheaper than this.
        if mbps > network.typical_mbps and set(sources).isdisjoint(sinks):
            available = _maximum_flow_mbps(network, site.occupancy.load, sources, sinks, at_most_mbps=mbps)
            if 0 < available < mbps:
                # Others might move, so only what empty links cannot carry is proven.
                proven = _maximum_flow_mbps(network, {}, sources, sinks, at_most_mbps=mbps) < mbps
                flow = f"port {demand.from_port} to port {demand.to_port}"
                message = (
                    f"The demand from {flow} is {mbps:.1f} Mbit/s,"
                    f" and all paths together have {available:.1f} free."
                )
                remedy = f"Lower it to at most {int(demand.pps * available / mbps)} packets a second."
                yield Reason(
                    "link_capacity", message, mbps, available, proven, subjects=(flow,), remedy=remedy
                )


def _maximum_flow_mbps(
    network: Network, load: Load, sources: Sequence[str], sinks: Sequence[str], *, at_most_mbps: float
) -> float:
    """Finds the most that the free links can carry. Capacities are rounded up, so it is never too low."""
    source, sink = len(network.switches), len(network.switches) + 1
    number = network.index | dict.fromkeys(sinks, sink)
    edges = [(source, number[switch], at_most_mbps) for switch in sources]
    for (start, end), capacity_mbps in network.fabric.capacity_mbps.items():
        free_mbps = max(0.0, capacity_mbps - load.get((start, end), 0.0))
        if number[start] != sink:
            edges.append((number[start], number[end], min(at_most_mbps, free_mbps)))
    starts, ends, free = np.array(edges).T
    units = np.ceil(free / at_most_mbps * _FLOW_UNITS).astype(np.int32)
    graph = csr_array((units, (starts.astype(np.int32), ends.astype(np.int32))), (sink + 1, sink + 1))
    return float(maximum_flow(graph, source, sink).flow_value) / _FLOW_UNITS * at_most_mbps


def of_segments(site: Site) -> Iterator[Reason]:
    """Yields what rules out this split, even for each segment by itself."""
    chain = site.chain
    budget = chain.service.budget_bytes(site.network.fabric.metadata_budget_bytes)
    if chain.metadata_bytes > budget:
        message = f"This split adds {chain.metadata_bytes} bytes to a packet, and the budget is {budget}."
        yield Reason(
            "metadata_budget",
            message,
            chain.metadata_bytes,
            budget,
            remedy="Carry fewer values between tables.",
        )
    room, copies = HostRoom(site), chain.service.copies
    if site.programmable.sum() < copies or site.occupancy.pinned or site.without_spares:
        return
    for index, segment in enumerate(chain.segments):
        roomy = (room.fullness(segment, evicting=True) <= 1) | room.serving_hosts(segment)
        if roomy.sum() < copies:
            yield _of_room(site, index, int(roomy.sum()))


def of_shortage(site: Site, shortage: Shortage) -> Reason:
    """Explains why a search ran out of switches, by a resource of which there is too little in all."""
    chain = site.chain
    needed = sum(totals(segment.needs) for segment in chain.segments) * chain.service.copies
    free = np.maximum(0, site.free[site.open]).sum(axis=0)
    for resource, ((code, unit), need, have) in enumerate(
        zip(_RESOURCES, np.asarray(needed), free, strict=True)
    ):
        if need > have and not site.serving_hosts:
            message = (
                f"{chain.service.copies} copies of the program need {need:.0f} {unit},"
                f" and {have:.0f} are free {_where(site) or 'in all'}.{_elsewhere(site, resource)}"
            )
            return Reason(
                code, message, float(need), float(have), remedy=_fewer_copies(chain, shortage.found)
            )
    return _of_room(site, shortage.segment, shortage.found)


def _of_room(site: Site, index: int, found: int) -> Reason:
    """Explains why too few switches were `found` for one segment, by a resource if one is to blame."""
    chain = site.chain
    segment, copies = chain.segments[index], chain.service.copies
    tables, needed, free = _largest_tables(segment), totals(segment.needs), site.free[site.open]
    for resource, (code, unit) in enumerate(_RESOURCES if len(free) >= copies else ()):
        available = max(0.0, float(np.sort(free[:, resource])[-copies]))
        if needed[resource] > available:
            message = (
                f"Segment {index} needs {needed[resource]:.0f} {unit} on each of {copies} switch(es),"
                f" and the roomiest have only {available:.0f} free.{_elsewhere(site, resource)}"
            )
            return Reason(
                code,
                message,
                float(needed[resource]),
                available,
                subjects=tables,
                remedy=_fewer_copies(chain, found),
            )
    message = (
        f"Segment {index} needs {copies} switch(es) with room in the right stages,"
        f" and {found} could be found{_where(site) and ' ' + _where(site, 'among')}."
    )
    if site.serving_hosts:
        message += " The version that is serving must keep a copy of each segment until the new one is ready."
    return Reason(
        "copies" if found else "stages",
        message,
        copies,
        found,
        subjects=tables,
        remedy=_fewer_copies(chain, found),
    )


def _where(site: Site, preposition: str = "on") -> str:
    """Says which switches were counted, unless that is all of them."""
    is_all = (site.open == site.programmable).all()
    return "" if is_all else f"{preposition} the {site.open.sum()} switch(es) that can be reprogrammed now"


def _elsewhere(site: Site, resource: int) -> str:
    """Accounts for the room on the switches that were not counted, which `tasuki capacity` shows as left."""
    closed = site.programmable & ~site.open
    if not (free := np.maximum(0, site.free[closed, resource]).sum()):
        return ""
    return (
        f" {free:.0f} more are free on {closed.sum()} switch(es) that are down, drained,"
        " or needed by traffic at all times."
    )


def _largest_tables(segment: ChainSegment) -> tuple[str, ...]:
    ranked = sorted(segment.needs.tables, key=lambda table: (-table.tcam_blocks, -table.sram_blocks))
    return tuple(table.name for table in islice(ranked, 5))


def _fewer_copies(chain: Chain, found: int) -> str:
    other = "shrink the largest tables, or free or add switches."
    return f"Set copies to {found}, {other}" if 0 < found < chain.service.copies else other.capitalize()


def of_hops(chain: Chain, hops: int) -> Reason:
    """Says that the best route found has too many `hops`."""
    limit = chain.service.max_hops
    message = (
        f"The best route found through {_segments_on_a_route(chain)} segment(s) has {hops} hops,"
        f" and max_hops is {limit}."
    )
    return Reason("max_hops", message, hops, limit, remedy=f"Raise max_hops to {hops}.")


def merged(attempts: Sequence[Sequence[Reason]]) -> tuple[Reason, ...]:
    """Keeps, for each kind of blocker, the reasons of the attempt that came nearest."""
    nearest: dict[str, list[Reason]] = {}
    for attempt in attempts:
        for code in dict.fromkeys(reason.code for reason in attempt):
            reasons = [reason for reason in attempt if reason.code == code]
            if code not in nearest or _excess(reasons) < _excess(nearest[code]):
                nearest[code] = reasons
    return tuple(reason for reasons in nearest.values() for reason in reasons)


def _excess(reasons: Sequence[Reason]) -> float:
    return sum((reason.needed or 0) - (reason.available or 0) for reason in reasons)
