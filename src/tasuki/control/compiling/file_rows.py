"""Loads the rows of a document whose `table_entries` are in chunks. It runs in a worker.

A chunk's usual rows of tables without priorities are packed, and the worker's memo keeps the result. So an
edit reads only the chunks that are new, or whose tables have changed. `p4.load_entries` reads all other rows.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import numpy
from numpy.typing import NDArray

from tasuki import api, p4
from tasuki.entries import Verb, items
from tasuki.entries.large_files import TextChunk, chunks_in, with_in_place_of_chunks
from tasuki.entries.packed import Chunk, as_rows
from tasuki.entries.runs import JsonReader, UpdateRun
from tasuki.errors import InputError
from tasuki.inputs import plain_row
from tasuki.p4.faults import ErrorContext, decode, names_ending_in
from tasuki.values.digests import digest
from tasuki.values.json_text import parse_json
from tasuki.values.memo import recall

_MEMORY_FOR_A_ROW_BYTES = 1000
_Hashes = NDArray[numpy.int64]


@dataclass(frozen=True, slots=True)
class _Packed:
    """Some rows of one table, and the hashes of their keys, which hold only in this process."""

    chunk: Chunk
    hashes: _Hashes

    @classmethod
    def of(cls, keys: list[bytes], values: list[bytes]) -> "_Packed":
        return cls(Chunk.of(keys, values), numpy.fromiter(map(hash, keys), numpy.int64, len(keys)))


@dataclass(frozen=True, slots=True)
class _Read:
    """One chunk of text. `others` are its rows that are not packed, each with its place in the chunk."""

    packed: Mapping[str, _Packed]
    others: Sequence[tuple[int, p4.WrittenRow]]

    def memory_bytes(self) -> int:
        packed_bytes = sum(len(each.chunk.compressed) + each.hashes.nbytes for each in self.packed.values())
        return packed_bytes + _MEMORY_FOR_A_ROW_BYTES * len(self.others)


def load_chunked_entries(outline: bytes, chunks: Sequence[TextChunk], program: p4.Program) -> p4.Entries:
    """Do what `p4.load_entries` would with the whole file. `outline` comes from `take_chunks_out`."""
    tables = _tables_to_pack({alias for chunk in chunks for alias in chunk.tables}, program)
    packed: dict[str, list[_Packed]] = defaultdict(list)
    others, first = list[tuple[int, p4.WrittenRow]](), 0
    for chunk in chunks:
        own = {alias: tables[alias] for alias in chunk.tables if alias in tables}
        reading = partial(_read, chunk, own, first)
        read = recall("chunk of rows", chunk.name, own, reading, size_bytes=_Read.memory_bytes)
        for name, each in read.packed.items():
            packed[name].append(each)
        others += ((first + place, row) for place, row in read.others)
        first += chunk.count
    keys = msgspec.json.decode(outline, type=dict[str, msgspec.Raw])
    del keys["table_entries"]
    entries = p4.load_entries(keys, program, others)
    loaded = dict(entries.tables)
    for name, parts in packed.items():
        table = p4.signature_of(program.tables()[name], program)
        if unusual := dict(items.item_of(row, 0) for row in entries.of(name).rows):
            parts.append(_Packed.of(list(unusual), list(unusual.values())))
        with ErrorContext("entries"), ErrorContext("table", name):
            if suspects := _repeated_hashes(parts):
                _refuse_repeated_match(table, suspects, chunks, tables, dict(others))
            if (count := sum(part.chunk.count for part in parts)) > table.max_size:
                raise InputError(f"it has {count} entries, and its max_size is {table.max_size}")
        loaded[name] = replace(entries.of(name), rows=as_rows((part.chunk for part in parts), table))
    return replace(entries, tables=dict(sorted(loaded.items())))


def list_chunks(stored: bytes) -> api.RowChunks:
    chunks = [api.RowChunk(name=c.name, size_bytes=c.size_bytes, head=c.head) for c in chunks_in(stored)]
    by_name = b"".join(with_in_place_of_chunks(stored, (b'"%b"' % each.name.encode() for each in chunks)))
    return api.RowChunks(chunks=tuple(chunks), digest=digest(by_name))


def _tables_to_pack(aliases: set[str], program: p4.Program) -> dict[str, p4.TableSignature]:
    """A table's size is left out, so that resizing it has no chunk read again."""
    declared, found = program.tables(), {}
    for alias in aliases:
        if len(names := names_ending_in(alias, declared)) == 1 and not declared[names[0]].initial_entries:
            table = p4.signature_of(declared[names[0]], program)
            if not (table.has_priorities or table.rates_table):
                found[alias] = replace(table, max_size=0)
    return found


def _read(chunk: TextChunk, tables: Mapping[str, p4.TableSignature], first: int) -> _Read:
    """`first` is the number of the chunk's first row in its file, and is only for messages."""
    columns: dict[str, tuple[list[bytes], list[bytes]]] = defaultdict(lambda: ([], []))
    others, place = [], 0
    for part in JsonReader(tables).read(chunk.text(), Verb.INSERT, with_orders=True):
        if isinstance(part, UpdateRun):
            keys, values = columns[part.space.name]
            keys += part.keys
            values += part.bodies
            place += len(part.keys)
            continue
        for text in part:
            with ErrorContext("entries"), ErrorContext("entry", first + place):
                others.append((place, _written_row(text)))
            place += 1
    return _Read({name: _Packed.of(*each) for name, each in columns.items()}, others)


def _written_row(text: bytes) -> p4.WrittenRow:
    given = parse_json(text, "it")
    return decode(plain_row(given) if isinstance(given, dict) else text, p4.WrittenRow)


def _repeated_hashes(parts: Sequence[_Packed]) -> set[int]:
    hashes = numpy.sort(numpy.concatenate([part.hashes for part in parts]))
    return set(hashes[1:][hashes[1:] == hashes[:-1]].tolist())


def _refuse_repeated_match(
    table: p4.TableSignature,
    suspects: set[int],
    chunks: Sequence[TextChunk],
    tables: Mapping[str, p4.TableSignature],
    others: Mapping[int, p4.WrittenRow],
) -> None:
    """Read the file again, to name the first of a table's rows that repeats a match, if any really does."""
    reader, row_reader, seen, number = JsonReader(tables), p4.RowReader(table), set[bytes](), 0

    def key_of(row: p4.WrittenRow) -> bytes | None:
        is_its_own = names_ending_in(row.table, [table.name]) and not row.default_action
        is_its_own = is_its_own and tables.get(row.table, table).name == table.name
        return items.row_key(row_reader.match(row), 0) if is_its_own else None

    for part in (part for chunk in chunks for part in reader.read(chunk.text(), Verb.INSERT)):
        keys: Sequence[bytes | None]
        if isinstance(part, UpdateRun):
            keys = part.keys if part.space.name == table.name else [None] * len(part.keys)
        else:
            keys = [key_of(others[number + place]) for place in range(len(part))]
        for place, key in enumerate(keys, number):
            if key in seen:
                with ErrorContext("entry", place):
                    raise InputError("an earlier entry has the same match")
            if key and hash(key) in suspects:
                seen.add(key)
        number += len(keys)
