"""The ends of streams, and how cells get from the holder that has them to the holder that lacks them.

Each end tells the other its `Status`, whenever that changes. A holder that runs packets *feeds* its changes
to its partner, and to the later generations' holders that have asked. An end that has missed some *fetches*
the cells whole. A copy only ever moves to a higher stamp, so none of this can lose a visible write: see
`terms.py`.

The holders of a generation that is not yet committed fetch too. So they catch up while packets flow.
"""

import enum
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from tasuki.forwarding.entries import Export, Import, Purpose
from tasuki.forwarding.machine.registers.copies import NodeCopy, apply_together
from tasuki.forwarding.machine.registers.relays import Station
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Broken, CellsUpdate, CellWrites, Pair, StampOffer, Status
from tasuki.forwarding.terms import UNUSED, Stamp


class Reach(enum.IntEnum):
    """How far an end's messages are thought to get."""

    NOWHERE = enum.auto()
    ARBITER = enum.auto()
    FAR_END = enum.auto()


class End(Station):
    """`peer` is the far end's last status, and `offered` the stamps that it is known to have."""

    def __init__(
        self, vertex: Vertex, action: Export | Import, traffic: NodeTraffic, copies: Mapping[str, NodeCopy]
    ) -> None:
        super().__init__(vertex, traffic)
        self.purpose, self.goes_back = action.purpose, isinstance(action, Import)
        self.copies = copies
        self.reach = Reach.FAR_END
        self.repairs = 0
        self.breaks_before_the_arbiter = 0
        self.peer: Status | None = None
        self.offered: dict[str, Stamp] = dict.fromkeys(copies, UNUSED)
        # Whether the far end subscribes to this end, and this end to the far end.
        self.is_subscribed = self.has_subscribed = False
        self.is_watched = False
        self._fetches = self._answered = 0
        self._last_sent: object = None

    @property
    def is_broken(self) -> bool:
        return self.reach is not Reach.FAR_END

    @property
    def is_fetching(self) -> bool:
        return not self.is_broken and self._fetches > (self.peer.answered if self.peer else 0)

    @property
    def bytes_per_s(self) -> float:
        return self._traffic.links.bytes_per_s(self._ways[self.goes_back][0])

    def lacks(self, register: str) -> bool:
        return self.copies[register].stamp < self.offered[register]

    def is_fed(self, register: str) -> bool:
        return not self.is_broken and bool(self.peer and self.peer.feeds and self.peer.runs(register))

    def note_break(self, broken: Broken) -> None:
        self.reach = Reach.ARBITER if broken.is_past_the_arbiter else Reach.NOWHERE
        self.breaks_before_the_arbiter += not broken.is_past_the_arbiter
        self.is_subscribed = self.has_subscribed = False

    def note_grant(self) -> None:
        self.reach = max(self.reach, Reach.ARBITER)

    def note_repair(self) -> None:
        """Take in that a message has come from the far end. What this end has said may have been lost."""
        self.reach, self._last_sent = Reach.FAR_END, None
        self.repairs += 1

    def take_status(self, status: Status) -> None:
        if status.offers.keys() != self.copies.keys():
            return
        self.peer, self.offered = status, {each: offer.stamp for each, offer in status.offers.items()}
        for copy in self.copies.values():
            copy.recovered_in = max(copy.recovered_in, status.offers[copy.id].recovered_in)
        if status.is_ping:
            self._last_sent = None
        if status.fetches > self._answered:
            self._answered, self.is_subscribed = status.fetches, True
            self.write([each.whole() for each in self.copies.values() if each.stamp > self.offered[each.id]])

    def take_writes(self, writes: CellWrites) -> bool:
        """Say whether the copies now have all of these writes."""
        self.offered.update(
            (each.register, each.stamp) for each in writes.updates if each.register in self.copies
        )
        return apply_together(self.copies, writes.updates)

    def write(self, updates: Sequence[CellsUpdate]) -> None:
        if updates:
            self.send(CellWrites(0, self.generation.number, self.goes_back, tuple(updates)))

    def fetch(self) -> None:
        self._fetches += 1
        self.has_subscribed = True

    def ping(self) -> None:
        self._last_sent = None

    def tell(self, *, feeds: bool, needs_nothing: bool, pair: Pair | None) -> None:
        """Send this end's status, if more than its stamps has changed."""
        number, offers = self.generation.number, {}
        for copy in self.copies.values():
            standings = {each: standing for each, standing in copy.standings.items() if each <= number}
            offers[copy.id] = StampOffer(copy.stamp, standings, copy.recovered_in)
        status = Status(
            0,
            number,
            self.goes_back,
            sender=self._traffic.node,
            offers=offers,
            fetches=self._fetches,
            answered=self._answered,
            feeds=feeds or self.is_subscribed,
            needs_nothing=needs_nothing,
            pair=pair,
        )
        heeded = replace(pair, is_covered=False) if pair and not self.is_watched else pair
        gist = replace(status, offers={}, pair=heeded), [offer.standings for offer in offers.values()]
        if gist != self._last_sent:
            self._last_sent = gist
            self.send(replace(status, is_ping=self.is_broken))


class Transfers:
    """Chooses among all of a node's ends."""

    def __init__(self) -> None:
        self._ends: defaultdict[str, list[End]] = defaultdict(list)

    def add(self, end: End) -> None:
        for register in end.copies:
            self._ends[register].append(end)

    def remove(self, end: End) -> None:
        for register in end.copies:
            self._ends[register].remove(end)
            if not self._ends[register]:
                del self._ends[register]

    def subscribed_to(self, register: str, generation: int) -> list[End]:
        """Return the ends by which later generations' holders follow a register."""
        ends = self._ends.get(register, ())
        return [end for end in ends if end.is_subscribed and end.generation.number > generation]

    def feed_later_holders(self, updates: Iterable[CellsUpdate], generation: int) -> None:
        by_end: defaultdict[End, list[CellsUpdate]] = defaultdict(list)
        for update in updates:
            for end in self.subscribed_to(update.register, generation):
                by_end[end].append(update)
        for end, of_end in by_end.items():
            end.write(of_end)

    def fetch_if_needed(self, end: End, registers: Iterable[str], *, may_subscribe: bool) -> None:
        """Have an end ask for the cells, unless they are on their way by any."""
        if end.is_broken or (peer := end.peer) is None:
            return
        for register in registers:
            ends = self._ends[register]
            if any(each.is_fetching for each in ends):
                continue
            if end.is_fed(register):
                is_needed = end.lacks(register)
            elif any(each.is_fed(register) or _is_the_main_route(each, end) for each in ends):
                is_needed = False
            elif peer.runs(register):
                is_current = end.offered[register] == end.copies[register].stamp
                is_needed = end.lacks(register) or (may_subscribe and is_current and not end.has_subscribed)
            else:
                is_needed = end.lacks(register) and peer.has_settled(register)
            if is_needed:
                end.fetch()


def _is_the_main_route(one: End, other: End) -> bool:
    """Say whether one end's stream works, and the other is only its witness."""
    is_beside = one.generation is other.generation and other.purpose is Purpose.WITNESS
    return is_beside and one.purpose is Purpose.WRITES and not one.is_broken
