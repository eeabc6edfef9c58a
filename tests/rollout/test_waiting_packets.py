"""Silence alone drops no young packet, and each packet that has not arrived is shown for what it is."""

from functools import partial
from itertools import cycle, islice

import pytest
from msgspec import structs

from tasuki.forwarding import HangUp, NodeReport
from tasuki.forwarding.messages import Invite, Rebind, Unbind
from tasuki.rollout import intent
from tasuki.rollout.counts.accounts import inside
from tasuki.rollout.counts.packet_outs import with_unsent
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.operations import stopping
from tasuki.rollout.view.observed import Observer
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import send_across, take_a_lease
from tests.rollout.test_drain_plan import ask_for
from tests.rollout.test_partitions import RACKS, cut_off, heal, idle, whole_rack
from tests.rollout.test_returning_machines import send_busily
from tests.rollout.test_shown_counts import shown
from tests.rollout.test_stops import stop


def deployed() -> Scenario:
    """The deployment's hosts are beside none of its racks."""
    cluster = Scenario(small_clos(pods=3, spines=4))
    build = cluster.build("a", "x")
    near = {switch for rack in RACKS for switch in cluster.fabric.neighbours[rack]}
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(near)))
    cluster.settle()
    return cluster


def every_copy(cluster: Scenario) -> set[str]:
    return set(cluster.leader.state.current("a").hosts[0])


def the_receiver(cluster: Scenario) -> set[str]:
    return {cluster.build("a", "x").chain.service.ports[1].endpoint}


def the_receiver_and_its_switches(cluster: Scenario) -> set[str]:
    return whole_rack(cluster, *the_receiver(cluster))


def the_senders_switches(cluster: Scenario) -> set[str]:
    return set(cluster.fabric.neighbours[RACKS[0]])


silent_racks = [the_receiver, the_receiver_and_its_switches, the_senders_switches]


@pytest.mark.parametrize("silent", [every_copy, *silent_racks])
def test_packets_outlast_ten_seconds_of_silence_and_are_shown_meanwhile(silent):
    cluster = deployed()
    cut_off(cluster, silent(cluster))
    cluster.wait(4)
    sent = send_across(cluster, 20)
    idle(cluster, 3)
    assert shown(cluster)["waiting"] >= 20
    idle(cluster, 3)
    heal(cluster)
    idle(cluster, 8)
    assert all(packet.delivered for packet in sent)
    counts = shown(cluster)
    assert (counts["no_path"], counts["waiting"], counts["unknown_fate"], inside(counts)) == (0, 0, 0, 0)


@pytest.mark.parametrize("silent", silent_racks)
def test_packets_that_wait_in_vain_are_dropped_within_20_s_whatever_edits_come(silent):
    cluster = deployed()
    cut_off(cluster, silent(cluster))
    idle(cluster, 6)
    send_across(cluster, 20)
    for edit in range(5):
        cluster.send_version("a", cluster.build("a", "x", entries=f"edit {edit}"))
        idle(cluster, 4)
        counts = shown(cluster)
        assert inside(counts) == counts["waiting"]
    assert counts["waiting"] == 0
    assert counts["no_path"] + counts["switch_failure"] == 20


@pytest.mark.parametrize("silent", silent_racks)
def test_routes_come_to_rest_after_edits_while_more_packets_come_to_wait(silent):
    cluster = deployed()
    cut_off(cluster, silent(cluster))
    cluster.wait(6)
    for edit in range(3):
        cluster.send_version("a", cluster.build("a", "x", entries=f"edit {edit}"))
        send_busily(cluster, 0.3)
    send_busily(cluster, 4)
    current = cluster.leader.state.current("a")
    send_busily(cluster, 2)
    assert cluster.leader.state.current("a").number == current.number
    assert current.release == cluster.deployment("a").target


@pytest.mark.parametrize("silent_s", [5, 16])
def test_returning_controllers_drop_no_packet_that_had_a_path_while_they_were_away(silent_s, monkeypatch):
    cluster = deployed()
    cut_off(cluster, the_senders_switches(cluster))
    cluster.wait(silent_s)
    with monkeypatch.context() as away:
        away.setattr(cluster.leader, "drive_nodes", lambda: None)
        away.setattr(cluster.leader, "listen", lambda: None)
        idle(cluster, 1)
        heal(cluster)
        idle(cluster, 1)
        sent = send_across(cluster, 20)
        idle(cluster, 17)
        assert not any(packet.delivered for packet in sent)
    idle(cluster, 12)
    assert all(packet.delivered for packet in sent)


def test_nothing_waits_for_a_rack_whose_death_is_known_only_after_the_repair():
    cluster = deployed()
    cut_off(cluster, the_receiver(cluster))
    cluster.wait(4)
    cluster.kill(*the_receiver(cluster))
    heal(cluster)
    idle(cluster, 3)
    assert cluster.situation.observed.dead == the_receiver(cluster)
    dropped = shown(cluster)["no_path"]
    send_across(cluster, 20)
    idle(cluster, 3)
    assert (shown(cluster)["no_path"], shown(cluster)["waiting"]) == (dropped + 20, 0)


def test_nothing_waits_for_a_rack_that_is_known_to_be_dead():
    cluster = deployed()
    cluster.kill(*the_receiver(cluster))
    idle(cluster, 3)
    send_across(cluster, 20)
    idle(cluster, 3)
    assert (shown(cluster)["no_path"], shown(cluster)["waiting"]) == (20, 0)


def test_what_a_crashed_rack_delivered_unreported_is_of_unknown_fate():
    cluster = deployed()
    [rack] = the_receiver(cluster)
    cluster.wiring.processes[rack].report = lambda **_: None
    sent = send_across(cluster, 20)
    idle(cluster, 1)
    cluster.fail_node(rack, "kill", 1)
    idle(cluster, 10)
    assert all(packet.delivered for packet in sent)
    assert shown(cluster)["unknown_fate"] == shown(cluster)["switch_failure"] >= 20


def test_what_a_switch_has_lost_is_of_unknown_fate_until_the_switch_is_known_to_be_dead():
    cluster = deployed()
    hosts = every_copy(cluster)
    take_a_lease(cluster)
    for host in hosts:
        cluster.wiring.processes[host].paused = True
    send_across(cluster, 20)
    idle(cluster, 5)
    assert (shown(cluster)["switch_failure"], shown(cluster)["unknown_fate"]) == (20, 20)
    for host in hosts:
        cluster.kill(host)
    idle(cluster, 5)
    assert (shown(cluster)["switch_failure"], shown(cluster)["unknown_fate"]) == (20, 0)


def test_packet_outs_that_were_given_up_stay_counted_after_a_settlement():
    cluster = deployed()
    cluster.change(partial(with_unsent, doubtful=7), "a", "a stream")
    cut_off(cluster, the_receiver_and_its_switches(cluster))
    idle(cluster, 8)
    heal(cluster)
    idle(cluster, 8)
    assert (shown(cluster)["switch_failure"], shown(cluster)["unknown_fate"]) == (7, 7)


def test_a_report_that_was_slow_to_come_is_dated_by_when_it_was_made():
    observer, first = Observer(["rack"]), NodeReport("boot", 1, clock_s=5.0)
    observer.hear("rack", first, 1000.01)
    observer.hear("rack", structs.replace(first, sequence=2, clock_s=7.0), 1004.5)
    assert 1001.5 < observer.observed().heard_s["rack"] <= 1002


def test_a_rack_with_no_path_drops_at_once_again_when_its_controller_is_back():
    cluster = deployed()
    for switch in the_senders_switches(cluster):
        cluster.kill(switch)
    idle(cluster, 3)
    cluster.out_of_reach.add(RACKS[0])
    idle(cluster, 3)
    send_across(cluster, 20)
    idle(cluster, 1)
    cluster.out_of_reach.clear()
    idle(cluster, 3)
    send_across(cluster, 20)
    idle(cluster, 3)
    assert (shown(cluster)["no_path"], shown(cluster)["waiting"]) == (40, 0)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_rack_that_restarts_unheard_in_a_planned_stop_leaves_no_gap(has_new_leader):
    cluster = deployed()
    stop(cluster)
    cluster.out_of_reach.add(RACKS[0])
    for node in list(cluster.wiring.processes):
        cluster.wiring.kill(node)
        cluster.wiring.start(node)
    idle(cluster, 3)
    cluster.change(stopping.resume, "operator")
    idle(cluster, 6)
    if has_new_leader:
        cluster.leader = cluster.leader_type(cluster)
    cluster.out_of_reach.clear()
    idle(cluster, 6)
    assert not cluster.leader.state.totals.get("a", Totals()).count_gaps


@pytest.mark.parametrize("skew_s", [-1000, 0, 1000])
@pytest.mark.parametrize("restarts_after_the_start", [False, True])
def test_a_later_leader_knows_whether_a_rack_restarted_before_its_routes_whatever_its_clock_says(
    restarts_after_the_start, skew_s
):
    def restart_the_rack() -> None:
        cluster.wiring.kill(RACKS[0])
        cluster.wiring.start(RACKS[0])

    cluster = deployed()
    stop(cluster)
    cluster.out_of_reach.add(RACKS[0])
    restart_the_rack()
    idle(cluster, 3)
    cluster.change(stopping.resume, "operator")
    while not ((current := cluster.leader.state.current("a")) and current.release):
        idle(cluster, cluster.tick_s)
    if restarts_after_the_start:
        restart_the_rack()
    cluster.send_version("a", cluster.build("a", "x", entries="edit"))
    idle(cluster, 8)
    cluster.leaders_skew_s = skew_s
    cluster.leader = cluster.leader_type(cluster)
    cluster.out_of_reach.clear()
    idle(cluster, 8)
    assert cluster.leader.state.totals.get("a", Totals()).count_gaps == restarts_after_the_start


@pytest.mark.parametrize("kept_counts_percent", [0, 100])
@pytest.mark.parametrize("is_heard_for_s", [0.3, 3])
def test_a_rack_that_leaves_in_order_leaves_no_gap_in_routes_that_it_never_joined(
    is_heard_for_s, kept_counts_percent
):
    cluster, rack = deployed(), RACKS[0]
    cluster.wiring.kept_counts_percent = kept_counts_percent
    cut_off(cluster, {rack})
    cluster.send_version("a", cluster.build("a", "x", entries="edit"))
    idle(cluster, 6)
    assert rack in cluster.leader.state.current("a").invited
    process = cluster.wiring.processes[rack]
    process.has_left = process.stirred = True
    heal(cluster)
    idle(cluster, is_heard_for_s)
    cluster.wiring.kill(rack)
    cluster.wiring.start(rack)
    idle(cluster, 10)
    assert not cluster.leader.state.totals.get("a", Totals()).count_gaps


@pytest.mark.parametrize("leaf_has_both", [False, True])
def test_a_woken_rack_ends_the_session_only_if_its_leaf_would_use_a_withdrawn_invitation(leaf_has_both):
    cluster = deployed()
    [rack] = the_receiver(cluster)
    leaf = min(cluster.fabric.neighbours[rack])

    def invitation() -> Invite:
        number = cluster.leader.state.current("a").number
        return Invite(number, cluster.wiring.processes[leaf].routes[number].invitations[rack])

    cut_off(cluster, {rack})
    cluster.wait(4)
    withdrawn = invitation()
    cluster.send_version("a", cluster.build("a", "x", entries="edit"))
    idle(cluster, 3)
    standing, machine = invitation(), cluster.wiring.processes[rack].machine
    machine.receive(leaf, withdrawn)
    machine.receive(leaf, standing)
    machine.commit("a", (withdrawn.generation, standing.generation), frozenset([rack]))
    machine.confirm_invitations(cluster.leader.state.serial, {standing.generation: frozenset([rack])})
    assert HangUp(leaf) not in machine.advance()
    machine.receive(leaf, Rebind(withdrawn.generation, 0) if leaf_has_both else Unbind(withdrawn.generation))
    assert (HangUp(leaf) in machine.advance()) == leaf_has_both


def with_packets_waiting(silent=the_receiver) -> tuple[Scenario, list]:
    cluster = deployed()
    cut_off(cluster, silent(cluster))
    cluster.wait(4)
    sent = send_across(cluster, 20)
    idle(cluster, 1)
    return cluster, sent


def holding_packets(cluster: Scenario) -> set[str]:
    return {name for name, each in cluster.wiring.processes.items() if each.machine.waiting_packets()}


def waiting_within_reach(cluster: Scenario, silent=the_receiver) -> int:
    """Asks the nodes themselves, since the leader's counts may be some seconds behind."""
    in_reach = cluster.wiring.processes.keys() - silent(cluster)
    return sum(cluster.wiring.processes[name].machine.waiting_packets().get("a", 0) for name in in_reach)


def the_receivers_switches(cluster: Scenario) -> set[str]:
    return the_receiver_and_its_switches(cluster) - the_receiver(cluster)


def deploy_another_on(cluster: Scenario, switches: set[str]) -> None:
    build = cluster.build("b", "z", racks=(1, 2))
    elsewhere = frozenset(cluster.fabric.switches).difference(switches)
    cluster.acknowledge("b", build, cluster.propose("b", build, elsewhere))


@pytest.mark.parametrize(
    ("silent", "needed"),
    [(the_receiver, the_receivers_switches), (the_receiver_and_its_switches, every_copy)],
)
def test_packets_that_wait_for_a_silent_rack_hold_up_no_other_deployment(silent, needed):
    cluster, sent = with_packets_waiting(silent)
    assert holding_packets(cluster) & needed(cluster)
    waiting = waiting_within_reach(cluster, silent)
    deploy_another_on(cluster, needed(cluster))
    idle(cluster, 6)
    assert cluster.deployment("b").live_version
    assert shown(cluster)["waiting"] == waiting >= len(sent)
    heal(cluster)
    idle(cluster, 6)
    assert all(packet.delivered for packet in sent)


def assert_all_arrived_in_order(cluster: Scenario, sent: list) -> None:
    serials = [packet.serial for packet in sent]
    assert [each.serial for each in cluster.promises.arrivals if each.serial in serials] == serials


def drain_at_once(cluster: Scenario, switch: str) -> None:
    ask_for(cluster, switch)
    deadline_s = cluster.now_s + 2
    while cluster.situation.admin_state(switch) is not AdminState.DRAINED:
        assert cluster.now_s < deadline_s
        idle(cluster, 0.1)


def test_packets_that_a_drain_has_relocated_reach_their_rack_in_order_with_no_leader():
    cluster, sent = with_packets_waiting()
    drain_at_once(cluster, min(holding_packets(cluster)))
    sent += send_across(cluster, 20)
    with cluster.stalled():
        idle(cluster, 1)
        heal(cluster)
        idle(cluster, 2)
    assert_all_arrived_in_order(cluster, sent)


@pytest.mark.parametrize("drains_from_s", [0, 11])
def test_relocated_packets_keep_their_age(drains_from_s):
    cluster, sent = with_packets_waiting()
    waiting = waiting_within_reach(cluster)
    idle(cluster, drains_from_s)
    leaves = cycle(sorted(the_receivers_switches(cluster)))
    for leaf in islice(leaves, 1 if drains_from_s else 20):
        drain_at_once(cluster, leaf)
        cluster.change(intent.end_maintenance, "m", "operator")
        idle(cluster, 0.3)
        if cluster.now_s < sent[0].sent_s + 13.9:
            assert shown(cluster)["no_path"] <= waiting - len(sent)
        elif cluster.now_s > sent[0].sent_s + 19:
            assert shown(cluster)["no_path"] == waiting
    idle(cluster, sent[-1].sent_s + 19 - cluster.now_s)
    assert (shown(cluster)["no_path"], shown(cluster)["waiting"]) == (waiting, 0)


def test_packets_that_have_waited_for_a_rack_through_several_generations_keep_their_order():
    cluster, sent = with_packets_waiting()
    for edit in range(3):
        cluster.send_version("a", cluster.build("a", "x", entries=f"edit {edit}"))
        idle(cluster, 1)
        sent += send_across(cluster, 20)
        idle(cluster, 0.5)
    heal(cluster)
    idle(cluster, 6)
    assert_all_arrived_in_order(cluster, sent)


def test_a_port_waits_for_no_leader_if_a_switch_falls_silent_as_its_packets_are_relocated():
    cluster, _ = with_packets_waiting()
    leaf, before = min(holding_packets(cluster)), cluster.leader.state.current("a").number
    ask_for(cluster, leaf)

    def pause_before_it_hears_of_the_commit() -> None:
        cluster.wiring.processes[leaf].paused = cluster.stored.current("a").number != before

    cluster.wiring.after_reading = pause_before_it_hears_of_the_commit
    while not cluster.wiring.processes[leaf].paused:
        cluster.tick(lambda: None)
    cluster.wiring.after_reading = None
    idle(cluster, 0.3)
    with cluster.stalled():
        heal(cluster)
        idle(cluster, 2)
        sent = send_across(cluster, 20)
        idle(cluster, 4)
    assert leaf in holding_packets(cluster)
    assert_all_arrived_in_order(cluster, sent)
