"""No operation waits for a machine that is off, and each is blocked with a reason at its deadline."""

from dataclasses import replace

import pytest

from tasuki.fabric import Fabric, Link
from tasuki.rollout import AdminState, intent
from tasuki.rollout.draining import patience
from tasuki.rollout.hardware import changes, outages
from tasuki.rollout.hardware import machines as supervisors
from tasuki.rollout.model.records import HomeRecord, MachineRecord
from tasuki.rollout.operations import deadlines
from tasuki.rollout.operations.forecast import forecast_drain
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.jobs import run_here
from tasuki.software import THIS_SOFTWARE
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_departures import Moving
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import holders, pause, wake
from tests.rollout.test_partitions import cut_off, heal, idle, progress
from tests.rollout.test_silent_machines import skip
from tests.rollout.test_stops import start, stop
from tests.rollout.test_tight_links import deploy_on
from tests.simulator.control import Leader
from tests.simulator.tenants import MODEL


class TwoMachines(Moving):
    """Machine m1 runs the `lost` nodes, by default all of domain z."""

    is_silent = False

    def __init__(self, *lost: str) -> None:
        super().__init__(machines("wxyz"))
        self.lost = set(lost) or nodes_of(self, "z")
        self.homes = {node: HomeRecord("m1" if node in self.lost else "m0", 1) for node in self.homes}
        self.new_leader()
        self.deploy("a", "x", racks=(0, 1))

    def _report(self, machine: str) -> None:
        if not (self.is_silent and machine == "m1"):
            super()._report(machine)

    def new_leader(self) -> None:
        self.leader = None
        self.until(lambda: self.situation.observed.is_complete)

    def lose_m1(self) -> None:
        self.is_silent = True
        cut_off(self, self.lost)
        idle(self, 3)

    def say_that_m1_is_off(self) -> None:
        self.change(outages.say_off, "m1", "operator")
        skip(self, 61)

    def ask_for_a_larger(self, switch: str) -> None:
        larger = replace(self.fabric.switches[switch], model=replace(MODEL, name="large", stages=4))
        assert not self.ask_for(
            replace(self.fabric, switches={**self.fabric.switches, switch: larger})
        ).reasons

    def until_changed(self) -> None:
        self.until(lambda: not self.leader.state.topology.change, within_s=20)


@pytest.mark.parametrize("switch", ["w-spine", "z-spine"])
def test_a_change_of_a_model_ends_beside_a_machine_that_is_off_and_that_machine_follows_later(switch):
    cluster = TwoMachines()
    cluster.lose_m1()
    cluster.ask_for_a_larger(switch)
    idle(cluster, 5)
    cluster.say_that_m1_is_off()
    cluster.until_changed()
    cluster.is_silent = False
    heal(cluster)
    cluster.until(lambda: cluster.wiring.processes[switch].fabric.switches[switch].model.stages == 4)


@pytest.mark.parametrize("is_off_before", [False, True])
def test_a_switch_that_is_added_to_the_domain_of_a_machine_that_is_off_runs_elsewhere(is_off_before):
    cluster = TwoMachines()
    cluster.lose_m1()
    if is_off_before:
        cluster.say_that_m1_is_off()
    switches = {**cluster.fabric.switches, "new": replace(cluster.fabric.switches["z-spine"], name="new")}
    links = (*cluster.fabric.links, Link("new", "w-leaf1", 1000))
    assert not cluster.ask_for(replace(cluster.fabric, switches=switches, links=links)).reasons
    cluster.say_that_m1_is_off()
    cluster.until_changed()
    assert cluster.leader.state.topology.homes["new"].machine == "m0"


def test_a_change_that_a_silent_machine_holds_up_is_blocked_in_time_although_leaders_change():
    cluster = TwoMachines()
    cluster.lose_m1()
    cluster.ask_for_a_larger("w-spine")
    idle(cluster, 10)
    assert not deadlines.of_the_change(cluster.situation).reasons
    for _ in range(4):
        cluster.new_leader()
        skip(cluster, 10)
    [reason] = deadlines.of_the_change(cluster.situation).reasons
    assert (reason.code, "machine m1" in reason.message) == ("overdue", True)


def test_a_move_to_a_silent_machine_is_blocked_in_time():
    cluster = TwoMachines()
    cluster.lose_m1()
    cluster.move(["w-spine"])
    idle(cluster, 5)
    assert not deadlines.of_the_move(cluster.situation).reasons
    skip(cluster, 45)
    assert [reason.code for reason in deadlines.of_the_move(cluster.situation).reasons] == ["overdue"]
    cluster.say_that_m1_is_off()
    assert "cancel" in deadlines.of_the_move(cluster.situation).reasons[0].remedy


def test_an_upgrade_behind_a_machine_that_died_in_its_turn_is_blocked_until_that_is_off():
    cluster = TwoMachines()
    cluster.inherited.update(each.boot for each in cluster._nodes_of("m1"))
    cluster.until(lambda: cluster.leader.state.machines["m1"].has_turn)
    cluster.lose_m1()
    cluster.inherited.update(each.boot for each in cluster._nodes_of("m0"))
    idle(cluster, 5)
    assert not deadlines.blocks_of_restarts(cluster.situation, "m0")
    skip(cluster, 45)
    assert "machine m1" in deadlines.blocks_of_restarts(cluster.situation, "m0")[0].message
    cluster.say_that_m1_is_off()
    cluster.until(lambda: supervisors.waiting_for(cluster.situation, "m0") is None)


def test_a_machine_that_is_off_gives_a_borrowed_turn_back():
    cluster = TwoMachines()
    cluster.lose_m1()
    cluster.say_that_m1_is_off()
    draft = cluster.situation.draft()
    draft.state.machines["m0"] = MachineRecord(
        THIS_SOFTWARE, outdated={"controller-0": "boot"}, has_turn=True
    )
    draft.state.machines["m1"] = MachineRecord(
        THIS_SOFTWARE, outdated={"controller-1": "boot"}, has_borrowed_turn=True
    )
    supervisors.advance(draft)
    assert supervisors.orders(draft, "m0") == {"controller-0": "boot"}


def test_a_rack_is_given_up_with_its_machine_although_its_switches_run_elsewhere():
    cluster = TwoMachines("z-rack")
    cluster.lose_m1()
    cluster.say_that_m1_is_off()
    assert giving_up.is_given_up(cluster.situation, "z-rack")


def test_a_first_version_that_comes_just_after_one_of_its_racks_has_died_serves_the_other_ports():
    """Its routes fail while the rack may soon be back, and nothing but the time changes afterwards."""
    cluster = Scenario(machines("wxyz"))
    cut_off(cluster, {"z-rack"})
    cluster.until(lambda: "z-rack" in cluster.situation.observed.down)
    assert cluster.submit("a", "x", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 1, within_s=10)


def test_a_drain_of_a_stopped_cluster_is_blocked_as_its_dry_run_says_and_is_ready_after_the_start():
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", "x")
    stop(cluster)
    dry_run = forecast_drain(cluster.situation, "m", ("w-spine",), allow_drops=False)
    foreseen = run_here(dry_run, cluster.network).blocked
    cluster.change(intent.request_maintenance, "m", ("w-spine",), "operator", allow_drops=False)
    assert progress(cluster).state == "blocked"
    assert progress(cluster).blocked == foreseen == {"w-spine": (deadlines.STOPPED,)}
    start(cluster)
    cluster.until(lambda: progress(cluster).state == "ready")


def test_a_drain_gets_new_time_for_new_switches_and_none_for_a_repeat():
    cluster = Scenario(machines("wxyz"))

    def ask_for(*switches: str) -> float:
        skip(cluster, 50)
        cluster.change(intent.request_maintenance, "m", switches, "operator", allow_drops=False)
        return patience.deadline_s(cluster.situation, cluster.leader.state.maintenance["m"])

    assert ask_for("w-spine") == ask_for("w-spine")
    assert ask_for("w-spine", "x-spine") > cluster.now_s + 30


def test_a_leader_whose_clock_is_behind_does_not_put_a_drains_deadline_off():
    cluster = Scenario(small_clos())

    def ask_an_hour_ahead(situation):
        ahead = replace(situation, now_s=situation.now_s + 3600)
        return intent.request_maintenance(ahead, "m", ("pod0-agg0",), "operator", allow_drops=False)

    cluster.change(ask_an_hour_ahead)
    cluster.leader = Leader(cluster)
    idle(cluster, 3)
    assert patience.deadline_s(cluster.situation, cluster.leader.state.maintenance["m"]) < cluster.now_s + 45


def test_a_lost_copy_is_rebuilt_although_no_leader_lasts_for_8_s():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    [[lost, _]] = cluster.leader.state.current("a").hosts

    def is_rebuilt() -> bool:
        return len(set(cluster.leader.state.current("a").hosts[0]) - {lost}) == 2

    cluster.fail_node(lost, "kill", 100)
    for _ in range(5):
        idle(cluster, 6)
        cluster.leader = Leader(cluster)
    was_in_time = is_rebuilt()
    cluster.until(is_rebuilt, within_s=12)
    assert was_in_time


def test_a_drain_is_decided_although_its_switch_falls_silent_before_it_has_handed_its_register_over():
    cluster = Scenario(fabric("wa9 wb9 ae9 be9", "ab", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", copies=1)
    [owner] = holders(cluster)
    cluster.change(intent.request_maintenance, "m", (owner,), "operator", allow_drops=False)
    cluster.until(lambda: (flip := cluster.leader.state.pending("a")) and owner not in flip.hosts[0])
    with cluster.stalled():
        idle(cluster, 1)
        pause(cluster, [owner])
    cluster.until(lambda: cluster.situation.admin_state(owner) is AdminState.DRAINING, within_s=1)
    idle(cluster, 45)
    was_decided = progress(cluster).state != "draining"
    wake(cluster, owner)
    cluster.until(lambda: progress(cluster).state == "ready")
    assert was_decided


def test_a_switch_that_is_slow_to_answer_after_long_without_a_leader_keeps_its_copies():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    [[late, _]] = cluster.leader.state.current("a").hosts
    cluster.now_s += 600
    cluster.fail_node(late, "kill", 5)
    cluster.leader = Leader(cluster)
    idle(cluster, 10)
    assert "rearranged" not in {event.kind for event in cluster.leader.state.events.values()}


def test_a_third_fabric_replaces_a_change_that_is_blocked():
    """The change speeds up one link and retires m. A failure then leaves the only copy nowhere but on m."""

    def with_links(links: str) -> Fabric:
        return fabric(f"wn9 ne9 {links}", "mn", from_rack="w", to_rack="e")

    cluster = Moving(with_links("wm9 me9 we1"))
    deploy_on(cluster, "a", "m", blocks=9)
    assert not cluster.ask_for(with_links("we9")).reasons
    cluster.fail_node("n", "kill", 1000)
    cluster.until(lambda: (wait := changes.waiting_for(cluster.situation)) and wait.reasons)
    cluster.change_to(with_links("wm9 me9 we9"))
    assert not cluster.leader.state.maintenance
    assert all(packet.delivered for packet in cluster.promises.packets[:-5])


def test_a_third_fabric_replaces_a_change_that_is_overdue():
    cluster = TwoMachines()
    cluster.lose_m1()
    first = cluster.fabric
    switches = {**first.switches, "new": replace(first.switches["z-spine"], name="new")}
    links = (*first.links, Link("new", "w-leaf1", 1000))
    assert not cluster.ask_for(replace(first, switches=switches, links=links)).reasons
    idle(cluster, 5)
    skip(cluster, 45)
    assert [reason.code for reason in deadlines.of_the_change(cluster.situation).reasons] == ["overdue"]
    third, homes = replace(first, mtu_bytes=9000), {name: cluster.homes[name] for name in first.neighbours}
    topology = changes.begin(cluster.situation, third, "operator", homes, deadlines.of_the_change).topology
    assert topology.wanted.mtu_bytes == 9000
    assert "new" not in topology.homes


def test_the_raised_mtu_of_a_replaced_change_is_not_shown_for_a_rack_that_is_cut_off():
    def with_links(links: str) -> Fabric:
        return replace(fabric(f"wn9 ne9 {links}", "mn", from_rack="w", to_rack="e"), mtu_bytes=9000)

    cluster = Moving(replace(with_links("wm9 me9 we1"), mtu_bytes=2000))
    deploy_on(cluster, "a", "m", blocks=9)
    assert not cluster.ask_for(with_links("we9")).reasons
    rack = min(cluster.fabric.endpoints)
    cut_off(cluster, {rack})
    cluster.fail_node("n", "kill", 1000)
    cluster.until(lambda: (wait := changes.waiting_for(cluster.situation)) and wait.reasons)
    idle(cluster, 5)
    assert not cluster.ask_for(with_links("wm9 me9 we9")).reasons
    idle(cluster, 15)
    assert changes.safe_mtu_bytes(cluster.situation, [rack]) == 2000
    heal(cluster)
    cluster.until(lambda: changes.safe_mtu_bytes(cluster.situation, [rack]) == 9000)
