"""Promises about writes of entries. Write n makes a packet show n, and one that met half a write shows 0."""

import numpy as np

from .evidence import Evidence, Finding, spread


def _arrivals(seen: Evidence) -> np.ndarray:
    """The serials of the written deployment's packets that arrived."""
    written = [index for index, stream in enumerate(seen.streams) if stream["is_written"]]
    return np.flatnonzero(np.isin(seen.record.sent["stream"], written) & (seen.fates.copies > 0))


def writes_are_whole(seen: Evidence) -> Finding:
    serials = _arrivals(seen)
    return Finding(len(serials), seen.bunches(serials[seen.fates.count[serials] == 0], "met half a write"))


def writes_are_live(seen: Evidence) -> Finding:
    """A packet shows no older write than was answered when it was sent, and none that was not yet made."""
    serials, writes = _arrivals(seen), seen.record.notes["entry_write"]
    answered = [write["ended"] for write in writes if write["status"] == 200]
    oldest = 1 + np.searchsorted(answered, seen.record.sent["at"][serials])
    newest = 1 + np.searchsorted([write["began"] for write in writes], seen.fates.arrived[serials])
    shown = seen.fates.count[serials]
    breaches = seen.bunches(serials[(shown > 0) & (shown < oldest)], "missed an answered write")
    breaches += seen.bunches(serials[shown > newest], "met a write that nobody had made")
    return Finding(len(serials), breaches)


def writes_last(seen: Evidence) -> Finding:
    """Each write deletes the rows of the one before, so it is refused after a loss or a repeat."""
    writes, breaches = seen.record.notes["entry_write"], []
    for revision, write in enumerate(writes, 1):
        if write["status"] != 200 or write["answer"]["revision"] != revision:
            when = seen.record.when(write["began"])
            breaches.append(f"write {revision}, at {when}, got {write['status']} {write['answer']}")
    for held in seen.record.notes["entries"]:
        if not held["are_the_last_written"] or held["revision"] != len(writes):
            breaches.append(f"after {len(writes)} writes the entries were others: {held}")
    return Finding(len(writes), breaches, spread([write["ended"] - write["began"] for write in writes]))
