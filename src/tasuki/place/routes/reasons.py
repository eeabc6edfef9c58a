"""Says what is wrong with a routing: pairs with no way, and links with too much."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial

from tasuki.fabric import Port, Reason
from tasuki.place.model import SINGLE_FAILURE, TOLERANCE_MBPS, Chain, Load, Occupancy
from tasuki.place.network import FAR, NetworkView
from tasuki.place.routes.failures import Failures
from tasuki.place.routes.registers import SegmentHosts
from tasuki.place.routes.traffic import EcmpPath


def stranded_pairs(
    view: NetworkView,
    chain: Chain,
    hosts: Sequence[SegmentHosts],
    ecmp_paths: Mapping[int, Sequence[EcmpPath]],
    lost_shards: Collection[int],
) -> Iterator[Reason]:
    """Yields a reason for each pair of ports between which some packets have no path.

    If those are only the packets for `lost_shards`, the reason's subjects name them after the pair.
    """
    shards = tuple(f"segment {index}" for index in sorted(lost_shards))
    only_shards = f"no copy of {' or '.join(shards)} is in reach. Packets for the other shards go on"
    ports, why = chain.service.ports, cache(partial(_why_stranded, view, hosts))

    @cache
    def out_of_reach(last_hosts: frozenset[str]) -> list[Port]:
        return [port for port in ports if any(view.hops(host, port.endpoint) >= FAR for host in last_hosts)]

    for source in ports:
        last_hosts = frozenset(ecmp_path.legs[-1][-1] for ecmp_path in ecmp_paths[source.port])
        cut_off = out_of_reach(last_hosts) if last_hosts else ports
        for target in cut_off:
            yield _no_path(chain, source, target, why(source.endpoint, target.endpoint))
        for target in (port for port in ports if port not in cut_off) if shards else ():
            reason = _no_path(chain, source, target, only_shards)
            yield replace(reason, subjects=(*reason.subjects, *shards))


def pairs_without_an_endpoint(chain: Chain, down: frozenset[str]) -> Iterator[Reason]:
    """Yields a reason for each pair of ports of which either is at one of these endpoints."""
    for source, target in _pairs_at(chain.service.ports, down):
        rack = min(down.intersection((source.endpoint, target.endpoint)))
        yield _no_path(chain, source, target, f"endpoint {rack} is down")


def subjects_without_an_endpoint(chain: Chain, down: frozenset[str]) -> set[tuple[str, ...]]:
    """Returns the subjects of `pairs_without_an_endpoint`, in a fraction of its time."""
    pairs = _pairs_at(chain.service.ports, down)
    return {(subject_of_pair(chain, source.port, target.port),) for source, target in pairs}


def _pairs_at(ports: Sequence[Port], racks: frozenset[str]) -> Iterator[tuple[Port, Port]]:
    there = [port for port in ports if port.endpoint in racks]
    return ((source, target) for source in ports for target in (ports if source.endpoint in racks else there))


def _no_path(chain: Chain, source: Port, target: Port, why: str) -> Reason:
    flow = f"port {source.port} to port {target.port}"
    message = f"{chain.name} has no path from {flow}: {why}."
    return Reason("no_path", message, subjects=(subject_of_pair(chain, source.port, target.port),))


def subject_of_pair(chain: Chain, from_port: int, to_port: int) -> str:
    """Names a pair of ports as the reason for its being stranded does."""
    return f"{chain.name}: port {from_port} to port {to_port}"


def _why_stranded(view: NetworkView, hosts: Sequence[SegmentHosts], source: str, target: str) -> str:
    """Names the first thing that is missing between two endpoints."""
    for endpoint in (source, target):
        if endpoint in view.absent:
            return f"endpoint {endpoint} is down"
        if not view.beside(endpoint):
            return f"every switch of endpoint {endpoint} is out of service"
    if view.hops(source, target) >= FAR:
        return f"no switches in service join {source} to {target}"
    for index, copies in enumerate(hosts):
        if not copies.active:
            return f"no copy of segment {index} is in service"
        if all(view.hops(source, host) >= FAR for host in copies.active):
            return f"no copy of segment {index} can be reached from {source}"
    return f"no path from {source} to {target} meets every segment in order"


def overloads(capacity_mbps: Load, occupancy: Occupancy, load: Load) -> Iterator[Reason]:
    """Yields a reason for each link on which this load is more than the others leave."""
    for link, mbps in load.items():
        free = capacity_mbps[link] - occupancy.load.get(link, 0.0)
        if mbps > free + TOLERANCE_MBPS:
            yield Reason(
                "link_capacity",
                f"The link from {link[0]} to {link[1]} must take {mbps:.1f} Mbit/s,"
                f" and has {max(0, free):.1f} free.",
                needed=mbps,
                available=max(0.0, free),
                subjects=link,
                remedy="Lower the demand, or add capacity beside this link.",
            )


def weak_backups(
    capacity_mbps: Load, occupancy: Occupancy, load: Load, failures: Failures
) -> Iterator[Reason]:
    """Warns of the link that a failure would overload most, if all deployments failed over at once."""
    short = []
    for link in dict.fromkeys([*failures.spare_load, *load]):
        free = capacity_mbps[link] - occupancy.load.get(link, 0.0) - load.get(link, 0.0)
        needed = failures.spare_load.get(link, 0.0) + occupancy.spare_load.get(link, 0.0)
        if needed > free + TOLERANCE_MBPS and free > -TOLERANCE_MBPS:
            short.append((needed - free, needed, free, link))
    if short:
        _, needed, free, link = max(short)
        yield Reason(
            "backup_capacity",
            f"A failure could overload {len(short)} link(s). At worst,"
            f" if {failures.causes.get(link, 'a switch')}"
            f" fails, {needed:.1f} Mbit/s more go from {link[0]} to {link[1]}, where {free:.1f} are free.",
            needed=needed,
            available=free,
            subjects=link,
            remedy="Add capacity beside this link, or more copies.",
        )


def single_points(view: NetworkView, chain: Chain, failures: Failures) -> Iterator[Reason]:
    """Warns of switches that have no backup. No placement could do without an endpoint's only switch."""
    uplinks = [view.beside(port.endpoint) for port in chain.service.ports]
    only_uplinks = [switches for switches in uplinks if len(switches) == 1]
    switches = sorted(failures.indispensable.difference(*only_uplinks))
    if switches and chain.service.copies > 1:
        message = f"Some of the traffic of {chain.name} has no backup that avoids {', '.join(switches)}."
        yield Reason("no_backup", message, subjects=tuple(switches))


def single_failures(chain: Chain, failures: Failures) -> Iterator[Reason]:
    """Names each machine, domain, switch and rack that some flow cannot do without, despite spare copies."""
    if failures.fatal and chain.service.copies > 1:
        labels = tuple(sorted(group.label for group in failures.fatal))
        message = f"Flows of {chain.name} would stop if any one of these failed: {', '.join(labels)}."
        remedy = "Give its copies room and a path elsewhere. A register needs a switch in a third place too."
        yield Reason(SINGLE_FAILURE, message, subjects=labels, remedy=remedy)
