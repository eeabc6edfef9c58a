"""Promises about requests and their answers."""

from bisect import bisect
from collections import Counter

from ..cluster import NO_ANSWER
from ..record import Note
from ..workload import TENANT
from .evidence import Evidence, Finding, Life

LIVE_WITHIN_S = 58


def acknowledgements_last(seen: Evidence) -> Finding:
    """Each reading shows the last change acknowledged before it, or one under way: never a refused one."""
    breaches, cases = [], 0
    for name in (stream["name"] for stream in seen.streams):
        changes = seen.changes[name]
        states = [None, *(change["answer"].get("version") for change in changes)]
        began, ended = ([change[key] for change in changes] for key in ("began", "ended"))
        for reading in seen.readings:
            allowed = states[bisect(ended, reading["asked"]) : bisect(began, reading["ended"]) + 1]
            shown = reading["rows"].get(name, {}).get("version")
            cases += 1
            if shown not in allowed:
                breaches.append(
                    f"{name} showed {shown} at {seen.record.when(reading['ended'])}, not {allowed}"
                )
    return Finding(cases, breaches, f"{sum(map(len, seen.changes.values()))} acknowledgements")


def keys_apply_once(seen: Evidence) -> Finding:
    """A repeated key gets its first answer, and versions count 1, 2, 3, however often a request was sent."""
    first = {change["key"]: change for changes in seen.changes.values() for change in changes}
    repeats = [write for write in seen.record.notes["write"] if write["action"] == "repeat"]
    breaches = [
        f"{repeat['key']} got {first[repeat['key']]['answer']}, then {repeat['status']} {repeat['answer']}"
        for repeat in repeats
        if repeat["answer"] != first[repeat["key"]]["answer"]
        and (repeat["status"] in (200, 201) or repeat["began"] > first[repeat["key"]]["ended"])
    ]
    for life in seen.lives:
        for expected, version in enumerate(life.versions, 1):
            if (number := version["answer"]["version"]) != expected:
                breaches.append(f"{life.name}: version {number} was acknowledged in place of {expected}")
                break
    doubted = sum(change["doubts"] > 0 for change in first.values())
    return Finding(len(repeats) + doubted, breaches, f"{doubted} were resent after an unknown outcome")


def misfits_are_refused(seen: Evidence) -> Finding:
    writes = [write for write in seen.record.notes["write"] if write["action"] in ("misfit", "invalid")]
    breaches = []
    for write in writes:
        reasons = write["answer"].get("reasons")
        explained = (
            write["status"] == 409 and reasons and all(r.get("code") and r.get("message") for r in reasons)
        )
        if explained and write.get("code"):
            explained = any(reason["code"] == write["code"] for reason in reasons)
        turned_down = write["status"] in (400, 404, 412, 422) and write["answer"].get("detail")
        if not (explained if write["action"] == "misfit" else turned_down):
            breaches.append(f"{write['name']}: {write['action']} got {write['status']} {write['answer']}")
    return Finding(len(writes), breaches)


def versions_go_live(seen: Evidence) -> Finding:
    """Rollouts that were cut short are finished, and `live_version` neither falls nor runs ahead."""
    breaches = [
        f"{name} was live ahead of its version, at {seen.record.when(reading['ended'])}"
        for reading in seen.readings
        for name, row in reading["rows"].items()
        if (row["live_version"] or 0) > row["version"]
    ]
    for life in seen.lives:
        highest, shown_at = 0, 0.0
        for row in life.readings:
            live = row["live_version"] or 0
            if live < highest and shown_at < row["asked"]:
                breaches.append(
                    f"{life.name}: live {live} after {highest}, at {seen.record.when(row['ended'])}"
                )
            if live > highest:
                highest, shown_at = live, row["ended"]
    last = seen.readings[-1]["rows"]
    breaches += [
        f"{name} ended as {row}" for name, row in last.items() if row["live_version"] != row["version"]
    ]
    return Finding(len(seen.readings), breaches)


def pauses_hold(seen: Evidence) -> Finding:
    """No version that was submitted under a pause is said to be live before that ends, even an equal one."""
    breaches, cases = [], 0
    for life in seen.lives:
        for start, end in seen.holds(life.name):
            latest = sum(version["began"] < start for version in life.versions)
            shown = [r["live_version"] or 0 for r in life.readings if start < r["asked"] and r["ended"] < end]
            cases += len(shown)
            if max(shown, default=0) > latest:
                when = seen.record.when(start)
                breaches.append(
                    f"{life.name}: paused at {when} with version {latest}, and {max(shown)} was live"
                )
    held_at = None
    for step in seen.record.notes["ledger"]:
        if step["action"] in ("pause", "resume"):
            held_at = step["read"]["version"] if step["action"] == "pause" else None
        if held_at and (step["live_version"] or 0) > held_at:
            when = seen.record.when(step["ended"])
            breaches.append(
                f"the ledger: paused with version {held_at}, and {step['live_version']} at {when}"
            )
            held_at = None
    return Finding(cases, breaches)


def errors_are_problems(seen: Evidence) -> Finding:
    """Every error that any client got over HTTP, even one that it went on to retry."""
    errors = seen.record.notes["error"]
    breaches = [
        f"{error['path']} got a bare {error['status']} in {error['type']} at {seen.record.when(error['at'])}"
        for error in errors
        if not error["is_problem"] or "application/problem+json" not in (error["type"] or "")
    ]
    return Finding(len(errors), breaches, str(dict(Counter(error["status"] for error in errors))))


def unknown_keys_are_errors(seen: Evidence) -> Finding:
    attempts = seen.record.notes["unknown_key"]
    breaches = [
        f"a stray key in {attempt['level']} got {attempt['status']} at {seen.record.when(attempt['ended'])}"
        for attempt in attempts
        if attempt["status"] not in (400, 422)
    ]
    return Finding(len(attempts), breaches)


def changes_are_audited(seen: Evidence) -> Finding:
    """Each acknowledged version has an event that names its author, whatever became of the leader."""
    events = (e for e in seen.record.notes["event"] if e["what"] == "acknowledged" and e["author"])
    audited = Counter((event["deployment"], event["version"]) for event in events)
    made = Counter((life.name, each["answer"]["version"]) for life in seen.lives for each in life.versions)
    return Finding(
        made.total(), [f"no event tells who made version {n} of {name}" for name, n in made - audited]
    )


def rollouts_end(seen: Evidence) -> Finding:
    """Each version is live within a minute, not counting time under a hold, in a stop or with no leader."""
    breaches, waits_s = [], []
    for life in seen.lives:
        for version in life.versions:
            waits_s.append(_unhindered_wait_s(seen, life, version))
            if waits_s[-1] >= LIVE_WITHIN_S:
                number, when = version["answer"]["version"], seen.record.when(version["ended"])
                breaches.append(f"{life.name}: version {number} of {when} waited {waits_s[-1]:.0f} s")
    return Finding(len(waits_s), breaches, f"at most {max(waits_s, default=0):.1f} s")


def _unhindered_wait_s(seen: Evidence, life: Life, version: Note) -> float:
    """From its acknowledgement to the last reading in which it was not yet live."""
    number, start = version["answer"]["version"], version["ended"]
    end = max([start, *(row["asked"] for row in life.readings if (row["live_version"] or 0) < number)])
    silences = seen.excuses.not_yet_given_up(seen.racks_of(life.name))
    return seen.unhindered_s(start, end, seen.holds(life.name) + silences)


def requests_are_answered(seen: Evidence) -> Finding:
    """Each gets a definite answer in the end. A deletion, a pause and a resumption are never turned down."""
    writes, holds = seen.record.notes["write"], seen.record.notes["hold"]
    turned_down = (hold for hold in holds if not set(hold["statuses"]) <= {200, 204})
    breaches = [f"{hold['name']}: a hold got {hold['statuses']}" for hold in turned_down]
    for write in writes:
        if write["status"] == NO_ANSWER:
            breaches.append(f"{write['name']}: no answer")
        elif write["action"] == "delete" and write["status"] not in (200, 204, 404):
            breaches.append(f"{write['name']}: a deletion got {write['status']}")
    return Finding(len(writes) + len(holds), breaches)


def limits_hold(seen: Evidence) -> Finding:
    samples = seen.record.notes["switches"]
    breaches = [
        f"{switch} had {-room} too many {resource} at {seen.record.when(sample['at'])}"
        for sample in samples
        for resource, (room, switch) in sample["least_room"].items()
        if room < 0
    ]
    return Finding(len(samples), breaches)


def tenants_are_apart(seen: Evidence) -> Finding:
    attempts, breaches = seen.record.notes["trespass"], []
    for attempt in attempts:
        foreign = [name for name in attempt["seen"] if "." in name and not name.startswith(f"{TENANT}.")]
        foreign += [stream["name"] for stream in seen.streams[:-2] if stream["name"] in attempt["seen"]]
        if foreign or (attempt["method"] != "LIST" and not 400 <= attempt["status"] < 500):
            breaches.append(f"{attempt['method']} {attempt['path']} got {attempt['status']} {foreign}")
    return Finding(len(attempts), breaches)


def maintenance_lasts(seen: Evidence) -> Finding:
    drains = seen.record.notes["drain"]
    breaches = [
        f"the drain at {seen.record.when(drain['at'])} got {drain['statuses']}"
        for drain in drains
        if max(drain["statuses"]) >= 300 or NO_ANSWER in drain["statuses"]
    ]
    return Finding(
        len(drains), breaches, f"{sum(drain['state'] == 'ready' for drain in drains)} became ready"
    )


def operations_end(seen: Evidence) -> Finding:
    """Changes of the fabric, upgrades, rotations and stops are accepted, end, and do what they say."""
    breaches, took = [], []
    for operation in seen.record.notes["operation"]:
        which = f"{operation['what']} at {seen.record.when(operation['at'])}"
        breaches += [f"{which}: {flaw}" for flaw in operation["flaws"]]
        took.append(f"{operation['what']} {operation['until'] - operation['at']:.0f} s")
    return Finding(len(took), breaches, ", ".join(took))


def drains_end(seen: Evidence) -> Finding:
    """Each is ready or blocked by the time that the operator stops waiting, which is after a minute."""
    drains, breaches = seen.record.notes["drain"], []
    for drain in (drain for drain in drains if drain["state"] not in ("ready", "blocked")):
        when, waited_s = seen.record.when(drain["at"]), drain["ready"] - drain["at"]
        breaches.append(f"the drain at {when} was {drain['state']} after {waited_s:.0f} s")
    return Finding(len(drains), breaches)
