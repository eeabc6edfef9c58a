"""A *preemption*: a placement made as if movable deployments were absent, but priced for their room.

Where moving a deployment has failed, its room gets more expensive, so the next try goes elsewhere if it can.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from tasuki.fabric import StageUse, sum_stage_use
from tasuki.place import blockers
from tasuki.place.bookings import Bookings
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
from tasuki.place.pins import with_spares
from tasuki.place.placing import search, thorough_ms, views_to_try
from tasuki.place.redundancy import only_copies
from tasuki.place.routes import Link
from tasuki.place.search import PlacingEffort, search_thoroughly

_SHARE_FOR_FREE_ROOM = 0.15
_SHARE_FOR_A_PREEMPTION = 0.5

Resource = str | Link
"""A switch's stages and route entries, or one direction of a link."""

_Resident = tuple[str, str]
"""A copy on a known switch, by its deployment's name and its segment's id."""


@dataclass(frozen=True, slots=True)
class RoomRequest:
    """A chain to place instead of its `old` placement, which is out of the bookings meanwhile.

    `fixed` is the room that nobody will give up, and `claim` the room that others wait for.
    """

    chain: Chain
    old: Placed | None
    fixed: Occupancy
    claim: Claim | None = None


@dataclass(frozen=True, slots=True)
class Preemption:
    """`in_the_way` has, by deployment, the copies that must leave: each a segment's id and a switch."""

    placement: Placement
    in_the_way: dict[str, set[tuple[str, str]]]


class Preemptor:
    """Places chains beside or over the `bookings`, and remembers what has gone wrong so far.

    `failures` counts how often each deployment found no place, and `last_room` is what it had to fit beside.
    """

    def __init__(
        self, network: Network, bookings: Bookings, avoid: frozenset[str], seed: int, effort: PlacingEffort
    ) -> None:
        self.network = network
        self.bookings = bookings
        self.effort = effort
        self.failures: Counter[str] = Counter()
        self.last_room: dict[str, Occupancy] = {}
        self._switch_penalties: Counter[str] = Counter()
        self._link_penalties: Counter[Link] = Counter()
        self._avoid = avoid
        self._seed = seed

    def in_free_room(self, request: RoomRequest) -> Placement | None:
        """Places a chain where no other deployment has to move for it."""
        site = self.site_beside_all(request)
        self.last_room[request.chain.name] = site.occupancy
        found = search(site, self._next_seed(), self._part(_SHARE_FOR_FREE_ROOM))
        return found if isinstance(found, Placement) else None

    def make(self, request: RoomRequest) -> Preemption | None:
        """Places a chain over the deployments that are cheapest to move."""
        held = self.bookings.occupancy()
        lasting = Occupancy(pinned=self.bookings.lasting_pins(), crossings=held.crossings)
        contest = Contest(held, self._switch_penalties, self._link_penalties)
        site = self._site(request, request.fixed.plus(lasting), contest)
        if any(blockers.of_any_split(site)) or any(blockers.of_segments(site)):
            return None
        # The thorough search goes first, since only it prices links.
        seed, view = self._next_seed(), next(views_to_try(site))
        thorough = search_thoroughly(site, view, Prices(site), seed, self._part(_SHARE_FOR_A_PREEMPTION))
        found = thorough or search(site, seed, self.effort, thorough=False)
        return self._fit_beside_residents(site, found) if isinstance(found, Placement) else None

    def unpinned(self, request: RoomRequest, old: Placement) -> Placement | None:
        """Leaves a deployment's copies where they are, and adds spare copies so that they pin no switch."""
        site = self.site_beside_all(request)
        chain = site.chain
        segments = [index for index, row in enumerate(old.copies) if len(row) <= chain.service.min_copies]
        staying = tuple(tuple(Copy(copy.switch, copy.layout) for copy in row) for row in old.copies)
        found = with_spares(
            site, next(views_to_try(site)), replace(old, copies=staying), segments, self.effort
        )
        return found if found and only_copies(chain, found) < only_copies(chain, old) else None

    def penalise(self, resource: Resource) -> None:
        """Makes a switch or a link more expensive for later preemptions."""
        if isinstance(resource, str):
            self._switch_penalties[resource] += 1
        else:
            self._link_penalties[resource] += 1

    def site_beside_all(self, request: RoomRequest) -> Site:
        return self._site(request, request.fixed.plus(self.bookings.occupancy()))

    def first_overbooked(self, wanted: Occupancy, fixed: Occupancy) -> Resource | None:
        """Finds a link, or a switch's route entries, of which more is wanted than the others leave."""
        fabric, taken = self.network.fabric, fixed.plus(wanted).plus(self.bookings.occupancy())
        for link in wanted.load:
            if taken.load[link] > fabric.capacity_mbps[link] + 2 * TOLERANCE_MBPS:
                return link
        for switch in wanted.route_entries:
            if taken.route_entries[switch] > fabric.switches[switch].model.route_entries:
                return switch
        return None

    def users_of(self, resource: Resource) -> list[str]:
        """Lists the deployments that use a link or a switch's route entries, the likeliest to help first."""
        amounts = {}
        for name, (_, placement) in self.bookings.placed.items():
            if isinstance(resource, str):
                amounts[name] = float(placement.route_entries.get(resource, 0))
            else:
                amounts[name] = placement.load.get(resource, 0.0)
        users = [name for name, amount in amounts.items() if amount]
        return sorted(users, key=lambda name: (self.failures[name], -amounts[name], name))

    def _site(self, request: RoomRequest, others: Occupancy, contest: Contest | None = None) -> Site:
        serving = request.old if self.bookings.running else None
        if serving:
            others = replace(others, pinned=others.pinned | self.bookings.pins(serving))
        return Site(
            self.network,
            request.chain,
            others,
            previous=request.old,
            serving=serving,
            avoid=self._avoid,
            claim=request.claim,
            contest=contest,
        )

    def _fit_beside_residents(self, site: Site, placement: Placement) -> Preemption:
        """Lays the new copies out again beside as many residents as they fit. The rest are in the way."""
        laid_out: dict[tuple[str, str], Copy] = {}
        in_the_way = defaultdict(set)
        for switch, copies in new_copies((site.chain, placement), site.serving).items():
            residents = self.bookings.on_switch(switch)
            for leaving in self._choices_of_who_leaves(switch):
                staying = [use for resident, use in residents.items() if resident not in leaving]
                if packed := _pack_beside(site, copies, staying):
                    laid_out |= packed
                    break
            for name, segment_id in leaving:
                in_the_way[name].add((segment_id, switch))
        rows = []
        for segment, row in zip(site.chain.segments, placement.copies, strict=True):
            rows.append(tuple(laid_out.get((segment.id, copy.switch), copy) for copy in row))
        return Preemption(replace(placement, copies=tuple(rows)), in_the_way)

    def _choices_of_who_leaves(self, switch: str) -> Iterator[list[_Resident]]:
        """Yields no resident, then each resident alone, and then more and more of them, ending with all.

        A resident that pins the switch leaves in any case. Residents that have failed to move are asked last.
        """
        residents = self.bookings.on_switch(switch)
        pinning = [r for r in residents if switch in self.bookings.pins(self.bookings.placed[r[0]])]
        others = sorted(residents.keys() - set(pinning), key=lambda r: (self.failures[r[0]], r))
        yield pinning
        for resident in others:
            yield [*pinning, resident]
        for count in range(2, len(others) + 1):
            yield [*pinning, *others[:count]]

    def _part(self, share_of_a_search: float) -> PlacingEffort:
        return self.effort.part(share_of_a_search * thorough_ms(self.network))

    def _next_seed(self) -> int:
        self._seed += 1
        return self._seed


def new_copies(new: Placed, serving: Placed | None) -> dict[str, list[tuple[ChainSegment, Copy]]]:
    """Groups by switch the copies that have to be loaded, in the order in which they are."""
    resident = {(segment.id, copy.switch) for segment, copy in each_copy(serving)}
    by_switch = defaultdict(list)
    for segment, copy in sorted(each_copy(new), key=lambda pair: (pair[1].late, len(pair[1].evicts))):
        if (segment.id, copy.switch) not in resident:
            by_switch[copy.switch].append((segment, copy))
    return by_switch


def _pack_beside(
    site: Site, copies: Sequence[tuple[ChainSegment, Copy]], residents: Sequence[tuple[StageUse, ...]]
) -> dict[tuple[str, str], Copy] | None:
    """Lays out a switch's new copies beside these residents. The result is by segment's id and switch."""
    packed = {}
    switch = copies[0][1].switch
    uses = [site.occupancy.stages.get(switch, ()), *residents]
    for segment, copy in copies:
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
