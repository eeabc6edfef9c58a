"""Meters' rates, to and from the rows that stand for them."""

import msgspec
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.entries import TableEntry
from tasuki.p4runtime.arrays import read_index
from tasuki.p4runtime.pipeline import Meter
from tasuki.p4runtime.values import invalid


def read_row(meter: Meter, message: p4r.MeterEntry) -> TableEntry:
    """Return the row that a write asks for. One with no config makes its cell always green again."""
    index = read_index(meter.cells, message)
    if meter.rates_table is None:
        raise GRPCError(
            Status.FAILED_PRECONDITION,
            f"To give {meter.cells.name!r} rates, first name it in the deployment's `meter_entries`.",
        )
    if index is None:
        raise GRPCError(Status.UNIMPLEMENTED, "A meter's cells are written one by one, each by its index.")
    if message.HasField("counter_data"):
        raise GRPCError(Status.UNIMPLEMENTED, "A meter does not count its colours.")
    config = _read_config(message.config) if message.HasField("config") else None
    row = p4.rate_row(index, config)
    return TableEntry(meter.rates_table, row.match, calls=row.calls)


def write_cell(meter: Meter, index: int, config: p4.MeterConfig | None) -> p4r.MeterEntry:
    message = p4r.MeterEntry(meter_id=meter.cells.id, index=p4r.Index(index=index))
    if config is not None:
        message.config.CopyFrom(p4r.MeterConfig(**msgspec.structs.asdict(config)))
    return message


def _read_config(message: p4r.MeterConfig) -> p4.MeterConfig:
    if message.eburst:
        raise invalid("A two-rate meter has no excess burst.")
    given = {name: getattr(message, name) for name in p4.MeterConfig.__struct_fields__}
    try:
        return msgspec.convert(given, p4.MeterConfig)
    except msgspec.ValidationError as error:
        raise invalid(f"{error}.") from None
