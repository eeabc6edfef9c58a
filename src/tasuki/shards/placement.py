"""Decides which shard has which row. It depends only on the table's rows, not on the order of writes.

So the assignment is never stored: the compiler, any leader and a trace all compute the same one.

Rows are in one order, by their *position*: a hash of the exact keys, and then precedence. Each shard has an
interval of that order. Two promises follow.

- **The right row wins.** Rows that one packet matches have the same exact keys. So they are in order of
  precedence, and no shard before the winner's has any of them.
- **Any `max_size` rows fit.** The hash gives a row its *home*. Where a home has too many, the intervals'
  boundaries give way, and rows move to the neighbouring shards.

A steered table's positions are the coordinates of `steering`, and its directory has the boundaries.

Banks hold rows by this rule, so a change to it needs a new `COMPILER_VERSION`.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import chain

from sortedcontainers import SortedList
from xxhash import xxh3_64_digest

from tasuki import p4
from tasuki.entries import ItemChange, items
from tasuki.entries._keys import changed_keys, changes_by_home, steered_homes, steered_positions
from tasuki.entries.packed import Chunk
from tasuki.entries.rows import Steps
from tasuki.p4 import TableSignature
from tasuki.shards.sharding import TableShards
from tasuki.shards.steering import CRC_BITS, Coordinates, to_shard

_HASH_BYTES, _RANK_BYTES, _ORDER_BYTES = 8, 4, 8
_KEY_OFFSET = _HASH_BYTES + _RANK_BYTES + _ORDER_BYTES
_HIGHEST_RANK = (1 << 8 * _RANK_BYTES) - 1
_AFTER_ALL = b"\xff" * 256
_LENGTH_BYTES = 2
_KEYS_IN_A_STEP = 500

Items = dict[bytes, bytes]


class RowOrder:
    """Gives the rows of one table their homes and positions. Rows come as the keys and values of items."""

    def __init__(self, table: TableSignature, shards: TableShards) -> None:
        self.shards = shards
        self.room = shards.rows_each
        """How many rows of its own a shard may have."""
        self.key_offset = _KEY_OFFSET
        self.needs_all_rows = False
        """Whether a shard has more than the rows whose home it is, even while none is full."""
        self._has_priorities = table.has_priorities
        self._are_exact = [key.kind == "exact" for key in table.keys]
        self._is_exact = all(self._are_exact)
        first_hashes = (-(-(number << 8 * _HASH_BYTES) // shards.count) for number in range(1, shards.count))
        self._home_boundaries = [each.to_bytes(_HASH_BYTES) for each in first_hashes]

    def home(self, key: bytes) -> int:
        hashed = xxh3_64_digest(key) if self._is_exact else self.position(key, 0)
        return bisect_right(self._home_boundaries, hashed)

    def homes(self, keys: list[bytes]) -> bytes:
        """Return each key's `home`."""
        if self._is_exact:
            return bytes(map(partial(bisect_right, self._home_boundaries), map(xxh3_64_digest, keys)))
        return bytes(map(self.home, keys))

    def by_home(self, homes: bytes, values: Iterable[bytes]) -> list[list[bytes]]:
        """Sort values into a list for each shard, given each one's home."""
        lists: list[list[bytes]] = [[] for _ in range(self.shards.count)]
        for home, value in zip(homes, values, strict=True):
            lists[home].append(value)
        return lists

    def position(self, key: bytes, order: int) -> bytes:
        """Return a row's position. Rows of another version, with other keys, get some position too."""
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

    def positions(self, keys: list[bytes]) -> list[bytes]:
        """Return each key's `position` in a table without priorities."""
        return [self.position(key, 0) for key in keys]

    def boundaries(self, positions: Sequence[bytes], count_before: Callable[[bytes], int]) -> list[bytes]:
        """Return the position at which each shard but the first begins, given all positions in order.

        Each begins where its home does, unless the shards before it or from it on would then have too many.
        """
        found, start, total, room = [b""], 0, len(positions), self.room
        for number, home in enumerate(self._home_boundaries, 1):
            earliest = max(start, total - (self.shards.count - number) * room)
            start = min(max(at_home := count_before(home), earliest), start + room)
            if start == at_home:
                found.append(max(home, found[-1]))
            else:
                found.append(positions[start] if start < total else _AFTER_ALL)
        return found[1:]

    def boundaries_of(self, positions: Iterable[bytes]) -> list[bytes]:
        in_order = sorted(positions)
        return self.boundaries(in_order, partial(bisect_left, in_order))

    def reaching_into(self, boundary: bytes) -> Sequence[bytes]:
        """List the keys that rows could have if they lie before a boundary, and its shard needs them too."""
        return ()

    def directory(self, boundaries: Sequence[bytes]) -> tuple[p4.Entry, ...]:
        return ()


class _SteeredOrder(RowOrder):
    """A packet visits only the last shard that begins at or before its coordinate.

    Any row that it matches begins no later. If such a row lies in an earlier shard, it also matches the
    coordinate at which the packet's shard begins. So each shard gets a copy of the few rows that match its
    first coordinate.
    """

    def __init__(self, table: TableSignature, shards: TableShards) -> None:
        super().__init__(table, shards)
        self._key_count = len(table.keys)
        self._coordinates = coordinates = Coordinates(table.keys)
        self._exact_bits = array("Q", [key.bits * (key.kind == "exact") for key in table.keys]).tobytes()
        self._coordinate_bytes = -(-coordinates.bits // 8)
        self.room = shards.rows_each - coordinates.prefix_bits
        self.key_offset = self._coordinate_bytes + _LENGTH_BYTES
        self.needs_all_rows = not coordinates.exact_bits
        spread_bits = CRC_BITS if coordinates.exact_bits else coordinates.bits
        firsts = ((number << spread_bits) // shards.count for number in range(1, shards.count))
        self._home_boundaries = [
            (first << coordinates.bits - spread_bits).to_bytes(self._coordinate_bytes) for first in firsts
        ]
        self._reaching_into = lru_cache(4 * shards.count)(self._find_reaching_into)

    def home(self, key: bytes) -> int:
        return bisect_right(self._home_boundaries, self._coordinate(items.numbers_in(key)))

    def homes(self, keys: list[bytes]) -> bytes:
        homes = None if self.needs_all_rows else steered_homes(keys, self._exact_bits, self.shards.count)
        return homes or bytes(map(self.home, keys))

    def positions(self, keys: list[bytes]) -> list[bytes]:
        found = steered_positions(keys, self._exact_bits, self._coordinates.prefix_bits)
        return found or super().positions(keys)

    def position(self, key: bytes, order: int) -> bytes:
        numbers = items.numbers_in(key)
        length = sum(map(int.bit_count, numbers[1::2])) % (1 << 8 * _LENGTH_BYTES)
        return self._coordinate(numbers) + length.to_bytes(_LENGTH_BYTES) + key

    def _coordinate(self, numbers: Sequence[int]) -> bytes:
        values = numbers[2::2]
        coordinate = self._coordinates.of(values) if len(values) == self._key_count else 0
        return coordinate.to_bytes(self._coordinate_bytes)

    def reaching_into(self, boundary: bytes) -> Sequence[bytes]:
        return (
            self._reaching_into(boundary) if self._coordinates.prefix_bits and boundary != _AFTER_ALL else ()
        )

    def _find_reaching_into(self, boundary: bytes) -> list[bytes]:
        matches = self._coordinates.matches_at(int.from_bytes(boundary[: self._coordinate_bytes]))
        keys = (items.row_key(match, 0) for match in matches)
        return [key for key in keys if self.position(key, 0) < boundary]

    def directory(self, boundaries: Sequence[bytes]) -> tuple[p4.Entry, ...]:
        """Each row reaches to the last coordinate, and that of a later shard wins."""
        rows, last = [], (1 << self._coordinates.bits) - 1
        for number, boundary in enumerate(boundaries, 1):
            if boundary != _AFTER_ALL:
                onward = p4.Range(int.from_bytes(boundary[: self._coordinate_bytes]), last)
                rows.append(p4.Entry((onward,), (to_shard(self.shards, number),), number))
        return tuple(reversed(rows))


def order_of(table: TableSignature, shards: TableShards) -> RowOrder:
    return _SteeredOrder(table, shards) if shards.is_steered else RowOrder(table, shards)


class AtHome:
    """Tracks a table for as long as every row is in its home shard. It keeps only each shard's row count."""

    def __init__(self, order: RowOrder) -> None:
        self._order = order
        self._counts = [0] * order.shards.count
        self.boundaries = order.boundaries_of(())

    @property
    def is_overfull(self) -> bool:
        return self._order.needs_all_rows or max(self._counts) > self._order.room

    def add(self, keys: list[bytes]) -> Steps[None]:
        """Count the rows of a base."""
        homes = yield from self._homes(keys)
        self._counts = [count + homes.count(number) for number, count in enumerate(self._counts)]

    def divide(self, changes: bytes) -> Steps[dict[int, bytes]]:
        """Return encoded changes by shard. The result is invalid if `is_overfull` holds before or after."""
        divided = changes_by_home(changes, (yield from self._homes(changed_keys(changes))))
        for home, _, added_rows in divided:
            self._counts[home] += added_rows
        return {home: own for home, own, _ in divided}

    def _homes(self, keys: list[bytes]) -> Steps[bytes]:
        homes = bytearray()
        for start in range(0, len(keys), _KEYS_IN_A_STEP):
            homes += self._order.homes(keys[start : start + _KEYS_IN_A_STEP])
            yield
        return bytes(homes)


class InOrder:
    """Follows any table, and keeps all its rows to do so."""

    def __init__(self, order: RowOrder) -> None:
        self._order = order
        self._values: dict[bytes, bytes] = {}
        self._positions = SortedList()
        self.boundaries = order.boundaries_of(())
        self._copies: list[Items] = [{} for _ in self.boundaries]

    def fill(self, chunks: Sequence[Chunk]) -> Steps[None]:
        """Begin with a large table's rows. They are sorted by sample, so that no step is long."""
        positions: list[bytes] = []
        for chunk in chunks:
            keys, values = chunk.open()
            self._values.update(zip(keys, values, strict=True))
            positions += self._order.positions(keys)
            yield
        sample = sorted(positions[::_KEYS_IN_A_STEP])
        buckets: list[list[bytes]] = [[] for _ in range(len(sample) + 1)]
        for start in range(0, len(positions), _KEYS_IN_A_STEP):
            for position in positions[start : start + _KEYS_IN_A_STEP]:
                buckets[bisect_right(sample, position)].append(position)
            yield
        for bucket in buckets:
            bucket.sort()
            yield
        self._positions.update(chain.from_iterable(buckets))
        self.boundaries = self._order.boundaries(self._positions, self._positions.bisect_left)
        self.apply(())  # This finds the rows that are copied to the next shard.

    def apply(self, changes: Iterable[ItemChange]) -> list[list[ItemChange]]:
        """Return each shard's changes, including the changes that move other rows across a boundary.

        The directory's changes follow the last shard's.
        """
        before: dict[bytes, bytes | None] = {}
        after: dict[bytes, bytes | None] = {}
        for change in changes:
            before.setdefault(change.key, self._remove(change.key))
            after[change.key] = None if change.value is None else self._add(change.key, change.value)
        earlier = self.boundaries
        self.boundaries = self._order.boundaries(self._positions, self._positions.bisect_left)
        for old, new in zip(earlier, self.boundaries, strict=True):
            for position in self._positions.irange(min(old, new), max(old, new), inclusive=(True, False)):
                if (key := position[self._order.key_offset :]) not in after:
                    before[key] = after[key] = position
        divided = self._differences(before, earlier, after)
        for number, boundary in enumerate(self.boundaries):
            copies = {
                key: self._values[key] for key in self._order.reaching_into(boundary) if key in self._values
            }
            ended, begun = _changes_between(self._copies[number], copies)
            self._copies[number], divided[number + 1] = copies, ended + divided[number + 1] + begun
        if earlier == self.boundaries:
            return divided
        ended, begun = _changes_between(
            self._directory_items(earlier), self._directory_items(self.boundaries)
        )
        return [*divided, ended + begun]

    def _directory_items(self, boundaries: Sequence[bytes]) -> Items:
        found = {}
        for row in self._order.directory(boundaries):
            body = items.encode_body(items.Body((), items.pack_calls(row.calls)))
            found[items.row_key(row.match, row.priority)] = items.value_of(0, body)
        return found

    def shard_of(self, key: bytes) -> int:
        """The table must have no priorities."""
        return bisect_right(self.boundaries, self._order.position(key, 0))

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
    ) -> list[list[ItemChange]]:
        divided: list[list[ItemChange]] = [[] for _ in range(self._order.shards.count)]
        for key, position in after.items():
            was_at = before[key]
            old = None if was_at is None else bisect_right(earlier, was_at)
            new = None if position is None else bisect_right(self.boundaries, position)
            if old is not None and old != new:
                divided[old].append(ItemChange(key, None))
            if new is not None:
                divided[new].append(ItemChange(key, self._values[key], is_new=old != new))
        return divided


def _changes_between(old: Items, new: Items) -> tuple[list[ItemChange], list[ItemChange]]:
    """Return the deletes, and the other changes."""
    begun = [ItemChange(key, value, key not in old) for key, value in new.items() if old.get(key) != value]
    return [ItemChange(key, None) for key in old if key not in new], begun
