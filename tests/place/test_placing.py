import random
from dataclasses import replace

import pytest

from tasuki.place import Bookings, Network, Occupancy, place
from tasuki.workload import RMT, clos
from tests.place.chains import FORWARD_ONLY, WHOLE, chain_of, graph_fabric, hosts_of, placed, segment

FABRIC = clos(pods=3, racks=3, planes=3)
RACKS = ["pod0-rack0", "pod1-rack1"]
CHAIN = chain_of([segment("a"), segment("b", stateful=True), segment("c")], RACKS)
EDITED = replace(CHAIN, segments=(segment("a2"), *CHAIN.segments[1:]))
PAIR = graph_fabric("a-b", {"e": "a b"})


def longest(placement):
    return max(len(route.path) for route in placement.routes if route.share)


def reasons(fabric, chain, occupancy=None, **options):
    return {r.code: r for r in place(Network(fabric), chain, occupancy or Occupancy(), **options).reasons}


@pytest.mark.parametrize("copies", [1, 2, 3])
def test_copies_are_in_different_domains_and_routes_are_short(copies):
    placement = placed(FABRIC, replace(CHAIN, service=replace(CHAIN.service, copies=copies)))
    assert all(len({FABRIC.switches[host].domain for host in row}) == copies for row in hosts_of(placement))
    assert longest(placement) <= 7


def test_every_switch_of_a_pair_has_a_backup_route_without_it():
    placement = placed(FABRIC, CHAIN)
    for pair in ((1, 2), (2, 1)):
        assert not set.intersection(
            *(set(r.path) for r in placement.routes if (r.from_port, r.to_port) == pair)
        )


def test_a_tight_hop_limit_gets_copies_along_each_direction():
    chain = chain_of([segment(name) for name in "abcd"], RACKS, max_hops=5)
    assert longest(placed(FABRIC, chain)) == 5


def test_traffic_beyond_one_link_runs_in_chains_side_by_side():
    fabric = clos(pods=4, racks=4, planes=6, spines=4, mbps=100)
    racks = [f"pod{pod}-rack{rack}" for pod in range(2) for rack in range(3)]
    chain = chain_of([segment(f"s{i}", stateful=i == 3) for i in range(7)], racks, mbps=40, max_hops=15)
    assert max(placed(fabric, chain).load.values()) <= 100 + 1e-6


def test_an_unchanged_chain_keeps_its_placement():
    old = CHAIN, placed(FABRIC, CHAIN)
    assert placed(FABRIC, CHAIN, previous=old, serving=old, seed=5) is old[1]


def test_an_edit_moves_only_its_own_segment_onto_switches_that_nobody_crosses():
    old = CHAIN, placed(FABRIC, CHAIN)
    crossings = {name: 3 for name in FABRIC.switches if "leaf" not in name}
    new = placed(FABRIC, EDITED, Occupancy(crossings=crossings), previous=old, serving=old)
    assert new.copies[1:] == old[1].copies[1:]
    in_use = {switch for route in old[1].routes if route.share for switch in route.path}
    assert not set(hosts_of(new)[0]) & (in_use | crossings.keys())


def test_a_copy_to_avoid_is_replaced_and_the_rest_stay():
    old = CHAIN, placed(FABRIC, CHAIN)
    gone = hosts_of(old[1])[1][0]
    new = placed(FABRIC, CHAIN, previous=old, serving=old, avoid=frozenset([gone]))
    assert gone not in new.route_entries
    for before, after in zip(old[1].copies, new.copies, strict=True):
        assert len(after) == 2 and {copy.switch for copy in before} - {gone} <= {
            copy.switch for copy in after
        }


def test_primary_paths_of_a_cut_off_rack_use_its_switches_and_no_other_to_avoid():
    avoid = frozenset([*FABRIC.endpoints["pod0-rack0"].switches, "pod0-agg0"])
    placement = placed(FABRIC, CHAIN, avoid=avoid)
    assert avoid.isdisjoint(sum(hosts_of(placement), ())) and "pod0-agg0" not in placement.route_entries


def test_pinned_switches_keep_their_copies_and_get_no_new_one():
    old = CHAIN, placed(FABRIC, CHAIN)
    pinned = frozenset(name for name in FABRIC.switches if not name.startswith("pod2-leaf"))
    new = placed(FABRIC, EDITED, Occupancy(pinned=pinned), previous=old, serving=old)
    assert new.copies[1:] == old[1].copies[1:] and pinned.isdisjoint(hosts_of(new)[0])


def test_with_no_room_for_both_versions_copies_are_replaced_in_turn():
    first, second = (chain_of([segment(name, WHOLE)], ["e"]) for name in ("old", "new"))
    old = first, placed(PAIR, first)
    early, late = placed(PAIR, second, previous=old, serving=old).copies[0]
    assert (early.evicts, early.late, late.evicts, late.late) == ({"old"}, False, {"old"}, True)


def test_a_version_that_has_not_served_yet_keeps_its_turns():
    first, second = (chain_of([segment(name, WHOLE)], ["e"]) for name in ("old", "new"))
    old = first, placed(PAIR, first)
    waiting = second, placed(PAIR, second, previous=old, serving=old)
    third = replace(second, metadata_bytes=11)
    assert placed(PAIR, third, previous=waiting, serving=old).copies == waiting[1].copies


def test_the_last_serving_copy_is_never_evicted():
    fabric = graph_fabric("a-b", {"e": "b"}, models={"b": FORWARD_ONLY})
    first, second = (chain_of([segment(name, WHOLE)], ["e"], copies=1) for name in ("old", "new"))
    old = first, placed(fabric, first)
    assert "serving" in next(iter(reasons(fabric, second, previous=old, serving=old).values())).message


def test_a_fabric_fills_beyond_four_fifths():
    fabric, bookings, rng = clos(pods=3, racks=3), Bookings(), random.Random(0)
    blocks = 0
    while blocks < 0.8 * WHOLE * len(fabric.switches):
        sizes = [rng.randint(50, 500) for _ in range(rng.randint(1, 3))]
        segments = [segment(f"s{i}", size) for i, size in enumerate(sizes)]
        chain = chain_of(segments, rng.sample(list(fabric.endpoints), 2), name=f"after-{blocks}")
        bookings.book(chain, placed(fabric, chain, bookings.occupancy()))
        blocks += 2 * sum(sizes)
    for name in list(bookings.placed):
        bookings.release(name)
    assert bookings.occupancy() == Occupancy()


def test_a_switch_fills_to_its_last_block():
    bookings = Bookings()
    for name, blocks in (("first", 333), ("second", WHOLE - 333)):
        chain = chain_of([segment("s", blocks)], ["e"], name=name)
        bookings.book(chain, placed(PAIR, chain, bookings.occupancy()))
    refusal = reasons(PAIR, chain_of([segment("more", 1)], ["e"]), bookings.occupancy())["sram"]
    assert (refusal.needed, refusal.available, refusal.subjects) == (1, 0, ("more-table",))


def test_small_segments_leave_the_only_large_switches_to_the_large_one():
    small = replace(RMT, name="small", stages=4)
    models = {"a": FORWARD_ONLY, "far": small, "off": small}
    fabric = graph_fabric("a-b a-c b-c b-far c-off far-off", {"e": "a"}, models=models)
    placement = placed(fabric, chain_of([segment("little", 300), segment("large", WHOLE)], ["e"]))
    assert [set(row) for row in hosts_of(placement)] == [{"far", "off"}, {"b", "c"}]


def test_a_refusal_lists_every_blocker():
    chain = replace(chain_of([segment("huge", WHOLE + 1)], RACKS, max_hops=4, mbps=7000), metadata_bytes=49)
    found = reasons(FABRIC, chain)
    assert {code: (r.available, r.proven) for code, r in found.items()} == {
        "max_hops": (4, True),
        "link_capacity": (pytest.approx(6000, rel=1e-4), True),
        "metadata_budget": (48, False),
        "sram": (WHOLE, False),
    }
    assert all(reason.needed > reason.available and reason.remedy for reason in found.values())


def test_too_few_switches_and_a_divided_fabric_are_proven():
    assert reasons(PAIR, chain_of([segment("s")], ["e"], copies=3))["copies"].proven
    apart = graph_fabric("a-b c-d", {"left": "a b", "right": "c d"})
    assert reasons(apart, chain_of([segment("s")], ["left", "right"]))["no_path"].proven


def test_the_remedy_for_too_many_hops_works():
    chain = chain_of([segment(f"s{i}", stateful=True) for i in range(6)], RACKS, max_hops=6)
    refusal = reasons(FABRIC, chain)["max_hops"]
    assert not refusal.proven
    placed(FABRIC, replace(chain, service=replace(chain.service, max_hops=refusal.needed)))


def test_links_fill_to_their_last_bit_and_no_further():
    fabric = graph_fabric("a-x:30 x-b:30 a-y:70 y-b:70", {"in": "a", "out": "b"})
    placed(fabric, chain_of([segment("s")], ["in", "out"], mbps=100, pairs=[(1, 2)]))
    assert "link_capacity" in reasons(
        fabric, chain_of([segment("s")], ["in", "out"], mbps=100.1, pairs=[(1, 2)])
    )


def test_route_entries_are_left_for_two_generations():
    chain = chain_of([segment("s")], ["e", "e"])
    needed = max(placed(PAIR, chain).route_entries.values())
    occupancy = Occupancy(route_entries=dict.fromkeys("ab", RMT.route_entries - needed // 2))
    assert "route_entries" in reasons(PAIR, chain, occupancy)
