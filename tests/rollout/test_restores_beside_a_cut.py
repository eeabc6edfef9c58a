"""A restore does not forget that a cut-off rack may go on with the routes that the restore has ended."""

import pytest

from tasuki.rollout.wishes import intent
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_open_waits import Writing
from tests.rollout.test_partitions import cut_off, heal, idle, progress
from tests.rollout.test_stops import restore


def restored_beside_a_cut_off_machine(restores: int) -> Writing:
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    idle(cluster, 1)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    for _ in range(restores):
        restore(cluster)
        idle(cluster, 12)
    return cluster


def kill_the_rack(cluster: Writing) -> None:
    cluster.out_of_reach.discard("z-rack")
    cluster.kill("z-rack")


@pytest.mark.parametrize(("restores", "ending"), [(1, heal), (2, heal), (1, kill_the_rack)])
def test_writes_and_edits_are_not_called_live_at_the_cut_off_rack(restores, ending):
    cluster = restored_beside_a_cut_off_machine(restores)
    cluster.leader.write("a", {("repeated", 0): 1})
    idle(cluster, 2)
    assert (cluster.leader.asked, cluster.promises.answered["a"]) == ({}, 0)
    assert {rack for (_, rack, _), live in cluster.promises.answered_at.items() if live} == {
        "x-rack",
        "y-rack",
    }
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 2)) is None
    idle(cluster, 10)
    shown = cluster.deployment("a")
    assert (shown.live_version, shown.reachable_version, shown.unreachable_ports) == (1, 2, (3,))
    ending(cluster)
    idle(cluster, 10)
    assert (cluster.deployment("a").live_version, cluster.leader.open("a").feeding.live) == (2, 1)


def test_a_cut_off_switch_is_not_called_drained():
    cluster = restored_beside_a_cut_off_machine(1)
    cluster.change(intent.request_maintenance, "m", ("z-leaf1",), "operator", allow_drops=False)
    idle(cluster, 10)
    assert [reason.code for reason in progress(cluster).blocked["z-leaf1"]] == ["out_of_reach"]
