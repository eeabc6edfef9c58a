"""The plain split: the source's own code in its own order, cut where the fewest bits are live.

Every cut commits the frame. Headers cross as the program has left them, and metadata crosses in whole fields.
The plain split shares none of the compiler's analysis, so it is a baseline that no pass can make worse.

`outline` numbers the places to cut, `shapes` follows which headers a packet can have, `liveness` says what
crosses at each place, `cutting` chooses among them, and `segments` writes the programs.
"""

from tasuki.split.plain.cutting import PlainSplitter

__all__ = ["PlainSplitter"]
