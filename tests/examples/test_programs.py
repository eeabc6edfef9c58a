"""The examples do what their README says, with checksums that a real host accepts."""

import json
from pathlib import Path

import pytest
import yaml
from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.l2 import ARP, Ether

from tasuki import p4
from tasuki.fabric import load_fabric, needs_of, pack
from tasuki.workload import Packet, record_vectors

EXAMPLES = Path(__file__).parents[2] / "examples"
FILES = sorted([*EXAMPLES.glob("deployments/*.json"), *EXAMPLES.glob("edits/*.json")])
ETHERNET = Ether(src="02:00:00:00:01:10", dst="02:00:00:00:00:01")


def switch_of(file):
    file = EXAMPLES / file
    keys = json.loads(file.read_bytes())
    program = p4.load_program((file.parent / keys["program"]).read_bytes())
    return p4.Interpreter(program, p4.load_entries((file.parent / keys["entries"]).read_bytes(), program))


def send(switch, port, packet):
    """Where it leaves and as what, having checked its checksums."""
    outcome = switch.process(port, bytes(ETHERNET / packet))
    if outcome.dropped:
        return None, None
    resummed = Ether(outcome.frame)
    for layer in (IP, TCP, UDP, ICMP):
        if layer in resummed:
            del resummed[layer].chksum
    assert bytes(resummed) == outcome.frame
    return outcome.port, Ether(outcome.frame)


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_no_example_fits_one_switch(file):
    fabric = load_fabric((EXAMPLES / "fabric.json").read_bytes())
    (model,) = {switch.model for switch in fabric.switches.values()}
    assert pack(needs_of(switch_of(file).program), model) is None


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_the_vectors_are_current(file):
    switch, stored = switch_of(file), (EXAMPLES / "vectors" / file.name).read_bytes()
    keys = json.loads(stored)
    packets = [Packet(p["port"], bytes.fromhex(p["in"])) for p in keys["packets"]]
    assert (
        record_vectors(switch.program, switch.entries, packets, counter_at=keys.get("counter_at")) == stored
    )


def test_the_balancer_answers_arp_and_ping():
    balancer = switch_of("deployments/balancer.json")
    port, reply = send(balancer, 1, ARP(hwsrc=ETHERNET.src, psrc="10.0.1.10", pdst="10.0.1.1"))
    assert (port, reply[ARP].op, reply[ARP].psrc, reply[ARP].hwsrc) == (1, 2, "10.0.1.1", ETHERNET.dst)
    for identifier in range(0, 1 << 16, 1021):
        port, reply = send(balancer, 1, IP(src="10.0.1.10", dst="192.0.2.80") / ICMP(id=identifier) / b"hi")
        assert (port, reply[ICMP].type, reply[IP].dst) == (1, 0, "10.0.1.10")


@pytest.mark.parametrize(
    ("transport", "address", "service"), [(TCP, "192.0.2.80", 80), (UDP, "192.0.2.53", 53)]
)
def test_the_balancer_spreads_connections_and_hides_its_backends(transport, address, service):
    balancer, backends = switch_of("edits/0001-balancer.json"), set()
    for source in range(40000, 40040):
        request = IP(src="10.0.1.10", dst=address) / transport(sport=source, dport=service) / b"question"
        port, seen = send(balancer, 1, request)
        backends.add(seen[IP].dst)
        answer = IP(src=seen[IP].dst, dst="10.0.1.10") / transport(sport=seen.dport, dport=source) / b"answer"
        port, seen = send(balancer, port, answer)
        assert (port, seen[IP].src, seen.sport) == (1, address, service)
    assert backends == {"10.0.2.10", "10.0.3.10", "10.0.3.11"}


@pytest.mark.parametrize("file", ["deployments/firewall.json", "edits/0002-firewall.json"])
@pytest.mark.parametrize(
    ("opening", "answer"),
    [(TCP(sport=4000, dport=443), TCP(sport=443, dport=4000, flags="SA")), (ICMP(id=7), ICMP(type=0, id=7))],
)
def test_the_firewall_lets_in_only_answers(file, opening, answer):
    firewall, inbound = switch_of(file), IP(src="10.1.2.10", dst="10.1.1.10") / answer
    assert send(firewall, 1, ARP(hwsrc=ETHERNET.src, psrc="10.1.1.10", pdst="10.1.2.10"))[0] == 2
    assert send(firewall, 2, inbound)[0] is None
    assert send(firewall, 1, IP(src="10.1.1.10", dst="10.1.2.10") / opening)[0] == 2
    assert send(firewall, 2, inbound)[0] == 1


def test_telemetry_numbers_a_flows_packets_and_removes_its_own_stamp():
    telemetry = switch_of("deployments/telemetry.json")
    frame = bytes(ETHERNET / IP(src="10.2.1.10", dst="10.2.2.10") / UDP(dport=4791))
    stamped = [telemetry.process(1, frame).frame for _ in range(3)]
    assert [int.from_bytes(one[14:18]) for one in stamped] == [1, 2, 3]
    assert telemetry.process(3, stamped[0]).frame == frame


def test_all_examples_can_run_together_since_none_share_a_vni():
    patterns = ("deployments/*.json", "extras/*.json", "*/deployment.yaml")
    deployments = [yaml.safe_load(file.read_text()) for each in patterns for file in EXAMPLES.glob(each)]
    vnis = [port["vni"] for keys in deployments for port in keys["ports"]]
    assert len(set(vnis)) == len(vnis) > 0
