"""Cells that only nodes have outlast restarts and restores, and need no room in the store."""

import pytest

from tasuki.rollout import CellsRead, Totals, intent
from tasuki.rollout.model.generation_records import as_stored
from tasuki.rollout.operations import restoring, stopping
from tasuki.rollout.registers.stakes import registers_at_stake
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle, progress
from tests.rollout.test_stops import restore, stop, version_met
from tests.simulator.control import Leader

REGISTER = "a:r0"


class CrampedLeader(Leader):
    """Its store takes no cells of `REGISTER` unless its cluster `has_room`."""

    def _read_cells(self, register, holders) -> CellsRead:
        read = super()._read_cells(register, holders)
        return read if self.world.has_room or register != REGISTER else CellsRead(lacks_room=True)


class Counting(Scenario):
    """Two deployments have counted some packets, of which the store knows nothing."""

    leader_type, has_room = CrampedLeader, True

    def __init__(self, made=None, *, copies: int = 2) -> None:
        super().__init__(made)
        for name in "ab":
            self.deploy(name, "X", copies=copies, blocks=1, pps=1)
        self.wait(1)
        self.settle()
        [replicas] = as_stored(self.stored.current("a"), REGISTER)
        self.members, self.counted = replicas.members, list(self.promises.seen[REGISTER])

    def crash(self, name: str) -> None:
        self.wiring.disks[name] = self.wiring.processes[name].disk
        self.wiring.kill(name)

    def terminate_all(self, *, late=(), end=None) -> None:
        names = list(self.wiring.processes)
        for name in names:
            (end or self.wiring.terminate)(name)
        for name in names:
            self.wiring.start(name)
        self.set_paused(late, True)
        self.leader = self.leader_type(self)

    def set_paused(self, names, is_paused: bool) -> None:
        for name in names:
            self.wiring.processes[name].paused = is_paused

    def expect_counting_to_go_on(self) -> None:
        idle(self, 20)
        assert (version_met(self, "a"), version_met(self, "b")) == (1, 1)
        seen = self.promises.seen[REGISTER]
        assert len(seen) > len(self.counted) > 0
        assert seen[len(self.counted)] > max(self.counted)
        assert not self.stored.current("a").keepers
        for process in self.wiring.processes.values():
            assert not process.machine.cells(REGISTER) or process.machine.routes_of("a")

    @property
    def losses(self) -> int:
        return self.stored.totals.get("a", Totals()).register_losses


@pytest.mark.parametrize("restores", [1, 2])
@pytest.mark.parametrize("copies", [1, 2])
def test_a_restore_waits_for_the_disks_of_members_that_start_late(copies, restores):
    cluster = Counting(copies=copies)
    cluster.terminate_all(late=cluster.members)
    for _ in range(restores):
        restore(cluster)
        idle(cluster, 20)
        assert version_met(cluster, "a") is None
    cluster.set_paused(cluster.members, False)
    cluster.expect_counting_to_go_on()


@pytest.mark.parametrize("paused", [0, 1, 3])
@pytest.mark.parametrize("copies", [1, 2])
def test_a_restore_takes_the_cells_from_members_that_still_run(copies, paused):
    cluster = Counting(copies=copies)
    cluster.set_paused(cluster.members[:paused], True)
    restore(cluster)
    idle(cluster, 20)
    cluster.set_paused(cluster.members, False)
    cluster.expect_counting_to_go_on()


def test_a_restore_keeps_cells_where_every_switch_with_room_is_a_member():
    cluster = Counting(fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e"))
    restore(cluster)
    cluster.expect_counting_to_go_on()


def test_a_restore_hands_cells_over_that_the_store_cannot_take():
    cluster = Counting()
    cluster.has_room = False
    restore(cluster)
    cluster.expect_counting_to_go_on()


def crash_all(cluster: Counting) -> None:
    cluster.terminate_all(end=cluster.crash)


@pytest.mark.parametrize("then", [None, crash_all, Counting.terminate_all, restore])
@pytest.mark.parametrize("first", [crash_all, Counting.terminate_all, restore])
@pytest.mark.parametrize("shares_switches", [False, True])
def test_disks_hand_cells_over_that_the_store_has_no_room_for(shares_switches, first, then):
    cluster = Counting(
        fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e") if shares_switches else None
    )
    cluster.has_room = False
    first(cluster)
    if then:
        cluster.wait(0.3)
        then(cluster)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


def test_a_crash_of_a_lone_holder_loses_no_write():
    cluster = Counting(copies=1)
    crash_all(cluster)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


@pytest.mark.parametrize(("cut", "losses"), [([0], 0), ([1], 0), ([2], 0), ([0, 2], 1), ([1, 2], 1)])
def test_a_log_that_has_lost_its_end_never_wins_and_counts_for_no_conclusion(cut, losses):
    def end(name: str) -> None:
        cluster.crash(name)
        if name in (cluster.members[each] for each in cut):
            cluster.wiring.disks[name] = (disk := cluster.wiring.disks[name]).cut_at(disk.synced)

    cluster = Counting()
    cluster.terminate_all(end=end)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == losses


def test_keepers_stay_until_the_new_holders_disks_have_the_cells():
    cluster = Counting()
    for process in cluster.wiring.processes.values():
        process.disk.is_slow = True
    cluster.change(intent.request_maintenance, "m", cluster.members[:1], "operator", allow_drops=False)
    idle(cluster, 10)
    assert progress(cluster).state != "ready"
    for process in cluster.wiring.processes.values():
        process.disk.is_slow, process.stirred = False, True
        process.disk.sync()
    cluster.until(lambda: progress(cluster).state == "ready", within_s=10)


def test_no_drain_takes_the_only_disk_with_a_register_away():
    cluster = Counting(copies=1)
    [owner] = cluster.members
    cluster.change(intent.request_maintenance, "m", (owner,), "operator", allow_drops=False)
    cluster.terminate_all()
    cluster.until(lambda: progress(cluster).state == "ready")
    cluster.wiring.kill(owner)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


@pytest.mark.parametrize("is_given_up", [False, True])
def test_the_loss_of_an_awaited_disk_is_reported_and_ends_the_wait(is_given_up):
    cluster = Counting(copies=1)
    [owner] = cluster.members
    cluster.terminate_all(late=[owner])
    idle(cluster, 70)
    assert registers_at_stake(cluster.situation, [owner]) and not cluster.losses
    if is_given_up:
        cluster.change(intent.request_maintenance, "m", (owner,), "operator", allow_drops=True)
    else:
        cluster.wiring.kill(owner)
        cluster.wiring.start(owner)
    idle(cluster, 20)
    assert cluster.losses == 1
    assert REGISTER in cluster.stored.current("a").routing.holders


@pytest.mark.parametrize(
    ("copies", "away_s"),
    [(1, [3]), (1, [15]), (2, [3, 3]), (2, [1, 15]), (2, [15, 1]), (2, [3, 3, 3]), (2, [15, 3, 1])],
)
def test_members_that_are_terminated_while_a_leader_watches_keep_their_cells(copies, away_s):
    cluster = Counting(copies=copies)
    for name, seconds in zip(cluster.members, away_s, strict=False):
        cluster.wiring.leave_cells(name)
        cluster.fail_node(name, "kill", seconds)
    idle(cluster, max(away_s))
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


def terminate_the_standby_of_a_hanging_owner(cluster: Counting) -> None:
    owner, standby, _ = cluster.members
    cluster.set_paused([owner], True)
    cluster.wiring.terminate(standby)
    cluster.wiring.start(standby)
    cluster.until(lambda: cluster.wiring.processes[standby].revision)


@pytest.mark.parametrize("has_room", [True, False])
def test_a_terminated_standbys_cells_outlast_an_owner_that_only_seemed_to_live(has_room):
    cluster = Counting()
    cluster.has_room = has_room
    terminate_the_standby_of_a_hanging_owner(cluster)
    cluster.fail_node(cluster.members[0], "kill", 5)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


@pytest.mark.parametrize("member", range(3))
def test_no_flow_waits_for_one_terminated_member(member):
    cluster = Counting()
    name = cluster.members[member]
    cluster.wiring.leave_cells(name)
    cluster.fail_node(name, "kill", 600)
    idle(cluster, 3)
    assert (version_met(cluster, "a"), cluster.losses) == (1, 0)


def test_a_restore_that_keeps_every_write_reports_no_loss():
    cluster = Counting()
    restore(cluster)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


def test_a_backup_from_just_after_a_start_sets_no_register_back():
    cluster = Counting()
    stop(cluster)
    cluster.change(stopping.resume, "operator")
    backup = cluster.stored
    assert not backup.current("a").routing.holders
    cluster.expect_counting_to_go_on()
    cluster.counted = list(cluster.promises.seen[REGISTER])
    restore(cluster, backup)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0


def after_a_loss_of_power() -> Counting:
    def end(name: str) -> None:
        cluster.crash(name)
        cluster.wiring.disks[name] = (disk := cluster.wiring.disks[name]).cut_at(disk.synced)

    cluster = Counting(copies=1)
    cluster.terminate_all(end=end)
    idle(cluster, 20)
    assert cluster.losses == 1
    return cluster


def test_a_lost_disk_is_reported_although_the_routes_began_with_a_recovery():
    cluster = after_a_loss_of_power()
    cluster.terminate_all(end=cluster.wiring.kill)
    idle(cluster, 20)
    assert cluster.losses == 2


def test_a_restore_reports_its_loss_although_the_backups_routes_began_with_a_recovery():
    cluster = after_a_loss_of_power()
    saved = cluster.stored
    restored = restoring.restored(saved, cluster.fabric, after_serial=saved.serial, now_s=cluster.now_s)
    assert restored.totals["a"].register_losses == 2


def drain_onto_full_disks(*, but: int = 0) -> Counting:
    cluster = Counting()
    for name, process in cluster.wiring.processes.items():
        process.disk.is_failing = name not in cluster.members[1 : 1 + but]
    cluster.change(intent.request_maintenance, "m", cluster.members[:1], "operator", allow_drops=False)
    idle(cluster, 10)
    return cluster


def test_keepers_stay_while_every_new_holders_disk_refuses_the_cells():
    cluster = drain_onto_full_disks()
    assert progress(cluster).state != "ready"
    for process in cluster.wiring.processes.values():
        process.stirred = True
        process.disk.mend()
    cluster.until(lambda: progress(cluster).state == "ready", within_s=10)


def test_one_new_holders_full_disk_holds_no_drain_up():
    assert progress(drain_onto_full_disks(but=1)).state == "ready"
