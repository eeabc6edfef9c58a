"""Carries a deployment's entries over to a new version of its program.

A version's entries are its base, with its lineage's log replayed over that. A log is only true of the base
that it was written over: a delete would remove a row that it never meant, and a modified row names its
place among the base's rows. So each space is carried over in one of two ways:

- **as it is**: its whole base, and its whole log. Nearly every edit carries every space so, and then shares
  the old log. A segment that has not changed keeps its bank and its replica.
- **cut off** from the log: it is new, its rows mean something else now, or its base no longer fits. What it
  is to hold of the present items is then written again, in their old order, to a branch of the lineage.
"""

from collections.abc import Generator, Mapping, Set
from dataclasses import dataclass, field

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import Contents, View
from tasuki.entries.documents import describe
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS
from tasuki.entries.items import SESSION_SPACES, Kind, Space
from tasuki.entries.schema import Schema
from tasuki.entries.updates import DefaultAction, TableEntry
from tasuki.p4.metering.rates import in_earlier_cells

_ITEMS_IN_A_STEP = 200

Items = Mapping[bytes, bytes]


@dataclass(slots=True)
class CarryOver:
    """How a new version comes by the present entries.

    `tables` are those that do not start from the version's own file, as the old version had them. The log
    does not apply to the spaces that are `cut_off`, of which some have items that are to be `rewritten`.
    """

    tables: dict[str, p4.TableSignature] = field(default_factory=dict)
    base: dict[Space, Items] = field(default_factory=dict)
    cut_off: set[Space] = field(default_factory=set)
    rewritten: dict[Space, Items] = field(default_factory=dict)

    @property
    def catalog(self) -> Catalog:
        """What `starting_entries` takes."""
        return Catalog(Schema(self.tables), self.base)

    def needs_a_branch(self, tables_with_a_past: Set[str]) -> bool:
        """Say whether the old log cannot be shared. A table has a past if that, or its versions, know it."""
        return any(self.rewritten.values()) or any(space.name in tables_with_a_past for space in self.cut_off)


def misfits(
    contents: Contents, origin: Schema, schema: Schema, *, most: int
) -> Generator[None, None, list[str]]:
    """Describe some of the items, written for `origin`, that a version with another schema cannot keep.

    It yields now and then, since it may have to look at a million.
    """
    found: list[str] = []
    if (wanted := contents.groups_bytes(schema)) > max(MOST_GROUPS_BYTES, contents.groups_bytes(origin)):
        found.append(f"its groups, which would take {wanted >> 20} MiB: {TOO_MANY_GROUPS}")
    for space in list(contents.spaces):
        held = _tenants_items(contents, space, origin, schema)
        if 0 < schema.capacity(space) < len(held):
            found.append(
                f"the {len(held)} entries of {space}: it would have room for {schema.capacity(space)}"
            )
        elif _has_fewer_buckets(space, origin, schema):
            continue  # Its rows get other cells.
        elif held and not schema.allows_all_of(origin, space):
            step = items.Step(_ITEMS_IN_A_STEP)
            for key, value in held.items():
                if step.is_full_after(value):
                    yield
                if why := schema.why_unfit(origin, space, key, items.body_in(value)):
                    entity = items.unpack(space, key, items.body_in(value), origin.tables)
                    found.append(f"{describe(entity, origin)}: {why}")
                if len(found) >= most:
                    return found
    return found[:most]


def _tenants_items(contents: Contents, space: Space, origin: Schema, schema: Schema) -> Items:
    """Return those of a space's items that a new version must have a place for in that same space."""
    held = contents.spaces[space]
    if not origin.capacity(space) or _is_const(space, origin):
        return {}
    if space in SESSION_SPACES and schema.session_spaces:
        return {}
    if _is_a_resized_meter(space, origin, schema):  # Each cell has a row, even if nobody gave it rates.
        return {key: value for key, value in held.items() if p4.config_in(items.calls_in(value)[0])}
    return held


def carry_over(old: Catalog, contents: Contents, schema: Schema) -> Generator[None, None, CarryOver]:
    """Work out how a version keeps the present entries, none of which is among its `misfits`."""
    origin, carried = old.schema, CarryOver()
    for name in schema.tables:
        rows, default = Space(Kind.ROW, name), Space(Kind.DEFAULT, name)
        if name not in origin.tables or _has_rates_of_other_rows(name, origin, schema):
            carried.cut_off.update((rows, default))
            if _has_rates_of_kept_rows(name, origin, schema):  # The file's are for rows that are not taken.
                carried.tables[name] = schema.tables[name]
        elif _is_a_resized_meter(rows, origin, schema):  # The file fills it, and the old cells go on top.
            carried.cut_off.update((rows, default))
            carried.rewritten[rows] = _cells_below(schema.capacity(rows), contents.spaces[rows])
        elif _has_fewer_buckets(rows, origin, schema):
            carried.tables[name] = schema.tables[name]
            carried.cut_off.update((rows, default))
            carried.rewritten[rows] = yield from _in_the_first_cells(contents.spaces[rows])
        else:
            carried.tables[name] = origin.tables[name]
            yield from _carry_space(default, old, contents, schema, carried)
            if not schema.has_the_rows_of(origin, name):
                carried.cut_off.add(rows)
            elif not _is_const(rows, origin):
                yield from _carry_space(rows, old, contents, schema, carried)
    _carry_sessions(old, contents, schema, carried)
    for name in origin.unused:
        if name not in schema.unused:
            _carry_into_use(Space(Kind.ROW, name), contents, carried)
    return carried


def _carry_into_use(unused: Space, contents: Contents, carried: CarryOver) -> None:
    """Have the file fill a program's first table of groups or sessions, and put the present ones on top."""
    for space in SESSION_SPACES if unused in SESSION_SPACES else [unused]:
        carried.tables.pop(space.name, None)
        carried.base.pop(space, None)
        carried.cut_off.add(space)
        carried.rewritten[space] = dict(contents.spaces[unused])


def _carry_space(
    space: Space, old: Catalog, contents: Contents, schema: Schema, carried: CarryOver
) -> Generator[None, None, None]:
    """Keep a base whole or not at all, since its rows are numbered by their places."""
    base, held = old.base.get(space, {}), contents.spaces[space]
    fits = len(base) <= schema.capacity(space)
    if fits and not schema.allows_all_of(old.schema, space):
        step = items.Step(_ITEMS_IN_A_STEP)
        for key, value in base.items():
            if step.is_full_after(value):
                yield
            if held.get(key) != value and schema.why_unfit(old.schema, space, key, items.body_in(value)):
                fits = False
                break
    if not fits:
        carried.cut_off.add(space)
        carried.rewritten[space] = dict(held)
    elif base:
        carried.base[space] = base


def _carry_sessions(old: Catalog, contents: Contents, schema: Schema, carried: CarryOver) -> None:
    """Give every pipeline that clones the same sessions, whichever of them had those before."""
    before, after = old.schema.session_spaces, schema.session_spaces
    if not after or before == after:
        return
    if not before:
        carried.cut_off.update(SESSION_SPACES)
        return
    for space in after:
        carried.tables[space.name] = schema.tables[space.name]
        carried.cut_off.difference_update((space, Space(Kind.DEFAULT, space.name)))
    if contents.spaces[before[0]] or old.base.get(before[0]):
        for space in SESSION_SPACES:
            carried.base.pop(space, None)
            carried.cut_off.add(space)
            carried.rewritten[space] = dict(contents.spaces[before[0]])


def fill_what_is_new(carried: CarryOver, contents: Contents, schema: Schema, restored: View) -> None:
    """Have an undo fill its new tables as the version that it restores had them, and not from the file."""

    def take(space: Space, source: Space) -> None:
        carried.cut_off.add(space)
        carried.rewritten[space] = {**restored.items_in(source), **carried.rewritten.get(space, {})}

    for name, table in schema.tables.items():
        rows, default, old = Space(Kind.ROW, name), Space(Kind.DEFAULT, name), carried.tables.get(name)
        if old is not None and not old.has_const_entries:
            continue
        if rows in SESSION_SPACES and restored.schema.session_spaces:
            for twin in SESSION_SPACES:
                take(twin, restored.schema.session_spaces[0])
        elif name not in restored.schema.tables:  # such as the rates of a meter that was named later
            continue
        elif not table.has_const_entries:
            take(rows, rows)
        if old is None:
            take(default, default)
        carried.tables[name] = table
        if profile := schema.profile_by_table.get(name):
            members, groups = Space(Kind.MEMBER, profile.name), Space(Kind.GROUP, profile.name)
            if not (contents.spaces[members] or contents.spaces[groups]):
                take(members, members)
                take(groups, groups)


def starting_entries(kept: Catalog, given: p4.Entries) -> p4.Entries:
    """Return the base of a version that keeps entries.

    Only a table that is new starts from those `given`, and the rows of one that had const entries.
    """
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


def _is_a_resized_meter(space: Space, origin: Schema, schema: Schema) -> bool:
    """Say whether a space has a row for each cell of a meter, which the new version resizes or lacks."""
    if space.kind is not Kind.ROW or not space.name.startswith(p4.RATES_PREFIX):
        return False
    is_direct = any(table.rates_table == space.name for table in origin.tables.values())
    return not is_direct and origin.capacity(space) != schema.capacity(space)


def _has_fewer_buckets(space: Space, origin: Schema, schema: Schema) -> bool:
    """Say whether a space has a direct meter's rates, whose table the new version makes smaller."""
    is_direct = all(
        any(t.rates_table == space.name for t in each.tables.values()) for each in (origin, schema)
    )
    return space.kind is Kind.ROW and is_direct and schema.capacity(space) < origin.capacity(space)


def _in_the_first_cells(rates: Items) -> Generator[None, None, Items]:
    """Number the cells of a direct meter's rates anew. The last argument of each row is its cell."""
    renumbered, step = {}, items.Step(_ITEMS_IN_A_STEP)
    for cell, (key, value) in enumerate(rates.items()):
        if step.is_full_after(value):
            yield
        (call,) = items.calls_in(value)
        calls = items.pack_calls([p4.Call(call.action, (*call.arguments[:-1], cell))])
        renumbered[key] = items.value_of(items.order_in(value), items.encode_body(items.Body((), calls)))
    return renumbered


def _has_rates_of_other_rows(name: str, origin: Schema, schema: Schema) -> bool:
    """Say whether a table has a direct meter's rates, for rows that go with the old version."""
    if not name.startswith(p4.RATES_PREFIX):
        return False
    owners = [table.name for table in schema.tables.values() if table.rates_table == name]
    return any(not schema.has_the_rows_of(origin, owner) for owner in owners)


def _has_rates_of_kept_rows(name: str, origin: Schema, schema: Schema) -> bool:
    """Say whether a table has a direct meter's rates, for rows that are carried over and not the file's."""
    if not name.startswith(p4.RATES_PREFIX):
        return False
    owners = [table.name for table in schema.tables.values() if table.rates_table == name]
    return any(
        owner in origin.tables
        and not (origin.tables[owner].has_const_entries or schema.tables[owner].has_const_entries)
        for owner in owners
    )


def _cells_below(cell_count: int, rates: Items) -> Items:
    return {key: value for key, value in rates.items() if items.numbers_in(key)[-1] < cell_count}
