"""Limits on what a tenant may send, so that no program or packet can hang a process or exhaust its memory.

The limits are far above anything that fits a fabric. A program that merely does not fit is refused later,
with figures.
"""

import sys

MAX_DOCUMENT_BYTES = 64 << 20
MAX_DEPLOYMENT_BYTES = 1 << 30  # as it is sent, with its entries
MAX_ROWS = 10_000_000  # of an entries file
LARGE_ROWS_BYTES = 2 << 20  # a file with this many bytes of rows is stored in chunks
MAX_NAME_LENGTH = 1024
MAX_FIELD_BITS = 1 << 14
MAX_FIELDS = 1 << 16
MAX_HEADER_BITS = 1 << 20  # of all headers together, of what is deparsed, and of one hash's input
MAX_STACK_SIZE = 256
MAX_SIZE = (1 << 31) - 1  # of a table or an array, and the highest priority
MAX_EXPRESSION_DEPTH = 1024  # p4c masks each sum, so a term takes two levels
MAX_IF_DEPTH = 256  # within one action, where each `else if` takes a level
MAX_UNROLLED_STEPS = 1 << 13
MAX_KEYS = 256  # of one table
MAX_ACTIONS = 1024  # of one table
MAX_MATCH_WORDS = 1 << 23  # of all entries together, counting the keys that they leave out
MAX_MATCH_WORDS_IN_A_ROW = 16  # on average, in a file that has more than MAX_MATCH_WORDS
MAX_PARTS = 2_000_000  # operands and statements, counting what is shared once for each use
MAX_VALUE_BITS = 1 << 15  # a product or a left shift keeps this many low bits
MAX_PARSER_STEPS = 1 << 14  # states and their steps for one packet, after which the error is ParserTimeout
MAX_PACKET_OPERATIONS = 1 << 18  # on the costliest path through a program, as `work` counts them

# Every pass over a program recurses into its expressions, and so do JSON's decoder and pickle. Python's usual
# 1,000 calls are too few for the deepest program, and this many still fit a thread's stack.
sys.setrecursionlimit(max(sys.getrecursionlimit(), 10 * MAX_EXPRESSION_DEPTH))


def words(bits: int) -> int:
    """What a value of this width counts for against `MAX_PARTS` and `MAX_MATCH_WORDS`."""
    return 1 + bits // 64


MAX_DIGESTS = 32
"""The most digests that may be turned on. Each takes a buffer on the switches that send it."""
MAX_DIGEST_WORDS = 256
MAX_PRESET_CELLS = 1 << 18
