"""Keeps a flow in order when its group changes hop, and marks the packets for which that cannot be done.

**A group leaves a hop that still lives only behind a barrier.** It buffers its packets, and sends a `Barrier`
to that hop. The barrier follows the group's earlier packets on every way that they have taken, and waits
wherever they wait. Each entry answers once all the entries after it have, and a `Deliver` answers at once. So
when the answer comes, every earlier packet has reached its port's entry or is lost, and no packet by the new
hop can pass it.

**Packets that may be passed are counted as late.** An earlier packet may wait for a silent switch for any
time, and the later ones have a path. So a barrier that has been behind an entry's packets for a second marks
them, and goes on without them. They count when they go on. A node that loses a source marks its packets too,
since that source turns to its backup at once, and sends `Passed` for the entries beyond. So does an owner
that begins to pass its packets to its standby. A mark also follows the packets that a later generation has
resumed from the entry.

**A barrier has no time-out on a link.** A queue is no failure, and its packets could not be marked. The link
is probed instead.

After a failure, a group with a register ahead needs neither. It keeps its backup (`waits.py`), and marks
decide (`marks.py`).

**A planned move is always in order.** Any group leaves a leaving hop, and returns to it, behind a barrier,
which passes registers and their gates as packets do. That barrier passes no packets. It is given up only if a
backup refuses packets, or at a holder that is stranded in superseded routes. That holder's gate opens only
for its heir, which cannot begin until the barrier's source has closed.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from tasuki.forwarding.entries import UNRUN, NextHop
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.registers import NodeRegisters
from tasuki.forwarding.machine.traffic import NodeTraffic, NoRoute
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.machine.waits import BACKUP_PATIENCE_TICKS
from tasuki.forwarding.messages import Barrier, BarrierReply, Passed


@dataclass(eq=False, slots=True)
class _Wait:
    """A barrier at one entry. It has come from an `asker`, or else the entry's `group` has begun it.

    A holder that quiesces begins one ahead of its held packets, and is told `on_reply`.
    """

    vertex: Vertex
    asker: tuple[str, Barrier] | None = None
    group: int = 0
    on_reply: Callable[[], None] | None = None
    is_planned: bool = False
    unsent: list[int] = field(default_factory=list)
    """The groups at which it is still behind packets."""
    unanswered: dict[int, NextHop] = field(default_factory=dict)
    """By the barrier's serial number."""
    has_lost_a_hop: bool = False
    ticks_left: int = BACKUP_PATIENCE_TICKS
    is_at_the_gate: bool = False
    has_passed_the_gate: bool = False

    @property
    def is_timed(self) -> bool:
        generation = self.vertex.generation
        if not self.is_planned or self.asker:
            is_stranded = generation.superseded and self.vertex.duty is Duty.BUFFER
            return (is_stranded or not self.is_planned) and bool(self.unsent)
        if self.on_reply:
            return bool(generation.failed) or not all(r.is_for_a_receipt for r in generation.refused.values())
        refusals = (generation.refused.get(h) for h in self.unanswered.values() if h not in generation.leaves)
        return any(refusal and not refusal.is_for_a_receipt for refusal in refusals)


class Barriers:
    """`resuming` has the buffer from which each open `Resume` takes its packets."""

    def __init__(
        self,
        traffic: NodeTraffic,
        registers: NodeRegisters,
        resuming: Mapping[Vertex, NoRoute],
        examine: Callable[[list[Vertex]], None],
    ) -> None:
        self._traffic, self._registers, self._resuming, self._examine = traffic, registers, resuming, examine
        self._account = registers.account
        self._waits: list[_Wait] = []
        self._serials = count()

    @property
    def needs_tick(self) -> bool:
        return bool(self._waits)

    def review_hops(self, vertex: Vertex) -> None:
        """Begins a barrier for each group that would now choose another hop. Counts must be up to date."""
        if vertex.displaced:
            vertex.displaced = frozenset(group for group in vertex.displaced if not _is_back(vertex, group))
        for group, used in list(vertex.hops_in_use.items()):
            is_planned = group in vertex.displaced
            if (group in vertex.ordered_groups and not is_planned) or vertex.next_hop(group) in (None, used):
                continue
            if _has_sent_to(vertex, used):
                vertex.moving |= {group}
                self._waits.append(wait := _Wait(vertex, group=group, is_planned=is_planned))
                self._send(wait, used)
            elif is_planned:
                del vertex.hops_in_use[group]

    def quiesce(self, run: Vertex, on_reply: Callable[[], None]) -> None:
        """Calls back once all that an entry has run so far has reached its ports. It must run no more."""
        self._waits.append(_Wait(run, on_reply=on_reply, is_planned=True, unsent=list(run.entry.groups)))
        self._examine([run])

    def are_at(self, vertex: Vertex) -> bool:
        return any(wait.vertex is vertex for wait in self._waits)

    def hops_awaited_by(self, vertex: Vertex) -> Iterator[NextHop]:
        return (hop for wait in self._waits if wait.vertex is vertex for hop in wait.unanswered.values())

    def awaited(self) -> Iterator[str]:
        """Yields the neighbours whose silence would hold up a barrier."""
        for wait in self._waits:
            yield from (hop.node for hop in wait.unanswered.values() if wait.vertex.is_live(hop))

    def hear(self, neighbour: str, vertex: Vertex, barrier: Barrier) -> None:
        if self._resumes_of(vertex):  # It cannot wait for resumed packets, whose turn is after its own.
            self.note_passed(vertex, goes_on=False)
        groups = list(vertex.entry.groups)
        self._waits.append(_Wait(vertex, (neighbour, barrier), is_planned=barrier.is_planned, unsent=groups))
        self._examine([vertex])

    def hear_reply(self, reply: BarrierReply) -> None:
        for wait in self._waits:
            if wait.unanswered.pop(reply.serial, None):
                self._examine([wait.vertex])

    def move_on(self, vertex: Vertex) -> None:
        """Sends an entry's barriers after the packets that have left it, and ends those that are answered."""
        for wait in [each for each in self._waits if each.vertex is vertex]:
            self._account()
            for group in list(wait.unsent) if wait.unsent and self._has_reached_the_groups(wait) else ():
                if NoRoute(vertex, group) not in self._traffic.buffer and group not in vertex.moving:
                    self._pass_on(wait, group)
            if not (wait.unsent or any(map(vertex.is_live, wait.unanswered.values()))):
                if wait.asker and (
                    wait.unanswered or wait.has_lost_a_hop
                ):  # Its queue is in the buffer again.
                    self.note_passed(vertex, goes_on=False)
                self._end(wait)

    def _pass_on(self, wait: _Wait, group: int) -> None:
        wait.unsent.remove(group)
        if (hop := wait.vertex.hops_in_use.get(group)) and _has_sent_to(wait.vertex, hop):
            self._send(wait, hop)

    def _has_reached_the_groups(self, wait: _Wait) -> bool:
        """Whether the packets ahead of a barrier have been run, and let out. A busy gate is never empty."""
        vertex = wait.vertex
        if wait.has_passed_the_gate:
            return True
        if wait.asker and (vertex.held or NoRoute(vertex, UNRUN) in self._traffic.buffer):
            return False
        if vertex.gate and not wait.is_at_the_gate:
            wait.is_at_the_gate = True
            self._registers.when_let_out(vertex, partial(self._pass_the_gate, wait))
        return wait.has_passed_the_gate or vertex.gate is None

    def _pass_the_gate(self, wait: _Wait) -> None:
        wait.has_passed_the_gate = True
        self._examine([wait.vertex])

    def tick(self) -> None:
        for wait in list(self._waits):
            wait.ticks_left -= (is_timed := wait.is_timed)
            if wait.ticks_left or not is_timed:
                self._examine([wait.vertex])
            elif wait.asker:
                self.note_passed(wait.vertex, goes_on=False)
                for group in list(wait.unsent):
                    self._pass_on(wait, group)
                self._examine([wait.vertex])
            else:
                self.send_passed(wait.vertex, wait.unanswered.values())
                self._end(wait)

    def retire(self, vertex: Vertex) -> None:
        self._waits = [each for each in self._waits if each.vertex is not vertex]

    def lose_source(self, generation: NodeGeneration, neighbour: str) -> None:
        """Marks the packets that a lost neighbour's backup may pass, and awaits no more of its answers.

        A barrier is lost with its session, even if the next one is up before its entry is examined.
        """
        self._account()
        for wait in self._waits:
            if wait.vertex.generation is generation:
                kept = {serial: hop for serial, hop in wait.unanswered.items() if hop.node != neighbour}
                wait.has_lost_a_hop |= kept != wait.unanswered
                wait.unanswered = kept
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
            for resume in self._resumes_of(vertex):
                self._note_resumed_as_passed(resume)

    def hear_passed(self, vertex: Vertex, word: Passed) -> None:
        if word.for_resumed:
            self._note_resumed_as_passed(vertex)
        else:
            self.note_passed(vertex)

    def _resumes_of(self, vertex: Vertex) -> list[Vertex]:
        return [resume for resume, end in self._resuming.items() if end.vertex is vertex]

    def _note_resumed_as_passed(self, vertex: Vertex) -> None:
        """Follows resumed packets to their port, which counts all of their turn as late."""
        self._account()
        if vertex.entry.groups:
            for hop in (hop for hop in vertex.hops() if _has_sent_to(vertex, hop)):
                self._traffic.send(hop.node, Passed(vertex.generation.number, hop.entry, for_resumed=True))
            self.note_passed(vertex, goes_on=False)
        elif vertex.entry.turn and not vertex.is_passed:
            vertex.is_passed = True
            self._traffic.books.count_late(
                vertex, vertex.arrivals - sum(each.packets for each in vertex.held)
            )

    def send_passed(self, vertex: Vertex, hops: Iterable[NextHop]) -> None:
        for hop in hops:
            if _has_sent_to(vertex, hop) and hop.node not in self._traffic.links.endpoints:
                self._traffic.send(hop.node, Passed(vertex.generation.number, hop.entry))

    def _send(self, wait: _Wait, hop: NextHop) -> None:
        wait.unanswered[serial := next(self._serials)] = hop
        number = wait.vertex.generation.number
        self._traffic.send(hop.node, Barrier(number, hop.entry, serial, wait.is_planned))

    def _end(self, wait: _Wait) -> None:
        self._waits.remove(wait)
        vertex = wait.vertex
        if wait.on_reply:
            wait.on_reply()
            self._registers.review(vertex.generation)
        elif wait.asker is None:
            vertex.moving -= {wait.group}
            vertex.hops_in_use.pop(wait.group, None)
            self.review_hops(vertex)
            self._traffic.open(vertex)
            self._examine([vertex])
        elif (neighbour := wait.asker[0]) not in vertex.generation.dead:
            self._traffic.send(neighbour, BarrierReply(vertex.generation.number, wait.asker[1].serial))


def _is_back(vertex: Vertex, group: int) -> bool:
    """Whether a group has no leaving hop, and no packets on any but its best."""
    has_a_leaving_hop = not vertex.generation.leaves.keys().isdisjoint(vertex.entry.groups[group])
    return not has_a_leaving_hop and vertex.hops_in_use.get(group) in (None, *vertex.ways(group)[:1])


def _has_sent_to(vertex: Vertex, hop: NextHop) -> bool:
    return vertex.is_live(hop) and hop.node in vertex.sent_to
