"""Packet-ins and digests that wait for an absent controller outlast every planned end of their node."""

import pytest

from tasuki.forwarding.cpu_port import UNREAD
from tasuki.rollout import State, intent, maintenance_progress, packet_counts, reconciler
from tasuki.rollout.counts.accounts import queued_messages
from tasuki.rollout.hardware import stored_queues
from tasuki.rollout.operations import deadlines, restoring
from tests.rollout.scenario import small_clos
from tests.rollout.test_fabric_changes import Refit
from tests.rollout.test_partitions import idle
from tests.rollout.test_stop_behind_a_queue import answer_to
from tests.rollout.test_stops import restart_all
from tests.simulator.control import LeaderGoneError
from tests.simulator.departures import DepartingWorld
from tests.support.fabrics import without
from tests.support.known_issues import expect_once_mended, known_issue


class Departing(Refit, DepartingWorld):
    """If it `is_fragile`, its leader dies as soon as it has stored or forgotten a queue."""

    is_fragile = False

    def check_stored(self, state: State) -> None:
        before = self.stored.stored_queues.keys()
        super().check_stored(state)
        if self.is_fragile and state.stored_queues.keys() != before:
            raise LeaderGoneError

    def busiest_switch(self) -> str:
        return max(self.fabric.switches, key=lambda name: self.stored.tallies[name].queued.get("a", 0))

    def drain(self, switch: str, *, until: str) -> None:
        self.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
        self.until(lambda: maintenance_progress(self.situation, self.stored.maintenance["m"]).state == until)

    def stop(self) -> None:
        assert not answer_to(self, self.leader.ask(reconciler.Stop("operator")))


@pytest.fixture
def cluster() -> Departing:
    cluster = Departing(small_clos(spines=3))
    cluster.deploy("a", "xy", racks=(0, 1))
    cluster.wait(2)
    idle(cluster, 3)
    assert all(queued_messages(cluster.stored, "a"))
    return cluster


def test_a_drained_switch_may_be_powered_off_though_the_leader_dies_in_the_hand_over(cluster):
    cluster.is_fragile, switch = True, cluster.busiest_switch()
    cluster.drain(switch, until="ready")
    cluster.wiring.kill(switch)
    idle(cluster, 3)
    cluster.check_accounts()


def test_a_silent_switch_that_may_hold_digests_is_not_drained(cluster):
    switch = cluster.busiest_switch()
    cluster.expect_every_message()
    idle(cluster, 1)
    cluster.out_of_reach.add(switch)
    cluster.drain(switch, until="blocked")
    cluster.out_of_reach.clear()
    cluster.drain(switch, until="ready")


def test_only_a_long_silence_of_a_switch_with_digests_blocks_an_upgrade_or_a_drain(cluster):
    switch = cluster.busiest_switch()
    cluster.out_of_reach.add(switch)
    cluster.inherited.add(cluster.wiring.processes[switch].boot)
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: any(each.outdated for each in cluster.stored.machines.values()))
    cluster.until(lambda: not cluster.situation.up(switch))

    def are_blocked() -> tuple[bool, bool]:
        now = cluster.situation
        upgrade = any(deadlines.blocks_of_restarts(now, machine) for machine in now.state.machines)
        return upgrade, maintenance_progress(now, now.state.maintenance["m"]).state == "blocked"

    assert are_blocked() == (False, False)
    idle(cluster, 4)
    assert are_blocked() == (True, True)


@pytest.mark.parametrize("how", ["move", "retirement"])
def test_a_rack_that_has_lost_its_port_leaves_its_packet_ins_behind(cluster, how):
    rack = sorted(cluster.fabric.endpoints)[1]
    cluster.deploy("a", "xy", racks=(0, 2))
    if how == "move":
        cluster.move([rack])
        cluster.until(lambda: cluster.stored.topology and not cluster.stored.topology.move)
    else:
        cluster.change_to(without(cluster.fabric, rack))
    cluster.settle()
    cluster.check_accounts()


def test_a_planned_stop_saves_every_queue(cluster):
    waiting = queued_messages(cluster.stored, "a")
    cluster.stop()
    restart_all(cluster)
    cluster.settle()
    assert queued_messages(cluster.stored, "a") == waiting
    cluster.check_accounts()


def test_a_planned_stop_names_a_silent_switch_that_may_hold_digests(cluster):
    switch = cluster.busiest_switch()
    cluster.expect_every_message()
    idle(cluster, 1)
    cluster.out_of_reach.add(switch)
    unsaved = answer_to(cluster, cluster.leader.ask(reconciler.Stop("operator")))
    assert f"the messages for controllers on {switch}" in unsaved


def test_stored_queues_end_with_their_deployment(cluster):
    cluster.drain(cluster.busiest_switch(), until="ready")
    assert cluster.stored.stored_messages
    cluster.change(cluster.delete, cluster.leader, "a")
    cluster.until(lambda: not cluster.stored.stored_messages)


def test_messages_beyond_a_deployments_room_in_the_store_are_counted(cluster, monkeypatch):
    waiting = sum(queued_messages(cluster.stored, "a"))
    monkeypatch.setattr(stored_queues, "MOST_STORED_BYTES", 400 * waiting * 2 // 3)
    cluster.stop()
    counts, left = packet_counts(cluster.stored)["a"], sum(queued_messages(cluster.stored, "a"))
    assert 0 < left < waiting == left + counts[UNREAD] + counts["digest_unread"]


def test_a_restore_sends_no_packet_in_a_second_time(cluster):
    packet_ins, digests = queued_messages(cluster.stored, "a")
    cluster.stop()
    backup = cluster.stored
    cluster.expect_every_message()
    options = {"after_serial": cluster.stored.serial, "now_s": cluster.now_s}
    in_place = restoring.restored(backup, cluster.fabric, latest=cluster.stored, **options)
    assert queued_messages(in_place, "a") == (0, 0)
    elsewhere = restoring.restored(backup, cluster.fabric, **options)
    assert (queued_messages(elsewhere, "a"), packet_counts(elsewhere)["a"][UNREAD]) == (
        (0, digests),
        packet_ins,
    )


@known_issue("A dead rack's queue is counted as its last report had it.")
def test_packet_ins_that_arrived_after_a_racks_last_report_are_not_counted_as_unread(cluster):
    rack, promises = sorted(cluster.fabric.endpoints)[1], cluster.promises
    packet_ins = [number for number, (_, node) in enumerate(promises.made) if node == rack]
    assert packet_ins
    while not all(promises.heard[number] for number in packet_ins):
        cluster._read_queues()
    cluster.wiring.kill(rack)
    idle(cluster, 10)
    expect_once_mended(not packet_counts(cluster.stored)["a"][UNREAD])
