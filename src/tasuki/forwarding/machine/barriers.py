"""Keeps a flow in order when its group changes hop.

**A group leaves a hop that still lives only behind a barrier.** It buffers its packets, and sends a `Barrier`
to that hop. The barrier follows the group's earlier packets on every way that they have taken, and waits
wherever they wait. Each entry answers once all the entries after it have, and a `Deliver` answers at once. So
when the answer comes, every earlier packet has reached its port's entry or is lost, and no packet by the new
hop can pass it.

**A barrier waits behind packets for a second at most.** An earlier packet may wait for a silent switch for
any time, and the later ones have a path. So the barrier then marks the entry's packets as late, and goes on
without them. See `passing.py`.

**A barrier has no time-out on a link.** A queue is no failure, and its packets could not be marked. The link
is probed instead.

After a failure, a group with a register ahead needs neither. It keeps its backup (`waits.py`), and marks
decide (`marks.py`).

**A planned move is always in order.** Any group leaves a leaving hop, and returns to it, behind a barrier,
which passes registers and their gates as packets do. That barrier passes no packets. It is given up only if a
backup refuses packets, or at a holder that is stranded in superseded routes. That holder's gate opens only
for its heir, which cannot begin until the barrier's source has closed.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from tasuki.forwarding.entries import UNRUN, NextHop
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.next_hops import NextHopGroup, in_order, users_of
from tasuki.forwarding.machine.passing import Passing
from tasuki.forwarding.machine.registers import NodeRegisters
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.machine.waits import BACKUP_PATIENCE_TICKS
from tasuki.forwarding.messages import Barrier, BarrierReply


@dataclass(eq=False, slots=True)
class _Wait:
    """A barrier that passes through an entry. It has come from an `asker`.

    A holder that quiesces begins one ahead of its held packets, and is told `on_reply`.
    """

    vertex: Vertex
    unsent: set[NextHopGroup]
    """The groups at which it is still behind packets."""
    is_planned: bool
    asker: tuple[str, Barrier] | None = None
    on_reply: Callable[[], None] | None = None
    ready: set[NextHopGroup] = field(default_factory=set)
    """The groups on which `Barriers.settle` is to send it."""
    serials: set[int] = field(default_factory=set)
    ticks_left: int = BACKUP_PATIENCE_TICKS
    is_at_the_gate: bool = False
    has_passed_the_gate: bool = False

    @property
    def is_timed(self) -> bool:
        generation = self.vertex.generation
        if self.asker:
            is_stranded = generation.superseded and self.vertex.duty is Duty.BUFFER
            return (is_stranded or not self.is_planned) and bool(self.unsent)
        return bool(generation.failed) or not all(r.is_for_a_receipt for r in generation.refused.values())


@dataclass(slots=True)
class _Move:
    """The barrier behind which a group leaves a hop."""

    hop: NextHop
    serial: int
    is_planned: bool
    ticks_left: int = BACKUP_PATIENCE_TICKS

    def is_timed(self, generation: NodeGeneration) -> bool:
        refusal = None if self.hop in generation.leaves else generation.refused.get(self.hop)
        return self.is_planned and refusal is not None and not refusal.is_for_a_receipt


@dataclass(slots=True)
class _UnderWay:
    """One generation's barriers. `unanswered` is by serial, and `lost` has those that lost their session."""

    waits: dict[Vertex, list[_Wait]] = field(default_factory=dict)
    moves: dict[NextHopGroup, _Move] = field(default_factory=dict)
    unanswered: dict[int, tuple[NextHopGroup, NextHop]] = field(default_factory=dict)
    lost: set[int] = field(default_factory=set)
    ready: list[_Wait] = field(default_factory=list)
    ended_at: dict[NextHopGroup, None] = field(default_factory=dict)
    """The groups on which a barrier has been answered or lost, since the last `Barriers.settle`."""

    def hops_of(self, serials: Iterable[int]) -> list[NextHop]:
        return [self.unanswered[serial][1] for serial in sorted(self.unanswered.keys() & serials)]

    def awaited_hops(self) -> list[NextHop]:
        serials = {move.serial for move in self.moves.values()}
        return self.hops_of(serials.union(*(wait.serials for waits in self.waits.values() for wait in waits)))


class Barriers:
    """Barriers that pass through several entries at once go on as one, along each group that those share."""

    def __init__(
        self,
        traffic: NodeTraffic,
        registers: NodeRegisters,
        passing: Passing,
        examine: Callable[[Iterable[Vertex]], None],
    ) -> None:
        self._traffic, self._registers, self._passing, self._examine = traffic, registers, passing, examine
        self._account = registers.account
        self._under_way: dict[NodeGeneration, _UnderWay] = {}
        self._unsettled: dict[NodeGeneration, None] = {}
        self._serials = count()

    @property
    def needs_tick(self) -> bool:
        return bool(self._under_way)

    @property
    def settled(self) -> bool:
        return not self._unsettled

    def are_at(self, vertex: Vertex) -> bool:
        barriers = self._under_way.get(vertex.generation)
        return barriers is not None and (vertex in barriers.waits or vertex.is_moving)

    def hops_awaited_in(self, generation: NodeGeneration) -> list[NextHop]:
        return self._under_way[generation].awaited_hops() if generation in self._under_way else []

    def awaited(self) -> Iterator[str]:
        """Yields the neighbours whose silence would hold up a barrier."""
        return (hop.node for barriers in self._under_way.values() for hop in barriers.awaited_hops())

    # Groups that change their hop

    def reroute(self, groups: Iterable[NextHopGroup], vertices: Iterable[Vertex]) -> None:
        """Begins a barrier for each group that would now choose another hop, and gives entries new rules."""
        self._account()  # A group's hop depends on where it has sent packets.
        for group in groups:
            if group.is_open:
                self._review_hop(group)
        for vertex in vertices:
            if vertex.is_open:
                self._traffic.open(vertex)
                self._examine([vertex])

    def _review_hop(self, group: NextHopGroup) -> None:
        is_planned = group.is_displaced = group.is_displaced and not _is_back(group)
        used = group.hop_in_use
        if used is None or (group.is_ordered and not is_planned) or group.next_hop() in (None, used):
            return
        if group.has_sent_to(used):
            serial = self._send(group, used, is_planned=is_planned)
            self._of(group.generation).moves[group] = _Move(used, serial, is_planned)
            group.generation.groups.moving.add(group)
            group.generation.groups.note_change([group])
        elif is_planned:
            group.use(None)

    def _end_moves(self, barriers: _UnderWay, groups: list[NextHopGroup]) -> None:
        for group in groups:
            barriers.unanswered.pop(barriers.moves.pop(group).serial, None)
            group.generation.groups.moving.remove(group)
            group.generation.groups.note_change([group])
            group.use(None)
        if groups:
            self.reroute(groups, users_of(groups))

    # Barriers that pass through an entry

    def quiesce(self, run: Vertex, on_reply: Callable[[], None]) -> None:
        """Calls back once all that an entry has run so far has reached its ports. It must run no more."""
        self._begin(_Wait(run, set(run.groups.values()), is_planned=True, on_reply=on_reply))

    def hear(self, neighbour: str, vertex: Vertex, barrier: Barrier) -> None:
        if self._passing.is_resumed(vertex):  # It cannot wait for resumed packets, whose turn is later.
            self._passing.note(vertex, goes_on=False)
        self._begin(_Wait(vertex, set(vertex.groups.values()), barrier.is_planned, (neighbour, barrier)))

    def _begin(self, wait: _Wait) -> None:
        self._of(wait.vertex.generation).waits.setdefault(wait.vertex, []).append(wait)
        self._examine([wait.vertex])

    def move_on(self, vertex: Vertex) -> None:
        """Lets an entry's barriers follow the packets that have left it, and ends those that are answered."""
        if (barriers := self._under_way.get(vertex.generation)) is None:
            return
        for wait in list(barriers.waits.get(vertex, ())):
            self._account()
            if wait.unsent and self._has_reached_the_groups(wait):
                buffering = (vertex.groups[number] for number in vertex.buffered if number != UNRUN)
                self._pass_on(wait, wait.unsent.difference(buffering) - vertex.generation.groups.moving)
            if not (wait.unsent or wait.ready) and barriers.unanswered.keys().isdisjoint(wait.serials):
                if wait.asker and not barriers.lost.isdisjoint(wait.serials):
                    self._passing.note(vertex, goes_on=False)  # The lost link's queue is in the buffer again.
                self._end(wait)

    def _pass_on(self, wait: _Wait, groups: set[NextHopGroup]) -> None:
        wait.unsent = wait.unsent - groups
        if groups and wait.vertex.sent_to:
            wait.ready |= groups
            self._under_way[wait.vertex.generation].ready.append(wait)
            self._unsettled[wait.vertex.generation] = None

    def _has_reached_the_groups(self, wait: _Wait) -> bool:
        """Whether the packets ahead of a barrier have been run, and let out. A busy gate is never empty."""
        vertex = wait.vertex
        if wait.has_passed_the_gate:
            return True
        if wait.asker and (vertex.held or UNRUN in vertex.buffered):
            return False
        if vertex.gate and not wait.is_at_the_gate:
            wait.is_at_the_gate = True
            self._registers.when_let_out(vertex, partial(self._pass_the_gate, wait))
        return wait.has_passed_the_gate or vertex.gate is None

    def _pass_the_gate(self, wait: _Wait) -> None:
        wait.has_passed_the_gate = True
        self._examine([wait.vertex])

    def _end(self, wait: _Wait) -> None:
        vertex = wait.vertex
        waits = self._under_way[vertex.generation].waits
        waits[vertex].remove(wait)
        if not waits[vertex]:
            del waits[vertex]
        wait.ready.clear()
        self._unsettled[vertex.generation] = None
        if wait.on_reply:
            wait.on_reply()
            self._registers.review(vertex.generation)
        elif wait.asker and (neighbour := wait.asker[0]) not in vertex.generation.dead:
            self._traffic.send(neighbour, BarrierReply(vertex.generation.number, wait.asker[1].serial))

    # Sending, and answers

    def settle(self) -> None:
        """Sends the barriers that are ready, and acts on the answers. Call it before any edge is closed."""
        unsettled, self._unsettled = self._unsettled, {}
        for generation in unsettled:
            barriers = self._under_way[generation]
            ready, barriers.ready = barriers.ready, []
            for is_planned in (False, True):
                self._send_together([wait for wait in ready if wait.is_planned == is_planned])
            ended_at, barriers.ended_at = barriers.ended_at, {}
            moves = ((group, barriers.moves[group]) for group in ended_at if group in barriers.moves)
            self._end_moves(
                barriers, [group for group, move in moves if move.serial not in barriers.unanswered]
            )
            self._examine(vertex for vertex in users_of(ended_at) if vertex in barriers.waits)
            if not (barriers.waits or barriers.moves):
                del self._under_way[generation]

    def _send_together(self, waits: list[_Wait]) -> None:
        serials: dict[NextHopGroup, int] = {}
        for group in in_order(set[NextHopGroup]().union(*(wait.ready for wait in waits))):
            if group.hop_in_use and group.has_sent_to(group.hop_in_use):
                serials[group] = self._send(group, group.hop_in_use, is_planned=waits[0].is_planned)
        for wait in waits:
            if sent := wait.ready & serials.keys():
                wait.serials.update(map(serials.__getitem__, sent))
            else:
                self._examine([wait.vertex])
            wait.ready.clear()

    def _send(self, group: NextHopGroup, hop: NextHop, *, is_planned: bool) -> int:
        self._of(group.generation).unanswered[serial := next(self._serials)] = group, hop
        self._traffic.send(hop.node, Barrier(group.generation.number, hop.entry, serial, is_planned))
        return serial

    def hear_reply(self, generation: NodeGeneration, reply: BarrierReply) -> None:
        barriers = self._under_way.get(generation)
        if barriers and (sent := barriers.unanswered.pop(reply.serial, None)):
            barriers.ended_at[sent[0]] = self._unsettled[generation] = None

    def lose_dead_hops(self, generation: NodeGeneration) -> None:
        """A barrier is lost with its session, even if the next one is up before its entry is examined."""
        barriers = self._under_way.get(generation)
        for serial, (group, hop) in list(barriers.unanswered.items()) if barriers else ():
            if barriers and not generation.is_live(hop):
                del barriers.unanswered[serial]
                barriers.lost.add(serial)
                barriers.ended_at[group] = self._unsettled[generation] = None

    def tick(self) -> None:
        for generation, barriers in self._under_way.items():
            for wait in [wait for waits in barriers.waits.values() for wait in waits]:
                self._tick_wait(barriers, wait)
            for move in barriers.moves.values():
                move.ticks_left -= move.is_timed(generation)
            given_up = [group for group, move in barriers.moves.items() if move.ticks_left <= 0]
            for group in given_up:
                self._passing.tell(generation, barriers.hops_of([barriers.moves[group].serial]))
                self._unsettled[generation] = None
            self._end_moves(barriers, given_up)

    def _tick_wait(self, barriers: _UnderWay, wait: _Wait) -> None:
        wait.ticks_left -= (is_timed := wait.is_timed)
        is_given_up = is_timed and not wait.ticks_left
        if wait.unsent or is_given_up:
            self._examine([wait.vertex])
        if is_given_up and wait.asker:
            self._passing.note(wait.vertex, goes_on=False)
            self._pass_on(wait, wait.unsent)
        elif is_given_up:
            self._passing.tell(wait.vertex.generation, barriers.hops_of(wait.serials))
            self._end(wait)

    def retire(self, vertex: Vertex) -> None:
        barriers = self._under_way.get(vertex.generation)
        for wait in barriers.waits.pop(vertex, ()) if barriers else ():
            wait.ready.clear()
            self._unsettled[vertex.generation] = None

    def forget(self, generation: NodeGeneration) -> None:
        self._under_way.pop(generation, None)
        self._unsettled.pop(generation, None)

    def _of(self, generation: NodeGeneration) -> _UnderWay:
        if generation not in self._under_way:
            self._under_way[generation] = _UnderWay()
        return self._under_way[generation]


def _is_back(group: NextHopGroup) -> bool:
    """Whether a group has no leaving hop, and no packets on any but its best."""
    has_a_leaving_hop = not group.generation.leaves.keys().isdisjoint(group.hops)
    return not has_a_leaving_hop and group.hop_in_use in (None, *group.ways()[:1])
