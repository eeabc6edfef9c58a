"""Keeps a flow in order at its registers, while its packets change hops within one generation.

An entry changes its hop for one of two reasons, and each could let later packets pass earlier ones.

**A better hop has returned.** The old one still works, so there is time to wait. The entry buffers its
packets, and sends a `Flush` behind those that went the old way. That is answered at the last register, and
goes no further than any packet that is stuck. If no answer comes in time, the stuck packets are `Overtaken`.
In a superseded generation they wait for a `Resume`, and the entry leaves its own packets to one too.

**Its hop has failed.** The backup cannot wait for a node that may never answer. But the far end of that link
loses a source, and so knows that whatever is stuck on it, or behind it, may be `Overtaken`.

An overtaken packet would meet the writes of later ones, and they have missed its own. So it is dropped, and
counted as lost with the failure. Packets that have no register ahead are never dropped, and wait for nothing.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from tasuki.forwarding.entries import Hop
from tasuki.forwarding.machine.buffering import NoRoute
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Flush, Flushed, Overtaken

# Long enough for a silent neighbour on the old way to be fenced, and its packets to take a backup.
FLUSH_WAIT_TICKS = 30
# That begins again while the packets only wait for a link. Ports are limited before a queue is this long.
_LONGEST_WAIT_TICKS = 300


@dataclass(slots=True)
class _Wait:
    serial: int
    ticks_left: int = FLUSH_WAIT_TICKS
    waited_ticks: int = 0

    def note_queue(self) -> None:
        if self.waited_ticks < _LONGEST_WAIT_TICKS:
            self.ticks_left = FLUSH_WAIT_TICKS


class Overtaking:
    def __init__(self, traffic: Traffic, closing: Closing) -> None:
        self._traffic = traffic
        self._closing = closing
        self._waits: dict[NoRoute, _Wait] = {}
        self._serial = 0

    @property
    def needs_tick(self) -> bool:
        return bool(self._waits)

    def review(self, vertex: Vertex) -> None:
        """Notes by which hops an entry is to send now. To be called before its rule is set again."""
        for group in vertex.ordered_groups:
            place, old, new = NoRoute(vertex, group), vertex.hop_in_use(group), vertex.next_hop(group)
            if old is None or new is None or new == old:
                self._stop_waiting(place)
                continue
            self._closing.account()
            if not vertex.is_live(old) or old.node not in vertex.sent_to:
                vertex.hops_in_use[group] = new
                self._stop_waiting(place)
            elif place not in self._waits:
                self._serial += 1
                self._waits[place] = _Wait(self._serial)
                vertex.flushing |= {group}
                self._flush(place)

    def tick(self) -> None:
        for place, wait in list(self._waits.items()):
            wait.ticks_left -= 1
            wait.waited_ticks += 1
            if not place.vertex.is_open:
                self._stop_waiting(place)
            elif wait.ticks_left:
                self._flush(place)  # The last may have stopped at packets that have gone on since.
            else:
                self._tell_hop_in_use(*place)
                self._change_hop(place)

    def lose_source(self, generation: Generation, neighbour: str) -> None:
        """Gives up what is stuck of a neighbour's packets, since its next ones take a backup."""
        if generation.routes.ordered_groups:
            self._closing.account()
            for vertex in generation.vertices:
                if vertex.is_open and neighbour in vertex.sources and neighbour in vertex.received_from:
                    vertex.received_from -= {neighbour}
                    self._give_up_stuck(vertex, are_all=not vertex.received_from)

    def receive(self, neighbour: str, generation: Generation, message: Flush | Flushed | Overtaken) -> None:
        if isinstance(message, Flushed):
            self._receive_answer(generation, message)
            return
        if not 0 <= message.entry < len(generation.vertices):
            return
        self._closing.account()
        vertex = generation.vertices[message.entry]
        if isinstance(message, Flush):
            self._pass_on(vertex, message)
        elif neighbour in vertex.received_from:
            self._give_up_stuck(vertex, are_all=False)

    def _flush(self, place: NoRoute) -> None:
        vertex, group = place
        if hop := vertex.hop_in_use(group):
            flush = Flush(
                vertex.generation.number, hop.entry, self._waits[place].serial, (self._traffic.node,)
            )
            self._traffic.send(hop.node, flush)
            if self._has_a_queue(vertex, hop):
                self._waits[place].note_queue()

    def _has_a_queue(self, vertex: Vertex, hop: Hop) -> bool:
        outbox = self._traffic.waiting.get(hop.node)
        return outbox is not None and outbox.holds_packets_of(vertex.tag)

    def _pass_on(self, vertex: Vertex, flush: Flush) -> None:
        """Sends a `Flush` after an entry's packets. Only an `Ingress` has more than one group to follow."""
        answer = Flushed(flush.generation, flush.serial, flush.trail)
        for group in vertex.ordered_groups:
            is_stuck = NoRoute(vertex, group) in self._traffic.buffer
            if vertex.was_resumed or (is_stuck and vertex.generation.superseded):
                self._receive_answer(vertex.generation, replace(answer, is_in_vain=True))
                return
            if is_stuck or vertex.held:
                return
            if hop := self._live_hop_in_use(vertex, group):
                trail = (*flush.trail, self._traffic.node)
                self._traffic.send(hop.node, Flush(flush.generation, hop.entry, flush.serial, trail))
                if self._has_a_queue(vertex, hop):
                    self._receive_answer(vertex.generation, replace(answer, is_queued=True))
                return
        self._receive_answer(vertex.generation, answer)

    def _receive_answer(self, generation: Generation, answer: Flushed) -> None:
        if answer.trail:
            if (neighbour := answer.trail[-1]) in generation.live_neighbours():
                self._traffic.send(neighbour, replace(answer, trail=answer.trail[:-1]))
            return
        for place, wait in list(self._waits.items()):
            if wait.serial == answer.serial and answer.is_queued:
                wait.note_queue()
            elif wait.serial == answer.serial and place.vertex.is_open:
                if answer.is_in_vain:
                    place.vertex.left_to_a_resume |= {place.group}
                    self._closing.changed = True
                self._change_hop(place)

    def _change_hop(self, place: NoRoute) -> None:
        vertex, group = place
        self._traffic.sort_output()
        if hop := vertex.next_hop(group):
            vertex.hops_in_use[group] = hop
        self._stop_waiting(place)
        self._traffic.open(vertex)
        self._closing.examine([vertex])

    def _stop_waiting(self, place: NoRoute) -> None:
        if self._waits.pop(place, None):
            place.vertex.flushing -= {place.group}

    def _give_up_stuck(self, vertex: Vertex, *, are_all: bool) -> None:
        for group in vertex.ordered_groups:
            self._traffic.drop_overtaken(NoRoute(vertex, group), are_all=are_all)
            self._tell_hop_in_use(vertex, group)
        if vertex.is_open and vertex.ordered_groups:
            self._traffic.open(vertex)
            self._closing.examine([vertex])

    def _tell_hop_in_use(self, vertex: Vertex, group: int) -> None:
        if hop := self._live_hop_in_use(vertex, group):
            self._traffic.send(hop.node, Overtaken(vertex.generation.number, hop.entry))

    @staticmethod
    def _live_hop_in_use(vertex: Vertex, group: int) -> Hop | None:
        hop = vertex.hop_in_use(group)
        return hop if hop and vertex.is_live(hop) and hop.node in vertex.sent_to else None
