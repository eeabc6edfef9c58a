"""The check's verdicts pass a made-up record of a faultless cluster, and find each lie planted in it."""

import contextlib
import itertools
from collections import defaultdict

import numpy as np
import pytest

from benchmarks.promises import doctor, errands
from benchmarks.promises.lies import LIES
from benchmarks.promises.lies.arrays import lose_counts_between_readings
from benchmarks.promises.lies.packets import overtake, pulse_arrivals
from benchmarks.promises.lies.planting import NothingToDoctorError
from benchmarks.promises.probes import CONTROLLED, TALLY, WRITTEN
from benchmarks.promises.record import RECEIVED, SENT, Record
from benchmarks.promises.sharded import SHARDED
from benchmarks.promises.verdicts import PROMISES, TARGETS, arrays, entries, order
from benchmarks.promises.verdicts.evidence import Evidence
from benchmarks.promises.verdicts.packets import (
    accounts_balance,
    counts_keep_up,
    counts_never_run_ahead,
    live_means_live,
    overestimates_have_a_cause,
)

NAMES = (TALLY, WRITTEN, "probe.pulse", "probe.scratch")
SWITCHES = ("s0", "s1", "s2", "s3")
TRAFFIC_FROM_S, TRAFFIC_UNTIL_S, END_S, FLIGHT_S = 10, 70, 80, 0.01
# Each check, and how many of its lies need no fault and no deletion in the record.
LIES_TOLD = {
    "leaders_are_replaced": 2,
    "successors_are_prompt": 2,
    "successors_lead_in_time": 2,
    "flips_keep_order": 3,
    "ages_are_true": 3,
    "gaps_are_flagged": 1,
    "one_failure_undoes_no_write": 2,
    "digests_wait": 1,
    "excess_goes_first": 4,
    "rollouts_end": 3,
    "writes_end": 4,
    "flows_keep_order": 6,
    "woken_nodes_carry": 1,
    "buffering_ends": 4,
    "pauses_hold": 1,
    "changes_are_audited": 1,
    "accounts_balance": 3,
    "errors_are_problems": 1,
    "unknown_keys_are_errors": 1,
    "drops_have_true_reasons": 11,
    "counts_keep_up": 7,
    "registers_keep_count": 5,
    "lost_writes_are_reported": 4,
    "old_writes_survive": 3,
    "registers_read_true": 4,
    "counters_keep_count": 6,
    "written_cells_last": 1,
    "pipelines_clear_or_keep": 5,
    "primaries_hear_everything": 5,
    "meters_keep_their_rates": 4,
    "dead_ends_are_counted": 2,
    "errands_lose_nothing": 2,
}


def instant(at):
    return dict.fromkeys(("began", "asked", "ended"), at)


def describe(name):
    """Its first flow is counted and delivered, and its program drops the second."""
    flows = [{"outcome": 1, "ends": ["rack0", "rack1"]}, {"outcome": 0, "ends": ["rack0", None]}]
    kind = {"counted": name != WRITTEN, "is_written": name == WRITTEN}
    return {"name": name, "fan_out": 1, "copies": 2, "versions": {"v": flows}, **kind}


def packets():
    ticks = np.arange(TRAFFIC_FROM_S, TRAFFIC_UNTIL_S, 0.1)
    sent = np.array([(at, *flow) for at in ticks for flow in ((0, 0), (0, 1), (2, 0))], SENT)
    delivered = np.flatnonzero(sent["flow"] == 0)
    return sent, np.array([(sent["at"][n] + FLIGHT_S, n, 1, n // 3 + 1) for n in delivered], RECEIVED)


def add_errands(notes):
    """Returns what they have the cluster count."""
    serials = itertools.count(1)

    def send(at, errand, key=0, *, arrives=True, **shown):
        packet = {"serial": next(serials), "errand": errand, "key": key}
        packet["name"] = errands.STEERED if errand == errands.READ else errands.METERED
        notes["errand"].append(packet | {"at": at})
        notes["errand_arrival"] += [packet | shown | {"at": at + FLIGHT_S}] * arrives
        return packet["serial"]

    for tick in range(600):
        send(TRAFFIC_FROM_S + tick / (4 * errands.METER_PPS), errands.METER, colour=2 if tick % 4 else 0)
    send(20, errands.PACKET_IN)
    notes["errand_digest"].append({"serial": send(20, errands.DIGEST)})
    send(20, errands.LOOP, errands.MAX_PASSES, passes=errands.MAX_PASSES)
    send(20, errands.LOOP, errands.MAX_PASSES + 1, arrives=False)
    send(20, errands.NOWHERE, arrives=False)
    notes["errand_session"].append({"name": errands.METERED, "at": 0, "until": END_S})
    reads = [send(21, errands.READ, key, cell=7 * (key == 0), row=0) for key in errands.KEYS]
    step = {"action": "cell", "key": 0, "value": 7, "code": "OK", "began": 20, "ended": 20, "serials": reads}
    read = {"cells": [7, 0, 0], "rows": [0, 0, 0], "packets": 3}
    notes["steering"].append(step | {"asked": 22, "read_by": 22, "read": read})
    return {"too_many_passes": 1, "no_such_port": 1}


def faultless_record():
    notes, (sent, received) = defaultdict(list), packets()
    racks = [{"name": f"rack{n}", "switches": SWITCHES} for n in (0, 1)]
    fabric = {"switches": [{"name": name} for name in SWITCHES], "links": [], "endpoints": racks}
    notes["setup"].append({"at": 0, "fabric": fabric, "streams": list(map(describe, NAMES))})
    for name, version in itertools.product(NAMES, (1, 2)):
        edit = {"name": name, "action": "edit", "file": "v", "status": 200, "answer": {"version": version}}
        notes["write"].append(edit | instant(version))
        event = {"what": "acknowledged", "deployment": name, "version": version, "author": "operator"}
        notes["event"].append(event | {"at_s": version})
    dead_ends = add_errands(notes)
    for at in range(3, END_S):
        row = {"version": 2, "live_version": 2, "register_losses": 0}
        rows = {name: row | {"drops": {}} for name in NAMES} | {errands.METERED: {"drops": dead_ends}}
        rows[TALLY]["drops"] = {"program": int((sent["at"][sent["flow"] == 1] < at - 1).sum())}
        for index, name in enumerate(NAMES):
            entered, dropped = ((sent["stream"] == index) & (sent["at"] < at - 1)).sum(), rows[name]["drops"]
            rows[name] |= {"entered": entered, "replicated": 0, "delivered": entered - sum(dropped.values())}
        notes["statuses"].append({"rows": rows, **instant(at)})
    cells = {"0": int(received["count"].max())}
    notes["register"].append({"name": TALLY, "owner": "s0", "cells": cells, **instant(TRAFFIC_UNTIL_S + 1)})
    counted = {"packets": cells["0"], "unreachable": [], "losses": 0}
    notes["counter"].append({"name": TALLY, **counted, **instant(TRAFFIC_UNTIL_S + 1)})
    notes["copies"].append({"name": TALLY, "loaded": [SWITCHES[-2:]], **instant(5)})
    problem = {"status": 404, "type": "application/problem+json", "is_problem": True}
    notes["error"].append({"path": "/", "at": 5, **problem})
    notes["unknown_key"].append({"level": "top", "status": 422, **instant(5)})
    notes["entry_write"].append({"name": WRITTEN, **instant(30)})
    return Record(notes, sent, received)


@pytest.mark.parametrize("name", LIES_TOLD)
def test_a_verdict_passes_a_correct_record_and_finds_each_planted_fault(name):
    check, record, found = next(c for c in PROMISES + TARGETS if c.__name__ == name), faultless_record(), []
    assert check(Evidence(record)).breaches == []
    for lie in LIES[name]:
        with contextlib.suppress(NothingToDoctorError):
            found.append(bool(doctor.exposed(check, lie, record, set())))
    assert found == [True] * LIES_TOLD[name]


def test_a_flow_may_reach_its_port_out_of_order_after_a_failure():
    record = faultless_record()
    overtake("switch", "kill", -3, 40)(record)
    assert order.flows_keep_order(Evidence(record)).breaches == []


@pytest.mark.parametrize(
    ("late", "rises_after_s", "holds"), [(0, 0, False), (1, 0, True), (1000, -20, False), (1000, 8, False)]
)
def test_a_packet_that_a_failure_held_up_may_be_passed_only_if_it_is_counted_as_late(
    late, rises_after_s, holds
):
    record = faultless_record()
    overtake("switch", "kill", -0.5, 40)(record)
    record.received["at"][passed := pulse_arrivals(record)[-2]] += 0.6
    for reading in record.notes["statuses"]:
        for row in reading["rows"].values():
            has_risen = reading["asked"] > record.received["at"][passed] + rises_after_s
            row.update(late=late * has_risen, counts_age_s=1)
    assert (order.flips_keep_order(Evidence(record)).breaches == []) == holds


def test_a_backup_that_reorders_a_flow_as_a_switch_fails_is_not_blamed_on_a_flip():
    record = faultless_record()
    overtake("switch", "kill", -0.5, 40)(record)
    assert order.flips_keep_order(Evidence(record)).breaches == []


def test_a_host_that_no_reading_showed_may_lose_counts_if_that_is_reported():
    record = faultless_record()
    lose_counts_between_readings(record, is_a_host=True, is_named=True)
    assert arrays.counters_keep_count(Evidence(record)).breaches == []


def wrongly_given_up(*racks):
    record = faultless_record()
    times = {"at": 20, "struck": 20, "given_up": 30, "until": 50}
    record.notes["fault"].append({"role": "machine", "how": "pause", "names": racks, **times})
    return record


@pytest.mark.parametrize(("live_from", "is_allowed"), [(10, False), (25, True)])
def test_a_machine_that_was_wrongly_given_up_runs_nothing_older_than_at_its_cut(live_from, is_allowed):
    record = wrongly_given_up("rack0", "rack1")
    versions = record.setup["streams"][0]["versions"]
    versions["old"] = [flow | {"outcome": 7} for flow in versions["v"]]
    record.notes["write"][0]["file"] = "old"
    for reading in record.notes["statuses"]:
        reading["rows"][TALLY]["live_version"] = 1 + (reading["ended"] >= live_from)
    is_of_tally = record.sent["stream"][record.received["serial"]] == 0
    record.received["outcome"][is_of_tally & (abs(record.received["at"] - 40) < 1)] = 7
    assert bool(live_means_live(Evidence(record)).breaches) != is_allowed


@pytest.mark.parametrize(("ports", "is_allowed"), [([2], True), ([1, 2], False), ([3], False)])
def test_a_202_may_name_only_the_ports_that_a_fault_has_hit(ports, is_allowed):
    record = wrongly_given_up("rack1")
    record.notes["entry_write"][0] |= {"status": 202, "answer": {"unreachable_ports": ports}}
    assert bool(entries.writes_are_live(Evidence(record)).breaches) != is_allowed


@pytest.mark.parametrize(("until", "is_allowed"), [(53, True), (58, False)])
def test_a_rack_that_was_wrongly_given_up_owes_its_deliveries_once_it_is_back(until, is_allowed):
    record = wrongly_given_up("rack1")
    rows = [each["rows"][TALLY] for each in record.notes["statuses"] if 20 <= each["ended"] <= until]
    for row in rows:
        row["delivered"] = rows[0]["delivered"]
    assert bool(counts_keep_up(Evidence(record)).breaches) != is_allowed


@pytest.mark.parametrize(("rack", "is_allowed"), [("rack0", True), ("rack1", False)])
def test_only_what_entered_behind_a_cut_may_be_counted_a_minute_late(rack, is_allowed):
    record = wrongly_given_up(rack)
    record.notes["fault"][0] |= {"at": 5, "until": 75}
    record.notes["statuses"][-1]["rows"]["probe.pulse"]["drops"] = {"switch_failure": 600}
    sent = record.sent[record.received["serial"]]
    record = Record(record.notes, record.sent, record.received[sent["stream"] != 2])
    assert bool(overestimates_have_a_cause(Evidence(record)).breaches) != is_allowed


def with_drops_shown_as_waiting(how, until):
    """A switch fails from 20 s to 40 s. From 25 s on, new drops are shown as waiting instead."""
    record = faultless_record()
    times = {"at": 20, "struck": 20, "until": 40}
    record.notes["fault"][:] = [{"role": "switch", "how": how, "names": ["s0"], **times}] if how else []
    first, *rows = (each["rows"][TALLY] for each in record.notes["statuses"] if 25 <= each["ended"] <= until)
    for row in rows:
        row |= {"waiting": row["drops"]["program"] - first["drops"]["program"], "drops": first["drops"]}
    return record, rows


@pytest.mark.parametrize(
    ("how", "until", "is_allowed"),
    [("pause", 45, True), ("pause", 54, False), ("kill", 35, False), (None, 35, False)],
)
def test_a_lost_packet_may_be_shown_as_waiting_only_for_a_silent_node(how, until, is_allowed):
    record, _ = with_drops_shown_as_waiting(how, until)
    assert bool(counts_keep_up(Evidence(record)).breaches) != is_allowed
    assert not counts_never_run_ahead(Evidence(record)).breaches


def test_packets_that_wait_and_then_arrive_hide_no_uncounted_drop():
    record, _ = with_drops_shown_as_waiting("pause", 38)
    record.received["at"][(record.received["at"] > 25) & (record.received["at"] < 40)] = 40
    assert any("of drops" in breach for breach in counts_keep_up(Evidence(record)).breaches)


@pytest.mark.parametrize(("reading", "check"), [(-1, accounts_balance), (-2, counts_never_run_ahead)])
def test_no_packet_may_be_shown_as_waiting_once_all_are_delivered_or_counted(reading, check):
    record = faultless_record()
    record.notes["statuses"][reading]["rows"][TALLY]["waiting"] = 1
    assert check(Evidence(record)).breaches


def with_one_write_to(name, record, **write):
    record.setup["streams"][NAMES.index(WRITTEN)]["name"] = name
    record.notes["entry_write"][0] |= {"name": name, "status": 200, **write}
    return record


def test_a_controllers_write_may_not_wait_until_a_silent_machine_is_given_up():
    record = with_one_write_to(CONTROLLED, wrongly_given_up("rack1"), began=21, ended=38)
    assert entries.writes_end(Evidence(record)).breaches


@pytest.mark.parametrize(
    ("flipped_at", "revision", "is_allowed"), [(28, 3, True), (28, 4, False), (24, 2, True), (24, 3, False)]
)
def test_an_edit_after_a_resume_may_take_a_revision_only_if_it_overtakes_the_held_version(
    flipped_at, revision, is_allowed
):
    record = with_one_write_to(CONTROLLED, faultless_record(), answer={})
    record.notes["hold"].append({"name": CONTROLLED, "at": 20, "until": 23})
    edit = record.notes["write"][0] | {"name": CONTROLLED, "action": "edit", "doubts": 0}
    for version, began in ((2, 21), (3, 25)):
        record.notes["write"].append(
            edit | {"began": began, "ended": began + 1, "answer": {"version": version}}
        )
    record.notes["event"].append(
        {"what": "flipped", "deployment": CONTROLLED, "version": 2, "at_s": flipped_at}
    )
    read = {"name": CONTROLLED, "writes": 1, "revision": revision, "are_the_last_written": True, "at": 31}
    record.notes["entries"].append(read)
    assert bool(entries.writes_last(Evidence(record)).breaches) != is_allowed


@pytest.mark.parametrize(("revision", "is_allowed"), [(4, False), (5, True), (6, True)])
def test_a_read_of_sharded_entries_has_at_least_the_last_writes_revision(revision, is_allowed):
    record = with_one_write_to(SHARDED, faultless_record(), answer={"revision": 5})
    read = {"name": SHARDED, "writes": 1, "revision": revision, "are_the_last_written": True, "at": 31}
    record.notes["entries"].append(read)
    assert bool(entries.writes_last(Evidence(record)).breaches) != is_allowed
