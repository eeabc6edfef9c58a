"""A packet goes to its one shard where that is safe, and each shard's way is reserved and protected."""

import time
from dataclasses import replace
from itertools import pairwise

import pytest

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import Deliver, Ingress, NextHop, Run
from tasuki.place import Attempt, Network, Occupancy, Outage, gate, next_limits, place, route
from tasuki.shards import Forks
from tasuki.split import Limits, sharding_for, split
from tasuki.workload import clos
from tests.place.chains import chain_of, segment
from tests.simulator.world import World
from tests.support.programs import samples
from tests.support.programs.oversized import KEY, TINY, lookup_program

NETWORK = Network(clos(pods=3, racks=2, planes=2, spines=2))
RACKS = tuple(NETWORK.fabric.endpoints)
FORKS = Forks(((1, 4), (6, 2)))
MBPS = 300
CHAIN = replace(
    chain_of([segment(f"s{n}") for n in range(9)], [RACKS[0], RACKS[-1]], mbps=MBPS, pairs=[(1, 2)]),
    forks=FORKS,
)


def forks_of(program: p4.Program, model=TINY) -> Forks:
    limits = Limits(model, 46)
    sharding = sharding_for(program, limits, None, steers=True)
    return split(program, limits, time_limit_s=0.05, clock=time.process_time, sharding=sharding).forks


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_table_is_steered_unless_a_register_lies_behind_it(is_behind):
    program = lookup_program(130, "exact")
    table, send = program.ingress.nodes.values()
    note = samples.step(
        "note", p4.WriteRegister("last", p4.Const(0), KEY), then="send" if is_behind else "big"
    )
    nodes = (replace(table, next="note"), note, send) if is_behind else (note, table, send)
    arrays = {"last": p4.Array("last", "register", 1, 16)}
    assert bool(forks_of(replace(program, ingress=samples.pipeline(*nodes), arrays=arrays))) != is_behind


def test_shards_stay_in_a_row_where_no_switch_could_hold_a_directory():
    assert not forks_of(lookup_program(130, "exact"), replace(TINY, tcam_blocks_per_stage=0))


def test_shards_that_find_no_place_steered_are_next_tried_in_a_row():
    steered = Attempt(
        Limits(TINY, 46), Refusal((Reason("link_capacity", "A link is full."),)), 4, has_forks=True
    )
    limits = next_limits(NETWORK, CHAIN.service, Occupancy(), [steered])
    sharding = sharding_for(lookup_program(130, "exact"), limits, None, steers=True)
    assert (list(sharding.tables), sharding.steered) == (["big"], [])


def test_links_have_room_for_all_packets_to_go_to_any_one_shard():
    placement = place(NETWORK, CHAIN, Occupancy())
    assert not gate(NETWORK.fabric, CHAIN, placement, Occupancy())
    for each in (each for each in placement.routes if each.share):
        links = list(pairwise(each.path))
        assert all(placement.load[link] >= links.count(link) * MBPS * 0.999 for link in links)


def test_the_gate_turns_down_a_placement_that_leaves_a_shard_out():
    placement = place(NETWORK, CHAIN, Occupancy())
    others = tuple(replace(each, share=each.share * 4 / 3) for each in placement.routes if each.way != 2)
    assert gate(NETWORK.fabric, CHAIN, replace(placement, routes=others), Occupancy())[0].code == "no_path"


def test_a_packet_meets_its_own_shards_whichever_switch_fails():
    placement = place(NETWORK, CHAIN, Occupancy())
    hosts = tuple(tuple(copy.switch for copy in copies) for copies in placement.copies)
    entries = route(NETWORK, CHAIN, hosts, placement.routes, Occupancy(), outage=Outage(), holders={}).entries
    (start,) = (
        NextHop(RACKS[0], n) for n, each in enumerate(entries[RACKS[0]]) if isinstance(each.action, Ingress)
    )

    def segments_met(ports: dict[int, int], dead: str) -> list[int]:
        met, entry = [], entries[start.node][start.entry]
        while entry.action != Deliver(2):
            met += [entry.action.segment] if isinstance(entry.action, Run) else []
            group = ports.get(met[-1], 0) if isinstance(entry.action, Run) else 0
            hop = next(hop for hop in entry.groups[group] if hop.node != dead)
            entry = entries[hop.node][hop.entry]
        return met

    for dead in NETWORK.fabric.switches:
        for first, second in [(a, b) for a in range(4) for b in range(2)]:
            assert segments_met({0: first, 5: second, 8: 2}, dead) == [0, 1 + first, 5, 6 + second, 8]


def test_the_promises_hold_for_chains_that_fork_through_edits_drains_and_faults():
    World.of(6, "forked").run()
