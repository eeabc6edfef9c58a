"""The policer holds a customer to one rate on a running cluster, whichever port its packets come by."""

import json
import socket
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest
from finsy.proto import p4r
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import load_fabric
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tests.support.p4runtime import Controller, connected
from tests.support.waiting import eventually

EXAMPLES = Path(__file__).parents[2] / "examples"
ETHERNET = Ether(src="02:00:00:00:01:10", dst="02:00:00:00:00:01")
PROGRAM = (EXAMPLES / "programs/policer.json").read_bytes()
RECONCILE = p4r.SetForwardingPipelineConfigRequest.RECONCILE_AND_COMMIT
FRAME_BYTES = 100
AS_SENT, DEMOTED = 0, 1


def bursts(green: int, passed: int) -> dict[str, int]:
    """Return rates at which nothing is ever refilled, so that the colours do not depend on timing."""
    return {"cir": 0, "cburst": green * FRAME_BYTES, "pir": 0, "pburst": passed * FRAME_BYTES}


class Policer:
    """The deployment, with a host behind port 3."""

    def __init__(self, client: Client, host: socket.socket) -> None:
        self.client, self.host = client, host
        self.keys = json.loads((EXAMPLES / "extras/policer.json").read_bytes())
        for key in ("program", "entries"):
            self.keys[key] = json.loads((EXAMPLES / "extras" / self.keys[key]).read_bytes())
        self.keys["ports"][2]["deliver_to"] = "{}:{}".format(*host.getsockname())
        self._sent = self._received = 0

    def document(self, *meter_entries: dict) -> bytes:
        entries = self.keys["entries"] | {"meter_entries": meter_entries}
        return json.dumps(self.keys | {"entries": entries}).encode()

    def apply(self, body: bytes) -> None:
        self.client.wait_until_live("policer", self.client.apply("policer", body).version)

    def offer(self, count: int) -> Counter[int]:
        """Send packets of different flows by both ports in turn, and count the DSCPs of those that arrive."""
        for number in range(count):
            port = self.keys["ports"][number % 2]
            address, udp_port = self.client.endpoint(port["endpoint"]).vxlan.split(":")
            frame = bytes(ETHERNET / IP(src="10.4.0.7", dst="10.4.3.10") / UDP(sport=1000 + number))
            self.host.sendto(vxlan_header(port["vni"]) + frame.ljust(FRAME_BYTES), (address, int(udp_port)))
        self._sent += count
        eventually(lambda: sum(self._outcomes()) == self._sent)
        earlier, (self._received, _) = self._received, self._outcomes()
        frames = [self.host.recv(2048)[VXLAN_HEADER_BYTES:] for _ in range(self._received - earlier)]
        return Counter(Ether(frame)[IP].tos >> 2 for frame in frames)

    def _outcomes(self) -> tuple[int, int]:
        shown = self.client.deployment("policer")
        return shown.delivered, shown.drops.get("program", 0)


@pytest.fixture
def rig(tmp_path):
    with ExitStack() as stack:
        fabric = load_fabric((EXAMPLES / "fabric.json").read_bytes())
        stack.enter_context(running_cluster(fabric, tmp_path))
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(30)
        client = stack.enter_context(Client.from_state(tmp_path))
        policer = Policer(client, host)
        policer.apply(policer.document())
        address = stack.enter_context(connected(tmp_path, "policer"))
        yield policer, stack.enter_context(Controller(address))


def test_one_rate_holds_for_all_ports_from_the_file_and_from_a_controller(rig):
    policer, controller = rig
    assert policer.offer(4) == {AS_SENT: 4}

    policer.apply(policer.document({"meter": "Policer.allowances", "index": 1, "config": bursts(4, 10)}))
    shown = policer.client.deployment("policer")
    assert shown.segments > 1 and not shown.warnings
    assert policer.offer(20) == {AS_SENT: 4, DEMOTED: 6}

    # An edit that gives the same allowance does not give it afresh.
    policer.apply(policer.document({"meter": "Policer.allowances", "config": bursts(4, 10)}))
    assert not policer.offer(4)

    controller.bid(1)
    (meter,) = controller.get_pipeline().p4info.meters
    cell = {"meter_id": meter.preamble.id, "index": {"index": 1}}
    assert controller.read(p4r.MeterEntry(**cell)) == [p4r.MeterEntry(**cell, config=bursts(4, 10))]
    assert len(controller.read(p4r.MeterEntry())) == meter.size

    controller.write((p4r.Update.MODIFY, p4r.MeterEntry(**cell, config=bursts(6, 13))))
    assert policer.offer(8) == {AS_SENT: 2, DEMOTED: 1}

    one_in_a_tenth_of_a_second = {"cir": 1000, "cburst": FRAME_BYTES, "pir": 1000, "pburst": FRAME_BYTES}
    controller.write((p4r.Update.MODIFY, p4r.MeterEntry(**cell, config=one_in_a_tenth_of_a_second)))
    time.sleep(0.1)
    assert policer.offer(1) == {AS_SENT: 1}

    controller.set_pipeline(p4info=controller.get_pipeline().p4info, p4_device_config=PROGRAM, how=RECONCILE)
    controller.write((p4r.Update.MODIFY, p4r.MeterEntry(**cell)))
    assert policer.offer(8) == {AS_SENT: 8}
    faulty = p4r.MeterEntry(**cell, config={"cir": -1})
    every_cell = p4r.MeterEntry(meter_id=meter.preamble.id, config=bursts(0, 0))
    assert controller.write((p4r.Update.MODIFY, faulty), (p4r.Update.MODIFY, every_cell)) == [
        "INVALID_ARGUMENT",
        "OK",
    ]
    assert not policer.offer(4)
