"""A node is moved or retired only once nothing needs it, and nothing is forgotten along with it."""

from dataclasses import replace

import pytest

from tasuki.control.views import deployments as views
from tasuki.control.views.capacity import TenantHoldings
from tasuki.fabric import Endpoint
from tasuki.rollout import Receipt, Stage, intent, maintenance_progress, packet_counts
from tasuki.rollout.hardware import changes
from tests.rollout.scenario import small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_fabric_changes import Refit
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import cut_off, heal, idle
from tests.rollout.test_silent_machines import SWITCHES, say_that_it_is_off, skip
from tests.rollout.test_tight_links import slow_down
from tests.simulator.moves import MovingWorld
from tests.support.fabrics import without


class Moving(Refit, MovingWorld):
    """Its supervisors report only while they `follow`, and its operator undoes nothing."""

    follow = True

    def _report(self, machine: str) -> None:
        if self.follow:
            super()._report(machine)

    def _undo_if_blocked(self) -> None:
        pass


def test_an_edit_that_gives_a_moving_rack_a_port_waits_for_its_new_address():
    cluster, answers = Moving(small_clos()), []
    cluster.deploy("a", "x", racks=(0, 1))
    spare, cluster.follow = sorted(cluster.fabric.endpoints)[2], False
    cluster.move([spare])
    cluster.until(lambda: cluster.stored.topology and cluster.stored.topology.move.wave)
    cluster.send_version("a", cluster.build("a", "x", racks=(0, 1, 2)), answers.append)
    cluster.wait(2)
    assert not any(isinstance(answer, Receipt) for answer in answers)
    cluster.follow = True
    cluster.until(lambda: not cluster.stored.topology.move)
    cluster.deploy("a", "x", racks=(0, 1, 2))
    cluster.wait(1)
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("how", ["deletion", "edit"])
def test_a_rack_that_has_lost_its_port_moves_only_once_its_packets_have_arrived(how):
    cluster = Moving(fabric("wh9 hm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    slow_down(cluster, "m", "e")
    for _ in range(15):
        send_across(cluster, 1)
        idle(cluster, cluster.tick_s)
    sent = cluster.promises.packets[-15:]
    if how == "deletion":
        cluster.change(cluster.delete, cluster.leader, "a")
    else:
        assert cluster.submit("a", "x", copies=1, racks=(0, 0)) is None
    assert not sent[-1].delivered
    cluster.move([max(cluster.fabric.endpoints)])
    idle(cluster, 60)
    assert all(packet.delivered for packet in sent)
    assert not cluster.stored.topology.move


def beside_a_cut_off_machine(*, dead: str | None = None) -> Refit:
    """Machine z still serves version 1, at ports 3 and 4. Version 2 lacks port 4 there, and port 5 at y."""
    made = machines("wxyz")
    old = Endpoint("z-rack-old", made.endpoints["z-rack"].switches)
    cluster = Moving(replace(made, endpoints={**made.endpoints, old.name: old}))
    cluster.deploy("a", "X", racks=(0, 1, 3, 4, 2))
    cut_off(cluster, nodes_of(cluster, "z"))
    if dead:
        cluster.kill(dead)
    cluster.wait(3)
    assert cluster.submit("a", "X", entries="new", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2)
    return cluster


def expect_version_1_to_be_remembered(cluster: Refit) -> None:
    cluster.wait(3)
    assert cluster.deployment("a").live_version == 1
    assert 3 in cluster.deployment("a").unreachable_ports
    cluster.change(intent.request_maintenance, "m", SWITCHES, "operator", allow_drops=False)
    cluster.wait(5)
    assert "z-leaf1" in maintenance_progress(cluster.situation, cluster.stored.maintenance["m"]).blocked


@pytest.mark.parametrize("ending", [heal, say_that_it_is_off])
def test_a_rack_that_may_still_serve_is_retired_only_once_it_answers_or_is_off(ending):
    cluster = beside_a_cut_off_machine()
    assert not cluster.ask_for(without(cluster.fabric, "z-rack-old")).reasons
    expect_version_1_to_be_remembered(cluster)
    assert [reason.code for reason in changes.waiting_for(cluster.situation).reasons] == ["out_of_reach"]
    cluster.change(intent.end_maintenance, "m", "operator")
    ending(cluster)
    skip(cluster, 65)
    assert not cluster.stored.topology.change


@pytest.mark.parametrize("retired", ["y-rack", "w-leaf1"])
def test_a_retirement_elsewhere_ends_and_does_not_hide_a_cut_off_machine(retired):
    cluster = beside_a_cut_off_machine(dead="y-rack")
    cluster.change_to(without(cluster.fabric, retired))
    expect_version_1_to_be_remembered(cluster)
    heal(cluster)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_a_switch_is_retired_beside_a_dead_rack_and_the_count_of_losses_stands():
    cluster = Refit(machines("wxyz"))
    cluster.deploy("a", "X", racks=(0, 1, 3))
    cluster.wait(1)
    cluster.kill("z-rack")
    cluster.wait(5)
    lost = packet_counts(cluster.stored)["a"]["switch_failure"]
    [closed] = [each for each in cluster.stored.generations.values() if each.stage is Stage.CLOSED][:1]
    cluster.change_to(without(cluster.fabric, closed.hosts[0][0], "z-leaf1"))
    cluster.wait(2)
    assert packet_counts(cluster.stored)["a"]["switch_failure"] == lost
    cluster.wiring.start("z-rack")
    cluster.settle()
    cluster.promises.check_accounts(cluster.leader.state, nodes_failed=True, endpoints_died=True)


@pytest.mark.parametrize("copies", [1, 2])
def test_capacity_names_a_machine_that_has_come_to_hold_every_copy(copies):
    cluster = Moving(fabric("vm9 vn9 wm9 wn9 me9 mf9 ne9 nf9", "mn", from_rack="vw", to_rack="ef"))
    cluster.homes = {
        node: replace(home, machine="m1" if node == "m" else "m0") for node, home in cluster.homes.items()
    }
    cluster.leader = None
    cluster.settle()
    cluster.deploy("a", "x", copies=copies)
    cluster.move(["n"])
    cluster.until(lambda: cluster.stored.topology and not cluster.stored.topology.move)
    cluster.settle()
    losses = TenantHoldings.of(cluster.situation).report().losses
    assert [loss.name for loss in losses if loss.kind == "machine" and loss.stopped] == ["m1"]


def test_hosts_are_shown_a_raised_mtu_only_once_the_racks_have_it():
    def has_ended() -> bool:
        counts = views.DeploymentCounts(packet_counts(cluster.stored), cluster.situation.counted)
        shown = views.deployment(cluster.situation, cluster.deployment("a"), counts, None).tenant_mtu_bytes
        routes = cluster.wiring.processes[min(cluster.fabric.endpoints)].routes.values()
        assert shown <= max(each.tenant_mtu_bytes for each in routes)
        return shown > 8000

    cluster = Refit(small_clos())
    cluster.deploy("a", "x")
    cluster.ask_for(replace(cluster.fabric, mtu_bytes=9000))
    cluster.until(has_ended)


def test_a_raised_mtu_is_not_shown_while_a_cut_off_rack_serves_with_the_old_one():
    cluster = Refit(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    [[host, *_]] = cluster.stored.current("a").hosts
    pod = cluster.fabric.switches[cluster.fabric.neighbours[min(cluster.fabric.endpoints)][0]].domain
    switches = {name for name, each in cluster.fabric.switches.items() if each.domain == pod}
    cut_off(cluster, {min(cluster.fabric.endpoints), host, *switches})
    idle(cluster, 15)

    def shown_bytes() -> int:
        counts = views.DeploymentCounts(packet_counts(cluster.stored), cluster.situation.counted)
        return views.deployment(cluster.situation, cluster.deployment("a"), counts, None).tenant_mtu_bytes

    old_bytes = shown_bytes()
    for mtu_bytes in (8500, 9000):
        cluster.change_to(replace(cluster.fabric, mtu_bytes=mtu_bytes))
        idle(cluster, 15)
        assert shown_bytes() == old_bytes < 8000
    heal(cluster)
    idle(cluster, 5)
    assert shown_bytes() > 8500
