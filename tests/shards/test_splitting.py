"""The splitter cuts what no switch can hold, and only that. The segments do what the program does."""

import itertools
import time
from dataclasses import replace

import pytest

from benchmarks.compiler.split_fuzz import Run, compare
from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.shards import MOST_SHARDS, ArrayShards, Sharding, TableShards, sharded_entries, sharded_program
from tasuki.split import Limits, split
from tasuki.workload import RMT
from tests.support.chains import differences, loaded
from tests.support.programs import samples
from tests.support.programs.oversized import (
    KEY,
    ROWS_ON_A_SWITCH,
    SHOWN,
    TINY,
    counting_program,
    frame,
    lookup_program,
    metering_program,
    shown_in,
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


@pytest.mark.parametrize("solver", ["default", "plain"])
@pytest.mark.parametrize("is_spread", [None, False, True])
@pytest.mark.parametrize("rates", [None, TableShards(3, 3)])
def test_a_sharded_meter_has_three_colours_and_reads_the_clock_of_its_buckets_switch(
    rates, is_spread, solver
):
    packets = {"cir": 1, "cburst": 2, "pir": 1, "pburst": 3}
    config = {name: count * len(frame(0)) for name, count in packets.items()}
    given = {"meter_entries": [{"meter": "limit", "config": config}]}
    program = p4.load_program(p4.dump_program(metering_program(4)), given)
    sharding = Sharding(
        {f"{p4.RATES_PREFIX}limit": rates} if rates else {},
        {} if is_spread is None else {f"{p4.BUCKETS_PREFIX}limit": ArrayShards(4, 2, is_spread)},
    )
    model = replace(TINY, stages=3, tables_per_stage=1, sram_blocks_per_stage=20)
    found = split_for(program, Limits(model, 200), sharding=sharding, solver=solver)
    assert not isinstance(found, Refusal), found
    chain = [p4.Interpreter(*each) for each in loaded(program, found, p4.load_entries(given, program))]
    other_clocks_us = itertools.count(10**9, 10**9)

    def colour(cell: int, now_us: int) -> int:
        port, packet = 1, frame(cell)
        for segment, switch in zip(found.segments, chain, strict=True):
            outcome = switch.process(
                port, packet, now_us=now_us if segment.registers else next(other_clocks_us)
            )
            port, packet = outcome.port, outcome.frame
        return shown_in(packet)

    for now_us, cell in itertools.product((1, 10**7), (0, 3)):
        assert [colour(cell, now_us) for _ in range(4)] == [0, 0, 1, 2]


@pytest.mark.parametrize("sizes", [(ROWS_ON_A_SWITCH,), (40, 40), (30, 30, 30)])
def test_tables_that_fit_a_switch_but_not_beside_their_counter_are_split_all_the_same(sizes):
    program = lookup_program(1)
    table, send = program.ingress.nodes.values()
    show, wide = table.actions
    actions = replace(show, body=(*show.body, p4.Count("seen", KEY))), wide
    names = [*(f"big{number}" for number in range(len(sizes))), "send"]
    tables = [
        p4.Table(name, table.keys, actions, table.default, following, size)
        for (name, following), size in zip(itertools.pairwise(names), sizes, strict=True)
    ]
    arrays = {"seen": p4.Array("seen", "counter", 100)}
    program = replace(program, ingress=samples.pipeline(*tables, send), arrays=arrays)
    found = split_for(program)
    assert not isinstance(found, Refusal), found
    rows = (p4.Entry((p4.Masked(3, 0xFFFF),), (p4.Call("show", (7,)),), 1),)
    entries = p4.Entries({tables[-1].name: p4.TableEntries(rows)})
    assert not differences(program, found, entries, [(1, frame(key)) for key in (3, 4, 3)])


@pytest.mark.parametrize(("kind", "is_proven"), [("ternary", True), ("exact", False)])
def test_the_memory_of_a_route_proves_nothing_of_a_table_that_could_be_steered(kind, is_proven):
    refusal = split_for(lookup_program(2000, kind), replace(LIMITS, max_segments=3))
    assert {(each.code, each.proven) for each in refusal.reasons} >= {("sram", is_proven)}
