"""A restore does not forget that a cut-off rack may go on with the routes that the restore has ended."""

from dataclasses import replace

import pytest

from tasuki.rollout import intent
from tasuki.rollout.hardware import outages
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_open_waits import Writing
from tests.rollout.test_partitions import cut_off, heal, idle, progress
from tests.rollout.test_stops import restore


def restored_beside_a_cut_off_machine(restores: int) -> Writing:
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    idle(cluster, 1)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    for _ in range(restores):
        restore(cluster)
        idle(cluster, 12)
    return cluster


def kill_the_rack(cluster: Writing) -> None:
    cluster.out_of_reach.discard("z-rack")
    cluster.kill("z-rack")


@pytest.mark.parametrize(("restores", "ending"), [(1, heal), (2, heal), (1, kill_the_rack)])
def test_writes_and_edits_are_not_called_live_at_the_cut_off_rack(restores, ending):
    cluster = restored_beside_a_cut_off_machine(restores)
    cluster.leader.write("a", {("repeated", 0): 1})
    idle(cluster, 2)
    assert (cluster.leader.asked, cluster.promises.answered["a"]) == ({}, 0)
    assert {rack for (_, rack, _), live in cluster.promises.answered_at.items() if live} == {
        "x-rack",
        "y-rack",
    }
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 2)) is None
    idle(cluster, 10)
    shown = cluster.deployment("a")
    assert (shown.live_version, shown.reachable_version, shown.unreachable_ports) == (1, 2, (3,))
    ending(cluster)
    idle(cluster, 10)
    assert (cluster.deployment("a").live_version, cluster.leader.open("a").feeding.live) == (2, 1)


def test_a_cut_off_switch_is_not_called_drained():
    cluster = restored_beside_a_cut_off_machine(1)
    cluster.change(intent.request_maintenance, "m", ("z-leaf1",), "operator", allow_drops=False)
    idle(cluster, 10)
    assert [reason.code for reason in progress(cluster).blocked["z-leaf1"]] == ["out_of_reach"]


@pytest.mark.parametrize("restores", [1, 2])
def test_a_cut_off_switch_is_not_called_drained_if_the_backup_lacks_its_deployment(restores):
    cluster = Writing(machines("xyz"))
    idle(cluster, 1)
    backup = cluster.leader.state
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    del cluster.promises.acknowledged["a"]
    for _ in range(restores):
        restore(cluster, backup)
        idle(cluster, 12)
    assert cluster.leader.state.named("a") is None
    is_drained_only_once_it_is_heard(cluster)


def test_a_cut_off_switch_is_not_called_drained_if_its_deployment_is_deleted_after_the_restore():
    cluster = restored_beside_a_cut_off_machine(1)
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "operator")
    idle(cluster, 10)
    is_drained_only_once_it_is_heard(cluster)


def is_drained_only_once_it_is_heard(cluster: Writing) -> None:
    cluster.change(intent.request_maintenance, "m", ("z-leaf1",), "operator", allow_drops=False)
    idle(cluster, 10)
    assert [reason.code for reason in progress(cluster).blocked.get("z-leaf1", ())] == ["out_of_reach"]
    heal(cluster)
    idle(cluster, 20)
    assert "z-leaf1" in progress(cluster).drained
    assert all(each.target for each in cluster.leader.state.deployments.values())


def test_a_switch_that_was_drained_in_the_backup_and_has_served_since_is_not_called_drained():
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    cluster.change(intent.request_maintenance, "m", ("z-leaf1",), "operator", allow_drops=False)
    idle(cluster, 20)
    assert "z-leaf1" in progress(cluster).drained
    backup = cluster.leader.state
    cluster.change(intent.end_maintenance, "m", "operator")
    idle(cluster, 30)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    restore(cluster, backup)
    idle(cluster, 12)
    is_drained_only_once_it_is_heard(cluster)


def said_off() -> Writing:
    fabric = machines("xyz")
    cluster = Writing(fabric.on_machines({node: node[0] for node in fabric.neighbours}))
    idle(cluster, 1)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    cluster.change(outages.say_off, "z", "operator")
    idle(cluster, 65)
    assert cluster.leader.state.given_up()
    return cluster


def test_a_restore_does_not_bring_back_the_word_that_a_machine_is_off():
    cluster = said_off()
    backup = cluster.leader.state
    heal(cluster)
    idle(cluster, 10)
    cut_off(cluster, nodes_of(cluster, "z"))
    restore(cluster, backup)
    idle(cluster, 70)
    assert not cluster.leader.state.given_up()
    assert not cluster.leader.state.maintenance


def test_a_machine_that_is_off_during_a_restore_stays_given_up():
    cluster = said_off()
    backup, given_up = cluster.leader.state.draft(), cluster.leader.state.given_up()
    backup.maintenance = {}
    restore(cluster, backup)
    idle(cluster, 12)
    assert cluster.leader.state.given_up() == given_up


def expect_a_write_to_wait_for_port_3(cluster: Writing, name: str) -> None:
    cluster.leader.write(name, {("repeated", 0): 1})
    idle(cluster, 2)
    feeding = cluster.leader.open(name).feeding
    assert (feeding.live, feeding.reachable, feeding.unreachable_ports) == (0, 1, (3,))
    assert (cluster.deployment(name).live_version, cluster.deployment(name).reachable_version) == (None, 1)
    heal(cluster)
    idle(cluster, 10)
    assert (feeding.live, feeding.unreachable_ports, cluster.deployment(name).live_version) == (1, (), 1)


def give_the_ports_of_a_to_b(cluster: Writing) -> object:
    """Return the answer to the version that asks for them."""
    service = cluster.promises.stored["a"][1].chain.service
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "operator")
    idle(cluster, 12)
    build = cluster.build("b", "y")
    build = replace(
        build, chain=replace(build.chain, service=replace(service, copies=2 + (not cluster.out_of_reach)))
    )
    ticket = cluster.send_version("b", build)
    idle(cluster, 15)
    return cluster.answer(ticket)


@pytest.mark.parametrize("restores", [0, 1])
def test_no_deployment_gets_a_port_that_a_cut_off_rack_gives_to_a_deleted_one(restores):
    cluster = restored_beside_a_cut_off_machine(restores)
    assert "has not confirmed" in str(give_the_ports_of_a_to_b(cluster))
    assert cluster.leader.state.named("b") is None


def edit_a(cluster: Writing) -> None:
    cluster.deploy("a", "y", racks=(0, 1, 2), copies=3)


@pytest.mark.parametrize("restores", [1, 2])
@pytest.mark.parametrize("after_the_backup", [give_the_ports_of_a_to_b, edit_a])
def test_nothing_is_called_live_while_a_cut_off_rack_runs_what_was_restored_away(after_the_backup, restores):
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    backup = cluster.leader.state
    after_the_backup(cluster)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    cluster.promises.acknowledged.clear()
    cluster.promises.reachable.clear()
    for _ in range(restores):
        restore(cluster, backup)
        idle(cluster, 12)
    expect_a_write_to_wait_for_port_3(cluster, "a")


def test_a_deployment_can_be_edited_although_a_restore_gave_it_a_vni_that_is_not_released():
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2), copies=3)
    backup = cluster.leader.state
    give_the_ports_of_a_to_b(cluster)
    cut_off(cluster, nodes_of(cluster, "z"))
    idle(cluster, 3)
    cluster.promises.acknowledged.clear()
    restore(cluster, backup)
    idle(cluster, 12)
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 2)) is None
