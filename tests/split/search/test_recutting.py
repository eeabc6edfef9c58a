from dataclasses import replace

import pytest

from tasuki.split.search import SearchUnit, SplitProblem, Value
from tasuki.split.search.graph import Assignment, UnitGraph
from tasuki.split.search.orders import fill_in_order
from tasuki.split.search.recutting import Recutter
from tests.split.search.problems import SMALL, check, random_problem, search


def recut(problem, segment_of):
    graph = UnitGraph(problem, SMALL)
    solution = graph.solution(Recutter(graph).improved(Assignment.of(segment_of)))
    check(problem, solution)
    return solution


def glue(name, *inputs):
    return SearchUnit(name, staged=False, after=tuple((each, 1) for each in inputs), repeatable=True)


@pytest.mark.parametrize("seed", range(30))
def test_recutting_gives_a_valid_split_that_is_no_worse(seed):
    problem = random_problem(seed, 20 + 2 * seed)
    graph = UnitGraph(problem, SMALL)
    before = fill_in_order(graph)
    assert recut(problem, before.segment_of).worst_bits <= graph.solution(before).worst_bits


def test_joining_two_segments_brings_in_no_table_that_ran_in_neither():
    readers = (SearchUnit("reader", 20, after=((0, 1),)), SearchUnit("other", 20))
    problem = SplitProblem((SearchUnit("large", 40, repeatable=True), *readers), (Value("v", 8, (0,), (1,)),))
    graph = UnitGraph(problem, SMALL)
    with_an_unused_rerun = Assignment((0, 1, 2), (0b100, 0, 0))
    check(problem, graph.solution(Recutter(graph).improved(with_an_unused_rerun, closed={0})))


def test_a_long_chain_of_glue_is_deferred_whole_though_no_part_of_it_pays():
    steps = [glue(f"step{i}", i) for i in range(40)]
    units = (SearchUnit("first", 40), *steps, SearchUnit("last", 40, after=((40, 1),)))
    values = tuple(Value(f"v{i}", 64 if i else 2, (i,), (i + 1,)) for i in range(41))
    assert recut(SplitProblem(units, values), [0] * 41 + [1]).cut_bits == (2,)


def test_glue_is_computed_again_while_its_input_crosses_anyway_and_carried_from_then_on():
    readers = [SearchUnit(f"reader{i}", 40, after=((0, 1), (1, 1))[i // 2 :]) for i in range(3)]
    units = (SearchUnit("source", 1), glue("narrowed", 0), *readers)
    values = (Value("wide", 32, (0,), (1, 2, 3)), Value("narrow", 24, (1,), (2, 3, 4)))
    assert recut(SplitProblem(units, values), [0, 0, 0, 1, 2]).cut_bits == (32, 24)


def test_the_search_turns_away_from_a_packet_that_only_measuring_shows():
    units = (SearchUnit("a", 40), SearchUnit("b", 10), SearchUnit("c", 40, after=((0, 1), (1, 1))))
    values = (Value("rare", 256, (1,), (2,), classes=0), Value("common", 64, (), (1,)))
    believed = SplitProblem(units, values)
    true = replace(believed, values=(replace(values[0], classes=1), values[1]))
    lessons = [None, true]

    def measure(solution):
        return 8 if 1 in solution.segments[-1] else 32

    assert search(believed, measure=measure).carried_bytes == 32
    taught = search(believed, measure=measure, reprice=lambda: lessons.pop(0) if lessons else None)
    assert taught.carried_bytes == 8
