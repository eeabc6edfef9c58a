from dataclasses import replace

import pytest

from tasuki.fabric import ArrayNeed, Refusal
from tasuki.split import Limits
from tasuki.split.search import SearchUnit, SplitProblem, Value, solve
from tests.split.search.problems import TINY, brute_force, check, random_problem, search, ticks


def chain(length, bits=8):
    units = [SearchUnit(f"t{i}", 1, after=((i - 1, 1),) if i else ()) for i in range(length)]
    return SplitProblem(tuple(units), tuple(Value(f"v{i}", bits, (i,), (i + 1,)) for i in range(length - 1)))


@pytest.mark.parametrize("solver", ["default", "hermes", "source-order"])
@pytest.mark.parametrize("seed", range(8))
def test_every_solver_gives_a_valid_split_and_its_true_cost(solver, seed):
    problem = random_problem(seed, 50)
    check(problem, search(problem, solver=solver, time_limit_s=0.3))


@pytest.mark.parametrize("seed", range(24))
def test_the_exact_solver_and_its_bound_agree_with_brute_force(seed):
    problem = random_problem(seed, 7, passes=seed % 3 > 0)
    least_bits = brute_force(problem, TINY, 3)
    exact = search(problem, TINY, max_segments=3, solver="exact")
    if least_bits is None:
        assert isinstance(exact, Refusal)
        return
    check(problem, exact, TINY)
    assert exact.worst_bytes == -(-least_bits // 8) == -(-exact.lower_bound_bits // 8)
    assert exact.lower_bound_bits <= least_bits


@pytest.mark.parametrize("seed", range(4))
def test_the_default_solver_is_within_a_byte_of_the_optimum_for_its_number_of_segments(seed):
    problem = random_problem(seed, 28, passes=seed % 2)
    ours = search(problem)
    assert (
        ours.worst_bytes <= search(problem, max_segments=len(ours.segments), solver="exact").worst_bytes + 1
    )


def test_a_seed_gives_the_same_split_each_time():
    problem = random_problem(1, 60)
    assert search(problem, seed=7) == search(problem, seed=7)


def test_the_search_returns_at_its_deadline_with_a_valid_split():
    problem, clock = random_problem(2, 80), ticks(per_second=10)
    check(problem, search(problem, clock=clock, time_limit_s=1))
    assert clock() < 1.5
    check(problem, search(problem, time_limit_s=0))


def test_a_search_with_no_time_at_all_still_gets_under_an_easy_budget():
    problem = random_problem(2, 80)
    budget = search(problem, solver="source-order").worst_bytes
    assert search(problem, budget=budget, time_limit_s=0).worst_bytes <= budget


def test_a_search_with_no_time_goes_on_while_its_split_is_just_over_the_budget():
    measured = []

    def measure(solution):
        measured.append(solution)
        return 11 if len(measured) < 4 else 10

    problem = random_problem(2, 80)
    assert search(problem, budget=10, time_limit_s=0, measure=measure).carried_bytes == 10


@pytest.mark.parametrize("seed", range(4))
def test_more_time_never_carries_more_even_where_the_estimate_misleads(seed):
    def measure(solution):
        return solution.worst_bytes + hash(solution.segments) % 5

    problem = random_problem(seed, 80)
    carried = [
        search(problem, time_limit_s=s, measure=measure).carried_bytes for s in (0, 0.04, 0.06, 0.1, 1)
    ]
    assert carried == sorted(carried, reverse=True)


def test_a_class_that_no_walk_watches_at_first_is_not_overlooked():
    units = (SearchUnit("a", 40), SearchUnit("b", 10), SearchUnit("c", 40, after=((0, 1), (1, 1))))
    values = (Value("rare", 64, (1,), (2,), classes=1 << 77), Value("common", 8, (0,), (2,)))
    assert search(SplitProblem(units, values, overhead_bits=(0,) * 100)).cut_bits == (8,)


def test_a_table_is_repeated_where_that_is_cheaper_than_carrying_its_result():
    classify = SearchUnit("classify", 1, repeatable=True)
    readers = [SearchUnit(f"reader{i}", 40, after=((0, 1),)) for i in range(3)]
    solution = search(SplitProblem((classify, *readers), (Value("class", 32, (0,), (1, 2, 3)),)))
    assert solution.worst_bits == 0
    assert all(0 in units for units in solution.segments)


def test_values_of_exclusive_classes_overlay():
    values = (Value("v4", 32, (0,), (1,), classes=0b01), Value("v6", 24, (0,), (1,), classes=0b10))
    units = (SearchUnit("a", 60), SearchUnit("b", 60, after=((0, 1),)))
    assert search(SplitProblem(units, values, overhead_bits=(0, 2))).cut_bits == (32,)


def test_the_users_of_an_array_stay_together_with_all_between_them():
    units = list(chain(8).units)
    for user in (2, 4):
        units[user] = replace(units[user], arrays=(ArrayNeed("flows", 1),))
    assert any(
        {2, 3, 4} <= set(segment) for segment in search(replace(chain(8), units=tuple(units))).segments
    )


def test_a_program_of_more_segments_than_annealing_handles_is_still_split():
    problem = chain(140)
    check(problem, search(problem, TINY), TINY)


def test_segments_that_fit_to_the_last_block_are_found():
    units = tuple(SearchUnit(f"t{i}", blocks) for i, blocks in enumerate([33, 33, 20, 20, 11, 11]))
    assert len(search(SplitProblem(units, ()), max_segments=2).segments) == 2


def test_a_table_too_large_for_any_switch_is_refused_with_no_proof_since_it_could_be_sharded():
    refusal = search(SplitProblem((SearchUnit("small", 1), SearchUnit("huge", 65, 40)), ()))
    assert [(r.code, r.needed, r.available, r.proven, r.subjects) for r in refusal.reasons] == [
        ("sram", 65, 64, False, ("huge",)),
        ("tcam", 40, 32, False, ("huge",)),
    ]


def test_an_array_too_large_for_a_stage_is_refused_with_no_proof_since_it_could_be_sharded():
    (reason,) = search(SplitProblem((SearchUnit("count", arrays=(ArrayNeed("flows", 17),)),), ())).reasons
    assert (reason.code, reason.proven, reason.subjects) == ("sram", False, ("flows",))


def test_a_chain_between_the_users_of_an_array_is_named():
    units = list(chain(6).units)
    for user in (0, 5):
        units[user] = replace(units[user], arrays=(ArrayNeed("flows", 1),))
    (reason,) = search(SplitProblem(tuple(units), ())).reasons
    assert (reason.code, reason.needed, reason.available, reason.proven) == ("stages", 6, 4, False)
    assert reason.subjects == ("t0", "t1", "t2", "t3", "t4", "t5")


def test_a_chain_too_long_for_the_route_is_refused():
    hops, reason = search(chain(9), max_segments=2).reasons
    assert (hops.code, hops.needed, hops.available) == ("max_hops", 3, 2)
    assert (reason.code, reason.needed, reason.available) == ("stages", 9, 8)


def test_tables_that_cannot_share_switches_are_refused_without_a_claim_of_proof():
    (reason,) = search(
        SplitProblem(tuple(SearchUnit(f"t{i}", 40) for i in range(3)), ()), max_segments=2
    ).reasons
    assert (reason.code, reason.needed, reason.available, reason.proven) == ("max_hops", 3, 2, False)


def test_a_table_gets_another_model_if_the_usual_one_has_none_of_its_kind_of_memory():
    without_tcam, without_arrays = (
        replace(TINY, tcam_blocks_per_stage=0),
        replace(TINY, registers_per_stage=0),
    )
    problem = SplitProblem(
        (SearchUnit("acl", 1, 1), SearchUnit("count", arrays=(ArrayNeed("flows", 1),))), ()
    )
    found = solve(problem, Limits(without_tcam, 10, larger=(without_arrays,)), time_limit_s=1, clock=ticks())
    assert len(found.segments) == 2
