"""The running sums of what deployments hold of links and route entries. Few of them change at a time."""

from collections.abc import ItemsView, Iterator, Mapping, ValuesView
from functools import cached_property
from typing import Any, TypeVar

from tasuki.place import TOLERANCE_MBPS, Occupancy, Routing
from tasuki.rollout.model.indexed import IndexedTable, differences

Key = TypeVar("Key")
Amount = TypeVar("Amount", int, float)

Charges = Mapping[str, Occupancy]
"""The links and route entries that each deployment holds."""

_NOTHING = Occupancy()
_ROUNDING = 1 << 22
"""To add and subtract this rounds a float to nine decimal places, in binary. Sums of such floats are exact,
so they do not depend on what was added and taken away before."""
_FEWEST_TO_MERGE = 1000
_SHARE_TO_MERGE = 1 / 8


class Sum(Mapping[Key, Amount]):
    """An immutable sum.

    Its successors share the bulk of its totals, and keep their recent changes separately.
    """

    def __init__(self, bulk: Mapping[Key, Amount], recent: Mapping[Key, Amount]) -> None:
        self._bulk: Mapping[Key, Amount] = bulk
        self._recent: Mapping[Key, Amount] = recent

    def replacing(self, old: Mapping[Key, Amount], new: Mapping[Key, Amount]) -> "Sum[Key, Amount]":
        """Return the sum with one of its parts replaced."""
        if old == new:
            return self
        is_due = len(self._recent) > _FEWEST_TO_MERGE + _SHARE_TO_MERGE * len(self._bulk)
        bulk, recent = (self._totals, {}) if is_due else (self._bulk, dict(self._recent))
        for sign, part, other in ((-1, old, new), (1, new, old)):
            for key, amount in part.items() - other.items() if other else part.items():
                total = recent[key] if key in recent else bulk.get(key, 0)
                recent[key] = total + sign * (amount + _ROUNDING - _ROUNDING)
        return Sum(bulk, recent)

    def get(self, key: Key, default: Any = None) -> Any:
        recent = self._recent
        return recent[key] or default if key in recent else self._bulk.get(key, default)

    def __getitem__(self, key: Key) -> Amount:
        total: Amount | None = self.get(key)
        if total is None:
            raise KeyError(key)
        return total

    @cached_property
    def _totals(self) -> Mapping[Key, Amount]:
        totals = {**self._bulk, **self._recent}
        for key, total in self._recent.items():
            if not total:
                del totals[key]
        return totals

    def items(self) -> ItemsView[Key, Amount]:
        return self._totals.items()

    def values(self) -> ValuesView[Amount]:
        return self._totals.values()

    def __iter__(self) -> Iterator[Key]:
        return iter(self._totals)

    def __len__(self) -> int:
        return len(self._totals)


_Sums = tuple[Sum[tuple[str, str], float], Sum[tuple[str, str], float], Sum[str, int]]
_last_total: tuple[Charges, _Sums] = {}, (Sum({}, {}), Sum({}, {}), Sum({}, {}))


def total_of(charges: Charges) -> Occupancy:
    """Add up the charges of all deployments."""
    load, spare_load, route_entries = _sums_of(charges)
    return Occupancy(load=load, spare_load=spare_load, route_entries=route_entries)


def others_of(charges: Charges, deployment: str | None) -> Occupancy:
    """Add up the charges of all but one deployment."""
    (load, spare_load, route_entries), own = _sums_of(charges), charges.get(deployment or "", _NOTHING)
    return Occupancy(
        load=load.replacing(own.load, {}),
        spare_load=spare_load.replacing(own.spare_load, {}),
        route_entries=route_entries.replacing(own.route_entries, {}),
    )


def _sums_of(charges: Charges) -> _Sums:
    global _last_total
    summed, (load, spare_load, route_entries) = _last_total
    for name, charge in differences(summed, charges).items():
        old, new = summed.get(name, _NOTHING), charge or _NOTHING
        load = load.replacing(old.load, new.load)
        spare_load = spare_load.replacing(old.spare_load, new.spare_load)
        route_entries = route_entries.replacing(old.route_entries, new.route_entries)
    sums = load, spare_load, route_entries
    _last_total = charges.snapshot if isinstance(charges, IndexedTable) else dict(charges), sums
    return sums


def still_fits(
    routing: Routing,
    deployment: str,
    capacity_mbps: Mapping[tuple[str, str], float],
    *,
    before: Charges,
    now: Charges,
) -> bool:
    """Say whether each link of a routing that others have taken since has room for all loads and backups.

    Backups that were short of room anyway would be so again, and then only the loads count.
    """
    backups_fitted = all(warning.code != "backup_capacity" for warning in routing.warnings)
    total, own = total_of(now), now.get(deployment, _NOTHING)
    for link in routing.load.keys() | routing.spare_load.keys():
        taken, mine = total.load.get(link, 0.0) - own.load.get(link, 0.0), routing.load.get(link, 0.0)
        if backups_fitted:
            taken += total.spare_load.get(link, 0.0) - own.spare_load.get(link, 0.0)
            mine += routing.spare_load.get(link, 0.0)
        if mine and taken + mine > capacity_mbps[link] + TOLERANCE_MBPS:
            growth_mbps, spare_growth_mbps = _growth_mbps(link, deployment, before, now)
            if max(growth_mbps, backups_fitted * spare_growth_mbps) > TOLERANCE_MBPS:
                return False
    return True


def _growth_mbps(link: tuple[str, str], besides: str, before: Charges, now: Charges) -> tuple[float, float]:
    """Say by how much the load and the spare load of all but one deployment have grown on a link."""
    growth_mbps = spare_growth_mbps = 0.0
    for name in sorted(differences(before, now).keys() - {besides}):
        old, new = before.get(name, _NOTHING), now.get(name, _NOTHING)
        growth_mbps += new.load.get(link, 0.0) - old.load.get(link, 0.0)
        spare_growth_mbps += new.spare_load.get(link, 0.0) - old.spare_load.get(link, 0.0)
    return growth_mbps, spare_growth_mbps
