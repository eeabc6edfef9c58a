"""A chain of segments does what the program does, wherever it is cut and whichever passes are on."""

import json
import os
from itertools import repeat
from pathlib import Path
from random import Random

import pytest
from hypothesis import HealthCheck, example, given, reject, settings
from hypothesis import strategies as st

from benchmarks.compiler.split_fuzz import Run, compare
from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.fabric import needs_of
from tasuki.fabric.packing import chain_stages
from tasuki.split import ALL_PASSES
from tasuki.split.carry import abstract, parts_of
from tasuki.split.dataflow import lower
from tasuki.split.emit import segment_program
from tasuki.split.search.graph import UnitGraph
from tasuki.workload import RMT
from tests.support.chains import (
    compile_at_random,
    differences,
    on_simple_switch,
    random_cuts,
    split_at_random,
)
from tests.support.programs.drawing import draw
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.strange import strange_tenant_program
from tests.support.simple_switch import interpret, needs_simple_switch

CORPUS = os.environ.get("TASUKI_CORPUS")

seeds = st.integers(0, 2**32)
some_passes = st.just(ALL_PASSES) | st.frozensets(st.sampled_from(sorted(ALL_PASSES)))
thorough = settings(max_examples=60, deadline=None, suppress_health_check=list(HealthCheck))


def assert_equivalent(program, seed, passes):
    entries, packets = draw(program, seed, count=24)
    assert not differences(program, split_at_random(program, Random(seed), passes), entries, packets)


@thorough
@given(seeds, some_passes)
def test_programs_with_branches_and_header_changes_survive_any_cuts(seed, passes):
    assert_equivalent(ordinary_program(Random(seed)), seed, passes)


@thorough
@given(seeds, some_passes)
def test_programs_that_add_and_remove_headers_carelessly_survive_any_cuts(seed, passes):
    assert_equivalent(reshaping_program(Random(seed)), seed, passes)


@thorough
@given(seeds, some_passes)
@example(1757, ALL_PASSES)  # a lookahead sees bits that nothing else will read
@example(2971, frozenset({"overlay"}))  # a decider mentions the result of a table that was pruned
def test_programs_that_use_every_construct_survive_any_cuts(seed, passes):
    try:
        assert_equivalent(strange_tenant_program(seed), seed, passes)
    except UnsupportedError:
        reject()


@thorough
@given(seeds, some_passes)
@example(7887, ALL_PASSES)  # a stack's bits leave only in the parser's copy of it
def test_programs_that_show_little_of_their_work_survive_any_cuts(seed, passes):
    try:
        assert_equivalent(strange_tenant_program(seed, sparse=True), seed, passes)
    except UnsupportedError:
        reject()


@thorough
@given(st.sampled_from([ordinary_program, reshaping_program]), seeds, some_passes)
@example(ordinary_program, 3900146, ALL_PASSES)  # shared glue mentions a result of which it needs no bit
def test_a_segment_needs_no_more_than_the_search_allowed_for(draw_program, seed, passes):
    abstraction = abstract(lower(draw_program(Random(seed))), passes)
    segments, graph = random_cuts(abstraction.problem, Random(seed)), UnitGraph(abstraction.problem, RMT)
    for units, part in zip(segments, parts_of(abstraction, segments), strict=True):
        written, allowed = needs_of(segment_program(abstraction.flow, part)), graph.needs(units)
        assert len(written.tables) <= len(allowed.tables)
        assert sum(t.sram_blocks for t in written.tables) == sum(t.sram_blocks for t in allowed.tables)
        depth = dict(zip((t.name for t in allowed.tables), chain_stages(allowed, RMT), strict=True))
        for table, stages in zip(written.tables, chain_stages(written, RMT), strict=True):
            assert stages <= depth.get(table.name, stages)


@pytest.mark.parametrize("seed", [11, 28, 36, 40, 52, 57])
def test_the_same_cuts_give_the_same_segments_to_the_byte(seed):
    program = reshaping_program(Random(seed))
    first, *others = (compile_at_random(program, Random(seed), ALL_PASSES) for _ in range(4))
    assert all(other.segments == first.segments for other in others)


@needs_simple_switch
@pytest.mark.parametrize("seed", range(6))
def test_segments_run_on_a_stock_simple_switch(seed):
    # simple_switch runs egress on other threads, so even unsplit it races on a register that egress uses.
    drawn = map(ordinary_program, repeat(Random(seed)))
    program = next(p for p in drawn if not any("cells" in p4.arrays(n) for n in p.egress.nodes.values()))
    entries, packets = draw(program, seed, ports=(1,))
    expected = interpret(program, entries, packets)
    split = split_at_random(program, Random(seed), ALL_PASSES)
    found = on_simple_switch(program, split, entries, packets, {1, *(port for port, _ in expected)})
    assert found == expected


@pytest.mark.skipif(not CORPUS, reason="needs the corpus of real programs, as a workload at $TASUKI_CORPUS")
def test_real_programs_survive_any_cuts_with_their_own_entries_and_packets():
    for seed, path in enumerate(sorted(Path(CORPUS).glob("deployments/*-1.json"))):
        deployment = json.loads(path.read_bytes())
        program = p4.load_program((path.parent / deployment["program"]).read_bytes())
        entries = p4.load_entries((path.parent / deployment["entries"]).read_bytes(), program)
        vectors = json.loads((Path(CORPUS) / "vectors" / path.name).read_bytes())["packets"]
        packets = [(vector["port"], bytes.fromhex(vector["in"])) for vector in vectors[:24]]
        assert not differences(program, split_at_random(program, Random(seed), ALL_PASSES), entries, packets)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("edits", [False, True], ids=["at random", "as an edit"])
def test_programs_whose_parsers_loop_survive_their_cuts(seed, edits):
    verdict, detail = compare(Run("looping", seed), interpreter_only=True, edits=edits)
    assert verdict in ("agrees in the interpreter", "refused"), detail


@pytest.mark.parametrize(
    ("source", "seed"),
    [
        pytest.param("ordinary", 1202487, id="two slots of one field in one room"),
        pytest.param("ordinary", 1200132, id="a decider that leads to a term nobody needs"),
        pytest.param("reshaping", 1001720, id="a decider with an arm that its own users never take"),
        pytest.param("sparse", 1202340, id="a drop in the parser of a program that multicasts"),
        pytest.param("sparse", 27010551, id="a last segment that writes mcast_grp, and is no source"),
    ],
)
def test_regression_seeds_of_the_long_fuzzer_agree_with_the_interpreter(source, seed):
    assert compare(Run(source, seed), interpreter_only=True) == ("agrees in the interpreter", "")


def test_an_edit_searches_afresh_after_its_first_search_has_learnt_a_packet_and_failed():
    verdict = compare(Run("reshaping", 78021), interpreter_only=True, edits=True)
    assert verdict == ("agrees in the interpreter", "")


@needs_simple_switch
@pytest.mark.xfail(
    strict=True, reason="A segment tests a quotient also for packets that never reach the test."
)
def test_no_segment_divides_by_zero_on_simple_switch_where_the_program_does_not():
    assert compare(Run("sparse", 77036), interpreter_only=False)[0].startswith("agrees")
