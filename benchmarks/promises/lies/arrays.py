"""Lies about registers and counters."""

import copy

import numpy as np

from ..probes import TALLY
from ..record import Record
from .planting import (
    Lie,
    arrivals_before_a_deletion,
    beside_a_bystander,
    expect_clue,
    fail_before_last_pulse,
    last_pulse_row,
    place_on_last_switches,
    pulse_arrivals,
    switch_names,
)


def _miscount_before_a_deletion(record: Record) -> None:
    row = arrivals_before_a_deletion(record)[-1]
    record.received["count"][row] = 0
    # Only the failures near it go, since the real slips at the others would be found in place of this one.
    at = record.sent["at"][record.received["serial"][row]]
    expect_clue(record, "probe.scratch")
    record.notes["fault"] = [f for f in record.notes["fault"] if not f["at"] - 1 < at < f["until"] + 60]


def _repeat_count(count: int) -> Lie:
    def lie(record: Record) -> None:
        fail_before_last_pulse(
            record, "switch", [s["name"] for s in record.setup["fabric"]["switches"][:count]], 0.5
        )
        before, last = pulse_arrivals(record)[-2:]
        expect_clue(record, f"to {record.when(record.sent['at'][record.received['serial'][last]])}")
        record.received["count"][last] = record.received["count"][before]
        for reading in record.notes["statuses"]:
            reading["rows"].get("probe.pulse", {})["register_losses"] = 0

    return lie


def _set_a_register_back(record: Record) -> None:
    """One switch failed, and the loss was reported. But the flow's count is 1 again."""
    fail_before_last_pulse(record, "switch", [record.setup["fabric"]["switches"][0]["name"]], 0.5)
    record.received["count"][pulse_arrivals(record)[-1]] = 1
    last_pulse_row(record)["register_losses"] += 1
    expect_clue(record, "probe.pulse")


def _misread(kind: str, **fields: object) -> Lie:
    """Changes the last read of the tally's counter or register. No node has failed."""

    def lie(record: Record) -> None:
        [*_, last] = (read for read in record.notes[kind] if read["name"] == TALLY)
        last.update(fields)
        expect_clue(record, record.when(last["ended"]))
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
    expect_clue(record, "no loss was reported")


def lose_counts_between_readings(record: Record, *, is_a_host: bool, is_named: bool) -> None:
    """A switch that no reading shows has crashed, and `losses` rises. With both flags, that is no lie."""
    _misread("counter", packets=0, unreachable=[], losses=10**6)(record)
    last = next(read for read in reversed(record.notes["counter"]) if read["name"] == TALLY)
    at, (crashed, other, *_) = last["asked"] - 1, switch_names(record)
    record.notes["counter"] = [last]
    record.notes["fault"] = [{"role": "switch", "how": "kill", "names": [crashed], "at": at, "until": at}]
    record.notes["copies"] = [{"name": TALLY, "loaded": [[other]], "asked": at - 20, "ended": at - 20}]
    record.notes["event"] = [
        {"what": what, "deployment": TALLY, "switches": [crashed if is_it else other], "at_s": at + after_s}
        for what, is_it, after_s in (("reprogramming", is_a_host, -10), ("counts_lost", is_named, 0.5))
    ]


def _lose_counts_with_no_event(record: Record) -> None:
    lose_counts_between_readings(record, is_a_host=True, is_named=False)
    record.notes["copies"][0]["loaded"] = [switch_names(record)]


def _pause_in_place_of_the_crash(lie: Lie) -> Lie:
    """Two switches are only paused, or cut off, where the other lie has one killed."""

    def milder(record: Record) -> None:
        lie(record)
        record.notes["fault"][0].update(how="pause", names=switch_names(record)[:2])

    return milder


def _report_a_loss_with_no_event(record: Record) -> None:
    _repeat_count(1)(record)
    last_pulse_row(record)["register_losses"] = 1
    record.notes["event"] = []


def _misread_after_a_report(record: Record) -> None:
    """A loss is reported, but nothing has crashed."""
    _misread("register", cells={})(record)
    record.notes["statuses"][-1]["rows"][TALLY]["register_losses"] = 1


def _slip_beside_a_stateless_host(record: Record) -> None:
    """The switch that crashes runs a segment, but not that with the register."""
    _repeat_count(1)(record)
    place_on_last_switches(record, "probe.pulse", hosts=[switch_names(record)[-2:], switch_names(record)[:1]])


def _set_back_as_two_bystanders_crash(record: Record) -> None:
    beside_a_bystander(_set_a_register_back)(record)
    record.notes["fault"][0]["names"] = switch_names(record)[:2]


def _swap_counts_in_a_crash(record: Record) -> None:
    """A holder crashes and no write is lost, but two packets meet the register in the wrong order."""
    fail_before_last_pulse(record, "switch", switch_names(record)[-1:], 0.5)
    place_on_last_switches(record, "probe.pulse")
    rows = pulse_arrivals(record)
    record.received["count"][rows] = np.arange(1, len(rows) + 1)
    record.received["count"][rows[-2:]] = record.received["count"][rows[:-3:-1]]
    expect_clue(record, "out of order")


def _swap_counts_after_a_loss(record: Record) -> None:
    """The same, some seconds after the count has truly gone back."""
    _swap_counts_in_a_crash(record)
    rows = pulse_arrivals(record)
    sent_at = record.sent["at"][record.received["serial"][rows]]
    record.received["count"][rows[sent_at > sent_at[-1] - 5]] -= 2
    record.notes["fault"][0]["at"] -= 5


def _report_a_loss_too_early(record: Record) -> None:
    """The only report came after the failure had begun, but before the write that was lost."""
    _repeat_count(1)(record)
    before = record.sent["at"][record.received["serial"][pulse_arrivals(record)[-2]]]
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
    last_pulse_row(record)["register_losses"] = 1


def _undo_a_write_and_report_it(record: Record) -> None:
    """One of two holders crashed, and a count is given twice."""
    _repeat_count(1)(record)
    place_on_last_switches(record, "probe.pulse", hosts=[switch_names(record)[:2]])
    last_pulse_row(record)["register_losses"] += 1


def _undo_a_write_beside_a_pause(record: Record) -> None:
    """The other holder was paused when the first crashed."""
    _undo_a_write_and_report_it(record)
    crash = record.notes["fault"][-1]
    record.notes["fault"].append(crash | {"how": "pause", "names": switch_names(record)[1:2]})


LIES: dict[str, list[Lie]] = {
    "registers_keep_count": [
        _repeat_count(0),
        _miscount_before_a_deletion,
        _pause_in_place_of_the_crash(_repeat_count(1)),
        _slip_beside_a_stateless_host,
        _swap_counts_in_a_crash,
        _swap_counts_after_a_loss,
    ],
    "one_failure_undoes_no_write": [_undo_a_write_and_report_it, _undo_a_write_beside_a_pause],
    "lost_writes_are_reported": [
        _repeat_count(1),
        _report_a_loss_with_no_event,
        _report_a_loss_too_early,
        _report_only_the_next_loss,
    ],
    "old_writes_survive": [
        _set_a_register_back,
        _pause_in_place_of_the_crash(_set_a_register_back),
        _set_back_as_two_bystanders_crash,
    ],
    "registers_read_true": [
        _misread("register", cells={}),
        _misread("register", cells={"0": 10**9}),
        _misread("register", owner=None, cells={}),
        _misread_after_a_report,
    ],
    "presets_hold": [_misread("register", owner="a switch", cells={})],
    "counters_keep_count": [
        _misread("counter", packets=-(10**6), unreachable=[]),
        _misread("counter", packets=10**9),
        _lose_counts_in_silence,
        _lose_counts_with_no_event,
        lambda r: lose_counts_between_readings(r, is_a_host=False, is_named=True),
        lambda r: lose_counts_between_readings(r, is_a_host=True, is_named=False),
    ],
}
