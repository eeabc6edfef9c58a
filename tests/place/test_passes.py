"""Every pass and every copy has its routes, its backups and its room on the links."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise

import pytest

from tasuki.fabric import Refusal
from tasuki.forwarding import Deliver, Ingress, Run
from tasuki.p4 import PASS_PORT
from tasuki.place import Network, Occupancy, Outage, place
from tasuki.workload import clos
from tests.place.chains import chain_of, placed, routed, segment

FABRIC = clos(pods=3)
RACKS = ["pod0-rack0", "pod2-rack1"]


def chain_with(count, *, passes=1, fan_out=1.0, stateful=False, mbps=1.0):
    chain = chain_of([segment(f"s{i}", stateful=stateful) for i in range(count)], RACKS, mbps=mbps)
    demand = tuple(replace(row, fan_out=fan_out) for row in chain.service.demand)
    return replace(chain, service=replace(chain.service, demand=demand), passes=passes)


def longest_trip(routing, chain, demand, dead=None):
    """The nodes that a packet visits if it takes every pass that it is offered, and what runs on them."""
    endpoint = next(port.endpoint for port in chain.service.ports if port.port == demand.from_port)
    (ingress,) = (entry for entry in routing.entries[endpoint] if isinstance(entry.action, Ingress))
    nodes, runs, hops = [], [], ingress.groups[0]
    while True:
        hop = next(hop for hop in hops if hop.node != dead)
        entry = routing.entries[hop.node][hop.entry]
        if isinstance(entry.action, Deliver):
            return nodes, runs
        nodes.append(hop.node)
        runs += [entry.action] * isinstance(entry.action, Run)
        is_last = isinstance(entry.action, Run) and entry.action.segment == len(chain.segments) - 1
        hops = entry.groups.get(PASS_PORT, entry.groups[demand.to_port]) if is_last else entry.groups[0]


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("stateful", [False, True])
def test_a_packet_has_just_its_passes_whichever_switch_fails(count, stateful):
    chain = chain_with(count, passes=3, stateful=stateful)
    routing, demand = routed(FABRIC, chain, placed(FABRIC, chain)), chain.service.demand[0]
    for dead in (None, *FABRIC.switches):
        _, runs = longest_trip(routing, chain, demand, dead)
        expected = [(earlier, number) for earlier in range(3) for number in range(count)]
        assert [(run.earlier_passes, run.segment) for run in runs] == expected
        assert [run.in_port for run in runs[::count]] == [demand.from_port, PASS_PORT, PASS_PORT]


@pytest.mark.parametrize("count", [1, 3])
def test_the_links_have_room_for_every_copy_to_take_every_pass(count):
    chain = chain_with(count, passes=3, fan_out=2.5)
    placement, load = placed(FABRIC, chain), Counter()
    for demand in chain.service.demand:
        for link in pairwise(longest_trip(routed(FABRIC, chain, placement), chain, demand)[0]):
            load[link] += 2.5 * demand.pps * (demand.packet_bytes + chain.metadata_bytes) * 8e-6
    assert placement.load == pytest.approx(dict(load))


def test_a_host_with_no_way_back_to_itself_is_stranded():
    chain = chain_with(1, passes=2)
    chain = replace(chain, service=replace(chain.service, ports=chain.service.ports[:1], demand=(), copies=1))
    host = FABRIC.endpoints[RACKS[0]].switches[0]
    outage = Outage(frozenset(FABRIC.switches) - {host})
    routing = routed(FABRIC, chain, placed(FABRIC, chain), hosts=((host,),), outage=outage)
    assert "for a further pass" in routing.stranded[0].message


def test_a_fan_out_that_no_link_could_carry_is_refused():
    refusal = place(Network(FABRIC), chain_with(1, fan_out=1e5), Occupancy())
    assert isinstance(refusal, Refusal)
    assert refusal.reasons[0].code == "link_capacity"
