"""The arbiter: a relay on the witness's stream, which takes the place of a holder that the other has lost.

It votes for one holder in each round. It does so only if it has lost the other holder too, so that it never
chooses the one that is cut off. The winner then sends it the cells whole, and each change after them. The
arbiter answers with receipts, as a standby does, until its generation is removed. From then on it is over,
and a later generation may fetch its cells. While the holders are paired it gets no writes.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from tasuki.forwarding.fast_path import Reclaimed, SteadyHolder
from tasuki.forwarding.machine.registers.copies import NodeCopy, apply_together, have_one_user, log_of
from tasuki.forwarding.machine.registers.relays import StreamRelay
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Broken, CellsReceipt, CellWrites, Grant, Pair, Status, StreamMessage
from tasuki.forwarding.terms import Stamp, Standing, Vote


class Voter(StreamRelay):
    """`take` expects the deployment to be reclaimed, and all packets that have run to have been published."""

    def __init__(self, vertex: Vertex, traffic: NodeTraffic, copies: Sequence[NodeCopy]) -> None:
        super().__init__(vertex, traffic)
        self.number, self.copies = vertex.tag, copies
        self.vote = Vote()
        self._has_lost = {False: False, True: False}  # By whether that holder's messages go back.
        self._winner_goes_back = False
        self._stand()

    @property
    def stamp(self) -> Stamp:
        return min(copy.stamp for copy in self.copies)

    def resign(self) -> None:
        """End, since the generation is being removed."""
        self.vote = Vote(self.vote.round, self.vote.winner, is_final=True)
        self._stand()

    def _stand(self) -> None:
        for copy in self.copies:
            copy.stand(self.generation.number, Standing(is_over=self.vote.is_final), self.vote)

    def follows(self, message: StreamMessage) -> bool:
        """Say whether a message has writes of the round that its vote has begun."""
        if not (isinstance(message, CellWrites) and self.vote.winner):
            return False
        return all(each.stamp.term == self._term for each in message.updates)

    @property
    def _term(self) -> tuple[int, int]:
        return self.generation.number, self.vote.round + 1

    def take(self, message: StreamMessage) -> None:
        onward = not message.goes_back
        if all(self._has_lost.values()) and not isinstance(message, Broken):
            # It may have been cut off itself, so it tries again.
            self._has_lost[onward] = False
        self._has_lost[message.goes_back] = isinstance(message, Broken)
        if isinstance(message, Broken):
            message = replace(message, is_past_the_arbiter=True)
        elif isinstance(message, Status) and message.pair:
            self._answer(message, message.pair)
        elif isinstance(message, CellWrites) and self.follows(message):
            self._keep(message)
            if self._has_lost[onward]:
                return
        super().take(message)

    def _answer(self, status: Status, pair: Pair) -> None:
        back = not status.goes_back
        if pair.asks and pair.round > self.vote.round and self._has_lost[back]:
            self.vote, self._winner_goes_back = Vote(pair.round, status.sender), status.goes_back
            self._stand()
        if pair.round <= self.vote.round and (pair.asks or status.sender == self.vote.winner):
            self.send(Grant(0, status.generation, back, self.vote))

    def _keep(self, writes: CellWrites) -> None:
        has_them = apply_together({copy.id: copy for copy in self.copies}, writes.updates)
        if has_them and self.stamp.term == self._term:
            self.send(CellsReceipt(0, writes.generation, not writes.goes_back, self.stamp))

    # The fast path: see `offload.py`

    def hand_to_fast_path(self) -> SteadyHolder | None:
        """Describe itself as a follower, or return None unless the winner's writes end here."""
        stamp, goes_back = self.stamp, not self._winner_goes_back
        is_current = stamp.term == self._term and all(copy.stamp == stamp for copy in self.copies)
        is_in_use = not (self.generation.superseded or self.generation.loading or self.vote.is_final)
        if not (is_current and is_in_use and self._has_lost[goes_back] and have_one_user(self.copies)):
            return None
        copies = [copy.for_fast_path() for copy in self.copies]
        way = self.way(goes_back=goes_back)
        ring = log_of(self.copies).ring
        return SteadyHolder(
            self.number, way, goes_back, is_running=False, stamp=stamp, copies=copies, log_ring=ring
        )

    def take_from_fast_path(self, reclaimed: Reclaimed) -> None:
        for copy in self.copies:
            copy.stamp = copy.stamp._replace(serial=reclaimed.serial)
