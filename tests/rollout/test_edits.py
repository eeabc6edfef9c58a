"""Edits touch as little as they can, and lose nothing."""

import random

import pytest

from tasuki.errors import ConflictError
from tasuki.forwarding import PacketBatch
from tasuki.rollout import AdminState, Damage, Tenant, hosts_of, intent, packet_counts, waiting_for
from tasuki.rollout.intent import tenancy
from tests.rollout.scenario import Scenario, small_clos


def test_an_edit_of_entries_reprograms_nothing():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    before = cluster.pipelines()
    cluster.deploy("a", "xY", entries="new")
    assert cluster.pipelines() == before
    cluster.expect_nothing_lost()


def test_the_operator_cannot_keep_a_name_that_a_tenant_came_to_own_while_it_was_placed():
    cluster = Scenario()
    build = cluster.build("a", "x")
    placement = cluster.propose("a", build)
    cluster.change(tenancy.put_tenant, "acme", Tenant("", None, (), 1, 0.0), "operator")
    edit = intent.Edit("a", "acme.app", "", "operator", 1, "")
    with pytest.raises(ConflictError, match="acme was added"):
        intent.acknowledge(cluster.situation, edit, build, placement)


def test_an_edit_that_changes_nothing_touches_nothing():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    revisions = {name: process.revision for name, process in cluster.wiring.processes.items()}
    cluster.deploy("a", "xY")
    assert cluster.deployment("a").live_version == 2
    assert {name: process.revision for name, process in cluster.wiring.processes.items()} == revisions


def test_a_pause_holds_back_even_an_edit_that_changes_nothing():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    cluster.change(intent.pause, "a", "operator", paused=True)
    assert cluster.submit("a", "xY") is None
    cluster.submit("b", "x")
    cluster.until(lambda: cluster.deployment("b").live_version)
    assert cluster.deployment("a").live_version == 1
    cluster.change(intent.pause, "a", "operator", paused=False)
    cluster.settle()
    assert cluster.deployment("a").live_version == 2
    cluster.expect_nothing_lost()


def test_an_edit_of_one_segment_reprograms_only_its_copies():
    cluster = Scenario()
    cluster.deploy("a", "xyz")
    before = cluster.pipelines()
    cluster.deploy("a", "xwz")
    assert len(cluster.pipelines().items() - before.items()) == 2
    cluster.expect_nothing_lost()


def test_registers_follow_their_segment():
    cluster = Scenario()
    for segments in ("Ax", "Bx", "Cy"):
        cluster.deploy("a", segments)
    cluster.expect_nothing_lost()
    assert len(cluster.promises.seen["a:r0"]) == len(cluster.promises.packets)


def test_a_paused_rollout_delays_no_other_and_goes_on_when_resumed():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.change(intent.pause, "a", "tenant", paused=True)
    cluster.submit("a", "y")
    cluster.submit("b", "x")
    cluster.until(lambda: cluster.deployment("b").live_version)
    assert cluster.deployment("a").live_version == 1
    assert "resume" in waiting_for(cluster.situation, cluster.deployment("a"))
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.expect_nothing_lost()


def test_a_rollout_stuck_on_a_frozen_switch_delays_no_other():
    cluster = Scenario()
    cluster.submit("a", "x", racks=(0, 0))
    cluster.until(lambda: cluster.situation.switches_in(AdminState.REPROGRAMMING))
    cluster.wiring.processes[cluster.situation.switches_in(AdminState.REPROGRAMMING)[0]].paused = True
    cluster.submit("b", "x", racks=(-1, -1))
    cluster.until(lambda: cluster.deployment("b").live_version, within_s=3)


def test_a_deleted_deployment_leaves_no_routes_and_frees_its_room():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "tenant")
    cluster.settle()
    state = cluster.leader.state
    assert not (state.deployments or state.releases or state.generations or state.versions)
    assert not any(process.machine.progress() for process in cluster.wiring.processes.values())


def test_nodes_forget_a_deleted_deployment_when_they_next_get_routes():
    cluster = Scenario()
    cluster.deploy("a", "xY")
    cluster.wait(1)
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "tenant")
    cluster.settle()
    endpoint = cluster.wiring.processes[min(cluster.fabric.endpoints)].machine
    assert "a" in endpoint.counts()
    cluster.deploy("b", "xY")
    assert "a" not in endpoint.counts()


def test_two_hundred_edits_on_a_fabric_with_hardly_an_idle_switch():
    cluster, rng = Scenario(small_clos(planes=3)), random.Random(1)
    chains = {name: ["a", "B", "c"] for name in "abc"}
    for rack, (name, chain) in enumerate(chains.items()):
        cluster.deploy(name, "".join(chain), blocks=8, racks=(rack, rack + 1))
    hosts = {host for name in chains for host in hosts_of(cluster.situation, cluster.deployment(name))}
    assert len(cluster.fabric.switches) - len(hosts) <= 2
    for _ in range(200):
        rack, at = rng.randrange(3), rng.randrange(3)
        name, letter = "abc"[rack], rng.choice("defghijklm")
        chains[name][at] = letter.upper() if at == 1 else letter
        cluster.deploy(name, "".join(chains[name]), blocks=8, racks=(rack, rack + 1))
    cluster.expect_nothing_lost()
    assert len(cluster.leader.state.releases) == len(cluster.leader.state.generations) == 3


def test_a_switch_that_was_emptied_on_purpose_is_not_taken_for_a_failure():
    cluster = Scenario()
    for segments in ("xy", "xz", "wz", "vu", "tu", "sr"):
        for name in "abc":
            assert cluster.submit(name, segments, blocks=2) is None
        for _ in range(600):
            cluster.tick(cluster.send_packets)
            assert not Damage(cluster.situation).hit


def test_a_repair_is_as_old_as_the_news_of_its_failure_and_ends_when_its_losses_are_counted():
    cluster = Scenario()
    cluster.deploy("a", "Xy")
    owner = cluster.leader.state.current("a").routing.holders["a:r0"][0]
    cluster.wiring.kill(owner)
    cluster.until(
        lambda: owner in cluster.situation.observed.down and Damage(cluster.situation).repair_ages_s()
    )
    [age_s] = Damage(cluster.situation).repair_ages_s().values()
    assert age_s >= cluster.now_s - cluster.situation.observed.down[owner]
    cluster.until(lambda: not Damage(cluster.situation).hit)
    assert not Damage(cluster.situation).repair_ages_s()


def test_a_killed_host_is_rebuilt_and_its_losses_are_counted():
    cluster = Scenario()
    cluster.deploy("a", "Xy")
    owner = cluster.leader.state.current("a").routing.holders["a:r0"][0]
    cluster.wait(1)
    cluster.wiring.kill(owner)
    cluster.until(lambda: owner not in hosts_of(cluster.situation, cluster.deployment("a")))
    cluster.settle()
    counts = packet_counts(cluster.leader.state)["a"]
    assert (
        counts["entered"] == counts["delivered"] + counts["switch_failure"] == len(cluster.promises.packets)
    )
    assert not cluster.leader.state.totals["a"].register_losses


def test_a_killed_endpoint_does_not_hide_what_a_switch_lost():
    cluster = Scenario()
    cluster.deploy("a", "Xy")
    port, _ = cluster.build("a", "Xy").chain.service.ports
    owner = cluster.leader.state.current("a").routing.holders["a:r0"][0]
    cluster.out_of_reach.add(port.endpoint)

    def send():
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 2))

    for _ in range(8):
        cluster.tick(send)
    unread = [session.queues[owner] for session in cluster.wiring.processes[owner].sessions.values()]
    while not any(isinstance(item, PacketBatch) for queue in unread for item in queue):
        cluster.tick(send)
    for name in (owner, port.endpoint):
        cluster.wiring.kill(name)
        cluster.wiring.start(name)
    cluster.out_of_reach.clear()
    cluster.settle()
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    assert packet_counts(cluster.leader.state)["a"]["switch_failure"] == lost > 0
