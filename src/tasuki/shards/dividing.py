"""Divides what a whole table or array is given among its shards: a bank's entries, or a log's changes."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice

from tasuki import p4
from tasuki.entries import Change, items
from tasuki.entries.excerpts import ExcerptRows
from tasuki.entries.packed import Chunk, PackedItems, PackedRows, as_rows
from tasuki.entries.rows import Steps
from tasuki.memo import recall
from tasuki.shards.placement import AtHome, InOrder, Order
from tasuki.shards.sharding import ArrayShards, Sharding, TableShards, shard_name
from tasuki.shards.tables import passing_on

_CHANGES_IN_A_STEP = 500


def sharded_entries(
    entries: p4.Entries, signatures: Mapping[str, p4.TableSignature], sharding: Sharding
) -> p4.Entries:
    """Return the entries of `sharded_program`, given those of the source."""
    tables = {name: held for name, held in entries.tables.items() if name not in sharding.tables}
    for name, shards in sharding.tables.items():
        for number, held in enumerate(_divided_rows(entries.of(name), signatures[name], shards)):
            if held.rows or held.default:
                tables[shard_name(name, number)] = held
    return p4.Entries(tables, sharded_presets(entries.presets, sharding))


def sharded_presets(
    given: Mapping[str, Mapping[int, int]], sharding: Sharding
) -> dict[str, Mapping[int, int]]:
    """Those that are a slice's already stay as they are."""
    presets: dict[str, Mapping[int, int]] = {}
    for name, cells in given.items():
        presets |= (
            _divided_cells(name, cells, sharding.arrays[name]) if name in sharding.arrays else {name: cells}
        )
    return presets


def _divided_rows(
    held: p4.TableEntries, table: p4.TableSignature, shards: TableShards
) -> Iterator[p4.TableEntries]:
    """A row keeps its order in the whole table, by which it is ranked against rows that move in later."""
    order = Order(table, shards)
    if isinstance(held.rows, PackedRows | ExcerptRows):
        if isinstance(held.rows, PackedRows):
            parts = [as_rows(each, table) for each in _divided_chunks(held.rows.packed.chunks, table, order)]
        else:
            parts = list(map(held.rows.of_shard, range(shards.count)))
        yield from (*map(p4.TableEntries, parts[:-1]), p4.TableEntries(parts[-1], held.default))
        return
    positions = [order.position(items.row_key(row.match, row.priority), n) for n, row in enumerate(held.rows)]
    orders: list[list[int]] = [[] for _ in range(shards.count)]
    for row_order, shard in enumerate(order.shards_of(positions)):
        orders[shard].append(row_order)
    for own in orders:
        default = held.default if own is orders[-1] else passing_on(shards) if table.has_selector else None
        rows = tuple(held.rows[row_order] for row_order in own)
        yield p4.TableEntries(rows, default, tuple(own) if table.has_priorities else ())


def _divided_chunks(chunks: Sequence[Chunk], table: p4.TableSignature, order: Order) -> list[list[Chunk]]:
    """Return each shard's part of every chunk. While all rows are at home, only new chunks are opened."""

    def parts_of(chunk: Chunk, shard_of: Callable[[bytes], int]) -> dict[int, Chunk]:
        columns: dict[int, tuple[list[bytes], list[bytes]]] = defaultdict(lambda: ([], []))
        for key, value in chunk.items():
            keys, values = columns[shard_of(key)]
            keys.append(key)
            values.append(value)
        return {number: Chunk.of(*each) for number, each in columns.items()}

    def at_home(chunk: Chunk) -> dict[int, Chunk]:
        dividing, inputs = partial(parts_of, chunk, order.home), (table.keys, order.shards.count)
        return recall("chunk by shard", chunk, inputs, dividing, size_bytes=2 * len(chunk.compressed))

    def by_shard(divided: Sequence[Mapping[int, Chunk]]) -> list[list[Chunk]]:
        return [[each[number] for each in divided if number in each] for number in range(order.shards.count)]

    found = by_shard(list(map(at_home, chunks)))
    if all(sum(chunk.count for chunk in own) <= order.shards.rows_each for own in found):
        return found
    every_key = list(PackedItems(chunks))
    shards = dict(zip(every_key, order.shards_of([order.position(key, 0) for key in every_key]), strict=True))
    return by_shard([parts_of(chunk, shards.__getitem__) for chunk in chunks])


def _divided_cells(name: str, cells: Mapping[int, int], shards: ArrayShards) -> dict[str, dict[int, int]]:
    """Every slice is named, since a register that is given no presets would keep its earlier ones."""
    divided: dict[str, dict[int, int]] = {shard_name(name, number): {} for number in range(shards.count)}
    for index, value in cells.items():
        number, cell = divmod(index, shards.cells_each)
        divided[shard_name(name, number)][cell] = value
    return divided


class Divider:
    """Turns the changes to one table's rows into those to its shards' rows, in a log's order.

    It keeps no rows until some shard has too many. Then it reads the base and the log so far once more.
    """

    def __init__(self, table: p4.TableSignature, shards: TableShards, base: Mapping[bytes, bytes]) -> None:
        self._order, self._base = Order(table, shards), base
        self._rows: AtHome | InOrder = AtHome(self._order)
        self._opening = self._read_base()

    def open(self) -> Steps[None]:
        """Read the base, unless that is done. Several callers may take turns at it, and any may give up."""
        for _ in self._opening:
            yield

    def shard_of(self, key: bytes) -> int:
        """Once it is open, say which shard has a row of a table without priorities."""
        return self._rows.shard_of(key) if isinstance(self._rows, InOrder) else self._order.home(key)

    def divide(
        self, changes: Sequence[Change], earlier: Callable[[], Iterable[Change]]
    ) -> Steps[dict[int, list[Change]]]:
        """Return changes by shard. `earlier` gives changes with the same sum as all that it has divided."""
        yield from self.open()
        if isinstance(self._rows, AtHome):
            divided = yield from _divided(self._rows, changes)
            if not self._rows.is_overfull:
                return divided
            yield from self._keep_all_rows(earlier())
        return (yield from _divided(self._rows, changes))

    def _read_base(self) -> Steps[None]:
        yield from _catch_up(self._rows, self._inserts())
        if isinstance(self._rows, AtHome) and self._rows.is_overfull:
            yield from self._keep_all_rows(())

    def _keep_all_rows(self, changes: Iterable[Change]) -> Steps[None]:
        rows = InOrder(self._order)
        yield from _catch_up(rows, chain(self._inserts(), changes))
        self._rows = rows

    def _inserts(self) -> Iterator[Change]:
        return (Change(key, value, is_new=True) for key, value in self._base.items())


def _in_steps(changes: Iterable[Change]) -> Iterator[list[Change]]:
    remaining = iter(changes)
    return iter(lambda: list(islice(remaining, _CHANGES_IN_A_STEP)), [])


def _catch_up(rows: AtHome | InOrder, changes: Iterable[Change]) -> Steps[None]:
    for some in _in_steps(changes):
        rows.apply(some)
        yield


def _divided(rows: AtHome | InOrder, changes: Iterable[Change]) -> Steps[dict[int, list[Change]]]:
    divided: dict[int, list[Change]] = defaultdict(list)
    for some in _in_steps(changes):
        for number, own in enumerate(rows.apply(some)):
            if own:
                divided[number] += own
        yield
    return divided
