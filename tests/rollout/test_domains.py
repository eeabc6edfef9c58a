"""With no leader, a register outlasts the failure of a whole domain, and at most one of its holders runs."""

import contextlib
from dataclasses import replace
from itertools import product

import pytest

from tasuki.fabric import Endpoint, Fabric, Link, Switch, SwitchModel
from tasuki.rollout import AdminState, intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_failures import fail
from tests.rollout.test_keepers import expect_counting_to_go_on, holders, losses
from tests.rollout.test_partitions import cut_off, heal, idle
from tests.simulator.promises import Packet
from tests.simulator.tenants import MODEL

PLAIN = replace(MODEL, name="plain", stages=0)
ONLY_FOR_CELLS = replace(MODEL, name="cells", stages=1, tables_per_stage=0)


def machines(domains: str, plain: SwitchModel = PLAIN) -> Fabric:
    """Each domain has a rack, two leaves that only forward, and a spine with a link to every leaf."""
    spines = [Switch(f"{domain}-spine", MODEL, domain) for domain in domains]
    leaves = [Switch(f"{domain}-leaf{n}", plain, domain) for domain, n in product(domains, "12")]
    links = tuple(Link(leaf.name, spine.name, 1000) for leaf, spine in product(leaves, spines))
    racks = [Endpoint(f"{domain}-rack", (f"{domain}-leaf1", f"{domain}-leaf2")) for domain in domains]
    switches = {switch.name: switch for switch in (*spines, *leaves)}
    return Fabric("machines", 48, 1514, switches, links, {rack.name: rack for rack in racks})


def cluster_on(domains: str, name: str, racks: tuple[int, ...], leaves: SwitchModel = PLAIN) -> Scenario:
    cluster = Scenario(machines(domains, leaves))
    cluster.deploy(name, "X", racks=racks)
    cluster.wait(1)
    idle(cluster, 0.5)
    return cluster


def nodes_of(cluster: Scenario, domain: str) -> set[str]:
    return {node for node in cluster.fabric.neighbours if node.startswith(domain)}


def crash(cluster: Scenario, domain: str) -> list[Packet]:
    """Crashes a domain while the leader stands still, and returns the later packets that do not arrive."""
    with cluster.stalled():
        fail(cluster, sorted(nodes_of(cluster, domain)), "kill")
        idle(cluster, 2)
        first = len(cluster.promises.packets)
        cluster.wait(2)
        idle(cluster, 2)
    later = cluster.promises.packets[first:]
    assert later
    return [packet for packet in later if not packet.delivered]


@pytest.mark.parametrize("name", "abcd")
@pytest.mark.parametrize("victim", range(3))
def test_the_crash_of_one_of_three_domains_stops_no_holder(victim, name):
    cluster = cluster_on("xyz", name, (*(rack for rack in range(3) if rack != victim), victim))
    generation, dead = cluster.leader.state.current(name), nodes_of(cluster, "xyz"[victim])
    owner, standby = generation.routing.holders[f"{name}:r0"]
    stuck = crash(cluster, "xyz"[victim])
    for holder in {owner, standby} - dead:
        assert not cluster.situation.progress(holder, generation).lacking
    assert not stuck
    for node in sorted(dead):
        cluster.wiring.start(node)
    expect_counting_to_go_on(cluster, f"{name}:r0")


@pytest.mark.parametrize("name", "abcd")
@pytest.mark.parametrize("domain", "xyz")
def test_only_one_holder_runs_while_a_domain_is_cut_off(domain, name):
    cluster = cluster_on("xyz", name, (0, 1, 2))
    side, neighbours = nodes_of(cluster, domain), cluster.fabric.neighbours
    cluster.wiring.cut |= {frozenset((a, b)) for a in side for b in set(neighbours[a]) - side}
    with cluster.stalled():
        idle(cluster, 2)  # Until all have noticed.
        cluster.wait(5)
        cluster.wiring.cut.clear()
        cluster.wait(2)
    expect_counting_to_go_on(cluster, f"{name}:r0")


def test_an_owner_outlasts_the_crash_of_the_only_other_domain_with_no_leader():
    cluster = cluster_on("xy", "a", (1, 1, 0), leaves=ONLY_FOR_CELLS)
    assert holders(cluster)[0] == "y-spine"
    assert not crash(cluster, "x")


def with_one_way_out_of_a_pod() -> Scenario:
    """Each pod has a host, and two switches for it and its rack. One beside the owner is drained."""
    switches = [Switch(f"{pod}-host", MODEL, pod) for pod in "xy"]
    switches += [Switch(f"{pod}-agg{n}", ONLY_FOR_CELLS, pod) for pod, n in product("xy", "12")]
    switches += [Switch(f"z-core{n}{m}", PLAIN, "z") for n, m in product("12", "12")]
    links = [Link(f"{pod}-agg{n}", f"{pod}-host", 1000) for pod, n in product("xy", "12")]
    links += [Link(f"{pod}-agg{n}", f"z-core{n}{m}", 1000) for pod, n, m in product("xy", "12", "12")]
    racks = {f"{pod}-rack": Endpoint(f"{pod}-rack", (f"{pod}-agg1", f"{pod}-agg2")) for pod in "xy"}
    cluster = Scenario(Fabric("pods", 48, 1514, {each.name: each for each in switches}, tuple(links), racks))
    cluster.deploy("a", "X")
    drained = f"{holders(cluster)[0][0]}-agg1"
    cluster.change(intent.request_maintenance, "m", (drained,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state(drained) is AdminState.DRAINED)
    cluster.settle()
    assert holders(cluster)[0][0] == drained[0]
    return cluster


@pytest.mark.parametrize("is_leader_stalled", [True, False])
@pytest.mark.parametrize("holder", [0, 1], ids=["owner", "standby"])
def test_only_one_holder_runs_in_a_cut_although_both_routes_cross_one_switch(holder, is_leader_stalled):
    cluster = with_one_way_out_of_a_pod()
    side = nodes_of(cluster, holders(cluster)[holder][0])
    with cluster.stalled() if is_leader_stalled else contextlib.nullcontext():
        cut_off(cluster, side)
        idle(cluster, 2)  # Until all have noticed.
        cluster.wait(5)
        heal(cluster)
        cluster.wait(2)
    expect_counting_to_go_on(cluster)


@pytest.mark.parametrize("victim", ["z-core21", "z-core22", "far agg2", "far host"])
def test_an_owner_with_one_way_out_outlasts_the_crash_of_any_switch_beyond_it(victim):
    cluster = with_one_way_out_of_a_pod()
    (owner, standby), generation = holders(cluster), cluster.leader.state.current("a")
    names = {"far agg2": f"{standby[0]}-agg2", "far host": standby}
    with cluster.stalled():
        fail(cluster, [names.get(victim, victim)], "kill")
        cluster.wait(3)
        assert not cluster.situation.progress(owner, generation).lacking


def test_an_owner_whose_one_way_out_crashes_loses_no_write():
    """The owner is a minority of one, so it may not go on."""
    cluster = with_one_way_out_of_a_pod()
    way_out = f"{holders(cluster)[0][0]}-agg2"
    with cluster.stalled():
        fail(cluster, [way_out], "kill")
        cluster.wait(3)
    cluster.wiring.start(way_out)
    cluster.settle()
    assert all_arrive(cluster)
    cluster.promises.check_histories(cluster.stored)
    assert not losses(cluster)
