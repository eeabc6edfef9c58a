"""A register's member is replaced before its switch is taken, so one failure meanwhile undoes no write."""

from dataclasses import replace

import pytest

from tasuki.rollout import AdminState, Generation
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_maintenance import drain


def with_a_register() -> Scenario:
    fabric = small_clos(pods=3, spines=3, model=replace(MODEL, reprogram_ms=1500))
    own_domains = {name: replace(switch, domain=name) for name, switch in fabric.switches.items()}
    cluster = Scenario(replace(fabric, switches=own_domains))
    cluster.deploy("a", "X", blocks=2)
    return cluster


def routes(cluster: Scenario) -> Generation:
    return cluster.leader.state.current("a")


def member(cluster: Scenario, role: str) -> str:
    routing = routes(cluster).routing
    owner, standby = routing.holders["a:r0"]
    return {"owner": owner, "standby": standby, "arbiter": routing.arbiters["a:r0"]}[role]


def relays(cluster: Scenario, stream: str) -> list[str]:
    sides = routes(cluster).routing.side_paths
    path = sides.writes[0] if stream == "writes" else sides.witnesses[0].path
    return [switch for switch in path if switch not in routes(cluster).members]


def is_out(cluster: Scenario, switch: str) -> bool:
    return cluster.situation.admin_state(switch) is AdminState.REPROGRAMMING


def load(cluster: Scenario, *switches: str, blocks: int = 2) -> None:
    build = cluster.build("b", "x", blocks=blocks, copies=len(switches), pps=1)
    others = frozenset(cluster.fabric.switches).difference(switches)
    cluster.acknowledge("b", build, cluster.propose("b", build, others))


def expect_one_history(cluster: Scenario, *, nodes_failed: bool = False) -> None:
    cluster.wait(5)
    cluster.settle()
    cluster.promises.is_strict = True  # Writes that nobody has seen may be undone with their packets.
    cluster.promises.check_accounts(cluster.leader.state, nodes_failed=nodes_failed, endpoints_died=False)
    assert not (totals := cluster.leader.state.totals.get("a")) or not totals.register_losses


@pytest.mark.parametrize("role", ["owner", "standby", "arbiter"])
def test_a_member_is_replaced_before_it_is_reprogrammed(role):
    cluster = with_a_register()
    load(cluster, switch := member(cluster, role))
    cluster.until(lambda: is_out(cluster, switch))
    assert switch not in routes(cluster).members
    cluster.until(lambda: cluster.deployment("b").live_version)
    expect_one_history(cluster)


def test_no_member_is_out_although_two_are_to_be_reprogrammed():
    cluster = with_a_register()
    load(cluster, member(cluster, "owner"), member(cluster, "arbiter"))

    def is_live() -> bool:
        assert not any(is_out(cluster, each) for each in routes(cluster).members)
        return bool(cluster.deployment("b").live_version)

    cluster.until(is_live)
    expect_one_history(cluster)


def test_an_arbiter_whose_cells_would_not_fit_the_next_pipeline_is_replaced_first():
    cluster = with_a_register()
    first, arbiter = routes(cluster).number, member(cluster, "arbiter")
    load(cluster, arbiter, blocks=MODEL.sram_blocks_per_stage)
    cluster.until(lambda: cluster.situation.admin_state(arbiter) is AdminState.REPROGRAMMING)
    assert routes(cluster).number != first
    expect_one_history(cluster)


@pytest.mark.parametrize("role", ["owner", "standby", "arbiter"])
def test_a_member_is_replaced_before_it_is_drained(role):
    cluster = with_a_register()
    switch = member(cluster, role)
    assert drain(cluster, [switch]).state == "ready"
    assert switch not in routes(cluster).members


@pytest.mark.parametrize("out", ["owner", "standby", "arbiter"])
@pytest.mark.parametrize("lost", ["owner", "standby", "arbiter", "the one that is out"])
def test_no_shown_write_is_lost_with_any_member_during_an_outage(out, lost):
    cluster = with_a_register()
    load(cluster, switch := member(cluster, out))
    cluster.until(lambda: is_out(cluster, switch))
    cluster.wait(0.6)
    cluster.fail_node(switch if lost == "the one that is out" else member(cluster, lost), "kill", 12)
    expect_one_history(cluster, nodes_failed=True)


@pytest.mark.parametrize("out", ["owner", "standby", "arbiter"])
@pytest.mark.parametrize("relay", [0, 1, 2])
def test_flows_go_on_after_the_loss_of_a_streams_relay_during_an_outage(out, relay):
    """The detour has other streams. Where that of the writes has one relay, the witness's come next."""
    cluster = with_a_register()
    load(cluster, switch := member(cluster, out))
    cluster.until(lambda: is_out(cluster, switch))
    cluster.wait(0.3)
    failed_s = cluster.now_s
    cluster.fail_node([*relays(cluster, "writes"), *relays(cluster, "witness")][relay], "kill", 5)
    cluster.wait(12)
    assert all(each.delivered for each in cluster.promises.packets if 1 < each.sent_s - failed_s < 8)
    expect_one_history(cluster, nodes_failed=True)


@pytest.mark.parametrize("seconds", [3, 15])
@pytest.mark.parametrize(("out", "paused"), [("owner", "standby"), ("standby", "owner")])
def test_a_pause_of_the_holder_that_is_left_costs_time_and_only_the_packets_of_its_first_second(
    out, paused, seconds
):
    cluster = with_a_register()
    switch, victim = member(cluster, out), member(cluster, paused)
    load(cluster, switch)
    cluster.until(lambda: is_out(cluster, switch))
    cluster.fail_node(victim, "pause", seconds)
    failed_s = cluster.now_s
    expect_one_history(cluster, nodes_failed=True)
    assert all(each.delivered or abs(each.sent_s - failed_s) <= 1.01 for each in cluster.promises.packets)


@pytest.mark.parametrize("out", ["owner", "standby", "arbiter"])
@pytest.mark.parametrize("stream", ["writes", "witness"])
def test_flows_go_on_after_the_loss_of_a_relay_during_a_members_outage(out, stream):
    cluster = with_a_register()
    load(cluster, switch := member(cluster, out))
    cluster.until(lambda: is_out(cluster, switch))
    cluster.wait(0.3)
    cluster.fail_node(min(relays(cluster, stream)), "kill", 5)
    failed_s = cluster.now_s
    expect_one_history(cluster, nodes_failed=True)
    later = [each for each in cluster.promises.packets if each.sent_s > failed_s + 1]
    assert later and all(each.delivered and each.delivered_s < each.sent_s + 3 for each in later)
