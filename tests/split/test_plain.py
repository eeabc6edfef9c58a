"""The plain split: what it carries, and that the default never does worse."""

import time
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.p4 import Assign, Field, Param
from tasuki.split import Limits, Split, split
from tasuki.split.packaging import plain_split
from tasuki.split.plain import PlainSplitter
from tasuki.workload import RMT
from tests.support.chains import differences
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.small import ADDRESS, KIND, MARK, X, program, reader, table


def carried_after_the_first_table(source):
    result = plain_split(PlainSplitter(source, Limits(RMT, 46)), [1])
    assert not differences(source, result, *draw(source, 1))
    return {value.name: value.bits for value in result.segments[0].carried}


def split_by(solver, source, limits):
    return split(source, limits, time_limit_s=0, clock=time.process_time, solver=solver)


def test_metadata_crosses_whole_and_a_rewritten_header_in_place():
    writing = (Assign(X, Param(0)), Assign(KIND, Param(1)))
    source = program(table("write", ADDRESS, writing, then="read"), reader("read", X))
    assert carried_after_the_first_table(source) == {"m.x": 32, "which headers are present": 2}


def test_a_write_to_a_header_that_may_be_absent_crosses_only_if_an_expression_reads_it():
    writer = table("write", KIND, (Assign(MARK, Param(0)),), then="read")
    as_a_key = carried_after_the_first_table(program(writer, reader("read", MARK)))
    as_a_value = carried_after_the_first_table(program(writer, table("read", KIND, (Assign(ADDRESS, MARK),))))
    assert as_a_value.items() - as_a_key.items() == {("inner.mark where inner is invalid", 32)}


@pytest.mark.parametrize(("later", "bulge_bits"), [((), None), ((p4.SetInvalid("added"),), 32)])
def test_an_added_header_counts_only_if_a_later_segment_may_take_it_off(later, bulge_bits):
    source = program(table("add", KIND, (p4.SetValid("added"),), then="later"), table("later", KIND, later))
    assert (
        carried_after_the_first_table(source).get("headers that are added and may be removed") == bulge_bits
    )


@pytest.mark.parametrize("seed", range(12))
def test_the_default_carries_no_more_than_plain(seed):
    source = reshaping_program(Random(seed))
    limits = Limits(replace(RMT, stages=4, tables_per_stage=2), 1000)
    plain, default = (split_by(solver, source, limits) for solver in ("plain", "default"))
    if isinstance(plain, Split):
        assert default.carried_bytes <= plain.carried_bytes
        assert all(limits.holds(segment.needs) for segment in plain.segments)


def test_the_default_places_what_only_the_source_as_it_is_written_has_stages_for():
    """A table in egress may share a stage with the one that chose its port, unless the compiler moves it."""
    fields = [Field("m", "x"), Field("m", "y"), Field("m", "x")]
    ingress = [
        table("first", KIND, (Assign(fields[0], Param(0)),), then="second"),
        table("second", fields[0], (Assign(fields[1], Param(0)),), then="third"),
        table("third", fields[1], (Assign(fields[2], Param(0)),), then="route"),
        reader("route", fields[2]),
    ]
    egress = samples.pipeline(table("rewrite", p4.EGRESS_PORT, (Assign(ADDRESS, Param(0)),)))
    source, limits = replace(program(*ingress), egress=egress), Limits(replace(RMT, stages=2), 46, 2)
    assert isinstance(split_by("source-order", source, limits), Refusal)
    result = split_by("default", source, limits)
    assert len(result.segments) == 2
    assert not differences(source, result, *draw(source, 1))
