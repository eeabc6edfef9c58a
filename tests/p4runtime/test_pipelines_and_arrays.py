"""What setting a pipeline does to counters, registers and pauses, even if its caller fails or gives up."""

import contextlib
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import pytest
from finsy.proto import p4r

from tasuki.p4runtime.p4info import read_p4info
from tests.p4runtime import test_externs
from tests.p4runtime.test_externs import SECOND_NS, findings, members_of
from tests.p4runtime.test_keeping import rates, submit
from tests.p4runtime.test_truthfulness import HOST, cell, hits, own_key, with_key
from tests.support import externs
from tests.support.cluster import RACKS
from tests.support.p4runtime import IDS, INSERT, MODIFY, PROGRAM, Set, document, exact, frame, number
from tests.support.waiting import eventually


@contextlib.contextmanager
def never_live(switch):
    """A rack stands still, so that no version or write can become live."""
    switch.rig.cluster.signal(signal.SIGSTOP, RACKS[1])
    try:
        yield
    finally:
        switch.rig.cluster.signal(signal.SIGCONT, RACKS[1])


def has_version(switch, number: int) -> bool:
    return switch.rig.client.deployment(switch.name).version == number


def test_a_commit_whose_caller_gives_up_still_clears_counters_and_registers(switch):
    client, controller = switch.rig.client, switch.primary()
    controller.write((INSERT, HOST), (MODIFY, cell(9)))
    switch.mark_of(frame(1))
    with ThreadPoolExecutor() as pool, never_live(switch):
        pool.submit(controller.set_pipeline, Set.VERIFY_AND_COMMIT)
        eventually(lambda: has_version(switch, 2))
        controller.close()
    client.wait_until_live(switch.name, 2)
    assert not any(register.cells for register in client.registers(switch.name))
    assert not client.counters(switch.name).arrays


def only_declaring_its_register() -> bytes:
    program = json.loads(PROGRAM)
    for action in program["actions"]:
        action["primitives"] = [
            each for each in action["primitives"] if not each["op"].startswith("register")
        ]
    return json.dumps(program).encode()


def test_a_register_that_is_only_declared_is_read_with_the_cells_that_it_keeps(switch):
    controller = switch.primary()
    controller.write((MODIFY, cell(9)))
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT, p4_device_config=only_declaring_its_register())
    assert controller.read(cell(0)) == [cell(9)]
    shown = {each.name: each for each in switch.rig.client.registers(switch.name)}["ingress.added"]
    assert (list(shown.cells.values()), shown.owner) == ([9], None)


def test_a_commit_clears_a_register_that_its_pipeline_only_declares(switch):
    controller = switch.primary()
    controller.write((MODIFY, cell(9)))
    controller.set_pipeline(Set.VERIFY_AND_COMMIT, p4_device_config=only_declaring_its_register())
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    assert controller.read(cell(0)) == [cell(0)]


def test_a_register_that_serves_is_read_behind_a_held_version_that_changes_its_presets(new_switch):
    def presets(value: int) -> dict:
        return {"register_entries": [{"register": "ingress.added", "value": value}]}

    switch = new_switch(entries=presets(5))
    controller = switch.primary()
    switch.rig.client.pause(switch.name)
    submit(switch, entries=presets(6))
    assert controller.read(cell(0)) == [cell(5)]
    assert controller.write((MODIFY, cell(7))) == ["FAILED_PRECONDITION"]


def test_a_save_that_fails_only_when_it_is_submitted_leaves_no_pause(switch):
    client = switch.rig.client
    client.apply(switch.name, document(switch.vni), idempotency_key=own_key("taken"))
    with pytest.raises(grpc.RpcError, match="already used"):
        with_key(switch.primary(), "taken").set_pipeline(Set.VERIFY_AND_SAVE)
    switch.deploy(entries={"register_entries": [{"register": "ingress.added", "value": 1}]})


def value_set(kind: int) -> p4r.ValueSetEntry:
    members = [{"match": [{"field_id": 1, "exact": {"value": number(kind)}}]}]
    return p4r.ValueSetEntry(value_set_id=externs.IDS["special_kinds"], members=members)


@pytest.mark.parametrize("overtaken_by", ["pause", "bid"])
def test_a_value_set_whose_version_is_acknowledged_is_not_answered_as_failed(new_switch, overtaken_by):
    switch = new_switch(**externs.KEYS)
    client, controller, backup = switch.rig.client, switch.primary(), switch.controller()
    with ThreadPoolExecutor() as pool:
        with never_live(switch):
            written = pool.submit(controller.write, (MODIFY, value_set(3)))
            eventually(lambda: has_version(switch, 2))
            if overtaken_by == "pause":
                client.pause(switch.name)
            backup.send(arbitration={"device_id": 1, "election_id": {"low": 11}})
            assert controller.receive().arbitration.status.code
            if overtaken_by == "pause":
                assert backup.receive().arbitration.status.code == 0 and not written.done()
        client.resume(switch.name)
        assert written.result() == ["OK"]
    assert findings(switch, externs.frame(1, kind=3))[0].is_special


def test_a_repeated_write_of_a_value_set_does_not_undo_a_later_one(new_switch):
    switch = new_switch(**externs.KEYS)
    first = with_key(switch.primary(), "k")
    with ThreadPoolExecutor() as pool, never_live(switch):
        pool.submit(first.write, (MODIFY, value_set(3)))
        eventually(lambda: has_version(switch, 2))
        first.close()
    controller = switch.controller()
    controller.bid(11)
    assert controller.write((MODIFY, value_set(4))) == ["OK"]
    assert with_key(controller, "k").write((MODIFY, value_set(3))) == ["OK"]
    assert controller.read(value_set(0)) == [value_set(4)]


def test_a_count_is_set_beside_an_insert_of_its_row_that_fails(switch):
    controller = switch.primary()
    controller.write((INSERT, HOST))
    count = p4r.DirectCounterEntry(table_entry=exact("hosts", 1), data={"packet_count": 7})
    assert controller.write((MODIFY, count), (INSERT, HOST)) == ["OK", "ALREADY_EXISTS"]
    assert hits(controller) == 7


def test_a_digest_is_fetched_for_as_long_as_an_earlier_leader_may_have_gathered_it(new_switch):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 2}
    switch = new_switch(
        entries={"digest_entries": [{"digest": "stranger_t", "config": config}]}, **externs.KEYS
    )
    findings(switch, externs.frame(5))
    time.sleep(3.2)
    controller = switch.primary()
    findings(switch, externs.frame(6), externs.frame(7))
    assert members_of(controller.receive().digest) == [[b"\5", b"\1"], [b"\6", b"\1"]]


def test_a_digest_outlasts_an_edit_that_ends_before_its_controller_is_back(new_switch):
    config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": 2}
    named = [{"digest": "stranger_t", "config": config}]
    switch = new_switch(entries={"digest_entries": named}, **externs.KEYS)
    findings(switch, externs.frame(5))
    switch.deploy(entries={"digest_entries": [*named, {"digest": "alarm_t"}]}, **externs.KEYS)
    controller = switch.primary()
    findings(switch, externs.frame(6), externs.frame(7))
    assert [b"\5", b"\1"] in members_of(controller.receive().digest)


def test_no_list_mixes_the_digests_of_two_versions(new_switch):
    def digests(most: int) -> dict:
        config = {"max_timeout_ns": 1000 * SECOND_NS, "max_list_size": most}
        return {"digest_entries": [{"digest": "stranger_t", "config": config}, {"digest": "alarm_t"}]}

    program, p4info = json.loads(externs.PROGRAM), read_p4info(externs.P4INFO_TEXT)
    for sent in (each for each in program["learn_lists"] if each["name"] == "stranger_t"):
        del sent["elements"][0]
    del p4info.type_info.structs["stranger_t"].members[0]
    switch = new_switch(entries=digests(2), **externs.KEYS)
    controller = switch.primary()
    findings(switch, externs.frame(5), externs.frame(5, kind=externs.ALARM_KIND))
    assert controller.receive().digest.digest_id == externs.IDS["alarm_t"]
    switch.deploy(entries=digests(2), program=program, p4info=str(p4info), cpu_port=None)
    findings(switch, externs.frame(6))
    switch.send(externs.frame(6, kind=externs.ALARM_KIND))
    assert controller.receive().digest.digest_id == externs.IDS["alarm_t"]


def test_an_atomic_batch_that_another_write_makes_fail_makes_no_version(new_switch):
    switch = new_switch(**externs.KEYS)
    controller, row = switch.primary(), test_externs.row(1)
    atomic = {"atomicity": p4r.WriteRequest.ROLLBACK_ON_ERROR}
    with ThreadPoolExecutor() as pool, never_live(switch):
        batch = pool.submit(controller.write, (MODIFY, rates(0)), (INSERT, row), **atomic)
        eventually(lambda: has_version(switch, 2))
        wait([pool.submit(controller.write, (INSERT, row))], timeout=1)
        switch.rig.cluster.signal(signal.SIGCONT, RACKS[1])
    assert batch.result() == ["OK"] * 2 or has_version(switch, 1)


def test_a_commit_does_not_clear_what_its_own_version_has_counted(switch):
    """A spare copy is silent meanwhile, so that nothing could be read or cleared before the packet comes."""
    controller, client = switch.primary(), switch.rig.client
    controller.write((INSERT, HOST))
    switch.mark_of(frame(1))
    spares = set(client.deployment(switch.name).hosts) - {client.registers(switch.name)[0].owner}
    with ThreadPoolExecutor() as pool:
        switch.rig.cluster.signal(signal.SIGSTOP, *spares)
        try:
            commit = pool.submit(controller.set_pipeline, Set.VERIFY_AND_COMMIT)
            eventually(lambda: has_version(switch, 2))
            client.wait_until_live(switch.name, 2)
            assert controller.write((INSERT, HOST)) == ["OK"]
            switch.mark_of(frame(1))
        finally:
            switch.rig.cluster.signal(signal.SIGCONT, *spares)
        commit.result()
    eventually(lambda: not client.counters(switch.name).unreachable)
    assert hits(controller) == 1


def test_a_commit_counts_just_the_packets_that_meet_its_version(switch):
    """The new version has no rows, and so drops them."""
    controller = switch.primary()
    controller.write((INSERT, HOST))
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(controller.set_pipeline)
        sent = 0
        while not commit.done() or sent < 10:
            switch.send(frame(1))
            sent += 1
            time.sleep(0.005)
        commit.result()
    switch.send(frame(1))

    def met_the_new_one() -> int:
        now = switch.rig.client.deployment(switch.name)
        return now.delivered + sum(now.drops.values()) == sent + 1 and sum(now.drops.values())

    expected = eventually(met_the_new_one)
    (seen,) = controller.read(p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 0}))
    assert seen.data.packet_count == expected


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_reconcile_after_a_save_keeps_the_counts_of_the_version_that_serves(switch, is_undone):
    def counts() -> list[int]:
        found = controller.read(
            *(p4r.CounterEntry(counter_id=IDS["seen"], index={"index": n}) for n in (0, 1))
        )
        return [each.data.packet_count for each in found]

    controller = switch.primary()
    controller.write((INSERT, HOST))
    switch.mark_of(frame(1))
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    nine = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 1}, data={"packet_count": 9})
    assert controller.write((INSERT, HOST), (MODIFY, nine)) == ["OK"] * 2
    if is_undone:
        switch.rig.client.restore(switch.name, 1)
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    assert counts() == [1, 0 if is_undone else 9]


def test_a_count_that_was_set_after_a_save_replaces_the_one_that_serves_at_a_reconcile(switch):
    controller = switch.primary()
    controller.write((INSERT, HOST))
    switch.mark_of(frame(1))
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    nine = p4r.CounterEntry(counter_id=IDS["seen"], index={"index": 0}, data={"packet_count": 9})
    assert controller.write((MODIFY, nine)) == ["OK"]
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
    assert [each.data.packet_count for each in controller.read(nine)] == [9]


@pytest.mark.parametrize("undos", [[2], [1, 2]])
def test_an_undo_to_a_saved_version_starts_afresh_as_that_version_would_have(switch, undos):
    client, controller = switch.rig.client, switch.primary()
    controller.write((INSERT, HOST), (MODIFY, cell(9)))
    switch.mark_of(frame(1))
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    submit(switch, keep_entries=True)
    for version in undos:
        client.restore(switch.name, version)
    controller.set_pipeline(Set.COMMIT)
    assert not client.counters(switch.name).arrays
    assert not any(register.cells for register in client.registers(switch.name))


def test_counts_go_on_through_the_edits_after_a_commit_and_can_be_set(switch):
    controller = switch.primary()
    for _ in range(2):
        controller.set_pipeline(Set.VERIFY_AND_COMMIT)
        controller.write((INSERT, HOST))
        switch.mark_of(frame(1))
        controller.set_pipeline(Set.RECONCILE_AND_COMMIT)
        switch.mark_of(frame(1))
        assert hits(controller) == 2
    counters = switch.rig.client.counters(switch.name).arrays
    assert {cell.packets for cells in counters.values() for cell in cells} == {2}
    count = p4r.DirectCounterEntry(table_entry=exact("hosts", 1), data=p4r.CounterData(packet_count=7))
    assert controller.write((MODIFY, count)) == ["OK"]
    switch.mark_of(frame(1))
    assert hits(controller) == 8


def test_a_saved_config_starts_with_no_counts_and_new_registers_once_it_is_committed(switch):
    client, controller = switch.rig.client, switch.primary()
    controller.write((INSERT, HOST), (MODIFY, cell(9)))
    switch.mark_of(frame(1))
    controller.set_pipeline(Set.VERIFY_AND_SAVE)
    assert client.counters(switch.name).arrays
    assert any(register.cells for register in client.registers(switch.name))
    controller.set_pipeline(Set.COMMIT)
    assert not client.deployment(switch.name).register_losses
    assert not client.counters(switch.name).arrays
    assert not any(register.cells for register in client.registers(switch.name))


def with_register(program: bytes, **changes) -> dict:
    document = json.loads(program)
    document["register_arrays"][0].update(changes)
    return document


def test_a_register_that_is_only_declared_is_read_as_its_edits_have_left_it(switch):
    switch.primary().write((MODIFY, cell(0x1FE)))
    switch.deploy(
        program=with_register(only_declaring_its_register(), bitwidth=8), p4info=None, accept_loss=True
    )
    controller = switch.controller()
    assert controller.read(cell(0)) == [cell(0xFE)]
    presets = {"register_entries": [{"register": "ingress.added", "value": 3}]}
    switch.deploy(
        program=with_register(only_declaring_its_register(), bitwidth=8), p4info=None, entries=presets
    )
    assert controller.read(cell(0)) == [cell(3)]


def test_a_write_that_only_an_acknowledged_version_has_room_for_waits_until_the_version_serves(switch):
    client, controller = switch.rig.client, switch.primary()
    client.apply(switch.name, document(switch.vni, program=with_register(PROGRAM, bitwidth=64), p4info=None))
    assert controller.write((MODIFY, cell(1 << 60))) == ["OK"]
    client.wait_until_live(switch.name, 2)
    assert controller.read(cell(0)) == [cell(1 << 60)]


def test_a_read_of_many_pages_sees_none_of_a_write_that_comes_while_it_is_sent(new_switch):
    size = 1 << 17
    switch = new_switch(program=with_register(PROGRAM, size=size), p4info=None)
    controller, every_cell = switch.primary(), p4r.RegisterEntry(register_id=cell(0).register_id)

    def set_both_ends(value: int) -> None:
        first, last = cell(value), cell(value)
        first.index.index, last.index.index = 0, size - 1
        assert controller.write((MODIFY, first), (MODIFY, last)) == ["OK", "OK"]

    set_both_ends(1)
    request = p4r.ReadRequest(device_id=controller.device_id, entities=[{"register_entry": every_cell}])
    responses = controller.stub.Read(request, **controller.options)
    start = next(responses)
    set_both_ends(2)
    *_, end = responses
    ends = start.entities[0].register_entry, end.entities[-1].register_entry
    assert [(each.index.index, each.data.bitstring) for each in ends] == [(0, b"\1"), (size - 1, b"\1")]
