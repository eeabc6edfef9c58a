"""Backups cover one failure. When several switches fail together, packets wait for the next routes."""

import random
import string
from dataclasses import replace

import pytest

from tasuki.forwarding import NOT_DROPS
from tasuki.rollout import DEFAULT_POLICY, AdminState, intent, packet_counts, planner
from tasuki.rollout.view.jobs import run_here
from tests.rollout.scenario import Scenario, observed_with, small_clos

ALLOWED_S = 1.0


def busy_cluster(segments):
    cluster = Scenario(small_clos(pods=3, planes=3))
    cluster.deploy("a", segments)
    return cluster


def choose_victims(cluster, rng, *, are_silent=False):
    """Switches that the routes use, but never all the copies of a segment, nor so many that flows are cut.

    Silent ones are never two of a register's three members. The third may then be stale, so it is no path.
    """
    generation = cluster.leader.state.current("a")
    needed = [*map(set, generation.hosts), *(set(e.switches) for e in cluster.fabric.endpoints.values())]
    for register, arbiter in generation.routing.arbiters.items() if are_silent else ():
        needed += ({holder, arbiter} for holder in generation.routing.holders[register])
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
    fail(cluster, choose_victims(cluster, random.Random(seed), are_silent=how == "pause"), how)
    cluster.wait(ALLOWED_S * (how == "pause"))
    # By now no node takes them for heard lately, though a packet may only now come to their link.
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    first = len(cluster.promises.packets)
    for _ in range(40):
        cluster.leader = None
        cluster.tick(cluster.send_packets)
    cluster.wait(5)
    assert not lost_since(cluster, first)


@pytest.mark.parametrize("seed", range(12))
def test_pauses_that_leave_a_register_no_majority_cost_no_write_and_only_counted_packets(seed):
    cluster = busy_cluster(("xYz", "Xy")[seed % 2])
    fail(cluster, victims := choose_victims(cluster, random.Random(seed)), "pause")
    cluster.wait(ALLOWED_S)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    for _ in range(40):
        cluster.leader = None
        cluster.tick(cluster.send_packets)
    cluster.wait(5)
    for switch in victims:
        cluster.wiring.processes[switch].paused = False
    cluster.wait(ALLOWED_S)
    first = len(cluster.promises.packets)
    cluster.wait(2)
    assert not lost_since(cluster, first)
    cluster.promises.check_histories(cluster.stored)
    counts = packet_counts(cluster.leader.state)["a"]
    assert sum(n for reason, n in counts.items() if reason not in NOT_DROPS) >= len(lost_since(cluster, 0))
    assert not any(each.register_losses for each in cluster.leader.state.totals.values())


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


def test_all_that_a_failure_hits_are_replaced_in_one_step_and_before_an_edit():
    cluster = Scenario(small_clos(pods=6, racks=4))
    names = string.ascii_lowercase[: DEFAULT_POLICY.renewals_in_a_step + 2]
    for name in names:
        cluster.submit(name, "x", blocks=1)
    cluster.until(lambda: all(cluster.deployment(name).live_version for name in names))
    cluster.settle()
    build = cluster.build("a", "y", blocks=1)
    edit = intent.Edit("a", "a", "", "tenant", 2, "")
    state = intent.acknowledge(cluster.situation, edit, build, cluster.propose("a", build))
    situation, rack = replace(cluster.situation, state=state), min(cluster.fabric.endpoints)
    dead = cluster.fabric.endpoints[rack].switches
    down = observed_with(situation, dict.fromkeys(dead))
    for switch in dead:
        cluster.wiring.kill(switch)
    cluster.wiring.turn(cluster.now_s, tick=True)
    down.reports[rack] = cluster.wiring.processes[rack].report(even_if_unchanged=True)
    state = run_here(planner.step(replace(situation, observed=down)), cluster.network)
    assert all(state.pending(name) for name in names)
    assert all(node.admin_state is AdminState.IN_SERVICE for node in state.nodes.values())


def test_a_rack_that_dies_whole_cannot_hide_losses_behind_what_it_never_reported():
    cluster = busy_cluster("x")
    doomed, other = cluster.leader.state.releases[cluster.deployment("a").serving].chain.service.ports

    def send(port, to_port):
        cluster.wiring.processes[port.endpoint].datagrams.append(
            cluster.promises.datagram("a", port, to_port)
        )

    rack = {doomed.endpoint, *cluster.fabric.endpoints[doomed.endpoint].switches}
    cluster.out_of_reach |= rack
    for _ in range(8):
        cluster.tick(lambda: send(doomed, other.port))
    fail(cluster, sorted(rack), "pause")
    first = len(cluster.promises.packets)
    cluster.tick(lambda: send(other, doomed.port))
    cluster.tick(lambda: None)
    fail(cluster, sorted(rack), "kill")
    lost, counts = lost_since(cluster, first), packet_counts(cluster.leader.state)["a"]
    assert sum(n for reason, n in counts.items() if reason not in NOT_DROPS) >= len(lost) > 0


def test_a_rack_is_back_within_a_second_of_its_links():
    cluster = busy_cluster("x")
    rack = cluster.fabric.endpoints[max(cluster.fabric.endpoints)]
    cluster.wiring.cut |= {frozenset((rack.name, switch)) for switch in rack.switches}
    cluster.until(lambda: cluster.leader.state.current("a").routing.stranded)
    cluster.wiring.cut.clear()
    cluster.wait(ALLOWED_S)
    first = len(cluster.promises.packets)
    cluster.wait(5)
    assert not lost_since(cluster, first)
