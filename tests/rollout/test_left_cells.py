"""Cells that only nodes have outlast a restore, and a store with no room for them stops nobody else."""

import pytest

from tasuki.rollout import CellsRead, Totals, reconciler, waiting_for
from tasuki.rollout.model.generation_records import as_stored
from tasuki.rollout.routing.stakes import registers_at_stake
from tasuki.rollout.wishes import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle, progress
from tests.rollout.test_stops import restart_all, restore, version_met
from tests.simulator.control import Leader
from tests.support.known_issues import expect_once_mended, known_issue

REGISTER = "a:r0"


class CrampedLeader(Leader):
    """Its store takes no cells of `REGISTER` unless its cluster `has_room`."""

    def _read_cells(self, register, holders) -> CellsRead:
        return self._admit(register, super()._read_cells(register, holders))

    def _read_left_cells(self, register, nodes) -> CellsRead:
        return self._admit(register, super()._read_left_cells(register, nodes))

    def _admit(self, register: str, read: CellsRead) -> CellsRead:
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

    def terminate_all(self, *, late=()) -> None:
        names = list(self.wiring.processes)
        for name in names:
            self.wiring.terminate(name)
        for name in names:
            self.wiring.start(name)
        self.set_paused(late, True)
        self.leader = self.leader_type(self)

    def set_paused(self, names, is_paused: bool) -> None:
        for name in names:
            self.wiring.processes[name].paused = is_paused

    def expect_only_b_to_serve(self) -> None:
        idle(self, 20)
        assert (version_met(self, "a"), version_met(self, "b")) == (None, 1)

    def expect_counting_to_go_on(self) -> None:
        idle(self, 20)
        assert (version_met(self, "a"), version_met(self, "b")) == (1, 1)
        seen = self.promises.seen[REGISTER]
        assert len(seen) > len(self.counted) > 0
        assert seen[len(self.counted)] > max(self.counted)
        assert not any(self.wiring.disks.values())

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


def with_left_cells_that_lack_room(made=None, *, copies: int = 2) -> Counting:
    cluster = Counting(made, copies=copies)
    cluster.has_room = False
    cluster.terminate_all()
    cluster.expect_only_b_to_serve()
    return cluster


@pytest.mark.parametrize("meanwhile", [None, restart_all, Counting.terminate_all, restore])
@pytest.mark.parametrize("shares_switches", [False, True])
def test_left_cells_that_lack_room_stop_only_their_deployment_until_there_is_room(shares_switches, meanwhile):
    made = fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e") if shares_switches else None
    cluster = with_left_cells_that_lack_room(made)
    if meanwhile:
        meanwhile(cluster)
        cluster.expect_only_b_to_serve()
    assert f"room for the register {REGISTER}" in waiting_for(cluster.situation, cluster.deployment("a"))
    cluster.has_room = True
    cluster.expect_counting_to_go_on()
    assert waiting_for(cluster.situation, cluster.deployment("a")) is None
    assert cluster.losses == 0


def test_left_cells_that_lack_room_go_with_their_deployment():
    cluster = with_left_cells_that_lack_room()
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "operator")
    idle(cluster, 5)
    assert list(cluster.stored.deployments) == ["b"]
    assert not any(cluster.wiring.disks.values())


def test_neither_a_stop_nor_a_drain_overlooks_cells_on_a_disk():
    cluster = with_left_cells_that_lack_room(copies=1)
    cluster.change(intent.request_maintenance, "m", cluster.members, "operator", allow_drops=False)
    idle(cluster, 20)
    assert progress(cluster).state == "blocked"
    [unsaved] = cluster.answer(cluster.leader.ask(reconciler.Stop("operator")))
    assert f"{REGISTER} on the disk" in unsaved


@pytest.mark.parametrize("is_given_up", [False, True])
def test_the_loss_of_an_awaited_disk_is_reported_and_ends_the_wait(is_given_up):
    cluster = with_left_cells_that_lack_room(copies=1)
    [owner] = cluster.members
    if is_given_up:
        cluster.set_paused([owner], True)
        idle(cluster, 70)
        assert registers_at_stake(cluster.situation, [owner]) and not cluster.losses
        cluster.change(intent.request_maintenance, "m", (owner,), "operator", allow_drops=True)
    else:
        cluster.wiring.kill(owner)
        cluster.wiring.disks[owner].clear()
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
        cluster.wiring.processes[name].leave_cells()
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


def test_a_terminated_standbys_cells_outlast_an_owner_that_only_seemed_to_live():
    cluster = Counting()
    terminate_the_standby_of_a_hanging_owner(cluster)
    cluster.fail_node(cluster.members[0], "kill", 5)
    cluster.expect_counting_to_go_on()


@known_issue("A left copy that seems needless is not listed, so its node removes it.")
def test_a_terminated_standby_keeps_cells_that_lack_room_while_its_owner_hangs():
    cluster = Counting()
    cluster.has_room = False
    terminate_the_standby_of_a_hanging_owner(cluster)
    expect_once_mended(REGISTER in cluster.wiring.disks[cluster.members[1]])


@pytest.mark.parametrize("member", range(3))
def test_no_flow_waits_for_one_terminated_member(member):
    cluster = Counting()
    name = cluster.members[member]
    cluster.wiring.processes[name].leave_cells()
    cluster.fail_node(name, "kill", 600)
    idle(cluster, 3)
    assert (version_met(cluster, "a"), cluster.losses) == (1, 0)


@known_issue(
    "Keepers cannot be loaded until the store takes their cells, and every deployment needs loading."
)
def test_a_restore_beside_cells_that_lack_room_stops_no_other_deployment():
    cluster = Counting(fabric("wd9 de9 wg9 ge9", "dg", from_rack="w", to_rack="e"))
    cluster.has_room = False
    restore(cluster)
    idle(cluster, 20)
    expect_once_mended(version_met(cluster, "b") == 1)


def test_a_restore_that_keeps_every_write_reports_no_loss():
    cluster = Counting()
    restore(cluster)
    cluster.expect_counting_to_go_on()
    assert cluster.losses == 0
