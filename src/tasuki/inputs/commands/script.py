"""Reads the lines of a file of commands, and has each carried out."""

import inspect
import re
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from tasuki import p4
from tasuki.errors import InputError
from tasuki.inputs.commands.copies import ReplicationCommands
from tasuki.inputs.commands.externs import ExternCommands
from tasuki.inputs.commands.tables import TableCommands
from tasuki.p4.faults import ErrorContext, unknown
from tasuki.values.json_text import as_utf8

_COMMENT = re.compile(r"(^|\s)(#|//).*")
_COMMAND = re.compile(r"(table|act_prof|mc|mirroring|register|meter|pvs|set)_\w+")
_CHANGES_NOTHING = re.compile(
    r"help|greet|show_\w+|get_time_\w+|switch_info|\w+_(dump\w*|read|get|get_rates|info|show_actions)"
    r"|table_num_entries|counter_reset|EOF"
)
_UNSUPPORTED = {
    "set_queue_depth": "Queues belong to the fabric, which all programs share.",
    "set_queue_rate": "Queues belong to the fabric, which all programs share.",
    "port_add": "Ports are in the deployment's `ports`.",
    "port_remove": "Ports are in the deployment's `ports`.",
    "load_new_config_file": "The program is the deployment's `program`.",
    "swap_configs": "The program is the deployment's `program`.",
    "counter_write": "Counters start at 0.",
    "mc_set_lag_membership": "Name the ports in the multicast node instead.",
    "set_toeplitz_hash_key": "There is no Toeplitz hash.",
    "shell": "A file of entries runs no programs.",
    "serialize_state": "A file of entries writes no files.",
    "write_config_to_file": "A file of entries writes no files.",
}
_OLDER_NAMES = {
    f"table_indirect_{what}": f"act_prof_{what}"
    for what in (
        *("create_member", "modify_member", "delete_member", "create_group", "delete_group"),
        *("add_member_to_group", "remove_member_from_group"),
    )
}
"""Each names a table, where its successor names the table's action profile."""
_TAKE_AWAY = re.compile(r"reset_state|table_(clear|(indirect_)?reset_default)")


class _SimpleSwitch:
    """What a simple_switch holds after the commands so far."""

    def __init__(self, program: p4.Program, document: bytes) -> None:
        self._tables = TableCommands(program, document)
        self.externs = ExternCommands(program, document, self._tables)
        self._parts = self._tables, ReplicationCommands(), self.externs
        self._commands: dict[str, tuple[Callable[..., None], inspect.Signature]] = {
            name: (method, inspect.signature(method))
            for part in self._parts
            for name, method in inspect.getmembers(part, inspect.ismethod)
            if _COMMAND.fullmatch(name)
        }

    def carry_out(self, line: int, name: str, words: list[str]) -> None:
        self._tables.line = line
        if name in _UNSUPPORTED:
            raise InputError(f"this simple_switch_CLI command is not supported. {_UNSUPPORTED[name]}")
        if name in _OLDER_NAMES and words:
            name, words = _OLDER_NAMES[name], [self._tables.profile_name_of(words[0]), *words[1:]]
        if name not in self._commands:
            raise unknown("simple_switch_CLI command", name, self._commands)
        command, signature = self._commands[name]
        try:
            signature.bind(*words)
        except TypeError:
            raise InputError(f"it takes {' '.join(signature.parameters).upper()}") from None
        command(*words)

    def entries(self) -> dict[str, Any]:
        sections = {key: items for part in self._parts for key, items in part.written().items() if items}
        entries: dict[str, Any] = msgspec.to_builtins({"table_entries": [], **sections})
        return entries


def are_commands(text: bytes, file: Path) -> bool:
    """Tell commands from JSON and YAML, which never begin with a bare word.

    An empty text file counts as commands.
    """
    for _, name, _ in _lines(text[: 1 << 16]):
        return re.fullmatch(r"\w+", name) is not None
    return file.suffix.lower() not in (".json", ".yaml", ".yml")


def entries_from_commands(text: bytes, program: bytes, what: str) -> Mapping[str, Any]:
    """Return an entries file. `program` is p4c's JSON, and `what` names the text in errors."""
    loaded = p4.load_program(program)
    switch = _SimpleSwitch(loaded, program)
    for number, name, words in _lines(text):
        with ErrorContext(f"{what}: line {number}: {name[:100]}"):
            if name == "reset_state":
                switch = _SimpleSwitch(loaded, program)
                switch.externs.reset_registers()
            elif not _CHANGES_NOTHING.fullmatch(name):
                switch.carry_out(number, name, words)
    with ErrorContext(what):
        return switch.entries()


def rows_from_commands(text: bytes, program: bytes, what: str) -> Mapping[str, Any]:
    """Return entries that are to join a deployment's present ones, which no command may take away."""
    for number, name, _ in _lines(text):
        if _TAKE_AWAY.fullmatch(name):
            raise InputError(
                f"{what}: line {number}: {name} works only in the file that a deployment names as `entries`."
            )
    return entries_from_commands(text, program, what)


def _lines(text: bytes) -> Iterator[tuple[int, str, list[str]]]:
    """Yield the number, the command and the other words of each line that has any."""
    for number, line in enumerate(as_utf8(text).splitlines(), 1):
        if words := _COMMENT.sub("", line.decode(errors="replace")).split():
            yield number, words[0], words[1:]
