"""Lost packets that the record shows to have been on their way still, when a later failure struck.

No promise bounds a packet's flight, and on a starved machine it takes over a second. But a longer flight is
never assumed: each of the signs below must be in the record.
"""

from collections import Counter

import numpy as np

from ..record import Note
from .evidence import Evidence
from .excuses import COUNTS_LAG_S, CRASH_S, READING_S


def caught_by_a_later_failure(seen: Evidence, serial: int) -> bool:
    at = seen.record.sent["at"][serial]
    return any(
        _stood_in_its_way(seen, serial, failure)
        and _was_next_in_line(seen, serial, failure["at"])
        and _another_took_as_long(seen, serial, failure["at"])
        and _nothing_was_dropped(seen, serial, failure["at"])
        and _was_counted_as_its_loss(seen, serial, failure)
        for failure in seen.excuses.failures
        if failure["at"] > at
    )


def _stream(seen: Evidence, serial: int) -> Note:
    return seen.streams[seen.record.sent["stream"][serial]]


def _ends(seen: Evidence, serial: int) -> list[list[str]]:
    """By flow, for this packet's deployment."""
    return [flow["ends"] for flow in next(iter(_stream(seen, serial)["versions"].values()))]


def _destination(seen: Evidence, serial: int) -> str:
    return _ends(seen, serial)[seen.record.sent["flow"][serial]][1]


def _delivered(seen: Evidence, serial: int) -> np.ndarray:
    streams = seen.record.sent["stream"]
    return np.flatnonzero((streams == streams[serial]) & (seen.fates.copies > 0))


def _stood_in_its_way(seen: Evidence, serial: int, failure: Note) -> bool:
    """What failed was the packet's destination, or had just been seen to host its deployment."""
    copies = seen.excuses.copies[_stream(seen, serial)["name"]]
    recent = [note for note in copies if failure["at"] - READING_S < note["ended"] < failure["at"]]
    hosts = {host for note in recent for segment in note["loaded"] for host in segment}
    return not (hosts | {_destination(seen, serial)}).isdisjoint(failure["names"])


def _was_next_in_line(seen: Evidence, serial: int, failed_at: float) -> bool:
    """Between its endpoints, those ahead were still arriving in the last second, and none behind had."""
    ends, flows, delivered = _ends(seen, serial), seen.record.sent["flow"], _delivered(seen, serial)
    alike = [flow for flow, pair in enumerate(ends) if pair == ends[flows[serial]]]
    line = delivered[np.isin(flows[delivered], alike)]
    ahead, behind = seen.fates.arrived[line[line < serial]], seen.fates.arrived[line[line > serial]]
    return bool(len(ahead) and ahead[-1] > failed_at - CRASH_S and (behind > failed_at).all())


def _another_took_as_long(seen: Evidence, serial: int, failed_at: float) -> bool:
    """A packet of its deployment, sent within a second of it, took as long as it would have had to."""
    sent_at, delivered = seen.record.sent["at"], _delivered(seen, serial)
    beside = delivered[np.abs(sent_at[delivered] - sent_at[serial]) < CRASH_S]
    return bool((seen.fates.arrived[beside] - sent_at[beside] >= failed_at - sent_at[serial]).any())


def _nothing_was_dropped(seen: Evidence, serial: int, failed_at: float) -> bool:
    """Its deployment's counts were read on either side of its sending, and stood still until the failure."""
    name, at = _stream(seen, serial)["name"], seen.record.sent["at"][serial]
    readings = [r for r in seen.readings if r["ended"] < failed_at and name in r["rows"]]
    before, since = [r for r in readings if r["ended"] <= at], [r for r in readings if r["ended"] > at]
    counts = [reading["rows"][name]["drops"] | {"program": 0} for reading in before[-1:] + since]
    return bool(before and since) and all(count == counts[0] for count in counts)


def _was_counted_as_its_loss(seen: Evidence, serial: int, failure: Note) -> bool:
    """The counts then rose by all that was lost from it to the failure, and for no other reason.

    A switch takes only what is inside it. What outlives it and is dropped later had a path, unless the
    destination is what failed.
    """
    sent, name = seen.record.sent, _stream(seen, serial)["name"]
    at, readings = sent["at"][serial], [r for r in seen.readings if name in r["rows"]]
    before = [r["rows"][name]["drops"] for r in readings if r["ended"] <= at]
    after = [r["rows"][name]["drops"] for r in readings if r["asked"] > failure["struck"] + COUNTS_LAG_S]
    if not (before and after):
        return False
    risen = Counter(after[0]) - Counter(before[-1])
    del risen["program"]
    reasons = {"switch_failure", *(["no_path"] if _destination(seen, serial) in failure["names"] else [])}
    meanwhile = (sent["stream"] == sent["stream"][serial]) & (at <= sent["at"]) & (sent["at"] < failure["at"])
    lost = meanwhile & (seen.fates.copies == 0) & ~seen.fates.droppable
    return risen.keys() <= reasons and risen.total() >= lost.sum()
