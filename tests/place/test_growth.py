"""Links keep room for the headers that a program adds."""

import time
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.fabric import Demand, Port, Refusal, Service
from tasuki.place import Chain, Network, Occupancy, place
from tasuki.split import Limits, split
from tasuki.workload import RMT
from tests.place.chains import graph_fabric
from tests.support.programs import samples

WRAP = p4.Action("wrap", (), (p4.SetValid("outer"),))
PASS, DROP = p4.Action("pass"), p4.Action("drop", (), (p4.Drop(),))
SWAP = p4.Action("swap", (), (p4.SetValid("outer"), p4.SetInvalid("h")))


def program_with(*actions):
    """Has one table, whose first action is its default."""
    table = p4.Table("t", (p4.Key("a", samples.A, "exact"),), actions, p4.Call(actions[0].name), None)
    program = samples.program([table])
    return replace(
        program,
        headers={**program.headers, "outer": samples.header("outer", bytes=8 * 256)},
        parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
        deparser=("outer", "h"),
        checksums=(),
    )


@pytest.mark.parametrize(
    ("actions", "least_bytes", "greatest_bytes"),
    [
        ([PASS], 0, 0),
        ([WRAP], 256, 256),
        ([DROP, WRAP], 256, 256),
        ([PASS, WRAP], 0, 256),
        ([SWAP], 256 - samples.H_BYTES, 256),
    ],
)
def test_growth_is_bounded_from_both_sides(actions, least_bytes, greatest_bytes):
    program = program_with(*actions)
    assert (p4.least_growth_bytes(program), p4.greatest_growth_bytes(program)) == (
        least_bytes,
        greatest_bytes,
    )


def is_refused(program, mbps):
    """The demand is 4.6 Mbit/s as it enters, and 23 once it is wrapped."""
    service = Service((Port(1, "west", 1), Port(2, "east", 2)), (Demand(1, 2, 9000, 64),), copies=1)
    chain = Chain.of("tunnel", service, split(program, Limits(RMT, 46), time_limit_s=5, clock=time.monotonic))
    fabric = graph_fabric("a-b", {"west": "a", "east": "b"}, mbps=mbps, models={"b": replace(RMT, stages=0)})
    return isinstance(place(Network(fabric), chain, Occupancy()), Refusal)


def test_a_tunnel_that_would_overload_a_link_is_refused_and_one_that_fits_is_not():
    assert is_refused(program_with(WRAP), 20)
    assert not is_refused(program_with(WRAP), 24)


@pytest.mark.xfail(
    reason="Nothing is reserved for growth that depends on entries or packets.",
    raises=AssertionError,
    strict=True,
)
def test_an_overload_by_headers_that_only_some_entries_add_is_refused():
    assert is_refused(program_with(WRAP, PASS), 20)
