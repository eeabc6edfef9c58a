"""One node's share of one generation, and which of its edges are still open."""

from collections import Counter, deque
from collections.abc import Iterator

from tasuki.forwarding.entries import Entry, Export, Hop, Import, Ingress, Register, Resume, Run
from tasuki.forwarding.machine.outbox import Batch
from tasuki.forwarding.node import NodeRoutes, Phase, Progress
from tasuki.forwarding.packets import Runner


class Vertex:
    """An entry and its state. While `holding`, its packets wait in `held`."""

    __slots__ = (
        "closed",
        "entry",
        "generation",
        "held",
        "holding",
        "index",
        "runner",
        "sources",
        "tag",
        "whole",
    )

    def __init__(self, generation: "Generation", entry: Entry, index: int, tag: int) -> None:
        self.generation = generation
        self.entry = entry
        self.index = index
        self.tag = tag
        self.sources = list(entry.sources)
        self.runner: Runner | None = None
        self.holding = False
        self.held: deque[Batch] = deque()
        self.whole = False
        self.closed = False

    @property
    def is_open(self) -> bool:
        return self.generation.awake and not self.closed

    @property
    def has_input(self) -> bool:
        """Whether packets can still arrive."""
        if isinstance(self.entry.action, Ingress):
            return not self.generation.superseded
        return bool(self.sources)

    @property
    def admits(self) -> bool:
        """Whether its packets start from an endpoint."""
        return isinstance(self.entry.action, Ingress | Resume) and bool(self.generation.routes.ports)

    @property
    def registers(self) -> tuple[Register, ...]:
        match self.entry.action:
            case Run(segment=segment):
                return self.generation.routes.bindings[segment].registers
            case Export(registers=registers, witness_of=witness_of):
                return registers + witness_of
            case Import(registers=registers):
                return registers
        return ()

    def waits(self, group: int) -> bool:
        """Whether a group with no hops buffers its packets."""
        return (self.index, group) in self.generation.routes.waits

    def next_hop(self, group: int) -> Hop | None:
        return next(
            (hop for hop in self.entry.groups.get(group, ()) if hop.node not in self.generation.dead), None
        )

    def live_hops(self) -> list[Hop]:
        """Each distinct hop of every group, once."""
        hops = dict.fromkeys(hop for group in self.entry.groups.values() for hop in group)
        return [hop for hop in hops if hop.node not in self.generation.dead]


class Generation:
    """A neighbour in `dead` stays there, whatever sessions come later."""

    def __init__(self, routes: NodeRoutes, first_tag: int) -> None:
        self.routes = routes
        self.number = routes.generation
        self.vertices = [Vertex(self, entry, i, first_tag + i) for i, entry in enumerate(routes.entries)]
        self.open_vertices = len(self.vertices)
        self.dead: set[str] = set()
        self.inbound = Counter(source for entry in routes.entries for source in entry.sources)
        self.outbound = Counter(hop.node for vertex in self.vertices for hop in vertex.live_hops())
        self.neighbours = sorted({*self.inbound, *self.outbound})
        self.unbound = set(self.neighbours)
        self.unconfirmed = set(self.outbound)
        self.cut: set[str] = set()
        self.awake = self.superseded = False
        self.balance = 0
        self.admitted: Counter[str] = Counter()
        self.net_sent: Counter[str] = Counter()
        self.took_over: set[str] = set()
        self.incomplete: set[str] = set()
        self.buffered: set[tuple[int, int]] = set()

    @property
    def phase(self) -> Phase:
        if not self.awake:
            return Phase.INSTALLED if self.unbound else Phase.READY
        if self.vertices and not (self.open_vertices or self.unconfirmed or self.buffered):
            return Phase.CLOSED
        if self.superseded:
            return Phase.SUPERSEDED if self.vertices else Phase.CLOSED
        return Phase.AWAKE

    def progress(self) -> Progress:
        return Progress(
            self.phase,
            frozenset(self.cut),
            self.balance,
            frozenset(self.took_over),
            frozenset(self.incomplete),
            dict(self.admitted),
            frozenset(self.buffered),
            {neighbour: self.net_sent[neighbour] for neighbour in self.dead},
        )

    def live_neighbours(self) -> list[str]:
        return [neighbour for neighbour in self.neighbours if neighbour not in self.dead]

    def has_open_edge(self, neighbour: str) -> bool:
        return self.inbound[neighbour] > 0 or self.outbound[neighbour] > 0

    def lose(self, neighbour: str) -> None:
        """Closes every edge to and from a neighbour."""
        if self.has_open_edge(neighbour):
            self.cut.add(neighbour)
        self.dead.add(neighbour)
        self.unconfirmed.discard(neighbour)
        self.inbound[neighbour] = self.outbound[neighbour] = 0
        for vertex in self.vertices:
            vertex.sources = [source for source in vertex.sources if source != neighbour]

    def awaited(self) -> Iterator[str]:
        """The neighbours whose silence would hold something up, or hide an owner's death."""
        yield from self.unbound - self.dead
        if self.superseded or not self.open_vertices:
            yield from self.unconfirmed
            yield from +self.inbound
        elif self.awake:
            for vertex in self.vertices:
                if vertex.entry.watched and not vertex.closed:
                    yield from vertex.sources
                    yield from (hop.node for hop in vertex.live_hops())
