"""The clock that programs read in their timestamps, and by which meters refill.

A program may keep times in a register, and the register may move to another machine or outlast a reboot. So
this clock is set by the time of day when a process starts. It then runs with the monotonic clock, and never
goes back but to wrap round, as v1model's 48 bits do every 8.9 years.
"""

import math
import time

_PERIOD_US = 1 << 48


def booted_us() -> int:
    """Return the time of day of this machine's boot. It is read twice, in case the process lost its core."""
    return max(time.time_ns() - time.monotonic_ns() for _ in range(2)) // 1000


class ProgramClock:
    def __init__(self) -> None:
        self._booted_us = booted_us()
        self.origin_us = 0
        """The time of day at which the clock showed 0. It comes from the store."""

    @property
    def lead_us(self) -> int:
        """How far it is ahead of the monotonic clock, less any whole periods."""
        return int(math.fmod(self._booted_us - self.origin_us, _PERIOD_US))

    def now_us(self) -> int:
        return (time.monotonic_ns() // 1000 + self.lead_us) % _PERIOD_US

    def zero_at_us(self) -> int:
        """Say when it showed 0, by the present time of day, which may have been set since the start."""
        return booted_us() - self.lead_us


PROGRAM_CLOCK = ProgramClock()
