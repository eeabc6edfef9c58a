"""What cuts cost in each class of packet.

A problem may have thousands of classes, and every move of a walk pays for each class that it watches. So a
walk watches a few, and is checked against all of them now and then. Any class that is then the worst on some
cut is watched from then on.
"""

from collections.abc import Sequence
from itertools import accumulate, chain, repeat
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from tasuki.split.search.problem import SplitProblem

MOST_WATCHED = 32
_FEW = 8

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]
_Words = NDArray[np.uint64]
"""Sets of small numbers, with a column for each set and a row for each 64 bits."""
_LITTLE: Literal["little"] = "little"


class Classes:
    def __init__(self, problem: SplitProblem) -> None:
        values = problem.values
        self.overhead_bits = np.array(problem.overhead_bits)
        self.whole_bits = np.array([value.bits for value in values], np.int64)
        rows = {classes: row for row, classes in enumerate(dict.fromkeys(value.classes for value in values))}
        self._row_of = np.array([rows[value.classes] for value in values], np.int64)
        self._counts_in = _as_matrix(list(rows), len(self.overhead_bits)).astype(np.float32)
        # One more unit stands for the start, and is the writer of the values that have none.
        self._writers = _Lists([value.writers or (len(problem.units),) for value in values])
        self._readers = _Lists([value.readers or (len(problem.units),) for value in values])
        self._has_one_writer = np.array([len(value.writers) == 1 for value in values], bool)

    def cut_bits(self, runs: Sequence[int], segments: Sequence[int]) -> Integers:
        """A row for the cut after each of the segments but the last, with a column for each class.

        It works from the last segment back. A value is live before a segment that reads it or passes it on,
        unless that segment makes it anew. Of several writers, only the first does.
        """
        by_unit = _as_words([*runs, 1 << segments[0]], segments[-1] + 1)
        writes, reads = (
            _bits_at(each.union_of(by_unit), segments) for each in (self._writers, self._readers)
        )
        was_written = np.logical_or.accumulate(writes)
        is_live = np.zeros(len(self.whole_bits), bool)
        crossing = np.zeros((len(segments) - 1, len(is_live)), bool)
        for k in reversed(range(1, len(segments))):
            is_passed_on = was_written[k - 1] & ~(writes[k] & self._has_one_writer)
            crossing[k - 1] = is_live = (is_live | reads[k]) & is_passed_on
        return self._bits_of(crossing)

    def _bits_of(self, crossing: Flags) -> Integers:
        live_bits = np.zeros((len(crossing), len(self._counts_in)), np.float32)
        for cut, is_live in enumerate(crossing):
            live_bits[cut] = np.bincount(self._row_of, self.whole_bits * is_live, len(self._counts_in))
        live_rows = np.flatnonzero(live_bits.any(axis=0))
        # einsum stays on one thread, where a product of matrices would take them all.
        sums = np.einsum("cr,rk->ck", live_bits[:, live_rows], self._counts_in[live_rows])
        by_class: Integers = sums.astype(np.int64) + self.overhead_bits
        by_class[by_class < 0] = 0
        return by_class

    def bits_before(self, runs_after: Flags) -> Integers:
        """For each class, the bits of a cut after which just these units run."""
        runs_after = np.append(runs_after, False)
        crossing = self._readers.any_of(runs_after) & self._writers.any_of(~runs_after)
        by_class: Integers = self._bits_of(crossing[np.newaxis])[0]
        return by_class

    def mean_bits(self, shares: Floats) -> Floats:
        """For each value, its mean bits in traffic that has each class in these shares."""
        present = np.flatnonzero(shares)
        by_row: Floats = np.einsum("rk,k->r", self._counts_in[:, present], shares[present])
        return by_row[self._row_of] * self.whole_bits

    def value_bits(self, classes: Sequence[int]) -> Integers:
        """A row for each value, with its bits in each of these classes."""
        return self._counts_in[:, classes].astype(np.int64)[self._row_of] * self.whole_bits[:, None]


class Watchlist:
    """`watched` has first the classes that were longest ago the worst on a cut."""

    def __init__(self, classes: Classes) -> None:
        count = len(classes.overhead_bits)
        self.is_complete = count <= _FEW
        self.watched = tuple(range(count)) if self.is_complete else (int(classes.overhead_bits.argmax()),)

    def update(self, cut_bits: Integers) -> None:
        watched = dict.fromkeys(self.watched)
        for by_class in cut_bits:
            worst = max(self.watched, key=by_class.__getitem__)
            for number in (worst, int(by_class.argmax()))[: 1 + (by_class.max() > by_class[worst])]:
                watched.pop(number, None)
                watched[number] = None
        self.watched = tuple(watched)[-MOST_WATCHED:]


class _Lists:
    """Lists of units, none of them empty, laid end to end."""

    def __init__(self, lists: Sequence[Sequence[int]]) -> None:
        self._units = np.array(list(chain(*lists)), np.int64)
        self._starts = np.array(list(accumulate(map(len, lists), initial=0))[:-1], np.int64)

    def any_of(self, by_unit: Flags) -> Flags:
        """For each list, whether the flag is set for any of its units."""
        found: Flags = np.logical_or.reduceat(by_unit[self._units], self._starts)
        return found

    def union_of(self, by_unit: _Words) -> _Words:
        """For each list, the union of its units' sets."""
        found: _Words = np.bitwise_or.reduceat(by_unit.take(self._units, axis=1), self._starts, axis=1)
        return found


def _as_words(sets: Sequence[int], bits: int) -> _Words:
    words = -(-bits // 64)
    packed = b"".join(map(int.to_bytes, sets, repeat(8 * words), repeat(_LITTLE)))
    return np.frombuffer(packed, "<u8").reshape(-1, words).T


def _bits_at(sets: _Words, positions: Sequence[int]) -> Flags:
    """Return a row for each position, with a column for each set."""
    words, shifts = np.divmod(np.array(positions, np.uint64), 64)
    found: Flags = sets[words] & np.uint64(1) << shifts[:, np.newaxis] != 0
    return found


def _as_matrix(sets: Sequence[int], columns: int) -> Flags:
    width = -(-columns // 8)
    packed = b"".join((each % (1 << columns)).to_bytes(width, "little") for each in sets)
    rows = np.frombuffer(packed, np.uint8).reshape(-1, width)
    return np.unpackbits(rows, axis=1, count=columns, bitorder="little").astype(bool)
