"""Chooses and builds a table's index, in the layouts that native/lookup.c reads.

A few rows are scanned. Rows with few distinct masks, as in exact and most lpm tables, get a hash table
for each mask. Any others get bit vectors, whose cost does not depend on how the masks are spread.
"""

import random
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, WORD_MASK

_MOST_ROWS_SCANNED = 32
_ROWS_SCANNED_PER_PROBE = 16
_ROWS_FILTERED_PER_PROBE = 256
_FEW_PROBES = 8
_GROUP_WORDS = 4
_FILTER_WORDS = 3
_MAX_FILTERS = 32
_BLOCK_ROWS = 512
_NIBBLE_BITS = 4


class Row(NamedTuple):
    """Matches where `low <= word & mask <= low + span` in every column. `spans` is empty if all are 0."""

    masks: tuple[int, ...]
    lows: tuple[int, ...]
    spans: tuple[int, ...]
    data: Sequence[int]


@dataclass(frozen=True, slots=True)
class Index:
    """With neither groups nor filters, the rows are scanned."""

    groups: int = 0
    filters: int = 0
    words: "array[int]" = field(default_factory=lambda: array("Q"))


def build_index(rows: Sequence[Row], slots: Sequence[int]) -> Index:
    if not any(row.spans for row in rows):
        groups: dict[tuple[int, ...], list[int]] = {}
        for number, row in enumerate(rows):
            groups.setdefault(row.masks, []).append(number)
        beats_scan = len(groups) * _ROWS_SCANNED_PER_PROBE < len(rows)
        beats_filters = len(groups) <= _FEW_PROBES + len(rows) // _ROWS_FILTERED_PER_PROBE
        if beats_scan and beats_filters and len(groups) < 1 << 16:
            return _hash_groups(rows, groups)
    return Index() if len(rows) <= _MOST_ROWS_SCANNED else _filters(rows, slots)


def _hash_groups(rows: Sequence[Row], groups: dict[tuple[int, ...], list[int]]) -> Index:
    heads, buckets = array("Q"), array("Q")
    heads_words = sum(_GROUP_WORDS + len(masks) for masks in groups)
    for masks, numbers in groups.items():
        # A tenant who cannot know the seed cannot choose keys that collide.
        seed = random.getrandbits(WORD_BITS)
        table = _hash_table(rows, numbers, seed)
        heads.extend((numbers[0], seed, heads_words + len(buckets), len(table) - 1, *masks))
        buckets.extend(table)
    return Index(groups=len(groups), words=heads + buckets)


def _hash_table(rows: Sequence[Row], numbers: list[int], seed: int) -> list[int]:
    """Linear probing, at most half full. Of equal rows the earliest is inserted, and so found, first."""
    table = [0] * (2 << len(numbers).bit_length())
    wrap = len(table) - 1
    for number in numbers:
        state = seed
        for word in rows[number].lows:
            product = (state ^ word) * 0x9E3779B97F4A7C15
            state = product >> WORD_BITS ^ product & WORD_MASK
        at = state & wrap
        while table[at]:
            at = (at + 1) & wrap
        table[at] = state >> 32 << 32 | number + 1
    return table


def _filters(rows: Sequence[Row], slots: Sequence[int]) -> Index:
    """The nibbles that rule out most rows come first, so that a block with no match is left early."""
    nibbles = [
        (slot, shift, vectors)
        for column, slot in enumerate(slots)
        for shift, vectors in _nibble_vectors(rows, column).items()
    ]
    nibbles.sort(key=lambda nibble: _survivors(nibble[2]))
    del nibbles[_MAX_FILTERS:]
    vector_bytes = -(-len(rows) // _BLOCK_ROWS) * _BLOCK_ROWS // 8
    heads, body = array("Q"), bytearray()
    for slot, shift, vectors in nibbles:
        heads.extend((slot, shift, _FILTER_WORDS * len(nibbles) + len(body) // WORD_BYTES))
        body += b"".join(vector.to_bytes(vector_bytes, "little") for vector in vectors)
    return Index(filters=len(nibbles), words=heads + array("Q", body))


def _survivors(vectors: list[int]) -> float:
    """How many rows a key is expected to leave, if keys are spread as the rows are."""
    counts = [vector.bit_count() for vector in vectors]
    return sum(count * count for count in counts) / sum(counts)


def _nibble_vectors(rows: Sequence[Row], column: int) -> dict[int, list[int]]:
    """For each nibble of a column that some row cares about, the rows that allow each of its values."""
    everyone = (1 << len(rows)) - 1
    cares = _transpose([_fixed_bits(row, column) for row in rows])
    ones = _transpose([row.lows[column] for row in rows])
    found = {}
    for shift in range(0, WORD_BITS, _NIBBLE_BITS):
        bits = range(shift, shift + _NIBBLE_BITS)
        if any(cares[bit] for bit in bits):
            vectors = [everyone]
            for bit in bits:
                allow_zero, allow_one = ~(cares[bit] & ones[bit]), ~cares[bit] | ones[bit]
                vectors = [vector & allowed for allowed in (allow_zero, allow_one) for vector in vectors]
            found[shift] = vectors
    return found


def _fixed_bits(row: Row, column: int) -> int:
    """Of a range, only the leading bits that its two ends share are fixed."""
    low = row.lows[column]
    varying = (low ^ (low + row.spans[column])).bit_length() if row.spans else 0
    return row.masks[column] >> varying << varying


def _transpose(words: list[int]) -> list[int]:
    """Bit r of result b is bit b of word r."""
    digits = "".join(f"{word:064b}" for word in reversed(words))
    return [int(digits[WORD_BITS - 1 - bit :: WORD_BITS], 2) for bit in range(WORD_BITS)]
