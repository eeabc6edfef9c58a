"""A bystander of a planned outage first gets a detour, with backups of its own, and loses nothing."""

from collections import Counter
from dataclasses import replace

import pytest

from tasuki.fabric import Fabric
from tasuki.rollout import (
    AdminState,
    Build,
    Generation,
    Maintenance,
    RouteBatch,
    Situation,
    State,
    intent,
    packet_counts,
)
from tasuki.rollout.model.generation_records import Absence, Ride
from tasuki.rollout.model.lifecycle import Cause
from tasuki.rollout.operations.health import health_of
from tests.rollout.scenario import Scenario
from tests.rollout.test_drain_plan import generations_until
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.rollout.test_time import delay_jobs
from tests.simulator.promises import ONE_VERSION, BrokenPromiseError
from tests.simulator.writes import WritingLeader, WritingWorld

WAYS = "wp{0} pm{0} me{0} pn{1} ne{1} wq{0} qm{0} qn{0}"
"""Packets run from w by way of p and m to e. The copy on q and the way by n are their backups."""


def ladder(*, mbps: int = 900, backup_mbps: int = 900, reprogram_ms: int = 1000) -> Fabric:
    drawn = fabric(WAYS.format(mbps, backup_mbps), "pqmn", from_rack="w", to_rack="e")
    switches = {
        n: replace(s, model=replace(s.model, reprogram_ms=reprogram_ms)) for n, s in drawn.switches.items()
    }
    return replace(drawn, switches=switches)


def put(cluster: Scenario, name: str, hosts: str, **options) -> None:
    build = cluster.build(name, "x", blocks=2, copies=len(hosts), **options)
    cluster.acknowledge(name, build, cluster.propose(name, build, frozenset("pqmn").difference(hosts)))


def with_a_bystander(drawn: Fabric | None = None, **options) -> Scenario:
    cluster = Scenario(drawn or ladder())
    put(cluster, "a", "pq", **options)
    cluster.settle()
    cluster.until(lambda: cluster.deployment("a").live_version)
    return cluster


def routes(cluster: Scenario) -> Generation:
    return cluster.leader.state.current("a")


def role(cluster: Scenario, kind: str) -> str:
    """Names the switch that is a's relay, idle backup, host or spare host."""
    carrying, hosts = routes(cluster).routing.carrying, set("pq")
    relays = set("mn") & routes(cluster).routing.lasting
    [switch] = {
        "relay": relays & carrying,
        "idle": relays - carrying,
        "host": hosts & carrying,
        "spare": hosts - carrying,
    }[kind]
    return switch


def reprogram(cluster: Scenario, switch: str) -> Counter[str]:
    """Has another deployment load a switch, and counts the generations until all is at rest."""
    began_s, first = cluster.now_s, routes(cluster).number
    put(cluster, "b", switch, pps=1)
    at_once = Counter(each.deployment for n, each in cluster.leader.state.generations.items() if n > first)
    laid = at_once + generations_until(cluster, lambda: cluster.now_s > began_s + 15)
    assert cluster.deployment("b").live_version
    return laid


@pytest.mark.parametrize("kind", ["idle", "relay", "host", "spare"])
def test_a_bystander_leaves_in_one_generation_and_returns_in_another(kind):
    cluster = with_a_bystander()
    assert reprogram(cluster, role(cluster, kind)) == {"a": 2, "b": 1}
    cluster.expect_nothing_lost()


def test_it_is_degraded_only_meanwhile():
    cluster = with_a_bystander()

    def reasons() -> set[str]:
        return {each.code for each in health_of(cluster.situation, cluster.deployment("a")).reasons}

    before = reasons()
    put(cluster, "b", switch := role(cluster, "relay"), pps=1)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.REPROGRAMMING)
    assert "single_failure" in reasons() - before
    cluster.until(lambda: cluster.situation.in_service(switch))
    cluster.settle()
    assert reasons() == before


def test_the_detours_of_all_bystanders_must_fit_a_link_together():
    """Each backup has room for one of two deployments."""
    cluster = with_a_bystander(ladder(backup_mbps=3))
    put(cluster, "c", "pq")
    cluster.until(lambda: cluster.deployment("c").live_version)
    cluster.settle()
    put(cluster, "b", "m", pps=1)
    cluster.until(
        lambda: (
            cluster.situation.admin_state("m") is not AdminState.IN_SERVICE
            or cluster.leader.state.node("m").blocked
        )
    )
    cluster.expect_nothing_lost()


def test_a_drain_is_granted_after_the_detour_and_the_switch_can_be_powered_off():
    cluster = with_a_bystander()
    first, switch = routes(cluster).number, role(cluster, "relay")
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.DRAINED)
    assert routes(cluster).number != first
    cluster.wiring.kill(switch)
    cluster.until(lambda: first not in cluster.leader.state.generations, 3)
    assert switch not in routes(cluster).routing.lasting
    assert not packet_counts(cluster.leader.state)["a"]["unknown_fate"]
    cluster.wiring.start(switch)
    cluster.expect_nothing_lost()


def test_a_host_is_granted_only_once_its_successor_has_taken_over():
    cluster = with_a_bystander(ladder(reprogram_ms=2000))
    host = role(cluster, "host")
    assert drain(cluster, [host]).state == "ready"
    [hosts] = routes(cluster).hosts
    assert len(hosts) == 2 and host not in hosts


def test_a_new_leader_carries_an_outage_on_from_every_step():
    cluster, seen = with_a_bystander(), []
    put(cluster, "b", host := role(cluster, "host"), pps=1)

    def has_ended() -> bool:
        stored = cluster.stored
        step = stored.node(host).admin_state, [each.stage for each in stored.generations_of("a")]
        if step not in seen[-1:]:
            seen.append(step)
            cluster.leader = None
        return len(seen) > 4 and host in stored.current("a").hosts[0] and cluster.leader is not None

    cluster.until(has_ended)
    cluster.expect_nothing_lost()


def test_a_failure_of_the_only_way_left_costs_only_the_packets_of_its_first_second():
    cluster = with_a_bystander(ladder(reprogram_ms=2500))
    relay, backup = role(cluster, "relay"), role(cluster, "idle")
    put(cluster, "b", relay, pps=1)
    cluster.until(lambda: cluster.situation.admin_state(relay) is AdminState.REPROGRAMMING)
    cluster.fail_node(backup, "kill", 20)
    failed_s = cluster.now_s
    cluster.wait(10)
    cluster.settle()
    assert all(each.delivered or abs(each.sent_s - failed_s) <= 1 for each in cluster.promises.packets)
    cluster.promises.check_accounts(cluster.leader.state, nodes_failed=True, endpoints_died=False)


class Writing(Scenario, WritingWorld):
    """A tenant writes in every tick. No feed reaches the switch that is `starved`."""

    starved = None

    def build(self, *arguments, **options) -> Build:
        return replace(super().build(*arguments, **options), catalog="catalog", lineage=1)

    def send_packets(self) -> None:
        super().send_packets()
        if "a" in self.promises.live and self.leader:
            self.leader.write("a", self._draw_rows(self.rng))

    def _deliver_feeds(self) -> None:
        self.feeds = [each for each in self.feeds if each[0] != self.starved]
        super()._deliver_feeds()


def reload_a_host_that_is_slow_to_get_its_entries() -> None:
    cluster = Writing(ladder())
    put(cluster, "a", "pq")
    cluster.until(lambda: cluster.promises.answered["a"] > 5)
    put(cluster, "b", host := role(cluster, "host"), pps=1)
    cluster.until(lambda: cluster.situation.admin_state(host) is AdminState.REPROGRAMMING)
    cluster.starved, answered = host, cluster.promises.answered["a"]
    cluster.until(lambda: cluster.situation.in_service(host))
    assert cluster.promises.answered["a"] > answered, "writes wait for the host"
    cluster.wait(0.7)
    cluster.starved = None
    cluster.until(lambda: host in routes(cluster).hosts[0])
    cluster.expect_nothing_lost()


def test_writes_go_on_without_a_host_which_returns_only_once_it_has_them(monkeypatch):
    reload_a_host_that_is_slow_to_get_its_entries()
    monkeypatch.setattr(WritingLeader, "lagging", lambda _: frozenset())
    with pytest.raises(BrokenPromiseError) as caught:
        reload_a_host_that_is_slow_to_get_its_entries()
    assert caught.value.promise == ONE_VERSION


@pytest.mark.parametrize("is_granted", [False, True])
@pytest.mark.parametrize("kind", ["relay", "host"])
def test_a_ride_that_an_earlier_release_began_ends_in_a_detour_and_loses_nothing(kind, is_granted):
    cluster = with_a_bystander()
    first, switch = routes(cluster), role(cluster, kind)

    def order_to_leave(given: Situation) -> State:
        draft = given.draft()
        intent.maintenance.set_maintenance(draft, "m", Maintenance((switch,), False, given.now_s))
        draft.transition(switch, Cause.CLAIMED)
        absences = {switch: Absence(draft.state.next_serial(), given.now_s)}
        draft.update_generation(first, ride=Ride(absences, {}, first.routing.lasting))
        return draft.state

    if is_granted:
        delay_jobs(cluster, 2, lambda job: isinstance(job, RouteBatch))
    cluster.change(order_to_leave)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.DRAINED)
    assert bool(routes(cluster).granted) or not is_granted
    cluster.until(lambda: first.number not in cluster.leader.state.generations)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.expect_nothing_lost()
