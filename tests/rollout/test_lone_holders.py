"""Make before break: no planned change leaves a register's owner alone."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.fabric import Fabric, StageUse
from tasuki.place import SramLedger
from tasuki.rollout import DEFAULT_POLICY, AdminState, Policy, Totals, intent
from tasuki.rollout.registers import standbys
from tests.rollout.scenario import Scenario, observed_with
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import expect_counting_to_go_on
from tests.simulator.histories import includes

REGISTER = "a:r0"


def three_hosts() -> Fabric:
    return fabric("wd9 de9 wg9 ge9 wh9 he9", "dgh", from_rack="w", to_rack="e")


def counting_on(made: Fabric, policy: Policy = DEFAULT_POLICY) -> Scenario:
    cluster = Scenario(made, policy)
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


def two_hosts() -> Fabric:
    return fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e")


@pytest.mark.parametrize("absence", ["drain", "crash", "pause"])
def test_a_rack_keeps_the_cells_that_no_switch_has_room_for(absence):
    cluster = counting_on(two_hosts())
    if absence == "drain":
        cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
        never_alone_until(cluster, lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    else:
        cluster.fail_node("d", "kill" if absence == "crash" else "pause", 15)
    cluster.wait(5)
    assert holders(cluster) == ("g", "from_rack")
    assert all_arrive(cluster)
    cluster.fail_node("g", "kill", 1)
    cluster.wait(15)
    expect_no_shown_write_lost(cluster)


def test_an_edit_of_the_only_two_switches_with_room_leaves_no_owner_alone_and_loses_no_packet():
    cluster = counting_on(two_hosts())
    assert cluster.submit("a", "Y", blocks=1, pps=1) is None
    never_alone_until(
        cluster, lambda: cluster.deployment("a").live_version == 2 and not has_a_cells_only_standby(cluster)
    )
    expect_counting_to_go_on(cluster)
    cluster.expect_nothing_lost()


def test_the_crash_of_the_only_domain_with_room_undoes_no_shown_write():
    made = three_hosts()
    hosts = {name: replace(made.switches[name], domain="hosts") for name in "dgh"}
    cluster = counting_on(replace(made, switches={**made.switches, **hosts}))
    cluster.wait(1)
    shown = cluster.promises.histories.last_shown
    before = shown[REGISTER]
    for switch in hosts:
        cluster.fail_node(switch, "kill", 1)
    cluster.wait(10)
    assert all_arrive(cluster)
    assert includes(shown[REGISTER], before)
    expect_no_shown_write_lost(cluster)


def test_the_store_stands_in_for_a_standby_that_must_share_its_owners_machine_with_every_rack():
    made = three_hosts()
    cluster = counting_on(made.on_machines({node: "b" if node == "d" else "a" for node in made.neighbours}))
    cluster.wait(1)
    assert "d" in holders(cluster)
    seen = cluster.promises.seen[REGISTER]
    counted_on_two_machines = len(seen)
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    assert set(holders(cluster)) == {"g", "h"}
    for switch in "gh":
        cluster.fail_node(switch, "kill", 1)
    counted = len(seen)
    cluster.until(lambda: len(seen) > counted)
    assert seen[counted] > counted_on_two_machines > 0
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

    def fits(release) -> bool:
        return SramLedger.of(standbys.spare_sram(situation, release)).fits(release.chain.segments[0], standby)

    assert (fits(own), fits(other)) == (True, bool(spare_blocks))


@pytest.mark.parametrize("holder", [0, 1], ids=["owner", "standby"])
def test_one_wave_does_not_take_a_holder_together_with_the_only_other_switch(holder):
    cluster = counting_on(three_hosts())
    staying = holders(cluster)[1 - holder]
    build = cluster.build("b", "x", blocks=1, pps=1)
    cluster.acknowledge("b", build, cluster.propose("b", build, avoid=frozenset([staying])))
    never_alone_until(cluster, lambda: bool(cluster.deployment("b").live_version))
