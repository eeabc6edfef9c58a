"""Counting shows at once that no moves can make room, and never says so where they could."""

from dataclasses import replace
from itertools import combinations, product
from random import Random

from tasuki.fabric import StageUse
from tasuki.place import Bookings, Network, NoRoom, Occupancy, Placement, make_room, place
from tasuki.place.making_room.bound import cannot_all_fit
from tasuki.place.making_room.preemption import Preemptor
from tasuki.workload import RMT, clos
from tests.place.chains import chain_of, graph_fabric, placed, segment

RACKS = ["pod0-rack0", "pod1-rack1"]
TEN_BLOCKS = replace(RMT, stages=1, sram_blocks_per_stage=10)
FABRIC = clos(pods=2, planes=2, spines=1, model=TEN_BLOCKS)


def one_table(name, blocks, racks=RACKS):
    return chain_of([segment(name, blocks)], racks, name=name)


def with_six_blocks_on_every_switch():
    bookings = Bookings(FABRIC)
    for name in map(str, range(len(FABRIC.switches) // 2)):
        chain = one_table(name, 6)
        bookings.book(chain, placed(FABRIC, chain, bookings.occupancy()))
    return bookings


def test_a_table_that_only_the_totals_would_hold_is_given_up_without_a_deep_search(monkeypatch):
    bookings, preempting, preempt = with_six_blocks_on_every_switch(), [], Preemptor.make

    def note(preemptor, request):
        preempting.append(request.chain.name)
        return preempt(preemptor, request)

    monkeypatch.setattr(Preemptor, "make", note)
    found = make_room(Network(FABRIC), one_table("late", 7), bookings)
    assert isinstance(found, NoRoom)
    assert found.immovable
    assert set(preempting) == {"late"}


def test_another_split_or_the_room_of_the_last_version_counts_as_room():
    network, bookings, late = Network(FABRIC), with_six_blocks_on_every_switch(), one_table("late", 6)
    halves = chain_of([segment("first", 3), segment("second", 3)], RACKS, name="0")
    assert cannot_all_fit(network, late, bookings, Occupancy(), {})
    assert not cannot_all_fit(network, late, bookings, Occupancy(), {"0": [halves]})
    assert not cannot_all_fit(network, replace(late, name="0"), bookings, Occupancy(), {})


def fits_somehow(sizes, room):
    for hosts in product(combinations(range(len(room)), 2), repeat=len(sizes)):
        taken = [
            sum(size for size, pair in zip(sizes, hosts, strict=True) if n in pair) for n in range(len(room))
        ]
        if all(blocks <= free for blocks, free in zip(taken, room, strict=True)):
            return True
    return False


def test_whatever_counting_rules_out_fits_in_no_way():
    models = dict.fromkeys("abcd", TEN_BLOCKS)
    fabric = graph_fabric("a-b b-c c-d d-a", {"e": "a b", "f": "c d"}, models=models)
    network, ruled_out = Network(fabric), 0
    for rng in map(Random, range(60)):
        taken, sizes = {name: rng.choice((0, 0, 3)) for name in models}, [rng.randint(2, 7) for _ in range(4)]
        fixed = Occupancy({name: (StageUse(0, blocks),) for name, blocks in taken.items()})
        bookings, booked = Bookings(), []
        for number, blocks in enumerate(sizes[1:]):
            chain = one_table(str(number), blocks, "ef")
            found = place(network, chain, fixed.plus(bookings.occupancy()), thorough=False)
            if isinstance(found, Placement):
                bookings.book(chain, found)
                booked.append(blocks)
        if cannot_all_fit(network, one_table("late", sizes[0], "ef"), bookings, fixed, {}):
            ruled_out += 1
            assert not fits_somehow([sizes[0], *booked], [10 - blocks for blocks in taken.values()])
    assert ruled_out
