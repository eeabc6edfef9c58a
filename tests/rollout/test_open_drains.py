"""Drains that are still refused needlessly, or granted before every backup is in place.

Each is in docs/reference/known-issues.md.
"""

import pytest

from tasuki.rollout import AdminState, intent
from tasuki.rollout.operations.health import health_of
from tests.rollout.scenario import Scenario
from tests.rollout.test_cornered_segments import hosts
from tests.rollout.test_crowding import packed_in_pairs
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.rollout.test_redundancy import TWO_WAYS, tiny, try_draining_links
from tests.rollout.test_route_entries import with_entries
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A detour needs a copy that the drained links leave in reach.")
def test_a_drain_of_the_last_links_of_both_holders_is_accepted_if_other_switches_have_room():
    cluster = Scenario(tiny(TWO_WAYS + " xr99 yr99 xs99 ys99", "pqrs"))
    cluster.deploy("a", "X", pps=1)
    links = [holder + relay for holder in hosts(cluster, "a") for relay in "xy"]
    expect_once_mended(not try_draining_links(cluster, *links).reasons)


@pytest.mark.parametrize(
    "route_entries",
    [16, pytest.param(2, marks=known_issue("Backups are judged by the graph, not by routes."))],
)
def test_a_drain_that_is_granted_leaves_a_backup_within_min_copies(route_entries):
    """Packets run from p or q by way of m or n. Without m, only o can back n up."""
    made = fabric("pm9 qm9 pn9 qn9 po9 qo9", "pq", from_rack="pq", to_rack="mno")
    cluster = Scenario(with_entries(made, o=route_entries))
    cluster.deploy("a", "x", min_copies=2, pps=1)
    assert health_of(cluster.situation, cluster.deployment("a")).grade == "healthy"
    is_granted = drain(cluster, ["m"]).state == "ready"
    cluster.wait(3)
    reasons = {reason.code for reason in health_of(cluster.situation, cluster.deployment("a")).reasons}
    expect_once_mended(not is_granted or "single_failure" not in reasons)


@known_issue("A drain does not wait for a spare whose room others have yet to leave.")
def test_a_drain_leaves_two_copies_if_the_spare_has_room_once_others_have_moved():
    world = packed_in_pairs([9, 3, 6, 6, *[9] * 13])
    drained = min(world.leader.state.target(world.deployment("a")).switches)

    def copies() -> int:
        return len(set(world.leader.state.current("a").hosts[0]) - {drained})

    world.change(intent.request_maintenance, "m", (drained,), "operator", allow_drops=False)
    world.until(lambda: world.situation.admin_state(drained) is AdminState.DRAINED)
    copies_at_the_grant = copies()
    world.until(lambda: copies() == 2)
    expect_once_mended(copies_at_the_grant == 2)
