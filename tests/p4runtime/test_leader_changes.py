"""What a controller, and a writer, may rely on when another orchestrator takes over."""

import json
import signal
import socket
import sqlite3
import time
from contextlib import ExitStack, closing
from dataclasses import replace

import grpc
import pytest
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.cluster.etcd import find_etcd
from tasuki.fabric import dump_fabric
from tasuki.forwarding.cpu_port import WAIT_FOR_A_LISTENER_S
from tasuki.wire.p4runtime import calls, relay
from tests.p4runtime import test_externs
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_externs import members_of
from tests.support import externs
from tests.support.cluster import FABRIC, RACKS, Rig, running_rig
from tests.support.network import datagram
from tests.support.p4runtime import CPU_PORT, INSERT, Controller, action, connected, document, exact, frame
from tests.support.programs.lab import Shape, route
from tests.support.waiting import PATIENCE_S, eventually


def deployed(rig: Rig, stack: ExitStack, **keys) -> Switch:
    host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    host.bind(("127.0.0.1", 0))
    host.settimeout(PATIENCE_S)
    switch = Switch(rig, "switch", rig.vni(), host, stack)
    switch.deploy(**keys)
    return switch


@pytest.fixture
def switch(tmp_path):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        yield deployed(rig, stack)


def test_a_newcomer_that_reaches_a_new_leader_first_does_not_take_the_primarys_place(switch):
    assert switch.controller().bid(100).status.code == 0
    switch.rig.cluster.signal(signal.SIGKILL, switch.rig.client.cluster().leader)
    newcomer, entry = switch.controller(), exact("hosts", 1, action("forward", 2))
    assert newcomer.bid(1).election_id.low == 100
    assert newcomer.write((INSERT, entry)) == ["PERMISSION_DENIED"]
    assert switch.controller().bid(100).status.code == 0


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
def test_a_newcomer_does_not_take_the_primarys_place_after_a_silent_store(tmp_path):
    with running_rig(tmp_path, "etcd") as rig, ExitStack() as stack:
        switch = deployed(rig, stack)
        primary = switch.primary()
        members = [name for name, each in rig.cluster.processes().items() if each.role == "store"]
        metadata = (*primary.options["metadata"], (calls.RELAYED, "1"))
        rig.cluster.signal(signal.SIGSTOP, *members)
        try:
            with pytest.raises(grpc.RpcError):  # This is what its relay would do.
                primary.stub.Capabilities(
                    p4r.CapabilitiesRequest(), metadata=metadata, timeout=relay.PROBE_TIMEOUT_S
                )
            primary.close()
        finally:
            rig.cluster.signal(signal.SIGCONT, *members)
        assert switch.controller().bid(1).election_id.low == 10


def highest_id_for_a_newcomer(switch: Switch) -> int:
    with switch.controller() as newcomer:
        return newcomer.bid(1).election_id.low


def test_a_primary_keeps_its_place_while_its_relay_is_cut_off(switch, tmp_path):
    """The leader sees the same of a relay that is killed: its connection ends before its stream has."""
    relays = []
    with (
        connected(tmp_path, switch.name, on_started=relays.append) as address,
        Controller(address) as primary,
    ):
        primary.bid(10)
        relays[0].kill()
        relays[0].wait()
    for _ in range(3):
        assert highest_id_for_a_newcomer(switch) == 10


def test_each_packet_out_enters_once_though_the_leader_dies_with_some(switch, tmp_path):
    address = switch.stack.enter_context(connected(tmp_path, switch.name))
    controller = switch.stack.enter_context(Controller(address, status=switch.status))
    controller.bid(1)

    def send(addresses: range) -> None:
        for each in addresses:
            controller.send(packet={"payload": frame(each), "metadata": [{"metadata_id": 1, "value": b"\2"}]})

    def received(count: int) -> list[int]:
        return sorted(int.from_bytes(switch.delivered()[:6]) for _ in range(count))

    leader = switch.rig.client.cluster().leader
    send(range(10))
    assert received(10) == list(range(10))
    switch.rig.cluster.signal(signal.SIGSTOP, leader)
    send(range(10, 30))
    time.sleep(0.5)  # The relay passes them on meanwhile. If it does not, the test is only easier.
    switch.rig.cluster.signal(signal.SIGKILL, leader)
    send(range(30, 31))
    assert received(21) == list(range(10, 31))


def test_packet_outs_that_a_relay_repeats_do_not_enter_again_where_the_cpu_port_has_moved(switch):
    def as_a_relay(first: int, repeated: int, addresses: range) -> None:
        controller = switch.controller()
        numbering = (calls.FIRST_PACKET, f"relay {first}"), ("tasuki-repeated-packets", str(repeated))
        controller.options["metadata"] += numbering
        controller.bid(addresses.stop)
        for each in addresses:
            controller.send(packet={"payload": frame(each), "metadata": [{"metadata_id": 1, "value": b"\2"}]})

    ports = json.loads(document(switch.vni, deliver_to="{}:{}".format(*switch.host.getsockname())))["ports"]
    for first in (0, 2):  # The second time, the port returns to a rack that has known the relay.
        as_a_relay(first, 0, range(first, first + 1))
        assert switch.delivered() == frame(first)
        ports.reverse()
        switch.deploy(ports=ports)
        as_a_relay(first, 1, range(first, first + 2))
        assert switch.delivered() == frame(first + 1)
    eventually(lambda: switch.rig.client.deployment(switch.name).unknown_fate == 2)


@pytest.mark.parametrize("role", ["controller", "endpoint"])
def test_packet_outs_wait_while_their_way_to_the_cpu_port_is_silent(switch, role):
    controller, cluster = switch.primary(), switch.rig.cluster
    silent = [name for name, each in cluster.processes().items() if each.role == role]

    def send(address: int) -> None:
        controller.send(packet={"payload": frame(address), "metadata": [{"metadata_id": 1, "value": b"\2"}]})

    send(0)
    assert switch.delivered() == frame(0)
    cluster.signal(signal.SIGSTOP, *silent)
    try:
        for address in range(1, 15):
            send(address)
            time.sleep(0.5)
    finally:
        cluster.signal(signal.SIGCONT, *silent)
    eventually(lambda: switch.rig.client.deployment(switch.name).entered == 15)


async def test_a_stream_outlasts_any_number_of_leaders_that_each_answer_its_bid(monkeypatch):
    monkeypatch.setattr(relay, "PATIENCE_S", 0.0)
    leaders = []

    async def join() -> None:
        leaders.append("answered")
        if len(leaders) < 4:
            raise GRPCError(Status.UNAVAILABLE, "The leader is lost.")

    await relay._patiently(join, lasts=True, successes=leaders.__len__)
    assert len(leaders) == 4


def copy_store(source, target) -> None:
    with closing(sqlite3.connect(source)) as one, closing(sqlite3.connect(target)) as other:
        one.backup(other)


def test_a_store_that_lacks_only_a_write_freezes_the_leader(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(FABRIC, tmp_path, orchestrators=1, restart=False))
        client = stack.enter_context(Client.from_state(tmp_path))
        rig = Rig(cluster, client)
        deployed(rig, stack, **Shape().keys())
        copy_store(tmp_path / "store.db", tmp_path / "old.db")
        client.write("switch", insert=[route(1, 11)])
        leader = client.cluster().leader
        cluster.stop(leader)
        copy_store(tmp_path / "old.db", tmp_path / "store.db")
        (tmp_path / "store.db-mark").unlink()  # As if the whole disk went back. The copy has the write too.
        cluster.start(leader)
        with rig.http() as http:
            answer = http.post("/v1/deployments/switch/entries", json={"insert": [route(2, 22)]})
        assert answer.status_code == 503
        eventually(lambda: client.cluster().frozen)


def test_packet_ins_outlast_a_leader_that_fetches_none_for_a_while(switch):
    controller, leader = switch.primary(), switch.rig.client.cluster().leader
    controller.write((INSERT, exact("hosts", 9, action("forward", CPU_PORT))))
    switch.rig.cluster.signal(signal.SIGSTOP, leader)
    switch.send(frame(9), 5)
    time.sleep(2)
    switch.rig.cluster.signal(signal.SIGCONT, leader)
    eventually(lambda: switch.rig.client.deployment(switch.name).delivered == 5)
    time.sleep(2)  # Drops are reported after deliveries.
    assert not switch.rig.client.deployment(switch.name).drops


def test_packet_ins_outlast_a_change_of_leader(switch, tmp_path):
    address = switch.stack.enter_context(connected(tmp_path, switch.name))
    controller, cluster = switch.stack.enter_context(Controller(address)), switch.rig.client.cluster()
    controller.bid(1)
    controller.write((INSERT, exact("hosts", 9, action("forward", CPU_PORT))))

    def next_packet() -> bytes:
        while not (response := controller.receive()).HasField("packet"):
            pass
        return response.packet.payload

    host, port = switch.rig.client.endpoint(RACKS[0]).vxlan.split(":")
    switch.send(frame(9))
    assert next_packet() == frame(9)
    switch.rig.cluster.signal(signal.SIGSTOP, *cluster.orchestrators)
    time.sleep(WAIT_FOR_A_LISTENER_S)  # Its last fetch has ended by now.
    for mark in range(5):
        switch.host.sendto(datagram(switch.vni, frame(9, mark=mark)), (host, int(port)))
    time.sleep(2 * WAIT_FOR_A_LISTENER_S)
    switch.rig.cluster.signal(signal.SIGKILL, cluster.leader)
    switch.rig.cluster.signal(signal.SIGCONT, *cluster.orchestrators.keys() - {cluster.leader})
    assert [next_packet() for _ in range(5)] == [frame(9, mark=mark) for mark in range(5)]
    switch.send(frame(9, mark=5))
    assert next_packet() == frame(9, mark=5)


@pytest.mark.parametrize("change", ["of the fabric", "of the leader"])
def test_a_digest_outlasts_an_edit_and_then_a_change(tmp_path, change):
    named = [{"digest": "stranger_t", "config": {"max_timeout_ns": 10**12, "max_list_size": 2}}]
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        switch = deployed(rig, stack, entries={"digest_entries": named}, **externs.KEYS)
        test_externs.findings(switch, externs.frame(5))
        switch.deploy(entries={"digest_entries": [*named, {"digest": "alarm_t"}]}, **externs.KEYS)
        time.sleep(2)  # Its old routes are closed by now. If they are not, the test is only easier.
        if change == "of the fabric":
            faster = replace(FABRIC.links[0], mbps=2 * FABRIC.links[0].mbps)
            rig.client.apply_fabric(dump_fabric(replace(FABRIC, links=(faster, *FABRIC.links[1:]))))
            rig.client.wait_for_fabric()
        else:
            rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        controller = switch.primary()
        test_externs.findings(switch, externs.frame(6), externs.frame(7))
        assert [b"\5", b"\1"] in members_of(controller.receive().digest)


@pytest.mark.parametrize("is_replaced", [True, False])
def test_digests_outlast_a_leader_that_is_paused_or_replaced(tmp_path, is_replaced):
    with running_rig(tmp_path) as rig, ExitStack() as stack:
        switch = deployed(rig, stack, entries={"digest_entries": [{"digest": "stranger_t"}]}, **externs.KEYS)
        controller = stack.enter_context(Controller(stack.enter_context(connected(tmp_path, switch.name))))
        cluster, (host, port) = rig.client.cluster(), rig.client.endpoint(RACKS[0]).vxlan.split(":")
        controller.bid(1)

        def send_from(address: int) -> None:
            switch.host.sendto(datagram(switch.vni, externs.frame(address)), (host, int(port)))

        def learnt_up_to(last: int) -> list[int]:
            addresses: list[int] = []
            while last not in addresses:
                addresses += [int.from_bytes(each[0]) for each in members_of(controller.receive().digest)]
            return addresses

        send_from(5)
        learnt_up_to(5)
        rig.cluster.signal(signal.SIGSTOP, *cluster.orchestrators)
        time.sleep(1)  # Its last fetch has ended by now.
        send_from(6)
        time.sleep(3.5)
        if is_replaced:
            rig.cluster.signal(signal.SIGKILL, cluster.leader)
        else:
            rig.cluster.signal(signal.SIGCONT, cluster.leader)
        rig.cluster.signal(signal.SIGCONT, *cluster.orchestrators.keys() - {cluster.leader})
        controller.write((INSERT, test_externs.row(1)))
        send_from(7)
        assert 6 in learnt_up_to(7)
