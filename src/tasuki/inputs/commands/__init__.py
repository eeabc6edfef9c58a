"""Files of simple_switch_CLI commands, as the entries that they would leave on a fresh simple_switch.

simple_switch_CLI reports a wrong command and goes on to the next. Here the first wrong command is an error,
which gives its line.

script    lines and words, and which part carries out each command
tables    rows, default actions, and the members and groups of action profiles
copies    multicast groups and mirroring sessions
externs   registers, meters, value sets and CRCs
handles   the numbers by which later commands name what earlier ones made
"""

from tasuki.inputs.commands.script import are_commands, entries_from_commands, rows_from_commands

__all__ = ["are_commands", "entries_from_commands", "rows_from_commands"]
