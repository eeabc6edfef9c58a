"""How a meter's rates are given, and the rows that stand for them."""

from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec

from tasuki.errors import InputError
from tasuki.p4.entries import ROW_ID_BITS, Call, Entry, Masked, Match, TableEntries
from tasuki.p4.faults import find
from tasuki.p4.program import ADDED_PREFIX, ROW_ID_PREFIX, Program, Table

METER_PREFIX = f"{ADDED_PREFIX}meter"
"""Begins the name of all that is added for meters."""
RATES_PREFIX = f"{METER_PREFIX}_rates."

INDEX_BITS = 32
RATE_BITS = 40
BURST_BITS = 32

# The two actions of a table of rates.
MEASURE = "measure"
UNLIMITED = "unlimited"

_Rate = Annotated[int, msgspec.Meta(ge=0, lt=1 << RATE_BITS)]
_Burst = Annotated[int, msgspec.Meta(ge=0, lt=1 << BURST_BITS)]


class MeterConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The committed and the peak rate, each with its burst. They count the meter's unit, bytes or packets."""

    cir: _Rate
    cburst: _Burst
    pir: _Rate
    pburst: _Burst

    def __post_init__(self) -> None:
        if self.pir < self.cir:
            raise ValueError("pir cannot be less than cir")


_RATE_ARGUMENTS = len(MeterConfig.__struct_fields__)


class MeterEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A meter's rates.

    With no `index` they are for every cell, and with no `config` the cells are always green.

    A direct meter can only be named here. Its rates go with the rows of its table.
    """

    meter: str
    index: Annotated[int, msgspec.Meta(ge=0)] | None = None
    config: MeterConfig | None = None


def rate_tables(program: Program) -> dict[str, Table]:
    """Return the tables of rates, by the name of their meter."""
    tables = {}
    for name, table in program.tables().items():
        if name.startswith(RATES_PREFIX):
            tables[name.removeprefix(RATES_PREFIX)] = table
    return tables


def rate_row(index: int, config: MeterConfig | None) -> Entry:
    call = Call(UNLIMITED) if config is None else Call(MEASURE, msgspec.structs.astuple(config))
    return Entry((Masked(index, (1 << INDEX_BITS) - 1),), (call,))


def direct_rate_row(row_id: int, config: MeterConfig, cell: int) -> Entry:
    return Entry(direct_rate_match(row_id), (Call(MEASURE, (*msgspec.structs.astuple(config), cell)),))


def direct_rate_match(row_id: int) -> tuple[Match, ...]:
    return (Masked(row_id, (1 << ROW_ID_BITS) - 1),)


def rates_table_of(table: Table) -> str | None:
    """Name the table that has the rates of this one's rows, if its direct meter can be given any."""
    if table.direct_meter is None or not table.direct_meter.gives_row_id:
        return None
    return RATES_PREFIX + table.direct_meter.name.removeprefix(ROW_ID_PREFIX)


def direct_rate_entries(configs: Mapping[int, MeterConfig]) -> TableEntries:
    """Return the rows of a direct meter's table of rates, given each config by its row's id."""
    numbered = enumerate(sorted(configs))
    return TableEntries(tuple(direct_rate_row(row_id, configs[row_id], cell) for cell, row_id in numbered))


def in_earlier_cells(rates: TableEntries, earlier: Mapping[int, int], cell_count: int) -> TableEntries:
    """Give the rows of a direct meter's rates the cells that they had, which are by the row's id.

    New rows take cells that no earlier row had, if they can, since the earlier rows still run during the
    flip.
    """
    configs = {
        row_id: config for row_id, config in (rates_in(r.match, r.calls) for r in rates.rows) if config
    }
    cells = {row_id: earlier[row_id] for row_id in configs if earlier.get(row_id, cell_count) < cell_count}
    kept, used = set(cells.values()), set(earlier.values())
    free = sorted((cell for cell in range(cell_count) if cell not in kept), key=used.__contains__)
    cells.update(zip((row_id for row_id in configs if row_id not in cells), free, strict=False))
    rows = (direct_rate_row(row_id, config, cells[row_id]) for row_id, config in configs.items())
    return TableEntries(tuple(rows), rates.default)


def config_in(call: Call) -> MeterConfig | None:
    if call.action != MEASURE:
        return None
    return MeterConfig(*call.arguments[:_RATE_ARGUMENTS])


def cell_in(call: Call) -> int | None:
    """Return the cell that a row of a direct meter's rates names. Other rows name none."""
    return call.arguments[_RATE_ARGUMENTS] if len(call.arguments) > _RATE_ARGUMENTS else None


def cells_by_row(rates: Iterable[Entry]) -> dict[int, int]:
    """Return the cell that each row of a direct meter's table has, by the row's id."""
    cells = {}
    for row in rates:
        if (cell := cell_in(row.calls[0])) is not None:
            cells[rates_in(row.match, row.calls)[0]] = cell
    return cells


def fault_in_rates(table: str, cell_count: int, call: Call) -> str | None:
    """Say what is wrong with a row of a table of rates, however it was written. Other tables' rows pass."""
    if not table.startswith(RATES_PREFIX):
        return None
    try:
        config_in(call)
    except (TypeError, ValueError) as error:
        return str(error)
    return f"the meter has only {cell_count} cells" if (cell_in(call) or 0) >= cell_count else None


def rates_in(match: Iterable[Match], calls: Iterable[Call]) -> tuple[int, MeterConfig | None]:
    """Return the index and the config that a row stands for."""
    (index,) = (each.value for each in match if isinstance(each, Masked))
    (call,) = calls
    return index, config_in(call)


def rate_entries(given: Iterable[MeterEntry], program: Program) -> dict[str, TableEntries]:
    """Return the rows of each meter that is mentioned.

    Every cell gets a row, so that any cell can be modified.
    """
    tables = rate_tables(program)
    direct = {rates_table_of(table) for table in program.tables().values()}
    configs: dict[str, dict[int | None, MeterConfig | None]] = {}
    for entry in given:
        size = find(tables, entry.meter, "meter").max_size
        if tables[entry.meter].name in direct:
            if entry != MeterEntry(entry.meter):
                raise InputError(f"meter {entry.meter!r} is direct: give its table's rows a meter_config")
            continue
        if entry.index is not None and entry.index >= size:
            raise InputError(f"meter {entry.meter!r} has {size} cells, and none with index {entry.index}")
        configs.setdefault(entry.meter, {})[entry.index] = entry.config
    loaded = {}
    for meter, by_index in configs.items():
        table, for_all = tables[meter], by_index.get(None)
        rows = (rate_row(index, by_index.get(index, for_all)) for index in range(table.max_size))
        loaded[table.name] = TableEntries(tuple(rows))
    return loaded
