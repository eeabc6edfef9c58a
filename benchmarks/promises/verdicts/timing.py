"""How long things take. A miss may be a busy machine's. All but a leader's succession are targets."""

import math
from collections import Counter, defaultdict

from ..machines import CONTROL_MACHINES
from ..record import Note
from . import excuses
from .evidence import Evidence, Finding, spread

TRAFFIC_BACK_S = 0.2
COPIES_BACK_S = 30
SUCCESSOR_PROMISED_S = {"kill": 0.3, "pause": 3.5, "cut": 3.5}
SILENCE_BEFORE_A_BID_S = {"kill": 0.3, "pause": 3.5, "cut": 3.5}
POLLS_S = 0.2  # One to see the leader's last write, and one to see that the silence is over.
STORE_ELECTION_S = 1  # A cut may take etcd's leader too.
GREETED_WITHIN_S = 1  # A new leader gives the controllers this long to answer.
REPORTS_DUE_S = 5  # A new leader answers once the nodes have reported, or after this long.


def _within(seen: Evidence, waits: list[tuple[Note, float]], limit_s: float) -> Finding:
    breaches = [
        f"{wait_s:.3f} s after {fault['names'][0]} at {seen.record.when(fault['at'])}"
        for fault, wait_s in waits
        if wait_s > limit_s
    ]
    return Finding(len(waits), breaches, spread([wait_s for _, wait_s in waits]))


def _lone_kills(seen: Evidence) -> list[Note]:
    kills = [f for f in seen.excuses.failures if f["role"] == "switch" and f["how"] != "pause"]
    return [kill for kill in kills if len(kill["names"]) == 1]


def _after_the_election(taking_over_s: float) -> dict[str, float]:
    """By kind of fault: the election's timers, and the time that the winner gets to take over."""
    return {
        how: silence_s + POLLS_S + STORE_ELECTION_S * (how == "cut") + taking_over_s
        for how, silence_s in SILENCE_BEFORE_A_BID_S.items()
    }


def _successions(seen: Evidence, due_s: dict[str, float], *, only_alone: bool) -> Finding:
    """By when the successor was last asked and did not lead, or a second before it first answered.

    It is due after the time that `due_s` has for the kind of fault. A fault that ended sooner than that, with
    no successor yet, is no case.
    """
    breaches, waits_s, all_faults = [], defaultdict(list), seen.record.notes["fault"]
    for note in seen.record.notes["succession"]:
        faults = (f for f in all_faults if f["role"] == "leader" or "cut" in f)
        fault = min((f for f in faults if f["at"] >= note["at"]), key=lambda f: f["at"], default=None)
        if not fault or ("cut" in fault and not set(CONTROL_MACHINES) <= set(fault["cut"]["from"])):
            continue
        how, ended = fault["how"], min(note["succeeded"], fault["until"])
        if only_alone and (
            how == "cut" or sum(f["at"] < ended and fault["at"] < f["until"] for f in all_faults) > 1
        ):
            continue
        wait_s = max(note["refused"], ended - excuses.CRASH_S) - fault["struck"]
        if wait_s > due_s[how] or note["succeeded"] < math.inf:
            waits_s[how].append(wait_s)
        if wait_s > due_s[how]:
            when = seen.record.when(fault["at"])
            breaches.append(f"no other led for {wait_s:.2f} s after the {how} at {when}")
    remark = "; ".join(f"{how}: {spread(waits)}" for how, waits in waits_s.items())
    return Finding(sum(map(len, waits_s.values())), breaches, remark)


def leaders_are_replaced(seen: Evidence) -> Finding:
    return _successions(seen, _after_the_election(REPORTS_DUE_S), only_alone=False)


def successors_lead_in_time(seen: Evidence) -> Finding:
    """A known issue breaks this in every run, so `leaders_are_replaced` tells whether it has grown worse."""
    return _successions(seen, SUCCESSOR_PROMISED_S, only_alone=False)


def successors_are_prompt(seen: Evidence) -> Finding:
    """If only the leader has failed, its successor has no missing report to wait for."""
    return _successions(seen, _after_the_election(GREETED_WITHIN_S), only_alone=True)


def edits_resume(seen: Evidence) -> Finding:
    writes = [write for changes in seen.changes.values() for write in changes if write["action"] == "edit"]
    waits = []
    for fault in seen.record.notes["fault"]:
        later = [write["ended"] for write in writes if write["asked"] > fault["struck"]]
        if (fault["role"], fault["how"]) == ("leader", "kill") and later:
            waits.append((fault, min(later) - fault["at"]))
    return _within(seen, waits, excuses.FAIL_OVER_S)


def traffic_returns(seen: Evidence) -> Finding:
    """From the kill to the sending of the last packet that was lost though it had a path."""
    lost = seen.record.sent["at"][seen.losses[excuses.AT_CRASH] + seen.losses[excuses.AFTER_ONE]]
    waits = []
    for kill in _lone_kills(seen):
        if len(seen.excuses.failures_around(kill["at"], kill["at"] + 2)) == 1 or kill["how"] == "kill":
            waits.append((kill, lost[lost < kill["at"] + 3].max(initial=kill["at"]) - kill["at"]))
    return _within(seen, waits, TRAFFIC_BACK_S)


def copies_return(seen: Evidence) -> Finding:
    """Until each deployment that had a copy on the switch is next seen with all of its copies loaded."""
    waits = []
    for kill in _lone_kills(seen):
        ends = []
        for stream in (stream for stream in seen.streams if not stream["transient"]):
            notes = seen.excuses.copies[stream["name"]]
            before = [note["loaded"] for note in notes if note["ended"] < kill["at"]]
            if before and any(kill["names"][0] in hosts for hosts in before[-1]):
                whole = (
                    n["ended"]
                    for n in notes
                    if n["asked"] > kill["at"] and _is_whole(n, kill, stream["copies"])
                )
                ends.append(next(whole, seen.readings[-1]["ended"]))
        waits += [(kill, max(ends) - kill["at"])] if ends else []
    return _within(seen, waits, COPIES_BACK_S)


def _is_whole(note: Note, kill: Note, copies: int) -> bool:
    dead = set(kill["names"]) if note["asked"] < kill["until"] else set()
    return all(len(set(hosts) - dead) >= copies for hosts in note["loaded"])


def good_edits_pass(seen: Evidence) -> Finding:
    edits = [write for write in seen.record.notes["write"] if write["action"] == "edit"]
    breaches = [
        f"{edit['name']}, {seen.record.when(edit['began'])}: {edit['status']} {edit['answer'].get('detail')}"
        for edit in edits
        if edit["status"] not in (200, 201) and not seen.is_refused_for_a_drained_rack(edit)
    ]
    waits = []
    for name in (stream["name"] for stream in seen.streams[:-2]):
        for write, live in zip(seen.versions(name)[1:], seen.live_at(name)[1:], strict=True):
            if not any(start < live and write["began"] < end for start, end in seen.holds(name)):
                waits.append((live - write["began"], name, write["began"]))
    summary = f"the workload's {len(waits)}, submit to live: {spread([took_s for took_s, _, _ in waits])}"
    return Finding(len(edits), breaches, summary + (_explain_wait(seen, *max(waits)) if waits else ""))


def _explain_wait(seen: Evidence, took_s: float, name: str, began: float) -> str:
    """Says what the status of an edit named most often while it was not live."""
    meanwhile = [reading for reading in seen.readings if began < reading["asked"] < began + took_s]
    awaited = Counter(
        reading["rows"].get(name, {}).get("waiting_for") or "an answer" for reading in meanwhile
    )
    most_often = awaited.most_common(1)[0][0] if awaited else "a leader"
    return f"; the worst, of {name} at {seen.record.when(began)}, mostly waited for {most_often}"


def describe_losses(seen: Evidence) -> list[str]:
    lines = [f"lost {circumstance}: {len(lost)}" for circumstance, lost in seen.losses.items() if lost]
    times = seen.record.sent["at"]
    for failure in (failure for failure in seen.excuses.failures if len(failure["names"]) > 2):
        lines.append(f"{len(failure['names'])} nodes, {failure['how']} at {seen.record.when(failure['at'])}:")
        for circumstance, lost in seen.losses.items():
            after = times[lost] - failure["at"]
            after = after[(after > -excuses.CRASH_S) & (after < failure["back"] - failure["at"])]
            lines += (
                [f"  {len(after)} lost {circumstance}, the last after {after.max():.2f} s"]
                if len(after)
                else []
            )
    delays = (seen.fates.arrived - times)[seen.fates.copies > 0]
    return [*lines, f"delay of the {len(delays)} that arrived, of {len(times)}: {spread(delays.tolist())}"]


def describe_faults(seen: Evidence) -> str:
    return str(dict(Counter(f"{fault['how']} {fault['role']}" for fault in seen.record.notes["fault"])))
