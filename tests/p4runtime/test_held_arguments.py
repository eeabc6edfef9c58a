"""An undo takes a held version's argument only if a write gave it, whatever else the row has."""

import json

import pytest
from finsy.proto import p4r

from tasuki.errors import TasukiError
from tests.p4runtime.test_externs import key_of
from tests.p4runtime.test_held_undos import resume, rows_of
from tests.p4runtime.test_keeping import submit, write
from tests.p4runtime.test_merging import with_a_parameter, write_a_group
from tests.p4runtime.test_trimmed_rows import UNMETERED
from tests.support import externs
from tests.support.externs import bursts
from tests.support.p4runtime import MODIFY

METERED = {"meter_entries": [{"meter": "ingress.host_rates"}]}


def host(spare: int | None = None, **keys) -> dict:
    row = externs.host(1, **keys)
    return row | {"action_params": row["action_params"] | ({} if spare is None else {"spare": spare})}


def with_a_spare(*rows: dict, added: int) -> dict:
    """Return the keys of the program with meters, whose hosts have one more argument."""
    program = json.loads(externs.PROGRAM)
    for each in program["actions"]:
        if each["name"] == "ingress.known":
            each["runtime_data"].append({"name": "spare", "bitwidth": 8})
    given = {
        "entries": METERED | {"table_entries": rows},
        "added_params": {"ingress.known": {"spare": added}},
    }
    return externs.KEYS | {"program": program, "p4info": None} | given


@pytest.mark.parametrize(("is_row_written", "expected"), [(False, 5), (True, 9)])
def test_rates_do_not_make_a_held_files_argument_a_written_one(new_switch, is_row_written, expected):
    switch = new_switch(**with_a_spare(added=5))
    switch.deploy(**externs.KEYS, entries=METERED | {"table_entries": [host()]})
    switch.rig.client.pause(switch.name)
    submit(switch, **with_a_spare(host(9), added=6))
    if is_row_written:
        write(switch, modify=[host(9, meter_config=bursts(2, 3))])
    else:
        controller = switch.primary()
        tables = controller.get_pipeline().p4info.tables
        key = key_of(1)
        (key.table_id,) = (each.preamble.id for each in tables if each.preamble.name == "ingress.hosts")
        assert controller.write((MODIFY, p4r.DirectMeterEntry(table_entry=key, config=bursts(2, 3)))) == [
            "OK"
        ]
    switch.rig.client.restore(switch.name, 1)
    resume(switch)
    (row,) = (each for each in rows_of(switch) if each["table"] == "ingress.hosts")
    assert (row["action_params"]["spare"], row["meter_config"]) == (expected, bursts(2, 3))


def test_rates_for_which_the_serving_version_has_no_meter_cannot_be_written(new_switch):
    """So the version that serves has all rates that were written, and they need no note."""
    switch = new_switch(**UNMETERED)
    switch.rig.client.pause(switch.name)
    submit(switch, **externs.KEYS, entries=METERED, accept_loss=True)
    with pytest.raises(TasukiError, match="does not fit"):
        write(switch, insert=[host(meter_config=bursts(2, 3))])


@pytest.mark.parametrize(("is_written", "expected"), [(False, 5), (True, 7)])
@pytest.mark.parametrize("restored", [[2], [3, 2]])
def test_a_row_that_names_a_member_has_the_members_argument(switch, is_written, expected, restored):
    keys, controller = with_a_parameter("ingress.add"), switch.primary()
    switch.deploy(**keys, added_params={"ingress.add": {"spare": 5}})
    switch.rig.client.wait_until_live(switch.name, switch.rig.client.restore(switch.name, 1).version)
    write_a_group(controller)
    switch.rig.client.pause(switch.name)
    submit(switch, **keys, added_params={"ingress.add": {"spare": 9}})
    if is_written:
        profiles = controller.get_pipeline().p4info.action_profiles
        (profile,) = (each for each in profiles if each.preamble.name == "ingress.selector")
        (member,) = controller.read(p4r.ActionProfileMember(action_profile_id=profile.preamble.id))
        member.action.params[1].value = b"\7"
        assert controller.write((MODIFY, member)) == ["OK"]
    for version in restored:
        switch.rig.client.restore(switch.name, version)
    resume(switch)
    (listed,) = switch.rig.client.entries(switch.name, table="ingress.spread").table_entries
    assert [each["action_params"] for each in listed["actions"]] == [{"amount": 5, "spare": expected}] * 2
