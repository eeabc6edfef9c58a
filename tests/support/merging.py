"""Runs a merge of entries to its end."""

from tasuki.entries import Catalog, Contents, Schema
from tasuki.entries.edits import EntriesEdit, Merged, Mode
from tasuki.entries.merging import merge


def merged(latest: Catalog, contents: Contents, edit: EntriesEdit) -> Merged:
    return finish(merge(latest, contents, edit))


def finish(steps):
    """Take all steps of some work, and return its result."""
    while True:
        try:
            next(steps)
        except StopIteration as end:
            return end.value


def misfits(contents: Contents, origin: Schema, schema: Schema) -> list[str]:
    """Name the written rows that cannot follow an edit, where no file has any rows."""
    latest, given = Catalog(origin, {}), Catalog(schema, {})
    return merged(latest, contents, EntriesEdit(Mode.MERGE, given, given, latest)).misfits
