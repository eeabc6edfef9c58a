"""Gives the compiler the entries that a version starts from, where those are not simply its file's."""

from collections.abc import Mapping

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import ContentsView
from tasuki.entries.items import ItemKind, Space
from tasuki.entries.packed import PackedItems, PackedRows
from tasuki.entries.rows import Items
from tasuki.p4.metering.rates import in_earlier_cells


def starting_entries(kept: Catalog, given: p4.Entries) -> p4.Entries:
    """Return a base in the compiler's form. The `given` entries fill only tables that the base lacks."""
    tables = {name: held for name, held in given.tables.items() if name not in kept.schema.tables}
    for name, table in kept.schema.tables.items():
        held, rows = kept.base.get(Space(ItemKind.ROW, name), {}), given.of(name).rows
        if isinstance(held, PackedItems):
            rows = PackedRows(held, table)
        elif not table.has_const_entries:  # Const entries belong to the program, and go with it.
            rows = tuple(items.entry_in(key, value, table) for key, value in held.items())
        calls = (
            items.calls_in(value)
            if (value := kept.base.get(Space(ItemKind.DEFAULT, name), {}).get(b""))
            else ()
        )
        if rows or calls:
            tables[name] = p4.TableEntries(rows).with_defaults(calls)
    return p4.Entries(tables, given.presets)


def rates_of_direct_meters(view: ContentsView) -> dict[str, Items]:
    """Return what `with_earlier_buckets` needs of the present entries."""
    names = {table.rates_table for table in view.schema.tables.values() if table.rates_table}
    return {name: dict(view.items_in(Space(ItemKind.ROW, name))) for name in sorted(names)}


def with_earlier_buckets(given: p4.Entries, program: p4.Program, rates: Mapping[str, Items]) -> p4.Entries:
    """Have each row that a version brings keep its direct meter's buckets, if the present entries have it."""
    tables, declared = dict(given.tables), program.tables()
    for name in rates.keys() & tables.keys():
        # The meter is still a direct meter.
        if all(p4.cell_in(row.calls[0]) is not None for row in tables[name].rows):
            cells = {
                items.numbers_in(key)[-1]: p4.cell_in(items.calls_in(v)[0]) for key, v in rates[name].items()
            }
            earlier = {row_id: cell for row_id, cell in cells.items() if cell is not None}
            tables[name] = in_earlier_cells(tables[name], earlier, declared[name].max_size)
    return p4.Entries(tables, given.presets)
