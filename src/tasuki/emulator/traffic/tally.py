"""The report of a traffic run. Reports from several processes or machines can be added up."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import astuple, dataclass, field

LATENCY_BUCKETS_PER_DOUBLING = 4
_PROGRAMS_VERDICTS = ("program", "no_such_port", "too_many_passes")


@dataclass(frozen=True, slots=True)
class TrafficTally:
    """One deployment's packets.

    `offered` is what its demand asked for, and `sent` what the generator achieved. Of the sent packets,
    `droppable` belong to flows that some allowed version drops. Each packet that came back is one of:
    `right`; `stale`, the output only of versions older than was live when it was sent; `duplicated`; or
    `mangled`, the output of no allowed version. `miscounted` is how often a flow's counter did not rise with
    its packets, which means that writes to a register were lost, or packets were lost or reordered before it.
    """

    offered: int = 0
    sent: int = 0
    sent_bytes: int = 0
    droppable: int = 0
    right: int = 0
    stale: int = 0
    duplicated: int = 0
    mangled: int = 0
    miscounted: int = 0

    def __add__(self, other: "TrafficTally") -> "TrafficTally":
        return TrafficTally(*(a + b for a, b in zip(astuple(self), astuple(other), strict=True)))

    @property
    def wrong(self) -> int:
        return self.stale + self.duplicated + self.mangled

    def lost(self, drops: Mapping[str, int]) -> int:
        """The packets that never came back and were not the program's to drop, whether counted or not."""
        by_program = sum(drops.get(reason, 0) for reason in _PROGRAMS_VERDICTS)
        return self._missing - min(by_program, self.droppable)

    def unexplained(self, drops: Mapping[str, int]) -> int:
        """The packets that never came back, beyond the drops that the fabric reports for the run."""
        return self._missing - sum(drops.values())

    @property
    def _missing(self) -> int:
        return self.sent - self.right - self.stale - self.mangled


@dataclass(frozen=True, slots=True)
class TrafficReport:
    """`seconds` is how long packets were sent. `overflowed` counts the generator's own failures to keep up.

    `latency` counts packets by the logarithm of their delay, which under load includes a quarter of a tick
    in the generator, and between machines the difference of their clocks.
    `examples` describe the first wrong packets.
    """

    seconds: float = 0
    tallies: Mapping[str, TrafficTally] = field(default_factory=dict)
    overflowed: int = 0
    latency: Mapping[int, int] = field(default_factory=dict)
    examples: tuple[str, ...] = ()

    def __add__(self, other: "TrafficReport") -> "TrafficReport":
        names = sorted({*self.tallies, *other.tallies})
        return TrafficReport(
            max(self.seconds, other.seconds),
            {
                name: self.tallies.get(name, TrafficTally()) + other.tallies.get(name, TrafficTally())
                for name in names
            },
            self.overflowed + other.overflowed,
            dict(Counter(self.latency) + Counter(other.latency)),
            self.examples + other.examples,
        )

    @property
    def total(self) -> TrafficTally:
        return sum(self.tallies.values(), TrafficTally())

    @property
    def offered_pps(self) -> float:
        return self.total.offered / self.seconds if self.seconds else 0

    @property
    def achieved_pps(self) -> float:
        return self.total.sent / self.seconds if self.seconds else 0

    def latency_ms(self, quantile: float) -> float:
        """The upper edge of the bucket that holds it."""
        left = quantile * sum(self.latency.values())
        for bucket, count in sorted(self.latency.items()):
            if (left := left - count) <= 0:
                return float(2 ** ((bucket + 1) / LATENCY_BUCKETS_PER_DOUBLING) / 1000)
        return 0

    def progress_since(self, earlier: "TrafficReport") -> str:
        """One line of rates since an earlier report of the same run."""
        now, then, elapsed_s = self.total, earlier.total, (self.seconds - earlier.seconds) or 1
        latency = TrafficReport(latency=Counter(self.latency) - Counter(earlier.latency))
        return (
            f"{self.seconds:5.0f} s  offered {(now.offered - then.offered) / elapsed_s:>9,.0f} pps"
            f"  sent {(now.sent - then.sent) / elapsed_s:>9,.0f}"
            f"  right {(now.right - then.right) / elapsed_s:>9,.0f}"
            f"  median {latency.latency_ms(0.5):5.1f} ms  wrong so far {now.wrong:,}"
        )
