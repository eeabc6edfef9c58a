"""The bridge floods, learns and forgets on a running cluster, under its own controller."""

import json
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import yaml

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.fabric import load_fabric
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tests.support.p4runtime import connected
from tests.support.waiting import PATIENCE_S, eventually

EXAMPLES = Path(__file__).parents[2] / "examples"
FOLDER = EXAMPLES / "bridge"


class Bridge:
    """The deployment, with a socket behind each port."""

    def __init__(self, client: Client, stack: ExitStack) -> None:
        self.client, self.hosts, self._stack = client, {}, stack
        keys = yaml.safe_load((FOLDER / "deployment.yaml").read_text())
        keys["program"] = json.loads((FOLDER / keys["program"]).read_bytes())
        keys["p4info"] = (FOLDER / keys["p4info"]).read_text()
        self._ports = {port["port"]: port for port in keys["ports"]}
        for number, port in self._ports.items():
            host = self.hosts[number] = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            host.bind(("127.0.0.1", 0))
            host.settimeout(PATIENCE_S)
            port["deliver_to"] = "{}:{}".format(*host.getsockname())
        client.wait_until_live("bridge", client.apply("bridge", json.dumps(keys).encode()).version)

    def start_controller(self, address: str, patience_s: int) -> subprocess.Popen:
        command = [sys.executable, FOLDER / "controller.py", address, str(patience_s)]
        controller = self._stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self._stack.callback(controller.terminate)
        assert controller.stdout.readline() == "ready\n"
        return controller

    def check_frame(self, port: int, source: int, destination: int, *, reaches: list[int]) -> None:
        """Send a frame, and see that it arrives at these ports and at no other."""
        delivered_before = self.client.deployment("bridge").delivered
        address, number = self.client.endpoint(self._ports[port]["endpoint"]).vxlan.split(":")
        frame = destination.to_bytes(6) + source.to_bytes(6) + bytes(20)
        self.hosts[port].sendto(vxlan_header(self._ports[port]["vni"]) + frame, (address, int(number)))
        for each in reaches:
            assert self.hosts[each].recv(2048)[VXLAN_HEADER_BYTES:] == frame
        eventually(lambda: self.client.deployment("bridge").delivered == delivered_before + len(reaches))


def test_the_bridge_floods_until_it_has_learned_follows_a_move_and_forgets_a_silent_host(tmp_path):
    with ExitStack() as stack:
        stack.enter_context(running_cluster(load_fabric((EXAMPLES / "fabric.json").read_bytes()), tmp_path))
        bridge = Bridge(stack.enter_context(Client.from_state(tmp_path)), stack)
        address = stack.enter_context(connected(tmp_path, "bridge"))

        controller = bridge.start_controller(address, patience_s=1000)
        bridge.check_frame(1, source=0xA, destination=0xB, reaches=[2, 3])
        assert controller.stdout.readline() == "00:00:00:00:00:0a is at port 1\n"
        bridge.check_frame(2, source=0xB, destination=0xA, reaches=[1])
        assert controller.stdout.readline() == "00:00:00:00:00:0b is at port 2\n"
        bridge.check_frame(3, source=0xA, destination=0xB, reaches=[2])
        assert controller.stdout.readline() == "00:00:00:00:00:0a is at port 3\n"
        bridge.check_frame(2, source=0xB, destination=0xA, reaches=[3])
        controller.terminate()
        controller.wait()

        controller = bridge.start_controller(address, patience_s=1)
        bridge.check_frame(1, source=0xC, destination=0xD, reaches=[2, 3])
        assert "00:00:00:00:00:0c is forgotten\n" in controller.stdout
        bridge.check_frame(2, source=0xD, destination=0xC, reaches=[1, 3])
