"""Handles: the numbers by which later commands refer to what earlier commands created."""

import heapq
from collections.abc import Iterator
from typing import Generic, TypeVar

from tasuki.errors import InputError
from tasuki.p4.faults import shown

Thing = TypeVar("Thing")
_SLOT_BITS, _REUSE_BITS = 24, 8


class Handles(Generic[Thing]):
    """Hands out what simple_switch would: the lowest free slot, from `first` on.

    The handle of a table's row also `counts_reuses` of its slot, in its top byte.
    """

    def __init__(self, kind: str, *, first: int = 0, counts_reuses: bool = False) -> None:
        self._kind, self._unused, self._counts_reuses = kind, first, counts_reuses
        self._things: dict[int, Thing] = {}
        self._freed: list[tuple[int, int]] = []

    def add(self, thing: Thing) -> None:
        if self._freed:
            slot, reuses = heapq.heappop(self._freed)
        else:
            slot, reuses = self._unused, 0
            self._unused += 1
        self._things[reuses << _SLOT_BITS | slot] = thing

    def __getitem__(self, word: str) -> Thing:
        if (handle := decimal(word)) not in self._things:
            raise InputError(f"no {self._kind} of this file has the handle {handle}")
        return self._things[handle]

    def remove(self, word: str) -> Thing:
        thing = self[word]
        del self._things[int(word)]
        reuses, slot = divmod(int(word), 1 << _SLOT_BITS)
        heapq.heappush(self._freed, (slot, (reuses + self._counts_reuses) % (1 << _REUSE_BITS)))
        return thing

    def __iter__(self) -> Iterator[Thing]:
        """By slot. Of two rows with one priority, simple_switch takes the one in the lower slot."""
        return (
            self._things[each] for each in sorted(self._things, key=lambda each: each % (1 << _SLOT_BITS))
        )


def decimal(word: str, *, bits: int = 32) -> int:
    if not (word.isascii() and word.isdecimal() and len(word) <= bits and int(word) < 1 << bits):
        raise InputError(f"{shown(word)} is not a decimal number from 0 to {(1 << bits) - 1}")
    return int(word)
