"""What one leader has heard from the nodes. None of it is stored: a new leader listens afresh."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from tasuki.forwarding import NodeReport

_FEWEST_IN_A_BURST, _BURST_S = 8, 1.0
_LULL_S = 0.25


@dataclass(frozen=True)
class Observed:
    """Each node's latest report, and since when those in `down` have been out of reach.

    `back` has how long each node was out of reach the last time. A report may be stale, and a node
    that is down may be alive. Neither may cost a right answer. `before_restart` has the last report of
    each node's previous boot, which may have been replaced before the planner saw it.
    """

    reports: Mapping[str, NodeReport] = field(default_factory=dict)
    down: Mapping[str, float] = field(default_factory=dict)
    back: Mapping[str, float] = field(default_factory=dict)
    before_restart: Mapping[str, NodeReport] = field(default_factory=dict)

    @cached_property
    def troubled(self) -> frozenset[int]:
        """The generations with a cut link or parked packets on any node. Most often there are none."""
        held = (each for report in self.reports.values() for each in report.generations.items())
        return frozenset(number for number, progress in held if progress.cut or progress.buffered)


class Observer:
    def __init__(self, nodes: Iterable[str]) -> None:
        self._unheard = set(nodes)
        self._reports: dict[str, NodeReport] = {}
        self._down: dict[str, float] = {}
        self._back: dict[str, float] = {}
        self._before_restart: dict[str, NodeReport] = {}

    @property
    def has_heard_of_all(self) -> bool:
        """Until then a silent node cannot be told from an empty one, and nothing may be planned."""
        return not self._unheard

    def is_amid_failures(self, now_s: float) -> bool:
        """Whether many nodes have just gone out of reach, and the news of more may be on its way."""
        ages_s = [age_s for since_s in self._down.values() if (age_s := now_s - since_s) < _BURST_S]
        return len(ages_s) >= _FEWEST_IN_A_BURST and 0 <= min(ages_s) < _LULL_S

    def observed(self) -> Observed:
        return Observed(dict(self._reports), dict(self._down), dict(self._back), dict(self._before_restart))

    def hear(self, node: str, report: NodeReport | None, now_s: float) -> bool:
        """None means out of reach. Says whether the planner should look at once."""
        self._unheard.discard(node)
        if report is None:
            self._down.setdefault(node, now_s)
            return True
        earlier, self._reports[node] = self._reports.get(node), report
        if earlier and earlier.boot != report.boot:
            self._before_restart[node] = earlier
        if node in self._down:
            self._back[node] = now_s - self._down.pop(node)
            return True
        return earlier is None or _standing(earlier) != _standing(report)


def _standing(report: NodeReport) -> object:
    """All of a report but its counts."""
    progress = {n: (p.phase, p.cut, p.down, p.took_over, p.buffered) for n, p in report.generations.items()}
    return report.boot, report.pipeline, report.reprogramming, report.rejected, progress
