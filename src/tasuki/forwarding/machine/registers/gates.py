"""Keeps the packets that a holder has run until another member and its own disk have their writes.

A holder may crash, or be replaced while it is cut off or paused. So packets, their digests and a controller's
answers wait at a *gate*, in *lots* that each have one stamp. A lot leaves only on a receipt for its stamp,
from the other holder or the arbiter, or for later cells that this node has made of it. Otherwise it is
dropped, as if it had been on the link that died, and its digests count as lost. This is an output commit.
A holder with no standby takes the logging of the writes for their receipt.

All members may lose power together. So a lot that has had its receipt is safe from being dropped, but still
waits until the log is synced. A disk that stalls must not stop packets: after `STALLED_TICKS` no lot waits
for it until it has finished a sync. Only a loss of power in that time can undo a write that was shown.

The other timers affect only how many packets are lost: while receipts are overdue, packets are held without
being run.
"""

from collections.abc import Callable, Sequence
from functools import partial

from tasuki.forwarding.fast_path import Reclaimed, SyncingLot
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.registers.log import WriteAheadLog
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Digests, Gate, GateLot, Vertex
from tasuki.forwarding.node import DIGEST_SWITCH_FAILURE
from tasuki.forwarding.terms import UNUSED, Stamp

# With the time to the first export, that is well within the second in which a failure may cost packets.
OVERDUE_TICKS = 6
# A crash loses the packets at a gate, so this wait must be within that second too.
STALLED_TICKS = 10
# A route that is slow, and not dead, must not stop its holder. So twice its recent lag is allowed on top.
_MOST_LAG_TICKS = 60
_LEAST_LAG_TICKS = 2
# Once the writes that await a receipt would take their slowest link this long, excess is shed unrun. Its own
# writes would hold up the receipts for all other packets.
LONGEST_BACKLOG_S = 0.05


class Gates:
    """`stirred` gets the entries that are to be examined."""

    def __init__(self, traffic: NodeTraffic, log: WriteAheadLog, stirred: dict[Vertex, None]) -> None:
        self._traffic, self._log = traffic, log
        self._stirred = stirred
        self._lagging: dict[Gate, None] = {}

    @property
    def needs_export(self) -> bool:
        """Whether packets wait for an export, and their gate for no receipt. A slow route gets fewer."""
        return any(gate.unstamped and not gate.lots for gate in self._traffic.busy_gates)

    @property
    def needs_tick(self) -> bool:
        busy = self._traffic.busy_gates
        return bool(self._lagging) or any(g.unstamped or g.syncing or not g.is_overdue for g in busy)

    def add_lot(
        self, gate: Gate, stamp: Stamp, size_bytes: int, on_outcome: Callable[[bool], None] | None
    ) -> None:
        """Put all that has come to a gate behind the export that has just been made, which had this size."""
        digests = _withhold(gate, [None] * len(gate.runs[0].digests))
        gate.lots.append(GateLot(stamp, gate.unstamped, digests, size_bytes, on_outcome))
        gate.unstamped, self._traffic.busy_gates[gate] = [], None
        self._review(gate)

    def let_out(self, gate: Gate, receipt: Stamp) -> None:
        if not gate.lots:
            return
        while gate.lots and gate.lots[0].stamp.term == receipt.term and gate.lots[0].stamp <= receipt:
            self._note_lag(gate, gate.lots[0].ticks)
            self._pass_to_the_disk(gate)
        self._await_sync(gate)

    def _pass_to_the_disk(self, gate: Gate) -> None:
        gate.syncing.append(lot := gate.lots.popleft())
        lot.position, lot.ticks = self._log.end, 0

    def _await_sync(self, gate: Gate) -> None:
        self._let_out_synced(gate)
        if gate.syncing:
            self._log.after_sync(partial(self._note_sync, gate))

    def _note_sync(self, gate: Gate) -> None:
        if gate.syncing:
            self._let_out_synced(gate)

    def _let_out_synced(self, gate: Gate) -> None:
        while gate.syncing and not self._log.holds_up(gate.syncing[0].position):
            self._end(gate, gate.syncing.popleft(), is_safe=True)
        self._review(gate)

    def _note_lag(self, gate: Gate, ticks: int) -> None:
        if ticks > max(gate.lag_ticks, _LEAST_LAG_TICKS - 1):
            gate.lag_ticks, self._lagging[gate] = min(ticks, _MOST_LAG_TICKS), None

    def hand_over_syncing(self, gate: Gate) -> list[SyncingLot]:
        """Give up the lots that await the disk, ahead of `hand_over`."""
        take = self._traffic.take_from_gate
        lots = [SyncingLot(*take(lot.pieces), lot.position, lot.ticks) for lot in gate.syncing]
        gate.syncing.clear()
        return lots

    def hand_over(self, gate: Gate) -> tuple[list[tuple[PacketBatch, int]], PacketBatch, int]:
        """Empty a gate for a datapath. Return each lot's packets and ticks, later packets, and the lag."""
        lots = [(self._traffic.take_from_gate(lot.pieces), lot.ticks) for lot in gate.lots]
        handed = lots, self._traffic.take_from_gate(gate.unstamped), gate.lag_ticks
        gate.lots.clear()
        gate.unstamped, gate.lag_ticks = [], 0
        self._traffic.busy_gates.pop(gate, None)
        self._lagging.pop(gate, None)
        return handed

    def restore(self, gate: Gate, reclaimed: Reclaimed) -> None:
        """Give a gate the lots that a datapath has made. Let out the digests of the lots that have left."""
        for kind, made in zip(gate.runs[0].digests, reclaimed.receipted_digests, strict=False):
            kind.take_new(withhold=False, until=made)
        for lot in reclaimed.syncing:
            pieces = self._traffic.keep_at_gate(PacketBatch(lot.records, lot.origins))
            digests = _withhold(gate, lot.digests_made)
            gate.syncing.append(GateLot(UNUSED, pieces, digests, 0, None, lot.ticks, lot.position))
            self._traffic.busy_gates[gate] = None
        for export in reclaimed.exports:
            pieces = self._traffic.keep_at_gate(PacketBatch(export.records, export.origins))
            digests = _withhold(gate, export.digests_made)
            gate.lots.append(
                GateLot(export.updates[0].stamp, pieces, digests, export.cell_bytes, None, export.ticks)
            )
            self._traffic.busy_gates[gate] = None
        self._note_lag(gate, reclaimed.lag_ticks)
        self._review(gate)
        if gate.syncing:
            self._log.after_sync(partial(self._note_sync, gate))

    def carry_over(self, gate: Gate, last: Stamp, first: Stamp) -> None:
        """Have the lots of a holder's `last` round await the `first` stamp of the round that it begins."""
        for lot in gate.lots:
            if lot.stamp.term == last.term:
                lot.stamp, lot.ticks = first, 0
        self._review(gate)

    def empty(self, gate: Gate, *, is_safe: bool) -> None:
        """Treat all lots that await a receipt as having had it, or else drop them."""
        if not gate.lots:
            return
        while gate.lots:
            if is_safe:
                self._pass_to_the_disk(gate)
            else:
                self._drop(gate, gate.lots.popleft())
        self._await_sync(gate)

    def _drop(self, gate: Gate, lot: GateLot) -> None:
        if gate.syncing:  # A barrier must stay behind all earlier packets.
            gate.syncing[-1].followers += lot.followers
            lot.followers = []
        self._end(gate, lot, is_safe=False)

    def tick(self) -> None:
        for gate in list(self._lagging | self._traffic.busy_gates):
            for lot in (*gate.syncing, *gate.lots):
                lot.ticks += 1
            oldest = gate.syncing[0] if gate.syncing else None
            if oldest and oldest.ticks >= STALLED_TICKS and self._log.holds_up(oldest.position):
                self._log.note_stall()
            gate.lag_ticks = max(gate.lag_ticks - 1, 0)
            if not gate.lag_ticks:
                self._lagging.pop(gate, None)
            self._let_out_synced(gate)

    def forget(self, gate: Gate) -> None:
        gate.lots.extendleft(reversed(gate.syncing))
        gate.syncing.clear()
        self.empty(gate, is_safe=False)
        self._lagging.pop(gate, None)

    def _end(self, gate: Gate, lot: GateLot, *, is_safe: bool) -> None:
        self._traffic.leave_gate(lot.pieces, is_safe=is_safe)
        for kind, numbers in lot.digests:
            if is_safe:
                kind.let_out(numbers)
            else:
                books, deployment = self._traffic.books, gate.runs[0].generation.routes.deployment
                books.count_outside(deployment, DIGEST_SWITCH_FAILURE, len(numbers))
                books.uncounted = books.has_dropped = True
        if lot.on_outcome:
            lot.on_outcome(is_safe)
        for go_on in lot.followers:
            go_on()

    def _review(self, gate: Gate) -> None:
        is_overdue = bool(gate.lots) and gate.lots[0].ticks >= OVERDUE_TICKS + 2 * gate.lag_ticks
        if not (gate.syncing or gate.lots or gate.unstamped):
            self._traffic.busy_gates.pop(gate, None)
        if is_overdue != gate.is_overdue:
            gate.is_overdue = is_overdue
            self._stirred.update(dict.fromkeys(gate.runs))
        for run in gate.runs:
            if run.is_open and not (run.has_input or run.gated_packets):
                self._stirred[run] = None
        is_slow = sum(lot.exported_bytes for lot in gate.lots) > gate.bytes_per_s * LONGEST_BACKLOG_S
        if is_slow != gate.is_slow:
            gate.is_slow = is_slow
            self._set_rules(gate)

    def _set_rules(self, gate: Gate) -> None:
        for run in gate.runs:
            if run.is_open:
                self._traffic.open(run)


def _withhold(gate: Gate, until: Sequence[int | None]) -> list[tuple[Digests, range]]:
    """Take a lot's digests: for each kind, the new ones below a number, or with None all new ones."""
    kinds = zip(gate.runs[0].digests, until, strict=True)
    made = ((kind, kind.take_new(withhold=True, until=stop)) for kind, stop in kinds)
    return [(kind, numbers) for kind, numbers in made if numbers]
