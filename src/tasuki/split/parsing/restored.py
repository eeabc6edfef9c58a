"""Fields that steer the parser and differ from switch to switch, so that every cut must carry them."""

from collections.abc import Sequence
from dataclasses import dataclass

from tasuki import p4

_MOST_TESTS = 4
_WIDEST_TESTED_BITS = 9


@dataclass(frozen=True, slots=True)
class Restored:
    """With `tests`, only their outcomes cross, and a later parser sees some value that has the same."""

    field: p4.Field
    field_bits: int
    tests: tuple[p4.Masked, ...] = ()

    @property
    def bits(self) -> int:
        return len(self.tests) or self.field_bits

    def sent(self) -> p4.Expression:
        sent: p4.Expression = p4.Const(0) if self.tests else self.field
        for position, test in enumerate(self.tests):
            outcome = p4.op("==", p4.op("&", self.field, test.mask), test.value)
            sent = p4.op("|", sent, p4.op("<<", outcome, position))
        return sent

    def received(self, sent: p4.Field) -> p4.Expression:
        if not self.tests:
            return sent
        stand_ins = {self._outcomes(value): value for value in reversed(range(1 << self.field_bits))}
        value: p4.Expression = p4.Const(0)
        for outcomes, stand_in in sorted(stand_ins.items()):
            value = p4.op("?", p4.op("==", sent, outcomes), stand_in, value)
        return value

    def _outcomes(self, value: int) -> int:
        return sum(test.matches(value) << position for position, test in enumerate(self.tests))


def by_its_tests(field: p4.Field, bits: int, states: Sequence[p4.ParserState]) -> Restored:
    """For a field that steers only as a select key. It crosses whole where the tests are many."""
    matches = (
        match
        for state in states
        for case in state.cases
        for key, match in zip(state.keys, case.match, strict=True)
        if key == field
    )
    tests = tuple(dict.fromkeys(matches))
    return Restored(field, bits, tests if len(tests) <= _MOST_TESTS and bits <= _WIDEST_TESTED_BITS else ())
