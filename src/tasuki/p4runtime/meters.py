"""Meters' rates, to and from their messages."""

import msgspec
from finsy.proto import p4r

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


def write_config(config: p4.MeterConfig | None) -> p4r.MeterConfig | None:
    """A meter that is always green has no config at all."""
    return None if config is None else p4r.MeterConfig(**msgspec.structs.asdict(config))
