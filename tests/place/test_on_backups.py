"""What a generation's backups carry in a planned outage, against packets that are followed one by one."""

import random
from collections import Counter
from itertools import combinations

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Ingress, Run
from tasuki.forwarding.entries import NextHop
from tasuki.place import Chain, Network, Occupancy, Outage, Routing, route
from tests.place.on_backups import PacketGraph
from tests.simulator import tenants


def drawn(seed: int) -> tuple[Chain, Routing, list[str]]:
    rng, setting = random.Random(seed), tenants.Setting(stateful_share=0)
    fabric = tenants.draw_fabric(rng, setting, (12, 16))
    chain = tenants.first_build(rng, fabric, "a", "a", setting).chain
    hosts = tuple(tuple(rng.sample(sorted(fabric.switches), 2)) for _ in chain.segments)
    routing = route(Network(fabric), chain, hosts, (), Occupancy(), outage=Outage(), holders={})
    return chain, routing, sorted(routing.lasting & fabric.switches.keys())


def has_a_way(routing: Routing, at: NextHop, away: set[str]) -> bool:
    groups = [
        hops for n, hops in routing.entries[at.node][at.entry].groups.items() if hops and n != TO_STANDBY
    ]
    return at.node not in away and all(any(has_a_way(routing, hop, away) for hop in hops) for hops in groups)


def load_without(chain: Chain, routing: Routing, away: set[str]) -> Counter[tuple[str, str]] | None:
    load = Counter()
    for row in chain.service.demand:
        [rack] = (port.endpoint for port in chain.service.ports if port.port == row.from_port)
        for index, entry in enumerate(routing.entries[rack]):
            if not (isinstance(entry.action, Ingress) and entry.action.port == row.from_port):
                continue
            if not has_a_way(routing, NextHop(rack, index), away):
                return None
            for group, share in enumerate(entry.action.shares):
                node, hops = rack, entry.groups[group]
                while hops:
                    hop = next(each for each in hops if has_a_way(routing, each, away))
                    load[node, hop.node] += share * row.mbps(chain.reserved_bytes)
                    node, reached = hop.node, routing.entries[hop.node][hop.entry]
                    is_last = (
                        isinstance(reached.action, Run) and reached.action.segment == len(chain.segments) - 1
                    )
                    hops = (
                        () if isinstance(reached.action, Deliver) else reached.groups[row.to_port * is_last]
                    )
    return load


@pytest.mark.parametrize("seed", range(12))
def test_links_are_charged_for_every_order_in_which_the_switches_may_leave(seed):
    chain, routing, switches = drawn(seed)
    graph, usual, moved = PacketGraph(chain, routing), load_without(chain, routing, set()), 0
    for away in map(set, (*combinations(switches, 1), *combinations(switches, 2))):
        found = graph.without(away)
        assert (found is None) == (load_without(chain, routing, away) is None)
        for gone in (away, *({each} for each in away)) if found else ():
            for link, mbps in load_without(chain, routing, gone).items():
                assert mbps <= usual[link] + found.added_load.get(link, 0) + 1e-6
                assert found.carrying.issuperset(link)
        moved += bool(found and found.added_load)
    assert moved


@pytest.mark.parametrize("seed", range(12))
def test_an_idle_backup_adds_no_load(seed):
    chain, routing, switches = drawn(seed)
    found = PacketGraph(chain, routing).without(set(switches) - routing.carrying)
    assert (found.carrying, found.added_load) == (routing.carrying, {})
