"""The benchmarks' own shell round the reconciler, which nothing else would show to be broken."""

import random

from benchmarks.creep import scale
from benchmarks.creep.cluster import Cluster
from tasuki.workload import clos


def test_instant_nodes_take_first_deployments_edits_and_a_drain(request):
    rng, fabric = random.Random(1), clos(pods=4, racks=4, planes=2, spines=3)
    cluster, chains = Cluster(fabric), scale.draw_programs(rng, fabric, 4, small=True)
    request.addfinalizer(cluster.close)
    assert scale.roll_out(cluster, chains, 0).startswith("4 of 4 live")
    assert scale.roll_out(cluster, list(scale.edits_of(chains, [0, 1, 0], rng)), 1).startswith("3 of 3 live")
    assert scale.drain(cluster, rng).startswith("3 of 3 drained")
    cluster.wait(scale.REST_S)
    assert [bool(each.keepers) for each in cluster.state.generations.values()] == [False] * 4
    assert not any(each.register_losses for each in cluster.state.totals.values())
