"""Runs a merge of entries to its end."""

from tasuki.entries import Catalog, Contents, ItemChange, Schema
from tasuki.entries.edits import EntriesEdit, Merged, Mode
from tasuki.entries.items import encode
from tasuki.entries.merging import merge
from tasuki.entries.written import Recorded
from tasuki.writes.replaying import finished as finish


def merged(latest: Catalog, contents: Contents, edit: EntriesEdit) -> Merged:
    """Merge as if one write had made the `contents` of the base."""
    changes = {}
    for space, held in contents.spaces.items():
        base = latest.base.get(space, {})
        keys = [key for key in {**base, **held} if held.get(key) != base.get(key)]
        changes[space] = encode([ItemChange(key, held.get(key), key not in base) for key in keys])
    return finish(merge(Recorded(1, latest, contents, [changes]), edit))


def misfits(contents: Contents, origin: Schema, schema: Schema, *, is_stock: bool = False) -> list[str]:
    """Name the written rows that cannot follow an edit, where no file has any rows."""
    latest, given = Catalog(origin, {}), Catalog(schema, {})
    return merged(latest, contents, EntriesEdit(Mode.MERGE, given, given, latest, is_stock=is_stock)).misfits
