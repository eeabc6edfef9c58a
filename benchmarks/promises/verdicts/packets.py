"""Promises about packets."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from ..record import Note
from . import excuses
from .evidence import FLIGHT_S, Evidence, Finding, Life, spread
from .waiting import BUFFERING_S, COUNTS_LAG_S, ends_of_waits, most_not_delivered, waiting_in_vain

CATCH_UP_S = 15  # A new leader may hold counts back for so long.
TOO_LATE_S = 30
COUNTED_WITHIN_S = 60  # A failure's losses may be counted only once their generation has closed.
SETTLED_S = 2  # A failure this soon after a return could hold up the same packets.
_PROGRAMS_REASONS = ("program", "no_such_port", "too_many_passes")
_BY_FAILURES = ("no_path", "endpoint_overload", "clone_lost", "too_late", "overtaken")
_TOGETHER = "all by failures"  # A packet has one reason, though several may be true of it.
_OTHER_TOTALS = ("entered", "replicated", "delivered", "register_losses")


def one_version_each(seen: Evidence) -> Finding:
    delivered = seen.fates.copies > 0
    mixed = np.flatnonzero(delivered & ~seen.fates.matches_any)
    return Finding(int(delivered.sum()), seen.bunches(mixed, "matched no acknowledged version"))


def live_means_live(seen: Evidence) -> Finding:
    delivered = seen.fates.copies > 0
    stale = np.flatnonzero(delivered & seen.fates.matches_any & ~seen.fates.matches_live)
    return Finding(int(delivered.sum()), seen.bunches(stale, "met a version older than the live one"))


def none_made_up(seen: Evidence) -> Finding:
    breaches = seen.bunches(np.flatnonzero(seen.fates.copies > 1), "arrived more than once")
    if strangers := int((seen.record.received["serial"] >= len(seen.record.sent)).sum()):
        breaches.append(f"{strangers} packets arrived that were never sent")
    return Finding(len(seen.record.received), breaches)


def budget_holds(seen: Evidence) -> Finding:
    """By what each acknowledgement and reading says, and by the true length of packets captured on links."""
    budget = seen.record.setup["fabric"]["metadata_budget_bytes"]
    said = {
        s["name"]: max(w["answer"]["metadata_bytes"] for w in seen.versions(s["name"])) for s in seen.streams
    }
    breaches = [f"{name} was acknowledged with {most} bytes" for name, most in said.items() if most > budget]
    for life in seen.lives:
        if (shown := max((row["metadata_bytes"] for row in life.readings), default=0)) > budget:
            breaches.append(f"{life.name} was shown with {shown} bytes")
    measured = []
    for capture in seen.record.notes["capture"]:
        for index, flow, length in capture["lengths"]:
            stream = seen.streams[index]
            measured.append(length - max(flows[flow]["bytes"] for flows in stream["versions"].values()))
            if measured[-1] > min(budget, said[stream["name"]]):
                breaches.append(f"{stream['name']} carried {measured[-1]} bytes on {capture['link']}")
    remark = f"at most {max(said.values())} bytes acknowledged, {max(measured, default=0)} captured"
    return Finding(len(measured), breaches, remark)


def _none_lost(seen: Evidence, circumstance: str, cases: int) -> Finding:
    return Finding(cases, seen.bunches(seen.losses[circumstance], f"lost {circumstance}"))


def changes_lose_nothing(seen: Evidence) -> Finding:
    at = seen.record.sent["at"]
    calm = seen.served.copy()
    for failure in seen.excuses.failures:
        calm &= (at < failure["at"] - excuses.CRASH_S) | (at > failure["back"])
    for since, until in seen.excuses.stops:
        calm &= (at < since) | (at > until)
    return _none_lost(seen, excuses.CALM, int(calm.sum()))


def drained_may_go_off(seen: Evidence) -> Finding:
    off = [name for f in seen.record.notes["fault"] if f["role"] == "drained" for name in f["names"]]
    return _none_lost(seen, excuses.POWERED_OFF, len(off))


def one_failure_costs_a_second(seen: Evidence) -> Finding:
    return _none_lost(seen, excuses.AFTER_ONE, len(seen.excuses.failures))


def several_failures_cost_a_second(seen: Evidence) -> Finding:
    failures = seen.excuses.failures
    several = [
        f for f in failures if len(f["names"]) > 1 or len(seen.excuses.failures_around(f["at"], f["at"])) > 1
    ]
    return _none_lost(seen, excuses.AFTER_SEVERAL, len(several))


def upgrades_lose_nothing(seen: Evidence) -> Finding:
    """Not even what a restarting rack's own hosts send. The rest of an upgrade is a change like any other."""
    return _none_lost(seen, excuses.RACK_RESTARTED, len(seen.excuses.rack_restarts))


def woken_nodes_carry(seen: Evidence) -> Finding:
    """Once the last failed node has woken, the next second's packets are not held up, even with no leader.

    Those that are lost are blamed by the checks of failures. The delays before the pause are allowed for.
    """
    sent_at, breaches, held_up_s = seen.record.sent["at"], [], []
    delays = np.where(seen.fates.copies > 0, seen.fates.arrived - sent_at, 0)
    for pause in (failure for failure in seen.excuses.failures if failure["how"] == "pause"):
        start, end = pause["out_until"], pause["out_until"] + 1
        others = seen.excuses.failures_around(start, end + SETTLED_S)
        if any(f["out_until"] > start for f in others) or seen.excuses.is_stopped(start, end + SETTLED_S):
            continue
        before = (pause["at"] - COUNTS_LAG_S < sent_at) & (sent_at + delays < pause["at"])
        extra_s = np.where((start < sent_at) & (sent_at < end), delays - delays[before].max(initial=0), 0)
        held_up_s.append(extra_s.max())
        late = np.flatnonzero(extra_s > excuses.WAKE_S)
        breaches += seen.bunches(late, f"were held up after a return, at worst by {held_up_s[-1]:.1f} s")
    return Finding(len(held_up_s), breaches, spread(held_up_s))


def buffering_ends(seen: Evidence) -> Finding:
    """After a node's failure, only time under a leader counts. The cases are those that waited a second."""
    delays = np.where(seen.fates.copies > 0, seen.fates.arrived - seen.record.sent["at"], 0)
    late = []
    for serial in np.flatnonzero(delays > BUFFERING_S):
        sent, arrived = seen.record.sent["at"][serial], seen.fates.arrived[serial]
        leaderless_s = seen.excuses.leaderless_s(sent, arrived)
        if not seen.excuses.failures_around(sent, arrived) or delays[serial] - leaderless_s > BUFFERING_S:
            late.append(serial)
    breaches = seen.bunches(late, f"arrived over {BUFFERING_S} s late")
    return Finding(int((delays > excuses.CRASH_S).sum()), breaches, f"at most {delays.max():.1f} s")


def _may_be_counted(seen: Evidence, life: Life) -> np.ndarray:
    """The serials of all missing packets that may have entered in this life."""
    serials = seen.sent_between(life.stream, life.since, np.inf)
    return serials[seen.fates.copies[serials] == 0]


def _must_be_counted(seen: Evidence, life: Life) -> np.ndarray:
    """The missing packets' serials, less those that a failed endpoint may never have seen, or a stopped one.

    A packet that is lost before it is copied counts once.
    """
    index, serials = life.stream, seen.sent_between(life.stream, life.live, life.end)
    serials = serials[seen.fates.copies[serials] == 0]
    if seen.streams[index]["fan_out"] > 1:
        is_second = seen.record.sent["flow"][serials] % 2 == 1
        serials = serials[~(is_second & np.isin(serials - 1, serials))]
    for since, until in seen.excuses.stops:
        serials = serials[
            (seen.record.sent["at"][serials] < since) | (until < seen.record.sent["at"][serials])
        ]
    for failure in seen.excuses.failures:
        missing = seen.record.sent[serials]
        flows = [f for f in np.unique(missing["flow"]) if seen.excuses.entrance(index, f) in failure["names"]]
        during = (missing["at"] > failure["at"] - excuses.CRASH_S) & (missing["at"] < failure["back"])
        serials = serials[~(during & np.isin(missing["flow"], flows))]
    return serials


def _set_out(seen: Evidence, index: int, serials: np.ndarray) -> np.ndarray:
    """When they were dropped at the latest, in order: a flight after they were sent.

    A flight is as long as those of the packets beside it, and a second at most.
    But a program cannot drop a packet that is buffered before it.

    If a host had failed, and all the packets around it were held up, it set out a second before one arrived.
    So it did if its rack had lost every switch, and the packets around it from that rack were held up.
    """
    sent_at, fates = seen.record.sent["at"], seen.fates
    delivered = np.flatnonzero((seen.record.sent["stream"] == index) & (fates.copies > 0))
    times, delivered_sent_at = sent_at[serials], sent_at[delivered]
    for row in np.flatnonzero(fates.droppable[serials]):
        at, after = times[row], np.searchsorted(delivered, serials[row])
        beside = delivered[max(0, after - 1) : after + 1]
        if len(beside) < 2 or fates.arrived[beside].min() - excuses.CRASH_S <= at:
            continue
        if np.ptp(sent_at[beside]) < excuses.CRASH_S and _has_a_failed_host(seen, index, at):
            following = delivered[(delivered_sent_at >= at) & (delivered_sent_at < at + COUNTS_LAG_S)]
            times[row] = max(at, fates.arrived[np.union1d(beside, following)].min() - excuses.CRASH_S)
    for row in np.flatnonzero(fates.droppable[serials]):
        times[row] = max(times[row], _left_its_rack(seen, index, serials[row]))
    flights = np.pad(fates.arrived[delivered] - delivered_sent_at, 1)
    places = np.searchsorted(delivered, serials)
    flights = np.maximum(flights[places], flights[places + 1]).clip(max=excuses.CRASH_S)
    return np.sort(times + np.where(times > sent_at[serials], excuses.CRASH_S, flights))


def _left_its_rack(seen: Evidence, index: int, serial: int) -> float:
    """A second before the first arrival of those sent there next, if the rack had been cut off."""
    at, _, flow = seen.record.sent[serial].tolist()
    rack = seen.excuses.entrance(index, flow)
    failures = seen.excuses.failures_around(at - excuses.WAIT_S, at)
    if not any(seen.excuses.has_no_uplink(rack, failure["struck"]) for failure in failures):
        return at
    around = seen.sent_between(index, at, at + excuses.CRASH_S)
    flows = seen.record.sent["flow"][around].tolist()
    around = around[np.array([seen.excuses.entrance(index, flow) == rack for flow in flows])]
    following = around[seen.fates.copies[around] > 0]
    return seen.fates.arrived[following].min() - excuses.CRASH_S if len(following) else at


def _has_a_failed_host(seen: Evidence, index: int, at: float) -> bool:
    failed = {name for failure in seen.excuses.failures_around(at, at) for name in failure["names"]}
    notes = seen.excuses.copies[seen.streams[index]["name"]]
    whole = [note["loaded"] for note in notes if note["ended"] < at and all(note["loaded"])]
    return bool(whole) and any(map(failed.intersection, whole[-1]))


def drops_are_counted(seen: Evidence) -> Finding:
    """In the end every missing packet is counted, and only those of unknown fate may be too many.

    A deleted deployment ends with its last reading, which must have all that was due by then.
    """
    breaches, cases, totals = [], 0, Counter()
    for life in (life for life in seen.lives if life.readings):
        drops, last = Counter(life.readings[-1]["drops"]), life.readings[-1]
        missing, due = _may_be_counted(seen, life), _must_be_counted(seen, life)
        least = len(due)
        if life.was_deleted:
            missing = missing[seen.record.sent["at"][missing] < last["ended"]]
            set_out, by = _set_out(seen, life.stream, due), last["asked"] - COUNTS_LAG_S
            least = (set_out < by).sum() - waiting_in_vain(seen, life)[-1]
            least = max(least, (ends_of_waits(seen, life, set_out) < by).sum())
        by_program = drops["program"] + drops["no_such_port"]
        if drops.total() < least or _known_drops(last) > len(missing):
            counted = f"{drops.total()} counted by {seen.record.when(last['ended'])}: {dict(drops)}"
            breaches.append(f"{life.name}: {least} to {len(missing)} are missing, and {counted}")
        elif by_program > seen.fates.droppable[missing].sum():
            breaches.append(f"{life.name}: {by_program} are put down to the program, which drops fewer")
        cases, totals = cases + len(missing), totals + drops
    return Finding(cases, breaches, f"counted {dict(totals)}")


def _possible_reasons(seen: Evidence, life: Life, serial: int) -> list[str]:
    """Those of `_BY_FAILURES` that can be true of a missing packet."""
    (at, index, flow), allowed = seen.record.sent[serial].tolist(), seen.excuses
    if not seen.served[serial]:
        return ["no_path"]
    if not allowed.may_lose_between(at, at + FLIGHT_S):
        return []
    failures, stream = allowed.failures_around(at, at + FLIGHT_S), seen.streams[index]
    is_possible = {
        "no_path": allowed.lacks_a_path(at, index, flow, seen.files_met(life.name, at)),
        "endpoint_overload": any(allowed.entrance(index, flow) in f["names"] for f in failures)
        or allowed.is_stopped(at, at),
        "clone_lost": stream["fan_out"] > 1 and bool(allowed.crashes_around(at, at + FLIGHT_S)),
        "too_late": stream.get("is_written") and any(f["back"] > at + TOO_LATE_S for f in failures),
        "overtaken": any(
            f["at"] - excuses.CRASH_S < at < f["struck"] + excuses.CRASH_S and allowed.hits(life.name, f)
            for f in failures
        ),
    }
    return [reason for reason in _BY_FAILURES if is_possible[reason]]


def drops_have_true_reasons(seen: Evidence) -> Finding:
    """At each reading, no reason has more than the missing packets of which it can be true.

    The streams overload nothing. With no failure or stop, what a program drops is put down to it.
    """
    breaches, cases, sent_at = [], 0, seen.record.sent["at"]
    for life in (life for life in seen.lives if life.readings):
        missing, possible_at = _may_be_counted(seen, life), defaultdict(list)
        for serial in missing:
            reasons = _possible_reasons(seen, life, serial)
            for reason in [*reasons, _TOGETHER] if reasons else ():
                possible_at[reason].append(sent_at[serial])
        droppable = missing[seen.fates.droppable[missing]]
        possible_at["program"] = sent_at[droppable]
        for row in life.readings:
            drops = Counter(row["drops"])
            drops["program"] = sum(drops.pop(reason, 0) for reason in _PROGRAMS_REASONS)
            del drops["switch_failure"]
            drops[_TOGETHER] = sum(drops[reason] for reason in _BY_FAILURES)
            most = {reason: bisect_left(possible_at[reason], row["ended"]) for reason in drops}
            if untrue := {reason: count for reason, count in most.items() if drops[reason] > count}:
                when = seen.record.when(row["ended"])
                breaches.append(f"{life.name}: {row['drops']} at {when}, where at most {untrue} can be true")
                break
        else:
            calm = (not seen.excuses.may_lose_between(at, at + FLIGHT_S) for at in sent_at[droppable])
            least = (np.fromiter(calm, bool) & seen.served[droppable]).sum()
            if not life.was_deleted and life.since == -np.inf and drops["program"] < least:
                breaches.append(f"{life.name}: its program dropped {least}, and it ended with {row['drops']}")
        cases += sum(life.readings[-1]["drops"].values())
    return Finding(cases, breaches)


def counts_never_fall(seen: Evidence) -> Finding:
    """No reading shows less than an earlier one did, but for `switch_failure`."""
    breaches = []
    for life in seen.lives:
        falls = []
        for earlier, later in pairwise(life.readings):
            before, after = _totals(earlier), _totals(later)
            fallen = {what: (count, after[what]) for what, count in before.items() if after[what] < count}
            if fallen and earlier["ended"] < later["asked"]:
                falls.append(f"{fallen} at {seen.record.when(later['ended'])}")
        breaches += [f"{life.name}: {len(falls)} falls, first {falls[0]}, last {falls[-1]}"] if falls else []
    return Finding(len(seen.readings), breaches)


def _totals(row: Note) -> Counter:
    totals = Counter(row["drops"]) + Counter({what: row[what] or 0 for what in _OTHER_TOTALS})
    del totals["switch_failure"]
    totals["known drops"] = _known_drops(row)
    return totals


def _known_drops(row: Note) -> int:
    """In a record that lacks `unknown_fate`, all of `switch_failure` is in doubt."""
    return sum(row["drops"].values()) - row.get("unknown_fate", row["drops"].get("switch_failure", 0))


def overestimates_have_a_cause(seen: Evidence) -> Finding:
    """A failure or a cut lets `switch_failure` be too high by the packets of its own time, and by no others.

    That holds for each reading's total, and for each rise against the packets of the last minute.
    What entered a machine that was wrongly given up is dropped on its return, and belongs to that minute.
    """
    breaches = []
    for life in seen.lives:
        serials = seen.sent_between(life.stream, life.since, life.end + excuses.LAST_PACKETS_S + FLIGHT_S)
        times = seen.record.sent["at"][serials]
        in_doubt = np.zeros(len(serials), bool)
        for failure in seen.excuses.failures + seen.excuses.cuts:
            in_doubt |= (failure["at"] - COUNTS_LAG_S < times) & (times < failure["back"])
        is_missing, dropped_at = seen.fates.copies[serials] == 0, times.copy()
        for cut in seen.excuses.wrongly_given_up():
            was_held = is_missing & seen.with_an_end_at(cut["names"], 0)[serials] & (cut["at"] < times)
            dropped_at[was_held] = np.maximum(times[was_held], cut["until"])
        dropped_at = np.sort(dropped_at[in_doubt | is_missing])
        times, highest, previous_at = times[in_doubt | is_missing], 0, -np.inf
        for row in life.readings:
            count, in_all = row["drops"].get("switch_failure", 0), np.searchsorted(times, row["ended"])
            lately = in_all - np.searchsorted(dropped_at, previous_at - COUNTED_WITHIN_S)
            if sum(row["drops"].values()) > in_all or count - highest > lately:
                shown = f"{row['drops']} at {seen.record.when(row['ended'])}, after {highest}"
                breaches.append(f"{life.name}: {shown}; {in_all} were in doubt, and {lately} lately")
                break
            highest, previous_at = max(highest, count), row["asked"]
    return Finding(len(seen.readings), breaches)


def accounts_balance(seen: Evidence) -> Finding:
    """At rest, what entered and was copied is what was delivered and dropped, and what was delivered arrived.

    Nothing is `waiting`. After a crash `switch_failure` may be more, and `delivered` may lack what a dead
    rack had not reported.
    """
    breaches, lives = [], [life for life in seen.lives if life.readings and not life.was_deleted]
    for life in lives:
        row = life.readings[-1]
        arrived = seen.fates.copies[seen.sent_between(life.stream, life.since, np.inf)].sum()
        surplus = row["delivered"] + sum(row["drops"].values()) - row["entered"] - row["replicated"]
        surplus -= row.get("entered_or_replicated") or 0
        is_exact = all(f["how"] == "pause" for f in seen.excuses.failures) and life.since == -np.inf
        if (
            not 0 <= surplus <= row["drops"].get("switch_failure", 0)
            or row["delivered"] > arrived
            or row.get("waiting")
            or (is_exact and (surplus or row["delivered"] < arrived))
        ):
            said = {
                what: row.get(what) for what in ("entered", "replicated", "delivered", "drops", "waiting")
            }
            breaches.append(f"{life.name}: {arrived} arrived, and it ended with {said}")
    return Finding(len(lives), breaches)


def counts_keep_up(seen: Evidence) -> Finding:
    """Of drops, and of deliveries until a rack crashes. To say that they are stale does not excuse it."""
    breaches = []
    for life in seen.lives:
        for what, lags_s in count_lags(seen, life).items():
            breaches += _behind(seen, life, what, lags_s)
    return Finding(len(seen.readings), breaches)


def count_lags(seen: Evidence, life: Life) -> dict[str, list[float]]:
    """For drops and for deliveries: at each reading, how long ago the first that it lacks was due.

    A packet that never arrives may be shown as waiting while a node is silent, and then as dropped.
    """

    def lags_s(due: np.ndarray, counts: list[int]) -> list[float]:
        rows = zip(life.readings, counts, strict=True)
        return [row["asked"] - due[counted] if counted < len(due) else 0 for row, counted in rows]

    drops_due = _set_out(seen, life.stream, _must_be_counted(seen, life))
    dropped = [sum(row["drops"].values()) for row in life.readings]
    shown = list(np.add(dropped, waiting_in_vain(seen, life)))
    return {
        "drops": list(
            map(max, lags_s(drops_due, shown), lags_s(ends_of_waits(seen, life, drops_due), dropped))
        ),
        "deliveries": lags_s(_deliveries_due(seen, life), [row["delivered"] or 0 for row in life.readings]),
    }


def _deliveries_due(seen: Evidence, life: Life) -> np.ndarray:
    """When each was made, in order. A rack that was wrongly given up tells of its last ones on its return."""
    own = seen.sent_between(life.stream, life.live, life.end)
    own = own[seen.fates.copies[own] > 0]
    due, last = seen.fates.arrived[own], np.inf
    for crash in (f for f in seen.excuses.crashes_around(life.live, life.end) if f["role"] != "switch"):
        since = crash["at"] - COUNTS_LAG_S
        if crash["how"] == "pause":
            is_unheard = seen.with_an_end_at(crash["names"], 1)[own] & (since <= due)
            due[is_unheard] = np.maximum(due[is_unheard], crash["until"])
        else:
            last = min(last, since)
    return np.sort(due[due < last])


def _behind(seen: Evidence, life: Life, what: str, lags_s: list[float]) -> list[str]:
    lines, behind = [], defaultdict(list)
    for row, lag_s in zip(life.readings, lags_s, strict=True):
        if lag_s > COUNTS_LAG_S:
            behind["said so" if row.get("stale_counts_s") else "did not say so"].append((lag_s, row["asked"]))
    for honesty, lags in behind.items():
        first = (
            f"{len(lags)} readings of {what} were behind and {honesty}, from {seen.record.when(lags[0][1])}"
        )
        lag_s, at = max(lags)
        lines.append(f"{life.name}: {first}, at worst by {lag_s:.1f} s at {seen.record.when(at)}")
    return lines


def counts_never_run_ahead(seen: Evidence) -> Finding:
    """No reading counts more packets than were missing by then, but for `switch_failure`.

    Nor does it show more as `waiting` than had yet to arrive or to be counted.
    """
    breaches = []
    for life in seen.lives:
        missing_since = seen.record.sent["at"][_may_be_counted(seen, life)]
        for row, undelivered in zip(life.readings, most_not_delivered(seen, life), strict=True):
            counted = sum(row["drops"].values()) - row["drops"].get("switch_failure", 0)
            when, waiting = seen.record.when(row["ended"]), row.get("waiting")
            if waiting and waiting > undelivered - counted:
                breaches.append(
                    f"{life.name}: {waiting} waited at {when}, of at most {undelivered - counted}"
                )
                break
            if counted > (missing := np.searchsorted(missing_since, row["ended"])):
                breaches.append(f"{life.name}: {counted} were counted at {when}, and only {missing} missing")
                break
    return Finding(len(seen.readings), breaches)


def counts_are_shown(seen: Evidence) -> Finding:
    """A leader must not keep its counts fresh by showing none. Only a control fault excuses it."""
    breaches, longest_s = [], 0.0
    for start, end in pairwise(reading["ended"] for reading in seen.readings):
        due = start + COUNTS_LAG_S
        for since, until in seen.excuses.outages:
            if since < end:
                due = max(due, until + CATCH_UP_S)
        if end > due:
            breaches.append(f"no counts were shown for {end - start:.1f} s from {seen.record.when(start)}")
        longest_s = max(longest_s, end - start)
    return Finding(len(seen.readings), breaches, f"the longest wait was {longest_s:.1f} s")


def endpoint_gaps_are_reported(seen: Evidence) -> Finding:
    kills = [f for f in seen.excuses.failures if f["role"] == "endpoint" and f["how"] != "pause"]
    breaches = [
        f"no event tells of {kill['names'][0]}, killed at {seen.record.when(kill['at'])}"
        for kill in kills
        if not any(
            kill["at"] < event["at_s"] < kill["until"] + 60 and kill["names"][0] in event["message"]
            for event in seen.record.notes["event"]
        )
    ]
    return Finding(len(kills), breaches)


def register_slips(seen: Evidence, life: Life) -> list[tuple[int, float, float]]:
    """Packets whose count does not follow that of their flow's last, with when both were sent."""
    sent, slips = seen.record.sent, []
    own = seen.sent_between(life.stream, life.live, life.end)
    earlier_flows = sent["flow"][seen.sent_between(life.stream, life.since, life.live)]
    for flow in np.unique(sent["flow"][own]):
        serials = own[sent["flow"][own] == flow]
        places = np.flatnonzero(seen.fates.copies[serials] > 0)
        steps = np.diff(seen.fates.count[serials[places]], prepend=0)
        largest_steps = np.diff(places, prepend=-1 - (earlier_flows == flow).sum())
        for k in np.flatnonzero((steps < 1) | (steps > largest_steps)):
            serial, before = serials[places[k]], serials[places[k - 1] if k else 0]
            slips.append((serial, sent["at"][before], sent["at"][serial]))
    return slips


def counted_lives(seen: Evidence) -> list[Life]:
    return [life for life in seen.lives if seen.streams[life.stream]["counted"]]


def registers_keep_count(seen: Evidence) -> Finding:
    """A flow's packets count 1, 2, 3 in the order in which they were sent.

    Only the crash of a holder excuses a slip, and only one that lost writes can explain.
    """
    reordered, others, cases = [], [], 0
    for life in counted_lives(seen):
        cases += len(seen.sent_between(life.stream, life.live, life.end))
        for serial, start, end in register_slips(seen, life):
            if _is_out_of_order(seen, life, serial, start, end):
                reordered.append(serial)
            elif not seen.excuses.crashed_holders(life.name, start, end):
                others.append(serial)
    breaches = seen.bunches(others, "broke their flow's count, with no holder crashed")
    return Finding(cases, breaches + seen.bunches(reordered, "met their register out of order"))


def _repeats(seen: Evidence, life: Life) -> np.ndarray:
    """Packets that bear a count which an earlier one of their flow bore. Overtaking cannot cause that."""
    serials = seen.sent_between(life.stream, life.live, life.end)
    serials = serials[seen.fates.copies[serials] > 0]
    marks = seen.record.sent["flow"][serials].astype("i8") << 32 | seen.fates.count[serials]
    return np.delete(serials, np.unique(marks, return_index=True)[1])


def _only_overtaken(seen: Evidence, life: Life, serial: int, start: float, end: float) -> bool:
    """The flow's counts in this span, once sorted, go on from the one before it, so no write was lost.

    After one loss of writes, every later count may repeat one from before that loss.
    """
    sent, own = seen.record.sent, seen.sent_between(life.stream, life.live, min(end, life.end))
    own = own[sent["flow"][own] == sent["flow"][serial]]
    arrived = own[seen.fates.copies[own] > 0]
    before, during = np.split(arrived, [np.searchsorted(sent["at"][arrived], start)])
    if not len(before) or serial not in during:
        return False
    steps = np.diff(np.sort(seen.fates.count[during]), prepend=seen.fates.count[before[-1]])
    return bool(steps.min() > 0 and steps.sum() <= (own > before[-1]).sum())


def _is_out_of_order(seen: Evidence, life: Life, serial: int, start: float, end: float) -> bool:
    """Spans of several lengths are tried, since a long one may also have a loss of writes in it."""
    margins_s = (1, 3, 8, BUFFERING_S)
    return any(_only_overtaken(seen, life, serial, start - s, end + s) for s in margins_s)


def register_losses(life: Life, at: float) -> int:
    """As last read before this time."""
    return next((row["register_losses"] or 0 for row in reversed(life.readings) if row["ended"] < at), 0)


def _next_failure_at(seen: Evidence, failures: list[Note], slipped: float) -> float:
    """When the first began whose report cannot be that of these, since they had ended long enough before."""
    over = max(slipped, *(failure["until"] for failure in failures))
    later = (failure["at"] for failure in seen.excuses.failures if failure["at"] > over)
    is_apart = (at for at in later if at - over - seen.excuses.leaderless_s(over, at) > COUNTS_LAG_S)
    return min(is_apart, default=np.inf)


def lost_writes_are_reported(seen: Evidence) -> Finding:
    """The report must follow the last write that was lost, and not be that of a later failure.

    A deployment that is deleted within seconds of the loss has no status left to show it in.
    """
    silent, cases = [], 0
    for life in counted_lives(seen):
        repeats = set(_repeats(seen, life).tolist())
        for serial, before, at in register_slips(seen, life):
            failures = seen.excuses.failures_around(before, at)
            if serial not in repeats or not failures or life.end < at + BUFFERING_S:
                continue
            start, end = min(f["at"] for f in failures), max(f["until"] for f in failures) + 30
            since, end = max(start, before), min(end, _next_failure_at(seen, failures, at))
            reported = register_losses(life, end) > register_losses(life, since) and any(
                (event["what"], event["deployment"]) == ("register_writes_lost", life.name)
                and since < event["at_s"] < end
                for event in seen.record.notes["event"]
            )
            if not reported and not _is_out_of_order(seen, life, serial, before, at):
                silent.append(serial)
            cases += 1
    return Finding(cases, seen.bunches(silent, "repeated a count, and no loss of writes was reported"))
