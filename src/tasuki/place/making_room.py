"""Makes room for a chain that does not fit, by moving other deployments out of its way.

The chain is first placed as a *wish*: as if the others were not there, but paying for the room that they
hold. That room is then claimed, and each deployment in the way is placed again round the claim. One that
finds no place may make room for itself in the same manner. If it still cannot move, all is undone, the
room that it holds gets dearer, and the chain wishes again.

On a running fabric every move is an ordinary transition, valid once the moves before it have finished. So
carrying them out in order loses nothing, and stopping after any of them leaves every deployment whole.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki.fabric import StageUse, sum_stage_use
from tasuki.place.bookings import Bookings
from tasuki.place.gate import gate
from tasuki.place.hosts import Prices, Site, pack_cached
from tasuki.place.model import (
    TOLERANCE_MBPS,
    Chain,
    ChainSegment,
    Claim,
    Contest,
    Copy,
    Occupancy,
    Placed,
    Placement,
    each_copy,
)
from tasuki.place.network import Network
from tasuki.place.placing import search, thorough_ms, views_to_try
from tasuki.place.routes import Link, Loads, loads_by_sender
from tasuki.place.search import Effort, search_thoroughly

_DEPTHS = (0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3)
"""For each wish of the newcomer, how many deployments in a row may make room for one another behind it."""

_WISHES_OF_OTHERS = 2
_MOST_TRIED_FOR_A_LINK = 3
_SEARCHES = 12
"""The whole effort, in thorough searches."""

_SHARE_FOR_A_MOVE = 0.15
_SHARE_FOR_A_WISH = 0.5

_Resource = str | Link
"""A switch's stages and route entries, or one direction of a link."""

_Resident = tuple[str, str]
"""A copy on a known switch, by its deployment's name and its segment's id."""


@dataclass(frozen=True, slots=True)
class RoomMade:
    """Other deployments' new placements, in the order in which to carry them out, and then the chain's."""

    moves: tuple[Placed, ...]
    placement: Placement


@dataclass(frozen=True, slots=True)
class NoRoom:
    """`immovable` has the deployments that could not give way, each with the room that it had to fit beside.

    Another split of one of them, to suit that room, might help. The likeliest comes first.
    """

    immovable: Mapping[str, Occupancy]


def make_room(
    network: Network,
    chain: Chain,
    bookings: Bookings,
    *,
    fixed: Occupancy | None = None,
    avoid: frozenset[str] = frozenset(),
    other_splits: Mapping[str, Sequence[Chain]] | None = None,
    seed: int = 0,
) -> RoomMade | NoRoom:
    """Finds moves after which the chain fits. It leaves `bookings` as they were.

    `bookings` has the deployments that may move, and the chain's own serving version if it has one. `fixed`
    is all other room that is taken. A deployment may change to one of its `other_splits`, but on a running
    fabric never to one that adds more bytes, since that would lower its MTU.
    """
    before = dict(bookings.placed)
    mover = _Mover(network, bookings, avoid, other_splits or {}, seed)
    old = bookings.release(chain.name)
    try:
        for depth in _DEPTHS:
            if mover.displace_for(_Turn(chain, old, fixed or Occupancy(), None, depth)):
                *moves, (_, placement) = mover.moves
                return RoomMade(tuple(moves), placement)
        return NoRoom({name: mover.last_room[name] for name, _ in mover.failures.most_common()})
    finally:
        bookings.restore(before)


@dataclass(frozen=True, slots=True)
class _Turn:
    """A chain to place instead of its `old` placement, which is out of the bookings meanwhile.

    `fixed` includes the deployments that wait for this one, and `claim` is the room that they wait for.
    """

    chain: Chain
    old: Placed | None
    fixed: Occupancy
    claim: Claim | None
    depth: int


class _Mover:
    def __init__(
        self,
        network: Network,
        bookings: Bookings,
        avoid: frozenset[str],
        other_splits: Mapping[str, Sequence[Chain]],
        seed: int,
    ) -> None:
        self._network = network
        self._bookings = bookings
        self._avoid = avoid
        self._other_splits = other_splits
        self._seed = seed
        self._effort = Effort(_SEARCHES * thorough_ms(network))
        self._penalties: dict[_Resource, float] = defaultdict(float)
        self.moves: list[Placed] = []
        self.failures: Counter[str] = Counter()
        self.last_room: dict[str, Occupancy] = {}

    def displace_for(self, turn: _Turn) -> bool:
        """Makes one wish, and books it if all who are in its way can move. Otherwise it changes nothing."""
        if self._effort.is_spent:
            return False
        site = self._wishing_site(turn)
        wish = self._wish(site)
        if wish is None:
            return False
        before, moves_before = dict(self._bookings.placed), len(self.moves)
        wish, in_the_way = self._fit_beside_residents(site, wish)
        if self._clear(turn, wish, in_the_way) and self._may_book(turn, wish):
            self._book(turn.chain, wish)
            return True
        self._bookings.restore(before)
        del self.moves[moves_before:]
        return False

    def _move(self, name: str, fixed: Occupancy, claim: Claim, depth: int) -> bool:
        """Places a deployment again round a claim: as it is, in another split, or by making room in turn."""
        if self._effort.is_spent:
            return False
        old = self._bookings.placed[name]
        self._bookings.release(name)
        chain, _ = old
        if self._bookings.running and chain.service.copies == 1:
            # An only copy would pin the switch, which has yet to be loaded for the claim.
            claim = replace(claim, room=replace(claim.room, pinned=frozenset(claim.room.stages)))
        turn = _Turn(chain, old, fixed, claim, depth - 1)
        others = fixed.plus(self._bookings.occupancy())
        for split in self._splits_of(chain):
            site = self._site(replace(turn, chain=split), others)
            found = search(site, self._next_seed(), self._part(_SHARE_FOR_A_MOVE))
            if isinstance(found, Placement):
                self._book(split, found)
                return True
        for _ in range(_WISHES_OF_OTHERS if depth else 0):
            if self.displace_for(turn):
                return True
        self.failures[name] += 1
        self.last_room[name] = site.occupancy
        self._bookings.book(*old)
        return False

    def _splits_of(self, chain: Chain) -> Iterator[Chain]:
        yield chain
        for other in self._other_splits.get(chain.name, ()):
            keeps_mtu = other.metadata_bytes <= chain.metadata_bytes
            if other != chain and (keeps_mtu or not self._bookings.running):
                yield other

    def _site(self, turn: _Turn, others: Occupancy, contest: Contest | None = None) -> Site:
        serving = turn.old if self._bookings.running else None
        if serving:
            others = replace(others, pinned=others.pinned | self._bookings.pins(serving))
        return Site(
            self._network,
            turn.chain,
            others,
            previous=turn.old,
            serving=serving,
            avoid=self._avoid,
            claim=turn.claim,
            contest=contest,
        )

    def _wishing_site(self, turn: _Turn) -> Site:
        """Leaves out all that could move. What pins a switch for any other reason than a copy cannot."""
        held = self._bookings.occupancy()
        lasting = Occupancy(pinned=self._bookings.lasting_pins(), crossings=held.crossings)
        return self._site(turn, turn.fixed.plus(lasting), Contest(held, self._penalties))

    def _wish(self, site: Site) -> Placement | None:
        """Places a chain in contested room. The thorough search goes first, since only it prices links."""
        seed, view = self._next_seed(), next(views_to_try(site))
        wish = search_thoroughly(site, view, Prices(site), seed, self._part(_SHARE_FOR_A_WISH))
        found = wish or search(site, seed, self._effort, thorough=False)
        return found if isinstance(found, Placement) else None

    def _fit_beside_residents(
        self, site: Site, wish: Placement
    ) -> tuple[Placement, dict[str, list[_Resident]]]:
        """Lays the wish's new copies out again, beside as many residents as they fit.

        Returns that placement, and the residents that are still in the way on each switch.
        """
        laid_out: dict[tuple[str, str], Copy] = {}
        in_the_way = {}
        for switch, new_copies in _new_copies(site.chain, wish, site.serving).items():
            for leaving in self._choices_of_who_leaves(switch):
                residents = self._bookings.on_switch(switch)
                staying = [use for resident, use in residents.items() if resident not in leaving]
                if packed := _pack_beside(site, new_copies, staying):
                    laid_out |= packed
                    break
            in_the_way[switch] = leaving
        copies = []
        for segment, row in zip(site.chain.segments, wish.copies, strict=True):
            copies.append(tuple(laid_out.get((segment.id, copy.switch), copy) for copy in row))
        return replace(wish, copies=tuple(copies)), in_the_way

    def _choices_of_who_leaves(self, switch: str) -> Iterator[list[_Resident]]:
        """Yields nobody, then each resident alone, and then more and more of them, ending with all.

        One that pins the switch leaves in any case. Those that have failed to move are asked last.
        """
        residents = self._bookings.on_switch(switch)
        pinning = [r for r in residents if switch in self._bookings.pins(self._bookings.placed[r[0]])]
        others = sorted(residents.keys() - set(pinning), key=lambda r: (self.failures[r[0]], r))
        yield pinning
        for resident in others:
            yield [*pinning, resident]
        for count in range(2, len(others) + 1):
            yield [*pinning, *others[:count]]

    def _clear(self, turn: _Turn, wish: Placement, in_the_way: Mapping[str, Sequence[_Resident]]) -> bool:
        """Moves deployments until the wish's stages, links and route entries are free."""
        serving = turn.old if self._bookings.running else None
        wanted = _beyond(serving, (turn.chain, wish))
        room = turn.claim.room.plus(wanted) if turn.claim else wanted
        fixed = turn.fixed.plus(self._bookings.occupancy_of(serving))

        vacate: dict[str, set[tuple[str, str]]] = defaultdict(set)
        for switch, residents in in_the_way.items():
            for name, segment_id in residents:
                vacate[name].add((segment_id, switch))
        for name in sorted(vacate, key=lambda name: -self.failures[name]):
            left = {(s.id, copy.switch) for s, copy in each_copy(self._bookings.placed[name])} & vacate[name]
            # Where nothing runs, a copy may stay on its switch in another layout.
            claim = Claim(room, frozenset(left) if self._bookings.running else frozenset())
            if left and not self._move(name, fixed, claim, turn.depth):
                for _, switch in left:
                    self._penalties[switch] += 1
                return False

        while overbooked := self._first_overbooked(wanted, fixed.plus(room)):
            users = self._users_of(overbooked)[:_MOST_TRIED_FOR_A_LINK]
            if not any(self._move(name, fixed, Claim(room), turn.depth) for name in users):
                self._penalties[overbooked] += 1
                return False
        return True

    def _first_overbooked(self, wanted: Occupancy, fixed: Occupancy) -> _Resource | None:
        """Finds a link, or a switch's route entries, of which the wish wants more than is left."""
        fabric, taken = self._network.fabric, fixed.plus(self._bookings.occupancy())
        for link in wanted.load:
            if taken.load[link] > fabric.capacity_mbps[link] + 2 * TOLERANCE_MBPS:
                return link
        for switch in wanted.route_entries:
            if taken.route_entries[switch] > fabric.switches[switch].model.route_entries:
                return switch
        return None

    def _users_of(self, resource: _Resource) -> list[str]:
        """Lists the deployments that use a link or a switch's route entries, the heaviest first."""
        amounts = {}
        for name, (_, placement) in self._bookings.placed.items():
            if isinstance(resource, str):
                amounts[name] = float(placement.route_entries.get(resource, 0))
            else:
                amounts[name] = placement.load.get(resource, 0.0)
        users = [name for name, amount in amounts.items() if amount]
        return sorted(users, key=lambda name: (self.failures[name], -amounts[name], name))

    def _may_book(self, turn: _Turn, wish: Placement) -> bool:
        """Has the gate check the wish beside everything, and makes sure that its switches can be loaded."""
        site = self._site(turn, turn.fixed.plus(self._bookings.occupancy()))
        if not site.others.pinned.isdisjoint(_new_copies(turn.chain, wish, site.serving)):
            return False
        return not gate(self._network.fabric, turn.chain, wish, site.others, serving=site.serving)

    def _book(self, chain: Chain, placement: Placement) -> None:
        self._bookings.book(chain, placement)
        self.moves.append((chain, placement))

    def _part(self, share_of_a_search: float) -> Effort:
        return self._effort.part(share_of_a_search * thorough_ms(self._network))

    def _next_seed(self) -> int:
        self._seed += 1
        return self._seed


def _new_copies(
    chain: Chain, placement: Placement, serving: Placed | None
) -> dict[str, list[tuple[ChainSegment, Copy]]]:
    """Groups by switch the copies that have to be loaded, in the order in which they are."""
    resident = {(segment.id, copy.switch) for segment, copy in each_copy(serving)}
    new = defaultdict(list)
    for segment, copy in sorted(each_copy((chain, placement)), key=lambda p: (p[1].late, len(p[1].evicts))):
        if (segment.id, copy.switch) not in resident:
            new[copy.switch].append((segment, copy))
    return new


def _pack_beside(
    site: Site, new_copies: Sequence[tuple[ChainSegment, Copy]], residents: Sequence[tuple[StageUse, ...]]
) -> dict[tuple[str, str], Copy] | None:
    """Lays out a switch's new copies beside these residents. The result is by segment's id and switch."""
    packed = {}
    switch = new_copies[0][1].switch
    uses = [site.occupancy.stages.get(switch, ()), *residents]
    for segment, copy in new_copies:
        serving = [
            old.use(old_segment)
            for old_segment, old in each_copy(site.serving)
            if old.switch == switch and old_segment.id not in copy.evicts
        ]
        layout = pack_cached(segment.needs, site.model(switch), sum_stage_use([*uses, *serving]))
        if layout is None:
            return None
        packed[segment.id, switch] = replace(copy, layout=layout)
        uses.append(packed[segment.id, switch].use(segment))
    return packed


def _beyond(serving: Placed | None, new: Placed) -> Occupancy:
    """Returns what a transition needs beyond the room that the serving version holds already."""
    stages = {}
    for switch, new_copies in _new_copies(*new, serving).items():
        stages[switch] = sum_stage_use(copy.use(segment) for segment, copy in new_copies)
    load: Loads = defaultdict(float)
    loads_before = loads_by_sender(serving)
    for sender, after in loads_by_sender(new).items():
        for link in after.keys() & new[1].load.keys():
            added_mbps = after[link] - loads_before.get(sender, {}).get(link, 0.0)
            if added_mbps > TOLERANCE_MBPS:
                load[link] += added_mbps
    entries_before = serving[1].route_entries if serving else {}
    route_entries = {}
    for switch, count in new[1].route_entries.items():
        if count > entries_before.get(switch, 0):
            route_entries[switch] = count - entries_before.get(switch, 0)
    return Occupancy(stages=stages, load=dict(sorted(load.items())), route_entries=route_entries)
