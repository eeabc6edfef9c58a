"""Moves flows off the entries that are leaving, in order and with none lost, and proves those entries idle.

An entry is *leaving* if its switch is (`outages.py`), or if one of its groups has a leaving hop and no other
that lives. It then sends `Leave` to its sources. So the request travels back to the group that has a choice,
which takes its first hop that is not leaving, behind a barrier.

**No flow stops for it.** A group with no other hop goes on using a leaving one, until its own sources have
moved. An `Ingress` has no sources, and never gives up its last hop.

**A vacated entry gets no packet.** A node answers `Vacated` behind its last packet, once none of its entries
uses the hop, and does not use it again while that `Leave` stands. An entry is vacated when each source has
answered its present `Leave`, has closed or is suspended, and it has no packet and no barrier left. A source
that is only cut off has not answered, and a `Leave` outlasts a cut.

`tests/model/rideout` checks these rules, and refutes simpler ones.
"""

from collections.abc import Callable, Iterable, Mapping

from tasuki.forwarding.entries import TO_STANDBY, NextHop
from tasuki.forwarding.machine.barriers import Barriers
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.next_hops import NextHopGroup, in_order, users_of
from tasuki.forwarding.machine.registers import NodeRegisters
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.messages import Leave, Vacated


class Leaves:
    """`emptying` has the entries that only their own packets keep from being vacated."""

    def __init__(
        self,
        traffic: NodeTraffic,
        registers: NodeRegisters,
        barriers: Barriers,
        examine: Callable[[Iterable[Vertex]], None],
    ) -> None:
        self.emptying: dict[Vertex, None] = {}
        self._reviewed: dict[NodeGeneration, list[Vertex]] = {}
        self._traffic, self._registers, self._barriers, self._examine = traffic, registers, barriers, examine

    def review(self, vertex: Vertex) -> None:
        """Takes an open entry's next steps, both as one that may be leaving and as a source."""
        generation = vertex.generation
        if generation.order or generation.leaves or vertex.is_leaving or vertex.is_aside:
            self._registers.account()
            before = vertex.has_to_leave, vertex.is_leaving, vertex.is_vacated
            self._review_leave(vertex)
            self._review_vacancy(vertex)
            self._reviewed.setdefault(generation, []).append(vertex)
            if vertex.registers and before != (vertex.has_to_leave, vertex.is_leaving, vertex.is_vacated):
                self._registers.review(generation)
        if vertex.keeps_its_turn and not vertex.held:
            vertex.keeps_its_turn = False
            self._registers.review(generation)

    def retire(self, vertex: Vertex) -> None:
        """An entry that closes may have been the last here to use a hop."""
        self.emptying.pop(vertex, None)
        if vertex.generation.leaves or vertex.generation.order:
            self._reviewed.setdefault(vertex.generation, []).append(vertex)

    def forget(self, generation: NodeGeneration) -> None:
        self._reviewed.pop(generation, None)

    def settle(self) -> None:
        """Takes the next steps for the groups of the entries that have been reviewed, once for each group."""
        reviewed, self._reviewed = self._reviewed, {}
        for generation, vertices in reviewed.items():
            groups = in_order(set[NextHopGroup]().union(*(vertex.groups.values() for vertex in vertices)))
            groups = [group for group in groups if group.is_open]
            self._review_vacancies(generation, groups)
            self._vacate_hops(generation, groups)

    def hear_vacated(self, neighbour: str, vertex: Vertex, word: Vacated) -> None:
        if vertex.is_leaving and word.serial == vertex.leave_serial:
            vertex.vacated_by |= {neighbour}
            self._examine([vertex])

    def repeat_answers(self, generation: NodeGeneration, neighbour: str, standing: Mapping[int, int]) -> None:
        """Takes the `Leave`s that stand at a neighbour that is rebound. Its vacated entries stay so."""
        for hop in generation.hops_on(neighbour):
            was_vacated = hop in generation.vacated_hops
            generation.note_leave(hop, standing.get(hop.entry, 0))
            if was_vacated and hop in generation.leaves:
                self._vacate(generation, hop)

    def _review_leave(self, vertex: Vertex) -> None:
        generation = vertex.generation
        vertex.has_to_leave = vertex.may_leave and bool(generation.order or vertex.has_a_group(_is_stranded))
        to_standby = vertex.groups.get(TO_STANDBY)
        cannot_pass_on = vertex.duty is Duty.PASS and to_standby is not None and _has_no_way(to_standby)
        is_leaving = vertex.has_to_leave or (vertex.may_leave and (vertex.is_aside or cannot_pass_on))
        if is_leaving == vertex.is_leaving:
            return
        vertex.is_leaving, vertex.was_vacated = is_leaving, False
        vertex.leave_serial += is_leaving
        for source in generation.listening_sources(vertex):
            vertex.vacated_by -= {source}
            self._traffic.send(source, Leave(generation.number, vertex.index, vertex.standing_leave))

    def _review_vacancy(self, vertex: Vertex) -> None:
        gets_no_packet = vertex.is_leaving and vertex.vacated_by.issuperset(vertex.sources)
        is_vacated = gets_no_packet and not self._has_work(vertex)
        if gets_no_packet and not is_vacated:
            self.emptying[vertex] = None
        else:
            self.emptying.pop(vertex, None)
        if is_vacated != vertex.is_vacated:
            vertex.is_vacated = is_vacated
            self._examine([vertex])
        vertex.was_vacated |= is_vacated

    def _has_work(self, vertex: Vertex) -> bool:
        if vertex.gate:
            self._registers.reclaim(vertex.generation)
        if vertex.held or vertex.gated_packets or vertex.buffered:
            return True
        return self._traffic.links.has_packets_of(vertex) or self._barriers.are_at(vertex)

    def _review_vacancies(self, generation: NodeGeneration, groups: list[NextHopGroup]) -> None:
        occupied = {vertex for vertex in generation.open_vertices if not vertex.is_vacated}
        changed = [group for group in groups if group.is_vacated != occupied.isdisjoint(group.users)]
        generation.groups.note_change(changed)
        for vertex in users_of([group for group in changed if _change_vacancy(group)]):
            if vertex.is_open:
                self._traffic.open(vertex)
                self._examine([vertex])
        for group in groups:
            if group.is_vacated:
                group.use(None)  # The barriers of its entries' sources have seen its last packets arrive.

    def _vacate_hops(self, generation: NodeGeneration, groups: list[NextHopGroup]) -> None:
        asking = (hop for group in groups for hop in group.hops if hop in generation.leaves)
        unanswered = [hop for hop in asking if hop not in generation.vacated_hops and generation.is_live(hop)]
        awaited = set(self._barriers.hops_awaited_in(generation)) if unanswered else set()
        for hop in dict.fromkeys(unanswered):
            if hop not in awaited and not any(_uses(group, hop) for group in generation.groups.with_hop(hop)):
                self._vacate(generation, hop)

    def _vacate(self, generation: NodeGeneration, hop: NextHop) -> None:
        generation.note_vacated(hop)
        self._traffic.send(hop.node, Vacated(generation.number, hop.entry, generation.leaves[hop]))


def _change_vacancy(group: NextHopGroup) -> bool:
    """Says whether the group needs new rules, as it gains or loses a last resort."""
    ways, group.is_vacated = group.ways(), not group.is_vacated
    if ways != group.ways():
        return True
    if group.number != TO_STANDBY and (hop := group.next_hop()):
        group.use(hop)  # Its rules have gone on naming that hop.
    return False


def _uses(group: NextHopGroup, hop: NextHop) -> bool:
    """Whether a hop has a group's earlier packets, or would get its next."""
    is_on_duty = group.number != TO_STANDBY or group.users[0].duty is Duty.PASS
    return is_on_duty and group.is_open and hop in (group.hop_in_use, *group.ways()[:1])


def _has_no_way(group: NextHopGroup) -> bool:
    """Whether a group has a leaving or suspended hop, and no other live one."""
    staying = [hop for hop in group.hops if hop not in group.generation.leaves]
    return len(staying) < len(group.hops) and not any(map(group.generation.is_live, staying))


def _is_stranded(group: NextHopGroup) -> bool:
    return group.number != TO_STANDBY and _has_no_way(group)
