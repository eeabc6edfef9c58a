"""A packet that is sent once a cut has healed arrives, although the control plane is back only later."""

import pytest

from tasuki.forwarding.machine.dead_ends import NEW_ROUTES_WAIT_TICKS
from tasuki.rollout import AdminState, intent
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_partitions import RACKS, cut_off, idle, whole_rack
from tests.simulator.promises import Packet
from tests.support.known_issues import expect_once_mended, known_issue


def healed_but_unheard(segments: str, *, is_a_pod: bool, next_segments: str) -> Scenario:
    """The first rack was cut off with its switches, which run all the segments. An edit has flipped since."""
    cluster = Scenario(small_clos(pods=3))
    side, switches = whole_rack(cluster, RACKS[0]), cluster.fabric.switches
    build = cluster.build("a", segments, blocks=8, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(switches) - side))
    cluster.settle()
    if is_a_pod:
        domain = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
        side |= {name for name, switch in switches.items() if switch.domain == domain} | {RACKS[1]}
    cut_off(cluster, side)
    cluster.wiring.long_silent.update(switches)
    cluster.wait(6)
    cluster.send_version("a", cluster.build("a", next_segments))
    cluster.wait(6)
    assert cluster.deployment("a").serving == cluster.deployment("a").target
    cluster.wiring.cut.clear()
    idle(cluster, 0.4)
    return cluster


@pytest.mark.parametrize("is_a_pod", [False, True])
@pytest.mark.parametrize(("segments", "next_segments"), [("x", "y"), ("xy", "zw")])
def test_a_rack_keeps_its_packets_for_the_routes_that_it_has_missed(segments, next_segments, is_a_pod):
    cluster = healed_but_unheard(segments, is_a_pod=is_a_pod, next_segments=next_segments)
    sent = send_across(cluster, 20)
    idle(cluster, 1)
    cluster.out_of_reach.clear()
    idle(cluster, 10)
    assert all(packet.delivered for packet in sent)


def test_a_healed_racks_packets_to_itself_go_on_if_no_new_routes_come():
    cluster = healed_but_unheard("x", is_a_pod=True, next_segments="y")
    port = cluster.build("a", "x").chain.service.ports[0]
    cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 1))
    idle(cluster, (NEW_ROUTES_WAIT_TICKS + 5) * cluster.tick_s)
    assert cluster.promises.packets[-1].delivered


def draining_what_buffers_for_a_healed_rack() -> tuple[Scenario, list[Packet]]:
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    cut_off(cluster, whole_rack(cluster, RACKS[-1]))
    cluster.wait(12)
    cluster.wiring.cut.clear()
    idle(cluster, 0.4)
    sent = send_across(cluster, 20)
    idle(cluster, 0.4)
    progress = {name: process.machine.progress() for name, process in cluster.wiring.processes.items()}
    in_reach = cluster.fabric.switches.keys() - cluster.out_of_reach
    holders = tuple(name for name in sorted(in_reach) if any(g.buffered for g in progress[name].values()))
    cluster.change(intent.request_maintenance, "m", holders, "operator", allow_drops=False)
    return cluster, sent


def test_packets_for_a_rack_whose_cut_has_healed_outlast_a_drain_of_the_switch_that_they_wait_on():
    cluster, sent = draining_what_buffers_for_a_healed_rack()
    idle(cluster, 1)
    cluster.out_of_reach.clear()
    idle(cluster, 10)
    assert all(packet.delivered for packet in sent)


def test_the_drain_of_a_switch_with_packets_for_an_unheard_rack_ends():
    cluster, _ = draining_what_buffers_for_a_healed_rack()
    cluster.wait(25)
    asked = cluster.leader.state.maintenance["m"].switches
    assert {cluster.situation.admin_state(switch) for switch in asked} == {AdminState.DRAINED}


@known_issue("Only the copies of a version's own placement are used.")
def test_flows_that_lose_every_copy_go_on_by_a_switch_that_still_has_their_segment():
    cluster = Scenario(small_clos(pods=3, spines=4))
    build = cluster.build("a", "x")
    near = {switch for rack in RACKS for switch in cluster.fabric.neighbours[rack]}
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(near)))
    cluster.settle()
    [[former, *_]] = cluster.leader.state.current("a").hosts
    cluster.change(intent.request_maintenance, "m", (former,), "operator", allow_drops=False)
    cluster.settle()
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    [hosts] = cluster.leader.state.current("a").hosts
    if former in hosts or not cluster.situation.loaded(former):
        pytest.fail("The former host was to be left with its segment.")
    cut_off(cluster, set(hosts))
    idle(cluster, 2)
    sent = send_across(cluster, 20)
    idle(cluster, 15)
    assert all(packet.delivered for packet in sent)
    expect_once_mended(max(packet.delivered_s - packet.sent_s for packet in sent) < 3)
