"""Makes room where nothing runs yet, so that a deployment can simply be taken out and placed again.

It is *negotiated congestion*, as in the PathFinder router for FPGAs. A chain that finds no free room takes
its wish, and the deployments in its way wait for their turn to do the same. Room that is fought over gets
more expensive each time, so it ends up with the chain that has no other choice.
"""

from collections import deque
from collections.abc import Mapping, Sequence

from tasuki.place.making_room.wishes import RoomRequest, Wishes
from tasuki.place.model import Chain, Occupancy, Placed

_TURNS = 100
_TURNS_PER_DEPLOYMENT = 5


def negotiate(
    wishes: Wishes, chain: Chain, fixed: Occupancy, other_splits: Mapping[str, Sequence[Chain]]
) -> list[Placed] | None:
    """Returns the placements of others that have changed, and last the chain's own."""
    bookings = wishes.bookings
    bookings.release(chain.name)
    before = dict(bookings.placed)
    splits = {name: [first, *other_splits.get(name, ())] for name, (first, _) in before.items()}
    splits[chain.name] = [chain]
    waiting = deque(_take_wish(wishes, chain, fixed) or ())
    if chain.name not in bookings.placed:
        return None
    for _ in range(_TURNS + _TURNS_PER_DEPLOYMENT * len(before)):
        if not waiting or wishes.effort.is_spent:
            break
        name = waiting.popleft()
        if not _take_free_room(wishes, splits[name], fixed):
            split = splits[name][wishes.failures[name] % len(splits[name])]
            wishes.failures[name] += 1
            displaced = _take_wish(wishes, split, fixed)
            waiting.extend([name] if displaced is None else displaced)
    del wishes.failures[chain.name]
    if waiting:
        return None
    moves = [bookings.placed[name] for name in before if bookings.placed[name] is not before[name]]
    return [*moves, bookings.placed[chain.name]]


def _take_free_room(wishes: Wishes, splits: Sequence[Chain], fixed: Occupancy) -> bool:
    """Books the first of these splits that needs no other deployment to move."""
    for split in splits:
        if placement := wishes.in_free_room(RoomRequest(split, None, fixed)):
            wishes.bookings.book(split, placement)
            return True
    return False


def _take_wish(wishes: Wishes, chain: Chain, fixed: Occupancy) -> list[str] | None:
    """Books a wish, and returns the deployments that were taken out for it. None if there is no wish."""
    wish = wishes.make(RoomRequest(chain, None, fixed))
    if wish is None:
        return None
    displaced = list(wish.in_the_way)
    for name, copies in wish.in_the_way.items():
        wishes.bookings.release(name)
        for _, switch in copies:
            wishes.penalise(switch)
    wanted = Occupancy(load=wish.placement.load, route_entries=wish.placement.route_entries)
    while overbooked := wishes.first_overbooked(wanted, fixed):
        wishes.penalise(overbooked)
        displaced.append(wishes.users_of(overbooked)[0])
        wishes.bookings.release(displaced[-1])
    wishes.bookings.book(chain, wish.placement)
    return displaced
