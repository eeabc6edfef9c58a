"""A running sum of many mappings, of which one changes at a time."""

from collections.abc import ItemsView, Iterator, Mapping
from functools import cached_property
from typing import Any, TypeVar

Key = TypeVar("Key")
Amount = TypeVar("Amount", int, float)

_ROUNDING = 1 << 22
"""To add and subtract this rounds a float to nine decimal places, in binary. Sums of such floats are exact,
so they do not depend on what was added and taken away before."""
_FEWEST_TO_MERGE = 1000
_SHARE_TO_MERGE = 1 / 8


class Sum(Mapping[Key, Amount]):
    """It never changes. Its successors share the bulk of its totals, and keep their recent ones apart."""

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

    def __iter__(self) -> Iterator[Key]:
        return iter(self._totals)

    def __len__(self) -> int:
        return len(self._totals)
