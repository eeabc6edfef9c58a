"""Lies about the counts of packets, their reasons and their age."""

from dataclasses import replace

import numpy as np

from ..machines import CONTROL_MACHINES, NODE_MACHINES
from ..record import Record
from .planting import (
    Lie,
    arrivals_before_a_deletion,
    expect_clue,
    fail_before_last_pulse,
    first_note,
    last_pulse_row,
    lose_a_packet,
    place_on_last_switches,
    pulse_arrivals,
    switch_names,
)


def _count_ahead(record: Record) -> None:
    record.notes["statuses"][-2]["rows"]["probe.pulse"]["drops"] = {"no_path": 10**9}


def _blame_failures_for_too_much(record: Record) -> None:
    last_pulse_row(record)["drops"]["switch_failure"] = 10**9
    expect_clue(record, str(10**9))


def _freeze_counts(record: Record) -> None:
    for reading in record.notes["statuses"][:-1]:
        for row in reading["rows"].values():
            row["drops"] = {}


def _delay_and_freeze_counts(record: Record) -> None:
    """Before any switch fails, all packets are held up and no drop is counted. No buffering excuses it."""
    until = first_note(record, "fault", role="switch")["at"] - 1
    since = until - 15
    sent_at = record.sent["at"][record.received["serial"]]
    record.received["at"][(since < sent_at) & (sent_at < until)] = until
    frozen, *later = (reading for reading in record.notes["statuses"] if since < reading["asked"] < until)
    for reading in later:
        for name, row in reading["rows"].items():
            row["drops"] = frozen["rows"].get(name, {}).get("drops", {})


def _silence_events(record: Record) -> None:
    fail_before_last_pulse(record, "endpoint", [record.setup["fabric"]["endpoints"][0]["name"]], 0)
    record.notes["event"] = []


def _freeze_counts_while_racks_deliver(record: Record) -> None:
    """Every switch is said to be paused all along, but no packet waits for one."""
    _freeze_counts(record)
    names, at = [s["name"] for s in record.setup["fabric"]["switches"]], record.sent["at"][0]
    fault = {"role": "switch", "how": "pause", "names": names, "at": at, "struck": at, "until": np.inf}
    record.notes["fault"] = [fault]


def _withhold_counts(record: Record) -> None:
    record.notes["fault"] = []
    del record.notes["statuses"][-50:-1]


def _overcount_long_after_a_failure(record: Record) -> Record:
    """One switch failed as the run began, and every packet arrived. At the end, two are blamed on it."""
    doctored, at = lose_a_packet("switch", 0)(record), record.sent["at"][0]
    record.notes["fault"] = [{"role": "switch", "how": "kill", "names": ["a switch"], "at": at, "until": at}]
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["drops"] = {}
    last_pulse_row(record)["drops"] = {"switch_failure": 2}
    expect_clue(record, "probe.pulse")
    return doctored


def _uncount_before_a_deletion(record: Record) -> Record:
    """Nothing of a deleted deployment's longest life arrived, and nothing was counted."""
    rows = arrivals_before_a_deletion(record)
    record.notes["fault"] = []
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.scratch", {})["drops"] = {}
    expect_clue(record, "probe.scratch")
    return replace(record, received=np.delete(record.received, rows))


def _let_a_count_fall(record: Record) -> None:
    record.notes["statuses"][-4]["rows"]["probe.pulse"]["drops"]["too_big"] = 1


def _count_as(reason: str) -> Lie:
    """One packet is lost with no node failed, and counted under this reason."""

    def lie(record: Record) -> Record:
        doctored = lose_a_packet("switch", 0)(record)
        for reading in record.notes["statuses"]:
            reading["rows"].get("probe.pulse", {})["drops"] = {}
        last_pulse_row(record)["drops"] = {reason: 1}
        expect_clue(record, "probe.pulse")
        return doctored

    return lie


def _count_late(lag_s: float, *, is_cut_off: bool, says_so: bool) -> Lie:
    """One packet is lost among quick ones, and a reading lacks it so long after."""

    def lie(record: Record) -> Record:
        doctored = lose_a_packet("switch", 0)(record)
        at = record.sent["at"][record.received["serial"][pulse_arrivals(record)[-1]]]
        doctored.received["at"] = record.sent["at"][doctored.received["serial"]] + 0.01
        last_pulse_row(record).update(drops={}, stale_counts_s=lag_s if says_so else None)
        last = record.notes["statuses"][-1] | {"asked": at + lag_s, "ended": at + lag_s}
        record.notes["statuses"] = [*(r for r in record.notes["statuses"] if r["ended"] < at), last]
        cut = {"machine": NODE_MACHINES[0], "from": CONTROL_MACHINES}
        fault = {"role": "control", "how": "cut", "names": [], "cut": cut, "at": at - 1, "until": at + 20}
        record.notes["fault"] = [fault] * is_cut_off
        expect_clue(record, f"by {lag_s:.1f} s")
        return doctored

    return lie


def _count_too_few_entering(record: Record) -> None:
    """A switch has failed, but the books are further out than its losses can explain."""
    fail_before_last_pulse(record, "switch", switch_names(record)[:1], 0)
    last_pulse_row(record)["entered"] -= 1 + last_pulse_row(record)["drops"].get("switch_failure", 0)


def _count_in_a_failure_as(reason: str, *, after_s: float = 0.1, is_a_bystander: bool = True) -> Lie:
    """A switch has lately crashed, and the one packet that is lost had a path."""

    def lie(record: Record) -> Record:
        doctored = _count_as(reason)(record)
        at = record.sent["at"][record.received["serial"][pulse_arrivals(record)[-1]]] - after_s
        span = {"at": at, "struck": at, "until": at + 9}
        record.notes["fault"] = [{"role": "switch", "how": "kill", "names": switch_names(record)[:1], **span}]
        place_on_last_switches(
            record, "probe.pulse", **{} if is_a_bystander else {"nodes": switch_names(record)}
        )
        return doctored

    return lie


def _count_under_two_reasons(record: Record) -> Record:
    """The one packet that is lost was sent to a dead rack, so either reason alone could be true."""
    doctored = _count_in_a_failure_as("no_path")(record)
    racks = [rack["name"] for rack in record.setup["fabric"]["endpoints"]]
    record.notes["fault"][0] |= {"role": "endpoint", "names": racks}
    last_pulse_row(record)["drops"]["endpoint_overload"] = 1
    return doctored


def _freeze_deliveries(record: Record) -> None:
    record.notes["fault"] = []
    last_pulse_row(record)["delivered"] = 0
    expect_clue(record, "deliveries")


def _call_late_drops_fresh(record: Record) -> Record | None:
    """A drop is 3 s late, which the promise of 5 s allows, but the reading claims to be 1 s old."""
    doctored = _count_late(3, is_cut_off=False, says_so=False)(record)
    last_pulse_row(record)["counts_age_s"] = 1
    expect_clue(record, "drops")
    return doctored


def _call_counts_fresh(record: Record) -> None:
    expect_clue(record, "with an age of 0.1")
    expect_clue(record, "deliveries")
    record.notes["fault"] = []
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["counts_age_s"] = 0.1


def _flag_no_gap(record: Record) -> None:
    racks, at = [rack["name"] for rack in record.setup["fabric"]["endpoints"]], record.sent["at"][0] + 6
    record.notes["fault"] = [{"role": "endpoint", "how": "kill", "names": racks, "at": at, "until": at + 1}]
    for reading in record.notes["statuses"]:
        reading["rows"].get("probe.pulse", {})["count_gaps"] = 0


LIES: dict[str, list[Lie]] = {
    "drops_are_counted": [
        lambda r: last_pulse_row(r).update(drops={"no_path": 10**9}),
        _uncount_before_a_deletion,
    ],
    "drops_have_true_reasons": [
        _count_as("no_path"),
        _count_as("program"),
        _count_as("too_big"),
        *map(_count_in_a_failure_as, ("no_path", "link_overload", "endpoint_overload", "too_late")),
        _count_under_two_reasons,
        _count_as("overtaken"),
        _count_in_a_failure_as("overtaken"),
        _count_in_a_failure_as("overtaken", after_s=1.1, is_a_bystander=False),
    ],
    "counts_never_fall": [_let_a_count_fall],
    "overestimates_have_a_cause": [_overcount_long_after_a_failure, _blame_failures_for_too_much],
    "accounts_balance": [
        lambda r: last_pulse_row(r).update(entered=10**9),
        lambda r: last_pulse_row(r).update(delivered=10**9),
        _count_too_few_entering,
    ],
    "counts_keep_up": [
        _freeze_counts,
        _delay_and_freeze_counts,
        _freeze_counts_while_racks_deliver,
        _count_late(5.5, is_cut_off=False, says_so=False),
        _count_late(9, is_cut_off=True, says_so=False),
        _count_late(9, is_cut_off=False, says_so=True),
        _count_late(9, is_cut_off=True, says_so=True),
        _freeze_deliveries,
    ],
    "ages_are_true": [
        _call_counts_fresh,
        _call_late_drops_fresh,
        _count_late(9, is_cut_off=True, says_so=False),
    ],
    "counts_never_run_ahead": [_count_ahead],
    "counts_are_shown": [_withhold_counts],
    "endpoint_gaps_are_reported": [_silence_events],
    "gaps_are_flagged": [_flag_no_gap],
}
