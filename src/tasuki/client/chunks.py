"""Omits from a large deployment's request the rows that the cluster already has."""

from collections.abc import Iterable

from tasuki import api
from tasuki.digests import chunk_name

_MOST_VAIN_SEARCHES = 8
"""Each failed search reads the rest of the document."""


def with_chunks_named(body: bytes, chunks: Iterable[api.RowChunk]) -> bytes:
    """Replace the text of each chunk that a document has by the chunk's name. Nothing is parsed for that."""
    whole, pieces, done, vain_searches = memoryview(body), list[bytes | memoryview](), 0, 0
    for chunk in chunks:
        start = body.find(chunk.head.encode(), done)
        if start >= 0 and chunk_name(whole[start : start + chunk.size_bytes]) == chunk.name:
            pieces += whole[done:start], b'"%b"' % chunk.name.encode()
            done = start + chunk.size_bytes
        elif (vain_searches := vain_searches + (start < 0)) > _MOST_VAIN_SEARCHES:
            break
    return b"".join((*pieces, whole[done:])) if pieces else body
