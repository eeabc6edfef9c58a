"""Leaves out a program's clones, where they alone keep it from fitting and its entries ask for none.

A clone can need far more on a link than the packet itself. Many programs have one for a feature that is
never turned on, and to refuse them would help nobody. Those from egress go first, since they need most.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import Reason, Refusal
from tasuki.split.result import Split

_CODE = "clones_left_out"
_PIPELINES = {p4.EGRESS_SESSIONS: "egress", p4.INGRESS_SESSIONS: "ingress"}


def split_with_what_fits(
    load: Callable[[tuple[str, ...]], tuple[p4.Program, p4.Entries]],
    split_program: Callable[[p4.Program], Split | Refusal],
    previous: Split | None,
) -> tuple[p4.Program, p4.Entries, Split] | Refusal:
    """`load` is given the tables of sessions to leave out.

    What `previous` left out is not tried again until there is a session, so that an edit is split only once.
    """
    program, entries = load(())
    tables = program.tables()
    optional = [tables[name] for name in _PIPELINES if name in tables]
    if any(entries.of(table.name).rows for table in optional):
        optional = []
    earlier = {each.subjects[0]: each for each in previous.warnings if each.code == _CODE} if previous else {}
    left_out = {table.name: earlier[table.name] for table in optional if table.name in earlier}
    while True:
        if left_out:
            program, entries = load(tuple(left_out))
        found = split_program(program)
        if isinstance(found, Split):
            return program, entries, replace(found, warnings=tuple(left_out.values()))
        reason = found.reasons[0]
        table = next((table for table in optional if table.name not in left_out), None)
        if table is None or (reason.proven and reason.code != "metadata_budget"):
            return found
        left_out[table.name] = _warning(table, reason)


def tables_left_out(warnings: Iterable[Reason]) -> tuple[str, ...]:
    """Return the tables of sessions that a split with these warnings lacks."""
    return tuple(each.subjects[0] for each in warnings if each.code == _CODE)


def _warning(sessions: p4.Table, refusal: Reason) -> Reason:
    message = (
        f"Its clones from {_PIPELINES[sessions.name]} ({sessions.source}) are left out, and a session "
        f"that is written later will not bring them back. With them it is refused: {refusal.message}"
    )
    return Reason(_CODE, message, subjects=(sessions.name,), remedy="Have egress read less of a clone.")
