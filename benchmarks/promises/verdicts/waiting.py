"""Which of a deployment's missing packets a status may show as `waiting`, instead of as dropped."""

import numpy as np

from ..record import Note
from . import excuses
from .evidence import Evidence, Life

COUNTS_LAG_S = 5
BUFFERING_S = 21  # The documents say "about 20 s".


def ends_of_waits(seen: Evidence, life: Life, due: np.ndarray) -> np.ndarray:
    """When lost packets were dropped at the latest, in order, if they would be `due` but for a wait.

    A packet waits only while a node of its deployment is silent. The cluster knows of any other death.
    """
    ends = due.copy()
    for failure in sorted(seen.excuses.failures, key=lambda each: each["at"]):
        if (failure["how"] == "pause" or "cut" in failure) and seen.excuses.hits(life.name, failure):
            until = min(failure["back"], failure.get("given_up", np.inf))
            is_caught = (failure["at"] - excuses.CRASH_S < ends) & (ends < until)
            ends[is_caught] = np.minimum(due[is_caught] + BUFFERING_S, until)
    return np.sort(ends)


def waiting_in_vain(seen: Evidence, life: Life) -> list[int]:
    """At each reading, what is left of `waiting` without the packets that it must show and that arrived."""
    own = seen.sent_between(life.stream, life.live, life.end)
    own = own[seen.fates.copies[own] > 0]
    for failure in seen.excuses.failures:  # A silent rack cannot say what its hosts have sent.
        at = seen.record.sent["at"][own]
        is_caught = (failure["at"] < seen.fates.arrived[own]) & (at < failure["back"])
        own = own[~(is_caught & seen.with_an_end_at(failure["names"], 0)[own])]
    sent_at, arrived = seen.record.sent["at"][own], seen.fates.arrived[own]

    def left(row: Note) -> int:
        held = ((sent_at < row["asked"] - COUNTS_LAG_S) & (arrived > row["ended"])).sum()
        return max(0, (row.get("waiting") or 0) - held // seen.streams[life.stream]["fan_out"])

    return list(map(left, life.readings))


def most_not_delivered(seen: Evidence, life: Life) -> list[int]:
    """At each reading, how many packets had been sent, and had not arrived when its counts were taken."""
    own = seen.sent_between(life.stream, life.since, np.inf)
    sent_at, arrived = (
        seen.record.sent["at"][own],
        np.sort(seen.fates.arrived[own[seen.fates.copies[own] > 0]]),
    )
    return [
        np.searchsorted(sent_at, row["ended"])
        - np.searchsorted(arrived, row["asked"] - (row.get("stale_counts_s") or COUNTS_LAG_S))
        for row in life.readings
    ]
