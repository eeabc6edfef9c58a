"""The digests that a segment has made lately, in a ring that its code writes and Python reads.

The ring begins with how many have been written. Each record is the time in microseconds, and then each value
in whole words. Reading changes nothing, so an answer that is lost on its way to the leader loses no digest.

A digest may tell of a register's write, so it waits at the owner's gate as its packet does. Meanwhile its
time is 0, which no reader asks for. It gets a new one as it is let out, or else never.
"""

import time
from array import array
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
        self._times_us = self._view[FIRST_RECORD_WORD :: self._record_words]
        self._sorted = self._shown_us = 0

    def newest_us(self) -> int:
        """Return the time of the last digest, or 0. Packets need not stand still for this."""
        return max(self._times_us[(self._view[COUNT_WORD] - 1) % self._record_count], self._shown_us)

    def take_new(self, *, withhold: bool) -> range:
        """Return the numbers of those that have been made since the last call."""
        new = range(self._sorted, self._view[COUNT_WORD])
        self._sorted = new.stop
        if withhold:
            self._set_times(new, 0)
        self._shown_us = self.newest_us()
        return new

    def let_out(self, numbers: range) -> None:
        self._shown_us = time.monotonic_ns() // 1000
        self._set_times(numbers, self._shown_us)

    def since(self, after_us: int) -> list[bytes]:
        """Return the records that are newer than a time, less their times, the oldest first and each once."""
        records, written, times_us = [], self._view[COUNT_WORD], self._times_us.tolist()
        newer = [place for place, made_us in enumerate(times_us) if made_us > after_us]
        for place in sorted(newer, key=lambda place: (place - written) % self._record_count, reverse=True):
            start = self._start_of(place)
            records.append(self.words[(start + 1) * WORD_BYTES : (start + self._record_words) * WORD_BYTES])
        return list(dict.fromkeys(records))[::-1]

    def values_in(self, record: bytes) -> tuple[bytes, ...]:
        """Take a record apart. Each value is big-endian, in as many bytes as its field has."""
        values, start = [], 0
        for bits in self._widths:
            values.append(record[start : start + -(-bits // 8)][::-1])
            start += words_for(bits) * WORD_BYTES
        return tuple(values)

    def _set_times(self, numbers: range, time_us: int) -> None:
        """Those that the ring has overwritten since are left out."""
        start = max(numbers.start, self._view[COUNT_WORD] - self._record_count)
        while start < numbers.stop:
            place = start % self._record_count
            count = min(numbers.stop - start, self._record_count - place)
            self._times_us[place : place + count] = memoryview(array("Q", [time_us]) * count)
            start += count

    def _start_of(self, number: int) -> int:
        return FIRST_RECORD_WORD + number % self._record_count * self._record_words
