"""Makes a program's parser fit to be run by every segment, and says what it proves. Start at `wire.py`."""

from tasuki.split.parsing.facts import ARRIVAL_TIME, CHECKSUM_ERROR, PARSER_ERROR, ParserFacts, parser_facts
from tasuki.split.parsing.steps import PREFIX, step_reads, step_writes
from tasuki.split.parsing.wire import WireFormat, wire_format

__all__ = [
    "ARRIVAL_TIME",
    "CHECKSUM_ERROR",
    "PARSER_ERROR",
    "PREFIX",
    "ParserFacts",
    "WireFormat",
    "parser_facts",
    "step_reads",
    "step_writes",
    "wire_format",
]
