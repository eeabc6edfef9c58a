"""The splitter cuts what no switch can hold, and only that. The segments do what the program does."""

import time
from dataclasses import replace

import pytest

from benchmarks.compiler.split_fuzz import Run, compare
from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.shards import MOST_SHARDS, Sharding, TableShards, sharded_entries, sharded_program
from tasuki.split import Limits, split
from tasuki.workload import RMT
from tests.support.chains import differences
from tests.support.programs import samples
from tests.support.programs.oversized import (
    KEY,
    ROWS_ON_A_SWITCH,
    SHOWN,
    TINY,
    counting_program,
    frame,
    lookup_program,
)
from tests.support.simple_switch import needs_simple_switch

LIMITS = Limits(TINY, 46)


def split_for(program, limits=LIMITS, **options):
    return split(program, limits, time_limit_s=0.05, clock=time.process_time, **options)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("source", ["ordinary", "strange"])
def test_programs_survive_any_shards_and_cuts(source, seed):
    verdict, detail = compare(Run(source, seed), interpreter_only=True, shards=True)
    assert verdict in ("agrees in the interpreter", "agrees with steering", "refused"), detail


@needs_simple_switch
def test_shards_run_on_a_stock_simple_switch():
    assert compare(Run("ordinary", 1), interpreter_only=False, shards=True)[0] == "agrees on simple_switch"


def test_a_table_is_cut_only_if_no_model_holds_it():
    assert not split_for(lookup_program(ROWS_ON_A_SWITCH)).sharding
    assert not split_for(lookup_program(130), replace(LIMITS, larger=(RMT,))).sharding
    assert split_for(lookup_program(130)).sharding.tables == {"big": TableShards(2, ROWS_ON_A_SWITCH)}


def test_a_table_that_grows_within_its_shards_keeps_its_segments():
    before = split_for(lookup_program(140))
    assert split_for(lookup_program(150), previous=before).segments == before.segments


@pytest.mark.parametrize("solver", ["default", "plain"])
def test_a_register_that_is_read_and_written_spreads_over_several_switches(solver):
    program = counting_program(40_000)
    found = split_for(program, solver=solver)
    assert sum(bool(segment.registers) for segment in found.segments) > 1
    packets = [(1, frame(cell)) for cell in (0, 4095, 4096, 39_999, 40_000, 4096, 39_999)]
    assert not differences(program, found, p4.Entries(), packets)


def test_a_table_that_would_need_too_many_shards_is_refused():
    refusal = split_for(lookup_program(ROWS_ON_A_SWITCH * MOST_SHARDS + 1))
    assert isinstance(refusal, Refusal)
    assert (refusal.reasons[0].subjects, refusal.reasons[0].proven) == (("big",), False)
    assert f"{MOST_SHARDS} shards" in refusal.reasons[0].message


def test_more_shards_carry_no_more_bytes():
    def with_choices(size):
        program = lookup_program(size)
        table, send = program.ingress.nodes.values()
        others = (
            p4.Action("drop", (), (p4.Drop(), p4.Exit())),
            p4.Action("echo", (), (p4.Assign(SHOWN, KEY),)),
        )
        return replace(
            program, ingress=samples.pipeline(replace(table, actions=table.actions + others), send)
        )

    few, many = (split_for(with_choices(count * ROWS_ON_A_SWITCH)) for count in (3, 24))
    assert many.carried_bytes <= few.carried_bytes


@pytest.mark.parametrize("default", [None, p4.Call("show", (5,))])
@pytest.mark.parametrize(
    "onward", ["send", p4.ByHit("send", "other"), p4.ByAction((("show", "send"), ("wide", None)), "other")]
)
def test_a_row_whose_group_is_empty_misses_and_hides_the_rows_of_later_shards(onward, default):
    program = lookup_program(3)
    table, send = program.ingress.nodes.values()
    table = replace(table, selector=p4.Calculation("crc16", (KEY,)), default=default, next=onward)
    other = samples.step("other", p4.Assign(p4.EGRESS_SPEC, p4.Const(3)))
    program = replace(program, ingress=samples.pipeline(table, send, other))
    groups = {3: (), 2: (p4.Call("show", (2,)),), 1: (p4.Call("show", (1,)),)}
    rows = tuple(p4.Entry((p4.Masked(0, (1 << rank) - 1),), calls, rank) for rank, calls in groups.items())
    entries = p4.Entries({"big": p4.TableEntries(rows, p4.Call("show", (9,)))})
    sharding = Sharding({"big": TableShards(3, 1)})
    banks = sharded_entries(entries, {"big": p4.signature_of(table, program)}, sharding)
    whole, sharded = (
        p4.Interpreter(program, entries),
        p4.Interpreter(sharded_program(program, sharding), banks),
    )
    for key in (0, 4, 2, 1):
        due, found = whole.process(1, frame(key)), sharded.process(1, frame(key))
        assert (found.port, found.frame) == (due.port, due.frame)
