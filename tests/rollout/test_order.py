"""Packets that have waited on a switch meet no register after later ones of their flow."""

import itertools
from dataclasses import replace

import pytest

from tasuki.fabric import Endpoint, Link, Switch
from tasuki.forwarding.packets import MARKER, split_records
from tasuki.rollout import intent, packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import cut_links
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import first_switch, idle
from tests.simulator.tenants import MODEL


def send(cluster: Scenario, seconds: float) -> None:
    """One flow, from the first port to the second."""
    port = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports[0]
    for _ in range(round(seconds / cluster.tick_s)):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 2))
        cluster.tick(lambda: None)


def on_spines(cluster: Scenario, segments: str, **options) -> None:
    """Acknowledges a version that is neither on a leaf nor where the last one is."""
    build, state = cluster.build("a", segments, **options), cluster.leader.state
    avoid = {name for name in cluster.fabric.switches if "spine" not in name}
    avoid.update(*(release.switches for release in state.releases.values()))
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(avoid)))


def meets_registers_in_order(cluster: Scenario, first: int) -> bool:
    """Packets may be lost."""
    numbers = {id(packet): number for number, packet in enumerate(cluster.promises.packets[first:])}
    orders = (
        [numbers[id(each)] for each in met if id(each) in numbers] for met in cluster.promises.met.values()
    )
    return all(order == sorted(order) for order in orders)


def check_order_and_losses(cluster: Scenario, first: int) -> None:
    """The failure began with the `first` packet. Only those of its first second may be overtaken."""
    assert meets_registers_in_order(cluster, first)
    sent = cluster.promises.packets[first:]
    lost = [packet for packet in sent if not packet.delivered]
    assert all(round(packet.sent_s - sent[0].sent_s, 3) <= 1 for packet in lost)
    assert len(lost) == packet_counts(cluster.leader.state)["a"]["overtaken"]


@pytest.mark.parametrize(("old", "new"), [("x", "y"), ("xR", "yR"), ("xRS", "yRS")])
def test_a_host_that_is_fenced_as_a_flip_leaves_it_costs_at_most_a_second_and_no_order(old, new):
    cluster = Scenario(small_clos(spines=4))
    on_spines(cluster, old, copies=1)
    cluster.settle()
    [host] = cluster.leader.state.current("a").hosts[0]
    on_spines(cluster, new, copies=1)
    target = cluster.deployment("a").target
    cluster.until(lambda: (pending := cluster.leader.state.pending("a")) and pending.release == target)
    with cluster.stalled():
        idle(cluster, 0.5)
        first = len(cluster.promises.packets)
        cluster.wiring.long_silent.add(host)
        cluster.wiring.processes[host].paused = True
        send(cluster, 0.3)
    send(cluster, 5)
    idle(cluster, 1)
    assert cluster.deployment("a").serving == target
    check_order_and_losses(cluster, first)


@pytest.mark.parametrize("pause_s", [1.2, 1.5, 1.8, 2.2, 2.6])
def test_a_pause_of_the_only_spine_loses_no_packet(pause_s):
    cluster = Scenario(fabric("wa9 as9 sb9 be9", "a", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1, blocks=1, pps=1)
    first = len(cluster.promises.packets)
    cluster.wiring.long_silent.add("s")
    cluster.wiring.processes["s"].paused = True
    send(cluster, pause_s)
    cluster.wiring.processes["s"].paused = False
    send(cluster, 3)
    idle(cluster, 5)
    check_order_and_losses(cluster, first)


@pytest.mark.parametrize("cut_s", [1.4, 2.0, 2.5, 3.0])
def test_packets_on_a_leaf_that_is_cut_from_the_only_spine_are_not_run_late(cut_s):
    """The other leaf has the same first segment."""
    switches = {name: Switch(name, MODEL, "all") for name in "abcd"}
    switches["s"] = Switch("s", replace(MODEL, name="plain", stages=0), "all")
    racks = {"east": Endpoint("east", ("a", "c")), "west": Endpoint("west", ("b", "d"))}
    links = tuple(Link(leaf, "s", 1000) for leaf in "abcd")
    cluster = Scenario(replace(small_clos(), switches=switches, links=links, endpoints=racks))
    cluster.deploy("a", "xY", blocks=8, pps=1)
    first = len(cluster.promises.packets)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    cut_links(cluster, first_switch(cluster.leader.state.current("a"), "east"), "s")
    send(cluster, cut_s)
    cluster.wiring.cut.clear()
    send(cluster, 3)
    idle(cluster, 8)
    check_order_and_losses(cluster, first)


def test_packets_that_wait_for_a_receipt_meet_no_later_register_once_a_backup_has_passed_them():
    """Their owner has one link left. When that is cut it goes on alone, and lets them out."""
    cluster = Scenario(small_clos(spines=4))
    on_spines(cluster, "RS")
    cluster.settle()
    owner = cluster.leader.state.current("a").hosts[0][0]
    cluster.wiring.kill(min(cluster.fabric.neighbours[owner]))
    send(cluster, 2.6)
    first = len(cluster.promises.packets)
    send(cluster, 0.5)
    cut_links(cluster, owner, cluster.fabric.neighbours[owner])
    send(cluster, 1.8)
    cluster.wiring.cut.clear()
    send(cluster, 1.5)
    idle(cluster, 6)
    assert meets_registers_in_order(cluster, first)


@pytest.mark.parametrize("segments", ["R", "xR", "RyS"])
def test_steady_traffic_of_several_ports_and_paths_has_no_markers(segments):
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", segments, racks=(0, 2, 4))
    ports, markers = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports, []
    arrived = cluster.promises.arrived

    def count_markers(records, sighting):
        markers.extend(body for tag, body in split_records(records) if tag == MARKER)
        arrived(records, sighting)

    for is_steady in (False, True):
        cluster.promises.arrived = count_markers if is_steady else arrived
        for source, port in itertools.product(range(40), ports):
            datagram = cluster.promises.datagram("a", port, 2, source)
            cluster.wiring.processes[port.endpoint].datagrams.append(datagram)
        idle(cluster, 3)
    assert all(packet.delivered for packet in cluster.promises.packets)
    assert not markers


def test_routes_that_were_laid_before_a_switch_buffered_packets_for_a_register_are_laid_again():
    """They go round s and t, which are to be drained. Both lose the owner before the routes are in use."""
    cluster = Scenario(fabric("wa9 as9 sb9 at9 tb9 ax9 xy9 yb9 be9", "b", from_rack="w", to_rack="e"))
    cluster.deploy("a", "R", copies=1, blocks=1, pps=1)
    cluster.change(intent.request_maintenance, "m", ("s", "t"), "operator", allow_drops=False)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        idle(cluster, 0.5)
        first = len(cluster.promises.packets)
        cluster.wiring.long_silent.add("b")
        cut_links(cluster, "b", "st")
        send(cluster, 3)
    send(cluster, 3)
    idle(cluster, 5)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])
    assert meets_registers_in_order(cluster, first)
