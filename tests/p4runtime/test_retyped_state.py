"""Retyped state around pauses, undos and `accept_loss`. `test_meanings.py` has plain edits."""

import copy
import json
import re

import pytest
from finsy.proto import p4r

from tasuki import api
from tasuki.errors import TasukiError
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import submit, undo, write
from tests.p4runtime.test_meanings import MARK, RATES, ROW_KEY, Lab, Stored
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.p4runtime import MODIFY
from tests.support.programs import consts, valued
from tests.support.programs.retyped import BARE, CODES, PLAIN, SOURCE, VALUED, WITH_P4INFO, Variant, edited


def filled(new_switch, *kinds: str, first: Variant = PLAIN, form: str = SOURCE, in_file=()) -> Lab:
    stored = Stored({*kinds, *in_file}, set(in_file), "BLOCK", -4, -4, "Odd", first)
    lab = Lab(new_switch(**stored.keys(first, form)), stored)
    lab.fill()
    return lab


def judging(key: int, verdict: int) -> dict:
    call = {"action_name": "Lab.judge", "action_params": {"verdict": verdict, "delta": 0}}
    return {"table": "Lab.rules", "match": {"hdr.probe.key": key}, **call}


def test_a_write_behind_a_held_renumbering_means_one_member_in_both_versions(new_switch):
    lab, inserted = filled(new_switch, "row"), edited("inserted")
    client, name = lab.switch.rig.client, lab.switch.name
    client.pause(name)
    version = submit(lab.switch, **lab.stored.keys(inserted, SOURCE)).version
    write(lab.switch, insert=[judging(5, inserted.number_of("LOG"))])
    assert lab.probe(PLAIN, key=5).verdict == CODES["LOG"]
    with pytest.raises(api.RefusedError, match="the member AUDIT is gone"):
        write(lab.switch, insert=[judging(6, inserted.number_of("AUDIT"))])
    client.resume(name)
    client.wait_until_live(name, version)
    assert lab.probe(inserted, key=5).verdict == CODES["LOG"]
    lab.check(inserted)


def test_an_appended_member_can_be_written_while_its_version_is_held_and_goes_with_an_undo(new_switch):
    lab, appended = filled(new_switch, "row"), edited("appended")
    lab.switch.rig.client.pause(lab.switch.name)
    submit(lab.switch, **lab.stored.keys(appended, SOURCE))
    write(lab.switch, insert=[judging(5, appended.number_of("AUDIT"))])
    lab.switch.rig.client.resume(lab.switch.name)
    lab.switch.rig.client.wait_until_live(lab.switch.name, 2)
    assert undo(lab.switch, 1).discarded_rows == 1
    undo(lab.switch, 2)
    assert lab.probe(appended, key=5).verdict == CODES["AUDIT"]


@pytest.mark.parametrize(
    ("edit", "kind", "subject"),
    [
        ("member_replaced", "row", "Lab.rules"),
        ("member_replaced", "default", "Lab.rules"),
        ("member_replaced", "verdict_set", "Parse.verdicts"),
        ("unsigned", "delta_key", "Lab.by_delta"),
        ("pair_replaced", "pair_set", "Parse.pairs"),
        ("packets", "rates", "Lab.limit"),
    ],
)
def test_an_accepted_loss_discards_what_would_change_its_meaning_and_an_undo_brings_it_back(
    new_switch, edit, kind, subject
):
    lab = filled(new_switch, kind)
    keys, before = lab.stored.keys(edited(edit), SOURCE), lab.switch.rig.client.deployment("switch").version
    assert losses(lab.switch, **keys) == [("data_loss", subject)]
    answer = submit(lab.switch, **keys, accept_loss=True)
    assert answer.discarded_rows == 1
    lab.switch.rig.client.wait_until_live("switch", answer.version)
    lab.stored.kinds, lab.stored.ended = set(), {CODES["BLOCK"]}
    lab.check(edited(edit))
    undo(lab.switch, before)
    lab.stored.kinds = {kind}
    lab.check(PLAIN)


def test_a_member_that_is_lost_takes_the_rows_that_use_it(new_switch):
    lab = filled(new_switch, "member")
    keys = lab.stored.keys(edited("member_replaced"), SOURCE)
    assert losses(lab.switch, **keys) == [
        ("data_loss", "Lab.indirect"),
        ("data_loss", "Lab.indirect.action_profile"),
    ]
    assert submit(lab.switch, **keys, accept_loss=True).discarded_rows == 2


def test_a_direct_meters_rates_go_with_its_unit_and_their_row_stays(new_switch):
    lab, packets = filled(new_switch, "delta_key", "row_rates"), edited("direct_packets")
    client, keys = lab.switch.rig.client, lab.stored.keys(packets, SOURCE)
    assert losses(lab.switch, **keys) == [("data_loss", "Lab.by_delta")]
    client.wait_until_live("switch", submit(lab.switch, **keys, accept_loss=True).version)
    (row,) = client.entries("switch", table="Lab.by_delta").table_entries
    assert "meter_config" not in row
    assert lab.probe(packets, delta=-4).by_delta == MARK
    undo(lab.switch, 1)
    lab.check(PLAIN)


@pytest.mark.parametrize("edit", ["packets", "direct_packets"])
def test_no_rates_are_written_while_a_version_with_another_unit_serves(new_switch, edit):
    lab = filled(new_switch, "delta_key")
    lab.switch.rig.client.pause("switch")
    submit(lab.switch, **lab.stored.keys(edited(edit), SOURCE))
    cell = p4r.MeterEntry(meter_id=lab.id("meters", "Lab.limit"), index={"index": 1}, config=RATES)
    row = {
        "table_id": lab.id("tables", "Lab.by_delta"),
        "match": [{"field_id": 1, "exact": {"value": b"\xfc"}}],
    }
    codes = [
        lab.controller.write((MODIFY, each))
        for each in (cell, p4r.DirectMeterEntry(table_entry=row, config=RATES))
    ]
    assert codes == [["OK"], ["FAILED_PRECONDITION"]][:: 1 if edit == "direct_packets" else -1]


@pytest.mark.parametrize(
    ("edit", "kind"), [("member_replaced", "row"), ("packets", "rates"), ("pair_replaced", "pair_set")]
)
def test_a_loss_that_only_a_held_version_accepted_is_no_loss(new_switch, edit, kind):
    lab = filled(new_switch, kind)
    client, keys = lab.switch.rig.client, lab.stored.keys(edited(edit), SOURCE)
    client.pause("switch")
    submit(lab.switch, **keys, accept_loss=True)
    assert [code for code, _ in losses(lab.switch, **keys, copies=1)] == ["data_loss"]
    version = submit(lab.switch, **lab.stored.keys(edited("wider"), SOURCE)).version
    client.resume("switch")
    client.wait_until_live("switch", version)
    lab.check(edited("wider"))


def test_a_files_rows_are_converted_where_an_edit_keeps_them(new_switch):
    lab, swapped = filled(new_switch, in_file=("row", "verdict_key")), edited("swapped")
    lab.check(PLAIN)
    lab.switch.deploy(**swapped.keys(), keep_entries=True)
    lab.check(swapped)


def test_a_written_row_stays_over_a_files_row_that_the_new_file_only_renumbers(new_switch):
    lab, swapped = filled(new_switch, in_file=("row",)), edited("swapped")
    write(lab.switch, modify=[judging(ROW_KEY, PLAIN.number_of("PASS"))])
    lab.switch.deploy(**lab.stored.keys(swapped, SOURCE))
    assert lab.probe(swapped, key=ROW_KEY).verdict == CODES["PASS"]


def test_an_earlier_files_rows_are_kept_by_their_members(new_switch):
    lab, swapped = filled(new_switch), edited("swapped")
    lab.switch.deploy(**swapped.keys(), entries={"table_entries": [judging(5, swapped.number_of("BLOCK"))]})
    lab.switch.deploy(**PLAIN.keys(), keep_entries=True)
    assert lab.probe(PLAIN, key=5).verdict == CODES["BLOCK"]


@pytest.mark.parametrize("form", [BARE, WITH_P4INFO])
def test_the_source_settles_what_a_json_leaves_in_doubt(new_switch, form):
    lab, other = (
        filled(new_switch, "row", "verdict_key", first=VALUED, form=form),
        edited("other_values", VALUED),
    )
    lab.check(VALUED)
    with pytest.raises(api.RefusedError, match=r"apply the present program from its \.p4 source"):
        submit(lab.switch, **lab.stored.keys(other, form))
    lab.switch.deploy(**lab.stored.keys(VALUED, SOURCE))
    lab.switch.deploy(**lab.stored.keys(other, SOURCE))
    lab.check(other)


def test_counts_of_const_rows_are_not_given_up_in_doubt(new_switch):
    lab = filled(new_switch, first=VALUED, form=BARE)
    assert losses(lab.switch, **edited("other_values", VALUED).keys(BARE)) == [("data_loss", "Lab.fixed")]


def test_a_direct_counter_does_not_go_to_another_table(new_switch):
    lab = filled(new_switch)
    found = losses(lab.switch, **edited("counters_exchanged").keys())
    assert found == [("data_loss", "Lab.one"), ("data_loss", "Lab.two")]


def test_a_cell_is_read_by_name_behind_a_held_version_that_lacks_its_member(new_switch):
    lab = filled(new_switch, first=VALUED, form=WITH_P4INFO)
    keys = VALUED.keys(WITH_P4INFO)
    keys["p4info"], count = re.subn(r'members \{\s*name: "BLOCK"\s*\}', "", keys["p4info"])
    assert count == 1
    assert losses(lab.switch, **keys) == [("data_loss", "Lab.moods")]
    lab.switch.rig.client.pause("switch")
    submit(lab.switch, **keys, accept_loss=True)
    (cell,) = lab.controller.read(p4r.RegisterEntry(register_id=lab.id("registers", "Lab.moods")))
    assert cell.data.enum == "BLOCK"


@pytest.mark.parametrize(
    ("edit", "entries", "subject"),
    [
        ("swapped", {"table_entries": [judging(5, PLAIN.number_of("BLOCK"))]}, "Lab.rules"),
        (
            "swapped",
            {"value_set_entries": [{"value_set": "Parse.verdicts", "members": [1]}]},
            "Parse.verdicts",
        ),
        ("packets", {"meter_entries": [{"meter": "Lab.limit", "config": RATES}]}, "Lab.limit"),
    ],
)
def test_a_file_is_not_left_as_it_was_under_other_types(new_switch, edit, entries, subject):
    switch = new_switch(**PLAIN.keys(), entries=entries)
    assert losses(switch, **edited(edit).keys(), entries=entries) == [("data_loss", subject)]
    assert submit(switch, **edited("appended").keys(), entries=entries).version == 2
    assert submit(switch, **edited(edit).keys(), entries=entries, accept_loss=True).version == 3


def test_a_removed_direct_counter_comes_back_only_to_its_own_table(new_switch):
    def counting(table: str | None, size: int = 8) -> dict:
        program = copy.deepcopy(PLAIN.keys()["program"])
        counters = [each for each in program["counter_arrays"] if each["name"] not in ("Lab.one", "Lab.two")]
        (one,) = (each for each in program["counter_arrays"] if each["name"] == "Lab.one")
        program["counter_arrays"] = counters + [one | {"binding": table}] * bool(table)
        for each in program["pipelines"][0]["tables"]:
            if each["name"] in ("Lab.by_verdict", "Lab.by_delta"):
                each |= {"with_counters": each["name"] == table, "max_size": size}
        return {"program": program, "p4info": None, "entries": {}}

    switch = new_switch(**counting("Lab.by_verdict"))
    switch.deploy(**counting(None))
    switch.deploy(**counting(None, size=9))
    assert losses(switch, **counting("Lab.by_delta")) == [("data_loss", "Lab.one")]
    switch.deploy(**counting("Lab.by_verdict"))
    undo(switch, 2)
    assert losses(switch, **counting("Lab.by_delta")) == [("data_loss", "Lab.one")]
    switch.deploy(**counting("Lab.by_delta"), accept_loss=True)
    switch.deploy(**counting("Lab.by_delta", size=9))


def test_values_that_change_places_in_bare_json_are_refused_until_the_source_settles_it(new_switch):
    def keys(version: str, *, is_bare: bool) -> dict:
        return {"program": json.loads(valued.program(version, is_bare=is_bare)), "p4info": None}

    switch = new_switch(**keys("first", is_bare=True))
    row = {"table": "In.t", "match": {"k": 1}, "action_name": "In.mark", "action_params": {"b": 7}}
    write(switch, insert=[row])
    assert losses(switch, **keys("swapped", is_bare=True)) == [("data_loss", "In.t")]
    switch.deploy(**keys("appended", is_bare=True))
    for version in ("appended", "swapped"):
        switch.deploy(**keys(version, is_bare=False))
    assert switch.rig.client.entries(switch.name).table_entries == [row | {"match": {"k": 2}}]


def with_consts(use: str, *, is_edited: bool, is_bare: bool = True, in_file=()) -> dict:
    program = consts.program(use, is_edited=is_edited, is_bare=is_bare)
    return {"program": program, "p4info": None, "entries": {"table_entries": list(in_file)}}


def classing(key: int, mode: int) -> dict:
    action = {"action_name": "In.set_mode", "action_params": {"mode": mode}}
    return {"table": "In.classes", "match": {"k": key}} | action


def routing(mode: int) -> dict:
    return {
        "table": "In.routes",
        "match": {"k": mode},
        "action_name": "In.forward",
        "action_params": {"port": 2},
    }


@pytest.mark.parametrize("keep_entries", [None, True])
def test_a_changed_const_is_refused_where_written_rows_hold_it(new_switch, keep_entries):
    switch = new_switch(**with_consts("compared", is_edited=False))
    write(switch, insert=[classing(1, 2), routing(1)])
    refused = losses(switch, **with_consts("compared", is_edited=True), keep_entries=keep_entries)
    assert sorted(refused) == [("data_loss", "In.classes"), ("data_loss", "In.routes")]
    for is_edited in (False, True):
        switch.deploy(**with_consts("compared", is_edited=is_edited, is_bare=False))
    assert switch.rig.client.entries(switch.name).table_entries == [classing(1, 1), routing(2)]


def test_a_changed_const_is_refused_where_cells_may_hold_it(new_switch):
    switch = new_switch(**with_consts("in_a_cell", is_edited=False))
    assert losses(switch, **with_consts("in_a_cell", is_edited=True)) == [("data_loss", "In.modes")]


def test_a_const_may_change_beside_rows_of_the_file_and_written_rows_with_other_numbers(new_switch):
    in_file = classing(1, 2), classing(2, 2), routing(1), routing(2)
    switch = new_switch(**with_consts("plain_const", is_edited=False, in_file=in_file))
    write(switch, insert=[routing(7)], modify=[classing(2, 7)], delete=[routing(2)])
    switch.deploy(**with_consts("plain_const", is_edited=True, in_file=in_file))
    rows = switch.rig.client.entries(switch.name).table_entries
    assert rows == [classing(1, 2), classing(2, 7), routing(1), routing(7)]


def test_no_row_is_written_with_a_consts_value_while_a_pause_holds_its_change(new_switch):
    switch = new_switch(**with_consts("compared", is_edited=False))
    switch.rig.client.pause(switch.name)
    submit(switch, **with_consts("compared", is_edited=True))
    write(switch, insert=[classing(1, 7)])
    with pytest.raises(TasukiError, match="an enum that has changed"):
        write(switch, insert=[classing(2, 2)])


@known_issue("Bare JSON does not tell a plain `const` from an enum's member.")
def test_a_plain_const_may_change_although_a_written_row_has_its_value(new_switch):
    switch = new_switch(**with_consts("plain_const", is_edited=False))
    write(switch, insert=[classing(1, 2), routing(1)])
    expect_once_mended(not losses(switch, **with_consts("plain_const", is_edited=True)))


@known_issue("A table is known only by its name.")
def test_written_rows_follow_a_table_that_is_only_renamed(new_switch):
    switch = new_switch(**(keys := with_consts("plain_const", is_edited=False)))
    write(switch, insert=[routing(7)])
    renamed = json.loads(json.dumps(keys).replace("In.routes", "In.ways"))
    refused = losses(switch, **renamed)
    assert refused in ([], [("data_loss", "In.routes")])
    expect_once_mended(not refused)
