"""The check of a program that comes before the search, and the form in which a memo compares programs."""

from functools import partial

from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.split.verifier import verify
from tasuki.values.memo import recall


def as_memo_input(program: p4.Program) -> object:
    """Equal mappings may differ in order, and that of a header's fields is its layout."""
    return program, [(name, *header.fields) for name, header in program.headers.items()]


def verified(program: p4.Program) -> Refusal | None:
    """As `verify`. The program is in the memo already, as the loader's result."""
    return recall("verify", (), as_memo_input(program), partial(verify, program), size_bytes=0)
