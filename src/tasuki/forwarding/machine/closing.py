"""The life of an awake entry: holding its packets, passing register writes on, and closing."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tasuki.forwarding.entries import (
    TO_STANDBY,
    UNRUN,
    Deliver,
    Export,
    Forward,
    Import,
    Ingress,
    Resume,
    Run,
)
from tasuki.forwarding.machine.buffering import NoRoute
from tasuki.forwarding.machine.generation import Gate, Generation, Vertex
from tasuki.forwarding.machine.receipts import Receipts
from tasuki.forwarding.machine.registers import Registers, Update
from tasuki.forwarding.machine.stragglers import Stragglers
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Close, Confirm, Order, Repeat, Resumed, Writes
from tasuki.p4 import is_added

# How many ticks a new generation's deliveries wait for an older one's, before order gives way to delay.
# A stall on the old routes ends, or is fenced as a failure, within half of that. A repair then gets as long.
ORDER_WAIT_TICKS = 40
# How many its ports wait for the packets that its switches resume, which may be a full buffer.
RESUME_WAIT_TICKS = 40
# How many an entry that reaches only some ports refuses firmly. Its links or a repair may soon come.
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
        self.order_wait_ticks: dict[Vertex, int] = {}
        self.resume_wait_ticks: dict[Vertex, int] = {}
        self.firm_refusal_ticks: dict[Vertex, int] = {}
        self.waking_ticks: dict[Vertex, int] = {}
        self.with_broken_streams: set[Generation] = set()
        self.stragglers = Stragglers(traffic)
        self.receipts = Receipts(traffic, registers)
        self._traffic = traffic
        self._registers = registers
        self._deliveries: dict[Vertex, None] = {}
        self._behind_older_entries: dict[Vertex, None] = {}
        self._resuming: dict[Vertex, NoRoute] = {}
        # The owners' entries that have yet to run a packet, and whether each has waited for stragglers.
        self._yet_to_run: dict[Vertex, bool] = {}

    def wake(self, generation: Generation, held: Mapping[int, Generation]) -> None:
        """`held` are all the node's generations."""
        generation.awake = True
        for vertex in generation.vertices:
            action = vertex.entry.action
            if isinstance(action, Export) and action.hand_over:
                self.export(self._registers.begin_hand_over(vertex))
            elif isinstance(action, Deliver):
                self._deliveries[vertex] = None
                self.order_wait_ticks[vertex] = ORDER_WAIT_TICKS
            elif isinstance(action, Resume) and (end := _resumed_group(generation, action, held)):
                self._resuming[vertex] = end
                vertex.vni, vertex.entered_in = end.vertex.vni, end.vertex.entered_in
            elif vertex.vni is not None and (generation.routes.resumers or self._has_earlier_packets(vertex)):
                self.resume_wait_ticks[vertex] = RESUME_WAIT_TICKS
                self._traffic.back_up(vertex)
            elif vertex.is_owner and self._has_a_senior(vertex):
                self.order_wait_ticks[vertex] = ORDER_WAIT_TICKS
        for vertex in generation.vertices:
            if isinstance(action := vertex.entry.action, Run):
                vertex.holding = bool(vertex.registers)  # Until it is examined, and found to have its cells.
                if vertex.is_owner:
                    self._yet_to_run[vertex] = False
            elif isinstance(action, Deliver):
                vertex.holding = self._must_wait(vertex)
            self._traffic.open(vertex)
        self._carry_take_overs(generation.vertices)
        self.examine([*generation.vertices, *self._yet_to_run])

    def examine(self, vertices: Iterable[Vertex]) -> None:
        self.to_examine.update(dict.fromkeys(vertices))

    def settle(self) -> None:
        buffer, stirred = self._traffic.buffer, self.receipts.stirred
        while self.to_examine or buffer.news or stirred:
            self.examine(user for gate in stirred for user in self._registers.sharing(gate.runs[0]))
            stirred.clear()
            if buffer.news:
                buffer.news, self.changed = False, True
                self.examine([*self._resuming, *self.behind_packets, *self._behind_older_entries])
            vertices, self.to_examine = self.to_examine, {}
            for vertex in vertices:
                if vertex.is_open:
                    self._move_on(vertex)
        self.stragglers.review(self.behind_packets)

    def tick(self) -> None:
        self.stragglers.tick(self.behind_packets)
        self.receipts.tick()
        self.order_wait_ticks = {vertex: max(left - 1, 0) for vertex, left in self.order_wait_ticks.items()}
        self.examine(self.order_wait_ticks)
        self.resume_wait_ticks = {vertex: left - 1 for vertex, left in self.resume_wait_ticks.items()}
        self.examine(self.resume_wait_ticks)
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
        self.order_wait_ticks = dict.fromkeys(self.order_wait_ticks, 0)
        self.examine(self._deliveries)
        return not any(vertex.held for vertex in self._deliveries)

    def note_resumed(self, generation: Generation, switch: str) -> None:
        """Passes on that a switch has sent its buffered packets on. The ports may be waiting for that."""
        if switch not in generation.resumed:
            generation.resumed.add(switch)
            for neighbour in generation.listeners():
                self._traffic.send(neighbour, Resumed(generation.number, switch))
            self.examine(self.resume_wait_ticks)

    def next_turn(self) -> None:
        self._traffic.sort_output()
        self._traffic.loop.begin_turn()
        vertices, self.releasing = list(self.releasing), {}
        if self._traffic.deferring:
            self.account()
            self.releasing = self._left_for_later_turns(vertices)
            vertices = [vertex for vertex in vertices if vertex not in self.releasing]
            # Entries share their segment's time, so each must go first in its turn.
            vertices = vertices[1:] + vertices[:1]
        self._traffic.time_deferrals()
        self.examine(vertices)

    def _left_for_later_turns(self, vertices: list[Vertex]) -> dict[Vertex, None]:
        """Deployments with deferred packets get a turn each, or links would wait for all of them at once."""
        deferring = [vertex for vertex in vertices if vertex in self._traffic.deferring]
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
        self._traffic.deferring.pop(vertex, None)
        self.behind_packets.pop(vertex, None)
        self.order_wait_ticks.pop(vertex, None)
        self.resume_wait_ticks.pop(vertex, None)
        self.firm_refusal_ticks.pop(vertex, None)
        self._deliveries.pop(vertex, None)
        self._behind_older_entries.pop(vertex, None)
        self._yet_to_run.pop(vertex, None)
        self._resuming.pop(vertex, None)
        self.examine(self._resuming)
        if vertex.vni is not None:
            self.examine([*self.resume_wait_ticks, *self._behind_older_entries])
        is_delivery = isinstance(vertex.entry.action, Deliver)
        self.examine(self.order_wait_ticks if is_delivery else self._registers.sharing(vertex))

    def _must_wait(self, vertex: Vertex) -> bool:
        """Even once its time is up, an entry lets those go first that have earlier packets at hand."""
        keeps_order = self.order_wait_ticks.get(vertex, 0) > 0
        if isinstance(vertex.entry.action, Deliver):
            seniors = [other for other in self._deliveries if _delivers_before(other, vertex)]
            is_first = not seniors and not self.stragglers.are_ahead_of(vertex)
            return (keeps_order and not is_first) or any(other.held for other in seniors)
        if vertex in self.order_wait_ticks and self._has_a_senior(vertex, with_packets=not keeps_order):
            return True
        if vertex.gate and vertex.gate.is_overdue and vertex not in self._traffic.deferring:
            return True
        return vertex.segment_to_claim is not None or self._registers.must_wait(vertex)

    def _has_a_senior(self, run: Vertex, *, with_packets: bool = False) -> bool:
        """Whether another's resumed packets, in this generation, are to meet a `Run`'s registers first.

        After several repairs hundreds share a register, and each asks whenever one closes. So it is lean.
        """
        for other in self._registers.sharing(run):
            if other.closed or other.generation is not run.generation or (with_packets and not other.held):
                continue
            if other.is_owner and other.seniority < run.seniority:
                return True
        return False

    def _awaits_stragglers(self, run: Vertex) -> bool:
        """Whether an owner that is ready to begin holds its packets for earlier ones on a switch.

        It gives way as soon as a later generation has a route for its own.
        """
        if run not in self._yet_to_run:
            return False
        place = NoRoute(run, UNRUN)
        if any(end == place and resume.entry.groups.get(0) for resume, end in self._resuming.items()):
            run.gives_way = True
        elif run.lacks_cells:
            return False  # It only buffers them, and is judged once it has its cells.
        elif not run.is_deposed and self.stragglers.are_ahead_of(run):
            if not self._yet_to_run[run]:
                self._yet_to_run[run], self.order_wait_ticks[run] = True, ORDER_WAIT_TICKS
            if self.order_wait_ticks.get(run):  # A wait ends if it comes to lack its cells.
                return True
        del self._yet_to_run[run]
        return False

    def _allow_for_a_repair(self, closed: Vertex) -> None:
        """Starts the wait of a port's later packets afresh, if a `Deliver` has closed without stragglers."""
        for vertex, left in self.order_wait_ticks.items():
            if left and _delivers_before(closed, vertex) and self.stragglers.are_ahead_of(vertex):
                self.order_wait_ticks[vertex] = ORDER_WAIT_TICKS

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
                self._traffic.hold_again(vertex)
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
        if may_go and vertex not in self.releasing and not self._awaits_stragglers(vertex):
            if vertex.runner and vertex.registers and not (vertex.is_owner or vertex.lacks_cells):
                vertex.runner.take_up_registers()
            self._traffic.release(vertex)
            if vertex.holding:
                self.releasing[vertex] = None
        if not vertex.holding:
            self.order_wait_ticks.pop(vertex, None)
        self._refuse_while_stuck(vertex)
        if self._awaits_resumers(vertex) or self._keeps_backlog_for_a_flush(vertex):
            return
        is_entrance = isinstance(vertex.entry.action, Ingress) and vertex not in self.releasing
        if is_entrance and self._traffic.take_backlog(vertex, self._backlog_of(vertex)):
            self.releasing[vertex] = None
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

    def _awaits_resumers(self, vertex: Vertex) -> bool:
        """Whether this is an `Ingress` that still waits for earlier packets to be sent on."""
        generation = vertex.generation
        may_wait = self.resume_wait_ticks.get(vertex, 0) > 0 and vertex.has_input
        if may_wait and (generation.routes.resumers - generation.resumed or self._may_pass_a_queue(vertex)):
            return True
        if self.resume_wait_ticks.pop(vertex, None) is not None:
            self.changed |= bool(self._traffic.buffer.places())
        return False

    def in_line_at_an_entrance(self) -> set[tuple[Vertex, int]]:
        """The places whose packets a later `Ingress` will take once its wait is over. They need no leader."""
        places = self._traffic.buffer.places() if self.resume_wait_ticks else ()
        return {place for place in places if self._entrance_for(place) in self.resume_wait_ticks}

    def _has_earlier_packets(self, entrance: Vertex) -> bool:
        is_buffering = any(place.vertex.vni == entrance.vni for place in self._traffic.buffer.places())
        return is_buffering or self._may_pass_a_queue(entrance)

    def _may_pass_a_queue(self, entrance: Vertex) -> bool:
        """Whether an older `Ingress` of its port has packets waiting for a link, and this has another.

        If their last link dies they enter again, and must do so ahead of later ones. Those with no register
        ahead are waited for only if that link is their last already.
        """
        switches = {hop.node for hop in entrance.hops()}
        for neighbour, outbox in self._traffic.waiting.items():
            for older in self._traffic.vertices.values() if outbox.packet_bytes else ():
                if older is entrance or older.vni != entrance.vni or not outbox.holds_packets_of(older.tag):
                    continue
                for group, hops in older.entry.groups.items():
                    is_last = {hop.node for hop in hops if older.is_live(hop)} == {neighbour}
                    if switches != {neighbour} and (is_last or group in older.ordered_groups):
                        return True
        return False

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
        generation, endpoints = vertex.generation, self._traffic.endpoints
        if any(neighbour not in endpoints for neighbour in generation.live_neighbours()):
            return False
        for group, hops in vertex.entry.groups.items():
            if group != TO_STANDBY and hops and not any(hop.node in endpoints for hop in hops):
                return True
        return False

    def _entrance_for(self, place: NoRoute) -> Vertex | None:
        """No segment has run on them, so any version may. A `Resume` goes before one that lacks hops."""
        has_no_resume = (
            isinstance(place.vertex.entry.action, Ingress) and place not in self._resuming.values()
        )
        return self._traffic.entrance_for(place, may_lack_hops=has_no_resume)

    def _backlog_of(self, entrance: Vertex) -> list[NoRoute]:
        """Lists the places of older entries whose packets an `Ingress` is to take now."""
        self._traffic.sort_output()
        places = (place for place in self._traffic.buffer.places() if place.vertex.vni == entrance.vni)
        return [place for place in places if self._entrance_for(place) is entrance]

    def _keeps_backlog_for_a_flush(self, vertex: Vertex) -> bool:
        """Whether an `Ingress`, or an older one, waits to change its hop. A backlog must not go on before."""
        was_behind = vertex in self._behind_older_entries
        self._behind_older_entries.pop(vertex, None)
        if vertex.vni is None or not vertex.has_input:
            return False
        if self._traffic.has_packets_going_back_out(vertex) or (
            was_behind and self._may_pass_a_queue(vertex)
        ):
            self._behind_older_entries[vertex] = None
        elif not (vertex.flushing and self._backlog_of(vertex)):
            return False
        self._traffic.back_up(vertex)
        return True

    def _is_left_to_an_entrance(self, place: NoRoute) -> bool:
        """Whether a later `Ingress` is to take these packets, in order with the others of their port."""
        entrance = self._entrance_for(place) if place in self._traffic.buffer else None
        if entrance:
            self.examine([entrance])
        return entrance is not None

    def _let_buffered_go(self, vertex: Vertex) -> None:
        """Sends on the packets whose hop has come back, or which can start again in a later generation."""
        for place in self._traffic.buffer.places_of(vertex):
            if vertex in self.releasing:
                return
            if self._is_left_to_an_entrance(place) or place.group in vertex.flushing:
                continue
            if vertex.next_hop(place.group) and self._traffic.is_first_in_line(place):
                self._traffic.send_buffered(place)
            elif self._traffic.has_new_cpu_port(vertex) and place not in self._resuming.values():
                self._traffic.enter_again(place)
            else:
                continue
            if place in self._traffic.buffer:
                self.releasing[vertex] = None

    def _may_yet_send(self, vertex: Vertex) -> bool:
        """Whether it has packets that wait for a link, or for a hop to return. Its edges must stay open."""
        if vertex in self.releasing:
            return True
        for place in self._traffic.buffer.places_of(vertex):
            hops = vertex.entry.groups.get(place.group, ())
            if place.group in vertex.flushing or any(
                hop.node in vertex.generation.recovering for hop in hops
            ):
                return True
        return any(outbox.holds_packets_of(vertex.tag) for outbox in self._traffic.waiting.values())

    def _is_still_resuming(self, vertex: Vertex) -> bool:
        """Takes what is buffered. More can come until the entry with no route has closed."""
        if (end := self._resuming.get(vertex)) is None:
            return False
        if self._is_left_to_an_entrance(end):
            return True
        if vertex not in self.releasing:
            self._traffic.resume(vertex, end)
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
        if isinstance(action, Deliver):
            self._allow_for_a_repair(vertex)
        for hop in vertex.live_hops():
            self._traffic.send(hop.node, Close(generation.number, hop.entry, vertex.whole))
            generation.outbound[hop.node] -= 1
        is_on_a_switch = self._traffic.node not in self._traffic.endpoints
        if isinstance(action, Resume) and is_on_a_switch and not generation.is_resuming:
            self.note_resumed(generation, self._traffic.node)
        generation.open_vertices -= 1
        self.changed |= not generation.open_vertices

    def export(self, updates: Iterable[Update]) -> None:
        for update in updates:
            self._pass_on(update.export, update.message())

    def _pass_on(self, vertex: Vertex, writes: Writes) -> None:
        if hop := vertex.hop_for_writes:
            tag = vertex.generation.routes.first_tags[hop.node] + hop.entry
            self._traffic.send(hop.node, replace(writes, tag=tag))


def _is_needed_without_packets(vertex: Vertex) -> bool:
    """Whether this is an owner that has to confirm its cells, and to serve controllers.

    One with a rank leaves that to the others. There may be hundreds, which would close one after another.
    """
    action = vertex.entry.action
    if not (isinstance(action, Run) and vertex.is_owner) or action.rank or vertex.generation.superseded:
        return False
    return vertex.holding or not vertex.entry.sources


def _delivers_before(first: Vertex, second: Vertex) -> bool:
    """Whether two entries deliver to the same port, and the first has its earlier packets."""
    ours, theirs = first.entry.action, second.entry.action
    if not (isinstance(ours, Deliver) and isinstance(theirs, Deliver)) or ours.port != theirs.port:
        return False
    is_same_deployment = first.generation.routes.deployment == second.generation.routes.deployment
    return is_same_deployment and first.seniority < second.seniority


def _resumed_group(generation: Generation, resume: Resume, held: Mapping[int, Generation]) -> NoRoute | None:
    """None if the older generation has gone. Another tenant's packets can never be resumed."""
    older = held.get(resume.generation)
    if older is None or older.routes.deployment != generation.routes.deployment:
        return None
    return NoRoute(older.vertices[resume.entry], resume.group) if resume.entry < len(older.vertices) else None
