"""Promises about what registers and counters hold, and about what reads of them say."""

import numpy as np

from ..programs import PRESET_CELL, PRESET_VALUE
from ..record import Note
from . import excuses
from .evidence import Evidence, Finding, Life
from .packets import counted_lives, register_losses, register_slips

LATEST_S = 5  # A crash may lose "the latest writes", which are taken to be no older than this.
REBUILT_S = 30  # The target for a lost copy to be back.


def _life(seen: Evidence, name: str) -> Life:
    return next(life for life in seen.lives if life.name == name)


def _hosts(seen: Evidence, name: str, start: float, end: float) -> set[str]:
    """Every switch that was seen to have a copy in this span, or at the readings on either side of it.

    Readings may be far apart, or of a version that is still loading. So it goes back to the last that was
    whole, and adds the switches that were loaded for the deployment since.
    """
    notes = seen.excuses.copies[name]
    since = max((n["ended"] for n in notes if n["ended"] < start and all(n["loaded"])), default=-np.inf)
    first, last = np.searchsorted([note["ended"] for note in notes], [since, end])
    shown = {host for note in notes[first : last + 1] for hosts in note["loaded"] for host in hosts}
    return shown | _named(seen, name, "reprogramming", since, end)


def _named(seen: Evidence, name: str, what: str, start: float, end: float) -> set[str]:
    """The switches in a deployment's events of this kind."""
    events = (e for e in seen.record.notes["event"] if (e["what"], e["deployment"]) == (what, name))
    return {switch for event in events if start < event["at_s"] < end for switch in event["switches"]}


def _crashes(seen: Evidence, name: str, start: float, end: float) -> list[Note]:
    """The failures in this span that took the memory of one of the deployment's hosts."""
    return [
        failure
        for failure in seen.excuses.crashes_around(start, end)
        if _hosts(seen, name, failure["at"] - excuses.RECALL_S, failure["until"]) & set(failure["names"])
    ]


def counters_keep_count(seen: Evidence) -> Finding:
    """A read that says that it is whole has each packet that had arrived, and none that was not yet sent.

    Only the crash of a host excuses a shortfall, and must be reported. No more may go missing afterwards.
    """
    breaches, cases = [], 0
    for name in sorted({read["name"] for read in seen.record.notes["counter"]}):
        serials = seen.sent_between(_life(seen, name).stream, -np.inf, np.inf)
        sent_at = seen.record.sent["at"][serials]
        arrived_at = np.sort(seen.fates.arrived[serials[seen.fates.copies[serials] > 0]])
        written_off, last_whole_at = 0, 0.0
        for read in (read for read in seen.record.notes["counter"] if read["name"] == name):
            least, most = np.searchsorted(arrived_at, read["asked"]), np.searchsorted(sent_at, read["ended"])
            which = f"{name}: {read['packets']} packets were read at {seen.record.when(read['ended'])}"
            if read["packets"] > most:
                breaches.append(f"{which}, and only {most} sent")
                break
            if read["unreachable"]:
                continue
            cases += 1
            if crashes := _crashes(seen, name, last_whole_at, read["ended"]):
                since = min(crash["at"] for crash in crashes)
                is_reported = _counter_losses(seen, name, read["ended"] + REBUILT_S) > _counter_losses(
                    seen, name, since
                )
                named = _named(seen, name, "counts_lost", since, read["ended"] + REBUILT_S)
                is_reported &= any(named.intersection(crash["names"]) for crash in crashes)
                is_short = read["packets"] + written_off < least
                if is_short and not is_reported:
                    breaches.append(f"{which}, where {least} had arrived, and no loss was reported")
                if is_short or is_reported:
                    written_off = max(
                        0, most - read["packets"] - _never_arrived(seen, serials, read["ended"])
                    )
            elif read["packets"] + written_off < least:
                breaches.append(f"{which}, where {least} had arrived and crashes had taken {written_off}")
                written_off = least - read["packets"]
            last_whole_at = read["asked"]
    return Finding(cases, breaches)


def _counter_losses(seen: Evidence, name: str, at: float) -> int:
    """As last read before this time."""
    reads = (read for read in reversed(seen.record.notes["counter"]) if read["name"] == name)
    return next((read.get("losses", 0) for read in reads if read["ended"] < at), 0)


def _never_arrived(seen: Evidence, serials: np.ndarray, before: float) -> int:
    return int(((seen.fates.copies[serials] == 0) & (seen.record.sent["at"][serials] < before)).sum())


def registers_read_true(seen: Evidence) -> Finding:
    """A cell is read as no less than its flow's last packet showed, unless a crash's loss is reported.

    Nor is it more than were sent. Only a failure or a stop excuses a register that has no owner.
    """
    breaches, reads = [], seen.record.notes["register"]
    for read in reads:
        life, when = _life(seen, read["name"]), seen.record.when(read["ended"])
        if not read["owner"] and seen.excuses.may_lose_between(read["asked"], read["ended"]):
            continue
        serials = seen.sent_between(life.stream, -np.inf, read["ended"])
        flows = seen.record.sent["flow"][serials]
        has_arrived = (seen.fates.copies[serials] > 0) & (seen.fates.arrived[serials] < read["asked"])
        for flow in np.unique(flows):
            cell, arrived = int(read["cells"].get(str(flow), 0)), serials[has_arrived & (flows == flow)]
            if cell > (flows == flow).sum():
                breaches.append(f"{life.name}: cell {flow} was {cell} at {when}, more than were sent")
                break
            if len(arrived) and cell < seen.fates.count[arrived[-1]]:
                since = seen.record.sent["at"][arrived[-1]] - excuses.CRASH_S
                is_reported = register_losses(life, read["ended"] + REBUILT_S) > register_losses(life, since)
                if not (is_reported and seen.excuses.crashed_holders(life.name, since, read["ended"])):
                    shown = f"a packet had shown {seen.fates.count[arrived[-1]]}"
                    breaches.append(
                        f"{life.name}: cell {flow} was {cell} on {read['owner']} at {when}, and {shown}"
                    )
                    break
    return Finding(len(reads), breaches)


def presets_hold(seen: Evidence) -> Finding:
    """A preset cell that no packet writes to keeps its value, whatever is lost."""
    reads = [read for read in seen.record.notes["register"] if read["owner"]]
    breaches = [
        f"{read['name']}: it was {cell} on {read['owner']} at {seen.record.when(read['ended'])}"
        for read in reads
        if (cell := int(read["cells"].get(str(PRESET_CELL), 0))) != PRESET_VALUE
    ]
    return Finding(len(reads), breaches)


def one_failure_undoes_no_write(seen: Evidence) -> Finding:
    """The loss of one switch or one machine sets no count back. To report that it did does not excuse it."""
    setbacks, cases, allowed = [], 0, seen.excuses
    for life in (life for life in counted_lives(seen) if seen.streams[life.stream]["copies"] > 1):
        for crash in allowed.crashes_around(life.live, life.end):
            took_a_holder = not allowed.hosts(life.name, crash, stateful=True).isdisjoint(crash["names"])
            cases += took_a_holder and allowed.is_one_failure(life.name, crash)
        for serial, before, at in register_slips(seen, life):
            crashes = [each for each in allowed.crashes_around(before, at) if allowed.hits(life.name, each)]
            if crashes and all(allowed.is_one_failure(life.name, crash) for crash in crashes):
                setbacks.append(serial)
    return Finding(cases, seen.bunches(setbacks, "broke their flow's count, after only one failure"))


def old_writes_survive(seen: Evidence) -> Finding:
    """One failure costs a register its latest writes at most. To report a greater loss does not excuse it.

    Several may cost it all: two holders that crash within the time to rebuild a copy.
    A node that is paused or cut off keeps its cells, and so is never one of the two.
    """
    setbacks, cases = [], 0
    for life in counted_lives(seen):
        failures = seen.excuses.failures_around(life.live, life.end)
        cases += sum(len(failure["names"]) == 1 or failure["how"] == "pause" for failure in failures)
        for serial, before, at in register_slips(seen, life):
            failures = seen.excuses.failures_around(before, at)
            if not failures or _are_several(seen, life, before - REBUILT_S, failures):
                continue
            if _is_set_back(seen, life, serial, min(failure["at"] for failure in failures) - LATEST_S):
                setbacks.append(serial)
    return Finding(cases, seen.bunches(setbacks, f"missed writes from over {LATEST_S} s before one failure"))


def _are_several(seen: Evidence, life: Life, since: float, failures: list[Note]) -> bool:
    return len(seen.excuses.crashed_holders(life.name, since, max(f["until"] for f in failures))) > 1


def _is_set_back(seen: Evidence, life: Life, serial: int, old_at: float) -> bool:
    """Whether the packet's count is no more than one that its flow had shown by `old_at`, and since."""
    earlier = seen.sent_between(life.stream, life.live, seen.record.sent["at"][serial])
    earlier = earlier[seen.record.sent["flow"][earlier] == seen.record.sent["flow"][serial]]
    earlier = earlier[seen.fates.copies[earlier] > 0]
    old = earlier[seen.fates.arrived[earlier] < old_at]
    return bool(len(old)) and seen.fates.count[serial] <= seen.fates.count[earlier[earlier >= old[-1]]].min()
