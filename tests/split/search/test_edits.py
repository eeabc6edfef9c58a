from dataclasses import replace

import msgspec
import pytest

from tasuki.split.search import SearchUnit, SplitProblem, Start, Value
from tests.split.search.problems import check, random_problem, search, ticks


def changed_segments(before, after):
    return len(set(after.restart.segments) - set(before.restart.segments))


def with_new_feature(problem):
    first = len(problem.units)
    units = (SearchUnit("new0", 2), SearchUnit("new1", 2, after=((first, 1),)))
    return replace(
        problem,
        units=problem.units + units,
        values=(*problem.values, Value("new", 32, (first,), (first + 1,))),
    )


@pytest.mark.parametrize("seed", range(4))
def test_a_start_that_is_still_as_good_is_returned_at_once(seed):
    problem, clock = random_problem(seed, 60), ticks()
    first = search(problem)
    start = msgspec.json.decode(msgspec.json.encode(first.restart), type=Start)
    again = search(problem, start=replace(start, edited=frozenset({"t9"})), clock=clock)
    assert again.segments == first.segments
    assert clock() < 0.02


@pytest.mark.parametrize("seed", range(4))
def test_a_new_feature_changes_one_segment_and_adds_no_bytes(seed):
    problem = random_problem(seed, 60)
    first = search(problem)
    second = search(
        grown := with_new_feature(problem), start=replace(first.restart, edited=frozenset({"new0", "new1"}))
    )
    check(grown, second)
    assert changed_segments(first, second) <= 2
    assert second.worst_bytes <= first.worst_bytes


@pytest.mark.parametrize("seed", range(4))
def test_a_table_that_outgrows_its_segment_is_moved(seed):
    problem = random_problem(seed, 60)
    first = search(problem)
    index = next(i for i, unit in enumerate(problem.units) if i > 20 and unit.staged and not unit.arrays)
    units = list(problem.units)
    units[index] = replace(units[index], sram_blocks=60)
    edited = replace(problem, units=tuple(units))
    check(edited, search(edited, start=replace(first.restart, edited=frozenset({f"t{index}"}))))


@pytest.mark.parametrize("seed", range(10))
def test_the_split_of_quite_another_program_is_a_valid_start(seed):
    start = search(random_problem(seed + 100, 30 + 5 * seed), time_limit_s=0.2).restart
    problem = random_problem(seed, 50)
    check(problem, search(problem, start=start, time_limit_s=0.05 * seed))


def test_a_new_reader_gets_its_own_run_of_a_table_whose_result_is_carried_to_older_ones():
    units = [SearchUnit("classify", 4, repeatable=True)]
    for i, blocks in enumerate((60, 64, 64, 64, 8)):
        units.append(SearchUnit(f"t{i}", blocks, after=((0, 1),) * (i == 1), follows=(i,) * (i > 0)))
    problem = SplitProblem(tuple(units), (Value("class", 8, (0,), (2,)),))
    first = search(problem)
    newcomer = SearchUnit("new", 8, after=((0, 1),), follows=(5,))
    grown = SplitProblem((*units, newcomer), (Value("class", 8, (0,), (2, 6)),))
    second = search(grown, start=replace(first.restart, edited=frozenset({"new"})))
    check(grown, second)
    assert (sum(second.cut_bits), changed_segments(first, second)) == (8, 1)


def test_a_poor_start_is_improved_on_request():
    problem = random_problem(3, 60, passes=False)
    poor = search(problem, solver="hermes")
    assert search(problem, start=poor.restart).segments == poor.segments
    assert search(problem, start=replace(poor.restart, seeks_gains=True)).worst_bytes < poor.worst_bytes
