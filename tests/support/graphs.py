"""Hand-written generations on one small fabric.

      a ─── b            Endpoint `west` is on a and c, and `east` on b and d.
west  │  X  │  east      The four switches are all joined to each other.
      c ─── d
"""

from collections import defaultdict
from itertools import combinations

from tasuki.fabric import Demand, Endpoint, Fabric, Link, Port, Switch
from tasuki.forwarding import (
    TO_STANDBY,
    Arbiter,
    Binding,
    Deliver,
    Export,
    Forward,
    Import,
    Ingress,
    NextHop,
    NodeRoutes,
    Purpose,
    Register,
    RouteEntry,
    Run,
)
from tasuki.forwarding.entries import ordered_groups
from tasuki.forwarding.terms import ReplicaSet
from tasuki.workload import RMT

VNI = 7001
COUNT = Register("tenant/count", "count", 32, 64)
TENANT_MTU_BYTES = 1400


def square(*, mbps=1000.0):
    switches = {name: Switch(name, RMT, "all") for name in "abcd"}
    links = tuple(Link(a, b, mbps) for a, b in combinations(switches, 2))
    endpoints = {"west": Endpoint("west", ("a", "c")), "east": Endpoint("east", ("b", "d"))}
    return Fabric("square", 48, 1514, switches, links, endpoints)


class Graph:
    """Built from the egress backwards: `add` gives the hop by which earlier entries reach the new one."""

    def __init__(self, generation, *, registers=(), deliver_to=None, demand_pps=1e6, growth_bytes=0):
        self.generation = generation
        self._binding = Binding("segment", f"bank{generation}", registers)
        self._ports = (Port(1, "west", VNI, deliver_to), Port(2, "east", VNI + 1, deliver_to))
        self._demand = (Demand(1, 2, demand_pps, TENANT_MTU_BYTES),)
        self._growth_bytes = growth_bytes
        self.earlier_holders = ()
        self._entries = defaultdict(list)
        self._sources = defaultdict(list)

    def add(self, node, action, groups=None, *, watched=False, turn=(), is_passed=False):
        for hop in dict.fromkeys(hop for group in (groups or {}).values() for hop in group):
            self._sources[hop].append(node)
        self._entries[node].append((action, groups or {}, watched, turn, is_passed))
        return NextHop(node, len(self._entries[node]) - 1)

    def stream(self, path, purpose, *, arbiter=None):
        registers = self._binding.registers
        hop = self.add(path[-1], Import(registers, purpose), watched=True)
        for node in reversed(path[1:-1]):
            action = Arbiter(registers) if node == arbiter else Forward()
            hop = self.add(node, action, {0: (hop,)}, watched=True)
        self.add(path[0], Export(registers, purpose), {0: (hop,)}, watched=True)

    def routes(self):
        entries = {name: self._entries_of(name) for name in self._entries}
        ordered = ordered_groups(entries, [0] if self._binding.registers else [])
        return {node: self._routes_of(node, entries, ordered) for node in self._entries}

    def _entries_of(self, node):
        return tuple(
            RouteEntry(action, groups, tuple(self._sources[NextHop(node, i)]), *flags)
            for i, (action, groups, *flags) in enumerate(self._entries[node])
        )

    def _routes_of(self, node, entries, ordered):
        first_tags = dict.fromkeys(self._entries, 100 * self.generation)
        ports = tuple(port for port in self._ports if port.endpoint == node)
        hosts = self._segment_hosts()
        bindings = dict.fromkeys({0, *self._last_segments}, self._binding)
        return NodeRoutes(
            "tenant",
            self.generation,
            entries[node],
            first_tags,
            bindings,
            ports,
            TENANT_MTU_BYTES,
            earlier_holders={each.id: self.earlier_holders for each in self._binding.registers},
            demand=self._demand if node == "west" else (),
            ingresses=("east", "west"),
            last_segments=frozenset(self._last_segments),
            ordered_groups=ordered[node],
            growth_bytes=self._growth_bytes,
            segment_hosts=hosts if self._growth_bytes and any(node in each for each in hosts) else (),
        )

    @property
    def _last_segments(self):
        actions = (action for entries in self._entries.values() for action, *_ in entries)
        return sorted(action.segment for action in actions if isinstance(action, Run))[-1:]

    def _segment_hosts(self):
        hosts = defaultdict(dict)
        for node, entries in self._entries.items():
            for action, *_ in entries:
                if isinstance(action, Run):
                    hosts[action.segment][node] = None
        return tuple(tuple(hosts[segment]) for segment in sorted(hosts))


def stateless(generation, *, shares=(1.0,), **options):
    """Runs on a or else c, and leaves by b or else d. A second share prefers c."""
    graph = Graph(generation, **options)
    deliver = graph.add("east", Deliver(2))
    out = tuple(graph.add(node, Forward(), {0: (deliver,)}) for node in "bd")
    runs = tuple(graph.add(node, Run(0, 1), {2: out}) for node in "ac")
    graph.add("west", Ingress(1, shares), dict(enumerate([runs, runs[::-1]][: len(shares)])))
    return graph.routes()


def stateful(generation, owner, *, after=None, between="", **options):
    """The owner is b or d, and the other is its standby. Their arbiter is c.

    It follows the replica sets `after`, by default those of b and d in every earlier generation.
    """
    graph, standby = Graph(generation, registers=(COUNT,), **options), "d" if owner == "b" else "b"
    deliver = graph.add("east", Deliver(2))
    spare = graph.add(standby, Run(0, 1, standby=True), {2: (deliver,)})
    run = graph.add(owner, Run(0, 1), {2: (deliver,), TO_STANDBY: (spare,)})
    detour = graph.add("c", Forward(), {0: (run, spare)})
    first = graph.add("a", Forward(), {0: (run, detour, spare)})
    graph.add("west", Ingress(1, (1.0,)), {0: (first, detour)})
    graph.stream([owner, *between, standby], Purpose.WRITES)
    graph.stream([owner, "c", standby], Purpose.WITNESS, arbiter="c")
    earlier = (ReplicaSet(("b", "d"), number) for number in range(1, generation))
    graph.earlier_holders = tuple(earlier if after is None else after)
    return graph.routes()


def alone(generation, owner, *, after=(), hand_overs=(), **options):
    """The owner is b or d, and has no standby. `hand_overs` are the paths from earlier holders to it."""
    graph = Graph(generation, registers=(COUNT,), **options)
    run = graph.add(owner, Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    for path in hand_overs:
        graph.stream(path, Purpose.HAND_OVER)
    graph.earlier_holders = tuple(after)
    return graph.routes()
