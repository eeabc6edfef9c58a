"""What a tenant sees of a real cluster, from outside."""

import json
import signal
import socket
from dataclasses import replace
from itertools import pairwise

import pytest
from scapy.layers.inet import ICMP, IP, UDP
from scapy.layers.l2 import Ether

from tasuki.api import RefusedError
from tasuki.client import Client
from tasuki.cluster import Role, running_cluster
from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import TAG_BYTES
from tasuki.workload import RMT, clos
from tests.api.test_inspection import FRAME, captured, settle, trace
from tests.support.cluster import FABRIC, Rig, body
from tests.support.waiting import eventually


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    state = tmp_path_factory.mktemp("cluster")
    with running_cluster(FABRIC, state) as cluster, Client.from_state(state) as client:
        yield Rig(cluster, client)


@pytest.fixture
def host():
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(60)
        yield receiver


def address(host) -> str:
    return f"127.0.0.1:{host.getsockname()[1]}"


def test_the_bytes_on_the_links_are_what_metadata_bytes_says(rig):
    deployment = rig.deploy("measured", vni := rig.vni())
    settle(rig, "measured")
    nodes = [hop.node for hop in trace(rig, "measured").hops]
    links = {frozenset(pair) for pair in pairwise(nodes) if len(set(pair)) == 2}
    added = {len(p.data) // 2 - len(FRAME) for link in links for p in captured(rig, vni, *link)}
    assert max(added) == deployment.metadata_bytes > TAG_BYTES


def test_a_packet_too_big_for_its_version_is_answered_and_counted(rig, host):
    request = json.loads(body(vni := rig.vni()))
    request["ports"][0]["deliver_to"] = address(host)
    rig.client.wait_until_live("big", rig.client.apply("big", json.dumps(request).encode()).version)
    room_bytes = rig.client.deployment("big").tenant_mtu_bytes
    headers = Ether() / IP(src="10.0.0.1", dst="10.0.0.2", flags="DF") / UDP()
    rig.send(vni, bytes(headers / bytes(room_bytes - len(headers))))
    rig.send(vni, bytes(headers / bytes(room_bytes - len(headers) + 1)))
    answer = Ether(host.recv(2048)[8:])[ICMP]
    assert (answer.type, answer.code, answer.nexthopmtu) == (3, 4, room_bytes - len(Ether()))
    assert eventually(lambda: rig.client.deployment("big").drops.get("too_big")) == 1


def test_a_deleted_deployment_carries_nothing_and_frees_its_vnis(rig, host):
    rig.deploy("first", vni := rig.vni(), deliver_to=address(host))
    rig.send(vni, FRAME)
    first = host.recv(2048)
    with pytest.raises(InputError, match="in use"):
        rig.client.apply("second", body(vni))
    rig.client.delete("first")
    with pytest.raises(NotFoundError):
        rig.client.deployment("first")
    rig.deploy("second", vni, mark=9, deliver_to=address(host))
    rig.send(vni, FRAME)
    assert host.recv(2048) != first


def test_an_acknowledged_edit_survives_kill_9_and_goes_live(rig, host):
    rig.deploy("durable", vni := rig.vni(), deliver_to=address(host))
    rig.send(vni, FRAME)
    before = host.recv(2048)
    version = rig.client.apply("durable", body(vni, mark=9, size=128, deliver_to=address(host))).version
    rig.cluster.signal(signal.SIGKILL, *rig.cluster.processes(Role.ORCHESTRATOR, Role.CONTROLLER))
    assert rig.client.wait_until_live("durable", version).version == version == 2
    rig.send(vni, FRAME)
    assert host.recv(2048) != before


def test_packets_wait_for_the_last_copy_while_it_is_reprogrammed(tmp_path, host):
    fabric = clos(pods=1, racks=3, planes=2, spines=2, model=replace(RMT, stages=5, reprogram_ms=3000))
    with running_cluster(fabric, tmp_path) as cluster, Client.from_state(tmp_path) as client:
        rig = Rig(cluster, client)
        rig.deploy("patient", vni := rig.vni(), deliver_to=address(host))
        busy, doomed = (copy.switch for copy in client.explain("patient").segments[0].hosts)
        cluster.stop(busy)
        cluster.start(busy)
        eventually(lambda: any(e.kind == "restarted" for e in client.events()))
        eventually(lambda: (shown := client.switch(busy)).state == "reprogramming" or shown.reprogram_count)
        cluster.stop(doomed)
        eventually(
            lambda: client.deployment("patient").stranded or client.switch(busy).state != "reprogramming"
        )
        rig.send(vni, FRAME, count=50)
        assert all(host.recv(2048) for _ in range(50))
        assert not client.deployment("patient").drops


def test_a_program_that_no_switch_could_run_is_refused_and_not_acknowledged(rig):
    request = json.loads(body(rig.vni()))
    wide = [{"name": f"wide{i}", "bitwidth": 16_000} for i in range(64)]
    request["program"]["actions"].append({"name": "huge", "id": 999, "runtime_data": wide, "primitives": []})
    table = request["program"]["pipelines"][0]["tables"][-1]
    table["actions"].append("huge")
    table["action_ids"].append(999)
    table["next_tables"]["huge"] = None
    with pytest.raises(RefusedError, match="than a switch can run"):
        rig.client.apply("huge", json.dumps(request).encode())
