"""The digests that a segment has made lately, in a ring that its code writes and Python reads.

The ring begins with how many have been written. Each record is the time in microseconds, and then each value
in whole words. Reading changes nothing, so an answer that is lost on its way to the leader loses no digest.
"""

from collections.abc import Sequence

from tasuki.emulator.engine.memory import WORD_BYTES, words_for, zeroed

COUNT_WORD, FIRST_RECORD_WORD = 0, 1
_MOST_RECORDS = 4096
_MOST_WORDS = 1 << 16


def record_words(widths: Sequence[int]) -> int:
    return 1 + sum(map(words_for, widths))


def record_count(widths: Sequence[int]) -> int:
    """Say how many records a ring holds, for a digest whose values have these widths."""
    return min(_MOST_RECORDS, _MOST_WORDS // record_words(widths))


class DigestRing:
    def __init__(self, widths: Sequence[int]) -> None:
        self.asked_us = 0
        """When a leader last asked for those after some that it had."""
        self._widths = widths
        self._record_words, self._record_count = record_words(widths), record_count(widths)
        self.words = zeroed(FIRST_RECORD_WORD + self._record_count * self._record_words)
        self._view = memoryview(self.words).cast("Q")

    def newest_us(self) -> int:
        """Return the time of the last digest, or 0. Packets need not stand still for this."""
        return self._view[self._start_of(self._view[COUNT_WORD] - 1)]

    def since(self, after_us: int) -> list[bytes]:
        """Return the records that are newer than a time, less their times, the oldest first and each once."""
        records, written = [], self._view[COUNT_WORD]
        for number in reversed(range(max(0, written - self._record_count), written)):
            start = self._start_of(number)
            if self._view[start] <= after_us:
                break
            records.append(self.words[(start + 1) * WORD_BYTES : (start + self._record_words) * WORD_BYTES])
        return list(dict.fromkeys(records))[::-1]

    def values_in(self, record: bytes) -> tuple[bytes, ...]:
        """Take a record apart. Each value is big-endian, in as many bytes as its field has."""
        values, start = [], 0
        for bits in self._widths:
            values.append(record[start : start + -(-bits // 8)][::-1])
            start += words_for(bits) * WORD_BYTES
        return tuple(values)

    def _start_of(self, number: int) -> int:
        return FIRST_RECORD_WORD + number % self._record_count * self._record_words
