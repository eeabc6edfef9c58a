"""Draws imaginary packets, and follows which headers each has on its way through the program.

The search must price a cut in a microsecond, so it cannot ask for the worst packet as a layout does. It
evaluates these samples instead, which are its classes of packet. A sample fixes the facts about headers:
which headers the packet arrived with, and which tables added or removed one. Any other fact is taken to hold.
Drawing misses rare packets, so the worst packets of real layouts are added as the search finds them.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from operator import or_
from random import Random

import numpy as np
from numpy.typing import NDArray

from tasuki import p4
from tasuki.split.carry.worst_case import Packet
from tasuki.split.dataflow import (
    EXITED,
    Dataflow,
    Facts,
    Term,
    Unit,
    all_bits,
    clash,
    in_order,
    validity_facts,
)

_SHAPES = 128
_SAMPLES_OF_EACH = 16
_SHARES_THAT_DO_NOTHING = (0.1, 0.3, 0.6, 0.9)
"""The shares of tables that do nothing in a sample. With a high share, a packet gets far."""
_GENERATIONS = 4
_MUTATION = 0.12
_SAMPLES_OF_A_PACKET = 8
_VARIATION = 0.05
_LEAST_WIDE_BITS = 64
_LOW_BITS = 0xFFFFFFFF
_NARROW_BITS = 0x7F
_OPEN = -1

_Column = NDArray[np.int64]
"""A term's value in each sample. A narrow term's values are single bytes, which is many times faster."""


class PacketSamples:
    """A set of samples is an integer with a bit for each. `added` has the set for each packet of `add`."""

    def __init__(self, flow: Dataflow, facts: Sequence[Term]) -> None:
        self._flow, self._random = flow, np.random.default_rng(0)
        shapes = _shapes(flow)
        repeats = _SAMPLES_OF_EACH * _SHAPES // len(shapes) if flow.validities else 1
        self._shapes, self._size = shapes, len(shapes) * repeats
        self._idleness = self._random.choice(_SHARES_THAT_DO_NOTHING, self._size)

        self._facts = facts
        self._columns: dict[Term, _Column] = {}
        self._draws: dict[Term, _Column] = {}
        cone, tested = _cone_of(facts)
        self._cone, self._drawn_size = cone, self._size
        self._followed = set(filter(_is_followed, cone))
        self._evaluate(cone, tested, parents=None)
        for _ in range(_GENERATIONS if flow.validities else 0):
            self._evaluate(cone, tested, parents=self._rarest(facts))
        self._settle_facts()

    def add(self, packets: Sequence[Packet]) -> None:
        """Add a few samples for each packet: the packet itself, and variants that differ in some draws.

        What a packet leaves open is taken from earlier samples with the same headers.
        """
        parents = np.concatenate([self._most_like(packet) for packet in packets])
        is_variant = np.arange(len(parents)) % _SAMPLES_OF_A_PACKET > 0
        earlier, self._columns = self._columns, {}
        for term in self._cone:
            values = [packet[term] & _LOW_BITS if term in packet else _OPEN for packet in packets]
            given = np.repeat(np.array(values, np.int64), _SAMPLES_OF_A_PACKET)
            if _is_followed(term):
                self._columns[term] = np.where(is_variant | (given == _OPEN), self._computed(term), given)
            elif term in self._draws:
                varies = is_variant & (self._random.random(len(parents)) < _VARIATION)
                drawn = np.where(varies | (given == _OPEN), earlier[term][parents], given)
                self._columns[term] = np.where(self._possible(term), drawn, 0)
            else:
                self._columns[term] = np.where(given == _OPEN, earlier[term][parents], given)
        self._columns = {term: np.append(earlier[term], self._columns[term]) for term in self._cone}
        self._size += len(parents)
        self._settle_facts()

    def _most_like(self, packet: Packet) -> _Column:
        """Choose some samples whose headers on arrival are nearest to the packet's."""
        distance = self._random.random(self._size)
        for term, value in packet.items():
            if _header_of(term) and term in self._columns:
                distance += self._columns[term] != value
        return np.resize(np.argsort(distance), _SAMPLES_OF_A_PACKET)

    def _settle_facts(self) -> None:
        facts = self._facts
        truth = np.array([self._columns[fact] for fact in facts], bool).reshape(len(facts), self._size)
        drawn = np.ascontiguousarray(truth.T[: self._drawn_size])
        distinct = sorted({row.tobytes(): number for number, row in enumerate(drawn)}.values())
        firsts = range(len(distinct), len(distinct) + self._size - self._drawn_size, _SAMPLES_OF_A_PACKET)
        self.added = [all_bits(_SAMPLES_OF_A_PACKET) << first for first in firsts]
        distinct += range(self._drawn_size, self._size)
        self.count, self.every = len(distinct), (1 << len(distinct)) - 1
        self._truth = dict(zip(facts, truth.take(distinct, axis=1), strict=True))
        self._holds = {fact: as_set(truth) for fact, truth in self._truth.items()}
        self._holds |= {f.opposite: self.every & ~self._holds[f] for f in facts if f.opposite}
        self.settled = frozenset(self._holds)

    def where(self, facts: Facts) -> int:
        """The samples in which all of the facts may hold."""
        found = self.every
        for fact in facts & self.settled:
            found &= self._holds[fact]
        return found

    def total(self, amounts: Iterable[tuple[Term, int]]) -> _Column:
        """For each sample, the sum of the amounts whose facts, which it must settle, hold in it."""
        total = np.zeros(self.count, np.int64)
        for fact, amount in amounts:
            total += amount * (fact.value if fact.kind == "const" else self._truth[fact])
        return total

    def _rarest(self, facts: Sequence[Term]) -> _Column:
        """Choose for each sample a parent of the same shape.

        For half of the samples that is the sample itself. For the rest it is one of the few samples in which
        the most rare facts hold.
        """
        truth = np.array([self._columns[fact] for fact in facts], bool)
        rarity = np.einsum("f,fs->s", (1.0 + truth.sum(axis=1)) ** -0.5, truth)
        by_shape = np.arange(self._size).reshape(-1, len(self._shapes))
        ranked = np.take_along_axis(by_shape, np.argsort(-rarity[by_shape], axis=0, kind="stable"), axis=0)
        replaced = ranked[len(ranked) // 2 :]
        rows = self._random.integers(0, max(1, len(ranked) // 8), replaced.shape)
        parents = np.arange(self._size)
        parents[replaced] = np.take_along_axis(ranked, rows, axis=0)
        return parents

    def _evaluate(
        self, cone: Sequence[Term], tested: Mapping[Term, set[int]], parents: _Column | None
    ) -> None:
        """A sample that has another for its parent draws only a few things anew, and so gets farther."""
        is_child = parents != np.arange(self._size) if parents is not None else False
        for term in cone:
            if term in self._followed:
                self._columns[term] = self._computed(term)
            elif parents is not None and term not in self._draws:
                continue
            elif term.kind == "const" or _is_exit(term):
                self._columns[term] = np.full(self._size, term.value & _LOW_BITS)
            elif (header := _header_of(term)) in self._flow.parser_facts.contexts:
                self._columns[term] = np.resize([int(header in shape) for shape in self._shapes], self._size)
            else:
                drawn = self._drawn(term, tested[term])
                if parents is not None:
                    mutates = is_child & (self._random.random(self._size) < _MUTATION)
                    drawn = np.where(mutates, drawn, self._draws[term][parents])
                self._draws[term], self._columns[term] = drawn, drawn * self._possible(term)
            if 0 <= term.ones <= _NARROW_BITS and self._columns[term].itemsize > 1:
                self._columns[term] = self._columns[term].astype(np.int8)

    def _computed(self, term: Term) -> _Column:
        operands = [*map(self._columns.__getitem__, term.operands)]
        match term.kind:
            case "?":
                chosen: _Column = operands[2] + operands[0] * (operands[1] - operands[2])
                return chosen
            case "among":
                equal: _Column = reduce(or_, [operands[0] == value & _LOW_BITS for value in term.values])
                return equal.view(np.int8)
            case "not":
                return 1 - operands[0]
            case "and" | "&":
                return operands[0] & operands[1]
            case _:
                return operands[0] | operands[1]

    def _drawn(self, term: Term, tested: set[int]) -> _Column:
        values = [value & term.ones & _LOW_BITS for value in sorted(term.choices or tested - {0} or {1, 2})]
        column: _Column = np.array(values)[self._random.integers(0, len(values), self._size)]
        column *= self._random.random(self._size) >= (self._idleness if term.kind == "result" else 0.3)
        return column

    def _possible(self, term: Term) -> _Column | int:
        """Where the packet has the headers without which the term is 0."""
        possible: _Column | int = 1
        for valid in validity_facts(term.support - {term}):
            possible = possible & self._columns.get(valid, 1)
        return possible


def _cone_of(facts: Iterable[Term]) -> tuple[list[Term], dict[Term, set[int]]]:
    """Return the terms that the facts depend on, validities first, and the values that each is tested for."""
    cone: set[Term] = set()
    tested: dict[Term, set[int]] = defaultdict(set)
    pending = list(facts)
    while pending:
        if (term := pending.pop()) not in cone:
            cone.add(term)
            pending += term.operands if _is_followed(term) else validity_facts(term.support)
            if term.kind == "among":
                tested[term.operands[0]] |= term.values
    return sorted(in_order(cone), key=lambda term: not _header_of(term)), tested


def _header_of(term: Term) -> str | None:
    """The header whose validity on arrival the term is, if it is that."""
    return term.source.header if term.source and term.source.name == p4.VALID else None


def _is_followed(term: Term) -> bool:
    return term.kind in ("?", "among", "not", "and", "or", "&", "|") and not _is_exit(term)


def _is_exit(term: Term) -> bool:
    """Say whether a term marks an exit. No sample exits, since that only ends a packet's changes early."""
    return term.label == str(EXITED)


def facts_about_headers(flow: Dataflow) -> list[Term]:
    """Where each header is valid and has come from, and the actions that change that or choose much."""
    headers = (name for name, header in flow.program.headers.items() if not header.metadata)
    facts = {*(flow.parsed[p4.valid(name)] for name in headers), *flow.validities}
    facts.update(fact for growth in flow.departure.growth for fact, _ in growth.bytes_if)
    for unit in flow.units:
        facts.update(_choices_between_wide_results(unit))
        if any(field.name == p4.VALID for field in p4.writes(unit.table, flow.program)):
            facts.update(
                test for result in unit.results if result.choices for test in flow.terms.tests_of(result)
            )
    return in_order(fact for fact in facts if fact.kind != "const")


def _choices_between_wide_results(unit: Unit) -> set[Term]:
    """The facts that say which action ran, of a table whose actions yield different wide results."""
    wide = [result for result in unit.results if result.ones.bit_length() >= _LEAST_WIDE_BITS]
    rivals = (one for one in wide if any(clash(one.support, other.support) for other in wide))
    return {fact for result in rivals for fact in result.support if fact.origins == result.origins}


def _shapes(flow: Dataflow) -> list[frozenset[str]]:
    """Sets of headers that a packet can arrive with. Each header is the last in as many as any other."""
    contexts, random = flow.parser_facts.contexts, Random(0)
    shapes = {frozenset[str](): None}
    for header in sorted(contexts) * (_SHAPES // max(1, len(contexts)) + 1):
        shape: set[str] = set()
        earlier: str | None = header
        while earlier and earlier not in shape:
            shape.add(earlier)
            earlier = random.choice(sorted(contexts[earlier].latest, key=str))
        shapes[frozenset(shape)] = None
    return list(shapes)


def as_set(truth: NDArray[np.bool_]) -> int:
    return int.from_bytes(np.packbits(truth, bitorder="little").tobytes(), "little")
