"""A host gets each flow in order, whatever an edit or an upgrade does to its port."""

from dataclasses import replace
from functools import partial

import pytest

from tasuki.rollout import AdminState
from tasuki.rollout.hardware import machines
from tasuki.software import THIS_SOFTWARE
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_bystanders import routes
from tests.rollout.test_partitions import idle, whole_rack
from tests.simulator.ports import HostPromises, say_goodbye

RACKS = sorted(small_clos(pods=3).endpoints)
FIRST = ((1, 0), (2, 2), (3, 4))
"""Each host's port and rack. The flow goes from the first host to the second."""
MOVED = ((1, 0), (2, 5), (3, 4))
CHANGES = {
    "moved": [MOVED],
    "renumbered": [((1, 0), (7, 2), (3, 4))],
    "moved and renumbered": [((1, 0), (7, 5), (3, 4))],
    "numbers swapped": [((1, 0), (3, 2), (2, 4))],
    "racks swapped": [((1, 0), (2, 4), (3, 2))],
    "moved and moved back": [MOVED, FIRST],
}


class Edits(Scenario):
    """A `busy` switch answers its neighbours, and its links have no room for packets."""

    promises_type = HostPromises

    def __init__(self) -> None:
        super().__init__(small_clos(pods=3, spines=4))
        self.busy: set[str] = set()
        self.wiring._take = lambda process, neighbour: process.machine.take(
            neighbour, *(0, 0) if process.name in self.busy else (float("inf"),)
        )
        self.edit(FIRST)
        self.settle()

    def send_packets(self) -> None:
        if "a" in self.promises.live:
            port = self.promises.stored["a"][self.promises.live["a"]].chain.service.ports[0]
            self.wiring.processes[port.endpoint].datagrams.append(self.promises.datagram("a", port, 1))

    def edit(self, places: tuple[tuple[int, int], ...], on: str = "spine") -> None:
        """Acknowledges a version on a switch that no other version has."""
        build = self.build("a", "x", racks=[rack for _, rack in places], copies=1, entries=repr(self.now_s))
        service = build.chain.service
        ports = tuple(replace(port, port=at[0]) for port, at in zip(service.ports, places, strict=True))
        service = replace(service, ports=ports, demand=(replace(service.demand[0], to_port=ports[1].port),))
        build = replace(build, chain=replace(build.chain, service=service))
        avoid = {name for name in self.fabric.switches if on not in name}
        avoid.update(*(release.switches for release in self.leader.state.releases.values()))
        self.acknowledge("a", build, self.propose("a", build, frozenset(avoid)))

    def flip_past_a_queue(self, places: tuple[tuple[int, int], ...]) -> None:
        """Returns once the sender's rack has flipped, while the old host still has packets."""
        old = self.leader.state.current("a")
        self.edit(places)
        target = self.deployment("a").target
        self.until(lambda: (pending := self.leader.state.pending("a")) and pending.release == target)
        with self.stalled():
            self.wait(0.8)
            self.busy.update(old.hosts[0])
            self.wait(0.3)
        self.until(lambda: self.deployment("a").serving == target)
        self.wait(0.3)

    def lose_the_leader(self) -> None:
        self.leader, self.has_election = None, False

    def expect_all_in_order(self) -> None:
        self.busy.clear()
        idle(self, 3)
        assert [each.serial for each in self.promises.arrivals] == list(range(len(self.promises.packets)))


@pytest.mark.parametrize("has_a_leader", [True, False])
@pytest.mark.parametrize("change", CHANGES)
def test_an_edit_of_ports_reorders_no_flow_however_long_the_old_routes_take(change, has_a_leader):
    cluster = Edits()
    for places in CHANGES[change]:
        cluster.expect_all_in_order()
        cluster.flip_past_a_queue(places)
    if not has_a_leader:
        cluster.lose_the_leader()
    cluster.wait(8)
    cluster.expect_all_in_order()


@pytest.mark.parametrize("failure", ["killed", "paused", "paused with its switches"])
def test_a_moved_port_needs_no_leader_to_stop_waiting_for_a_rack_that_has_failed(failure):
    cluster = Edits()
    cluster.flip_past_a_queue(MOVED)
    cluster.lose_the_leader()
    for node in whole_rack(cluster, RACKS[2]) if "switches" in failure else [RACKS[2]]:
        cluster.wiring.processes[node].paused = True
    if failure == "killed":
        cluster.wiring.kill(RACKS[2])
    cluster.busy.clear()
    first = len(cluster.promises.packets)
    cluster.wait(1)
    idle(cluster, 7)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


@pytest.mark.parametrize("is_a_rack_dead", [False, True])
def test_ports_open_although_the_old_routes_and_the_new_have_no_node_in_common(is_a_rack_dead):
    cluster = Edits()
    cluster.edit(((1, 0), (2, 0), (3, 0)), on="pod0")
    cluster.settle()
    old = cluster.leader.state.current("a")
    if is_a_rack_dead:
        cluster.wiring.kill(RACKS[0])
    cluster.edit(((1, 4), (2, 4), (3, 4)), on="pod2")
    idle(cluster, 10)
    assert old.routing.entries.keys().isdisjoint(cluster.leader.state.current("a").routing.entries)
    cluster.wait(2)
    cluster.expect_all_in_order()


@pytest.mark.parametrize("places", [FIRST, MOVED])
def test_an_edit_beside_a_rack_that_is_out_of_reach_reorders_no_flow(places):
    cluster = Edits()
    cluster.wiring.processes[RACKS[4]].paused = True
    idle(cluster, 10)
    cluster.flip_past_a_queue(places)
    assert cluster.leader.state.current("a").invited
    cluster.wait(8)
    cluster.expect_all_in_order()


def upgrade(cluster: Scenario, rack: str) -> None:
    outdated = {rack: cluster.wiring.processes[rack].boot}
    cluster.change(machines.hear, "m", machines.SupervisorReport(THIS_SOFTWARE, 0, outdated, True, {}))


def test_an_upgrade_restarts_no_rack_amid_a_flip_however_long_that_takes():
    """A rack that leaves must deliver the packets that wait for their turn."""
    cluster = Edits()
    cluster.flip_past_a_queue(FIRST)
    upgrade(cluster, RACKS[2])
    cluster.wait(cluster.policy.settle_after_restarts_s + 3)
    assert not cluster.leader.state.node(RACKS[2]).is_restarting
    cluster.expect_all_in_order()
    assert cluster.leader.state.node(RACKS[2]).is_restarting


def test_no_flip_begins_between_the_order_to_restart_a_rack_and_its_leaving():
    cluster = Edits()
    cluster.edit(FIRST)
    upgrade(cluster, RACKS[2])
    cluster.until(lambda: cluster.leader.state.node(RACKS[2]).is_restarting)
    current = cluster.leader.state.current("a").number
    cluster.edit(FIRST)
    cluster.wait(3)
    assert cluster.leader.state.current("a").number == current
    cluster.until(lambda: cluster.deployment("a").live_version == 3)  # Its supervisor may never obey.


def send_one_flow(cluster: Scenario) -> None:
    port = cluster.promises.stored["a"][1].chain.service.ports[0]
    cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 2))


@pytest.mark.parametrize("away_s", [0.2, 0.3, 0.4])
def test_an_upgrade_reorders_no_flow_that_returns_from_a_detour(away_s):
    """It returns to another of the rack's leaves."""
    cluster = Scenario(small_clos(pods=3))
    switches, build = frozenset(cluster.fabric.switches), cluster.build("a", "x", blocks=2)
    spines = {each for each in switches if "spine" in each}
    cluster.acknowledge("a", build, cluster.propose("a", build, switches - spines))
    cluster.settle()
    idle(cluster, 1)
    first, cluster.send_packets = len(cluster.promises.arrivals), partial(send_one_flow, cluster)
    other, host = cluster.build("b", "x", blocks=2, copies=1, pps=1), routes(cluster).carrying & spines
    cluster.acknowledge("b", other, cluster.propose("b", other, switches - host))
    cluster.until(lambda: cluster.situation.switches_in(AdminState.REPROGRAMMING))

    upgrade(cluster, rack := build.chain.service.ports[1].endpoint)
    cluster.until(lambda: cluster.leader.state.node(rack).is_restarting)
    say_goodbye(cluster.wiring, cluster.wiring.processes[rack])
    cluster.wiring.kill(rack)
    cluster.wait(away_s)
    cluster.wiring.start(rack)
    cluster.wait(2)
    idle(cluster, 1)
    serials = [each.serial for each in cluster.promises.arrivals[first:]]
    assert serials == list(range(serials[0], len(cluster.promises.packets)))
