"""Backups cover one failure. When several switches fail together, packets wait for the next routes."""

import random

import pytest

from tasuki.forwarding import NOT_DROPS
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario, small_clos

ALLOWED_S = 1.0


def busy_cluster(segments):
    cluster = Scenario(small_clos(pods=3, planes=3))
    cluster.deploy("a", segments)
    return cluster


def choose_victims(cluster, rng):
    """Switches that the routes use, but never all the copies of a segment, nor so many that flows are cut."""
    generation = cluster.leader.state.current("a")
    needed = [*map(set, generation.hosts), *(set(e.switches) for e in cluster.fabric.endpoints.values())]
    victims = set()
    for switch in rng.sample(
        used := sorted(generation.routing.lasting & cluster.fabric.switches.keys()), len(used)
    ):
        trial = victims | {switch}
        if len(trial) <= 5 and all(group - trial for group in needed) and is_connected(cluster.fabric, trial):
            victims = trial
    return sorted(victims)


def is_connected(fabric, without):
    rest = fabric.switches.keys() - without
    reached = edge = {min(rest)}
    while edge := {n for switch in edge for n in fabric.neighbours[switch] if n in rest} - reached:
        reached = reached | edge
    return reached == rest


def fail(cluster, victims, how):
    for switch in victims:
        if how == "kill":
            cluster.wiring.kill(switch)
        else:
            cluster.wiring.processes[switch].paused = True


def lost_since(cluster, first):
    for _ in range(100):
        cluster.tick(lambda: None)
    return [packet for packet in cluster.promises.packets[first:] if not packet.delivered]


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("how", ["kill", "pause"])
def test_a_packet_with_a_path_outlasts_several_failures_and_a_leader_that_is_away(how, seed):
    cluster = busy_cluster(("xYz", "Xy")[seed % 2])
    fail(cluster, choose_victims(cluster, random.Random(seed)), how)
    cluster.wait(ALLOWED_S * (how == "pause"))
    first = len(cluster.promises.packets)
    for _ in range(40):
        cluster.leader = None
        cluster.tick(cluster.send_packets)
    cluster.wait(5)
    assert not lost_since(cluster, first)


@pytest.mark.parametrize("seed", range(6))
def test_an_edit_that_is_ready_waits_for_the_parked_packets_of_the_version_before(seed):
    cluster = busy_cluster("xy")
    fail(cluster, choose_victims(cluster, random.Random(seed)), "kill")
    first = len(cluster.promises.packets)
    cluster.submit("a", "xy", entries="new")
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    assert not lost_since(cluster, first)


def test_parked_packets_that_prove_to_have_no_path_are_counted_as_such():
    cluster = busy_cluster("x")
    fail(cluster, cluster.fabric.endpoints[max(cluster.fabric.endpoints)].switches, "kill")
    first = len(cluster.promises.packets)
    cluster.wait(3)
    lost, counts = lost_since(cluster, first), packet_counts(cluster.leader.state)["a"]
    assert lost
    assert {reason: n for reason, n in counts.items() if reason not in NOT_DROPS} == {"no_path": len(lost)}
