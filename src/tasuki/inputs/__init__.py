"""Normalises the many forms of users' input into the one form of deployment that the rest of Tasuki reads.

The commands, `tasuki place` and the HTTP API all read through here, so each takes the same forms.

deployments     a deployment's file or request: its name, and the program, entries and P4Info that it names
bounds          how large each part of a deployment may be
runtime_files   the P4 tutorials' runtime files, as loosely as their own loader reads them
packet_tests    a deployment's `tests`: packets, and what must become of them
commands        files of simple_switch_CLI commands
"""

from tasuki.inputs.commands import are_commands, entries_from_commands, rows_from_commands
from tasuki.inputs.deployments import (
    COMPILER_KEYS,
    inline_deployment,
    name_of,
    plain_request,
    read_entries,
    read_file,
    read_program,
)
from tasuki.inputs.packet_tests import PacketTest, read_tests
from tasuki.inputs.runtime_files import plain_entries, plain_row

__all__ = [
    "COMPILER_KEYS",
    "PacketTest",
    "are_commands",
    "entries_from_commands",
    "inline_deployment",
    "name_of",
    "plain_entries",
    "plain_request",
    "plain_row",
    "read_entries",
    "read_file",
    "read_program",
    "read_tests",
    "rows_from_commands",
]
