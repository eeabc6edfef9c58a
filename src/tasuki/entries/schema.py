"""What may be written to one version of a program, and the checks that need no look at its entries."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache

import msgspec

from tasuki import p4
from tasuki.entries import groups, items
from tasuki.entries.items import SESSION_SPACES, ItemKind, PackedCall, Space
from tasuki.entries.updates import (
    Code,
    DefaultAction,
    Keeps,
    ProfileMember,
    Rejection,
    SelectorGroup,
    TableEntry,
    Update,
    Verb,
)
from tasuki.errors import InputError
from tasuki.p4 import ActionProfile, Call, TableSignature
from tasuki.p4.faults import ErrorContext, Value, find, full_name, read_number, shown, unknown
from tasuki.p4.key_conversion import fault_in_match
from tasuki.p4.limits import MAX_MATCH_WORDS, MAX_SIZE
from tasuki.p4.types.description import Types

MOST_METADATA_BYTES = 1 << 16
TOO_MANY_KEYS = f"The rows of a write may have {MAX_MATCH_WORDS} words of keys, counting those left out."
MOST_NAMES_BYTES = 32 << 20
"""The most bytes of names of a schema's actions and parameters.

A schema repeats them for each table, unlike a program.
"""
_NAME_OVERHEAD_BYTES = 64
_LARGEST_ID = (1 << 32) - 1


class CheckedUpdate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An update that is sound in itself, as an item. `body` is None where the item is to go.

    An update that `sets_only_rates` has no body either, and leaves the item alone.
    """

    verb: Verb
    space: Space
    key: bytes
    body: bytes | None
    meter_config: p4.MeterConfig | None = None
    keeps: Keeps = Keeps.NOTHING

    @property
    def sets_only_rates(self) -> bool:
        return Keeps.ALL_BUT_RATES in self.keeps


@dataclass(frozen=True)
class Schema:
    """`defaults` are the default actions that the program itself gives. `direct_counters` are by table.

    The `unused` tables are not the program's. They hold the groups and sessions that it cannot ask for.
    """

    tables: Mapping[str, TableSignature]
    profiles: Mapping[str, ActionProfile] = field(default_factory=dict)
    defaults: Mapping[str, PackedCall] = field(default_factory=dict)
    direct_counters: Mapping[str, str] = field(default_factory=dict)
    unused: tuple[str, ...] = ()
    added_params: Mapping[str, Mapping[str, str]] = field(default_factory=dict)
    """By action and parameter, the value for rows that were written without one, in hexadecimal."""
    types: Types = field(default_factory=Types)
    owned_tables: tuple[str, ...] = ()
    """Their rows and default actions are the file's alone. No write may change them."""

    @classmethod
    def of(cls, program: p4.Program, profiles: Iterable[ActionProfile] = ()) -> "Schema":
        tables = program.tables()
        _check_names(tables.values())
        defaults = {
            name: items.pack_calls([t.as_shown(t.default)])[0] for name, t in tables.items() if t.default
        }
        return cls(
            {name: p4.signature_of(table, program) for name, table in tables.items()},
            {profile.name: profile for profile in profiles if tables.keys() >= set(profile.tables)},
            defaults,
            {name: table.direct_counter for name, table in tables.items() if table.direct_counter},
        )

    def with_unused_tables(self, left_out: Iterable[str] = ()) -> "Schema":
        """Add tables for any group and session, except for clones that the program has `left_out`."""
        unused = p4.unused_tables({*self.tables, *left_out})
        return replace(self, tables={**self.tables, **unused}, unused=tuple(unused))

    def with_added_params(self, given: Mapping[str, Mapping[str, Value]]) -> "Schema":
        """Raises `InputError` for a name that the program lacks, or a value that does not fit."""
        parameters: dict[str, dict[str, int]] = {}
        for table in self.tables.values() if given else ():
            parameters |= {name: {each.name: each.bits for each in p} for name, p in table.actions.items()}
        added: dict[str, dict[str, str]] = {action: {} for action in given}
        for action, values in given.items():
            with ErrorContext("added_params"):
                widths = find(parameters, action, "action")
                for name, value in values.items():
                    with ErrorContext("action", action):
                        added[action][name] = f"{read_number(value, find(widths, name, 'parameter')):x}"
        return replace(self, added_params=added)

    def with_owned_tables(self, given: Iterable[str]) -> "Schema":
        """Raises `InputError` for a name that is not, or does not end, the name of just one table."""
        declared = [name for name, table in self.tables.items() if table.is_declared]
        with ErrorContext("owned_tables"):
            return replace(self, owned_tables=tuple(sorted({full_name(n, declared, "table") for n in given})))

    def is_owned(self, space: Space) -> bool:
        return space.kind in (ItemKind.ROW, ItemKind.DEFAULT) and space.name in self.owned_tables

    def added_arguments(self, action: str) -> dict[str, int]:
        return {name: int(value, 16) for name, value in self.added_params.get(action, {}).items()}

    @classmethod
    @lru_cache(maxsize=16)
    def decode(cls, encoded: bytes) -> "Schema":
        return msgspec.msgpack.decode(encoded, type=cls)

    @cached_property
    def encoded(self) -> bytes:
        return items.encode(replace(self))

    @cached_property
    def profile_by_table(self) -> Mapping[str, ActionProfile]:
        return {table: profile for profile in self.profiles.values() for table in profile.tables}

    @cached_property
    def session_spaces(self) -> tuple[Space, ...]:
        """The spaces of sessions: one for each pipeline that clones, or else the unused table's."""
        return tuple(space for space in SESSION_SPACES if space.name in self.tables)

    def without_sessions(self) -> "Schema":
        names = {space.name for space in SESSION_SPACES}
        return replace(self, tables={name: each for name, each in self.tables.items() if name not in names})

    @cached_property
    def direct_rates(self) -> frozenset[str]:
        """The tables that have the rates of other tables' rows."""
        return frozenset(table.rates_table for table in self.tables.values() if table.rates_table)

    def can_hold(self, space: Space) -> bool:
        """Say whether the schema has a space at all. One table of sessions stands for both."""
        if space in SESSION_SPACES:
            return bool(self.session_spaces)
        return space.name in (
            self.tables if space.kind in (ItemKind.ROW, ItemKind.DEFAULT) else self.profiles
        )

    def is_writable(self, space: Space) -> bool:
        """Say whether a space's items are the tenant's to write, and not the program's own."""
        table = self.tables.get(space.name) if space.kind in (ItemKind.ROW, ItemKind.DEFAULT) else None
        if table is None:
            return self.can_hold(space)
        if space.kind is ItemKind.DEFAULT:
            return not table.has_const_default
        return bool(table.keys) and not table.has_const_entries

    def actions_of(self, space: Space) -> Mapping[str, tuple[p4.Parameter, ...]]:
        """Return the actions that a space's items may call."""
        is_a_table = space.kind in (ItemKind.ROW, ItemKind.DEFAULT)
        return self.tables[space.name if is_a_table else self.profiles[space.name].tables[0]].actions

    @cached_property
    def call_bytes(self) -> Mapping[Space, int]:
        """For each space whose items may be groups, what one of their members takes on the switches."""
        sizes = {
            Space(ItemKind.ROW, n): groups.call_bytes(t) for n, t in self.tables.items() if t.has_selector
        }
        for name, profile in self.profiles.items():
            if profile.has_selector:
                sizes[Space(ItemKind.GROUP, name)] = sum(
                    groups.call_bytes(self.tables[t]) for t in profile.tables
                )
        return sizes

    @cached_property
    def row_bytes(self) -> Mapping[str, int]:
        """For each table, what a written row or default action takes on a switch, however small it is."""
        return {name: groups.row_bytes(table) for name, table in self.tables.items()}

    @cached_property
    def most_calls(self) -> Mapping[str, int]:
        """For each table, how many members one of its groups may have."""
        return {name: groups.most_calls(t) if t.has_selector else 1 for name, t in self.tables.items()}

    def program_default(self, table: str) -> Call | None:
        return items.unpack_calls([self.defaults[table]])[0] if table in self.defaults else None

    def capacity(self, space: Space) -> int:
        """Say how many items a space may hold."""
        if space.kind in (ItemKind.MEMBER, ItemKind.GROUP):
            return self.profiles[space.name].max_size if space.name in self.profiles else 0
        if space.name not in self.tables:
            return 0
        return self.tables[space.name].max_size if space.kind is ItemKind.ROW else 1

    def check(self, update: Update) -> CheckedUpdate | Rejection:
        """Check every name and width of an update, and pack it."""
        entity, profile = update.entity, None
        if rejection := self._why_unsound(update):
            return rejection
        meter_config = None
        if isinstance(entity, TableEntry):
            profile = self.profile_by_table.get(entity.table)
            meter_config = None if update.verb is Verb.DELETE else entity.meter_config
        is_reset = isinstance(entity, DefaultAction) and entity.call is None
        goes = update.verb is Verb.DELETE or is_reset or Keeps.ALL_BUT_RATES in update.keeps
        body = None if goes else items.pack(entity, profile.name if profile else "")
        return CheckedUpdate(update.verb, *items.address_of(entity), body, meter_config, update.keeps)

    def allows_all_of(self, origin: "Schema", space: Space) -> bool:
        """Say whether any one item that another version allows in a space fits this one too."""
        if space.kind in (ItemKind.ROW, ItemKind.DEFAULT):
            return self._allows_table_of(origin, space.name)
        old, new = origin.profiles.get(space.name), self.profiles.get(space.name)
        if old is None or new is None or (old.tables, old.has_selector) != (new.tables, new.has_selector):
            return False
        return all(self._allows_table_of(origin, table) for table in old.tables)

    def _allows_table_of(self, origin: "Schema", name: str) -> bool:
        """The usual edits, which resize a table or add an action, need no look at its rows."""
        old, new = origin.tables.get(name), self.tables.get(name)
        if old is None or new is None:
            return False
        resized = replace(new, max_size=old.max_size, actions=old.actions, rates_table=old.rates_table)
        if replace(resized, key_changes=old.key_changes, source_rows=old.source_rows) != old:
            return False
        if self.most_calls[name] < origin.most_calls[name]:
            return False
        if name.startswith(p4.RATES_PREFIX) and new.max_size < old.max_size:  # Its rows may name cells.
            return False
        old_profile, new_profile = origin.profile_by_table.get(name), self.profile_by_table.get(name)
        if old_profile and (new_profile is None or new_profile.name != old_profile.name):
            return False
        return all(new.actions.get(action) == parameters for action, parameters in old.actions.items())

    def why_unfit(self, origin: "Schema", space: Space, key: bytes, body: bytes) -> str | None:
        """Say why an item that was written for another version means nothing in this one.

        Items go by position, so a table's keys and an action's parameters must have kept their order.
        """
        entity = items.unpack(space, key, body, origin.tables)
        if isinstance(entity, ProfileMember | SelectorGroup):
            calls = [entity.call] if isinstance(entity, ProfileMember) and entity.call else []
            table = origin.profiles[space.name].tables[0]
        else:
            calls = list(items.unpack_calls(items.decode_body(body).calls))
            table = space.name
        if isinstance(entity, TableEntry) and table in self.tables:
            if self.tables[table].keys != origin.tables[table].keys:
                return "the table has other keys"
            if self._lacks_the_cell(entity):
                return f"the meter has only {self.tables[table].max_size} cells"
            if entity.member is not None or entity.group is not None:
                old, new = origin.profile_by_table[table], self.profile_by_table.get(table)
                if new is None or new.name != old.name:
                    return f"the table does not use action profile {old.name!r}"
                entity = replace(entity, calls=())
        if rejection := self._why_unsound(Update(Verb.MODIFY, entity)):
            return rejection.message
        new_table = (
            self.profiles[space.name].tables[0]
            if isinstance(entity, ProfileMember | SelectorGroup)
            else table
        )
        for call in calls:
            old_names = [parameter.name for parameter in origin.tables[table].actions[call.action]]
            new_parameters = self.tables[new_table].actions.get(call.action, ())
            if old_names != [parameter.name for parameter in new_parameters]:
                return f"action {call.action!r} has other parameters"
        return None

    def _lacks_the_cell(self, row: TableEntry) -> bool:
        """Say whether a row has the rates of a cell beyond the end of its meter."""
        if not row.table.startswith(p4.RATES_PREFIX):
            return False
        cell_count = self.tables[row.table].max_size
        return row.table not in self.direct_rates and p4.rates_in(row.match, row.calls)[0] >= cell_count

    def _why_unsound(self, update: Update) -> Rejection | None:
        entity = update.entity
        if not isinstance(entity, ProfileMember) and len(entity.metadata) > MOST_METADATA_BYTES:
            return _invalid(f"its metadata has more than {MOST_METADATA_BYTES} bytes")
        if isinstance(entity, TableEntry | DefaultAction):
            table = self.tables.get(entity.table)
            if table is None:
                return Rejection(Code.NOT_FOUND, str(unknown("table", entity.table, self.tables)))
            if isinstance(entity, DefaultAction):
                return _check_default(update.verb, entity, table)
            return self._check_row(update, entity, table)
        profile = self.profiles.get(entity.profile)
        if profile is None:
            return Rejection(Code.NOT_FOUND, str(unknown("action profile", entity.profile, self.profiles)))
        if not 0 <= entity.id <= _LARGEST_ID:
            return _invalid("an id has 32 bits")
        if isinstance(entity, SelectorGroup):
            return _check_group(
                entity, profile, min((self.most_calls[t] for t in profile.tables), default=groups.MOST_CALLS)
            )
        return None if update.verb is Verb.DELETE else self._check_member(entity, profile)

    def _check_row(self, update: Update, entry: TableEntry, table: TableSignature) -> Rejection | None:
        if table.is_const(entry.match, entry.priority) and Keeps.ALL_BUT_RATES not in update.keeps:
            why = "the table has const entries" if table.has_const_entries else "the entry is const"
            return Rejection(Code.PERMISSION_DENIED, why)
        if (rejection := _check_match(entry, table)) or update.verb is Verb.DELETE:
            return rejection
        if fault := table.fault_in_resources(entry.idle_timeout_ns, entry.meter_config):
            return _invalid(fault)
        return None if Keeps.ACTION in update.keeps else self._check_action(entry, table)

    def _check_action(self, entry: TableEntry, table: TableSignature) -> Rejection | None:
        named = entry.group if entry.member is None else entry.member
        if bool(entry.calls) + (entry.member is not None) + (entry.group is not None) != 1:
            return _invalid("an entry needs one of an action, a member and a group")
        if named is not None and table.name not in self.profile_by_table:
            return _invalid("the table has no action profile")
        if named is not None and not 0 <= named <= _LARGEST_ID:
            return _invalid("an id has 32 bits")
        if (len(entry.calls) > 1 or entry.group is not None) and not table.has_selector:
            return _invalid("the table has no selector")
        if len(entry.calls) > (most := self.most_calls[table.name]):
            return Rejection(Code.RESOURCE_EXHAUSTED, f"an entry may have {most} actions")
        for call in entry.calls if len(entry.calls) < 2 else dict.fromkeys(entry.calls):
            if rejection := _check_call(call, table):
                return rejection
        return None

    def _check_member(self, member: ProfileMember, profile: ActionProfile) -> Rejection | None:
        if member.call is None:
            return _invalid("a member needs an action")
        for table in profile.tables:
            if rejection := _check_call(member.call, self.tables[table]):
                return rejection
        return None


def _check_names(tables: Iterable[p4.Table]) -> None:
    size_bytes = 0
    for table in tables:
        for action in table.actions:
            names = [action.name, *(each.name for each in action.parameters)]
            size_bytes += sum(map(len, names)) + len(names) * _NAME_OVERHEAD_BYTES
        if size_bytes > MOST_NAMES_BYTES:
            raise InputError(
                f"The names of actions and their parameters may take {MOST_NAMES_BYTES >> 20} MiB, "
                f"counted once for each table, and with {_NAME_OVERHEAD_BYTES} bytes more for each."
            )


def _invalid(message: str) -> Rejection:
    return Rejection(Code.INVALID_ARGUMENT, message)


def _check_default(verb: Verb, default: DefaultAction, table: TableSignature) -> Rejection | None:
    if verb is not Verb.MODIFY:
        return _invalid("a default action can only be modified")
    if table.has_const_default:
        return Rejection(Code.PERMISSION_DENIED, "the table's default action is const")
    return next(filter(None, (_check_call(call, table) for call in default.calls)), None)


def _check_group(group: SelectorGroup, profile: ActionProfile, most_calls: int) -> Rejection | None:
    if not profile.has_selector:
        return _invalid("the action profile has no selector, and so no groups")
    if len(dict(group.members)) < len(group.members):
        return Rejection(Code.ALREADY_EXISTS, "the group names a member twice")
    for member, weight in group.members:
        if weight < 1 or not 0 <= member <= _LARGEST_ID:
            return _invalid("a member needs an id of 32 bits, and a weight of at least 1")
    if sum(weight for _, weight in group.members) > most_calls:
        return Rejection(Code.RESOURCE_EXHAUSTED, f"a group's weights may add up to {most_calls}")
    return None


def _check_match(entry: TableEntry, table: TableSignature) -> Rejection | None:
    if not table.keys:
        return _invalid("the table has no key, so only its default action can be set")
    if len(entry.match) != len(table.keys):
        return _invalid(f"the table has {len(table.keys)} keys")
    if not 0 <= entry.priority <= MAX_SIZE * table.has_priorities:
        return _invalid(f"the table has no priority {shown(entry.priority)}")
    for match, key in zip(entry.match, table.keys, strict=True):
        if fault := fault_in_match(match, key):
            return _invalid(f"key {shown(key.name)}: {fault}")
    return None


def _check_call(call: Call, table: TableSignature) -> Rejection | None:
    parameters = table.actions.get(call.action)
    if parameters is None:
        return _invalid(str(unknown("action", call.action, table.actions)))
    if len(call.arguments) != len(parameters):
        return _invalid(f"action {shown(call.action)} has {len(parameters)} parameters")
    for argument, parameter in zip(call.arguments, parameters, strict=True):
        if argument < 0 or argument >> parameter.bits:
            place = f"action {shown(call.action)}: parameter {shown(parameter.name)}"
            return Rejection(
                Code.OUT_OF_RANGE, f"{place}: {shown(argument)} does not fit in {parameter.bits} bits"
            )
    fault = p4.fault_in_rates(table.name, table.max_size, call)
    return _invalid(fault) if fault else None
