"""The rules of terms: who may run a register's segment, what may leave its gate, and how it changes hands.

Whatever a timer decides in a real node may happen here at any time. A packet leaves as soon as a receipt for
it has been sent, and the leader's decision reaches a node as soon as it is true. Neither is ever taken back.
"""

import enum
from collections.abc import Callable, Hashable, Iterator
from typing import NamedTuple

from tests.model.state import (
    Arbiter,
    Copy,
    Holder,
    Lot,
    Message,
    Offer,
    Recovery,
    Segment,
    Stamp,
    State,
    parse,
)


class Fault(enum.Enum):
    """Each breaks one rule."""

    NO_GATE = enum.auto()
    A_VOTE_OPENS_THE_GATE = enum.auto()
    A_LATER_ROUNDS_RECEIPT_OPENS_THE_GATE = enum.auto()
    NO_ARBITER = enum.auto()
    RECEIPTS_FROM_AN_ARBITER_THAT_HAS_LEFT = enum.auto()
    RECOVERY_DOES_NOT_ASK_THE_ARBITER = enum.auto()
    ARBITER_VOTES_AGAIN = enum.auto()
    ARBITER_GRANTS_THE_FIRST_TO_ASK = enum.auto()
    GRANT_NAMES_NO_ROUND = enum.auto()
    RESTARTED_NODE_TAKES_PART = enum.auto()
    RECEIPTS_WHEN_OVER = enum.auto()
    RETURN_WHEN_OVER = enum.auto()
    NO_ASKING_WHEN_OVER = enum.auto()
    YIELD_AT_ANY_STAMP = enum.auto()
    A_TURN_KEEPS_THE_STAMP = enum.auto()
    ANY_OFFER_CONCLUDES = enum.auto()
    OFFER_COUNTS_WITHOUT_ITS_CELLS = enum.auto()
    FINAL_VOTE_IS_NOT_READ = enum.auto()
    ONLY_THE_LAST_GENERATION_IS_ASKED = enum.auto()
    THE_LIST_SHRINKS = enum.auto()
    ONE_REGISTER_SETS_THE_ROUND = enum.auto()
    RECOVERY_WAITS_FOR_NO_SURVIVOR = enum.auto()
    ONLY_ITS_MAKER_KNOWS_OF_A_RECOVERY = enum.auto()
    PARTNER_IS_NOT_TOLD_OF_A_RECOVERY = enum.auto()
    NO_FENCE = enum.auto()
    A_CUT_LOG_COUNTS = enum.auto()


class Step(NamedTuple):
    action: Callable[..., None]
    arguments: tuple

    @property
    def kind(self) -> Hashable:
        """Steps are of one kind if they differ only in a stamp's count."""
        parts = (each.stamp[:2] if isinstance(each, Copy) else each for each in self.arguments)
        return self.action, *parts

    def __repr__(self) -> str:
        return f"{self.action.__name__}: {', '.join(map(str, self.arguments))}"


def _new_holder(segment: Segment) -> Holder:
    base = (Recovery(),) * len(segment.registers) if segment.generation == 1 else ()
    return Holder(base=base, has_won=not segment.standby)


class Terms:
    """With `failing`, only those nodes restart and only their links fail, however often.

    `restarts` lose a node's disk, `crashes` keep it, and `power_losses` take the end of its log. With
    `turns`, either holder may yield, about that often.
    """

    def __init__(
        self,
        generations: str,
        *,
        packets: int = 2,
        restarts: int = 0,
        give_ups: int = 0,
        crashes: int = 0,
        power_losses: int = 0,
        rounds: int = 0,
        turns: int = 0,
        failing: str | None = None,
        has_leader: bool = True,
        planted: Fault | None = None,
    ) -> None:
        self.segments, self.failing = parse(generations), failing
        self._last_round, self._has_leader, self._planted = 2 * rounds, has_leader, planted
        self._last_turn_at = turns and packets + turns
        places = [(segment, node) for segment in self.segments for node in segment.holders]
        self.nodes = sorted({node for segment in self.segments for node in segment.members})
        self._holders = {node for _, node in places}
        copies = {(n, r): Copy() for each in self.segments for n in each.members for r in each.registers}
        holders = {(segment, node): _new_holder(segment) for segment, node in places}
        arbiters = {segment: Arbiter() for segment in self.segments if segment.arbiter}
        oldest_kept = {
            (each.generation, register): 0 for each in self.segments for register in each.registers
        }
        self.start = State(
            copies, holders, arbiters, oldest_kept, packets, restarts, give_ups, crashes, power_losses
        )
        self.start.said = frozenset(self.messages(self.start))

    def after(self, state: State, step: Step) -> State:
        state = state.draft()
        step.action(state, *step.arguments)
        state.said = state.said.union(self.messages(state))
        self._open_gates(state)
        return state

    def steps(self, state: State) -> Iterator[Step]:
        yield from self.steps_of_nodes(state, self.may_lose)
        yield from self._traffic(state)
        yield from self._steps_of_the_leader(state)
        yield from self._failures(state)

    def may_lose(self, one: str, other: str) -> bool:
        return self.failing is None or one in self.failing or other in self.failing

    def taking_part(self, state: State) -> Iterator[tuple[Segment, str, Holder]]:
        for (segment, node), holder in state.holders.items():
            if segment.generation <= state.committed and not holder.is_gone:
                yield segment, node, holder

    # What nodes repeat until it is answered. All of it follows from their present state.

    def messages(self, state: State) -> Iterator[Message]:
        for (_, register), copy in state.copies.items():
            yield Message("cells", None, register, copy)
        for segment, node, holder in self.taking_part(state):
            for register, stamp in zip(segment.registers, state.stamps(segment, node), strict=True):
                if stamp.generation == segment.generation:
                    yield Message("confirmed", segment, node, register)
                    if not holder.runs and (not holder.is_over or self._planted is Fault.RECEIPTS_WHEN_OVER):
                        yield Message("receipt", segment, node, (register, stamp))
                if holder.is_over:
                    is_decisive = self._is_decisive(state, segment, node)
                    offer = Offer(
                        register, stamp, holder.round, is_decisive, state.committed, not holder.is_unsure
                    )
                    yield Message("offer", segment, node, offer)
            if not (holder.is_over and self._planted is Fault.NO_ASKING_WHEN_OVER):
                yield Message("ask", segment, node, holder.round)
            if holder.base and max(state.stamps(segment, node)).generation < segment.generation:
                yield Message("base", segment, node, (state.stamps(segment, node), holder.base))
            if holder.yielded_at:
                yield Message("yield", segment, node, holder.yielded_at)
            if holder.closed_at:
                yield Message("closed", segment, node, holder.closed_at)
        for segment, arbiter in state.arbiters.items():
            yield from () if arbiter.is_gone else self._arbiters_messages(state, segment, arbiter)

    def _arbiters_messages(self, state: State, segment: Segment, arbiter: Arbiter) -> Iterator[Message]:
        node = segment.arbiter
        if arbiter.winner and not arbiter.has_left:
            yield Message("grant", segment, arbiter.winner, arbiter.round)
        follows = not arbiter.has_left or self._planted is Fault.RECEIPTS_FROM_AN_ARBITER_THAT_HAS_LEFT
        for register, stamp in zip(segment.registers, state.stamps(segment, node), strict=True):
            if follows and arbiter.winner and stamp[:2] == (segment.generation, arbiter.round + 1):
                yield Message("receipt", segment, node, (register, stamp))
            if arbiter.has_left:
                yield Message(
                    "offer",
                    segment,
                    node,
                    Offer(register, stamp, 0, False, state.committed, not arbiter.is_unsure),
                )

    def _is_decisive(self, state: State, segment: Segment, node: str) -> bool:
        for theirs in state.heard("closed", segment, segment.other(node)):
            pairs = zip(state.stamps(segment, node), theirs, strict=True)
            if all(own >= other or other.generation < segment.generation for own, other in pairs):
                return True
        return state.holders[segment, node].has_won

    # The gate

    def _traffic(self, state: State) -> Iterator[Step]:
        """A packet writes all of a segment's registers, and a controller any one."""
        for segment, node, _ in self.taking_part(state) if state.packets else ():
            if self.may_run(state, segment, node):
                for registers in dict.fromkeys((segment.registers, *segment.registers)):
                    yield Step(self.run, (segment, node, registers))

    def may_run(self, state: State, segment: Segment, node: str) -> bool:
        holder = state.holders[segment, node]
        is_deposed = any(stamp.generation > segment.generation for stamp in state.stamps(segment, node))
        return holder.runs and not (holder.closed_at or holder.is_gone or is_deposed)

    def run(self, state: State, segment: Segment, node: str, registers: str) -> None:
        for register in registers:
            copy = state.copies[node, register]
            stamp, write = (
                copy.stamp._replace(count=copy.stamp.count + 1),
                (segment.generation, state.packets),
            )
            state.copies[node, register] = copy._replace(stamp=stamp, writes=(*copy.writes, write))
        state.packets -= 1
        written = tuple((register, state.copies[node, register]) for register in registers)
        lot = Lot(written, tuple(copy.stamp for _, copy in written))
        state.change(segment, node, gate=(*state.holders[segment, node].gate, lot))

    def _open_gates(self, state: State) -> None:
        for (segment, node), holder in state.holders.items():
            if leaving := [each for each in holder.gate if self._may_leave(state, segment, node, each)]:
                state.change(segment, node, gate=tuple(each for each in holder.gate if each not in leaving))
                state.shown = state.shown.union(*(each.written for each in leaving))
                state.is_unfenced |= (segment, node) in state.returned

    def _may_leave(self, state: State, segment: Segment, node: str, lot: Lot) -> bool:
        has_won = state.holders[segment, node].has_won
        if self._planted is Fault.NO_GATE or (has_won and self._planted is Fault.A_VOTE_OPENS_THE_GATE):
            return True
        others = segment.members.replace(node, "")
        return not segment.standby or any(self._has_receipted(state, segment, each, lot) for each in others)

    def _has_receipted(self, state: State, segment: Segment, member: str, lot: Lot) -> bool:
        receipts = state.heard("receipt", segment, member)
        same = 1 if self._planted is Fault.A_LATER_ROUNDS_RECEIPT_OPENS_THE_GATE else 2
        return all(
            any(name == register and at[:same] == awaited[:same] and at >= awaited for name, at in receipts)
            for (register, _), awaited in zip(lot.written, lot.awaited, strict=True)
        )

    # Within a generation

    def steps_of_nodes(self, state: State, may_lose: Callable[[str, str], bool]) -> Iterator[Step]:
        for (node, register), own in state.copies.items():
            for copy in sorted(state.heard("cells", None, register), reverse=True):
                if copy.stamp > own.stamp and (
                    node in self._holders or self._follows(state, node, copy.stamp)
                ):
                    yield Step(self.take_cells, (node, register, copy))
        for segment, node, holder in self.taking_part(state):
            yield from self._steps_in_a_round(state, segment, node, holder)
            yield from self._steps_after_a_vote(state, segment, node, holder, may_lose)
            if segment.generation < state.committed and not holder.closed_at:
                yield Step(self.close, (segment, node))
            elif holder.closed_at and not holder.is_over:
                other = segment.other(node)
                if holder.has_won or state.heard("closed", segment, other) or may_lose(node, other):
                    yield Step(self.become_over, (segment, node))
        for segment in state.arbiters:
            yield from self._votes(state, segment, may_lose)

    def _follows(self, state: State, node: str, stamp: Stamp) -> bool:
        """A node that is only ever an arbiter takes just the cells of the round that its vote has begun."""
        votes = ((segment, each) for segment, each in state.arbiters.items() if segment.arbiter == node)
        return any(
            vote.winner and stamp[:2] == (segment.generation, vote.round + 1) for segment, vote in votes
        )

    def _steps_in_a_round(self, state: State, segment: Segment, node: str, holder: Holder) -> Iterator[Step]:
        stamps, other = state.stamps(segment, node), segment.other(node)
        is_before = all(stamp.generation < segment.generation for stamp in stamps)
        if not (holder.base or holder.is_over):
            yield from self._searches_for_a_base(state, segment, node)
        if node == segment.owner and holder.base and is_before and not (holder.has_won or holder.is_over):
            yield Step(self.begin, (segment, node, 0))
        if (node == segment.standby or self._last_turn_at) and not (
            holder.runs or holder.has_won or holder.is_over
        ):
            for at in state.heard("yield", segment, other):
                if at == stamps or (self._planted is Fault.YIELD_AT_ANY_STAMP and at[0][:2] == stamps[0][:2]):
                    yield Step(self.take_over, (segment, node))
        may_return = not holder.closed_at or self._planted is Fault.RETURN_WHEN_OVER
        if holder.has_won and holder.runs and may_return and holder.round < self._last_round:
            odd = segment.generation, holder.round + 1
            answered = {name for name, stamp in state.heard("receipt", segment, other) if stamp[:2] == odd}
            if answered == set(segment.registers) and all(stamp[:2] == odd for stamp in stamps):
                yield Step(self.pair_again, (segment, node))

    def _steps_after_a_vote(self, state, segment, node, holder, may_lose) -> Iterator[Step]:
        if holder.has_won:
            first = Stamp(segment.generation, holder.round + 1)
            if holder.base and not holder.is_over and max(state.stamps(segment, node)) < first:
                yield Step(self.begin, (segment, node, first.round))
            return
        granted = state.heard("grant", segment, node)
        needs_no_vote = self._planted is Fault.NO_ARBITER and may_lose(node, segment.other(node))
        if (
            holder.round in granted
            or (granted and self._planted is Fault.GRANT_NAMES_NO_ROUND)
            or needs_no_vote
        ):
            yield Step(self.win, (segment, node))

    def _votes(self, state: State, segment: Segment, may_lose) -> Iterator[Step]:
        arbiter = state.arbiters[segment]
        for node in () if arbiter.is_gone or arbiter.has_left else segment.holders:
            other = segment.other(node)
            has_lost_the_other = may_lose(segment.arbiter, other)
            if may_lose(node, other) and (
                has_lost_the_other or self._planted is Fault.ARBITER_GRANTS_THE_FIRST_TO_ASK
            ):
                for asked in sorted(state.heard("ask", segment, node)):
                    is_again = self._planted is Fault.ARBITER_VOTES_AGAIN and asked == arbiter.round
                    if asked > arbiter.round or (is_again and arbiter.winner != node):
                        yield Step(self.vote, (segment, node, asked))

    def take_cells(self, state: State, node: str, register: str, copy: Copy) -> None:
        knows_of_a_loss = state.copies[node, register].knows_of_a_loss
        knows_of_a_loss |= (
            copy.knows_of_a_loss and self._planted is not Fault.ONLY_ITS_MAKER_KNOWS_OF_A_RECOVERY
        )
        state.copies[node, register] = copy._replace(knows_of_a_loss=knows_of_a_loss)
        for segment, name, holder in list(self.taking_part(state)):
            if name == node and register in segment.registers:
                state.change(segment, node, runs=False)
                if not holder.base and min(state.stamps(segment, node)).generation >= segment.generation:
                    self.find_base(state, segment, node, (Recovery(),) * len(segment.registers))
                stamps = (
                    (copy.stamp,)
                    if self._planted is Fault.ONE_REGISTER_SETS_THE_ROUND
                    else state.stamps(segment, node)
                )
                is_member = all(stamp[:2] == (segment.generation, copy.stamp.round) for stamp in stamps)
                if is_member and copy.stamp.round % 2 == 0 and not holder.is_over:
                    state.change(segment, node, round=copy.stamp.round)

    def vote(self, state: State, segment: Segment, node: str, asked: int) -> None:
        state.arbiters[segment] = Arbiter(asked, node)

    def win(self, state: State, segment: Segment, node: str) -> None:
        state.change(segment, node, has_won=True, runs=False)

    def begin(self, state: State, segment: Segment, node: str, its_round: int) -> None:
        """The packets that wait at its gate from the round before now await the new round's first receipt."""
        holder, first = state.holders[segment, node], Stamp(segment.generation, its_round)
        gate = tuple(
            lot._replace(awaited=(first,) * len(lot.awaited))
            if lot.awaited[0].round == its_round - 1
            else lot
            for lot in holder.gate
        )
        for register, recovery in zip(segment.registers, holder.base, strict=True):
            copy = state.copies[node, register]
            state.copies[node, register] = Copy(
                first,
                copy.writes,
                max(copy.recovered, recovery.generation),
                copy.knows_of_a_loss or recovery.is_known,
            )
        state.change(segment, node, runs=True, gate=gate)

    def pair_again(self, state: State, segment: Segment, node: str) -> None:
        its_round = state.holders[segment, node].round + 2
        self.begin(state, segment, node, its_round)
        state.change(segment, node, round=its_round, has_won=False)

    def give_way(self, state: State, segment: Segment, node: str) -> None:
        state.change(segment, node, runs=False, yielded_at=state.stamps(segment, node))

    def take_over(self, state: State, segment: Segment, node: str) -> None:
        """A holder that may yield again raises the stamp, so that the other's yield serves only once."""
        raises = self._last_turn_at and self._planted is not Fault.A_TURN_KEEPS_THE_STAMP
        for register in segment.registers if raises else ():
            stamp = (copy := state.copies[node, register]).stamp
            state.copies[node, register] = copy._replace(stamp=stamp._replace(count=stamp.count + 1))
        state.change(segment, node, runs=True)

    def close(self, state: State, segment: Segment, node: str) -> None:
        state.change(segment, node, closed_at=state.stamps(segment, node))

    def become_over(self, state: State, segment: Segment, node: str) -> None:
        state.change(segment, node, is_over=True)

    # From one generation to the next

    def _searches_for_a_base(self, state: State, segment: Segment, node: str) -> Iterator[Step]:
        """A holder concludes each register's earlier generations, or hears that its partner has."""
        found = [self._conclude(state, segment, node, register) for register in segment.registers]
        if None not in found:
            yield Step(self.find_base, (segment, node, tuple(found)))
        for stamps, base in sorted(state.heard("base", segment, segment.other(node))):
            if all(own >= other for own, other in zip(state.stamps(segment, node), stamps, strict=True)):
                is_told = self._planted is not Fault.PARTNER_IS_NOT_TOLD_OF_A_RECOVERY
                base = tuple(each._replace(is_known=each.is_known and is_told) for each in base)
                yield Step(self.find_base, (segment, node, base))

    def find_base(self, state: State, segment: Segment, node: str, base: tuple[Recovery, ...]) -> None:
        state.change(segment, node, base=base)

    def _conclude(self, state: State, segment: Segment, node: str, register: str) -> Recovery | None:
        own, recovery = state.copies[node, register].stamp, Recovery()
        for earlier in self._kept(state, register, segment.generation):
            offers = {
                each: self._offers(state, earlier, each, register, segment, own) for each in earlier.members
            }
            if own.generation > earlier.generation or self._is_concluded(state, earlier, offers):
                continue
            if not self._may_recover(state, earlier, offers):
                return None
            recovery = Recovery(earlier.generation, is_known=True)
        return recovery

    def _kept(self, state: State, register: str, generation: int) -> list[Segment]:
        """The leader's list, which is part of a generation's routes, and so never changes."""
        oldest = state.oldest_kept[generation, register]
        if self._planted is Fault.THE_LIST_SHRINKS:
            oldest = self._last_confirmed(state, register)
        kept = [s for s in self.segments if register in s.registers and oldest <= s.generation < generation]
        return kept[-1:] if self._planted is Fault.ONLY_THE_LAST_GENERATION_IS_ASKED else kept

    def _last_confirmed(self, state: State, register: str) -> int:
        """The leader lets all earlier generations go once both holders of one have cells of their own."""
        for segment in reversed(self.segments) if self._has_leader else ():
            confirmed = (register in state.heard("confirmed", segment, node) for node in segment.holders)
            if segment.standby and all(confirmed):
                return segment.generation
        return 0

    def _offers(
        self, state: State, earlier: Segment, holder: str, register: str, later: Segment, own: Stamp
    ) -> list[Offer]:
        """An offer travels on the later generation's routes, so it is newer than that one's list."""
        offers = state.heard("offer", earlier, holder)
        offers = [each for each in offers if each.register == register and each.committed >= later.generation]
        needs_no_cells = self._planted is Fault.OFFER_COUNTS_WITHOUT_ITS_CELLS
        return [offer for offer in offers if own >= offer.stamp or needs_no_cells]

    def _is_concluded(self, state: State, earlier: Segment, offers: dict[str, list[Offer]]) -> bool:
        """Any two members' offers will do. So will one holder's, if it cannot have been left behind."""
        vote = state.arbiters.get(earlier, Arbiter(has_left=True))
        if self._planted is not Fault.A_CUT_LOG_COUNTS:
            offers = {member: [each for each in made if each.is_sure] for member, made in offers.items()}
            vote = Arbiter() if vote.is_unsure else vote
        for holder in earlier.holders:
            for offer in offers[holder]:
                has_lost = vote.winner == earlier.other(holder) and vote.round >= offer.round
                is_cleared = vote.has_left and (not has_lost or self._planted is Fault.FINAL_VOTE_IS_NOT_READ)
                if offer.is_decisive or is_cleared or self._planted is Fault.ANY_OFFER_CONCLUDES:
                    return True
        return sum(map(bool, offers.values())) >= 2

    def _may_recover(self, state: State, earlier: Segment, offers: dict[str, list[Offer]]) -> bool:
        asked = earlier.holders if self._planted is Fault.RECOVERY_DOES_NOT_ASK_THE_ARBITER else offers
        is_missing = [(earlier, member) in state.written_off for member in asked if not offers[member]]
        enough = any if self._planted is Fault.RECOVERY_WAITS_FOR_NO_SURVIVOR else all
        return self._has_leader and enough(is_missing)

    # The leader, the operator and failures

    def _steps_of_the_leader(self, state: State) -> Iterator[Step]:
        if state.committed < self.segments[-1].generation:
            yield Step(self.commit, (state.committed + 1,))
        for segment, arbiter in state.arbiters.items() if self._has_leader else ():
            if segment.generation < state.committed and not (arbiter.has_left or arbiter.is_gone):
                yield Step(self.remove_from_arbiter, (segment,))

    def _failures(self, state: State) -> Iterator[Step]:
        for node in self.nodes:
            if state.restarts and self.may_lose(node, node):
                yield Step(self.restart, (node,))
            if state.crashes:
                yield Step(self.crash, (node,))
            for register, earlier in self._earlier_copies(state, node) if state.power_losses else ():
                yield Step(self.lose_power, (node, register, earlier))
        for segment, node, holder in self.taking_part(state):
            if (segment, node) in state.written_off - state.returned:
                yield Step(self.hear_of_being_given_up, (segment, node))
            elif state.give_ups and self.may_lose(node, node) and (segment, node) not in state.written_off:
                yield Step(self.give_up, (node,))
            is_paired = holder.runs and not holder.has_won and not holder.closed_at
            count = max(state.stamps(segment, node)).count
            may_yield = count < self._last_turn_at if self._last_turn_at else node == segment.owner
            if may_yield and is_paired and self.may_lose(node, node):
                yield Step(self.give_way, (segment, node))

    def commit(self, state: State, generation: int) -> None:
        state.committed = generation
        for number, register in state.oldest_kept:
            if number == generation:
                state.oldest_kept[number, register] = self._last_confirmed(state, register)

    def remove_from_arbiter(self, state: State, segment: Segment) -> None:
        """An arbiter with no cells of the generation has sent no receipt, so its vote has had no effect."""
        has_cells = max(state.stamps(segment, segment.arbiter)).generation >= segment.generation
        state.arbiters[segment] = (state.arbiters[segment] if has_cells else Arbiter())._replace(
            has_left=True
        )

    def restart(self, state: State, node: str) -> None:
        """Restarts a node, which loses its memory and takes no part in earlier generations.

        The leader writes it off.
        """
        state.restarts -= 1
        is_gone = self._planted is not Fault.RESTARTED_NODE_TAKES_PART
        state.copies.update({place: Copy() for place in state.copies if place[0] == node})
        for segment in self.segments:
            if segment.generation <= state.committed and node in segment.holders:
                state.holders[segment, node] = _new_holder(segment)._replace(is_gone=is_gone)
                state.written_off |= {(segment, node)}
        for segment, arbiter in state.arbiters.items():
            if segment.generation <= state.committed and node == segment.arbiter:
                state.arbiters[segment] = (arbiter if arbiter.has_left else Arbiter())._replace(
                    is_gone=is_gone
                )
                state.written_off |= {(segment, node)}

    def crash(self, state: State, node: str) -> None:
        state.crashes -= 1
        self._come_back(state, node, is_log_whole=True)

    def _earlier_copies(self, state: State, node: str) -> Iterator[tuple[str, Copy]]:
        """A disk has a generation's first cells before they are confirmed."""
        for (name, register), own in state.copies.items():
            for copy in sorted(state.heard("cells", None, register)) if name == node else ():
                if copy.stamp <= own.stamp and copy.stamp.generation == own.stamp.generation:
                    yield register, copy

    def lose_power(self, state: State, node: str, register: str, earlier: Copy) -> None:
        state.power_losses -= 1
        self._come_back(state, node, is_log_whole=False)
        state.copies[node, register] = earlier._replace(
            knows_of_a_loss=state.copies[node, register].knows_of_a_loss
        )

    def _come_back(self, state: State, node: str, *, is_log_whole: bool) -> None:
        """The node's next process is over in each generation. It goes on offering the cells of its log."""
        for segment, name, holder in list(self.taking_part(state)):
            if name == node:
                is_unsure = holder.is_unsure or not is_log_whole
                state.change(segment, node, runs=False, is_over=True, gate=(), is_unsure=is_unsure)
        for segment, arbiter in list(state.arbiters.items()):
            if segment.generation <= state.committed and node == segment.arbiter and not arbiter.is_gone:
                if not arbiter.has_left:
                    self.remove_from_arbiter(state, segment)
                is_unsure = arbiter.is_unsure or not is_log_whole
                state.arbiters[segment] = state.arbiters[segment]._replace(is_unsure=is_unsure)

    def give_up(self, state: State, node: str) -> None:
        """The operator says that a node is off, although it keeps running."""
        state.give_ups -= 1
        state.written_off |= {(segment, name) for segment, name, _ in self.taking_part(state) if name == node}

    def hear_of_being_given_up(self, state: State, segment: Segment, node: str) -> None:
        state.returned |= {(segment, node)}
        if self._planted is not Fault.NO_FENCE:
            state.holders[segment, node] = Holder(is_gone=True)
