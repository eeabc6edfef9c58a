"""python -m benchmarks.promises.doctor RECORD [CHECK ...]: shows that each check can fail.

For each check, a lie is planted in a copy of a real record, and the check must find a breach that it did
not find before. The record should come from a run with the default phases.
"""

import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import numpy as np

from . import errands
from .ledger import LEDGER
from .machines import CONTROL_MACHINES, NODE_MACHINES
from .overload import GREEDY, MODEST
from .probes import CONTROLLED, MIRROR, TALLY, WRITTEN
from .record import Note, Record, read_record
from .verdicts import PROMISES, TARGETS, Check
from .verdicts.evidence import Evidence
from .verdicts.excuses import LEADERLESS_ROLES

Lie = Callable[[Record], Record | None]


class NothingToDoctorError(LookupError):
    """The record lacks the note that a lie would change."""


def _first(record: Record, kind: str, **fields: object) -> Note:
    for note in record.notes[kind]:
        if fields.items() <= note.items():
            return note
    raise NothingToDoctorError(f"the record has no such {kind}")


def _clue(record: Record, text: str) -> None:
    """Says what the breach must mention. A lie that takes faults away makes other breaches too."""
    record.notes["clue"].append({"text": text})


def _pulse(record: Record) -> Note:
    return record.notes["statuses"][-1]["rows"]["probe.pulse"]


def _pulse_arrivals(record: Record) -> np.ndarray:
    """Rows of `received`, for the busiest flow of the deployment that has a register and is never deleted."""
    packets = record.sent[record.received["serial"]]
    own = packets["stream"] == len(record.setup["streams"]) - 2
    return np.flatnonzero(own & (packets["flow"] == np.bincount(packets["flow"][own]).argmax()))


def _fail(record: Record, role: str, names: list[str], before_s: float) -> None:
    """Replaces all faults and restarts by one fault, just before the last of `_pulse_arrivals`."""
    at = record.sent["at"][record.received["serial"][_pulse_arrivals(record)[-1]]] - before_s
    fault = {"role": role, "how": "kill", "names": names, "at": at, "struck": at, "until": at + 9}
    record.notes["fault"] = [fault] if names else []
    record.notes["rack_restart"] = []


def _lose(role: str, count: int, before_s: float = 2) -> Lie:
    def lie(record: Record) -> Record:
        _fail(record, role, [s["name"] for s in record.setup["fabric"]["switches"][:count]], before_s)
        # The routes are said to run only on the failed switches, so that each lie is found by its own rule.
        hosts = [fault["names"] for fault in record.notes["fault"]]
        record.notes["copies"] = []
        record.notes["routed"] = [{"name": "probe.pulse", "hosts": hosts, "ended": 0}]
        # The real losses have lost their faults, and would be found in place of this one. So they arrive.
        missing = np.setdiff1d(np.arange(len(record.sent), dtype="u8"), record.received["serial"])
        arrivals = np.zeros(len(missing), record.received.dtype)
        arrivals["serial"], arrivals["at"] = missing, record.sent["at"][missing]
        return replace(
            record, received=np.append(arrivals, np.delete(record.received, _pulse_arrivals(record)[-1]))
        )

    return lie


def _lose_between_readings(*seen_after_s: float) -> Lie:
    """Far-off readings show both copies on the failed switches, but edits came between, once a second."""

    def lie(record: Record) -> Record:
        doctored = _lose("switch", 2)(record)
        fault = record.notes["fault"][0]
        record.notes["copies"] = [
            {"name": "probe.pulse", "loaded": [fault["names"]], "asked": at, "ended": at}
            for at in (fault["at"] + after_s for after_s in seen_after_s)
        ]
        return doctored

    return lie


def _lose_after_copies_moved(record: Record) -> Record:
    """Both copies were on the failed switches, but were seen on others 16 s before the loss."""
    doctored = _lose("switch", 2)(record)
    fault, others = record.notes["fault"][0], [s["name"] for s in record.setup["fabric"]["switches"][2:4]]
    record.notes["copies"] = [
        {"name": "probe.pulse", "loaded": [hosts], "asked": at, "ended": at}
        for at, hosts in ((fault["at"] - 14.5, fault["names"]), (fault["at"] - 14, others))
    ]
    return doctored


def _lose_amid_an_edit(*events: tuple[float, str, int], lasting_s: float = 2, spare: bool = False) -> Lie:
    """A reading of a version that lacks a segment shows another on the failed switches. All is lost.

    Version 1 serves. Each of `events` is a time from the failure, a kind and a version. With `spare`, only
    one packet is lost. An edit just after the failure, and nothing else, would be no lie.
    """

    def lie(record: Record) -> Record:
        doctored = _lose("switch", 2, lasting_s)(record)
        fault = record.notes["fault"][0]
        at = fault["at"] + 0.4
        record.notes["copies"] = [
            {"name": "probe.pulse", "loaded": [fault["names"], []], "asked": at, "ended": at}
        ]
        record.notes["event"] = [
            {"what": what, "at_s": fault["at"] + after_s, "deployment": "probe.pulse", "version": version}
            for after_s, what, version in ((-5, "flipped", 1), *events)
        ]
        packets = record.sent[doctored.received["serial"]]
        later = (packets["stream"] == len(record.setup["streams"]) - 2) & (packets["at"] > fault["at"])
        return doctored if spare else replace(doctored, received=doctored.received[~later])

    return lie


def _lose_after_a_pause(role: str) -> Lie:
    """Every switch, or every endpoint, was paused, and woke 0.5 s before the packet was sent."""

    def lie(record: Record) -> Record:
        doctored = _lose(role, 1, 4)(record)
        nodes = record.setup["fabric"]["switches" if role == "switch" else "endpoints"]
        fault = record.notes["fault"][0]
        fault.update(how="pause", names=[node["name"] for node in nodes], until=fault["at"] + 3.5)
        return doctored

    return lie


def _lose_after_routes_moved(record: Record) -> Record:
    """The loaded copies are those that failed, but the routes had run on others for 11 s."""
    doctored = _lose("switch", 2)(record)
    fault, others = record.notes["fault"][0], [s["name"] for s in record.setup["fabric"]["switches"][2:4]]
    at = fault["at"]
    record.notes["copies"] = [{"name": "probe.pulse", "loaded": [fault["names"]], "asked": at, "ended": at}]
    record.notes["routed"] = [
        {"name": "probe.pulse", "hosts": [hosts], "ended": at + after_s}
        for after_s, hosts in ((-10, fault["names"]), (-9, others))
    ]
    return doctored


def _arrivals_before_a_deletion(record: Record) -> np.ndarray:
    """Rows of `received`, in the longest life of a deployment that was deleted later."""
    seen = Evidence(record)
    lives = [seen.sent_between(life.stream, life.live, life.end) for life in seen.lives if life.was_deleted]
    rows = np.flatnonzero(np.isin(record.received["serial"], max(lives, key=len, default=[])))
    if not len(rows):
        raise NothingToDoctorError("no deployment carried packets and was then deleted")
    return rows


def _lose_before_a_deletion(record: Record) -> Record:
    row = _arrivals_before_a_deletion(record)[-1]
    doctored = _lose("switch", 0)(record)
    # That lie's own packet arrives, and this one does not.
    received = np.append(doctored.received, record.received[_pulse_arrivals(record)[-1]])
    return replace(doctored, received=received[received["serial"] != record.received["serial"][row]])


def _miscount_before_a_deletion(record: Record) -> None:
    row = _arrivals_before_a_deletion(record)[-1]
    record.received["count"][row] = 0
    # Only the failures near it go, since the real slips at the others would be found in place of this one.
    at = record.sent["at"][record.received["serial"][row]]
    _clue(record, "probe.scratch")
    record.notes["fault"] = [f for f in record.notes["fault"] if not f["at"] - 1 < at < f["until"] + 60]


def _serve_a_held_version(record: Record) -> None:
    """Every version after a deployment's first is said to have been held back."""
    name, first_packet_at = record.setup["streams"][0]["name"], record.sent["at"][0]
    record.notes["hold"] = [{"name": name, "at": first_packet_at, "until": np.inf}]


def _stall_a_rollout(record: Record) -> None:
    record.notes["fault"] = []
    for reading in record.notes["statuses"][:-1]:
        reading["rows"].get("probe.pulse", {})["live_version"] = 1


def _call_versions_reachable_early(record: Record) -> None:
    for reading in record.notes["statuses"]:
        for row in reading["rows"].values():
            row.update(reachable_version=row.get("version"), unreachable_ports=[])


def _name_every_port(record: Record) -> None:
    record.notes["fault"] = []
    _pulse(record)["unreachable_ports"] = list(range(512))


def _count_ahead(record: Record) -> None:
    record.notes["statuses"][-2]["rows"]["probe.pulse"]["drops"] = {"no_path": 10**9}


def _blame_failures_for_too_much(record: Record) -> None:
    _pulse(record)["drops"]["switch_failure"] = 10**9
    _clue(record, str(10**9))


def _lose_while_reprogramming(record: Record) -> Record:
    """All switches but one are being reprogrammed, and that one has failed."""
    doctored = _lose("switch", 1)(record)
    at, names = record.notes["fault"][0]["at"], [s["name"] for s in record.setup["fabric"]["switches"][1:]]
    record.notes["event"] = [
        {"what": "reprogramming", "at_s": at, "switches": names, "deployment": None},
        {"what": "reprogrammed", "at_s": at + 5, "switches": names, "deployment": None},
    ]
    return doctored


def _repeat_count(count: int) -> Lie:
    def lie(record: Record) -> None:
        _fail(record, "switch", [s["name"] for s in record.setup["fabric"]["switches"][:count]], 0.5)
        before, last = _pulse_arrivals(record)[-2:]
        _clue(record, f"to {record.when(record.sent['at'][record.received['serial'][last]])}")
        record.received["count"][last] = record.received["count"][before]
        for reading in record.notes["statuses"]:
            reading["rows"].get("probe.pulse", {})["register_losses"] = 0

    return lie


def _mangle(record: Record) -> None:
    record.received["outcome"][0] ^= 2


def _serve_first_version(record: Record) -> None:
    for row in range(0, len(record.received), 100):
        _, stream, flow = record.sent[record.received["serial"][row]]
        record.received["outcome"][row] = next(iter(record.setup["streams"][stream]["versions"].values()))[
            flow
        ]["outcome"]


def _freeze_counts(record: Record) -> None:
    for reading in record.notes["statuses"][:-1]:
        for row in reading["rows"].values():
            row["drops"] = {}


def _delay_and_freeze_counts(record: Record) -> None:
    """Before any switch fails, all packets are held up and no drop is counted. No buffering excuses it."""
    until = _first(record, "fault", role="switch")["at"] - 1
    since = until - 15
    sent_at = record.sent["at"][record.received["serial"]]
    record.received["at"][(since < sent_at) & (sent_at < until)] = until
    frozen, *later = (reading for reading in record.notes["statuses"] if since < reading["asked"] < until)
    for reading in later:
        for name, row in reading["rows"].items():
            row["drops"] = frozen["rows"].get(name, {}).get("drops", {})


def _silence_events(record: Record) -> None:
    _fail(record, "endpoint", [record.setup["fabric"]["endpoints"][0]["name"]], 0)
    record.notes["event"] = []


def _slow_fail_over(record: Record) -> None:
    _first(record, "fault", role="leader", how="kill")["at"] -= 10


def _never_rebuild(record: Record) -> None:
    notes = [note for note in record.notes["copies"] if note["name"] == "probe.pulse" and all(note["loaded"])]
    at = notes[0]["ended"] + 0.001
    fault = {"role": "switch", "how": "kill", "at": at, "struck": at, "until": at + 99}
    record.notes["fault"] = [fault | {"names": notes[0]["loaded"][0][:1]}]
    record.notes["copies"] = [note | {"loaded": notes[0]["loaded"]} for note in notes]


def _delay(record: Record) -> None:
    """No node has failed, so not even time with no leader excuses it."""
    record.notes["fault"] = [f for f in record.notes["fault"] if f["role"] in LEADERLESS_ROLES]
    record.received["at"][0] += 30


def _delay_under_a_leader(record: Record) -> None:
    _fail(record, "switch", [record.setup["fabric"]["switches"][0]["name"]], 0)
    record.received["at"][_pulse_arrivals(record)[-1]] += 22


def _freeze_counts_while_racks_deliver(record: Record) -> None:
    """Every switch is said to be paused all along, but no packet waits for one."""
    _freeze_counts(record)
    names, at = [s["name"] for s in record.setup["fabric"]["switches"]], record.sent["at"][0]
    fault = {"role": "switch", "how": "pause", "names": names, "at": at, "struck": at, "until": np.inf}
    record.notes["fault"] = [fault]


def _withhold_counts(record: Record) -> None:
    record.notes["fault"] = []
    del record.notes["statuses"][-50:-1]


def _leak(kind: str, measure: str) -> Lie:
    """Draws the run out to hours, over which the measure grows by a tenth."""

    def lie(record: Record) -> None:
        if len(record.notes[kind]) < 5:
            raise NothingToDoctorError(f"the record lacks a {kind} sample for each fifth")
        for index, sample in enumerate(record.notes[kind]):
            sample.update(at=index * 600, totals={measure: 1000 + 100 * index / len(record.notes[kind])})

    return lie


def _arrivals_of(record: Record, name: str) -> np.ndarray:
    """Rows of `received`."""
    index = [stream["name"] for stream in record.setup["streams"]].index(name)
    return np.flatnonzero(record.sent["stream"][record.received["serial"]] == index)


def _show_write(value: int) -> Lie:
    def lie(record: Record) -> None:
        record.received["count"][_arrivals_of(record, WRITTEN)[-1]] = value

    return lie


def _lose_a_copy(record: Record) -> Record:
    record.notes["fault"], record.notes["rack_restart"] = [], []
    serial = record.received["serial"][_arrivals_of(record, MIRROR)[-1]]
    doctored = _lose("switch", 0)(record)
    received = np.append(doctored.received, record.received[_pulse_arrivals(record)[-1]])
    return replace(doctored, received=received[received["serial"] != serial])


def _lose_at_a_restarting_rack(record: Record) -> Record:
    doctored = _lose("switch", 0)(record)
    at, stream, flow = record.sent[record.received["serial"][_pulse_arrivals(record)[-1]]]
    rack = Evidence(record).excuses.entrance(stream, flow)
    record.notes["rack_restart"] = [{"names": [rack], "at": at, "until": at}]
    return doctored


def _lose_beside_a_stop(at_s: float, until_s: float) -> Lie:
    """The cluster was stopped from `at_s` to `until_s`, counted from when the lost packet was sent."""

    def lie(record: Record) -> Record:
        doctored = _lose("switch", 0)(record)
        sent_at = record.sent["at"][record.received["serial"][_pulse_arrivals(record)[-1]]]
        span = {"at": sent_at + at_s, "until": sent_at + until_s}
        record.notes["fault"] = [{"role": "control", "how": "stop", "names": [], **span}]
        return doctored

    return lie


def _stall_under_a_lasting_fault(record: Record) -> None:
    _stall_a_rollout(record)
    record.notes["fault"] = [
        {"role": "switch", "how": "kill", "names": ["a switch"], "at": 0, "until": np.inf}
    ]


def _overcount_long_after_a_failure(record: Record) -> Record:
    """One switch failed as the run began, and every packet arrived. At the end, two are blamed on it."""
    doctored, at = _lose("switch", 0)(record), record.sent["at"][0]
    record.notes["fault"] = [{"role": "switch", "how": "kill", "names": ["a switch"], "at": at, "until": at}]
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["drops"] = {}
    _pulse(record)["drops"] = {"switch_failure": 2}
    _clue(record, "probe.pulse")
    return doctored


def _uncount_before_a_deletion(record: Record) -> Record:
    """Nothing of a deleted deployment's longest life arrived, and nothing was counted."""
    rows = _arrivals_before_a_deletion(record)
    record.notes["fault"] = []
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.scratch", {})["drops"] = {}
    _clue(record, "probe.scratch")
    return replace(record, received=np.delete(record.received, rows))


def _let_a_count_fall(record: Record) -> None:
    record.notes["statuses"][-4]["rows"]["probe.pulse"]["drops"]["too_big"] = 1


def _set_a_register_back(record: Record) -> None:
    """One switch failed, and the loss was reported. But the flow's count is 1 again."""
    _fail(record, "switch", [record.setup["fabric"]["switches"][0]["name"]], 0.5)
    record.received["count"][_pulse_arrivals(record)[-1]] = 1
    _pulse(record)["register_losses"] += 1
    _clue(record, "probe.pulse")


def _misread(kind: str, **fields: object) -> Lie:
    """Changes the last read of the tally's counter or register. No node has failed."""

    def lie(record: Record) -> None:
        [*_, last] = (read for read in record.notes[kind] if read["name"] == TALLY)
        last.update(fields)
        _clue(record, record.when(last["ended"]))
        record.notes["fault"] = []
        for reading in record.notes["statuses"]:
            reading["rows"].get(TALLY, {})["register_losses"] = 0

    return lie


def _lose_counts_in_silence(record: Record) -> None:
    """Every switch crashed just before the last read, which lacks packets and tells of no loss."""
    _misread("counter", packets=-(10**6), unreachable=[])(record)
    names, at = [s["name"] for s in record.setup["fabric"]["switches"]], record.notes["counter"][-1]["asked"]
    record.notes["fault"] = [{"role": "switch", "how": "kill", "names": names, "at": at, "until": at}]
    for read in record.notes["counter"]:
        read["losses"] = 0
    _clue(record, "no loss was reported")


def lose_counts_between_readings(record: Record, *, is_a_host: bool, is_named: bool) -> None:
    """A switch that no reading shows has crashed, and `losses` rises. With both flags, that is no lie."""
    _misread("counter", packets=0, unreachable=[], losses=10**6)(record)
    last = next(read for read in reversed(record.notes["counter"]) if read["name"] == TALLY)
    at, (crashed, other, *_) = last["asked"] - 1, _switches(record)
    record.notes["counter"] = [last]
    record.notes["fault"] = [{"role": "switch", "how": "kill", "names": [crashed], "at": at, "until": at}]
    record.notes["copies"] = [{"name": TALLY, "loaded": [[other]], "asked": at - 20, "ended": at - 20}]
    record.notes["event"] = [
        {"what": what, "deployment": TALLY, "switches": [crashed if is_it else other], "at_s": at + after_s}
        for what, is_it, after_s in (("reprogramming", is_a_host, -10), ("counts_lost", is_named, 0.5))
    ]


def _lose_counts_with_no_event(record: Record) -> None:
    lose_counts_between_readings(record, is_a_host=True, is_named=False)
    record.notes["copies"][0]["loaded"] = [_switches(record)]


def _ledger_step(record: Record, action: str, **fields: object) -> tuple[Note, Note]:
    """The first such step that changed the entries, with the one before it."""
    for before, step in pairwise(record.notes["ledger"]):
        if (fields | {"action": action}).items() <= step.items() and step["read"]["rows"] != before["read"][
            "rows"
        ]:
            return before, step
    raise NothingToDoctorError(f"no {action} changed the ledger")


def _lose_a_write(record: Record) -> None:
    before, step = _ledger_step(record, "write")
    step["read"]["rows"] = before["read"]["rows"]
    _clue(record, f"write at {record.when(step['began'])}")


def _spoil_the_ledger(action: str) -> Lie:
    def lie(record: Record) -> None:
        step = _first(record, "ledger", action=action)
        step["read"]["rows"] = [["rows", 9, 9]]
        _clue(record, f"{action} at {record.when(step['began'])}")

    return lie


def _show_a_row_from_before_a_write(record: Record) -> None:
    for before, step in pairwise(record.notes["ledger"]):
        if step["action"] == "write" and step["status"] == 200 and step["packets"]:
            _, table, key, _ = step["changes"][0]
            old = next((row[2] for row in before["read"]["rows"] if row[:2] == [table, key]), 0)
            shown = {r[0]: r[2] for r in step["read"]["rows"] if r[1] == key and r[0] != "ranked"} | {
                table: old
            }
            packet = next(packet for packet in step["packets"] if packet["key"] == key)
            arrival = {
                "serial": packet["serial"],
                "at": packet["at"],
                "is_icmp": False,
                "rows": 0,
                "extra": 0,
                "ranked": next((row[2] for row in step["read"]["rows"] if row[0] == "ranked"), 0),
            }
            record.notes["ledger_arrival"].append(arrival | shown)


def _let_a_later_row_win(record: Record) -> None:
    for step in record.notes["ledger"]:
        ranked = [value for table, _, value in step["read"]["rows"] if table == "ranked"]
        serials = {packet["serial"] for packet in step["packets"]}
        for arrival in record.notes["ledger_arrival"]:
            if len(ranked) > 1 and arrival["serial"] in serials:
                arrival["ranked"] = ranked[1]


def _hold_a_write_under_a_lasting_fault(record: Record) -> None:
    _stall_under_a_lasting_fault(record)
    _first(record, "entry_write")["ended"] += 31
    _clue(record, record.when(_first(record, "entry_write")["began"]))


def _answer_a_frame(size: str, *answers: bool) -> Lie:
    """The first frame of this size gets these answers, each ICMP or not."""

    def lie(record: Record) -> None:
        record.notes["fault"] = []
        step = next(step for step in record.notes["ledger"] if step["packets"])
        packet = next(packet for packet in step["packets"] if packet["size"] == size)
        step["tenant_mtu_bytes"] += 1  # So that the breach is a new one, whatever became of the real frame.
        _clue(record, f"a {size} frame of {record.when(packet['at'])}")
        others = [each for each in record.notes["ledger_arrival"] if each["serial"] != packet["serial"]]
        record.notes["ledger_arrival"] = others + [packet | {"is_icmp": is_icmp} for is_icmp in answers]

    return lie


def _tell_a_controller(role: str, what: str, **fields: object) -> Lie:
    def lie(record: Record) -> None:
        at = _first(record, "controller", role="backup", what="bid")["at"] + 0.001
        record.notes["fault"] = []
        _clue(record, record.when(at))
        record.notes["controller"].append({"role": role, "what": what, "at": at, "detail": "", **fields})

    return lie


def _miss_a_controllers_write(record: Record) -> None:
    record.received["count"][_arrivals_of(record, CONTROLLED)[-1]] = 1


def _race(what: str, found: int) -> Lie:
    return lambda r: r.notes["race"].append(
        {"what": what, "began": r.setup["at"], "statuses": [], "found": found}
    )


def _restored(record: Record) -> Note:
    return _first(record, "restore", code=0)


def _pause_in_place_of_the_crash(lie: Lie) -> Lie:
    """Two switches are only paused, or cut off, where the other lie has one killed."""

    def milder(record: Record) -> None:
        lie(record)
        record.notes["fault"][0].update(how="pause", names=_switches(record)[:2])

    return milder


def _switches(record: Record) -> list[str]:
    return [switch["name"] for switch in record.setup["fabric"]["switches"]]


def overtake(role: str, how: str, since_s: float, until_s: float) -> Lie:
    """A packet arrives after the next of its flow. The only fault's times are counted from its sending."""

    def lie(record: Record) -> None:
        earlier, later = _pulse_arrivals(record)[-2:]
        record.received["at"][earlier] = record.received["at"][later] + 0.001
        at = record.sent["at"][record.received["serial"][earlier]]
        span = {"at": at + since_s, "struck": at + since_s, "until": at + until_s}
        record.notes["fault"] = [{"role": role, "how": how, "names": _switches(record)[:1], **span}]
        _clue(record, f"to {record.when(at)}")

    return lie


def _hold_up_after_a_return(record: Record) -> None:
    """Among quick packets, one takes half a second."""
    _fail(record, "switch", _switches(record)[:1], 9.5)
    record.notes["fault"][0]["how"] = "pause"
    record.received["at"] = record.sent["at"][record.received["serial"]] + 0.01
    record.received["at"][_pulse_arrivals(record)[-1]] += 0.5
    _clue(record, "probe.pulse")


def _go_live_under_a_pause(record: Record) -> None:
    """No packet could show it, since all the versions are equal."""
    at = _first(record, "write", name="probe.pulse")["ended"]
    record.notes["hold"].append({"name": "probe.pulse", "at": at, "until": np.inf})


def _count_as(reason: str) -> Lie:
    """One packet is lost with no node failed, and counted under this reason."""

    def lie(record: Record) -> Record:
        doctored = _lose("switch", 0)(record)
        for reading in record.notes["statuses"]:
            reading["rows"].get("probe.pulse", {})["drops"] = {}
        _pulse(record)["drops"] = {reason: 1}
        _clue(record, "probe.pulse")
        return doctored

    return lie


def _count_late(lag_s: float, *, is_cut_off: bool, says_so: bool) -> Lie:
    """One packet is lost among quick ones, and a reading lacks it so long after."""

    def lie(record: Record) -> Record:
        doctored = _lose("switch", 0)(record)
        at = record.sent["at"][record.received["serial"][_pulse_arrivals(record)[-1]]]
        doctored.received["at"] = record.sent["at"][doctored.received["serial"]] + 0.01
        _pulse(record).update(drops={}, stale_counts_s=lag_s if says_so else None)
        last = record.notes["statuses"][-1] | {"asked": at + lag_s, "ended": at + lag_s}
        record.notes["statuses"] = [*(r for r in record.notes["statuses"] if r["ended"] < at), last]
        cut = {"machine": NODE_MACHINES[0], "from": CONTROL_MACHINES}
        fault = {"role": "control", "how": "cut", "names": [], "cut": cut, "at": at - 1, "until": at + 20}
        record.notes["fault"] = [fault] * is_cut_off
        _clue(record, f"by {lag_s:.1f} s")
        return doctored

    return lie


def _count_too_few_entering(record: Record) -> None:
    """A switch has failed, but the books are further out than its losses can explain."""
    _fail(record, "switch", _switches(record)[:1], 0)
    _pulse(record)["entered"] -= 1 + _pulse(record)["drops"].get("switch_failure", 0)


def _report_a_loss_with_no_event(record: Record) -> None:
    _repeat_count(1)(record)
    _pulse(record)["register_losses"] = 1
    record.notes["event"] = []


def _misread_after_a_report(record: Record) -> None:
    """A loss is reported, but nothing has crashed."""
    _misread("register", cells={})(record)
    record.notes["statuses"][-1]["rows"][TALLY]["register_losses"] = 1


def _calm_errands(record: Record, errand: int) -> list[Note]:
    """Takes every fault away, and returns the arrivals of this kind."""
    record.notes["fault"] = []
    if not (arrivals := [each for each in record.notes["errand_arrival"] if each["errand"] == errand]):
        raise NothingToDoctorError("no such errand arrived")
    return arrivals


def _lose_an_errand(errand: int) -> Lie:
    def lie(record: Record) -> None:
        lost = _calm_errands(record, errand)[-1]
        record.notes["errand_arrival"].remove(lost)
        record.notes["errand_session"].append({"name": errands.METERED, "at": 0, "until": np.inf})
        at = _first(record, "errand", serial=lost["serial"])["at"]
        # A breach names only its last few packets.
        record.notes["errand"] = [n for n in record.notes["errand"] if n["at"] <= at or n["errand"] != errand]
        _clue(record, record.when(at))

    return lie


def _lose_the_digests(record: Record) -> None:
    record.notes["errand_digest"] = []
    _clue(record, "no digest")


def _recolour(colour: int, clue: str) -> Lie:
    """The meter's last hundred packets, as when an edit refills its bucket, or its rate is lost."""

    def lie(record: Record) -> None:
        for arrival in _calm_errands(record, errands.METER)[-100:]:
            arrival["colour"] = colour
        _clue(record, clue)

    return lie


def _miscount_dead_ends(reason: str) -> Lie:
    def lie(record: Record) -> None:
        record.notes["statuses"][-1]["rows"][errands.METERED]["drops"][reason] = 0

    return lie


def _steer(action: str, **read: object) -> Lie:
    """After the controller's last step comes one more, and this is read. No node has failed."""

    def lie(record: Record) -> None:
        last = next(step for step in reversed(record.notes["steering"]) if step["read"])
        times = dict.fromkeys(
            ("began", "ended", "asked", "read_by"), record.notes["steering"][-1]["read_by"] + 99
        )
        step = {"action": action, "code": "OK", "key": 0, "value": 10**6, "read": last["read"] | read}
        record.notes["fault"] = []
        record.notes["steering"].append(last | step | times)
        _clue(record, record.when(times["began"]))

    return lie


def _place(record: Record, name: str, **fields: object) -> None:
    """All along, the deployment ran on the last two switches alone, unless `fields` say more."""
    hosts = _switches(record)[-2:]
    record.notes["copies"] = []
    routed = {"name": name, "hosts": [hosts], "stateful": [0], "nodes": hosts, "asked": 0, "ended": 0}
    record.notes["routed"] = [routed | fields]


def _beside_a_bystander(lie: Lie, name: str = "probe.pulse") -> Lie:
    """The switch that the other lie has fail is on none of the deployment's routes."""

    def stricter(record: Record) -> None:
        lie(record)
        _place(record, name)

    return stricter


def _amid_a_fault(lie: Lie, role: str, how: str, switch: int = 0) -> Lie:
    """One fault lasts for the whole run. The check's own deployments have the last two switches."""

    def stricter(record: Record) -> None:
        lie(record)
        span = {"at": record.setup["at"], "struck": record.setup["at"], "until": record.sent["at"][-1] + 999}
        record.notes["fault"] = [{"role": role, "how": how, "names": [_switches(record)[switch]], **span}]
        _place(record, errands.METERED)
        record.notes["routed"] += [
            record.notes["routed"][0] | {"name": n} for n in (errands.STEERED, WRITTEN, LEDGER)
        ]

    return stricter


def _slip_beside_a_stateless_host(record: Record) -> None:
    """The switch that crashes runs a segment, but not that with the register."""
    _repeat_count(1)(record)
    _place(record, "probe.pulse", hosts=[_switches(record)[-2:], _switches(record)[:1]])


def _set_back_as_two_bystanders_crash(record: Record) -> None:
    _beside_a_bystander(_set_a_register_back)(record)
    record.notes["fault"][0]["names"] = _switches(record)[:2]


def _swap_counts_in_a_crash(record: Record) -> None:
    """A holder crashes and no write is lost, but two packets meet the register in the wrong order."""
    _fail(record, "switch", _switches(record)[-1:], 0.5)
    _place(record, "probe.pulse")
    rows = _pulse_arrivals(record)
    record.received["count"][rows] = np.arange(1, len(rows) + 1)
    record.received["count"][rows[-2:]] = record.received["count"][rows[:-3:-1]]
    _clue(record, "out of order")


def _swap_counts_after_a_loss(record: Record) -> None:
    """The same, some seconds after the count has truly gone back."""
    _swap_counts_in_a_crash(record)
    rows = _pulse_arrivals(record)
    sent_at = record.sent["at"][record.received["serial"][rows]]
    record.received["count"][rows[sent_at > sent_at[-1] - 5]] -= 2
    record.notes["fault"][0]["at"] -= 5


def _report_a_loss_too_early(record: Record) -> None:
    """The only report came after the failure had begun, but before the write that was lost."""
    _repeat_count(1)(record)
    before = record.sent["at"][record.received["serial"][_pulse_arrivals(record)[-2]]]
    record.notes["fault"][0]["at"] = before - 3
    report = {"what": "register_writes_lost", "deployment": "probe.pulse", "at_s": before - 2}
    record.notes["event"] = [report]
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["register_losses"] = int(reading["ended"] > before - 2)


def _report_only_the_next_loss(record: Record) -> None:
    _repeat_count(1)(record)
    fault = record.notes["fault"][0]
    fault["until"] = fault["at"] + 0.6
    at = fault["until"] + 6
    record.notes["fault"].append(fault | {"at": at, "struck": at, "until": at + 1})
    record.notes["event"] = [{"what": "register_writes_lost", "deployment": "probe.pulse", "at_s": at + 0.1}]
    last = copy.deepcopy(record.notes["statuses"][-1]) | {"asked": at + 20, "ended": at + 20}
    record.notes["statuses"].append(last)
    _pulse(record)["register_losses"] = 1


def _count_in_a_failure_as(reason: str, *, after_s: float = 0.1, is_a_bystander: bool = True) -> Lie:
    """A switch has lately crashed, and the one packet that is lost had a path."""

    def lie(record: Record) -> Record:
        doctored = _count_as(reason)(record)
        at = record.sent["at"][record.received["serial"][_pulse_arrivals(record)[-1]]] - after_s
        span = {"at": at, "struck": at, "until": at + 9}
        record.notes["fault"] = [{"role": "switch", "how": "kill", "names": _switches(record)[:1], **span}]
        _place(record, "probe.pulse", **{} if is_a_bystander else {"nodes": _switches(record)})
        return doctored

    return lie


def _count_under_two_reasons(record: Record) -> Record:
    """The one packet that is lost was sent to a dead rack, so either reason alone could be true."""
    doctored = _count_in_a_failure_as("no_path")(record)
    racks = [rack["name"] for rack in record.setup["fabric"]["endpoints"]]
    record.notes["fault"][0] |= {"role": "endpoint", "names": racks}
    _pulse(record)["drops"]["endpoint_overload"] = 1
    return doctored


def _freeze_deliveries(record: Record) -> None:
    record.notes["fault"] = []
    _pulse(record)["delivered"] = 0
    _clue(record, "deliveries")


def _delay_behind_a_dead_leader(record: Record) -> None:
    """Only the leader is dead, for 30 s, and nobody takes its place."""
    _delay_under_a_leader(record)
    at = record.notes["fault"][0]["at"]
    record.received["at"][_pulse_arrivals(record)[-1]] += 10
    record.notes["fault"].append({"role": "leader", "how": "kill", "names": [], "at": at, "until": at + 30})
    for kind in ("statuses", "copies"):
        record.notes[kind] = [note for note in record.notes[kind] if note["ended"] < at]
    record.notes["statuses"].append({"rows": {}, "asked": at + 32, "ended": at + 32})


def _delay_after_a_fault_has_passed(record: Record) -> None:
    """A member of the store is paused for a second. The leader answers after that, and then falls silent."""
    _delay_behind_a_dead_leader(record)
    at = record.notes["fault"][0]["at"]
    record.received["at"][_pulse_arrivals(record)[-1]] -= 10
    record.notes["fault"][1] |= {"role": "store", "how": "pause", "at": at - 3, "until": at - 2}
    record.notes["statuses"].append({"rows": {}, "asked": at, "ended": at})


def _succeed_late(how: str, after_s: float) -> Lie:
    def lie(record: Record) -> None:
        at = record.setup["at"]
        record.notes["fault"] = [{"role": "leader", "how": how, "at": at, "struck": at, "until": at + 10}]
        record.notes["succession"] = [{"at": at, "refused": at + after_s, "succeeded": at + after_s}]

    return lie


def _hold_a_write(record: Record) -> None:
    write = _first(record, "entry_write", name=WRITTEN)
    write["ended"] = write["began"] + 6
    record.notes["write"] = [each for each in record.notes["write"] if "restored" not in each]
    _clue(record, record.when(write["began"]))


def _hold_a_write_behind_an_undo(record: Record) -> None:
    _hold_a_write(record)
    write = _first(record, "entry_write", name=WRITTEN)
    write["ended"] = write["began"] + 31
    span = {"began": write["began"], "ended": write["ended"]}
    record.notes["write"].append({"name": WRITTEN, "action": "edit", "status": 503, "restored": 1, **span})
    record.notes["fault"] = []


def _call_counts_fresh(record: Record) -> None:
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["counts_age_s"] = 0.1


def _flag_no_gap(record: Record) -> None:
    racks, at = [rack["name"] for rack in record.setup["fabric"]["endpoints"]], record.sent["at"][0] + 6
    record.notes["fault"] = [{"role": "endpoint", "how": "kill", "names": racks, "at": at, "until": at + 1}]
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["count_gaps"] = 0


def _undo_a_write_and_report_it(record: Record) -> None:
    """One of two holders crashed, and a count is given twice."""
    _repeat_count(1)(record)
    _place(record, "probe.pulse", hosts=[_switches(record)[:2]])
    _pulse(record)["register_losses"] += 1


def _lose_the_digests_of_a_paused_host(record: Record) -> None:
    digest = next(
        (each for each in record.notes["errand_arrival"] if each["serial"] in _digested(record)), None
    )
    if digest is None:
        raise NothingToDoctorError("the record has no digest")
    span = {"at": digest["at"], "struck": digest["at"], "until": digest["at"] + 5}
    record.notes["fault"] = [{"role": "switch", "how": "pause", "names": _switches(record), **span}]
    record.notes["errand_digest"] = [{"serial": each} for each in _digested(record) - {digest["serial"]}]


def _digested(record: Record) -> set[int]:
    return {digest["serial"] for digest in record.notes["errand_digest"]}


def _overload(name: str, **counts: object) -> Lie:
    truth = {"name": name, "sent": 100, "arrived": 10, "rounds": 10, "drops": {"over_demand": 90}}
    return lambda r: r.notes["overload"].append(truth | {"at": r.setup["at"]} | counts)


LIES: dict[str, Lie] = {
    "leaders_are_replaced": _succeed_late("kill", 5.6),
    "ages_are_true": _call_counts_fresh,
    "gaps_are_flagged": _flag_no_gap,
    "one_failure_undoes_no_write": _undo_a_write_and_report_it,
    "digests_wait": _lose_the_digests_of_a_paused_host,
    "excess_goes_first": _overload(MODEST, sent=10, arrived=9, drops={"over_demand": 1}),
    "flows_keep_order": overtake("control", "stop", -3, -1),
    "woken_nodes_carry": _hold_up_after_a_return,
    "changes_are_audited": lambda r: _first(r, "event", what="acknowledged", deployment=TALLY).update(
        author=None
    ),
    "pauses_hold": _go_live_under_a_pause,
    "errors_are_problems": lambda r: _first(r, "error").update(is_problem=False),
    "unknown_keys_are_errors": lambda r: _first(r, "unknown_key").update(status=200),
    "drops_have_true_reasons": _count_as("no_path"),
    "written_cells_last": _steer("cell"),
    "pipelines_clear_or_keep": _steer("VERIFY_AND_COMMIT", cells=[0, 0, 0], rows=[0, 0, 0], packets=10**6),
    "primaries_hear_everything": _lose_an_errand(errands.PACKET_IN),
    "meters_keep_their_rates": _recolour(0, "too many"),
    "dead_ends_are_counted": _miscount_dead_ends("too_many_passes"),
    "errands_lose_nothing": _lose_an_errand(errands.READ),
    "acknowledgements_last": lambda r: _pulse(r).update(version=_pulse(r)["version"] - 1),
    "keys_apply_once": lambda r: _first(r, "write", action="repeat")["answer"].update(version=-1),
    "misfits_are_refused": lambda r: _first(r, "write", action="misfit")["answer"].update(reasons=[]),
    "versions_go_live": lambda r: _pulse(r).update(live_version=1),
    "rollouts_end": _stall_a_rollout,
    "requests_are_answered": lambda r: _first(r, "write", action="delete").update(status=409),
    "drains_end": lambda r: _first(r, "drain").update(state="draining"),
    "operations_end": lambda r: _first(r, "operation").update(flaws=["it never ended"]),
    "maintenance_lasts": lambda r: _first(r, "drain").update(statuses=[202, 404]),
    "limits_hold": lambda r: _first(r, "switches")["least_room"].update(sram_blocks=[-1, "a switch"]),
    "tenants_are_apart": lambda r: _first(r, "trespass", method="DELETE").update(status=204),
    "one_version_each": _mangle,
    "reachable_means_live": _call_versions_reachable_early,
    "edits_reach_what_they_can": _name_every_port,
    "live_means_live": _serve_first_version,
    "none_made_up": lambda r: replace(r, received=np.append(r.received, r.received[:1])),
    "budget_holds": lambda r: _first(r, "capture")["lengths"].append([0, 0, 1500]),
    "changes_lose_nothing": _lose("switch", 0),
    "drained_may_go_off": _lose("drained", 1),
    "one_failure_costs_a_second": _lose("switch", 1),
    "several_failures_cost_a_second": _lose("switch", 2),
    "buffering_ends": _delay,
    "drops_are_counted": lambda r: _pulse(r).update(drops={"no_path": 10**9}),
    "counts_keep_up": _freeze_counts,
    "counts_never_run_ahead": _count_ahead,
    "counts_are_shown": _withhold_counts,
    "endpoint_gaps_are_reported": _silence_events,
    "registers_keep_count": _repeat_count(0),
    "lost_writes_are_reported": _repeat_count(1),
    "writes_are_whole": _show_write(0),
    "writes_are_live": _show_write(1),
    "writes_last": lambda r: _first(r, "entries").update(revision=0),
    "upgrades_lose_nothing": _lose_at_a_restarting_rack,
    "counts_never_fall": _let_a_count_fall,
    "overestimates_have_a_cause": _overcount_long_after_a_failure,
    "accounts_balance": lambda r: _pulse(r).update(entered=10**9),
    "old_writes_survive": _set_a_register_back,
    "registers_read_true": _misread("register", cells={}),
    "presets_hold": _misread("register", owner="a switch", cells={}),
    "writes_end": _hold_a_write_under_a_lasting_fault,
    "counters_keep_count": _misread("counter", packets=-(10**6), unreachable=[]),
    "entries_follow_their_rules": _lose_a_write,
    "packets_meet_the_entries": _show_a_row_from_before_a_write,
    "full_frames_pass": _answer_a_frame("full", True),
    "bytes_never_rise_unasked": lambda r: _pulse(r).update(metadata_bytes=_pulse(r)["metadata_bytes"] + 1),
    "deletions_last": _race("deletion", 200),
    "controllers_see_only_a_delay": _tell_a_controller("primary", "end", code="UNAVAILABLE"),
    "backups_stay_backups": _tell_a_controller("backup", "write", code="OK"),
    "backups_restore": lambda r: _restored(r)["versions"].update({"probe.pulse": 1}),
    "edits_resume": _slow_fail_over,
    "traffic_returns": _lose("switch", 1, 0.3),
    "copies_return": _never_rebuild,
    "good_edits_pass": lambda r: r.notes["write"].append(_first(r, "write", action="edit") | {"status": 409}),
    "memory_levels_off": _leak("footprint", "switch_mb"),
    "tags_level_off": _leak("switches", "route_entries"),
    "room_levels_off": _leak("switches", "stages"),
    "store_levels_off": _leak("footprint", "store_db_mb"),
}
# Where a check makes an allowance, more lies try to hide behind it.
MORE_LIES: dict[str, list[Lie]] = {
    "ages_are_true": [_count_late(9, is_cut_off=True, says_so=False)],
    "misfits_are_refused": [lambda r: _first(r, "write", action="misfit").update(code="another_reason")],
    "leaders_are_replaced": [_succeed_late("pause", 8.8)],
    "excess_goes_first": [
        _overload(GREEDY, drops={"link_overload": 90}),
        _overload(GREEDY, drops={"over_demand": 89}),
        _overload(GREEDY, rounds=11),
    ],
    "flows_keep_order": [
        overtake("switch", "pause", -15, -10.5),
        overtake("switch", "kill", -40, 40),
        overtake("switch", "kill", -10.5, 40),
        _beside_a_bystander(overtake("switch", "kill", -0.5, 5)),
        overtake("switch", "kill", 0.5, 5),
    ],
    "drops_have_true_reasons": [
        _count_as("program"),
        _count_as("too_big"),
        *map(_count_in_a_failure_as, ("no_path", "link_overload", "endpoint_overload", "too_late")),
        _count_under_two_reasons,
        _count_as("overtaken"),
        _count_in_a_failure_as("overtaken"),
        _count_in_a_failure_as("overtaken", after_s=1.1, is_a_bystander=False),
    ],
    "old_writes_survive": [
        _pause_in_place_of_the_crash(_set_a_register_back),
        _set_back_as_two_bystanders_crash,
    ],
    "lost_writes_are_reported": [
        _report_a_loss_with_no_event,
        _report_a_loss_too_early,
        _report_only_the_next_loss,
    ],
    "writes_end": [
        _amid_a_fault(_hold_a_write, "switch", "kill"),
        _amid_a_fault(_hold_a_write, "controller", "pause"),
        _hold_a_write_behind_an_undo,
    ],
    "errands_lose_nothing": [_amid_a_fault(_lose_an_errand(errands.READ), "switch", "kill")],
    "pipelines_clear_or_keep": [
        _steer("VERIFY_AND_COMMIT", cells=[1, 0, 0], rows=[0, 0, 0], packets=0),
        _steer("VERIFY_AND_COMMIT", cells=[0, 0, 0], rows=[1, 0, 0], packets=0),
        _steer("RECONCILE_AND_COMMIT", cells=[10**6, 0, 0]),
        _steer("RECONCILE_AND_COMMIT", packets=-1),
    ],
    "primaries_hear_everything": [
        _lose_the_digests,
        _amid_a_fault(_lose_the_digests, "controller", "kill"),
        _amid_a_fault(_lose_the_digests, "switch", "kill"),
        _amid_a_fault(_lose_an_errand(errands.PACKET_IN), "switch", "kill"),
    ],
    "meters_keep_their_rates": [
        _recolour(2, "too few"),
        _amid_a_fault(_recolour(0, "too many"), "switch", "kill"),
        _amid_a_fault(_recolour(0, "too many"), "switch", "kill", -1),
    ],
    "dead_ends_are_counted": [_miscount_dead_ends("no_such_port")],
    "several_failures_cost_a_second": [
        _lose_between_readings(60),
        _lose_between_readings(-60, 60),
        _lose_after_copies_moved,
        _lose_amid_an_edit((-1, "acknowledged", 2)),
        _lose_amid_an_edit((-1, "acknowledged", 2), (0.1, "acknowledged", 3)),
        _lose_amid_an_edit((-2, "acknowledged", 2), (-1, "flipped", 1), (0.1, "acknowledged", 3)),
        _lose_amid_an_edit((-1, "rearranged", 1), (0.1, "acknowledged", 2)),
        _lose_amid_an_edit((0.1, "acknowledged", 2), (0.5, "flipped", 2)),
        _lose_amid_an_edit((0.1, "acknowledged", 2), lasting_s=17),
        _lose_amid_an_edit((0.1, "acknowledged", 2), spare=True),
        _lose_after_routes_moved,
        _lose_after_a_pause("switch"),
        _lose_after_a_pause("endpoint"),
    ],
    "one_failure_costs_a_second": [_lose_while_reprogramming],
    "changes_lose_nothing": [
        _lose_before_a_deletion,
        _lose_a_copy,
        _lose_beside_a_stop(0.2, 1),
        _lose_beside_a_stop(-12, -11),
    ],
    "writes_are_live": [_show_write(10**9), _miss_a_controllers_write],
    "writes_last": [lambda r: _first(r, "entries", name=CONTROLLED).update(are_the_last_written=False)],
    "rollouts_end": [_stall_under_a_lasting_fault, _amid_a_fault(_stall_a_rollout, "store", "pause")],
    "overestimates_have_a_cause": [_blame_failures_for_too_much],
    "accounts_balance": [lambda r: _pulse(r).update(delivered=10**9), _count_too_few_entering],
    "registers_read_true": [
        _misread("register", cells={"0": 10**9}),
        _misread("register", owner=None, cells={}),
        _misread_after_a_report,
    ],
    "counters_keep_count": [
        _misread("counter", packets=10**9),
        _lose_counts_in_silence,
        _lose_counts_with_no_event,
        lambda r: lose_counts_between_readings(r, is_a_host=False, is_named=True),
        lambda r: lose_counts_between_readings(r, is_a_host=True, is_named=False),
    ],
    "entries_follow_their_rules": [
        _spoil_the_ledger("undo"),
        _spoil_the_ledger("plan"),
        lambda r: _first(r, "ledger", action="look").update(is_as_submitted=False),
        lambda r: _first(r, "ledger", action="edit")["answer"].update(discarded_rows=777),
        lambda r: _first(r, "ledger", action="repeat").update(status=422),
    ],
    "full_frames_pass": [
        _answer_a_frame("full"),
        _amid_a_fault(_answer_a_frame("full"), "switch", "kill"),
        _answer_a_frame("grown"),
        _answer_a_frame("oversize", False),
    ],
    "packets_meet_the_entries": [_let_a_later_row_win],
    "deletions_last": [_race("repeat", 404)],
    "backups_stay_backups": [_tell_a_controller("backup", "told", is_primary=True)],
    "backups_restore": [
        lambda r: _restored(r)["values"][WRITTEN].append(1),
        lambda r: _restored(r).update(arrivals=_restored(r)["arrivals"][1:]),
    ],
    "registers_keep_count": [
        _miscount_before_a_deletion,
        _pause_in_place_of_the_crash(_repeat_count(1)),
        _slip_beside_a_stateless_host,
        _swap_counts_in_a_crash,
        _swap_counts_after_a_loss,
    ],
    "one_version_each": [_serve_a_held_version],
    "keys_apply_once": [lambda r: _first(r, "write", action="edit")["answer"].update(version=0)],
    "budget_holds": [lambda r: _pulse(r).update(metadata_bytes=999)],
    "drops_are_counted": [_uncount_before_a_deletion],
    "counts_keep_up": [
        _delay_and_freeze_counts,
        _freeze_counts_while_racks_deliver,
        _count_late(5.5, is_cut_off=False, says_so=False),
        _count_late(9, is_cut_off=True, says_so=False),
        _count_late(9, is_cut_off=False, says_so=True),
        _count_late(9, is_cut_off=True, says_so=True),
        _freeze_deliveries,
    ],
    "buffering_ends": [_delay_under_a_leader, _delay_behind_a_dead_leader, _delay_after_a_fault_has_passed],
}


def lies_for(check: Check) -> list[Lie]:
    return [LIES[check.__name__], *MORE_LIES.get(check.__name__, ())]


def exposed(check: Check, lie: Lie, true: Record, known: set[str]) -> list[str]:
    """Return the breaches that the check finds only once the lie is planted."""
    doctored = copy.deepcopy(true)
    doctored = lie(doctored) or doctored
    found = sorted(set(check(Evidence(doctored)).breaches) - known)
    return [breach for breach in found if all(clue["text"] in breach for clue in doctored.notes["clue"])]


def main(folder: Path, only: list[str]) -> int:
    true, unproven = read_record(folder), 0
    honest = Evidence(true)
    for check in (check for check in PROMISES + TARGETS if not only or check.__name__ in only):
        name, known = check.__name__, set(check(honest).breaches)
        for lie in lies_for(check):
            try:
                found = exposed(check, lie, true, known)
            except NothingToDoctorError as lack:
                print(f"{name:32}THE LIE CANNOT BE TOLD: {lack}")
                unproven += 1
                continue
            print(f"{name:32}{found[0][:110] if found else 'THE LIE WENT UNNOTICED'}")
            unproven += not found
    return 1 if unproven else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
