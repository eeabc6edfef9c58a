"""With links nearly full a drain must mind capacity, and one that does not drops packets.

```
a ──── direct ─────────── z        Tenant a starts on the direct path, which is then drained.
├───── near ─── shared ───┤        The next shortest shares a link with tenant b.
│         b ───────┘      │
└── far0 ── far1 ── far2 ─┘
```
"""

import json
import socket
import time
from dataclasses import replace
from itertools import pairwise

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import Endpoint, Fabric, Link, Switch
from tasuki.forwarding.packets import vxlan_header
from tasuki.net.addresses import host_and_port
from tasuki.workload import RMT
from tests.api.test_inspection import FRAME
from tests.support.cluster import deployment
from tests.support.waiting import eventually

MBPS = 1.0
PACKET_BYTES = 1000
PPS = 100
"""Four fifths of a link, for each tenant."""
SECONDS = 5
VNIS = {"a": 10, "b": 20}
PATHS = ["a direct z", "a near shared z", "a far0 far1 far2 z", "b shared"]


def fabric() -> Fabric:
    relay, host = replace(RMT, name="relay", stages=0), replace(RMT, reprogram_ms=20)
    names = sorted({name for path in PATHS for name in path.split()})
    return Fabric(
        "narrow",
        48,
        1514,
        {name: Switch(name, host if name in VNIS else relay, name) for name in names},
        tuple(Link(*ends, MBPS) for path in PATHS for ends in pairwise(path.split())),
        {f"rack-{name}": Endpoint(f"rack-{name}", (name,)) for name in "abz"},
    )


def deploy(client: Client, name: str, declared_pps: float) -> None:
    request = deployment(VNIS[name], copies=1)
    request["ports"][0]["endpoint"], request["ports"][1]["endpoint"] = f"rack-{name}", "rack-z"
    request["demand"] = [{"from": 1, "to": 2, "pps": declared_pps, "packet_bytes": PACKET_BYTES}]
    client.wait_until_live(name, client.apply(name, json.dumps(request).encode()).version)


def overloaded_by_a_drain(state, *, declared_pps: float) -> int:
    with (
        running_cluster(fabric(), state),
        Client.from_state(state) as client,
        socket.socket(type=socket.SOCK_DGRAM) as host,
    ):
        for name in VNIS:
            deploy(client, name, declared_pps)
        # To ask the API for each packet would make a busy machine send too slowly to fill a link.
        racks = {name: host_and_port(client.endpoint(f"rack-{name}").vxlan) for name in VNIS}
        began_s = time.monotonic()
        for number in range(PPS * (1 + SECONDS)):
            if number == PPS:
                client.drain("direct", api.MaintenanceRequest(switches=["direct"]))
            time.sleep(max(0, began_s + number / PPS - time.monotonic()))
            for name, vni in VNIS.items():
                host.sendto(vxlan_header(vni) + FRAME.ljust(PACKET_BYTES, b"\0"), racks[name])
        assert client.maintenance("direct").state == "ready"
        sent = PPS * (1 + SECONDS)
        eventually(lambda: all(d.delivered + sum(d.drops.values()) == sent for d in client.deployments()))
        assert {drops.reason for drops in client.drops()} <= {"over_demand"}
        return sum(drops.packets for drops in client.drops())


def test_a_drain_that_knows_the_load_drops_nothing(tmp_path):
    assert overloaded_by_a_drain(tmp_path, declared_pps=PPS) == 0


def test_a_drain_that_takes_the_links_for_empty_drops_packets(tmp_path):
    assert overloaded_by_a_drain(tmp_path, declared_pps=0.001) > 0
