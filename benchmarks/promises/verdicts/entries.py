"""Promises about writes of entries. Write n makes a packet show n, and one that met half a write shows 0."""

import math

import numpy as np

from ..probes import CONTROLLED
from ..record import Note
from ..sharded import SHARDED
from .evidence import Evidence, Finding, spread
from .reach import wrongly_named_ports

ANSWERED_WITHIN_S = 5  # Beyond this a write has waited, even on a busy machine.
OWN_DOING_S = 25  # The most that one undo or rotation excuses.
ROUTED_WITHIN_S = 10  # From a host's failure, or from when there is a leader again.


def _arrivals(seen: Evidence) -> dict[str, np.ndarray]:
    """For each deployment that is written to, the serials of its packets that arrived."""
    return {
        stream["name"]: np.flatnonzero((seen.record.sent["stream"] == index) & (seen.fates.copies > 0))
        for index, stream in enumerate(seen.streams)
        if stream["is_written"]
    }


def writes_are_whole(seen: Evidence) -> Finding:
    serials = np.concatenate(list(_arrivals(seen).values()))
    return Finding(len(serials), seen.bunches(serials[seen.fates.count[serials] == 0], "met half a write"))


def _is_live_at(write: Note, port: int | None) -> bool:
    """A 202 must name some port, and speaks for all others."""
    named = write["answer"].get("unreachable_ports") if write["status"] == 202 else None
    return write["status"] == 200 or bool(named and port not in named)


def writes_are_live(seen: Evidence) -> Finding:
    """A packet shows no older write than was answered when it was sent, and none that was not yet made."""
    breaches, cases = [], 0
    for name, serials in _arrivals(seen).items():
        writes = seen.entry_writes(name)
        oldest, ports = np.ones(len(serials), int), seen.entry_ports[serials]
        for port in np.unique(ports).tolist():
            answered = {
                shows: write["ended"] for shows, write in enumerate(writes, 2) if _is_live_at(write, port)
            }
            before = np.searchsorted(list(answered.values()), seen.informed_until[serials[ports == port]])
            oldest[ports == port] = np.array([1, *answered])[before]
        newest = 1 + np.searchsorted([write["began"] for write in writes], seen.fates.arrived[serials])
        shown = seen.fates.count[serials]
        breaches += seen.bunches(serials[(shown > 0) & (shown < oldest)], "missed an answered write")
        breaches += seen.bunches(serials[shown > newest], "met a write that nobody had made")
        stream = next(each for each in seen.streams if each["name"] == name)
        racks = next(iter(stream["versions"].values()))[0]["ends"]
        breaches += [line for write in writes for line in wrongly_named_ports(seen, write, racks)][:1]
        cases += len(serials)
    return Finding(cases, breaches)


def _taken_by_edits(seen: Evidence, name: str, until: float) -> float:
    """The most revisions that edits can have taken by then.

    Each attempt may take one if it changes its file's rows, as only those of `SHARDED` do, or if it is made
    behind a pause, where it writes the rows that serve again. So does one that overtakes such a version
    between the resume and its flip.
    """
    if name == SHARDED:
        return math.inf
    holds = [hold for hold in seen.record.notes["hold"] if hold["name"] == name]
    flips = [e for e in seen.record.notes["event"] if (e["what"], e["deployment"]) == ("flipped", name)]
    taken, held_until = 0, -math.inf
    for edit in seen.record.notes["write"]:
        if edit["name"] != name or edit["action"] != "edit" or edit["began"] >= until:
            continue
        is_paused = any(hold["at"] < edit["ended"] and edit["began"] < hold["until"] for hold in holds)
        if is_paused or edit["began"] < held_until:
            taken += 1 + edit.get("doubts", 0)
            if version := edit["answer"].get("version"):
                held_until = min((e["at_s"] for e in flips if e["version"] >= version), default=math.inf)
    return taken


def _is_numbered(seen: Evidence, name: str, revision: int, writes: int, at: float) -> bool:
    return revision == writes or 0 < revision - writes <= _taken_by_edits(seen, name, at)


def _revision_answered_before(seen: Evidence, read: Note) -> int:
    if read["name"] != SHARDED:
        return read["writes"]
    earlier = seen.entry_writes(SHARDED)[: read["writes"]]
    return max([read["writes"], *(write["answer"].get("revision", 0) for write in earlier)])


def writes_last(seen: Evidence) -> Finding:
    """Each write deletes the rows of the one before, so it is refused after a loss or a repeat.

    Every tenth is followed by a read, which must show just its rows. P4Runtime's answers have no revision.
    """
    breaches, took_s = [], []
    for name in _arrivals(seen):
        last = 0
        for number, write in enumerate(seen.entry_writes(name), 1):
            revision = write["answer"].get("revision", number)
            is_next = revision > last and _is_numbered(seen, name, revision, number, write["ended"])
            if not _is_live_at(write, None) or not is_next:
                when = seen.record.when(write["began"])
                breaches.append(f"{name}: write {number}, at {when}, got {write['status']} {write['answer']}")
                break
            last = revision
            took_s.append(write["ended"] - write["began"])
    for held in seen.record.notes["entries"]:
        if not held["are_the_last_written"] or not _is_numbered(
            seen, held["name"], held["revision"], _revision_answered_before(seen, held), held["at"]
        ):
            breaches.append(f"at {seen.record.when(held['at'])} the entries were others: {held}")
    return Finding(len(took_s), breaches, spread(took_s))


def _hindrances(seen: Evidence, name: str) -> list[tuple[float, float]]:
    """Its writes may wait for a leader, for routes round a host or a rack of its own, or for an undo.

    A controller also has to connect again once its token has been replaced.
    """
    spans, allowed = list(seen.excuses.outages), seen.excuses
    racks = {
        end for s in seen.streams if s["name"] == name for v in s["versions"].values() for end in v[0]["ends"]
    }
    for failure in allowed.failures:
        if (racks | allowed.hosts(name, failure)).intersection(failure["names"]):
            led = max(
                [
                    failure["at"],
                    *(until for since, until in allowed.silences if since < failure["at"] + ROUTED_WITHIN_S),
                ]
            )
            spans.append((failure["at"], led + ROUTED_WITHIN_S))
    rotations = (each for each in seen.record.notes["operation"] if each["what"] == "rotation")
    own = [(each["at"], each["until"] + ANSWERED_WITHIN_S) for each in rotations if name == CONTROLLED]
    undos = (write for write in seen.record.notes["write"] if write["name"] == name and "restored" in write)
    own += [(undo["began"], undo["ended"]) for undo in undos]
    return spans + [(max(since, until - OWN_DOING_S), until) for since, until in own]


def writes_end(seen: Evidence) -> Finding:
    """A write waits only for a leader, and for routes round its own dead host. Nobody else's holds it."""
    breaches, waits_s = [], []
    for name in _arrivals(seen):
        hindrances = _hindrances(seen, name)
        for write in seen.entry_writes(name):
            waits_s.append(seen.unhindered_s(write["began"], write["ended"], hindrances))
            if waits_s[-1] > ANSWERED_WITHIN_S:
                breaches.append(
                    f"{name}: the write of {seen.record.when(write['began'])} waited {waits_s[-1]:.0f} s"
                )
    return Finding(len(waits_s), breaches, f"at most {max(waits_s, default=0):.1f} s")
