"""How a program is worded hardly changes what it carries."""

from itertools import count
from random import Random

import pytest

from tasuki import p4
from tasuki.fabric import Demand, Port, Service
from tasuki.p4c import has_p4c
from tasuki.split import Limits, split
from tasuki.workload import FAMILIES, RMT, clos
from tasuki.workload.families import FamilyTenant
from tests.support.programs.rewording import reordered, wrapped

MOST_MOVED_BYTES = 2
TABLES = 120
SEARCH_TICKS = 18
"""The clock goes by how often it is read, so the search does the same few rounds on any machine."""
SERVICE = Service((Port(1, "pod0-rack0", 1), Port(2, "pod1-rack0", 2)), (Demand(1, 2, 1, 256),))

REWORDINGS = {
    "inside a test that is always true": wrapped,
    "inside a test that every whole frame passes": lambda program: wrapped(program, p4.valid("ethernet")),
    "with independent tables reordered": lambda program: reordered(program, Random(0)),
}


def first_version(family):
    return next(FAMILIES[family].versions(FamilyTenant("tenant", SERVICE, TABLES, (), 0), clos(), Random(0)))


def carried_bytes(program):
    result = split(program, Limits(RMT, 1000), time_limit_s=SEARCH_TICKS, clock=count().__next__)
    assert len(result.segments) > 1
    return result.carried_bytes


@pytest.mark.parametrize("family", FAMILIES)
def test_rewording_a_program_moves_its_bytes_by_two_at_most(family):
    if FAMILIES[family].needs_p4c and not has_p4c():
        pytest.skip("needs p4c-bm2-ss on PATH")
    version = first_version(family)
    original_bytes, moved_bytes = carried_bytes(version.program), {}
    for name, reword in REWORDINGS.items():
        program = reword(version.program)
        assert program != version.program
        before, after = (p4.Interpreter(each, version.entries) for each in (version.program, program))
        assert all(before.process(*packet) == after.process(*packet) for packet in version.packets)
        moved_bytes[name] = carried_bytes(program) - original_bytes
    assert all(abs(moved) <= MOST_MOVED_BYTES for moved in moved_bytes.values()), (
        original_bytes,
        moved_bytes,
    )
