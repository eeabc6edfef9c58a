"""Conditions that both ends of a link can work out, and that decide what a packet carries over it.

A fact of the program may depend on tables that have not run yet, or on results that do not cross. So a
link uses a weaker *condition*, which holds wherever the fact may. It is a circuit of tests on two things:
what every segment's parser finds out anew, and a few narrow values, the *deciders*, that cross in a fixed
place. Both ends run the same circuit on the same bits, so they always agree.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from tasuki.split.dataflow import Facts, Term, in_order

_DEEPEST_TERM = 4
_MOST_GATES = 24
"""Every packet pays for a condition in time, so one that is larger than this is taken to hold."""


@dataclass(frozen=True, slots=True, eq=False)
class Condition:
    """A test of whether `subject` is among `values`, or a gate. `all` of nothing always holds."""

    number: int
    kind: Literal["test", "not", "all", "any"]
    operands: tuple["Condition", ...] = ()
    subject: Term | None = None
    values: frozenset[int] = frozenset()
    size: int = 1


ALWAYS, NEVER = Condition(0, "all"), Condition(1, "any")
_ZERO = frozenset({0})


def gates_of(conditions: Iterable[Condition]) -> list[Condition]:
    """All that they are made of, operands first."""
    found: set[Condition] = set()
    pending = list(conditions)
    while pending:
        if (gate := pending.pop()) not in found:
            found.add(gate)
            pending += gate.operands
    return sorted(found, key=lambda gate: gate.number)


def subjects_of(condition: Condition) -> set[Term]:
    return {gate.subject for gate in gates_of([condition]) if gate.subject}


class Conditions:
    """Makes the conditions of one link, each only once.

    `deciders` gives, for each, the headers that a packet must have for its value to be right.
    `is_stable` says whether a parsed value is the same in every segment.
    """

    def __init__(self, is_stable: Callable[[Term], bool], deciders: Mapping[Term, Facts]) -> None:
        self._is_stable, self._deciders = is_stable, deciders
        self._made: dict[object, Condition] = {}
        self._weakened: dict[tuple[Term, frozenset[int], bool], Condition] = {}

    def may_hold(self, facts: Facts) -> Condition:
        """Holds in every packet of which all the facts hold, and in as few others as can be told."""
        implied = {lesser for fact in facts if self._is_parsed(fact) for lesser in fact.support - {fact}}
        weakened = [self._may_be(fact, _ZERO, among=False, depth=0) for fact in in_order(facts - implied)]
        kept, size = [], 0
        for condition in sorted(weakened, key=lambda condition: (condition.size, -condition.number)):
            if condition is not ALWAYS and size + condition.size <= _MOST_GATES:
                kept.append(condition)
                size += condition.size
        return self.all_of(kept)

    def one_may_hold(self, cases: Sequence[Facts]) -> Condition:
        """As `may_hold`, for packets of which all the facts of any one case hold."""
        common = frozenset.intersection(*cases)
        special = self.any_of([self.may_hold(facts - common) for facts in cases])
        return self.all_of([self.may_hold(common), special if special.size <= _MOST_GATES else ALWAYS])

    def negation(self, condition: Condition) -> Condition:
        if condition in (ALWAYS, NEVER):
            return NEVER if condition is ALWAYS else ALWAYS
        return condition.operands[0] if condition.kind == "not" else self._gate("not", (condition,))

    def all_of(self, conditions: Iterable[Condition]) -> Condition:
        return self._joined("all", conditions, neutral=ALWAYS, absorbing=NEVER)

    def any_of(self, conditions: Iterable[Condition]) -> Condition:
        return self._joined("any", conditions, neutral=NEVER, absorbing=ALWAYS)

    def _is_parsed(self, term: Term) -> bool:
        return term.kind == "parsed" and self._is_stable(term)

    def _may_be(self, term: Term, values: frozenset[int], *, among: bool, depth: int) -> Condition:
        """Holds wherever the term is `among` the values or, if that is false, outside them."""
        if term.kind == "const":
            return ALWAYS if (term.value in values) == among else NEVER
        if term.ones == 1 and values != _ZERO:
            if (0 in values) == (1 in values):
                return ALWAYS if (0 in values) == among else NEVER
            values, among = _ZERO, among == (0 in values)
        if (known := self._weakened.get((term, values, among))) is None:
            known = self._weaken(term, values, among=among, depth=depth)
            known = self._weakened[term, values, among] = known if known.size <= _MOST_GATES else ALWAYS
        return known

    def _weaken(self, term: Term, values: frozenset[int], *, among: bool, depth: int) -> Condition:
        def may_be(operand: Term, wanted: frozenset[int] = _ZERO, *, inside: bool) -> Condition:
            return self._may_be(operand, wanted, among=inside, depth=depth + 1)

        if self._is_parsed(term) or term in self._deciders:
            test = self._test(term, values)
            unsure = self.negation(self.may_hold(self._deciders.get(term, frozenset())))
            return self.any_of([unsure, test if among else self.negation(test)])
        if depth < _DEEPEST_TERM and term.kind == "?":
            fact, then, otherwise = term.operands
            by_then = self.all_of([may_be(fact, inside=False), may_be(then, values, inside=among)])
            by_otherwise = self.all_of([may_be(fact, inside=True), may_be(otherwise, values, inside=among)])
            return self.any_of([by_then, by_otherwise])
        if depth < _DEEPEST_TERM and term.kind in ("and", "or"):
            parts = [may_be(operand, inside=among) for operand in term.operands]
            return self.any_of(parts) if (term.kind == "and") == among else self.all_of(parts)
        if depth < _DEEPEST_TERM and term.kind in ("not", "among"):
            wanted = term.values if term.kind == "among" else _ZERO
            return may_be(term.operands[0], wanted, inside=not among)
        if (0 in values) == among:
            return ALWAYS
        return self.may_hold(frozenset(filter(self._is_parsed, term.support)))

    def _test(self, subject: Term, values: frozenset[int]) -> Condition:
        if (test := self._made.get((subject, values))) is None:
            test = Condition(len(self._made) + 2, "test", (), subject, values, max(1, len(values)))
            self._made[subject, values] = test
        return test

    def _joined(
        self,
        kind: Literal["all", "any"],
        conditions: Iterable[Condition],
        *,
        neutral: Condition,
        absorbing: Condition,
    ) -> Condition:
        parts = set(_flattened(kind, conditions))
        if absorbing in parts or any(part.kind == "not" and part.operands[0] in parts for part in parts):
            return absorbing
        # In "a and (a or b)" the second part says nothing, and so it is in "a or (a and b)".
        needed = [part for part in parts if part.kind == "not" or parts.isdisjoint(part.operands)]
        if len(needed) <= 1:
            return needed[0] if needed else neutral
        return self._gate(kind, tuple(sorted(needed, key=lambda part: part.number)))

    def _gate(self, kind: Literal["not", "all", "any"], operands: tuple[Condition, ...]) -> Condition:
        if (gate := self._made.get((kind, operands))) is None:
            size = sum(operand.size for operand in operands)
            gate = self._made[kind, operands] = Condition(len(self._made) + 2, kind, operands, size=size)
        return gate


def _flattened(kind: str, conditions: Iterable[Condition]) -> Iterator[Condition]:
    for condition in conditions:
        yield from condition.operands if condition.kind == kind else [condition]
