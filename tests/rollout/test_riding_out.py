"""Bystanders ride out a planned outage on their backups, and get a detour only where they cannot."""

from collections import Counter
from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.fabric import Fabric
from tasuki.rollout import DEFAULT_POLICY, AdminState, Build, Generation, Totals, intent, packet_counts
from tasuki.rollout.operations.health import health_of
from tasuki.rollout.view.occupancies import occupancy
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_drain_plan import generations_until
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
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


def with_a_bystander(drawn: Fabric | None = None, policy=DEFAULT_POLICY, **options) -> Scenario:
    cluster = Scenario(drawn or ladder(), policy)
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
def test_a_bystander_keeps_its_generation_and_loses_nothing(kind):
    cluster = with_a_bystander()
    assert reprogram(cluster, role(cluster, kind)) == {"b": 1}
    assert routes(cluster).ride is None
    cluster.expect_nothing_lost()


def test_without_rides_it_needs_one_generation_to_leave_and_one_to_return():
    cluster = with_a_bystander(policy=replace(DEFAULT_POLICY, rides_out_reprogramming=False))
    assert reprogram(cluster, role(cluster, "relay")) == {"a": 2, "b": 1}


def test_placers_are_told_to_spare_the_switches_of_a_rider_until_it_is_back():
    cluster = with_a_bystander()

    def disturbed() -> frozenset[str]:
        return occupancy(cluster.situation, besides="c").disturbed

    assert not disturbed()
    put(cluster, "b", switch := role(cluster, "relay"), pps=1)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.REPROGRAMMING)
    assert disturbed() == routes(cluster).routing.lasting & cluster.fabric.switches.keys()
    cluster.until(lambda: cluster.deployment("b").live_version)
    assert not disturbed()


def test_it_is_degraded_only_meanwhile():
    cluster = with_a_bystander()

    def reasons() -> set[str]:
        return {each.code for each in health_of(cluster.situation, cluster.deployment("a")).reasons}

    before = reasons()
    put(cluster, "b", switch := role(cluster, "relay"), pps=1)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.REPROGRAMMING)
    assert reasons() - before == {"on_backups"}
    cluster.until(lambda: cluster.situation.in_service(switch))
    cluster.wait(0.5)
    assert reasons() == before


def test_a_long_outage_begins_at_once_and_gets_fresh_routes_afterwards():
    cluster = with_a_bystander(ladder(reprogram_ms=25_000))
    first, switch = routes(cluster).number, role(cluster, "relay")
    put(cluster, "b", switch, pps=1)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.REPROGRAMMING)
    assert routes(cluster).number == first
    cluster.until(
        lambda: first not in cluster.leader.state.generations, DEFAULT_POLICY.fresh_backups_after_s + 2
    )
    assert switch not in routes(cluster).routing.lasting
    cluster.expect_nothing_lost()


def test_a_rate_that_would_overflow_a_buffer_gets_a_detour():
    cluster = with_a_bystander(ladder(mbps=9000, backup_mbps=9000), pps=1_000_000)
    assert reprogram(cluster, role(cluster, "relay"))["a"] == 2


@pytest.mark.parametrize(("min_copies", "rides"), [(1, True), (2, False)])
def test_a_tenant_that_asks_for_more_copies_gets_a_detour_before_the_grant(min_copies, rides):
    cluster = Scenario(small_clos(pods=3, racks=4, spines=3))
    cluster.deploy("a", "x", min_copies=min_copies)
    first = routes(cluster)
    switch = min(first.routing.lasting & cluster.fabric.switches.keys() - set(first.hosts[0]))
    assert drain(cluster, [switch]).state == "ready"
    assert (routes(cluster).number == first.number) == rides


def test_the_backups_of_all_riders_must_fit_a_link_together():
    """Each backup has room for one of two deployments. So one rides, and the other is routed by way of q."""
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
    riding = [each for each in cluster.leader.state.generations.values() if each.ride and each.ride.load]
    assert len(riding) <= 1
    cluster.expect_nothing_lost()


def test_a_drain_is_granted_before_any_new_routes_and_the_switch_can_be_powered_off():
    cluster = with_a_bystander()
    first, switch = routes(cluster).number, role(cluster, "relay")
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.DRAINED)
    assert routes(cluster).number == first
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


def test_if_the_policy_says_so_a_host_is_granted_while_its_successor_is_still_being_loaded():
    cluster = with_a_bystander(ladder(reprogram_ms=2000), replace(DEFAULT_POLICY, grants_hosts_early=True))
    first, host = routes(cluster).number, role(cluster, "host")
    assert drain(cluster, [host]).state == "ready"
    assert routes(cluster).number == first and cluster.situation.reprogramming()
    cluster.until(lambda: host not in cluster.leader.state.releases[routes(cluster).release].switches)
    cluster.expect_nothing_lost()


def test_flows_return_when_a_drain_is_withdrawn_before_fresh_routes_are_laid():
    cluster = with_a_bystander(policy=replace(DEFAULT_POLICY, pace_above_pps=0, paced_generations=1))
    first, switch = routes(cluster).number, role(cluster, "relay")
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: routes(cluster).absences)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: not routes(cluster).ride)
    assert routes(cluster).number == first
    cluster.expect_nothing_lost()


def test_a_new_leader_carries_a_ride_on_from_every_step():
    cluster = with_a_bystander()
    first, seen = routes(cluster).number, []
    put(cluster, "b", role(cluster, "host"), pps=1)

    def has_ended() -> bool:
        if (ride := cluster.stored.current("a").ride) not in seen[-1:]:
            seen.append(ride)
            cluster.leader = None
        return len(seen) > 2 and ride is None and cluster.leader is not None

    cluster.until(has_ended)
    assert routes(cluster).number == first
    cluster.expect_nothing_lost()


def test_a_failure_of_the_backup_in_use_costs_only_the_packets_of_its_first_second():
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
    first, host = routes(cluster).number, role(cluster, "host")
    put(cluster, "b", host, pps=1)
    cluster.until(lambda: routes(cluster).granted)
    cluster.starved, answered = host, cluster.promises.answered["a"]
    cluster.until(lambda: cluster.situation.in_service(host))
    assert cluster.promises.answered["a"] > answered, "writes wait for the host"
    cluster.wait(0.7)
    cluster.starved = None
    cluster.until(lambda: not routes(cluster).ride)
    assert routes(cluster).number == first
    cluster.expect_nothing_lost()


def test_writes_go_on_without_a_host_which_returns_only_once_it_has_them(monkeypatch):
    reload_a_host_that_is_slow_to_get_its_entries()
    monkeypatch.setattr(WritingLeader, "lagging", lambda _: frozenset())
    with pytest.raises(BrokenPromiseError) as caught:
        reload_a_host_that_is_slow_to_get_its_entries()
    assert caught.value.promise == ONE_VERSION


def test_a_host_is_stored_as_counting_before_it_can_return():
    """Otherwise a crash just after its return could take counts, and no loss would be reported."""
    cluster = with_a_bystander()
    host, first = role(cluster, "host"), routes(cluster).number
    segment = cluster.leader.state.target(cluster.deployment("a")).chain.segments[0].id
    process = cluster.wiring.processes[host]
    report = process.report

    def with_counting(**options):
        made = report(**options)
        return made and structs.replace(made, counting=() if made.generations[first].left_for else (segment,))

    process.report, process.stirred, process._last_report = with_counting, True, ()
    cluster.until(lambda: cluster.stored.tallies[host].counting)
    put(cluster, "b", host, pps=1)
    cluster.until(lambda: routes(cluster).granted)
    assert not cluster.stored.tallies[host].counting
    cluster.until(lambda: not cluster.stored.current("a").absences)
    while routes(cluster).ride:
        assert cluster.stored.tallies[host].counting == (segment,)
        cluster.tick(cluster.send_packets)
    assert not cluster.leader.state.totals.get("a", Totals()).counter_losses
