"""Keeps packets at their ingress once their routes are known to lead nowhere, so that new routes take them.

A rack that is cut off with its switches goes on using its old routes. When the cut heals, its packets have a
path again, but the leader may need a second or two to reach it. What it sent meanwhile would end in a
switch's buffer, perhaps half processed, and be lost as that switch catches up with later versions.

But a switch learns at once that a hop is gone for good: the neighbour answers, and no longer has the
generation. It tells the entries before it, and the ingress then buffers, where any version can take over.
That holds up the port's packets that could still be delivered too. So the buffering ends if no new routes
come, and does not begin for a neighbour that has merely restarted.

An endpoint that has missed several commits needs no such notice. The routes that it wakes have been replaced
already, so their registers have gone on without them, and its whole backlog would be overtaken there.
"""

from tasuki.forwarding.entries import TO_STANDBY, Ingress, NextHop
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.next_hops import NextHopGroup, users_of
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import DeadEnd

# After a cut, controllers have taken up to 2.3 s to reach all their nodes again.
NEW_ROUTES_WAIT_TICKS = 80


class DeadEnds:
    def __init__(self, traffic: NodeTraffic, closing: Closing) -> None:
        self._traffic = traffic
        self._closing = closing
        self._ticks_left: dict[Vertex, int] = {}

    @property
    def needs_tick(self) -> bool:
        return bool(self._ticks_left)

    def give_up(self, generation: NodeGeneration, neighbour: str) -> None:
        """Takes in that a lost neighbour will not return to a generation."""
        if neighbour in generation.away:
            return  # It had been vacated, so no packet awaits it.
        self._closing.account()
        for vertex in users_of(filter(_can_only_buffer, generation.groups_to(neighbour))):
            if vertex.is_open and not vertex.entry.watched:
                self._tell_sources(vertex)

    def hear(self, neighbour: str, generation: NodeGeneration, word: DeadEnd) -> None:
        self._closing.account()
        hop = NextHop(neighbour, word.entry)
        for vertex in users_of(
            group for group in generation.groups.with_hop(hop) if _hop_in_use(group) == hop
        ):
            if vertex.is_a_dead_end or not (neighbour in vertex.sent_to and vertex.is_open):
                continue
            if isinstance(vertex.entry.action, Ingress):
                self._await_new_routes(vertex)
            else:
                self._tell_sources(vertex)

    def learn_of_missed_routes(self, generation: NodeGeneration) -> None:
        """Takes in that an endpoint wakes a generation which routes that it lacks have already replaced."""
        for vertex in generation.vertices:
            if isinstance(vertex.entry.action, Ingress) and vertex.ordered_groups and vertex.has_input:
                self._await_new_routes(vertex)

    def tick(self) -> None:
        for vertex, left in list(self._ticks_left.items()):
            self._ticks_left[vertex] = left - 1
            if vertex.closed or not vertex.has_input:
                del self._ticks_left[vertex]
            elif left == 1:
                del self._ticks_left[vertex]
                self._hold(vertex, is_held_back=False)

    def _await_new_routes(self, entrance: Vertex) -> None:
        entrance.is_a_dead_end, self._ticks_left[entrance] = True, NEW_ROUTES_WAIT_TICKS
        self._hold(entrance, is_held_back=True)

    def _hold(self, entrance: Vertex, *, is_held_back: bool) -> None:
        for group in entrance.own_groups:
            group.is_held_back = is_held_back
        self._traffic.open(entrance)
        self._closing.examine([entrance])
        self._closing.changed = True

    def _tell_sources(self, vertex: Vertex) -> None:
        if vertex.is_a_dead_end or not vertex.received_from:
            return
        vertex.is_a_dead_end = True
        for source in sorted(vertex.received_from.intersection(vertex.generation.live_neighbours())):
            self._traffic.send(source, DeadEnd(vertex.generation.number, vertex.index))


def _can_only_buffer(group: NextHopGroup) -> bool:
    return group.number != TO_STANDBY and not group.next_hop()


def _hop_in_use(group: NextHopGroup) -> NextHop | None:
    """Returns a group's hop, or its first live one if that refuses."""
    return group.next_hop() or next(filter(group.generation.is_live, group.hops), None)
