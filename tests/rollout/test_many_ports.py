"""A failure costs the leader time with a deployment's ports, and not with their square."""

import sys
from dataclasses import replace

from tasuki.control import views
from tasuki.rollout.routing import buffering
from tasuki.rollout.routing.harms import NO_ROUTES, newly_stranded
from tests.rollout.scenario import Scenario, small_clos
from tests.support.known_issues import expect_once_mended, known_issue


def with_a_rack_down(ports: int) -> Scenario:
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
    return cluster


def steps_to_find_the_pickups(ports: int) -> int:
    cluster = with_a_rack_down(ports)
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


@known_issue("The leader lists each stranded pair of ports on its event loop.")
def test_the_reasons_for_a_rack_that_is_down_are_no_more_than_the_ports():
    cluster = with_a_rack_down(8)
    cluster.until(lambda: cluster.leader.state.current("a").routing.stranded)
    expect_once_mended(len(cluster.leader.state.current("a").routing.stranded) <= 8)


def test_the_stranded_pairs_are_gone_through_once_however_many_steps_and_reads_ask():
    cluster = with_a_rack_down(8)
    cluster.until(lambda: cluster.leader.state.current("a").routing.stranded)
    situation, deployment = cluster.situation, cluster.deployment("a")
    routing, release = situation.state.current("a").routing, situation.state.target(deployment)
    counts, racks = views.PacketCounts().of(situation, situation.state), situation.silent_endpoints()
    for ask in (
        lambda: newly_stranded(NO_ROUTES, routing),
        lambda: release.excusing(routing, racks),
        lambda: _stranded_in_the_status(situation, deployment, counts)[0],
    ):
        assert ask() is ask()


def _stranded_in_the_status(situation, deployment, counts):
    return views.deployment(situation, deployment, counts, None).stranded
