"""Chooses and builds a table's index, in the layouts that native/lookup.c reads.

A few rows are compared with the key all at once. Rows with few distinct masks, as in exact tables and very
large lpm ones, get a hash table for each mask. Any others get bit vectors, whose cost does not depend on how
the masks are spread (Lakshman and Stiliadis, "High-speed policy-based packet forwarding", 1998).
"""

import enum
import functools
import math
import operator
import random
from array import array
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, WORD_MASK, words_for

_MOST_ROWS_SCANNED = 32
_ROWS_SCANNED_AT_ONCE = 8
_FEW_GROUPS = 2
_ROWS_FILTERED_PER_PROBE = 1024
_GROUP_HEAD_WORDS = 4
_MOST_FILTERS = 32
_MOST_NIBBLES_TRIED = 128
_SAMPLE_KEYS = 32
# A filter costs about an eighth of what it costs to try a row.
_ROWS_A_FILTER_MUST_SAVE = _SAMPLE_KEYS // 8
_LINE_WORDS = 8
_BLOCK_BYTES = 64
_NIBBLE_BITS, _NIBBLE_MASK = 4, 15


class KeyField(NamedTuple):
    """Where a field lies in the key, read as one number."""

    position: int
    bits: int
    is_range: bool


@dataclass(frozen=True, slots=True)
class KeyLayout:
    """Masked fields lie end to end from bit 0. After them, each range has whole words of its own."""

    fields: tuple[KeyField, ...]
    masked_words: int
    words: int

    @classmethod
    def of(cls, widths: Sequence[int], are_ranges: Sequence[bool]) -> "KeyLayout":
        masked_bits = sum(bits for bits, is_range in zip(widths, are_ranges, strict=True) if not is_range)
        masked_words = words = math.ceil(masked_bits / WORD_BITS)
        fields, position = [], 0
        for bits, is_range in zip(widths, are_ranges, strict=True):
            if is_range:
                fields.append(KeyField(words * WORD_BITS, bits, is_range))
                words += words_for(bits)
            else:
                fields.append(KeyField(position, bits, is_range))
                position += bits
        return cls(tuple(fields), masked_words, words)

    @property
    def ranges(self) -> list[KeyField]:
        return [field for field in self.fields if field.is_range]


class Row(NamedTuple):
    """`first` holds masks and lower bounds, and `second` values and upper bounds, laid out as the key is."""

    first: int
    second: int
    data: int


class Kind(enum.IntEnum):
    """In the order of native/lookup.c."""

    SCAN = 0
    GROUPS = enum.auto()
    FILTERS = enum.auto()


class Index(NamedTuple):
    """`parts` counts its blocks of scanned rows, its groups or its filters."""

    kind: Kind
    parts: int
    words: "array[int]"


class Group(NamedTuple):
    """The rows that have one mask."""

    first_row: int
    seed: int
    mask: int
    hash_table: Sequence[int]


def are_few_groups(groups: int, rows: int) -> bool:
    """Say whether a probe for each group costs less than bit vectors would."""
    return groups <= _FEW_GROUPS + rows // _ROWS_FILTERED_PER_PROBE


def build_index(rows: Sequence[Row], key: KeyLayout) -> Index:
    if not key.ranges:
        if len(rows) <= _MOST_ROWS_SCANNED and (key.words or not rows):
            return _scan(rows, key)
        groups: dict[int, list[int]] = {}
        for number, row in enumerate(rows):
            groups.setdefault(row.first, []).append(number)
        if are_few_groups(len(groups), len(rows)):
            return _hash_groups(rows, groups, key)
    return _filters(rows, key)


def pad_to_cache_line(words: "array[int]") -> None:
    """With many tables in use, what a lookup costs is the number of cache lines that it touches."""
    words.extend([0] * (-len(words) % _LINE_WORDS))


def _words_of(number: int, count: int) -> "array[int]":
    return array("Q", number.to_bytes(count * WORD_BYTES, "little"))


def _scan(rows: Sequence[Row], key: KeyLayout) -> Index:
    """Turns each block of rows on its side: for each word of the key, the rows' masks and their values."""
    matches_nothing = Row(0, 1, 0)
    padded = [*rows, *[matches_nothing] * (-len(rows) % _ROWS_SCANNED_AT_ONCE)]
    words = array("Q")
    for start in range(0, len(padded), _ROWS_SCANNED_AT_ONCE):
        block = padded[start : start + _ROWS_SCANNED_AT_ONCE]
        for position in range(0, key.words * WORD_BITS, WORD_BITS):
            words.extend(row.first >> position & WORD_MASK for row in block)
            words.extend(row.second >> position & WORD_MASK for row in block)
    return Index(Kind.SCAN, len(padded) // _ROWS_SCANNED_AT_ONCE, words)


def _hash_groups(rows: Sequence[Row], groups: dict[int, list[int]], key: KeyLayout) -> Index:
    hashed = []
    for mask, numbers in groups.items():
        # A tenant who cannot know the seed cannot choose keys that collide.
        seed = random.getrandbits(WORD_BITS)
        hashed.append(Group(numbers[0], seed, mask, _hash_table(rows, numbers, seed, key)))
    return index_of_groups(hashed, key)


def index_of_groups(groups: Sequence[Group], key: KeyLayout) -> Index:
    """Writes each group's first row, seed, place, size and mask, and then all their hash tables."""
    heads, buckets = array("Q"), array("Q")
    heads_words = len(groups) * (_GROUP_HEAD_WORDS + key.words)
    for group in groups:
        heads.extend((group.first_row, group.seed, heads_words + len(buckets), len(group.hash_table) - 1))
        heads.extend(_words_of(group.mask, key.words))
        buckets.extend(group.hash_table)
    return Index(Kind.GROUPS, len(groups), heads + buckets)


def _hash_table(rows: Sequence[Row], numbers: list[int], seed: int, key: KeyLayout) -> list[int]:
    """Linear probing, at most half full. Of equal rows the earliest is inserted, and so found, first."""
    table = [0] * (2 << len(numbers).bit_length())
    wrap = len(table) - 1
    for number in numbers:
        state = seed
        for word in _words_of(rows[number].second, key.words):
            product = (state ^ word) * 0x9E3779B97F4A7C15
            state = product >> WORD_BITS ^ product & WORD_MASK
        at = state & wrap
        while table[at]:
            at = (at + 1) & wrap
        table[at] = state >> 32 << 32 | number + 1
    return table


class _Filter(NamedTuple):
    """For each value of the key's nibble at `position`, a bit for each row that allows that value."""

    position: int
    vectors: list[int]

    def allowed(self, key: int) -> int:
        return self.vectors[key >> self.position & _NIBBLE_MASK]


def _filters(rows: Sequence[Row], key: KeyLayout) -> Index:
    """Writes each filter's position, and then for each block of 512 rows every filter's vectors."""
    chosen = _worthwhile(list(_possible_filters(rows, key)), rows, key) if rows else []
    vector_bytes = (len(rows) // 8 // _BLOCK_BYTES + 1) * _BLOCK_BYTES
    miss = 1 << len(rows)
    vectors = [(vector | miss).to_bytes(vector_bytes, "little") for one in chosen for vector in one.vectors]
    words = array("Q", [one.position for one in chosen])
    pad_to_cache_line(words)
    for start in range(0, vector_bytes, _BLOCK_BYTES):
        words.frombytes(b"".join(vector[start : start + _BLOCK_BYTES] for vector in vectors))
    return Index(Kind.FILTERS, len(chosen), words)


def _worthwhile(filters: list[_Filter], rows: Sequence[Row], key: KeyLayout) -> list[_Filter]:
    """Keeps the filters that rule out enough rows which better filters have left, for some likely keys."""
    samples = [_likely_key(rows, key) for _ in range(_SAMPLE_KEYS)]
    filters.sort(key=lambda one: sum(one.allowed(sample).bit_count() for sample in samples))
    chosen, left = [], [(1 << len(rows)) - 1] * len(samples)
    for one in filters:
        narrowed = [
            candidates & one.allowed(sample) for candidates, sample in zip(left, samples, strict=True)
        ]
        saved = sum(map(int.bit_count, left)) - sum(map(int.bit_count, narrowed))
        if saved >= _ROWS_A_FILTER_MUST_SAVE:
            chosen.append(one)
            left = narrowed
    return chosen[:_MOST_FILTERS]


def _likely_key(rows: Sequence[Row], key: KeyLayout) -> int:
    """Draws a key that some row matches. Bits which that row ignores come from another."""
    row, other = random.choices(rows, k=2)
    masked = (1 << key.masked_words * WORD_BITS) - 1
    return row.second | other.second & ~row.first & masked


def _possible_filters(rows: Sequence[Row], key: KeyLayout) -> Iterator[_Filter]:
    """Yields a filter for each nibble that a row cares about, or of a huge key for an even sample of them."""
    cared_for = functools.reduce(operator.or_, (row.first for row in rows))
    nibbles: list[tuple[int, KeyField | None]] = []
    for position in range(0, key.masked_words * WORD_BITS, _NIBBLE_BITS):
        if cared_for >> position & _NIBBLE_MASK:
            nibbles.append((position, None))
    for field in key.ranges:
        nibbles += [(field.position + low, field) for low in range(0, field.bits, _NIBBLE_BITS)]
    for position, in_range in nibbles[:: 1 + len(nibbles) // _MOST_NIBBLES_TRIED]:
        if in_range:
            rules, digits = _range_rules(rows, position, in_range), _RANGE_DIGITS
        else:
            rules, digits = _mask_rules(rows, position), _MASK_DIGITS
        last_row_first = rules[::-1]
        yield _Filter(position, [int(last_row_first.translate(table), 2) for table in digits])


# What a row asks of one nibble fits a byte, its *rule*. For each value of the nibble, these tables turn a
# rule into the digit "1" if it allows that value, so that `bytes.translate` makes a whole vector at once.
_RULES = [divmod(rule, 16) for rule in range(256)]
_MASK_DIGITS = [bytes(b"01"[seen & mask == value] for mask, value in _RULES) for seen in range(16)]
_RANGE_DIGITS = [bytes(b"01"[(seen - low) % 16 <= span] for low, span in _RULES) for seen in range(16)]


def _mask_rules(rows: Sequence[Row], position: int) -> bytes:
    """Returns each row's nibble of mask, and then its nibble of value."""
    return bytes([(mask >> position & 15) << 4 | value >> position & 15 for mask, value, _ in rows])


def _range_rules(rows: Sequence[Row], position: int, field: KeyField) -> bytes:
    """Returns the nibble's value at each row's lower bound, and then how far it steps until the upper."""
    from_nibble_up = (1 << field.position + field.bits - position) - 1
    rules = bytearray()
    for row in rows:
        low, high = row.first >> position & from_nibble_up, row.second >> position & from_nibble_up
        rules.append((low & 15) << 4 | min(high - low, 15))
    return bytes(rules)
