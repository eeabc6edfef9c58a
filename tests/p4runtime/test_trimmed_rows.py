"""What comes back is just what went: a row, or only its rates or arguments."""

import json
import signal

import pytest
from finsy.proto import p4r

from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import met, submit, undo, write
from tests.p4runtime.test_unserved_versions import PLAIN, WITH_OFFSET, offset_route, resume, save
from tests.support import externs
from tests.support.p4runtime import INSERT
from tests.support.programs.lab import Shape, route, rule

METERED = externs.KEYS | {"entries": {"meter_entries": [{"meter": "ingress.host_rates"}]}}
RENAMED = json.loads(externs.PROGRAM.replace(b"ingress.host_rates", b"ingress.other_rates"))
UNMETERED = externs.KEYS | {"program": RENAMED, "p4info": None, "accept_loss": True}
OFFSET_KEYS = WITH_OFFSET.keys(added_params={"route": {"offset": 5}})


def rated(switch) -> list[bool]:
    rows = switch.rig.client.entries(switch.name).table_entries
    return ["meter_config" in row for row in sorted(rows, key=lambda row: str(row["match"]))]


@pytest.mark.parametrize("held_edits", [0, 1, 11])
def test_an_undo_gives_rates_back_once_and_only_to_the_rows_that_had_them(new_switch, held_edits):
    switch = new_switch(**METERED)
    client = switch.rig.client
    write(switch, insert=[externs.host(n, meter_config=externs.bursts(1, 2)) for n in (1, 2)])
    if held_edits:
        client.pause(switch.name)
    for _ in range(held_edits or 1):
        submit(switch, **UNMETERED)
    if not held_edits:
        client.wait_until_live(switch.name, 2)
    write(switch, delete=[externs.host(2)])
    write(switch, insert=[externs.host(3)])
    answer = client.restore(switch.name, 1)
    resume(switch)
    assert (rated(switch), answer.restored_rows, answer.discarded_rows) == ([True, False], not held_edits, 0)
    if held_edits < 10:
        write(switch, modify=[externs.host(1, meter_config=None)])
        undo(switch, 1)
        assert rated(switch) == [False, False]


def test_an_undo_keeps_the_rows_that_serve_however_many_versions_were_held(new_switch):
    switch = new_switch(**PLAIN.keys(rule(2, 22)))
    write(switch, insert=[rule(1, 11)], delete=[rule(2)])
    switch.rig.client.pause(switch.name)
    for _ in range(12):
        submit(switch, **Shape(rules_size=0).keys(), accept_loss=True)
    switch.rig.client.restore(switch.name, 1)
    resume(switch)
    assert [met(switch, key).rule for key in (1, 2)] == [11, 0]


@pytest.mark.parametrize("taken_back", ["by an undo", "by a held undo", "by a held edit"])
def test_an_argument_that_an_undo_did_without_comes_back_when_that_is_taken_back(new_switch, taken_back):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    client = switch.rig.client
    write(switch, insert=[offset_route(key, 10 * key, 7) for key in (1, 2)])
    if "held" in taken_back:
        client.pause(switch.name)
    assert client.restore(switch.name, 1).discarded_rows == 0
    write(switch, delete=[{"table": "routes", "match": {"a": 2}}])
    answer = submit(switch, **OFFSET_KEYS) if "edit" in taken_back else client.restore(switch.name, 2)
    resume(switch)
    assert (answer.discarded_rows, [met(switch, key).route for key in (1, 2)]) == (0, [17, 0])


def test_no_edit_may_lack_a_parameter_that_only_a_held_undo_has_given_up(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 1)
    for keeps in (None, True):
        assert losses(switch, **Shape(key_bits=16).keys(keep_entries=keeps)) == [("entry_does_not_fit",)]


def test_a_held_version_turns_no_digest_off(new_switch):
    switch = new_switch(**externs.KEYS)
    controller = switch.primary()
    wanted = p4r.DigestEntry(digest_id=controller.get_pipeline().p4info.digests[0].preamble.id)
    wanted.config.max_list_size = 1
    assert controller.write((INSERT, wanted)) == ["OK"]
    switch.rig.client.pause(switch.name)
    renamed = json.loads(externs.PROGRAM.replace(b"stranger_t", b"other_t"))
    submit(switch, **externs.KEYS | {"program": renamed, "p4info": None})
    submit(switch, **externs.KEYS)
    resume(switch)
    assert controller.read(p4r.DigestEntry()) == [wanted]


@pytest.mark.parametrize("is_undone", [True, False])
def test_a_held_narrowing_leaves_the_masks_as_they_were_written(new_switch, is_undone):
    switch = new_switch(**Shape(key_bits=16).keys())
    write(switch, insert=[rule(1, 11, mask=0x00FF)])
    client, before = switch.rig.client, switch.rig.client.entries(switch.name).table_entries
    client.pause(switch.name)
    submit(switch, **PLAIN.keys())
    answer = client.restore(switch.name, 1) if is_undone else submit(switch, **Shape(key_bits=16).keys())
    assert answer.discarded_rows == 0
    assert client.entries(switch.name).table_entries == before


def test_an_undo_keeps_the_writes_that_a_held_file_has_too(new_switch):
    switch = new_switch(**PLAIN.keys(rule(1, 10)))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(rule(1, 50)))
    write(switch, modify=[rule(1, 50)])
    switch.rig.client.restore(switch.name, 1)
    resume(switch)
    assert met(switch, 1).rule == 50


def test_an_undo_keeps_the_rows_that_serve_however_many_configs_were_saved(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11)])
    controller = switch.primary()
    for _ in range(12):
        save(controller, PLAIN)
    switch.rig.client.restore(switch.name, 1)
    resume(switch)
    assert met(switch, 1).rule == 11


@pytest.mark.parametrize("restored", [[1, 2], [1, 1, 1, 2]])
def test_a_held_version_that_is_undone_and_restored_has_its_written_arguments(new_switch, restored):
    switch = new_switch(**PLAIN.keys())
    switch.rig.client.pause(switch.name)
    submit(switch, **OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    for version in restored:
        switch.rig.client.restore(switch.name, version)
    resume(switch)
    assert met(switch, 1).route == 17


def test_a_second_held_undo_revives_no_row_that_was_deleted_after_the_first(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11)])
    switch.deploy(**PLAIN.keys(), keep_entries=False)
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 1)
    write(switch, delete=[rule(1)])
    submit(switch, **PLAIN.keys())
    switch.rig.client.restore(switch.name, 1)
    assert switch.rig.client.entries(switch.name).table_entries == []


def test_a_write_that_a_held_file_has_too_is_still_guarded_and_counted(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11), route(1, 10)])
    switch.rig.client.pause(switch.name)
    assert submit(switch, **PLAIN.keys(rule(1, 11), route(1, 10))).discarded_rows == 0
    assert losses(switch, **Shape(rules_size=0).keys()) == [("data_loss", "rules")]
    assert losses(switch, **WITH_OFFSET.keys()) == [("entry_does_not_fit",)]
    assert submit(switch, **PLAIN.keys(rule(1, 12))).discarded_rows == 1


@pytest.mark.parametrize("restored", [[1], [2, 3]])
def test_an_undo_keeps_the_writes_that_only_a_held_file_shows(new_switch, restored):
    later = PLAIN.keys(route(1, 66), route(2, 77))
    switch = new_switch(**later)
    switch.deploy(**PLAIN.keys(route(1, 11)))
    switch.rig.client.pause(switch.name)
    submit(switch, **later)
    write(switch, modify=[route(1, 11)], delete=[route(2)])
    for version in restored:
        switch.rig.client.restore(switch.name, version)
    assert switch.rig.client.entries(switch.name).table_entries == [route(1, 11)]


def test_a_held_undo_that_is_undone_has_brought_no_row_back(new_switch):
    switch = new_switch(**PLAIN.keys())
    client = switch.rig.client
    write(switch, insert=[route(1, 11)])
    switch.deploy(**PLAIN.keys(), keep_entries=False)
    client.pause(switch.name)
    for version, rows in ((1, [route(1, 11)]), (2, []), (1, [route(1, 11)])):
        client.restore(switch.name, version)
        assert client.entries(switch.name).table_entries == rows


def test_an_undo_ranks_kept_rows_as_their_version_did(new_switch):
    first, second = rule(1, 11), rule(1, 22, mask=1)
    switch = new_switch(**PLAIN.keys(first, second))
    switch.deploy(**PLAIN.keys(second, keep_entries=True))
    switch.deploy(**PLAIN.keys(keep_entries=False))
    undo(switch, 2)
    assert met(switch, 1).rule == 11


def test_an_undo_goes_back_and_forth_between_a_files_order_and_a_kept_one(new_switch):
    first, second = rule(1, 11), rule(1, 22, mask=1)
    switch = new_switch(**PLAIN.keys(first, second))
    switch.deploy(**PLAIN.keys(second, first))
    switch.deploy(**PLAIN.keys(first, second, keep_entries=True))
    for version, winner in ((1, 11), (3, 22), (4, 11)):
        undo(switch, version)
        assert met(switch, 1).rule == winner


@pytest.mark.parametrize("held", [Shape(value_bits=8), Shape(rules_size=2)])
def test_a_held_version_with_no_place_for_a_kept_files_row_makes_no_row_a_written_one(new_switch, held):
    switch = new_switch(**PLAIN.keys(rule(1, 300), rule(2, 22), rule(3, 33)))
    write(switch, modify=[rule(1, 11)], delete=[rule(2)])
    switch.rig.client.pause(switch.name)
    submit(switch, **held.keys(keep_entries=True))
    submit(switch, **PLAIN.keys())
    assert switch.rig.client.entries(switch.name).table_entries == []


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_undo_takes_no_argument_that_a_held_version_filled_in(new_switch, is_replaced):
    switch = new_switch(**WITH_OFFSET.keys(added_params={"route": {"offset": 5}}))
    switch.deploy(**PLAIN.keys())
    write(switch, insert=[route(1, 10)])
    switch.rig.client.pause(switch.name)
    submit(switch, **WITH_OFFSET.keys(added_params={"route": {"offset": 6}}))
    if is_replaced:
        submit(switch, **PLAIN.keys(max_hops=20))
        resume(switch)
    switch.rig.client.restore(switch.name, 1)
    assert switch.rig.client.entries(switch.name).table_entries == [offset_route(1, 10, 5)]


def test_an_edit_may_do_without_the_arguments_that_a_held_undo_gave_back(new_switch):
    switch = new_switch(**PLAIN.keys())
    client = switch.rig.client
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    undo(switch, 1)
    client.pause(switch.name)
    submit(switch, **PLAIN.keys(max_hops=20))
    client.restore(switch.name, 2)
    assert client.entries(switch.name).table_entries == [offset_route(1, 10, 7)]
    submit(switch, **PLAIN.keys(max_hops=21))
    assert client.entries(switch.name).table_entries == [route(1, 10)]


def test_an_undo_removes_a_files_row_that_equals_a_trimmed_and_deleted_one(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    undo(switch, 1)
    write(switch, delete=[route(1)])
    switch.deploy(**PLAIN.keys(route(1, 10)))
    undo(switch, 1)
    assert switch.rig.client.entries(switch.name).table_entries == []


@pytest.mark.parametrize("is_removed_again", [False, True])
def test_a_trimmed_row_gets_its_argument_back_although_a_file_has_given_it_too(new_switch, is_removed_again):
    switch = trimmed(new_switch)
    switch.deploy(**PLAIN.keys(route(1, 10)))
    if is_removed_again:
        switch.deploy(**PLAIN.keys())
    undo(switch, 2)
    assert met(switch, 1).route == 17


def test_a_trimmed_row_gets_its_argument_back_in_a_version_that_has_no_added_params(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**WITH_OFFSET.keys())
    write(switch, insert=[offset_route(1, 10, 7)])
    assert [undo(switch, version).discarded_rows for version in (1, 2)] == [0, 0]
    assert met(switch, 1).route == 17


def trimmed(new_switch):
    """Version 3 serves, and has done without the offset 7 of a route that was written to version 2."""
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    undo(switch, 1)
    return switch


@pytest.mark.parametrize("is_kept_between", [False, True])
def test_an_argument_that_a_held_undo_gave_back_ends_with_that_undo(new_switch, is_kept_between):
    switch = trimmed(new_switch)
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 2)
    assert switch.rig.client.entries(switch.name).table_entries == [offset_route(1, 10, 7)]
    if is_kept_between:
        submit(switch, **OFFSET_KEYS, keep_entries=True)
    assert losses(switch, **WITH_OFFSET.keys()) == [("entry_does_not_fit",)]
    submit(switch, **OFFSET_KEYS, max_hops=20)
    resume(switch)
    assert met(switch, 1).route == 15


def test_rates_that_a_held_undo_gave_back_end_with_that_undo_and_come_with_the_next(new_switch):
    switch = new_switch(**METERED)
    write(switch, insert=[externs.host(1, meter_config=externs.bursts(1, 2))])
    switch.deploy(**UNMETERED)
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 1)
    assert rated(switch) == [True]
    assert submit(switch, **METERED).discarded_rows == 0
    resume(switch)
    assert rated(switch) == [False]
    undo(switch, 1)
    assert rated(switch) == [True]


@pytest.mark.parametrize(("given_by", "offset"), [("an undo", 7), ("added_params", 5)])
def test_a_held_versions_argument_is_kept_once_a_write_has_given_the_same(new_switch, given_by, offset):
    switch = trimmed(new_switch)
    client = switch.rig.client
    client.pause(switch.name)
    client.restore(switch.name, 2) if given_by == "an undo" else submit(switch, **OFFSET_KEYS)
    write(switch, modify=[offset_route(1, 10, offset)])
    if given_by == "an undo":  # The next leader must know of the write too.
        switch.rig.cluster.signal(signal.SIGKILL, client.cluster().leader)
    assert losses(switch, **PLAIN.keys(max_hops=20)) == [("entry_does_not_fit",)]
    for _ in range(2):
        submit(switch, **WITH_OFFSET.keys(added_params={"route": {"offset": 6}}))
    resume(switch)
    assert met(switch, 1).route == 10 + offset


def test_a_row_that_came_back_without_an_argument_gets_it_with_the_next_undo(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    switch.deploy(**OFFSET_KEYS, keep_entries=False)
    for version, expected in ((1, 10), (2, 17)):
        undo(switch, version)
        assert met(switch, 1).route == expected


def test_a_row_that_came_back_without_an_argument_gets_it_in_the_version_that_discarded_it(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    switch.deploy(**OFFSET_KEYS, keep_entries=False)
    for version in (1, 3):
        undo(switch, version)
    assert met(switch, 1).route == 17


def test_a_row_that_came_back_without_its_rates_gets_them_with_the_next_undo(new_switch):
    switch = new_switch(**UNMETERED)
    switch.deploy(**METERED, accept_loss=True)
    write(switch, insert=[externs.host(1, meter_config=externs.bursts(1, 2))])
    switch.deploy(**METERED, keep_entries=False)
    for version, expected in ((1, False), (2, True)):
        undo(switch, version)
        assert rated(switch) == [expected]


def test_a_row_that_only_a_held_undo_brought_back_leaves_no_argument_for_a_later_write(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.deploy(**OFFSET_KEYS)
    write(switch, insert=[offset_route(1, 10, 7)])
    switch.deploy(**OFFSET_KEYS, keep_entries=False)
    switch.rig.client.pause(switch.name)
    switch.rig.client.restore(switch.name, 1)
    switch.rig.client.restore(switch.name, 4)
    submit(switch, **PLAIN.keys(max_hops=20))
    resume(switch)
    write(switch, insert=[route(1, 10)])
    undo(switch, 3)
    assert met(switch, 1).route == 15


@pytest.mark.parametrize("has_a_held_undo", [False, True])
def test_an_undo_of_a_held_undo_takes_no_argument_from_it(new_switch, has_a_held_undo):
    """Version 3 trims the row, 4 discards it, 5 has the parameter again, and 6 brings the row back."""
    switch = trimmed(new_switch)
    client = switch.rig.client
    switch.deploy(**PLAIN.keys(), keep_entries=False)
    switch.deploy(**OFFSET_KEYS)
    undo(switch, 3)
    if has_a_held_undo:
        client.pause(switch.name)
        client.restore(switch.name, 2)
    client.restore(switch.name, 5)
    resume(switch)
    assert met(switch, 1).route == 15


@pytest.mark.parametrize(("version", "expected"), [(5, 15), (7, 17)])
def test_an_argument_of_an_undone_held_undo_comes_back_only_with_that_version(new_switch, version, expected):
    switch = trimmed(new_switch)
    client = switch.rig.client
    switch.deploy(**PLAIN.keys(), keep_entries=False)
    switch.deploy(**OFFSET_KEYS)
    undo(switch, 3)
    client.pause(switch.name)
    for each in (2, 6, 6):
        client.restore(switch.name, each)
    resume(switch)
    undo(switch, version)
    assert met(switch, 1).route == expected
