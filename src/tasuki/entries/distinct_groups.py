"""Counts the members of a table's groups as a stock switch holds them: equal groups once."""

from collections import Counter
from collections.abc import Iterable

from xxhash import xxh3_128_intdigest

from tasuki.entries import items


class DistinctGroups:
    """Follows the values of one table's rows. Rows that name a profile's group are left out."""

    def __init__(self, values: Iterable[bytes]) -> None:
        self.members = 0
        self._rows: Counter[int] = Counter()  # By the hash of their calls.
        for value in values:
            self.replace(None, value)

    def replace(self, old: bytes | None, new: bytes | None) -> None:
        for value, change in ((new, 1), (old, -1)):
            if value and (size := items.own_calls_in(items.ItemKind.ROW, value)):
                group = xxh3_128_intdigest(items.decode_shallow(items.body_in(value)).calls)
                before = self._rows.pop(group, 0)
                if after := before + change:
                    self._rows[group] = after
                self.members += size * (bool(after) - bool(before))
