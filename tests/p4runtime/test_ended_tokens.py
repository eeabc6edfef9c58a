"""A token that has ended does nothing more through the calls that it holds open."""

import contextlib
import os
import queue
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from finsy.proto import p4r

from tasuki import api
from tasuki.client import Client
from tasuki.control.http.queues import SERVED_AT_ONCE
from tests.support.cluster import body, running_rig
from tests.support.waiting import PATIENCE_S, eventually


def open_read(channel, token, name):
    """Send a Read's headers alone. Return a queue for its messages, which None ends, and the call."""
    messages, metadata = (
        queue.SimpleQueue(),
        [("authorization", f"Bearer {token}"), ("tasuki-deployment", name)],
    )
    stub = channel.stream_stream("/p4.v1.P4Runtime/Read")
    return messages, stub(iter(messages.get, None), metadata=metadata, timeout=PATIENCE_S / 2)


def channel_to(rig):
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
    return grpc.insecure_channel(rig.leader.removeprefix("http://"), options)


def wait_until_let_in(channel, token, name):
    """Calls on one connection are taken in order, so the earlier ones are in once a later one is answered."""
    metadata = [("authorization", f"Bearer {token}"), ("tasuki-deployment", name)]
    channel.unary_unary("/p4.v1.P4Runtime/Capabilities")(b"", metadata=metadata, timeout=PATIENCE_S)


def begin_request(rig, token, line, content):
    """Return a connection on which a request has been let in, and waits for its body."""
    connection = rig.connect()
    head = f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n"
    connection.sendall(f"{head}Content-Length: {len(content)}\r\n\r\n".encode())
    assert connection.recv(1000).startswith(b"HTTP/1.1 100")
    return connection


def test_open_reads_end_with_their_token_and_give_up_their_turns(rig):
    old = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    with channel_to(rig) as channel:
        held = [open_read(channel, old, "app") for _ in range(SERVED_AT_ONCE + 2)]
        wait_until_let_in(channel, old, "app")
        new = rig.add_tenant("acme", vni)
        for messages, call in held:
            assert call.code() == grpc.StatusCode.UNAUTHENTICATED
            messages.put(None)
        assert rig.http(new).get("/v1/deployments").is_success


def test_a_queued_read_of_a_removed_tenant_never_sees_its_successor(rig):
    old = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    with channel_to(rig) as channel, rig.connect() as asking:
        held = [open_read(channel, old, "app") for _ in range(SERVED_AT_ONCE)]
        wait_until_let_in(channel, old, "app")
        request = f"GET /v1/deployments/app/entries HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {old}"
        asking.sendall(f"{request}\r\n\r\n".encode())
        rig.client.delete("acme.app")
        rig.client.remove_tenant("acme")
        rig.add_tenant("acme", vni := rig.vni())
        rig.deploy("acme.app", vni)
        for messages, call in held:
            call.cancel()
            messages.put(None)
        assert not asking.recv(1000).startswith(b"HTTP/1.1 200")


def test_the_operators_open_calls_end_with_a_rotation(tmp_path):
    with running_rig(tmp_path) as rig:
        old = rig.cluster.token
        rig.add_tenant("acme", vni := rig.vni())
        rig.deploy("acme.app", vni)
        with channel_to(rig) as channel, begin_request(rig, old, "PUT /v1/tenants/acme", b"{}") as put:
            messages, call = open_read(channel, old, "acme.app")
            wait_until_let_in(channel, old, "acme.app")
            rig.cluster.rotate_alone()
            put.sendall(b"{}")
            assert put.recv(1000).startswith(b"HTTP/1.1 401")
            messages.put(p4r.ReadRequest(device_id=1, entities=[{"table_entry": {}}]).SerializeToString())
            messages.put(None)
            with pytest.raises(grpc.RpcError, match="UNAUTHENTICATED"):
                next(call)
        with Client.from_state(tmp_path) as renewed:
            assert renewed.deployment("acme.app")


def descendants(pid):
    found = []
    for status in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(status.read_text().rpartition(")")[2].split()[1]) == pid:
                found += [int(status.parent.name), *descendants(int(status.parent.name))]
    return found


def signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@pytest.mark.parametrize(
    ("change", "statuses"), [("token", [401]), ("vnis", [403]), ("receivers", [422, 503])]
)
def test_a_version_is_held_to_the_rights_of_when_it_is_stored(rig, change, statuses):
    """The request has been let in, and waits for a worker, while its tenant's token or rights change."""
    token, content = rig.add_tenant("acme", vni := rig.vni()), body(vni, deliver_to="127.0.0.1:9")
    assert rig.http(token).post("/v1/deployments/app/plan", content=content).is_success
    workers = eventually(lambda: descendants(rig.cluster.processes()[rig.client.cluster().leader].pid))
    with begin_request(rig, token, "PUT /v1/deployments/app", content) as put, ThreadPoolExecutor() as pool:
        try:
            signal_all(workers, signal.SIGSTOP)
            put.sendall(content)
            answer = pool.submit(put.recv, 1000)
            for _ in range(5):  # Each takes the leader as long as it takes to let a request in.
                rig.http(token).get("/v1/caller")
            if change == "token":
                rig.add_tenant("acme", vni)
            else:
                rights = {"vnis": [api.VniRange(first=1, last=2)], "receivers": ["127.0.0.9/32"]}
                rig.client.change_tenant("acme", api.TenantRequest(**{change: rights[change]}))
        finally:
            signal_all(workers, signal.SIGCONT)
        assert int(answer.result().split()[1]) in statuses
    assert rig.client.deployments() == []


def test_answers_that_nobody_reads_keep_their_turns_and_end_with_their_token(rig):
    """Otherwise a tenant could make the leader hold a large document for each of a thousand connections."""
    old, document = rig.add_tenant("acme", vni := rig.vni()), body(vni) + b" " * (32 << 20)
    rig.client.apply("acme.app", document)
    assert rig.http(old).get("/v1/deployments/app/versions/1").content == document
    request = f"GET /v1/deployments/app/versions/1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {old}"
    with contextlib.ExitStack() as held:
        *readers, waiting = [held.enter_context(rig.connect()) for _ in range(SERVED_AT_ONCE + 1)]
        for reader in readers:
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            reader.sendall(f"{request}\r\n\r\n".encode())
            assert reader.recv(12) == b"HTTP/1.1 200"
        waiting.sendall(f"{request}\r\n\r\n".encode())
        rig.add_tenant("acme", vni)
        assert waiting.recv(12) == b"HTTP/1.1 401"
        assert len(readers[0].makefile("rb").read()) < len(document)
