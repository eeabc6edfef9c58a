"""Makes a program's parser fit to be run by every segment, and says what it proves. Start at `wire.py`."""

from tasuki.split.parsing.facts import ARRIVAL_TIME, CHECKSUM_ERROR, PARSER_ERROR, ParserFacts, parser_facts
from tasuki.split.parsing.lengths import GROWN_BYTES, noting_lengths, varbit_bits
from tasuki.split.parsing.stacks import without_stacks
from tasuki.split.parsing.steps import PREFIX, checksum_fields, step_reads, step_writes
from tasuki.split.parsing.wire import WireFormat, wire_format

__all__ = [
    "ARRIVAL_TIME",
    "CHECKSUM_ERROR",
    "GROWN_BYTES",
    "PARSER_ERROR",
    "PREFIX",
    "ParserFacts",
    "WireFormat",
    "checksum_fields",
    "noting_lengths",
    "parser_facts",
    "step_reads",
    "step_writes",
    "varbit_bits",
    "wire_format",
    "without_stacks",
]
