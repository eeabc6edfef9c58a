"""Makes room on a running fabric, where a deployment holds its old room until it runs in its new one.

Spare copies are tried first, since they open pinned switches and displace nobody. Otherwise the chain plans a
*preemption* of some room (see `preemption.py`), that room is claimed, and each deployment in the way
is placed again around the claim. A deployment that finds no place may make room for itself in the same
manner. If it still cannot move, everything is undone and the chain tries another.

Every move is an ordinary transition, valid once the moves before it have finished. So carrying them out in
order loses nothing, and stopping after any of them leaves every deployment whole.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

from tasuki.fabric import sum_stage_use
from tasuki.place.gate import gate
from tasuki.place.making_room.bound import cannot_all_fit
from tasuki.place.making_room.preemption import Preemption, Preemptor, Resource, RoomRequest, new_copies
from tasuki.place.model import (
    TOLERANCE_MBPS,
    Chain,
    Claim,
    Occupancy,
    Placed,
    Placement,
    each_copy,
)
from tasuki.place.redundancy import only_copies
from tasuki.place.reserve import charge_of
from tasuki.place.routes import Loads, loads_by_sender

_DEPTHS = (0, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3)
"""For each of the newcomer's preemptions, how many deployments in a row may make room behind it."""

_PREEMPTIONS_PER_DEPLOYMENT = 2
_PREEMPTIONS_OF_OTHERS = 2
_MOST_TRIED_FOR_A_LINK = 3
_PART_GIVEN_UP = 1 / 3


def move_aside(
    preemptor: Preemptor, chain: Chain, fixed: Occupancy, other_splits: Mapping[str, Sequence[Chain]]
) -> list[Placed] | None:
    """Returns the moves of others in order, and last the chain's own placement."""
    mover = _Mover(preemptor, other_splits)
    is_hopeless = cannot_all_fit(preemptor.network, chain, preemptor.bookings, fixed, other_splits)
    request = RoomRequest(chain, preemptor.bookings.release(chain.name), fixed)
    depths = _DEPTHS[: _PREEMPTIONS_PER_DEPLOYMENT * len(preemptor.bookings.placed)]
    if is_hopeless:  # These tries only name the deployments in the way, for which other splits may be found.
        mover.displace_for(request, [0] * len(depths))
        return None
    return mover.steps if mover.unpin_for(request) or mover.displace_for(request, depths) else None


class _Mover:
    def __init__(self, preemptor: Preemptor, other_splits: Mapping[str, Sequence[Chain]]) -> None:
        self._preemptor = preemptor
        self._bookings = preemptor.bookings
        self._other_splits = other_splits
        self.steps: list[Placed] = []

    def unpin_for(self, request: RoomRequest) -> bool:
        """Gives only copies spare ones, a deployment at a time, until the chain fits, and books that.

        If it never does, this changes nothing.
        """
        before = dict(self._bookings.placed)
        fixed = request.fixed.plus(self._bookings.occupancy_of(request.old))
        pinning = [placed for placed in before.values() if only_copies(*placed)]
        for chain, old in sorted(pinning, key=lambda placed: charge_of(placed[0])):
            if self._preemptor.effort.is_spent:
                break
            self._bookings.release(chain.name)
            if (spared := self._preemptor.unpinned(RoomRequest(chain, (chain, old), fixed), old)) is None:
                self._bookings.book(chain, old)
                continue
            self._book(chain, spared)
            if placement := self._preemptor.in_free_room(request):
                self._book(request.chain, placement)
                return True
        self._bookings.restore(before)
        self.steps.clear()
        return False

    def displace_for(self, request: RoomRequest, depths: Sequence[int]) -> bool:
        """Tries a preemption for each depth, until all who are in the way of one can move, and books that.

        If there is none it changes nothing.
        """
        before, steps_before = dict(self._bookings.placed), len(self.steps)
        for depth in depths:
            preemption = None if self._preemptor.effort.is_spent else self._preemptor.make(request)
            if preemption is None:
                break
            if self._clear(request, preemption, depth) and self._may_book(request, preemption.placement):
                self._book(request.chain, preemption.placement)
                return True
            self._bookings.restore(before)
            del self.steps[steps_before:]
        return False

    def _clear(self, request: RoomRequest, preemption: Preemption, depth: int) -> bool:
        """Moves deployments until the preemption's stages, links and route entries are free."""
        wanted = _beyond(request.old, (request.chain, preemption.placement))
        room = request.claim.room.plus(wanted) if request.claim else wanted
        fixed = request.fixed.plus(self._bookings.occupancy_of(request.old))

        for name in sorted(preemption.in_the_way, key=lambda name: -self._preemptor.failures[name]):
            # The deployment may have moved already, to make room for an earlier one.
            present = {(segment.id, copy.switch) for segment, copy in each_copy(self._bookings.placed[name])}
            vacate = frozenset(present & preemption.in_the_way[name])
            if vacate and not self._move(name, fixed, Claim(room, vacate), depth):
                for _, switch in vacate:
                    self._preemptor.penalise(switch)
                return False

        while overbooked := self._first_overbooked(request, preemption.placement, wanted, fixed):
            if not self._relieve(overbooked, fixed, room, depth):
                self._preemptor.penalise(overbooked)
                return False
        return True

    def _relieve(self, resource: Resource, fixed: Occupancy, room: Occupancy, depth: int) -> bool:
        """Has one user of a link or of route entries leave the claimed room, or else use a good deal less."""
        users = self._preemptor.users_of(resource)[:_MOST_TRIED_FOR_A_LINK]
        for name in users:
            if self._move(name, fixed, Claim(room), depth):
                return True
        for name in users if len(users) > 1 else ():
            if self._move(name, fixed, Claim(self._leaving_part(resource, name, fixed, room)), 0):
                return True
        return False

    def _leaving_part(self, resource: Resource, name: str, fixed: Occupancy, room: Occupancy) -> Occupancy:
        """Changes the claimed room so that a deployment may keep a part of what it uses of one resource."""
        fabric, taken = self._preemptor.network.fabric, fixed.plus(self._bookings.occupancy())
        _, placement = self._bookings.placed[name]
        if isinstance(resource, str):
            free = fabric.switches[resource].model.route_entries - taken.route_entries[resource]
            given_up = math.ceil(_PART_GIVEN_UP * placement.route_entries[resource])
            return replace(room, route_entries={**room.route_entries, resource: free + given_up})
        free_mbps = fabric.capacity_mbps[resource] - taken.load[resource]
        return replace(
            room, load={**room.load, resource: free_mbps + _PART_GIVEN_UP * placement.load[resource]}
        )

    def _first_overbooked(
        self, request: RoomRequest, placement: Placement, wanted: Occupancy, fixed: Occupancy
    ) -> Resource | None:
        """The transition must fit beside the others, and the placement by itself beside the claim too."""
        overbooked = self._preemptor.first_overbooked(wanted, fixed)
        if overbooked or request.claim is None:
            return overbooked
        steady = Occupancy(load=placement.load, route_entries=placement.route_entries)
        return self._preemptor.first_overbooked(steady, request.fixed.plus(request.claim.room))

    def _move(self, name: str, fixed: Occupancy, claim: Claim, depth: int) -> bool:
        """Places a deployment again round a claim: as it is, in another split, or by making room in turn."""
        if self._preemptor.effort.is_spent:
            return False
        old = self._bookings.placed[name]
        self._bookings.release(name)
        chain, _ = old
        if chain.service.copies == chain.service.min_copies:
            # An only copy would pin the switch, which has yet to be loaded for the claim.
            claim = replace(claim, room=replace(claim.room, pinned=frozenset(claim.room.stages)))
        request = RoomRequest(chain, old, fixed, claim)
        others = self._other_splits.get(name, ())
        for split in (chain, *(other for other in others if other.metadata_bytes <= chain.metadata_bytes)):
            if placement := self._preemptor.in_free_room(replace(request, chain=split)):
                self._book(split, placement)
                return True
        if (
            depth
            and self._bookings.placed
            and self.displace_for(request, [depth - 1] * _PREEMPTIONS_OF_OTHERS)
        ):
            return True
        self._preemptor.failures[name] += 1
        self._bookings.book(*old)
        return False

    def _may_book(self, request: RoomRequest, placement: Placement) -> bool:
        """Has the gate check a placement beside everything, and makes sure its switches can be loaded."""
        others = self._preemptor.site_beside_all(request).others
        if not others.pinned.isdisjoint(new_copies((request.chain, placement), request.old)):
            return False
        return not gate(self._preemptor.network.fabric, request.chain, placement, others, serving=request.old)

    def _book(self, chain: Chain, placement: Placement) -> None:
        self._bookings.book(chain, placement)
        self.steps.append((chain, placement))


def _beyond(serving: Placed | None, new: Placed) -> Occupancy:
    """Returns what a transition needs beyond the room that the serving version holds already."""
    stages = {}
    for switch, copies in new_copies(new, serving).items():
        stages[switch] = sum_stage_use(copy.use(segment) for segment, copy in copies)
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
