"""Books a placement, for those who place one deployment after another."""

from collections.abc import Mapping
from typing import TypeVar

from tasuki.fabric import stage_use, sum_stage_use
from tasuki.place.model import Chain, Occupancy, Placement

_Key = TypeVar("_Key")
_Amount = TypeVar("_Amount", int, float)


def occupy(occupancy: Occupancy, chain: Chain, placement: Placement) -> Occupancy:
    """What is taken once this deployment is. Nothing runs yet, so it adds no `crossings`."""
    stages = dict(occupancy.stages)
    for segment, copies in zip(chain.segments, placement.copies, strict=True):
        for copy in copies:
            own = stage_use([(copy.layout, segment.needs)])
            stages[copy.switch] = sum_stage_use([stages.get(copy.switch, ()), own])
    return Occupancy(
        stages,
        _plus(occupancy.load, placement.load),
        _plus(occupancy.spare_load, placement.spare_load),
        _plus(occupancy.route_entries, placement.route_entries),
        occupancy.crossings,
        occupancy.pinned,
    )


def _plus(taken: Mapping[_Key, _Amount], more: Mapping[_Key, _Amount]) -> dict[_Key, _Amount]:
    return {**taken, **{key: taken.get(key, 0) + amount for key, amount in more.items()}}
