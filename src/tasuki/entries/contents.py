"""A deployment's present entries, and what each update does to them."""

import operator
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import accumulate, chain, compress, groupby, islice, repeat, zip_longest
from typing import NamedTuple

import msgspec

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.distinct_groups import DistinctGroups
from tasuki.entries.items import Body, Changes, ItemChange, ItemKind, ShallowBody, Space
from tasuki.entries.packed import PackedRows, is_worth_packing, open_in_steps, size_bytes_of
from tasuki.entries.schema import CheckedUpdate, Schema
from tasuki.entries.timed import TimedWrites
from tasuki.entries.updates import Code, DefaultAction, Entity, Keeps, Rejection, TableEntry, Verb

MOST_BYTES = 1 << 30
"""The most bytes of one deployment's items.

Tables' sizes alone would not bound them, since they do not count groups.
"""
MOST_BYTES_IN_A_WRITE = 256 << 20

_TAKEN_BACK_IN_A_STEP = 500
_COPIED_FOR_ONE_LISTED = 128
"""A copy shares its items, so it costs far less than a listing, which decodes them."""
_PAGE_BYTES = 1 << 20
_DIGITS_FOR_A_BYTE, _LEAST_CALL_BYTES, _JSON_AROUND_A_NAME_BYTES = 3, 4, 24

_Address = tuple[Space, bytes]
_NOUNS = {
    ItemKind.ROW: "entry",
    ItemKind.DEFAULT: "default action",
    ItemKind.MEMBER: "member",
    ItemKind.GROUP: "group",
}


class Contents:
    """Items by space and key. It also tracks which items take their calls from which members and groups."""

    def __init__(self, spaces: Mapping[Space, Mapping[bytes, bytes]] | None = None) -> None:
        """The first items have no sources."""
        self.spaces: defaultdict[Space, dict[bytes, bytes]] = defaultdict(dict)
        self.size_bytes = 0
        self._users: dict[_Address, dict[_Address, None]] = {}
        self._with_sources: set[Space] = set()
        # For each direct meter's rates that have been written to: its number of cells, and its free cells.
        self._free_cells: dict[Space, tuple[int, set[int | None]]] = {}
        # For each space whose groups have been asked about: the calls of all their lists.
        self._listed_calls: dict[Space, int] = {}
        self._distinct_groups: dict[Space, DistinctGroups] = {}  # Likewise, for stock switches.
        self.fixed_views: list[FixedView] = []
        for space, held in (spaces or {}).items():
            deque(self.fill(space, held), maxlen=0)

    def fill(self, space: Space, held: Mapping[bytes, bytes]) -> Iterator[None]:
        """Add many items, none with sources, to an empty space. It yields after each chunk."""
        yield from open_in_steps(held, self.spaces[space])
        self._listed_calls.pop(space, None)
        self._distinct_groups.pop(space, None)
        self.size_bytes += size_bytes_of(held)

    def is_plain(self, space: Space) -> bool:
        """Say whether a space holds rows that have no sources, and that no index tracks."""
        is_followed = space in self._listed_calls or space in self._free_cells or space in self._with_sources
        return space.kind is ItemKind.ROW and not (is_followed or space in self._distinct_groups)

    def put_all(
        self, space: Space, keys: list[bytes], values: list[bytes], olds: Sequence[bytes | None]
    ) -> None:
        """`put` distinct keys of a plain space, which had the values `olds`. With no values, delete them."""
        held = self.spaces[space]
        held.update(zip(keys, values, strict=False))
        for key in () if values else keys:
            del held[key]
        self.size_bytes -= sum(map(len, chain(compress(keys, olds), filter(None, olds))))
        self.size_bytes += sum(map(len, chain(keys, values))) if values else 0
        for view in self.fixed_views:
            for key, old, value in zip_longest(keys, olds, values):
                view.note_change(space, key, old, value)

    def insert_all(self, space: Space, keys: list[bytes], values: list[bytes], size_bytes: int) -> bool:
        """Add items of `size_bytes` in all to a plain space.

        If any key is held or repeated, change nothing.
        """
        held = self.spaces[space]
        count_before = len(held)
        deque(map(held.setdefault, keys, values), maxlen=0)
        if len(held) < count_before + len(keys):
            while len(held) > count_before:
                held.popitem()
            return False
        self.size_bytes += size_bytes
        for view in self.fixed_views:
            for key, value in zip(keys, values, strict=True):
                view.note_change(space, key, None, value)
        return True

    def copy_to_read(self) -> "Contents":
        """Return the items as they are now. The copy must not be written to."""
        copy = Contents()
        copy.spaces.update({space: held.copy() for space, held in self.spaces.items()})
        copy._listed_calls = dict(self._listed_calls)
        return copy

    def get(self, space: Space, key: bytes) -> bytes | None:
        return self.spaces[space].get(key)

    def put(self, space: Space, key: bytes, value: bytes | None) -> bytes | None:
        """Set or delete an item, unchecked. Return the value that it had."""
        held, address = self.spaces[space], (space, key)
        old = held.pop(key, None) if value is None else held.get(key)
        if old is not None:
            self.size_bytes -= len(key) + len(old)
            for source in items.sources_in(items.body_in(old)):
                users = self._users[source.space, source.key]
                del users[address]
                if not users:
                    del self._users[source.space, source.key]
        if value is not None:
            held[key] = value
            self.size_bytes += len(key) + len(value)
            for source in items.sources_in(items.body_in(value)):
                self._users.setdefault((source.space, source.key), {})[address] = None
                self._with_sources.add(space)
        for view in self.fixed_views:
            view.note_change(space, key, old, value)
        if space.kind is ItemKind.GROUP:  # Groups take too long to be counted all at once.
            self._listed_calls.setdefault(space, 0)
        if space in self._listed_calls:
            self._listed_calls[space] += items.own_calls_in(space.kind, value) if value else 0
            self._listed_calls[space] -= items.own_calls_in(space.kind, old) if old else 0
        if space in self._distinct_groups:
            self._distinct_groups[space].replace(old, value)
        if space in self._free_cells:
            _, free = self._free_cells[space]
            free.update([_cell_in(old)] if old else [])
            free.difference_update([_cell_in(value)] if value else [])
        return old

    def groups_bytes(self, schema: Schema) -> int:
        """Return the room that its groups take on switches that run a version."""
        return sum(self._calls_in(space) * size for space, size in schema.call_bytes.items())

    def members_by_table(self, schema: Schema) -> dict[str, int]:
        """Count the members of the groups that each table with a selector has, or may name.

        Rows with equal groups share one, as they do on a stock switch.
        """
        members = {}
        for name in (name for name, table in schema.tables.items() if table.has_selector):
            if (space := Space(ItemKind.ROW, name)) not in self._distinct_groups:
                self._distinct_groups[space] = DistinctGroups(self.spaces.get(space, {}).values())
            members[name] = self._distinct_groups[space].members
            if profile := schema.profile_by_table.get(name):
                members[name] += self._calls_in(Space(ItemKind.GROUP, profile.name))
        return members

    def _calls_in(self, space: Space) -> int:
        if space not in self._listed_calls:
            values = self.spaces.get(space, {}).values()
            self._listed_calls[space] = sum(items.own_calls_in(space.kind, value) for value in values)
        return self._listed_calls[space]

    def free_cell(self, rates: Space, cell_count: int) -> int | None:
        """Return a cell of a direct meter that no row of its rates has, if there is one."""
        if self._free_cells.get(rates, (None,))[0] != cell_count:
            taken = map(_cell_in, self.spaces[rates].values())
            self._free_cells[rates] = cell_count, set[int | None](range(cell_count)).difference(taken)
        _, free = self._free_cells[rates]
        cell = free.pop() if free else None  # Unlike a look at its first member, this takes constant time.
        free.update([] if cell is None else [cell])
        return cell

    def is_in_use(self, space: Space, key: bytes) -> bool:
        return (space, key) in self._users

    def users_of(self, space: Space, key: bytes) -> list[_Address]:
        return list(self._users.get((space, key), ()))

    def with_calls_of_sources(self, encoded: bytes) -> bytes | Rejection:
        """Give a body the calls that its members or its group have here."""
        body, calls = items.decode_shallow(encoded), list[items.PackedCall]()
        for source in body.sources:
            value = self.get(source.space, source.key)
            if value is None:
                return Rejection(Code.NOT_FOUND, f"{source.space} has no such {_NOUNS[source.space.kind]}")
            if source.space.kind is ItemKind.GROUP:  # A row's only source, whose calls it takes as they are.
                as_encoded = items.decode_shallow(items.body_in(value)).calls
                return items.encode_body(
                    ShallowBody(body.sources, as_encoded, body.metadata, body.idle_timeout_ns)
                )
            calls += items.decode_body(items.body_in(value)).calls * source.weight
        return items.encode_body(Body(body.sources, tuple(calls), body.metadata, body.idle_timeout_ns))


class TimedRow(msgspec.Struct, frozen=True, gc=False):
    """A row with an idle time-out, and the revision that last modified it, perhaps with no change."""

    value: bytes
    revision: int


class Columns(NamedTuple):
    """Some items of one space, and all that have the rates of its rows."""

    space: Space
    keys: list[bytes]
    values: list[bytes]
    rates: Mapping[bytes, bytes]

    @property
    def size_bytes(self) -> int:
        return sum(map(len, chain(self.keys, self.values)))

    def entities(self, schema: Schema) -> Iterator[Entity]:
        for key, value in zip(self.keys, self.values, strict=True):
            yield _with_rates(
                items.unpack(self.space, key, items.body_in(value), schema.tables), self.rates, schema
            )

    def pages(self, table: p4.TableSignature) -> Iterator["Columns"]:
        """Divide a table's items into parts that each take about `_PAGE_BYTES` at most, as JSON."""
        calls = ([action, *(each.name for each in given)] for action, given in table.actions.items())
        call_bytes = max(map(_json_bytes, calls), default=0)
        row_bytes = _json_bytes([table.name, *(key.name for key in table.keys)]) + call_bytes
        growth = _DIGITS_FOR_A_BYTE + table.has_selector * call_bytes // _LEAST_CALL_BYTES
        most, start = 1 + _PAGE_BYTES // row_bytes, 0
        while start < len(self.keys):
            keys, values = (each[start : start + most] for each in (self.keys, self.values))
            sizes = accumulate(map(operator.add, map(len, keys), map(len, values)))
            count = min(1 + bisect_left(list(sizes), _PAGE_BYTES // growth), len(keys))
            yield Columns(self.space, keys[:count], values[:count], self.rates)
            start += count


def _json_bytes(names: Sequence[str]) -> int:
    return sum(len(name) + _JSON_AROUND_A_NAME_BYTES for name in names)


class ListingHeldBackError(Exception):
    """A view that may not list now was asked to, and has done none of that work."""


class ContentsView:
    """Reads entities out of contents. Each result is fixed at the call, though it is decoded only later."""

    def __init__(
        self,
        schema: Schema,
        contents: Contents,
        timed: Mapping[Space, TimedWrites] | None = None,
    ) -> None:
        self.schema = schema
        self._timed = timed or {}
        self.listed = 0
        """How many items have been given out in bulk."""
        self.may_list = True
        self._contents = contents

    def begin_listing(self) -> None:
        """Call this before any work that grows with the number of items."""
        if not self.may_list:
            raise ListingHeldBackError

    def all_in(self, space: Space) -> Iterator[Entity]:
        """Give the rows of a table, const ones included, or the members or the groups of a profile.

        Of two rows with one priority, the one that wins comes first.
        """
        return self.columns(space).entities(self.schema)

    def columns(self, space: Space, most: int | None = None) -> Columns:
        """Copy the first `most` of the items that `all_in` gives."""
        if self._contents.spaces.get(space):
            self.begin_listing()
        held, table = self.items_in(space), self.schema.tables.get(space.name)
        if space.kind is ItemKind.ROW and table and table.has_priorities:
            keys = sorted(held, key=held.__getitem__)[:most]  # A value begins with its order.
            values = list(map(held.__getitem__, keys))
        else:
            keys, values = list(islice(held, most)), list(islice(held.values(), most))
        self.listed += len(held) if table and table.has_priorities else len(keys)
        return Columns(space, keys, values, dict(self._rates_for(space)))

    def timed_keys_written_after(self, table: str, revision: int) -> tuple[list[bytes], int]:
        """List the rows with time-outs that later revisions wrote, oldest first.

        Also give the last revision.
        """
        timed = self._timed.get(Space(ItemKind.ROW, table))
        return timed.keys_after(revision) if timed else ([], revision)

    def timed_row(self, table: str, key: bytes) -> TimedRow | None:
        space = Space(ItemKind.ROW, table)
        value, timed = self.value_of(space, key), self._timed.get(space)
        return None if value is None else TimedRow(value, timed.modified_at(key) if timed else 0)

    def items_in(self, space: Space) -> Mapping[bytes, bytes]:
        return self._contents.spaces.get(space, {})

    def value_of(self, space: Space, key: bytes) -> bytes | None:
        return self._contents.spaces.get(space, {}).get(key)

    def count(self, space: Space) -> int:
        return len(self.items_in(space))

    def find(self, like: Entity) -> Entity | None:
        """Look up the entity that has the same key."""
        space, key = items.address_of(like)
        value = self.value_of(space, key)
        if value is None:
            return None
        entity = items.unpack(space, key, items.body_in(value), self.schema.tables)
        return _with_rates(entity, self._rates_for(space), self.schema)

    def default_of(self, table: str) -> Entity:
        """Return a table's default action, which is the program's own unless one has been set."""
        return self.find(DefaultAction(table)) or DefaultAction(table, self.schema.program_default(table))

    def fixed(self) -> "FixedView":
        """Return a view that later writes do not change. It must be closed."""
        return FixedView(self.schema, self._contents)

    def copy(self) -> "ContentsView":
        """Return a view of the rows and default actions as they are now, which may go to another process."""
        self.begin_listing()
        contents = self._contents.copy_to_read()
        self.listed += sum(map(len, contents.spaces.values())) // _COPIED_FOR_ONE_LISTED
        return ContentsView(self.schema, contents)

    def entries(self, tables: Iterable[str]) -> p4.Entries:
        """Return what a packet meets in some tables, as the interpreter takes it."""
        found = {}
        for name in self.schema.tables.keys() & tables:
            space, table = Space(ItemKind.ROW, name), self.schema.tables[name]
            held = {} if table.has_const_entries else self._contents.spaces.get(space, {})
            rows: Sequence[p4.Entry] = PackedRows(held, table)
            if not is_worth_packing(table, len(held)):
                in_order = sorted(held.items(), key=lambda item: items.order_in(item[1]))
                decoded = (items.entry_in(key, value, table) for key, value in in_order)
                rows = p4.by_precedence(decoded, priorities=table.has_priorities)
            default = self._contents.spaces.get(Space(ItemKind.DEFAULT, name), {}).get(b"")
            found[name] = p4.TableEntries(rows).with_defaults(items.calls_in(default) if default else ())
        return p4.Entries(found)

    def _rates_for(self, space: Space) -> Mapping[bytes, bytes]:
        """Return the items that have the rates of a space's rows."""
        table = self.schema.tables.get(space.name) if space.kind is ItemKind.ROW else None
        if table is None or table.rates_table is None:
            return {}
        return self.items_in(Space(ItemKind.ROW, table.rates_table))


class FixedView(ContentsView):
    """A snapshot of the entities as they were when it was made. It stores only what has changed since."""

    def __init__(self, schema: Schema, contents: Contents) -> None:
        super().__init__(schema, contents)
        self._earlier: defaultdict[Space, dict[bytes, bytes | None]] = defaultdict(dict)
        self._copies: dict[Space, dict[bytes, bytes]] = {}
        contents.fixed_views.append(self)

    def close(self) -> None:
        self._contents.fixed_views.remove(self)

    def note_change(self, space: Space, key: bytes, old: bytes | None, new: bytes | None) -> None:
        if space not in self._copies and self._earlier[space].setdefault(key, old) == new:
            del self._earlier[space][key]

    def items_in(self, space: Space) -> Mapping[bytes, bytes]:
        if earlier := self._earlier.pop(space, None):
            held = self._copies[space] = dict(super().items_in(space))
            for key, value in earlier.items():
                if value is None:
                    del held[key]
                else:
                    held[key] = value
        return self._copies.get(space, super().items_in(space))

    def value_of(self, space: Space, key: bytes) -> bytes | None:
        if space in self._copies:
            return self._copies[space].get(key)
        return self._earlier[space].get(key, super().value_of(space, key))


class Transaction:
    """Changes to contents that can be taken back, to any earlier point."""

    def __init__(self, contents: Contents) -> None:
        self.contents = contents
        self.steps: list[tuple[Space, bytes, bytes | None, bytes | None]] = []
        """Each step has a space, a key, the value before and the value after."""
        self.stale: list[_Address] = []
        """Groups and rows whose sources have changed. An update is done once `refresh_next` has taken all."""
        self.is_only_refreshed: dict[_Address, bool] = {}
        """Whether each item with sources that has changed did so only because they did."""
        self._last_steps: dict[_Address, int] = {}

    def put(self, space: Space, key: bytes, value: bytes | None) -> None:
        self.steps.append((space, key, self.contents.put(space, key, value), value))

    def put_all(
        self, space: Space, keys: list[bytes], values: list[bytes], olds: Sequence[bytes | None]
    ) -> None:
        self.contents.put_all(space, keys, values, olds)
        self.steps += zip(repeat(space), keys, olds, values or repeat(None))
        self._last_steps.clear()  # No later step may be folded into a step from before this point.

    def insert_all(self, space: Space, keys: list[bytes], values: list[bytes], size_bytes: int) -> bool:
        if is_done := self.contents.insert_all(space, keys, values, size_bytes):
            self.steps += zip(repeat(space), keys, repeat(None), values)
            self._last_steps.clear()
        return is_done

    def roll_back(self, kept_steps: int = 0) -> Iterator[None]:
        """Roll steps back.

        It yields after each `WorkSlice`, and may be started again if it is interrupted there.
        """
        step = items.WorkSlice(_TAKEN_BACK_IN_A_STEP)
        self.stale.clear()
        if not kept_steps:
            self._last_steps.clear()
        while len(self.steps) > kept_steps:
            space, key, old, value = self.steps.pop()
            self.contents.put(space, key, old)
            if step.is_full_after(value, old):
                yield

    def fold(self, since: int) -> list[tuple[Space, bytes]]:
        """Keep only the last of several values in a row that an item was given, and return the others.

        The steps from `since` on can then be taken back only together with all earlier steps.
        """
        later, overwritten = self.steps[since:], []
        del self.steps[since:]
        for space, key, old, value in later:
            place = self._last_steps.get((space, key))
            if place is None or old is None or value is None:
                self._last_steps[space, key] = len(self.steps)
                self.steps.append((space, key, old, value))
            else:
                self.steps[place] = space, key, self.steps[place][2], value
                overwritten.append((space, old))
        return overwritten

    def changes(self) -> Changes:
        changes: dict[Space, list[ItemChange]] = defaultdict(list)
        for space, steps in groupby(self.steps, operator.itemgetter(0)):
            changes[space] += [ItemChange(key, value, old is None) for _, key, old, value in steps]
        return changes

    def apply(self, update: CheckedUpdate, schema: Schema, order: int) -> Rejection | None:
        """Carry out an update. `order` is for a new item. A rejection may leave steps to roll back."""
        return self._apply_to_item(update, schema, order) or self.apply_rates(update, schema, order)

    def apply_rates(self, update: CheckedUpdate, schema: Schema, order: int) -> Rejection | None:
        """Carry out what an update does to its row's direct meter."""
        table = schema.tables[update.space.name] if update.space.kind is ItemKind.ROW else None
        if table is None or table.rates_table is None or Keeps.RATES in update.keeps:
            return None
        row_id = items.state_id(update.key, table)
        return self._set_rates(schema.tables[table.rates_table], row_id, update.meter_config, order)

    def _set_rates(
        self, rates: p4.TableSignature, row_id: int, config: p4.MeterConfig | None, order: int
    ) -> Rejection | None:
        """Give a row's direct meter its rates, or take them away. A row keeps its cell while it has any."""
        space, key = Space(ItemKind.ROW, rates.name), items.rates_key(row_id)
        old = self.contents.get(space, key)
        if config is None:
            if old is not None:
                self.put(space, key, None)
            return None
        cell = _cell_in(old) if old else self.contents.free_cell(space, rates.max_size)
        if cell is None:
            return Rejection(Code.RESOURCE_EXHAUSTED, f"{space} is full, at {rates.max_size}")
        body = Body((), items.pack_calls(p4.direct_rate_row(row_id, config, cell).calls))
        return self.set(space, key, order, items.encode_body(body))

    def _apply_to_item(self, update: CheckedUpdate, schema: Schema, order: int) -> Rejection | None:
        space, key, body = update.space, update.key, update.body
        old = self.contents.get(space, key)
        if update.verb is Verb.INSERT:
            if old is not None:
                return Rejection(Code.ALREADY_EXISTS, f"{space} already has that {_NOUNS[space.kind]}")
            if len(self.contents.spaces[space]) >= schema.capacity(space):
                return Rejection(Code.RESOURCE_EXHAUSTED, f"{space} is full, at {schema.capacity(space)}")
        elif old is None and space.kind is not ItemKind.DEFAULT:
            return Rejection(Code.NOT_FOUND, f"{space} has no such {_NOUNS[space.kind]}")
        if update.sets_only_rates:
            return None
        if body is None:
            if self.contents.is_in_use(space, key):
                return Rejection(Code.FAILED_PRECONDITION, f"that {_NOUNS[space.kind]} of {space} is in use")
            self.put(space, key, None)
            return None
        if items.sources_in(body):
            self.is_only_refreshed[space, key] = False
        else:
            self.is_only_refreshed.pop((space, key), None)
        return self.set(space, key, order if old is None else items.order_in(old), body)

    def refresh_next(self) -> Rejection | None:
        """Give one of the `stale` items the calls that its sources have now."""
        space, key = self.stale.pop()
        value = self.contents.spaces[space][key]
        self.is_only_refreshed.setdefault((space, key), True)
        return self.set(space, key, items.order_in(value), items.body_in(value))

    def set(self, space: Space, key: bytes, order: int, body: bytes) -> Rejection | None:
        """Set an item, with the calls of its sources. Items that take their calls from it become stale."""
        if items.sources_in(body):
            resolved = self.contents.with_calls_of_sources(body)
            if isinstance(resolved, Rejection):
                return resolved
            body = resolved
        size_before = self.contents.size_bytes
        self.put(space, key, items.value_of(order, body))
        if self.contents.size_bytes > max(MOST_BYTES, size_before):
            return Rejection(
                Code.RESOURCE_EXHAUSTED, f"a deployment's entries may take {MOST_BYTES >> 20} MiB"
            )
        if space.kind in (ItemKind.MEMBER, ItemKind.GROUP):
            self.stale += self.contents.users_of(space, key)
        return None


def _cell_in(value: bytes) -> int | None:
    return p4.cell_in(items.calls_in(value)[0])


def _with_rates(entity: Entity, rates: Mapping[bytes, bytes], schema: Schema) -> Entity:
    """Add its `meter_config` to a row. The config is kept in the table of rates, where a switch needs it."""
    if not rates or not isinstance(entity, TableEntry):
        return entity
    key_changes = schema.tables[entity.table].key_changes
    value = rates.get(items.rates_key(p4.state_id(entity.match, entity.priority, key_changes)))
    return replace(entity, meter_config=p4.config_in(items.calls_in(value)[0])) if value else entity
