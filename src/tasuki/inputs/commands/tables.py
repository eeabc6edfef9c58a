"""The commands for tables and action profiles. Each is implemented by the method of the same name."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.inputs.commands.handles import Handles, decimal
from tasuki.p4.bmv2.profiles import profiles_by_json_name
from tasuki.p4.faults import ErrorContext, decode, full_name, read_number, shown
from tasuki.p4.limits import MAX_SIZE
from tasuki.p4.signatures import KeySignature

Call = dict[str, Any]
"""An `action_name` and its `action_params`. A member of a profile is such a call, and rows share it."""

_ARROW = "=>"
_SEPARATORS = {"lpm": "/", "ternary": "&&&", "range": "->"}


class _DeclaredTable(msgspec.Struct):
    name: str
    entries: list[msgspec.Raw] = []


class _PipelineTables(msgspec.Struct):
    tables: list[_DeclaredTable] = []


class _ProgramPipelines(msgspec.Struct):
    pipelines: list[_PipelineTables] = []


@dataclass(eq=False, slots=True)
class CommandRow:
    """`keys` are those of an entries file, but for the action. `calls` may be a group, which others share.

    A row with a group has the `line` that made it, since the group can be judged only at the end of the file.
    """

    keys: dict[str, Any]
    calls: list[Call]
    line: int = 0

    def written(self) -> dict[str, Any]:
        if not self.calls:
            table = shown(self.keys["table"])
            raise InputError(f"line {self.line}: a row of table {table} is left with an empty group")
        return self.keys | (self.calls[0] if len(self.calls) == 1 else {"actions": self.calls})


@dataclass(slots=True)
class _ProfileContents:
    actions: Mapping[str, Sequence[p4.Parameter]]
    members: Handles[Call] = field(default_factory=lambda: Handles("member"))
    groups: Handles[list[Call]] = field(default_factory=lambda: Handles("group"))


class _TableContents:
    """The program's own entries have its first handles."""

    def __init__(self, signature: p4.TableSignature, declared_rows: int) -> None:
        self.signature, self.declared_rows = signature, declared_rows
        self.default: CommandRow | None = None
        self.keys_of_new_rows: dict[str, Any] = {}
        self.rows: Handles[CommandRow] = Handles("row", first=declared_rows, counts_reuses=True)
        self._reader = p4.RowReader(signature)
        self._by_key: dict[object, CommandRow] = {}

    def add(self, match_words: Sequence[str], priority: int, calls: list[Call], line: int = 0) -> None:
        """simple_switch rejects a second row with the same key. If it is the same row, nothing is lost."""
        keys = self.signature.keys
        if len(match_words) != len(keys):
            names = ", ".join(key.name for key in keys) or "none"
            raise InputError(f"{len(match_words)} keys are given, and the table's are: {names}")
        match = {key.name: _match(word, key) for key, word in zip(keys, match_words, strict=True)}
        row = CommandRow({"table": self.signature.name, "match": match, **self.keys_of_new_rows}, calls, line)
        if self.signature.has_priorities:
            row.keys["priority"] = priority
        earlier = self._by_key.setdefault(self._key_of(row), row)
        if earlier is row:
            self.rows.add(row)
        elif earlier.calls != calls:
            raise InputError("an earlier row has the same match, and another action")

    def delete(self, handle: str) -> None:
        del self._by_key[self._key_of(self.rows.remove(handle))]

    def _key_of(self, row: CommandRow) -> object:
        return self._reader.match(p4.WrittenRow("", row.keys["match"])), row.keys.get("priority")

    def take_apart(self, words: Sequence[str]) -> tuple[Sequence[str], Sequence[str], int]:
        """Return the words before the arrow, the words after it, and the priority that ends them.

        On simple_switch the lowest priority wins, and here the highest. Where there is no arrow,
        simple_switch_CLI takes any one word after the keys for it.
        """
        priority = 0
        if self.signature.has_priorities:
            with ErrorContext("the row must end in its priority"):
                priority = MAX_SIZE - decimal(words[-1] if words else "", bits=MAX_SIZE.bit_length())
            words = words[:-1]
        at = words.index(_ARROW) if _ARROW in words else len(words)
        if at == len(words) == len(self.signature.keys) + 1:
            at -= 1
        return words[:at], words[at + 1 :], priority

    def set_default(self, calls: list[Call], line: int = 0) -> None:
        self.default = CommandRow({"table": self.signature.name, "default_action": True}, calls, line)


class TableCommands:
    def __init__(self, program: p4.Program, document: bytes) -> None:
        declared = {
            t.name: len(t.entries)
            for each in decode(document, _ProgramPipelines).pipelines
            for t in each.tables
        }
        self._tables = {
            name: _TableContents(p4.signature_of(table, program), declared[name])
            for name, table in program.tables().items()
            if name in declared
        }
        self.line = 0
        """The number of the line that is being carried out."""
        self._profiles: dict[str, _ProfileContents] = {}
        self._profiles_by_table: dict[str, _ProfileContents] = {}
        for json_name, each in profiles_by_json_name(document).items():
            users = [self._tables[name].signature for name in each.tables if name in self._tables]
            profile = _ProfileContents(
                {name: given for table in users for name, given in table.actions.items()}
            )
            self._profiles[json_name] = profile
            self._profiles_by_table |= dict.fromkeys(each.tables, profile)

    def _table(self, name: str) -> _TableContents:
        return self._tables[full_name(name, self._tables, "table")]

    def _profile(self, name: str) -> _ProfileContents:
        return self._profiles[full_name(name, self._profiles, "action profile")]

    def _profile_of(self, table: _TableContents) -> _ProfileContents:
        if table.signature.name not in self._profiles_by_table:
            raise InputError(f"table {shown(table.signature.name)} has no action profile")
        return self._profiles_by_table[table.signature.name]

    def row(self, table: str, handle: str) -> CommandRow:
        return self._table(table).rows[handle]

    def give_all_rows_rates(self, table: str, config: Mapping[str, int]) -> None:
        """A direct meter has a cell for each row that its table could hold, so later rows get them too."""
        found = self._table(table)
        for keys in (found.keys_of_new_rows, *(row.keys for row in found.rows)):
            keys["meter_config"] = config

    def written(self) -> dict[str, Any]:
        rows = (row for table in self._tables.values() for row in (table.default, *table.rows))
        return {"table_entries": [row.written() for row in rows if row]}

    def table_add(self, table: str, action: str, *keys_arrow_and_arguments: str) -> None:
        found = self._table(table)
        match, arguments, priority = found.take_apart(keys_arrow_and_arguments)
        found.add(match, priority, [_call(found.signature.actions, action, arguments)])

    def table_modify(self, table: str, action: str, handle: str, *arguments: str) -> None:
        found = self._table(table)
        found.rows[handle].calls = [_call(found.signature.actions, action, arguments)]

    def table_delete(self, table: str, handle: str) -> None:
        self._table(table).delete(handle)

    def table_clear(self, table: str) -> None:
        found = self._table(table)
        if found.declared_rows:
            raise InputError("the table has entries in the program, which a file cannot take out")
        self._tables[found.signature.name] = cleared = _TableContents(found.signature, 0)
        cleared.default, cleared.keys_of_new_rows = found.default, found.keys_of_new_rows

    def table_set_default(self, table: str, action: str, *arguments: str) -> None:
        found = self._table(table)
        found.set_default([_call(found.signature.actions, action, arguments)])

    def table_reset_default(self, table: str) -> None:
        self._table(table).default = None

    def table_set_timeout(self, table: str, handle: str, milliseconds: str) -> None:
        self.row(table, handle).keys["idle_timeout_ns"] = decimal(milliseconds) * 1_000_000

    def table_indirect_add(self, table: str, *keys_arrow_and_member: str) -> None:
        found = self._table(table)
        match, handle, priority = found.take_apart(keys_arrow_and_member)
        found.add(match, priority, [self._profile_of(found).members[" ".join(handle)]])

    def table_indirect_add_with_group(self, table: str, *keys_arrow_and_group: str) -> None:
        found = self._table(table)
        match, handle, priority = found.take_apart(keys_arrow_and_group)
        found.add(match, priority, self._profile_of(found).groups[" ".join(handle)], self.line)

    def table_indirect_set_default(self, table: str, member: str) -> None:
        found = self._table(table)
        found.set_default([self._profile_of(found).members[member]])

    def table_indirect_set_default_with_group(self, table: str, group: str) -> None:
        found = self._table(table)
        found.set_default(self._profile_of(found).groups[group], self.line)

    table_indirect_delete = table_delete
    table_indirect_reset_default = table_reset_default

    def act_prof_create_member(self, profile: str, action: str, *arguments: str) -> None:
        found = self._profile(profile)
        found.members.add(_call(found.actions, action, arguments))

    def act_prof_modify_member(self, profile: str, action: str, member: str, *arguments: str) -> None:
        found = self._profile(profile)
        found.members[member].update(_call(found.actions, action, arguments))

    def act_prof_delete_member(self, profile: str, member: str) -> None:
        found = self._profile(profile)
        call = found.members.remove(member)
        for group in found.groups:
            group[:] = [each for each in group if each is not call]
        if any(each is call for calls in self._calls_in_use() for each in calls):
            raise InputError("a row still has the member")

    def act_prof_create_group(self, profile: str) -> None:
        self._profile(profile).groups.add([])

    def act_prof_delete_group(self, profile: str, group: str) -> None:
        removed = self._profile(profile).groups.remove(group)
        if any(calls is removed for calls in self._calls_in_use()):
            raise InputError("a row still has the group")

    def act_prof_add_member_to_group(self, profile: str, member: str, group: str) -> None:
        """A selector picks among a group's members in the order of their handles."""
        found = self._profile(profile)
        calls = found.groups[group]
        wanted = {id(call) for call in (*calls, found.members[member])}
        calls[:] = [call for call in found.members if id(call) in wanted]

    def act_prof_remove_member_from_group(self, profile: str, member: str, group: str) -> None:
        found = self._profile(profile)
        calls, leaving = found.groups[group], found.members[member]
        calls[:] = [call for call in calls if call is not leaving]

    def _calls_in_use(self) -> list[list[Call]]:
        return [row.calls for table in self._tables.values() for row in (table.default, *table.rows) if row]

    def profile_name_of(self, table: str) -> str:
        profile = self._profile_of(self._table(table))
        return next(name for name, each in self._profiles.items() if each is profile)


def _call(actions: Mapping[str, Sequence[p4.Parameter]], action: str, words: Sequence[str]) -> Call:
    name = full_name(action, actions, "action")
    parameters, words = actions[name], [word for word in words if word != _ARROW]
    if len(words) != len(parameters):
        names = ", ".join(parameter.name for parameter in parameters) or "none"
        raise InputError(f"{len(words)} arguments are given, and those of {shown(name)} are: {names}")
    arguments = {}
    for parameter, word in zip(parameters, words, strict=True):
        with ErrorContext("parameter", parameter.name):
            read_number(word, parameter.bits)
        arguments[parameter.name] = word
    return {"action_name": name, "action_params": arguments}


def _match(word: str, key: KeySignature) -> object:
    if key.kind == "exact":
        return word
    first, separator, second = word.partition(_SEPARATORS[key.kind])
    with ErrorContext("key", key.name):
        if not separator:
            raise InputError(f"it is {key.kind}, so {shown(word)} needs {_SEPARATORS[key.kind]!r}")
        if key.kind == "ternary":  # A mask may fill whole bytes.
            return [first, hex(read_number(second, -(-key.bits // 8) * 8) & (1 << key.bits) - 1)]
        return [first, _prefix_bits(second, key) if key.kind == "lpm" else second]


def _prefix_bits(word: str, key: KeySignature) -> int:
    """simple_switch counts a prefix from the top of the key's first byte, padding included."""
    length, padding = decimal(word), -key.bits % 8
    if length > padding + key.bits:
        raise InputError(f"{shown(length)} is not a prefix length from 0 to {padding + key.bits}")
    return max(0, length - padding)
