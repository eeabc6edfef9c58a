"""Holds back writes that seem to hang or crash the switches, which other tenants share.

A switch that hangs ends itself, and restarts. If it had been fed records that no copy of their segment has
applied, those are *suspects*. Any switch may crash, so they are fed again at once. But each further time that
a switch dies with them, they wait longer. One copy that applies them clears them.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki.forwarding import NodeReport
from tasuki.forwarding.feeds import Feed

_WAITS_S = (0.0, 0.0, 10.0, 60.0, 600.0, 3600.0)
"""By the number of tries in a row that have ended in a restart."""

SegmentOfRelease = tuple[int | None, int]


class _UnansweredFeed(NamedTuple):
    boot: str
    through: int
    earlier_tries: int


@dataclass(slots=True)
class _SwitchHistory:
    """`applied` and `suspect` are revisions. Copies that were fed side by side make one of `fatal_tries`."""

    applied: int = 0
    suspect: int = 0
    fatal_tries: int = 0
    restarted_s: float = 0.0
    unanswered: dict[str, _UnansweredFeed] = field(default_factory=dict)

    @property
    def wait_s(self) -> float:
        return _WAITS_S[min(self.fatal_tries, len(_WAITS_S) - 1)]


class SuspectWrites:
    """Of one deployment, under one leader."""

    def __init__(self) -> None:
        self._histories: defaultdict[SegmentOfRelease, _SwitchHistory] = defaultdict(_SwitchHistory)

    @property
    def are_held_back(self) -> bool:
        return any(history.wait_s for history in self._histories.values())

    def must_hold_back(self, segment: SegmentOfRelease, feed: Feed, now_s: float) -> bool:
        history = self._histories[segment]
        is_untried = bool(feed.records) and feed.through > history.applied
        return is_untried and history.restarted_s <= now_s < history.restarted_s + history.wait_s

    def note_sent(self, segment: SegmentOfRelease, node: str, boot: str, feed: Feed) -> None:
        if feed.records:
            history = self._histories[segment]
            history.unanswered[node] = _UnansweredFeed(boot, feed.through, history.fatal_tries)

    def note_answer(self, segment: SegmentOfRelease, node: str, applied: int) -> None:
        history = self._histories[segment]
        history.unanswered.pop(node, None)
        history.applied = max(history.applied, applied)
        if history.applied >= history.suspect:
            history.fatal_tries = 0

    def note_restarts(self, reports: Mapping[str, NodeReport], now_s: float) -> None:
        for history in self._histories.values():
            for node, sent in list(history.unanswered.items()):
                if node in reports and reports[node].boot != sent.boot:
                    del history.unanswered[node]
                    if sent.through > history.applied and sent.earlier_tries == history.fatal_tries:
                        history.fatal_tries += 1
                        history.suspect, history.restarted_s = sent.through, now_s

    def keep_only(self, releases: Collection[int | None]) -> None:
        for segment in [each for each in self._histories if each[0] not in releases]:
            del self._histories[segment]
