"""Keeps the packets that an owner has run until its standby has their writes.

An owner that is cut off, or that wakes from a freeze, runs packets for a while before it learns that its
standby has taken over. If those left, later packets would miss their writes. So they wait at a *gate*. The
standby answers each export with a `Receipt`, back along its route, and that lets out the packets which ran
before it. So whoever takes over has the writes of every packet that has left. Their digests wait with them.

The gate is open while the owner may go on alone (see `standbys.py`), and it has then said that it is `Ahead`.
Packets whose writes another holder has overtaken are dropped, as if they had been on the link that died.
Those are few, since an owner whose receipts are overdue runs no more, and holds its packets unrun.
So does one that has stood still, until a new receipt has come.
"""

import enum
from collections.abc import Callable, Iterator, Sequence

from tasuki.forwarding.entries import Export, Hop, Import
from tasuki.forwarding.machine.generation import Gate, Generation, Lot, Vertex
from tasuki.forwarding.machine.registers import UNUSED, Registers
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Receipt, Stamp

# With the time to the first export, that is well within the second in which a failure may cost packets.
OVERDUE_TICKS = 6
# A route that is slow, and not dead, must not stop its owner. So twice its recent lag is allowed on top.
_MOST_LAG_TICKS = 60
_LEAST_LAG_TICKS = 2
# Once the writes that await a receipt would take their slowest link so long, excess is shed unrun. Its own
# writes would hold up the receipts for all other packets.
_LONGEST_BACKLOG_S = 0.05


class _Outlook(enum.IntEnum):
    """What can become of a gate's packets. Of its registers' outlooks, the highest counts."""

    ALONE = enum.auto()
    IN_TOUCH = enum.auto()
    CUT_OFF = enum.auto()
    OVERTAKEN = enum.auto()


class Receipts:
    """`stirred` has the gates whose entries are to be examined, and `due` each `Import` that owes one."""

    def __init__(self, traffic: Traffic, registers: Registers) -> None:
        self.stirred: dict[Gate, None] = {}
        self.due: dict[Vertex, None] = {}
        self._lagging: dict[Gate, None] = {}
        self._traffic = traffic
        self._registers = registers

    # The standby, and the relays

    def send_due(self) -> None:
        imports, self.due = self.due, {}
        for vertex in imports:
            stamps = tuple(self._registers.stamp(register.id) for register in vertex.registers)
            self._send_back(vertex, stamps)

    def tell_speeds(self, generation: Generation) -> None:
        """Has each relay send a receipt for nothing, since its link may have another speed now."""
        for vertex in generation.senders_of_writes.values():
            if vertex.is_open and generation.dead.isdisjoint(vertex.entry.sources):
                self._send_back(vertex, ())

    def _send_back(self, vertex: Vertex, stamps: tuple[Stamp, ...]) -> None:
        """Like a `Repeat`, it needs no open edge."""
        receipt = Receipt(vertex.generation.number, vertex.index, stamps, self._bytes_per_s(vertex))
        for source in vertex.entry.sources:
            self._traffic.send(source, receipt)

    def _bytes_per_s(self, vertex: Vertex) -> float:
        """Returns the speed of the slowest link between an entry and the standby."""
        next_links = [self._traffic.links.bytes_per_s(hop.node) for hop in vertex.hops()]
        return min([*next_links, vertex.bytes_per_s_beyond])

    def receive(self, neighbour: str, generation: Generation, receipt: Receipt) -> None:
        vertex = generation.senders_of_writes.get(Hop(neighbour, receipt.entry))
        if vertex is None:
            return
        vertex.bytes_per_s_beyond = receipt.bytes_per_s
        self._send_back(vertex, receipt.stamps)
        for register, stamp in zip(vertex.registers, receipt.stamps, strict=False):
            if gate := generation.gates.get(register.id):
                gate.receipts[register.id] = max(gate.receipts.get(register.id, UNUSED), stamp)
        for gate in dict.fromkeys(generation.gates.get(register.id) for register in vertex.registers):
            if gate:
                self.let_out(gate)

    # The owner

    @property
    def needs_export(self) -> bool:
        """Whether packets wait for an export, and their gate for no receipt. A slow route gets fewer."""
        return any(gate.unstamped and not gate.lots for gate in self._traffic.busy_gates)

    def stamp(self, ran: Sequence[Vertex]) -> None:
        """To be called once all that packets have written is exported. They may have left nothing to wait."""
        waiting = [gate for gate in self._traffic.busy_gates if gate.unstamped]
        used = (run.gate for run in ran if run.gate and not run.gate.is_open)
        for gate in dict.fromkeys((*waiting, *used)):
            lot = Lot(self._stamps(gate), gate.unstamped, exported_bytes=gate.unstamped_export_bytes)
            made = ((kind, kind.take_new(withhold=True)) for kind in gate.runs[0].digests)
            lot.digests = [(kind, numbers) for kind, numbers in made if numbers]
            gate.lots.append(lot)
            gate.unstamped_export_bytes = 0
            gate.unstamped, self._traffic.busy_gates[gate] = [], None
            self.let_out(gate)
        for run in ran:
            for kind in run.digests:
                kind.take_new(withhold=False)

    def follow(self, gate: Gate, on_outcome: Callable[[bool], None]) -> None:
        """Says in time whether the present cells are as safe as those of a packet that has left."""
        if gate.is_open:
            on_outcome(True)
            return
        gate.lots.append(Lot(self._stamps(gate), [], on_outcome))
        self._traffic.busy_gates[gate] = None
        self.let_out(gate)

    def doubt(self, gate: Gate) -> None:
        """Makes a gate overdue until its present stamps, which must be new, have a receipt."""
        gate.lots.append(Lot(self._stamps(gate), [], is_urgent=True))
        self._traffic.busy_gates[gate] = None
        self.let_out(gate)

    def tick(self) -> None:
        for gate in list(self._lagging | self._traffic.busy_gates):
            for lot in gate.lots:
                lot.ticks += 1
            gate.lag_ticks = max(gate.lag_ticks - 1, 0)
            if not gate.lag_ticks:
                self._lagging.pop(gate, None)
            self._note_lateness(gate, self._outlook(gate))

    @property
    def needs_tick(self) -> bool:
        gates = self._traffic.busy_gates
        return bool(self._lagging) or any(gate.unstamped or not _is_late(gate) for gate in gates)

    def is_replaced(self, gate: Gate) -> bool:
        """Whether what its owner runs from now on could only be dropped."""
        return gate.has_begun and self._outlook(gate) is _Outlook.OVERTAKEN

    def review(self, gate: Gate) -> None:
        """Opens or shuts a gate, as its routes are now. All that the loop has done must be accounted for."""
        if self.is_out_of_date(gate):
            gate.is_open = not gate.is_open
            gate.left_without_receipt, gate.unstamped_export_bytes = self._stamps(gate), 0
            self._set_rules(gate)

    def is_out_of_date(self, gate: Gate) -> bool:
        return gate.has_begun and gate.is_open != (self._outlook(gate) is _Outlook.ALONE)

    def let_out(self, gate: Gate) -> None:
        """Sends on, or drops, the packets whose fate is known."""
        if not gate.lots:
            return
        outlook = self._outlook(gate)
        while gate.lots:
            stamps = gate.lots[0].stamps
            is_safe = gate.is_open or all(_covers(gate, each, stamps[each]) for each in gate.registers)
            if not is_safe and outlook is not _Outlook.OVERTAKEN:
                break
            self._end(lot := gate.lots.popleft(), is_safe=is_safe)
            if lot.ticks > max(gate.lag_ticks, _LEAST_LAG_TICKS - 1) and not gate.is_open:
                gate.lag_ticks, self._lagging[gate] = min(lot.ticks, _MOST_LAG_TICKS), None
            if any(_has_finished(run) for run in gate.runs):
                self.stirred[gate] = None
        self._note_lateness(gate, outlook)
        if not (gate.lots or gate.unstamped):
            del self._traffic.busy_gates[gate]

    def forget(self, generation: Generation) -> None:
        """Gives up what waits in a generation that is being removed."""
        self.due = {vertex: None for vertex in self.due if vertex.generation is not generation}
        for gate in generation.gates.values():
            self._traffic.busy_gates.pop(gate, None)
            self.stirred.pop(gate, None)
            self._lagging.pop(gate, None)
            while gate.lots:
                self._end(gate.lots.popleft(), is_safe=False)
        generation.gates.clear()

    def _end(self, lot: Lot, *, is_safe: bool) -> None:
        self._traffic.leave_gate(lot.pieces, is_safe=is_safe)
        for kind, numbers in lot.digests if is_safe else ():
            kind.let_out(numbers)
        if lot.on_outcome:
            lot.on_outcome(is_safe)

    def _note_lateness(self, gate: Gate, outlook: _Outlook) -> None:
        """An owner that is cut off has its own way to wait, of which the leader hears."""
        if gate.is_overdue != (_is_late(gate) and outlook is _Outlook.IN_TOUCH):
            gate.is_overdue = not gate.is_overdue
            self.stirred[gate] = None
        if gate.is_slow != self._has_a_backlog(gate):
            gate.is_slow = not gate.is_slow
            self._set_rules(gate)

    def _has_a_backlog(self, gate: Gate) -> bool:
        exports = (
            self._registers.exports_in_use(gate.registers[0], gate.runs[0].generation) if gate.lots else ()
        )
        bytes_per_s = min(map(self._bytes_per_s, exports), default=0)
        return sum(lot.exported_bytes for lot in gate.lots) > bytes_per_s * _LONGEST_BACKLOG_S

    def _set_rules(self, gate: Gate) -> None:
        for run in gate.runs:
            if run.is_open:
                self._traffic.open(run)

    def _stamps(self, gate: Gate) -> dict[str, Stamp]:
        return {register_id: self._registers.stamp(register_id) for register_id in gate.registers}

    def _outlook(self, gate: Gate) -> _Outlook:
        return max(self._outlooks(gate))

    def _outlooks(self, gate: Gate) -> Iterator[_Outlook]:
        run = gate.runs[0]
        generation, is_ending = run.generation, run.is_deposed or run.generation.superseded
        for register_id in gate.registers:
            newest = max(self._registers.stamp(register_id), gate.receipts.get(register_id, UNUSED))
            exports = self._registers.exports_in_use(register_id, generation)
            if newest[0] > 2 * generation.number:
                yield _Outlook.OVERTAKEN
            # A standby follows a route that has come back only while the owner is to go on.
            elif any(not (export.was_broken if is_ending else export.is_broken) for export in exports):
                yield _Outlook.IN_TOUCH
            elif run.is_deposed:
                yield _Outlook.OVERTAKEN
            elif is_ending:
                yield _Outlook.ALONE if self._goes_on(register_id, run) else _Outlook.OVERTAKEN
            else:
                yield _Outlook.CUT_OFF if self._registers.may_have_a_rival(run) else _Outlook.ALONE

    def _goes_on(self, register_id: str, run: Vertex) -> bool:
        """Whether later generations go on with this node's cells.

        A superseded generation can have packets for long, from a rack that the leader took for silent.
        """
        later = self._registers.later_users(register_id, run.generation)
        if not self._registers.may_have_a_rival(run):
            return any(user.is_owner or isinstance(user.entry.action, Export) for user in later)
        has_imports = any(isinstance(user.entry.action, Import) for user in later)
        if run.gate and any(lot.is_urgent for lot in run.gate.lots):
            return False  # It has had no receipt since it stood still, so a claim may be on its way.
        owners = [user for user in later if user.is_owner]
        return bool(owners) and not has_imports and not _may_be_replaced(owners[-1], later)


def _may_be_replaced(owner: Vertex, users: Sequence[Vertex]) -> bool:
    """Whether a standby has claimed a later generation, or could have done so unheard.

    One that has taken over does that, if the routes were laid before it had.
    """
    exports = [
        user
        for user in users
        if user.generation is owner.generation and isinstance(user.entry.action, Export)
    ]
    return owner.is_deposed or (bool(exports) and all(e.is_broken or not e.hop_for_writes for e in exports))


def _is_late(gate: Gate) -> bool:
    patience_ticks = OVERDUE_TICKS + 2 * gate.lag_ticks
    return any(lot.is_urgent or lot.ticks >= patience_ticks for lot in gate.lots)


def _has_finished(run: Vertex) -> bool:
    """Whether the last packet that an entry will run has left it."""
    return run.is_open and not run.gated_packets and (run.is_deposed or not run.has_input)


def _covers(gate: Gate, register_id: str, stamp: Stamp) -> bool:
    """Whether the standby has said that it has the cells with this stamp, or the owner's later ones."""
    receipt = gate.receipts.get(register_id, UNUSED)
    return receipt >= stamp and receipt[0] == 2 * gate.runs[0].generation.number
