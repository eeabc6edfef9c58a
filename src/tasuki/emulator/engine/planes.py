"""Packs a densely written register's cells into about as many bits as their values have.

Records take four bytes for each index, which for a Bloom filter is forty times its size. Here each whole byte
of the values is a plane of its own, and so is each remaining bit, and whether a cell was ever written.
No loop in Python goes through the cells.
"""

from collections.abc import Iterator, Sequence

_TO_BIT = [bytes(byte >> bit & 1 for byte in range(256)) for bit in range(8)]
_TO_FLAG = bytes(map(bool, range(256)))


def packed_bytes(cells: int, width_bits: int) -> int:
    whole_bytes, bits = divmod(width_bits, 8)
    return cells * whole_bytes + _eighth(cells) * (1 + bits)


def pack(marks: bytes, value_planes: Sequence[bytes], width_bits: int) -> bytes:
    """`value_planes` has the first byte of each cell, then the second of each, and so on."""
    whole_bytes, bits = divmod(width_bits, 8)
    flags = [marks.translate(_TO_FLAG), *(value_planes[-1].translate(_TO_BIT[bit]) for bit in range(bits))]
    return b"".join([*value_planes[:whole_bytes], *map(_fold, flags)])


def unpack(packed: bytes, cells: int, width_bits: int) -> tuple[bytes, list[bytes]]:
    """Returns a 1 for each cell that was written and a 0 for each other, and the planes of the values."""
    whole_bytes, bits = divmod(width_bits, 8)
    value_planes = [packed[plane * cells : (plane + 1) * cells] for plane in range(whole_bytes)]
    starts = range(whole_bytes * cells, len(packed), _eighth(cells))
    written, *flags = (b"".join(_unfold(packed[at : at + starts.step]))[:cells] for at in starts)
    if bits == 1:
        value_planes += flags
    elif bits:
        last = sum(int.from_bytes(plane, "little") << bit for bit, plane in enumerate(flags))
        value_planes.append(last.to_bytes(cells, "little"))
    return written, value_planes


def _eighth(cells: int) -> int:
    return -(-cells // 8)


def _fold(flags: bytes) -> bytes:
    """Gives each eighth of some bytes that are 0 or 1 one bit of every byte."""
    size = _eighth(len(flags))
    parts = (int.from_bytes(flags[bit * size : (bit + 1) * size], "little") << bit for bit in range(8))
    return sum(parts).to_bytes(size, "little")


def _unfold(folded: bytes) -> Iterator[bytes]:
    return (folded.translate(table) for table in _TO_BIT)
