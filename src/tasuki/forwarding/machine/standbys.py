"""Keeps a standby up to date when a route from its owner breaks, and decides who runs once both have.

The nodes at a dead link send `Broken` along the route, one to each end. So owner and standby both learn which
of their two routes work, and how far off each break is. `Repeat` and `Repeated` show that one works again.

**While either works, it carries the cells.** The witness's route gets them whole, and then their changes.
Each route has all changes in order, and the standby takes the newest from either.

**While neither does, at most one of the two runs.** Each goes on only if both routes are whole up to the
other's domain, which is what it sees if only that has failed. Its entries say how many relays that takes.
Some relay is always among those of both, and a route on which both reach it has not broken. Whoever may not
run buffers its packets, until a route returns or a leader lays new ones. But where the routes must share a
switch, a break at that one stops neither, and with only one route no break does.

**An owner that goes on alone says so.** It floods `Ahead` with a stamp that its standby may lack, and whoever
has heard that repeats it ahead of any `Rebind`. So a standby that returns learns of it before any packet from
such a neighbour. It runs none until it has that stamp, and the only way to get it is a whole copy from the
owner, behind which all later changes follow. An owner that stops, and has had a receipt for every packet that
it has let out, says nothing. See `receipts.py`.
"""

from collections.abc import Iterable

from tasuki.forwarding.entries import Export, Hop, Import
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.registers import UNUSED, Registers
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Ahead, Broken


class Standbys:
    def __init__(self, traffic: Traffic, closing: Closing, registers: Registers) -> None:
        self._traffic = traffic
        self._closing = closing
        self._registers = registers

    # Breaks

    def review(self, vertices: Iterable[Vertex]) -> None:
        """Acts on those of some entries that are on a route of register writes, and have lost a link."""
        for vertex in vertices:
            is_held = vertex.generation.awake and self._traffic.vertices.get(vertex.tag) is vertex
            if vertex.entry.watched and is_held and not vertex.whole:
                if vertex.entry.groups and vertex.hop_for_writes is None:
                    self.note_break_after(vertex, 0)
                if not vertex.generation.dead.isdisjoint(vertex.entry.sources):
                    self.note_break_before(vertex, 0)

    def receive_broken(self, neighbour: str, generation: Generation, broken: Broken) -> None:
        if neighbour in generation.dead:
            return
        for vertex in (vertex for vertex in generation.vertices if vertex.entry.watched):
            if broken.goes_back and vertex.entry.groups.get(0) == (Hop(neighbour, broken.entry),):
                self.note_break_after(vertex, broken.relays)
            elif not broken.goes_back and vertex.index == broken.entry and neighbour in vertex.entry.sources:
                self.note_break_before(vertex, broken.relays)

    def note_break_after(self, vertex: Vertex, relays: int | None) -> None:
        """Takes in how many relays lie between an entry and the next break. With None there is no break."""
        if relays == vertex.break_after:
            return
        vertex.break_after, vertex.was_broken, action = relays, True, vertex.entry.action
        self._tell_source(vertex)
        if isinstance(action, Export) and not action.hand_over:
            self._follow_routes(vertex)

    def note_break_before(self, vertex: Vertex, relays: int | None) -> None:
        """As `note_break_after`, but towards the owner."""
        if relays != vertex.break_before:
            vertex.break_before = relays
            self._tell_next_hop(vertex)
            self._closing.examine(self._registers.sharing(vertex))
            if isinstance(action := vertex.entry.action, Import) and not action.hand_over:
                self._note_own_stamps(vertex)

    def _note_own_stamps(self, import_: Vertex) -> None:
        """Lets the leader tell whether a standby has a stamp that only others have heard of."""
        generation = import_.generation
        for register in import_.registers:
            stamp = self._registers.stamp(register.id)
            if stamp[0] == 2 * generation.number and stamp > generation.ahead.get(register.id, UNUSED):
                generation.ahead[register.id], self._closing.changed = stamp, True

    def greet(self, generation: Generation, neighbour: str) -> None:
        """Tells a neighbour that has come back of the breaks that lie beyond this node."""
        for vertex in generation.vertices:
            if neighbour in vertex.entry.sources:
                self._tell_source(vertex)
            elif (hop := vertex.hop_for_writes) and hop.node == neighbour:
                self._tell_next_hop(vertex)

    def _tell_source(self, vertex: Vertex) -> None:
        generation = vertex.generation
        if vertex.break_after is not None:
            for source in set(vertex.entry.sources) - generation.dead:
                broken = Broken(generation.number, vertex.index, vertex.break_after + 1, goes_back=True)
                self._traffic.send(source, broken)

    def _tell_next_hop(self, vertex: Vertex) -> None:
        if vertex.break_before is not None and (hop := vertex.hop_for_writes):
            broken = Broken(vertex.generation.number, hop.entry, vertex.break_before + 1, goes_back=False)
            self._traffic.send(hop.node, broken)

    # The owner

    def _follow_routes(self, export: Vertex) -> None:
        """Has an owner act on what it knows now of the routes to its standby, of which this is one."""
        self._closing.account()
        self._closing.export(self._registers.choose_routes(export))
        self._closing.examine(self._registers.sharing(export))
        for register in export.registers:
            export.generation.announced.pop(register.id, None)
            if gate := export.generation.gates.get(register.id):
                self._closing.review_gate(gate)
        self.announce(export.generation)

    def announce(self, generation: Generation) -> None:
        """Floods the stamps of an owner that is alone: at once, and after its first write from then on.

        The standby may have the first of these, and cannot have the second. Later ones would add nothing.
        """
        for register_id in () if generation.superseded else self._registers.cut_off_from_standby(generation):
            stamp, earlier = self._registers.stamp(register_id), generation.announced.get(register_id, ())
            if (
                len(earlier) < 2
                and stamp not in earlier
                and generation.gates[register_id].is_ahead(register_id)
            ):
                generation.announced[register_id] = (*earlier, stamp)
                self.hear_ahead(generation, Ahead(generation.number, register_id, stamp))

    def hear_ahead(self, generation: Generation, ahead: Ahead) -> None:
        if ahead.stamp <= generation.ahead.get(ahead.register, UNUSED):
            return
        generation.ahead[ahead.register] = ahead.stamp
        self._registers.hear_of(ahead.register, ahead.stamp)
        for neighbour in generation.listeners():
            self._traffic.send(neighbour, ahead)
        self._closing.changed = True
        self._closing.account()
        self._closing.review_lag(generation)
