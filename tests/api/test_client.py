"""The client finds the leader, keeps its token to the cluster, and never does a thing twice."""

import signal
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.errors import ConflictError, ForbiddenError, NotFoundError, UnavailableError
from tests.support.cluster import FABRIC, body, running_rig
from tests.support.waiting import eventually


@contextmanager
def losing_answers(leader, meanwhile=lambda: None):
    """An address that passes each request on, waits until it has been answered, and hangs up instead."""
    address = urlsplit(leader)

    class Relay(socketserver.StreamRequestHandler):
        def handle(self):
            head = b"".join(iter(self.rfile.readline, b"\r\n"))
            length = head.lower().partition(b"content-length:")[2].partition(b"\r")[0]
            if head.startswith(b"GET /v1/caller "):  # The client asks whether it still leads.
                self.wfile.write(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
                return
            with socket.create_connection((address.hostname, address.port)) as onward:
                onward.sendall(head + b"\r\n" + self.rfile.read(int(length or 0)))
                onward.recv(1)
            meanwhile()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield "http://{}:{}".format(*server.server_address)
        server.shutdown()


def test_client_connections_use_tcp_keepalive(rig):
    with Client([rig.leader], rig.cluster.token) as client:
        answer = client._transport._http.get(f"{rig.leader}/v1/cluster")
        connection = answer.extensions["network_stream"].get_extra_info("socket")
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 5


def test_a_request_whose_answer_was_lost_takes_effect_once(rig):
    with losing_answers(rig.leader) as lossy:
        assert Client([lossy, rig.leader], rig.cluster.token).apply("once", body(rig.vni())).version == 1
        assert rig.client.deployment("once").version == 1
        Client([lossy, rig.leader], rig.cluster.token).delete("once")
        with pytest.raises(UnavailableError, match="may yet have taken effect"):
            Client([lossy], rig.cluster.token, patience_s=0).delete("once")
    with pytest.raises(NotFoundError):
        rig.client.delete("once")


@contextmanager
def repeating(rig, meanwhile):
    """A client whose first answer is lost, and that tries again once someone else has acted."""
    with (
        losing_answers(rig.leader, meanwhile) as lossy,
        Client([lossy, rig.leader], rig.cluster.token) as client,
    ):
        client._transport._origins.append(client._transport._origins.pop(0))
        yield client


def test_a_repeated_deletion_spares_the_next_deployment_of_that_name(rig):
    rig.client.apply("app", body(rig.vni()))
    with repeating(rig, lambda: rig.client.apply("app", body(rig.vni()))) as client:
        client.delete("app")
    assert rig.client.deployment("app").version == 1


def test_a_repeated_resumption_does_not_end_a_later_pause(rig):
    rig.client.apply("app", body(rig.vni()))
    with repeating(rig, lambda: rig.client.pause("app")) as client:
        client.resume("app")
    assert rig.client.deployment("app").state == "paused"


def test_a_repeated_undrain_does_not_end_a_later_drain(rig):
    wanted = api.MaintenanceRequest(switches=[max(FABRIC.switches)])
    rig.client.drain("work", wanted)
    with repeating(rig, lambda: rig.client.drain("work", wanted)) as client:
        client.undrain("work")
    assert [each.name for each in rig.client.all_maintenance()] == ["work"]


def test_a_repeated_start_does_not_end_a_later_stop(rig):
    rig.client.stop_cluster()
    with repeating(rig, rig.client.stop_cluster) as client:
        client.start_cluster()
    assert rig.client.cluster().stopped


def test_a_repeated_rotation_gives_a_working_token_and_does_not_revoke_a_later_token(rig):
    rig.add_tenant("acme", rig.vni())
    with repeating(rig, lambda: None) as client:
        tokens = [client.rotate_token("acme").token]
    assert Client([rig.leader], tokens[0]).caller().name == "acme"
    with (
        repeating(rig, lambda: tokens.append(rig.client.rotate_token("acme").token)) as client,
        pytest.raises(ConflictError, match="another token"),
    ):
        client.rotate_token("acme")
    assert Client([rig.leader], tokens[-1]).caller().name == "acme"


def test_a_packet_whose_answer_was_lost_is_not_sent_again(rig):
    rig.deploy("app", rig.vni())
    with repeating(rig, lambda: None) as client, pytest.raises(UnavailableError, match="may yet have taken"):
        client.send_packet("app", api.TraceRequest(port=1, frame=bytes(64).hex()))


def test_a_wait_does_not_end_while_a_stop_keeps_the_version_from_serving(rig):
    rig.deploy("app", rig.vni())
    rig.client.stop_cluster()
    with pytest.raises(UnavailableError, match="the cluster to start again"):
        rig.client.wait_until_live("app", 1, timeout_s=0)
    rig.client.start_cluster()
    assert rig.client.wait_until_live("app", 1).state == "live"


def test_a_redirect_is_followed_only_to_an_address_that_was_given(rig):
    (follower,) = set(rig.cluster.api) - {rig.leader}
    assert Client([follower, rig.leader], rig.cluster.token).caller().name == "operator"
    with pytest.raises(ForbiddenError, match="gets no token"):
        Client([follower], rig.cluster.token).caller()


def test_a_tenant_carries_on_under_the_next_leader(tmp_path):
    with running_rig(tmp_path) as rig:
        tenant = Client(rig.cluster.api, rig.add_tenant("acme", vni := rig.vni()), patience_s=120)
        assert tenant.apply("app", body(vni)).version == 1
        rig.cluster.signal(signal.SIGKILL, rig.client.cluster().leader)
        assert tenant.restore("app", 1, base_version=1).version == 2


def test_more_threads_than_a_pool_has_connections_leave_a_paused_leader(tmp_path):
    with running_rig(tmp_path) as rig, ThreadPoolExecutor(120) as threads:
        paused = rig.client.cluster().leader
        rig.cluster.signal(signal.SIGSTOP, paused)
        asked = [threads.submit(rig.client.row_chunks, "absent", 1) for _ in range(120)]
        try:
            eventually(lambda: all(each.done() for each in asked))
        finally:
            rig.cluster.signal(signal.SIGCONT, paused)
        assert all(isinstance(each.exception(), NotFoundError) for each in asked)


def test_a_token_that_ends_before_the_repeat_leaves_the_outcome_in_doubt(rig):
    token = rig.add_tenant("rotated", vni := rig.vni())
    with (
        losing_answers(rig.leader, lambda: rig.add_tenant("rotated", vni)) as lossy,
        pytest.raises(ForbiddenError, match="may yet have taken effect"),
    ):
        Client([lossy, rig.leader], token).apply("app", body(vni))
    assert rig.client.deployment("rotated.app").version == 1
