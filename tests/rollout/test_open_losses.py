"""Where writes or packets are still lost, or packets get an old version.

Each is in docs/reference/known-issues.md.
"""

from dataclasses import replace

import pytest

from tasuki.rollout import AdminState, intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive, send_across
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle
from tests.simulator.tenants import MODEL
from tests.support.known_issues import expect_once_mended, known_issue


@pytest.mark.parametrize(
    "has_blocked_drain",
    [False, pytest.param(True, marks=known_issue("No route is expected of a switch in a drain."))],
)
def test_packets_are_buffered_while_their_only_host_loads_after_a_crash(has_blocked_drain):
    made = fabric("wm9 mh9 hn9 ne9", "h", from_rack="w", to_rack="e")
    slow = replace(made.switches["h"], model=replace(MODEL, reprogram_ms=4000))
    cluster = Scenario(replace(made, switches=made.switches | {"h": slow}))
    cluster.deploy("a", "x", copies=1)
    if has_blocked_drain:
        cluster.change(intent.request_maintenance, "m", ("h",), "operator", allow_drops=False)
    cluster.wait(3)
    assert cluster.situation.admin_state("h") is not AdminState.DRAINED
    assert all_arrive(cluster)
    cluster.fail_node("h", "kill", 0.3)
    cluster.wait(2)
    sent = send_across(cluster, 20)
    idle(cluster, 10)
    assert all_arrive(cluster)
    expect_once_mended(all(packet.delivered for packet in sent))
