"""Where flows, edits or counts still wait for longer than they should.

Each is in docs/reference/known-issues.md.
"""

from collections.abc import Collection
from dataclasses import replace

import pytest

from tasuki.forwarding import Run
from tasuki.rollout import DEFAULT_POLICY
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive, cut_links, send_across
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import REGISTER, holders, losses, pause, wake
from tests.rollout.test_order import on_spines
from tests.rollout.test_partitions import RACKS, idle, is_live
from tests.rollout.test_schedules import with_a_large
from tests.rollout.test_tight_links import slow_down
from tests.simulator.tenants import MODEL
from tests.simulator.writes import WritingWorld
from tests.support.known_issues import expect_once_mended, known_issue


def deploy_among(cluster: Scenario, segments: str, switches: Collection[str], **options) -> None:
    build, others = cluster.build("a", segments, **options), cluster.fabric.switches.keys() - set(switches)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(others)))
    cluster.settle()


@known_issue("The new owner may have the cells and the vote, and be running packets behind a partition.")
def test_flows_go_on_by_the_old_holders_if_a_flips_new_owner_and_arbiter_are_silent():
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    old_holders = holders(cluster)
    on_spines(cluster, "X", entries="new")
    cluster.until(lambda: cluster.deployment("a").serving == cluster.deployment("a").target)
    silent = holders(cluster)[0], cluster.leader.state.current("a").routing.arbiters[REGISTER]
    assert set(old_holders).isdisjoint(silent)
    assert cluster.fabric.switches.keys() >= set(silent)
    pause(cluster, silent)
    cluster.wait(5)
    went_on = all_arrive(cluster)
    wake(cluster, *silent)
    cluster.settle()
    assert all_arrive(cluster)
    assert not losses(cluster)
    expect_once_mended(went_on)


def path_in_use(cluster: Scenario) -> tuple[str, ...]:
    [path] = [route.path for route in cluster.leader.state.current("a").routing.routes if route.share]
    return path


def goes_on_with_no_leader(cluster: Scenario, switch: str, cut_from: Collection[str]) -> bool:
    """Cuts some links of a switch for good. Whatever waits for a leader must arrive once there is one."""
    cluster.leader, cluster.has_election = None, False
    cut_links(cluster, switch, cut_from)
    cluster.wait(5)
    went_on = all_arrive(cluster)
    cluster.has_election = True
    cluster.wait(5)
    assert all_arrive(cluster)
    return went_on


@known_issue("A hop has one backup, and its source takes no other way while the hop has earlier packets.")
@pytest.mark.parametrize("segment", ["x", "X"])
def test_flows_go_on_with_no_leader_if_a_host_loses_both_its_ways_to_a_port(segment):
    cluster = Scenario(fabric("wa9 wb9 ae9 bf9 ac9 bc9", "ab", from_rack="w", to_rack="abef"))
    cluster.deploy("a", segment)
    _, host = path_in_use(cluster)
    runs = [e for e in cluster.leader.state.current("a").routing.entries[host] if isinstance(e.action, Run)]
    hop, backup = {hop.node for run in runs for hop in run.groups[2]}
    expect_once_mended(goes_on_with_no_leader(cluster, host, (hop, backup)))


@known_issue("An owner stays in touch with its standby by way of a rack, although it can deliver nothing.")
def test_flows_go_on_with_no_leader_if_an_owner_keeps_only_its_link_to_the_rack_on_its_witness():
    cluster = Scenario(fabric("ab9", "ab", from_rack="ab", to_rack="ab"))
    cluster.deploy("a", "X")
    owner, rack = holders(cluster)[0], cluster.stored.current("a").routing.side_paths.witnesses[0].arbiter
    assert rack in cluster.fabric.endpoints
    expect_once_mended(goes_on_with_no_leader(cluster, owner, set(cluster.fabric.neighbours[owner]) - {rack}))


@pytest.mark.parametrize(
    "segment",
    [
        "x",
        pytest.param("X", marks=known_issue("They get the register once the old routes close.")),
    ],
)
def test_a_repairs_routes_carry_other_flows_while_a_slow_backup_still_has_a_queue(segment):
    cluster = Scenario(fabric("wm9 mh9 ws9 sh9 he9", "h", from_rack="w", to_rack="e"))
    cluster.deploy("a", segment, copies=1)
    damaged, relay = cluster.leader.state.current("a"), path_in_use(cluster)[1]
    cluster.fail_node(relay, "kill", 100)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        idle(cluster, 0.5)
        first = len(cluster.promises.packets)
        slow_down(cluster, "w", "s" if relay == "m" else "m")
        for _ in range(15):
            send_across(cluster, 1)
            idle(cluster, cluster.tick_s)
    idle(cluster, 1)
    assert cluster.leader.state.current("a").number > damaged.number
    port = cluster.build("a", segment).chain.service.ports[1]
    cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 1))
    idle(cluster, 3)
    went_on = bool(cluster.promises.packets[-1].trail)
    idle(cluster, 15)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])
    expect_once_mended(went_on)


@known_issue("An edit starts from the placement that its deployment is moving to.")
def test_an_edit_of_entries_does_not_wait_for_a_move_to_shorter_routes():
    cluster = Scenario(small_clos(racks=4, model=replace(MODEL, reprogram_ms=3000)))
    switches = cluster.fabric.switches
    pod = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
    deploy_among(cluster, "X", [s for s in switches if switches[s].domain != pod], blocks=8, racks=(0, 0))
    cluster.now_s += DEFAULT_POLICY.shorten_after_s
    cluster.until(lambda: cluster.situation.reprogramming())
    sent_s = cluster.now_s
    assert cluster.submit("a", "X", blocks=8, racks=(0, 0), entries="new") is None
    cluster.until(lambda: is_live(cluster, "a"))
    expect_once_mended(cluster.now_s < sent_s + 2)


@known_issue("The placer replaces a deployment's own copies in turns only if nothing else fits.")
def test_an_edit_takes_turns_on_its_own_quick_switches_rather_than_go_to_slow_ones():
    made = fabric("wa9 wb9 wc9 wd9 ae9 be9 ce9 de9", "abcd", from_rack="w", to_rack="e")
    slow = replace(MODEL, name="slow", reprogram_ms=25_000)
    cluster = Scenario(
        replace(made, switches=made.switches | {s: replace(made.switches[s], model=slow) for s in "cd"})
    )
    deploy_among(cluster, "x", "ab", blocks=9)
    sent_s = cluster.now_s
    assert cluster.submit("a", "y", blocks=9) is None
    cluster.until(lambda: is_live(cluster, "a"))
    expect_once_mended(cluster.now_s < sent_s + 10)


def test_a_version_that_a_failure_took_live_early_gets_its_spare_copies():
    """Each of a and b runs one segment, and is to take over the other's spare from c."""
    with_one_large = with_a_large(
        fabric("wa99 wb99 wc99 ae99 be99 ce99", "abc", from_rack="w", to_rack="e"), "c"
    )
    cluster = Scenario(with_a_large(with_a_large(with_one_large, "a"), "b"))
    build = cluster.build("a", "xy", blocks=9)
    without_c = cluster.propose("a", build, frozenset("c"))
    cluster.acknowledge("a", build, Scenario(with_one_large).propose("a", build))
    cluster.settle()
    (x, _), (y, _) = cluster.leader.state.target(cluster.deployment("a")).placement.copies
    free_stages = next(each.layout for row in without_c.copies for each in row if each.layout != x.layout)
    copies = (x, replace(y, layout=free_stages)), (replace(x, layout=free_stages), y)
    for switch in "bc":
        cluster.fail_node(switch, "pause", 5)
    cluster.wait(3)
    cluster.acknowledge("a", build, replace(without_c, copies=copies))
    cluster.until(lambda: is_live(cluster, "a"))
    filling = cluster.build("b", "xy", blocks=9, copies=1)
    taken = cluster.leader.state.target(cluster.deployment("a")).switches
    cluster.acknowledge("b", filling, cluster.propose("b", filling, taken))
    idle(cluster, 60)
    assert all_arrive(cluster)
    assert all(len(hosts) == 2 for hosts in cluster.leader.state.current("a").hosts)


class Writing(Scenario, WritingWorld):
    writes_where_reachable = True


@known_issue("The host may still be running packets, and no write reaches it.")
def test_a_write_is_answered_while_only_the_control_plane_has_lost_a_machine_with_a_host():
    cluster = Writing(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 2))
    [[host, _]] = cluster.leader.state.current("a").hosts
    cluster.out_of_reach |= nodes_of(cluster, cluster.fabric.switches[host].domain)
    cluster.leader.write("a", {("repeated", 0): 1})
    idle(cluster, 10)
    was_in_time = not cluster.leader.asked
    cluster.out_of_reach.clear()
    cluster.until(lambda: not cluster.leader.asked, within_s=5)
    expect_once_mended(was_in_time)


@known_issue("Each neighbour of a silent switch waits for it afresh.")
def test_a_paused_relay_delays_a_flow_only_once_however_often_that_crosses_it():
    links = " ".join(f"{end}{relay}99" for end in "wepqrstu" for relay in "xy")
    cluster = Scenario(fabric(links, "pqrstu", from_rack="w", to_rack="e"))
    cluster.deploy("a", "xyz", blocks=9, pps=1)
    cluster.wait(1)
    relay = min(cluster.leader.state.current("a").routing.carrying & {"x", "y"})
    cluster.leader, cluster.has_election = None, False
    cluster.fail_node(relay, "pause", 20)
    failed_s = cluster.now_s
    cluster.wait(8)
    later = [each for each in cluster.promises.packets if 1 < each.sent_s - failed_s < 2]
    assert later and all(each.delivered for each in later)
    expect_once_mended(all(each.delivered_s < each.sent_s + 1 for each in later))
