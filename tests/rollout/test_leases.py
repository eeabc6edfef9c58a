"""A lease keeps packets from a broken way, and costs a slow or an idle one little."""

from itertools import count

import pytest

from tasuki.forwarding.leases import LEASE_S, RESTING_AFTER_S
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_order import on_spines
from tests.rollout.test_partitions import RACKS, cut_off, heal, idle, is_live, whole_rack
from tests.simulator.promises import Packet


class WithRates(Scenario):
    is_strict = True


def serving(segments: str, kind: type[Scenario] = Scenario) -> Scenario:
    cluster = kind(small_clos(pods=3, spines=4))
    on_spines(cluster, segments)
    cluster.settle()
    return cluster


def send(cluster: Scenario, seconds: float, per_tick: int = 1) -> list[Packet]:
    sent = []
    for _ in range(round(seconds / cluster.tick_s)):
        sent += send_across(cluster, per_tick)
        idle(cluster, cluster.tick_s)
    return sent


def starve(cluster: Scenario, one_turn_in: int, *, first: int = 0) -> None:
    """The switches get few turns. They answer their links' probes, so nothing has failed."""
    turn, turns, racks = cluster.wiring.turn, count(first), set(cluster.fabric.endpoints)

    def starved_turn(now_s: float, *, tick: bool) -> None:
        turn(now_s, tick=tick, only=racks if next(turns) % one_turn_in else None)

    cluster.wiring.turn = starved_turn


def crawl(cluster: Scenario) -> None:
    cluster.wiring.crawling |= {frozenset((link.a, link.b)) for link in cluster.fabric.links}


def held_at_the_rack(cluster: Scenario) -> int:
    """Counts the packets that have ever waited there."""
    rack = cluster.wiring.processes[RACKS[0]]
    slow = rack.machine.slow_path_packets()
    return rack.loop.unleased_packets + slow.get("no_route", 0) + slow.get("port_backlog", 0)


def delays_s(sent: list[Packet]) -> list[float]:
    return [packet.delivered_s - packet.sent_s for packet in sent]


def half_cut_off() -> Scenario:
    """The first of two segments is in the first rack."""
    cluster = Scenario(small_clos(pods=3))
    rack, build = whole_rack(cluster, RACKS[0]), cluster.build("a", "xy", copies=1, blocks=8)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - rack))
    cluster.settle()
    return cluster


def lost_in_a_missed_flip(cluster: Scenario, *, after_s: float) -> list[float]:
    """Cuts the first rack off with its switches. Says how long after that each lost packet was sent."""
    cut_off(cluster, whole_rack(cluster, RACKS[0]))
    failed_s = cluster.now_s
    idle(cluster, after_s)
    sent = send(cluster, 4)
    cluster.send_version("a", cluster.build("a", "zw", copies=1))
    idle(cluster, 5)
    heal(cluster)
    idle(cluster, 8)
    return [packet.sent_s - failed_s for packet in sent if not packet.delivered]


def test_a_busy_lane_loses_only_what_its_lease_covers():
    send(cluster := half_cut_off(), 2)
    assert max(lost_in_a_missed_flip(cluster, after_s=0)) <= LEASE_S


@pytest.mark.parametrize("stall_s", [2, 6])
def test_a_stall_leaves_no_long_lease_behind(stall_s):
    send(cluster := half_cut_off(), 2)
    turn = cluster.wiring.turn
    starve(cluster, 10**6, first=1)
    with cluster.stalled():
        send(cluster, stall_s)
        cluster.wiring.turn = turn
        send(cluster, 0.6)
    assert max(lost_in_a_missed_flip(cluster, after_s=0)) <= LEASE_S


def test_an_idle_lane_sends_nothing_into_a_way_that_has_broken_meanwhile():
    idle(cluster := half_cut_off(), 2 * RESTING_AFTER_S)
    assert not lost_in_a_missed_flip(cluster, after_s=2)


def test_an_idle_lane_is_not_probed():
    send(cluster := serving("xy"), 1)
    idle(cluster, RESTING_AFTER_S + 1)
    assert not cluster.wiring.processes[RACKS[0]].machine.needs_tick


@pytest.mark.parametrize("segments", ["xy", "xY"])
def test_an_edit_holds_only_the_packets_of_one_round_trip(segments):
    send(cluster := serving(segments), 2)
    before = held_at_the_rack(cluster)
    on_spines(cluster, segments.replace("x", "z"))
    send(cluster, 6)
    assert is_live(cluster, "a")
    assert cluster.deployment("a").version == 2
    assert held_at_the_rack(cluster) - before <= 3  # A round trip takes up to three ticks.


def test_a_deep_queue_ends_no_lease():
    send(cluster := serving("xy", WithRates), 2)
    before = held_at_the_rack(cluster)
    crawl(cluster)
    sent = send(cluster, 10)
    assert held_at_the_rack(cluster) == before
    cluster.settle()
    assert max(delays_s(sent)) > 3 * LEASE_S


def test_a_way_whose_round_trip_outlasts_a_lease_holds_few_packets_once_that_is_known():
    cluster = serving("xy")
    starve(cluster, 9)
    with cluster.stalled():
        sent = send(cluster, 8)
        before = held_at_the_rack(cluster)
        later = send(cluster, 10)
        idle(cluster, 8)
    assert all(packet.delivered for packet in sent + later)
    assert min(delays_s(later)) > LEASE_S
    assert held_at_the_rack(cluster) - before < len(later) / 10


def test_a_rack_that_wakes_trusts_no_answer_from_before_its_pause():
    for timing in range(6):
        send(cluster := half_cut_off(), 2 + timing / 10)
        cluster.wiring.processes[RACKS[0]].paused = True
        idle(cluster, 0.5)
        cut_off(cluster, whole_rack(cluster, RACKS[0]))
        idle(cluster, 2)
        cluster.wiring.processes[RACKS[0]].paused = False
        assert not lost_in_a_missed_flip(cluster, after_s=0)
