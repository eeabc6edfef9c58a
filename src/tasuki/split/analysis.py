"""The work on a program that comes before the search. It needs no limits, so it can be done ahead."""

from collections.abc import Callable
from functools import partial

from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.split.carry import Abstraction, abstract
from tasuki.split.dataflow import lower
from tasuki.split.result import Pass
from tasuki.split.verifier import verify
from tasuki.values.memo import leave, recall, take_what_was_left

_MEMORY_FOR_A_TERM_BYTES = 2000


def as_memo_input(program: p4.Program) -> object:
    """Equal mappings may differ in order, and that of a header's fields is its layout."""
    return program, [(name, *header.fields) for name, header in program.headers.items()]


def verified(program: p4.Program) -> Refusal | None:
    """As `verify`. The program is in the memo already, as the loader's result."""
    return recall("verify", (), as_memo_input(program), partial(verify, program), size_bytes=0)


def analyse(program: p4.Program, passes: frozenset[Pass]) -> tuple[Abstraction, float]:
    """Also return the time that this took ahead, if it did. Raises `UnsupportedError` as `lower` does."""
    left: tuple[Abstraction, float] | None = take_what_was_left((passes, as_memo_input(program)))
    return left or (abstract(lower(program), passes), 0.0)


def leave_analysis(program: p4.Program, passes: frozenset[Pass], clock: Callable[[], float]) -> None:
    """Do the work of the next `analyse` now."""
    began_s = clock()
    abstraction, earlier_s = analyse(program, passes)
    leave(
        (passes, as_memo_input(program)),
        (abstraction, earlier_s + clock() - began_s),
        size_bytes=_MEMORY_FOR_A_TERM_BYTES * abstraction.flow.terms.count,
    )
