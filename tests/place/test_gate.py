from dataclasses import replace

import pytest

from tasuki.fabric import StageLayout, StageUse
from tasuki.place import Occupancy, Route, gate
from tasuki.workload import RMT, clos
from tests.place.chains import WHOLE, chain_of, graph_fabric, hosts_of, placed, segment

FABRIC = clos(pods=2, planes=3)
CHAIN = chain_of([segment("a"), segment("b", stateful=True)], ["pod0-rack0", "pod1-rack1"], mbps=100)
PLACEMENT = placed(FABRIC, CHAIN)
FIRST, SECOND = PLACEMENT.copies
ROUTE, *OTHER_ROUTES = PLACEMENT.routes


def codes(chain=CHAIN, placement=PLACEMENT, occupancy=None, fabric=FABRIC, serving=None):
    return {
        reason.code for reason in gate(fabric, chain, placement, occupancy or Occupancy(), serving=serving)
    }


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({"copies": (FIRST,)}, "copies"),
        ({"copies": (FIRST, SECOND[:1])}, "copies"),
        ({"copies": (FIRST, SECOND[::-1])}, "no_path"),
        (
            {
                "copies": (
                    (replace(FIRST[0], layout=StageLayout({"a-table": ((0, 80, 0),)}, {})), FIRST[1]),
                    SECOND,
                )
            },
            "stages",
        ),
        (
            {
                "copies": (
                    (replace(FIRST[0], layout=StageLayout({"a-table": ((0, 600, 0),)}, {})), FIRST[1]),
                    SECOND,
                )
            },
            "stages",
        ),
        ({"copies": (tuple(replace(copy, late=True) for copy in FIRST), SECOND)}, "copies"),
        ({"routes": tuple(OTHER_ROUTES)}, "no_path"),
        ({"routes": (replace(ROUTE, runs=ROUTE.runs[::-1]), *OTHER_ROUTES)}, "no_path"),
        ({"routes": (replace(ROUTE, path=(*ROUTE.path, ROUTE.path[-1])), *OTHER_ROUTES)}, "no_path"),
        ({"load": {}}, "link_capacity"),
    ],
)
def test_a_spoiled_placement_is_stopped(changes, code):
    assert code in codes(placement=replace(PLACEMENT, **changes))


def test_the_budget_and_the_hop_limit_are_rechecked():
    assert codes(fabric=replace(FABRIC, metadata_budget_bytes=9)) == {"metadata_budget"}
    assert codes(chain=replace(CHAIN, service=replace(CHAIN.service, max_hops=4))) == {"max_hops"}


def test_room_that_was_taken_meanwhile_is_noticed():
    host = hosts_of(PLACEMENT)[0][0]
    assert codes(occupancy=Occupancy(stages={host: (StageUse(1, 1, 0, 0),) * RMT.stages})) == {"stages"}
    assert codes(occupancy=Occupancy(load={ROUTE.path[:2]: 901.0})) == {"link_capacity"}
    assert codes(occupancy=Occupancy(route_entries={host: RMT.route_entries})) == {"route_entries"}


def test_a_transition_must_leave_the_serving_version_a_copy_and_its_room():
    pair = graph_fabric("a-b", {"e": "a b"})
    first, second = (chain_of([segment(name, WHOLE)], ["e"]) for name in ("old", "new"))
    old = first, placed(pair, first)
    new = placed(pair, second, serving=old)
    at_once = replace(new, copies=(tuple(replace(copy, late=False) for copy in new.copies[0]),))
    assert codes(second, at_once, fabric=pair, serving=old) == {"copies"}
    assert codes(second, placed(pair, second), fabric=pair, serving=old) == {"stages"}


def test_ports_that_swap_links_are_charged_for_both():
    fabric = graph_fabric("a-x x-b a-y y-b", {"in": "a", "out": "b"})
    chain = chain_of([segment("s")], ["in", "in", "out"], mbps=60, pairs=[(1, 3), (2, 3)], copies=1)
    base = placed(fabric, chain)

    def by_way_of(*middles):
        routes = tuple(Route(port, 3, 1.0, ("a", via, "b"), (0,)) for port, via in enumerate(middles, 1))
        load = {link: 60.0 for via in middles for link in (("a", via), (via, "b"))}
        return replace(base, copies=((replace(base.copies[0][0], switch="a"),),), routes=routes, load=load)

    serving = chain, by_way_of("x", "y")
    assert codes(chain, by_way_of("x", "y"), fabric=fabric, serving=serving) == set()
    assert codes(chain, by_way_of("y", "x"), fabric=fabric, serving=serving) == {"link_capacity"}
