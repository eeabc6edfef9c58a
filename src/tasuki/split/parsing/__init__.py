"""Rewrites a parser so that every segment can run it, and derives facts from it. Start at `wire.py`."""

from tasuki.split.parsing.constants import Constants, parser_constants
from tasuki.split.parsing.facts import Context, ParserFacts, parser_facts, read_while_absent
from tasuki.split.parsing.jumbo import frame_limit_bytes
from tasuki.split.parsing.lengths import PARSED_BYTES, noting_copied_lengths, noting_lengths, varbit_bits
from tasuki.split.parsing.loops import MOST_LOG_BYTES
from tasuki.split.parsing.replay import CHOICES, Choice
from tasuki.split.parsing.stacks import without_stacks
from tasuki.split.parsing.steps import (
    PREFIX,
    SWITCH_HEADERS,
    checksum_fields,
    following,
    step_reads,
    step_writes,
)
from tasuki.split.parsing.wire import WireFormat, overran_skip, wire_format

__all__ = [
    "CHOICES",
    "MOST_LOG_BYTES",
    "PARSED_BYTES",
    "PREFIX",
    "SWITCH_HEADERS",
    "Choice",
    "Constants",
    "Context",
    "ParserFacts",
    "WireFormat",
    "checksum_fields",
    "following",
    "frame_limit_bytes",
    "noting_copied_lengths",
    "noting_lengths",
    "overran_skip",
    "parser_constants",
    "parser_facts",
    "read_while_absent",
    "step_reads",
    "step_writes",
    "varbit_bits",
    "wire_format",
    "without_stacks",
]
