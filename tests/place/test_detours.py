from dataclasses import replace

import msgspec

from tasuki.forwarding import Export, Import, Purpose, Run
from tasuki.place import Network, Occupancy, Outage, Routing, is_overloaded, route, spread
from tasuki.workload import clos
from tests.place.chains import chain_of, graph_fabric, hosts_of, link_loads, placed, routed, segment, trips

FABRIC = clos(pods=3, planes=3)
RACKS = ["pod0-rack0", "pod1-rack1", "pod2-rack0"]
STATEFUL = chain_of([segment("a"), segment("b", stateful=True)], RACKS, copies=3)
COUNT = "b/count"


def carrying_routes(routes):
    return {route for route in routes if route.share}


def streams(routing):
    """Each route of register writes, as its export and the nodes that it visits."""
    for node, entries in routing.entries.items():
        for first in (entry for entry in entries if isinstance(entry.action, Export)):
            entry, path = first, [node]
            while not isinstance(entry.action, Import):
                assert entry.watched
                (hop,) = entry.groups[0]
                path.append(hop.node)
                entry = routing.entries[hop.node][hop.entry]
            yield first.action, path


def hand_overs(routing):
    return {
        (path[0], path[-1]): path for export, path in streams(routing) if export.purpose is Purpose.HAND_OVER
    }


def test_primary_paths_are_kept_where_they_are_usable():
    placement = placed(FABRIC, STATEFUL)
    assert carrying_routes(routed(FABRIC, STATEFUL, placement).routes) == carrying_routes(placement.routes)
    uplink = placement.routes[0].path[0]
    detoured = routed(FABRIC, STATEFUL, placement, outage=Outage(draining=frozenset([uplink])))
    assert uplink not in detoured.entries
    assert {r for r in carrying_routes(placement.routes) if uplink not in r.path} <= set(detoured.routes)
    assert detoured.carrying <= detoured.lasting


def test_a_dead_link_is_not_used():
    placement = placed(FABRIC, STATEFUL)
    first = placement.routes[0].path
    dead = frozenset([frozenset(first[:2]), frozenset([first[-1], "pod1-rack1"])])
    routing = routed(FABRIC, STATEFUL, placement, outage=Outage(links=dead))
    hops = [
        (n, hop.node)
        for n, rows in routing.entries.items()
        for e in rows
        for w in e.groups.values()
        for hop in w
    ]
    assert dead.isdisjoint(map(frozenset, hops)) and not routing.stranded


def test_writes_and_witness_take_separate_routes_and_writes_count_against_links():
    routing = routed(FABRIC, STATEFUL, placed(FABRIC, STATEFUL))
    (writes, first), (witness, second) = streams(routing)
    assert writes.registers == witness.registers
    assert (writes.purpose, witness.purpose) == (Purpose.WRITES, Purpose.WITNESS)
    assert set(first) & set(second) == set(routing.holders[COUNT]) == {first[0], first[-1]}
    assert routing.load[first[0], first[1]] > link_loads(routing, STATEFUL)[first[0], first[1]]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(routing), type=Routing) == routing


def test_a_drained_owner_hands_over_and_is_not_lasting():
    placement = placed(FABRIC, STATEFUL)
    owner, standby, third = hosts_of(placement)[1]
    outage = Outage(draining=frozenset([owner]))
    routing = routed(FABRIC, STATEFUL, placement, outage=outage, holders={COUNT: (owner, standby)})
    assert routing.holders[COUNT] == (standby, third)
    assert hand_overs(routing).keys() == {(owner, standby), (owner, third)}
    assert owner in routing.entries and owner not in routing.lasting


def test_the_present_owner_stays_while_the_first_host_is_away():
    placement = placed(FABRIC, STATEFUL)
    first, second, third = hosts_of(placement)[1]
    routing = routed(
        FABRIC, STATEFUL, placement, outage=Outage(frozenset([first])), holders={COUNT: (third,)}
    )
    assert routing.holders[COUNT] == (third, second) and not hand_overs(routing)


def test_a_hand_over_crosses_draining_switches_only_if_it_must():
    fabric = graph_fabric("old-gate gate-a a-b b-new a-new", {"e": "a b"})
    chain = chain_of([segment("b", stateful=True)], ["e"], copies=1)
    outage = Outage(draining=frozenset(["old", "gate"]))
    routing = routed(
        fabric, chain, placed(fabric, chain), hosts=(("new",),), outage=outage, holders={COUNT: ("old",)}
    )
    assert hand_overs(routing) == {("old", "new"): ["old", "gate", "a", "new"]}
    assert routing.lasting.isdisjoint(outage.draining)


def test_a_cut_off_rack_strands_only_its_own_pairs():
    placement = placed(FABRIC, STATEFUL)
    outage = Outage(frozenset(FABRIC.endpoints["pod1-rack1"].switches))
    routing = routed(FABRIC, STATEFUL, placement, outage=outage)
    assert len(routing.stranded) == 5
    assert all(reason.code == "no_path" and "pod1-rack1" in reason.message for reason in routing.stranded)
    for a in (1, 2, 3):
        for b in (1, 2, 3):
            assert [trip.arrived for trip in trips(routing, STATEFUL, a, b)] == [2 not in (a, b)]


def test_holders_keep_their_cells_when_no_packet_can_reach_them():
    placement = placed(FABRIC, STATEFUL)
    routing = routed(FABRIC, STATEFUL, placement, hosts=((), hosts_of(placement)[1]))
    assert len(routing.stranded) == 9 and "segment 0" in routing.stranded[0].message
    for holder in routing.holders[COUNT]:
        assert any(isinstance(entry.action, Run) for entry in routing.entries[holder])


THIN = graph_fabric("a-fat:100 fat-b:100 a-x:40 x-b:40 a-y:40 y-b:40 a-z:40 z-b:40", {"in": "a", "out": "b"})
HEAVY = chain_of([segment("s")], ["in", "out"], mbps=75, pairs=[(1, 2)], copies=1)


def thin_detour(occupancy):
    placement = placed(THIN, HEAVY)
    return routed(
        THIN, HEAVY, placement, hosts=(("a",),), occupancy=occupancy, outage=Outage(frozenset(["fat"]))
    )


def test_a_detour_spreads_over_thin_links_and_leaves_others_their_share():
    routing = thin_detour(Occupancy(load={("a", "x"): 39.0}))
    loads = link_loads(routing, HEAVY)
    assert loads["a", "x"] <= 1 + 1e-6 and max(loads.values()) <= 40 + 1e-6
    assert "link_capacity" not in {warning.code for warning in routing.warnings}


def test_a_detour_with_no_room_is_routed_with_a_warning():
    routing = thin_detour(Occupancy(load={("a", "x"): 40.0, ("y", "b"): 30.0}))
    assert all(trip.arrived for trip in trips(routing, HEAVY, 1, 2))
    assert "link_capacity" in {warning.code for warning in routing.warnings}


def test_a_detour_keeps_off_switches_with_no_entries_left():
    light = replace(HEAVY, service=replace(HEAVY.service, demand=()))
    occupancy = Occupancy(route_entries=dict.fromkeys(["fat", "x"], 16384))
    routing = routed(THIN, light, placed(THIN, light), hosts=(("a",),), occupancy=occupancy)
    assert routing.entries.keys().isdisjoint(occupancy.route_entries)


def test_traffic_that_is_spread_round_a_drain_may_take_more_than_max_hops():
    fabric = graph_fabric("a-gone gone-z a-x x-y y-z", {"in": "a", "out": "z"})
    chain = chain_of([segment("s")], ["in", "out"], pairs=[(1, 2)], copies=1, max_hops=3)
    placement, outage = placed(fabric, chain), Outage(draining=frozenset(["gone"]))
    routing = routed(fabric, chain, placement, hosts=(("a",),), outage=outage)
    (detour,) = spread(Network(fabric), chain, [["a"]], Occupancy(), outage, routing)
    assert detour.path == ("a", "x", "y", "z")


def test_a_detour_without_backups_has_the_same_load_and_the_same_overloads():
    fabric = clos(pods=3, planes=3, mbps=10)
    chain = chain_of([segment("a"), segment("b", stateful=True)], ["pod0-rack0", "pod1-rack0"], mbps=12)
    placement = placed(fabric, chain)
    for switch in sorted(placement.primary_switches()):
        problem = Network(fabric), chain, hosts_of(placement), placement.routes, Occupancy()
        options = {"outage": Outage(draining=frozenset([switch])), "holders": {}}
        whole, bare = route(*problem, **options), route(*problem, **options, with_backups=False)
        assert (bare.load, bare.stranded, bare.holders) == (whole.load, whole.stranded, whole.holders)
        assert is_overloaded(bare) == is_overloaded(whole)
