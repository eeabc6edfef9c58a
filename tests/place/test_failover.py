import random
from itertools import combinations, product

import pytest

from tasuki.place import Network, Occupancy, Outage, route
from tasuki.workload import clos
from tests.place.chains import (
    chain_of,
    graph_fabric,
    hosts_of,
    link_loads,
    placed,
    routed,
    segment,
    trips,
    wan,
    without,
)

RACKS = ["pod0-rack0", "pod1-rack1", "pod2-rack0", "pod0-rack0"]


def failures_of(fabric):
    links = [(node, other) for node, others in fabric.neighbours.items() for other in others if node < other]
    return [(switch,) for switch in fabric.switches] + links


def island(fabric, start, dead):
    found = [start]
    for node in found:
        found += [
            other
            for other in fabric.neighbours[node]
            if other in fabric.switches and other not in found and set(dead) not in ({other}, {node, other})
        ]
    return set(found)


def could_go_on(fabric, chain, hosts, routing, trip, endpoint, dead):
    """Whether a dropped packet had, from where it was, a path through the segments that were left."""
    at = trip.nodes[-1]
    usable = [
        routing.holders[s.registers[0].id] if s.registers else copies
        for s, copies in zip(chain.segments, hosts, strict=True)
    ]
    uplinks = {
        e: {s for s in fabric.endpoints[e].switches if set(dead) not in ({s}, {s, e})}
        for e in fabric.endpoints
    }
    for start in uplinks.get(at, [at]):
        near, left = island(fabric, start, dead), usable[len(trip.runs) :]
        room_to_turn = len(near) > 1 or len(left) <= (at in fabric.endpoints)
        if room_to_turn and near & uplinks[endpoint] and all(near & set(copies) for copies in left):
            return True
    return False


def check_every_failure(fabric, chain, hosts, routing):
    for dead, (source, target) in product(failures_of(fabric), product(chain.service.ports, repeat=2)):
        for trip in trips(routing, chain, source.port, target.port, dead):
            assert trip.arrived or not could_go_on(
                fabric, chain, hosts, routing, trip, target.endpoint, dead
            ), (dead, trip)
            for (node, standby), part in zip(trip.runs, chain.segments, strict=False):
                if part.registers:
                    owner = routing.holders[part.registers[0].id][0]
                    assert standby == (node != owner)
                    assert not standby or owner not in island(fabric, node, dead), (dead, trip)


@pytest.mark.parametrize("count", [1, 2, 5])
@pytest.mark.parametrize("stateful", [False, True])
def test_on_a_clos_no_single_failure_loses_a_packet(count, stateful):
    fabric = clos(pods=3)
    chain = chain_of([segment(f"s{i}", stateful=stateful and i != 3) for i in range(count)], RACKS)
    placement = placed(fabric, chain)
    routing = routed(fabric, chain, placement)
    assert not routing.stranded and not routing.warnings
    for dead, (a, b) in product(failures_of(fabric), product(range(1, 5), repeat=2)):
        assert all(trip.arrived for trip in trips(routing, chain, a, b, dead)), (dead, a, b)
    check_every_failure(fabric, chain, hosts_of(placement), routing)


@pytest.mark.parametrize("seed", [*range(60), 362, 1006, 1122])
def test_on_any_graph_a_packet_that_has_a_path_arrives(seed):
    fabric, rng = wan(seed), random.Random(seed)
    segments = [
        segment(f"s{i}", rng.choice((200, 600)), rng.random() < 0.4) for i in range(rng.randint(1, 3))
    ]
    chain = chain_of(segments, list(fabric.endpoints)[:3], copies=rng.randint(1, 3))
    placement = placed(fabric, chain)
    routing = routed(fabric, chain, placement)
    assert not routing.stranded
    check_every_failure(fabric, chain, hosts_of(placement), routing)
    for node, entries in routing.entries.items():  # No bypass is a dead end once its failure is over.
        assert all(hops for entry in entries for hops in entry.groups.values()), node


def test_a_detour_has_backups_of_its_own():
    fabric = clos(pods=3, planes=3)
    chain = chain_of([segment("a"), segment("b", stateful=True), segment("c")], RACKS, copies=3)
    placement = placed(fabric, chain)
    gone = frozenset(placement.routes[0].path[1:4])
    routing = routed(fabric, chain, placement, outage=Outage(gone))
    assert gone.isdisjoint(routing.entries) and not routing.stranded
    for dead in [(switch,) for switch in routing.lasting & fabric.switches.keys() if "spine" in switch]:
        assert all(trip.arrived for trip in trips(routing, chain, 1, 2, dead))


@pytest.mark.parametrize("stateful", [False, True])
def test_no_single_switch_failure_overloads_a_link(stateful):
    fabric = clos(pods=3, racks=4, planes=6, spines=3, mbps=100)
    racks = ["pod0-rack0", "pod1-rack1", "pod2-rack0", "pod0-rack2"]
    chain = chain_of([segment("a"), segment("b", stateful=stateful), segment("c")], racks, mbps=55)
    placement = placed(fabric, chain)
    routing = routed(fabric, chain, placement)
    assert not placement.warnings and not routing.warnings
    for dead in [(), *((switch,) for switch in fabric.switches)]:
        for link, mbps in link_loads(routing, chain, dead).items():
            assert mbps <= 100 + 1e-6
            assert mbps <= routing.load.get(link, 0) + routing.spare_load.get(link, 0) + 1e-6


def test_backups_that_cannot_be_sized_are_a_warning():
    fabric = graph_fabric(
        "a-x:100 x-c:100 a-y:10 y-c:10 b-x:100 b-y:10 d-x:100 d-y:10", {"in": "a b", "out": "c d"}
    )
    placement = placed(fabric, chain_of([segment("s")], ["in", "out"], mbps=30, pairs=[(1, 2)]))
    assert [warning.code for warning in placement.warnings] == ["backup_capacity"]


@pytest.mark.parametrize("seed", [*range(60), 985, 1498])
def test_in_any_outage_the_stranded_pairs_are_exactly_those_that_do_not_arrive(seed):
    fabric, rng = wan(seed), random.Random(seed)
    segments = [segment(f"s{i}", 600, rng.random() < 0.4) for i in range(rng.randint(1, 3))]
    chain = chain_of(segments, list(fabric.endpoints), mbps=5, copies=rng.randint(2, 3))
    placement = placed(fabric, chain)
    before = routed(fabric, chain, placement)
    dead, draining = (frozenset(rng.sample(sorted(fabric.switches), rng.randint(0, 2))) for _ in range(2))
    links = frozenset(map(frozenset, rng.sample(failures_of(fabric)[len(fabric.switches) :], 2)))
    holders = {
        name: tuple(node for node in nodes if node not in dead) for name, nodes in before.holders.items()
    }
    routing = routed(fabric, chain, placement, outage=Outage(dead, links, draining - dead), holders=holders)
    assert dead.isdisjoint(routing.entries) and draining.isdisjoint(routing.lasting)

    left = without(fabric, dead | draining, links)
    hosts = [set(copies) - dead - draining for copies in hosts_of(placement)]
    lost = {
        f"app: port {a} to port {b}"
        for a, b in product(range(1, 5), repeat=2)
        if not all(trip.arrived for trip in trips(routing, chain, a, b))
    }
    assert sorted(reason.subjects[0] for reason in routing.stranded) == sorted(lost)
    whole = [island(left, switch, ()) for switch in left.switches]
    needed = [*hosts, *(set(endpoint.switches) for endpoint in left.endpoints.values())]
    if any(len(part) > 1 and all(part & switches for switches in needed) for part in whole):
        assert not lost
        check_every_failure(left, chain, hosts, routing)


@pytest.mark.parametrize("stateful", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_no_bypass_leads_to_a_copy_that_full_switches_leave_with_no_way_on(seed, stateful):
    fabric = wan(seed)
    chain = chain_of([segment("a", 600), segment("b", 600, stateful)], list(fabric.endpoints), mbps=5)
    placement = placed(fabric, chain)
    for full in combinations(sorted(fabric.switches), 2):
        given = Network(fabric), chain, hosts_of(placement), placement.routes, Occupancy()
        routing = route(*given, outage=Outage(), holders={}, without_bypasses=frozenset(full))
        entries = [entry for on_a_node in routing.entries.values() for entry in on_a_node]
        assert all(all(entry.groups.values()) for entry in entries), full
