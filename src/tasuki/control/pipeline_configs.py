"""A deployment's document as a P4Runtime pipeline config, and back.

All of this runs in a worker. It is apart from the server so that a worker need not import that.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import msgspec
from finsy.proto import p4i, p4r
from google.protobuf import text_format, unknown_fields
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError

from tasuki.control.request import read_request
from tasuki.entries import Schema
from tasuki.errors import InputError
from tasuki.p4 import find_omissions, load_profiles, load_program, read_settings
from tasuki.p4runtime.pipeline import Pipeline, load_pipeline

_REPLACED_KEYS = ("program", "entries", "keep_entries", "p4info", "cookie")
_DEVICE_DATA_FIELD = 3


@dataclass(frozen=True, slots=True)
class Config:
    """What a version's document says to a controller."""

    pipeline: Pipeline
    cookie: int | None


def load_config(name: str, body: bytes, left_out: tuple[str, ...] = ()) -> Config:
    request = read_request(name, body)
    program = load_program(request.program, request.entries, without=left_out)
    schema = Schema.of(program, load_profiles(request.program))
    return Config(load_pipeline(program, schema, request.p4info), request.cookie)


def program_in(name: str, body: bytes) -> bytes:
    return read_request(name, body).program


def with_config(body: bytes, encoded_config: bytes, *, keep_entries: bool) -> bytes:
    """Return a deployment's document with another program and no rows. A repeat gives the same bytes."""
    config = p4r.ForwardingPipelineConfig.FromString(encoded_config)
    present = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    keys: dict[str, object] = {key: raw for key, raw in present.items() if key not in _REPLACED_KEYS}
    keys["program"] = program = _json_in(config.p4_device_config)
    old_entries = bytes(present.get("entries", b"null"))
    if old_entries != b"null" and (settings := _settings_that_apply(old_entries, bytes(program))):
        keys["entries"] = settings
    if config.p4info != p4i.P4Info():
        keys["p4info"] = text_format.MessageToString(config.p4info, as_one_line=True)
    if config.HasField("cookie"):
        keys["cookie"] = config.cookie.cookie
    if keep_entries:
        keys["keep_entries"] = True
    return msgspec.json.encode(keys)


def _settings_that_apply(old_entries: bytes, program: bytes) -> dict[str, list[object]]:
    """Return an entries file that names the same meters and fills the same value sets, in a new program.

    A controller could not put either back.
    """
    settings, kept = read_settings(old_entries), defaultdict[str, list[object]](list)
    for each in find_omissions(program):
        if each.kind == "meter_rates" and each.name in settings.rated_meters:
            kept["meter_entries"].append({"meter": each.name})
        elif each.kind == "value_sets" and each.name in settings.value_sets:
            members = settings.value_sets[each.name]
            kept["value_set_entries"].append({"value_set": each.name, "members": members})
    return kept


def _json_in(device_config: bytes) -> msgspec.Raw:
    """Older controllers, the P4 tutorials' among them, wrap the program in a `P4DeviceConfig` message."""
    try:
        if not device_config.lstrip().startswith(b"{"):
            fields: Any = unknown_fields.UnknownFieldSet(Empty.FromString(device_config))
            device_config = next(f.data for f in fields if f.field_number == _DEVICE_DATA_FIELD)
        return msgspec.json.decode(device_config, type=msgspec.Raw)
    except (DecodeError, StopIteration, TypeError, ValueError, RecursionError):
        raise InputError("The device config must be the JSON that p4c-bm2-ss wrote.") from None
