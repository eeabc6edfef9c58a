"""Gives the compiler the entries that a version starts from, where those are not simply its file's."""

from collections.abc import Mapping

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import View
from tasuki.entries.items import Kind, Space
from tasuki.entries.rows import Items
from tasuki.entries.schema import Schema
from tasuki.entries.updates import DefaultAction, TableEntry
from tasuki.p4.metering.rates import in_earlier_cells


def starting_entries(kept: Catalog, given: p4.Entries) -> p4.Entries:
    """Return a base as the compiler takes it. Those `given` fill only what that knows nothing of."""
    tables = {name: held for name, held in given.tables.items() if name not in kept.schema.tables}
    for name, table in kept.schema.tables.items():
        rows, default = list(given.of(name).rows if table.has_const_entries else ()), None
        for space in (Space(Kind.ROW, name), Space(Kind.DEFAULT, name)):
            for key, value in () if _is_const(space, kept.schema) else kept.base.get(space, {}).items():
                entity = items.unpack(space, key, items.body_in(value), kept.schema.tables)
                if isinstance(entity, TableEntry):
                    rows.append(p4.Entry(entity.match, entity.calls, entity.priority, entity.idle_timeout_ns))
                elif isinstance(entity, DefaultAction):
                    default = entity.call
        if rows or default:
            tables[name] = p4.TableEntries(tuple(rows), default)
    return p4.Entries(tables, given.presets)


def rates_of_direct_meters(view: View) -> dict[str, Items]:
    """Return what `with_earlier_buckets` needs of the present entries."""
    names = {table.rates_table for table in view.schema.tables.values() if table.rates_table}
    return {name: dict(view.items_in(Space(Kind.ROW, name))) for name in sorted(names)}


def with_earlier_buckets(given: p4.Entries, program: p4.Program, rates: Mapping[str, Items]) -> p4.Entries:
    """Have each row that a version brings keep its direct meter's buckets, if the present entries have it."""
    tables, declared = dict(given.tables), program.tables()
    for name in rates.keys() & tables.keys():
        if all(p4.cell_in(row.calls[0]) is not None for row in tables[name].rows):  # It is still direct.
            cells = {
                items.numbers_in(key)[-1]: p4.cell_in(items.calls_in(v)[0]) for key, v in rates[name].items()
            }
            earlier = {row_id: cell for row_id, cell in cells.items() if cell is not None}
            tables[name] = in_earlier_cells(tables[name], earlier, declared[name].max_size)
    return p4.Entries(tables, given.presets)


def _is_const(space: Space, schema: Schema) -> bool:
    """Const entries belong to the program, and go with it."""
    return space.kind is Kind.ROW and schema.tables[space.name].has_const_entries
