"""With no leader, a register outlasts the failure of a whole domain, and at most one of its holders runs."""

from dataclasses import replace
from itertools import product

import pytest

from tasuki.fabric import Endpoint, Fabric, Link, Switch
from tests.rollout.scenario import Scenario
from tests.rollout.test_custody import expect_counting_to_go_on, holders, rest
from tests.rollout.test_failures import fail
from tests.simulator.promises import Packet
from tests.simulator.tenants import MODEL


def machines(domains: str) -> Fabric:
    """Each domain has a rack, two leaves that only forward, and a spine with a link to every leaf."""
    plain = replace(MODEL, name="plain", stages=0)
    spines = [Switch(f"{domain}-spine", MODEL, domain) for domain in domains]
    leaves = [Switch(f"{domain}-leaf{n}", plain, domain) for domain, n in product(domains, "12")]
    links = tuple(Link(leaf.name, spine.name, 1000) for leaf, spine in product(leaves, spines))
    racks = [Endpoint(f"{domain}-rack", (f"{domain}-leaf1", f"{domain}-leaf2")) for domain in domains]
    switches = {switch.name: switch for switch in (*spines, *leaves)}
    return Fabric("machines", 48, 1514, switches, links, {rack.name: rack for rack in racks})


def cluster_on(domains: str, name: str, racks: tuple[int, ...]) -> Scenario:
    cluster = Scenario(machines(domains))
    cluster.deploy(name, "X", racks=racks)
    cluster.wait(1)
    rest(cluster, 0.5)
    return cluster


def nodes_of(cluster: Scenario, domain: str) -> set[str]:
    return {node for node in cluster.fabric.neighbours if node.startswith(domain)}


def crash(cluster: Scenario, domain: str) -> list[Packet]:
    """Crashes a domain while the leader stands still, and returns the later packets that do not arrive."""
    with cluster.stalled():
        fail(cluster, sorted(nodes_of(cluster, domain)), "kill")
        rest(cluster, 2)
        first = len(cluster.promises.packets)
        cluster.wait(2)
        rest(cluster, 2)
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
        rest(cluster, 2)  # Until all have noticed.
        cluster.wait(5)
        cluster.wiring.cut.clear()
        cluster.wait(2)
    expect_counting_to_go_on(cluster, f"{name}:r0")


@pytest.mark.xfail(reason="With two domains, a crash of the other looks like a partition.", strict=True)
def test_an_owner_outlasts_the_crash_of_the_only_other_domain_with_no_leader():
    cluster = cluster_on("xy", "a", (1, 1, 0))
    assert holders(cluster)[0] == "y-spine"
    assert not crash(cluster, "x")
