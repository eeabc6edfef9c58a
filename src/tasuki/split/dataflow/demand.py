"""Bit-level liveness: which bits of which terms are needed, and in which packets."""

import heapq
from collections.abc import Callable, Container, Iterable

from tasuki.split.dataflow.model import TermUse
from tasuki.split.dataflow.terms import UNBOUNDED, Facts, Term, all_bits, plain_shift, shifted

_MOST_CASES = 6


class UseTracker:
    """Follows uses down to the leaves, or to the terms for which `stops_at` is true.

    A term that is absent from `uses` can be taken as 0, and so can a term's other bits, and its value in the
    packets in which no reader needs it. A term's `care` is what all its users have in common, and `cases`
    tells them apart.

    A use that cares about more packets than the program does can lead to terms that the program never needs.
    `within` limits the result to the terms that the program does need.
    """

    def __init__(
        self,
        uses: Iterable[TermUse] = (),
        stops_at: Callable[[Term], bool] | None = None,
        within: Container[Term] | None = None,
    ) -> None:
        self.uses: dict[Term, TermUse] = {}
        self._cares: dict[Term, dict[Facts, None]] = {}
        self._stops_at, self._within = stops_at, within
        self._pending: list[int] = []  # a heap of the negated indices of the queued terms
        self._queued: dict[int, Term] = {}
        self.add(uses)
        self.settle()

    def bits(self, term: Term) -> int:
        return use.bits if (use := self.uses.get(term)) else 0

    def cases(self, term: Term) -> tuple[Facts, ...]:
        """List the cases in which the term is needed. A case is a set of facts that must all hold."""
        if term not in self._cares:
            return (self.uses[term].care,)
        cases: list[Facts] = []
        for care in sorted(self._cares[term], key=len):
            if not any(map(care.issuperset, cases)):
                cases.append(care)
            if len(cases) > _MOST_CASES:
                break
        return tuple(cases) if len(cases) <= _MOST_CASES else (self.uses[term].care,)

    def add(self, uses: Iterable[TermUse]) -> None:
        for use in uses:
            self.want(use.term, use.bits, use.care)

    def settle(self, down_to: int = 0) -> None:
        """Makes `uses` complete for the terms whose index is `down_to` or more."""
        pending, want = self._pending, self.want
        while pending and -pending[0] >= down_to:
            _want_operands(self.uses[self._queued.pop(-heapq.heappop(pending))], want)

    def want(self, term: Term, bits: int, care: Facts) -> None:
        """Add one use."""
        if term.kind == "const" or not (bits := bits & term.ones):
            return
        if (old := self.uses.get(term)) is None:
            if self._within is not None and term not in self._within:
                return
        else:
            if term in self._cares:
                self._cares[term][care] = None
            elif care is not old.care:
                self._cares[term] = {old.care: None, care: None}
            if not (care is old.care or old.care <= care):
                care &= old.care
            elif bits | old.bits == old.bits:
                return
            else:
                care = old.care
            bits |= old.bits
        self.uses[term] = TermUse(term, bits, care)
        if term.operands and term.index not in self._queued and not (self._stops_at and self._stops_at(term)):
            self._queued[term.index] = term
            heapq.heappush(self._pending, -term.index)


def needed_operands(use: TermUse) -> tuple[Term, ...]:
    """The term's operands, less any arm of a selection that is never taken where the term is wanted."""
    term, care = use.term, use.care
    if term.kind != "?":
        return term.operands
    fact, then, otherwise = term.operands
    if fact not in care and fact.opposite not in care:
        return term.operands
    arms = ((then, fact.opposite in care), (otherwise, fact in care))
    return fact, *[arm for arm, is_ruled_out in arms if arm.kind == "const" or not is_ruled_out]


def operand_uses(use: TermUse) -> list[TermUse]:
    uses: list[TermUse] = []
    _want_operands(use, lambda term, bits, care: uses.append(TermUse(term, bits, care)))
    return uses


def _adding(care: Facts, facts: Facts) -> Facts:
    """Return the union, without a copy if it is one of the two."""
    return facts if care <= facts else care if facts <= care else care | facts


def _want_operands(use: TermUse, want: Callable[[Term, int, Facts], None]) -> None:
    """Call `want` with each operand that the use needs, its bits, and the packets that it is needed in."""
    bits, care, kind, operands = use.bits, use.care, use.term.kind, use.term.operands
    first, last = operands[0], operands[-1]
    if kind == "&":
        want(first, bits & last.ones, care)
        want(last, bits & first.ones, care)
    elif kind == "?":
        want(first, UNBOUNDED, care)
        if first in care or first.opposite in care:
            for arm in needed_operands(use)[1:]:
                want(arm, bits, care)
            return
        if operands[1].kind != "const":
            want(operands[1], bits, _adding(care, first.support))
        if last.kind != "const":
            want(last, bits, _adding(care, first.opposite.support) if first.opposite else care)
    elif kind == "and":
        want(first, UNBOUNDED, care)
        want(last, UNBOUNDED, _adding(care, first.support))
    elif kind in ("<<", ">>") and (left := plain_shift(kind, operands)) is not None:
        want(first, shifted(bits, -left), care)
    else:
        if kind not in ("|", "^", "~"):
            bits = all_bits(bits.bit_length()) if kind in ("+", "-", "*") and bits >= 0 else UNBOUNDED
        for operand in operands:
            want(operand, bits, care)
