"""On a running cluster, a rack's buffered packets are counted although no leader ever heard of them."""

from tasuki.emulator.device.buffer_notes import BufferNotes
from tasuki.emulator.engine.datagrams import connected_socket
from tests.support.cluster import FABRIC, RACKS, running_rig
from tests.support.network import datagram
from tests.support.programs import samples
from tests.support.waiting import eventually


def test_what_a_rack_buffers_with_no_leader_is_counted_after_its_crash(tmp_path):
    with running_rig(tmp_path) as rig:
        cluster, rack = rig.cluster, RACKS[0]
        rig.deploy("app", vni := rig.vni())
        addresses = cluster.directory().nodes[rack]
        stopped = *cluster.processes("orchestrator"), *FABRIC.endpoints[rack].switches
        for name in stopped:
            cluster.stop(name)

        def has_noted_100_packets() -> bool:
            notes = BufferNotes(addresses.process_probe, rack).inherited
            return [sum(note.buffered.values()) for note in notes] == [100]

        with connected_socket(str(addresses.vxlan)) as host:
            for _ in range(100):
                host.send(datagram(vni, samples.frame(a=1)))
        eventually(has_noted_100_packets)
        cluster.stop(rack)
        for name in (rack, *stopped):
            cluster.start(name)
        eventually(lambda: rig.client.deployment("app").count_gaps)
        assert rig.client.deployment("app").drops == {"switch_failure": 100}
