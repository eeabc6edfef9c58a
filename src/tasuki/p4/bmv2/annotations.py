"""Adds facts from the P4 source that p4c's JSON lacks. simple_switch ignores the added keys.

The JSON does not distinguish `entries` from `const entries`, gives their number as the table's size, and has
neither names for a digest's members nor signs for registers. A P4Info has these facts. It is read in
protobuf's JSON form, because the client does not depend on protobuf.
"""

import re
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
from msgspec import Struct

from tasuki.p4.bmv2.schema import EntryJson, InitialEntries
from tasuki.p4.faults import Document, ErrorContext, decode

_LEADING_ZEROS = re.compile(rb"0x0*")


class _Preamble(Struct):
    name: str = ""
    id: int = 0


class _P4InfoTable(Struct, rename="camel"):
    preamble: _Preamble = msgspec.field(default_factory=_Preamble)
    size: int = 0
    has_initial_entries: bool = False
    is_const_table: bool = False


class _TypeSpec(Struct):
    struct: _Preamble = msgspec.field(default_factory=_Preamble)
    bitstring: dict[str, Any] = {}


class _Typed(Struct, rename="camel"):
    preamble: _Preamble
    type_spec: _TypeSpec


class _Struct(Struct):
    members: list[_Preamble] = []


class _Types(Struct):
    structs: dict[str, _Struct] = {}


class _P4Info(Struct, rename="camel"):
    tables: list[_P4InfoTable] = []
    digests: list[_Typed] = []
    registers: list[_Typed] = []
    type_info: _Types = msgspec.field(default_factory=_Types)


class _InitialEntry(Struct, rename="camel"):
    table_id: int = 0
    priority: int = 0
    is_const: bool = False


class _Entity(Struct, rename="camel"):
    table_entry: _InitialEntry = msgspec.field(default_factory=_InitialEntry)


class _Update(Struct):
    entity: _Entity


class _InitialWrite(Struct):
    updates: list[_Update] = []


def annotated(program: bytes, p4info: bytes, entries: bytes) -> bytes:
    """Return a program with all that p4c has written of it. Its `entries` are a `WriteRequest` as JSON."""
    info, by_table = msgspec.json.decode(p4info, type=_P4Info, strict=False), defaultdict(list)
    for update in msgspec.json.decode(entries, type=_InitialWrite).updates:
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
    signs = {name: "int" in bitstring for name, bitstring in types.items() if bitstring}
    return with_register_signs(msgspec.json.encode(document), signs)


def with_register_signs(program: bytes, signs: Mapping[str, bool]) -> bytes:
    document = _decoded(program)
    for register in document.get("register_arrays", ()):
        if register["name"] in signs:
            register["is_signed"] = signs[register["name"]]
    return msgspec.json.encode(document)


class _RawPipeline(Struct):
    tables: list[dict[str, Any]] = []


class _RawProgram(Struct):
    pipelines: list[_RawPipeline] = []


def with_initial_entries(program: Document, initial: Mapping[str, InitialEntries]) -> bytes:
    """Return a program in which the `entries` of some tables, by name, are not const."""
    if not initial and isinstance(program, bytes):
        return program
    with ErrorContext("program"):
        decode(program, _RawProgram)
    document = _decoded(program if isinstance(program, bytes) else msgspec.json.encode(program))
    for table in _tables(document):
        if table.get("entries") and (given := initial.get(str(table.get("name")))):
            table.setdefault("initial_entries", given)
    return msgspec.json.encode(document)


def with_entries_as_in(program: bytes, earlier: bytes, sizes: Mapping[str, int]) -> bytes:
    """Give the rows of a program's `entries` the priorities and constness that an earlier source gave them.

    A controller can send only p4c's JSON, which has neither. Written rows may lie between those priorities.
    `sizes` has the tables whose `entries` are not const.
    """
    known = {}
    for table in _tables(_decoded(earlier)) if b'"initial_entries"' in earlier else ():
        if table.get("initial_entries"):
            given = msgspec.convert(table["initial_entries"], InitialEntries)
            if given.const or not _counts_down(given.priorities):
                known[table["name"]] = _likenesses(table), given
    if not known:
        return program
    with ErrorContext("program"):
        decode(program, _RawProgram)
    for table in _tables(document := _decoded(program)):
        if (name := str(table.get("name"))) in known and name in sizes and "initial_entries" not in table:
            table["initial_entries"] = _following(*known[name], _likenesses(table), sizes[name])
    return msgspec.json.encode(document)


_Likeness = tuple[bytes, bytes, bytes]
"""What a row is known by, the surest first: its match, its values alone, and its place."""


def _origins(earlier: list[_Likeness], rows: list[_Likeness]) -> list[int | None]:
    """Give the position that each row had, unless it is new."""
    origins: list[int | None] = [None] * len(rows)
    for old, new in zip(zip(*earlier, strict=True), zip(*rows, strict=True), strict=False):
        paired, unpaired = set(origins), defaultdict[bytes, deque[int]](deque)
        for position, sign in enumerate(old):
            if position not in paired:
                unpaired[sign].append(position)
        for position, sign in enumerate(new):
            if origins[position] is None and unpaired[sign]:
                origins[position] = unpaired[sign].popleft()
    return origins


def _following(
    earlier: list[_Likeness], given: InitialEntries, rows: list[_Likeness], size: int
) -> InitialEntries:
    """A new row comes just before the next one, as one without a priority does in P4."""
    origins = _origins(earlier, rows)
    priorities, by_position, const = [0], dict(enumerate(given.priorities)), set(given.const)
    for origin in () if _counts_down(given.priorities) else reversed(origins):
        own = 0 if origin is None else by_position.get(origin, 0)
        priorities.append(own if own >= max(1, priorities[-1]) else priorities[-1] + 1)
    return InitialEntries(
        size, priorities[:0:-1], [at for at, origin in enumerate(origins) if origin in const]
    )


def _counts_down(priorities: list[int]) -> bool:
    """Priorities that rise are renumbered when they are loaded."""
    is_rising = priorities != sorted(priorities, reverse=True)
    return is_rising or not any(priorities) or priorities == list(range(len(priorities), 0, -1))


def _likenesses(table: Mapping[str, Any]) -> list[_Likeness]:
    """Describe a table's `entries`, whatever their width, the winner first."""
    with ErrorContext("program"):
        rows = decode(msgspec.json.encode(table.get("entries", [])), list[EntryJson])
    return [
        (
            _LEADING_ZEROS.sub(b"0x", msgspec.json.encode(row.match_key)),
            _LEADING_ZEROS.sub(b"0x", msgspec.json.encode([(p.key, p.start) for p in row.match_key])),
            b"%d of %d" % (place, len(rows)),
        )
        for place, row in enumerate(sorted(rows, key=lambda row: row.priority))
    ]


def _tables(document: Mapping[str, Any]) -> Iterator[dict[str, Any]]:
    return (table for pipeline in document.get("pipelines", ()) for table in pipeline.get("tables", ()))


def _decoded(program: bytes) -> dict[str, Any]:
    with ErrorContext("program"):
        return decode(program, dict[str, Any])
