"""Like simple_switch, a table ignores the bits of a value that its key's own mask hides."""

from dataclasses import replace

from tasuki.entries.contents import View
from tasuki.entries.items import Kind, Space
from tasuki.entries.updates import TableEntry, Update, Verb
from tasuki.p4 import Masked, Match, Range


def visible_part(match: Match, visible_bits: int) -> Match:
    if isinstance(match, Range):
        return Range(match.low & visible_bits, match.high)
    return Masked(match.value & visible_bits, match.mask)


def mend_keys(view: View) -> list[Update]:
    """Return the updates that replace each row that has hidden bits, as Tasuki 0.3.0 stored some.

    Where the table has the row without them already, that one stays.
    """
    updates, added = [], set()
    for name, table in view.schema.tables.items():
        if table.has_const_entries or all(key.mask is None for key in table.keys):
            continue
        for row in view.all_in(Space(Kind.ROW, name)):
            if not isinstance(row, TableEntry):
                continue
            parts = zip(row.match, table.keys, strict=True)
            mended = replace(row, match=tuple(visible_part(part, key.visible_bits) for part, key in parts))
            if mended == row:
                continue
            updates.append(Update(Verb.DELETE, row))
            if (name, mended.match, row.priority) not in added and view.find(mended) is None:
                added.add((name, mended.match, row.priority))
                updates.append(Update(Verb.INSERT, mended))
    return updates
