"""Decides what a program needs cut, on the models of switch that it may use.

Only a table or array that no model can hold is cut, or a table that none holds beside its arrays. Shards are
as few as the usual model allows, since each shard that takes a whole switch costs hops. Anything that cannot
be cut is left whole, for the splitter to refuse.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from math import isqrt

from tasuki import p4
from tasuki.fabric import SwitchModel
from tasuki.fabric.cost import array_need, table_blocks
from tasuki.p4.metering.rates import rates_table_of
from tasuki.shards.sharding import UNSHARDED, ArrayShards, Sharding, TableShards
from tasuki.shards.steering import can_be_steered

MOST_SHARDS = 256
"""The most shards of one table or array."""
_SPARE_DEVIATIONS = 6
"""A shard of hashed keys gets this many standard deviations of spare room, so it is almost never full."""


def choose_sharding(
    program: p4.Program,
    usual: SwitchModel,
    larger: Sequence[SwitchModel] = (),
    *,
    earlier: Sharding = UNSHARDED,
    registers: Mapping[str, ArrayShards] | None = None,
    steers: bool = False,
) -> Sharding:
    """Cut for the `usual` model. A table keeps its `earlier` shards, and so their hosts, if they still do.

    `registers` says how each register that has cells to keep is cut now, if only into one slice.
    """
    models, fixed = (usual, *larger), uncuttable(program)
    tables = {}
    for name, table in program.tables().items():
        if name in fixed or any(_holds_table(model, table, program) for model in models):
            continue
        if shards := _table_shards(table, program, usual, earlier.tables.get(name), steers=steers):
            tables[name] = shards
    arrays: dict[str, ArrayShards] = {}
    were_cut = any(each.count > 1 for each in (registers or {}).values())
    needs_slices = were_cut or any(_most_cells(each, usual) < each.size for each in program.arrays.values())
    for users, used in _tied_together(program) if needs_slices else ():
        cuttable = [array for array in used if array.name not in fixed]
        lengths = _slice_lengths(cuttable, models, registers or {})
        if not users:  # The limit on its cells that are kept is lower still.
            lengths = {name: n for name, n in lengths.items() if program.arrays[name].size <= n * MOST_SHARDS}
        is_spread = not _share_a_switch([t for t in users if t.name not in tables], used, program, usual)
        arrays |= {name: ArrayShards(program.arrays[name].size, n, is_spread) for name, n in lengths.items()}
    return Sharding(tables, dict(sorted(arrays.items())))


def with_groups_untied(program: p4.Program, sharding: Sharding, model: SwitchModel) -> Sharding:
    """Also make shards of the tables that fit a switch, but not beside the arrays that they use.

    A shard uses no array (see `outlining.py`), so even a table's only shard may lie on another switch. The
    largest tables go first, until the rest of the group fits.
    """
    tables, fixed, room = dict(sharding.tables), uncuttable(program), model.totals
    spread = {name for name, shards in sharding.arrays.items() if shards.is_spread}
    for users, used in _tied_together(program):
        if not (arrays := [array for array in used if array.name not in spread]):
            continue
        blocks = {each.name: table_blocks(each, program) for each in users if each.name not in tables}
        array_blocks = sum(array_need(array).sram_blocks for array in arrays)
        for name in sorted(blocks.keys() - fixed, key=lambda name: (-sum(blocks[name]), name)):
            sram_blocks, tcam_blocks = map(sum, zip(*blocks.values(), strict=True))
            if sram_blocks + array_blocks <= room.sram_blocks and tcam_blocks <= room.tcam_blocks:
                break
            table = program.tables()[name]
            if table.keys and (shards := _table_shards(table, program, model, None, steers=False)):
                tables[name], blocks[name] = shards, (0, 0)
    return replace(sharding, tables=tables)


def uncuttable(program: p4.Program) -> set[str]:
    """Name what serves clones or direct meters, what the parser uses, and what has a shard's name taken."""
    tables, names = program.tables(), set(p4.FAN_OUT_TABLES)
    for rates in filter(None, map(rates_table_of, tables.values())):
        names |= {rates, p4.BUCKETS_PREFIX + rates.removeprefix(p4.RATES_PREFIX)}
    names.update(n for n in program.arrays if p4.is_added(n) and not n.startswith(p4.BUCKETS_PREFIX))
    for state in program.parser.states.values():
        names.update(array for step in state.steps if (array := getattr(step, "array", None)))
    return names | {name.rpartition(p4.SHARD_MARK)[0] for name in (*tables, *program.arrays)}


def _most_that_fit(size: int, fits: Callable[[int], bool]) -> int:
    return bisect_left(range(1, size + 1), True, key=lambda count: not fits(count))


# Tables


def _holds_table(model: SwitchModel, table: p4.Table, program: p4.Program) -> bool:
    sram_blocks, tcam_blocks = table_blocks(table, program)
    return (
        sram_blocks <= model.stages * model.sram_blocks_per_stage
        and tcam_blocks <= model.stages * model.tcam_blocks_per_stage
    )


def _table_shards(
    table: p4.Table, program: p4.Program, model: SwitchModel, earlier: TableShards | None, *, steers: bool
) -> TableShards | None:
    """Choose a table's shards.

    A steered shard also has the prefixes that reach into it from earlier shards, one of each length.
    """
    size = table.max_size
    most_rows = _most_that_fit(size, lambda n: _holds_table(model, replace(table, max_size=n), program))
    prefix_bits = sum(program.bits(key.field) for key in table.keys if key.kind == "lpm")
    is_steered = steers and can_be_steered(table, program) and most_rows > 2 * prefix_bits
    copied = prefix_bits if is_steered else 0
    if not most_rows:
        return None
    if (
        earlier
        and copied < earlier.rows_each <= most_rows
        and -(-size // (earlier.rows_each - copied)) == earlier.count
    ):
        return replace(earlier, is_steered=is_steered)
    count = -(-size // (most_rows - copied))
    share = -(-size // count)
    return TableShards(count, min(most_rows, copied + share + _SPARE_DEVIATIONS * isqrt(share)), is_steered)


# Arrays


def _tied_together(program: p4.Program) -> Iterator[tuple[list[p4.Table], list[p4.Array]]]:
    """Yield the sets of tables and arrays that must lie on one switch, while no array is spread."""
    sets: list[tuple[list[p4.Table], set[str]]] = []
    for table in program.tables().values() if program.arrays else ():
        if names := p4.arrays(table) & program.arrays.keys():
            joined = [each for each in sets if each[1] & names]
            sets = [each for each in sets if not each[1] & names]
            users = [table, *(user for others, _ in joined for user in others)]
            sets.append((users, names.union(*(used for _, used in joined))))
    unused = program.arrays.keys() - {name for _, names in sets for name in names}
    sets += [
        ([], {name}) for name in unused if program.arrays[name].kind == "register"
    ]  # An unused register still keeps its cells.
    for users, names in sets:
        yield users, [program.arrays[name] for name in sorted(names)]


def _most_cells(array: p4.Array, model: SwitchModel) -> int:
    most_blocks = model.sram_blocks_per_stage
    return _most_that_fit(array.size, lambda n: array_need(replace(array, size=n)).sram_blocks <= most_blocks)


def _slice_lengths(
    arrays: Sequence[p4.Array], models: Sequence[SwitchModel], registers: Mapping[str, ArrayShards]
) -> dict[str, int]:
    """Arrays of one size are often used with one index. They are cut alike, so that slices can pair up.

    A cell cannot move to another slice, so a register keeps the length of its slices if they still fit.
    """
    lengths = {}
    for array in arrays:
        longest, before = max(_most_cells(array, model) for model in models), registers.get(array.name)
        if before and before.count > 1 and before.cells_each <= longest:
            length = before.cells_each
        elif longest < array.size:
            length = min(_most_cells(other, models[0]) for other in arrays if other.size == array.size)
            length = max(length, before.size) if before and before.size <= longest else length
        else:
            continue
        if 0 < length < array.size:
            lengths[array.name] = length
    return lengths


def _share_a_switch(
    tables: Sequence[p4.Table], arrays: Sequence[p4.Array], program: p4.Program, model: SwitchModel
) -> bool:
    """Say whether a switch has a stage for each slice, and enough other stages for the tables."""
    blocks = [array_need(array).sram_blocks for array in arrays]
    large = [each for each in blocks if each > model.sram_blocks_per_stage]
    rest = sum(blocks) - sum(large) + sum(table_blocks(table, program)[0] for table in tables)
    return sum(-(-each // max(1, model.sram_blocks_per_stage)) for each in (*large, rest)) <= model.stages
