"""On a running cluster, a rack's buffered packets are counted although no leader ever heard of them."""

from pathlib import Path

from tasuki.emulator.engine.datagrams import connected_socket
from tests.support.cluster import FABRIC, RACKS, running_rig
from tests.support.network import datagram
from tests.support.programs import samples
from tests.support.waiting import eventually


def unread_bytes(port: int) -> int:
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    return sum(int(row[4].split(":")[1], 16) for row in rows if int(row[1].split(":")[1], 16) == port)


def test_what_a_rack_buffers_with_no_leader_is_counted_after_its_crash(tmp_path):
    with running_rig(tmp_path) as rig:
        cluster, rack = rig.cluster, RACKS[0]
        rig.deploy("app", vni := rig.vni())
        address = cluster.directory().nodes[rack].vxlan
        stopped = *cluster.processes("orchestrator"), *FABRIC.endpoints[rack].switches
        for name in stopped:
            cluster.stop(name)
        with connected_socket(str(address)) as host:
            for _ in range(100):
                host.send(datagram(vni, samples.frame(a=1)))
        eventually(lambda: not unread_bytes(address.port))
        cluster.stop(rack)
        for name in (rack, *stopped):
            cluster.start(name)
        eventually(lambda: (shown := rig.client.deployment("app")).drops and not shown.unknown_fate)
        shown = rig.client.deployment("app")
        assert (shown.entered, shown.drops, shown.count_gaps) == (100, {"switch_failure": 100}, 1)
