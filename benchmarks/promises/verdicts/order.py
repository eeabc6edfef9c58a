"""The promise that flips, edits and drains reorder nothing, held against each flow's order of arrival."""

from collections import defaultdict
from itertools import combinations

import numpy as np

from ..record import Note
from .evidence import Evidence, Finding
from .excuses import CRASH_S
from .waiting import COUNTS_LAG_S

_FLIPS = ("flipped", "detoured", "stranded")
_HEARD_WITHIN_S = 0.1  # From a flip's event until the rack takes the new routes.
_IN_FLIGHT_S = 0.5  # A packet that took no longer has not waited for a failure to be noticed.
_NO_FAILURE = "with none of their nodes failed"


def _overtaken(seen: Evidence, index: int) -> np.ndarray:
    """The serials of packets that arrived after a later one of their flow, at the same rack."""
    serials = seen.sent_between(index, -np.inf, np.inf)
    serials = serials[(seen.fates.copies[serials] > 0) & seen.served[serials]]
    flows, overtaken = seen.record.sent["flow"][serials], [serials[:0]]
    for flow in np.unique(flows):
        ends = {tuple(each[flow]["ends"]) for each in seen.streams[index]["versions"].values()}
        if len({pair for pair in ends if all(pair)}) == 1:
            own = serials[flows == flow]
            arrived = seen.fates.arrived[own]
            overtaken.append(own[arrived > np.minimum.accumulate(arrived[::-1])[::-1]])
    return np.concatenate(overtaken)


def _cause(seen: Evidence, name: str, serial: int) -> str:
    """Empty if a failure or a return, or the repair that follows each, may have let a later packet pass."""
    sent, arrived = seen.record.sent["at"][serial], seen.fates.arrived[serial]
    failures = [
        failure
        for failure in seen.excuses.failures
        if any(since < arrived and sent < until for since, until in seen.excuses.repair_spans(failure))
    ]
    if not failures:
        return "though no node had lately failed or returned"
    return "" if any(seen.excuses.hits(name, f) for f in failures) else "with none of their nodes failed"


def flows_keep_order(seen: Evidence) -> Finding:
    """A flow reaches its port in order, unless a node on its routes has lately failed or returned.

    Order at a register has no such excuse: see `registers_keep_count`.
    """
    by_cause = defaultdict(list)
    for index, stream in enumerate(seen.streams):
        for serial in _overtaken(seen, index):
            by_cause[_cause(seen, stream["name"], serial)].append(serial)
    remark = f"{len(by_cause.pop('', ()))} were passed after a node had failed or returned"
    breaches = [line for why, some in by_cause.items() for line in seen.bunches(some, f"were passed {why}")]
    return Finding(int(seen.fates.copies.sum()), breaches, remark)


def _first_overtaker_sent(seen: Evidence, serial: int) -> float:
    at, stream, flow = seen.record.sent[serial].tolist()
    later = seen.sent_between(stream, at, seen.fates.arrived[serial])
    later = later[(seen.record.sent["flow"][later] == flow) & (seen.fates.copies[later] > 0)]
    ahead = later[seen.fates.arrived[later] < seen.fates.arrived[serial]]
    return seen.record.sent["at"][ahead].min(initial=seen.fates.arrived[serial])


def _cause_beside_flips(seen: Evidence, name: str, serial: int, flips: np.ndarray) -> str:
    """Empty if a backup, or a hop that returned, may have taken the first packet that passed this one."""
    sent, arrived = seen.record.sent["at"][serial], seen.fates.arrived[serial]
    failures = [f for f in seen.excuses.failures_around(sent, arrived) if seen.excuses.hits(name, f)]
    if not failures:
        return _NO_FAILURE
    if ((sent < flips) & (flips + _HEARD_WITHIN_S < _first_overtaker_sent(seen, serial))).any():
        return "across a flip, in a failure"
    turns = [at for failure in failures for at in (failure["at"], failure["until"])]
    if not any(sent < at + CRASH_S and at < arrived for at in turns):
        return "though no node had just failed or returned"
    return ""


def _late_readings(seen: Evidence, index: int) -> list[list[Note]]:
    """By life, the readings that show `late`. A release with no such count has none."""
    lives = (life for life in seen.lives if life.stream == index)
    return [rows for life in lives if (rows := [row for row in life.readings if row.get("late") is not None])]


def _rise_of_late(readings: list[Note], since: float, until: float) -> int:
    """The most that can have been counted between two moments."""
    before = max((row["late"] for row in readings if row["ended"] < since), default=0)
    complete = (
        row["late"]
        for row in readings
        if row.get("counts_age_s") is not None and row["asked"] - row["counts_age_s"] > until + COUNTS_LAG_S
    )
    return min(complete, default=max(row["late"] for row in readings)) - before


def _not_counted_as_late(seen: Evidence, lives: list[list[Note]], held_up: list[int]) -> list[int]:
    """The packets of each stretch of time in which `late` rose by less than their number.

    `late` is an upper bound, so its surplus from one failure must not excuse the packets of another.
    """
    serials = np.sort(np.array(held_up, int))
    sent, arrived = seen.record.sent["at"][serials], np.maximum.accumulate(seen.fates.arrived[serials])
    bounds = [0, *(np.flatnonzero(sent[1:] > arrived[:-1] + CRASH_S) + 1), len(serials)] if held_up else []
    is_uncounted = np.zeros(len(serials), bool)
    for first, end in combinations(bounds, 2):
        if end - first > sum(_rise_of_late(rows, sent[first], arrived[end - 1]) for rows in lives):
            is_uncounted[first:end] = True
    return serials[is_uncounted].tolist()


def flips_keep_order(seen: Evidence) -> Finding:
    """No flip reorders a flow, not even one that repairs a failure, unless the packet is counted as `late`.

    Uncounted, a packet may be passed only in flight, as a node on its own routes fails or returns.
    """
    by_cause = defaultdict(list)
    for index, name in enumerate(stream["name"] for stream in seen.streams):
        events = (event for event in seen.record.notes["event"] if event["deployment"] == name)
        flips = np.array([event["at_s"] for event in events if event["what"] in _FLIPS])
        lives, held_up = _late_readings(seen, index), []
        for serial in _overtaken(seen, index):
            cause = _cause_beside_flips(seen, name, serial, flips)
            has_waited = seen.fates.arrived[serial] - seen.record.sent["at"][serial] > _IN_FLIGHT_S
            must_be_counted = lives and cause != _NO_FAILURE and (cause or has_waited)
            (held_up if must_be_counted else by_cause[cause]).append(serial)
        uncounted = _not_counted_as_late(seen, lives, held_up)
        by_cause["and not counted as late"] += uncounted
        by_cause[""] += set(held_up).difference(uncounted)
    remark = f"{len(by_cause.pop('', ()))} were overtaken as a node failed or returned, or counted as late"
    breaches = [
        line for why, some in by_cause.items() for line in seen.bunches(some, f"were overtaken {why}")
    ]
    return Finding(int(seen.fates.copies.sum()), breaches, remark)
