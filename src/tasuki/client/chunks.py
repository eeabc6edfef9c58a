"""Omits from a large deployment's request the rows that the cluster already has."""

from collections.abc import Iterable

from tasuki import api
from tasuki.errors import InputError
from tasuki.inputs import plain_request
from tasuki.inputs.accepted_loss import take_accept_loss_out
from tasuki.p4.limits import LARGE_ROWS_BYTES
from tasuki.values.digests import chunk_name
from tasuki.values.json_text import rows_in

_MOST_VAIN_SEARCHES = 8
"""Each failed search reads the rest of the document."""
_STAND_IN_ROWS = b'[{"table":"tasuki.rows that are stored as they were sent"}]'


def as_stored(body: bytes, *, is_in_chunks: bool) -> bytes:
    """Return what the cluster would keep of a document: no notes, and nothing that is for one request."""
    rows = rows_in(body)
    if len(rows) >= LARGE_ROWS_BYTES:
        return body  # These rows are in no stored chunk, so no stored document is like this one.
    try:
        if is_in_chunks and rows:
            plain = plain_request(body.replace(rows, _STAND_IN_ROWS, 1)).replace(_STAND_IN_ROWS, rows, 1)
        else:
            plain = plain_request(body)
    except InputError:
        return body  # The cluster says what is wrong with it.
    return take_accept_loss_out(plain)[0]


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
