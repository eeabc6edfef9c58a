"""A write is recorded, so it counts even where it leaves no difference from a file."""

import json

import pytest

from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.p4runtime.test_held_undos import resume, rows_of
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import NO_RULES, PLAIN, submit, undo, write
from tests.p4runtime.test_merging import reconcile
from tests.support.programs.lab import Shape, route, rule


def test_an_undo_keeps_the_deletion_of_a_row_that_only_an_edit_had_kept(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    switch.deploy(**PLAIN.keys(keep_entries=True))
    write(switch, delete=[route(1)])
    assert (undo(switch, 1).restored_rows, rows_of(switch)) == (0, [])


def test_an_undo_keeps_a_row_that_was_written_as_the_file_has_it(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    switch.deploy(**PLAIN.keys(route(1, 12)))
    write(switch, modify=[route(1, 12)])
    undo(switch, 1)
    assert rows_of(switch) == [route(1, 12)]


def test_a_held_version_that_replaces_the_entries_takes_none_from_one_that_keeps_them(new_switch):
    switch = new_switch(**PLAIN.keys(route(2, 22)))
    switch.rig.client.pause(switch.name)
    write(switch, insert=[route(1, 11)])
    submit(switch, **PLAIN.keys(keep_entries=False))
    assert submit(switch, **PLAIN.keys(keep_entries=True)).discarded_rows == 0
    assert sorted(rows_of(switch), key=str) == [route(1, 11), route(2, 22)]


def test_an_edit_takes_no_added_argument_from_a_held_version(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11)])
    switch.rig.client.pause(switch.name)
    submit(switch, **Shape(has_offset=True).keys(added_params={"route": {"offset": 5}}))
    assert losses(switch, **Shape(has_offset=True).keys(keep_entries=True)) == [("entry_does_not_fit",)]


@pytest.mark.parametrize("serving", [NO_RULES, PLAIN])
def test_a_deletion_that_only_a_held_version_has_a_place_for_is_kept_by_the_next_edit(new_switch, serving):
    switch, given = new_switch(**serving.keys()), rule(300, 11, mask=0xFFFF)
    switch.rig.client.pause(switch.name)
    submit(switch, **Shape(key_bits=16).keys(given))
    write(switch, delete=[given])
    assert submit(switch, **Shape(key_bits=16).keys(given, max_hops=20)).discarded_rows == 0
    resume(switch)
    assert rows_of(switch) == []


def test_a_deleted_row_stays_deleted_although_a_controllers_version_lacked_its_table(new_switch):
    switch = new_switch(**PLAIN.keys(rule(1, 11), rule(2, 22)))
    write(switch, delete=[rule(1)])
    controller = switch.primary()
    for shape in (NO_RULES, Shape(rules_size=0, key_bits=16)):
        reconcile(controller, shape)
    switch.deploy(**PLAIN.keys(rule(1, 11), rule(2, 22)))
    assert rows_of(switch) == [rule(2, 22)]


def test_a_row_that_is_modified_behind_a_pause_takes_no_rank_from_the_held_file(new_switch):
    first, second, third = rule(1, 11), rule(1, 22, mask=1), rule(1, 33, mask=3)
    switch = new_switch(**PLAIN.keys(first, second))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(second, third, first))
    write(switch, modify=[rule(1, 12)])
    submit(switch, **PLAIN.keys(keep_entries=True))
    assert rows_of(switch) == [rule(1, 12), second]


def test_a_write_is_judged_by_the_file_that_it_was_made_over_however_long_the_pause(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(route(1, 10), route(2, 20)))
    write(switch, modify=[route(1, 11), route(2, 21)])
    for _ in range(KEPT_VERSIONS + 1):
        submit(switch, **PLAIN.keys(keep_entries=False))
    submit(switch, **PLAIN.keys(route(1, 10), route(2, 22)))
    assert sorted(rows_of(switch), key=str) == [route(1, 11), route(2, 22)]


def test_a_const_entry_of_the_last_file_is_no_row_that_the_next_file_changes(new_switch):
    switch = new_switch(**Shape(has_const_routes=True).keys())
    reconcile(switch.primary(), PLAIN)
    write(switch, insert=[route(2, 80)])
    assert (submit(switch, **PLAIN.keys()).discarded_rows, rows_of(switch)) == (0, [route(2, 80)])


def test_the_document_of_a_controllers_version_has_the_rows_of_its_owned_tables(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11), owned_tables=["routes"]))
    reconcile(switch.primary(), Shape(key_bits=16))
    client = switch.rig.client
    client.apply(
        switch.name, json.dumps(json.loads(client.document(switch.name, 2)) | {"max_hops": 20}).encode()
    )
    assert rows_of(switch) == [route(1, 11)]
