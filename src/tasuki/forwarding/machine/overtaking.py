"""Keeps a flow in order at its registers, while its packets change hops within one generation.

An entry changes its hop for one of two reasons, and each could let later packets pass earlier ones.

**A better hop has returned.** The old one still works, so there is time to wait. The entry buffers its
packets, and sends a `Flush` behind those that went the old way. That is answered at the last register, and
goes no further than any packet that is stuck. If no answer comes in time, the stuck packets are `Overtaken`.
In a superseded generation they wait for a `Resume`, and the entry leaves its own packets to one too.

**Its hop has failed.** That node may never answer, but what it has passed on is still on its way. So the
entry buffers its packets too, and floods a `Bypass`. Once the failed hop has noticed the loss, it sends a
`Flush` to each of its own hops. One of those that has lost that node sends the `Flush` on by itself. No old
packet can follow it, since an ended session gives no more. When all have been answered, or nothing has been
heard for some time, the entry takes its backup.

Packets that are stuck would hold that up for ever. So a node that loses a source gives up whatever is stuck
on it, or behind it, as `Overtaken`.

An overtaken packet would meet the writes of later ones, and they have missed its own. So it is dropped, and
counted as lost with the failure. Packets that have no register ahead are never dropped, and wait for nothing.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from tasuki.forwarding.entries import UNRUN, Hop, Run
from tasuki.forwarding.machine.buffering import NoRoute
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Bypass, Flush, Flushed, Overtaken

# Long enough for a silent neighbour on the old way to be fenced, and its packets to take a backup.
FLUSH_WAIT_TICKS = 30
# That begins again while the packets only wait for a link. Ports are limited before a queue is this long.
_LONGEST_WAIT_TICKS = 300
_TICKS_PER_BYPASS = 2


@dataclass(slots=True)
class _Wait:
    """One for a failed hop has the entries `beyond` that, for which no answer has come yet."""

    serial: int
    beyond: list[Hop] = field(default_factory=list)
    is_overtaken: bool = False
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
        self._stopped: dict[tuple[Vertex, Flush], None] = {}  # At a standby that has yet to run its packets.
        self._serial = 0

    @property
    def needs_tick(self) -> bool:
        return bool(self._waits)

    def review(self, vertex: Vertex) -> None:
        """Notes by which hops an entry is to send now. To be called before its rule is set again."""
        for group in vertex.ordered_groups:
            place, old, new = NoRoute(vertex, group), vertex.hop_in_use(group), vertex.next_hop(group)
            wait = self._waits.get(place)
            if old is None or new is None or new == old:
                self._stop_waiting(place)
                if wait and wait.is_overtaken and new is None:
                    self._traffic.drop_overtaken(place)
                continue
            self._closing.account()
            beyond = () if vertex.is_live(old) else vertex.generation.hops_beyond.get(old, ())
            if vertex.is_live(old):
                must_wait = old.node in vertex.sent_to
            else:
                must_wait = bool(beyond) and self._traffic.has_sent(vertex, old.node)
            if not must_wait:
                vertex.hops_in_use[group] = new
                self._stop_waiting(place)
            elif wait is None or bool(wait.beyond) != bool(beyond):
                self._serial += 1
                self._waits[place] = _Wait(self._serial, list(beyond))
                vertex.flushing |= {group}
                self._flush(place)

    def tick(self) -> None:
        for place, wait in list(self._waits.items()):
            wait.ticks_left -= 1
            wait.waited_ticks += 1
            if place not in self._waits:
                continue
            if not place.vertex.is_open:
                self._stop_waiting(place)
            elif not wait.ticks_left:
                self._tell_hop_in_use(*place)
                self._change_hop(place)
            elif not (wait.beyond and wait.waited_ticks % _TICKS_PER_BYPASS):
                self._flush(place)  # The last may have stopped at packets that have gone on since.

    def retry_flushes(self) -> None:
        """Passes on each `Flush` that a standby has stopped, if that has run its packets since."""
        stopped, self._stopped = self._stopped, {}
        for vertex, flush in stopped:
            self._pass_on(vertex, flush)

    def lose_source(self, generation: Generation, neighbour: str) -> None:
        """Gives up what is stuck of a neighbour's packets, since its next ones take a backup."""
        if generation.routes.ordered_groups:
            self._closing.account()
            for vertex in generation.vertices:
                if vertex.is_open and neighbour in vertex.sources and neighbour in vertex.received_from:
                    vertex.received_from -= {neighbour}
                    self._give_up_stuck(vertex)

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
            self._give_up_stuck(vertex)

    def _flush(self, place: NoRoute) -> None:
        (vertex, group), wait = place, self._waits[place]
        number, hop = vertex.generation.number, vertex.hop_in_use(group)
        if hop and wait.beyond:
            bypass = Bypass(number, wait.serial, wait.waited_ticks, (), hop, tuple(wait.beyond))
            self.hear_bypass(vertex.generation, bypass)
        elif hop:
            self._traffic.send(hop.node, Flush(number, hop.entry, wait.serial, (self._traffic.node,)))
            if self._has_a_queue(vertex, hop):
                wait.note_queue()

    def hear_bypass(self, generation: Generation, bypass: Bypass) -> None:
        """Passes it on to all switches, and answers for the entries that it names here.

        That also probes the failed hop's links, so that the silent ones are fenced.
        """
        trail = (*bypass.trail, self._traffic.node)
        known = generation.bypasses.get(key := (trail[0], bypass.serial))
        if known and known.attempt >= bypass.attempt:
            return
        generation.bypasses[key] = passed = replace(bypass, trail=trail)
        self._closing.account()
        listeners = generation.listeners()
        for neighbour in listeners:
            if neighbour not in self._traffic.endpoints or neighbour == trail[0]:
                self._traffic.send(neighbour, passed)
        if vertex := self._own_entry(generation, bypass.lost):
            if not known and trail[0] in vertex.received_from:
                self._give_up_stuck(vertex)
            self._flush_bypassed(vertex, passed)
        for hop in bypass.beyond:
            flush = Flush(generation.number, hop.entry, bypass.serial, bypass.trail, via=hop)
            if (vertex := self._own_entry(generation, hop)) and bypass.lost.node in listeners:
                self._receive_answer(generation, replace(_answer_to(flush), is_queued=True))
            elif vertex:
                self._pass_on(vertex, flush)

    def _own_entry(self, generation: Generation, hop: Hop) -> Vertex | None:
        is_here = hop.node == self._traffic.node and 0 <= hop.entry < len(generation.vertices)
        return generation.vertices[hop.entry] if is_here else None

    def _flush_bypassed(self, vertex: Vertex, bypass: Bypass) -> None:
        """Sends a `Flush` to each hop of an entry, once it has passed on its last packet from that source."""
        listeners = vertex.generation.listeners()
        if bypass.trail[0] in listeners or vertex.held:
            return
        if any(self._is_about_to_send(vertex, group) for group in vertex.ordered_groups):
            return
        for hop in bypass.beyond:
            if hop.node in listeners:
                self._traffic.send(
                    hop.node, Flush(bypass.generation, hop.entry, bypass.serial, bypass.trail, hop)
                )

    def _is_about_to_send(self, vertex: Vertex, group: int) -> bool:
        """Whether a group has a hop, and earlier packets that a `Flush` on that hop would not follow."""
        if vertex.overtaken_at_gate and vertex.next_hop(group):
            return True
        is_bypassing = group in vertex.flushing and not self._live_hop_in_use(vertex, group)
        return is_bypassing or (
            NoRoute(vertex, group) in self._traffic.buffer and bool(vertex.next_hop(group))
        )

    def _has_a_queue(self, vertex: Vertex, hop: Hop) -> bool:
        outbox = self._traffic.waiting.get(hop.node)
        return outbox is not None and outbox.holds_packets_of(vertex.tag)

    def _pass_on(self, vertex: Vertex, flush: Flush) -> None:
        """Sends a `Flush` after an entry's packets. Only an `Ingress` has more than one group to follow."""
        answer = _answer_to(flush)
        if not flush.via and self._has_yet_to_stand_in(vertex):
            if vertex.generation.superseded and vertex.buffers_unrun:
                self._receive_answer(vertex.generation, replace(answer, is_in_vain=True))
            elif vertex.is_open:
                self._stopped[vertex, flush] = None
            return
        for group in vertex.ordered_groups:
            is_stuck = NoRoute(vertex, group) in self._traffic.buffer
            if flush.via:
                is_stuck = False  # `Overtaken` has gone ahead, so any that have no hop are another source's.
            elif vertex.was_resumed or (is_stuck and vertex.generation.superseded):
                self._receive_answer(vertex.generation, replace(answer, is_in_vain=True))
                return
            if is_stuck or vertex.held:
                return
            if self._is_about_to_send(vertex, group):
                self._receive_answer(vertex.generation, replace(answer, is_queued=True))
                return
            if hop := self._live_hop_in_use(vertex, group):
                trail = (*flush.trail, self._traffic.node)
                self._traffic.send(hop.node, replace(flush, entry=hop.entry, trail=trail))
                if self._has_a_queue(vertex, hop):
                    self._receive_answer(vertex.generation, replace(answer, is_queued=True))
                return
        self._receive_answer(vertex.generation, answer)

    def _has_yet_to_stand_in(self, vertex: Vertex) -> bool:
        """Whether this is a standby with packets that it has not run. Its owner must run no later ones."""
        if not (isinstance(action := vertex.entry.action, Run) and action.standby):
            return False
        has_passed_some_on = vertex.buffers_unrun and vertex.was_resumed
        return bool(vertex.held) or has_passed_some_on or NoRoute(vertex, UNRUN) in self._traffic.buffer

    def _receive_answer(self, generation: Generation, answer: Flushed) -> None:
        if answer.trail:
            if (neighbour := answer.trail[-1]) in generation.live_neighbours():
                self._traffic.send(neighbour, replace(answer, trail=answer.trail[:-1]))
            return
        for place, wait in list(self._waits.items()):
            if wait.serial == answer.serial and answer.is_queued:
                wait.note_queue()
            elif wait.serial == answer.serial and place.vertex.is_open:
                wait.beyond = [hop for hop in wait.beyond if hop != answer.via]
                if wait.beyond:
                    continue
                if answer.is_in_vain:
                    place.vertex.left_to_a_resume |= {place.group}
                    self._closing.changed = True
                self._change_hop(place)

    def _change_hop(self, place: NoRoute) -> None:
        vertex, group = place
        self._traffic.sort_output()
        if not self._live_hop_in_use(vertex, group):
            self._closing.stragglers.linger(place)
        if hop := vertex.next_hop(group):
            vertex.hops_in_use[group] = hop
        self._stop_waiting(place)
        self._traffic.open(vertex)
        self._closing.examine([vertex])

    def _stop_waiting(self, place: NoRoute) -> None:
        if self._waits.pop(place, None):
            place.vertex.flushing -= {place.group}

    def _give_up_stuck(self, vertex: Vertex) -> None:
        """Those that only wait to take a backup are spared while they have one."""
        for group in vertex.ordered_groups:
            place = NoRoute(vertex, group)
            if (wait := self._waits.get(place)) and wait.beyond:
                wait.is_overtaken = True
            else:
                self._traffic.drop_overtaken(place)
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


def _answer_to(flush: Flush) -> Flushed:
    return Flushed(flush.generation, flush.serial, flush.trail, via=flush.via)
