"""Completes a modification that gives only some parts of its row, from the row as it then is."""

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.contents import Contents
from tasuki.entries.items import ItemKind, ShallowBody, Space
from tasuki.entries.schema import CheckedUpdate, Schema
from tasuki.entries.updates import Keeps

_ONE_SHOT_TAG = b"\x1a"


def completed(update: CheckedUpdate, contents: Contents, schema: Schema) -> CheckedUpdate:
    """Return an update that gives its row whole. One that has no body, or finds no row, stays as it is."""
    value = contents.get(update.space, update.key) if update.keeps else None
    if value is None or update.body is None:
        return update
    old, new = items.decode_shallow(items.body_in(value)), items.decode_shallow(update.body)
    acting, timing, noting = (
        old if part in update.keeps else new for part in (Keeps.ACTION, Keeps.TIMEOUT, Keeps.METADATA)
    )
    metadata = _split_metadata(acting.metadata)[0] + _split_metadata(noting.metadata)[1]
    body = items.encode_body(ShallowBody(acting.sources, acting.calls, metadata, timing.idle_timeout_ns))
    table, config = schema.tables[update.space.name], update.meter_config
    if Keeps.RATES in update.keeps and table.rates_table:
        rates = contents.get(
            Space(ItemKind.ROW, table.rates_table), items.rates_key(items.state_id(update.key, table))
        )
        config = p4.config_in(items.calls_in(rates)[0]) if rates else None
    return CheckedUpdate(update.verb, update.space, update.key, body, config)


def has_more_than_an_action(value: bytes) -> bool:
    return items.has_idle_timeout(value) or bool(items.decode_shallow(items.body_in(value)).metadata)


def _split_metadata(metadata: bytes) -> tuple[bytes, bytes]:
    """Part a row's metadata into the weights of its one-shot group, which go with its action, and the rest.

    It is an encoded `TableEntry` (see `p4runtime/tables.py`), whose first field is the action, if it has one.
    """
    if not metadata.startswith(_ONE_SHOT_TAG):
        return b"", metadata
    size_bytes = 0
    for place, byte in enumerate(metadata[1:]):
        size_bytes |= (byte & 0x7F) << 7 * place
        if byte < 0x80:
            break
    end = 2 + place + size_bytes
    return metadata[:end], metadata[end:]
