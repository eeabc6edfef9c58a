"""Carving changes where a program is cut and what is repeated, and never what it does."""

from dataclasses import replace
from random import Random

import pytest

from tasuki.fabric import Demand, Port, Service
from tasuki.split import Carving, Limits, Split, split
from tasuki.workload import FAMILIES, RMT, clos
from tasuki.workload.families import FamilyTenant
from tests.support.chains import differences

SERVICE = Service((Port(1, "a", 1), Port(2, "b", 2)), (Demand(1, 2, 1, 256),))
SCRAP = replace(RMT, stages=6, sram_blocks_per_stage=20)


def blocks(found: Split) -> int:
    return sum(segment.needs.totals().sram_blocks for segment in found.segments)


def cut(version, carving=None, previous=None) -> Split:
    limits = Limits(RMT, 46, carving=carving)
    return split(version.program, limits, time_limit_s=0, clock=lambda: 0.0, previous=previous)


def drawn(family, seed):
    return next(FAMILIES[family].versions(FamilyTenant("a", SERVICE, 120, (), seed), clos(), Random(seed)))


@pytest.mark.parametrize("family", ["modular", "tangled"])
@pytest.mark.parametrize("seed", range(2))
def test_the_pieces_do_what_the_program_does(family, seed):
    version = drawn(family, seed)
    whole = cut(version)
    carved = cut(version, Carving(SCRAP, frozenset({0, 1})), whole)
    assert len(carved.segments) > len(whole.segments)
    assert not differences(version.program, carved, version.entries, version.packets)


def test_repeats_that_save_no_byte_are_dropped():
    version = drawn("tangled", 0)
    whole = cut(version)
    lean = cut(version, Carving(RMT, frozenset()), whole)
    assert blocks(lean) < blocks(whole) and lean.carried_bytes <= whole.carried_bytes
    assert not differences(version.program, lean, version.entries, version.packets)


@pytest.mark.parametrize("seed", range(2))
def test_pieces_of_a_loaded_version_drop_repeats_and_leave_the_other_segments_their_tables(seed):
    version = drawn("tangled", seed)
    whole = cut(version)
    last = len(whole.segments) - 1
    carved = cut(version, Carving(SCRAP, frozenset({last}), drops_repeats=False), whole)
    assert [each.needs for each in carved.segments[:last]] == [each.needs for each in whole.segments[:last]]
    assert not differences(version.program, carved, version.entries, version.packets)
