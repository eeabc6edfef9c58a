"""Packets that still have a path are not passed by later ones, however many generations a failure causes."""

from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.rollout import Build, Stage
from tasuki.rollout.routing.configs import NodeConfigs
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import cut_links, take_a_lease
from tests.rollout.test_order import on_spines
from tests.rollout.test_partitions import cut_off, first_switch, heal, idle, whole_rack
from tests.simulator.histories import includes
from tests.simulator.promises import Promises
from tests.support.known_issues import expect_once_mended, known_issue

RACKS = (0, 2, 4)


class TwoPasses(Promises):
    def run(self, binding, cells, frame: bytes) -> tuple[int, bytes, int]:
        port, frame, verdict = super().run(binding, cells, frame)
        if port and (packet := self._packet(frame)).passes == 1:
            packet.trail, packet.passes, port = [], 2, p4.PASS_PORT
        return port, frame, verdict


class Recirculating(Scenario):
    promises_type = TwoPasses

    def build(self, name: str, segments: str, **options) -> Build:
        build = super().build(name, segments, **options)
        return replace(build, chain=replace(build.chain, passes=2))


def send(cluster: Scenario, seconds: float) -> None:
    """One flow from each port."""
    for _ in range(round(seconds / cluster.tick_s)):
        for port in cluster.leader.state.target(cluster.deployment("a")).chain.service.ports:
            datagram = cluster.promises.datagram("a", port, 1 if port.port == 2 else 2)
            cluster.wiring.processes[port.endpoint].datagrams.append(datagram)
        cluster.tick(lambda: None)


def begin_a_move(segments: str, kind: type[Scenario] = Scenario, *, earlier_moves: int = 0) -> Scenario:
    """Returns a cluster in which an edit that moves the registers to other spines is acknowledged."""
    cluster = kind(small_clos(pods=3, spines=4))
    cluster.deploy("a", segments, racks=RACKS)
    for move in range(earlier_moves):
        on_spines(cluster, segments, racks=RACKS, entries=str(move))
        cluster.settle()
    send(cluster, 0.3)
    on_spines(cluster, segments, racks=RACKS, entries="last")
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    return cluster


def await_the_commit(cluster: Scenario) -> None:
    cluster.until(lambda: cluster.deployment("a").serving == cluster.deployment("a").target)


def last_owner(cluster: Scenario) -> str:
    state = cluster.leader.state
    return max((state.pending("a") or state.current("a")).routing.holders.items())[1][0]


def whole_pod(cluster: Scenario, rack: str) -> set[str]:
    pod = {rack, *(n for leaf in cluster.fabric.neighbours[rack] for n in cluster.fabric.neighbours[leaf])}
    return {rack, *cluster.fabric.neighbours[rack], *(pod - cluster.fabric.endpoints.keys())}


def pause(cluster: Scenario, nodes: set[str], seconds: float) -> None:
    for node in nodes:
        cluster.wiring.processes[node].paused = True
    send(cluster, seconds)
    for node in nodes:
        cluster.wiring.processes[node].paused = False


def lost_after_s(cluster: Scenario, failed_s: float, *, has_a_stale_owner: bool = False) -> list[float]:
    """Lets all come to rest, and says how long after a failure each lost packet was sent.

    An owner that was replaced while it was paused may run late packets on cells that nobody will see.
    """
    send(cluster, 5)
    idle(cluster, 6)
    for met in cluster.promises.met.values():
        judged = [packet for packet in met if packet.delivered or not has_a_stale_owner]
        for flow in {packet.flow for packet in judged}:
            # A recirculated packet meets a register twice, and its first time counts here.
            serials = [packet.serial for packet in judged if packet.flow == flow]
            assert list(dict.fromkeys(serials)) == sorted(set(serials))
    for write in cluster.promises.histories.writes:
        earlier = write
        while earlier := earlier.parent:
            assert earlier.flow != write.flow or earlier.serial < write.serial
    shown = cluster.promises.histories.last_shown
    assert all(includes(shown[w.register], w) for packet in cluster.promises.arrivals for w in packet.writes)
    lost = (packet for packet in cluster.promises.packets if not packet.delivered)
    return [round(packet.sent_s - failed_s, 1) for packet in lost]


@pytest.mark.parametrize("unheard_s", [0.5, 1, 2])
def test_a_rack_that_has_missed_two_commits_keeps_its_backlog_for_the_newest_routes(unheard_s):
    """Its pod and the new owner are cut off at a commit. The leader hears from that owner last."""
    cluster = begin_a_move("R")
    target = cluster.deployment("a").target
    cluster.until(lambda: (pending := cluster.leader.state.pending("a")) and pending.release == target)
    with cluster.stalled():
        send(cluster, 0.5)
    owner, failed_s = last_owner(cluster), cluster.now_s
    cluster.leader.work()
    cut_off(cluster, whole_pod(cluster, "pod2-rack0") | {owner})
    send(cluster, 3)
    cluster.wiring.cut.clear()
    send(cluster, 0.5)
    cluster.out_of_reach &= {owner}
    send(cluster, unheard_s)
    heal(cluster)
    assert max(lost_after_s(cluster, failed_s), default=0) <= 1


def test_a_pod_that_is_cut_off_for_a_moment_loses_at_most_a_second():
    for timing in range(24):
        cluster = begin_a_move("xR")
        if timing:
            cluster.rng.seed(timing)
        await_the_commit(cluster)
        failed_s = cluster.now_s
        cut_off(cluster, whole_pod(cluster, "pod2-rack0") | {last_owner(cluster)})
        send(cluster, 1.5)
        cluster.wiring.cut.clear()
        send(cluster, 1)
        heal(cluster)
        assert max(lost_after_s(cluster, failed_s), default=0) <= 1


@pytest.mark.parametrize(
    "segments", ["R", pytest.param("xR", marks=known_issue("Only a first segment can tell flows apart."))]
)
def test_a_stuck_packet_is_not_dropped_because_other_flows_have_passed_it(segments):
    """Each packet is a flow of its own. A switch wakes with some that a backup has gone round."""
    cluster = Scenario(small_clos(spines=4))
    on_spines(cluster, segments)
    cluster.settle()
    port = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports[0]
    leaf = first_switch(cluster.leader.state.current("a"), port.endpoint)
    take_a_lease(cluster)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) & cluster.fabric.switches.keys())
    with cluster.stalled():
        for flow in range(40):
            cluster.wiring.processes[leaf].paused = 3 <= flow < 25
            if flow == 20:
                cluster.wiring.cut.clear()
            cluster.wiring.processes[port.endpoint].datagrams.append(
                cluster.promises.datagram("a", port, 2, flow)
            )
            cluster.tick(lambda: None)
    idle(cluster, 6)
    expect_once_mended(all(packet.delivered for packet in cluster.promises.packets))


@pytest.mark.parametrize("rack_wakes_first", [False, True])
def test_a_backlog_that_waits_on_a_leaf_is_not_passed_by_packets_that_an_earlier_repair_holds(
    rack_wakes_first,
):
    cluster = begin_a_move("R", earlier_moves=1)
    await_the_commit(cluster)
    send(cluster, 0.1)
    failed_s = cluster.now_s
    nodes = whole_rack(cluster, "pod2-rack0")
    first = {"pod2-rack0"} if rack_wakes_first else nodes - {"pod2-rack0"}
    pause(cluster, nodes, 5)
    cluster.wiring.turn(cluster.now_s, tick=True, only=first)
    assert not lost_after_s(cluster, failed_s)


def test_an_owner_that_wakes_just_before_routes_without_it_are_committed_loses_nothing():
    cluster = begin_a_move("RS", Recirculating, earlier_moves=1)
    await_the_commit(cluster)
    owner, failed_s = last_owner(cluster), cluster.now_s
    cluster.out_of_reach.add(owner)
    with cluster.stalled():
        pause(cluster, {owner}, 1.5)
    send(cluster, 1)
    heal(cluster)
    assert not lost_after_s(cluster, failed_s)


def test_flows_go_on_after_a_new_owner_and_its_arbiter_were_paused_until_their_routes_were_removed():
    """The owner wakes, and asks for a vote along a stream that no other switch has any more."""
    cluster = begin_a_move("R")
    await_the_commit(cluster)
    failed_s = cluster.now_s
    paused = whole_pod(cluster, "pod0-rack0") | {last_owner(cluster)}
    pause(cluster, paused, 5)
    for node in sorted(paused):  # Each finds that it has been fenced before any neighbour dials it.
        cluster.wiring.fence_itself(cluster.wiring.processes[node])
    assert not [sent_s for sent_s in lost_after_s(cluster, failed_s, has_a_stale_owner=True) if sent_s > 5]


def test_a_switch_keeps_the_routes_that_its_rack_still_uses_when_a_flip_follows_their_return():
    """The leader closed those routes while both were cut off. The switch hears of the flip first."""
    cluster = Scenario()
    cluster.deploy("a", "x", copies=1)
    old = cluster.leader.state.current("a")
    cluster.submit("a", "x", copies=1, entries="new")
    await_the_commit(cluster)
    [host], state = old.hosts[0], cluster.leader.state.draft()
    state.generations[old.number] = replace(old, stage=Stage.CLOSED, unheard=frozenset([host]))
    held = NodeConfigs(cluster.fabric).of(state, [host])[host].routes
    assert [each.generation for each in held] == [old.number, state.current("a").number]
