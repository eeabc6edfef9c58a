"""A table's outline, and a search of its rows, for people to read."""

from tasuki import api, p4
from tasuki.api.wording import show_calls, show_key, show_row
from tasuki.entries import DefaultAction, Schema, TableEntry
from tasuki.entries.contents import Columns
from tasuki.entries.documents import dump_row

MOST_SEARCHED_ROWS = 20_000
"""In one request. Wording them takes a worker about 0.6 s."""
_MOST_SEARCHED_LETTERS = 16 << 20
_MOST_FOUND_LETTERS = 1 << 20


def summary_of(table: p4.TableSignature, entries: int = 0, *, is_owned: bool = False) -> api.TableSummary:
    return api.TableSummary(
        name=table.name,
        keys=tuple(api.TableKey(name=key.name, kind=key.kind, bits=key.bits) for key in table.keys),
        actions={action: {p.name: p.bits for p in given} for action, given in table.actions.items()},
        entries=entries,
        max_size=table.max_size,
        has_const_entries=table.has_const_entries,
        is_owned=is_owned,
    )


def search(items: Columns, encoded_schema: bytes, words: str, most: int) -> tuple[list[api.RowInWords], int]:
    """Find the first `most` rows whose line has all the `words`. Also say how many rows were looked at.

    A row can be megabytes of text, so the search may end sooner.
    """
    schema, wanted = Schema.decode(encoded_schema), words.lower().split()
    table, found = summary_of(schema.tables[items.space.name]), list[api.RowInWords]()
    searched = searched_letters = found_letters = 0
    for entity in items.entities(schema):
        if (
            len(found) == most
            or searched_letters > _MOST_SEARCHED_LETTERS
            or found_letters > _MOST_FOUND_LETTERS
        ):
            break
        searched += 1
        if isinstance(entity, TableEntry | DefaultAction):
            line = show_row(row := dump_row(entity, schema), table).lower()
            searched_letters += len(line)
            if all(word in line for word in wanted):
                found.append(_in_words(row, table))
                found_letters += len(line)
    return found, searched


def _in_words(row: api.Row, table: api.TableSummary) -> api.RowInWords:
    match = None
    if not row.get("default_action"):
        match = {key.name: show_key(row["match"][key.name], key) for key in table.keys}
    return api.RowInWords(match=match, priority=row.get("priority"), action=show_calls(row, table))
