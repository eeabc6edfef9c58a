"""Conditions that both ends of a link can work out, and that decide what a packet carries over it.

A fact of the program may depend on tables that have not run yet, or on results that do not cross. So a link
uses a weaker *condition*, which holds wherever the fact may hold. It is a circuit of tests on two things:
what every segment's parser finds out anew, and a few narrow values, the *deciders*, that cross ahead of the
others. Both ends run the same circuit on the same bits, so they always agree.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import Literal

from tasuki.records import Record
from tasuki.split.dataflow import NO_FACTS, Facts, Term, in_order

_FEW_GATES = 16
"""A condition on a selection that takes more goes by its arms alone, if they say anything."""
_MOST_GATES = 48
"""Conditions cost time for every packet, so a condition with more gates than this is assumed to hold."""


class Condition(Record, frozen=True, eq=False):
    """A test of whether `subject` is among `values`, or a gate. `all` of nothing always holds."""

    number: int
    kind: Literal["test", "not", "all", "any"]
    operands: tuple["Condition", ...] = ()
    subject: Term | None = None
    values: frozenset[int] = frozenset()
    size: int = 1
    subjects: frozenset[Term] = frozenset()


ALWAYS, NEVER = Condition(0, "all"), Condition(1, "any")
_ZERO, _NO_VALUES = frozenset({0}), frozenset[int]()
_NUMBER = attrgetter("number")


_Question = tuple[Term, frozenset[int], bool]
"""Whether the term is among the values or, if the last is false, outside them."""


def _asking(term: Term, values: frozenset[int], *, among: bool) -> _Question:
    """Of a fact, only 0 is asked about, or else no value at all."""
    if term.ones != 1 or term.kind == "const" or values == _ZERO:
        return term, values, among
    return term, _ZERO if (0 in values) != (1 in values) else frozenset(), among != (1 in values)


def _smallest_first(condition: Condition) -> tuple[int, int]:
    return condition.size, -condition.number


def gates_of(conditions: Iterable[Condition]) -> list[Condition]:
    """List all the gates of these conditions, operands first.

    Gates of two `Conditions` can have the same number. They keep the order in which they are found, so that a
    segment comes out the same each time.
    """
    found: dict[Condition, None] = {}
    pending = list(conditions)
    while pending:
        if (gate := pending.pop()) not in found:
            found[gate] = None
            pending += gate.operands
    return sorted(found, key=_NUMBER)


class Conditions:
    """Makes the conditions of one link, each only once.

    `is_stable` says whether a parsed value is the same in every segment. Each decider is given with the
    headers that a packet must have for its value to be right.
    """

    def __init__(self, is_stable: Callable[[Term], bool]) -> None:
        self._is_stable = is_stable
        self._deciders: Mapping[Term, Facts] = {}
        self._made: dict[object, Condition] = {}
        self._answers: dict[_Question, Condition] = {}
        self._weakened: dict[Facts | tuple[Facts, ...], Condition] = {}

    def deciding_by(self, deciders: Mapping[Term, Facts]) -> "Conditions":
        """Return a `Conditions` that uses these deciders, and shares the gates made so far.

        If the deciders are a subset of the present ones, it also keeps the cached answers that used only that
        subset.
        """
        other = Conditions(self._is_stable)
        other._deciders, other._made = deciders, dict(self._made)
        if deciders.keys() <= self._deciders.keys():
            lost = self._deciders.keys() - deciders.keys()
            other._answers = {
                q: answer for q, answer in self._answers.items() if lost.isdisjoint(answer.subjects)
            }
        return other

    def may_hold(self, facts: Facts) -> Condition:
        """Return a condition, as tight as possible, that holds wherever all the facts hold."""
        if (condition := self._weakened.get(facts)) is None:
            parsed = [fact for fact in facts if fact.kind == "parsed" and self._is_stable(fact)]
            asked = [
                (f, _ZERO, False) for f in in_order(facts.difference(*[f.support - {f} for f in parsed]))
            ]
            known = self._answers.get
            condition = self._all_that_fit([known(question) or self._may_be(question) for question in asked])
            self._weakened[facts] = condition
        return condition

    def _all_that_fit(self, conditions: Iterable[Condition]) -> Condition:
        """AND the conditions, the smallest first, leaving out any that would exceed `_MOST_GATES`."""
        kept, size = [], 0
        for condition in sorted([each for each in conditions if each is not ALWAYS], key=_smallest_first):
            if size + condition.size <= _MOST_GATES:
                kept.append(condition)
                size += condition.size
        return self.all_of(kept)

    def one_may_hold(self, cases: Sequence[Facts]) -> Condition:
        """As `may_hold`, for packets of which all the facts of any one case hold."""
        if (condition := self._weakened.get(cases := tuple(cases))) is None:
            common = frozenset.intersection(*cases)
            special = self.any_of([self.may_hold(facts - common) for facts in cases]) if cases[1:] else ALWAYS
            condition = self.all_of(
                [self.may_hold(common), special if special.size <= _MOST_GATES else ALWAYS]
            )
            self._weakened[cases] = condition
        return condition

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

    def _may_be(self, asked: _Question) -> Condition:
        """Holds wherever the answer is yes. Questions about a term's operands are answered first."""
        answers = self._answers
        pending = [] if asked in answers else [(asked, self._parts(asked))]
        while pending:
            question, parts = pending[-1]
            for part in parts:
                if part not in answers:
                    pending.append((part, self._parts(part)))
                    break
            else:
                answer = self._answer(question, [*map(answers.__getitem__, parts)])
                answers[question] = answer if answer.size <= _MOST_GATES else self._by_support(question)
                pending.pop()
        return answers[asked]

    def _parts(self, question: _Question) -> list[_Question]:
        """List the questions about the term's operands that decide this question."""
        term, values, among = question
        if term in self._deciders or not values:
            return []
        match term.kind:
            case "?":
                fact, then, otherwise = term.operands
                by_then = [(fact, _ZERO, False), _asking(then, values, among=among)]
                return [*by_then, (fact, _ZERO, True), _asking(otherwise, values, among=among)]
            case "and" | "or" if values == _ZERO:
                return [(operand, _ZERO, among) for operand in term.operands]
            case "not" | "among" if values == _ZERO:
                return [_asking(term.operands[0], term.values or _ZERO, among=not among)]
        return []

    def _answer(self, question: _Question, parts: list[Condition]) -> Condition:
        term, values, among = question
        if term.kind == "const" or not values:
            return ALWAYS if (term.value in values) == among else NEVER
        if self._is_parsed(term) or term in self._deciders:
            test = self._test(term, values)
            unsure = self.negation(self._has_headers(self._deciders.get(term, NO_FACTS)))
            return self.any_of([unsure, test if among else self.negation(test)])
        if not parts:
            return self._by_support(question)
        if term.kind == "?":
            by_arms = self.any_of([parts[1], parts[3]])
            exactly = self.any_of([self.all_of(parts[:2]), self.all_of(parts[2:])])
            is_simpler = exactly.size > _MOST_GATES or (exactly.size > _FEW_GATES and by_arms is not ALWAYS)
            return by_arms if is_simpler else exactly
        if (term.kind == "and") == among:
            return self.any_of(parts)
        return self._all_that_fit(parts)

    def _by_support(self, question: _Question) -> Condition:
        """Answer from the term's support alone: the term is 0 in a packet that lacks certain headers."""
        term, values, among = question
        return ALWAYS if (0 in values) == among else self._has_headers(term.support)

    def _has_headers(self, facts: Facts) -> Condition:
        """Return a test of the facts that the parser decides, without those that other facts imply."""
        parsed = {fact for fact in facts if fact.kind == "parsed" and self._is_stable(fact)}
        implied = {lesser for fact in parsed for lesser in fact.support - {fact}}
        return self.all_of([self.negation(self._test(fact, _ZERO)) for fact in in_order(parsed - implied)])

    def _test(self, subject: Term, values: frozenset[int]) -> Condition:
        if (test := self._made.get((subject, values))) is None:
            size, subjects = max(1, len(values)), frozenset({subject})
            test = Condition(len(self._made) + 2, "test", (), subject, values, size, subjects)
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
        parts: set[Condition] = set()
        for condition in conditions:
            if condition is absorbing:
                return absorbing
            if condition.kind == kind:
                parts.update(condition.operands)
            else:
                parts.add(condition)
        if len(parts) <= 1:
            return parts.pop() if parts else neutral
        needed = []
        for part in parts:
            # In "a and (a or b)" the second part says nothing, and so it is in "a or (a and b)".
            if parts.isdisjoint(part.operands):
                needed.append(part)
            elif part.kind == "not":
                return absorbing
        if len(needed) <= 1:
            return needed[0] if needed else neutral
        needed.sort(key=_NUMBER)
        return self._gate(kind, tuple(needed))

    def _gate(self, kind: Literal["not", "all", "any"], operands: tuple[Condition, ...]) -> Condition:
        if (gate := self._made.get((kind, operands))) is None:
            size, subjects = 0, operands[-1].subjects
            for operand in operands:
                size += operand.size
                subjects = subjects if operand.subjects <= subjects else subjects | operand.subjects
            gate = Condition(len(self._made) + 2, kind, operands, None, _NO_VALUES, size, subjects)
            self._made[kind, operands] = gate
        return gate
