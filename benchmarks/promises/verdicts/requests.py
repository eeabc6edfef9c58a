"""Promises about requests and their answers."""

from bisect import bisect
from itertools import pairwise

from ..cluster import NO_ANSWER
from ..workload import TENANT
from .evidence import Evidence, Finding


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
    """A repeated key gets its first answer, and versions rise by one, however often a request was sent."""
    first = {change["key"]: change for changes in seen.changes.values() for change in changes}
    repeats = [write for write in seen.record.notes["write"] if write["action"] == "repeat"]
    breaches = [
        f"{repeat['key']} got {first[repeat['key']]['answer']}, then {repeat['status']} {repeat['answer']}"
        for repeat in repeats
        if repeat["answer"] != first[repeat["key"]]["answer"]
        and (repeat["status"] in (200, 201) or repeat["began"] > first[repeat["key"]]["ended"])
    ]
    for name, changes in seen.changes.items():
        for before, after in pairwise(change["answer"].get("version") for change in changes):
            if before and after and after != before + 1:
                breaches.append(f"{name}: version {after} was acknowledged after {before}")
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
        turned_down = write["status"] in (400, 404, 412, 422) and write["answer"].get("detail")
        if not (explained if write["action"] == "misfit" else turned_down):
            breaches.append(f"{write['name']}: {write['action']} got {write['status']} {write['answer']}")
    return Finding(len(writes), breaches)


def versions_go_live(seen: Evidence) -> Finding:
    """Rollouts that were cut short are finished, and `live_version` neither falls nor runs ahead."""
    breaches, highest = [], {}
    lasting = {stream["name"] for stream in seen.streams if not stream["transient"]}
    for reading in seen.readings:
        for name, row in reading["rows"].items():
            live, (before, then) = row["live_version"] or 0, highest.get(name, (0, 0))
            if live > row["version"] or (name in lasting and live < before and then < reading["asked"]):
                breaches.append(
                    f"{name}: live {live} after {before}, at {seen.record.when(reading['ended'])}"
                )
            if live > before:
                highest[name] = live, reading["ended"]
    last = seen.readings[-1]["rows"]
    breaches += [
        f"{name} ended as {row}" for name, row in last.items() if row["live_version"] != row["version"]
    ]
    breaches += [f"{w['name']}: no answer" for w in seen.record.notes["write"] if w["status"] == NO_ANSWER]
    return Finding(len(seen.readings), breaches)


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
