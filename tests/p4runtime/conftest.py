import socket
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from tasuki import api
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import Controller, document
from tests.support.waiting import PATIENCE_S


@pytest.fixture(scope="package")
def shared_rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        yield rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    shared_rig.clear()


@dataclass
class Switch:
    """The program with one of everything, live, with a host at port 2."""

    rig: Rig
    name: str
    vni: int
    host: socket.socket
    stack: ExitStack

    def controller(self, *, at=None, token=None) -> Controller:
        metadata = {
            "authorization": f"Bearer {token or self.rig.cluster.token}",
            "tasuki-deployment": self.name,
        }
        address = (at or self.rig.leader).removeprefix("http://")
        return self.stack.enter_context(Controller(address, metadata=metadata.items(), status=self.status))

    def status(self) -> api.Deployment:
        return self.rig.client.deployment(self.name)

    def primary(self, **keys) -> Controller:
        controller = self.controller(**keys)
        assert controller.bid(10).status.code == 0
        return controller

    def send(self, frame: bytes, count: int = 1) -> None:
        self.rig.send(self.vni, frame, count)

    def delivered(self) -> bytes:
        return self.host.recv(2048)[8:]

    def mark_of(self, frame: bytes) -> int:
        """Sends a frame, and gives the mark that it arrives with."""
        self.send(frame)
        return int.from_bytes(self.delivered()[14:16])

    def deploy(self, **keys) -> None:
        body = document(self.vni, deliver_to="{}:{}".format(*self.host.getsockname()), **keys)
        self.rig.client.wait_until_live(self.name, self.rig.client.apply(self.name, body).version)


@pytest.fixture
def new_switch(rig):
    with ExitStack() as stack:

        def deploy(name="switch", vni=None, **keys) -> Switch:
            host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            host.bind(("127.0.0.1", 0))
            host.settimeout(PATIENCE_S)
            switch = Switch(rig, name, vni or rig.vni(), host, stack)
            switch.deploy(**keys)
            return switch

        yield deploy


@pytest.fixture
def switch(new_switch):
    return new_switch()
