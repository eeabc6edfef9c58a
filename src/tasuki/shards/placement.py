"""Which shard has which row. It depends only on the rows that the table has, and not on how it came by them.

So nothing is stored for it: the compiler, any leader and a trace all work out the same.

Rows are in one order, by their *position*: a hash of the exact keys, and then precedence. Each shard has an
interval of that order. Two promises follow.

- **The right row wins.** Rows that one packet matches have the same exact keys. So they are in order of
  precedence, and no shard before the winner's has any of them.
- **Any `max_size` rows fit.** The hash gives a row its *home*. Where a home has too many, the intervals'
  boundaries give way, and rows move to the neighbouring shards.

Banks hold rows by this rule, so a change to it needs a new `COMPILER_VERSION`.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

from sortedcontainers import SortedList
from xxhash import xxh3_64_digest

from tasuki.entries import Change, items
from tasuki.p4 import TableSignature
from tasuki.shards.sharding import TableShards

_HASH_BYTES, _RANK_BYTES, _ORDER_BYTES = 8, 4, 8
_KEY_OFFSET = _HASH_BYTES + _RANK_BYTES + _ORDER_BYTES
_HIGHEST_RANK = (1 << 8 * _RANK_BYTES) - 1
_AFTER_ALL = b"\xff" * (_KEY_OFFSET + 1)


class Order:
    """Gives the rows of one table their homes and positions. Rows come as the keys and values of items."""

    def __init__(self, table: TableSignature, shards: TableShards) -> None:
        self.shards = shards
        self._has_priorities = table.has_priorities
        self._are_exact = [key.kind == "exact" for key in table.keys]
        self._is_exact = all(self._are_exact)
        first_hashes = (-(-(number << 8 * _HASH_BYTES) // shards.count) for number in range(1, shards.count))
        self._home_boundaries = [each.to_bytes(_HASH_BYTES) for each in first_hashes]

    def home(self, key: bytes) -> int:
        hashed = xxh3_64_digest(key) if self._is_exact else self.position(key, 0)
        return bisect_right(self._home_boundaries, hashed)

    def position(self, key: bytes, order: int) -> bytes:
        """A log may have rows of another version, with other keys. They get some position too."""
        if self._is_exact:
            return xxh3_64_digest(key).ljust(_KEY_OFFSET, b"\0") + key
        priority, *numbers = items.numbers_in(key)
        exact = [
            f"{value:x}" for value, is_exact in zip(numbers[1::2], self._are_exact, strict=False) if is_exact
        ]
        rank = priority if self._has_priorities else sum(map(int.bit_count, numbers[::2]))
        precedence = (_HIGHEST_RANK - rank) << 8 * _ORDER_BYTES | (order if self._has_priorities else 0)
        return (
            xxh3_64_digest(" ".join(exact).encode()) + precedence.to_bytes(_RANK_BYTES + _ORDER_BYTES) + key
        )

    def boundaries(self, positions: Sequence[bytes], count_before: Callable[[bytes], int]) -> list[bytes]:
        """Return the position at which each shard but the first begins, given all positions in order.

        Each begins where its home does, unless the shards before it or from it on would then have too many.
        """
        found, start, total, room = [], 0, len(positions), self.shards.rows_each
        for number, home in enumerate(self._home_boundaries, 1):
            earliest = max(start, total - (self.shards.count - number) * room)
            start = min(max(count_before(home), earliest), start + room)
            found.append(positions[start] if start < total else _AFTER_ALL)
        return found

    def shards_of(self, positions: Sequence[bytes]) -> list[int]:
        """Return the shard of each of a table's rows."""
        in_order = sorted(positions)
        boundaries = self.boundaries(in_order, partial(bisect_left, in_order))
        return [bisect_right(boundaries, position) for position in positions]


class AtHome:
    """Follows a table for as long as every row is at home. It keeps only how many each shard has."""

    def __init__(self, order: Order) -> None:
        self._order = order
        self._counts = [0] * order.shards.count

    @property
    def is_overfull(self) -> bool:
        return max(self._counts) > self._order.shards.rows_each

    def apply(self, changes: Iterable[Change]) -> list[list[Change]]:
        """Return each shard's changes. They are wrong if it `is_overfull` before or after."""
        divided: list[list[Change]] = [[] for _ in self._counts]
        for change in changes:
            home = self._order.home(change.key)
            divided[home].append(change)
            self._counts[home] += change.is_new - (change.value is None)
        return divided


class InOrder:
    """Follows any table, and keeps all its rows to do so."""

    def __init__(self, order: Order) -> None:
        self._order = order
        self._values: dict[bytes, bytes] = {}
        self._positions = SortedList()
        self._boundaries = order.boundaries(self._positions, self._positions.bisect_left)

    def apply(self, changes: Iterable[Change]) -> list[list[Change]]:
        """Return each shard's changes, with those that move other rows across a boundary."""
        before: dict[bytes, bytes | None] = {}
        after: dict[bytes, bytes | None] = {}
        for change in changes:
            before.setdefault(change.key, self._remove(change.key))
            after[change.key] = None if change.value is None else self._add(change.key, change.value)
        earlier = self._boundaries
        self._boundaries = self._order.boundaries(self._positions, self._positions.bisect_left)
        for old, new in zip(earlier, self._boundaries, strict=True):
            for position in self._positions.irange(min(old, new), max(old, new), inclusive=(True, False)):
                if (key := position[_KEY_OFFSET:]) not in after:
                    before[key] = after[key] = position
        return self._differences(before, earlier, after)

    def shard_of(self, key: bytes) -> int:
        """The table must have no priorities."""
        return bisect_right(self._boundaries, self._order.position(key, 0))

    def _remove(self, key: bytes) -> bytes | None:
        if (value := self._values.pop(key, None)) is None:
            return None
        self._positions.remove(position := self._order.position(key, items.order_in(value)))
        return position

    def _add(self, key: bytes, value: bytes) -> bytes:
        self._values[key] = value
        self._positions.add(position := self._order.position(key, items.order_in(value)))
        return position

    def _differences(
        self, before: Mapping[bytes, bytes | None], earlier: list[bytes], after: Mapping[bytes, bytes | None]
    ) -> list[list[Change]]:
        divided: list[list[Change]] = [[] for _ in range(self._order.shards.count)]
        for key, position in after.items():
            was_at = before[key]
            old = None if was_at is None else bisect_right(earlier, was_at)
            new = None if position is None else bisect_right(self._boundaries, position)
            if old is not None and old != new:
                divided[old].append(Change(key, None))
            if new is not None:
                divided[new].append(Change(key, self._values[key], is_new=old != new))
        return divided
