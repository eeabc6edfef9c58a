"""Divides all packets into a few classes, so that the search can price a cut by its worst class.

Packets differ in the values that they need and in the room that they have. The classes are the leaves of a
decision tree over the tests in those conditions. A value counts in every class in which it may be needed,
and room only where it is sure.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from tasuki.split.carry.conditions import Condition, gates_of
from tasuki.split.dataflow import Term, all_bits, in_order, validity_facts

_MOST_TESTS = 64
_LEAST_GAIN_BITS = 4
_SHARE_OF_BETTER_BRANCH = 0.01
"""A test that helps only one of its branches may still clear the way for another that helps both."""


class _Outcome(NamedTuple):
    """What a class knows: that the subject is `among` these values or, if that is false, outside them."""

    subject: Term
    values: frozenset[int]
    among: bool


class Truth(NamedTuple):
    """The classes in which a condition is sure to hold, and sure not to, with a bit for each."""

    holds: int
    fails: int


_Class = tuple[_Outcome, ...]


class Classes:
    def __init__(self, classes: Sequence[_Class]) -> None:
        self.every = all_bits(len(classes))
        self._truth: dict[Condition, Truth] = {}
        self._outcomes: dict[Term, dict[_Outcome, int]] = defaultdict(lambda: defaultdict(int))
        knowing: dict[_Outcome, int] = defaultdict(int)
        for number, known in enumerate(classes):
            for outcome in known:
                knowing[outcome] |= 1 << number
        for outcome, members in knowing.items():
            for implied in _implications(outcome):
                self._outcomes[implied.subject][implied] |= members

    def __len__(self) -> int:
        return self.every.bit_length()

    def truth(self, condition: Condition) -> Truth:
        if (truth := self._truth.get(condition)) is None:
            truth = self._truth[condition] = self._evaluate(condition)
        return truth

    def may_hold(self, condition: Condition) -> int:
        return self.every & ~self.truth(condition).fails

    def _evaluate(self, gate: Condition) -> Truth:
        if gate.subject:
            return self._test(gate.subject, gate.values)
        if gate.kind == "not":
            return Truth(*reversed(self.truth(gate.operands[0])))
        by_all, by_any = self.every, 0
        for holds, fails in map(self.truth, gate.operands):
            by_all &= holds if gate.kind == "all" else fails
            by_any |= fails if gate.kind == "all" else holds
        return Truth(by_all, by_any) if gate.kind == "all" else Truth(by_any, by_all)

    def _test(self, subject: Term, values: frozenset[int]) -> Truth:
        holds = fails = 0
        for (_, known, among), members in self._outcomes.get(subject, {}).items():
            if among and known <= values:
                holds |= members
            elif known.isdisjoint(values) if among else values <= known:
                fails |= members
        # A result or a field is 0 in a packet that lacks a header which it needs.
        for valid in validity_facts(subject.support - {subject}):
            lacking = self._outcomes.get(valid, {}).get(_absent(valid), 0)
            holds, fails = (holds | lacking, fails) if 0 in values else (holds, fails | lacking)
        return Truth(holds & ~fails, fails)


def classify(weights: Mapping[Condition, int], most_classes: int) -> Classes:
    """`weights` are the bits that a packet is short of where each condition holds.

    It keeps dividing the class in which one more test does most for the worse of its two outcomes.
    """
    tests = _weightiest_tests(weights)
    divisions: dict[_Class, tuple[float, Sequence[_Class]]] = {(): _best_division((), tests, weights)}
    while len(divisions) < most_classes:
        parent = max(divisions, key=lambda known: divisions[known][0])
        gain_bits, children = divisions[parent]
        if gain_bits < _LEAST_GAIN_BITS:
            break
        del divisions[parent]
        divisions |= {child: _best_division(child, tests, weights) for child in children}
    return Classes(list(divisions))


def _weightiest_tests(weights: Mapping[Condition, int]) -> list[Condition]:
    bits: Counter[Condition] = Counter()
    for condition, weight in weights.items():
        bits.update({gate: weight for gate in gates_of([condition]) if gate.subject})
    return [test for test, _ in bits.most_common(_MOST_TESTS)]


def _best_division(
    known: _Class, tests: Sequence[Condition], weights: Mapping[Condition, int]
) -> tuple[float, Sequence[_Class]]:
    """The gain in bits and the two classes. All tests are tried at once, as classes of their own."""
    itself = Classes([known])
    trials = [known]
    for test in tests:
        if test.subject and itself.truth(test) == (0, 0):
            trials += [(*known, _Outcome(test.subject, test.values, among)) for among in (True, False)]
    if len(trials) == 1:
        return 0, ()
    classes = Classes(trials)
    relieved = [classes.truth(condition).fails for condition in weights]
    relief_bits = np.array(list(weights.values())) @ _as_matrix(relieved, len(trials))
    gains = (relief_bits[1:] - relief_bits[0]).reshape(-1, 2)
    scores = gains.min(axis=1) + _SHARE_OF_BETTER_BRANCH * gains.max(axis=1)
    best = int(scores.argmax())
    return float(scores[best]), trials[1 + 2 * best : 3 + 2 * best]


def _as_matrix(bitsets: Iterable[int], columns: int) -> "np.typing.NDArray[np.uint8]":
    width = -(-columns // 8)
    packed = np.frombuffer(b"".join(bitset.to_bytes(width, "little") for bitset in bitsets), np.uint8)
    return np.unpackbits(packed.reshape(-1, width), axis=1, count=columns, bitorder="little")


def _absent(valid: Term) -> _Outcome:
    return _Outcome(valid, frozenset({0}), True)


def _implications(outcome: _Outcome) -> list[_Outcome]:
    """The outcome as a set of values if it can be, and what it says of the packet's headers."""
    subject, values, among = outcome
    if not among and (choices := frozenset({0, 1}) if subject.ones == 1 else subject.choices):
        values, among = choices - values, True
    implied = [_Outcome(subject, values, among)]
    if (0 in values) != among:
        for valid in in_order(validity_facts(subject.support)):
            implied.append(_Outcome(valid, frozenset({1}), True))
            implied += map(_absent, in_order(validity_facts(frozenset(valid.rivals))))
    return implied
