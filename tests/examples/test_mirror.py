"""The mirror does what its source says, on a running cluster, where it is split across switches."""

import json
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from scapy.layers.inet import ICMP, IP, UDP
from scapy.layers.l2 import ARP, Ether

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import load_fabric
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tests.support.waiting import eventually

EXAMPLES = Path(__file__).parents[2] / "examples"
ETHERNET = Ether(src="02:00:00:00:01:10", dst="02:00:00:00:00:01")
ANALYSER = 3


class Mirror:
    """The deployment, with a host behind each port."""

    def __init__(self, client: Client, hosts: dict[int, socket.socket]) -> None:
        self.client, self.hosts = client, hosts
        self.keys = json.loads((EXAMPLES / "extras/mirror.json").read_bytes())
        for key in ("program", "entries"):
            self.keys[key] = json.loads((EXAMPLES / "extras" / self.keys[key]).read_bytes())
        for port in self.keys["ports"]:
            port["deliver_to"] = "{}:{}".format(*hosts[port["port"]].getsockname())

    def apply(self, **keys) -> None:
        version = self.client.apply("mirror", json.dumps(self.keys | keys).encode()).version
        self.client.wait_until_live("mirror", version)

    def send(self, packet) -> bytes:
        port = self.keys["ports"][0]
        host, number = self.client.endpoint(port["endpoint"]).vxlan.split(":")
        self.hosts[1].sendto(
            vxlan_header(port["vni"]) + (frame := bytes(ETHERNET / packet)), (host, int(number))
        )
        return frame

    def received(self, port: int) -> bytes:
        return self.hosts[port].recv(2048)[VXLAN_HEADER_BYTES:]

    def counts(self) -> tuple[int, int, int, dict[str, int]]:
        shown = self.client.deployment("mirror")
        return shown.entered, shown.replicated, shown.delivered, shown.drops


@pytest.fixture
def mirror(tmp_path):
    with ExitStack() as stack:
        stack.enter_context(running_cluster(load_fabric((EXAMPLES / "fabric.json").read_bytes()), tmp_path))
        hosts = {
            port: stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for port in (1, 2, ANALYSER)
        }
        for host in hosts.values():
            host.bind(("127.0.0.1", 0))
            host.settimeout(30)
        yield Mirror(stack.enter_context(Client.from_state(tmp_path)), hosts)


def mirrored(frame: bytes, *, rule: int, is_leaving: bool = False) -> bytes:
    return frame[:12] + b"\x88\xb6" + rule.to_bytes(2) + (is_leaving << 9 | 1).to_bytes(2) + frame[12:]


def test_the_analyser_gets_its_copies_and_every_copy_is_accounted_for(mirror):
    mirror.apply()
    assert mirror.client.deployment("mirror").segments > 1

    question = mirror.send(ARP(hwsrc=ETHERNET.src, psrc="10.3.1.10", pdst="10.3.2.10"))
    assert mirror.received(2) == question

    watched = mirror.send(IP(src="10.3.1.66", dst="10.3.2.10") / UDP())
    assert Ether(mirror.received(2))[IP].ttl == 63
    assert mirror.received(ANALYSER) == mirrored(watched, rule=2)

    unroutable = mirror.send(IP(src="10.3.1.10", dst="10.9.9.9") / UDP() / bytes(100))
    assert mirror.received(ANALYSER) == mirrored(unroutable, rule=1)[:64]

    ping = IP(src="10.3.1.10", dst="10.3.2.10") / ICMP()
    mirror.send(ping)
    assert mirror.received(ANALYSER) == mirrored(mirror.received(2), rule=3, is_leaving=True)
    # The flood's copy for the sender's own port is dropped, and so is the packet with no route.
    eventually(lambda: mirror.counts() == (4, 4, 6, {"program": 2}))

    mirror.apply(max_passes=1)
    mirror.send(ping)
    assert Ether(mirror.received(2))[IP].ttl == 63
    eventually(lambda: mirror.counts() == (5, 5, 7, {"program": 2, "too_many_passes": 1}))
