"""Keeps count of placements, for those who place many deployments with no cluster running."""

from collections import defaultdict
from collections.abc import Mapping
from typing import TypeVar

from tasuki.fabric import StageUse, stage_use, sum_stage_use
from tasuki.place.model import TOLERANCE_MBPS, Chain, Occupancy, Placed, Placement

_Key = TypeVar("_Key")
_Amount = TypeVar("_Amount", int, float)


class Bookings:
    """Nothing runs yet, so reprogramming costs nobody a detour, and there are no `crossings`."""

    def __init__(self) -> None:
        self.placed: dict[str, Placed] = {}
        self._uses: dict[str, dict[tuple[str, int], tuple[StageUse, ...]]] = defaultdict(dict)
        self._stages: dict[str, tuple[StageUse, ...]] = {}
        self._load: dict[tuple[str, str], float] = {}
        self._spare_load: dict[tuple[str, str], float] = {}
        self._route_entries: dict[str, int] = {}

    def occupancy(self) -> Occupancy:
        return Occupancy(
            dict(self._stages), dict(self._load), dict(self._spare_load), dict(self._route_entries)
        )

    def book(self, chain: Chain, placement: Placement) -> None:
        self.placed[chain.name] = chain, placement
        for index, (segment, copies) in enumerate(zip(chain.segments, placement.copies, strict=True)):
            for copy in copies:
                self._uses[copy.switch][chain.name, index] = stage_use([(copy.layout, segment.needs)])
        self._count(placement, 1)

    def release(self, name: str) -> Placed | None:
        """Frees what the deployment holds, and returns it, if it holds anything."""
        if placed := self.placed.pop(name, None):
            for index, copies in enumerate(placed[1].copies):
                for copy in copies:
                    del self._uses[copy.switch][name, index]
            self._count(placed[1], -1)
        return placed

    def _count(self, placement: Placement, sign: int) -> None:
        for switch in {copy.switch for copies in placement.copies for copy in copies}:
            self._stages[switch] = sum_stage_use(self._uses[switch].values())
            if not self._uses[switch]:
                del self._stages[switch]
        _add(self._load, placement.load, sign)
        _add(self._spare_load, placement.spare_load, sign)
        _add(self._route_entries, placement.route_entries, sign)


def _add(taken: dict[_Key, _Amount], amounts: Mapping[_Key, _Amount], sign: int) -> None:
    for key, amount in amounts.items():
        taken[key] = taken.get(key, 0) + sign * amount
        if sign < 0 and taken[key] < TOLERANCE_MBPS / 1000:
            del taken[key]
