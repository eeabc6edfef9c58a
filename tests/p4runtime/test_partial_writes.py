"""A write changes what it names, and leaves everything else as it is."""

import json

import pytest
from finsy.proto import p4r

from tasuki.client.rows import parse_row
from tasuki.control.tenants.entries import LARGEST_INLINE_BYTES
from tasuki.errors import InputError
from tests.p4runtime.test_externs import SECOND_NS, key_of, row
from tests.p4runtime.test_truthfulness import HOST, hits
from tests.support import externs
from tests.support.externs import bursts, host
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.p4runtime import DELETE, INSERT, MODIFY, action, exact

HOUR_NS = 3600 * SECOND_NS
NAMED = {"meter_entries": [{"meter": "ingress.cell_rates"}, {"meter": "ingress.host_rates"}]}
RESOURCES = {"meter_config": bursts(1, 2), "idle_timeout_ns": HOUR_NS, "metadata": b"mine"}


@pytest.fixture
def metered(new_switch):
    return new_switch(entries=NAMED, **externs.KEYS)


def whole_row(controller) -> p4r.TableEntry:
    (found,) = controller.read(key_of(1, meter_config={}))
    return found


def test_a_modification_over_http_keeps_the_rates_time_out_and_metadata_that_it_leaves_out(metered):
    controller, write = metered.primary(), metered.rig.client.write
    controller.write((INSERT, row(1, **RESOURCES)))
    write(metered.name, modify=[host(1, offset=5)])
    expected = row(1, **RESOURCES)
    expected.action.action.params[0].value = b"\5"
    assert whole_row(controller) == expected
    write(metered.name, modify=[host(1, meter_config=None)])
    assert whole_row(controller) == row(1, idle_timeout_ns=HOUR_NS, metadata=b"mine")
    write(metered.name, modify=[host(1, idle_timeout_ns=0)])
    assert whole_row(controller) == row(1, metadata=b"mine")


def test_a_long_modification_over_http_keeps_time_outs_unless_it_ends_them(new_switch):
    switch = new_switch(entries={"table_entries": [host(1, idle_timeout_ns=HOUR_NS)]}, **externs.KEYS)
    controller = switch.primary()
    for given, expected_ns in (
        ({}, HOUR_NS),
        ({"idle_timeout_ns": 2 * HOUR_NS}, 2 * HOUR_NS),
        ({"idle_timeout_ns": 0}, 0),
    ):
        with switch.rig.http() as http:
            padded = json.dumps({"modify": [host(1, **given)]}) + " " * LARGEST_INLINE_BYTES
            assert http.post(f"/v1/deployments/{switch.name}/entries", content=padded).status_code == 200
        assert whole_row(controller).idle_timeout_ns == expected_ns


def test_a_modify_with_no_action_changes_only_what_it_has_and_takes_away_rates_that_it_lacks(metered):
    controller = metered.primary()
    assert controller.write((MODIFY, key_of(1)), (INSERT, key_of(1))) == ["NOT_FOUND", "INVALID_ARGUMENT"]
    controller.write((INSERT, row(1, **RESOURCES)))
    expected = dict(RESOURCES)
    for change in (
        {},
        {"meter_config": bursts(3, 4)},
        {"idle_timeout_ns": 2 * HOUR_NS},
        {"metadata": b"new"},
    ):
        expected |= {"meter_config": None} | change
        assert controller.write((MODIFY, key_of(1, **change))) == ["OK"]
        assert whole_row(controller) == row(1, **expected)


def test_a_modify_with_no_action_sets_a_count_and_keeps_the_weights_of_a_one_shot_group(switch):
    controller, one_shot = switch.primary(), exact("spread_at_once", 5, metadata=b"old")
    for weight in (2, 1):
        one_shot.action.action_profile_action_set.action_profile_actions.add(
            action=action("add", weight), weight=weight
        )
    controller.write((INSERT, HOST), (INSERT, one_shot))
    changes = exact("hosts", 1, counter_data={"packet_count": 7}), exact("spread_at_once", 5, metadata=b"new")
    assert controller.write(*((MODIFY, each) for each in changes)) == ["OK", "OK"]
    one_shot.metadata = b"new"
    assert controller.read(exact("hosts", 1), exact("spread_at_once", 5)) == [HOST, one_shot]
    assert hits(controller) == 7


def test_deleting_all_that_is_listed_leaves_a_meters_cells(metered):
    client, controller = metered.rig.client, metered.primary()
    controller.write((INSERT, row(1)))
    cells = controller.read(p4r.MeterEntry())
    client.write(metered.name, delete=client.entries(metered.name).table_entries)
    own_rows = client.entries(metered.name, table="tasuki.meter_rates.ingress.cell_rates").table_entries
    with pytest.raises(InputError, match="Tasuki's own table"):
        client.write(metered.name, delete=own_rows)
    assert controller.read(p4r.MeterEntry()) == cells and controller.read(key_of(1)) == []


def test_a_row_that_says_two_things_is_rejected(metered):
    client = metered.rig.client
    with pytest.raises(InputError, match="has no match"):
        client.write(metered.name, delete=[host(1, default_action=True)])
    (table,) = (each for each in client.tables(metered.name) if each.name == "ingress.hosts")
    for words in (["address=1", "address=2"], ["address=1", "known", "offset=1", "offset=2"]):
        with pytest.raises(InputError, match="given twice"):
            parse_row(table, words)


def test_a_const_row_takes_rates_and_a_count_in_one_modify(new_switch):
    program = json.loads(externs.PROGRAM)
    counter = {"name": "ingress.fixed_hits", "id": 99, "is_direct": True, "binding": "ingress.fixed"}
    program["counter_arrays"].append(counter)
    controller = new_switch(**externs.KEYS | {"program": program}).primary()
    (const,) = controller.read(p4r.TableEntry(table_id=externs.IDS["fixed"]))
    const.ClearField("action")
    const.MergeFrom(p4r.TableEntry(meter_config=bursts(1, 2), counter_data={"packet_count": 7}))
    assert controller.write((MODIFY, const)) == ["OK"]
    (found,) = controller.read(const)
    assert (found.meter_config, found.counter_data) == (const.meter_config, const.counter_data)


def indirect_row_from_http(switch, controller) -> p4r.TableEntry:
    call = {"action_name": "ingress.add", "action_params": {"amount": 1}}
    switch.rig.client.write(
        switch.name, insert=[{"table": "ingress.indirect", "match": {"h.frame.mark": 3}, **call}]
    )
    (found,) = controller.read(exact("indirect", 3))
    return found


def test_a_row_from_http_behind_a_profile_with_no_selector_can_be_written_back_as_it_is_read(switch):
    found = indirect_row_from_http(switch, controller := switch.primary())
    assert controller.write((MODIFY, found)) == ["OK"]
    assert controller.write((DELETE, found), (INSERT, found)) == ["OK", "OK"]
    assert controller.read(exact("indirect", 3)) == [found]
    assert controller.write((INSERT, exact("indirect", 4, action=found.action))) == ["INVALID_ARGUMENT"]
    found.action.action_profile_action_set.action_profile_actions.add(action=action("add", 2), weight=1)
    assert controller.write((MODIFY, found)) == ["INVALID_ARGUMENT"]


@known_issue("A row with its own action has no member to name, and is read as a one-shot group.")
def test_a_row_from_http_behind_a_profile_with_no_selector_names_a_member(switch):
    found = indirect_row_from_http(switch, switch.primary())
    expect_once_mended(found.action.HasField("action_profile_member_id"))
