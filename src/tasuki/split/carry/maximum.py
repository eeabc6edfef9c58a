"""Maximises weighted sums of literals, subject to Boolean clauses.

`_maximum.c` solves nearly every model, fifteen times as fast as CP-SAT. The few hard ones go to CP-SAT, which
gives an upper bound even when it is stopped early. See journal/decisions/compiling-an-edit.md.
"""

import math
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import Any, NamedTuple

from tasuki.split.carry import _maximum

Literal = int
"""Twice the number of a variable, plus 1 if it is negated. So `literal ^ 1` is its opposite."""
Sum = Sequence[tuple[Literal, int]]
"""Literals, each with the weight that it adds where it holds."""

TRUE, FALSE = 0, 1
_MOST_CONFLICTS = 8000
"""The work allowed to `_maximum.c`, which is under a tenth of a second. Unlike a clock, it repeats."""
_ATTEMPTS_FOR_ONE_SUM, _ATTEMPTS_FOR_SEVERAL = ((False, 0.2), (True, 0.2)), ((False, 2.0),)
"""Whether CP-SAT goes by unsatisfiable cores, and the work allowed to it, at about a second a unit."""


class Maximum(NamedTuple):
    """No solution is worth more than `bound`. `values` has each variable in the best one found, if any."""

    bound: int
    values: bytes


class Clauses:
    def __init__(self) -> None:
        self.variables = 1
        self._flat = [1, TRUE]
        """Each clause's size, and then its literals."""

    def new_literal(self) -> Literal:
        self.variables += 1
        return 2 * self.variables - 2

    def require_any(self, *literals: Literal) -> None:
        distinct = set(literals)
        self._flat.append(len(distinct))
        self._flat += distinct

    def require_at_most_one(self, literals: Sequence[Literal]) -> None:
        any_earlier = literals[0]
        for literal in literals[1:-1]:
            self.require_any(any_earlier ^ 1, literal ^ 1)
            any_earlier = self.any_of([any_earlier, literal])
        if len(literals) > 1:
            self.require_any(any_earlier ^ 1, literals[-1] ^ 1)

    def any_of(self, literals: Sequence[Literal]) -> Literal:
        if len(literals) <= 1:
            return literals[0] if literals else FALSE
        self.define_as_any(some := self.new_literal(), literals)
        return some

    def define_as_any(self, some: Literal, literals: Sequence[Literal]) -> None:
        self.require_any(some ^ 1, *literals)
        for literal in literals:
            self.require_any(some, literal ^ 1)

    def __iter__(self) -> Iterator[list[Literal]]:
        numbers = iter(self._flat)
        return (list(islice(numbers, size)) for size in numbers)

    def maximum(
        self, common: Sum, ceiling: int, others: Sequence[Sum] = (), *, conflicts: int = _MOST_CONFLICTS
    ) -> Maximum:
        """Maximise a sum, plus the least of 0 and up to three `others`. The bound is from 0 to `ceiling`."""
        sums = [_encoded([*common, *other]) for other in ((), *others)]
        clauses = array("i", self._flat).tobytes()
        best, values, is_proven = _maximum.run(self.variables, clauses, sums, ceiling, conflicts)
        if is_proven:
            return Maximum(min(best, ceiling), values if best else b"")
        return self._by_cp_sat(common, others, best, Maximum(ceiling, values if best else b""))

    def _by_cp_sat(self, common: Sum, others: Sequence[Sum], best: float, known: Maximum) -> Maximum:
        """`best` is what the `known` solution is worth."""
        # Importing OR-Tools takes half a second and 100 MB, which only a process that splits should pay.
        from ortools.sat.python import cp_model

        model = cp_model.CpModel()
        variables = [model.new_bool_var("") for _ in range(self.variables)]
        literals = [literal for variable in variables for literal in (variable, ~variable)]
        for clause in self:
            model.add_bool_or([literals[each] for each in clause])
        worth, *totals = (
            cp_model.LinearExpr.sum([weight * literals[literal] for literal, weight in addends])
            for addends in (common, *others)
        )
        if others:
            worth -= (loss := model.new_int_var(0, 1 << 24, ""))
            model.add(worth <= known.bound)
            for total in totals:
                model.add(loss + total >= 0)
        model.maximize(worth)
        bound, values = known
        for by_cores, work in _ATTEMPTS_FOR_SEVERAL if others else _ATTEMPTS_FOR_ONE_SUM:
            solver = cp_model.CpSolver()
            _set_parameters(solver.parameters, work, by_cores=by_cores)
            if solver.solve(model) in (cp_model.OPTIMAL, cp_model.FEASIBLE):
                bound = min(bound, max(0, math.floor(solver.best_objective_bound + 0.01)))
                if solver.objective_value > best:
                    best, values = solver.objective_value, bytes(map(solver.value, variables))
            if bound <= best:
                break
        return Maximum(bound, values)


def _set_parameters(parameters: Any, work: float, *, by_cores: bool) -> None:
    parameters.num_workers = 1
    parameters.optimize_with_core = by_cores
    parameters.cover_optimization = False
    # The model is small and all clauses, so whatever comes before the plain search only takes time.
    parameters.cp_model_presolve = by_cores
    parameters.max_presolve_iterations = 1
    parameters.linearization_level = 0
    parameters.cp_model_probing_level = 0
    parameters.symmetry_level = 0
    parameters.max_deterministic_time = work


def _encoded(addends: Sum) -> tuple[int, bytes]:
    """Return the most that a sum can be, and one addend above 0 for each variable, the heaviest first."""
    most, weights = 0, Counter[Literal]()
    for literal, weight in addends:
        most += weight if literal & 1 else 0
        weights[literal & ~1] += -weight if literal & 1 else weight
    most += sum(weight for weight in weights.values() if weight > 0)
    positive = [(literal | (weight < 0), abs(weight)) for literal, weight in weights.items() if weight]
    positive.sort(key=lambda addend: -addend[1])
    return most, array("q", chain(*positive)).tobytes()
