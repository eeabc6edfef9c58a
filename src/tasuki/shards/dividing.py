"""Divides what a whole table or array is given among its shards: a bank's entries, or a log's changes."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice

from tasuki import p4
from tasuki.entries import ItemChange, items
from tasuki.entries.excerpts import ExcerptRows
from tasuki.entries.packed import Chunk, PackedItems, PackedRows, as_rows
from tasuki.entries.rows import Steps
from tasuki.shards.placement import AtHome, InOrder, RowOrder, order_of
from tasuki.shards.sharding import ArrayShards, Sharding, TableShards, holders_of_the_default, shard_name
from tasuki.shards.steering import directory_name
from tasuki.shards.tables import passing_on
from tasuki.values.memo import recall

_CHANGES_IN_A_STEP = 500

_Directory = tuple[p4.Entry, ...]


def sharded_entries(
    entries: p4.Entries, signatures: Mapping[str, p4.TableSignature], sharding: Sharding
) -> p4.Entries:
    """Return the entries of `sharded_program`, given those of the source."""
    tables = {name: held for name, held in entries.tables.items() if name not in sharding.tables}
    for name, shards in sharding.tables.items():
        for number, held in enumerate(_divided_rows(entries.of(name), signatures[name], shards)):
            if held.rows or held.default:
                tables[_part_name(name, shards, number)] = held
    return p4.Entries(tables, sharded_presets(entries.presets, sharding))


def sharded_presets(
    given: Mapping[str, Mapping[int, int]], sharding: Sharding
) -> dict[str, Mapping[int, int]]:
    """Divide presets among slices. Presets that already belong to a slice stay as they are."""
    presets: dict[str, Mapping[int, int]] = {}
    for name, cells in given.items():
        presets |= (
            _divided_cells(name, cells, sharding.arrays[name]) if name in sharding.arrays else {name: cells}
        )
    return presets


def _part_name(table: str, shards: TableShards, number: int) -> str:
    """Name one of a table's shards, or the directory that comes after them."""
    return shard_name(table, number) if number < shards.count else directory_name(table)


def _divided_rows(
    held: p4.TableEntries, table: p4.TableSignature, shards: TableShards
) -> Iterator[p4.TableEntries]:
    """Yield each shard's entries, and then the directory's."""
    order, rows = order_of(table, shards), held.rows
    if isinstance(rows, ExcerptRows):  # A packet visits one steered shard, so each may stand for the table.
        parts = [
            p4.TableEntries(rows if shards.is_steered else rows.of_shard(n)) for n in range(shards.count)
        ]
        directory = rows.directory
    elif isinstance(rows, PackedRows):
        chunks, directory = _divided_chunks(rows.packed.chunks, table, order)
        parts = [p4.TableEntries(as_rows(each, table)) for each in chunks]
    else:
        parts, directory = _divided_one_by_one(rows, table, order)
    with_default, passing = holders_of_the_default(table.name, shards), passing_on(shards)
    for number, part in enumerate(parts):
        has_default = shard_name(table.name, number) in with_default
        yield part.with_defaults(held.defaults if has_default else [passing] * table.has_selector)
    yield p4.TableEntries(directory)


def _shards_by_key(
    positions: Mapping[bytes, bytes], order: RowOrder
) -> tuple[dict[bytes, list[int]], _Directory]:
    """Say which shards have each of a table's rows, given their positions by key."""
    boundaries = order.boundaries_of(positions.values())
    shards = {key: [bisect_right(boundaries, position)] for key, position in positions.items()}
    for number, boundary in enumerate(boundaries, 1):
        for key in filter(shards.__contains__, order.reaching_into(boundary)):
            shards[key].append(number)
    return shards, order.directory(boundaries)


def _divided_one_by_one(
    rows: Sequence[p4.Entry], table: p4.TableSignature, order: RowOrder
) -> tuple[list[p4.TableEntries], _Directory]:
    """A row keeps its order in the whole table, by which it is ranked against rows that move in later."""
    places: dict[bytes, int] = {}
    for place, row in enumerate(rows):
        places.setdefault(items.row_key(row.match, row.priority), place)
    shards, directory = _shards_by_key({key: order.position(key, n) for key, n in places.items()}, order)
    orders: list[list[int]] = [[] for _ in range(order.shards.count)]
    for key, place in places.items():
        for number in shards[key]:
            orders[number].append(place)
    parts = [
        p4.TableEntries(
            tuple(rows[place] for place in own), orders=tuple(own) if table.has_priorities else ()
        )
        for own in orders
    ]
    return parts, directory


def _divided_chunks(
    chunks: tuple[Chunk, ...], table: p4.TableSignature, order: RowOrder
) -> tuple[list[list[Chunk]], _Directory]:
    """Return each shard's part of every chunk. While all rows are at home, only new chunks are opened."""

    def at_home(chunk: Chunk) -> dict[int, Chunk]:
        dividing = partial(_parts_of, chunk, order, order.homes)
        inputs = table.keys, order.shards.count, order.shards.is_steered
        return recall("chunk by shard", chunk, inputs, dividing, size_bytes=2 * len(chunk.compressed))

    if not order.needs_all_rows:
        found = _by_shard(list(map(at_home, chunks)), order)
        if all(sum(chunk.count for chunk in own) <= order.room for own in found):
            return found, order.directory(order.boundaries_of(()))
    size_bytes = 2 * sum(len(chunk.compressed) for chunk in chunks)
    sorting = partial(_divided_in_order, chunks, order)
    return recall(
        "chunks in order", table.name, (chunks, table.keys, order.shards), sorting, size_bytes=size_bytes
    )


def _divided_in_order(chunks: Sequence[Chunk], order: RowOrder) -> tuple[list[list[Chunk]], _Directory]:
    boundaries = order.boundaries_of(chain.from_iterable(order.positions(each.open()[0]) for each in chunks))

    def shards_of(keys: list[bytes]) -> bytes:
        return bytes(map(partial(bisect_right, boundaries), order.positions(keys)))

    found = _by_shard([_parts_of(chunk, order, shards_of) for chunk in chunks], order)
    wanted = {key for boundary in boundaries for key in order.reaching_into(boundary)}
    reaching = {key: value for key, value in (PackedItems(chunks).items() if wanted else ()) if key in wanted}
    for number, boundary in enumerate(boundaries, 1):
        if keys := [key for key in order.reaching_into(boundary) if key in reaching]:
            found[number].append(Chunk.of(keys, [reaching[key] for key in keys]))
    return found, order.directory(boundaries)


def _parts_of(chunk: Chunk, order: RowOrder, shards_of: Callable[[list[bytes]], bytes]) -> dict[int, Chunk]:
    keys, values = chunk.open()
    shards = shards_of(keys)
    columns = zip(order.by_home(shards, keys), order.by_home(shards, values), strict=True)
    return {number: Chunk.of(*own) for number, own in enumerate(columns) if own[0]}


def _by_shard(divided: Sequence[Mapping[int, Chunk]], order: RowOrder) -> list[list[Chunk]]:
    return [[each[number] for each in divided if number in each] for number in range(order.shards.count)]


def _divided_cells(name: str, cells: Mapping[int, int], shards: ArrayShards) -> dict[str, dict[int, int]]:
    """Every slice is named, since a register that is given no presets would keep its earlier ones."""
    divided: dict[str, dict[int, int]] = {shard_name(name, number): {} for number in range(shards.count)}
    for index, value in cells.items():
        number, cell = divmod(index, shards.cells_each)
        divided[shard_name(name, number)][cell] = value
    return divided


class Divider:
    """Turns changes to one table's rows into changes to its shards' rows, in the log's order.

    It keeps no rows until some shard has too many. Then it reads the base and the log so far once more.
    """

    def __init__(self, table: p4.TableSignature, shards: TableShards, base: Mapping[bytes, bytes]) -> None:
        self._order, self._base = order_of(table, shards), base
        self._name_of = partial(_part_name, table.name, shards)
        self._rows: AtHome | InOrder = AtHome(self._order)
        self._opening = self._read_base()

    def open(self) -> Steps[None]:
        """Read the base, unless it has been read.

        Several callers may share the work, and any may stop early.
        """
        for _ in self._opening:
            yield

    def shard_of(self, key: bytes) -> int:
        """Once it is open, say which shard has a row of a table without priorities."""
        return self._rows.shard_of(key) if isinstance(self._rows, InOrder) else self._order.home(key)

    @property
    def directory(self) -> _Directory:
        """Once it is open, the rows of the directory."""
        return self._order.directory(self._rows.boundaries)

    def divide(self, changes: bytes, earlier: Callable[[], Iterable[ItemChange]]) -> Steps[dict[str, bytes]]:
        """Return encoded changes by shard.

        `earlier` provides the net effect of all changes divided so far.
        """
        yield from self.open()
        if isinstance(self._rows, AtHome):
            divided = yield from self._rows.divide(changes)
            if self._rows.is_overfull:
                yield from self._keep_all_rows(earlier())
        if isinstance(self._rows, InOrder):
            divided = yield from _divided(self._rows, items.decode_changes(changes))
        return {self._name_of(number): own for number, own in divided.items()}

    def _read_base(self) -> Steps[None]:
        self._rows = at_home = AtHome(self._order)
        base = self._base
        for keys in (c.open()[0] for c in base.chunks) if isinstance(base, PackedItems) else [list(base)]:
            yield from at_home.add(keys)
        if at_home.is_overfull:
            yield from self._keep_all_rows(())

    def _keep_all_rows(self, changes: Iterable[ItemChange]) -> Steps[None]:
        rows = InOrder(self._order)
        if isinstance(self._base, PackedItems):
            yield from rows.fill(self._base.chunks)
        else:
            yield from _catch_up(
                rows, (ItemChange(key, value, is_new=True) for key, value in self._base.items())
            )
        yield from _catch_up(rows, changes)
        self._rows = rows


def _in_steps(changes: Iterable[ItemChange]) -> Iterator[list[ItemChange]]:
    remaining = iter(changes)
    return iter(lambda: list(islice(remaining, _CHANGES_IN_A_STEP)), [])


def _catch_up(rows: InOrder, changes: Iterable[ItemChange]) -> Steps[None]:
    for some in _in_steps(changes):
        rows.apply(some)
        yield


def _divided(rows: InOrder, changes: Iterable[ItemChange]) -> Steps[dict[int, bytes]]:
    divided: dict[int, list[ItemChange]] = defaultdict(list)
    for some in _in_steps(changes):
        for number, own in enumerate(rows.apply(some)):
            if own:
                divided[number] += own
        yield
    return {number: items.encode(own) for number, own in divided.items()}
