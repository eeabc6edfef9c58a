"""A shown write is on two members, so one crash beside pauses undoes none. A recovery takes the best copy."""

from dataclasses import replace

import pytest
from msgspec import msgpack

from tasuki.control.persistence import ledger, schema
from tasuki.forwarding import Page
from tasuki.forwarding.snapshots import Snapshot
from tasuki.forwarding.terms import ReplicaSet, Stamp
from tasuki.place import single_failures
from tasuki.rollout import AdminState, CellsRead, State, intent
from tasuki.rollout.registers import stored_cells
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import REGISTER, holders, losses, stop
from tests.rollout.test_lone_holders import counting_on, expect_no_shown_write_lost, three_hosts, two_hosts
from tests.rollout.test_partitions import cut_off, idle
from tests.rollout.test_route_entries import with_entries
from tests.rollout.test_stops import restart_all, restore
from tests.simulator.histories import Write, includes


def arbiter(cluster: Scenario) -> str | None:
    return cluster.leader.state.current("a").routing.arbiters.get(REGISTER)


def last_shown(cluster: Scenario) -> Write:
    return cluster.promises.histories.last_shown[REGISTER]


def warned_of(cluster: Scenario) -> frozenset[str]:
    return single_failures(cluster.leader.state.current("a").routing.warnings)


@pytest.mark.parametrize("first_to_fail", [0, 1], ids=["owner", "standby"])
@pytest.mark.parametrize("has_new_routes_pending", [False, True])
def test_a_pause_of_one_holder_and_a_crash_of_the_other_undo_no_shown_write(
    first_to_fail, has_new_routes_pending
):
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    paused, killed = holders(cluster)[first_to_fail], holders(cluster)[1 - first_to_fail]
    cluster.fail_node(paused, "pause", 8)
    if has_new_routes_pending:
        cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        cluster.wait(3)
        assert all_arrive(cluster)
        cluster.fail_node(killed, "kill", 20)
        cluster.wait(1)
    cluster.wait(15)
    assert last_shown(cluster).switch != killed
    expect_no_shown_write_lost(cluster)


def test_a_recovery_waits_for_a_silent_arbiter():
    cluster = counting_on(three_hosts())
    owner, standby = holders(cluster)
    with cluster.stalled():
        cluster.fail_node(standby, "pause", 4)
        cluster.wait(3)
        cluster.fail_node(arbiter(cluster), "pause", 10)
        cluster.fail_node(owner, "kill", 1)
    cluster.wait(15)
    expect_no_shown_write_lost(cluster)


@pytest.mark.parametrize("has_standby_restarted", [False, True])
def test_a_register_whose_holders_crash_in_turn_goes_on_from_the_arbiters_cells(has_standby_restarted):
    cluster = counting_on(three_hosts())
    owner, standby = holders(cluster)
    with cluster.stalled():
        cluster.fail_node(standby, "kill", 1 if has_standby_restarted else 8)
        cluster.wait(3)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        cluster.wait(1)
        cluster.fail_node(owner, "kill", 30)
        cluster.wait(1)
    shown = last_shown(cluster)
    cluster.wait(15)
    assert last_shown(cluster).switch != owner
    assert includes(last_shown(cluster), shown)
    assert losses(cluster) == 1


def test_flows_return_after_both_holders_crash_while_the_other_switches_are_out_of_reach():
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
    cluster.out_of_reach.clear()
    cluster.wait(3)
    assert all_arrive(cluster)
    cluster.settle()
    assert losses(cluster)


def stop_and_start(cluster: Scenario) -> None:
    assert stop(cluster) == []
    restart_all(cluster)
    cluster.settle()


def make_a_holder_the_arbiter(cluster: Scenario) -> None:
    """The third switch is the standby during a drain, and keeps those cells when it is the arbiter again."""
    usual, third = holders(cluster), arbiter(cluster)
    cluster.change(intent.request_maintenance, "m", usual[1:], "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(usual[1]) is AdminState.DRAINED)
    assert holders(cluster)[1] == third
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: holders(cluster) == usual)
    cluster.settle()


def with_a_switch_for_cells(blocks: int = 50) -> Scenario:
    """The switch h has SRAM, and no table slots."""
    made = three_hosts()
    model = replace(made.switches["h"].model, name="small", stages=1, tables_per_stage=0)
    small = replace(made.switches["h"], model=replace(model, sram_blocks_per_stage=blocks))
    return Scenario(replace(made, switches={**made.switches, "h": small}))


@pytest.mark.parametrize(
    "past",
    [[stop_and_start], [make_a_holder_the_arbiter], [stop_and_start, make_a_holder_the_arbiter]],
    ids=["store", "arbiter", "both"],
)
def test_a_register_whose_holders_crash_together_goes_on_from_the_newest_copy_that_is_left(past):
    cluster = with_a_switch_for_cells()
    cluster.deploy("a", "X", blocks=1, pps=1)
    for leave_a_copy in past:
        cluster.wait(1)
        copied = last_shown(cluster)
        leave_a_copy(cluster)
    cluster.wait(1)
    for switch in holders(cluster):
        cluster.fail_node(switch, "kill", 1)
    cluster.wait(10)
    assert all_arrive(cluster)
    assert includes(last_shown(cluster), copied)
    assert losses(cluster) == 1


def test_with_no_room_for_an_arbiter_flows_wait_for_a_silent_standby_and_the_warning_says_so():
    cluster = counting_on(two_hosts())
    assert {"switch d", "switch g"} <= warned_of(cluster)
    assert warned_of(cluster) == single_failures(
        cluster.stored.target(cluster.deployment("a")).placement.warnings
    )
    with cluster.stalled():
        cluster.fail_node(holders(cluster)[1], "pause", 6)
        cluster.wait(3)
        assert not all_arrive(cluster)
        cluster.wait(4)
        assert all_arrive(cluster)
    cluster.settle()
    assert all(packet.delivered for packet in cluster.promises.packets)


@pytest.mark.parametrize("ending", ["it wakes", "it dies"])
def test_a_leader_leaves_no_owner_alone_beside_a_silent_standby(ending):
    """Neither rack can keep the cells: the leader cannot reach one, and the owner cannot reach the other."""
    cluster = counting_on(two_hosts())
    owner, standby = holders(cluster)
    cluster.out_of_reach.add("from_rack")
    cluster.kill("e")
    cluster.wait(3)
    cluster.fail_node(standby, "pause", 8 if ending == "it wakes" else 100)
    cluster.wait(5)
    assert REGISTER not in cluster.leader.state.current("a").routing.holders
    if ending == "it dies":
        cluster.kill(standby)
        cluster.out_of_reach.clear()
    cluster.until(lambda: owner in cluster.leader.state.current("a").routing.holders.get(REGISTER, ()), 10)


@pytest.mark.parametrize("absence", ["drain", "crash"])
def test_racks_that_wake_with_no_leader_meet_no_owner_without_a_standby(absence):
    cluster = counting_on(two_hosts())
    _, standby = holders(cluster)
    for rack in cluster.fabric.endpoints:
        cluster.fail_node(rack, "pause", 8)
    cluster.wait(3)
    if absence == "drain":
        cluster.change(intent.request_maintenance, "m", (standby,), "operator", allow_drops=False)
    else:
        cluster.fail_node(standby, "kill", 100)
    cluster.wait(4)
    with cluster.stalled():
        cluster.wait(4)
    cluster.promises.check_histories(cluster.stored)
    cluster.wait(5)
    assert holders(cluster)[1] in cluster.fabric.endpoints
    assert all_arrive(cluster)


def test_no_write_is_shown_from_one_switch_where_the_way_to_every_rack_lacks_entries():
    made = fabric("wd9 de9 wg9 ge9 dg9 dt9 tg9", "dg", from_rack="w", to_rack="e")
    cluster = counting_on(with_entries(made, w=6, e=6))
    cluster.fail_node("d", "kill", 100)
    cluster.wait(3)
    assert not any(write.was_shown_uncopied for write in cluster.promises.histories.writes)
    assert "switch g" in warned_of(cluster)
    idle(cluster, 110)
    assert all_arrive(cluster)
    expect_no_shown_write_lost(cluster)


def test_racks_that_restart_meet_no_owner_without_a_standby():
    cluster = counting_on(two_hosts())
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    for rack in cluster.fabric.endpoints:
        cluster.fail_node(rack, "kill", 4)
    cluster.wait(3)
    assert len(cluster.stored.current("a").routing.holders.get(REGISTER, ())) != 1
    cluster.wait(10)
    assert all_arrive(cluster)
    assert not any(write.was_shown_uncopied for write in cluster.promises.histories.writes)


def test_an_owner_that_reaches_no_other_node_takes_no_write_from_a_controller():
    cluster = counting_on(two_hosts())
    owner, standby = holders(cluster)
    for switch in (standby, "w", "e"):
        cluster.fail_node(switch, "kill", 100)
    cluster.wait(3)
    machine, number = cluster.wiring.processes[owner].machine, cluster.stored.current("a").number
    assert machine.owns(REGISTER, number)
    assert machine.awaits_standby(REGISTER, number)


@pytest.mark.parametrize("has_unreceipted_writes", [False, True])
def test_an_owner_that_reaches_no_other_node_shows_only_writes_that_a_standby_has_had(has_unreceipted_writes):
    cluster = counting_on(two_hosts())
    (owner, standby), histories = holders(cluster), cluster.promises.histories
    cluster.wait(1)
    idle(cluster, 1)
    cluster.wiring.processes[standby].paused = True
    while has_unreceipted_writes and histories.last_made[REGISTER].is_copied:
        cluster.wiring.processes[owner].use_cells(REGISTER, cluster.stored.current("a").number, writes=True)
    for switch in (standby, "w", "e"):
        cluster.wiring.kill(switch)
    cluster.wait(3)
    assert holders(cluster) == (owner,)
    answered = len(histories.reads)
    cluster.wiring.processes[owner].use_cells(REGISTER, cluster.stored.current("a").number, writes=False)
    assert len(histories.reads) - answered == (not has_unreceipted_writes)
    assert not any(write.was_shown_uncopied for write in histories.writes)


def test_a_register_gets_its_arbiter_once_another_has_given_the_room_back():
    cluster = with_a_switch_for_cells(blocks=1)
    for name in "ba":
        cluster.deploy(name, "X", blocks=1, pps=1)
    [(lucky, unlucky)] = [pair for pair in ("ab", "ba") if cluster.stored.current(pair[0]).routing.arbiters]
    assert "switch d" in single_failures(cluster.stored.current(unlucky).routing.warnings)
    cluster.change(cluster.delete, cluster.leader, lucky)
    cluster.until(lambda: cluster.stored.current(unlucky).routing.arbiters)
    assert "switch d" not in single_failures(cluster.stored.current(unlucky).routing.warnings)
    cluster.expect_nothing_lost()


def test_a_reading_with_no_written_cell_replaces_the_cells_of_an_earlier_term():
    state = State(saved_cells={REGISTER: Snapshot(Stamp(7, 0, 5), (Page(0, 1, b"cells"),))})
    for older in (Stamp(6, 0, 9), Stamp(7, 0, 4)):
        stored_cells.save_unless_older(state, REGISTER, CellsRead(Snapshot(older), frozenset("s")))
        assert state.saved_cells[REGISTER].pages
    stored_cells.save_unless_older(state, REGISTER, CellsRead(Snapshot(Stamp(9, 0, 0)), frozenset("s")))
    assert not state.saved_cells[REGISTER].pages


def test_a_restore_reports_no_loss_of_cells_that_a_later_stop_stored_unchanged():
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    cluster.send_packets = lambda: None
    assert stop(cluster) == []
    backup = cluster.leader.state
    restart_all(cluster)
    cluster.settle()
    assert stop(cluster) == []
    assert cluster.leader.state.saved_cells != backup.saved_cells
    restore(cluster, backup)
    assert not losses(cluster)


def test_routes_are_not_laid_again_for_the_links_of_a_switch_that_is_still_silent():
    cluster = counting_on(three_hosts())
    cut_off(cluster, {holders(cluster)[1]})
    cluster.wait(4)
    repaired = cluster.stored.current("a").number
    cluster.wait(3.5)
    assert cluster.stored.current("a").number == repaired


def test_a_store_of_schema_5_opens_although_its_routes_have_votes_and_learners():
    cluster = counting_on(three_hosts())
    stored = ledger.changes(State(), cluster.stored)
    [key] = (each for each in stored if each.startswith("generations/"))
    generation = msgpack.decode(stored[key])
    [action] = (
        each for each, *_ in generation["routing"]["entries"][arbiter(cluster)] if each[0] == "Arbiter"
    )
    action[1] = [REGISTER]
    learner = {"switches": ["h"], "generation": 9, "is_a_learner": True, "is_awaited": False}
    keeper = {"switches": ["d", "g"], "generation": 8, "is_a_learner": False, "is_awaited": True}
    stored[key] = msgpack.encode(generation | {"keepers": {REGISTER: [learner, keeper]}})
    opened = ledger.load_state(schema.migrated(stored | {schema.VERSION_KEY: b"5"}))
    assert opened.current("a").keepers == {REGISTER: (ReplicaSet(("d", "g"), 8),)}


def test_a_rack_that_is_the_standby_is_named_as_a_single_failure():
    cluster = counting_on(two_hosts())
    cluster.change(intent.request_maintenance, "m", ("d",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("d") is AdminState.DRAINED)
    _, rack = holders(cluster)
    assert {label for label in warned_of(cluster) if label.startswith("rack ")} == {f"rack {rack}"}
