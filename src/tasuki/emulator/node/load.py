"""How busy the machine is, whoever makes it so."""

import os
from pathlib import Path
from typing import NamedTuple

from tasuki.emulator.node.batching import LONGEST_BATCH_S

# The packet rate does not show other programs on the machine, or a tenant's program that is unusually dear.
_CROWDED, _CROWDED_BATCH_S = 0.75, 0.02
# An owner's exports are batched by load, since each export wakes Python on the whole route to its
# standby.
_EXPORT_INTERVALS_S = ((0.55, 0.05), (0.3, 0.025), (0, 0.01))
# How long batches stay at their longest after a node has fallen behind for lack of a core.
_STARVED_FOR_S = 2.0
# A queue that stands for less than this is most often the burst after a flip.
_STARVED_FROM_S = 0.25
_WINDOW_S = 0.2
_FULL = 0.85
# A mean wait for a core that counts as full, for where a quota or an affinity hides the idle cores.
_FULL_WAIT_S = 0.004
_CORES = os.cpu_count() or 1

# Made once. A new Path interns its parts, and a forked node would come to copy the whole table of interned
# strings.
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


class MachineLoad:
    """The share of the machine that was busy between the last two times that anyone asked."""

    def __init__(self, now: float) -> None:
        self._last = _sample(now)
        self._load = self._recent_peak = self._starved_until = 0.0

    def is_full(self, now: float) -> bool:
        self._measure(now)
        return self._load > _FULL

    def is_crowded(self, now: float) -> bool:
        self._measure(now)
        return self._recent_peak >= _CROWDED

    def note_starved(self, stood_s: float, now: float) -> None:
        """Some node lacks a core, and its queue has stood for `stood_s`.

        Longer batches free cores at once.
        """
        if stood_s >= _STARVED_FROM_S:
            self._starved_until = now + _STARVED_FOR_S

    def least_batch_interval_s(self, now: float) -> float:
        """Returns the interval that a machine short of cores needs, however few packets it carries."""
        is_crowded = self.is_crowded(now)
        if now < self._starved_until:
            return LONGEST_BATCH_S
        return _CROWDED_BATCH_S if is_crowded else 0

    def export_interval_s(self, now: float) -> float:
        self._measure(now)
        load = max(self._recent_peak, 0)
        return next(interval_s for least_load, interval_s in _EXPORT_INTERVALS_S if load >= least_load)

    def _measure(self, now: float) -> None:
        if (window_s := now - self._last.at) < _WINDOW_S:
            return
        before, self._last = self._last, _sample(now)
        busy = 1 - (self._last.idle_s - before.idle_s) / (window_s * _CORES)
        wait_s = (self._last.waited_s - before.waited_s) / max(self._last.turns - before.turns, 1)
        self._load = max(busy, wait_s / _FULL_WAIT_S)
        # It falls slowly, since batching lowers the load, and every endpoint reacts to that at once.
        self._recent_peak = max(self._load, (min(self._recent_peak, 1) + self._load) / 2)
