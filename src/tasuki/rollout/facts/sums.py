"""Mappings added up key by key, but only where someone looks.

A detour asks about a few hundred of the tens of thousands of links that other deployments load.
"""

from collections.abc import ItemsView, Iterator, Mapping, Sequence
from typing import Any, TypeVar

Key = TypeVar("Key")
Amount = TypeVar("Amount", int, float)


class Sum(Mapping[Key, Amount]):
    def __init__(self, parts: Sequence[Mapping[Key, Amount]]) -> None:
        self._parts: Sequence[Mapping[Key, Amount]] = parts
        self._asked: dict[Key, Amount | None] = {}

    def get(self, key: Key, default: Any = None) -> Any:
        if key not in self._asked:
            amounts = [part[key] for part in self._parts if key in part]
            self._asked[key] = sum(amounts) if amounts else None
        return default if (total := self._asked[key]) is None else total

    def __getitem__(self, key: Key) -> Amount:
        total: Amount | None = self.get(key)
        if total is None:
            raise KeyError(key)
        return total

    def items(self) -> ItemsView[Key, Amount]:
        totals: dict[Key, Amount] = {}
        for part in self._parts:
            shared = {key: totals[key] + part[key] for key in totals.keys() & part.keys()}
            totals.update(part)
            totals.update(shared)
        return totals.items()

    def __iter__(self) -> Iterator[Key]:
        return (key for key, _ in self.items())

    def __len__(self) -> int:
        return len(self.items())
