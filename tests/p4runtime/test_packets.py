"""Packet-in and packet-out, and what a tenant can and cannot do to others."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from finsy.proto import p4r

from tasuki.forwarding.cpu_port import UNREAD, WAIT_FOR_A_LISTENER_S
from tasuki.wire.p4runtime.calls import LARGEST_MESSAGE_BYTES
from tests.support.p4runtime import CPU_PORT, INSERT, P4INFO_TEXT, PROGRAM, action, document, exact, frame
from tests.support.waiting import eventually

TO_CONTROLLER = exact("hosts", 9, action("forward", CPU_PORT))


def packet_out(port, payload):
    return p4r.PacketOut(payload=payload, metadata=[{"metadata_id": 1, "value": bytes([port])}])


def test_packets_pass_both_ways_with_their_metadata_and_are_in_the_accounts(switch):
    controller = switch.primary()
    controller.write((INSERT, TO_CONTROLLER))
    for mark in range(5):
        switch.send(frame(9, mark=mark))
    packets = [controller.receive().packet for _ in range(5)]
    assert [packet.payload for packet in packets] == [frame(9, mark=mark) for mark in range(5)]
    assert [(each.metadata_id, each.value) for each in packets[0].metadata] == [(1, b"\1"), (2, b"\0")]

    controller.send(packet=packet_out(2, frame(7)))
    assert switch.delivered() == frame(7)
    controller.send(packet=packet_out(CPU_PORT, frame(8)))
    assert controller.receive().packet.metadata[0].value == bytes([CPU_PORT])

    def accounts():
        deployment = switch.rig.client.deployment(switch.name)
        return deployment.entered, deployment.delivered, deployment.drops

    eventually(lambda: accounts() == (7, 7, {}))


def test_the_cpu_port_works_after_an_edit_and_beside_another_deployments(switch, new_switch):
    controller, other = switch.primary(), new_switch("other").primary()
    controller.set_pipeline()
    for each, address in ((controller, 1), (other, 2)):
        each.send(packet=packet_out(CPU_PORT, frame(address)))
    assert (controller.receive().packet.payload, other.receive().packet.payload) == (frame(1), frame(2))


def test_a_packet_out_that_cannot_be_sent_is_answered_with_an_error_and_the_stream_goes_on(switch):
    primary, backup = switch.primary(), switch.controller()
    backup.bid(1)
    backup.send(packet=packet_out(2, frame(1)))
    assert backup.receive().error.canonical_code == grpc.StatusCode.PERMISSION_DENIED.value[0]
    for bad in (packet_out(2, bytes(2000)), p4r.PacketOut(payload=frame(1), metadata=[{"metadata_id": 7}])):
        primary.send(packet=bad)
        assert primary.receive().error.canonical_code == grpc.StatusCode.INVALID_ARGUMENT.value[0]
    primary.send(packet=packet_out(2, frame(3)))
    assert switch.delivered() == frame(3)


def test_a_controller_that_stops_reading_loses_only_its_own_packets(switch, new_switch):
    other = new_switch("other")
    stalled, reading = switch.primary(), other.primary()
    for controller in (stalled, reading):
        controller.write((INSERT, TO_CONTROLLER))

    def has_backed_up():
        switch.send(frame(9) + bytes(1200), 50)
        return switch.rig.client.deployment(switch.name).drops.get(UNREAD)

    eventually(has_backed_up)
    other.send(frame(9, mark=5))
    assert reading.receive().packet.payload == frame(9, mark=5)
    assert stalled.write((INSERT, exact("hosts", 1, action("forward", 2)))) == ["OK"]
    assert other.rig.client.deployment(other.name).drops == {}


def test_packet_ins_that_the_leader_holds_when_a_stream_ends_are_counted(switch):
    controller, received = switch.primary(), 0
    controller.write((INSERT, TO_CONTROLLER))

    def has_backed_up():
        switch.send(frame(9) + bytes(1200), 50)
        return switch.rig.client.deployment(switch.name).drops.get(UNREAD)

    eventually(has_backed_up)
    controller.send(arbitration={"device_id": 2})  # That ends the stream. What was sent can still be read.
    with pytest.raises(grpc.RpcError):
        while True:
            received += controller.receive().HasField("packet")
    time.sleep(WAIT_FOR_A_LISTENER_S + 5)  # The endpoint's queue expires, and counts may be 5 s behind.
    deployment = switch.rig.client.deployment(switch.name)
    assert received + sum(deployment.drops.values()) == deployment.delivered


def test_a_tenant_reaches_only_its_own_deployments_and_only_while_its_token_lasts(rig, new_switch):
    vni = rig.vni()
    token, stranger = rig.add_tenant("acme", vni), rig.add_tenant("other", rig.vni())
    switch = new_switch("acme.switch", vni)
    for at in rig.cluster.api:
        for wrong, status in (
            (stranger, "NOT_FOUND"),
            ("tenant-0", "UNAUTHENTICATED"),
            ("0", "UNAUTHENTICATED"),
        ):
            with pytest.raises(grpc.RpcError) as raised:
                switch.controller(at=at, token=wrong).get_pipeline()
            assert raised.value.code().name == status
    controller = switch.primary(at=next(url for url in rig.cluster.api if url != rig.leader), token=token)
    controller.set_pipeline()
    assert controller.write((INSERT, TO_CONTROLLER)) == ["OK"]
    rig.client.rotate_token("acme")
    with pytest.raises(grpc.RpcError) as raised:
        controller.receive()
    assert raised.value.code() is grpc.StatusCode.UNAUTHENTICATED


def test_a_message_that_is_too_long_is_refused_before_it_is_read(switch):
    request = p4r.WriteRequest(device_id=1, role="x" * LARGEST_MESSAGE_BYTES)
    controller = switch.primary()
    with pytest.raises(grpc.RpcError) as raised:
        controller.stub.Write(request, **controller.options)
    assert raised.value.code() is grpc.StatusCode.RESOURCE_EXHAUSTED
    assert controller.write((INSERT, TO_CONTROLLER)) == ["OK"]


def with_wider_headers() -> dict:
    program = json.loads(PROGRAM)
    for each in program["header_types"]:
        if each["name"] in ("packet_in_t", "packet_out_t"):
            each["fields"][1][1] = 23
    return {"program": program, "p4info": P4INFO_TEXT.replace("bitwidth: 7\n", "bitwidth: 23\n")}


def test_an_edit_of_the_controllers_headers_mangles_no_packet(switch):
    controller, sent = switch.primary(), frame(1 << 40, mark=7)
    with ThreadPoolExecutor() as pool:
        for keys in (with_wider_headers(), {}) * 2:
            editing = pool.submit(switch.deploy, **keys)
            while not editing.done():
                controller.send(packet=packet_out(CPU_PORT, sent))
                assert controller.receive().packet.payload == sent
            editing.result()


def test_an_edit_that_moves_the_cpu_port_loses_no_packet_in(switch):
    controller, sent, received = switch.primary(), 0, []
    controller.write((INSERT, TO_CONTROLLER))
    ports = json.loads(document(switch.vni))["ports"]

    def read() -> None:
        while True:
            received.append(controller.receive())

    with ThreadPoolExecutor() as pool, controller:
        pool.submit(read)
        for order in (ports[::-1], ports) * 2:
            editing = pool.submit(switch.deploy, ports=order, keep_entries=True)
            while not editing.done():
                switch.send(frame(9), 2)
                sent += 2
                eventually(lambda sent=sent: len(received) == sent)
            editing.result()
