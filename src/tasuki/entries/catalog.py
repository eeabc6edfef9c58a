"""What a version brings to its deployment's entries: a schema, and the entries to start from."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.contents import MOST_BYTES
from tasuki.entries.items import Body, ItemKind, Space
from tasuki.entries.packed import Chunk, PackedItems, PackedRows, size_bytes_of
from tasuki.entries.schema import Schema
from tasuki.errors import InputError
from tasuki.values.memo import recall

_MEMORY_FOR_AN_ITEM_BYTES = 250


@dataclass(frozen=True, slots=True)
class Catalog:
    """`base` has the items that are in the version's banks, before any write. It has const entries too."""

    schema: Schema
    base: Mapping[Space, Mapping[bytes, bytes]]

    @classmethod
    def of(cls, program: p4.Program, schema: Schema, entries: p4.Entries) -> "Catalog":
        base: dict[Space, Mapping[bytes, bytes]] = {}
        size_bytes = 0
        for name, table in program.tables().items():
            held = entries.of(name)
            if held.default and not table.const_default:
                base[Space(ItemKind.DEFAULT, name)] = {b"": _value(0, held.defaults)}
            rows = _items_of(table, held)
            if rows:
                base[Space(ItemKind.ROW, name)] = rows
            size_bytes += size_bytes_of(rows)
            if size_bytes > MOST_BYTES:  # A const entry gives its action's number, and an item its name.
                raise InputError(f"A deployment's entries may take {MOST_BYTES >> 20} MiB.")
        for name in schema.unused:
            if unused := list(enumerate(entries.of(name).rows)):
                base[Space(ItemKind.ROW, name)] = {
                    items.row_key(r.match, 0): _value(n, r.calls) for n, r in unused
                }
        return cls(schema, base)

    def encode(self) -> bytes:
        packed = {space: held.chunks for space, held in self.base.items() if isinstance(held, PackedItems)}
        loose = {space: held for space, held in self.base.items() if space not in packed}
        return items.encode(_StoredCatalog(self.schema, loose, packed))

    @classmethod
    def decode(cls, blob: bytes) -> "Catalog":
        stored = msgspec.msgpack.decode(blob, type=_StoredCatalog)
        packed = {space: PackedItems(chunks) for space, chunks in stored.packed.items()}
        return cls(stored.schema, {**stored.base, **packed})

    @staticmethod
    def schema_in(blob: bytes) -> Schema:
        """Decode the schema alone, which is far quicker."""
        return msgspec.msgpack.decode(blob, type=_SchemaAlone).schema


class _StoredCatalog(msgspec.Struct, omit_defaults=True):
    schema: Schema
    base: Mapping[Space, Mapping[bytes, bytes]]
    packed: Mapping[Space, tuple[Chunk, ...]] = {}


class _SchemaAlone(msgspec.Struct):
    schema: Schema


def _items_of(table: p4.Table, held: p4.TableEntries) -> Mapping[bytes, bytes]:
    if isinstance(held.rows, PackedRows):
        return held.rows.packed

    def packed() -> dict[bytes, bytes]:
        rows: dict[bytes, bytes] = {}
        for order, row in enumerate(table.const_entries or held.rows):
            calls = tuple(map(table.as_shown, row.calls)) if table.const_entries else row.calls
            rows.setdefault(items.row_key(row.match, row.priority), _value(order, calls, row.idle_timeout_ns))
        return rows

    if table.const_entries or not held.rows:
        return packed()
    inputs = (
        held.rows,
        [row.idle_timeout_ns for row in held.rows],
    )  # Equal rows may differ in their time-outs.
    return dict(
        recall("items", table.name, inputs, packed, size_bytes=_MEMORY_FOR_AN_ITEM_BYTES * len(held.rows))
    )


def _value(order: int, calls: tuple[p4.Call, ...], idle_timeout_ns: int = 0) -> bytes:
    return items.value_of(
        order, items.encode_body(Body((), items.pack_calls(calls), idle_timeout_ns=idle_timeout_ns))
    )
