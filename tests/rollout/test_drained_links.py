"""What a dry run and an explanation say of copies when links are drained."""

from types import SimpleNamespace

import pytest

from tasuki.control.views.explanation import explanation
from tasuki.rollout import intent, reconciler
from tests.rollout.test_cornered_segments import hosts
from tests.rollout.test_fabric_changes import Refit
from tests.rollout.test_redundancy import TWO_WAYS, tiny
from tests.simulator.refits import RefittingWorld


def without_links(*links: str, spare_switches: str):
    """Return the dry run's forecast, the hosts before the drain, and the cluster after it."""
    more = "".join(f" x{name}99 y{name}99" for name in spare_switches)
    cluster = Refit(tiny(TWO_WAYS + more, "pq" + spare_switches))
    cluster.deploy("a", "x", pps=1)
    before = hosts(cluster, "a")
    ends = tuple((before[0], other) for other in links)
    forecast = cluster.answer(
        cluster.leader.ask(reconciler.DryRunDrain("m", (), False, ends), lambda _: None)
    )
    RefittingWorld.change(cluster, intent.request_maintenance, "m", (), "o", allow_drops=False, links=ends)
    cluster.wait(20)
    return forecast, before, cluster


@pytest.mark.parametrize(
    ("links", "spare_switches", "is_moved"), [("x", "", False), ("xy", "", False), ("xy", "r", True)]
)
def test_a_dry_run_lists_as_moved_only_the_deployments_whose_copies_move(links, spare_switches, is_moved):
    forecast, before, cluster = without_links(*links, spare_switches=spare_switches)
    assert (set(hosts(cluster, "a")) != set(before)) == is_moved
    assert (forecast.moved, forecast.detoured) == ((("a",), ()) if is_moved else ((), ("a",)))


def test_a_copy_whose_links_are_all_drained_is_not_shown_as_in_service():
    _, (cut_off, other), cluster = without_links("x", "y", spare_switches="")
    needs = SimpleNamespace(tables=(), arrays=())
    segment = SimpleNamespace(tables=(), registers=(), needs=needs, carried=(), carried_bytes=0)
    release = cluster.leader.state.target(cluster.deployment("a"))
    (shown,) = explanation(cluster.situation, release, SimpleNamespace(segments=[segment])).segments
    assert {host.switch: host.in_service for host in shown.hosts} == {cut_off: False, other: True}
