"""A controller writes and reads multicast groups and clone sessions, and packets meet them."""

import json
from dataclasses import replace

import pytest
from finsy.proto import p4r

from tasuki import p4
from tasuki.client.changes import changes_from_live
from tasuki.p4 import Assign, Const, op
from tests.support.programs import replicating, samples
from tests.support.programs.replicating import CLONE, GROUP, RID, SESSION, request
from tests.support.programs.samples import OUT, A, B

INSERT, MODIFY, DELETE = p4r.Update.INSERT, p4r.Update.MODIFY, p4r.Update.DELETE
Entry = p4r.PacketReplicationEngineEntry


def replicas(*instances: int) -> list[p4r.Replica]:
    return [p4r.Replica(port=b"\x02", instance=instance) for instance in instances]


def group(number: int, *instances: int) -> Entry:
    return Entry(multicast_group_entry={"multicast_group_id": number, "replicas": replicas(*instances)})


def session(number: int, *instances: int) -> Entry:
    return Entry(clone_session_entry={"session_id": number, "replicas": replicas(*instances)})


def deploy(new_switch, entries: dict):
    return new_switch(**copying(entries))


def copying(entries: dict) -> dict:
    """`a` is a group. `b` asks for a clone in ingress (1) or in egress (2). Each copy shows what it is."""
    ingress = [Assign(p4.EGRESS_SPEC, Const(2)), Assign(GROUP, A), Assign(SESSION, Const(1))]
    ingress.append(p4.If(op("==", B, 1), (request(CLONE),)))
    egress = [Assign(OUT, op("|", op("<<", p4.INSTANCE_TYPE, 8), RID))]
    egress.append(p4.If(op("and", op("==", B, 2), op("==", p4.INSTANCE_TYPE, 0)), (request(CLONE),)))
    program = json.loads(replicating.document(replicating.simple_program(ingress, egress)))
    return {"program": program, "entries": entries, "p4info": None, "cpu_port": None}


def copies(switch, count: int, **fields: int) -> set[tuple[int, int]]:
    switch.send(samples.frame(**fields))
    return {(frame[11], frame[12]) for frame in (switch.delivered() for _ in range(count))}


def test_groups_and_sessions_are_written_read_and_met(new_switch):
    from_file = {"multicast_group_id": 4, "replicas": [{"egress_port": 2, "instance": 9}]}
    switch = deploy(new_switch, {"multicast_group_entries": [from_file]})
    controller = switch.primary()
    assert copies(switch, 1, a=4) == {(5, 9)}

    controller.write((INSERT, group(7, 1, 2)), (INSERT, session(1, 3)))
    assert copies(switch, 2, a=7) == {(5, 1), (5, 2)}
    assert copies(switch, 2, b=1) == {(0, 0), (1, 3)}
    assert copies(switch, 2, b=2) == {(0, 0), (2, 3)}
    assert controller.read(group(7)) == [group(7, 1, 2)]
    assert controller.read(session(0)) == [session(1, 3)]
    assert len(controller.read(group(0))) == 2

    controller.write((MODIFY, session(1, 4, 5)), (DELETE, group(7)))
    assert copies(switch, 3, b=2) == {(0, 0), (2, 4), (2, 5)}
    assert controller.read(group(7)) == []
    faulty = (INSERT, session(1)), (MODIFY, group(7)), (INSERT, group(8, 1, 1)), (INSERT, group(0))
    assert controller.write(*faulty) == ["ALREADY_EXISTS", "NOT_FOUND", *["INVALID_ARGUMENT"] * 2]


def test_groups_and_sessions_are_kept_for_a_later_program_that_uses_them(new_switch):
    def file(number: int) -> dict:
        replica = {"egress_port": 2, "instance": number}
        return {"multicast_group_entries": [{"multicast_group_id": number, "replicas": [replica]}]}

    switch = new_switch(entries=file(4))
    controller = switch.primary()
    assert controller.write((INSERT, group(7, 1, 2)), (INSERT, session(1, 3))) == ["OK"] * 2
    assert controller.write((INSERT, group(4)), (DELETE, group(8))) == ["ALREADY_EXISTS", "NOT_FOUND"]
    for _ in range(2):
        switch.deploy(keep_entries=True)
        assert controller.read(group(7), session(0)) == [group(7, 1, 2), session(1, 3)]
        switch.deploy(**copying(file(5)), keep_entries=True, accept_loss=True)
        assert copies(switch, 2, a=7) == {(5, 1), (5, 2)}
        assert copies(switch, 1, a=4) | copies(switch, 1, a=5) == {(5, 4), (5, 5)}
        assert copies(switch, 2, b=1) | copies(switch, 2, b=2) == {(0, 0), (1, 3), (2, 3)}


@pytest.mark.parametrize(
    ("bits", "warning", "instance_types"),
    [(512, "clones_stashed", [0, 1, 2, 2]), (4096, "clones_left_out", [0, 1])],
)
def test_clones_that_no_envelope_can_hold_are_stashed_or_else_left_out(
    new_switch, bits, warning, instance_types
):
    """Egress reads a wide header that is not emitted. The session serves ingress either way."""
    wide = samples.header("wide", bits=bits)
    ingress = [Assign(p4.EGRESS_SPEC, Const(2)), Assign(SESSION, Const(1)), request(CLONE)]
    shown = op("|", op("<<", p4.INSTANCE_TYPE, 8), p4.Field("wide", "bits"))
    source = replicating.simple_program(
        ingress, [Assign(OUT, shown), Assign(SESSION, Const(1)), request(CLONE)]
    )
    program = json.loads(replicating.document(replace(source, headers={**source.headers, "wide": wide})))
    switch = new_switch(program=program, p4info=None, cpu_port=None)
    assert [each.code for each in switch.rig.client.deployment(switch.name).warnings][:1] == [warning]
    assert switch.primary().write((INSERT, session(1, 3))) == ["OK"]
    assert copies(switch, len(instance_types)) == {(each, 0) for each in instance_types}


def test_a_session_that_could_do_nothing_since_the_clones_are_left_out_is_turned_down(new_switch):
    wide = samples.header("wide", bits=4096)
    source = replicating.simple_program([], [Assign(OUT, p4.Field("wide", "bits")), request(CLONE)])
    source = replace(source, headers={**source.headers, "wide": wide})
    switch = new_switch(program=json.loads(replicating.document(source)), p4info=None, cpu_port=None)
    assert "clones_left_out" in [each.code for each in switch.rig.client.deployment(switch.name).warnings]
    assert switch.primary().write((INSERT, session(1, 3))) == ["FAILED_PRECONDITION"]


def test_a_plan_compares_with_the_present_entries_where_the_file_has_groups(new_switch):
    from_file = {"multicast_group_id": 4, "replicas": [{"egress_port": 2}]}
    switch = deploy(new_switch, {"multicast_group_entries": [from_file]})
    switch.primary().write((INSERT, group(7, 1)))
    body = json.dumps(
        json.loads(switch.rig.client.document(switch.name, 1)) | {"keep_entries": False}
    ).encode()
    assert changes_from_live(switch.rig.client, switch.name, body) == []
    assert switch.rig.client.plan(switch.name, body).discarded_rows == 1
