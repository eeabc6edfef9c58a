"""Packets that cross linked programs leave as they leave the unsplit program."""

from dataclasses import replace
from random import Random

import pytest

from tasuki import p4, stock
from tasuki.errors import UnsupportedError
from tasuki.stock_agent.segments import Image
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.strange import strange_tenant_program
from tests.support.stock import LABS, Tenant, example, send, split_tenant

EXAMPLES = ["balancer", "firewall", "telemetry"]


def assert_as_unsplit(switch, tenants):
    assert send(switch, tenants) == [tenant.expected() for tenant in tenants]


def generated(program, seed):
    return split_tenant(program, *draw(program, seed, count=16), seed)


def whole(program, *frames):
    """A tenant of one segment."""
    return Tenant(program, p4.Entries(), [(1, frame) for frame in frames], [(program, p4.Entries())])


@pytest.mark.parametrize("name", EXAMPLES)
def test_an_example_does_what_it_does_unsplit(switch, name):
    tenant = example(name, damaged=24)
    assert tenant.expected() and len(tenant.chain) > 1
    assert_as_unsplit(switch, [tenant])


def test_the_examples_share_a_switch(switch):
    assert_as_unsplit(switch, [example(name, vectors=12, damaged=8) for name in EXAMPLES])


@pytest.mark.parametrize("seed", range(5))
def test_two_generated_tenants_share_one_switch(switch, seed):
    tenants = [generated(each(Random(seed)), seed) for each in (ordinary_program, reshaping_program)]
    assert_as_unsplit(switch, tenants)


@pytest.mark.parametrize("operator", ["/", "%", "<<", ">>"])
@pytest.mark.parametrize("offset", [0, 2], ids=["unsigned", "signed"])
def test_arithmetic_that_would_abort_bmv2_gives_what_the_emulator_gives(switch, operator, offset):
    a, b = (p4.op("-", each, offset) if offset else each for each in (samples.A, samples.B))
    program = samples.running(p4.Assign(samples.OUT, p4.op(operator, a, b)))
    assert_as_unsplit(
        switch, [whole(program, *(samples.frame(a=a, b=b) for a in (0, 1, 9) for b in range(5)))]
    )


# BMv2 itself aborts on some of these.
@pytest.mark.parametrize("switch", LABS[:1], indirect=True)
def test_programs_that_use_every_construct_are_linked_rightly_or_refused(switch):
    tenants = []
    for seed in range(16):
        try:
            program = strange_tenant_program(seed)
            stock.require_linkable("strange", program)
        except UnsupportedError:
            continue
        entries, packets = draw(program, seed, count=12)
        tenants.append(Tenant(program, entries, packets, [(program, entries)]))
    assert len(tenants) >= 8
    assert_as_unsplit(switch, tenants)


def test_one_program_twice_on_a_switch_has_two_sets_of_registers_and_counters(switch):
    index = p4.op("&", samples.A, 3)
    program = samples.running(
        p4.ReadRegister(samples.OUT, "cells", index),
        p4.WriteRegister("cells", index, p4.op("+", samples.OUT, samples.B)),
        p4.Count("seen", index),
    )
    tenants = [whole(program, *[samples.frame(a=1, b=b)] * count) for b, count in ((5, 3), (7, 2))]
    assert_as_unsplit(switch, tenants)

    def held(array):
        regions = (slot.arrays[array] for slot in switch.linked.segments.values())
        return [{index: value for index, _, value in Image(switch).changes(each)} for each in regions]

    assert held("cells") == [{1: 15}, {1: 14}]
    assert held("seen") == [{1: count + (count * len(samples.frame()) << 64)} for count in (3, 2)]


def test_each_tenant_sees_its_own_numbers_for_parser_errors(switch):
    program = samples.running(p4.Assign(samples.OUT, samples.PARSER_ERROR))
    backwards = replace(program, errors={name: 8 - number for name, number in program.errors.items()})
    frames = (
        samples.frame(),
        samples.frame(kind=3, b=7),
        samples.frame(kind=2, a=9),
        samples.frame(kind=2, a=5),
    )
    assert_as_unsplit(switch, [whole(program, *frames), whole(backwards, *frames)])


def test_lengths_ports_exits_drops_and_checksums_are_each_tenants_own(switch):
    def when(a, *body):
        return p4.If(p4.op("==", samples.A, a), body)

    def mix(field):
        return p4.Assign(samples.OUT, p4.op("+", p4.op("*", samples.OUT, 1000), field))

    choices = when(1, p4.Exit()), when(2, p4.Drop()), when(3, p4.Truncate(p4.Const(17)))
    choices += (
        when(4, p4.SetValid("extra")),
        when(7, p4.Assign(p4.Field("standard_metadata", "priority"), samples.B)),
    )
    seen = p4.INGRESS_PORT, p4.PACKET_LENGTH, p4.Field("standard_metadata", "checksum_error")
    ingress = [
        samples.step("choose", p4.Assign(p4.EGRESS_SPEC, p4.Const(5)), *choices, then="look"),
        samples.step("look", *map(mix, seen)),
    ]
    egress = [
        samples.step("choose_again", when(5, p4.Exit()), when(6, p4.Drop()), then="between"),
        samples.step("between", mix(p4.EGRESS_SPEC), then="look_again"),
        samples.step("look_again", mix(p4.EGRESS_PORT), mix(p4.PACKET_LENGTH)),
    ]
    plain, frames = samples.program(ingress, egress), [samples.frame(a=a, b=1) for a in range(8)]
    checksum = p4.Checksum(
        samples.SUM, p4.Calculation("csum16", (samples.A, samples.B)), p4.Const(1), True, True
    )
    # Its target is metadata, which is valid in every tenant's packets.
    always_wrong = replace(checksum, target=samples.SCRATCH, update=False)
    checking = replace(plain, checksums=(checksum, always_wrong))
    assert_as_unsplit(switch, [whole(plain, *frames), whole(checking, *frames)])


def test_a_const_entry_with_an_empty_range_is_left_out(switch):
    """P4Runtime rejects such a row. The default can be written, so the rows go by P4Runtime."""
    mark = p4.Action("mark", (p4.Parameter("value", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))
    rows = tuple(
        p4.Entry((each,), (p4.Call("mark", (each.low,)),)) for each in (p4.Range(5, 3), p4.Range(2, 9))
    )
    table = p4.Table("t", (p4.Key("a", samples.A, "range"),), (mark,), None, None, const_entries=rows)
    assert_as_unsplit(switch, [whole(samples.program([table], []), *(samples.frame(a=a) for a in (0, 4)))])
