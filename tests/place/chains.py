"""Small chains and fabrics, and a walk through a routing's entries as the nodes would make it."""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from itertools import pairwise

from tasuki.fabric import Demand, Endpoint, Fabric, Link, Needs, Port, Service, Switch, TableNeed
from tasuki.forwarding import Deliver, Ingress, NextHop, Register, Run
from tasuki.place import Chain, ChainSegment, Network, Occupancy, Outage, Placement, gate, place, route
from tasuki.workload import RMT

WHOLE = RMT.stages * RMT.sram_blocks_per_stage
FORWARD_ONLY = replace(RMT, name="forward", stages=0)


def segment(name, blocks=600, stateful=False):
    registers = (Register(f"{name}/count", "count", 32, 1024),) if stateful else ()
    return ChainSegment(name, Needs((TableNeed(f"{name}-table", blocks, 0),)), registers)


def chain_of(segments, endpoints, *, name="app", mbps=1.0, pairs=None, **service):
    """Each port sends `mbps`, added bytes included, to the next, or as `pairs` says."""
    ports = tuple(Port(number, endpoint, number) for number, endpoint in enumerate(endpoints, 1))
    pairs = [(p.port, p.port % len(ports) + 1) for p in ports] if pairs is None else pairs
    demand = tuple(Demand(a, b, mbps * 1000, 115) for a, b in pairs)
    return Chain(name, Service(ports, demand, **service), 10, tuple(segments))


def graph_fabric(links, endpoints, *, mbps=100.0, models=None):
    """`links` is like "a-b b-c:10", where the number is a capacity, and `endpoints` like {"e": "a b"}."""
    parsed = [
        (*ends.split("-"), float(rate or mbps)) for ends, _, rate in (k.partition(":") for k in links.split())
    ]
    names = [end for link in parsed for end in link[:2]] + " ".join(endpoints.values()).split()
    switches = {name: Switch(name, (models or {}).get(name, RMT), name) for name in names}
    attached = {name: Endpoint(name, tuple(uplinks.split())) for name, uplinks in endpoints.items()}
    return Fabric("test", 48, 1514, switches, tuple(Link(*link) for link in parsed), attached)


def wan(seed, size=14):
    """A random tree with some extra links, so it has rings, bridges and cut switches."""
    rng = random.Random(seed)
    links = {(rng.randrange(max(0, i - 3), i), i) for i in range(1, size)}
    links |= {tuple(sorted(rng.sample(range(size), 2))) for _ in range(rng.randrange(size))}
    endpoints = {
        f"e{i}": " ".join(f"s{s}" for s in rng.sample(range(size), rng.choice((1, 2, 2)))) for i in range(4)
    }
    models = {f"s{i}": FORWARD_ONLY for i in rng.sample(range(size), size // 5)}
    return graph_fabric(" ".join(f"s{a}-s{b}" for a, b in sorted(links)), endpoints, models=models)


def without(fabric, switches, links):
    def left(a, b):
        return switches.isdisjoint((a, b)) and frozenset((a, b)) not in links

    return replace(
        fabric,
        switches={name: switch for name, switch in fabric.switches.items() if name not in switches},
        links=tuple(link for link in fabric.links if left(link.a, link.b)),
        endpoints={
            n: Endpoint(n, tuple(s for s in e.switches if left(n, s))) for n, e in fabric.endpoints.items()
        },
    )


def placed(fabric, chain, occupancy=None, **options):
    occupancy = occupancy or Occupancy()
    placement = place(Network(fabric), chain, occupancy, **options)
    assert isinstance(placement, Placement), placement
    assert gate(fabric, chain, placement, occupancy, serving=options.get("serving")) == ()
    return placement


def hosts_of(placement):
    return tuple(tuple(copy.switch for copy in copies) for copies in placement.copies)


def routed(fabric, chain, placement, *, hosts=None, occupancy=None, outage=None, holders=None):
    hosts, occupancy = hosts or hosts_of(placement), occupancy or Occupancy()
    routing = route(
        Network(fabric),
        chain,
        hosts,
        placement.routes,
        occupancy,
        outage=outage or Outage(),
        holders=holders or {},
    )
    check_graph(fabric, routing)
    return routing


def check_graph(fabric, routing):
    """Every hop is a neighbour, `sources` are exact, and closing reaches every entry."""
    senders = defaultdict(list)
    onward = {}
    for node, entries in routing.entries.items():
        for number, entry in enumerate(entries):
            onward[NextHop(node, number)] = {hop for group in entry.groups.values() for hop in group}
            for hop in onward[NextHop(node, number)]:
                assert hop.node in fabric.neighbours[node]
                assert node in fabric.switches or isinstance(entry.action, Ingress) or entry.watched
                senders[hop].append(node)
    for hop in onward:
        assert sorted(routing.entries[hop.node][hop.entry].sources) == sorted(senders[hop])
    waiting = Counter({hop: len(senders[hop]) for hop in onward})
    closed = [hop for hop in onward if not waiting[hop]]
    for hop in closed:
        waiting.subtract(onward[hop])
        closed += [later for later in onward[hop] if not waiting[later]]
    assert len(closed) == len(onward)


@dataclass
class Trip:
    share: float
    nodes: list
    runs: list
    arrived: bool = False


def trips(routing, chain, from_port, to_port, dead=()):
    """One for each way of the port's ingress. `dead` is one switch, or the two ends of one link."""
    endpoint = next(port.endpoint for port in chain.service.ports if port.port == from_port)
    ingress = next(
        e for e in routing.entries[endpoint] if isinstance(e.action, Ingress) and e.action.port == from_port
    )
    for number, share in enumerate(ingress.action.shares):
        trip, group = Trip(share, [endpoint], []), ingress.groups[number]
        while hop := next((h for h in group if set(dead) not in ({h.node}, {trip.nodes[-1], h.node})), None):
            entry = routing.entries[hop.node][hop.entry]
            trip.nodes.append(hop.node)
            if isinstance(entry.action, Run):
                assert entry.action.segment == len(trip.runs)
                assert entry.action.in_port == (0 if trip.runs else from_port)
                trip.runs.append((hop.node, entry.action.standby))
            if isinstance(entry.action, Deliver):
                assert (entry.action.port, len(trip.runs)) == (to_port, len(chain.segments))
                trip.arrived = True
                break
            last = isinstance(entry.action, Run) and len(trip.runs) == len(chain.segments)
            group = entry.groups[to_port if last else 0]
        yield trip


def link_loads(routing, chain, dead=()):
    loads = Counter()
    for demand in chain.service.demand:
        for trip in trips(routing, chain, demand.from_port, demand.to_port, dead):
            for link in pairwise(trip.nodes[1:-1]):
                loads[link] += trip.share * demand.pps * (demand.packet_bytes + chain.metadata_bytes) * 8e-6
    return loads
