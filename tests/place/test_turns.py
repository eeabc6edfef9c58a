"""Replacing copies in turn, played out as a rollout would: one switch at a time, in a random order."""

import random
from dataclasses import replace
from itertools import combinations, product

import pytest

from tasuki.fabric import Refusal
from tasuki.place import Network, Occupancy, gate, place
from tests.place.chains import WHOLE, chain_of, graph_fabric, placed, segment


def mesh(size):
    links = " ".join(f"s{a}-s{b}" for a, b in combinations(range(size), 2))
    return graph_fabric(links, {"in": "s0 s1", "out": f"s{size - 1} s{size - 2}"})


def copies_of(chain, placement):
    return [
        (s.id, copy) for s, copies in zip(chain.segments, placement.copies, strict=True) for copy in copies
    ]


def play(old, new, rng):
    loaded = {(name, copy.switch) for name, copy in copies_of(*old)}
    for running, late in ((old[0], False), (new[0], True)):
        waiting = [(n, c) for n, c in copies_of(*new) if c.late == late and (n, c.switch) not in loaded]
        while waiting:
            free = [
                switch
                for switch in sorted({copy.switch for _, copy in waiting})
                if {s.id for s in running.segments} <= {name for name, host in loaded if host != switch}
            ]
            assert free, "deadlock"
            switch = rng.choice(free)
            for name, copy in [row for row in waiting if row[1].switch == switch]:
                loaded = loaded - {(gone, switch) for gone in copy.evicts} | {(name, switch)}
                waiting.remove((name, copy))


def can_take_any_order(placement, changed):
    """With no free block, just one host of each changed segment must be loaded before the flip."""
    pairs = [{copy.switch for copy in placement.copies[i]} for i in changed]
    return any(all(len(pair & set(early)) == 1 for pair in pairs) for early in product(*pairs))


@pytest.mark.parametrize(("switches", "per_switch"), [(4, 1), (6, 1), (4, 2), (6, 2), (4, 3)])
def test_edits_on_a_fabric_with_no_free_block_are_placed_and_never_deadlock(switches, per_switch):
    fabric, rng = mesh(switches), random.Random(0)
    count, blocks = switches * per_switch // 2, WHOLE // per_switch
    chain = chain_of([segment(f"{i}.0", blocks, stateful=i == 1) for i in range(count)], ["in", "out"])
    old, refused = (chain, placed(fabric, chain)), 0
    for edit in range(1, 101):
        changed = rng.sample(range(count), rng.randint(1, count))
        edited = [
            segment(f"{i}.{edit}", blocks, i == 1) if i in changed else s
            for i, s in enumerate(old[0].segments)
        ]
        chain = replace(chain, segments=tuple(edited))
        placement = place(Network(fabric), chain, Occupancy(), previous=old, serving=old)
        if isinstance(placement, Refusal):
            assert not can_take_any_order(old[1], changed), f"edit {edit} has a placement"
            assert not any(reason.proven for reason in placement.reasons)
            refused += 1
            continue
        assert gate(fabric, chain, placement, Occupancy(), serving=old) == ()
        play(old, (chain, placement), rng)
        old = chain, placement
    # Where switches are shared, the hosts may form an odd ring, which needs one particular order of loading.
    assert refused <= (0 if per_switch == 1 else 5)


def test_the_gate_stops_late_copies_that_wait_for_each_other():
    fabric = mesh(2)
    chain = chain_of([segment("a", 100), segment("b", 100)], ["in"], pairs=[])
    placement = placed(fabric, chain)
    crossed = tuple(
        tuple(replace(copy, late=copy.switch == late) for copy in copies)
        for copies, late in zip(placement.copies, ("s0", "s1"), strict=True)
    )
    assert {
        reason.code for reason in gate(fabric, chain, replace(placement, copies=crossed), Occupancy())
    } == {"copies"}
