"""How a deployment with many rows is stored: the text of its `table_entries`, in compressed chunks.

Chunk boundaries depend on the rows' text, so a change to one row changes one chunk. A later version may be
sent with a chunk's name in place of its rows. No byte is lost, and `as_sent` gives the document back.

The stored document only lists the chunks. Their texts are in a blob of their own, so the document stays
small, and versions with the same rows share that blob.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy
import zstandard
from msgspec.structs import replace

from tasuki import p4
from tasuki.entries import _reading
from tasuki.entries.runs import tables_named_in
from tasuki.errors import InputError
from tasuki.p4.faults import shown
from tasuki.p4.limits import LARGE_ROWS_BYTES
from tasuki.values.digests import chunk_name, digest
from tasuki.values.json_text import rows_in

_MOST_GAPS_BYTES = 8 << 20
_LEAST_CHUNK_BYTES, _USUAL_CHUNK_BYTES = 256 << 10, 512 << 10
_HEAD_CHARACTERS = 256
_MOST_TABLES_NOTED = 1024
_decode_keys = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class TextChunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`count` rows, whose text begins with `head`. `tables` has most of the names that they give tables.

    A chunk that is read from a stored document lacks its text until `with_texts`.
    """

    name: str
    count: int
    size_bytes: int
    head: str
    tables: tuple[str, ...]
    rated_tables: tuple[str, ...]
    compressed: bytes = b""

    @classmethod
    def of(cls, text: bytes, count: int) -> "TextChunk":
        try:
            head = text.decode()[:_HEAD_CHARACTERS]
        except UnicodeDecodeError as error:
            raise InputError(f"entries: the rows are not UTF-8: {error.reason}.") from None
        tables = sorted(tables_named_in(text))[:_MOST_TABLES_NOTED]
        may_have_rates = b"meter_config" in text or b"\\" in text
        rated = p4.read_settings(b'{"table_entries":[%b]}' % text).rated_tables if may_have_rates else ()
        compressed = zstandard.compress(text, level=1)
        return cls(chunk_name(text), count, len(text), head, tuple(tables), tuple(sorted(rated)), compressed)

    def text(self) -> bytes:
        return zstandard.decompress(self.compressed)


class ChunkedRows(msgspec.Struct, frozen=True):
    """What stands for `table_entries`. `gaps` are the texts before each chunk, and after the last.

    `texts` is the digest of the blob that has the chunks' texts.
    """

    rated_tables: list[str]
    gaps: list[str]
    chunks: list[TextChunk]
    texts: str = ""


class StoredDocument(NamedTuple):
    """A stored document, and the blob with the texts of its chunks if it has any."""

    document: bytes
    texts: bytes = b""


def to_store(
    body: bytes, make_plain: Callable[[bytes], bytes], earlier: StoredDocument | None = None
) -> StoredDocument:
    """Return a deployment's document with its rows in chunks, if it has many. `make_plain` gets all the rest.

    The rows may name the chunks of an `earlier` stored document. They are checked only once they are loaded.
    """
    before, rows, after = _around_rows(body)
    if bytes(rows[:1]) == b"{":
        raise InputError("entries: Expected `array`, got `object` - at `$.table_entries`")
    if bytes(rows[:1]) != b"[" or (len(rows) < LARGE_ROWS_BYTES and earlier is None):
        plain = make_plain(body)  # Commands become rows only now.
        return StoredDocument(plain) if plain is body else to_store(plain, lambda made: made, earlier)
    cuts = _reading.cut_json(rows, _LEAST_CHUNK_BYTES, _USUAL_CHUNK_BYTES)
    p4.require_within_limits(rows=sum(count for _, _, count in cuts))
    if len(rows) - sum(end - start for start, end, _ in cuts) > _MOST_GAPS_BYTES:
        raise InputError("entries: `table_entries` has too much white space in one place.")
    known = with_texts(chunks_in(earlier.document), earlier.texts) if earlier and earlier.texts else []
    chunked = _chunked(rows, cuts, {each.name: each for each in known})
    size_bytes = len(before) + sum(chunk.size_bytes for chunk in chunked.chunks) + len(after)
    p4.require_within_limits(size_bytes=size_bytes, rows=sum(chunk.count for chunk in chunked.chunks))
    before, _, after = _around_rows(make_plain(b"".join((before, b"[]", after))))
    if not cuts:
        return StoredDocument(b"".join((before, rows, after)))
    if earlier and chunked.chunks == known:
        texts, name = earlier.texts, texts_named_in(earlier.document)
    else:
        texts = msgspec.msgpack.encode([chunk.compressed for chunk in chunked.chunks])
        name = digest(texts)
    listed = replace(chunked, chunks=[replace(each, compressed=b"") for each in chunked.chunks], texts=name)
    return StoredDocument(b"".join((before, msgspec.json.encode(listed), after)), texts)


def with_texts(chunks: Sequence[TextChunk], texts: bytes) -> list[TextChunk]:
    compressed = msgspec.msgpack.decode(texts, type=list[bytes]) if chunks else []
    return [replace(chunk, compressed=each) for chunk, each in zip(chunks, compressed, strict=True)]


def as_sent(stored: StoredDocument) -> Iterator[bytes]:
    """Yield the pieces of a stored document as it was before `to_store`."""
    texts = map(TextChunk.text, with_texts(chunks_in(stored.document), stored.texts))
    return with_in_place_of_chunks(stored.document, texts)


def with_in_place_of_chunks(document: bytes, substitutes: Iterable[bytes]) -> Iterator[bytes]:
    """Yield the pieces of a stored document, with one substitute for each chunk."""
    before, rows, after = _around_rows(document)
    if bytes(rows[:1]) != b"{":
        yield document
        return
    *gaps, last_gap = msgspec.json.decode(rows, type=ChunkedRows).gaps
    yield bytes(before)
    yield from (gap.encode() + each for gap, each in zip(gaps, substitutes, strict=True))
    yield last_gap.encode() + after


def texts_named_in(document: bytes) -> str:
    """Return the digest of a stored document's texts, or "" if it has no chunks."""
    rows = _around_rows(document)[1] if b'{"rated_tables":' in document else memoryview(b"")
    return msgspec.json.decode(rows, type=ChunkedRows).texts if bytes(rows[:1]) == b"{" else ""


def chunks_in(stored: bytes) -> list[TextChunk]:
    rows = _around_rows(stored)[1]
    return msgspec.json.decode(rows, type=ChunkedRows).chunks if bytes(rows[:1]) == b"{" else []


def take_chunks_out(entries: msgspec.Raw | bytes) -> tuple[bytes, ChunkedRows | None]:
    """Split stored `entries` into the part that `p4.read_settings` needs, and the chunks."""
    keys = _decode_keys(entries) if bytes(memoryview(entries)[:1]) == b"{" else {}
    if bytes(memoryview(keys.get("table_entries", b""))[:1]) != b"{":
        return bytes(entries), None
    rows = msgspec.json.decode(keys["table_entries"], type=ChunkedRows)
    outline = {**keys, "table_entries": {"rated_tables": rows.rated_tables}}
    return msgspec.json.encode(outline), rows


def _around_rows(body: bytes) -> tuple[memoryview, memoryview, memoryview]:
    """Cut a document before and after its `table_entries`."""
    whole, rows = memoryview(body), rows_in(body)
    start = _address_of(rows) - _address_of(whole) if rows else 0
    return whole[:start], rows, whole[start + len(rows) :]


def _address_of(view: memoryview) -> int:
    """A `Raw` is a view of the decoded text, and does not otherwise tell its place there."""
    return numpy.frombuffer(view, numpy.uint8).ctypes.data


def _chunked(
    rows: memoryview, cuts: Iterable[tuple[int, int, int]], known: Mapping[str, TextChunk]
) -> ChunkedRows:
    gaps, chunks, done = [], list[TextChunk](), 0
    for start, end, count in cuts:
        gap, text, done = bytes(rows[done:start]), bytes(rows[start:end]), end
        if text.startswith(b'"'):
            if (name := text[1:-1].decode(errors="replace")) not in known:
                raise InputError(
                    f"entries: {shown(name)} is no row, and no chunk of the version in `rows_of`."
                )
            chunks.append(known[name])
        elif chunks and len(text) < _LEAST_CHUNK_BYTES and chunks[-1].size_bytes < 2 * _USUAL_CHUNK_BYTES:
            # Otherwise a file that grows by a row at a time would get a chunk for each row.
            chunks[-1] = TextChunk.of(chunks[-1].text() + gap + text, chunks[-1].count + count)
            continue
        else:
            chunks.append(TextChunk.of(text, count))
        gaps.append(gap.decode())
    rated_tables = sorted({name for chunk in chunks for name in chunk.rated_tables})
    return ChunkedRows(rated_tables, [*gaps, bytes(rows[done:]).decode()], chunks)
