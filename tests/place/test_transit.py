"""Routes keep to the backbone and a deployment's own switches, so an edit frees the hosts that it leaves."""

import random
from dataclasses import replace

import pytest

from benchmarks.control.placement import draw_chain
from tasuki.fabric.changes import share_out
from tasuki.place import Chain, Network, Occupancy, Outage, Placement, place, route
from tasuki.place.transit import backbone, uplinks_of
from tasuki.workload import clos

FABRIC = clos(pods=6, racks=9, planes=4, spines=4)
NETWORK = Network(FABRIC)


def light_chain(seed: int) -> Chain:
    chain = draw_chain(random.Random(seed), FABRIC, 200 + seed)
    return replace(chain, service=replace(chain.service, max_hops=None))


def routed(chain: Chain, placement: Placement, away: frozenset[str] = frozenset()):
    hosts = tuple(tuple(copy.switch for copy in row) for row in placement.copies)
    return route(NETWORK, chain, hosts, placement.routes, Occupancy(), outage=Outage(away), holders={})


def test_the_backbone_of_a_clos_joins_all_racks_after_any_one_of_its_switches_fails():
    shared, racks = backbone(NETWORK), sorted(FABRIC.endpoints)
    assert len(shared) == 2 * (6 + 4)
    uplinks = {switch for rack in FABRIC.endpoints.values() for switch in rack.switches}
    for failed in shared:
        view = NETWORK.without(Outage(frozenset(FABRIC.switches) - uplinks - shared | {failed}))
        assert max(view.hops(rack, racks[0]) for rack in racks) == 6


def test_a_small_fabric_has_no_backbone():
    assert not backbone(Network(clos()))


def test_each_machine_with_spines_has_some_of_the_backbone():
    fabric = clos(pods=6, racks=12, planes=4, spines=6)
    fabric = fabric.on_machines(share_out(fabric, {}, list("abcd")))
    spines = {name for name in fabric.switches if "spine" in name}
    shared = backbone(Network(fabric)) & spines
    assert shared < spines
    assert set(map(fabric.machines.get, shared)) == set(map(fabric.machines.get, spines))


@pytest.mark.parametrize("seed", range(8))
def test_paths_bypasses_and_register_routes_cross_no_switch_of_the_pool(seed):
    chain = light_chain(seed)
    placement = place(NETWORK, chain, Occupancy(pinned=backbone(NETWORK)))
    allowed = backbone(NETWORK) | uplinks_of(NETWORK, chain) | placement.hosts()
    assert not placement.warnings
    assert placement.route_entries.keys() <= allowed
    assert routed(chain, placement).entries.keys() - FABRIC.endpoints.keys() <= allowed


@pytest.mark.parametrize("seed", range(4))
def test_routes_keep_all_their_backups_while_the_whole_backbone_is_away(seed):
    chain = light_chain(seed)
    placement = place(NETWORK, chain, Occupancy(pinned=backbone(NETWORK)))
    routing = routed(chain, placement, backbone(NETWORK))
    assert (routing.stranded, routing.warnings) == ((), ())
