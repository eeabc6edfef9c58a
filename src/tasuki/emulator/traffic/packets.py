"""All that the generator does for each packet, on arrays with a row for each flow.

The generator runs the twins of these two functions, in engine/native/traffic.c.
"""

import enum
import math
import struct
from bisect import bisect_right
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tasuki.emulator.traffic.flows import SIZES
from tasuki.emulator.traffic.tally import LATENCY_BUCKETS_PER_DOUBLING
from tasuki.emulator.traffic.tenants import MARK_BYTES, PADDING
from tasuki.forwarding.packets import record, split_records

COUNTER_BYTES = 4
NONE, SHARED = -1, -2

_MARK = struct.Struct("=IIIHH")
_WORD = 1 << 32
# A duplicate that comes more than this many packets of its flow late counts as right, and `lost` falls.
_WINDOW_WORDS = 32
_WINDOW = (_WINDOW_WORDS - 1) * 64

Rows = NDArray[Any]

STOPWATCH = np.dtype([("from_us", "u4"), ("for_us", "u4"), ("longest_delay_us", "u4")])
"""Times only the packets that were sent within some span."""

SOURCE = np.dtype(
    [
        ("until", "f8"),  # where its share of its port's packets ends, from 0 to 1
        ("size_bounds", "f8", SIZES - 1),  # the same, for the share of each size
        ("sent", "u8"),
        ("sent_bytes", "u8"),
        ("number", "u8"),
        ("start", "u8"),  # of its datagram among the heads, which lack padding and mark
        ("length", "u8"),
        ("padding_bytes", "u8", SIZES),
    ]
)

SINK = np.dtype(
    [
        ("known", "i8"),
        ("right", "i8"),
        ("slips", "i8"),  # how often its counter did not rise with its packets
        ("highest", "i8"),  # sequence number so far
        ("newest", "i8"),  # version that gives the flow's pattern, or NONE
        ("counter_at", "i8"),  # in the pattern, or NONE
        ("counter_lead", "i8"),  # of the counter over the sequence number, or NONE so far, or SHARED
        ("length", "i8"),  # of the pattern
        ("padding_bytes", "i8", SIZES),
        ("seen", "u8", _WINDOW_WORDS),  # a ring with a bit for each sequence number
    ]
)


class Trailer(NamedTuple):
    """What a sender writes in a frame's last bytes, so that any machine can judge it on its own."""

    flow: int
    sequence: int
    sent_us: int
    oldest_version: int
    size: int


class Doubt(enum.IntEnum):
    """Why a packet was not counted as right."""

    UNMARKED = 0
    DUPLICATE = 1
    UNEXPECTED = 2


def mark_of(datagram: bytes) -> Trailer:
    return Trailer(*_MARK.unpack(datagram[-MARK_BYTES:]))


def count_right(sink: Any, datagram: bytes) -> None:
    """While nothing goes wrong, a flow's counter stays a fixed way ahead of its sequence numbers."""
    sink["right"] += 1
    if (counter_at := sink["counter_at"]) != NONE and sink["counter_lead"] != SHARED:
        counter = int.from_bytes(datagram[counter_at : counter_at + COUNTER_BYTES], "big")
        lead = (counter - mark_of(datagram).sequence) % _WORD
        sink["slips"] += sink["counter_lead"] not in (NONE, lead)
        sink["counter_lead"] = lead


def without_counter(datagram: bytes, counter_at: int) -> bytes:
    if counter_at == NONE:
        return datagram
    return datagram[:counter_at] + bytes(COUNTER_BYTES) + datagram[counter_at + COUNTER_BYTES :]


def make_packets(
    sources: Rows, heads: bytes, count: int, offset: float, size_draw: float, now_us: int, oldest_version: int
) -> bytes:
    """Returns records of `count` packets of one port, and counts them as sent.

    They are spaced evenly over the flows' shares, from a random `offset`. So each flow gets its share in the
    long run, and the cost does not depend on how many flows there are.
    """
    records = []
    for number in range(count):
        source = sources[bisect_right(sources["until"][:-1], (number + offset) / count)]
        size = bisect_right(source["size_bounds"], size_draw)
        mark = _MARK.pack(source["number"], int(source["sent"]) % _WORD, now_us, oldest_version, size)
        head = heads[source["start"] : source["start"] + source["length"]]
        datagram = head + PADDING[: source["padding_bytes"][size]] + mark
        records.append(record(0, datagram))
        source["sent"] += 1
        source["sent_bytes"] += len(datagram)
    return b"".join(records)


def sift_packets(
    records: bytes, sinks: Rows, patterns: Rows, delays: Rows, stopwatch: Rows, now_us: int
) -> bytes:
    """Counts the packets that equal their flow's pattern as right, and returns the rest, each with a `Doubt`.

    Rows are by flow number. `delays` counts packets by the logarithm of their delay. `stopwatch` is one row
    of `STOPWATCH`.
    """
    doubtful = []
    for _, datagram in split_records(records):
        mark = mark_of(datagram) if len(datagram) > MARK_BYTES else None
        row = mark.flow if mark and mark.size < SIZES else NONE
        if mark is None or not 0 <= row < len(sinks) or not sinks[row]["known"]:
            doubtful.append(record(Doubt.UNMARKED, datagram))
            continue
        _note_delay(mark, delays, stopwatch[0], now_us)
        sink = sinks[row]
        if not _is_first_arrival(sink, mark.sequence):
            doubtful.append(record(Doubt.DUPLICATE, datagram))
        elif not _is_as_expected(sink, patterns[row, : sink["length"]].tobytes(), datagram, mark):
            doubtful.append(record(Doubt.UNEXPECTED, datagram))
        else:
            count_right(sink, datagram)
    return b"".join(doubtful)


def _note_delay(mark: Trailer, delays: Rows, stopwatch: Any, now_us: int) -> None:
    signed_us = (now_us - mark.sent_us + _WORD // 2) % _WORD - _WORD // 2  # below 0 if clocks differ
    delay_us = max(signed_us, 1)
    delays[int(math.log2(delay_us) * LATENCY_BUCKETS_PER_DOUBLING)] += 1
    if (mark.sent_us - int(stopwatch["from_us"])) % _WORD < stopwatch["for_us"]:
        stopwatch["longest_delay_us"] = max(stopwatch["longest_delay_us"], delay_us)


def _is_first_arrival(sink: Any, sequence: int) -> bool:
    """Keeps a sliding window of what has been seen, as IPsec does against replays (RFC 6479)."""
    for word in range(sink["highest"] // 64 + 1, sequence // 64 + 1)[:_WINDOW_WORDS]:
        sink["seen"][word % _WINDOW_WORDS] = 0
    sink["highest"] = max(sink["highest"], sequence)
    if sink["highest"] - sequence >= _WINDOW:
        return True
    word, bit = sequence // 64 % _WINDOW_WORDS, 1 << sequence % 64
    before = int(sink["seen"][word])
    sink["seen"][word] = before | bit
    return not before & bit


def _is_as_expected(sink: Any, pattern: bytes, datagram: bytes, mark: Trailer) -> bool:
    expected = pattern + PADDING[: sink["padding_bytes"][mark.size]]
    found = without_counter(datagram[:-MARK_BYTES], int(sink["counter_at"]))
    return bool(sink["newest"] >= mark.oldest_version) and found == expected
