"""Routes cost work and bytes with a deployment's ports, and not with their square."""

import pickle
import sys
from dataclasses import replace
from multiprocessing.reduction import ForkingPickler

import msgspec
import pytest

from tasuki.control.pool.mirrors import encoding_of
from tasuki.forwarding import Forward, NextHop, RouteEntry, Run
from tasuki.place import Network, Occupancy, Outage, Routing, place, route
from tasuki.rollout.routing.harms import NO_ROUTES
from tasuki.workload import clos
from tests.place.chains import chain_of, segment

FABRIC = clos(pods=3, racks=2, planes=2, spines=2)


def routed(ports: int, *, stateful: bool, mbps: float = 0.01, passes: int = 1) -> Routing:
    """One segment, which has an entry for each port. Each port sends to the next."""
    racks, network = sorted(FABRIC.endpoints), Network(FABRIC)
    endpoints = [racks[number % len(racks)] for number in range(ports)]
    chain = replace(chain_of([segment("only", stateful=stateful)], endpoints, mbps=mbps), passes=passes)
    placement = place(network, chain, Occupancy())
    hosts = tuple(tuple(copy.switch for copy in copies) for copies in placement.copies)
    return route(network, chain, hosts, placement.routes, Occupancy(), outage=Outage(), holders={})


def steps_to_route(ports: int, *, stateful: bool) -> int:
    steps = 0

    def count(*_):
        nonlocal steps
        steps += 1
        return count

    sys.settrace(count)
    try:
        routed(ports, stateful=stateful)
    finally:
        sys.settrace(None)
    return steps


@pytest.mark.parametrize("stateful", [False, True])
def test_four_times_the_ports_take_four_times_the_steps_to_place_and_route(stateful):
    assert steps_to_route(96, stateful=stateful) < 4.5 * steps_to_route(24, stateful=stateful)


@pytest.mark.parametrize("stateful", [False, True])
def test_four_times_the_ports_take_four_times_the_bytes_to_store_and_send(stateful):
    few, many = (len(encoding_of(routed(ports, stateful=stateful))) for ports in (24, 96))
    assert many < 4.5 * few


def assert_comes_back_the_same(routing: Routing) -> None:
    """Bytes are compared, since equal mappings may differ in order."""
    whole = msgspec.msgpack.encode(routing)
    for encoded in (encoding_of(routing), whole):
        decoded = msgspec.msgpack.decode(encoded, type=Routing)
        assert decoded == routing
        assert msgspec.msgpack.encode(decoded.entries) == msgspec.msgpack.encode(routing.entries)
    assert pickle.loads(ForkingPickler.dumps(routing)) == routing


@pytest.mark.parametrize(
    "options", [{"stateful": False, "mbps": 30}, {"stateful": True}, {"stateful": True, "passes": 2}]
)
def test_routes_are_read_back_as_they_were_from_the_short_form_and_the_long(options):
    routing = routed(24, **options)
    assert routing.folded()["folds"]
    assert_comes_back_the_same(routing)


def test_entries_that_are_nearly_alike_keep_their_own_groups_and_sources():
    usual = {port: (NextHop("b", port), NextHop("c", port)) for port in range(12)}
    variants = [
        usual,
        usual | {3: ()},
        usual | {99: (NextHop("c", 0),)},
        dict(reversed(usual.items())),
        {port: hops[::-1] for port, hops in usual.items()},
        {port: hops for port, hops in usual.items() if port},
        usual | {4: (NextHop("d", 0),)},
    ]
    sources = [("a",) * 20, ("a", "b") * 10, ("b",) * 9 + ("a",) * 9 + ("b",), ()]
    entries = {
        "a": tuple(
            RouteEntry(Run(0, port), groups, sources[port % 4]) for port, groups in enumerate(variants)
        ),
        "b": tuple(RouteEntry(Forward(), {}, each) for each in sources),
    }
    assert_comes_back_the_same(replace(NO_ROUTES, entries=entries))
