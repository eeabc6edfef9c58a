"""Finds the most by which any packet's values can exceed its room, for any entries.

This module states the link's conditions, and what the program says of the facts in them, as a Boolean model,
and maximises the sum. Whatever is left out of the model only allows more packets than there are, and a search
that is cut short still has a bound. So the answer can be too high, and never too low.
"""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tasuki.split.carry.conditions import Condition, gates_of
from tasuki.split.carry.maximum import FALSE, TRUE, Clauses, Literal
from tasuki.split.dataflow import Growth, Term, in_order

_MOST_FACTS = 3000


Packet = Mapping[Term, int]
"""The values of some terms in one packet."""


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
    return _WorstCaseModel(weights, growth).maximum(ceiling)


class _WorstCaseModel:
    def __init__(self, weights: Mapping[Condition, int], growth: Sequence[Growth]) -> None:
        self._clauses = Clauses()
        self._equalities: dict[Term, dict[int, Literal]] = defaultdict(dict)
        self._facts: dict[Term, Literal] = {}
        self._undefined: deque[tuple[Term, int]] = deque()

        holds: dict[Condition, Literal] = {}
        for gate in gates_of(weights):
            holds[gate] = self._gate(gate, [holds[operand] for operand in gate.operands])
        self._excess = [(holds[condition], weight) for condition, weight in weights.items()]
        self._growth = [self._less_growth(case) for case in growth]
        self._define_facts()

    def maximum(self, ceiling: int) -> Excess:
        bound, values = self._clauses.maximum(self._excess, ceiling, self._growth)
        return Excess(bound, self._packet(values) if values else {})

    def _packet(self, values: Sequence[int]) -> Packet:
        """Turn a solution into a packet.

        A term that equals none of the values that it is tested for gets another value that it can take.
        """
        packet = {}
        for term, equalities in self._equalities.items():
            if term.ones == 1 and not term.choices:
                packet[term] = 1 - values[equalities[0] // 2]
                continue
            equal = [value for value, literal in equalities.items() if values[literal // 2]]
            possible = sorted(term.choices or range(len(equalities) + 1))
            packet[term] = (equal or [value for value in possible if value not in equalities] or [0])[0]
        return packet

    def _less_growth(self, case: Growth) -> list[tuple[Literal, int]]:
        """Return the addends that subtract a case's growth.

        Where it does not apply, they sum to 0 or more.
        """
        most_bits = sum(8 * size for _, size in case.bytes_if if size > 0)
        changes = [(self._fact(fact), -8 * size) for fact, size in case.bytes_if]
        return [*changes, (self._fact(case.when) ^ 1, most_bits)]

    def _gate(self, gate: Condition, operands: list[Literal]) -> Literal:
        if gate.subject:
            return self._clauses.any_of([self._equals(gate.subject, value) for value in sorted(gate.values)])
        if gate.kind == "not":
            return operands[0] ^ 1
        if gate.kind == "any":
            return self._clauses.any_of(operands)
        return self._clauses.any_of([each ^ 1 for each in operands]) ^ 1

    def _fact(self, fact: Term) -> Literal:
        if (literal := self._facts.get(fact)) is None:
            literal = self._facts[fact] = self._equals(fact, 0) ^ 1
        return literal

    def _equals(self, term: Term, value: int) -> Literal:
        if term.kind == "const":
            return TRUE if term.value == value else FALSE
        if value & term.ones != value or (term.choices and value not in term.choices):
            return FALSE
        if term.kind == "not":
            return self._equals(term.operands[0], 1 - value)
        if term.ones == 1 and value:
            return self._fact(term)
        equalities = self._equalities[term]
        if value not in equalities:
            equalities[value] = self._clauses.new_literal()
            self._undefined.append((term, value))
        return equalities[value]

    def _define_facts(self) -> None:
        """Says what each fact is made of, the nearest first, until the model is large enough."""
        for _ in range(_MOST_FACTS):
            if not self._undefined:
                break
            self._define(*self._undefined.popleft())
        for term, equalities in self._equalities.items():
            if len(equalities) > 1:
                self._clauses.require_at_most_one(list(equalities.values()))
            if term.kind == "parsed" and term.ones == 1:
                for rival in in_order(self._equalities.keys() & term.rivals):
                    self._clauses.require_any(equalities[0], self._equalities[rival][0])

    def _define(self, term: Term, value: int) -> None:
        clauses, equal = self._clauses, self._equalities[term][value]
        match term.kind:
            case "?":
                fact, then, otherwise = term.operands
                for not_taken, arm in ((self._fact(fact) ^ 1, then), (self._fact(fact), otherwise)):
                    arm_is_equal = self._equals(arm, value)
                    clauses.require_any(not_taken, equal ^ 1, arm_is_equal)
                    clauses.require_any(not_taken, equal, arm_is_equal ^ 1)
            case "and":
                clauses.define_as_any(equal, [self._fact(operand) ^ 1 for operand in term.operands])
            case "or":
                clauses.define_as_any(equal ^ 1, [self._fact(operand) for operand in term.operands])
            case "among":
                clauses.define_as_any(
                    equal ^ 1, [self._equals(term.operands[0], v) for v in sorted(term.values)]
                )
            case _ if value:
                self._equals(term, 0)  # which excludes this value, and brings in the term's support
            case _:
                for fact in in_order(term.support - {term}):
                    clauses.require_any(equal, self._fact(fact))
                if term.follows:
                    clauses.require_any(equal, *map(self._fact, term.follows))
