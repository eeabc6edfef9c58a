"""Tight and mixed fabrics: scarce room, the thorough search, and moving others out of the way."""

from dataclasses import replace
from itertools import permutations
from random import Random

import pytest

from tasuki.fabric import Reason, Refusal, StageUse
from tasuki.place import (
    Attempt,
    Bookings,
    Network,
    NoRoom,
    Occupancy,
    RoomMade,
    first_limits,
    gate,
    limits_for_giving_way,
    make_room,
    next_limits,
    place,
)
from tasuki.workload import RMT, Planting, clos, draw_chain, mixed, plant, wan
from tests.place.chains import FORWARD_ONLY, WHOLE, chain_of, graph_fabric, hosts_of, placed, segment
from tests.place.needless import play

LARGE = replace(RMT, name="large", stages=20)
HUGE_BLOCKS = 17 * RMT.sram_blocks_per_stage
RACKS = ["pod0-rack0", "pod1-rack1"]
CLOS = clos(pods=2, planes=2, spines=1)
SPINES = {"plane0-spine0", "plane1-spine0"}
FEW_LARGE = replace(
    CLOS,
    switches={name: replace(s, model=LARGE if name in SPINES else RMT) for name, s in CLOS.switches.items()},
)
NEEDS_LARGE = chain_of([segment("huge", HUGE_BLOCKS)], RACKS, name="late")


def on_the_spines(chain):
    """A running fabric on which this chain has taken both large switches."""
    bookings = Bookings(FEW_LARGE)
    bookings.book(chain, placed(FEW_LARGE, chain, Occupancy(pinned=frozenset(CLOS.switches) - SPINES)))
    return bookings


def carry_out(fabric, bookings, chain, made):
    """Has the gate check each step as a transition from the state that the steps before it leave."""
    assert isinstance(made, RoomMade)
    for moved, placement in (*made.moves, (chain, made.placement)):
        pinned = bookings.occupancy().pinned
        old = bookings.release(moved.name)
        assert gate(fabric, moved, placement, bookings.occupancy(), serving=old) == ()
        assert pinned.isdisjoint(placement.hosts() - (old[1].hosts() if old else set()))
        bookings.book(moved, placement)


def test_the_first_split_is_for_the_plentiful_model_and_keeps_off_the_rare_one():
    chain = chain_of([segment(name, 800) for name in "abc"], RACKS)
    limits = first_limits(Network(FEW_LARGE), chain.service)
    assert (limits.model, limits.larger) == (RMT, (LARGE,))
    assert placed(FEW_LARGE, chain).hosts().isdisjoint(SPINES)


def test_a_program_that_the_usual_model_cannot_hold_is_split_for_a_larger_one_and_no_smaller():
    network, service = Network(mixed(clos(pods=6), Random(0))), NEEDS_LARGE.service
    attempts, limits = [], first_limits(network, service)
    while limits:
        attempts.append(Attempt(limits, Refusal((Reason("sram", "Too large.", proven=True),))))
        limits = next_limits(network, service, Occupancy(), attempts)
    assert [attempt.limits.model.name for attempt in attempts] == ["rmt12", "large"]


def test_a_lack_of_room_asks_for_segments_that_fit_what_is_left():
    fabric = clos(pods=3, racks=3, planes=3)
    network, service = Network(fabric), replace(NEEDS_LARGE.service, max_hops=12)
    occupancy = Occupancy(stages=dict.fromkeys(fabric.switches, (StageUse(1, 80, 0, 0),) * 9))
    first = first_limits(network, service)
    assert (first.model, first.max_segments, first.carried_budget_bytes) == (RMT, 12, 46)

    def after(code):
        return next_limits(network, service, occupancy, [Attempt(first, Refusal((Reason(code, ""),)), 9)])

    assert after("sram").model.stages == 3
    assert (after("max_hops").model, after("max_hops").max_segments) == (RMT, 8)
    placed(fabric, chain_of([segment(name, 240) for name in "abc"], RACKS), occupancy)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_tenant_is_moved_off_the_switches_that_a_later_one_needs(copies):
    early = chain_of([segment("plain", 600 if copies > 1 else 10)], RACKS, name="early", copies=copies)
    bookings = on_the_spines(early)
    assert isinstance(place(Network(FEW_LARGE), NEEDS_LARGE, bookings.occupancy()), Refusal)
    before = dict(bookings.placed)
    made = make_room(Network(FEW_LARGE), NEEDS_LARGE, bookings)
    assert bookings.placed == before
    carry_out(FEW_LARGE, bookings, NEEDS_LARGE, made)
    assert [chain for chain, _ in made.moves] == [early]


def test_a_tenant_is_split_again_to_give_way_but_never_with_more_bytes():
    network, early = Network(FEW_LARGE), chain_of([segment("wide", 1400)], RACKS, name="early")
    bookings = on_the_spines(early)
    (occupancy,) = make_room(network, NEEDS_LARGE, bookings).immovable.values()
    assert next(limits_for_giving_way(network, early, occupancy)).model == RMT

    halves = replace(early, segments=(segment("first", 700), segment("second", 700)))
    heavier = replace(halves, metadata_bytes=early.metadata_bytes + 1)
    assert isinstance(make_room(network, NEEDS_LARGE, bookings, other_splits={"early": [heavier]}), NoRoom)
    made = make_room(network, NEEDS_LARGE, bookings, other_splits={"early": [heavier, halves]})
    carry_out(FEW_LARGE, bookings, NEEDS_LARGE, made)
    assert bookings.placed["early"][0] == halves


def test_a_tenant_is_routed_off_the_link_that_a_later_one_needs():
    fabric = graph_fabric("a-b:10 a-x:10 x-b:10", {"in": "a", "out": "b"})
    early = chain_of([segment("s", 10)], ["in", "out"], name="early", mbps=4, pairs=[(1, 2)], copies=1)
    late = chain_of([segment("s", 10)], ["in", "out"], name="late", mbps=8, pairs=[(1, 2)], max_hops=2)
    bookings = Bookings()
    bookings.book(early, placed(fabric, early, Occupancy(pinned=frozenset("x"))))
    assert isinstance(place(Network(fabric), late, bookings.occupancy()), Refusal)
    made = make_room(Network(fabric), late, bookings)
    ((_, moved),) = made.moves
    assert moved.load.get(("a", "b"), 0) + made.placement.load["a", "b"] <= 10 + 1e-6


def test_one_tenant_makes_room_for_another_that_makes_room():
    small, middle = replace(RMT, name="small", stages=4), replace(RMT, name="middle", stages=8)
    models = {"a": FORWARD_ONLY, "b": FORWARD_ONLY, "small": small, "middle": middle}
    links = " ".join(f"{edge}-{host}" for edge in "ab" for host in ("small", "middle", "large"))
    fabric = graph_fabric(links, {"e": "a b"}, models=models)
    bookings = Bookings(fabric)
    for name, blocks, host in (("little", 300, "middle"), ("medium", 600, "large")):
        chain = chain_of([segment(name, blocks)], ["e"], name=name, copies=1)
        bookings.book(chain, placed(fabric, chain, Occupancy(pinned=frozenset(fabric.switches) - {host})))
    whole = chain_of([segment("whole", WHOLE)], ["e"], name="whole", copies=1)
    made = make_room(Network(fabric), whole, bookings)
    assert [hosts_of(placement) for _, placement in made.moves] == [(("small",),), (("middle",),)]
    carry_out(fabric, bookings, whole, made)


@pytest.mark.parametrize("topology", [lambda _: clos(pods=2, planes=3), lambda random: wan(9, random)])
@pytest.mark.parametrize(
    "planting", [Planting(link_fill=0.8, spare_hops=1, copies=(1, 2, 3)), Planting(entries_fill=0.5)]
)
def test_a_planted_placement_is_found_in_any_order(topology, planting):
    random = Random(1)
    planted = plant(mixed(topology(random), random), planting, draw_chain, random)
    network, witness = Network(planted.fabric), Bookings()
    for chain, placement in planted.deployments:
        assert gate(planted.fabric, chain, placement, witness.occupancy()) == ()
        witness.book(chain, placement)
    orders = list(permutations(chain for chain, _ in planted.deployments))
    for order in random.sample(orders, min(6, len(orders))):
        bookings = Bookings(planted.fabric)
        for chain in order:
            found = place(network, chain, bookings.occupancy())
            made = make_room(network, chain, bookings) if isinstance(found, Refusal) else RoomMade((), found)
            carry_out(planted.fabric, bookings, chain, made)


def test_edits_of_a_deployment_with_one_copy_do_not_pin_ever_more_switches():
    fabric = clos(pods=2, planes=2)
    taken = frozenset(name for name in fabric.switches if name.startswith(("pod1-leaf", "plane1")))
    chain = chain_of([segment(name, 200) for name in "abcd"], RACKS, copies=1)
    old = chain, placed(fabric, chain, Occupancy(pinned=taken))
    at_first = len(old[1].hosts())
    for number in range(4):
        segments = list(chain.segments)
        segments[number] = segment(f"edit{number}", 200)
        chain = replace(chain, segments=tuple(segments))
        old = (
            chain,
            placed(fabric, chain, Occupancy(pinned=taken | old[1].hosts()), previous=old, serving=old),
        )
        assert len(old[1].hosts()) <= at_first <= 2


@pytest.mark.parametrize("seed", range(30))
def test_a_very_small_fabric_refuses_just_what_an_exhaustive_search_cannot_place(seed):
    assert [v for v in play(seed, judge_all=True) if v.was_placed != v.has_placement] == []


def test_each_seed_places_differently_ahead_of_a_successor():
    fabric = clos(pods=4, racks=4, planes=4)
    chain, later = (chain_of([segment(name)], RACKS) for name in ("now", "later"))
    successor = later, placed(fabric, later)
    assert len({placed(fabric, chain, successor=successor, seed=seed).hosts() for seed in range(6)}) > 1


def test_a_table_whose_large_switches_are_taken_is_next_cut_for_the_usual_ones():
    network, taken = Network(FEW_LARGE), on_the_spines(replace(NEEDS_LARGE, name="early")).occupancy()
    limits, refusal = first_limits(network, NEEDS_LARGE.service), Refusal((Reason("sram", "No room."),))
    attempts = [Attempt(limits, refusal, 1, needs_larger=True)]
    assert next_limits(network, NEEDS_LARGE.service, taken, attempts) == replace(limits, larger=())
    attempts.append(Attempt(replace(limits, larger=()), refusal, 2))
    assert next_limits(network, NEEDS_LARGE.service, taken, attempts) not in [
        each.limits for each in attempts
    ]
