"""Promises about the backup that was taken last, under load, and restored when all else had been read."""

from bisect import bisect

from ..probes import depth_of
from ..record import Note
from ..workload import DROPPED
from .evidence import Evidence, Finding

REFUSED = 3


def backups_restore(seen: Evidence) -> Finding:
    """What comes back was so at one instant of the backup. It goes live, and carries its packets."""
    breaches, restores = [], seen.record.notes["restore"]
    for restore in restores:
        backup = [each for each in seen.record.notes["backup"] if each["code"] == 0][-1]
        if not restore["code"]:
            breaches += _not_one_instant(seen, backup, restore) + _wrong_packets(seen, restore)
            breaches += [f"{name} still waited for {what}" for name, what in restore["waiting"].items()]
        elif restore["code"] != REFUSED or not _met_another_fabric(seen, backup):
            breaches.append(f"the restore exited with {restore['code']}")
        elif restore["versions"] != restore["before"]:
            breaches.append(f"a refused restore left {restore['versions']} of {restore['before']}")
    return Finding(len(restores), breaches, f"{len(seen.record.notes['backup'])} backups")


def _met_another_fabric(seen: Evidence, backup: Note) -> bool:
    changes = (each for each in seen.record.notes["operation"] if each["what"] == "fabric")
    return any(each["at"] < backup["ended"] and backup["began"] < each["until"] for each in changes)


def _not_one_instant(seen: Evidence, backup: Note, restore: Note) -> list[str]:
    """Each thing that came back narrows the span in which the backup can have been taken."""
    histories = {}
    for name in (stream["name"] for stream in seen.streams):
        states = [None, *(change["answer"].get("version") for change in seen.changes[name])]
        histories[f"{name}'s version"] = (restore["versions"].get(name), states, seen.changes[name])
    for name, values in restore["values"].items():
        writes = seen.entry_writes(name)
        states = [[value] * depth_of(seen.record.setup["fabric"]) for value in range(1, len(writes) + 2)]
        histories[f"{name}'s entries"] = (values, states, writes)
    start, end = backup["began"], backup["ended"]
    for what, (found, states, changes) in histories.items():
        began, ended = [change["began"] for change in changes], [change["ended"] for change in changes]
        places = [n for n in range(bisect(ended, start), bisect(began, end) + 1) if states[n] == found]
        if not places:
            return [f"{what} came back as {found}, which is of no instant that the rest allows"]
        start, end = max([start, *began[: places[0]]]), min([end, *ended[places[-1] :]])
    return []


def _wrong_packets(seen: Evidence, restore: Note) -> list[str]:
    arrivals, breaches = {tuple(arrival) for arrival in restore["arrivals"]}, []
    for index, stream in enumerate(seen.streams):
        number = restore["versions"].get(stream["name"])
        files = [w["file"] for w in seen.versions(stream["name"]) if w["answer"]["version"] == number]
        tried = [
            flow + copy for s, flow in restore["tried"] if s == index for copy in range(stream["fan_out"])
        ]
        got = {(flow, outcome) for s, flow, outcome in arrivals if s == index}
        allowed = [{(flow, stream["versions"][file][flow]["outcome"]) for flow in tried} for file in files]
        if got not in ([{pair for pair in pairs if pair[1] != DROPPED} for pairs in allowed] or [set()]):
            breaches.append(
                f"{stream['name']}: {len(got)} of {len(tried)} packets arrived, not version {number}'s"
            )
    return breaches
