"""Finds the fewest bits in which a value can cross a cut."""

from tasuki.split.dataflow import Facts, Term, TermUse, UseTracker, all_bits
from tasuki.values.records import Record


class Coding(Record, frozen=True):
    """How a value is encoded: the `sent` bits of the value, or of its position in `codes` if there are any.

    `cases` are as `UseTracker` gives them.
    """

    use: TermUse
    cases: tuple[Facts, ...]
    sent: int
    codes: tuple[int, ...] = ()

    @property
    def term(self) -> Term:
        return self.use.term

    @property
    def bits(self) -> int:
        return self.sent.bit_count()

    @property
    def when(self) -> Facts:
        """The facts under which the value is needed. If any of them is false, 0 can stand for the value."""
        return self.use.care | self.term.support


def coding_of(term: Term, demand: UseTracker, *, narrow: bool) -> Coding:
    use, cases = demand.uses[term], demand.cases(term)
    if not narrow and use.term.ones > 0:
        whole = all_bits(use.term.ones.bit_length())
        return Coding(TermUse(term, whole, use.care), cases, whole)
    if use.term.choices:
        codes = tuple(sorted({choice & use.bits for choice in use.term.choices}))
        if (bits := (len(codes) - 1).bit_length()) < use.bits.bit_count():
            return Coding(use, cases, all_bits(bits), codes)
    return Coding(use, cases, use.bits)
