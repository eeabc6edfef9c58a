"""The plain split: the source's own code in the source's own order, cut where least is live.

Every cut commits the frame. Headers cross as the program has left them, and metadata crosses in whole fields.
It shares none of the compiler's analysis, so it is a floor that no pass can spoil.

`outline` numbers the places to cut, `shapes` follows which headers a packet can have, `liveness` says what
crosses at each place, `cutting` chooses among them, and `segments` writes the programs.
"""

from tasuki.split.plain.cutting import PlainSplitter

__all__ = ["PlainSplitter"]
