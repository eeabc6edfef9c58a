"""Makes room where nothing runs yet, so that a deployment can simply be taken out and placed again.

It is *negotiated congestion*, as in the PathFinder router for FPGAs. A chain that finds no free room takes
others' room, and the deployments in its way wait for their turn to do the same. Room that is fought over gets
more expensive each time, so it ends up with the chain that has no other choice.
"""

from collections import deque
from collections.abc import Mapping, Sequence

from tasuki.place.making_room.preemption import Preemptor, RoomRequest
from tasuki.place.model import Chain, Occupancy, Placed

_TURNS = 100
_TURNS_PER_DEPLOYMENT = 5


def negotiate(
    preemptor: Preemptor, chain: Chain, fixed: Occupancy, other_splits: Mapping[str, Sequence[Chain]]
) -> list[Placed] | None:
    """Returns the placements of others that have changed, and last the chain's own."""
    bookings = preemptor.bookings
    bookings.release(chain.name)
    before = dict(bookings.placed)
    splits = {name: [first, *other_splits.get(name, ())] for name, (first, _) in before.items()}
    splits[chain.name] = [chain]
    waiting = deque(_preempt(preemptor, chain, fixed) or ())
    if chain.name not in bookings.placed:
        return None
    for _ in range(_TURNS + _TURNS_PER_DEPLOYMENT * len(before)):
        if not waiting or preemptor.effort.is_spent:
            break
        name = waiting.popleft()
        if not _take_free_room(preemptor, splits[name], fixed):
            split = splits[name][preemptor.failures[name] % len(splits[name])]
            preemptor.failures[name] += 1
            displaced = _preempt(preemptor, split, fixed)
            waiting.extend([name] if displaced is None else displaced)
    del preemptor.failures[chain.name]
    if waiting:
        return None
    moves = [bookings.placed[name] for name in before if bookings.placed[name] is not before[name]]
    return [*moves, bookings.placed[chain.name]]


def _take_free_room(preemptor: Preemptor, splits: Sequence[Chain], fixed: Occupancy) -> bool:
    """Books the first of these splits that needs no other deployment to move."""
    for split in splits:
        if placement := preemptor.in_free_room(RoomRequest(split, None, fixed)):
            preemptor.bookings.book(split, placement)
            return True
    return False


def _preempt(preemptor: Preemptor, chain: Chain, fixed: Occupancy) -> list[str] | None:
    """Books a preemption, and returns the deployments that were taken out for it. None if there is none."""
    preemption = preemptor.make(RoomRequest(chain, None, fixed))
    if preemption is None:
        return None
    displaced = list(preemption.in_the_way)
    for name, copies in preemption.in_the_way.items():
        preemptor.bookings.release(name)
        for _, switch in copies:
            preemptor.penalise(switch)
    wanted = Occupancy(load=preemption.placement.load, route_entries=preemption.placement.route_entries)
    while overbooked := preemptor.first_overbooked(wanted, fixed):
        preemptor.penalise(overbooked)
        displaced.append(preemptor.users_of(overbooked)[0])
        preemptor.bookings.release(displaced[-1])
    preemptor.bookings.book(chain, preemption.placement)
    return displaced
