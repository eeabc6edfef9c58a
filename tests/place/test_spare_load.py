"""Links keep room for what any one failure shifts onto them: packets, and registers' writes."""

from itertools import pairwise

from tasuki.place import TOLERANCE_MBPS
from tests.place.chains import chain_of, placed, routed, segment
from tests.place.on_backups import PacketGraph, writes_mbps
from tests.place.test_arbiters import COUNTING, THREE_MACHINES

RACKS = ["pod0-rack0", "pod1-rack0"]


def test_each_holders_way_to_its_arbiter_has_room_for_the_writes():
    chain = chain_of(COUNTING, RACKS)
    placement = placed(THREE_MACHINES, chain)
    [witness] = routed(THREE_MACHINES, chain, placement).side_paths.witnesses
    [index] = chain.stateful_segments
    for link in (link for half in witness.halves for link in pairwise(half)):
        reserved_mbps = placement.load.get(link, 0) + placement.spare_load.get(link, 0)
        assert reserved_mbps >= writes_mbps(chain, index) - TOLERANCE_MBPS > 0


def test_backups_have_room_when_a_whole_domain_or_machine_fails():
    chain = chain_of([segment(name) for name in "stu"], RACKS)
    routing = routed(THREE_MACHINES, chain, placed(THREE_MACHINES, chain))
    graph, shifts = PacketGraph(chain, routing), 0
    for group in THREE_MACHINES.risk_groups_of(routing.carrying):
        if group.kind != "switch" and (ways := graph.without(group.nodes)):
            for link in ways.added_load.keys() & THREE_MACHINES.capacity_mbps.keys():
                shifts += 1
                assert routing.spare_load.get(link, 0) >= ways.added_load[link] - TOLERANCE_MBPS, group.label
    assert shifts
