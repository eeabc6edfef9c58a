"""How a meter's rates are given, and the rows that stand for them."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

from tasuki.errors import InputError
from tasuki.p4.entries import Call, Entry, Masked, Match, TableEntries
from tasuki.p4.faults import find
from tasuki.p4.program import ADDED_PREFIX, Program, Table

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


class MeterEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """With no `index` it is for every cell. With no `config` those cells are always green."""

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


def rates_in(match: Iterable[Match], calls: Iterable[Call]) -> tuple[int, MeterConfig | None]:
    """Return the index and the config that a row stands for."""
    (index,) = (each.value for each in match if isinstance(each, Masked))
    (call,) = calls
    return index, MeterConfig(*call.arguments) if call.action == MEASURE else None


def rate_entries(given: Iterable[MeterEntry], program: Program) -> dict[str, TableEntries]:
    """Return the rows of each meter that is mentioned. Every cell has one, so that any can be modified."""
    tables = rate_tables(program)
    configs: dict[str, dict[int | None, MeterConfig | None]] = {}
    for entry in given:
        size = find(tables, entry.meter, "meter").max_size
        if entry.index is not None and entry.index >= size:
            raise InputError(f"meter {entry.meter!r} has {size} cells, and none with index {entry.index}")
        configs.setdefault(entry.meter, {})[entry.index] = entry.config
    loaded = {}
    for meter, by_index in configs.items():
        table, for_all = tables[meter], by_index.get(None)
        rows = (rate_row(index, by_index.get(index, for_all)) for index in range(table.max_size))
        loaded[table.name] = TableEntries(tuple(rows))
    return loaded
