"""A failure may leave a flow with only a switch that is being reprogrammed. Its packets wait for that one."""

import random
from dataclasses import replace
from itertools import product

import pytest

from tasuki.forwarding import NOT_DROPS
from tasuki.rollout import DEFAULT_POLICY, AdminState, intent, packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_failures import ALLOWED_S, fail, lost_since
from tests.simulator.tenants import MODEL
from tests.simulator.world import Weather, World

COUNTED_WITHIN_S = 5.0


def slow_cluster(segments="xy", reprogram_ms=10_000, policy=DEFAULT_POLICY):
    model = replace(MODEL, tables_per_stage=8, reprogram_ms=reprogram_ms)
    cluster = Scenario(small_clos(pods=3, planes=2, model=model), policy)
    cluster.deploy("a", segments, blocks=1)
    return cluster


def last_uplinks(cluster):
    return cluster.fabric.endpoints[max(cluster.fabric.endpoints)].switches


def last_copies(cluster):
    return cluster.leader.state.current("a").hosts[-1]


def reprogram(cluster, *switches, name="b"):
    """Has another tenant's segment loaded on them, and waits until that has begun."""
    build = cluster.build(name, "z", blocks=1, racks=(1, 2))
    build = replace(
        build, chain=replace(build.chain, service=replace(build.chain.service, copies=len(switches)))
    )
    cluster.promises.propose(build)
    placement = cluster.propose(name, build, frozenset(cluster.fabric.switches) - set(switches))
    cluster.acknowledge(name, build, placement)
    cluster.until(lambda: cluster.leader.state.node(switches[0]).admin_state is AdminState.REPROGRAMMING)


def drops(cluster):
    counts = packet_counts(cluster.leader.state)["a"]
    return {reason: n for reason, n in counts.items() if reason not in NOT_DROPS}


@pytest.mark.parametrize("reprogram_ms", [2000, 10_000, 19_000])
@pytest.mark.parametrize(
    ("pair", "segments", "how"),
    [
        case
        for case in product([last_uplinks, last_copies], ["xy", "xY"], ["kill", "pause"])
        if case != (last_copies, "xY", "pause")  # An emptied switch may not stand in: see test_keepers.py.
    ],
)
def test_packets_wait_for_their_last_switch_to_be_reprogrammed(pair, segments, how, reprogram_ms):
    cluster = slow_cluster(segments, reprogram_ms)
    busy, doomed = pair(cluster)
    reprogram(cluster, busy)
    fail(cluster, [doomed], how)
    cluster.wait(ALLOWED_S)
    cluster.wiring.long_silent.add(doomed)
    first = len(cluster.promises.packets)
    cluster.wait(reprogram_ms / 1000 + 3)
    assert not lost_since(cluster, first)


@pytest.mark.parametrize("seed", range(8))
def test_one_failure_among_many_edits_leaves_every_packet_a_path(seed):
    fabric, rng = small_clos(model=replace(MODEL, reprogram_ms=2000)), random.Random(seed)
    world = World(seed, Weather(maintenance=0), fabric=fabric)
    for _ in range(50 + rng.randrange(60)):
        world.tick(world.storm)
    carrying = {node for g in world.leader.state.generations.values() for node in g.routing.carrying}
    world.wiring.kill(victim := rng.choice(sorted(carrying & fabric.switches.keys() or fabric.switches)))
    for _ in range(50):
        world.tick(world.storm)
    world.wiring.start(victim)
    world.settle()
    assert not any(counts["no_path"] for counts in packet_counts(world.leader.state).values())


def test_other_flows_and_the_count_of_losses_do_not_wait():
    cluster = slow_cluster()
    busy, doomed = last_uplinks(cluster)
    reprogram(cluster, busy)
    fail(cluster, [doomed], "pause")
    first = len(cluster.promises.packets)
    cluster.wait(COUNTED_WITHIN_S)
    counted, (generation,) = drops(cluster), cluster.leader.state.generations_of("a")
    sent = cluster.promises.packets[first:]
    elsewhere = [p for p in sent if p.to_port == 1 and p.endpoint != max(cluster.fabric.endpoints)]
    cluster.wait(2)
    assert cluster.leader.state.current("a").number == generation.number
    assert elsewhere
    assert all(packet.delivered for packet in elsewhere[10:])
    cluster.until(lambda: cluster.leader.state.node(busy).admin_state is AdminState.IN_SERVICE)
    lost = lost_since(cluster, first)
    assert counted == drops(cluster)
    assert sum(counted.values()) >= len(lost)


def test_packets_stop_waiting_for_a_switch_that_dies():
    cluster = slow_cluster()
    busy, doomed = last_uplinks(cluster)
    reprogram(cluster, busy)
    fail(cluster, [doomed], "kill")
    cluster.wait(3)
    assert "no_path" not in drops(cluster)
    fail(cluster, [busy], "kill")
    cluster.wait(1)
    for _ in range(10):
        cluster.tick(lambda: None)
    counted = drops(cluster)
    assert sum(counted.values()) == len([p for p in lost_since(cluster, 0) if p.deployment == "a"])


def test_packets_with_no_path_do_not_wait_for_a_switch_that_cannot_help():
    cluster = slow_cluster()
    reprogram(cluster, cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches[0])
    fail(cluster, last_uplinks(cluster), "kill")
    cluster.wait(2)
    for _ in range(10):
        cluster.tick(lambda: None)
    counted = drops(cluster)
    assert sum(counted.values()) == len([p for p in lost_since(cluster, 0) if p.deployment == "a"]) > 0


def test_a_switch_that_is_waited_for_returns_before_it_is_reprogrammed_again():
    cluster = slow_cluster()
    busy, doomed = last_uplinks(cluster)
    aside = min(cluster.fabric.switches.keys() - cluster.leader.state.current("a").routing.carrying)
    reprogram(cluster, busy, aside)
    reprogram(cluster, busy, aside, name="c")
    fail(cluster, [doomed], "kill")
    cluster.wait(ALLOWED_S)
    first = len(cluster.promises.packets)
    cluster.wait(11)
    sent = [packet for packet in cluster.promises.packets[first:] if packet.deployment == "a"]
    for _ in range(10):
        cluster.tick(lambda: None)
    assert all(packet.delivered for packet in sent)


@pytest.mark.parametrize("reprogram_ms", [2000, 10_000])
@pytest.mark.parametrize("segments", ["xy", "xY"])
def test_a_drain_does_not_take_a_switch_that_waiting_packets_also_need(segments, reprogram_ms):
    cluster = slow_cluster(segments, reprogram_ms)
    busy, doomed = last_uplinks(cluster)
    drained, also_doomed = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    reprogram(cluster, busy)
    cluster.change(intent.request_maintenance, "m", (drained,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.leader.state.node(drained).admin_state is AdminState.DRAINING)
    fail(cluster, [doomed, also_doomed], "kill")
    cluster.wait(ALLOWED_S)
    first = len(cluster.promises.packets)
    cluster.wait(reprogram_ms / 1000 + 3)
    assert not [packet for packet in lost_since(cluster, first) if packet.deployment == "a"]
    assert cluster.leader.state.node(drained).blocked


def test_a_drain_that_waiting_packets_do_not_need_ends_after_their_wait():
    cluster = slow_cluster(reprogram_ms=2000)
    busy, doomed = last_uplinks(cluster)
    drained = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches[0]
    reprogram(cluster, busy)
    cluster.change(intent.request_maintenance, "m", (drained,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.leader.state.node(drained).admin_state is AdminState.DRAINING)
    fail(cluster, [doomed], "kill")
    cluster.until(lambda: cluster.leader.state.node(drained).admin_state is AdminState.DRAINED, within_s=5)
    assert "no_path" not in drops(cluster)


def test_new_routes_do_not_lengthen_the_time_for_which_a_packet_is_buffered():
    cluster = slow_cluster(reprogram_ms=25_000)
    busy, doomed = last_uplinks(cluster)
    reprogram(cluster, busy)
    fail(cluster, [doomed], "kill")
    cluster.wait(18.5)
    assert "no_path" not in drops(cluster)
    waiting = cluster.leader.state.current("a")
    fail(cluster, [min(waiting.routing.carrying & cluster.fabric.switches.keys())], "kill")
    cluster.wait(2.5)
    assert cluster.leader.state.current("a").number > waiting.number
    assert drops(cluster)["no_path"]
