"""Keeps a flow in order when its group changes hop, and marks the packets for which that cannot be done.

**A group leaves a hop that still lives only behind a barrier.** It buffers its packets, and sends a `Barrier`
to that hop. The barrier follows the group's earlier packets on every way that they have taken, and waits
wherever they wait. Each entry answers once all the entries after it have, and a `Deliver` answers at once. So
when the answer comes, every earlier packet has reached its port's entry or is lost, and no packet by the new
hop can pass it.

**Packets that may be passed are counted as late.** An earlier packet may wait for a silent switch for any
time, and the later ones have a path. So after a second the group goes on, and sends `Passed` the way that the
barrier went. A node that loses a source takes the same step for it, since that source turns to its backup at
once. `Passed` waits nowhere, and marks the buffered packets that it finds. They count when they go on.

A group with a register ahead needs neither. It keeps its backup (`waits.py`), and marks decide (`marks.py`).
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count

from tasuki.forwarding.entries import Hop
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.traffic import NoRoute, Traffic
from tasuki.forwarding.machine.waits import BACKUP_PATIENCE_TICKS
from tasuki.forwarding.messages import Barrier, BarrierReply, Passed


@dataclass(eq=False, slots=True)
class _Wait:
    """A barrier at one entry. It has come from an `asker`, or else the group `leaving` has begun it."""

    vertex: Vertex
    asker: tuple[str, Barrier] | None = None
    leaving: int = 0
    unsent: list[int] = field(default_factory=list)
    """The groups at which it is still behind packets."""
    unanswered: dict[int, Hop] = field(default_factory=dict)
    """By the barrier's serial number."""
    ticks_left: int = BACKUP_PATIENCE_TICKS


class Barriers:
    def __init__(
        self, traffic: Traffic, account: Callable[[], None], examine: Callable[[list[Vertex]], None]
    ) -> None:
        self._traffic, self._account, self._examine = traffic, account, examine
        self._waits: list[_Wait] = []
        self._serials = count()

    @property
    def needs_tick(self) -> bool:
        return bool(self._waits)

    def review_hops(self, vertex: Vertex) -> None:
        """Begins a barrier for each group that would now choose another hop. Counts must be up to date."""
        for group, used in vertex.hops_in_use.items():
            if group in vertex.ordered_groups or vertex.next_hop(group) in (None, used):
                continue
            if _has_sent_to(vertex, used):
                vertex.leaving |= {group}
                self._waits.append(wait := _Wait(vertex, leaving=group))
                self._send(wait, used)

    def hear(self, neighbour: str, vertex: Vertex, barrier: Barrier) -> None:
        self._waits.append(_Wait(vertex, (neighbour, barrier), unsent=list(vertex.entry.groups)))
        self._examine([vertex])

    def hear_reply(self, reply: BarrierReply) -> None:
        for wait in self._waits:
            if wait.unanswered.pop(reply.serial, None):
                self._examine([wait.vertex])

    def move_on(self, vertex: Vertex) -> None:
        """Sends an entry's barriers after the packets that have left it, and ends those that are answered."""
        for wait in [each for each in self._waits if each.vertex is vertex]:
            self._account()
            for group in () if vertex.held or vertex.gated_packets else list(wait.unsent):
                if NoRoute(vertex, group) not in self._traffic.buffer and group not in vertex.leaving:
                    wait.unsent.remove(group)
                    if (hop := vertex.hops_in_use.get(group)) and _has_sent_to(vertex, hop):
                        self._send(wait, hop)
            if not (wait.unsent or any(map(vertex.is_live, wait.unanswered.values()))):
                self._end(wait)

    def tick(self) -> None:
        for wait in list(self._waits):
            wait.ticks_left -= 1
            if wait.ticks_left:
                self._examine([wait.vertex])
            elif wait.asker:
                self._waits.remove(wait)
            else:
                self.send_passed(wait.vertex, wait.unanswered.values())
                self._end(wait)

    def retire(self, vertex: Vertex) -> None:
        self._waits = [each for each in self._waits if each.vertex is not vertex]

    def lose_source(self, generation: Generation, neighbour: str) -> None:
        """Marks the packets that a lost neighbour's backup may pass."""
        self._account()
        for vertex in generation.vertices:
            if vertex.is_open and neighbour in vertex.sources and neighbour in vertex.received_from:
                # A rack's backup leads to the same first host, and a rack that restarts takes none.
                self.note_passed(vertex, goes_on=neighbour not in self._traffic.links.endpoints)

    def note_passed(self, vertex: Vertex, *, goes_on: bool = True) -> None:
        """Takes in that an entry's packets so far may be passed."""
        self._account()
        if vertex.entry.groups and not vertex.is_passed:
            vertex.is_passed = True
            for place in self._traffic.buffer.places_of(vertex):
                self._traffic.buffer.mark_late(place)
            if goes_on:
                self.send_passed(vertex, vertex.hops())

    def send_passed(self, vertex: Vertex, hops: Iterable[Hop]) -> None:
        for hop in hops:
            if _has_sent_to(vertex, hop) and hop.node not in self._traffic.links.endpoints:
                self._traffic.send(hop.node, Passed(vertex.generation.number, hop.entry))

    def _send(self, wait: _Wait, hop: Hop) -> None:
        wait.unanswered[serial := next(self._serials)] = hop
        self._traffic.send(hop.node, Barrier(wait.vertex.generation.number, hop.entry, serial))

    def _end(self, wait: _Wait) -> None:
        self._waits.remove(wait)
        vertex = wait.vertex
        if wait.asker is None:
            vertex.leaving -= {wait.leaving}
            del vertex.hops_in_use[wait.leaving]
            self._traffic.open(vertex)
            self._examine([vertex])
        elif (neighbour := wait.asker[0]) not in vertex.generation.dead:
            self._traffic.send(neighbour, BarrierReply(vertex.generation.number, wait.asker[1].serial))


def _has_sent_to(vertex: Vertex, hop: Hop) -> bool:
    return vertex.is_live(hop) and hop.node in vertex.sent_to
