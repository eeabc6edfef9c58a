"""A cluster on one machine keeps that machine's other users out, with nothing to set up."""

import json
import socket
import stat
import subprocess
from contextlib import ExitStack, closing

import pytest

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.cluster.etcd import EtcdMember, find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.blueprint import LOCAL_MACHINE, Blueprint, MachineSpec
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims
from tasuki.cluster.state import StateFolder
from tasuki.cluster.store_access import reach_store
from tasuki.errors import ConflictError, UnavailableError
from tasuki.store import open_store
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.store.backends.interface import StoreWrite
from tasuki.workload import clos
from tests.cluster.store_members import MEMBERS, once_available, read_from

FABRIC = clos(pods=1, racks=1, planes=1, spines=1)

needs_etcd = pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
pytestmark = pytest.mark.timeout(180)


def open_to_others(folder):
    return {each.name for each in folder.iterdir() if each.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)}


def test_only_the_fabric_is_open_to_other_users_in_a_folder_that_already_existed(tmp_path):
    tmp_path.chmod(0o777)
    with running_cluster(FABRIC, tmp_path):
        assert open_to_others(tmp_path) <= {"fabric.json"}
        assert not tmp_path.stat().st_mode & stat.S_IWOTH
    for name in ("store.db", "logs"):
        (tmp_path / name).chmod(0o755)
    with running_cluster(FABRIC, tmp_path):
        assert open_to_others(tmp_path) <= {"fabric.json"}


def test_a_folder_that_all_users_share_is_refused_and_left_as_it_is(tmp_path):
    tmp_path.chmod(0o1777)
    with pytest.raises(ConflictError, match="shared by all users"), StateFolder(tmp_path).held():
        pass
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o1777


async def answers_without_a_certificate(address):
    with closing(EtcdConnection(str(address), None)) as member:
        try:
            await member.call("KV/Range", messages.RangeRequest(key=b"any"), timeout_s=2)
        except UnavailableError:
            return False
    return True


@needs_etcd
async def test_etcd_answers_nobody_without_a_certificate(tmp_path):
    with running_cluster(FABRIC, tmp_path, store="etcd") as cluster, Client.from_state(tmp_path) as client:
        assert client.deployments() == []
        blueprint = Blueprint.read(cluster.state.blueprint_file)
        for port in ("client", "peer"):  # etcd serves its whole API on both
            assert not await answers_without_a_certificate(blueprint.address(MEMBERS[0], port))


@needs_etcd
def test_old_and_new_etcd_are_both_told_that_a_peer_may_call_from_any_address(tmp_path):
    with running_cluster(FABRIC, tmp_path, store="etcd"):
        settings = json.loads((tmp_path / f"{MEMBERS[0]}.json").read_bytes())
    assert settings["PeerTLSInfo"]["SkipClientSANVerify"]
    assert settings["peer-transport-security"]["skip-client-san-verification"]
    assert "skip-client-san-verification" not in settings["client-transport-security"]


async def write_plain_folder(state):
    """Leaves a folder as Tasuki did before it used TLS on one machine, with one key saved."""
    with closing(PortClaims()) as ports, ExitStack() as running:
        blueprint = drafting.blank({LOCAL_MACHINE: MachineSpec(LOOPBACK)}, "etcd")
        blueprint = drafting.with_control(blueprint, FABRIC, [LOCAL_MACHINE], ports.take, orchestrators=1)
        blueprint = drafting.with_nodes(blueprint, FABRIC, [LOCAL_MACHINE], ports.take)
        blueprint.write(state.blueprint_file)
        for name in MEMBERS:
            member = EtcdMember(name, blueprint, state)
            settings = json.dumps(member.settings(founding=True)).replace("https://", "http://")
            (state.path / f"{name}.json").write_text(settings)
            etcd = running.enter_context(subprocess.Popen(member.command, stderr=subprocess.DEVNULL))  # noqa: ASYNC220
            running.callback(etcd.kill)
        async with open_store(blueprint.store_url(state)) as store:
            await once_available(lambda: store.swap("~", None, b"saved", StoreWrite()))
    return blueprint


@needs_etcd
async def test_an_old_folder_moves_to_tls_and_keeps_what_it_held(tmp_path):
    old = await write_plain_folder(StateFolder(tmp_path))
    for wiped in MEMBERS[:2]:
        with running_cluster(FABRIC, tmp_path, store="etcd") as cluster:
            for name in MEMBERS:
                with socket.socket() as stranger:
                    assert stranger.connect_ex((LOOPBACK, old.address(name, "peer").port)) != 0
                assert not await answers_without_a_certificate(old.address(name, "client"))
            cluster.stop(wiped)
            cluster.start(wiped, wipe=True)
            assert await read_from(cluster, wiped, "~") == b"saved"


@needs_etcd
async def test_a_command_reads_an_old_folder_that_is_stopped_and_it_starts_afterwards(tmp_path):
    state = StateFolder(tmp_path)
    old = await write_plain_folder(state)
    async with reach_store(old, state) as store:
        assert await store.get("~") == b"saved"
    assert Blueprint.read(state.blueprint_file) == old
    with running_cluster(FABRIC, tmp_path, store="etcd") as cluster:
        assert await read_from(cluster, MEMBERS[0], "~") == b"saved"
