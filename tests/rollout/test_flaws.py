"""Routes are flawed only if the return of some switch, other than the one that they lack, might mend them."""

import pytest

from tasuki.rollout.model.lifecycle import Cause
from tasuki.rollout.routing.router import route_job
from tasuki.rollout.view.flaws import is_flawed
from tests.rollout.scenario import Scenario, small_clos


@pytest.mark.parametrize("lacks", ["an uplink", "a copy"])
def test_a_single_point_of_failure_is_a_flaw_only_once_its_backup_is_back(lacks):
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    deployment, away = cluster.deployment("a"), cluster.situation.draft()
    release = away.state.target(deployment)
    uplinks = cluster.fabric.endpoints[release.chain.service.ports[0].endpoint].switches
    away.transition(uplinks[0] if lacks == "an uplink" else release.hosts[0][0], Cause.CLAIMED)

    detour = route_job(away, deployment, release).run(cluster.network, {})
    assert not is_flawed(away, release, detour)
    assert is_flawed(cluster.situation, release, detour)
