"""A deployment's entries, and writes to them."""

from typing import Any, Literal

from pydantic import Field

from tasuki.api.base import Document, Input

Row = dict[str, Any]
"""One of the `table_entries` of the P4 tutorials' runtime file."""


class WriteRequest(Input):
    """Rows to change, all or nothing. A row is known by its table, match and priority."""

    delete: list[Row] = Field(default_factory=list)
    """Rows to delete, which need no action. Deleting a default action restores the program's own."""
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
    counts: dict[str, int] = Field(default_factory=dict)
    """How many of the `table_entries` each table has."""
    table_entries: list[Row]


class RowChunk(Document):
    """Some rows of a file.

    `name` is the XXH3-128 of their text in hexadecimal, and `head` starts the text.
    """

    name: str
    size_bytes: int
    head: str


class RowChunks(Document):
    """`digest` is the SHA-256 of a version's own document, with each chunk's name in place of its rows."""

    chunks: tuple[RowChunk, ...]
    digest: str


class TableKey(Document):
    name: str
    kind: Literal["exact", "lpm", "ternary", "range"]
    bits: int


class TableSummary(Document):
    """What an entry of a table looks like, and how many entries the table holds."""

    name: str
    keys: tuple[TableKey, ...]
    actions: dict[str, dict[str, int]]
    """Each action's parameters, with their widths in bits."""
    entries: int
    max_size: int
    has_const_entries: bool = False
    """Whether its rows are the program's own, and cannot be written."""
    is_owned: bool = False
    """Whether it is among the `owned_tables`, so that only the deployment's file changes it."""


class RowInWords(Document):
    """A row, or a default action, in the words of `tasuki entries list`."""

    match: dict[str, str] | None
    """Each key's text, which is empty if it matches anything. A default action has no match."""
    priority: int | None
    action: str


class RowsInWords(Document):
    """What was found among a table's rows from position `start` up to `end`."""

    version: int
    revision: int
    start: int
    end: int
    """If this is below `entries`, give it as the next request's `start`."""
    entries: int
    rows: tuple[RowInWords, ...]
