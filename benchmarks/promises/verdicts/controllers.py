"""Promises to a tenant's P4Runtime controllers. Their writes are also judged in `entries.py`."""

from ..record import Note
from .evidence import Evidence, Finding

CONNECT_WAITS_S = 30  # For so long `tasuki connect` repeats what is under way.
NOTICED_S = 5  # A silence is known only to within the time between two readings, and their time-outs.


def _may_give_up(seen: Evidence, note: Note) -> bool:
    """Whether the token was replaced, or for all of its wait there was no leader or a host was out."""
    at = note["at"]
    rotations = (each for each in seen.record.notes["operation"] if each["what"] == "rotation")
    if any(each["at"] < at < each["until"] + CONNECT_WAITS_S for each in rotations):
        return True
    if seen.excuses.leaderless_s(at - CONNECT_WAITS_S - NOTICED_S, at) > CONNECT_WAITS_S - NOTICED_S:
        return True
    has_waited = at - note.get("began", at) > CONNECT_WAITS_S - 1
    return has_waited and bool(
        seen.excuses.failures_around(at - 1, at) or seen.excuses.is_stopped(at - 1, at)
    )


def controllers_see_only_a_delay(seen: Evidence) -> Finding:
    """No stream ends, and no write of the primary's fails. One that applied twice would."""
    notes, breaches, is_in_doubt = seen.record.notes["controller"], [], False
    for note in notes:
        is_write = (note["what"], note["role"]) == ("write", "primary")
        has_failed = note["what"] == "end" or (is_write and note["code"] != "OK")
        if has_failed and not _may_give_up(seen, note) and not (is_write and is_in_doubt):
            which = f"the {note['role']}'s {'write' if is_write else 'stream'}"
            breaches.append(
                f"{which} ended at {seen.record.when(note['at'])}: {note['code']} {note['detail']}"
            )
        if is_write:
            is_in_doubt = has_failed and _may_give_up(seen, note)
    return Finding(sum(note["role"] == "primary" for note in notes), breaches)


def backups_stay_backups(seen: Evidence) -> Finding:
    """While the primary's stream is open, no other is ever told that it leads, or let in to write."""
    notes = sorted(seen.record.notes["controller"], key=lambda note: note["at"])
    breaches, cases, has_a_primary, last_at = [], 0, False, 0.0
    for note in notes:
        if note["role"] == "primary" and note["what"] in ("bid", "end"):
            has_a_primary = note["what"] == "bid"
        if note["role"] == "primary" or not has_a_primary:
            continue
        cases += 1
        was_let_in = note["what"] == "write" and note["code"] in ("OK", "UNKNOWN", "NOT_FOUND")
        if (was_let_in or note.get("is_primary")) and not _may_give_up(seen, note):
            if note["at"] > last_at + NOTICED_S:
                how = "was let in to write" if was_let_in else "was told that it leads"
                breaches.append(f"the {note['role']} {how} at {seen.record.when(note['at'])}")
            last_at = note["at"]
    return Finding(cases, breaches)
