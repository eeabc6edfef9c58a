"""Promises about meters, passes, packet-ins and digests, and a controller's registers and pipelines."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from .. import errands
from ..errands import KEYS, METERED, STEERED
from ..record import Note
from . import excuses
from .arrays import LATEST_S, REBUILT_S
from .evidence import FLIGHT_S, Evidence, Finding

GREEN = 0
METER_WINDOW_S = 10  # Shorter than a bucket takes to fill, and long enough to show a rate that is wrong.
METER_SLACK = 2  # A part of a token, and what a standby may lack.
KEPT_FOR_A_LEADER_S = 3  # With a leader in reach, a digest or a packet-in is fetched within this time.
_REFUSALS = ("RESOURCE_EXHAUSTED", "INVALID_ARGUMENT", "FAILED_PRECONDITION", "PERMISSION_DENIED")
_CLEARING, _KEEPING = "VERIFY_AND_COMMIT", "RECONCILE_AND_COMMIT"


def _sent(seen: Evidence, errand: int | None = None) -> list[Note]:
    """In order, each with its `arrivals`."""
    arrivals = defaultdict(list)
    for arrival in seen.record.notes["errand_arrival"]:
        arrivals[arrival["serial"]].append(arrival)
    notes = sorted(seen.record.notes["errand"], key=lambda note: note["at"])
    return [n | {"arrivals": arrivals[n["serial"]]} for n in notes if errand in (None, n["errand"])]


def _may_be_lost(seen: Evidence, packet: Note) -> bool:
    return seen.excuses.may_lose_of(packet["name"], packet["at"], packet["at"] + FLIGHT_S)


def _tell(seen: Evidence, packets: list[Note], what: str) -> list[str]:
    times = [seen.record.when(packet["at"]) for packet in packets]
    return [f"{len(times)} packets {what}, sent at {', '.join(times[-6:])}"] if times else []


def _last_drops(seen: Evidence) -> Counter:
    return Counter(seen.readings[-1]["rows"].get(METERED, {}).get("drops", {}))


def _must_be_dropped(packet: Note) -> bool:
    is_endless = packet["errand"] == errands.LOOP and packet["key"] > errands.MAX_PASSES
    return is_endless or packet["errand"] == errands.NOWHERE


def errands_lose_nothing(seen: Evidence) -> Finding:
    """No edit and no pipeline drops a packet or doubles one."""
    packets = _sent(seen)
    due = (p for p in packets if p["errand"] != errands.PACKET_IN and not _must_be_dropped(p))
    lost = [packet for packet in due if not packet["arrivals"] and not _may_be_lost(seen, packet)]
    doubled = [packet for packet in packets if len(packet["arrivals"]) > 1]
    breaches = _tell(seen, lost, "were lost with none of their nodes failed") + _tell(
        seen, doubled, "arrived twice"
    )
    return Finding(len(packets), breaches)


def dead_ends_are_counted(seen: Evidence) -> Finding:
    """A packet that needs too many passes, or names no port, never arrives, and counts under that reason."""
    breaches, drops, cases = [], _last_drops(seen), 0
    for errand, reason in ((errands.LOOP, "too_many_passes"), (errands.NOWHERE, "no_such_port")):
        doomed = list(filter(_must_be_dropped, _sent(seen, errand)))
        breaches += _tell(seen, [packet for packet in doomed if packet["arrivals"]], f"escaped {reason}")
        least = sum(not _may_be_lost(seen, packet) for packet in doomed)
        if not least <= drops[reason] <= len(doomed):
            breaches.append(f"{drops[reason]} were counted as {reason}, of {least} to {len(doomed)}")
        cases += len(doomed)
    wrong = [p for p in _sent(seen, errands.LOOP) if any(a["passes"] != p["key"] for a in p["arrivals"])]
    return Finding(cases, breaches + _tell(seen, wrong, "took the wrong number of passes"))


def meters_keep_their_rates(seen: Evidence) -> Finding:
    """A red packet shows an empty bucket. From there, no more are green than the rate allows, and no fewer.

    Only the crash of both holders excuses either. A packet was metered between its sending and its arrival.
    """
    packets = _sent(seen, errands.METER)
    sent = np.array([packet["at"] for packet in packets])
    arrived = np.array([p["arrivals"][0]["at"] if p["arrivals"] else math.inf for p in packets])
    is_red = np.array([any(a["colour"] != GREEN for a in p["arrivals"]) for p in packets], bool)
    too_many, too_few, cases = [], [], 0
    for red in np.flatnonzero(is_red):
        end = arrived[red] + METER_WINDOW_S
        crashed = seen.excuses.crashed_holders(METERED, sent[red] - REBUILT_S, end)
        if len(crashed) > 1 and seen.excuses.crashed_holders(METERED, sent[red], end):
            continue
        cases += 1
        greens = (~is_red & (arrived[red] < sent) & (arrived < end)).sum()
        if greens > errands.METER_PPS * (end - sent[red]) + METER_SLACK:
            too_many.append(packets[red])
        if len(later := np.flatnonzero(is_red & (arrived[red] < sent) & (arrived < end))):
            spent = ~is_red & (sent < arrived[later[-1]]) & (sent[red] < arrived)
            spent &= sent > sent[red] - excuses.WAIT_S
            if spent.sum() < errands.METER_PPS * (sent[later[-1]] - arrived[red]) - METER_SLACK:
                too_few.append(packets[red])
    breaches = _tell(seen, too_many, "were red, and too many green in the 10 s after")
    breaches += _tell(seen, too_few, "were red, and too few green in the 10 s after")
    breaches += ["no packet was ever red"] * (len(packets) > 4 * errands.METER_BURST and not is_red.any())
    edits = sum(edit["status"] == 200 for edit in seen.record.notes["errand_edit"])
    return Finding(cases, breaches, f"through {edits} edits")


def primaries_hear_everything(seen: Evidence) -> Finding:
    """With its stream open, it gets each packet-in, and the digest of each packet that arrives.

    A packet-in may be lost with its deployment's nodes. It may also outwait a fault of the control plane, and
    must then be counted. Digests that meet a failed host, or no leader, are left to `digests_wait`.
    """
    notes, packet_ins = seen.record.notes, _sent(seen, errands.PACKET_IN)
    sessions = [session for session in notes["errand_session"] if session["name"] == METERED]
    outages = [(f["at"], f["at"] + excuses.FAIL_OVER_S) for f in notes["fault"] if f["role"] == "controller"]
    outages += [(f["at"], f["back"]) for f in seen.excuses.cuts] + seen.excuses.outages

    def is_open(start: float, end: float) -> bool:
        return any(session["at"] < start and end < session["until"] for session in sessions)

    def is_owed(packet: Note) -> bool:
        start, end = packet["at"], packet["at"] + KEPT_FOR_A_LEADER_S
        return is_open(start, end) and not seen.excuses.may_lose_of(METERED, start, end)

    def is_calm(packet: Note) -> bool:
        return not any(since - KEPT_FOR_A_LEADER_S < packet["at"] < until for since, until in outages)

    def can_be_fetched(packet: Note) -> bool:
        start, end = packet["at"], packet["arrivals"][0]["at"] + KEPT_FOR_A_LEADER_S
        unheard = [*seen.excuses.failures_around(start, end), *seen.excuses.out_of_reach(start, end)]
        for fault in unheard:
            names = fault["cut"].get("nodes") if "cut" in fault else fault["names"]
            if start < fault["until"] and (not names or seen.excuses.hosts(METERED, fault) & set(names)):
                return False
        is_led = seen.excuses.leaderless_s(start, end) < KEPT_FOR_A_LEADER_S - excuses.CRASH_S
        return is_led and is_open(start, end) and not seen.excuses.is_stopped(start, end)

    digested = {digest["serial"] for digest in notes["errand_digest"]}
    digests = [p for p in _sent(seen, errands.DIGEST) if p["arrivals"] and can_be_fetched(p)]
    unheard = [packet for packet in packet_ins if not packet["arrivals"] and is_owed(packet)]
    breaches = _tell(seen, [p for p in digests if p["serial"] not in digested], "made no digest")
    breaches += _tell(seen, list(filter(is_calm, unheard)), "made no packet-in")
    if (counted := _last_drops(seen)["cpu_unread"]) < len(unheard):
        breaches.append(f"{len(unheard)} packet-ins were missed, and {counted} counted as cpu_unread")
    return Finding(len(digests) + sum(map(is_owed, packet_ins)), breaches, f"{counted} were cpu_unread")


def digests_wait(seen: Evidence) -> Finding:
    """A digest outlasts pauses, cuts and changes of leader. Only a host's crash or a stop may lose one."""
    notes, allowed = seen.record.notes, seen.excuses
    sessions = [session for session in notes["errand_session"] if session["name"] == METERED]
    delays = sorted([*((f["at"], f["back"]) for f in allowed.failures + allowed.cuts), *allowed.outages])

    def is_owed(packet: Note) -> bool:
        start, end = packet["at"], packet["arrivals"][0]["at"] + KEPT_FOR_A_LEADER_S
        for since, until in delays:
            if since < end and start < until:
                end = max(end, until + KEPT_FOR_A_LEADER_S)
        has_crashed = any(
            allowed.hosts(METERED, f) & set(f["names"]) for f in allowed.crashes_around(start, end)
        )
        is_open = any(session["at"] < start and end < session["until"] for session in sessions)
        return is_open and not has_crashed and not allowed.is_stopped(start, end)

    digested = {digest["serial"] for digest in notes["errand_digest"]}
    owed = [packet for packet in _sent(seen, errands.DIGEST) if packet["arrivals"] and is_owed(packet)]
    return Finding(len(owed), _tell(seen, [p for p in owed if p["serial"] not in digested], "made no digest"))


@dataclass
class Slot:
    """A cell or a row: the values that it has had, each with when its write was answered."""

    history: list[tuple[int, float]] = field(default_factory=lambda: [(0, -math.inf)])
    doubted: set[int] = field(
        default_factory=set
    )  # Of writes with no answer, or that a crash may have undone.

    def write(self, value: int, step: Note) -> None:
        if step["code"] == "OK":
            self.history.append((value, step["ended"]))
            self.doubted = set()
        elif not step["code"].startswith(_REFUSALS):
            self.doubted.add(value)

    def forget_since(self, at: float) -> None:
        """A crash may have taken the writes since then."""
        kept = sum(written <= at for _, written in self.history)
        self.doubted.update(value for value, _ in self.history[kept - 1 :])


def _lost_since(seen: Evidence, start: float, end: float) -> float:
    """From when crashes in this span may have lost writes. They must have been reported."""
    crashes = seen.excuses.crashes_around(start, end)
    if not (
        crashes := [f for f in crashes if seen.excuses.hosts(STEERED, f, stateful=True) & set(f["names"])]
    ):
        return math.inf
    if all(seen.excuses.is_one_failure(STEERED, crash) for crash in crashes):
        return math.inf
    first = min(crash["at"] for crash in crashes)
    reports = (event for event in seen.record.notes["event"] if event["what"] == "register_writes_lost")
    if not any(e["deployment"] == STEERED and first < e["at_s"] < end + REBUILT_S for e in reports):
        return math.inf
    crashed = seen.excuses.crashed_holders(STEERED, first - REBUILT_S, end)
    return first - LATEST_S if len(crashed) == 1 else -math.inf


def _allowed(seen: Evidence) -> list[dict[tuple[str, int], set[int]]]:
    """After each of the controller's steps, what each cell and row may hold."""
    slots = {(what, key): Slot() for what in ("cell", "row") for key in KEYS}
    states, previous_at, may_be_cleared = [], 0.0, False
    for step in seen.record.notes["steering"]:
        action, is_done = step["action"], step["code"] == "OK"
        if action in ("cell", "row"):
            slots[action, step["key"]].write(step["value"], step)
        elif action == _CLEARING and is_done:
            slots, may_be_cleared = {place: Slot() for place in slots}, False
        elif action == _CLEARING and not step["code"].startswith(_REFUSALS):
            may_be_cleared = True  # It may go live at any time until another pipeline has.
        lost_since = _lost_since(seen, previous_at or step["began"], step["read_by"])
        for (what, _), slot in slots.items():
            if what == "cell":
                slot.forget_since(lost_since)
            if may_be_cleared:
                slot.doubted.add(0)
        may_be_cleared &= not (action == _KEEPING and is_done)
        states.append({place: slot.doubted | {slot.history[-1][0]} for place, slot in slots.items()})
        previous_at = step["ended"]
    return states


def _wrong_values(seen: Evidence) -> list[tuple[Note, str, str]]:
    """Each wrong value that was read or shown, once: the step, `cell` or `row`, and a description."""
    steps, states, wrong = seen.record.notes["steering"], _allowed(seen), {}
    packets, began = {p["serial"]: p for p in _sent(seen, errands.READ)}, [step["began"] for step in steps]
    for index, step in enumerate(steps):
        for what, key in states[index]:
            found = [("a read", step["read"][f"{what}s"][key], step["asked"])] if step["read"] else []
            found += [("a packet", a[what], a["at"]) for a in packets[step["serials"][key]]["arrivals"]]
            for who, value, at in found:
                meanwhile = states[index : max(index + 1, np.searchsorted(began, at))]
                if not any(value in state[what, key] for state in meanwhile):
                    after = f"after the {step['action']} of {seen.record.when(step['began'])}"
                    words = f"{after}, {who} found {value} in {what} {key}, not {states[index][what, key]}"
                    wrong.setdefault((what, key, value, max(states[index][what, key])), (step, what, words))
    return list(wrong.values())


def _is_of_a_pipeline(step: Note, what: str) -> bool:
    return what == "row" or step["action"] in (_CLEARING, _KEEPING)


def written_cells_last(seen: Evidence) -> Finding:
    """Reads and packets find what the controller last wrote to a register, but after a reported crash."""
    breaches = [words for step, what, words in _wrong_values(seen) if not _is_of_a_pipeline(step, what)]
    writes = [step for step in seen.record.notes["steering"] if step["action"] == "cell"]
    return Finding(sum(step["code"] == "OK" for step in writes), breaches)


def pipelines_clear_or_keep(seen: Evidence) -> Finding:
    """One kind of commit leaves no row, cell or count, and the other leaves all."""
    breaches = [words for step, what, words in _wrong_values(seen) if _is_of_a_pipeline(step, what)]
    packets, steps = _sent(seen, errands.READ), seen.record.notes["steering"]
    sent = np.array([packet["at"] for packet in packets])
    arrived = np.array([p["arrivals"][0]["at"] if p["arrivals"] else math.inf for p in packets])
    cleared_from = cleared_by = 0.0
    for step in steps:
        if step["action"] == _CLEARING and step["code"] == "OK":
            cleared_from, cleared_by = step["began"], step["ended"]
        elif step["action"] == _CLEARING and not step["code"].startswith(_REFUSALS):
            cleared_by = math.inf
        crashes = seen.excuses.crashes_around(cleared_by, step["read_by"])
        whole_since = max([cleared_by, *(crash["back"] for crash in crashes)])
        least = ((whole_since < sent) & (arrived < step["asked"])).sum()
        most = ((cleared_from < arrived) & (sent < step["read_by"])).sum()
        if step["read"] and not least <= step["read"]["packets"] <= most:
            after = f"after the {step['action']} of {seen.record.when(step['began'])}"
            breaches.append(f"{after}, the counter had {step['read']['packets']}, not {least} to {most}")
    pipelines = Counter(s["code"].split()[0] for s in steps if s["action"] in (_CLEARING, _KEEPING))
    return Finding(pipelines["OK"], breaches, str(dict(pipelines)))
