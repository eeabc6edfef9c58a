"""On stock switches, edits, drains and writes lose, mix and reorder nothing, and keep all state."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from finsy.proto import p4r

from benchmarks.writes import faults
from tasuki import api, p4
from tasuki.cluster import running_cluster
from tasuki.cluster.stock_lab import with_stock_switches
from tasuki.errors import InputError
from tasuki.fabric import dump_fabric
from tests.stock_agent.numbering import CELL, FRAME, KNOWN, NAME, P4INFO, Numbering, host
from tests.support import externs
from tests.support.cluster import FABRIC
from tests.support.p4runtime import MODIFY, Controller, connected, document, number
from tests.support.programs import replicating
from tests.support.stock import LABS, short_folder
from tests.support.waiting import eventually

MORE_WRITES_THAN_FIT = 300
"""A table of the probe program has room for 264 rows."""


def test_a_register_and_counters_are_kept_exactly_through_edits_drains_and_reads(rig):
    tenant, owners = Numbering(rig), set()
    with tenant.sending():
        for step in (tenant.edit, lambda: tenant.drain(tenant.owner), lambda: tenant.drain(tenant.relay)) * 2:
            step()
            owners.add(tenant.owner)
            tenant.await_more()
    tenant.await_that_all_is_accounted_for()
    assert tenant.arrivals == [(n, n) for n in range(tenant.sent)] and len(owners) > 1
    counted = [(tenant.sent, tenant.sent * FRAME.size)]
    assert tenant.counts() == {"ingress.by_port": counted, "ingress.hits": counted}
    assert rig.client.registers(NAME)[0].cells == {CELL: tenant.sent}
    deployment = rig.client.deployment(NAME)
    assert deployment.metadata_bytes >= 14 and not (deployment.register_losses or deployment.drops)


def test_a_controller_gets_packet_ins_and_digests_and_writes_rows_and_cells(rig, tmp_path):
    tenant = Numbering(rig)
    controller = rig.stack.enter_context(Controller(rig.stack.enter_context(connected(tmp_path, NAME))))
    controller.bid(1)
    tenant.send(address=9)
    heard = {
        message.WhichOneof("update"): message for message in (controller.receive(), controller.receive())
    }
    assert heard["packet"].packet.payload == FRAME.pack(9, 0, 0)
    assert [each.bitstring for each in heard["digest"].digest.data[0].struct.members] == [b"\x09", b"\x01"]

    rig.client.write(NAME, insert=[host(9)])
    cell = p4r.RegisterEntry(
        register_id=P4INFO.registers[0].preamble.id, index={"index": CELL}, data={"bitstring": number(500)}
    )
    assert controller.write((MODIFY, cell)) == ["OK"]
    tenant.send(address=9)
    controller.send(packet={"payload": FRAME.pack(9, 0, 77)})
    eventually(lambda: len(tenant.arrivals) == 2)
    assert [sorted(each) for each in zip(*tenant.arrivals, strict=True)] == [[1, 77], [500, 501]]
    assert tenant.counts()["ingress.hits"] == [(2, 2 * FRAME.size)]


def test_a_controller_that_sets_the_same_pipeline_again_finds_the_register_and_the_counters_empty(
    rig, tmp_path
):
    tenant = Numbering(rig)
    controller = rig.stack.enter_context(Controller(rig.stack.enter_context(connected(tmp_path, NAME))))
    controller.bid(1)
    with tenant.sending():
        controller.set_pipeline(p4info=P4INFO, p4_device_config=rig.client.program_json(NAME))
        rig.client.write(NAME, insert=[host(KNOWN)])
    eventually(lambda: tenant.arrivals[-1][0] == tenant.sent - 1)
    numbers = [number for _, number in tenant.arrivals]
    before, after = numbers.index(0, 1), numbers[-1] + 1
    assert numbers == [*range(before), *range(after)]
    assert tenant.counts()["ingress.hits"] == [(after, after * FRAME.size)]


def test_no_packet_meets_half_a_write_through_edits_drains_and_crashes(new_lab, tmp_path):
    with short_folder() as folder, ThreadPoolExecutor(3) as pool:
        fabric = with_stock_switches(faults.FABRIC, folder)
        with new_lab(fabric, folder), running_cluster(fabric, tmp_path, restart=False) as cluster:
            tenant, sent_all, heard_all = faults.Tenant(cluster, 0), threading.Event(), threading.Event()
            steps = faults.Faults(cluster, [tenant], seed=0)
            work = [pool.submit(tenant.send, sent_all, 50), pool.submit(tenant.write, sent_all)]
            work.append(pool.submit(tenant.receive, heard_all))
            try:
                for step in (steps.edit, steps.drain, steps.kill_a_switch, steps.pause_a_switch, steps.edit):
                    step()
                    seen = tenant.writes[-1].value
                    eventually(lambda: tenant.arrivals and tenant.arrivals[-1][1] > seen + 3)  # noqa: B023
                sent_all.set()
                eventually(lambda: tenant.arrivals[-1][0] == len(tenant.packets) - 1)
            finally:
                sent_all.set()
                heard_all.set()
            for each in work:
                each.result()
            assert not tenant.broken_promises()


def test_a_writer_that_fills_a_table_with_old_rows_goes_on_and_no_packet_is_lost(new_lab, tmp_path):
    with short_folder() as folder, ThreadPoolExecutor(2) as pool:
        fabric = with_stock_switches(faults.FABRIC, folder)
        with new_lab(fabric, folder), running_cluster(fabric, tmp_path, restart=False) as cluster:
            tenant, sent_all, heard_all = faults.Tenant(cluster, 0), threading.Event(), threading.Event()
            work = [pool.submit(tenant.send, sent_all, 50), pool.submit(tenant.receive, heard_all)]
            try:
                tenant.write(SimpleNamespace(wait=lambda _: len(tenant.writes) > MORE_WRITES_THAN_FIT))
                sent_all.set()
                work[0].result()
                eventually(lambda: len(tenant.arrivals) == len(tenant.packets))
            finally:
                sent_all.set()
                heard_all.set()
            assert not tenant.broken_promises()


@pytest.mark.parametrize("awaited", [0, len(FABRIC.switches)], ids=["started at once", "all agents are back"])
def test_a_planned_stop_keeps_registers_and_counters(rig, awaited):
    tenant = Numbering(rig)
    with tenant.sending():
        tenant.await_more()
    tenant.await_that_all_is_accounted_for()
    before = len(tenant.arrivals)
    rig.client.stop_cluster()
    rig.cluster.signal(signal.SIGKILL, *rig.fabric.switches)
    if awaited:
        eventually(lambda: sum("has restarted" in each.message for each in rig.client.events()) == awaited)
    rig.client.start_cluster()
    eventually(lambda: rig.client.deployment(NAME).state == "live")
    with tenant.sending():
        tenant.await_more()
    tenant.await_that_all_is_accounted_for()
    # Until a switch of its last rack is back, a packet is numbered, and then dropped as `no_path`.
    numbers = [number for _, number in tenant.arrivals]
    numbered = numbers[-1] + 1
    stranded = 0 if awaited else rig.client.deployment(NAME).drops.get("no_path", 0)
    assert numbers == sorted(set(numbers)) and numbers[:before] == list(range(before))
    assert numbered - len(numbers) <= stranded
    assert tenant.counts()["ingress.hits"] == [(numbered, numbered * FRAME.size)]


def test_what_stock_switches_cannot_do_is_refused_by_name(rig):
    tenant = Numbering(rig)
    with pytest.raises(InputError, match="stock: true"):
        rig.client.apply(NAME, tenant.body(stock=None))
    with pytest.raises(api.RefusedError, match="no standby"):
        rig.client.apply(NAME, tenant.body(copies=2))
    metered = {"table_entries": [externs.host(1, meter_config=externs.bursts(1, 1))]}
    other = json.loads(tenant.body(entries=metered, **externs.KEYS))
    for port in other["ports"]:
        port["vni"] += 10
    with pytest.raises(api.RefusedError, match="meters with rates"):
        rig.client.apply("other", json.dumps(other).encode())
    with pytest.raises(InputError, match="cannot be sampled"):
        rig.client.sample_drops(NAME, api.DropSampleRequest())
    with pytest.raises(InputError, match="on its interfaces"):
        rig.client.capture(api.CaptureRequest(node="pod0-leaf0", neighbour="pod0-agg0"))
    with pytest.raises(InputError, match="cannot be changed"):
        rig.client.apply_fabric(dump_fabric(FABRIC))


@pytest.mark.parametrize("new_lab", LABS[:1], indirect=True)
def test_copies_and_passes_are_refused_by_name_and_clones_with_no_session_are_left_out_aloud(rig):
    def apply(statement, entries=None):
        program = json.loads(replicating.document(replicating.simple_program([statement], [])))
        rig.client.apply(
            NAME, document(100, program=program, p4info=None, entries=entries, stock=True, copies=1)
        )

    clone, session = (
        replicating.request(replicating.CLONE),
        {"clone_session_id": 7, "replicas": [{"egress_port": 2}]},
    )
    for feature, *given in (
        ("multicast", p4.Assign(replicating.GROUP, p4.Const(1))),
        ("further passes", replicating.request(replicating.RECIRCULATE)),
        ("further passes", replicating.request(replicating.RESUBMIT)),
        ("clones", clone, {"clone_session_entries": [session]}),
    ):
        with pytest.raises(api.RefusedError, match=f"on a stock switch.*{feature}"):
            apply(*given)
    apply(clone)
    (warning,) = (each for each in rig.client.deployment(NAME).warnings if each.code == "clones_left_out")
    assert "stock switch" in warning.message
