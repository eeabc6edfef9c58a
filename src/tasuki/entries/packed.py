"""A large table's rows as compressed chunks of items, which pass unchanged from compiler to switch.

Two versions of a table share most of their chunks, so they are compared by decompressing only the chunks that
differ. Only a table without priorities is packed. The order of such a table's rows affects no packet, so each
row has the order 0, and a new row changes no chunk but its own.
"""

import operator
from collections.abc import ItemsView, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import chain, compress, islice
from typing import Any

import msgspec
import zstandard

from tasuki import p4
from tasuki.entries import items
from tasuki.p4.entries import IndexedRows

FEWEST_PACKED_ROWS = 4096
"""A table with this many rows counts as large."""

_COMPARED_IN_A_STEP = 2000
_decode_columns = msgspec.msgpack.Decoder(tuple[list[bytes], list[bytes]]).decode


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`count` items, whose keys and values take `size_bytes` once they are opened."""

    count: int
    size_bytes: int
    compressed: bytes

    @classmethod
    def of(cls, keys: list[bytes], values: list[bytes]) -> "Chunk":
        size_bytes = sum(map(len, keys)) + sum(map(len, values))
        return cls(len(keys), size_bytes, zstandard.compress(items.encode((keys, values)), level=1))

    def open(self) -> tuple[list[bytes], list[bytes]]:
        """Return the keys and the values."""
        return _decode_columns(self.decompressed())

    def decompressed(self) -> bytes:
        return zstandard.decompress(self.compressed)

    def items(self) -> Iterator[tuple[bytes, bytes]]:
        return zip(*self.open(), strict=True)


class PackedItems(Mapping[bytes, bytes]):
    """No key is in two chunks. The first lookup by key opens all of them."""

    def __init__(self, chunks: Iterable[Chunk]) -> None:
        self.chunks = tuple(chunks)

    def __len__(self) -> int:
        return sum(chunk.count for chunk in self.chunks)

    def __iter__(self) -> Iterator[bytes]:
        return chain.from_iterable(chunk.open()[0] for chunk in self.chunks)

    def __getitem__(self, key: bytes) -> bytes:
        return self._opened[key]

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Mapping) or len(self) != len(other):
            return False
        own, others = unshared(self, other)
        return dict(own.items()) == dict(others.items())

    def __reduce__(self) -> tuple[Any, ...]:
        return PackedItems, (self.chunks,)

    def items(self) -> ItemsView[bytes, bytes]:
        return _Pairs(self)

    @cached_property
    def _opened(self) -> dict[bytes, bytes]:
        return dict(self.items())


class _Pairs(ItemsView[bytes, bytes]):
    _mapping: PackedItems

    def __iter__(self) -> Iterator[tuple[bytes, bytes]]:
        return chain.from_iterable(chunk.items() for chunk in self._mapping.chunks)


class PackedRows(IndexedRows):
    """Items as the `rows` of `p4.TableEntries`. They are decoded only for code that goes through them all."""

    def __init__(self, held: Mapping[bytes, bytes], table: p4.TableSignature) -> None:
        self._held, self._table = held, table

    def __len__(self) -> int:
        return len(self._held)

    def __iter__(self) -> Iterator[p4.Entry]:
        return iter(self._decoded)

    def __getitem__(self, index: Any) -> Any:
        return self._decoded[index]

    def find(self, key: tuple[int, ...]) -> p4.Entry | None:
        found = next(filter(self._held.__contains__, keys_matching(key, self._table)), None)
        return items.entry_in(found, self._held[found], self._table) if found else None

    @cached_property
    def packed(self) -> PackedItems:
        held = self._held
        return held if isinstance(held, PackedItems) else PackedItems([Chunk.of([*held], [*held.values()])])

    @cached_property
    def _decoded(self) -> tuple[p4.Entry, ...]:
        rows = (items.entry_in(key, value, self._table) for key, value in self._held.items())
        return p4.by_precedence(rows, priorities=False)


def is_worth_packing(table: p4.TableSignature, count: int) -> bool:
    """Say whether a table with `count` rows is to be handled by key and by chunk, and not row by row."""
    is_special = (
        table.has_priorities or table.has_selector or table.has_const_entries or p4.is_added(table.name)
    )
    return count >= FEWEST_PACKED_ROWS and not is_special


def keys_matching(key: Sequence[int], table: p4.TableSignature) -> Iterator[bytes]:
    """Yield the key of each row that a packet would match in a table without priorities, the best first."""
    prefix_bits = max((each.bits for each in table.keys if each.kind == "lpm"), default=0)
    for ignored_bits in range(prefix_bits + 1):
        masks = ((1 << each.bits) - (1 << ignored_bits * (each.kind == "lpm")) for each in table.keys)
        yield items.row_key(
            (p4.Masked(value & mask, mask) for value, mask in zip(key, masks, strict=True)), 0
        )


def as_rows(chunks: Iterable[Chunk], table: p4.TableSignature) -> Sequence[p4.Entry]:
    """Return some chunks' rows, which stay packed only if they are many."""
    rows = PackedRows(PackedItems(chunks), table)
    return rows if is_worth_packing(table, len(rows)) else tuple(rows)


def unshared(
    one: Mapping[bytes, bytes], other: Mapping[bytes, bytes]
) -> tuple[Mapping[bytes, bytes], Mapping[bytes, bytes]]:
    """Return each of two tables without the chunks that both have. Every key that they differ in is left."""
    if not (isinstance(one, PackedItems) and isinstance(other, PackedItems)):
        return one, other
    shared = set(one.chunks).intersection(other.chunks)
    own, others = (
        PackedItems(chunk for chunk in each.chunks if chunk not in shared) for each in (one, other)
    )
    return own, others


def keys_that_differ(one: Mapping[bytes, bytes], other: Mapping[bytes, bytes]) -> Iterator[list[bytes]]:
    """Yield, a step's worth at a time, the keys of `one` for which `other` has another body, or none."""
    keys, values = iter(one), iter(one.values())
    while some := list(islice(keys, _COMPARED_IN_A_STEP)):
        unlike = compress(some, map(operator.ne, map(other.get, some), values))
        yield [key for key in unlike if items.body_in(one[key]) != items.body_in(other.get(key, b""))]


def size_bytes_of(held: Mapping[bytes, bytes]) -> int:
    if isinstance(held, PackedItems):
        return sum(chunk.size_bytes for chunk in held.chunks)
    return sum(map(len, held)) + sum(map(len, held.values()))


def open_in_steps(held: Mapping[bytes, bytes], into: dict[bytes, bytes]) -> Iterator[None]:
    """Add items to a dictionary, and yield after each chunk."""
    if isinstance(held, PackedItems):
        for chunk in held.chunks:
            into.update(chunk.items())
            yield
    else:
        into.update(held)
