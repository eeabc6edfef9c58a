"""A deployment's entries, and writes to them."""

from typing import Any, Literal

from pydantic import Field

from tasuki.api.base import Document, Input

Row = dict[str, Any]
"""One of the `table_entries` of the P4 tutorials' runtime file."""


class WriteRequest(Input):
    """Rows to change, all or nothing. A row is known by its table, match and priority."""

    delete: list[Row] = Field(default_factory=list)
    """These need no action. To delete a default action gives the table the program's own again."""
    insert: list[Row] = Field(default_factory=list)
    modify: list[Row] = Field(default_factory=list)


class Written(Document):
    """The write is durable, and every packet that enters from now on meets it."""

    version: int
    revision: int
    unreachable_ports: tuple[int, ...] = Field(default=(), exclude_if=lambda ports: not ports)
    """Only in a 202: these ports are cut off, and packets that enter there may not meet the write."""


class Entries(Document):
    """The entries of the latest version, with every write up to `revision`."""

    version: int
    revision: int
    table_entries: list[Row]


class TableKey(Document):
    name: str
    kind: Literal["exact", "lpm", "ternary", "range"]
    bits: int


class TableSummary(Document):
    """What an entry of a table looks like, and how many it holds."""

    name: str
    keys: tuple[TableKey, ...]
    actions: dict[str, dict[str, int]]
    """Each action's parameters, with their widths in bits."""
    entries: int
    max_size: int
