"""Places a serving version again, such that the version which waits behind it can still take over."""

from collections.abc import Callable
from dataclasses import replace
from itertools import product

from tasuki.fabric import Fabric, Reason, Refusal, stage_use, sum_stage_use
from tasuki.place.gate import gate
from tasuki.place.model import Chain, Occupancy, Placed, Placement

_SEEDS = 4


def place_ahead_of(
    successor: Placed,
    fabric: Fabric,
    chain: Chain,
    occupancy: Occupancy,
    search: Callable[..., Placement | Refusal],
) -> Placement | Refusal:
    """`search` takes the room and a seed. The successor's stages are set aside first, and then shared."""
    reasons: tuple[Reason, ...] = ()
    for room, seed in product((_with_stages_of(successor, occupancy), occupancy), range(_SEEDS)):
        if isinstance(found := search(room, seed=seed), Refusal):
            reasons = found.reasons
        elif not (reasons := gate(fabric, *successor, occupancy, serving=(chain, found))):
            return found
    return Refusal(reasons)


def _with_stages_of(placed: Placed, occupancy: Occupancy) -> Occupancy:
    stages = dict(occupancy.stages)
    for segment, copies in zip(placed[0].segments, placed[1].copies, strict=True):
        for copy in copies:
            own = stage_use([(copy.layout, segment.needs)])
            stages[copy.switch] = sum_stage_use([stages.get(copy.switch, ()), own])
    return replace(occupancy, stages=stages)
