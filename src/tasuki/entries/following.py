"""Converts an item that was written for one version of a program into the same item of another.

Items hold keys and arguments by position, and are converted by name. A row *follows* only if it can be
converted back, so two versions that serve side by side always agree on which row a write names.

| the other version has | the row |
|---|---|
| a wider key | matches the same numbers, or everything if it did before |
| a narrower key, or another kind of match | follows if that can say the same |
| an added key | matches everything there, so the key cannot be exact |
| no such key | follows if it matched everything there |
| priorities, where it had none | gets its prefix's length plus 1, so the longer prefix still wins |
| another priority for this row of the program's own `entries` | gets that priority |
| an added parameter | gets the value in that version's `added_params` |
"""

from collections.abc import Container
from dataclasses import replace

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.filling import parameter_name
from tasuki.entries.items import SESSION_SPACES, Body, Kind, Space
from tasuki.entries.schema import Schema
from tasuki.p4 import Call, TableSignature
from tasuki.p4.key_conversion import CannotFollowError, spellings_of
from tasuki.p4.source_rows import Renumbering


class Follower:
    """Converts items of `origin` for `schema`.

    It `drops_arguments` that `schema` has no parameter for only if told to, since that loses their values.
    """

    def __init__(self, origin: Schema, schema: Schema, *, drops_arguments: bool = False) -> None:
        self.origin, self.schema = origin, schema
        self._drops_arguments = drops_arguments
        self._renumberings: dict[Space, Renumbering | None] = {}
        self._takes_any_body: dict[Space, bool] = {}

    def changes_nothing(self, space: Space) -> bool:
        """Say whether whatever `origin` can hold in a space is the very same in `schema`, and fits there."""
        is_as_large = self.origin.capacity(space) <= self.schema.capacity(space)
        is_alike = not self.is_rekeyed(space) and self.schema.allows_all_of(self.origin, space)
        return is_as_large and is_alike and self._renumbering(space) is None

    def key(self, space: Space, key: bytes, held: Container[bytes] = ()) -> bytes:
        """Return an item's key in `schema`. Of a row's `spellings`, one that is `held` already is taken."""
        spellings = self.spellings(space, key)
        return spellings[-1] if spellings[-1] in held else spellings[0]

    def spellings(self, space: Space, key: bytes) -> list[bytes]:
        """Return a row's converted key, and then its key in an unchanged file if that differs.

        A file that is left as it was does not lengthen its masks, nor give its rows priorities.
        """
        if (renumbering := self._renumbering(space)) is None:
            return [key]
        old, new = self.origin.tables[space.name], self.schema.tables[space.name]
        row = items.unpack_row_key(key, old)
        found = spellings_of(row, old.keys, new.keys)
        if _can_merge_rows(old, new) and row not in spellings_of(found[0], new.keys, old.keys):
            raise CannotFollowError("the table's keys cannot tell it from other rows")
        return [items.row_key(*each) for each in renumbering.spellings(row)]

    def is_rekeyed(self, space: Space) -> bool:
        """Say whether the two versions have other `key_changes` for a table's rows."""
        old, new = self.origin.tables.get(space.name), self.schema.tables.get(space.name)
        return bool(space.kind is Kind.ROW and old and new and old.key_changes != new.key_changes)

    def keeps_state(self, space: Space, key: bytes, new_key: bytes) -> bool:
        """Say whether a row of `origin` and a row of `schema` have one count, and one meter's buckets."""
        if not self.is_rekeyed(space):
            return True
        old, new = self.origin.tables[space.name], self.schema.tables[space.name]
        return items.state_id(key, old) == items.state_id(new_key, new)

    def body(self, space: Space, key: bytes, body: bytes, filled: Container[str] = ()) -> bytes:
        """Convert what an item holds, given its key in `schema`. The calls of sources are left out.

        The `filled` parameters have values that nobody wrote, which `schema` may lack or replace.
        """
        if not filled and self._keeps_bodies(space):
            return body
        held = items.decode_body(body)
        own_calls = () if held.sources else items.unpack_calls(held.calls)
        calls = tuple(self._call(space, call, filled) for call in own_calls)
        if held.sources and space.kind is Kind.ROW:
            profile = self.schema.profile_by_table.get(space.name)
            if profile is None or profile.name != held.sources[0].space.name:
                raise CannotFollowError(f"the table does not use {held.sources[0].space}")
        converted = Body(held.sources, items.pack_calls(calls), held.metadata, held.idle_timeout_ns)
        encoded = items.encode_body(converted)
        if why := self.schema.why_unfit(self.schema, space, key, encoded):
            raise CannotFollowError(why)
        return encoded

    def _renumbering(self, space: Space) -> Renumbering | None:
        """Return None if every item of a space keeps its key."""
        if space not in self._renumberings:
            if not self.schema.can_hold(space):
                raise CannotFollowError(f"there is no {space}")
            self._renumberings[space] = None
            if space.kind is Kind.ROW and not p4.is_added(space.name):
                old, new = self.origin.tables[space.name], self.schema.tables[space.name]
                if (renumbering := Renumbering(old, new)).is_needed or old.keys != new.keys:
                    self._renumberings[space] = renumbering
        return self._renumberings[space]

    def _keeps_bodies(self, space: Space) -> bool:
        if space not in self._takes_any_body:
            origin, old, new = self.origin, *(s.tables.get(space.name) for s in (self.origin, self.schema))
            if old and new and old.keys != new.keys:
                rekeyed = replace(old, keys=new.keys, has_priorities=new.has_priorities)
                origin = replace(origin, tables={**origin.tables, space.name: rekeyed})
            self._takes_any_body[space] = space in SESSION_SPACES or self.schema.allows_all_of(origin, space)
        return self._takes_any_body[space]

    def _call(self, space: Space, call: Call, filled: Container[str]) -> Call:
        old, new = (each.actions_of(space).get(call.action) for each in (self.origin, self.schema))
        if old is None or new is None:
            return call  # The schema's own check names the action.
        old_names, new_names = [each.name for each in old], [each.name for each in new]
        if old_names == new_names and not filled:
            return call
        arguments = dict(zip(old_names, call.arguments, strict=True))
        written = {n: each for n, each in arguments.items() if parameter_name(call.action, n) not in filled}
        if not self._drops_arguments and (gone := sorted(written.keys() - set(new_names))):
            raise CannotFollowError(f"action {call.action!r} has no parameter {gone[0]!r}")
        arguments |= self.schema.added_arguments(call.action) | written
        for name in new_names:
            if name not in arguments:
                why = (
                    f"action {call.action!r} has the parameter {name!r}, and `added_params` gives it no value"
                )
                raise CannotFollowError(why)
        return Call(call.action, tuple(arguments[name] for name in new_names))


def _can_merge_rows(old: TableSignature, new: TableSignature) -> bool:
    """Say whether two rows of one table could become one row of the other."""
    bits = {key.name: key.bits for key in new.keys}
    is_narrower = any(key.bits > bits.get(key.name, key.bits) for key in old.keys)
    return is_narrower or old.has_priorities > new.has_priorities
