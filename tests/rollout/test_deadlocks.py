"""Rollouts that a failure has left holding each other's room all finish, and spares get returning room."""

import random
from collections.abc import Collection

import pytest

from tasuki.fabric import Refusal
from tasuki.rollout import intent, waiting_for
from tasuki.rollout.draining import patience
from tasuki.rollout.operations.deadlines import blocks_of_a_rollout
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle, is_live
from tests.support.known_issues import expect_once_mended, known_issue


def side_by_side(switches: str) -> Scenario:
    """Each switch has room for one segment, and is linked to the switches of both racks."""
    links = " ".join(f"w{each}99 {each}e99" for each in switches)
    return Scenario(fabric(links, switches, from_rack="w", to_rack="e"))


def acknowledge_on(cluster: Scenario, name: str, segments: str, switches: Collection[str], **options) -> None:
    build = cluster.build(name, segments, **{"copies": 1, "blocks": 9} | options)
    others = frozenset(cluster.fabric.switches.keys() - set(switches))
    cluster.acknowledge(name, build, cluster.propose(name, build, others))


def kill(cluster: Scenario, switches: str) -> None:
    cluster.nodes_failed = True
    for switch in switches:
        cluster.wiring.kill(switch)


def with_half_of_each_edit_lost(switches: str, serving: dict[str, str], edits: dict[str, str]) -> Scenario:
    """The first switch of each edit dies before it is loaded."""
    cluster = side_by_side(switches)
    for name, hosts in serving.items():
        acknowledge_on(cluster, name, "XYZ"[: len(hosts)], hosts, blocks=8)
        cluster.settle()
    for name, hosts in edits.items():
        acknowledge_on(cluster, name, "UVW"[: len(hosts)], hosts, blocks=8)
    kill(cluster, "".join(hosts[0] for hosts in edits.values()))
    return cluster


@pytest.mark.parametrize("has_new_leaders", [False, True])
def test_two_edits_that_each_hold_half_of_the_room_left_both_go_live(has_new_leaders):
    cluster = with_half_of_each_edit_lost("ghijmnpq", {"a": "gh", "b": "ij"}, {"a": "mp", "b": "nq"})
    for _ in range(6 * has_new_leaders):
        cluster.wait(3)
        cluster.leader = cluster.leader_type(cluster)
    cluster.until(lambda: is_live(cluster, "a") and is_live(cluster, "b"), within_s=60)
    cluster.expect_nothing_lost()


def test_a_version_that_has_given_way_keeps_room_for_when_the_failure_heals():
    cluster = with_half_of_each_edit_lost("mnpq", {}, {"a": "mp", "b": "nq"})
    cluster.until(lambda: is_live(cluster, "a") or is_live(cluster, "b"), within_s=60)
    cluster.wait(40)
    assert sum(event.kind == "rearranged" for event in cluster.leader.state.events.values()) == 2
    for switch in "mn":
        cluster.wiring.start(switch)
    assert isinstance(cluster.submit("c", "x", copies=1, blocks=9), Refusal)
    cluster.settle()


def test_an_edit_that_needs_the_room_of_two_others_gets_it():
    cluster = side_by_side("ghijklpqr")
    for name, hosts in {"a": "ghp", "b": "ijq", "c": "klr"}.items():
        acknowledge_on(cluster, name, "xyz", hosts)
    kill(cluster, "ghijkl")
    cluster.until(lambda: any(is_live(cluster, name) for name in "abc"), within_s=60)
    for switch in "ghijkl":
        cluster.wiring.start(switch)
    cluster.settle()


@pytest.mark.parametrize(
    "dead",
    ["gh", pytest.param("g", marks=known_issue("The rollout could only wait in room that `a` holds."))],
)
def test_a_deployment_that_has_lost_a_segment_is_rebuilt_in_the_room_of_a_stalled_rollout(dead):
    cluster = with_half_of_each_edit_lost(f"{dead}nq", {"a": "g"}, {"b": "nq"})
    kill(cluster, dead)
    idle(cluster, 30)
    expect_once_mended(all_arrive(cluster))


def test_a_rollout_that_waits_for_its_registers_cells_takes_nobodys_room():
    cluster = crowd_and_fail(20)
    assert not is_live(cluster, "a")
    assert cluster.deployment("b").stuck
    assert not any("gives its room" in event.message for event in cluster.leader.state.events.values())


def test_a_paused_version_that_could_go_on_keeps_its_switches():
    cluster = side_by_side("gmpq")
    acknowledge_on(cluster, "b", "x", "g")
    cluster.settle()
    cluster.change(intent.pause, "b", "tenant", paused=True)
    acknowledge_on(cluster, "b", "y", "q")
    acknowledge_on(cluster, "a", "xy", "mp")
    kill(cluster, "m")
    cluster.wait(45)
    assert cluster.leader.state.target(cluster.deployment("b")).switches == {"q"}


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_detour_gets_the_link_that_is_reserved_for_a_release_which_waits(is_paused):
    """To load m, `a` must go round it. With s dead it needs the thin link to t, which `c` has reserved."""
    cluster = Scenario(
        fabric("wg99 gm99 me99 gs9 su9 ue9 gt3 tv9 ve9 tk9 ke9", "gmk", from_rack="w", to_rack="e")
    )
    acknowledge_on(cluster, "a", "x", "g")
    cluster.settle()
    acknowledge_on(cluster, "c", "x", "k")
    if is_paused:
        cluster.change(intent.pause, "c", "tenant", paused=True)
    acknowledge_on(cluster, "b", "x", "m")
    kill(cluster, "s" if is_paused else "sk")
    cluster.until(lambda: is_live(cluster, "b"), within_s=60)


def test_a_spare_that_has_found_no_room_gets_a_returning_switch_before_a_newcomer_does():
    cluster = side_by_side("ghp")
    acknowledge_on(cluster, "a", "x", "gh", copies=2)
    cluster.settle()
    kill(cluster, "hp")
    cluster.until(lambda: cluster.deployment("a").stuck)
    cluster.wiring.start("p")
    cluster.until(lambda: "p" not in cluster.situation.switches_to_avoid())
    assert isinstance(cluster.submit("b", "x", copies=1, blocks=9), Refusal)
    cluster.until(lambda: set(cluster.leader.state.current("a").hosts[0]) == {"g", "p"})


def blocks_of(cluster: Scenario, name: str) -> list[str]:
    situation, deployment = cluster.situation, cluster.deployment(name)
    return [
        each.code for each in blocks_of_a_rollout(situation, deployment, waiting_for(situation, deployment))
    ]


def test_a_rollout_is_blocked_at_its_deadline_under_any_leader_and_a_pause_does_not_count():
    cluster = with_half_of_each_edit_lost("mp", {}, {"a": "mp"})
    time_s = patience.time_to_drain_s(cluster.situation, 2)
    for _ in range(2):
        assert not blocks_of(cluster, "a")
        cluster.leader = cluster.leader_type(cluster)
        idle(cluster, time_s / 2 + 1)
    assert blocks_of(cluster, "a") == ["overdue", cluster.deployment("a").stuck[0].code]
    for paused in (True, False):
        cluster.change(intent.pause, "a", "tenant", paused=paused)
        assert not blocks_of(cluster, "a")
    idle(cluster, time_s + 1)
    assert blocks_of(cluster, "a")
    cluster.wiring.start("m")
    cluster.settle()
    assert not blocks_of(cluster, "a")


def crowd_and_fail(seed: int) -> Scenario:
    """Rollouts fill a fabric, and switches die for 25 s. Tenants pause, and leaders change."""
    rng, switches = random.Random(seed), "ghijkmnpq"
    cluster, free = side_by_side(switches), rng.sample(switches, len(switches))
    for name in "abc":
        hosts = [free.pop() for _ in range(3)]
        if rng.random() < 0.5:
            acknowledge_on(cluster, name, "X", hosts.pop(), blocks=8)
            cluster.settle()
        free[:0] = ["".join(hosts)]
    for name, hosts in zip("cba", free, strict=True):
        acknowledge_on(cluster, name, "Uvw"[: len(hosts)], hosts, blocks=8)
    for switch in rng.sample(switches, rng.randint(2, 5)):
        cluster.fail_node(switch, rng.choice(["kill", "pause", "isolate"]), 25)
    for _ in range(10):
        idle(cluster, rng.uniform(0, 4))
        if (luck := rng.random()) < 0.2:
            cluster.leader = cluster.leader_type(cluster)
        elif luck < 0.3:
            cluster.pause_a_rollout(rng.choice("abc"), rng.uniform(1, 8))
    return cluster


@pytest.mark.parametrize("seed", range(3))
def test_whoever_has_given_way_every_version_goes_live_once_the_failures_heal(seed):
    crowd_and_fail(seed).settle()
