"""How long a node rests between wake-ups: not at all on a quiet machine, and up to 25 ms on a full one.

Batches form by themselves while a node rests. A wake-up costs as much as a hundred packets, and all nodes
of a machine share its cores, so the rest follows the machine's load and, until its batches are ample, not the
node's own traffic.
"""

import os
from pathlib import Path
from typing import NamedTuple

LONGEST_REST_S = 0.025
_SHORTEST_REST_S = 0.001  # The event loop's timers are no finer.
_WINDOW_S = 0.2
_CALM, _FULL = 0.25, 0.85
# A mean wait for a core that counts as full, for where a quota or an affinity hides the idle cores.
_FULL_WAIT_S = 0.004
_MOST_WAKES_PER_S = 4000
# Rests begin where one would merge this many wake-ups, and end once this share of them find work.
_WORTH_MERGING, _FEWEST_BUSY_RESTS = 2, 0.4
# A batch of this size already pays for its wake-up, and a larger one would overrun a TCP link's buffers.
_AMPLE_BYTES = 256 << 10
_CORES = os.cpu_count() or 1

# Made once. A new Path interns its parts, and a forked node would come to copy the whole table of those.
_UPTIME, _SCHEDSTAT = Path("/proc/uptime"), Path("/proc/thread-self/schedstat")


class _Sample(NamedTuple):
    """The machine's idle time, and how long this thread has waited for a core over how many turns."""

    at: float
    idle_s: float
    waited_s: float
    turns: int


def _sample(now: float) -> _Sample:
    try:
        idle_s = float(_UPTIME.read_bytes().split()[1])
    except OSError:
        idle_s = now * _CORES
    try:
        _, waited_ns, turns = map(int, _SCHEDSTAT.read_bytes().split())
    except OSError:
        waited_ns = turns = 0
    return _Sample(now, idle_s, waited_ns / 1e9, turns)


def rest_for(load: float) -> float:
    """`load` is the share of the machine that is busy."""
    return LONGEST_REST_S * min(max(load - _CALM, 0) / (_FULL - _CALM), 1) ** 2


class Pace:
    def __init__(self, now: float) -> None:
        self._last = _sample(now)
        self._load = 0.0
        self._wakes = self._read_bytes = 0
        self._rest_s = 0.0

    def note_read(self, size_bytes: int) -> None:
        self._read_bytes += size_bytes

    def rest_s(self, now: float) -> float:
        """To be called at each wake-up that found work."""
        self._wakes += 1
        self._adapt(now)
        return self._rest_s if self._rest_s >= _SHORTEST_REST_S else 0

    def is_machine_full(self, now: float) -> bool:
        self._adapt(now)
        return self._load > _FULL

    def _adapt(self, now: float) -> None:
        if (window_s := now - self._last.at) < _WINDOW_S:
            return
        before, self._last = self._last, _sample(now)
        busy = 1 - (self._last.idle_s - before.idle_s) / (window_s * _CORES)
        wait_s = (self._last.waited_s - before.waited_s) / max(self._last.turns - before.turns, 1)
        self._load = max(busy, wait_s / _FULL_WAIT_S)
        wakes_per_s, self._wakes = self._wakes / window_s, 0
        wanted_s = max(rest_for(self._load), 4 * _SHORTEST_REST_S * (wakes_per_s > _MOST_WAKES_PER_S))
        wanted_s = min(wanted_s, window_s * _AMPLE_BYTES / max(self._read_bytes, 1))
        self._read_bytes = 0
        resting = self._rest_s >= _SHORTEST_REST_S
        if (
            wakes_per_s * self._rest_s < _FEWEST_BUSY_RESTS
            if resting
            else wakes_per_s * wanted_s < _WORTH_MERGING
        ):
            self._rest_s = 0
        else:
            # Halfway only, since every node on the machine reacts to the same load at once.
            self._rest_s = (self._rest_s + wanted_s) / 2
