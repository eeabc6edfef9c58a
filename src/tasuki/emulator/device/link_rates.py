"""Measures what a node sends on each link, for its reports.

A rate is replaced only once it is off by a tenth, so steady traffic adds nothing to the reports.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping

_SHORTEST_WINDOW_S = 1.5
_TOLERANCE = 0.1
_LEAST_MBPS = 0.01
"""Less than this is the nodes' own messages."""
_LOOK_AGAIN_S = 5.0


class LinkRates:
    """`sent_bytes` gives running totals by neighbour. `ask_for_report` leads to a call of `measure`."""

    def __init__(
        self, sent_bytes: Callable[[], Mapping[str, int]], ask_for_report: Callable[[], None]
    ) -> None:
        self._sent_bytes, self._ask_for_report = sent_bytes, ask_for_report
        self._totals: Mapping[str, int] = {}
        self._mbps: dict[str, float] = {}
        self._measured_s = time.monotonic()
        self._next_look: asyncio.TimerHandle | None = None

    def measure(self, now_s: float) -> dict[str, float]:
        """Return the rate to each neighbour that is sent anything."""
        if (window_s := now_s - self._measured_s) < _SHORTEST_WINDOW_S:
            return self._mbps
        totals, rates = self._sent_bytes(), {}
        for neighbour, total in totals.items():
            mbps = (total - self._totals.get(neighbour, 0)) * 8e-6 / window_s
            if mbps >= _LEAST_MBPS:
                shown = self._mbps.get(neighbour, 0.0)
                rates[neighbour] = shown if math.isclose(mbps, shown, rel_tol=_TOLERANCE) else round(mbps, 3)
        self._totals, self._mbps, self._measured_s = totals, rates, now_s
        self.close()
        if rates:  # A node with no traffic does not report, so the last rates would stand for ever.
            self._next_look = asyncio.get_running_loop().call_later(_LOOK_AGAIN_S, self._ask_for_report)
        return rates

    def close(self) -> None:
        if self._next_look:
            self._next_look.cancel()
