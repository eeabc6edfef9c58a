"""Make before break: no planned change leaves a register's owner alone, if a switch can keep its cells."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.fabric import Fabric, StageUse
from tasuki.rollout import AdminState, Totals
from tasuki.rollout.routing import standbys
from tasuki.rollout.wishes import intent
from tests.rollout.scenario import Scenario, observed_with
from tests.rollout.test_custody import expect_counting_to_go_on
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric
from tests.simulator.histories import includes

REGISTER = "a:r0"


def three_hosts() -> Fabric:
    return fabric("wd9 de9 wg9 ge9 wh9 he9", "dgh", from_rack="w", to_rack="e")


def counting_on(made: Fabric) -> Scenario:
    cluster = Scenario(made)
    cluster.deploy("a", "X", blocks=1, pps=1)
    return cluster


def holders(cluster: Scenario) -> tuple[str, ...]:
    return cluster.leader.state.current("a").routing.holders[REGISTER]


def has_a_cells_only_standby(cluster: Scenario) -> bool:
    return REGISTER in cluster.leader.state.current("a").routing.cells_only


def never_alone_until(cluster: Scenario, reached: Callable[[], bool]) -> None:
    def look() -> bool:
        assert len(holders(cluster)) == 2
        return reached()

    cluster.until(look)


def expect_no_shown_write_lost(cluster: Scenario) -> None:
    """The writes of packets that died with the owner may be undone, since nobody has seen those."""
    cluster.settle()
    first = len(cluster.promises.packets)
    cluster.wait(1)
    assert any(packet.delivered for packet in cluster.promises.packets[first:])
    cluster.promises.check_histories(cluster.stored)
    assert not cluster.leader.state.totals.get("a", Totals()).register_losses


def amid_anothers_rollout() -> Scenario:
    cluster = counting_on(three_hosts())
    copies = set(holders(cluster))
    assert cluster.submit("b", "x", blocks=1, pps=1) is None
    never_alone_until(
        cluster, lambda: bool(copies & set(cluster.situation.switches_in(AdminState.REPROGRAMMING)))
    )
    assert has_a_cells_only_standby(cluster)
    return cluster


def test_a_register_has_a_standby_throughout_another_deployments_rollout():
    cluster = amid_anothers_rollout()
    never_alone_until(
        cluster, lambda: cluster.deployment("b").live_version and not has_a_cells_only_standby(cluster)
    )
    expect_counting_to_go_on(cluster)


def test_a_register_outlasts_one_pause_while_another_deployment_is_rolled_out():
    cluster = amid_anothers_rollout()
    cluster.fail_node(holders(cluster)[0], "pause", 20)
    cluster.wait(5)
    assert not cluster.leader.state.current("a").routing.stranded


def test_the_owners_crash_during_another_deployments_rollout_undoes_no_count():
    cluster = amid_anothers_rollout()
    cluster.fail_node(holders(cluster)[0], "kill", 3)
    cluster.wait(5)
    expect_no_shown_write_lost(cluster)


def test_a_drain_of_a_copy_that_fits_nowhere_else_leaves_the_cells_on_a_smaller_switch():
    made = three_hosts()
    small = replace(made.switches["h"].model, name="small", stages=1, tables_per_stage=0)
    cluster = counting_on(
        replace(made, switches={**made.switches, "h": replace(made.switches["h"], model=small)})
    )
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    never_alone_until(cluster, lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    assert holders(cluster) == ("g", "h")
    expect_counting_to_go_on(cluster)


def test_a_switch_with_no_sram_keeps_no_cells_and_the_drain_goes_on():
    cluster = counting_on(fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e"))
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    assert holders(cluster) == ("g",)


def test_the_store_stands_in_for_a_standby_that_no_switch_can_be():
    cluster = counting_on(fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e"))
    cluster.wait(1)
    seen = cluster.promises.seen[REGISTER]
    counted_with_a_standby = len(seen)
    cluster.fail_node("d", "kill", 1000)
    cluster.until(lambda: cluster.leader.state.saved_cells)
    cluster.fail_node("g", "kill", 1)
    counted = len(seen)
    cluster.until(lambda: len(seen) > counted)
    assert seen[counted] > counted_with_a_standby > 0
    cluster.until(lambda: cluster.leader.state.totals.get("a", Totals()).register_losses)


def test_the_store_stands_in_for_a_standby_that_must_share_its_owners_domain():
    made = three_hosts()
    cluster = counting_on(
        replace(made, switches={**made.switches, "h": replace(made.switches["h"], domain="g")})
    )
    cluster.wait(1)
    assert "d" in holders(cluster)
    seen = cluster.promises.seen[REGISTER]
    counted_in_two_domains = len(seen)
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    assert set(holders(cluster)) == {"g", "h"}
    for switch in "gh":
        cluster.fail_node(switch, "kill", 1)
    counted = len(seen)
    cluster.until(lambda: len(seen) > counted)
    assert seen[counted] > counted_in_two_domains > 0
    cluster.until(lambda: cluster.leader.state.totals.get("a", Totals()).register_losses)


@pytest.mark.parametrize("spare_blocks", [0, 1])
def test_cells_are_charged_beside_the_pipeline_and_other_cells(spare_blocks):
    cluster = amid_anothers_rollout()
    situation, standby = cluster.situation, holders(cluster)[1]
    model = cluster.fabric.switches[standby].model
    used = StageUse(sram_blocks=model.stages * model.sram_blocks_per_stage - 1 - spare_blocks)
    report = structs.replace(situation.observed.reports[standby], stages=(used,))
    situation = replace(situation, observed=observed_with(situation, {standby: report}))
    own = situation.state.target(cluster.deployment("a"))
    other = replace(own, build=cluster.build("c", "X", blocks=1))
    assert standby not in standbys.free_sram_blocks(situation, own)
    assert standbys.free_sram_blocks(situation, other).get(standby) == (None if spare_blocks else 0)


@pytest.mark.parametrize("holder", [0, 1], ids=["owner", "standby"])
def test_one_wave_does_not_take_a_holder_together_with_the_only_other_switch(holder):
    cluster = counting_on(three_hosts())
    staying = holders(cluster)[1 - holder]
    build = cluster.build("b", "x", blocks=1, pps=1)
    cluster.acknowledge("b", build, cluster.propose("b", build, avoid=frozenset([staying])))
    never_alone_until(cluster, lambda: bool(cluster.deployment("b").live_version))


def test_a_recovery_takes_the_cells_that_a_lone_owner_gave_to_the_standby_of_abandoned_routes():
    cluster = counting_on(three_hosts())
    owner, standby = holders(cluster)
    [third] = cluster.fabric.switches.keys() - {owner, standby, "w", "e"}
    histories = cluster.promises.histories

    def latest_on(switch: str):
        return histories.latest_in(cluster.wiring.processes[switch].machine.cells(REGISTER))

    cluster.fail_node(standby, "pause", 8)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        cluster.wait(1)
        copied = latest_on(third)
        assert not includes(latest_on(standby), copied)
        cluster.fail_node(owner, "kill", 30)
        cluster.wait(1)
    cluster.wait(15)
    assert histories.last_shown[REGISTER].switch != owner
    assert includes(histories.last_shown[REGISTER], copied)


def test_a_recovery_takes_the_cells_that_a_restarted_standby_got_under_abandoned_routes():
    cluster = counting_on(three_hosts())
    (owner, standby), histories = holders(cluster), cluster.promises.histories
    with cluster.stalled():
        cluster.fail_node(standby, "kill", 1)
        cluster.wait(3)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    assert cluster.leader.state.pending("a").routing.holders[REGISTER] == holders(cluster) == (owner, standby)
    with cluster.stalled():
        cluster.wait(1)
        copied = histories.latest_in(cluster.wiring.processes[standby].machine.cells(REGISTER))
        cluster.fail_node(owner, "kill", 30)
        cluster.wait(1)
    cluster.wait(15)
    assert histories.last_shown[REGISTER].switch != owner
    assert copied and includes(histories.last_shown[REGISTER], copied)
    assert cluster.leader.state.totals["a"].register_losses == 1


def test_a_recovery_does_not_wait_for_a_learner_that_never_got_its_abandoned_routes():
    """The learner still has old cells from before an edit, so the next owner expects to hear more of it."""
    cluster = Scenario(fabric("wa9 ae9 wb9 be9 wc9 ce9 wd9 de9", "abcd", from_rack="w", to_rack="e"))
    for avoided in ("cd", "ab"):
        build = cluster.build("a", "X", blocks=1, pps=1, entries=avoided)
        cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(avoided)))
        cluster.settle()
        cluster.wait(0.5)
    owner, standby = holders(cluster)
    cluster.out_of_reach.update("ab")
    cluster.fail_node(standby, "kill", 20)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    cluster.fail_node(owner, "kill", 0.1)
    cluster.wait(1)
    [learner] = cluster.leader.state.pending("a").keepers[REGISTER]
    assert learner.is_a_learner
    cluster.out_of_reach.clear()
    cluster.wait(3)
    assert all_arrive(cluster)
    cluster.settle()
    assert cluster.leader.state.totals["a"].register_losses
