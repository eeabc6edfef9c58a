"""python -m benchmarks.promises.doctor RECORD: shows that each check can fail.

For each check, a lie is planted in a copy of a real record, and the check must find a breach that it did
not find before. The record should come from a run with the default phases.
"""

import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from .probes import MIRROR, WRITTEN
from .record import Note, Record, read_record
from .verdicts import PROMISES, TARGETS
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
    """Every switch, or every endpoint, was paused, and woke 1.2 s before the packet was sent."""

    def lie(record: Record) -> Record:
        doctored = _lose(role, 1, 4)(record)
        nodes = record.setup["fabric"]["switches" if role == "switch" else "endpoints"]
        fault = record.notes["fault"][0]
        fault.update(how="pause", names=[node["name"] for node in nodes], until=fault["at"] + 2.8)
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
    record.notes["fault"] = [f for f in record.notes["fault"] if not f["at"] - 1 < at < f["until"] + 60]


def _serve_a_held_version(record: Record) -> None:
    """Every version after a deployment's first is said to have been held back."""
    name, first_packet_at = record.setup["streams"][0]["name"], record.sent["at"][0]
    record.notes["hold"] = [{"name": name, "at": first_packet_at, "until": np.inf}]


def _stall_a_rollout(record: Record) -> None:
    record.notes["fault"] = []
    for reading in record.notes["statuses"][:-1]:
        reading["rows"].get("probe.pulse", {})["live_version"] = 1


def _count_ahead(record: Record) -> None:
    record.notes["statuses"][-2]["rows"]["probe.pulse"]["drops"] = {"no_path": 10**9}


def _blame_a_failure_that_never_was(record: Record) -> None:
    record.notes["fault"] = []
    _pulse(record)["drops"]["switch_failure"] = 10**9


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
        record.received["count"][last] = record.received["count"][before]
        for reading in record.notes["statuses"]:
            reading["rows"].get("probe.pulse", {})["register_losses"] = 0

    return lie


def _mangle(record: Record) -> None:
    record.received["outcome"][0] ^= 2


def _serve_first_version(record: Record) -> None:
    for row in range(-1, -200, -1):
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
    record.received["at"][_pulse_arrivals(record)[-1]] += 30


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


def _lose_while_other_racks_restart(record: Record) -> Record:
    doctored = _lose("switch", 0)(record)
    at, stream, flow = record.sent[record.received["serial"][_pulse_arrivals(record)[-1]]]
    racks = {rack["name"] for rack in record.setup["fabric"]["endpoints"]}
    others = racks - {Evidence(record).excuses.entrance(stream, flow)}
    record.notes["rack_restart"] = [{"names": sorted(others), "at": at, "until": at}]
    return doctored


def _restart_a_rack_slowly(record: Record) -> Record:
    rows = _pulse_arrivals(record)
    packets = record.sent[record.received["serial"][rows]]
    at, stream, flow = packets[-1]
    rack = Evidence(record).excuses.entrance(stream, flow)
    record.notes["rack_restart"] = [{"names": [rack], "at": at - 5, "until": at}]
    return replace(record, received=np.delete(record.received, rows[packets["at"] > at - 5]))


LIES: dict[str, Lie] = {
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
    "racks_restart_briefly": _restart_a_rack_slowly,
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
    "changes_lose_nothing": [_lose_before_a_deletion, _lose_a_copy, _lose_while_other_racks_restart],
    "writes_are_live": [_show_write(10**9)],
    "registers_keep_count": [_miscount_before_a_deletion],
    "one_version_each": [_serve_a_held_version],
    "keys_apply_once": [lambda r: _first(r, "write", action="edit")["answer"].update(version=0)],
    "budget_holds": [lambda r: _pulse(r).update(metadata_bytes=999)],
    "drops_are_counted": [_blame_a_failure_that_never_was],
    "counts_keep_up": [_delay_and_freeze_counts, _freeze_counts_while_racks_deliver],
    "buffering_ends": [_delay_under_a_leader],
}


def main(folder: Path) -> int:
    true, unproven = read_record(folder), 0
    honest = Evidence(true)
    for check in PROMISES + TARGETS:
        name, known = check.__name__, set(check(honest).breaches)
        for lie in (LIES[name], *MORE_LIES.get(name, ())):
            doctored = copy.deepcopy(true)
            try:
                doctored = lie(doctored) or doctored
            except NothingToDoctorError as lack:
                print(f"{name:32}THE LIE CANNOT BE TOLD: {lack}")
                unproven += 1
                continue
            found = sorted(set(check(Evidence(doctored)).breaches) - known)
            print(f"{name:32}{found[0][:110] if found else 'THE LIE WENT UNNOTICED'}")
            unproven += not found
    return 1 if unproven else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
