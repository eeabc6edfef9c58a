"""A register keeps its cells through edits of its width, its size and its presets, on a real cluster."""

import json
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import pytest

from tasuki import api, p4
from tests.support.cluster import Rig, deployment, running_rig
from tests.support.programs import samples
from tests.support.waiting import PATIENCE_S, eventually

FLOWS = 4
COUNT = p4.Field("m", "count")


def program(width_bits: int, size: int, *, signed: bool, is_used: bool) -> p4.Program:
    """Counts a packet in the cell that `a` names, and shows the count."""
    counting = (
        p4.ReadRegister(COUNT, "counts", samples.A),
        p4.Assign(COUNT, p4.op("+", COUNT, 1)),
        p4.WriteRegister("counts", samples.A, COUNT),
    )
    showing = (
        p4.Assign(samples.OUT, COUNT),
        p4.Count("seen", samples.A),
        p4.Assign(p4.EGRESS_SPEC, p4.Const(2)),
    )
    plain = samples.program([samples.step("count", *counting * is_used, *showing)])
    metadata = replace(samples.header("m", metadata=True), fields={"count": p4.FieldType(width_bits, signed)})
    arrays = p4.Array("counts", "register", size, width_bits), p4.Array("seen", "counter", size)
    return replace(
        plain,
        headers=plain.headers | {"m": metadata},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
        arrays={array.name: array for array in arrays},
    )


@dataclass
class Tenant:
    rig: Rig
    vni: int
    host: socket.socket

    def document(self, width_bits, size, presets=None, *, signed=False, is_used=True, copies=2) -> bytes:
        given = [{"register": "counts", "index": index, "value": v} for index, v in (presets or {}).items()]
        source = json.loads(p4.dump_program(program(width_bits, size, signed=signed, is_used=is_used)))
        keys = {
            "program": source,
            "entries": {"register_entries": given},
            "copies": copies,
            "accept_loss": True,
        }
        deliver_to = "{}:{}".format(*self.host.getsockname())
        return json.dumps(deployment(self.vni, deliver_to=deliver_to, **keys)).encode()

    def deploy(self, *shape, **keys) -> api.Acknowledgement:
        acknowledged = self.rig.client.apply("app", self.document(*shape, **keys))
        self.rig.client.wait_until_live("app", acknowledged.version)
        return acknowledged

    def count(self, flow: int) -> int:
        self.rig.send(self.vni, samples.frame(a=flow))
        return samples.out_of(p4.PacketOutcome(2, self.host.recv(2048)[8:]))

    @property
    def register(self) -> api.Register:
        return self.rig.client.registers("app")[0]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def tenant(rig):
    with socket.socket(type=socket.SOCK_DGRAM) as host:
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        yield Tenant(rig, rig.vni(), host)
    rig.clear()


def test_no_count_is_lost_or_repeated_while_a_register_changes_under_traffic(tenant):
    done, client = threading.Event(), tenant.rig.client

    def send() -> int:
        rounds = 0
        while not done.is_set():
            rounds += 1
            assert [tenant.count(flow) for flow in range(FLOWS)] == [rounds] * FLOWS
            time.sleep(0.001)
        return rounds

    tenant.deploy(20, 8, {7: 1})
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        try:
            for shape in [(32, 8), (100, 5000), (24, 8), (24, 8, {7: 2}), (64, 9, {7: 2, 8: 3})]:
                tenant.deploy(*shape)
            client.wait_until_live("app", client.restore("app", 5).version)
        finally:
            done.set()
    rounds = sending.result()
    assert tenant.register.cells == {**dict.fromkeys(range(FLOWS), rounds), 7: 2}
    assert [cell.packets for cell in client.counters("app").arrays["seen"]] == [rounds] * FLOWS
    assert client.deployment("app").register_losses == 0


def test_what_an_edit_loses_is_named_before_and_after_and_the_rest_is_cast(tenant):
    client = tenant.rig.client
    tenant.deploy(16, 8, {0: 0x1FE, 7: 9})
    assert tenant.count(0) == 0x1FF
    planned = client.plan("app", narrower := tenant.document(8, 4)).warnings
    named = [("cells_lost", ("seen",)), ("cells_lost", ("counts",)), ("bits_lost", ("counts",))]
    assert [(each.code, each.subjects) for each in planned] == named
    for _ in range(2):
        assert client.apply("app", narrower, idempotency_key="narrower").warnings == planned
    assert client.wait_until_live("app", 2).warnings == planned
    assert tenant.register.cells == {0: 0xFF}
    assert not tenant.deploy(16, 8).warnings
    assert tenant.register.cells == {0: 0xFF}


def test_a_counters_lost_cells_come_back_with_their_counts_as_the_warning_says(tenant):
    tenant.deploy(16, 8)
    assert [tenant.count(7) for _ in range(2)] == [1, 2]
    warnings = {each.subjects: each.message for each in tenant.deploy(16, 4).warnings}
    assert "is kept" in warnings["seen",]
    assert "is kept" not in warnings["counts",]
    tenant.deploy(16, 8)
    assert tenant.count(7) == 1
    assert [(cell.index, cell.packets) for cell in tenant.rig.client.counters("app").arrays["seen"]] == [
        (7, 3)
    ]


def test_a_signed_register_is_extended_with_its_sign(tenant):
    tenant.deploy(8, 4, {0: -5, 1: 5}, signed=True)
    tenant.count(0)
    tenant.deploy(16, 4, {0: -5, 1: 5}, signed=True)
    assert tenant.register.cells == {0: 2**16 - 4, 1: 5}


def test_a_changed_preset_sets_its_cell_and_no_other(tenant):
    tenant.deploy(16, 8, {0: 10, 1: 20, 2: 30})
    assert [tenant.count(flow) for flow in range(4)] == [11, 21, 31, 1]
    tenant.deploy(16, 8, {0: 10, 1: 50})
    assert [tenant.count(flow) for flow in range(4)] == [12, 51, 1, 2]


def test_a_version_that_never_served_changes_nothing(tenant):
    client = tenant.rig.client
    tenant.deploy(16, 8, {7: 0x100})
    assert tenant.count(7) == 0x101
    client.pause("app")
    client.apply("app", tenant.document(8, 4, {0: 1}))
    undone = client.restore("app", 1)
    client.resume("app")
    client.wait_until_live("app", undone.version)
    assert tenant.register.cells == {7: 0x101}


@pytest.mark.parametrize("copies", [1, 2])
def test_cells_that_a_stop_saved_are_converted_by_the_version_that_was_waiting(tenant, copies):
    client = tenant.rig.client
    tenant.deploy(8, 4, {0: 10, 1: 20}, copies=copies)
    assert [tenant.count(flow) for flow in range(3)] == [11, 21, 1]
    client.pause("app")
    client.apply("app", tenant.document(70, 9, {0: 10, 1: 50}, copies=copies))
    client.stop_cluster()
    client.resume("app")
    client.start_cluster()
    client.wait_until_live("app", 2)
    assert [tenant.count(flow) for flow in range(3)] == [12, 51, 2]


def test_cells_that_were_stored_while_unused_are_converted_when_they_are_used_again(tenant):
    tenant.deploy(8, 4, {0: 10, 1: 20})
    assert [tenant.count(flow) for flow in range(3)] == [11, 21, 1]
    tenant.deploy(16, 4, {0: 10, 1: 50}, is_used=False)
    tenant.deploy(70, 9)
    assert [tenant.count(flow) for flow in range(3)] == [12, 51, 2]


def test_a_standby_takes_over_in_the_new_shape(tenant):
    tenant.deploy(8, 4, {0: 254, 1: 20})
    assert [tenant.count(flow) for flow in range(2)] == [255, 21]
    tenant.deploy(16, 9, {0: 254, 1: 50})
    assert [tenant.count(flow) for flow in (0, 1, 8)] == [256, 51, 1]
    owner = tenant.register.owner
    tenant.rig.cluster.signal(signal.SIGKILL, owner)
    eventually(lambda: tenant.register.owner != owner)
    assert [tenant.count(flow) for flow in (0, 1, 8)] == [257, 52, 2]
