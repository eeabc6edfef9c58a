"""Counts that come late: from nodes that were only silent, and from crashed nodes' next processes."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.forwarding import NodeReport
from tasuki.forwarding.node import UNREAD_TRAINS
from tasuki.rollout import Stage, intent, packet_counts
from tasuki.rollout.counts.accounts import inside
from tasuki.rollout.counts.losses import lost_packets
from tasuki.rollout.model.totals import add_to_totals
from tests.rollout import test_unheard_copiers as copying
from tests.rollout.scenario import Scenario, observed_with, small_clos
from tests.rollout.test_partitions import cut_off, heal, idle, whole_rack
from tests.rollout.test_silent_machines import is_the_rehearsal_of_a_drain, with_a_pod_given_up
from tests.rollout.test_slow_workers import SlowJobs
from tests.support.known_issues import expect_once_mended, known_issue


def send(cluster, name: str, port, to_port: int, packets: int) -> None:
    rack = cluster.wiring.processes[port.endpoint]
    rack.datagrams += [cluster.promises.datagram(name, port, to_port) for _ in range(packets)]


def undelivered(cluster) -> int:
    return sum(not packet.delivered for packet in cluster.promises.packets)


@known_issue("A rack reports only to a controller, and not by way of its switches.")
def test_what_a_rack_delivers_is_counted_while_no_controller_hears_it():
    cluster = Scenario()
    cluster.deploy("a", "x")
    near, far = cluster.build("a", "x").chain.service.ports[:2]
    cluster.out_of_reach.add(far.endpoint)
    idle(cluster, 3)
    send(cluster, "a", near, far.port, 20)
    idle(cluster, 6)
    assert not undelivered(cluster)
    counted = packet_counts(cluster.leader.state)["a"]["delivered"]
    heal(cluster)
    idle(cluster, 6)
    assert packet_counts(cluster.leader.state)["a"]["delivered"] == len(cluster.promises.packets)
    expect_once_mended(counted == len(cluster.promises.packets))


def world_cut_in_two(seed: int):
    """All nodes of a deployment that makes copies fall silent, but for one rack and its switches."""
    world, name, _ = copying.world_with_a_copier(seed, copies=2)
    nodes = world.leader.state.current(name).routing.entries.keys()
    side = nodes - whole_rack(world, max(nodes & world.fabric.endpoints.keys()))
    world.out_of_reach |= side
    copying.send_bursts(world, 0.8)
    world.note_failure()
    cut_off(world, side)
    idle(world, 8)
    return world, name


@pytest.mark.parametrize("seed", [0, 6, 8])
def test_a_packet_is_feared_lost_only_once_however_many_silent_sources_it_crossed(seed):
    world, name = world_cut_in_two(seed)
    assert packet_counts(world.leader.state)[name]["switch_failure"] <= len(world.promises.packets)


@pytest.mark.parametrize("is_given_up", [False, True], ids=["silent", "given up"])
def test_packets_that_were_feared_lost_are_taken_back_when_their_copier_answers(is_given_up):
    world, name, copier = copying.world_with_a_copier(0, copies=2)
    copying.send_bursts(world, 0.3)  # These take the leases, so that the next ones reach the copier.
    world.out_of_reach.add(copier)
    copying.send_bursts(world, 0.3)
    world.note_failure()
    cut_off(world, {copier})
    copying.run(world, 8)
    if is_given_up:
        copying.give_up_the_silent_switches(world)
    assert inside(packet_counts(world.leader.state)[name]) < 0
    copying.heal(world)
    assert inside(packet_counts(world.leader.state)[name]) == 0
    world.check_accounts()


def test_packets_that_only_waited_for_a_silent_rack_are_not_feared_to_have_entered_there():
    cluster = Scenario(small_clos(pods=3))
    build = cluster.build("a", "x", racks=(0, 4))
    source, sink = build.chain.service.ports
    side = whole_rack(cluster, sink.endpoint)
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=frozenset(side)))
    cluster.settle()
    cut_off(cluster, side)
    for _ in range(30):
        cluster.tick(lambda: send(cluster, "a", source, sink.port, 5))
    idle(cluster, 10)
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["waiting"] + counts["switch_failure"] == undelivered(cluster) == 150
    idle(cluster, 10)
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["no_path"] + counts["switch_failure"] == 150


@pytest.mark.parametrize("surplus", ["dropped trains", "an earlier release's"])
def test_a_surplus_of_drops_from_another_cause_cancels_no_loss(surplus):
    cluster = Scenario()
    cluster.deploy("a", "x")
    source, sink = cluster.build("a", "x").chain.service.ports

    def add_an_old_surplus(situation):
        add_to_totals(state := situation.state.draft(), "a", counts={"switch_failure": 127})
        return state

    if surplus != "dropped trains":
        cluster.change(add_an_old_surplus)
    cut_off(cluster, whole_rack(cluster, sink.endpoint))
    cluster.wait(6)
    for reason in ("switch_failure", UNREAD_TRAINS) if surplus == "dropped trains" else ():
        cluster.wiring.processes[source.endpoint].machine.count_outside("a", reason, 127)
    heal(cluster)
    cluster.settle()
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["no_path"] + counts["switch_failure"] == undelivered(cluster) + 127


@pytest.mark.parametrize("reported", [0, 30], ids=["unreported", "partly reported"])
@pytest.mark.parametrize("restart", ["before the leader", "after the leader", "twice"])
def test_what_a_rack_buffered_with_no_leader_is_counted_once_after_its_crash(restart, reported):
    cluster = Scenario()
    cluster.wiring.kept_counts_percent = 100
    cluster.deploy("a", "x")
    source, sink = cluster.build("a", "x").chain.service.ports
    rack, uplinks = source.endpoint, cluster.fabric.endpoints[source.endpoint].switches
    idle(cluster, 3)
    for switch in uplinks:
        cluster.kill(switch)
    send(cluster, "a", source, sink.port, reported)
    idle(cluster, 1.5 if reported else 0)
    cluster.leader, cluster.has_election = None, False
    for _ in range(2 if restart == "twice" else 1):
        send(cluster, "a", source, sink.port, 100)
        idle(cluster, 3)
        cluster.kill(rack)
        if restart != "after the leader":
            cluster.wiring.start(rack)
    cluster.has_election = True
    idle(cluster, 8)
    for _ in range(2):  # A further restart adds nothing.
        for node in sorted({rack, *uplinks} - cluster.wiring.processes.keys()):
            cluster.wiring.start(node)
        cluster.settle()
        counts = packet_counts(cluster.leader.state)["a"]
        assert counts["no_path"] + counts["switch_failure"] == undelivered(cluster) >= 100
        assert (counts["entered"], counts["unknown_fate"]) == (len(cluster.promises.packets), 0)
        cluster.kill(rack)


def with_a_step_that_waits_for_a_worker() -> tuple[Scenario, SlowJobs, int]:
    """Also returns how many packets with no path have been sent."""
    cluster = with_a_pod_given_up()
    cluster.wait(6)
    slow = SlowJobs(cluster, is_the_rehearsal_of_a_drain)
    cluster.change(intent.pause, "a", "operator", paused=True)
    cluster.submit("a", "yy", racks=(2, 0))
    cluster.change(intent.request_maintenance, "other", ("pod1-leaf0",), "operator", allow_drops=False)
    cluster.wait(3)
    if not slow.held:
        pytest.fail("No step is waiting.")
    packets = cluster.promises.packets
    pathless = sum((each.endpoint, each.to_port) == ("pod2-rack0", 2) for each in packets)
    return cluster, slow, pathless


def test_packets_with_no_path_are_shown_within_5_s_while_a_step_waits_for_a_worker():
    cluster, slow, pathless = with_a_step_that_waits_for_a_worker()
    cluster.wait(5)
    counts = packet_counts(cluster.leader.reconciler.stored)["a"]
    assert counts["no_path"] + counts["waiting"] >= pathless > counts["no_path"]
    slow.finish()
    cluster.wait(15)
    assert packet_counts(cluster.leader.reconciler.stored)["a"]["no_path"] >= pathless


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a step of the planner orders sweeps.")
def test_packets_with_no_path_are_dropped_within_20_s_while_a_step_waits_for_a_worker():
    cluster, _, pathless = with_a_step_that_waits_for_a_worker()
    cluster.wait(20)
    assert packet_counts(cluster.leader.reconciler.stored)["a"]["no_path"] >= pathless


def test_a_crashed_racks_unreported_packets_cancel_no_loss_that_a_silent_copier_reports_later():
    world, name, copier = copying.world_with_a_copier(0, copies=2)
    state = world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    cut_off(world, {copier})
    idle(world, 8)
    world.wiring.processes[copier].machine.count_outside(name, "replicated", 30)  # Copies that were lost.
    world.out_of_reach.add(source.endpoint)
    send(world, name, source, sink.port, 100)
    idle(world, 1)
    world.fail_node(source.endpoint, "kill", 1)
    world.out_of_reach.remove(source.endpoint)
    idle(world, 8)
    before = packet_counts(world.leader.state)[name]["switch_failure"]
    copying.heal(world)
    assert packet_counts(world.leader.state)[name]["switch_failure"] == before + 30


def test_a_copier_that_restarts_after_it_has_closed_a_generation_is_feared_to_have_lost_nothing():
    world, name, copier = copying.world_with_a_copier(0, copies=2)
    state = world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    world.change(intent.request_maintenance, "m", (copier,), "operator", allow_drops=False)
    while copier in world.leader.state.current(name).routing.copiers:
        old = world.leader.state.current(name)
        world.tick(lambda: send(world, name, source, sink.port, 10))
    world.leader.is_stalled = True
    send(world, name, source, sink.port, 30)
    world.wiring.processes[copier].paused = True  # So its last report before the crash has all these packets.
    idle(world, 0.3)
    world.wiring.processes[copier].paused = False
    [spare, *_] = sorted(old.routing.lasting - old.routing.carrying - old.routing.copiers)
    world.wiring.processes[spare].paused = True
    idle(world, 3)
    world.wiring.processes[spare].paused = False
    idle(world, 1)
    world.wiring.kill(copier)
    world.wiring.start(copier)
    idle(world, 1)
    world.leader.is_stalled = False
    idle(world, 10)
    counts = packet_counts(world.leader.state)[name]
    assert (counts["switch_failure"], counts["unknown_fate"]) == (undelivered(world), 0)


def test_no_loss_is_guessed_for_a_rack_that_restarts_after_it_has_given_its_final_counts():
    cluster = Scenario()
    cluster.deploy("a", "x")
    source, sink = cluster.build("a", "x").chain.service.ports
    send(cluster, "a", source, sink.port, 9)
    idle(cluster, 3)
    rack, restarted = source.endpoint, {source.endpoint: NodeReport("next", 1)}
    situation = replace(cluster.situation, observed=observed_with(cluster.situation, restarted)).draft()
    closed = replace(situation.state.current("a"), stage=Stage.CLOSED)
    tallies = situation.state.tallies  # The rack's last report came before those of its switches.
    tallies[rack] = structs.replace(tallies[rack], closed=(closed.number,), elsewhere={})
    assert (undelivered(cluster), lost_packets(situation, closed)) == (0, 0)
