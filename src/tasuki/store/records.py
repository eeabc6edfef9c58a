"""Named values of any size, compressed and cut into pieces that a store will take.

A record's pieces are `NAME/0`, `NAME/1` and so on. Piece 0 holds their number and is written last, so a
record exists only once it is whole, and what a failed writer left behind is never read.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeVar

import zstandard

from tasuki.store.backends.interface import MAX_OPERATIONS, MAX_WRITE_BYTES, KeyRange, StoreWrite

T = TypeVar("T")

_PIECE_BYTES = MAX_WRITE_BYTES // 4
_COUNT_BYTES = 4
_WORTH_A_THREAD_BYTES = 256 << 10
_DIFFERENCE_LEVEL = 7  # the default misses most of what two requests share


async def work_on(data: Iterable[bytes], work: Callable[[], T]) -> T:
    """Run `work` on some data, in a thread only if the data is large enough to be worth the hand-over."""
    return work() if sum(map(len, data)) < _WORTH_A_THREAD_BYTES else await asyncio.to_thread(work)


def compress_now(data: bytes) -> bytes:
    return zstandard.ZstdCompressor(write_checksum=True).compress(data)


async def compress(data: bytes) -> bytes:
    return await work_on([data], lambda: compress_now(data))


async def compress_pieces(pieces: Iterable[bytearray]) -> bytes:
    """As `compress` of the joined pieces, which are taken in another thread."""
    stream = zstandard.ZstdCompressor(write_checksum=True).compressobj()
    return await asyncio.to_thread(lambda: b"".join([*map(stream.compress, pieces), stream.flush()]))


def difference(data: bytes, base: bytes) -> bytes:
    """Compressed, so that only with `base` can it be decompressed."""
    window_log = max(zstandard.WINDOWLOG_MIN, (len(base) + len(data)).bit_length())
    parameters = zstandard.ZstdCompressionParameters.from_level(
        _DIFFERENCE_LEVEL,
        source_size=len(data),
        dict_size=len(base),
        window_log=window_log,
        hash_log=window_log - 2,  # or the start of a large base is forgotten
        write_checksum=True,
    )
    return zstandard.ZstdCompressor(dict_data=_dictionary(base), compression_params=parameters).compress(data)


def decompress(packed: bytes, base: bytes = b"") -> bytes:
    """Raises `ZstdError` if it is damaged. It streams, since a damaged header may claim any size."""
    decompressor = zstandard.ZstdDecompressor(dict_data=_dictionary(base) if base else None).decompressobj()
    data = decompressor.decompress(packed)
    if not decompressor.eof:
        raise zstandard.ZstdError("The data ends too soon.")
    return data


def keys_of(name: str) -> KeyRange:
    return KeyRange.under(f"{name}/")


def name_of(key: str) -> str:
    return key.rpartition("/")[0]


def least_size(pieces: int) -> int:
    """Return the fewest bytes that a record of this many pieces takes."""
    return (pieces - 1) * _PIECE_BYTES


def last_piece(name: str, pieces: int) -> str:
    return f"{name}/{pieces - 1}"


def is_whole(name: str, pairs: Mapping[str, bytes]) -> bool:
    return f"{name}/0" in pairs


def writes_for(records: Mapping[str, bytes]) -> Iterator[StoreWrite]:
    """The writes that store these records, to be made in order."""
    puts: dict[str, bytes] = {}
    size = 0
    for name, packed in records.items():
        for key, piece in _pieces(name, packed):
            if len(puts) == MAX_OPERATIONS or size + len(piece) > MAX_WRITE_BYTES:
                yield StoreWrite(puts)
                puts, size = {}, 0
            puts[key] = piece
            size += len(piece)
    if puts:
        yield StoreWrite(puts)


def assemble(pairs: Mapping[str, bytes]) -> dict[str, bytes]:
    """Join the pieces of each whole record, still compressed, in the order of the records' names.

    A record that has lost a piece comes out short, and so fails to decompress as any damaged one does.
    """
    records = {}
    for name in sorted(set(map(name_of, pairs))):
        if is_whole(name, pairs):
            first = pairs[f"{name}/0"]
            count = min(int.from_bytes(first[:_COUNT_BYTES]), len(pairs))
            rest = (pairs.get(f"{name}/{index}", b"") for index in range(1, count))
            records[name] = b"".join([first[_COUNT_BYTES:], *rest])
    return records


def _dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, dict_type=zstandard.DICT_TYPE_RAWCONTENT)


def _pieces(name: str, packed: bytes) -> Iterator[tuple[str, bytes]]:
    starts = range(0, len(packed), _PIECE_BYTES)
    for index, start in enumerate(starts[1:], 1):
        yield f"{name}/{index}", packed[start : start + _PIECE_BYTES]
    yield f"{name}/0", len(starts).to_bytes(_COUNT_BYTES) + packed[:_PIECE_BYTES]
