"""The solver behind a cut's byte count, against CP-SAT. A bound that is too low would mangle packets."""

from random import Random

import pytest
from ortools.sat.python import cp_model

from tasuki.split.carry.maximum import FALSE, TRUE, Clauses


def drawn(random: Random):
    """A circuit with some loose clauses, and sums in which a variable may come twice, or on both sides."""
    clauses = Clauses()
    literals = [TRUE, FALSE, *(clauses.new_literal() for _ in range(random.randint(1, 40)))]

    def some(least: int, most: int) -> list[int]:
        return [
            each ^ random.getrandbits(1) for each in random.choices(literals, k=random.randint(least, most))
        ]

    for _ in range(random.randint(0, 80)):
        literals.append(clauses.any_of(some(0, 4)))
    for _ in range(random.randint(0, 25)):
        clauses.require_any(*some(2, 4))
    for _ in range(random.randint(0, 2)):
        clauses.require_at_most_one(some(1, 4))
    common = [(literal, random.randint(-40, 64)) for literal in some(1, 50)]
    others = [[(each, random.randint(-99, 99)) for each in some(0, 6)] for _ in range(random.randint(0, 3))]
    return clauses, common, others


def by_cp_sat(clauses: Clauses, sums) -> int:
    model = cp_model.CpModel()
    variables = [model.new_bool_var("") for _ in range(clauses.variables)]
    literals = [literal for variable in variables for literal in (variable, ~variable)]
    for clause in clauses:
        model.add_bool_or([literals[each] for each in clause])
    model.maximize(least := model.new_int_var(0, 1 << 20, ""))
    for addends in sums:
        model.add(least <= sum(weight * literals[literal] for literal, weight in addends))
    solver = cp_model.CpSolver()
    solver.parameters.num_workers = 1
    status = solver.solve(model)
    assert status in (cp_model.OPTIMAL, cp_model.INFEASIBLE)
    return solver.value(least) if status == cp_model.OPTIMAL else 0


@pytest.mark.parametrize("conflicts", [2, 1_000_000], ids=["cut short", "to the end"])
def test_the_bound_is_exact_and_the_solution_reaches_it(conflicts):
    for seed in range(200):
        clauses, common, others = drawn(Random(seed))
        sums = [common + other for other in ([], *others)]
        expected = by_cp_sat(clauses, sums)
        bound, values = clauses.maximum(common, 10_000, others, conflicts=conflicts)
        if expected:
            assert bound == expected, seed
            holds = [truth for value in values for truth in (value, not value)]
            assert all(any(holds[literal] for literal in clause) for clause in clauses)
            assert min(sum(weight * holds[literal] for literal, weight in each) for each in sums) == expected
        assert clauses.maximum(common, expected // 2, others).bound == expected // 2
        assert clauses.maximum(common, expected + 1, others).bound == expected


@pytest.mark.parametrize("count", range(1, 6))
def test_at_most_one_allows_each_literal_alone_and_no_two(count):
    clauses = Clauses()
    literals = [clauses.new_literal() for _ in range(count)]
    clauses.require_at_most_one(literals)
    for one in literals:
        for other in literals:
            assert clauses.maximum([(one, 1), (other, 1)], ceiling=2).bound == 1 + (one == other)
