"""Converts between a deployment's document and a P4Runtime pipeline config.

This module runs in a worker. It is separate from the P4Runtime server so that workers need not import the
server.
"""

import contextlib
import pickle
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import msgspec
from finsy.proto import p4r
from google.protobuf import text_format, unknown_fields
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError

from tasuki.control.compiling.request import read_request
from tasuki.control.compiling.value_sets import DeclaredValueSets, follow_value_sets
from tasuki.entries import Schema
from tasuki.errors import InputError, UnsupportedError
from tasuki.inputs.bounds import require_bounded
from tasuki.p4 import Settings, load_externs, load_profiles, load_program, read_settings
from tasuki.p4.bmv2.annotations import with_entries_as_in
from tasuki.p4.bmv2.renaming import follow_crcs
from tasuki.p4runtime.p4info import tables_with_writable_entries
from tasuki.p4runtime.pipeline import PipelineInfo, load_pipeline

_REPLACED_KEYS = (
    "program",
    "entries",
    "keep_entries",
    "added_params",
    "p4info",
    "cookie",
    "tests",
    "sources",
    "key_changes",
    "kept_names",
    "removed_counters",
)
_DEVICE_DATA_FIELD = 3
_BYTES_FOR_EACH_PICKLED = 8


@dataclass(frozen=True, slots=True)
class Config:
    """What a version's document says to a controller, and about how much memory that takes."""

    pipeline: PipelineInfo
    cookie: int | None
    size_bytes: int


def load_config(name: str, body: bytes, left_out: tuple[str, ...] = ()) -> Config:
    request = read_request(name, body)
    program = request.load_program(without=left_out)
    schema = Schema.of(program, load_profiles(request.program)).with_unused_tables(left_out)
    externs, settings = load_externs(request.program), read_settings(request.entries)
    pipeline = load_pipeline(program, schema, request.p4info, externs, settings)
    objects_bytes = _BYTES_FOR_EACH_PICKLED * len(pickle.dumps(replace(pipeline, p4info=b"")))
    return Config(pipeline, request.cookie, len(pipeline.p4info) + objects_bytes)


def program_in(body: bytes) -> bytes:
    """Return a document's program just as it was sent."""
    return bytes(msgspec.json.decode(body, type=dict[str, msgspec.Raw])["program"])


def with_config(
    body: bytes, encoded_config: bytes, *, keep_entries: bool, origin: bytes | None = None
) -> bytes:
    """Return a deployment's document with another program and no rows. A repeat gives the same bytes.

    Meters and digests stay named, which spares the controller a second edit when it turns them on again.
    `origin` is the document whose entries are kept, if that is another.
    """
    try:
        config = p4r.ForwardingPipelineConfig.FromString(encoded_config)
    except DecodeError:
        raise InputError("The config is not a ForwardingPipelineConfig.") from None
    present = keys_in(body)
    keys: dict[str, object] = {key: raw for key, raw in present.items() if key not in _REPLACED_KEYS}
    program = _json_in(config.p4_device_config)
    if keep_entries:
        sizes = tables_with_writable_entries(config.p4info)
        program = msgspec.Raw(with_entries_as_in(bytes(program), program_in(origin or body), sizes))
    keys["program"] = program
    p4info = text_format.MessageToString(config.p4info, as_one_line=True) or None
    earlier = keys_in(origin) if origin and keep_entries else present
    settings = without_unratable_meters(settings_in(earlier, program, p4info), program)
    if not keep_entries:
        settings = replace(settings, value_sets={})
    if settings != Settings():
        keys["entries"] = settings.as_file()
    if p4info:
        keys["p4info"] = p4info
    if config.HasField("cookie"):
        keys["cookie"] = config.cookie.cookie
    keys["keep_entries"] = keep_entries
    document = msgspec.json.encode(keys)
    require_bounded(document, keys_in(document))
    return document


def with_settings(body: bytes, added: Settings) -> bytes | None:
    """Return a document that keeps the present entries and has more settings, or None if it has them."""
    present = keys_in(body)
    settings = settings_in(present, present["program"], p4info_in(present))
    changed = {  # A set that is emptied stays named, or else it would keep its members.
        name: members
        for name, members in added.value_sets.items()
        if members != settings.value_sets.get(name, [])
    }
    wanted = settings.overridden_by(replace(added, value_sets=changed))
    if wanted == settings:
        return None
    presets = {key: raw for key, raw in entries_in(present).items() if key == "register_entries"}
    entries = msgspec.structs.asdict(wanted.as_file()) | presets
    return msgspec.json.encode({**present, "entries": entries, "keep_entries": True})


def with_owned_rows(body: bytes, file: bytes) -> bytes:
    """Give a controller's document the rows of its file, if it would otherwise empty its owned tables."""
    keys, rows = keys_in(body), entries_in(keys_in(file)).get("table_entries")
    if rows is None or not msgspec.json.decode(keys.get("owned_tables", b"null")):
        return body
    return msgspec.json.encode({**keys, "entries": {**entries_in(keys), "table_entries": rows}})


def without_unratable_meters(settings: Settings, program: msgspec.Raw) -> Settings:
    """Stop naming the meters of an earlier version to which this program could not give rates."""
    named = frozenset[str]()
    for added in (settings.rated_meters, *({name} for name in sorted(settings.rated_meters))):
        with contextlib.suppress(UnsupportedError):
            if not added <= named:
                settings_to_try = Settings(rated_meters=named | added)
                load_program(bytes(program), msgspec.json.encode(settings_to_try.as_file()))
                named = settings_to_try.rated_meters
    return replace(settings, rated_meters=named)


def keys_in(body: bytes) -> dict[str, msgspec.Raw]:
    return msgspec.json.decode(body, type=dict[str, msgspec.Raw])


def entries_in(keys: Mapping[str, msgspec.Raw]) -> dict[str, msgspec.Raw]:
    return msgspec.json.decode(keys.get("entries", b"null"), type=dict[str, msgspec.Raw] | None) or {}


def p4info_in(keys: Mapping[str, msgspec.Raw]) -> str | None:
    text: str | None = msgspec.json.decode(keys.get("p4info", b"null"), type=str | None)
    return text


def declared_value_sets(keys: Mapping[str, msgspec.Raw]) -> DeclaredValueSets:
    return DeclaredValueSets(bytes(keys["program"]), p4info_in(keys))


def settings_in(keys: Mapping[str, msgspec.Raw], program: msgspec.Raw, p4info: str | None) -> Settings:
    """Return the settings of a document that apply to a program, which need not be the document's own."""
    settings = read_settings(msgspec.json.encode(entries_in(keys)))
    if settings.crcs and bytes(program) != bytes(keys["program"]):
        settings = replace(settings, crcs=follow_crcs(settings.crcs, bytes(keys["program"]), bytes(program)))
    if settings.value_sets and (bytes(program), p4info) != (own := (bytes(keys["program"]), p4info_in(keys))):
        followed = follow_value_sets(
            settings.value_sets, DeclaredValueSets(*own), DeclaredValueSets(bytes(program), p4info)
        )
        settings = replace(settings, value_sets=followed)
    return settings if settings == Settings() else load_externs(bytes(program)).those_that_apply(settings)


def _json_in(device_config: bytes) -> msgspec.Raw:
    """Older controllers, the P4 tutorials' among them, wrap the program in a `P4DeviceConfig` message."""
    try:
        if not device_config.lstrip().startswith(b"{"):
            fields: Any = unknown_fields.UnknownFieldSet(Empty.FromString(device_config))
            device_config = next(f.data for f in fields if f.field_number == _DEVICE_DATA_FIELD)
        return msgspec.json.decode(device_config, type=msgspec.Raw)
    except (DecodeError, StopIteration, TypeError, ValueError, RecursionError):
        raise InputError("The device config must be the JSON that p4c-bm2-ss wrote.") from None
