"""Splits one BMv2 program into a chain of them, with the fewest bytes carried between.

`dataflow` finds what really depends on what, `carry` what would cross a cut, `search` where to cut, and
`emit` writes the segments. `plain` is the simple method that they must beat. docs/design/compiler.md has the
details.
"""

from tasuki.split.graph import DependencyGraph, Edge, SourceTable, dependency_graph
from tasuki.split.naming import names_of_array_users, stable_names
from tasuki.split.optional import split_with_what_fits, tables_left_out
from tasuki.split.result import (
    ALL_PASSES,
    COMPILER_VERSION,
    Carving,
    Limits,
    Pass,
    RegisterShape,
    Solver,
    Split,
    SplitSegment,
    ValueOnCut,
)
from tasuki.split.splitter import search_ahead, segment_entries, sharding_for, split
from tasuki.split.unsupported import with_omissions

__all__ = [
    "ALL_PASSES",
    "COMPILER_VERSION",
    "Carving",
    "DependencyGraph",
    "Edge",
    "Limits",
    "Pass",
    "RegisterShape",
    "Solver",
    "SourceTable",
    "Split",
    "SplitSegment",
    "ValueOnCut",
    "dependency_graph",
    "names_of_array_users",
    "search_ahead",
    "segment_entries",
    "sharding_for",
    "split",
    "split_with_what_fits",
    "stable_names",
    "tables_left_out",
    "with_omissions",
]
