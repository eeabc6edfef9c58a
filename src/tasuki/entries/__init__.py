"""A deployment's entries, as one switch holds them, and their writes. No I/O. See docs/reference/entries.md.

```
updates      what a controller writes, and why that may be rejected
schema       what one version allows
groups       how much room groups of actions may take
distinct_groups  counts equal groups once, as a stock switch holds them
items        the packed form in which all of it is kept, logged and sent
contents     the present entries, and what an update does to them
partial      a modification that gives only some parts of its row
timed        which rows with idle time-outs were written lately
catalog      a version's schema with the entries that it starts from
stale_rows   which rows a file has left as they were, under other types
following    an item of one version, converted for another
rows         entries as their writer thinks of them
written      the record of which rows are written
comparing    a file's rows as another version would have them
drift        how many rows of each table differ from a file's
edits        what a merge is given, and what it gives back
merging/     which entries a new version starts from, and which writes that discards
keeping      those entries, as the compiler takes them
documents    the same in JSON
runs         many usual updates at once, read by native code
packed       a large table's items, in compressed chunks
large_files  a large file's text, in compressed chunks
banks        a segment's entries, as a switch is sent them
excerpts     the few rows of large tables that a trace meets
```
"""

from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import Contents, ContentsView, TimedRow, Transaction
from tasuki.entries.documents import describe, dump_row, name_update, read_write
from tasuki.entries.items import Changes, ItemChange, ItemKind, Space
from tasuki.entries.keeping import starting_entries
from tasuki.entries.runs import MOST_UPDATES
from tasuki.entries.schema import CheckedUpdate, Schema
from tasuki.entries.updates import (
    Code,
    DefaultAction,
    Entity,
    Keeps,
    ProfileMember,
    Rejection,
    SelectorGroup,
    TableEntry,
    Update,
    Verb,
)

__all__ = [
    "MOST_UPDATES",
    "Catalog",
    "Changes",
    "CheckedUpdate",
    "Code",
    "Contents",
    "ContentsView",
    "DefaultAction",
    "Entity",
    "ItemChange",
    "ItemKind",
    "Keeps",
    "ProfileMember",
    "Rejection",
    "Schema",
    "SelectorGroup",
    "Space",
    "TableEntry",
    "TimedRow",
    "Transaction",
    "Update",
    "Verb",
    "describe",
    "dump_row",
    "name_update",
    "read_write",
    "starting_entries",
]
