"""Promises about the ports that stay in reach while a machine is silent."""

import numpy as np

from ..record import Note
from .evidence import Evidence, Finding, Life
from .requests import LIVE_WITHIN_S

NAMED_FOR_S = 15  # A port may still be called unreachable this long after its rack is back under a leader.


def reachable_means_live(seen: Evidence) -> Finding:
    """A packet meets no version older than one that was said to be reachable without naming its port."""
    delivered = seen.fates.copies > 0
    stale = np.flatnonzero(delivered & seen.fates.matches_live & ~seen.fates.matches_reachable)
    return Finding(int(delivered.sum()), seen.bunches(stale, "met a version older than the reachable one"))


def edits_reach_what_they_can(seen: Evidence) -> Finding:
    """Each version is soon live at every port in reach, and only ports that a fault has hit are named."""
    breaches, waits_s = [], []
    for life in seen.lives:
        for version in life.versions:
            number, start = version["answer"]["version"], version["ended"]
            behind = (
                row["asked"]
                for row in life.readings
                if (row.get("reachable_version") or row["live_version"] or 0) < number
            )
            waits_s.append(seen.unhindered_s(start, max([start, *behind]), seen.holds(life.name)))
            if waits_s[-1] >= LIVE_WITHIN_S:
                when = seen.record.when(start)
                breaches.append(f"{life.name}: version {number} of {when} waited {waits_s[-1]:.0f} s")
        breaches += _named_for_no_reason(seen, life)[:1]
    return Finding(len(waits_s), breaches, f"at most {max(waits_s, default=0):.1f} s")


def _named_for_no_reason(seen: Evidence, life: Life) -> list[str]:
    flows = (flow for each in seen.streams[life.stream]["versions"].values() for flow in each)
    racks, breaches = {flow.get("port"): flow["ends"][0] for flow in flows}, []
    for row in (row for row in life.readings if row.get("unreachable_ports")):
        for port in racks.keys() & row["unreachable_ports"]:
            if not _may_be_unreachable(seen, racks[port], row["asked"], row["ended"]):
                breaches.append(f"{life.name}: port {port} was named at {seen.record.when(row['asked'])}")
    return breaches


def wrongly_named_ports(seen: Evidence, write: Note, racks: list[str]) -> list[str]:
    """One line for each port in a 202 whose rack no fault had hit. `racks` are those of ports 1, 2 and on."""
    named = write["answer"].get("unreachable_ports", ()) if write["status"] == 202 else ()
    return [
        f"the 202 of {seen.record.when(write['ended'])} named port {port}, which was in reach"
        for port in named
        if not _may_be_unreachable(seen, dict(enumerate(racks, 1)).get(port), write["began"], write["ended"])
    ]


def _may_be_unreachable(seen: Evidence, rack: str | None, asked: float, answered: float) -> bool:
    since = asked - NAMED_FOR_S
    hit = {name for each in seen.excuses.failures_around(since, answered) for name in each["names"]}
    hit = hit.union(*(cut["cut"]["nodes"] for cut in seen.excuses.out_of_reach(since, answered)))
    return rack in hit or seen.excuses.is_stopped(since, answered)
