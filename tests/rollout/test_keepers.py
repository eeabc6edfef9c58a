"""A register's cells are dropped only once newer holders have them. Silence is not death."""

import contextlib
from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.control import recovery
from tasuki.control.persistence import ledger, lineage, schema
from tasuki.forwarding import Export, Phase
from tasuki.rollout import AdminState, State, Totals, intent, maintenance_progress, reconciler
from tasuki.rollout.counts.accounts import packet_counts
from tasuki.rollout.counts.counters import last_known
from tasuki.rollout.model.totals import add_to_totals
from tasuki.rollout.operations import restoring
from tasuki.rollout.registers import keeping
from tasuki.store import Backup
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_failures import fail, lost_since
from tests.rollout.test_partitions import cut_off, idle
from tests.rollout.test_stops import restart_all, restore, start
from tests.rollout.test_waits import reprogram, slow_cluster
from tests.simulator.tenants import MODEL
from tests.support.steps import counted_steps

REGISTER = "a:r0"


def counting_cluster() -> Scenario:
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "X")
    cluster.wait(1)
    idle(cluster, 0.5)
    return cluster


def holders(cluster: Scenario, register: str = REGISTER) -> tuple[str, ...]:
    return cluster.leader.state.current("a").routing.holders[register]


def pause(cluster: Scenario, switches) -> None:
    """No packet waits in their sockets, so a standby has no reason to stand in when it wakes."""
    fail(cluster, switches, "pause")
    cluster.wiring.long_silent.update(switches)


def wake(cluster: Scenario, *switches: str) -> None:
    for switch in switches:
        cluster.wiring.processes[switch].paused = False


def losses(cluster: Scenario) -> int:
    return cluster.leader.state.totals.get("a", Totals()).register_losses


def expect_counting_to_go_on(cluster: Scenario, register: str = REGISTER) -> None:
    cluster.settle()
    counted = len(cluster.promises.seen[register])
    cluster.wait(1)
    seen = cluster.promises.seen[register]
    assert len(seen) > counted
    assert seen == list(range(1, len(seen) + 1))


@pytest.mark.parametrize("seconds", [4, 20, 100])
def test_cells_outlast_a_pause_of_both_their_holders(seconds):
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    cluster.wait(seconds)
    wake(cluster, *paused)
    expect_counting_to_go_on(cluster)


def test_cells_outlast_a_pause_of_both_their_holders_and_a_change_of_leader():
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    cluster.wait(15)
    cluster.leader = None
    cluster.wait(15)
    wake(cluster, *paused)
    expect_counting_to_go_on(cluster)


def test_an_owner_that_wakes_just_after_its_standby_keeps_its_latest_writes():
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    pause(cluster, [standby])
    with cluster.stalled():
        cluster.wait(2)
        idle(cluster, 0.5)
        pause(cluster, [owner])
        idle(cluster, 3)
    idle(cluster, 2)
    wake(cluster, standby)
    idle(cluster, 0.7)
    wake(cluster, owner)
    idle(cluster, 2)
    expect_counting_to_go_on(cluster)


def test_a_leader_does_not_replace_a_silent_owner_by_a_standby_that_has_missed_its_writes():
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    pause(cluster, [standby])
    with cluster.stalled():
        cluster.wait(2)
        idle(cluster, 0.5)
        pause(cluster, [owner])
        idle(cluster, 3)
    idle(cluster, 2)
    wake(cluster, standby)
    cluster.wait(10)
    wake(cluster, owner)
    expect_counting_to_go_on(cluster)


def test_a_standby_that_fell_silent_in_a_flip_does_not_replace_an_owner_that_went_on():
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    assert cluster.submit("a", "X", entries="other", pps=1001) is None
    cluster.until(lambda: cluster.leader.state.current("a").keepers)
    assert holders(cluster) == (owner, standby)
    pause(cluster, [standby])
    with cluster.stalled():
        cluster.wait(2)
        idle(cluster, 0.5)
        pause(cluster, [owner])
        idle(cluster, 3)
    idle(cluster, 2)
    wake(cluster, standby)
    cluster.wait(10)
    wake(cluster, owner)
    expect_counting_to_go_on(cluster)


@pytest.mark.parametrize("leader_first_s", [0, 1, 2])
def test_a_standby_does_not_replace_an_owner_that_went_on_alone_unaware_of_a_commit(leader_first_s):
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    assert cluster.submit("a", "X", entries="other", pps=1001) is None
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        idle(cluster, 1)
    cluster.leader.work()
    assert cluster.leader.state.current("a").keepers
    cluster.leader, cluster.has_election = None, False
    pause(cluster, [standby])
    cluster.wait(2)
    idle(cluster, 0.5)
    pause(cluster, [owner])
    idle(cluster, 3)
    cluster.has_election = True
    cluster.wait(leader_first_s)
    wake(cluster, standby)
    cluster.wait(15)
    wake(cluster, owner)
    expect_counting_to_go_on(cluster)


def test_a_standby_to_which_packets_may_have_turned_hands_its_cells_to_the_next_owner():
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    first = cluster.leader.state.current("a")
    with cluster.stalled():
        pause(cluster, [owner])
        idle(cluster, 2)
        wake(cluster, owner)
        idle(cluster, 1)
    assert cluster.submit("a", "X", entries="other", pps=1001) is None
    cluster.until(lambda: cluster.leader.state.current("a").number != first.number)
    assert holders(cluster) == (owner, standby)
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


@pytest.mark.parametrize("is_leader_stalled", [True, False])
def test_an_owner_that_is_cut_off_with_a_rack_writes_nothing_that_is_lost(is_leader_stalled):
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "X", racks=(0, 1, -1))
    cluster.wait(1)
    idle(cluster, 0.5)
    owner, standby = holders(cluster)
    rack = min(cluster.fabric.endpoints)
    side = {owner, rack, *cluster.fabric.endpoints[rack].switches} - {standby}
    neighbours = cluster.fabric.neighbours
    cluster.wiring.cut |= {frozenset((a, b)) for a in side for b in set(neighbours[a]) - side}
    with cluster.stalled() if is_leader_stalled else contextlib.nullcontext():
        idle(cluster, 2)  # Until it has noticed.
        cluster.wait(5)
        cluster.wiring.cut.clear()
        cluster.wait(1)
    expect_counting_to_go_on(cluster)


@pytest.mark.xfail(
    reason="They wait for the writes that only the owner has.", raises=AssertionError, strict=True
)
def test_flows_go_on_while_only_the_leader_can_reach_an_owner_that_is_ahead_of_its_standby():
    cluster = counting_cluster()
    owner, standby = holders(cluster)
    pause(cluster, [standby])
    with cluster.stalled():
        cluster.wait(2)
        cluster.fail_node(owner, "isolate", 90)
        idle(cluster, 2)
        wake(cluster, standby)
    idle(cluster, 5)
    first = len(cluster.promises.packets)
    cluster.wait(10)
    assert not lost_since(cluster, first)


@pytest.mark.parametrize("later_s", [0, 0.6])
def test_a_standby_that_no_packet_can_reach_does_not_replace_an_owner_that_is_cut_off(later_s):
    cluster = Scenario(small_clos(pods=3))
    build = cluster.build("a", "X")
    racks = {port.endpoint for port in build.chain.service.ports}
    uplinks = frozenset(switch for rack in racks for switch in cluster.fabric.endpoints[rack].switches)
    cluster.promises.propose(build)
    cluster.acknowledge("a", build, cluster.propose("a", build, uplinks))
    cluster.settle()
    owner, standby = holders(cluster)
    with cluster.stalled():
        pause(cluster, [standby])
        cluster.wait(2)  # The standby misses these writes.
        idle(cluster, 0.5)
        pause(cluster, {owner, *uplinks})
        wake(cluster, standby)
        idle(cluster, 3)
    idle(cluster, 5)
    assert cluster.leader.state.current("a").routing.stranded
    wake(cluster, *uplinks)
    idle(cluster, later_s)
    wake(cluster, owner)
    idle(cluster, 3)
    expect_counting_to_go_on(cluster)


def test_a_crash_loses_only_the_latest_writes_just_as_the_standby_is_reprogrammed():
    cluster = slow_cluster("xY", reprogram_ms=2000)
    cluster.wait(1)
    busy, owner = holders(cluster, "a:r1")
    seen = cluster.promises.seen["a:r1"]
    counted_with_a_standby = len(seen)
    reprogram(cluster, busy)
    counted = len(seen)
    fail(cluster, [owner], "kill")
    cluster.wait(6)
    assert min(seen[counted:]) > counted_with_a_standby


def test_cells_outlast_the_loss_of_every_link_of_both_their_holders():
    cluster = counting_cluster()
    for switch in holders(cluster):
        cluster.fail_node(switch, "isolate", 30)
    cluster.wait(32)
    expect_counting_to_go_on(cluster)


@pytest.mark.parametrize("seconds", [3, 15])
def test_cells_outlast_a_pause_of_their_owner_while_its_standby_is_reprogrammed(seconds):
    cluster = slow_cluster("xY", reprogram_ms=2000)
    cluster.wait(1)
    busy, owner = holders(cluster, "a:r1")
    reprogram(cluster, busy)
    fail(cluster, [owner], "pause")
    cluster.wait(seconds)
    wake(cluster, owner)
    expect_counting_to_go_on(cluster, "a:r1")
    assert not losses(cluster)


def move_until_ready(cluster: Scenario, *, has_caught_up: bool) -> set[str]:
    """Moves the register, up to just before the commit. Returns the switches that only pass it on."""
    before = holders(cluster)
    build = cluster.build("a", "Y")
    cluster.promises.propose(build)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(before)))

    def the_flip():
        pending = cluster.leader.state.pending("a")
        return pending if pending and pending.release == cluster.deployment("a").target else None

    cluster.until(the_flip)
    pending = the_flip()
    assert set(pending.routing.holders[REGISTER]).isdisjoint(before)
    with cluster.stalled():
        cluster.until(
            lambda: all(
                (progress := cluster.situation.progress(node, pending))
                and progress.phase is Phase.READY
                and not (has_caught_up and progress.is_catching_up)
                for node in pending.routing.entries
            )
        )
    between = set()
    for node in before:
        for entry in pending.routing.entries[node]:
            if isinstance(entry.action, Export):
                between.add(entry.groups[0][0].node)
    between -= {*before, *pending.routing.holders[REGISTER]}
    assert between
    return between


@pytest.mark.parametrize("has_caught_up", [True, False])
@pytest.mark.parametrize("has_traffic", [True, False])
@pytest.mark.parametrize("has_leader", [True, False])
def test_cells_outlast_a_pause_of_the_switches_that_pass_them_on(has_leader, has_traffic, has_caught_up):
    cluster = counting_cluster()
    between = move_until_ready(cluster, has_caught_up=has_caught_up)
    policy = cluster.leader.reconciler.policy
    if not has_caught_up:  # The leader commits routes whose holders lack cells only once they are overdue.
        cluster.leader.reconciler.policy = replace(policy, install_timeout_s=0)
    fail(cluster, between, "pause")
    cluster.tick(lambda: None)
    cluster.leader.reconciler.policy = policy
    assert cluster.deployment("a").serving == cluster.deployment("a").target
    if not has_leader:
        cluster.leader, cluster.has_election = None, False
    cluster.wait(3) if has_traffic else idle(cluster, 3)
    wake(cluster, *between)
    idle(cluster, 1)
    counted = len(cluster.promises.seen[REGISTER])
    cluster.wait(2)
    assert len(cluster.promises.seen[REGISTER]) > counted
    cluster.has_election = True
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_flows_go_back_to_the_old_owner_if_the_new_one_is_cut_off_before_its_hand_over():
    cluster = counting_cluster()
    old, _ = holders(cluster)
    cluster.change(intent.request_maintenance, "m", (old,), "operator", allow_drops=False)
    cluster.until(
        lambda: (new := cluster.leader.state.pending("a")) and old not in new.routing.holders[REGISTER]
    )
    pending = cluster.leader.state.pending("a")
    new = pending.routing.holders[REGISTER][0]
    cluster.until(lambda: cluster.leader.state.current("a").number == pending.number)
    cut_off(cluster, {new})
    cluster.wait(20)
    assert new not in holders(cluster)
    assert all_arrive(cluster)
    assert not losses(cluster)
    cluster.promises.check_histories(cluster.stored)


def test_a_switch_is_not_drained_while_only_it_has_the_cells():
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    cluster.change(intent.request_maintenance, "m", paused, "operator", allow_drops=False)
    cluster.wait(90)
    assert not maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"]).drained
    wake(cluster, *paused)
    cluster.until(lambda: all(cluster.situation.admin_state(each) is AdminState.DRAINED for each in paused))
    cluster.change(intent.end_maintenance, "m", "operator")
    expect_counting_to_go_on(cluster)


def test_an_operator_can_give_up_holders_that_stay_silent_and_the_loss_is_reported():
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    counted = len(cluster.promises.seen[REGISTER])
    cluster.wait(70)
    assert len(cluster.promises.seen[REGISTER]) == counted
    reported = losses(cluster)
    cluster.change(intent.request_maintenance, "m", paused, "operator", allow_drops=True)
    cluster.until(lambda: len(cluster.promises.seen[REGISTER]) > counted)
    assert losses(cluster) == reported + 1


def test_the_death_of_both_holders_is_reported_before_any_packet_comes():
    cluster = counting_cluster()
    fail(cluster, holders(cluster), "kill")
    idle(cluster, 15)
    assert losses(cluster)


def stop_using_the_register(cluster: Scenario) -> None:
    unused = tuple(cluster.build("a", "X").registers)
    build = replace(cluster.build("a", "y"), unused_registers=unused)
    cluster.answer(cluster.send_version("a", build))
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_a_register_that_a_version_declares_and_does_not_use_keeps_its_cells_and_holds_no_switch():
    cluster = counting_cluster()
    before = holders(cluster)
    stop_using_the_register(cluster)
    cluster.change(intent.request_maintenance, "m", before, "operator", allow_drops=False)
    cluster.until(lambda: all(cluster.situation.admin_state(each) is AdminState.DRAINED for each in before))
    cluster.change(intent.end_maintenance, "m", "operator")
    assert stop(cluster) == []
    restart_all(cluster)
    cluster.deploy("a", "X")
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_the_leaders_work_grows_only_in_proportion_to_the_registers_that_are_declared():
    cluster, count = counting_cluster(), 1000
    (register,), current = cluster.build("a", "X").registers, cluster.leader.state.current("a")
    unused = tuple(replace(register, id=f"a:unused{number}") for number in range(count))
    situation, release = cluster.situation.draft(), cluster.leader.state.release(current.release)
    key = next(key for key, each in situation.state.releases.items() if each is release)
    situation.state.releases[key] = replace(release, build=replace(release.build, unused_registers=unused))
    with counted_steps() as steps:
        keeping.release_keepers(situation, replace(current, keepers={each.id: () for each in unused}))
    assert len(steps) < 200 * count


@pytest.mark.parametrize("ticks", range(4))
def test_a_register_that_is_used_again_at_once_keeps_its_cells(ticks):
    cluster = counting_cluster()
    stop_using_the_register(cluster)
    cluster.wait(ticks * cluster.tick_s)
    cluster.deploy("a", "X")
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_the_stored_cells_of_a_register_go_when_it_is_no_longer_declared():
    cluster = counting_cluster()
    stop_using_the_register(cluster)
    cluster.until(lambda: cluster.leader.state.saved_cells)
    cluster.deploy("a", "z")
    assert not cluster.leader.state.saved_cells


def stop(cluster: Scenario) -> list[str]:
    """Returns what could not be saved. No packet is sent meanwhile."""
    ticket = cluster.leader.ask(reconciler.Stop("operator"))
    while ticket not in cluster.leader.answers:
        cluster.tick(lambda: None)
    return cluster.leader.answers[ticket]


@pytest.mark.parametrize("has_caught_up", [True, False])
def test_cells_outlast_a_planned_stop_in_the_middle_of_a_broken_hand_over(has_caught_up):
    cluster = counting_cluster()
    fail(cluster, between := move_until_ready(cluster, has_caught_up=has_caught_up), "pause")
    cluster.tick(cluster.send_packets)
    assert stop(cluster) == []
    wake(cluster, *between)
    restart_all(cluster)
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_a_stop_names_the_registers_of_silent_holders_and_saves_them_when_it_is_repeated():
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    assert stop(cluster) == [f"the register {REGISTER} on {', '.join(sorted(paused))}"]
    wake(cluster, *paused)
    idle(cluster, 1)
    assert stop(cluster) == []
    restart_all(cluster)
    expect_counting_to_go_on(cluster)


def test_cells_that_a_stop_could_not_save_are_still_there_at_the_start():
    cluster = counting_cluster()
    pause(cluster, paused := holders(cluster))
    assert stop(cluster)
    start(cluster)
    cluster.wait(2)
    wake(cluster, *paused)
    expect_counting_to_go_on(cluster)


def test_the_cells_that_an_interrupted_stop_loses_are_reported():
    cluster = counting_cluster()
    cluster.leader.ask(reconciler.Stop("operator"))
    while not cluster.leader.state.stop:
        cluster.leader.work()
    assert not cluster.leader.state.saved_cells
    cluster.leader = None
    restart_all(cluster)
    cluster.settle()
    assert losses(cluster) == 1


def test_the_cells_that_a_restore_loses_are_reported():
    cluster = counting_cluster()
    restore(cluster)
    restart_all(cluster)
    cluster.settle()
    assert losses(cluster) == 1


def test_a_restore_uses_and_reports_the_cells_that_were_stored_for_want_of_a_standby():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "X", copies=1)
    cluster.until(lambda: cluster.leader.state.saved_cells)
    stored = cluster.leader.state.saved_cells
    restore(cluster)
    assert (cluster.leader.state.saved_cells, losses(cluster)) == (stored, 0)
    restart_all(cluster)
    cluster.settle()
    assert losses(cluster) == 1


def test_a_backup_of_a_stopped_cluster_brings_its_cells_back():
    cluster = counting_cluster()
    assert stop(cluster) == []
    restore(cluster)
    restart_all(cluster)
    expect_counting_to_go_on(cluster)


@pytest.mark.parametrize("is_stopped_again", [False, True])
def test_a_stopped_clusters_backup_takes_back_no_cell_of_an_unchanged_deployment(is_stopped_again):
    cluster = counting_cluster()
    stop(cluster)
    backup = cluster.leader.state
    start(cluster)
    expect_counting_to_go_on(cluster)
    if is_stopped_again:
        stop(cluster)
    for _ in range(2):
        restore(cluster, backup)
        expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_the_cells_of_a_stop_are_used_and_reported_if_the_store_is_lost():
    cluster = counting_cluster()
    stop(cluster)
    backup = cluster.leader.state
    state = restoring.restored(backup, cluster.fabric, after_serial=0, now_s=cluster.now_s)
    assert (state.saved_cells, state.totals["a"].register_losses) == (backup.saved_cells, 1)


@pytest.mark.parametrize("replaced", ["old copy", "old copy that has led", "restored after a loss"])
def test_a_store_that_has_not_been_through_a_backup_takes_neither_its_cells_nor_its_counts(replaced):
    def copy_of(state: State, past: dict[str, bytes]) -> Backup:
        return Backup(1, schema.migration({}) | ledger.changes(State(), state) | past, [])

    cluster, first = counting_cluster(), lineage.new_stretch({}, after_commit=0)
    monday = copy_of(cluster.leader.state, first)
    expect_counting_to_go_on(cluster)
    stop(cluster)
    saved = cluster.leader.state
    final = replace(copy_of(saved, first), last_commit=9)
    stored = {
        "old copy": monday.values,
        "old copy that has led": monday.values | lineage.new_stretch(first, after_commit=0),
        "restored after a loss": recovery.ledger_after_restore(monday, cluster.fabric, {}),
    }[replaced]
    state = ledger.load_state(recovery.ledger_after_restore(final, cluster.fabric, stored))
    assert state.saved_cells == saved.saved_cells != {}
    assert packet_counts(state)["a"]["entered"] == packet_counts(saved)["a"]["entered"]
    assert state.totals["a"].register_losses  # Nobody knows whether those cells were used again.


def test_a_later_backup_brings_its_cells_back_after_an_earlier_one_has_undone_a_deletion():
    cluster, first = counting_cluster(), lineage.new_stretch({}, after_commit=0)
    stop(cluster)
    counted = cluster.leader.state
    unused = counted.draft()
    unused.saved_cells = {}
    earlier, later, deleted = (
        Backup(1, schema.migration({}) | ledger.changes(State(), state) | first, [], last_commit=commit)
        for commit, state in enumerate([unused, counted, State(serial=counted.serial)])
    )
    stored = deleted.values
    for copy in (earlier, earlier, later):
        stored = recovery.ledger_after_restore(copy, cluster.fabric, stored)
    assert ledger.load_state(stored).saved_cells == counted.saved_cells != {}


def test_a_restore_of_an_earlier_and_then_a_later_backup_takes_back_no_cell():
    cluster, first = counting_cluster(), lineage.new_stretch({}, after_commit=0)
    copies = []
    for commit in range(3):
        expect_counting_to_go_on(cluster)
        stop(cluster)
        values = schema.migration({}) | ledger.changes(State(), cluster.leader.state) | first
        copies.append(Backup(1, values, [], last_commit=commit))
        latest_cells = cluster.leader.state.saved_cells
        start(cluster)
    stored = copies.pop().values
    for copy in copies:
        state = ledger.load_state(stored := recovery.ledger_after_restore(copy, cluster.fabric, stored))
        assert (state.saved_cells, state.totals["a"].register_losses) == (latest_cells, 0)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_restore_keeps_the_counts_that_were_stored_for_a_stopped_or_dead_switch(is_stopped):
    cluster = counting_cluster()
    if is_stopped:
        stop(cluster)
    saved, latest, switch = cluster.leader.state, cluster.leader.state.draft(), min(cluster.fabric.switches)
    silent_since_s, counted = None if is_stopped else 1.0, {"a:x": {"seen": {0: (20, 1280)}}}
    latest.tallies[switch] = structs.replace(
        latest.tallies[switch], counters=counted, silent_since_s=silent_since_s
    )
    state = restoring.restored(saved, cluster.fabric, after_serial=0, now_s=0, latest=latest)
    assert dict(last_known(state, "a"))[switch, "a:x"] == counted["a:x"]
    assert state.totals["a"].counter_losses == 0


def test_each_deployment_keeps_the_higher_counts_of_a_backup_and_the_store():
    cluster = counting_cluster()
    cluster.deploy("b", "x")
    saved, latest = cluster.leader.state.draft(), cluster.leader.state.draft()
    add_to_totals(saved, "a", counts={"entered": 50, "delivered": 50})
    add_to_totals(latest, "b", counts={"entered": 500, "delivered": 500})
    counts = packet_counts(restoring.restored(saved, cluster.fabric, after_serial=0, now_s=0, latest=latest))
    assert (counts["a"], counts["b"]) == (packet_counts(saved)["a"], packet_counts(latest)["b"])


def test_the_keepers_are_let_go_by_an_owner_that_no_packet_can_reach():
    cluster = counting_cluster()
    uplinks = [
        switch
        for rack in (min, max)
        for switch in cluster.fabric.endpoints[rack(cluster.fabric.endpoints)].switches
    ]
    cluster.change(
        intent.request_maintenance, "m", (*uplinks, *holders(cluster)), "operator", allow_drops=True
    )
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state != "draining", 60)
    holder = holders(cluster)[0]
    cluster.change(intent.request_maintenance, "n", (holder,), "operator", allow_drops=True)
    cluster.until(lambda: cluster.situation.admin_state(holder) is AdminState.DRAINED, 60)
    for name in "mn":
        cluster.change(intent.end_maintenance, name, "operator")
    expect_counting_to_go_on(cluster)


def test_packets_wait_for_a_restarted_owner_that_is_the_only_way_to_its_standby():
    model = replace(MODEL, reprogram_ms=3000)
    cluster, owner, spare = Scenario(small_clos(pods=1, model=model)), "pod0-agg1", "plane0-spine1"
    build = cluster.build("a", "X")
    cluster.promises.propose(build)
    others = frozenset(cluster.fabric.switches) - {owner, spare}
    cluster.acknowledge("a", build, cluster.propose("a", build, others))
    cluster.settle()
    pause(cluster, [spare])
    cluster.wait(3)
    assert set(cluster.fabric.neighbours[holders(cluster)[1]]) == {owner}
    wake(cluster, spare)
    cluster.wiring.kill(owner)
    cluster.wait(3)
    cluster.wiring.start(owner)
    cluster.until(lambda: cluster.leader.state.node(owner).admin_state is AdminState.REPROGRAMMING)
    cluster.wait(1)
    first = len(cluster.promises.packets)
    cluster.wait(4)
    assert not lost_since(cluster, first)
    assert losses(cluster) == 0
