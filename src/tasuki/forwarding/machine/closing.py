"""The life of an awake entry: holding its packets, letting them go, and closing."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from functools import partial

from tasuki.forwarding.entries import TO_STANDBY, UNRUN, Deliver, Forward, Ingress, NextHop, Resume, Run
from tasuki.forwarding.machine import silences
from tasuki.forwarding.machine.barriers import Barriers
from tasuki.forwarding.machine.deliveries import Deliveries
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.leaving import Leaves
from tasuki.forwarding.machine.next_hops import NextHopGroup
from tasuki.forwarding.machine.passing import Passing
from tasuki.forwarding.machine.registers import NodeRegisters
from tasuki.forwarding.machine.traffic import NodeTraffic, NoRoute
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.machine.waits import Waits, takes_over_a_hold
from tasuki.forwarding.messages import (
    Barrier,
    Close,
    Confirm,
    Flush,
    InBand,
    Passed,
    Silence,
    Vacated,
    Waited,
)

# How many ticks an entry that reaches only some ports refuses firmly. Its links or a repair may soon come.
FIRM_REFUSAL_TICKS = 40
# So many entries are examined even in a turn that is out of time, so small changes never wait for large ones.
_LEAST_EXAMINED = 32


class Closing:
    """Entries are examined only when something that they may wait for has happened.

    `changed` is set whenever some generation's progress changes. Dictionaries stand in for sets of
    entries, so that a simulation replays exactly.

    Once the node's turn `is_out_of_time`, the entries are `put_off` until the next. Packets may move
    meanwhile, since an entry's rule never waits for its examination.
    """

    def __init__(
        self, traffic: NodeTraffic, registers: NodeRegisters, is_out_of_time: Callable[[], bool]
    ) -> None:
        self.changed = False
        self.put_off: dict[Vertex, None] = {}
        self.to_examine: dict[Vertex, None] = {}
        self.behind_packets: dict[Vertex, None] = {}
        self.releasing: dict[Vertex, None] = {}
        self.firm_refusal_ticks: dict[Vertex, int] = {}
        self.waits = Waits()
        self.deliveries = Deliveries(traffic, registers.account)
        self._resuming: dict[Vertex, NoRoute] = {}
        self._resumes_of: dict[Vertex, list[Vertex]] = {}
        self._has_news_for_resumes = False
        self._closed_edges: dict[NodeGeneration, Counter[NextHop]] = {}  # Their `Close` is yet to be sent.
        self.passing = Passing(traffic, registers.account, self._resumes_of)
        self.barriers = Barriers(traffic, registers, self.passing, self.examine)
        registers.quiesce, registers.note_passed = self.barriers.quiesce, self.passing.note
        self.leaves = Leaves(traffic, registers, self.barriers, self.examine)
        self.account = registers.account
        self._traffic = traffic
        self._registers = registers
        self._is_out_of_time = is_out_of_time
        self._leads_only_to_switches = partial(_leads_only_to_switches, traffic.links)

    def wake(self, generation: NodeGeneration, held: Mapping[int, NodeGeneration]) -> None:
        """`held` are all the node's generations."""
        generation.awake = True
        self.waits.wake(generation)
        self.deliveries.wake(generation)
        for vertex in generation.vertices:
            action = vertex.entry.action
            if isinstance(action, Resume) and (end := _resumed_group(generation, action, held)):
                self._resuming[vertex] = end
                self._resumes_of.setdefault(end.vertex, []).append(vertex)
                if takes_over_a_hold(vertex, end):
                    end.vertex.is_handed_on = True
                    self._registers.review(end.vertex.generation)
            elif isinstance(action, Ingress):
                self._traffic.ports.wake(vertex)
        for vertex in generation.vertices:
            if isinstance(vertex.entry.action, Run | Deliver):
                vertex.holding = self._must_wait(vertex)
            self._traffic.open(vertex)
        self.examine(generation.vertices)

    def examine(self, vertices: Iterable[Vertex]) -> None:
        self.to_examine.update(dict.fromkeys(vertices))

    @property
    def settled(self) -> bool:
        traffic = self._traffic
        has_news = traffic.buffer.news or traffic.newly_holding or traffic.holds.is_filling
        has_news = has_news or self.deliveries.has_news or self._has_news_for_resumes
        return self._registers.settled and self.barriers.settled and not (self.to_examine or has_news)

    def settle(self) -> None:
        traffic, registers = self._traffic, self._registers
        examined = 0
        while not self.settled:
            if traffic.buffer.news or self._has_news_for_resumes:
                self._has_news_for_resumes = False
                self.examine(self._resuming)
            if traffic.buffer.news:
                traffic.buffer.news, self.changed = False, True
                self.examine(self.behind_packets)
            if self.deliveries.has_news or traffic.holds.is_filling:
                traffic.holds.is_filling = False
                self.examine(self.deliveries.settle())
            while traffic.newly_holding:
                registers.review(traffic.newly_holding.pop().generation)
            stirred, has_news = registers.settle()
            self.changed |= has_news
            vertices, self.to_examine = [*self.to_examine, *stirred], {}
            for vertex in dict.fromkeys(vertices):
                if vertex.is_open and (examined := examined + 1) > _LEAST_EXAMINED and self._is_out_of_time():
                    self.put_off[vertex] = None
                elif vertex.is_open:
                    self.put_off.pop(vertex, None)
                    self._move_on(vertex)
            self.barriers.settle()
            self._send_closes()
            self.leaves.settle()

    def tick(self) -> None:
        self.examine(self.waits.tick())
        self.deliveries.tick()
        self.barriers.tick()
        self.examine(self.leaves.emptying)
        for vertex, backups in self.waits.leave_backups().items():
            self.passing.tell(vertex.generation, backups)
            self._traffic.open(vertex)
            self.examine([vertex])
        for vertex, left in self.firm_refusal_ticks.items():
            self.firm_refusal_ticks[vertex] = max(left - 1, 0)
            if left == 1:
                self.examine([vertex])

    def next_turn(self) -> None:
        self._traffic.sort_output()
        self._traffic.loop.begin_turn()
        vertices, self.releasing = list(self.releasing), {}
        if self._traffic.holds.deferring:
            self.account()
            self.releasing = self._left_for_later_turns(vertices)
            vertices = [vertex for vertex in vertices if vertex not in self.releasing]
            # Entries share their segment's time, so each must go first in its turn.
            vertices = vertices[1:] + vertices[:1]
        self._traffic.holds.time_deferrals()
        self.examine([*self.put_off, *vertices])

    def _left_for_later_turns(self, vertices: list[Vertex]) -> dict[Vertex, None]:
        """Deployments with deferred packets get a turn each, or links would wait for all of them at once."""
        deferring = [vertex for vertex in vertices if vertex in self._traffic.holds.deferring]
        return {
            vertex: None
            for vertex in deferring
            if vertex.generation.routes.deployment != deferring[0].generation.routes.deployment
        }

    def hear_close(self, neighbour: str, generation: NodeGeneration, close: Close, edges: int) -> None:
        if (vertex := _fed_by(neighbour, generation, close.entry)) is None:
            return
        edges = min(edges, vertex.sources[neighbour])
        vertex.sources[neighbour] -= edges
        if not vertex.sources[neighbour]:
            del vertex.sources[neighbour]
        generation.inbound[neighbour] -= edges
        if not generation.inbound[neighbour]:
            self._traffic.send(neighbour, Confirm(generation.number))
        self.examine([vertex])

    def receive(self, neighbour: str, generation: NodeGeneration, word: InBand) -> None:
        if (vertex := _fed_by(neighbour, generation, word.entry)) is None:
            return
        match word:
            case Flush():
                vertex.flushes[NextHop(neighbour, word.senders_entry)] = word.missed
                self.examine([vertex])
            case Waited():
                self._traffic.groups.announce_age(vertex, word.age_s)
            case Barrier():
                self.barriers.hear(neighbour, vertex, word)
            case Passed():
                self.passing.hear(vertex, word)
            case Vacated():
                self.leaves.hear_vacated(neighbour, vertex, word)
            case Silence():
                vertex.has_heard_of_silence = word.stands
                self.examine(generation.vertices)

    def flush(self, vertex: Vertex, missed: int) -> None:
        """Says that only racks which lack the generation `missed`, or a failure, keep an entry open."""
        if missed > vertex.flushed_for:
            vertex.flushed_for, self.deliveries.has_news = missed, True
            self._traffic.sort_output()
            self._send_flush(vertex, vertex.live_hops())
            self._has_news_for_resumes = True
            self.examine([vertex, *self.waits.behind(vertex)])

    def repeat_flushes(self, generation: NodeGeneration, neighbour: str) -> None:
        """Tells a neighbour that has returned what it may have missed."""
        for vertex in generation.vertices:
            if vertex.flushed_for and vertex.is_open:
                self._send_flush(vertex, [hop for hop in vertex.hops() if hop.node == neighbour])

    def _send_flush(self, vertex: Vertex, hops: Iterable[NextHop]) -> None:
        for hop in hops:
            flush = Flush(vertex.generation.number, hop.entry, vertex.index, vertex.flushed_for)
            self._traffic.send(hop.node, flush)

    def retire(self, vertex: Vertex) -> None:
        """Marks an entry closed, and wakes the entries that waited for it."""
        vertex.closed = True
        vertex.generation.open_vertices.discard(vertex)
        self.put_off.pop(vertex, None)
        self._traffic.holds.retire(vertex)
        self.behind_packets.pop(vertex, None)
        self.firm_refusal_ticks.pop(vertex, None)
        if end := self._resuming.pop(vertex, None):
            self._resumes_of[end.vertex].remove(vertex)
            if not self._resumes_of[end.vertex]:
                del self._resumes_of[end.vertex]
        self.deliveries.retire(vertex)
        self.barriers.retire(vertex)
        self.leaves.retire(vertex)
        self._has_news_for_resumes |= bool(self._resuming)
        self.examine(self.waits.retire(vertex))
        if vertex.registers:
            self._registers.review(vertex.generation)

    def forget(self, generation: NodeGeneration) -> None:
        """Drops what is left of a removed generation, once its entries have retired."""
        self.barriers.forget(generation)
        self.leaves.forget(generation)

    def _must_wait(self, vertex: Vertex) -> bool:
        if isinstance(vertex.entry.action, Deliver):
            return self.deliveries.must_wait(vertex)
        if vertex.duty is not Duty.RUN:
            return vertex.duty is Duty.HOLD
        return self._is_overdue(vertex) or self.waits.must_wait(vertex)

    def _is_overdue(self, run: Vertex) -> bool:
        """Whether it awaits a receipt for too long. Packets that lack processor time make receipts late."""
        return run.gate is not None and run.gate.is_overdue and run not in self._traffic.holds.deferring

    def _move_on(self, vertex: Vertex) -> None:
        if not vertex.holding and vertex.duty is Duty.RUN and self._is_overdue(vertex):
            self._traffic.holds.hold_again(vertex)
        may_go = vertex.holding and not self._must_wait(vertex)
        if may_go and vertex not in self.releasing:
            if isinstance(vertex.entry.action, Deliver):
                self.deliveries.pass_earlier(vertex)
            self._traffic.holds.release(vertex)
            self.examine(self.waits.behind(vertex))
            self.deliveries.has_news |= isinstance(vertex.entry.action, Deliver)
            if vertex.holding:
                self.releasing[vertex] = None
        if vertex.entry.watched:
            silences.review_stream(vertex, self._traffic)
        self._refuse_while_stuck(vertex)
        self.waits.review_backups(vertex)
        self._review_flush(vertex)
        if vertex.is_handed_on:
            self.examine(self._resumes_of.get(vertex, ()))
        self.barriers.move_on(vertex)
        is_behind_a_backlog = self._is_behind_a_backlog(vertex)
        if vertex.buffered and not is_behind_a_backlog:
            self._let_buffered_go(vertex)
        self.leaves.review(vertex)
        if is_behind_a_backlog or vertex.has_input or vertex.held or self._is_still_resuming(vertex):
            return
        if not self._registers.may_close(vertex):
            return
        if self._may_yet_send(vertex):
            self.behind_packets[vertex] = None
        else:
            self._close(vertex)

    def _review_flush(self, vertex: Vertex) -> None:
        """Sends `Flush` once nothing more is sure to come to an entry, behind what it has yet to run."""
        missed = 0
        if (end := self._resuming.get(vertex)) and not (end in self._traffic.buffer and vertex.next_hop(0)):
            has_packets = end in self._traffic.buffer or (end.vertex.is_handed_on and end.vertex.held)
            missed = 0 if has_packets else end.vertex.flushed_for
            if not (
                vertex.is_relocating or self._is_beside_its_rack(vertex) or _is_sure_of_more(vertex, end)
            ):
                missed = max(missed, vertex.generation.number if vertex.entry.turn else 0)
        elif not end and (vertex.flushes or vertex.entry.turn):
            missed = _flushed_by_all_sources(vertex)
        if missed > vertex.flushed_for and self._traffic.holds.has_caught_up(vertex):
            self.flush(vertex, missed)

    def _is_beside_its_rack(self, resume: Vertex) -> bool:
        return all(node in self._traffic.links.endpoints for node in resume.edges_out)

    def review_refusals(self, generation: NodeGeneration) -> None:
        """Updates a generation's refusals at once, and not only when its entries are next examined."""
        for vertex in generation.vertices:
            if vertex.is_open:
                self._refuse_while_stuck(vertex)

    def _refuse_while_stuck(self, vertex: Vertex) -> None:
        """Asks an entry's sources to buffer their packets while it can pass no packet on.

        So packets wait as near their ingress as they can. There they have the most ways left, any version can
        take them, and they do not die with this switch.

        A relay whose only hop is a rack never refuses. Each flow's packets for a lost rack then wait in one
        place, and so keep their order through the rack's restart.
        """
        generation = vertex.generation
        may_be_stuck = generation.dead or generation.refused or vertex.duty is not Duty.RUN
        if generation.superseded or not (may_be_stuck or vertex.has_refused or self._traffic.links.suspects):
            return
        carries_packets = isinstance(vertex.entry.action, Forward | Run) and not vertex.entry.watched
        if not carries_packets or self._is_last_way_to_a_rack(vertex):
            return
        is_stuck, is_soft = vertex.has_no_way_on or self._is_about_to_be_stuck(vertex), False
        is_stuck |= self._may_never_run(vertex)
        if not is_stuck and self._strands_some(vertex):
            is_stuck, is_soft = True, not self.firm_refusal_ticks.setdefault(vertex, FIRM_REFUSAL_TICKS)
        else:
            self.firm_refusal_ticks.pop(vertex, None)
        if vertex.was_vacated:
            is_stuck = is_soft = False
        refusal = is_stuck, is_soft, is_stuck and not is_soft and self._awaits_a_receipt(vertex)
        if refusal != (vertex.has_refused, vertex.has_softened, vertex.refuses_for_a_receipt):
            vertex.has_refused, vertex.has_softened, vertex.refuses_for_a_receipt = refusal
            for source in generation.listening_sources(vertex):
                self._traffic.send(source, vertex.refusal)

    def stops_packets(self, vertex: Vertex) -> bool:
        """Whether a failure has left an entry where it had better get no packets."""
        self._refuse_while_stuck(vertex)  # A session may have ended since it was last examined.
        return (vertex.has_refused and not vertex.has_softened) or vertex.has_no_way_on

    def _awaits_a_receipt(self, vertex: Vertex) -> bool:
        """Whether an entry, or one that refuses its packets, is an owner whose receipt is overdue."""
        is_late = self._is_overdue(vertex) or vertex.has_a_group(_is_refused_for_a_receipt)
        return is_late and vertex.duty is Duty.RUN

    def resumed_hops(self, generation: NodeGeneration) -> set[NextHop]:
        """Returns the hops of the entries whose buffered packets a later generation takes."""
        resumed = (vertex for vertex in self._resumes_of if vertex.generation is generation)
        return set[NextHop]().union(*(vertex.hops() for vertex in resumed))

    def _is_last_way_to_a_rack(self, vertex: Vertex) -> bool:
        is_relay, endpoints = isinstance(vertex.entry.action, Forward), self._traffic.links.endpoints
        return is_relay and all(node in endpoints for node in vertex.edges_out)

    def _is_about_to_be_stuck(self, vertex: Vertex) -> bool:
        """Whether each of its ways to a register is lost, silent or refusing. Its packets may be passed."""
        hops = {hop for group in vertex.ordered_groups for hop in vertex.entry.groups[group]}
        generation, suspects = vertex.generation, self._traffic.links.suspects
        refusing = {hop for hop in hops if hop in generation.refused and not generation.refused[hop].is_soft}
        willing = filter(generation.is_live, hops - refusing)
        return bool(hops) and vertex.duty is not Duty.PASS and all(hop.node in suspects for hop in willing)

    def _may_never_run(self, vertex: Vertex) -> bool:
        """Whether a holder awaits cells, a vote or a receipt beside a failure. It refuses meanwhile."""
        if vertex.duty is Duty.RUN:
            return self._is_overdue(vertex)
        action, generation = vertex.entry.action, vertex.generation
        if not (isinstance(action, Run) and vertex.duty is Duty.HOLD) or action.is_resumed:
            return False
        if action.standby:
            return silences.is_cut_off(vertex, self._traffic)
        return vertex.has_refused or not self._traffic.links.suspects.isdisjoint(generation.neighbours)

    def _strands_some(self, vertex: Vertex) -> bool:
        """Whether this switch has lost all other switches, and an entry needs them for some of its ports.

        The entry cannot tell which packets are for such ports before it has run them, and then they have no
        way out. So the other packets wait too, if that helps. A port that is merely down does not count.
        """
        generation, endpoints = vertex.generation, self._traffic.links.endpoints
        if any(neighbour not in endpoints for neighbour in generation.live_neighbours()):
            return False
        return vertex.has_a_group(self._leads_only_to_switches)

    def _is_behind_a_backlog(self, vertex: Vertex) -> bool:
        """Has the newest `Ingress` of a port take a turn with its backlog. Says whether any is left."""
        if not vertex.has_backlog or self._traffic.ports.has_successor(vertex):
            return False
        if vertex not in self.releasing and self._traffic.ports.take_backlog(vertex):
            self.releasing[vertex] = None
        if vertex.has_backlog:
            self.behind_packets[vertex] = None
        else:
            self.behind_packets.pop(vertex, None)
        return vertex.has_backlog

    def _let_buffered_go(self, vertex: Vertex) -> None:
        """Sends on the packets whose hop has come back, unless a later `Ingress` is to take them."""
        if self._traffic.ports.has_successor(vertex):
            return
        if vertex not in self.releasing and self._traffic.groups.send_buffered(vertex):
            self.releasing[vertex] = None
        self.barriers.move_on(vertex)

    def _may_yet_send(self, vertex: Vertex) -> bool:
        """Whether it has packets that wait for a link, or for a hop to return. Its edges must stay open."""
        if vertex in self.releasing or vertex.is_moving:
            return True
        for place in self._traffic.buffer.places_of(vertex):
            hops = vertex.entry.groups.get(place.group, ())
            if any(hop.node in vertex.generation.recovering for hop in hops):
                return True
        return self._traffic.links.has_packets_of(vertex)

    def _is_still_resuming(self, vertex: Vertex) -> bool:
        """Takes what is buffered. More can come until the entry with no route has closed."""
        if (end := self._resuming.get(vertex)) is None:
            return False
        if self._traffic.ports.has_successor(end.vertex):
            return False
        if self.barriers.are_at(end.vertex):  # The packets behind it stay in the routes that deliver first.
            self.passing.note(end.vertex, goes_on=False)
        if vertex not in self.releasing:
            self._traffic.groups.resume(vertex, end)
        if end in self._traffic.buffer:
            self.releasing[vertex] = None
        return end in self._traffic.buffer or not end.vertex.closed

    def _close(self, vertex: Vertex) -> None:
        generation = vertex.generation
        self.retire(vertex)
        self._traffic.loop.set_rule(vertex.tag, None)
        self._closed_edges.setdefault(generation, Counter()).update(vertex.hops())
        self.changed |= not generation.open_vertices

    def _send_closes(self) -> None:
        """Each entry's edge to a hop has its own `Close`. They are all alike, and are sent together."""
        closed_edges, self._closed_edges = self._closed_edges, {}
        for generation, by_hop in closed_edges.items():
            for hop, edges in by_hop.items():
                if generation.is_live(hop):
                    self._traffic.send(hop.node, Close(generation.number, hop.entry), edges)
                    generation.outbound[hop.node] -= edges


def _fed_by(neighbour: str, generation: NodeGeneration, index: int) -> Vertex | None:
    """Returns an entry, if it has an open edge from a neighbour."""
    vertex = generation.vertices[index] if 0 <= index < len(generation.vertices) else None
    return vertex if vertex and vertex.is_open and neighbour in vertex.sources else None


def _is_refused_for_a_receipt(group: NextHopGroup) -> bool:
    return any(each.is_for_a_receipt for each in filter(None, map(group.generation.refused.get, group.hops)))


def _leads_only_to_switches(links: LinkStates, group: NextHopGroup) -> bool:
    return (
        group.number != TO_STANDBY
        and bool(group.hops)
        and all(h.node not in links.endpoints for h in group.hops)
    )


def _is_sure_of_more(resume: Vertex, end: NoRoute) -> bool:
    """Whether a `Resume` has yet to get packets that an owner hands on, perhaps with no failure."""
    is_handed_on = end.group == UNRUN and end.vertex.is_handed_on
    return is_handed_on and bool(end.vertex.held or end.vertex.has_input) and bool(resume.next_hop(0))


def _flushed_by_all_sources(vertex: Vertex) -> int:
    """Returns the newest generation for which a `Flush` has come on each of an entry's open edges, or 0.

    An entry for resumed packets awaits no edge that is down, or its port would wait until there is a leader.
    """
    generation, is_resumed, missed = vertex.generation, bool(vertex.entry.turn), []
    for source, open_edges in vertex.sources.items():
        if is_resumed and source in generation.dead:
            continue
        if len(vertex.flushes) < open_edges:
            return 0
        heard = sorted((each for edge, each in vertex.flushes.items() if edge.node == source), reverse=True)
        missed.append(heard[open_edges - 1] if len(heard) >= open_edges else 0)
    return min(missed, default=generation.number if is_resumed else 0)


def _resumed_group(
    generation: NodeGeneration, resume: Resume, held: Mapping[int, NodeGeneration]
) -> NoRoute | None:
    """None if the older generation has gone. Another tenant's packets can never be resumed."""
    older = held.get(resume.generation)
    if older is None or older.routes.deployment != generation.routes.deployment:
        return None
    return NoRoute(older.vertices[resume.entry], resume.group) if resume.entry < len(older.vertices) else None
