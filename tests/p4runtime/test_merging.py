"""Everything that a controller can write outlasts a plain edit, and comes back with an undo."""

import json

import pytest
from finsy.proto import p4r

from tasuki import api
from tests.cluster.test_up import tasuki
from tests.p4runtime.test_externs import findings, row_colours, turning_on
from tests.p4runtime.test_keeping import colour_of, met, rates, submit, undo, with_cells, write
from tests.p4runtime.test_one_switch import TO_HOST, adding
from tests.p4runtime.test_replication import copying, group, session
from tests.support import externs
from tests.support.externs import GREEN, RED, bursts, host
from tests.support.p4runtime import DELETE, IDS, INSERT, MODIFY, PROGRAM, Set, action, document, exact, frame
from tests.support.programs.lab import EGRESS_CLONE, INGRESS_CLONE, OLD_RULE, Met, Shape, route, rule

PLAIN = Shape()


def with_a_parameter(action_name: str) -> dict:
    """Return the keys of the program with one of everything, in which an action has one more parameter."""
    program = json.loads(PROGRAM)
    for each in program["actions"]:
        if each["name"] == action_name:
            each["runtime_data"].append({"name": "spare", "bitwidth": 8})
    for table in program["pipelines"][0]["tables"]:
        calls = [table.get("default_entry", {}), *(each["action_entry"] for each in table.get("entries", ()))]
        for call in filter(None, calls):
            if program["actions"][call["action_id"]]["name"] == action_name:
                call["action_data"].append("0x0")
    return {"program": program, "p4info": None}


def with_a_ternary_key_for_hosts(document: bytes) -> dict:
    program = json.loads(document)
    (hosts,) = (each for each in program["pipelines"][0]["tables"] if each["name"] == "ingress.hosts")
    hosts["key"].append({"match_type": "ternary", "name": "kind", "target": ["frame", "kind"], "mask": None})
    hosts["match_type"] = "ternary"
    return {"program": program, "p4info": None}


def write_a_group(controller) -> list:
    member = p4r.ActionProfileMember(action_profile_id=IDS["selector"], member_id=7, action=action("add", 5))
    members = [{"member_id": 7, "weight": 2}]
    of_one = p4r.ActionProfileGroup(action_profile_id=IDS["selector"], group_id=1, members=members)
    by_group = exact("spread", 0)
    by_group.action.action_profile_group_id = 1
    written = [TO_HOST, member, of_one, by_group]
    assert controller.write(*((INSERT, each) for each in written), (MODIFY, adding(30))) == ["OK"] * 5
    return [*written, adding(30)]


def special_kinds(*members: int) -> dict:
    return {"value_set_entries": [{"value_set": "Parse.special_kinds", "members": members}]}


def reconcile(controller, shape: Shape) -> None:
    program = json.dumps(shape.program()).encode()
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT, p4info=None, p4_device_config=program)


def test_a_file_changes_only_the_rows_that_it_has_changed(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11), route(2, 22), route(3, 33), route(4, 44)))
    write(switch, modify=[route(1, 12), route(2, 23)], delete=[route(3)], insert=[route(5, 55)])
    answer = submit(switch, **PLAIN.keys(route(1, 11), route(2, 24), route(3, 33), route(6, 66)))
    switch.rig.client.wait_until_live(switch.name, answer.version)
    assert [met(switch, key).route for key in range(1, 7)] == [12, 24, 0, 0, 55, 66]
    assert (answer.discarded_rows, undo(switch, 1).restored_rows) == (1, 1)
    assert [met(switch, key).route for key in range(1, 7)] == [12, 23, 0, 44, 55, 0]


def test_a_row_that_cannot_follow_gets_an_edit_refused_unless_its_table_is_given_up(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11), rule(1, 300)])
    with pytest.raises(api.RefusedError, match="300 does not fit in 8 bits"):
        submit(switch, **Shape(value_bits=8).keys())
    with pytest.raises(api.RefusedError, match="Table rules is gone, with its written rows: 1"):
        submit(switch, **Shape(value_bits=8, rules_size=0).keys())
    assert submit(switch, **Shape(value_bits=8, rules_size=0).keys(), accept_loss=True).discarded_rows == 1
    undo(switch, 1)
    assert met(switch, 1) == Met(11, 300)


def test_an_undo_brings_no_row_back_that_was_deleted_after_the_edit(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11)])
    switch.deploy(**Shape(key_bits=16).keys())
    write(switch, delete=[route(1)])
    undo(switch, 1)
    assert met(switch, 1).route == 0


@pytest.mark.parametrize("edit", [PLAIN.keys(route(1, 11)), PLAIN.keys() | {"keep_entries": False}])
def test_a_row_that_an_undo_has_brought_back_and_a_write_has_deleted_stays_deleted(new_switch, edit):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11), route(2, 22)])
    switch.deploy(**edit)
    undo(switch, 1)
    write(switch, delete=[route(1)])
    switch.deploy(**Shape(key_bits=16).keys(), keep_entries=False)
    assert undo(switch, 1).restored_rows == 1
    assert [met(switch, key).route for key in (1, 2)] == [0, 22]


def test_a_deletion_that_an_undo_has_brought_back_and_a_write_has_reversed_stays_reversed(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    write(switch, delete=[route(1)])
    switch.deploy(**PLAIN.keys(route(1, 11)), keep_entries=False)
    undo(switch, 1)
    write(switch, insert=[route(1, 11)])
    undo(switch, 1)
    assert met(switch, 1).route == 11


def test_an_undo_restores_no_deleted_rule_just_because_an_earlier_file_also_had_it(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 7)])
    switch.deploy(**PLAIN.keys(rule(1, 7), keep_entries=True))
    switch.deploy(**PLAIN.keys(keep_entries=True))
    write(switch, delete=[rule(1)])
    assert (undo(switch, 1).restored_rows, met(switch, 1).rule) == (0, 0)


@pytest.mark.parametrize("others", [(), (route(2, 22),)], ids=["the same file", "another row"])
def test_a_row_that_was_inserted_again_keeps_its_order_whatever_else_a_file_changes(new_switch, others):
    switch = new_switch(**PLAIN.keys(route(1, 11), route(3, 33)))
    write(switch, delete=[route(1)])
    write(switch, insert=[route(1, 11)])
    switch.deploy(**PLAIN.keys(route(1, 11), route(3, 33), *others))
    reconcile(switch.primary(), Shape(has_second_key=True))
    assert switch.rig.client.entries(switch.name).table_entries[-1]["match"]["a"] == 1


@pytest.mark.parametrize("others", [(), (rule(2, 8),)], ids=["the same file", "another row"])
def test_a_deleted_row_stays_deleted_although_a_controllers_version_lacked_its_action(new_switch, others):
    switch = new_switch(**PLAIN.keys(rule(1, OLD_RULE)))
    write(switch, delete=[rule(1)])
    reconcile(switch.primary(), Shape(has_old_rule=False))
    switch.deploy(**PLAIN.keys(rule(1, OLD_RULE), *others))
    assert met(switch, 1).rule == 0


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_files_session_is_known_after_a_controller_has_moved_the_clone(new_switch, is_deleted):
    sessions = {"clone_session_entries": [{"clone_session_id": 1, "replicas": [{"egress_port": 2}]}]}
    switch = new_switch(**Shape(clones=(EGRESS_CLONE,)).keys(entries=sessions))
    controller, moved = switch.primary(), Shape(clones=(INGRESS_CLONE,))
    reconcile(controller, moved)
    if is_deleted:
        assert controller.write((DELETE, session(1))) == ["OK"]
        switch.deploy(**moved.keys(keep_entries=True))
        assert (undo(switch, 1).restored_rows, controller.read(session(0))) == (0, [])
    else:
        switch.deploy(**moved.keys())
        assert controller.read(session(0)) == []


def test_a_write_during_a_pause_reaches_the_narrower_version_that_serves(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 11), route(2, 22)])
    switch.rig.client.pause(switch.name)
    submit(switch, **Shape(key_bits=16).keys())
    write(switch, delete=[route(1)], modify=[route(2, 23)])
    assert (met(switch, 1).route, met(switch, 2).route) == (0, 23)
    with pytest.raises(api.RefusedError, match=r"version 1, which still serves: .*300 does not fit"):
        write(switch, insert=[route(300, 1)])


@pytest.mark.parametrize("by_a_commit", [False, True])
def test_members_groups_and_default_actions_stay_or_come_back(switch, by_a_commit):
    controller = switch.primary()
    written = write_a_group(controller)
    switch.deploy(cookie=1)
    assert (controller.read(*written), switch.mark_of(frame(1))) == (written, 35)
    controller.set_pipeline(Set.VERIFY_AND_COMMIT) if by_a_commit else switch.deploy(keep_entries=False)
    assert switch.rig.client.versions(switch.name)[-1].discarded_rows == 5
    assert controller.read(p4r.TableEntry(table_id=IDS["spread"])) == []
    assert undo(switch, 2).restored_rows == 5
    assert (controller.read(*written), switch.mark_of(frame(1))) == (written, 35)


def test_members_and_the_rows_that_name_them_follow_an_added_parameter(switch):
    write_a_group(switch.primary())
    keys = with_a_parameter("ingress.add")
    with pytest.raises(api.RefusedError, match="`added_params` gives it no value"):
        submit(switch, **keys)
    switch.deploy(**keys, added_params={"ingress.add": {"spare": 9}})
    (listed,) = switch.rig.client.entries(switch.name, table="ingress.spread").table_entries
    assert [each["action_params"] for each in listed["actions"]] == [{"amount": 5, "spare": 9}] * 2
    assert switch.mark_of(frame(1)) == 35
    assert (undo(switch, 1).discarded_rows, switch.mark_of(frame(1))) == (0, 35)


def test_multicast_groups_and_clone_sessions_are_merged_with_a_files(new_switch):
    def file(*numbers: int) -> dict:
        groups = [{"multicast_group_id": n, "replicas": [{"egress_port": 2, "instance": n}]} for n in numbers]
        return copying({"multicast_group_entries": groups})

    def numbers() -> list[int]:
        return sorted(each.multicast_group_entry.multicast_group_id for each in controller.read(group(0)))

    switch = new_switch(**file(1, 2))
    controller = switch.primary()
    assert controller.write((INSERT, group(7, 1)), (INSERT, session(1, 3))) == ["OK"] * 2
    switch.deploy(**file(2, 3))
    assert (numbers(), controller.read(session(0))) == ([2, 3, 7], [session(1, 3)])
    assert submit(switch, **file(2, 3), keep_entries=False).discarded_rows == 2
    undo(switch, 2)
    assert (numbers(), controller.read(session(0))) == ([2, 3, 7], [session(1, 3)])


def test_what_a_controller_has_turned_on_outlasts_the_next_file(new_switch):
    def is_special(kind: int) -> bool:
        return bool(findings(switch, externs.frame(kind=kind))[0].is_special)

    def file(*hosts: int, kind: int = 4) -> dict:
        return externs.KEYS | {"entries": {"table_entries": list(map(host, hosts)), **special_kinds(kind)}}

    switch = new_switch(**file(1, 2))
    controller, digest = switch.primary(), turning_on("stranger_t")
    members = [{"match": [{"field_id": 1, "exact": {"value": b"\5"}}]}]
    value_set = p4r.ValueSetEntry(value_set_id=externs.IDS["special_kinds"], members=members)
    assert controller.write((MODIFY, rates(1)), (INSERT, digest), (MODIFY, value_set)) == ["OK"] * 3
    write(switch, delete=[host(1)])
    switch.deploy(**file(1, 3))
    assert switch.rig.client.entries(switch.name, table="ingress.hosts").table_entries == [host(3)]
    assert (colour_of(switch, 1), is_special(5), is_special(4)) == (RED, True, False)
    assert controller.read(p4r.DigestEntry()) == [digest]

    answer = submit(switch, **file(1, 3, kind=6))
    switch.rig.client.wait_until_live(switch.name, answer.version)
    assert (answer.discarded_rows, is_special(5), is_special(6)) == (1, False, True)
    assert submit(switch, **file(1, 3, kind=6), keep_entries=False).discarded_rows == 3
    undo(switch, answer.version)
    assert (colour_of(switch, 1), controller.read(p4r.DigestEntry())) == (RED, [digest])


def test_a_meters_written_rates_outlast_a_file_that_no_longer_names_it(new_switch):
    named = {"meter_entries": [{"meter": "ingress.cell_rates", "index": 2, "config": bursts(0, 0)}]}
    switch = new_switch(**with_cells(4, entries=named))
    assert switch.primary().write((MODIFY, rates(1))) == ["OK"]
    switch.deploy(**with_cells(8))
    assert [colour_of(switch, cell) for cell in (1, 2, 7)] == [RED, GREEN, GREEN]
    with pytest.raises(api.RefusedError, match="the meter has only 1 cells"):
        submit(switch, **with_cells(1))


def test_a_rows_rates_follow_an_added_key(new_switch):
    switch = new_switch(entries={"table_entries": [host(1, meter_config=bursts(1, 1))]}, **externs.KEYS)
    write(switch, insert=[host(2, meter_config=bursts(1, 1)), host(3, meter_config=bursts(1, 1))])
    assert row_colours(switch, 2, 2) == [GREEN, RED]
    switch.deploy(**externs.KEYS | with_a_ternary_key_for_hosts(externs.PROGRAM))
    warnings = switch.rig.client.deployment(switch.name).warnings
    rows_before_and_kept = [(each.needed, each.available) for each in warnings if each.code == "cells_lost"]
    assert rows_before_and_kept == [(3, 2)]  # The new file lacks host 1.
    assert (row_colours(switch, 2, 1), row_colours(switch, 3, 2)) == ([RED], [GREEN, RED])


def test_rates_that_are_written_during_a_pause_reach_the_version_that_lacks_a_key(new_switch):
    switch = new_switch(entries={"table_entries": [host(1, meter_config=bursts(1, 1))]}, **externs.KEYS)
    write(switch, insert=[host(2, meter_config=bursts(0, 0))])
    switch.rig.client.pause(switch.name)
    submit(switch, **externs.KEYS | with_a_ternary_key_for_hosts(externs.PROGRAM))
    write(
        switch,
        modify=[host(2, priority=49, meter_config=None)],
        insert=[host(3, priority=49, meter_config=bursts(0, 0))],
    )
    assert row_colours(switch, 2, 1) + row_colours(switch, 3, 1) == [GREEN, RED]
    with pytest.raises(api.RefusedError, match="still serves"):
        write(switch, insert=[host(4, priority=7)])


def test_a_member_that_is_written_during_a_pause_reaches_the_version_that_lacks_a_parameter(switch):
    controller = switch.primary()
    write_a_group(controller)
    switch.rig.client.pause(switch.name)
    submit(switch, **with_a_parameter("ingress.add"), added_params={"ingress.add": {"spare": 9}})
    p4info = controller.get_pipeline().p4info
    (profile,) = (each for each in p4info.action_profiles if each.preamble.name == "ingress.selector")
    (member,) = controller.read(p4r.ActionProfileMember(action_profile_id=profile.preamble.id))
    member.action.params[0].value = b"\6"
    assert controller.write((MODIFY, member)) == ["OK"]
    assert switch.mark_of(frame(1)) == 36


def test_a_file_that_replaces_is_sent_again_once_an_undo_has_brought_rows_back(new_switch):
    switch = new_switch(**PLAIN.keys())
    client, replacing = switch.rig.client, document(switch.vni, **PLAIN.keys(keep_entries=False))
    version = client.apply(switch.name, replacing).version
    assert client.version_that_is(switch.name, replacing).number == version
    write(switch, insert=[route(1)])
    client.wait_until_live(switch.name, client.apply(switch.name, replacing).version)
    assert undo(switch, version).restored_rows == 1
    assert client.version_that_is(switch.name, replacing) is None
    assert client.apply(switch.name, replacing).discarded_rows == 1
    assert client.version_that_is(switch.name, replacing)


def test_the_commands_count_rows(new_switch, tmp_path):
    def said(*arguments) -> str:
        return " ".join(tasuki(*arguments, "--state", switch.rig.cluster.state.path).stdout.split())

    switch, file = new_switch(**PLAIN.keys()), tmp_path / "switch.json"
    write(switch, insert=[route(key) for key in range(5)])
    file.write_bytes(document(switch.vni, **PLAIN.keys(keep_entries=False)))
    assert "written rows of routes: 5 discarded" in said("plan", file)
    assert "It discards 5 written rows" in said("apply", file)
    assert "(Discarded 5 written rows.)" in said("rollout", "history", switch.name)
    assert "It brings back 5 rows" in said("rollout", "undo", switch.name)
