"""A program with one table of many usual rows, and those rows."""

from dataclasses import replace

from tasuki import p4
from tests.support.programs.oversized import lookup_program, row


def large_program(size: int, kind: p4.MatchKind = "exact", **changed) -> p4.Program:
    """As `lookup_program`, but its rows are narrow."""
    program = lookup_program(size, kind)
    table = program.tables()["big"]
    nodes = {**program.ingress.nodes, "big": replace(table, actions=table.actions[:1], **changed)}
    return replace(program, ingress=replace(program.ingress, nodes=nodes))


def rows(keys, kind: p4.MatchKind = "exact", mark: int | None = None) -> list[dict]:
    """Each shows its key, unless a `mark` is given."""
    return [row(key if kind == "exact" else [key, 16], key if mark is None else mark) for key in keys]
