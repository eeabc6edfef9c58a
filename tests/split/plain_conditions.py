"""What `_circuit.c` does, in Python that is too slow for long programs."""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import NamedTuple

from tasuki.split.dataflow import NO_FACTS, Facts, Term, in_order

FEW_GATES, MOST_GATES = 16, 48
ZERO = frozenset({0})


class Gate(NamedTuple):
    kind: str
    operands: frozenset["Gate"] = frozenset()
    subject: Term | None = None
    values: frozenset[int] = frozenset()

    @property
    def size(self) -> int:
        return max(1, len(self.values), sum(operand.size for operand in self.operands))


ALWAYS, NEVER = Gate("all"), Gate("any")


def negation(gate: Gate) -> Gate:
    if gate in (ALWAYS, NEVER):
        return NEVER if gate == ALWAYS else ALWAYS
    return next(iter(gate.operands)) if gate.kind == "not" else Gate("not", frozenset({gate}))


def joined(kind: str, gates: Iterable[Gate]) -> Gate:
    absorbing = NEVER if kind == "all" else ALWAYS
    parts = {part for gate in gates for part in (gate.operands if gate.kind == kind else (gate,))}
    if absorbing in parts or any(part.kind == "not" and part.operands <= parts for part in parts):
        return absorbing
    needed = frozenset(part for part in parts if parts.isdisjoint(part.operands))
    return next(iter(needed)) if len(needed) == 1 else Gate(kind, needed)


def all_that_fit(gates: Sequence[Gate]) -> Gate:
    kept: list[Gate] = []
    for gate in sorted((each for each in reversed(gates) if each != ALWAYS), key=lambda each: each.size):
        if gate.size + sum(each.size for each in kept) <= MOST_GATES:
            kept.append(gate)
    return joined("all", kept)


class PlainConditions:
    def __init__(self, stable: frozenset[Term], deciders: Mapping[Term, Facts]) -> None:
        self._stable, self._deciders = stable, deciders
        self._may_be = cache(self._small_answer)

    def may_hold(self, facts: Facts) -> Gate:
        return all_that_fit([self._may_be(fact, ZERO, False) for fact in self._unimplied(facts)])

    def _unimplied(self, facts: Facts) -> list[Term]:
        return in_order(facts.difference(*[fact.support - {fact} for fact in facts & self._stable]))

    def _has_headers(self, facts: Facts) -> Gate:
        tests = (Gate("test", subject=fact, values=ZERO) for fact in self._unimplied(facts & self._stable))
        return joined("all", map(negation, tests))

    def _by_support(self, term: Term, values: frozenset[int], among: bool) -> Gate:
        return ALWAYS if (0 in values) == among else self._has_headers(term.support)

    def _small_answer(self, term: Term, values: frozenset[int], among: bool) -> Gate:
        """Return a gate that holds wherever the term is among the values or, unless `among`, outside them."""
        if term.ones == 1 and term.kind != "const" and values != ZERO:
            values, among = ZERO if (0 in values) != (1 in values) else frozenset(), among != (1 in values)
        answers = (self._answer(term, values, among), self._by_support(term, values, among), ALWAYS)
        return next(each for each in answers if each.size <= MOST_GATES)

    def _answer(self, term: Term, values: frozenset[int], among: bool) -> Gate:
        if term.kind == "const" or not values:
            return ALWAYS if (term.value in values) == among else NEVER
        if term in self._stable or term in self._deciders:
            test = Gate("test", subject=term, values=values)
            unsure = negation(self._has_headers(self._deciders.get(term, NO_FACTS)))
            return joined("any", [unsure, test if among else negation(test)])
        if term.kind == "?":
            taken, not_taken = (self._may_be(term.operands[0], ZERO, is_zero) for is_zero in (False, True))
            then, otherwise = (self._may_be(arm, values, among) for arm in term.operands[1:])
            by_arms = joined("any", [then, otherwise])
            exactly = joined("any", [joined("all", [taken, then]), joined("all", [not_taken, otherwise])])
            return by_arms if exactly.size > (MOST_GATES if by_arms == ALWAYS else FEW_GATES) else exactly
        if term.kind in ("and", "or") and values == ZERO:
            parts = [self._may_be(operand, ZERO, among) for operand in term.operands]
            return joined("any", parts) if (term.kind == "and") == among else all_that_fit(parts)
        if term.kind in ("not", "among") and values == ZERO:
            return self._may_be(term.operands[0], term.values or ZERO, not among)
        return self._by_support(term, values, among)
