import shlex
import socket

import pytest
from typer.testing import CliRunner

from tasuki.cli import root
from tests.support.cluster import body, running_rig
from tests.support.programs import samples


@pytest.fixture(scope="package")
def shared_rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        yield rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    shared_rig.clear()


@pytest.fixture
def command(rig):
    """Run a line of `tasuki` as a user would, and return all that it prints."""

    def run(line, *, exits=0, typed=None):
        arguments = [*shlex.split(line), "--state", str(rig.cluster.state.path)]
        result = CliRunner().invoke(root.app, arguments, input=typed)
        printed = result.output + (str(result.exception) if result.exit_code else "")
        assert result.exit_code == exits, printed
        return printed

    return run


class App:
    def __init__(self, rig, host):
        self.rig, self.client, self.vni, self._host = rig, rig.client, rig.vni(), host
        self.deliver_to = "{}:{}".format(*host.getsockname())
        assert rig.deploy("app", self.vni, deliver_to=self.deliver_to).segments > 1

    def body(self, **keys):
        return body(self.vni, deliver_to=self.deliver_to, **keys)

    def edit(self, **keys):
        acknowledgement = self.client.apply("app", self.body(**keys))
        self.client.wait_until_live("app", acknowledgement.version)
        return acknowledgement

    def answer_to(self, a):
        self.rig.send(self.vni, samples.frame(a=a))
        return int.from_bytes(self._host.recv(2000)[8:][5:13])


@pytest.fixture
def app(rig):
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        host.bind(("127.0.0.1", 0))
        host.settimeout(30)
        yield App(rig, host)
