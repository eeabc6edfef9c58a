"""Cases in which the server differed from the P4Runtime specification."""

import json
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from finsy.proto import p4r

from tests.p4runtime import one_register, test_value_sets
from tests.p4runtime.test_keeping import submit
from tests.support.p4runtime import DELETE, IDS, INSERT, MODIFY, Set, action, exact
from tests.support.programs.lab import Shape


def one_shot(**modes) -> p4r.TableEntry:
    members = [{"action": action("add", 1), "weight": 1}]
    entry = exact("spread_at_once", 5)
    entry.action.action_profile_action_set.CopyFrom(
        p4r.ActionProfileActionSet(action_profile_actions=members, **modes)
    )
    return entry


def test_a_read_sees_all_of_a_write_to_cells_or_none(switch):
    controller, every_cell = switch.primary(), p4r.CounterEntry(counter_id=IDS["seen"])

    def write_all() -> None:
        for count in range(1, 30):
            controller.write((MODIFY, p4r.CounterEntry(counter_id=IDS["seen"], data={"packet_count": count})))

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write_all)
        while not writing.done():
            assert len({each.data.packet_count for each in controller.read(every_cell)}) == 1
    assert {each.data.packet_count for each in controller.read(every_cell)} == {29}


def test_verify_takes_a_config_that_lacks_the_present_registers(switch):
    controller, program = switch.primary(), json.dumps(Shape().program()).encode()
    controller.set_pipeline(Set.VERIFY, p4info=None, p4_device_config=program)
    assert switch.rig.client.deployment(switch.name).version == 1


def test_a_commit_with_nothing_saved_releases_no_held_edit(switch):
    switch.rig.client.pause(switch.name)
    submit(switch, max_hops=20)
    with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
        switch.primary().set_pipeline(Set.COMMIT)
    assert switch.rig.client.deployment(switch.name).state == "paused"


def test_a_count_that_was_set_after_the_first_of_two_saves_stays(switch):
    controller = switch.primary()
    cell = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 0}, data={"packet_count": 900})
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    assert controller.write((MODIFY, cell)) == ["OK"]
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    assert controller.read(cell)[0].data.packet_count == 900


def test_a_one_shot_group_may_spell_out_the_selectors_own_mode(switch):
    entry = one_shot(action_selection_mode="HASH", size_semantics="SUM_OF_WEIGHTS")
    assert switch.primary().write((INSERT, entry)) == ["OK"]


def test_one_batch_cannot_mix_one_shot_groups_and_members(switch):
    controller = switch.primary()
    tables = controller.get_pipeline().p4info.tables
    profile = next(each.implementation_id for each in tables if each.preamble.id == IDS["spread_at_once"])
    member = p4r.ActionProfileMember(action_profile_id=profile, member_id=1, action=action("add", 1))
    group = p4r.ActionProfileGroup(
        action_profile_id=profile, group_id=1, members=[{"member_id": 9, "weight": 1}]
    )
    assert controller.write((INSERT, group), (INSERT, one_shot()), (DELETE, one_shot())) == [
        "NOT_FOUND",
        "OK",
        "OK",
    ]
    assert controller.write((INSERT, member), (INSERT, one_shot())) == ["OK", "INVALID_ARGUMENT"]


def test_a_delete_of_a_session_ignores_its_replicas(new_switch):
    def session(*ports: int) -> p4r.PacketReplicationEngineEntry:
        replicas = [{"egress_port": port} for port in ports]
        return p4r.PacketReplicationEngineEntry(clone_session_entry={"session_id": 1, "replicas": replicas})

    controller = new_switch(**Shape(clones=(1,)).keys()).primary()
    assert controller.write((INSERT, session(2))) + controller.write((DELETE, session(2, 2))) == ["OK", "OK"]


def test_a_plain_undo_goes_back_to_a_write_even_if_its_version_never_served(new_switch, monkeypatch):
    switch = new_switch(program=test_value_sets.program(), p4info=None, cpu_port=None, entries={})
    controller, client = switch.primary(), switch.rig.client
    match = [{"field_id": n, "exact": {"value": b"\5"}} for n in (1, 2)]
    set_id = controller.get_pipeline().p4info.value_sets[0].preamble.id
    controller.write((MODIFY, p4r.ValueSetEntry(value_set_id=set_id, members=[{"match": match}])))
    first, written = client.versions(switch.name)
    overtaken = written.model_copy(update={"has_served": False})
    monkeypatch.setattr(client, "versions", lambda _: [first, overtaken])
    assert client.version_before(switch.name, 3) == 2


def test_a_write_inside_a_long_read_does_not_wait_for_it_and_is_not_seen_by_it(new_switch):
    switch = new_switch(**one_register.Form(8, 200_000).keys())
    controller = switch.primary()
    register = controller.get_pipeline().p4info.registers[0].preamble.id
    last = {"register_id": register, "index": {"index": 199_999}}
    assert controller.write((MODIFY, p4r.RegisterEntry(**last, data={"bitstring": b"\1"}))) == ["OK"]
    request = p4r.ReadRequest(device_id=1, entities=[{"register_entry": {"register_id": register}}])
    next(answers := controller.stub.Read(request, **controller.options))
    assert controller.write((MODIFY, p4r.RegisterEntry(**last, data={"bitstring": b"\2"}))) == ["OK"]
    assert [each for answer in answers for each in answer.entities][-1].register_entry.data.bitstring == b"\1"
