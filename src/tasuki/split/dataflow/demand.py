"""Which bits of which terms are needed, and in which packets: liveness, a bit at a time."""

import heapq
from collections.abc import Callable, Container, Iterable, Iterator

from tasuki.split.dataflow.model import Use
from tasuki.split.dataflow.terms import UNBOUNDED, Facts, Term, all_bits, plain_shift, shifted

_MOST_CASES = 6


class Demand:
    """Follows uses down to the leaves, or to the terms at which `stops_at` says so.

    A term that is absent from `uses` can be taken as 0, and so can a term's other bits, and its value
    in the packets that nobody cares about. A term's `care` is what all its users have in common, and
    `cases` tells them apart.

    A use that cares about more packets than the program does can lead to terms that the program never
    needs. `within` names those that it does need, and keeps the others out.
    """

    def __init__(
        self,
        uses: Iterable[Use] = (),
        stops_at: Callable[[Term], bool] | None = None,
        within: Container[Term] | None = None,
    ) -> None:
        self.uses: dict[Term, Use] = {}
        self._cares: dict[Term, dict[Facts, None]] = {}
        self._stops_at, self._within = stops_at, within
        self._pending: list[tuple[int, Term]] = []
        self._queued: set[Term] = set()
        self.add(uses)
        self.settle()

    def bits(self, term: Term) -> int:
        return use.bits if (use := self.uses.get(term)) else 0

    def cases(self, term: Term) -> tuple[Facts, ...]:
        """The term is needed only in the packets of which all the facts of one of these hold."""
        cases: list[Facts] = []
        for care in sorted(self._cares.get(term, ()), key=len):
            if not any(wider <= care for wider in cases):
                cases.append(care)
            if len(cases) > _MOST_CASES:
                break
        return tuple(cases) if 0 < len(cases) <= _MOST_CASES else (self.uses[term].care,)

    def add(self, uses: Iterable[Use]) -> None:
        for term, wanted, care in uses:
            bits = wanted & term.ones
            if not bits or term.kind == "const" or (self._within is not None and term not in self._within):
                continue
            if old := self.uses.get(term):
                self._cares.setdefault(term, {old.care: None})[care] = None
                if bits | old.bits == old.bits and old.care <= care:
                    continue
                bits, care = bits | old.bits, care & old.care
            self.uses[term] = Use(term, bits, care)
            if term.operands and term not in self._queued and not (self._stops_at and self._stops_at(term)):
                self._queued.add(term)
                heapq.heappush(self._pending, (-term.index, term))

    def settle(self, down_to: int = 0) -> None:
        """Makes `uses` complete for the terms whose index is `down_to` or more."""
        while self._pending and -self._pending[0][0] >= down_to:
            _, term = heapq.heappop(self._pending)
            self._queued.remove(term)
            self.add(operand_uses(self.uses[term]))


def needed_operands(use: Use) -> tuple[Term, ...]:
    """The term's operands, less any arm of a selection that is never taken where the term is wanted."""
    term, _, care = use
    if term.kind != "?":
        return term.operands
    fact, then, otherwise = term.operands
    if fact not in care and fact.opposite not in care:
        return term.operands
    arms = ((then, fact.opposite in care), (otherwise, fact in care))
    return fact, *(arm for arm, is_ruled_out in arms if arm.kind == "const" or not is_ruled_out)


def operand_uses(use: Use) -> Iterator[Use]:
    term, bits, care = use
    first, last = term.operands[0], term.operands[-1]
    match term.kind:
        case "?" if first in care or first.opposite in care:
            yield Use(first, care=care)
            yield from (Use(arm, bits, care) for arm in needed_operands(use)[1:])
        case "?":
            yield Use(first, care=care)
            yield Use(term.operands[1], bits, care | first.support)
            yield Use(last, bits, care | first.opposite.support if first.opposite else care)
        case "and":
            yield Use(first, care=care)
            yield Use(last, care=care | first.support)
        case "&":
            yield Use(first, bits & last.ones, care)
            yield Use(last, bits & first.ones, care)
        case "|" | "^" | "~":
            yield from (Use(operand, bits, care) for operand in term.operands)
        case "+" | "-" | "*" if bits >= 0:
            yield from (Use(operand, all_bits(bits.bit_length()), care) for operand in term.operands)
        case "<<" | ">>" if (left := plain_shift(term.kind, term.operands)) is not None:
            yield Use(first, shifted(bits, -left), care)
        case _:
            yield from (Use(operand, UNBOUNDED, care) for operand in term.operands)
