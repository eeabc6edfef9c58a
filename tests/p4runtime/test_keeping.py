"""What was written survives edits and undos, as reads and packets show it."""

import json

import grpc
import pytest
from finsy.proto import p4r

from tasuki import api
from tests.p4runtime.test_externs import findings, row
from tests.p4runtime.test_replication import session
from tests.support import externs
from tests.support.externs import GREEN, IDS, RED, bursts
from tests.support.p4runtime import CPU_PORT, INSERT, MODIFY, Set, document, frame
from tests.support.programs import samples
from tests.support.programs.lab import EGRESS_CLONE, INGRESS_CLONE, OLD_RULE, Met, Shape, met_by, route, rule

PLAIN, NO_RULES, CONST = Shape(), Shape(rules_size=0), Shape(has_const_routes=True)


def met(switch, key: int) -> Met:
    switch.send(samples.frame(a=key))
    return met_by(switch.delivered())


def instances(switch, clone: int, count: int) -> list[int]:
    switch.send(samples.frame(b=clone))
    return sorted(met_by(switch.delivered()).instance for _ in range(count))


def write(switch, **sections) -> api.Written:
    return switch.rig.client.write(switch.name, **sections)


def submit(switch, **keys) -> api.Acknowledgement:
    """Return once the version is acknowledged, though it may never go live."""
    deliver_to = "{}:{}".format(*switch.host.getsockname())
    return switch.rig.client.apply(switch.name, document(switch.vni, deliver_to=deliver_to, **keys))


def undo(switch, version: int) -> api.Acknowledgement:
    acknowledgement = switch.rig.client.restore(switch.name, version)
    switch.rig.client.wait_until_live(switch.name, acknowledgement.version)
    return acknowledgement


def rates(cell: int) -> p4r.MeterEntry:
    return p4r.MeterEntry(meter_id=IDS["cell_rates"], index={"index": cell}, config=bursts(0, 0))


def with_cells(count: int, **keys) -> dict:
    """Return the keys of the program with one of each extern, whose meter has so many cells, or is gone."""
    program = json.loads(externs.PROGRAM)
    (meter,) = (each for each in program["meter_arrays"] if not each["is_direct"])
    meter["size"] = count
    if not count:
        program["meter_arrays"].remove(meter)
        for action in program["actions"]:
            action["primitives"] = [each for each in action["primitives"] if each["op"] != "execute_meter"]
    return externs.KEYS | {"program": program, "p4info": None} | keys


def colour_of(switch, cell: int) -> int:
    return findings(switch, externs.frame(cell=cell))[0].cell_colour


# Edits that keep the entries


def test_rows_that_were_deleted_can_come_back_as_const_entries(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 5), rule(1, 7)))
    write(switch, delete=[route(1)], insert=[route(2, 6), rule(2, 8)])
    write(switch, delete=[route(2)])
    switch.deploy(**CONST.keys(keep_entries=True))
    assert (met(switch, 1), met(switch, 2)) == (Met(11, 7), Met(22, 8))

    switch.deploy(**PLAIN.keys(route(1, 33), keep_entries=True))
    assert (met(switch, 1), met(switch, 2)) == (Met(33, 7), Met(0, 8))
    assert submit(switch, **PLAIN.keys(keep_entries=False)).discarded_rows == 2


def test_a_table_that_comes_back_has_its_own_rows_whatever_was_deleted_before(new_switch):
    switch = new_switch(**PLAIN.keys(rule(1, 5)))
    write(switch, delete=[rule(1)], insert=[route(1, 11)])
    switch.deploy(**NO_RULES.keys(keep_entries=True))
    switch.deploy(**PLAIN.keys(rule(1, 77), keep_entries=True))
    assert met(switch, 1) == Met(11, 77)
    assert switch.rig.client.entries(switch.name, table="rules").table_entries == [rule(1, 77)]


def test_an_undo_brings_back_no_row_of_a_file_that_never_served(new_switch):
    switch = new_switch(**PLAIN.keys(rule(2, 22)))
    client = switch.rig.client
    client.pause(switch.name)
    submit(switch, **PLAIN.keys(rule(1, 11)))
    submit(switch, **PLAIN.keys(rule(2, 22), keep_entries=True))
    submit(switch, **NO_RULES.keys(accept_loss=True))
    last = submit(switch, **PLAIN.keys(rule(2, 22), max_hops=20))
    client.resume(switch.name)
    client.wait_until_live(switch.name, last.version)
    undo(switch, 1)
    assert client.entries(switch.name, table="rules").table_entries == [rule(2, 22)]


@pytest.mark.parametrize("shape", [Shape(has_old_rule=False), Shape(rules_size=2)])
@pytest.mark.parametrize("value", [1, OLD_RULE])
def test_the_earlier_of_two_equal_rows_still_wins_after_an_edit(new_switch, shape, value):
    gone = [rule(8, value), rule(9, value)]
    switch = new_switch(**PLAIN.keys(*gone, rule(1, 3), rule(0, 4, mask=0)))
    write(switch, delete=gone, modify=[rule(1, 33)])
    switch.deploy(**shape.keys(keep_entries=True))
    assert (met(switch, 1).rule, met(switch, 8).rule) == (33, 4)


def test_a_session_reaches_each_pipeline_that_clones_as_edits_change_which_pipelines_clone(new_switch):
    switch = new_switch(**Shape(clones=(INGRESS_CLONE,)).keys())
    controller, client = switch.primary(), switch.rig.client
    assert controller.write((INSERT, session(1, 3))) == ["OK"]
    client.pause(switch.name)
    submit(switch, **Shape(clones=(INGRESS_CLONE, EGRESS_CLONE)).keys(keep_entries=True))
    assert controller.write((MODIFY, session(1, 4, 5))) == ["OK"]
    assert instances(switch, INGRESS_CLONE, 3) == [0, 4, 5]
    client.resume(switch.name)
    client.wait_until_live(switch.name, 2)
    assert instances(switch, EGRESS_CLONE, 3) == [0, 4, 5]

    switch.deploy(**Shape(clones=(EGRESS_CLONE,)).keys(keep_entries=True))
    assert controller.read(session(0)) == [session(1, 4, 5)]
    assert instances(switch, EGRESS_CLONE, 3) == [0, 4, 5]


def test_a_meter_keeps_its_cells_rates_as_it_grows_and_shrinks(new_switch):
    named = {"meter_entries": [{"meter": "ingress.cell_rates"}]}
    switch = new_switch(**with_cells(4, entries=named))
    controller = switch.primary()
    assert controller.write((MODIFY, rates(1))) == ["OK"]
    sixth = {"meter_entries": [{"meter": "ingress.cell_rates", "index": 6, "config": bursts(0, 0)}]}
    switch.deploy(**with_cells(8, entries=sixth, keep_entries=True))
    assert [colour_of(switch, cell) for cell in (1, 2, 6, 7)] == [RED, GREEN, RED, GREEN]
    assert len(controller.read(p4r.MeterEntry(meter_id=IDS["cell_rates"]))) == 8

    with pytest.raises(api.RefusedError, match="the meter has only 2 cells"):
        submit(switch, **with_cells(2, keep_entries=True))
    unlimited = p4r.MeterEntry(meter_id=IDS["cell_rates"], index={"index": 6})
    assert controller.write((MODIFY, unlimited)) == ["OK"]
    switch.deploy(**with_cells(2, keep_entries=True))
    assert [colour_of(switch, cell) for cell in (0, 1)] == [GREEN, RED]


def test_a_meter_that_has_no_rates_can_be_removed(new_switch):
    switch = new_switch(**with_cells(4, entries={"meter_entries": [{"meter": "ingress.cell_rates"}]}))
    assert submit(switch, **with_cells(0, keep_entries=True)).version == 2


@pytest.mark.parametrize("action", [Set.VERIFY_AND_COMMIT, Set.RECONCILE_AND_COMMIT])
def test_a_meter_whose_rates_are_gone_may_become_one_that_can_have_none(new_switch, action):
    controller = new_switch(**with_cells(4)).primary()
    config = {"p4info": None, "p4_device_config": json.dumps(with_cells(70_000)["program"]).encode()}
    assert controller.write((MODIFY, rates(1))) == ["OK"]
    if action == Set.RECONCILE_AND_COMMIT:
        with pytest.raises(grpc.RpcError, match="meters with rates"):
            controller.set_pipeline(action, **config)
        controller.set_pipeline(Set.VERIFY_AND_COMMIT, p4info=None, p4_device_config=externs.PROGRAM)
    controller.set_pipeline(action, **config)
    assert 70_000 in [each.size for each in controller.get_pipeline().p4info.meters]


def test_a_value_set_can_be_emptied(new_switch):
    switch = new_switch(**externs.KEYS)
    controller, empty = switch.primary(), p4r.ValueSetEntry(value_set_id=IDS["special_kinds"])
    members = [{"match": [{"field_id": 1, "exact": {"value": b"\5"}}]}]
    filled = p4r.ValueSetEntry(value_set_id=IDS["special_kinds"], members=members)
    assert controller.write((MODIFY, filled)) + controller.write((MODIFY, empty)) == ["OK"] * 2
    assert controller.read(empty) == [empty]
    assert not findings(switch, externs.frame(kind=5))[0].is_special


# Undos


def test_an_undo_past_a_controllers_edit_keeps_what_it_wrote(new_switch):
    switch = new_switch(**externs.KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, row(1)), (MODIFY, rates(1))) == ["OK"] * 2
    assert undo(switch, 1).discarded_rows == 0
    assert controller.read(p4r.TableEntry(table_id=IDS["hosts"])) == [row(1)]
    assert colour_of(switch, 1) == RED


@pytest.mark.parametrize("bad_rules", [[], [rule(1, 66)]])
def test_an_undo_goes_back_to_the_entries_that_a_version_had_kept(new_switch, bad_rules):
    switch = new_switch(**NO_RULES.keys(route(1, 11), route(2, 22)))
    write(switch, delete=[route(2)], insert=[route(3, 33)])
    switch.deploy(**NO_RULES.keys(keep_entries=True))
    switch.deploy(**PLAIN.keys(route(1, 66), *bad_rules, keep_entries=False))
    undo(switch, 2)
    assert [met(switch, key) for key in (1, 2, 3)] == [Met(11, 0), Met(0, 0), Met(33, 0)]


def test_an_undo_fills_a_table_that_comes_back_as_its_version_had_it(new_switch):
    switch = new_switch(**PLAIN.keys(rule(1, 5)))
    write(switch, delete=[rule(1)], insert=[rule(2, 6)])
    switch.deploy(**PLAIN.keys(rule(1, 5), keep_entries=True))
    switch.deploy(**NO_RULES.keys(keep_entries=False))
    write(switch, insert=[route(1, 11)])
    undo(switch, 2)
    assert (met(switch, 1), met(switch, 2)) == (Met(11, 0), Met(0, 6))


# Pauses


def test_a_delete_during_a_pause_leaves_the_const_entries_of_the_version_that_serves(new_switch):
    switch = new_switch(**CONST.keys())
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(route(1, 99)))
    write(switch, delete=[route(1)])
    assert met(switch, 1).route == 11


def test_a_stream_outlasts_more_versions_during_a_pause_than_are_kept(switch):
    switch.rig.client.pause(switch.name)
    for cookie in range(11):
        submit(
            switch, cookie=cookie, entries={"register_entries": [{"register": "ingress.added", "value": 1}]}
        )
    controller = switch.primary()
    controller.send(
        packet={"payload": frame(5), "metadata": [{"metadata_id": 1, "value": bytes([CPU_PORT])}]}
    )
    assert controller.receive().packet.payload == frame(5)
