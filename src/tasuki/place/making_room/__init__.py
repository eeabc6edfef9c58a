"""Makes room for a chain that does not fit, by moving other deployments out of its way."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tasuki.place.bookings import Bookings
from tasuki.place.making_room.moves import move_aside
from tasuki.place.making_room.negotiation import negotiate
from tasuki.place.making_room.preemption import Preemptor
from tasuki.place.model import Chain, Occupancy, Placed, Placement
from tasuki.place.network import Network
from tasuki.place.placing import thorough_ms
from tasuki.place.search import PlacingEffort

_SEARCHES = 10
"""The whole effort, in thorough searches."""

_NEGOTIATIONS, _SEEDS_APART = 4, 1000
"""A negotiation that goes round in circles ends with effort left. Another seed may avoid the circle."""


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
    most_ms: float = math.inf,
) -> RoomMade | NoRoom:
    """Finds moves after which the chain fits. It leaves `bookings` as they were.

    `bookings` has the deployments that may move, and the chain's own serving version if it has one. `fixed`
    is all other room that is taken. A deployment may change to one of its `other_splits`, but on a running
    fabric never to one that adds more bytes, since that would lower its MTU. It gives up after some seconds
    of work, or after about `most_ms`.
    """
    before = dict(bookings.placed)
    effort = PlacingEffort(min(most_ms, _SEARCHES * thorough_ms(network)))
    search, starts = (move_aside, 1) if bookings.running else (negotiate, _NEGOTIATIONS)
    for start in range(starts):
        preemptor = Preemptor(network, bookings, avoid, seed + _SEEDS_APART * start, effort)
        try:
            steps = search(preemptor, chain, fixed or Occupancy(), other_splits or {})
        finally:
            bookings.restore(before)
        if steps is not None or effort.is_spent or not preemptor.failures:
            break
    if steps is None:
        return NoRoom({name: preemptor.last_room[name] for name, _ in preemptor.failures.most_common()})
    *moves, (_, placement) = steps
    return RoomMade(tuple(moves), placement)
