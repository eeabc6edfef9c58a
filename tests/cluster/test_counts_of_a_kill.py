"""Counts that nobody has read outlast the killing of every process, the supervisor included."""

from contextlib import ExitStack
from pathlib import Path

import pytest

from tasuki.emulator.engine.datagrams import connected_socket
from tasuki.system.shared_files import has_room_for_counts
from tests.cluster.test_planned_stop import with_a_written_register
from tests.cluster.test_register_logs import kill_everything
from tests.p4runtime.test_counters import count, seen
from tests.p4runtime.test_leader_changes import deployed
from tests.support.cluster import RACKS, running_rig
from tests.support.network import datagram
from tests.support.p4runtime import frame
from tests.support.waiting import eventually


def is_asleep(pid: int) -> bool:
    return all("State:\tS" in each.read_text() for each in Path(f"/proc/{pid}/task").glob("*/status"))


@pytest.mark.skipif(not has_room_for_counts(), reason="/dev/shm is small")
def test_counters_and_packet_counts_outlast_their_nodes_and_the_supervisor(tmp_path):
    with ExitStack() as stack:
        with with_a_written_register(tmp_path) as (supervisor, rig):
            count(switch := deployed(rig, stack), 1).close()
            rig.cluster.stop("orchestrator-0")
            address = rig.cluster.directory().nodes[RACKS[0]].vxlan
            with connected_socket(str(address)) as host:
                for _ in range(4):
                    host.send(datagram(switch.vni, frame(1, cell=3)))
                    switch.delivered()
            # A kill between a delivery and its count would rightly leave that packet's fate unknown.
            eventually(lambda: all(is_asleep(rig.cluster.processes()[rack].pid) for rack in RACKS))
            kill_everything(supervisor, rig)
        with running_rig(tmp_path / "state") as switch.rig:
            client = switch.rig.client
            eventually(lambda: (now := client.deployment(switch.name)).count_gaps and not now.unknown_fate)
            shown = client.deployment(switch.name)
            assert (shown.entered, shown.delivered, shown.drops) == (5, 5, {})
            assert (seen(switch), client.counters(switch.name).losses) == (5, 0)
