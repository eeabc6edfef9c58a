"""One machine has every switch with room, and all of a deployment's racks. Another's rack keeps the cells."""

from collections.abc import Collection
from dataclasses import replace

import pytest

from tasuki.forwarding.terms import ReplicaSet
from tasuki.rollout import Totals, intent
from tasuki.rollout.hardware import moves
from tasuki.rollout.model.records import HomeRecord
from tasuki.rollout.registers import quorums
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_departures import Moving
from tests.rollout.test_full_links import fabric
from tests.rollout.test_lone_holders import REGISTER, expect_no_shown_write_lost, holders
from tests.rollout.test_partitions import cut_off, heal
from tests.rollout.test_rack_standbys import UpgradingRacks, drain, upgrade
from tests.simulator.histories import includes
from tests.support.fabrics import without
from tests.support.known_issues import expect_once_mended, known_issue

ELSEWHERE = "o", "idle_rack"


def counting(
    world: type[Scenario] = Scenario, elsewhere: Collection[str] = ELSEWHERE, **other_racks: str
) -> Scenario:
    made = fabric("wd9 de9 wg9 ge9 do9 go9", "dg", from_rack="w", idle_rack="o", to_rack="e", **other_racks)
    machines = {node: "m1" if node in elsewhere else "m0" for node in made.neighbours}
    cluster = world(made.on_machines(machines))
    if isinstance(cluster, Moving):  # It has drawn its own machines.
        cluster.homes = {node: HomeRecord(machine, 1) for node, machine in machines.items()}
        cluster.leader = cluster.leader_type(cluster)
        cluster.settle()
    cluster.deploy("a", "X", blocks=1, pps=1)
    cluster.wait(1)
    return cluster


def on_the_first_machine(cluster: Scenario) -> set[str]:
    return {node for node, machine in cluster.fabric.machines.items() if machine == "m0"}


def expect_the_machines_crash_to_undo_nothing(cluster: Scenario) -> None:
    shown = cluster.promises.histories.last_shown
    before = shown[REGISTER]
    for node in sorted(on_the_first_machine(cluster)):
        cluster.fail_node(node, "kill", 3)
    cluster.wait(15)
    assert all_arrive(cluster)
    assert includes(shown[REGISTER], before)
    expect_no_shown_write_lost(cluster)


def test_the_machines_crash_undoes_no_shown_write():
    expect_the_machines_crash_to_undo_nothing(counting())


def test_the_crash_of_a_machine_with_every_switch_undoes_no_shown_write():
    expect_the_machines_crash_to_undo_nothing(counting(elsewhere=["idle_rack"]))


def test_a_machine_that_is_cut_off_and_then_crashes_undoes_no_shown_write():
    cluster = counting()
    cut_off(cluster, on_the_first_machine(cluster))
    cluster.wait(5)
    cluster.after(1, lambda: heal(cluster))
    expect_the_machines_crash_to_undo_nothing(cluster)


def test_a_rack_that_is_moved_off_the_holders_machine_becomes_the_standby():
    cluster = counting(Moving, elsewhere=["o"])
    assert set(holders(cluster)) == set("dg")
    cluster.answer(cluster.move(["idle_rack"]))
    cluster.until(lambda: not cluster.stored.move)
    cluster.wait(2)
    expect_the_machines_crash_to_undo_nothing(cluster)


@pytest.mark.parametrize("absence", ["upgrade", "cancelled move", "drain", "crash", "retirement"])
def test_the_idle_rack_is_the_standby_again_as_soon_as_it_can_be(absence):
    cluster = counting(UpgradingRacks)
    whole = cluster.fabric
    if absence == "upgrade":
        upgrade(cluster, "idle_rack")
    elif absence == "cancelled move":
        cluster.follow = False
        cluster.answer(cluster.move(["idle_rack"]))
    elif absence == "drain":
        drain(cluster, "o")
    elif absence == "crash":
        cluster.fail_node("idle_rack", "kill", 2)
    else:
        cluster.change_to(without(whole, "idle_rack"))
    cluster.until(lambda: "idle_rack" not in holders(cluster))
    if absence == "cancelled move":
        cluster.change(moves.cancel, "operator")
    elif absence == "drain":
        cluster.change(intent.end_maintenance, "m", "operator")
    elif absence == "retirement":
        cluster.change_to(whole)
    cluster.until(lambda: "idle_rack" in holders(cluster), within_s=5)


def test_an_upgrade_of_two_idle_racks_keeps_one_as_the_standby_throughout():
    cluster = counting(UpgradingRacks, (*ELSEWHERE, "other_rack"), other_rack="o")
    processes = cluster.wiring.processes
    cluster.inherited = {processes[rack].boot for rack in ("idle_rack", "other_rack")}

    def has_ended() -> bool:
        assert holders(cluster)[1] in ("idle_rack", "other_rack")
        return cluster.inherited.isdisjoint(each.boot for each in processes.values())

    cluster.until(has_ended)
    expect_the_machines_crash_to_undo_nothing(cluster)


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_the_other_machines_failure_holds_up_no_edit_and_leaves_no_gap_in_the_counts(how):
    cluster = counting()
    assert holders(cluster)[1] == "idle_rack"
    for node in ELSEWHERE:
        cluster.fail_node(node, how, 30)
    cluster.wait(5)
    assert all_arrive(cluster)
    assert cluster.submit("a", "X", entries="2", blocks=1, pps=1) is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2, within_s=10)
    cluster.until(lambda: "idle_rack" in holders(cluster), within_s=60)
    expect_no_shown_write_lost(cluster)
    assert not cluster.stored.totals.get("a", Totals()).count_gaps


@pytest.mark.parametrize("how", ["move", "retirement", "drain"])
def test_the_idle_rack_can_leave_with_no_loss(how):
    cluster = counting(Moving)
    assert holders(cluster)[1] == "idle_rack"
    if how == "move":
        cluster.answer(cluster.move(["idle_rack"]))
        cluster.until(lambda: not cluster.stored.move)
    elif how == "drain":
        drain(cluster, "o")
    else:
        cluster.change_to(without(cluster.fabric, "idle_rack"))
    expect_no_shown_write_lost(cluster)
    cluster.settle()
    assert all(packet.delivered for packet in cluster.promises.packets)


@known_issue("An owner whose standby is another machine's rack has no arbiter.")
def test_a_machine_that_is_cut_off_serves_its_own_racks():
    cluster = counting()
    cut_off(cluster, cluster.fabric.neighbours.keys() - set(ELSEWHERE))
    cluster.wait(3)
    expect_once_mended(all_arrive(cluster))


@known_issue("No node outside the machine can keep cells, and the store is a second behind.")
def test_the_crash_of_a_machine_with_every_host_and_every_rack_undoes_no_shown_write():
    made = fabric("wd9 de9 wg9 ge9 do9 go9", "dg", from_rack="w", to_rack="e")
    cluster = Scenario(made.on_machines({node: "m1" if node == "o" else "m0" for node in made.neighbours}))
    cluster.deploy("a", "X", blocks=1, pps=1)
    cluster.wait(1)
    shown = cluster.promises.histories.last_shown
    earlier = shown[REGISTER]
    cluster.until(lambda: shown[REGISTER] is not earlier)
    before = shown[REGISTER]
    for node in sorted(made.neighbours.keys() - {"o"}):
        cluster.fail_node(node, "kill", 3)
    cluster.wait(15)
    assert all_arrive(cluster)
    has_a_loss = cluster.stored.totals.get("a", Totals()).register_losses
    expect_once_mended(includes(shown[REGISTER], before) and not has_a_loss)


def test_a_keeper_that_has_left_the_fabric_is_written_off():
    cluster = counting()
    current = replace(cluster.stored.current("a"), keepers={REGISTER: (ReplicaSet(("retired",), 1),)})
    *_, kept = quorums.replica_sets(cluster.situation, current, REGISTER)
    assert (kept.members, kept.is_short) == ((), True)
