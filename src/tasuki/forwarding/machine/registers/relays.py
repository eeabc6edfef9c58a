"""Carries messages both ways along a stream.

A *stream* is a route between two nodes that have cells. Its messages need no open edge: each names its
generation, whose number is never reused, and a node that has restarted never holds that generation again.
They are lost only when a session ends. The nodes on both sides of it then send `Broken` to their ends of the
stream, which ask again until they hear from each other. A node that has lost the stream answers with
`Broken`.

A switch that seals a generation for an outage breaks its streams in the same way, by *muting* them.
"""

from msgspec.structs import replace

from tasuki.forwarding.fast_path import StreamEdge
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Broken, Status, StreamMessage, WatchCover

Address = tuple[str, int, bool]
"""The neighbour that a message comes from, its tag, and whether it goes back."""


class Station:
    """One entry of a stream."""

    def __init__(self, vertex: Vertex, traffic: NodeTraffic) -> None:
        self.vertex = vertex
        self.generation = vertex.generation
        self.is_muted = False
        self._traffic = traffic
        # By whether a message goes back: the neighbour that it goes to, and the tag of the edge between.
        self._ways: dict[bool, tuple[str, int]] = {}
        for source in vertex.entry.sources:
            self._ways[True] = source, vertex.tag
        for hop in vertex.hops():
            self._ways[False] = hop.node, self.generation.routes.first_tags[hop.node] + hop.entry

    def addresses(self) -> list[Address]:
        return [(neighbour, tag, not goes_back) for goes_back, (neighbour, tag) in self._ways.items()]

    @property
    def is_loading(self) -> bool:
        """Whether messages for one of its neighbours wait until the neighbour is back from its outage."""
        return any(neighbour in self.generation.loading for neighbour, _ in self._ways.values())

    def way(self, *, goes_back: bool) -> StreamEdge:
        neighbour, tag = self._ways[goes_back]
        return StreamEdge(self._traffic.links.numbers[neighbour], tag)

    def send(self, message: StreamMessage) -> None:
        neighbour, tag = self._ways[message.goes_back]
        if not self.is_muted:
            self._traffic.send(neighbour, replace(message, tag=tag))

    def watch(self) -> None:
        for goes_back in self._ways:
            self.send(WatchCover(0, self.generation.number, goes_back))

    def mute(self) -> None:
        """Break the stream. The station then acts as one that this node has lost."""
        for goes_back in self._ways:
            self.send(Broken(0, self.generation.number, goes_back))
        self.is_muted = True


class StreamRelay(Station):
    def __init__(self, vertex: Vertex, traffic: NodeTraffic) -> None:
        super().__init__(vertex, traffic)
        self._told: set[bool] = set()
        self._is_covered = {False: False, True: False}  # By whether that holder's messages go back.

    @property
    def are_both_covered(self) -> bool:
        """Whether the holders at its two ends have last said that they could do without it."""
        return all(self._is_covered.values())

    def watch(self) -> None:
        self._is_covered = dict.fromkeys(self._is_covered, False)
        super().watch()

    def take(self, message: StreamMessage) -> None:
        if isinstance(message, Status | Broken):
            pair = message.pair if isinstance(message, Status) else None
            self._is_covered[message.goes_back] = pair is not None and pair.is_covered
        if not isinstance(message, Broken):
            self._told.clear()
        self.send(message)

    def lose(self, broken: Broken) -> None:
        """Report a dead link once. Between two dead links, each failed dial would otherwise cause another."""
        if broken.goes_back not in self._told:
            self._told.add(broken.goes_back)
            self.take(broken)
