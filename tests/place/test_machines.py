"""A deployment outlasts any one switch, domain or machine, or else a warning names the one that stops it."""

from dataclasses import replace
from itertools import permutations, product
from random import Random

import pytest

from tasuki.fabric import Switch
from tasuki.forwarding import Deliver, Ingress, Run
from tasuki.place import Network, Occupancy, gate, place, single_failures
from tasuki.workload import clos
from tests.place.chains import (
    FORWARD_ONLY,
    chain_of,
    graph_fabric,
    hosts_of,
    placed,
    routed,
    segment,
    trips,
    wan,
)
from tests.place.test_arbiters import THREE_MACHINES, by_domain, stopping

RACKS = ["pod0-rack0", "pod1-rack1", "pod2-rack0"]
SIX_PODS = by_domain(clos(pods=6, planes=3), a="pod0 pod3 plane0", b="pod1 pod4 plane1", c="pod2 pod5 plane2")


def three_segments(name="app", racks=RACKS, **service):
    segments = [segment(f"{name}{index}", stateful=index == 1) for index in range(3)]
    return chain_of(segments, racks, name=name, **service)


def arrives(routing, chain, ingress, way, to_port, dead):
    group = ingress.groups[way]
    while hop := next((each for each in group if each.node not in dead), None):
        entry = routing.entries[hop.node][hop.entry]
        if isinstance(entry.action, Deliver):
            return True
        is_last = isinstance(entry.action, Run) and entry.action.segment == len(chain.segments) - 1
        group = entry.groups[to_port if is_last else 0]
    return False


def fatal_failures(fabric, chain, routing):
    """Tries every failure on every register, and on every flow whose racks outlast it."""
    racks, fatal = {port.port: fabric.endpoints[port.endpoint] for port in chain.service.ports}, set()
    replicated = zip(routing.side_paths.writes, routing.side_paths.witnesses, strict=True)
    against_registers = set().union(*(stopping(fabric, *pair) for pair in replicated if pair[0]))
    pairs = {*permutations(racks, 2), *((each.from_port, each.to_port) for each in chain.service.demand)}
    for group, (from_port, to_port) in product(fabric.risk_groups_of(fabric.switches), pairs):
        ends = racks[from_port], racks[to_port]
        if any(rack.name in group.nodes or group.nodes >= set(rack.switches) for rack in ends):
            continue
        [ingress] = [each for each in routing.entries[ends[0].name] if isinstance(each.action, Ingress)]
        outcomes = [arrives(routing, chain, ingress, way, to_port, group.nodes) for way in ingress.groups]
        if group.label in against_registers or not all(outcomes):
            fatal.add(group.label)
    for group, holders in product(fabric.risk_groups_of(fabric.switches), routing.holders.values()):
        if group.nodes.issuperset(holders):
            fatal.add(group.label)
    return fatal


def machines_of(fabric, placement):
    return [{fabric.machines[host] for host in hosts} for hosts in hosts_of(placement)]


@pytest.mark.parametrize("name", "abcdef")
@pytest.mark.parametrize("racks", [RACKS, ["pod0-rack0", "pod3-rack0"]], ids=["spread", "together"])
def test_on_three_machines_nothing_is_stopped_by_one_failure(racks, name):
    chain = three_segments(name, racks)
    placement = placed(SIX_PODS, chain)
    assert all(len(machines) == 2 for machines in machines_of(SIX_PODS, placement))
    assert not fatal_failures(SIX_PODS, chain, routed(SIX_PODS, chain, placement))
    assert not placement.warnings


@pytest.mark.parametrize("copy", [0, 1])
@pytest.mark.parametrize("name", "abcdef")
def test_copies_that_leave_a_switch_keep_off_the_machine_of_those_that_stay(name, copy):
    chain = three_segments(name, ["pod0-rack0", "pod3-rack0"])
    old = chain, placed(SIX_PODS, chain)
    avoid = frozenset(hosts[copy] for hosts in hosts_of(old[1]))
    moved = placed(SIX_PODS, chain, previous=old, serving=old, avoid=avoid)
    assert all(len(machines) == 2 for machines in machines_of(SIX_PODS, moved))


def test_the_standby_is_the_copy_least_likely_to_fail_together_with_the_owner():
    chain = chain_of([segment("s", stateful=True)], RACKS, copies=3)
    placement = replace(placed(THREE_MACHINES, chain), routes=())
    routing = routed(THREE_MACHINES, chain, placement, hosts=(("pod0-leaf0", "plane0-spine0", "pod1-leaf0"),))
    assert routing.holders == {"s/count": ("pod0-leaf0", "pod1-leaf0")}


def with_stages_only_on(fabric, machine):
    switches = {
        name: each if fabric.machines[name] == machine else replace(each, model=FORWARD_ONLY)
        for name, each in fabric.switches.items()
    }
    return replace(fabric, switches=switches)


def test_copies_share_a_machine_rather_than_be_refused_and_a_warning_names_it():
    placement = placed(with_stages_only_on(SIX_PODS, "c"), three_segments())
    assert single_failures(placement.warnings) == {"machine c"}


def test_copies_share_a_machine_if_no_link_to_another_has_room_for_the_writes():
    fabric = graph_fabric("a-b b-x:0.001 x-y y-z", {"e": "a b"})
    fabric = fabric.on_machines({**dict.fromkeys("abe", "near"), **dict.fromkeys("xyz", "far")})
    placement = placed(fabric, chain_of([segment("s", stateful=True)], ["e", "e"]))
    assert machines_of(fabric, placement) == [{"near"}]
    assert "machine near" in single_failures(placement.warnings)


def test_the_gate_refuses_copies_that_share_a_machine_with_no_warning():
    fabric, chain = with_stages_only_on(SIX_PODS, "c"), three_segments()
    unaware = placed(fabric.on_machines({}), chain)
    [reason] = gate(fabric, chain, unaware, Occupancy())
    assert reason.subjects == ("machine c",)
    assert not gate(fabric, chain, unaware, Occupancy(), is_stored=True)
    again = place(Network(fabric), chain, Occupancy(), previous=(chain, unaware), serving=(chain, unaware))
    assert single_failures(again.warnings) == {"machine c"}


@pytest.mark.parametrize("has_idle_pairs", [False, True])
@pytest.mark.parametrize("seed", range(60))
def test_on_any_graph_the_warning_names_exactly_the_failures_that_stop_a_flow(seed, has_idle_pairs):
    fabric, random = wan(seed), Random(seed)
    switches = {
        name: Switch(name, each.model, random.choice("uvwxyz")) for name, each in fabric.switches.items()
    }
    fabric = replace(fabric, switches=switches).on_machines(
        {n: random.choice("abc") for n in fabric.neighbours}
    )
    segments = [segment(f"s{index}", 300, random.random() < 0.5) for index in range(random.randint(1, 3))]
    pairs = list(permutations(range(1, len(fabric.endpoints) + 1), 2))
    some = {"pairs": random.sample(pairs, random.randrange(len(pairs)))} if has_idle_pairs else {}
    chain = chain_of(segments, list(fabric.endpoints), **some)
    routing = routed(fabric, chain, placed(fabric, chain))
    assert single_failures(routing.warnings) == fatal_failures(fabric, chain, routing)


@pytest.mark.parametrize("pairs", [[(1, 2), (1, 3)], [(1, 2)], []], ids=["demand", "other demand", "none"])
def test_the_warning_names_the_only_switch_between_two_ports(pairs):
    fabric = graph_fabric("a-b a-x b-x x-y x-z y-z", {"near": "a b", "far": "y z"})
    chain = chain_of([segment("s")], ["near", "near", "far"], pairs=pairs)
    placement = placed(fabric, chain)
    routing = routed(fabric, chain, placement)
    assert all(trip.arrived for trip in trips(routing, chain, 1, 3))
    assert not any(trip.arrived for trip in trips(routing, chain, 1, 3, dead=("x",)))
    assert "switch x" in single_failures(placement.warnings)
