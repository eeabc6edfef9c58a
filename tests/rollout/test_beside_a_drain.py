"""A drain for maintenance lasts. What is acknowledged before it or beside it still goes live."""

from dataclasses import replace

from tasuki.rollout import AdminState, intent
from tasuki.rollout.draining import claims
from tasuki.rollout.view.jobs import run_here
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import is_live, progress


def test_no_edit_is_acknowledged_that_counts_on_copies_behind_a_drained_switch():
    """Each segment has a copy on the way, and one that only d leads to. No switch has room for two."""
    cluster = Scenario(fabric("wp99 wq99 we99 pe99 qe99 wd99 dy99 dz99", "pqyz", from_rack="w", to_rack="e"))
    cluster.deploy("a", "xy", blocks=9)
    assert all(len(set("pq").intersection(row)) == 1 for row in cluster.leader.state.current("a").hosts)
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: progress(cluster).state == "ready")
    if cluster.submit("a", "uv", blocks=9) is None:
        cluster.until(lambda: is_live(cluster, "a"))


def test_a_detour_for_maintenance_does_not_keep_borrowed_capacity():
    """Only the link from h to t leads round m, and `b` reserves that. `a` has borrowed from `b` elsewhere."""
    cluster = Scenario(fabric("hm3 me9 ht3 te9 hp9 hq9", "pq", a_rack="h", b_rack="t", c_rack="e"))
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("qt")))
    cluster.settle()
    build = cluster.build("b", "x", blocks=9, copies=1, racks=(0, 1))
    cluster.acknowledge("b", build, cluster.propose("b", build, frozenset("m")))
    cluster.until(lambda: cluster.situation.admin_state("q") is AdminState.REPROGRAMMING)

    situation = cluster.leader.reconciler.situation()
    asked = intent.request_maintenance(situation, "m", ("m",), "operator", allow_drops=False)
    draft = replace(situation, state=asked).draft()
    lender = frozenset([cluster.deployment("b").target])
    draft.update_generation(draft.state.current("a"), borrows_from=lender)
    claimed = run_here(claims.claim(draft), cluster.network)
    assert claimed.in_service("m")
