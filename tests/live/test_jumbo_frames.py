"""A real cluster lets no jumbo frame into a split that could lose it, and finds one that takes them all."""

import json
import socket
from dataclasses import replace

from tasuki import p4
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import dump_fabric
from tasuki.workload import RMT, clos
from tests.split.test_jumbo_frames import LOOPING, MANY_OPTIONS
from tests.support.cluster import Rig
from tests.support.waiting import eventually

FABRIC = clos(pods=1, racks=1, planes=2, spines=2, model=replace(RMT, stages=1, reprogram_ms=20))
RACK, VNI = "pod0-rack0", 10


def test_a_program_whose_parser_loops_takes_jumbo_frames_once_the_mtu_has_risen(tmp_path):
    with (
        running_cluster(FABRIC, tmp_path) as cluster,
        Client.from_state(tmp_path) as client,
        socket.socket(type=socket.SOCK_DGRAM) as host,
    ):
        host.bind(("127.0.0.1", 0))
        host.settimeout(60)
        address = f"127.0.0.1:{host.getsockname()[1]}"
        ports = [{"port": 2, "endpoint": RACK, "vni": VNI, "deliver_to": address}]
        body = json.dumps({"program": json.loads(p4.dump_program(LOOPING)), "ports": ports}).encode()
        client.wait_until_live("options", client.apply("options", body).version)

        client.apply_fabric(dump_fabric(replace(FABRIC, mtu_bytes=9000)))
        assert client.wait_for_fabric().state == "done"
        eventually(lambda: client.deployment("options").tenant_mtu_bytes > len(MANY_OPTIONS))
        Rig(cluster, client).send(VNI, MANY_OPTIONS, endpoint=RACK)
        assert host.recv(9999)[8:] == p4.Interpreter(LOOPING).process(2, MANY_OPTIONS).frame
