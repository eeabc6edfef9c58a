"""Entries as their writer thinks of them, in which two versions' rows can be compared.

Items are laid out for a switch, which differs in three ways. A direct meter's rates are in a table of their
own, with a cell each. Every cell of another meter has an item, even with no rates. And a clone session is in
one table for each pipeline that clones. Here a row has its own rates, a cell with no rates has no row, and
there is one space of sessions.
"""

from collections.abc import Generator, Iterator, Mapping
from typing import TypeVar

import msgspec

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.items import SESSION_SPACES, Body, ItemKind, Space
from tasuki.entries.schema import Schema
from tasuki.p4.metering.rates import direct_rate_entries, in_earlier_cells, rate_row

ITEMS_IN_A_STEP = 200
SESSIONS = SESSION_SPACES[0]

Result = TypeVar("Result")
Steps = Generator[None, None, Result]
"""Work that yields now and then, so that the leader can do other work in between."""
Items = Mapping[bytes, bytes]

UNLIMITED = items.encode_body(Body((), items.pack_calls(rate_row(0, None).calls)))
"""The body of a meter's cell that has no rates."""


class Row(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A row, default action, member or group. `cell` is where its direct meter's buckets are."""

    order: int
    body: bytes
    rates: p4.MeterConfig | None = None
    cell: int | None = None


Rows = dict[bytes, Row]


def are_alike(one: Row | None, other: Row | None) -> bool:
    """Say whether two rows with one key do the same. None stands for no row."""
    if one is None or other is None:
        return one is other
    return one.body == other.body and one.rates == other.rates


def spaces_of(schema: Schema) -> Iterator[Space]:
    """Yield every space that has rows, members and groups before the rows that may name them."""
    for kind in (ItemKind.MEMBER, ItemKind.GROUP):
        yield from (Space(kind, name) for name in schema.profiles)
    for name in schema.tables:
        if name not in schema.direct_rates and Space(ItemKind.ROW, name) not in SESSION_SPACES:
            yield from (Space(ItemKind.ROW, name), Space(ItemKind.DEFAULT, name))
    if schema.session_spaces:
        yield SESSIONS


def item_spaces(schema: Schema, space: Space) -> tuple[Space, ...]:
    """Return the spaces whose items stand for one space's rows."""
    if space == SESSIONS:
        return schema.session_spaces
    rates = rates_table(schema, space)
    return (space, Space(ItemKind.ROW, rates.name)) if rates else (space,)


def rates_table(schema: Schema, space: Space) -> p4.TableSignature | None:
    table = schema.tables.get(space.name) if space.kind is ItemKind.ROW else None
    return schema.tables[table.rates_table] if table and table.rates_table else None


def is_a_meter(space: Space) -> bool:
    return space.kind is ItemKind.ROW and space.name.startswith(p4.RATES_PREFIX)


def rows_in(spaces: Mapping[Space, Items], schema: Schema, space: Space) -> Steps[Rows]:
    """Read one of the `spaces_of` a schema."""
    held, *others = (spaces.get(each, {}) for each in item_spaces(schema, space))
    rates = others[0] if rates_table(schema, space) else {}
    rows, step, left_out = {}, items.WorkSlice(ITEMS_IN_A_STEP), UNLIMITED if is_a_meter(space) else None
    for key, value in held.items():
        if step.is_full_after(value):
            yield
        order, body = items.order_in(value), items.body_in(value)
        if body != left_out:
            rows[key] = (
                _rated(Row(order, body), key, rates, schema.tables[space.name]) if rates else Row(order, body)
            )
    return rows


def row_in(spaces: Mapping[Space, Items], schema: Schema, space: Space, key: bytes) -> Row | None:
    """Read one row as `rows_in` would."""
    value, rates = spaces.get(space, {}).get(key), rates_table(schema, space)
    if value is None or (is_a_meter(space) and items.body_in(value) == UNLIMITED):
        return None
    row = Row(items.order_in(value), items.body_in(value))
    return (
        _rated(row, key, spaces.get(Space(ItemKind.ROW, rates.name), {}), schema.tables[space.name])
        if rates
        else row
    )


def _rated(row: Row, key: bytes, rates: Items, table: p4.TableSignature) -> Row:
    if (value := rates.get(items.rates_key(items.state_id(key, table)))) is None:
        return row
    (call,) = items.calls_in(value)
    return Row(row.order, row.body, p4.config_in(call), p4.cell_in(call))


def items_for(rows: Rows, schema: Schema, space: Space, given: Items) -> Steps[dict[Space, Items]]:
    """Lay rows out for a switch. `given` are the version's own items there, which name a meter's cells."""
    held, rated, step = {}, {}, items.WorkSlice(ITEMS_IN_A_STEP)
    for key, value in given.items() if is_a_meter(space) else ():
        if step.is_full_after(value):
            yield
        held[key] = items.value_of(items.order_in(value), UNLIMITED)
    for key, row in rows.items():
        if step.is_full_after(row.body):
            yield
        held[key] = items.value_of(row.order, row.body)
        if row.rates:
            rated[items.state_id(key, schema.tables[space.name])] = row
    if space == SESSIONS:
        return dict.fromkeys(SESSION_SPACES, held)
    if table := rates_table(schema, space):
        return {space: held, Space(ItemKind.ROW, table.name): (yield from _rate_items(rated, table.max_size))}
    return {space: held}


def _rate_items(rated: Mapping[int, Row], cell_count: int) -> Steps[Items]:
    """Give each rated row, which is known by its id, the cell that it had or else a free one."""
    if not rated:
        return {}
    configs = {row_id: row.rates for row_id, row in rated.items() if row.rates}
    cells = {row_id: row.cell for row_id, row in rated.items() if row.cell is not None}
    held, step = {}, items.WorkSlice(ITEMS_IN_A_STEP)
    for entry in in_earlier_cells(direct_rate_entries(configs), cells, cell_count).rows:
        value = items.value_of(0, items.encode_body(Body((), items.pack_calls(entry.calls))))
        held[items.row_key(entry.match, 0)] = value
        if step.is_full_after(value):
            yield
    return held
