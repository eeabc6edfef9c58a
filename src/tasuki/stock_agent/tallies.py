"""Finds the packets that a cable has lost, by comparing what its two ends have counted in one session.

A *tally* says how many packets of each generation were sent before some marker. Once that marker has come,
those that the receiver has not counted will never come. The receiver may have counted later packets too, so
the difference is never too high. It is exact whenever no packet follows closely behind a marker.
"""

import struct
from collections import Counter
from collections.abc import Container
from dataclasses import dataclass, field

_COUNT = struct.Struct("!IQ")


@dataclass(slots=True)
class LinkTally:
    """By generation, as a link header names it. `received` includes the packets that were found lost."""

    sent: Counter[int] = field(default_factory=Counter)
    received: Counter[int] = field(default_factory=Counter)
    has_news: bool = False
    """Whether packets have been sent since the last `encode`."""

    def count_sent(self, generation: int, packets: int) -> None:
        self.sent[generation] += packets
        self.has_news = True

    def encode(self, installed: Container[int]) -> bytes:
        """Return the tally for the neighbour. A generation that is no longer `installed` is forgotten."""
        self.sent = Counter({number: packets for number, packets in self.sent.items() if number in installed})
        self.has_news = False
        return b"".join(_COUNT.pack(*each) for each in self.sent.items())

    def missing(self, encoded: bytes, installed: Container[int]) -> Counter[int]:
        """Return the packets in the neighbour's tally that have not been received."""
        told = Counter(dict(_COUNT.iter_unpack(encoded)))
        for number in [each for each in self.received if each not in told and each not in installed]:
            del self.received[number]
        return told - self.received
