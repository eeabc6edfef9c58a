"""What one of a segment's two holders may do with its registers, in one generation.

`terms.py` has the invariants. A holder keeps them by four rules:

1. It begins only on a *base*: cells of this generation, or cells that conclude all earlier generations.
2. In a paired round only one holder runs packets, behind its gate. It is the holder that began the round,
   until it *yields* to the other, which must have all its writes.
3. It goes on without the other only with the arbiter's vote for its own round. It then writes to the arbiter,
   whose receipts open its gate.
4. It stops as soon as it hears of a later term, and sends no receipt once its term is over.

An owner with no standby is *lone*. Its log is its follower: to log an export is to have its receipt.

Which routes are thought broken decides only who asks for the vote, and whether packets are held or buffered.

Meters' buckets and stashes are not worth stopping a packet for. A segment with nothing else has no gate and
needs no vote, so both its holders may run for a while.
"""

import enum
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import cast

from tasuki.forwarding.entries import Run
from tasuki.forwarding.fast_path import AwaitedExport, Reclaimed, SteadyHolder, Subscriber
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.registers.copies import NodeCopy, advance_together, have_one_user, log_of
from tasuki.forwarding.machine.registers.gates import Gates
from tasuki.forwarding.machine.registers.switchover import Quiesce, Switchover
from tasuki.forwarding.machine.registers.transfers import End, Reach, Transfers
from tasuki.forwarding.machine.vertex import Duty, Gate, Vertex
from tasuki.forwarding.messages import CellsReceipt, CellsUpdate, Pair
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import UNUSED, Conclusion, ReplicaSet, Stamp, Standing, Vote, concluded


class HolderRole(enum.Enum):
    WAITING = "it has no base yet"
    RUNNING = "it runs packets, and the other holder follows"
    FOLLOWING = "it applies the other holder's writes, and sends receipts"
    UNPAIRED = "it runs packets without the other holder, behind its gate if it has one"
    BEHIND = "the other holder, or a later generation, has gone on without it"
    OVER = "it will never run a packet or send a receipt again"


MOVES: Mapping[HolderRole, frozenset[HolderRole]] = {
    HolderRole.WAITING: frozenset(
        {HolderRole.RUNNING, HolderRole.FOLLOWING, HolderRole.UNPAIRED, HolderRole.BEHIND, HolderRole.OVER}
    ),
    HolderRole.RUNNING: frozenset(
        {HolderRole.FOLLOWING, HolderRole.UNPAIRED, HolderRole.BEHIND, HolderRole.OVER}
    ),
    HolderRole.FOLLOWING: frozenset(
        {HolderRole.RUNNING, HolderRole.UNPAIRED, HolderRole.BEHIND, HolderRole.OVER}
    ),
    HolderRole.UNPAIRED: frozenset(
        {HolderRole.RUNNING, HolderRole.FOLLOWING, HolderRole.BEHIND, HolderRole.OVER}
    ),
    HolderRole.BEHIND: frozenset({HolderRole.FOLLOWING, HolderRole.UNPAIRED, HolderRole.OVER}),
    HolderRole.OVER: frozenset(),
}
"""Only a holder that needs no vote goes from `BEHIND` to `UNPAIRED`, or from `UNPAIRED` to `FOLLOWING`."""

_PAIRED = (HolderRole.WAITING, HolderRole.RUNNING, HolderRole.FOLLOWING)
_NO_PACKETS = PacketBatch(b"", b"")


class Holder:
    """`ends` lead to the other holder, the route of the writes first. `sources` may bring it a base.

    A standby with no `runs` only keeps the cells. Every method that changes anything expects all packets
    that have run to have been published.
    """

    def __init__(
        self,
        node: str,
        generation: NodeGeneration,
        *,
        is_owner: bool,
        copies: Sequence[NodeCopy],
        runs: Sequence[Vertex],
        ends: Sequence[End],
        sources: Sequence[End],
        gates: Gates,
        transfers: Transfers,
        quiesce: Quiesce,
    ) -> None:
        self.generation, self.is_owner = generation, is_owner
        self.copies, self.runs, self.ends, self.sources = copies, runs, ends, sources
        self.number = (runs[0] if runs else ends[0].vertex).tag
        self.role = HolderRole.WAITING
        self.has_base = self.is_offloaded = False
        self.began_on: set[tuple[str, Stamp]] = set()  # Each register's stamp, as an owner took it over.
        self.vote = Vote()
        self.receipt = UNUSED
        self.bytes_per_s = math.inf  # The speed of the slowest link to its follower, by the last receipt.
        self._node, self._gates, self._transfers = node, gates, transfers
        self._needs_votes = any(copy.is_the_tenants for copy in copies)
        self.gate = Gate(list(runs)) if self._needs_votes and runs else None
        self.switchover = Switchover(runs, quiesce, is_owner=is_owner)
        self._round = 0
        self._written = UNUSED
        self._has_an_heir = False
        self._yielded_at: Stamp | None = None
        self._closed_at: Stamp | None = None
        self._unreceipted: list[list[CellsUpdate]] = []
        self._route: tuple[End, int] | None = None  # The one in use, and how often it had been repaired.
        self._receipted = UNUSED
        self._arbiter_fed_at: tuple[int, int] | None = None  # Its round, and how often the way had broken.

    # What it knows

    @property
    def stamp(self) -> Stamp:
        return min(copy.stamp for copy in self.copies)

    @property
    def is_running(self) -> bool:
        return self.role in (HolderRole.RUNNING, HolderRole.UNPAIRED)

    @property
    def is_lone(self) -> bool:
        return not self.ends

    @property
    def is_the_only_user(self) -> bool:
        """Whether no other generation on this node names its registers."""
        return have_one_user(self.copies)

    @property
    def awaits_first_receipt(self) -> bool:
        if self.gate is None or self.is_lone:
            return self._needs_votes and self.generation.routes.needs_standbys
        return self.is_running and self.receipt.term != self.stamp.term

    @property
    def end_in_use(self) -> End | None:
        return next((end for end in self.ends if not end.is_broken), None)

    @property
    def _end_to_the_arbiter(self) -> End | None:
        """The witness's end, while the arbiter is to follow this holder's writes and is in reach."""
        if self.role is not HolderRole.UNPAIRED or self.gate is None or self.is_lone:
            return None
        return None if (witness := self.ends[-1]).reach is Reach.NOWHERE else witness

    @property
    def is_replaced(self) -> bool:
        """Whether a later generation has begun."""
        return self._newest.generation > self.generation.number

    @property
    def standing(self) -> Standing:
        is_decisive = self._has_won or self._has_the_last_word or not self._needs_votes
        return Standing(self._round, self.is_running, self.role is HolderRole.OVER, is_decisive)

    @property
    def pair(self) -> Pair:
        """What the other holder and the arbiter are to know."""
        own = self.stamp
        has_caught_up = self.role is HolderRole.BEHIND and own.generation == self.generation.number
        has_a_use_for_them = self.switchover.wants_its_place or any(run.held for run in self.runs)
        return Pair(
            round=self._round,
            has_base=self.has_base,
            asks=self.asks,
            caught_up_in=own.round if has_caught_up else None,
            has_won=self._has_won and bool(self.runs),
            wants_to_run=self.role is HolderRole.FOLLOWING and has_a_use_for_them,
            yielded_at=self._yielded_at,
            closed_at=self._closed_at,
            is_stuck=self.role is HolderRole.OVER or self._waits_in_vain,
            is_covered=self._is_covered,
            takes_packets=self.switchover.takes_packets,
            takes_turns=self.switchover.takes_turns,
        )

    @property
    def _is_covered(self) -> bool:
        return self.role in (HolderRole.RUNNING, HolderRole.FOLLOWING) and not any(
            end.is_broken for end in self.ends
        )

    @property
    def are_both_covered(self) -> bool:
        """Whether the register could do without any one of its members or streams."""
        pairs = self._pairs
        return self._is_covered and len(pairs) == len(self.ends) and all(pair.is_covered for pair in pairs)

    @property
    def follows_a_runner(self) -> bool:
        """Whether the other holder was running the packets of this round when it last spoke."""
        end = self.end_in_use
        is_other_running = bool(end and end.peer and end.peer.runs(self.copies[0].id))
        return self.role is HolderRole.FOLLOWING and is_other_running and bool(self._pairs)

    @property
    def stands_in(self) -> bool:
        """Whether it runs the packets of an owner that means to have them back."""
        words = (end.peer.pair for end in self.ends if end.peer)
        return self.is_running and any(pair and pair.takes_turns for pair in words)

    @property
    def is_in_place(self) -> bool:
        return not self.switchover.is_aside and (self.is_running or not self.switchover.takes_turns)

    @property
    def duty(self) -> Duty:
        """What is to become of its packets now."""
        if self.role is HolderRole.UNPAIRED and (
            self.gate is None or self.is_lone or self._end_to_the_arbiter
        ):
            return Duty.RUN
        if self.is_replaced or self._waits_in_vain or any(pair.is_stuck for pair in self._partners()):
            return Duty.BUFFER
        if self.role is HolderRole.WAITING:
            return Duty.HOLD
        if self.end_in_use is None and self._needs_votes:
            # Once a holder has refused packets, it accepts no more until it is sure to run them. They could
            # be stuck here, and overtaken.
            has_refused = any(run.duty is Duty.BUFFER for run in self.runs)
            return Duty.HOLD if self._awaits_a_vote and not has_refused else Duty.BUFFER
        if self.end_in_use is None:
            return Duty.HOLD
        if self.is_running:
            return Duty.RUN
        if self.is_owner:
            return Duty.PASS
        return Duty.BUFFER if self.role is HolderRole.BEHIND and self.generation.superseded else Duty.HOLD

    @property
    def _newest(self) -> Stamp:
        offered = (stamp for end in self.ends for stamp in end.offered.values())
        return max(*(copy.stamp for copy in self.copies), *offered, UNUSED)

    def _partners(self) -> Iterator[Pair]:
        """Yield the other holder's last word on each route that works."""
        return (end.peer.pair for end in self.ends if end.peer and end.peer.pair and not end.is_broken)

    @property
    def _pairs(self) -> list[Pair]:
        """The other holder's last words of this round."""
        return [pair for pair in self._partners() if pair.round == self._round]

    @property
    def _partner_closed_at(self) -> Stamp | None:
        words = (end.peer.pair for end in self.ends if end.peer)
        return next((pair.closed_at for pair in words if pair and pair.closed_at), None)

    @property
    def _has_won(self) -> bool:
        has_no_standby = self.is_owner and self.is_lone
        return has_no_standby or (self.vote.round, self.vote.winner) == (self._round, self._node)

    @property
    def _has_the_last_word(self) -> bool:
        """Whether both holders have closed, and this one has all that the other has written."""
        last = self._partner_closed_at
        if last is None or self._closed_at is None:
            return False
        return last.generation < self.generation.number or last <= self.stamp

    @property
    def asks(self) -> bool:
        """A standby that no packet can reach asks only to conclude the generation, or it would stop them."""
        has_a_use = self.is_owner or self.generation.superseded or any(run.entry.sources for run in self.runs)
        is_undecided = self.role in _PAIRED or (
            self.role is HolderRole.OVER and not self.standing.is_decisive
        )
        may_ask = self._needs_votes and has_a_use and self.generation.awake and is_undecided
        return may_ask and self.end_in_use is None

    @property
    def _awaits_a_vote(self) -> bool:
        is_undecided = self.asks and self.vote.round < self._round
        return is_undecided and any(end.reach is Reach.ARBITER for end in self.ends)

    # The base

    def _judge(self, copy: NodeCopy) -> Conclusion:
        """Judge all earlier generations of one register."""
        heard = [end.peer for end in self.sources if end.peer and copy.id in end.copies]
        heard = [status for status in heard if status.offers[copy.id].stamp <= copy.stamp]
        if any(status.pair and status.pair.has_base for status in heard):
            return Conclusion.WHOLE
        known = {status.sender: status.offers[copy.id].standings for status in heard}
        known[self._node] = copy.standings

        def judge(replicas: ReplicaSet) -> Conclusion:
            number = replicas.generation
            members = (each for each in replicas.members if number in known.get(each, ()))
            return concluded(replicas, {member: known[member][number] for member in members})

        earlier = self.generation.routes.earlier_holders.get(copy.id, ())
        verdicts = (judge(each) for each in earlier if each.generation >= copy.stamp.generation)
        verdict = min(verdicts, default=Conclusion.WHOLE)
        if copy.is_the_tenants or (verdict is Conclusion.OPEN and self._expects_more_of(copy)):
            return verdict
        return Conclusion.WHOLE

    def _expects_more_of(self, copy: NodeCopy) -> bool:
        """Say whether an earlier member that is in touch has yet to finish, or to send its cells.

        An arbiter is of use only beside a holder.
        """
        known: dict[str, Mapping[int, Standing]] = {self._node: copy.standings}
        for end in self.sources:
            if end.is_broken or copy.id not in end.copies:
                continue
            if end.peer is None or end.lacks(copy.id):
                return True
            known.setdefault(end.peer.sender, end.peer.offers[copy.id].standings)
        for replicas in self.generation.routes.earlier_holders.get(copy.id, ()):
            heard = {
                node: row[replicas.generation] for node, row in known.items() if replicas.generation in row
            }
            if heard.keys() - {replicas.arbiter} and not all(each.is_over for each in heard.values()):
                return True
        return False

    @property
    def _waits_in_vain(self) -> bool:
        """Whether only a repair of its routes, or the leader, can give it a base."""
        if self.role is not HolderRole.WAITING or not self.generation.awake:
            return False
        if not self.is_owner and self.end_in_use:
            return False
        missing = (copy for copy in self.copies if self._judge(copy) is Conclusion.OPEN)
        return not all(map(self._expects_more_of, missing))

    def _look_for_a_base(self) -> None:
        verdicts = {copy: self._judge(copy) for copy in self.copies}
        if Conclusion.OPEN not in verdicts.values():
            self.has_base = True
            for copy in (each for each in verdicts if verdicts[each] is Conclusion.RECOVERED):
                copy.recovered_in = self.generation.number

    # Moves

    def review(self) -> None:
        """Make each move that is due."""
        if self.is_offloaded:
            raise RuntimeError("A holder must be reclaimed from the fast path before it is reviewed.")
        if self.role is not HolderRole.OVER:
            self._follow_other_writers()
            self._follow_routes()
            if self.generation.awake:
                self._begin()
                self._review_switchover()
                self._change_places()
                self._feed_the_arbiter()
                self._finish()
        for copy in self.copies:
            copy.stand(self.generation.number, self.standing)

    def resign(self) -> None:
        """End at once, since the generation is being removed."""
        self._become(HolderRole.OVER)
        if self.gate:
            self._gates.forget(self.gate)
        self.review()

    def _become(self, role: HolderRole) -> None:
        if role is not self.role and role not in MOVES[self.role]:
            raise RuntimeError(f"A holder cannot go from {self.role.name} to {role.name}.")
        self.role = role
        if role in (HolderRole.UNPAIRED, HolderRole.BEHIND, HolderRole.OVER):
            self._unreceipted.clear()
        if self.gate and role is HolderRole.BEHIND:
            self._gates.empty(self.gate, is_safe=False)

    def _follow_other_writers(self) -> None:
        own, newest, number = self.stamp, self._newest, self.generation.number
        self.has_base |= own.generation >= number
        if newest.term > max(own.term, (number, 0)) or own.generation > number:
            self._become(HolderRole.BEHIND)
        elif own.generation == number and own != self._written:
            self.take_receipt(own)  # The holder that wrote this stamp had all earlier writes.
            self._become(HolderRole.BEHIND if own.is_unpaired else HolderRole.FOLLOWING)
            self._round = self._round if own.is_unpaired else own.round

    def _follow_routes(self) -> None:
        """Repeat what a broken route may have lost."""
        end = self.end_in_use
        if end and self._route != (end, end.repairs):
            self._route, self._receipted = (end, end.repairs), UNUSED
            for updates in self._unreceipted:
                end.write(updates)
        self.send_receipt()

    def _feed_the_arbiter(self) -> None:
        """Send the cells whole at the start of an odd round, and again whenever some writes may be lost."""
        end = self._end_to_the_arbiter
        if end and self._arbiter_fed_at != (now := (self._round, end.breaks_before_the_arbiter)):
            self._arbiter_fed_at = now
            end.write([copy.whole() for copy in self.copies])

    def _begin(self) -> None:
        if self.role is not HolderRole.WAITING:
            return
        self._look_for_a_base()
        if self.has_base and self.is_owner and not self._has_won:
            self.began_on = {(copy.id, copy.stamp) for copy in self.copies}
            self._start_running(HolderRole.RUNNING, Stamp(self.generation.number, 0, 0))
        elif self.has_base:
            self._become(HolderRole.FOLLOWING)

    def _change_places(self) -> None:
        number, own = self.generation.number, self.stamp
        pairs = self._pairs
        if not self.runs or not self.has_base or self.is_replaced:
            return
        is_its_turn = any(pair.yielded_at == own for pair in pairs)
        if (
            self._has_won
            and self.role is HolderRole.FOLLOWING
            and self._hears_of_a_runner
            and not is_its_turn
        ):
            return  # The vote has crossed a repair. To use it before the other yields would drop its packets.
        if self._has_won and self.role in (HolderRole.RUNNING, HolderRole.FOLLOWING):
            self._start_running(HolderRole.UNPAIRED, Stamp(number, self._round + 1, 0))
        elif self._takes_over_without_a_vote:
            # If both do, the standby's round is the later one, since the owner can pass its packets on.
            last = self._newest.round if self._newest.generation == number else 0
            self._start_running(
                HolderRole.UNPAIRED, Stamp(number, (last + 1 | 1) + 2 * (not self.is_owner), 0)
            )
        elif self.role is HolderRole.UNPAIRED:
            is_back = any(pair.caught_up_in == own.round for pair in self._partners())
            if is_back and not self.generation.superseded:
                self._round = own.round + 1
                self._start_running(HolderRole.RUNNING, Stamp(number, self._round, 0))
        elif self.role is HolderRole.RUNNING and (
            any(p.has_won for p in pairs) or self.switchover.yields(pairs)
        ):
            self._yielded_at = own
            self._become(HolderRole.FOLLOWING)
        elif self.role is HolderRole.FOLLOWING and is_its_turn:
            self._start_running(HolderRole.RUNNING, own._replace(serial=own.serial + 1))

    def _review_switchover(self) -> None:
        self.switchover.review(
            is_running=self.is_running,
            is_paired=self.follows_a_runner and self.are_both_covered,
            may_run_again=not (self.role is HolderRole.BEHIND and self.generation.superseded),
        )

    @property
    def _hears_of_a_runner(self) -> bool:
        """Whether the other holder runs packets, or is the owner and will do so as soon as it has a base."""
        if not self.is_owner and any(not (pair.has_base or pair.is_stuck) for pair in self._partners()):
            return True
        return any(end.peer.runs(self.copies[0].id) for end in self.ends if end.peer and not end.is_broken)

    @property
    def _takes_over_without_a_vote(self) -> bool:
        if self._needs_votes or self.end_in_use or self.role is HolderRole.UNPAIRED:
            return False
        return self.role is HolderRole.RUNNING or any(run.held for run in self.runs)

    def _start_running(self, role: HolderRole, stamp: Stamp) -> None:
        self._become(role)
        if self.gate:
            self._gates.carry_over(self.gate, self.stamp, stamp)
        if runner := self.runs[0].runner:
            runner.take_up_registers()
        self._publish(stamp, {}, None)

    def _finish(self) -> None:
        """End a superseded holder once neither it nor the other can have another packet to run."""
        if not self.generation.superseded:
            return
        is_cut_off = self.end_in_use is None and not self._awaits_a_vote
        is_stranded = self.duty is Duty.BUFFER and not self._awaits_a_vote
        if self.gate and is_stranded and (not is_cut_off or self._may_await_its_own_gate):
            self._gates.empty(self.gate, is_safe=False)
        has_lots = is_stranded and self.gate is not None and bool(self.gate.lots)
        if not all(run.closed or (has_lots and not run.has_input) for run in self.runs):
            return
        self._closed_at = self._closed_at or max(copy.stamp for copy in self.copies)
        if self.role is HolderRole.UNPAIRED or self._partner_closed_at or is_cut_off or self.is_replaced:
            self._become(HolderRole.OVER)

    @property
    def _may_await_its_own_gate(self) -> bool:
        """Whether an input may stay open until its lots have gone: a later pass's, or a resumed one's."""
        fed = (cast(Run, run.entry.action) for run in self.runs if run.has_input)
        return any(run.earlier_passes or run.is_resumed for run in fed)

    def leave_lots_to(self, holders: Sequence["Holder"]) -> None:
        """Once it is over, have its lots await the receipts of a later holder here that began on its cells.

        With no such holder, nobody will tell it that their writes are safe, so they are dropped.
        """
        if self.role is not HolderRole.OVER or not ((gate := self.gate) and gate.lots) or self._has_an_heir:
            return
        last = {(copy.id, self._written) for copy in self.copies}
        if heir := next((each for each in holders if each.is_running and last <= each.began_on), None):
            self._has_an_heir = True
            heir.publish(on_outcome=lambda is_safe: self._gates.empty(gate, is_safe=is_safe))
        else:
            self._gates.empty(gate, is_safe=False)

    # Writes and receipts

    def publish(
        self, orders: Mapping[str, tuple[OrderId, ...]] = {}, on_outcome: Callable[[bool], None] | None = None
    ) -> None:
        """Stamp and send what packets and `orders` have written. Reads raise the stamp too.

        `on_outcome` is told in time whether the cells, as they are now, will outlast this node.
        """
        self._publish(self._written._replace(serial=self._written.serial + 1), orders, on_outcome)

    def _publish(
        self,
        stamp: Stamp,
        orders: Mapping[str, tuple[OrderId, ...]],
        on_outcome: Callable[[bool], None] | None,
    ) -> None:
        self._written = stamp
        updates = advance_together(self.copies, stamp, orders)
        ends = dict.fromkeys(filter(None, (self.end_in_use, self._end_to_the_arbiter)))
        for end in ends:
            end.write(updates)
        if self.role is HolderRole.RUNNING:
            self._unreceipted.append(updates)
        self._transfers.feed_later_holders(updates, self.generation.number)
        if self.gate and not self.is_lone:
            self._note_unreceipted(updates)
            self.gate.bytes_per_s = min([self.bytes_per_s, *(end.bytes_per_s for end in ends)])
            self._gates.add_lot(self.gate, stamp, sum(len(each.cells) for each in updates), on_outcome)
            return
        has_the_only_copy = any(copy.unreceipted_at for copy in self.copies)
        may_be_shown = not (has_the_only_copy and self.awaits_first_receipt)
        if self.gate:
            self._gates.add_lot(self.gate, stamp, 0, on_outcome if may_be_shown else None)
            self.let_out_if_lone()
        if on_outcome and not (self.gate and may_be_shown):
            on_outcome(may_be_shown)

    def let_out_if_lone(self) -> None:
        """Every lot of a lone holder has been logged, and awaits only the disk."""
        if self.gate and self.is_lone:
            self._gates.let_out(self.gate, self._written)

    def _note_unreceipted(self, updates: Sequence[CellsUpdate]) -> None:
        for copy, update in zip(self.copies, updates, strict=True):
            if update.cells:
                copy.unreceipted_at = update.stamp

    def send_receipt(self) -> None:
        own, end = self.stamp, self.end_in_use
        is_due = own.generation == self.generation.number and own > self._receipted
        if is_due and end and self.role in (HolderRole.FOLLOWING, HolderRole.BEHIND):
            self._receipted = own
            end.send(CellsReceipt(0, own.generation, end.goes_back, own))

    def take_receipt(self, stamp: Stamp) -> None:
        self.receipt = max(self.receipt, stamp)
        for copy in self.copies:
            if copy.unreceipted_at and copy.unreceipted_at <= stamp:
                copy.unreceipted_at = None
        while self._unreceipted and self._unreceipted[0][0].stamp <= stamp:
            self._unreceipted.pop(0)
        if self.gate:
            self._gates.let_out(self.gate, stamp)

    # The fast path: see `offload.py`

    @property
    def _is_steady(self) -> bool:
        """Whether more writes and receipts could change nothing but its serial."""
        generation, is_running = self.generation, self.is_running
        last = self._written if is_running else self._receipted
        return (
            (is_running or (self.role is HolderRole.FOLLOWING and self.is_the_only_user))
            and not self.switchover.is_quiescing
            and not (generation.superseded and self._may_soon_close)
            and not generation.loading
            and self._awaits_only_usual_receipts
            and self._syncs_only_for_packets
            and not any(run.is_open and cast(Run, run.entry.action).is_resumed for run in self.runs)
            and (is_running or not any(run.held or run.gated_packets for run in self.runs))
            and last.term == (generation.number, self._round + (self.role is HolderRole.UNPAIRED))
            and all(copy.stamp == last for copy in self.copies)
        )

    @property
    def _may_soon_close(self) -> bool:
        """Whether anything but the `Close` of a source could let an entry or this holder end."""
        open_runs = [run for run in self.runs if run.is_open]
        return not (self.is_running and open_runs and all(run.has_input for run in open_runs))

    @property
    def _awaits_only_usual_receipts(self) -> bool:
        """Whether it awaits no receipt, or one for each of its last exports, with only packets behind."""
        gate, stamps = self.gate, [updates[0].stamp for updates in self._unreceipted]
        if not (stamps or (gate and gate.lots)):
            return True
        first = self.receipt.serial + 1
        if stamps != [self.receipt._replace(serial=each) for each in range(first, self._written.serial + 1)]:
            return False
        return gate is None or (
            not (gate.is_overdue or gate.is_slow or gate.runs[0].digests)
            and stamps == [lot.stamp for lot in gate.lots if not (lot.on_outcome or lot.followers)]
            and len(stamps) == len(gate.lots)
        )

    @property
    def _syncs_only_for_packets(self) -> bool:
        """Whether a fast path could let out the lots that await the disk."""
        if not ((gate := self.gate) and gate.syncing):
            return True
        has_more = gate.runs[0].digests or any(lot.on_outcome or lot.followers for lot in gate.syncing)
        return self.is_running and not has_more

    def hand_to_fast_path(self) -> SteadyHolder | None:
        """Give up the packets at its gate and describe itself, or return None if it is not steady."""
        end = self.end_in_use
        if (
            self.role is HolderRole.UNPAIRED
        ):  # A fast path has one follower, and the other holder may be catching up.
            end = None if end else self._end_to_the_arbiter
        if not ((end or (self.is_lone and self.gate)) and self._is_steady):
            return None
        fed, *of_others = (self._transfers.subscribed_to(c.id, self.generation.number) for c in self.copies)
        if any(each != fed for each in of_others) or any(each.is_loading for each in fed):
            return None  # A fast path sends the same updates to all, and at once.
        self.is_offloaded = True
        syncing = self._gates.hand_over_syncing(self.gate) if self.gate else []
        no_gate = [(_NO_PACKETS, 0)] * len(self._unreceipted), _NO_PACKETS, 0
        lots, (records, origins), lag_ticks = self._gates.hand_over(self.gate) if self.gate else no_gate
        exports = [
            AwaitedExport(updates, *packets, ticks, (), is_logged=True)
            for updates, (packets, ticks) in zip(self._unreceipted, lots, strict=True)
        ]
        return SteadyHolder(
            number=self.number,
            way=end.way(goes_back=end.goes_back) if end else None,
            goes_back=bool(end and end.goes_back),
            is_running=self.is_running,
            stamp=self.stamp,
            copies=[copy.for_fast_path() for copy in self.copies],
            records=records,
            origins=origins,
            bytes_per_s=min(self.bytes_per_s, end.bytes_per_s) if end else math.inf,
            is_shared=not self.is_the_only_user if end else bool(fed),
            digest_counts=[kind.count for kind in self.gate.runs[0].digests] if self.gate else (),
            subscribers=[
                Subscriber(each.generation.number, each.goes_back, each.way(goes_back=each.goes_back))
                for each in fed
            ],
            log_ring=log_of(self.copies).ring,
            exports=exports,
            lag_ticks=lag_ticks,
            log_syncs=log_of(self.copies).signals,
            syncing=syncing,
        )

    def take_from_fast_path(self, reclaimed: Reclaimed) -> None:
        """Become just as it would be had it taken the fast path's steps itself."""
        before, self.is_offloaded = self.stamp, False
        for copy in self.copies:
            copy.stamp = before._replace(serial=reclaimed.serial)
        if self.gate and self.is_lone:
            self._written = self.stamp
            for export in reclaimed.exports:
                log_of(self.copies).append(tuple(export.updates))
            self._gates.restore(self.gate, reclaimed)
        elif self.is_running:
            self._written, self.bytes_per_s = self.stamp, reclaimed.bytes_per_s
            self.take_receipt(before._replace(serial=reclaimed.serial - len(reclaimed.exports)))
            self._unreceipted = [list(export.updates) for export in reclaimed.exports]
            for export in (each for each in reclaimed.exports if not each.is_logged):
                log_of(self.copies).append(tuple(export.updates))
                self._note_unreceipted(export.updates)
            if self.gate:
                self.gate.bytes_per_s = reclaimed.bytes_per_s
                self._gates.restore(self.gate, reclaimed)
        elif self.stamp != before and (end := self.end_in_use):
            self._receipted = self.stamp
            end.offered.update(dict.fromkeys(end.offered, self.stamp))
