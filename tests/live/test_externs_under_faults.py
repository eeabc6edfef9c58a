"""Rates hold, digests come and only idle rows time out, while switches and leaders fail."""

import contextlib
import signal
import socket
import threading
import time
from collections import Counter

import grpc
import pytest

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import running_cluster
from tasuki.forwarding.packets import VXLAN_HEADER_BYTES, vxlan_header
from tests.support import externs
from tests.support.cluster import FABRIC, RACKS
from tests.support.externs import GREEN, RED, bursts, frame, host
from tests.support.p4runtime import Controller, connected, document
from tests.support.waiting import eventually

VNI, BURST, RATE = 100, 20, 50
METERED, BUSY, SILENT, STRANGER = 1, 2, 3, 0x100
BUSY_TIMEOUT_S = 2
ENTRIES = {
    "table_entries": [
        host(METERED, meter_config=bursts(BURST, BURST)),
        host(BUSY, idle_timeout_ns=BUSY_TIMEOUT_S * 10**9),
        host(SILENT, idle_timeout_ns=10**8),
    ],
    "meter_entries": [
        {
            "meter": "ingress.cell_rates",
            "index": 1,
            "config": {"cir": RATE, "cburst": BURST, "pir": RATE, "pburst": BURST},
        }
    ],
    "digest_entries": [{"digest": "stranger_t"}],
}


class Tenant:
    """Sends to three rows without a pause, and notes all that its host and its controller get."""

    def __init__(self, client: Client, receiver: socket.socket, controller: Controller) -> None:
        self._receiver, self._controller = receiver, controller
        address, port = client.endpoint(RACKS[0]).vxlan.split(":")
        self._endpoint = address, int(port)
        self.stranger, self.is_done = STRANGER, threading.Event()
        self.row_colours, self.cell_colours = Counter(), Counter()
        self.busy_hits_s: list[tuple[float, float]] = []  # when each was sent, and when it arrived
        self.learned: set[int] = set()
        self.idle_s: dict[int, list[float]] = {BUSY: [], SILENT: []}

    def send(self) -> None:
        while not self.is_done.wait(0.004):
            for sent in (frame(METERED), frame(BUSY, cell=1), frame(self.stranger)):
                self._receiver.sendto(vxlan_header(VNI) + sent + time.time_ns().to_bytes(8), self._endpoint)

    def receive(self) -> None:
        while not self.is_done.is_set():
            with contextlib.suppress(TimeoutError):
                got = self._receiver.recv(2048)[VXLAN_HEADER_BYTES:]
                address, found = int.from_bytes(got[:6]), externs.findings_in(got)
                if address == METERED:
                    self.row_colours[found.row_colour] += 1
                elif address == BUSY:
                    self.cell_colours[found.cell_colour] += 1
                    self.busy_hits_s.append((int.from_bytes(got[-8:]) / 1e9, time.time()))

    def listen(self) -> None:
        with contextlib.suppress(grpc.RpcError, StopIteration):
            while True:
                message = self._controller.receive()
                self.learned.update(
                    int.from_bytes(d.struct.members[0].bitstring) for d in message.digest.data
                )
                for entry in message.idle_timeout_notification.table_entry:
                    at_s = message.idle_timeout_notification.timestamp / 1e9
                    self.idle_s[int.from_bytes(entry.match[0].lpm.value)].append(at_s)

    def see_everything_work(self) -> None:
        self.stranger += 1
        row_reds, cell_reds, notifications = (
            self.row_colours[RED],
            self.cell_colours[RED],
            len(self.idle_s[SILENT]),
        )
        eventually(lambda: self.stranger in self.learned and len(self.idle_s[SILENT]) > notifications + 1)
        eventually(
            lambda: self.row_colours[RED] > row_reds + BURST and self.cell_colours[RED] > cell_reds + BURST
        )


@pytest.fixture
def running(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(running_cluster(FABRIC, tmp_path, orchestrators=2, restart=False))
        client = stack.enter_context(Client.from_state(tmp_path))
        receiver = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(0.1)
        body = document(
            VNI, deliver_to="{}:{}".format(*receiver.getsockname()), entries=ENTRIES, **externs.KEYS
        )
        client.wait_until_live("tenant", client.apply("tenant", body).version)
        controller = stack.enter_context(Controller(stack.enter_context(connected(tmp_path, "tenant"))))
        controller.bid(1)
        tenant = Tenant(client, receiver, controller)
        for work in (tenant.send, tenant.receive, tenant.listen):
            (thread := threading.Thread(target=work)).start()
            stack.callback(thread.join)
        stack.callback(controller.close)
        stack.callback(tenant.is_done.set)
        yield cluster, client, tenant


def owner_of_buckets(client: Client) -> str:
    (register,) = (each for each in client.registers("tenant") if each.name.endswith("host_rates"))
    return register.owner


def test_meters_digests_and_time_outs_outlast_a_drain_a_dead_leader_and_a_dead_owner(running):
    cluster, client, tenant = running
    tenant.see_everything_work()

    client.drain("owner", api.MaintenanceRequest(switches=[owner_of_buckets(client)]))
    eventually(lambda: client.maintenance("owner").state == "ready")
    tenant.see_everything_work()
    client.undrain("owner")

    cluster.signal(signal.SIGKILL, client.cluster().leader)
    tenant.see_everything_work()
    assert tenant.row_colours[GREEN] == BURST

    cluster.signal(signal.SIGKILL, dead := owner_of_buckets(client))
    eventually(lambda: owner_of_buckets(client) != dead)
    tenant.see_everything_work()
    tenant.is_done.set()

    # A crash may lose the latest writes to a register, which at worst fills its buckets once.
    lasted_s = time.time() - tenant.busy_hits_s[0][0]
    assert tenant.row_colours[GREEN] <= 2 * BURST
    assert tenant.cell_colours[GREEN] <= 2 * BURST + RATE * (lasted_s + 1)
    for notified_s in tenant.idle_s[BUSY]:
        earlier = [
            sent_s for sent_s, arrived_s in tenant.busy_hits_s if arrived_s < notified_s - BUSY_TIMEOUT_S / 2
        ]
        assert notified_s - max(earlier, default=0) >= BUSY_TIMEOUT_S
