"""Rollouts wait for a register whose cells are between holders, and never wait for each other in a circle."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.rollout import intent
from tasuki.rollout.routing.flips import release_to_run
from tests.rollout.scenario import Scenario, observed_with
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import holders, pause


def test_another_build_does_not_take_over_while_an_owner_awaits_its_cells():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "xY", entries="new") is None
    situation = cluster.situation.draft()
    situation.update_deployment(cluster.deployment("a"), paused=False)
    deployment = situation.state.deployments["a"]
    assert release_to_run(situation, deployment) == deployment.target

    owner, number = holders(cluster, "a:r1")[0], situation.state.current("a").number
    report = situation.observed.reports[owner]
    awaiting = {**report.generations, number: replace(report.generations[number], confirmed=frozenset())}
    report = structs.replace(report, sequence=report.sequence + 1, generations=awaiting)
    situation = replace(situation, observed=observed_with(situation, {owner: report}))
    assert release_to_run(situation, deployment) == deployment.serving


@pytest.mark.parametrize(("own", "shared"), [("pq", "rs"), ("pr", "qs")])
def test_a_rebuild_does_not_wait_for_the_switch_that_keeps_the_only_cells_in_reach(own, shared):
    links = " ".join(f"{a}{b}99" for a in "wepqrs" for b in "pqrs" if a < b or a == "w")
    cluster = Scenario(fabric(links, "pqrs", left="w", right="e"))
    for name, segments, avoid in (("a", "X", shared), ("b", "x", own)):
        build = cluster.build(name, segments, blocks=2)
        cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(avoid)))
        cluster.settle()
    cluster.wiring.kill(holders(cluster)[1])
    cluster.wait(2)
    owner, stand_in = holders(cluster)
    assert stand_in in shared
    pause(cluster, [owner])
    cluster.wait(25)
    assert all_arrive(cluster)
