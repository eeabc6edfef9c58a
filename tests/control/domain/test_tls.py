from dataclasses import astuple, replace

import pytest

from tasuki.cluster.layout.machines import Authority
from tasuki.errors import UnavailableError
from tasuki.wire.channel import dial
from tasuki.wire.directory import Tls
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.service import ElectionId
from tests.control.domain.rig import Rig, bank
from tests.support.waiting import until


def certified(folder, authority):
    folder.mkdir()
    machine = authority.certify("machine", "127.0.0.1")
    tls = Tls(folder / "authority.pem", folder / "certificate.pem", folder / "key.pem")
    for path, pem in zip(astuple(tls), (authority.pem, machine.certificate, machine.key), strict=True):
        path.write_text(pem)
    return tls


@pytest.fixture
def rig(tmp_path):
    with Rig(certified(tmp_path / "ours", Authority())) as running:
        yield running


async def test_configs_reports_and_probes_all_work_over_tls(rig, leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    assert await hosts.pass_through() == [11]
    heard = len(leader.history["s0"])
    rig.pause("s1")
    await until(lambda: leader["s1"] is None)
    assert None not in leader.history["s0"][heard:]


@pytest.mark.parametrize("plain", [True, False], ids=["no TLS", "another authority's certificate"])
async def test_the_secret_is_not_enough_without_a_certificate(rig, leader, tmp_path, plain):
    theirs = replace(certified(tmp_path / "theirs", Authority()), authority=rig.directory.tls.authority)
    directory = replace(rig.directory, tls=None if plain else theirs)
    with pytest.raises(OSError):
        await dial("c0", directory.controllers["c0"], directory, bytes)
    client = NodeClient("s0", directory, ElectionId(9, 9))
    with pytest.raises(UnavailableError):
        async with client.connected():
            await client.receive()
    assert await leader.configure("s0") is None
