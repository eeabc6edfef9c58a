"""Each standby has an arbiter, where no single failure stops the register if the fabric has such a place."""

from dataclasses import replace
from itertools import permutations

import pytest

from tasuki.place import Occupancy, Outage, Witness, gate
from tasuki.workload import clos
from tests.place.chains import chain_of, graph_fabric, placed, routed, segment, wan, without

COUNTING = [segment("s", stateful=True)]


def side_paths(fabric, racks, holders, **options):
    chain = chain_of(COUNTING, racks)
    routing = routed(fabric, chain, replace(placed(fabric, chain), routes=()), hosts=(holders,), **options)
    middle = routing.side_paths.witnesses[0].arbiter
    assert routing.arbiters == ({"s/count": middle} if middle in fabric.switches else {})
    return routing.side_paths.writes[0], routing.side_paths.witnesses[0]


def stopping(fabric, writes, witness):
    """The failures that break the direct route, and cut both holders off from the arbiter."""
    routes = writes, witness.path[: witness.arbiter_index + 1], witness.path[witness.arbiter_index :]
    groups = fabric.risk_groups_of(fabric.switches)
    return {group.label for group in groups if all(group.nodes & set(route) for route in routes)}


def by_domain(fabric, **machines):
    """Puts whole domains on machines, as in `a="pod0 plane1"`. A rack goes with its pod."""
    homes = {domain: machine for machine, domains in machines.items() for domain in domains.split()}
    return fabric.on_machines({node: homes[node.partition("-")[0]] for node in fabric.neighbours})


THREE_MACHINES = by_domain(clos(pods=3, planes=3), a="pod0 plane0", b="pod1 plane1", c="pod2 plane2")


@pytest.mark.parametrize("holders", [*permutations(["pod0-leaf0", "pod1-agg2", "plane2-spine0"], 2)])
def test_on_three_machines_no_single_failure_stops_a_register(holders):
    writes, witness = side_paths(THREE_MACHINES, ["pod0-rack0", "pod1-rack0"], holders)
    assert len({THREE_MACHINES.machines[node] for node in (*holders, witness.arbiter)}) == 3
    assert not stopping(THREE_MACHINES, writes, witness)


def test_on_two_machines_the_arbiter_is_on_the_owners_but_in_another_domain():
    fabric = by_domain(clos(), a="pod0 plane0", b="pod1 plane1")
    writes, witness = side_paths(fabric, ["pod0-rack0", "pod1-rack0"], ("pod1-leaf0", "pod0-leaf0"))
    assert stopping(fabric, writes, witness) == {"machine b"}


@pytest.mark.parametrize(
    ("links", "racks", "expected"),
    [
        ("a-b a-x x-b", {"e": "a b"}, Witness(("a", "x", "b"), 1)),
        ("a-x x-b", {"e": "a b"}, Witness(("a", "x", "b"), 1)),
        ("a-b a-x", {"e": "a b"}, Witness(("a", "x", "a", "b"), 1)),
        ("a-b b-x", {"e": "a b"}, Witness(("a", "b", "x", "b"), 2)),
        ("a-b", {"d": "a", "e": "a b"}, Witness(("a", "e", "b"), 1)),
        ("a-b", {"d": "b", "e": "a"}, Witness(("a", "e", "a", "b"), 1)),
        ("a-b", {"e": "b"}, Witness(("a", "b", "e", "b"), 2)),
    ],
)
def test_the_smallest_fabrics_have_a_witness_too(links, racks, expected):
    assert side_paths(graph_fabric(links, racks), list(racks), ("a", "b"))[1] == expected


def test_a_rack_relays_the_witness_in_place_of_the_only_third_switch():
    fabric = graph_fabric("a-b a-x x-b", {"e": "a b"})
    _, witness = side_paths(fabric, ["e"], ("a", "b"), outage=Outage(draining=frozenset("x")))
    assert witness.arbiter == "e"


def is_joined(fabric, a, b):
    found = [a]
    for node in found:
        found += [
            other for other in fabric.neighbours[node] if other in fabric.switches and other not in found
        ]
    return b in found


@pytest.mark.parametrize("seed", range(40))
def test_on_any_graph_a_relay_stops_a_register_only_if_it_parts_the_holders(seed):
    fabric = wan(seed)
    placement = placed(fabric, chain_of(COUNTING, list(fabric.endpoints)))
    (writes,), (witness,) = placement.side_paths.writes, placement.side_paths.witnesses
    for relay in writes[1:-1]:
        if f"switch {relay}" in stopping(fabric, writes, witness):
            assert not is_joined(without(fabric, {relay}, set()), writes[0], writes[-1])


@pytest.mark.parametrize(
    "witness",
    [
        None,
        Witness(("a", "x", "b"), 0),
        Witness(("a", "x", "a", "b"), 2),
        Witness(("a", "x", "a"), 1),
        Witness(("a", "y", "b"), 1),
        Witness(("a", "e", "a", "x", "b"), 3),
    ],
)
def test_the_gate_refuses_a_standby_with_no_sound_arbiter(witness):
    fabric, chain = graph_fabric("a-b a-x x-b x-y", {"e": "a b"}), chain_of(COUNTING, ["e"])
    placement = placed(fabric, chain)

    def codes(witness):
        side_paths = replace(placement.side_paths, writes=(("a", "b"),), witnesses=(witness,))
        return [
            each.code for each in gate(fabric, chain, replace(placement, side_paths=side_paths), Occupancy())
        ]

    assert codes(Witness(("a", "x", "b"), 1)) == []
    assert codes(witness) == ["no_path"]
