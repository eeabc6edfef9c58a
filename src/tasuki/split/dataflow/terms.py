"""Values as expressions over what the parser and the tables yield. Equal expressions are one object.

A term never changes, so it can be computed wherever its operands are at hand, as often as is useful.
That is what frees tables from the source's order, and lets a cut carry a value's inputs in its place.
"""

from collections.abc import Hashable, Iterable, Set
from operator import attrgetter
from typing import Literal

from msgspec import Struct

from tasuki import p4
from tasuki.p4.limits import MAX_FIELD_BITS

Leaf = Literal["const", "parsed", "arrival", "result", "param", "local"]
Kind = Leaf | p4.Operator | Literal["among"]
Facts = frozenset["Term"]

NO_FACTS: Facts = frozenset()
UNBOUNDED = -1
_INDEX = attrgetter("index")
_MOST_CHOICES = 64
_LARGEST_PLAIN_SHIFT = 1 << 12
_ARITHMETIC = frozenset({"+", "-", "&", "|", "^"})
_GLUE = p4.GLUE_OPERATORS | {"among"}
_TESTS = p4.COMPARISONS | p4.CONNECTIVES | {"among"}


class Term(Struct, eq=False):
    """A constant, a leaf, or an operator on earlier terms. `among` tests its operand against `values`.

    The leaves are a field as the parser leaves it, which every segment can read anew (`parsed`) or
    only the first (`arrival`); what a table yields (`result`); an action's argument (`param`); and a
    clock or a queue of the switch that runs it (`local`).

    ones: the bits that may be set, or `UNBOUNDED`. A term whose `ones` is 1 is a *fact* where it is 1.
    support: facts that hold whenever this term is not 0.
    rivals: facts that never hold together with this one.
    follows: for what the parser finds, the validities of which one holds whenever this term is not 0.
    choices: every value that it can take, where these are few.
    origins: the set of units whose results it is made of, as bits.
    glue: whether a table that takes no stage can compute it.
    portable: whether glue or a conditional can, so that it needs no table of its own.
    """

    index: int
    kind: Kind
    ones: int
    operands: tuple["Term", ...] = ()
    support: Facts = NO_FACTS
    origins: int = 0
    has_params: bool = False
    glue: bool = True
    portable: bool = True
    value: int = 0
    values: frozenset[int] = frozenset()
    source: p4.Field | None = None
    rivals: Set["Term"] = NO_FACTS
    follows: tuple["Term", ...] = ()
    choices: frozenset[int] | None = None
    opposite: "Term | None" = None
    label: str = ""
    site: str = ""

    @property
    def description(self) -> str:
        """The field that first held it in the source, or else the nearest such that it is made of."""
        term = self
        while not term.label and term.operands:
            term = max(term.operands, key=lambda operand: (operand.kind != "const", operand.origins))
        return term.label if term is self else f"part of {term.label or 'an expression'}"

    def __repr__(self) -> str:
        return f"<{self.index} {self.kind} {self.label or self.value}>"


def all_bits(bits: int) -> int:
    return (1 << bits) - 1


def in_order(terms: Iterable[Term]) -> list[Term]:
    """Operands before their users. Sets of terms have no stable order of their own."""
    return sorted(terms, key=_INDEX)


def validity_facts(facts: Facts) -> Facts:
    """Select the facts that say that the packet arrived with some header."""
    return frozenset([fact for fact in facts if fact.source and fact.source.name == p4.VALID])


def clash(some: Facts, others: Facts) -> bool:
    """Whether no packet satisfies both."""
    if len(some) > len(others):  # Rivalry is mutual.
        some, others = others, some
    for fact in some:  # noqa: SIM110 (a generator takes twice as long)
        if not others.isdisjoint(fact.rivals):
            return True
    return False


def assuming(term: Term, facts: Facts) -> Term:
    """The term, less the outer selections that the facts decide.

    It does not look inside a term that a field once held. Otherwise one reader would use the whole term and
    another its parts, and a cut would carry both.
    """
    while term.kind == "?" and not term.label:
        condition, then, otherwise = term.operands
        if implied(condition, facts):
            term = then
        elif clash(condition.support, facts):
            term = otherwise
        else:
            break
    return term


def implied(fact: Term, facts: Facts) -> bool:
    if fact in facts or fact.kind != "and":
        return fact in facts
    pending = [*fact.operands]
    while pending:
        if (part := pending.pop()) not in facts:
            if part.kind != "and":
                return False
            pending += part.operands
    return True


class Terms:
    """Makes terms, simplified, and each only once."""

    def __init__(self) -> None:
        self.count = 0
        self._known: dict[Hashable, Term] = {}
        self._tests_of: dict[Term, list[Term]] = {}
        self.false, self.true = self.const(0), self.const(1)

    def leaf(self, kind: Kind, ones: int, support: Facts = NO_FACTS) -> Term:
        """A new term, unlike any other."""
        term = Term(self.count, kind, ones, (), support)
        self.count += 1
        if ones == 1 and kind != "const":
            term.support |= {term}
        return term

    def const(self, value: int) -> Term:
        if (term := self._known.get(value)) is None:
            term = self._known[value] = self.leaf("const", value if value >= 0 else UNBOUNDED)
            term.value, term.choices, term.portable = value, frozenset({value}), value >= 0
        return term

    def param(self, position: int, ones: int) -> Term:
        if (term := self._known.get(("param", position, ones))) is None:
            term = self._known["param", position, ones] = self.leaf("param", ones)
            term.value, term.has_params, term.portable = position, True, False
        return term

    def apply(self, operator: p4.Operator, *operands: Term) -> Term:
        first, last = operands[0], operands[-1]
        if operator in _ARITHMETIC and first.kind != "const":
            if last.kind != "const":
                return self._make(operator, operands)
            if operator == "&":
                return self.mask(first, last.value)
        if first.kind == "const" and all(operand.kind == "const" for operand in operands):
            value = p4.apply_operator(operator, *(operand.value for operand in operands))
            # A segment could not be loaded with a constant that is wider than any field.
            return (
                self.const(value) if value.bit_length() <= MAX_FIELD_BITS else self._make(operator, operands)
            )
        match operator:
            case "?":
                return self.select(self.truth(first), operands[1], last)
            case "not":
                return self.negate(self.truth(first))
            case "and":
                return self.both(self.truth(first), self.truth(last))
            case "or":
                return self.either(self.truth(first), self.truth(last))
            case "==" | "!=" if "const" in (first.kind, last.kind):
                subject, known = (last, first) if first.kind == "const" else (first, last)
                equal = self.among(subject, [known.value])
                return equal if operator == "==" else self.negate(equal)
            case "<" | "<=" | ">" | ">=" if (outcome := _by_ranges(operator, first, last)) is not None:
                return self.const(outcome)
            case "&" if "const" in (first.kind, last.kind):
                return self.mask(last, first.value) if first.kind == "const" else self.mask(first, last.value)
            case "+" | "|" | "^" if first is self.false:
                return last
            case "+" | "-" | "|" | "^" | "<<" | ">>" if last is self.false:
                return first
        return self._make(operator, operands)

    def mask(self, term: Term, bits: int) -> Term:
        if term.kind == "const":
            return self.const(term.value & bits)
        if term.ones & bits == term.ones:
            return term
        return self._make("&", (term, self.const(term.ones & bits)))

    def truth(self, term: Term) -> Term:
        """The fact that the term is not 0."""
        if term.ones == 1 and (term.portable or term.kind in _TESTS):
            return term
        return self.negate(self.among(term, [0]))

    def among(self, term: Term, wanted: Iterable[int]) -> Term:
        values = frozenset([v for v in wanted if v & term.ones == v and v in (term.choices or (v,))])
        if not values or values == term.choices or (term.ones == 1 and len(values) == 2):
            return self.const(bool(values))
        if term.ones == 1 and term.portable:
            return term if 1 in values else self.negate(term)
        if (test := self._known.get((term, values))) is None:
            test = self._known[term, values] = self._new("among", (term,))
            test.values = values
            if 0 not in values:
                test.support |= term.support
            for other in self._tests_of.setdefault(term, []):
                if values.isdisjoint(other.values):
                    make_rivals(test, other)
            self._tests_of[term].append(test)
        return test

    def tests_of(self, term: Term) -> list[Term]:
        """The facts that have been made of which values the term is among."""
        return [term] if term.ones == 1 else self._tests_of.get(term, [])

    def negate(self, fact: Term) -> Term:
        if fact.kind == "const":
            return self.const(1 - fact.value)
        if fact.opposite is None:
            fact.opposite = self._new("not", (fact,))
            fact.opposite.opposite = fact
            make_rivals(fact, fact.opposite)
            if fact.kind == "among" and 0 in fact.values:
                fact.opposite.support |= fact.operands[0].support
            for operand in fact.operands if fact.kind == "or" else ():
                if operand.opposite or operand.kind != "or":  # which bounds the recursion
                    fact.opposite.support |= self.negate(operand).support
        return fact.opposite

    def both(self, first: Term, second: Term) -> Term:
        if first is self.false or second is self.false or clash(first.support, second.support):
            return self.false
        if first is self.true or implied(first, second.support):
            return second
        if second is self.true or implied(second, first.support):
            return first
        return self._make("and", (first, second))

    def either(self, first: Term, second: Term) -> Term:
        if first is self.true or second is self.true or first is second.opposite:
            return self.true
        if first is self.false or second in first.support:
            return second
        if second is self.false or first in second.support:
            return first
        return self._make("or", (first, second))

    def select(self, fact: Term, then: Term, otherwise: Term) -> Term:
        if fact.kind == "const":
            return then if fact.value else otherwise
        then = assuming(then, fact.support)
        if then is otherwise or self._differs_only_where(fact, then, otherwise):
            return then
        opposite = self.negate(fact)
        otherwise = assuming(otherwise, opposite.support)
        if self._differs_only_where(opposite, otherwise, then):
            return otherwise
        if 0 <= then.ones | otherwise.ones <= 1 and then.portable and otherwise.portable:
            if then.kind == "const":
                return self.either(fact, otherwise) if then.value else self.both(opposite, otherwise)
            if otherwise.kind == "const":
                return self.either(opposite, then) if otherwise.value else self.both(fact, then)
        return self._make("?", (fact, then, otherwise))

    def _differs_only_where(self, fact: Term, term: Term, usual: Term) -> bool:
        """Whether `term` equals `usual` in every packet in which the fact does not hold."""
        while term is not usual:
            if usual is self.false and implied(fact, term.support):
                return True
            if term.kind != "?" or not implied(fact, term.operands[0].support):
                return False
            term = term.operands[2]
        return True

    def _make(self, kind: p4.Operator, operands: tuple[Term, ...]) -> Term:
        if (term := self._known.get((kind, operands))) is None:
            term = self._new(kind, operands)
            term = self._known[kind, operands] = term if term.ones else self.false
        return term

    def _new(self, kind: Kind, operands: tuple[Term, ...]) -> Term:
        ones = _ones(kind, operands)
        origins, has_params, glue = 0, False, kind in _GLUE and ones != UNBOUNDED
        for operand in operands:
            origins |= operand.origins
            has_params = has_params or operand.has_params
            glue = glue and operand.portable
        portable = glue or (kind in _TESTS and not has_params)
        term = Term(
            self.count, kind, ones, operands, _support(kind, operands), origins, has_params, glue, portable
        )
        self.count += 1
        if ones == 1:
            term.support |= {term}
        if kind == "?" and (some := operands[1].choices) and (others := operands[2].choices):
            term.choices = some | others if len(some | others) <= _MOST_CHOICES else None
        return term


def make_rivals(fact: Term, other: Term) -> None:
    for one, rival in ((fact, other), (other, fact)):
        if isinstance(one.rivals, set):
            one.rivals.add(rival)
        else:
            one.rivals = {rival}


def _by_ranges(comparison: p4.Operator, first: Term, last: Term) -> int | None:
    """The outcome of a comparison, if the least and the most that its operands can be settle it."""
    if UNBOUNDED in (first.ones, last.ones):
        return None
    least_first, least_last = (term.value if term.kind == "const" else 0 for term in (first, last))
    at_one_end = p4.apply_operator(comparison, least_first, last.ones)
    return at_one_end if at_one_end == p4.apply_operator(comparison, first.ones, least_last) else None


def plain_shift(term_kind: Kind, operands: tuple[Term, ...]) -> int | None:
    """How far a shift by a constant moves bits to the left, which is negative for `>>`."""
    if term_kind in ("<<", ">>") and operands[1].kind == "const":
        amount = operands[1].value
        if 0 <= amount <= _LARGEST_PLAIN_SHIFT:
            return amount if term_kind == "<<" else -amount
    return None


def shifted(bits: int, left: int) -> int:
    return bits << left if left >= 0 else bits >> -left


def _ones(kind: Kind, operands: tuple[Term, ...]) -> int:
    if kind in _TESTS:
        return 1
    first, last = operands[1 if kind == "?" else 0].ones, operands[-1].ones
    if kind == "&":
        return first & last
    if first == UNBOUNDED or last == UNBOUNDED:
        return UNBOUNDED
    if kind in ("?", "|", "^"):
        return first | last
    if kind in ("+", "*"):
        return all_bits((first + last if kind == "+" else first * last).bit_length())
    left = plain_shift(kind, operands)
    return UNBOUNDED if left is None else shifted(first, left)


def _support(kind: Kind, operands: tuple[Term, ...]) -> Facts:
    first, last = operands[0].support, operands[-1].support
    if kind in ("and", "&", "*"):
        return first | last if last else first
    if kind in ("or", "|", "^", "+"):
        return first & last if first and last else NO_FACTS
    if kind in ("<<", ">>"):
        return first
    if kind == "?":
        fact, then, otherwise = operands
        where_then = fact.support | then.support
        where_otherwise = (fact.opposite.support if fact.opposite else NO_FACTS) | otherwise.support
        if not then.ones:
            return where_otherwise
        return where_then & where_otherwise if otherwise.ones else where_then
    return NO_FACTS
