"""The table dependency graph of a program as it was written, for people to look at.

An edge's bits are what it would carry if it alone were cut and fields crossed whole. A real cut carries less:
each value once, and only the bits that remain after the compiler's passes.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from tasuki import p4
from tasuki.fabric import table_blocks
from tasuki.fabric.cost import control_flow, deciding_nodes, earlier_nodes, members
from tasuki.split.result import Split

EdgeKind = Literal["match", "action", "reverse-match", "successor"]


@dataclass(frozen=True, slots=True)
class SourceTable:
    """`segments` is empty without a split, and for glue that the compiler has dissolved."""

    name: str
    sram_blocks: int
    tcam_blocks: int
    segments: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Edge:
    """A dependency of table `later` on table `earlier`.

    In a match edge, `earlier` writes a field that `later` matches on or is guarded by. In an action edge, it
    writes a field that the actions of `later` read or overwrite. In a reverse-match edge, it reads a field
    that `later` overwrites. In a successor edge, it decides whether `later` runs.
    """

    earlier: str
    later: str
    kind: EdgeKind
    fields: tuple[str, ...]
    bits: int

    @property
    def bytes(self) -> int:
        return -(-self.bits // 8)


@dataclass(frozen=True, slots=True)
class DependencyGraph:
    tables: tuple[SourceTable, ...]
    edges: tuple[Edge, ...]


@dataclass(frozen=True, slots=True)
class _Access:
    """The fields that a table matches on, reads and writes."""

    table: p4.Table
    matched: set[p4.Field]
    read: set[p4.Field]
    written: set[p4.Field]


def dependency_graph(program: p4.Program, split: Split | None = None) -> DependencyGraph:
    nodes, successors = control_flow(program)
    earlier, deciders = earlier_nodes(successors), deciding_nodes(successors)
    access = {
        i: _Access(node, {key.field for key in node.keys}, p4.reads(node, program), p4.writes(node, program))
        for i, node in enumerate(nodes)
        if isinstance(node, p4.Table) and (node.keys or not p4.is_added(node.name))
    }
    edges: list[Edge] = []
    for b, later in access.items():
        tests = {c: p4.reads(nodes[c], program) for c in members(deciders[b]) if c not in access}
        for a in sorted(access.keys() & members(earlier[b])):
            tested = {field for c, fields in tests.items() if earlier[c] >> a & 1 for field in fields}
            edges += _edges(access[a], later, tested, program, decides=bool(deciders[b] >> a & 1))
    held = (
        [set(map(split.sharding.whole_name, segment.tables)) for segment in split.segments] if split else []
    )
    tables = (
        SourceTable(
            table.name,
            *table_blocks(table, program),
            tuple(k for k, names in enumerate(held) if table.name in names),
        )
        for table in (each.table for each in access.values())
    )
    return DependencyGraph(tuple(tables), tuple(edges))


def _edges(
    a: _Access, b: _Access, tested: set[p4.Field], program: p4.Program, *, decides: bool
) -> Iterator[Edge]:
    """Headers travel anyway, so only metadata and the outcome of a branch count as bits."""

    def edge(kind: EdgeKind, fields: set[p4.Field], carried: set[p4.Field]) -> Edge:
        bits = sum(program.bits(field) for field in carried if program.headers[field.header].metadata)
        return Edge(a.table.name, b.table.name, kind, tuple(sorted(map(str, fields))), bits)

    if matched := a.written & (b.matched | tested):
        yield edge("match", matched, matched)
    if touched := (a.written & (b.read | b.written)) - matched:
        yield edge("action", touched, touched & b.read)
    if overwritten := a.read & b.written:
        yield edge("reverse-match", overwritten, set())
    if decides:
        yield Edge(a.table.name, b.table.name, "successor", (), (len(a.table.successors) - 1).bit_length())
