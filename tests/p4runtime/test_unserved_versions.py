"""What is saved, held back or committed, and then replaced before it serves."""

import json
from dataclasses import replace

import grpc
import pytest
from finsy.proto import p4r

from tasuki import api
from tests.cluster.test_up import tasuki
from tests.p4runtime import test_value_sets
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_keeping import met, rates, submit, undo, with_cells, write
from tests.p4runtime.test_merging import reconcile
from tests.p4runtime.test_pipelines_and_arrays import HOST
from tests.support import externs
from tests.support.p4runtime import IDS, INSERT, MODIFY, Set, frame
from tests.support.programs.lab import Shape, route, rule

PLAIN, WITH_OFFSET = Shape(), Shape(has_offset=True)


def save(controller, shape: Shape) -> None:
    program = json.dumps(shape.program()).encode()
    controller.set_pipeline(Set.VERIFY_AND_SAVE, p4info=None, p4_device_config=program)


def resume(switch) -> None:
    client = switch.rig.client
    client.resume(switch.name)
    client.wait_until_live(switch.name, client.deployment(switch.name).version)


def offset_route(key: int, value: int, offset: int) -> dict:
    row = route(key, value)
    row["action_params"]["offset"] = offset
    return row


@pytest.mark.parametrize("is_saved_again", [False, True])
@pytest.mark.parametrize("replaced_by", ["reconcile", "apply"])
def test_a_row_keeps_an_argument_that_only_the_saved_config_had(new_switch, replaced_by, is_saved_again):
    switch = new_switch(**PLAIN.keys(route(2, 20)))
    controller = switch.primary()
    save(controller, WITH_OFFSET)
    write(switch, insert=[offset_route(key, 10 * key, 7) for key in (1, 2, 3)])
    write(switch, delete=[route(3)])
    if is_saved_again:
        save(controller, replace(WITH_OFFSET, key_bits=16))
    with pytest.raises(api.RefusedError, match="no parameter 'offset'"):
        submit(switch, **PLAIN.keys(route(2, 20)))
    if replaced_by == "reconcile":
        reconcile(controller, WITH_OFFSET)
    else:
        keys = WITH_OFFSET.keys(offset_route(2, 20, 5), added_params={"route": {"offset": 5}})
        assert submit(switch, **keys).discarded_rows == 0
        resume(switch)
    assert [met(switch, key).route for key in (1, 2, 3)] == [17, 27, 0]


def test_an_undo_goes_back_to_the_version_that_served_and_not_to_an_abandoned_save(new_switch):
    switch = new_switch(**PLAIN.keys(route(1, 11)))
    controller = switch.primary()
    save(controller, PLAIN)
    reconcile(controller, Shape(key_bits=16))
    done = tasuki("rollout", "undo", switch.name, "--wait", "--state", switch.rig.cluster.state.path)
    assert (done.returncode, met(switch, 1).route) == (0, 11)


@pytest.mark.parametrize("keeps", [None, True, "reconcile"])
def test_a_held_version_takes_no_written_rows_with_it(new_switch, keeps):
    keys, without = PLAIN.keys(rule(2, 22)), Shape(rules_size=0).keys()
    switch = new_switch(**keys)
    write(switch, insert=[rule(1, 11)], delete=[rule(2)])
    switch.rig.client.pause(switch.name)
    for _ in range(2):
        assert losses(switch, **without) == [("data_loss", "rules")]
        submit(switch, **without, accept_loss=True)
    if keeps == "reconcile":
        reconcile(switch.primary(), PLAIN)
    else:
        submit(switch, **keys, keep_entries=keeps)
        resume(switch)
    assert [met(switch, key).rule for key in (1, 2)] == [11, 0]
    write(switch, delete=[rule(1)])
    undo(switch, 1)
    assert [met(switch, key).rule for key in (1, 2)] == [0, 0]


@pytest.mark.parametrize(("added_offset", "expected"), [(None, 10), (6, 16)])
def test_the_arguments_that_a_held_version_fills_in_are_no_written_ones(new_switch, added_offset, expected):
    def with_offset(offset: int) -> dict:
        return WITH_OFFSET.keys(added_params={"route": {"offset": offset}})

    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[route(1, 10), route(2, 20)])
    switch.rig.client.pause(switch.name)
    for _ in range(2):
        submit(switch, **with_offset(5))
    write(switch, modify=[offset_route(2, 20, 7)])
    assert losses(switch, **PLAIN.keys()) == [("entry_does_not_fit",)]
    if not added_offset:
        write(switch, delete=[offset_route(2, 20, 7)])
    assert submit(switch, **with_offset(added_offset) if added_offset else PLAIN.keys()).discarded_rows == 0
    resume(switch)
    assert [met(switch, key).route for key in (1, 2)] == [expected, 27 if added_offset else 0]


def test_a_held_version_that_is_undone_and_restored_has_the_rows_that_it_kept(new_switch):
    switch = new_switch(**PLAIN.keys(rule(1, 11)))
    switch.rig.client.pause(switch.name)
    submit(switch, **PLAIN.keys(keep_entries=True))
    for version in (1, 2):
        switch.rig.client.restore(switch.name, version)
    resume(switch)
    assert met(switch, 1).rule == 11


def test_a_held_version_that_replaces_the_entries_takes_no_rates_with_it(new_switch):
    switch = new_switch(**with_cells(4))
    controller = switch.primary()
    assert controller.write((MODIFY, rates(1))) == ["OK"]
    switch.rig.client.pause(switch.name)
    submit(switch, **with_cells(4, keep_entries=False))
    submit(switch, **with_cells(4))
    assert [each.config for each in controller.read(rates(1))] == [rates(1).config]


def test_a_write_that_only_a_held_file_has_discarded_is_still_guarded(new_switch):
    switch = new_switch(**PLAIN.keys())
    write(switch, insert=[rule(1, 11), route(1, 10)])
    switch.rig.client.pause(switch.name)
    assert submit(switch, **PLAIN.keys(rule(1, 12), route(1, 13))).discarded_rows == 2
    assert losses(switch, **Shape(rules_size=0).keys()) == [("data_loss", "rules")]
    assert losses(switch, **WITH_OFFSET.keys()) == [("entry_does_not_fit",)]


def hold_and_replace(switch, held: dict, lost: str, keys: dict) -> None:
    """Hold back a version that loses something, and go on with one that does not."""
    switch.rig.client.pause(switch.name)
    assert losses(switch, **held) == [("data_loss", lost)]
    assert submit(switch, **held, accept_loss=True).discarded_rows == 1
    assert losses(switch, **held) == [("data_loss", lost)]
    assert submit(switch, **keys).discarded_rows == 0
    resume(switch)


def test_a_held_version_takes_no_meters_rates_with_it(new_switch):
    switch = new_switch(**with_cells(4))
    controller = switch.primary()
    assert controller.write((MODIFY, rates(1))) == ["OK"]
    hold_and_replace(switch, with_cells(0), "ingress.cell_rates", with_cells(4))
    assert [each.config for each in controller.read(rates(1))] == [rates(1).config]


def test_a_held_version_takes_no_direct_meters_rates_with_it(new_switch):
    keys = externs.KEYS | {"entries": {"meter_entries": [{"meter": "ingress.host_rates"}]}}
    switch = new_switch(**keys)
    write(switch, insert=[externs.host(1, meter_config=externs.bursts(1, 2))])
    before = switch.rig.client.entries(switch.name).table_entries
    renamed = json.loads(externs.PROGRAM.replace(b"ingress.host_rates", b"ingress.other_rates"))
    hold_and_replace(switch, externs.KEYS | {"program": renamed, "p4info": None}, "ingress.host_rates", keys)
    assert switch.rig.client.entries(switch.name).table_entries == before


def test_a_value_sets_written_members_go_only_with_a_version_that_accepts_the_loss_and_serves(new_switch):
    keys = {"program": test_value_sets.program(), "p4info": None, "cpu_port": None, "entries": {}}
    switch, renamed = new_switch(**keys), json.dumps(keys["program"]).replace('"pairs"', '"others"')
    controller = switch.primary()
    match = [{"field_id": n, "exact": {"value": value}} for n, value in ((1, b"\5"), (2, b"\7"))]
    set_id = controller.get_pipeline().p4info.value_sets[0].preamble.id
    controller.write((MODIFY, p4r.ValueSetEntry(value_set_id=set_id, members=[{"match": match}])))
    with pytest.raises(grpc.RpcError, match="data_loss"):
        controller.set_pipeline(Set.RECONCILE_AND_COMMIT, p4info=None, p4_device_config=renamed.encode())
    hold_and_replace(switch, keys | {"program": json.loads(renamed)}, "pairs", keys)
    assert test_value_sets.matches(switch, 5, 7)

    switch.rig.client.pause(switch.name)
    submit(switch, **keys | {"entries": {"value_set_entries": [{"value_set": "pairs", "members": [[1, 2]]}]}})
    submit(switch, **keys)
    resume(switch)
    assert test_value_sets.matches(switch, 5, 7)


@pytest.mark.parametrize("index", [{"index": 0}, None], ids=["one cell", "all cells"])
def test_a_count_that_was_set_to_0_after_a_save_is_0_after_a_reconcile(switch, index):
    controller = switch.primary()
    controller.write((INSERT, HOST))
    switch.mark_of(frame(1))
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    zero = p4r.CounterEntry(counter_id=IDS["seen"], index=index, data={"packet_count": 0})
    assert controller.write((MODIFY, zero)) == ["OK"]
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    assert {each.data.packet_count for each in controller.read(zero)} == {0}


def test_a_held_file_that_has_a_written_rows_key_lets_no_edit_drop_or_alter_that_row(new_switch):
    switch = new_switch(**PLAIN.keys())
    switch.rig.client.pause(switch.name)
    submit(switch, **WITH_OFFSET.keys(offset_route(1, 10, 5)))
    write(switch, modify=[offset_route(1, 300, 7)])
    assert losses(switch, **replace(WITH_OFFSET, value_bits=8).keys()) == [("entry_does_not_fit",)]
    submit(switch, **WITH_OFFSET.keys(added_params={"route": {"offset": 6}}))
    resume(switch)
    assert met(switch, 1).route == 307
