"""The digests that a segment has made lately, in a ring that its code writes and Python empties.

The ring begins with the number of digests written so far. Each record holds one digest's values, each padded
to whole words.

Packets never wait for Python, which may be resting or without a core. So only the ring's size says how large
a burst is sure to be kept whole.

A digest may reveal a write to a register, so it waits for the standby's receipt just as its packet does. If
the packet is dropped with its writes, the digest is never released.
"""

import sys
from collections import deque
from collections.abc import Sequence

from tasuki.emulator.engine.memory import WORD_BYTES, words_for, zeroed

COUNT_WORD, FIRST_RECORD_WORD = 0, 1
MOST_RECORDS = 1 << 14
_MOST_WORDS = 1 << 16


def record_words(widths: Sequence[int]) -> int:
    return max(1, sum(map(words_for, widths)))


def record_count(widths: Sequence[int]) -> int:
    """Say how many records a ring holds, for a digest whose values have these widths."""
    return min(MOST_RECORDS, _MOST_WORDS // record_words(widths))


class DigestRing:
    def __init__(self, widths: Sequence[int]) -> None:
        self.widths = tuple(widths)
        self._record_bytes, self._record_count = record_words(widths) * WORD_BYTES, record_count(widths)
        self.words = zeroed(FIRST_RECORD_WORD + self._record_count * record_words(widths))
        self._view = memoryview(self.words).cast("Q")
        self.count = self._view[COUNT_WORD : COUNT_WORD + 1]
        """The word that has the number of digests made so far."""
        self._sorted = self._first_copied = 0
        self._let_out: deque[range] = deque()

    @property
    def has_news(self) -> bool:
        """Whether `empty` may find any digest. It is safe to call while packets move."""
        return bool(self._let_out) or self._view[COUNT_WORD] > self._sorted

    def take_new(self, *, withhold: bool, until: int | None = None) -> range:
        """Return the numbers of the digests made since the last call, or only those below `until`."""
        new = range(self._sorted, max(self._sorted, self._view[COUNT_WORD] if until is None else until))
        self._sorted = new.stop
        if not withhold:
            self.let_out(new)
        return new

    def let_out(self, numbers: range) -> None:
        if numbers:
            self._let_out.append(numbers)

    def copy_in(self, newest: Sequence[bytes], *, made: int) -> None:
        """Take the new records of a switch that has a ring of its own, and has `made` so many in all.

        If that ring has overwritten any, all digests before the `newest` count as overwritten.
        """
        first = made - len(newest)
        if first > self._view[COUNT_WORD]:
            self._first_copied = first
        for number, record in enumerate(newest, first):
            self.words[self._place_of(number)] = record
        self._view[COUNT_WORD] = made

    def empty(self, *, most: int = sys.maxsize) -> tuple[list[bytes], int]:
        """Return the oldest records that are not withheld, and how many more were overwritten."""
        self.take_new(withhold=False)
        oldest = max(self._view[COUNT_WORD] - self._record_count, self._first_copied)
        numbers, overwritten = list[int](), 0
        while self._let_out and (room := most - len(numbers)):
            span = self._let_out.popleft()
            kept = range(max(span.start, oldest), span.stop)
            overwritten += len(span) - len(kept)
            numbers += kept[:room]
            if rest := kept[room:]:
                self._let_out.appendleft(rest)
        return [self.words[self._place_of(number)] for number in numbers], overwritten

    def _place_of(self, number: int) -> slice:
        start = FIRST_RECORD_WORD * WORD_BYTES + number % self._record_count * self._record_bytes
        return slice(start, start + self._record_bytes)
