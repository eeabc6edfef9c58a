"""Measures how many packets a second enter the fabric, and whether any are shed, from the racks' reports."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from tasuki.forwarding import NodeReport

_INTERVAL_S = 1.0
"""A rack reports its counts twice in this time."""


@dataclass(slots=True)
class TrafficMeter:
    """One leader's measurement. It reads 0 for the leader's first second, and too low after a restart."""

    pps: float = 0.0
    shed_s: float = -math.inf
    """When packets within their declared demand were last seen to be shed, since the fabric was too slow."""
    _entered: int = 0
    _shed: int = 0
    _read_s: float = -math.inf

    def read(self, now_s: float, reports: Iterable[NodeReport | None]) -> None:
        if 0 <= (elapsed_s := now_s - self._read_s) < _INTERVAL_S:
            return
        counts = [each for report in reports if report for each in report.counts.values()]
        entered, shed = (sum(each.get(key, 0) for each in counts) for key in ("entered", "fabric_overload"))
        self.pps = max(0.0, (entered - self._entered) / elapsed_s)
        if shed > self._shed:
            self.shed_s = now_s
        self._entered, self._shed, self._read_s = entered, shed, now_s
