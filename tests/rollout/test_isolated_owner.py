"""A register's owner loses every link while its standby keeps only the cells, and cannot run packets."""

import pytest

from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive, cut_links
from tests.rollout.test_keepers import REGISTER, holders, losses
from tests.rollout.test_order import on_spines


@pytest.fixture
def cluster() -> Scenario:
    """The leader still reaches the owner, and has had time to rebuild the copies."""
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    assert all_arrive(cluster)
    owner, standby = holders(cluster)
    cluster.note_failure()
    cluster.kill(standby)
    cluster.wait(2)
    assert cluster.leader.state.current("a").routing.cells_only
    cut_links(cluster, owner, cluster.fabric.neighbours[owner])
    cluster.wait(25)
    return cluster


def test_flows_return_on_a_rebuilt_copy_with_the_standbys_cells(cluster):
    assert all_arrive(cluster)
    cluster.wiring.cut.clear()
    for dead in cluster.fabric.switches.keys() - cluster.wiring.processes.keys():
        cluster.wiring.start(dead)
    cluster.settle()
    assert all_arrive(cluster)
    # The old owner counted a packet after the cut. It had no receipt for that, and must never let it out.
    counted = zip(cluster.promises.seen[REGISTER], cluster.promises.met[REGISTER], strict=True)
    shown = [count for count, packet in counted if packet.delivered]
    assert shown == sorted(set(shown))
    assert set(cluster.promises.seen[REGISTER]) == set(range(1, shown[-1] + 1))
    assert not losses(cluster)


def test_an_edit_goes_live(cluster):
    assert cluster.submit("a", "X", entries="new") is None
    cluster.wait(15)
    assert cluster.deployment("a").live_version == 2
    assert not losses(cluster)
