"""Links that stay dead, and nodes that fall silent while nothing is sent to them."""

from dataclasses import replace

import pytest

from tasuki.rollout import RouteBatch, hosts_of, intent, lost_copies, packet_counts
from tasuki.rollout.model.state import link_name
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_partitions import (
    RACKS,
    cut_off,
    first_switch,
    heal,
    idle,
    is_live,
    progress,
    whole_rack,
)
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.tenants import MODEL


def cut_links(cluster: Scenario, switch: str, neighbours) -> None:
    cluster.nodes_failed = True
    cluster.wiring.cut |= {frozenset((switch, neighbour)) for neighbour in neighbours}


def take_a_lease(cluster: Scenario) -> None:
    """Sends a packet, so that the next ones leave the first rack at once, whatever has failed meanwhile."""
    send_across(cluster, 1)
    idle(cluster, 1)


def all_arrive(cluster: Scenario) -> bool:
    first = len(cluster.promises.packets)
    cluster.wait(2)
    idle(cluster, 1)
    return all(packet.delivered for packet in cluster.promises.packets[first:])


def is_all_counted(cluster: Scenario) -> bool:
    """Says whether each missing packet is shown as dropped or as waiting, and as dropped 15 s later."""
    counts = packet_counts(cluster.leader.state)["a"]
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    is_shown = counts["no_path"] + counts["switch_failure"] + counts["waiting"] >= lost > 0
    if counts["waiting"]:
        idle(cluster, 15)
        counts = packet_counts(cluster.leader.state)["a"]
    return is_shown and counts["no_path"] + counts["switch_failure"] >= lost


@pytest.mark.parametrize("uplinks", [2, 8, 16])
def test_a_leaf_that_has_lost_its_uplinks_is_routed_round_permanently(uplinks):
    cluster = Scenario(small_clos(planes=uplinks))
    cluster.deploy("a", "x")
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    take_a_lease(cluster)
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wait(8)
    assert all_arrive(cluster)
    assert cluster.submit("a", "y") is None
    cluster.until(lambda: is_live(cluster, "a"))
    idle(cluster, 5)
    assert is_all_counted(cluster)


def test_a_dead_link_stays_in_hold_down_until_its_ends_have_reached_each_other():
    cluster = Scenario()
    cluster.deploy("a", "x")
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cut_links(cluster, leaf, [RACKS[0]])
    cluster.until(lambda: cluster.leader.state.hold_downs)
    began = dict(cluster.leader.state.hold_downs)
    cluster.wait(20)
    assert cluster.leader.state.hold_downs == began
    assert list(began) == [link_name(leaf, RACKS[0])]
    cluster.wiring.cut.clear()
    cluster.settle()
    assert not any(node.probes for node in cluster.leader.state.nodes.values())


def test_packets_whose_only_links_stay_dead_are_counted_in_time():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cut_links(cluster, RACKS[0], cluster.fabric.neighbours[RACKS[0]])
    cluster.wait(20)
    idle(cluster, 5)
    assert is_all_counted(cluster)


def test_copies_move_off_a_switch_that_has_lost_all_its_links():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", copies=1)
    [host] = hosts_of(cluster.situation, cluster.deployment("a"))
    cut_links(cluster, host, cluster.fabric.neighbours[host])
    cluster.until(lambda: lost_copies(cluster.situation, cluster.deployment("a")))
    cluster.until(lambda: host not in hosts_of(cluster.situation, cluster.deployment("a")))
    cluster.wait(2)
    assert all_arrive(cluster)


def test_an_idle_rack_that_freezes_stops_no_edit_and_no_drain():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    [[host, _]] = cluster.leader.state.current("a").hosts
    cluster.wiring.processes[RACKS[4]].paused = True
    idle(cluster, 3)
    assert cluster.submit("a", "y", racks=(0, 2, 4)) is None
    cluster.change(intent.request_maintenance, "m", (host,), "operator", allow_drops=False)
    idle(cluster, 20)
    assert is_live(cluster, "a")
    assert progress(cluster).state == "ready"


@pytest.mark.parametrize("is_frozen", [True, False], ids=["frozen", "only out of reach"])
def test_an_idle_rack_that_is_silent_hides_no_losses(is_frozen):
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    cluster.wiring.processes[RACKS[4]].paused = is_frozen
    cluster.out_of_reach.add(RACKS[4])
    idle(cluster, 5)
    current = cluster.leader.state.current("a")
    host = next(each.path[each.runs[0]] for each in current.routing.routes if each.share)
    port = cluster.leader.state.release(current.release).chain.service.ports[0]
    take_a_lease(cluster)
    cluster.wiring.processes[host].paused = True
    for _ in range(20):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 2))
    idle(cluster, 0.3)
    cluster.wiring.kill(host)
    idle(cluster, 5)
    assert is_all_counted(cluster)


def test_packets_do_not_wait_on_a_switch_that_has_no_way_on_and_so_do_not_die_with_it():
    cluster = Scenario()
    build = cluster.build("a", "x")
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.neighbours[RACKS[0]]))
    )
    cluster.settle()
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cluster.leader, cluster.has_election = None, False
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wait(10)
    first = len(cluster.promises.packets)
    cluster.wait(5)
    cluster.wiring.kill(leaf)  # With it goes all that it has buffered.
    cluster.has_election = True
    idle(cluster, 5)
    sent = [
        each for each in cluster.promises.packets[first:-2] if (each.endpoint, each.to_port) == (RACKS[0], 2)
    ]
    assert sent
    assert all(packet.delivered for packet in sent)


def test_packets_are_kept_from_the_moment_that_a_rebuilt_copy_is_loaded():
    cluster = Scenario(small_clos(pods=3, model=replace(MODEL, reprogram_ms=1000)))
    cluster.deploy("a", "x", copies=1)
    [host] = hosts_of(cluster.situation, cluster.deployment("a"))
    cluster.wiring.kill(host)
    processes = cluster.wiring.processes.values()
    cluster.until(lambda: any(each.pipeline.segments and each.loading for each in processes))
    cluster.until(lambda: not any(each.loading for each in processes))
    with cluster.stalled():  # As on a machine so full that the routes take seconds.
        cluster.wait(1)
        first = len(cluster.promises.packets)
        cluster.wait(4)
    idle(cluster, 3)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


@pytest.mark.parametrize("planes", [2, 4])
def test_a_pod_that_loses_all_its_links_at_once_has_its_drops_counted_in_time(planes):
    cluster = Scenario(small_clos(pods=3, planes=planes, spines=4))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    switches = cluster.fabric.switches
    pod = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
    for link in cluster.fabric.links:
        if (switches[link.a].domain == pod) != (switches[link.b].domain == pod):
            cut_links(cluster, link.a, [link.b])
    cluster.wait(1)
    idle(cluster, 5)
    assert is_all_counted(cluster)


def test_no_packet_with_a_path_is_lost_on_a_last_segment_that_reaches_only_its_own_rack():
    cluster = Scenario()
    build, leaves = cluster.build("a", "x"), cluster.fabric.neighbours[RACKS[0]]
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - {*leaves})
    )
    cluster.settle()
    [route, *_] = [each for each in cluster.leader.state.current("a").routing.routes if each.share]
    cluster.leader, cluster.has_election = None, False
    cut_links(cluster, route.path[0], set(cluster.fabric.neighbours[route.path[0]]) - {RACKS[0]})
    cluster.wait(10)
    first = len(cluster.promises.packets)
    cluster.wait(5)
    cluster.has_election = True
    idle(cluster, 15)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


def test_a_port_that_is_down_holds_up_no_other_on_its_last_segment():
    cluster = Scenario()
    build, leaves = cluster.build("a", "x"), cluster.fabric.neighbours[RACKS[0]]
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - {*leaves})
    )
    cluster.settle()
    cluster.leader, cluster.has_election = None, False
    cluster.wiring.kill(build.chain.service.ports[1].endpoint)
    cluster.wait(5)
    idle(cluster, 1)
    assert all(packet.delivered for packet in cluster.promises.packets if packet.to_port == 1)


def send_across(cluster: Scenario, packets: int) -> list:
    port = cluster.build("a", "x").chain.service.ports[0]
    for _ in range(packets):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 2))
    return cluster.promises.packets[-packets:]


def test_a_planner_that_takes_a_minute_over_a_repair_costs_no_buffered_packet():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cut_links(cluster, RACKS[0], cluster.fabric.neighbours[RACKS[0]])
    cluster.wait(5)
    sent = send_across(cluster, 20)
    idle(cluster, 60)
    heal(cluster)
    idle(cluster, 1)
    slow.finish()
    cluster.settle()
    assert all(packet.delivered for packet in sent)


def local_packets_with_no_leader(*, cut_leaves: int, segment: str = "x") -> list:
    """Returns what a rack sends to itself, some time after its leaves have lost their uplinks."""
    cluster = Scenario()
    build, leaves = cluster.build("a", segment), cluster.fabric.neighbours[RACKS[0]]
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - {*leaves})
    )
    cluster.settle()
    in_use = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cluster.leader, cluster.has_election = None, False
    for leaf in sorted(leaves, key=lambda leaf: leaf != in_use)[:cut_leaves]:
        cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wait(10)
    port = build.chain.service.ports[0]
    for _ in range(20):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 1))
    sent = cluster.promises.packets[-20:]
    idle(cluster, 1)
    return sent


def test_a_rack_whose_leaves_have_all_lost_their_uplinks_still_reaches_itself():
    assert all(packet.delivered for packet in local_packets_with_no_leader(cut_leaves=2))


def test_a_rack_with_one_leaf_that_has_lost_its_uplinks_still_reaches_itself():
    assert all(packet.delivered for packet in local_packets_with_no_leader(cut_leaves=1))


@pytest.mark.xfail(
    reason="They wait with the packets that another leaf could take out of the rack.",
    raises=AssertionError,
    strict=True,
)
def test_a_rack_reaches_itself_though_the_leaf_that_owns_its_register_has_no_uplinks():
    assert all(packet.delivered for packet in local_packets_with_no_leader(cut_leaves=1, segment="X"))


def test_the_first_packets_at_a_cut_are_shown_within_5_s():
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    switches = cluster.fabric.switches
    pod = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
    for link in cluster.fabric.links:
        if (switches[link.a].domain == pod) != (switches[link.b].domain == pod):
            cut_links(cluster, link.a, [link.b])
    cluster.wiring.long_silent.update(switches)
    send_across(cluster, 20)
    idle(cluster, 5)
    assert packet_counts(cluster.leader.state)["a"]["waiting"]
    assert is_all_counted(cluster)


@pytest.mark.parametrize("segments", ["x", "X"])
def test_a_new_leader_commits_no_routes_from_a_healed_cut_that_would_drop_buffered_packets(segments):
    """Their switch is to be reprogrammed, so the routes that were laid in the cut do not let them wait."""
    cluster = Scenario(small_clos(pods=3))
    near, far = whole_rack(cluster, RACKS[0]), whole_rack(cluster, RACKS[-1])
    build = cluster.build("a", segments)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(near | far)))
    cluster.settle()
    cut_off(cluster, far)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    cluster.wait(4)
    others = frozenset(cluster.fabric.switches) - {cluster.leader.state.current("a").hosts[0][0]}
    evicting = cluster.build("b", "y", copies=1, blocks=1, racks=(0, 1))
    cluster.acknowledge("b", evicting, cluster.propose("b", evicting, others))
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        idle(cluster, 0.5)
    cluster.leader, cluster.has_election = None, False
    heal(cluster)
    idle(cluster, 1.5)
    sent = send_across(cluster, 20)
    idle(cluster, 1)
    cluster.has_election = True
    idle(cluster, 20)
    assert all(packet.delivered for packet in sent)
