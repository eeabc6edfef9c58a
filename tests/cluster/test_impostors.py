"""Another user of the machine who takes a port, or leaves a file, is given no secret."""

import asyncio
import contextlib
import os
import resource
import socket
import ssl
import subprocess
import sys
import threading
from contextlib import closing, contextmanager
from pathlib import Path

import httpx
import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster, running_machine
from tasuki.cluster.agent import ask_leader
from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout import drafting
from tasuki.cluster.layout.blueprint import LOCAL_MACHINE, Blueprint, MachineSpec, Process
from tasuki.cluster.layout.ports import LOOPBACK
from tasuki.cluster.service import http_client
from tasuki.cluster.state import Role, StateFolder
from tasuki.control.http.operator_tokens import is_refused_by_leader
from tasuki.errors import ConflictError, UnavailableError
from tasuki.store import Backup, campaign, open_store, restore, write_backup
from tasuki.system.private_files import replace_file
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tasuki.wire.keyring import Keyring, Keys
from tasuki.wire.p4runtime import relay
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.service import ElectionId
from tasuki.wire.peers import StrangerError, require_listener
from tasuki.workload import clos
from tests.cluster.test_up import tasuki
from tests.support.strangers import NOBODY, as_stranger, needs_root
from tests.support.streams import patient_client, write_cluster_file
from tests.support.waiting import until

pytestmark = [needs_root, pytest.mark.timeout(180)]

HTTP2_OPENING_BYTES = 150
"""The preface and the settings, which are all that comes before a call."""


@contextmanager
def impostor():
    """Give a port at which a stranger listens, and a list that has all it was sent once the block ends.

    It accepts nothing until then, since the threads of one process cannot be different users.
    """
    with as_stranger():
        listener = socket.create_server((LOOPBACK, 0), backlog=1024)
    heard = []
    with listener:
        yield listener.getsockname()[1], heard
        listener.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                with listener.accept()[0] as connection, contextlib.suppress(ConnectionError):
                    heard.append(b"")
                    heard[-1] = connection.recv(1 << 16, socket.MSG_DONTWAIT)
    assert heard, "nobody came"


async def test_a_supervisor_sends_a_stranger_nothing(tmp_path):
    with impostor() as (port, heard):
        blank = drafting.blank({LOCAL_MACHINE: MachineSpec(LOOPBACK)}, "sqlite")
        blank.processes["o"] = Process(Role.ORCHESTRATOR, 0, LOCAL_MACHINE, {"api": port})
        async with http_client(blank, StateFolder(tmp_path)) as client:
            while not waiting_at(port):  # On a starved machine, an attempt may end before it connects.
                await ask_leader(client, blank, "PUT", "/", api.TenantRequest())
    assert not any(heard)


async def test_a_follower_sends_no_token_to_a_stranger_at_the_last_leaders_address(tmp_path):
    with impostor() as (port, heard):
        async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
            term = await campaign(store, "last", f"{LOOPBACK}:{port}")
            directory = Directory({}, {}, {}, Keyring(Keys((b"secret",))))
            while not waiting_at(port):
                assert await is_refused_by_leader("token", store, directory) is None
            await term.resign()
    assert not any(heard)


def waiting_at(port):
    """Count the connections that wait to be accepted."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    listeners = [row for row in rows if row[1] == f"0100007F:{port:04X}" and row[3] == "0A"]
    return max((int(row[4].partition(":")[2], 16) for row in listeners), default=0)


def test_a_command_sends_a_stranger_nothing_and_says_who_listens():
    with (
        impostor() as (port, heard),
        Client([f"http://{LOOPBACK}:{port}"], "secret", patience_s=0) as client,
        pytest.raises(UnavailableError, match=f"User {NOBODY} listens"),
    ):
        client.caller()
    assert not any(heard)


def test_a_command_talks_to_the_user_that_it_is_told_runs_the_cluster():
    with as_stranger():
        listener = socket.create_server((LOOPBACK, 0))

    def answer():
        with listener.accept()[0] as connection:
            connection.recv(1 << 16)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[]")

    url = f"http://{LOOPBACK}:{listener.getsockname()[1]}"
    with listener, Client([url], "secret", users=[NOBODY]) as client:
        threading.Thread(target=answer, daemon=True).start()
        assert client.deployments() == []


async def test_a_controller_sends_a_stranger_no_credential():
    with impostor() as (port, heard):
        address = Address(LOOPBACK, port)
        directory = Directory({"s": NodeAddresses(1, address, address)}, {}, {}, Keyring(Keys((b"secret",))))
        with pytest.raises(UnavailableError, match="listens"):
            async with NodeClient("s", directory, ElectionId(1, 1)).connected():
                pass
    assert max(map(len, heard)) < HTTP2_OPENING_BYTES


async def test_a_relay_passes_no_token_on_to_a_stranger():
    with impostor() as (port, heard), closing(relay.Relay([Address(LOOPBACK, port)], None)) as passing:
        asking = asyncio.create_task(passing.admit({"authorization": "Bearer " + os.urandom(200).hex()}))
        await until(lambda: waiting_at(port) > 1)  # It has given its first attempt up.
        asking.cancel()
    assert max(map(len, heard)) < HTTP2_OPENING_BYTES


@pytest.mark.parametrize("host", [LOOPBACK, "0.0.0.0"])
def test_the_port_of_an_orchestrator_that_is_down_is_not_free(tmp_path, host):
    with running_cluster(clos(pods=1, racks=1, planes=1, spines=1), tmp_path) as cluster:
        [name] = cluster.processes(Role.ORCHESTRATOR)
        port = Blueprint.read(cluster.state.blueprint_file).address(name, "api").port
        cluster.stop(name)
        for reuse_port in (False, True):
            with pytest.raises(OSError, match="in use"), as_stranger():
                socket.create_server((host, port), reuse_port=reuse_port).close()
        with pytest.raises(httpx.ConnectError, match="refused"):
            httpx.get(cluster.api[0], trust_env=False)
        cluster.start(name)
        with Client.from_state(tmp_path) as client:
            assert client.deployments() == []


def test_a_stranger_cannot_hide_a_connection_behind_our_listener():
    """The stranger binds to a device, takes a connection, and frees the port before we look it up."""
    with as_stranger(), socket.socket() as theirs:
        theirs.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        theirs.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        theirs.bind((LOOPBACK, 0))
        theirs.listen()
        connection = socket.create_connection(address := theirs.getsockname())
        accepted, _ = theirs.accept()
    with connection, accepted, socket.create_server(address), pytest.raises(StrangerError):
        require_listener(connection)


@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.parametrize("host", [LOOPBACK, "0.0.0.0", "::"])
@pytest.mark.parametrize("is_strangers", [False, True])
def test_the_listener_is_known_where_netlink_is_barred(monkeypatch, host, is_accepted, is_strangers):
    """As it is in some sandboxes, and by systemd's `RestrictAddressFamilies`."""
    if host == "::" and not socket.has_dualstack_ipv6():
        pytest.skip("this machine has no IPv6")
    monkeypatch.setattr(socket, "AF_NETLINK", socket.AF_UNSPEC)
    options = {"family": socket.AF_INET6, "dualstack_ipv6": True} if host == "::" else {}
    with contextlib.ExitStack() as held:
        with as_stranger() if is_strangers else contextlib.nullcontext():
            listener = held.enter_context(socket.create_server((host, 0), **options))
            connection = held.enter_context(socket.create_connection((LOOPBACK, listener.getsockname()[1])))
            if is_accepted:
                held.enter_context(listener.accept()[0])
        with pytest.raises(StrangerError) if is_strangers else contextlib.nullcontext():
            require_listener(connection)


def test_a_process_that_cannot_ask_who_listens_sends_no_secret():
    """The process has run out of descriptors, and so can neither use netlink nor read /proc."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with impostor() as (port, _), socket.create_connection((LOOPBACK, port)) as connection:
        script = (
            "import resource, socket, sys\n"
            "from tasuki.wire.peers import require_listener\n"
            "connection = socket.socket(fileno=int(sys.argv[1]))\n"
            f"resource.setrlimit(resource.RLIMIT_NOFILE, (3, {limits[1]}))\n"
            "try:\n    require_listener(connection)\nexcept OSError as error:\n    print(error)\n"
        )
        command = [sys.executable, "-c", script, str(connection.fileno())]
        done = subprocess.run(command, pass_fds=[connection.fileno()], capture_output=True, text=True)
    assert "is sent no secret" in done.stdout, done.stderr


def plant(path):
    """Leave a stranger's file, and return a way to read it that outlasts its name."""
    path.touch()
    os.chown(path, NOBODY, NOBODY)
    return path.open("rb")


async def test_a_draft_that_a_stranger_left_receives_nothing(tmp_path):
    with plant(tmp_path / ".keys.json.partial") as keys, plant(tmp_path / "backup.partial") as backup:
        replace_file(tmp_path / "keys.json", b"secret")
        await write_backup(Backup(epoch=1, values={}, blobs=[]), tmp_path / "backup")
        assert keys.read() == backup.read() == b""
    (tmp_path / "backup.partial").unlink()  # A backup's draft has a name of its own.
    assert {(each.stat().st_uid, each.stat().st_mode & 0o77) for each in tmp_path.iterdir()} == {(0, 0)}


@pytest.mark.parametrize("name", [".", "store.db", "store.db-wal", "blueprint.json", "tls", "machine-code"])
def test_a_folder_with_a_strangers_entry_is_refused(tmp_path, name):
    (tmp_path / name).touch()
    os.chown(tmp_path / name, NOBODY, NOBODY)
    with pytest.raises(ConflictError, match=f"belongs to user {NOBODY}"), StateFolder(tmp_path).held():
        pass


def test_with_tls_on_one_machine_a_stranger_at_a_stopped_clusters_port_hears_no_token(tmp_path):
    if find_etcd() is None:
        pytest.skip("etcd is not installed: run `make etcd`")
    write_cluster_file(clos(pods=1, racks=1, planes=1, spines=1), tmp_path / "file", "a")
    with (
        running_machine(tmp_path / "file", "a", tmp_path / "a") as cluster,
        patient_client(cluster) as client,
    ):
        client.cluster()
        url, authority = httpx.URL(cluster.api[0]), cluster.state.read_info().authority
    assert tasuki("store", "verify", "--state", tmp_path / "a").returncode == 0
    with as_stranger():
        stranger = socket.create_server((url.host, url.port))
    with stranger:
        trust, headers = ssl.create_default_context(cafile=authority), {"Authorization": cluster.token}
        with pytest.raises(httpx.TransportError):
            httpx.get(url, headers=headers, verify=trust, trust_env=False, timeout=1)
        with stranger.accept()[0] as connection:
            assert cluster.token.encode() not in connection.recv(1 << 16)


def test_a_stopped_cluster_leaves_no_process_to_hold_its_api_port(tmp_path):
    """So plain HTTP cannot protect a client that sends its token without asking who listens."""
    with running_cluster(clos(pods=1, racks=1, planes=1, spines=1), tmp_path) as cluster:
        port = httpx.URL(cluster.api[0]).port
    with as_stranger(), socket.create_server((LOOPBACK, port)) as taken:
        assert taken.getsockname()[1] == port


async def test_root_leaves_a_store_to_the_owner_of_its_folder(tmp_path):
    os.chown(tmp_path, NOBODY, NOBODY)
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
        await restore(store, Backup(epoch=1, values={"key": b"value"}, blobs=[]))
        owners = {each.name: each.stat().st_uid for each in tmp_path.iterdir()}
    files = [f"{name}{end}" for name in ("store.db", "store.db-copy") for end in ("", "-shm", "-wal")]
    assert owners == dict.fromkeys((*files, "store.db-mark"), NOBODY)
