"""Meters' rates, to and from their messages."""

import msgspec
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.p4runtime.values import invalid


def read_config(message: p4r.MeterConfig) -> p4.MeterConfig | None:
    """Older controllers say "always green" with -1 throughout, which simple_switch_grpc still takes."""
    if message.cir == message.cburst == message.pir == message.pburst == -1:
        return None
    if message.eburst:
        raise invalid("A two-rate meter has no excess burst.")
    given = {name: getattr(message, name) for name in p4.MeterConfig.__struct_fields__}
    try:
        return msgspec.convert(given, p4.MeterConfig)
    except msgspec.ValidationError as error:
        raise invalid(f"{error}.") from None


def refuse_colour_counts(message: p4r.MeterEntry | p4r.DirectMeterEntry | p4r.TableEntry) -> None:
    """Raise if a read asks for the counts of a meter's colours, or a write sets them."""
    is_a_row = isinstance(message, p4r.TableEntry)
    if message.HasField("meter_counter_data" if is_a_row else "counter_data"):  # type: ignore[arg-type]
        raise GRPCError(Status.UNIMPLEMENTED, "A meter does not count its colours.")


def write_config(config: p4.MeterConfig | None) -> p4r.MeterConfig | None:
    """A meter that is always green has no config at all."""
    return None if config is None else p4r.MeterConfig(**msgspec.structs.asdict(config))
