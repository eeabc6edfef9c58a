"""An undo that a pause holds back, and that never serves, leaves no trace in the rows."""

import pytest

from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.p4runtime.test_keeping import NO_RULES, PLAIN, submit, write
from tests.support.programs.lab import Shape, route, rule


def rows_of(switch) -> list[dict]:
    return switch.rig.client.entries(switch.name).table_entries


def undo(switch, version: int) -> list[dict]:
    switch.rig.client.restore(switch.name, version)
    return rows_of(switch)


def resume(switch) -> None:
    client = switch.rig.client
    client.resume(switch.name)
    client.wait_until_live(switch.name, client.deployment(switch.name).version)


@pytest.fixture
def switch(new_switch):
    """Version 2 serves and has discarded a rule. Version 3 is held, and has brought it back."""
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11)])
    switch.deploy(**PLAIN.keys(), keep_entries=False)
    switch.rig.client.pause(switch.name)
    assert undo(switch, 1) == [rule(1, 11)]
    return switch


@pytest.mark.parametrize(
    "between", [None, PLAIN.keys(keep_entries=True), PLAIN.keys(keep_entries=False), NO_RULES.keys()]
)
def test_an_edit_puts_a_held_undos_rows_back_where_they_were_set_aside(switch, between):
    if between:
        submit(switch, **between)
    assert submit(switch, **PLAIN.keys(max_hops=20)).discarded_rows == 0
    resume(switch)
    assert rows_of(switch) == undo(switch, 2) == []
    assert undo(switch, 1) == [rule(1, 11)]


def test_an_undo_to_a_held_version_has_the_rows_that_it_had(switch):
    submit(switch, **PLAIN.keys(max_hops=20))
    for version, rows in ((3, [rule(1, 11)]), (3, [rule(1, 11)]), (4, []), (5, [rule(1, 11)])):
        assert undo(switch, version) == rows


def test_an_undo_to_a_held_undo_ranks_the_rows_as_that_did(new_switch):
    first, second = rule(1, 11), rule(1, 22, mask=1)
    switch = new_switch(**PLAIN.keys(first, second))
    switch.deploy(**PLAIN.keys(second, keep_entries=True))
    switch.deploy(**PLAIN.keys(keep_entries=False))
    switch.rig.client.pause(switch.name)
    assert undo(switch, 2) == undo(switch, 4) == [first, second]


@pytest.mark.parametrize("value", [11, 12])
def test_a_row_that_is_written_again_behind_the_undo_stays(switch, value):
    write(switch, modify=[rule(1, value)])
    submit(switch, **PLAIN.keys(max_hops=20))
    assert rows_of(switch) == [rule(1, value)]


def test_the_rows_are_written_ones_once_they_have_served(switch):
    resume(switch)
    switch.rig.client.pause(switch.name)
    for max_hops in (20, 21):
        submit(switch, **PLAIN.keys(max_hops=max_hops))
    assert rows_of(switch) == [rule(1, 11)]


@pytest.mark.parametrize("ending", ["edit", "keep", "undo"])
@pytest.mark.parametrize("row", [route(1, 11), rule(1, 11)])
def test_no_undo_brings_back_a_deleted_row_that_a_held_file_once_had(new_switch, row, ending):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[row])
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(row))
    if ending == "undo":
        undo(switch, 1)
    else:
        submit(switch, **PLAIN.keys(keep_entries=ending == "keep" or None))
    resume(switch)
    assert rows_of(switch) == [row]
    write(switch, delete=[row])
    assert undo(switch, 1) == []


def test_a_held_undo_saves_no_write_from_a_file_that_removes_its_row(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**PLAIN.keys(rule(1, 11)))
    write(switch, modify=[rule(1, 12)])
    switch.rig.client.pause(switch.name)
    assert undo(switch, 1) == [rule(1, 12)]
    assert submit(switch, **PLAIN.keys(max_hops=20)).discarded_rows == 1
    assert rows_of(switch) == []


@pytest.mark.parametrize("held", [NO_RULES.keys(), PLAIN.keys(keep_entries=False), PLAIN.keys(rule(1, 12))])
def test_an_undo_brings_back_the_rows_that_a_forgotten_held_version_discarded(new_switch, held):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11)])
    switch.rig.client.pause(switch.name)
    for _ in range(KEPT_VERSIONS + 2):
        assert submit(switch, **held, accept_loss=True).discarded_rows == 1
    resume(switch)
    assert undo(switch, 1) == [rule(1, 11)]


@pytest.mark.parametrize("keeps", [None, True])
def test_a_row_that_was_written_as_the_file_has_it_is_counted_whatever_version_was_held(new_switch, keeps):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    write(switch, delete=[route(1)], insert=[route(1, 11)])
    switch.rig.client.pause(switch.name)
    ranked = route(1, 11) | {"match": {"a": 1}, "priority": 1}
    submit(switch, **Shape(has_second_key=True).keys(ranked, keep_entries=keeps))
    assert submit(switch, **PLAIN.keys()).discarded_rows == 1


def test_an_undo_to_a_version_that_an_undo_has_passed_over_ranks_its_rows_as_it_did(new_switch):
    first, second = rule(1, 11), rule(1, 22, mask=1)
    switch = new_switch(**PLAIN.keys(second, first))
    switch.deploy(**PLAIN.keys(first, second, keep_entries=True))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(first, second, keep_entries=False))
    undo(switch, 2)
    assert undo(switch, 3) == [first, second]


def test_each_version_keeps_its_order_through_several_undos_of_held_versions(new_switch):
    rules = a, b, c = rule(1, 11), rule(1, 22, mask=1), rule(1, 33, mask=3)
    switch = new_switch(**PLAIN.keys(c, b, a))
    switch.deploy(**PLAIN.keys(*rules, keep_entries=True))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(b, a, c, keep_entries=False))
    submit(switch, **PLAIN.keys(*rules, keep_entries=True))
    submit(switch, **PLAIN.keys(*rules, keep_entries=False))
    had = {2: [c, b, a], 3: [b, a, c], 4: [c, b, a], 5: [a, b, c], 6: [c, b, a], 7: [c, b, a]}
    for version in (2, 4, 5, 2, 7, 3, 6):
        assert undo(switch, version) == had[version], version


def test_a_row_that_was_written_as_the_file_has_it_outlasts_a_held_version_and_two_undos(new_switch):
    ranked = route(1, 11) | {"match": {"a": 1}, "priority": 1}
    ranked["action_params"]["offset"] = 6
    switch = new_switch(**PLAIN.keys(route(1, 12)))
    switch.deploy(**PLAIN.keys(route(1, 11)))
    write(switch, delete=[route(1)], insert=[route(1, 11)])
    switch.rig.client.pause(switch.name)
    shape = Shape(has_second_key=True, has_offset=True)
    submit(switch, **shape.keys(ranked, added_params={"route": {"offset": 6}}))
    undo(switch, 2)
    resume(switch)
    assert undo(switch, 1) == [route(1, 11)]
