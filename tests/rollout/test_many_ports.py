"""A failure costs the leader time with a deployment's ports, and not with their square."""

import sys
from dataclasses import replace

from tasuki.rollout.routing import buffering
from tests.rollout.scenario import Scenario, small_clos


def steps_to_find_the_pickups(ports: int) -> int:
    cluster = Scenario(small_clos())
    build = cluster.build("a", "x")
    given = build.chain.service.ports
    more = (replace(given[n % 2], port=10 + n, vni=1000 + n) for n in range(ports - len(given)))
    service = replace(build.chain.service, ports=(*given, *more))
    cluster.answer(cluster.send_version("a", replace(build, chain=replace(build.chain, service=service))))
    cluster.until(lambda: cluster.leader.state.current("a"))
    cluster.wait(1)
    cluster.fail_node(given[1].endpoint, "kill", 100)
    cluster.until(lambda: given[1].endpoint in cluster.situation.observed.down)
    situation, steps = cluster.situation, 0

    def count(*_):
        nonlocal steps
        steps += 1
        return count

    sys.settrace(count)
    try:
        found = buffering.pickups(situation, "a", situation.state.release(cluster.deployment("a").serving))
    finally:
        sys.settrace(None)
    assert len(found) >= ports // 2
    return steps


def test_four_times_the_ports_take_four_times_the_steps_to_find_where_packets_wait():
    assert steps_to_find_the_pickups(32) < 5 * steps_to_find_the_pickups(8)
