"""The client finds the leader, keeps its token to the cluster, and never does a thing twice."""

import signal
import socket
import socketserver
import threading
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

from tasuki.client import Client
from tasuki.errors import ForbiddenError, NotFoundError, UnavailableError
from tests.support.cluster import body, running_rig


@contextmanager
def losing_answers(leader):
    """An address that passes each request on, waits until it has been answered, and hangs up instead."""
    address = urlsplit(leader)

    class Relay(socketserver.StreamRequestHandler):
        def handle(self):
            head = b"".join(iter(self.rfile.readline, b"\r\n"))
            length = head.lower().partition(b"content-length:")[2].partition(b"\r")[0]
            with socket.create_connection((address.hostname, address.port)) as onward:
                onward.sendall(head + b"\r\n" + self.rfile.read(int(length or 0)))
                onward.recv(1)

    with socketserver.TCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield "http://{}:{}".format(*server.server_address)
        server.shutdown()


def test_connections_are_probed_since_a_machine_that_loses_power_closes_none(rig):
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
