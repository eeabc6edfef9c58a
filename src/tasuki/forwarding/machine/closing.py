"""The life of an awake entry: holding its packets, passing register writes on, and closing."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tasuki.forwarding.entries import (
    TO_STANDBY,
    Deliver,
    Export,
    Forward,
    Import,
    Ingress,
    Resume,
    Run,
)
from tasuki.forwarding.machine.generation import Gate, Generation, Vertex
from tasuki.forwarding.machine.receipts import Receipts
from tasuki.forwarding.machine.registers import Registers, Update
from tasuki.forwarding.machine.traffic import NoRoute, Traffic
from tasuki.forwarding.machine.waits import Waits
from tasuki.forwarding.messages import Close, Confirm, Order, Repeat, Writes
from tasuki.p4 import is_added

# How many ticks an entry that reaches only some ports refuses firmly. Its links or a repair may soon come.
FIRM_REFUSAL_TICKS = 40
# How many a holder that has stood still allows for its links to return, and to bring an `Ahead` or a `Claim`.
WAKING_TICKS = 30


class Closing:
    """Entries are examined only when something that they may wait for has happened.

    `changed` is set whenever some generation's progress changes. Dictionaries stand in for sets of
    entries, so that a simulation replays exactly.
    """

    def __init__(self, traffic: Traffic, registers: Registers) -> None:
        self.changed = False
        self.to_examine: dict[Vertex, None] = {}
        self.behind_packets: dict[Vertex, None] = {}
        self.releasing: dict[Vertex, None] = {}
        self.firm_refusal_ticks: dict[Vertex, int] = {}
        self.waking_ticks: dict[Vertex, int] = {}
        self.with_broken_streams: set[Generation] = set()
        self.waits = Waits()
        self.receipts = Receipts(traffic, registers)
        self._traffic = traffic
        self._registers = registers
        self._resuming: dict[Vertex, NoRoute] = {}

    def wake(self, generation: Generation, held: Mapping[int, Generation]) -> None:
        """`held` are all the node's generations."""
        generation.awake = True
        self.waits.wake(generation)
        for vertex in generation.vertices:
            action = vertex.entry.action
            if isinstance(action, Export) and action.hand_over:
                self.export(self._registers.begin_hand_over(vertex))
            elif isinstance(action, Resume) and (end := _resumed_group(generation, action, held)):
                self._resuming[vertex] = end
            elif isinstance(action, Ingress):
                self._traffic.ports.wake(vertex)
        for vertex in generation.vertices:
            if isinstance(action := vertex.entry.action, Run):
                vertex.holding = bool(vertex.registers)  # Until it is examined, and found to have its cells.
            elif isinstance(action, Deliver):
                vertex.holding = self._must_wait(vertex)
            self._traffic.open(vertex)
        self._carry_take_overs(generation.vertices)
        self.examine(generation.vertices)

    def examine(self, vertices: Iterable[Vertex]) -> None:
        self.to_examine.update(dict.fromkeys(vertices))

    def settle(self) -> None:
        buffer, stirred = self._traffic.buffer, self.receipts.stirred
        while self.to_examine or buffer.news or stirred:
            self.examine(user for gate in stirred for user in self._registers.sharing(gate.runs[0]))
            stirred.clear()
            if buffer.news:
                buffer.news, self.changed = False, True
                self.examine([*self._resuming, *self.behind_packets])
            vertices, self.to_examine = self.to_examine, {}
            for vertex in vertices:
                if vertex.is_open:
                    self._move_on(vertex)

    def tick(self) -> None:
        self.receipts.tick()
        self.examine(self.waits.tick())
        for vertex, left in self.firm_refusal_ticks.items():
            self.firm_refusal_ticks[vertex] = max(left - 1, 0)
            if left == 1:
                self.examine([vertex])
        for vertex, left in list(self.waking_ticks.items()):
            self.waking_ticks[vertex] = left - 1
            if left == 1:
                del self.waking_ticks[vertex]
                vertex.is_waking = False
                self.examine(self._registers.sharing(vertex))

    def give_up_order(self) -> bool:
        """Has deliveries wait for older ones no longer. Says whether they have all been made."""
        self.examine(deliveries := self.waits.give_up_deliveries())
        return not any(vertex.held for vertex in deliveries)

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
        self.examine(vertices)

    def _left_for_later_turns(self, vertices: list[Vertex]) -> dict[Vertex, None]:
        """Deployments with deferred packets get a turn each, or links would wait for all of them at once."""
        deferring = [vertex for vertex in vertices if vertex in self._traffic.holds.deferring]
        return {
            vertex: None
            for vertex in deferring
            if vertex.generation.routes.deployment != deferring[0].generation.routes.deployment
        }

    def receive_close(self, neighbour: str, vertex: Vertex, close: Close) -> None:
        generation = vertex.generation
        vertex.sources.remove(neighbour)
        vertex.whole |= close.whole
        generation.inbound[neighbour] -= 1
        if not generation.inbound[neighbour]:
            self._traffic.send(neighbour, Confirm(generation.number))
        self.to_examine[vertex] = None

    def receive_writes(self, vertex: Vertex, writes: Writes) -> None:
        register, action = writes.register, vertex.entry.action
        if isinstance(action, Forward):
            self._pass_on(vertex, writes)
        elif isinstance(action, Import) and any(r.id == register for r in vertex.registers):
            self.account()
            if not (action.hand_over or self._registers.can_follow(writes)):
                self._ask_for_a_whole_copy(vertex)
                return
            self.export(self._registers.apply(writes))
            if not (action.hand_over or is_added(register.partition(":")[2])):
                self.receipts.due[vertex] = None
            is_whole = writes.replace or writes.since is not None
            if is_whole and not action.hand_over:
                vertex.generation.confirmed.add(register)
                self.changed = True
            if is_whole:
                self.examine(self._registers.sharing(vertex))
            if vertex.generation.behind:
                self.review_lag(vertex.generation)

    def _ask_for_a_whole_copy(self, import_: Vertex) -> None:
        """Asks once. If that is lost, the route has broken, and `hand_overs.py` takes over."""
        if not import_.attempt:
            import_.attempt = 1
            for source in import_.entry.sources:
                self._traffic.send(source, Repeat(import_.generation.number, import_.index, import_.attempt))

    def review_lag(self, generation: Generation) -> None:
        """Notes with which registers a standby is behind, and has its entries act on that."""
        if (behind := self._registers.behind(generation)) != generation.behind:
            generation.behind, self.changed = behind, True
            self.examine(generation.vertices)

    def account(self) -> None:
        """Takes in all that the loop has done: its output, its counts, and its writes to registers."""
        self._traffic.sort_output()
        ran = sorted(self._traffic.collect_counts(), key=lambda v: (v.generation.number, v.tag))
        for vertex in ran:
            self.note_use(vertex, {})
        self.receipts.stamp(ran)

    def doubt_standbys(self, generation: Generation) -> None:
        """Has the owners run nothing more until their standbys have answered."""
        self.account()
        for gate in dict.fromkeys(generation.gates.values()):
            if gate.has_begun and not gate.is_open and any(run.is_open for run in gate.runs):
                self.export(self._registers.raise_stamps(gate.registers, generation))
                self.receipts.doubt(gate)

    def doubt_breaks(self, generation: Generation) -> None:
        """Keeps a holder from taking its own silence for the other's, or the other's for its death."""
        for vertex in generation.vertices:
            action = vertex.entry.action
            if not isinstance(action, Export | Import) or action.hand_over:
                continue
            if vertex.break_before is None and vertex.break_after is None:
                vertex.is_waking, self.waking_ticks[vertex] = True, WAKING_TICKS

    def review_gate(self, gate: Gate) -> None:
        if self.receipts.is_out_of_date(gate):
            self.account()
            self.receipts.review(gate)

    def note_use(self, run: Vertex, orders: Mapping[str, Order]) -> None:
        """Stamps and exports what has been written to a `Run`'s registers, by packets and by `orders`."""
        generation, action = run.generation, run.entry.action
        reported = len(generation.took_over)
        updates = list(
            self._registers.note_use(run, orders, standby=isinstance(action, Run) and action.standby)
        )
        self.export(updates)
        if run.gate:
            run.gate.unstamped_export_bytes += sum(len(update.cells) for update in updates)
        if len(generation.took_over) > reported:
            self.changed = True
            self._carry_take_overs(self._registers.sharing(run))

    def _carry_take_overs(self, vertices: Iterable[Vertex]) -> None:
        """Has a standby take over in the next generation too. Its stamps then outrank that one's owner's."""
        for vertex in vertices:
            if self._registers.inherits_a_take_over(vertex):
                self.note_use(vertex, {})
                if (segment := vertex.segment_to_claim) is not None:
                    self._traffic.to_claim.append((vertex.generation, segment))

    def retire(self, vertex: Vertex) -> None:
        """Marks an entry closed, and wakes those that waited for it."""
        vertex.closed = True
        self._traffic.holds.deferring.pop(vertex, None)
        self.behind_packets.pop(vertex, None)
        self.firm_refusal_ticks.pop(vertex, None)
        self._resuming.pop(vertex, None)
        self.examine([*self._resuming, *self.waits.retire(vertex), *self._registers.sharing(vertex)])

    def _must_wait(self, vertex: Vertex) -> bool:
        if self.waits.must_wait(vertex):
            return True
        if vertex.gate and vertex.gate.is_overdue and vertex not in self._traffic.holds.deferring:
            return True
        return vertex.segment_to_claim is not None or self._registers.must_wait(vertex)

    def _review_cells(self, vertex: Vertex, run: Run) -> None:
        """Has a `Run` buffer its packets while it lacks its cells, and take them up again once it has them.

        A standby is judged as soon as it has packets, and an owner once it need wait no longer.
        """
        is_running = not (vertex.holding or vertex.lacks_cells)
        is_overdue = vertex.gate is not None and vertex.gate.is_overdue
        if is_running and (is_overdue or self._must_stop(vertex)):
            self.account()
            vertex.holding = True
            self._traffic.open(vertex)
        is_due = bool(vertex.held) if vertex.segment_to_claim is not None else not self._must_wait(vertex)
        if not (vertex.lacks_cells or (vertex.holding and is_due)):
            return
        lacks_cells = self._registers.lacks_cells(vertex, standby=run.standby)
        lacks_cells = lacks_cells or self._must_stop(vertex)
        if lacks_cells != vertex.lacks_cells:
            if not lacks_cells:
                self._traffic.holds.hold_again(vertex)
            vertex.lacks_cells, self.changed = lacks_cells, True
        if not (lacks_cells or run.standby or vertex.is_deposed):
            self.account()
            self.export(self._registers.begin_owning(vertex))
            if vertex.gate:
                self.review_gate(vertex.gate)
            self.changed = True

    def _must_stop(self, run: Vertex) -> bool:
        """Whether the other holder may be running, in this generation or in a later one."""
        if run.gate and not run.is_deposed and self.receipts.is_replaced(run.gate):
            return True
        return self._registers.is_left_out(run) or self._registers.may_have_a_rival(run)

    def may_claim(self, generation: Generation, segment: int) -> bool:
        """Whether a standby that has been sent packets could run them. If not, its owner must stay one."""
        runs = [vertex for vertex in generation.vertices if vertex.segment_to_claim == segment]
        if any(self._registers.lacks_cells(run, standby=True) for run in runs):
            self.examine(runs)
            return False
        return True

    def _see_to_registers(self, vertex: Vertex) -> None:
        if vertex.is_witness:
            self.export(self._registers.last_cells(vertex))
        if vertex.gate:
            self.review_gate(vertex.gate)
            self.receipts.let_out(vertex.gate)
        if isinstance(vertex.entry.action, Run) and vertex.registers and vertex.deferred_from_s is None:
            self._review_cells(vertex, vertex.entry.action)

    def _move_on(self, vertex: Vertex) -> None:
        self._see_to_registers(vertex)
        may_go = vertex.holding and (vertex.lacks_cells or not self._must_wait(vertex))
        if may_go and vertex not in self.releasing:
            self._traffic.holds.release(vertex)
            self.examine(self.waits.behind(vertex))
            if vertex.holding:
                self.releasing[vertex] = None
        self._refuse_while_stuck(vertex)
        if self._is_behind_a_backlog(vertex):
            return
        if vertex.generation.buffered:
            self._let_buffered_go(vertex)
        if vertex.has_input or vertex.held or self._is_still_resuming(vertex):
            return
        if vertex.gate and self._awaits_a_receipt(vertex):
            return
        if isinstance(vertex.entry.action, Export) and self._must_wait(vertex):
            return
        if _is_needed_without_packets(vertex):
            return
        if self._may_yet_send(vertex):
            self.behind_packets[vertex] = None
        else:
            self._close(vertex)

    def _awaits_a_receipt(self, run: Vertex) -> bool:
        """One that ends waits even for those of dropped packets, so that the standby has its last stamp."""
        self.account()
        return bool(run.gated_packets) or (run.generation.superseded and run.gate in self._traffic.busy_gates)

    def review_refusals(self, generation: Generation) -> None:
        """Brings them up to date at once. Otherwise that waits until the entries are examined."""
        for vertex in generation.vertices:
            if vertex.is_open:
                self._refuse_while_stuck(vertex)

    def _refuse_while_stuck(self, vertex: Vertex) -> None:
        """Asks its sources to buffer their packets while it can pass none on.

        So packets wait as near their ingress as they can. There they have the most ways left, any version can
        take them, and they do not die with this switch.
        """
        generation = vertex.generation
        if generation.superseded or not (generation.dead or generation.refused or vertex.has_refused):
            return
        carries_packets = isinstance(vertex.entry.action, Forward | Run) and not vertex.entry.watched
        if not carries_packets:
            return
        is_stuck, is_soft = vertex.has_no_way_on, False
        if not is_stuck and self._strands_some(vertex):
            is_stuck, is_soft = True, not self.firm_refusal_ticks.setdefault(vertex, FIRM_REFUSAL_TICKS)
        else:
            self.firm_refusal_ticks.pop(vertex, None)
        if (is_stuck, is_soft) != (vertex.has_refused, vertex.has_softened):
            vertex.has_refused, vertex.has_softened = is_stuck, is_soft
            for source in sorted(set(vertex.entry.sources).intersection(generation.listeners())):
                self._traffic.send(source, vertex.refusal)

    def _strands_some(self, vertex: Vertex) -> bool:
        """Whether this switch has lost all other switches, and an entry needs them for some of its ports.

        It cannot tell those packets from the others before it has run them, and then they have no way out.
        So the others wait too, if that helps. A port that is merely down does not count.
        """
        generation, endpoints = vertex.generation, self._traffic.links.endpoints
        if any(neighbour not in endpoints for neighbour in generation.live_neighbours()):
            return False
        for group, hops in vertex.entry.groups.items():
            if group != TO_STANDBY and hops and not any(hop.node in endpoints for hop in hops):
                return True
        return False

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
        for place in self._traffic.buffer.places_of(vertex):
            if vertex not in self.releasing and vertex.next_hop(place.group):
                self._traffic.groups.send_buffered(place)
                if place in self._traffic.buffer:
                    self.releasing[vertex] = None

    def _may_yet_send(self, vertex: Vertex) -> bool:
        """Whether it has packets that wait for a link, or for a hop to return. Its edges must stay open."""
        if vertex in self.releasing:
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
        if vertex not in self.releasing:
            self._traffic.groups.resume(vertex, end)
        if end in self._traffic.buffer:
            self.releasing[vertex] = None
        return end in self._traffic.buffer or not end.vertex.closed

    def _close(self, vertex: Vertex) -> None:
        generation, action = vertex.generation, vertex.entry.action
        if vertex.registers:
            self.account()
        if isinstance(action, Export):
            vertex.whole = True
        elif isinstance(action, Import) and not vertex.whole:
            broken = generation.broken_hand_overs if action.hand_over else generation.broken_standby_streams
            broken.append(vertex)
            self.with_broken_streams.add(generation)
        self.retire(vertex)
        self._traffic.loop.set_rule(vertex.tag, None)
        for hop in vertex.live_hops():
            self._traffic.send(hop.node, Close(generation.number, hop.entry, vertex.whole))
            generation.outbound[hop.node] -= 1
        generation.open_vertices -= 1
        self.changed |= not generation.open_vertices

    def export(self, updates: Iterable[Update]) -> None:
        for update in updates:
            marks = self._traffic.marks.export(update.register)
            self._pass_on(update.export, replace(update.message(), marks=marks))

    def _pass_on(self, vertex: Vertex, writes: Writes) -> None:
        if hop := vertex.hop_for_writes:
            tag = vertex.generation.routes.first_tags[hop.node] + hop.entry
            self._traffic.send(hop.node, replace(writes, tag=tag))


def _is_needed_without_packets(vertex: Vertex) -> bool:
    """Whether this is an owner that has to confirm its cells, and to serve controllers."""
    action = vertex.entry.action
    if not (isinstance(action, Run) and vertex.is_owner) or action.is_resumed or vertex.generation.superseded:
        return False
    return vertex.holding or not vertex.entry.sources


def _resumed_group(generation: Generation, resume: Resume, held: Mapping[int, Generation]) -> NoRoute | None:
    """None if the older generation has gone. Another tenant's packets can never be resumed."""
    older = held.get(resume.generation)
    if older is None or older.routes.deployment != generation.routes.deployment:
        return None
    return NoRoute(older.vertices[resume.entry], resume.group) if resume.entry < len(older.vertices) else None
