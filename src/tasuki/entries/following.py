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
| another type for a key or a parameter | gets the number with the same meaning: see `p4/types/recoding.py` |
| another unit for a meter | cannot keep its rates |
"""

from collections.abc import Container
from dataclasses import replace
from functools import cached_property

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.items import SESSION_SPACES, Body, ItemKind, Space
from tasuki.entries.rows import Row, is_a_meter, rates_table
from tasuki.entries.schema import Schema
from tasuki.p4 import Call, TableSignature
from tasuki.p4.key_conversion import (
    CannotFollowError,
    MeaningLostError,
    recoded,
    spellings_of,
    with_recodings,
)
from tasuki.p4.metering.rates import MEASURE
from tasuki.p4.source_rows import PriorityMap
from tasuki.p4.types.description import parameter_holder
from tasuki.p4.types.recoding import Recoding, recoding_between, why_rates_are_lost


class Follower:
    """Converts items of `origin` for `schema`.

    It `drops_arguments` that `schema` has no parameter for only if told to, since that loses their values.
    It `keeps_unknown_members` of an enum under their numbers only for a version that is about to be replaced.
    An item `is_written` unless it is of a file: see `of_writes`.
    """

    def __init__(
        self,
        origin: Schema,
        schema: Schema,
        *,
        drops_arguments: bool = False,
        keeps_unknown_members: bool = False,
        is_written: bool = False,
    ) -> None:
        self.origin, self.schema = origin, schema
        self._drops_arguments, self._keeps_unknown_members = drops_arguments, keeps_unknown_members
        self._is_written = is_written
        self._tables: dict[str, tuple[TableSignature, TableSignature]] = {}
        self._recodings: dict[Space, dict[str, dict[str, Recoding]]] = {}
        self._renumberings: dict[Space, PriorityMap | None] = {}
        self._takes_any_body: dict[Space, bool] = {}
        self._shortened_actions: dict[Space, set[str]] = {}

    @cached_property
    def of_writes(self) -> "Follower":
        """Also doubt the values of changed `const`s, since an edit cannot bring written rows along."""
        return Follower(
            self.origin,
            self.schema,
            drops_arguments=self._drops_arguments,
            keeps_unknown_members=self._keeps_unknown_members,
            is_written=True,
        )

    def changes_nothing(self, space: Space) -> bool:
        """Say whether whatever `origin` can hold in a space is the very same in `schema`, and fits there."""
        is_as_large = self.origin.capacity(space) <= self.schema.capacity(space)
        is_alike = not self.is_rekeyed(space) and self.schema.allows_all_of(self.origin, space)
        return is_as_large and is_alike and self._renumbering(space) is None and self._keeps_meanings(space)

    def is_retyped(self, space: Space) -> bool:
        """Say whether some numbers in a space that both versions have would mean something else."""
        has_keys = space.kind is ItemKind.ROW and not p4.is_added(space.name)
        is_recoded = has_keys and any(key.recoding for key in self.tables(space.name)[1].keys)
        return is_recoded or not self._keeps_meanings(space)

    def tables(self, name: str) -> tuple[TableSignature, TableSignature]:
        """Return a table as both versions have it, with the recodings between their keys."""
        if name not in self._tables:
            self._tables[name] = with_recodings(
                self.origin.tables[name],
                self.schema.tables[name],
                (self.origin.types, self.schema.types),
                keeps_unknown_members=self._keeps_unknown_members,
                is_written=self._is_written,
            )
        return self._tables[name]

    def why_rates_are_lost(self, space: Space) -> str | None:
        """Say why the rates in a meter's space, or those of a table's rows, would mean other rates."""
        old, new = (rates_table(each, space) for each in (self.origin, self.schema))
        names = (old.name, new.name) if old and new else (space.name, space.name)
        if not (is_a_meter(space) or (old and new)):
            return None
        meters = (name.removeprefix(p4.RATES_PREFIX) for name in names)
        return why_rates_are_lost(self.origin.types, self.schema.types, *meters)

    def rates(self, space: Space, rates: p4.MeterConfig | None) -> p4.MeterConfig | None:
        """Return a row's direct meter's rates, unless `schema` has no meter in which they mean the same."""
        return (
            rates
            if rates and rates_table(self.schema, space) and not self.why_rates_are_lost(space)
            else None
        )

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
        old, new = self.tables(space.name)
        row = items.unpack_row_key(key, old)
        found = spellings_of(row, old.keys, new.keys)
        if _can_merge_rows(old, new) and row not in spellings_of(found[0], new.keys, old.keys):
            raise CannotFollowError("the table's keys cannot tell it from other rows")
        return [items.row_key(*each) for each in renumbering.spellings(row)]

    def is_rekeyed(self, space: Space) -> bool:
        """Say whether the two versions have other `key_changes` for a table's rows."""
        old, new = self.origin.tables.get(space.name), self.schema.tables.get(space.name)
        return bool(space.kind is ItemKind.ROW and old and new and old.key_changes != new.key_changes)

    def keeps_state(self, space: Space, key: bytes, new_key: bytes) -> bool:
        """Say whether a row of `origin` and a row of `schema` have one count, and one meter's buckets."""
        if not self.is_rekeyed(space):
            return True
        old, new = self.origin.tables[space.name], self.schema.tables[space.name]
        return items.state_id(key, old) == items.state_id(new_key, new)

    def trims(self, space: Space, row: Row) -> bool:
        """Say whether `schema` has no place for a row's rates, or for one of its arguments."""
        if row.rates and not self.rates(space, row.rates):
            return True
        if space not in self._shortened_actions:
            has_actions = self.schema.can_hold(space) and not p4.is_added(space.name)
            old, new = (each.actions_of(space) if has_actions else {} for each in (self.origin, self.schema))
            self._shortened_actions[space] = {
                action
                for action in old.keys() & new.keys()
                if {each.name for each in old[action]} - {each.name for each in new[action]}
            }
        if not (shortened := self._shortened_actions[space]) or items.sources_in(row.body):
            return False
        return any(action in shortened for action, _ in items.decode_body(row.body).calls)

    def body(self, space: Space, key: bytes, body: bytes) -> bytes:
        """Convert what an item holds, given its key in `schema`. The calls of sources are left out."""
        if self._keeps_bodies(space):
            return body
        held = items.decode_body(body)
        own_calls = () if held.sources else items.unpack_calls(held.calls)
        calls = tuple(self._call(space, call) for call in own_calls)
        if held.sources and space.kind is ItemKind.ROW:
            profile = self.schema.profile_by_table.get(space.name)
            if profile is None or profile.name != held.sources[0].space.name:
                raise CannotFollowError(f"the table does not use {held.sources[0].space}")
        converted = Body(held.sources, items.pack_calls(calls), held.metadata, held.idle_timeout_ns)
        encoded = items.encode_body(converted)
        if why := self.schema.why_unfit(self.schema, space, key, encoded):
            raise CannotFollowError(why)
        return encoded

    def _renumbering(self, space: Space) -> PriorityMap | None:
        """Return None if every item of a space keeps its key."""
        if space not in self._renumberings:
            if not self.schema.can_hold(space):
                raise CannotFollowError(f"there is no {space}")
            self._renumberings[space] = None
            if space.kind is ItemKind.ROW and not p4.is_added(space.name):
                old, new = self.tables(space.name)
                if (renumbering := PriorityMap(old, new)).is_needed or old.keys != new.keys:
                    self._renumberings[space] = renumbering
        return self._renumberings[space]

    def _keeps_bodies(self, space: Space) -> bool:
        if space not in self._takes_any_body:
            origin, old, new = self.origin, *(s.tables.get(space.name) for s in (self.origin, self.schema))
            if old and new and old.keys != new.keys:
                rekeyed = replace(old, keys=new.keys, has_priorities=new.has_priorities)
                origin = replace(origin, tables={**origin.tables, space.name: rekeyed})
            is_alike = self.schema.allows_all_of(origin, space) and self._keeps_meanings(space)
            self._takes_any_body[space] = space in SESSION_SPACES or is_alike
        return self._takes_any_body[space]

    def _keeps_meanings(self, space: Space) -> bool:
        return not (self._recodings_in(space) or self.why_rates_are_lost(space))

    def _recodings_in(self, space: Space) -> dict[str, dict[str, Recoding]]:
        """Return, by action and parameter, the recodings of a space that both versions have."""
        if space not in self._recodings:
            found = self._recodings[space] = {}
            schemas = self.origin, self.schema
            old, new = ({} if p4.is_added(space.name) else each.actions_of(space) for each in schemas)
            for action in old.keys() & new.keys():
                widths = {each.name: each.bits for each in old[action]}
                for name, bits in ((each.name, each.bits) for each in new[action] if each.name in widths):
                    holder = parameter_holder(action, name)
                    if recoding := recoding_between(
                        self.origin.types,
                        self.schema.types,
                        (holder, holder),
                        (widths[name], bits),
                        keeps_unknown_members=self._keeps_unknown_members,
                        is_written=self._is_written,
                    ):
                        found.setdefault(action, {})[name] = recoding
        return self._recodings[space]

    def _call(self, space: Space, call: Call) -> Call:
        old, new = (each.actions_of(space).get(call.action) for each in (self.origin, self.schema))
        if old is None or new is None:
            return call  # The schema's own check names the action.
        if call.action == MEASURE and (lost := self.why_rates_are_lost(space)) and is_a_meter(space):
            raise MeaningLostError(lost)
        old_names, new_names = [each.name for each in old], [each.name for each in new]
        recodings = self._recodings_in(space).get(call.action, {})
        if old_names == new_names and not recodings:
            return call
        arguments = dict(zip(old_names, call.arguments, strict=True))
        for name in sorted(recodings):
            arguments[name] = recoded(arguments[name], recodings[name], parameter_holder(call.action, name))
        if not self._drops_arguments and (gone := sorted(arguments.keys() - set(new_names))):
            raise CannotFollowError(f"action {call.action!r} has no parameter {gone[0]!r}")
        arguments = self.schema.added_arguments(call.action) | arguments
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
