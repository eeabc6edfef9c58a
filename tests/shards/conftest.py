import json
import socket
from contextlib import ExitStack
from dataclasses import dataclass, replace

import pytest

from tasuki import api, p4
from tasuki.workload import clos
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import Controller
from tests.support.programs.oversized import TINY, frame, shown_in
from tests.support.waiting import PATIENCE_S

FABRIC = clos(pods=2, racks=3, planes=2, spines=2, model=replace(TINY, reprogram_ms=20))
RACKS = tuple(FABRIC.endpoints)


@dataclass
class Tenant:
    """The deployment "app", with one host at both its ports."""

    rig: Rig
    vni: int
    host: socket.socket
    stack: ExitStack

    def document(self, program: p4.Program, *, accept_loss: bool = False, **entries) -> bytes:
        deliver_to = "{}:{}".format(*self.host.getsockname())
        ports = [
            {"port": 1, "endpoint": RACKS[0], "vni": self.vni, "deliver_to": deliver_to},
            {"port": 2, "endpoint": RACKS[-1], "vni": self.vni + 1, "deliver_to": deliver_to},
        ]
        demand = [{"from": 1, "to": 2, "pps": 100, "packet_bytes": 64}]
        source = json.loads(p4.dump_program(program))
        keys = {"program": source, "entries": entries, "ports": ports, "demand": demand}
        return json.dumps(keys | ({"accept_loss": True} if accept_loss else {})).encode()

    def deploy(self, program: p4.Program, **entries) -> api.Acknowledgement:
        acknowledged = self.rig.client.apply("app", self.document(program, **entries))
        self.rig.client.wait_until_live("app", acknowledged.version, timeout_s=PATIENCE_S)
        return acknowledged

    def shown(self, key: int) -> int:
        """Send a frame, and return the number that the program has put in it."""
        self.rig.send(self.vni, frame(key), endpoint=RACKS[0])
        return shown_in(self.host.recv(2048)[8:])

    def trace(self, key: int) -> api.Trace:
        return self.rig.client.trace("app", api.TraceRequest(port=1, frame=frame(key).hex()))

    def hosts(self) -> dict[str, list[str]]:
        """Return the switches that have each table and register."""
        segments = self.rig.client.explain("app").segments
        return {
            name: [host.switch for host in each.hosts]
            for each in segments
            for name in each.tables + each.registers
        }

    def primary(self) -> Controller:
        metadata = {"authorization": f"Bearer {self.rig.cluster.token}", "tasuki-deployment": "app"}
        address = self.rig.leader.removeprefix("http://")
        controller = self.stack.enter_context(Controller(address, metadata=metadata.items()))
        assert controller.bid(10).status.code == 0
        return controller


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster"), fabric=FABRIC) as running:
        yield running


@pytest.fixture
def tenant(rig):
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        yield Tenant(rig, rig.vni(), host, stack)
    rig.clear()
