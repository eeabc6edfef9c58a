"""A deleted deployment's registers and counters come back as its last packet left them."""

import signal
from concurrent.futures import ThreadPoolExecutor

from tests.shards.test_live_arrays import counted
from tests.support.cluster import RACKS
from tests.support.programs.oversized import counting_program, frame, shown_in
from tests.support.waiting import eventually

CELLS = 7, 5999
"""They are in two slices."""


def undelete(tenant) -> None:
    client = tenant.rig.client
    client.wait_until_live("app", client.undelete("app").version)


def losses(tenant) -> tuple[int, int]:
    client = tenant.rig.client
    return client.deployment("app").register_losses, client.counters("app").losses


def test_a_deletion_under_traffic_keeps_the_write_and_the_count_of_every_delivered_packet(tenant):
    """Each packet shows the count that it has made, so one that was forgotten would be shown twice."""
    rig, shown = tenant.rig, []
    tenant.deploy(counting_program(6000))

    def receive_until_one_for_cell_0() -> None:
        while (delivered := tenant.host.recv(2048)[8:])[:2] != frame(0)[:2]:
            shown.append(shown_in(delivered))

    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(receive_until_one_for_cell_0)
        rig.send(tenant.vni, frame(5999), endpoint=RACKS[0])
        eventually(lambda: shown)
        returning = pool.submit(lambda: (rig.client.delete("app"), undelete(tenant)))
        while not returning.done():
            rig.send(tenant.vni, frame(5999), endpoint=RACKS[0])
            rig.client.deployments()
        returning.result()
        rig.send(tenant.vni, frame(5999), endpoint=RACKS[0])
        eventually(lambda: rig.send(tenant.vni, frame(0), endpoint=RACKS[0]) or receiving.done())
        receiving.result()
    count = rig.client.registers("app")[0].cells[5999]
    assert len(set(shown)) == len(shown) <= count
    assert (counted(tenant)[5999], losses(tenant)) == (count, (0, 0))


def test_cells_of_an_unused_register_come_back_after_a_deletion_in_a_stop(tenant):
    client = tenant.rig.client
    tenant.deploy(counting_program(6000))
    assert list(map(tenant.shown, CELLS)) == [1, 1]
    tenant.deploy(counting_program(6000, is_used=False))
    client.stop_cluster()
    client.delete("app")
    client.start_cluster()
    undelete(tenant)
    tenant.deploy(counting_program(6000))
    assert (list(map(tenant.shown, CELLS)), losses(tenant)) == ([2, 2], (0, 0))


def test_the_next_leader_reads_what_a_deleted_deployments_switches_have_kept(tenant):
    """A rack stands still, so that the routes cannot close before the leader has died."""
    client, cluster = tenant.rig.client, tenant.rig.cluster
    tenant.deploy(counting_program(6000))
    assert list(map(tenant.shown, CELLS)) == [1, 1]
    leader = client.cluster().leader
    cluster.signal(signal.SIGSTOP, RACKS[0])
    try:
        client.delete("app")
        cluster.signal(signal.SIGKILL, leader)
    finally:
        cluster.signal(signal.SIGCONT, RACKS[0])
    undelete(tenant)
    assert (list(map(tenant.shown, CELLS)), counted(tenant)) == ([2, 2], dict.fromkeys(CELLS, 2))
