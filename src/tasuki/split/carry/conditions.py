"""Conditions that both ends of a link can work out, and that decide what a packet carries over it.

A fact of the program may depend on tables that have not run yet, or on results that do not cross. So a link
uses a weaker *condition*, which holds wherever the fact may hold. It is a circuit of tests on two things:
what every segment's parser finds out anew, and a few narrow values, the *deciders*, that cross ahead of the
others. Both ends run the same circuit on the same bits, so they always agree.

`_circuit.c` finds the circuits. A condition depends only on its facts and the deciders, and not on what else
has been asked. So an edit elsewhere in the program leaves it as it is, to the order of its operands.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Literal

from tasuki.split.carry._circuit import Circuit
from tasuki.split.dataflow import Facts, Term
from tasuki.values.records import Record

_Kind = Literal["all", "any", "not", "test"]
_KINDS: tuple[_Kind, ...] = ("all", "any", "not", "test")
_ALL, _ANY, _NOT, _TEST = range(len(_KINDS))
_ORDER = attrgetter("order")


class Condition(Record, frozen=True, eq=False):
    """A test of whether `subject` is among `values`, or a gate. `all` of nothing always holds.

    `number` is its number in the circuit. Operands are sorted by their `order`, which spells them out.
    """

    number: int
    kind: _Kind
    operands: tuple["Condition", ...] = ()
    subject: Term | None = None
    values: frozenset[int] = frozenset()
    size: int = 1
    subjects: frozenset[Term] = frozenset()
    order: tuple[object, ...] = ()


ALWAYS, NEVER = Condition(0, "all"), Condition(1, "any")


def gates_of(conditions: Iterable[Condition]) -> list[Condition]:
    """List all the gates of these conditions in the order of their first use, operands first."""
    found: dict[Condition, None] = {}

    def add(gates: Iterable[Condition]) -> None:
        for gate in gates:
            if gate not in found:
                add(gate.operands)
                found[gate] = None

    add(conditions)
    return list(found)


class _Gates(dict[int, Condition]):
    """Makes a `Condition` of each gate that is wanted. Most gates are only steps on the way."""

    def __init__(self, circuit: Circuit) -> None:
        super().__init__({ALWAYS.number: ALWAYS, NEVER.number: NEVER})
        self.circuit = circuit

    def __missing__(self, number: int) -> Condition:
        kind, size, numbers, subject, values = self.circuit.describe(number)
        operands = tuple(sorted(map(self.__getitem__, numbers), key=_ORDER))
        order: tuple[object, ...]
        if subject:
            subjects, order = frozenset({subject}), (size, kind, subject.index, sorted(values))
        else:
            subjects = operands[0].subjects.union(*[each.subjects for each in operands[1:]])
            order = (size, kind, *map(_ORDER, operands))
        self[number] = gate = Condition(
            number, _KINDS[kind], operands, subject, values, size, subjects, order
        )
        return gate


class Conditions:
    """Makes the conditions of one link, each only once."""

    def __init__(self, gates: _Gates, context: int) -> None:
        self._gates, self._circuit, self._context = gates, gates.circuit, context

    @classmethod
    def by_headers(cls, stable: frozenset[Term]) -> "Conditions":
        """Go only by the `stable` parsed values, which are the same in every segment."""
        return cls(_Gates(Circuit(stable)), context=0)

    def deciding_by(self, deciders: dict[Term, Facts]) -> "Conditions":
        """Go also by these deciders, each with the headers that a packet needs for its value to be right."""
        return Conditions(self._gates, self._circuit.add_context(deciders))

    def may_hold(self, facts: Facts) -> Condition:
        """Return a condition, as tight as possible, that holds wherever all the facts hold."""
        return self._gates[self._circuit.may_hold(self._context, facts)]

    def one_may_hold(self, cases: Sequence[Facts]) -> Condition:
        """As `may_hold`, for packets of which all the facts of any one case hold."""
        if len(cases) == 1:
            return self.may_hold(cases[0])
        circuit, common = self._circuit, frozenset.intersection(*cases)
        special = circuit.combine(_ANY, [circuit.may_hold(self._context, facts - common) for facts in cases])
        parts = [circuit.may_hold(self._context, common), *[special] * circuit.is_small(special)]
        return self._gates[circuit.combine(_ALL, parts)]

    def negation(self, condition: Condition) -> Condition:
        return self._gates[self._circuit.combine(_NOT, [condition.number])]

    def all_of(self, conditions: Iterable[Condition]) -> Condition:
        return self._gates[self._circuit.combine(_ALL, [each.number for each in conditions])]
