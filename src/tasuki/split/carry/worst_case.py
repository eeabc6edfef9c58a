"""Finds the most by which any packet's values can exceed its room, for any entries.

It states the link's conditions, and what the program says of the facts in them, as a Boolean model, and
has CP-SAT maximise. Whatever is left out of the model only allows more packets than there are, and a search
that is cut short still has a bound. So the answer can be too high, and never too low.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, NamedTuple

from tasuki.split.carry.conditions import Condition, gates_of
from tasuki.split.dataflow import Growth, Term, in_order

if TYPE_CHECKING:
    from ortools.sat.python.cp_model import CpSolver, IntVar, LinearExpr, LiteralT

_MOST_FACTS = 3000
_ATTEMPTS = ((False, 0.2), (True, 0.2))
"""Whether to go by cores, and the work allowed, at about a second a unit. Unlike a clock, it repeats."""
_ATTEMPTS_WITH_GROWTH = ((False, 2.0),)


Packet = Mapping[Term, int]
"""What some terms come to in one packet."""


class Excess(NamedTuple):
    """No packet's excess is over `bits`. `packet` is the worst that was found, and may be empty."""

    bits: int
    packet: Packet


def most_excess(
    weights: Mapping[Condition, int], growth: Sequence[Growth] = (), at_most: int | None = None
) -> Excess:
    """The largest sum of the weights of conditions that hold together, less the packet's growth, or 0.

    A packet grows as one of `growth` says, or by nothing if that comes to less. `at_most` is a bound that
    is already known, at which the search can stop.
    """
    ceiling = sum(weight for weight in weights.values() if weight > 0) if at_most is None else at_most
    if not ceiling or (len(weights) == 1 and not growth):
        return Excess(ceiling, {})
    return _Model(weights, growth, ceiling).maximum()


class _Model:
    def __init__(self, weights: Mapping[Condition, int], growth: Sequence[Growth], ceiling: int) -> None:
        # Importing OR-Tools takes half a second and 100 MB, which only a process that splits should pay.
        from ortools.sat.python import cp_model

        self._cp_model, self._model = cp_model, cp_model.CpModel()
        self._ceiling, self._attempts = ceiling, _ATTEMPTS_WITH_GROWTH if growth else _ATTEMPTS
        self._true = self._model.new_constant(1)
        self._equalities: dict[Term, dict[int, IntVar]] = defaultdict(dict)
        self._undefined: deque[tuple[Term, int]] = deque()

        holds: dict[Condition, LiteralT] = {}
        for gate in gates_of(weights):
            holds[gate] = self._gate(gate, [holds[operand] for operand in gate.operands])
        excess = self._sum((holds[condition], weight) for condition, weight in weights.items())
        if growth:
            excess -= self._grown_bits(growth)
            self._model.add(excess <= ceiling)
        self._model.maximize(excess)
        self._define_facts()

    def maximum(self) -> Excess:
        """Plain search settles most models at once. Where it proves no bound, unsatisfiable cores may."""
        bound, best_bits = self._ceiling, -math.inf
        packet: Packet = {}
        for by_cores, work in self._attempts:
            solver = self._solver(work, by_cores=by_cores)
            if solver.solve(self._model) not in (self._cp_model.OPTIMAL, self._cp_model.FEASIBLE):
                continue
            bound = min(bound, max(0, math.floor(solver.best_objective_bound + 0.01)))
            if solver.objective_value > best_bits:
                best_bits, packet = solver.objective_value, self._packet(list(solver.response_proto.solution))
            if bound <= max(0, best_bits):
                break
        return Excess(bound, packet)

    def _solver(self, work: float, *, by_cores: bool) -> "CpSolver":
        solver = self._cp_model.CpSolver()
        solver.parameters.num_workers = 1
        solver.parameters.optimize_with_core = by_cores
        solver.parameters.cover_optimization = False
        # The model is small and all clauses, so whatever comes before the plain search only takes time.
        solver.parameters.cp_model_presolve = by_cores
        solver.parameters.max_presolve_iterations = 1
        solver.parameters.linearization_level = 0
        solver.parameters.cp_model_probing_level = 0
        solver.parameters.symmetry_level = 0
        solver.parameters.max_deterministic_time = work
        return solver

    def _packet(self, solution: Sequence[int]) -> Packet:
        """A term that equals none of the values that it is tested for is given another that it can take."""
        packet = {}
        for term, equalities in self._equalities.items():
            equal = [value for value, variable in equalities.items() if solution[variable.index]]
            possible = sorted(term.choices or range(len(equalities) + 1))
            packet[term] = (equal or [value for value in possible if value not in equalities] or [0])[0]
        return packet

    def _sum(self, addends: Iterable[tuple["LiteralT", int]]) -> "LinearExpr":
        return self._cp_model.LinearExpr.sum([weight * literal for literal, weight in addends])

    def _grown_bits(self, growth: Sequence[Growth]) -> "LinearExpr":
        grown = self._model.new_int_var(0, 1 << 24, "")
        for case in growth:
            changes = self._sum((self._fact(fact), 8 * size) for fact, size in case.bytes_if)
            self._model.add(grown >= changes).only_enforce_if(self._fact(case.when))
        return grown

    def _gate(self, gate: Condition, operands: list["LiteralT"]) -> "LiteralT":
        if gate.subject:
            return self._among(gate.subject, gate.values)
        if gate.kind == "not":
            return ~operands[0]
        return self._any(operands) if gate.kind == "any" else ~self._any([~each for each in operands])

    def _any(self, literals: list["LiteralT"]) -> "LiteralT":
        if len(literals) <= 1:
            return literals[0] if literals else ~self._true
        some = self._model.new_bool_var("")
        self._define_any(some, literals)
        return some

    def _define_any(self, some: "LiteralT", literals: list["LiteralT"]) -> None:
        self._model.add_bool_or([~some, *literals])
        self._model.add_bool_and([~literal for literal in literals]).only_enforce_if(~some)

    def _fact(self, fact: Term) -> "LiteralT":
        return ~self._equals(fact, 0)

    def _among(self, term: Term, values: Iterable[int]) -> "LiteralT":
        return self._any([self._equals(term, value) for value in sorted(values)])

    def _equals(self, term: Term, value: int) -> "LiteralT":
        if term.kind == "const":
            return self._true if term.value == value else ~self._true
        if value & term.ones != value or value not in (term.choices or (value,)):
            return ~self._true
        if term.kind == "not":
            return self._equals(term.operands[0], 1 - value)
        if term.ones == 1 and value:
            return self._fact(term)
        if value not in self._equalities[term]:
            self._equalities[term][value] = self._model.new_bool_var("")
            self._undefined.append((term, value))
        return self._equalities[term][value]

    def _define_facts(self) -> None:
        """Says what each fact is made of, the nearest first, until the model is large enough."""
        for _ in range(_MOST_FACTS):
            if not self._undefined:
                break
            self._define(*self._undefined.popleft())
        for term, equalities in self._equalities.items():
            if len(equalities) > 1:
                self._model.add_at_most_one(equalities.values())
            if term.kind == "parsed" and term.ones == 1:
                for rival in in_order(term.rivals & self._equalities.keys()):
                    self._model.add_bool_or([equalities[0], self._equalities[rival][0]])

    def _define(self, term: Term, value: int) -> None:
        model, equal = self._model, self._equalities[term][value]
        match term.kind:
            case "?":
                fact, then, otherwise = term.operands
                for taken, arm in ((self._fact(fact), then), (~self._fact(fact), otherwise)):
                    model.add_bool_or([~taken, ~equal, self._equals(arm, value)])
                    model.add_bool_or([~taken, equal, ~self._equals(arm, value)])
            case "and":
                self._define_any(equal, [~self._fact(operand) for operand in term.operands])
            case "or":
                self._define_any(~equal, [self._fact(operand) for operand in term.operands])
            case "among":
                self._define_any(~equal, [self._equals(term.operands[0], v) for v in sorted(term.values)])
            case _ if value:
                self._equals(term, 0)  # which excludes this value, and brings in the term's support
            case _:
                support = [self._fact(fact) for fact in in_order(term.support - {term})]
                model.add_bool_and(support).only_enforce_if(~equal)
                if term.follows:
                    model.add_bool_or([equal, *map(self._fact, term.follows)])
