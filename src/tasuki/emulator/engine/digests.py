"""The digests that a segment has made lately, in a ring that its code writes and Python empties.

The ring begins with the number of digests written so far. Each record holds one digest's values, each padded
to whole words.

A digest may reveal a write to a register, so it waits for the standby's receipt just as its packet does. If
the packet is dropped with its writes, the digest is never released.
"""

from collections.abc import Sequence
from itertools import chain

from tasuki.emulator.engine.memory import WORD_BYTES, words_for, zeroed

COUNT_WORD, FIRST_RECORD_WORD = 0, 1
_MOST_RECORDS = 4096
_MOST_WORDS = 1 << 16


def record_words(widths: Sequence[int]) -> int:
    return max(1, sum(map(words_for, widths)))


def record_count(widths: Sequence[int]) -> int:
    """Say how many records a ring holds, for a digest whose values have these widths."""
    return min(_MOST_RECORDS, _MOST_WORDS // record_words(widths))


class DigestRing:
    def __init__(self, widths: Sequence[int]) -> None:
        self.widths = tuple(widths)
        self._record_bytes, self._record_count = record_words(widths) * WORD_BYTES, record_count(widths)
        self.words = zeroed(FIRST_RECORD_WORD + self._record_count * record_words(widths))
        self._view = memoryview(self.words).cast("Q")
        self.count = self._view[COUNT_WORD : COUNT_WORD + 1]
        """The word that has the number of digests made so far."""
        self._sorted = 0
        self._let_out: list[range] = []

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

    def empty(self) -> tuple[list[bytes], int]:
        """Return the records that are not withheld, the oldest first, and how many more were overwritten."""
        self.take_new(withhold=False)
        spans, self._let_out = self._let_out, []
        oldest = self._view[COUNT_WORD] - self._record_count
        numbers = chain.from_iterable(range(max(span.start, oldest), span.stop) for span in spans)
        words, size, count = self.words, self._record_bytes, self._record_count
        starts = [FIRST_RECORD_WORD * WORD_BYTES + number % count * size for number in numbers]
        records = [words[start : start + size] for start in starts]
        return records, sum(map(len, spans)) - len(records)
