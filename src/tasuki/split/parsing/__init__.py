"""Makes a program's parser fit to be run by every segment, and says what it proves. Start at `wire.py`."""

from tasuki.split.parsing.facts import ParserFacts, parser_facts
from tasuki.split.parsing.lengths import PARSED_BYTES, noting_lengths, varbit_bits
from tasuki.split.parsing.stacks import without_stacks
from tasuki.split.parsing.steps import PREFIX, checksum_fields
from tasuki.split.parsing.wire import WireFormat, overran_skip, wire_format

__all__ = [
    "PARSED_BYTES",
    "PREFIX",
    "ParserFacts",
    "WireFormat",
    "checksum_fields",
    "noting_lengths",
    "overran_skip",
    "parser_facts",
    "varbit_bits",
    "wire_format",
    "without_stacks",
]
