"""A short run of the recorded check of writes: see benchmarks/writes/faults.py."""

from benchmarks.writes import faults
from tasuki.cluster import running_cluster


def test_no_packet_meets_half_a_write_or_misses_one_while_leaders_and_switches_fail(tmp_path):
    with running_cluster(faults.FABRIC, tmp_path, orchestrators=3, restart=False) as cluster:
        [tenant], _ = faults.record(cluster, tenants=1, leader_kills=4, pps=500, seed=0)
        assert len({value for _, value, _ in tenant.arrivals}) > 20
        assert not tenant.broken_promises()
