"""Boolean clauses, and the most that weighted sums of their literals can come to.

The solver is `_maximum.c`. CP-SAT gives the same answers, and takes fifteen times as long on models this
small: see journal/decisions/compiling-an-edit.md.
"""

from array import array
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NamedTuple

from tasuki.split.carry import _maximum

Literal = int
"""Twice the number of a variable, plus 1 if it is negated. So `literal ^ 1` is its opposite."""
Sum = Iterable[tuple[Literal, int]]
"""Literals, each with the weight that it adds where it holds."""

TRUE, FALSE = 0, 1
MOST_CONFLICTS = 30_000
"""The work allowed for one search, which is some tenths of a second. Unlike a clock, it repeats."""
_NARROWINGS = 6


class Maximum(NamedTuple):
    """No solution is worth more than `bound`. `values` has each variable in the best one found, if any."""

    bound: int
    values: bytes


class Clauses:
    def __init__(self) -> None:
        self.variables = 1
        self.flat = [1, TRUE]
        """Each clause's size, and then its literals."""

    def new_literal(self) -> Literal:
        self.variables += 1
        return 2 * self.variables - 2

    def require_any(self, *literals: Literal) -> None:
        distinct = set(literals)
        self.flat.append(len(distinct))
        self.flat += distinct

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

    def maximum(self, sums: Iterable[Sum], ceiling: int, *, conflicts: int = MOST_CONFLICTS) -> Maximum:
        """Maximise the least of up to four sums. The bound is from 0 to `ceiling`.

        A search that is cut short has proven nothing. Shorter ones then halve the gap between the best
        solution and the bound, each by trying to prove that no solution is worth more than its middle.
        """
        problem = self.variables, array("i", self.flat).tobytes(), list(map(_encoded, sums))
        bound, values, floor, unproven = ceiling, b"", 0, 0
        for attempt in range(1 + _NARROWINGS):
            found, solution, is_proven = _maximum.run(
                *problem, floor, bound, conflicts // (3 if attempt else 1)
            )
            if found > floor:
                values = solution
            if is_proven and (found > floor or not attempt):
                return Maximum(min(found, bound), values)
            if is_proven:
                bound = floor
            else:
                unproven = found
            floor = (unproven + bound) // 2
        return Maximum(bound, values)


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
