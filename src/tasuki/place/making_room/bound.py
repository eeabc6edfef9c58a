"""Shows by counting that no moves can make room, where the totals alone would fit.

Take any size. A switch holds only so many whole pieces of that size, and a copy takes at least as many
pieces as fit into it. So if the copies need more pieces than the switches hold, no placement has them all.
"""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from tasuki.place.bookings import Bookings
from tasuki.place.hosts.room import totals_in_use
from tasuki.place.model import Chain, Occupancy, Placed
from tasuki.place.network import Network
from tasuki.place.redundancy import fewest_copies

_Counts = NDArray[np.int64]


def cannot_all_fit(
    network: Network,
    chain: Chain,
    bookings: Bookings,
    fixed: Occupancy,
    other_splits: Mapping[str, Sequence[Chain]],
) -> bool:
    """Say whether the chain and the booked deployments are proven not to fit, in any of their splits."""
    own = _copies(chain, fewest_copies(chain, bookings.placed.get(chain.name)))
    choices = [[own]]
    for name, placed in bookings.placed.items():
        if name != chain.name:
            others = (_copies(each, fewest_copies(each, placed)) for each in other_splits.get(name, ()))
            choices.append([_copies(placed[0], _fewest_kept(placed)), *others])
    whole = np.array([switch.model.totals for switch in network.fabric.switches.values()])
    # What stands on a switch may stay there, even if the fixed room is said to overlap it.
    room = np.maximum(whole - totals_in_use(network, fixed), totals_in_use(network, bookings.occupancy()))
    for resource, held in enumerate(room.T.astype(np.int64)):
        sizes = np.unique(np.concatenate([copies[:, resource] for splits in choices for copies in splits]))
        sizes = sizes[sizes > 0]
        needed = sum(
            np.min([_pieces(copies[:, resource], sizes) for copies in each], axis=0) for each in choices
        )
        if np.any(needed > _pieces(held, sizes)):
            return True
    return False


def _fewest_kept(placed: Placed) -> Iterable[int]:
    """A deployment that moves gets the copies that it asks for. One that stays may have fewer, or more."""
    chain, placement = placed
    return (min(len(copies), chain.service.copies) for copies in placement.copies)


def _copies(chain: Chain, counts: Iterable[int]) -> _Counts:
    """Return a row for each copy, with what it takes of each resource."""
    by_id = {
        each.id: (each.needs.totals(), count) for each, count in zip(chain.segments, counts, strict=True)
    }
    needs, repeats = zip(*by_id.values(), strict=True)
    return np.repeat(np.array(needs, np.int64), repeats, axis=0)


def _pieces(amounts: _Counts, sizes: _Counts) -> _Counts:
    """For each size, add up how many whole pieces of it each of the amounts makes."""
    pieces: _Counts = (amounts[:, np.newaxis] // sizes).sum(axis=0)
    return pieces
