"""Adds facts from the P4 source that p4c's JSON lacks. simple_switch ignores the added keys.

The JSON does not distinguish `entries` from `const entries`, gives their number as the table's size, and has
neither names for a digest's members nor signs for registers. A P4Info has these facts. It is read in
protobuf's JSON form, because the client does not depend on protobuf.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Struct

from tasuki.p4.bmv2.schema import InitialEntries
from tasuki.p4.faults import Document, Place, decode


class _Named(Struct):
    name: str = ""
    id: int = 0


class _Table(Struct, rename="camel"):
    preamble: _Named = msgspec.field(default_factory=_Named)
    size: int = 0
    has_initial_entries: bool = False
    is_const_table: bool = False


class _TypeSpec(Struct):
    struct: _Named = msgspec.field(default_factory=_Named)
    bitstring: dict[str, Any] = {}


class _Typed(Struct, rename="camel"):
    preamble: _Named
    type_spec: _TypeSpec


class _Struct(Struct):
    members: list[_Named] = []


class _Types(Struct):
    structs: dict[str, _Struct] = {}


class _P4Info(Struct, rename="camel"):
    tables: list[_Table] = []
    digests: list[_Typed] = []
    registers: list[_Typed] = []
    type_info: _Types = msgspec.field(default_factory=_Types)


class _Entry(Struct, rename="camel"):
    table_id: int = 0
    priority: int = 0
    is_const: bool = False


class _Entity(Struct, rename="camel"):
    table_entry: _Entry = msgspec.field(default_factory=_Entry)


class _Update(Struct):
    entity: _Entity


class _Write(Struct):
    updates: list[_Update] = []


def annotated(program: bytes, p4info: bytes, entries: bytes) -> bytes:
    """Return a program with all that p4c has written of it. Its `entries` are a `WriteRequest` as JSON."""
    info, by_table = msgspec.json.decode(p4info, type=_P4Info, strict=False), defaultdict(list)
    for update in msgspec.json.decode(entries, type=_Write).updates:
        by_table[update.entity.table_entry.table_id].append(update.entity.table_entry)
    initial = {}
    for table in info.tables:
        if table.has_initial_entries and not table.is_const_table:
            rows = by_table[table.preamble.id]
            const = [position for position, row in enumerate(rows) if row.is_const]
            initial[table.preamble.name] = InitialEntries(table.size, [row.priority for row in rows], const)
    document, structs = _decoded(with_initial_entries(program, initial)), info.type_info.structs
    members = {each.preamble.name: structs.get(each.type_spec.struct.name) for each in info.digests}
    for learn_list in document.get("learn_lists", ()):
        if struct := members.get(learn_list["name"]):
            learn_list["members"] = [member.name for member in struct.members]
    types = {each.preamble.name: each.type_spec.bitstring for each in info.registers}
    for register in document.get("register_arrays", ()):
        if bitstring := types.get(register["name"]):
            register["is_signed"] = "int" in bitstring
    return msgspec.json.encode(document)


class _RawPipeline(Struct):
    tables: list[dict[str, Any]] = []


class _RawProgram(Struct):
    pipelines: list[_RawPipeline] = []


def with_initial_entries(program: Document, initial: Mapping[str, InitialEntries]) -> bytes:
    """Return a program in which the `entries` of some tables, by name, are not const."""
    if not initial and isinstance(program, bytes):
        return program
    with Place("program"):
        decode(program, _RawProgram)
    document = _decoded(program if isinstance(program, bytes) else msgspec.json.encode(program))
    for pipeline in document.get("pipelines", ()):
        for table in pipeline.get("tables", ()):
            if table.get("entries") and (given := initial.get(str(table.get("name")))):
                table.setdefault("initial_entries", given)
    return msgspec.json.encode(document)


def _decoded(program: bytes) -> dict[str, Any]:
    with Place("program"):
        return decode(program, dict[str, Any])
