"""A paused version does not keep the one that serves from being rebuilt."""

from dataclasses import replace
from functools import partial

import pytest

from tasuki.rollout import intent
from tasuki.rollout.admitting.place_jobs import ReleaseMove
from tasuki.rollout.background import trading
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive
from tests.simulator.tenants import MODEL


@pytest.mark.parametrize("blocks", [5, 8], ids=["beside it", "in its place"])
@pytest.mark.parametrize("is_resumed_first", [False, True])
def test_a_paused_deployment_is_rebuilt_in_the_room_of_the_version_that_waits(blocks, is_resumed_first):
    fabric = small_clos()
    plain = replace(MODEL, name="plain", stages=0)
    hosts = sorted(name for name in fabric.switches if "spine" in name)[:2]
    switches = {n: each if n in hosts else replace(each, model=plain) for n, each in fabric.switches.items()}
    cluster = Scenario(replace(fabric, switches=switches))
    cluster.deploy("a", "x", copies=1, blocks=blocks)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "y", copies=1, blocks=blocks) is None
    [[host]] = cluster.leader.state.current("a").hosts
    cluster.wiring.kill(host)
    cluster.wait(30)
    assert all_arrive(cluster)
    assert cluster.deployment("a").live_version == 1
    first = len(cluster.promises.packets)
    steps = [
        partial(cluster.wiring.start, host),
        partial(cluster.change, intent.pause, "a", "tenant", paused=False),
    ]
    for step in reversed(steps) if is_resumed_first else steps:
        step()
        cluster.wait(10)
    cluster.settle()
    assert cluster.deployment("a").live_version == 2
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


def test_no_trade_is_tried_with_a_paused_version_that_an_edit_has_replaced_meanwhile():
    cluster = Scenario()
    cluster.deploy("a", "x", copies=1)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    moves = []
    for segments in "yz":
        assert cluster.submit("a", segments, copies=1) is None
        state, deployment = cluster.leader.state, cluster.deployment("a")
        moves.append(ReleaseMove(state.release(deployment.serving), frozenset(), state.target(deployment)))
    [[host]] = state.current("a").hosts
    cluster.wiring.kill(host)
    cluster.until(lambda: host in cluster.situation.observed.down)
    assert [trading.is_worth_trying(cluster.situation, deployment, move) for move in moves] == [False, True]
