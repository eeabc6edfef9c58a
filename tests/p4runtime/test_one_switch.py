"""A deployment that is split over several switches behaves as one, to a controller on gRPC's own client."""

import json
import signal
import time

import grpc
import pytest
from finsy.proto import p4r

from benchmarks.p4runtime import differential
from tasuki import api
from tests.support.p4runtime import (
    DELETE,
    IDS,
    INSERT,
    MODIFY,
    P4INFO,
    PROGRAM,
    Set,
    action,
    codes_of,
    exact,
    frame,
    number,
)
from tests.support.waiting import eventually

TO_HOST = exact("hosts", 1, action("forward", 2))


def adding(amount):
    """A default entry that adds to the mark of every frame."""
    return p4r.TableEntry(
        table_id=IDS["keyless"], is_default_action=True, action={"action": action("add", amount)}
    )


def status_of(call, *arguments, **keys):
    with pytest.raises(grpc.RpcError) as raised:
        call(*arguments, **keys)
    return codes_of(raised.value)


def hits(controller, entry):
    (found,) = controller.read(p4r.DirectCounterEntry(table_entry=entry))
    return found.data.packet_count


def move_everything(switch):
    """Drains each switch that has a segment, one after another."""
    for host in switch.rig.client.deployment(switch.name).hosts:
        switch.rig.client.drain("move", api.MaintenanceRequest(switches=[host]))
        switch.rig.client.wait_until_drained("move")
        switch.rig.client.undrain("move")


def test_a_packet_meets_a_write_that_has_been_answered_and_http_shows_the_same_entry(switch):
    assert len(switch.rig.client.explain(switch.name).segments) > 1
    controller = switch.primary()
    assert controller.write((INSERT, TO_HOST)) == ["OK"]
    for amount in range(1, 20):
        assert controller.write((MODIFY, adding(amount))) == ["OK"]
        assert switch.mark_of(frame(1)) == amount
    assert controller.read(p4r.TableEntry(table_id=IDS["hosts"])) == [TO_HOST]
    (row,) = switch.rig.client.entries(switch.name, table="ingress.hosts").table_entries
    assert "forward" in str(row)


def test_each_update_of_a_batch_has_its_own_status_and_an_atomic_batch_is_all_or_nothing(switch):
    controller = switch.primary()
    too_wide, other = exact("hosts", 2, action("forward", 512)), exact("hosts", 3, action("forward", 2))
    batch = [(INSERT, TO_HOST), (INSERT, TO_HOST), (INSERT, too_wide), (DELETE, other)]
    assert controller.write(*batch) == ["OK", "ALREADY_EXISTS", "INVALID_ARGUMENT", "NOT_FOUND"]
    atomic = {"atomicity": p4r.WriteRequest.DATAPLANE_ATOMIC}
    assert controller.write((INSERT, other), (INSERT, TO_HOST), **atomic) == ["ABORTED", "ALREADY_EXISTS"]
    assert controller.write((INSERT, other), (INSERT, too_wide), **atomic) == ["ABORTED", "INVALID_ARGUMENT"]
    assert controller.read(p4r.TableEntry(table_id=IDS["hosts"])) == [TO_HOST]
    filling = [(INSERT, exact("hosts", key, action("forward", 2))) for key in range(2, 18)]
    assert controller.write(*filling) == ["OK"] * 15 + ["RESOURCE_EXHAUSTED"]


def test_a_stale_election_id_changes_nothing(switch):
    old, new = switch.primary(), switch.controller()
    assert new.bid(11).status.code == 0
    assert old.receive().arbitration.election_id.low == 11
    assert old.write((INSERT, TO_HOST)) == ["PERMISSION_DENIED"]
    assert status_of(old.set_pipeline) == ["PERMISSION_DENIED"]
    assert old.read(p4r.TableEntry(table_id=IDS["hosts"])) == []
    new.device_id = 2
    assert new.write((INSERT, TO_HOST)) == ["NOT_FOUND"]


def test_members_groups_and_one_shots_are_read_back_as_written_and_packets_follow_them(switch):
    controller = switch.primary()
    member = p4r.ActionProfileMember(action_profile_id=IDS["selector"], member_id=7, action=action("add", 5))
    members = [{"member_id": 7, "weight": 2, "watch_port": b"\2"}]
    group = p4r.ActionProfileGroup(action_profile_id=IDS["selector"], group_id=1, members=members, max_size=4)
    by_group = exact("spread", 0, metadata=b"mine")
    by_group.action.action_profile_group_id = 1
    one_shot = exact("spread_at_once", 5)
    for weight in (2, 1):
        one_shot.action.action_profile_action_set.action_profile_actions.add(
            action=action("add", 30), weight=weight
        )
    written = [TO_HOST, member, group, by_group, one_shot]
    assert controller.write(*((INSERT, each) for each in written)) == ["OK"] * 5
    assert switch.mark_of(frame(1)) == 35
    assert controller.read(*written) == written
    assert controller.write((DELETE, member)) == ["FAILED_PRECONDITION"]
    member.action.CopyFrom(action("add", 6))
    assert controller.write((MODIFY, member)) == ["OK"]
    assert switch.mark_of(frame(1)) == 6
    member.action_profile_id = IDS["one_shots"]
    assert controller.write((INSERT, member)) == ["INVALID_ARGUMENT"]


def test_a_direct_counter_follows_its_entry_through_moves_and_edits_and_starts_afresh_with_it(switch):
    controller, other = switch.primary(), exact("hosts", 2, action("forward", 2))
    controller.write((INSERT, other), (INSERT, TO_HOST))
    for address in (1, 1, 2):
        switch.mark_of(frame(address))
    move_everything(switch)
    switch.mark_of(frame(1))
    controller.write((DELETE, other), (MODIFY, exact("hosts", 1, action("forward", 2), metadata=b"changed")))
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    switch.mark_of(frame(1))
    assert hits(controller, TO_HOST) == 4

    controller.write((MODIFY, p4r.DirectCounterEntry(table_entry=TO_HOST, data={"packet_count": 1})))
    controller.write((INSERT, other))
    switch.mark_of(frame(1))
    move_everything(switch)
    assert (hits(controller, TO_HOST), hits(controller, other)) == (2, 0)


def test_entries_that_differ_only_in_priority_and_const_entries_have_counters_of_their_own(switch):
    controller = switch.primary()
    low, high = (
        p4r.TableEntry(table_id=IDS["acl"], priority=priority, action={"action": action("add", 1000)})
        for priority in (1, 2)
    )
    controller.write((INSERT, TO_HOST), (INSERT, low), (INSERT, high))
    assert switch.mark_of(frame(1)) == 1001
    assert [hits(controller, entry) for entry in (low, high, exact("fixed", 1000))] == [0, 1, 1]


def test_counters_and_registers_are_written_and_last_through_moves(switch):
    controller = switch.primary()
    counter = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 3}, data={"packet_count": 40})
    register = p4r.RegisterEntry(
        register_id=IDS["added"], index={"index": 3}, data={"bitstring": number(300)}
    )
    controller.write((INSERT, TO_HOST))
    switch.mark_of(frame(1, cell=3))
    assert controller.write((MODIFY, counter), (MODIFY, register)) == ["OK", "OK"]
    move_everything(switch)
    assert switch.mark_of(frame(1, cell=3, mark=9)) == 309
    assert controller.read(counter)[0].data.packet_count == 41
    cells = controller.read(p4r.RegisterEntry())
    assert [int.from_bytes(cell.data.bitstring) for cell in cells] == [0, 0, 0, 300, *[0] * 11, 9]

    clearing = [p4r.CounterEntry(counter_id=IDS["seen"], data={}), register]
    register.ClearField("index")
    register.data.bitstring = b"\0"
    assert controller.write(*((MODIFY, each) for each in clearing)) == ["OK", "OK"]
    assert controller.read(counter)[0].data.packet_count == 0
    assert switch.mark_of(frame(1, cell=3)) == 0


def test_a_committed_pipeline_starts_empty_and_is_read_back_with_its_cookie(switch):
    controller = switch.primary()
    controller.write((INSERT, TO_HOST))
    switch.mark_of(frame(1, mark=9))
    wrapped = b"\x08\x01\x1a" + bytes(
        [len(PROGRAM) % 128 + 128, len(PROGRAM) // 128 % 128 + 128, len(PROGRAM) >> 14]
    )
    controller.set_pipeline(p4_device_config=wrapped + PROGRAM, cookie={"cookie": 2**64 - 1})
    config = controller.get_pipeline()
    assert (config.p4info, config.p4_device_config, config.cookie.cookie) == (P4INFO, PROGRAM, 2**64 - 1)
    assert controller.read(p4r.TableEntry(table_id=IDS["hosts"])) == []
    assert not any(cell.data.packet_count for cell in controller.read(p4r.CounterEntry()))
    assert {cell.data.bitstring for cell in controller.read(p4r.RegisterEntry())} == {b"\0"}


def test_a_saved_pipeline_takes_writes_and_gets_no_packets_until_it_is_committed(switch):
    controller = switch.primary()
    controller.write((INSERT, TO_HOST), (MODIFY, adding(1)))
    assert status_of(controller.set_pipeline, Set.COMMIT) == ["NOT_FOUND"]
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    assert controller.write((INSERT, TO_HOST)) == ["OK"]
    assert switch.mark_of(frame(1)) == 1
    controller.set_pipeline(Set.COMMIT)
    assert switch.mark_of(frame(1)) == 0


def test_a_pipeline_that_is_refused_or_unsound_changes_nothing(switch):
    controller, huge = switch.primary(), json.loads(PROGRAM)
    for table in huge["pipelines"][0]["tables"]:
        table["max_size"] = 4_000_000
    for how in (Set.VERIFY, Set.VERIFY_AND_SAVE, Set.VERIFY_AND_COMMIT):
        refused = status_of(controller.set_pipeline, how, p4_device_config=json.dumps(huge).encode())
        assert refused == ["RESOURCE_EXHAUSTED"]
    assert status_of(controller.set_pipeline, p4_device_config=b"\xff") == ["INVALID_ARGUMENT"]
    other_info = {"tables": [{"preamble": {"id": 1, "name": "absent"}}]}
    assert status_of(controller.set_pipeline, p4info=other_info) == ["INVALID_ARGUMENT"]
    controller.set_pipeline(Set.VERIFY)
    deployment = switch.rig.client.deployment(switch.name)
    assert (deployment.version, deployment.state) == (1, "live")


def test_a_deployment_with_no_p4info_has_a_derived_one(new_switch):
    switch = new_switch(p4info=None)
    controller = switch.primary()
    assert {table.preamble.id for table in controller.get_pipeline().p4info.tables} <= set(IDS.values())
    assert controller.write((INSERT, TO_HOST)) == ["OK"]
    assert switch.mark_of(frame(1, mark=4)) == 4


def test_a_stream_ends_with_its_deployment(switch):
    controller = switch.primary()
    switch.rig.client.delete(switch.name)
    assert status_of(controller.receive) == ["NOT_FOUND"]
    eventually(lambda: not switch.rig.client.deployments())


@pytest.mark.skipif(differential.STOCK is None, reason="needs simple_switch_grpc on PATH")
def test_random_operations_end_as_on_a_stock_switch_but_for_its_known_departures(rig):
    tally = differential.run(rig, rig.cluster.state.path, operations=500, seed=0)
    assert list(map(str, tally.unexplained)) == []
    assert tally.agreed["OK"] > 200


def test_a_cleared_counter_and_a_written_register_survive_the_crash_of_their_switch(switch):
    controller, client = switch.primary(), switch.rig.client
    counter = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 3}, data={})
    register = p4r.RegisterEntry(register_id=IDS["added"], index={"index": 3}, data={"bitstring": b"\7"})
    controller.write((INSERT, TO_HOST))
    for _ in range(5):
        switch.mark_of(frame(1, cell=3))
    assert controller.write((MODIFY, counter), (MODIFY, register)) == ["OK", "OK"]

    (owner,) = (each.owner for each in client.registers(switch.name))
    switch.rig.cluster.signal(signal.SIGKILL, owner)
    assert controller.read(register, counter) == [register, counter]


def test_a_controller_that_overtakes_the_end_of_its_last_stream_is_the_primary_again(switch):
    last, again = switch.primary(), switch.controller()
    again.send(arbitration={"device_id": 1, "election_id": {"low": 10}})
    time.sleep(0.2)
    last.close()
    assert again.receive().arbitration.status.code == 0
    with pytest.raises(grpc.RpcError, match="election id is already used by another controller"):
        switch.controller().bid(10)
