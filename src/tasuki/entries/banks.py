"""A bank as a switch is sent it: an entries file, which has the chunks of any large table in front."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import replace

import msgspec

from tasuki import p4
from tasuki.entries.packed import Chunk, PackedItems, PackedRows, unshared

_START = b'{"packed_rows":'


def dump_bank(entries: p4.Entries, program: p4.Program) -> bytes:
    """Equal entries give equal bytes. A bank with no packed rows is a plain entries file."""
    tables, packed = dict(entries.tables), {}
    for name, held in sorted(entries.tables.items()):
        if isinstance(held.rows, PackedRows):
            tables[name], packed[name] = replace(held, rows=()), held.rows.packed.chunks
    file = p4.dump_entries(replace(entries, tables=tables), program)
    return b"%b%b,%b" % (_START, msgspec.json.encode(packed), file[1:]) if packed else file


def load_bank(bank: bytes, program: p4.Program) -> p4.Entries:
    file, packed = _parts_of(bank)
    entries = p4.load_entries(file, program)
    tables = dict(entries.tables)
    for name, held in packed.items():
        rows = PackedRows(held, p4.signature_of(program.tables()[name], program))
        tables[name] = replace(entries.of(name), rows=rows)
    return replace(entries, tables=tables)


def without_packed_rows(bank: bytes) -> bytes:
    """Return as much of a bank as a switch could fail to load. Packed rows are all alike, and checked."""
    return _parts_of(bank)[0]


def fit_together(
    program: p4.Program, bank: bytes, other: bytes, written: Mapping[str, int] | None = None
) -> bool:
    """As `p4.fit_together`. Chunks are opened only for a table that could not hold all their rows."""
    (file, packed), (other_file, other_packed) = _parts_of(bank), _parts_of(other)
    counts = Counter(written)
    for name in (packed.keys() | other_packed.keys()) & program.tables().keys():
        own, others = unshared(packed.get(name, {}), other_packed.get(name, {}))
        counts[name] += len(packed.get(name, {})) + len(others)
        if counts[name] > program.tables()[name].max_size:
            counts[name] -= len(dict(own.items()).items() & dict(others.items()).items())
    return p4.fit_together(program, file, other_file, counts)


def _parts_of(bank: bytes) -> tuple[bytes, dict[str, PackedItems]]:
    if not bank.startswith(_START):
        return bank, {}
    keys = msgspec.json.decode(bank, type=dict[str, msgspec.Raw])
    chunks = msgspec.json.decode(keys.pop("packed_rows"), type=dict[str, list[Chunk]])
    return msgspec.json.encode(keys), {name: PackedItems(each) for name, each in chunks.items()}
