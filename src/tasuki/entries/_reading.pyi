from collections.abc import Sequence

_Run = tuple[int, int, list[bytes], list[bytes]]

def cut_json(rows: memoryview, least_bytes: int, usual_bytes: int, /) -> list[tuple[int, int, int]]:
    """Cut a JSON list after elements that their own text chooses. Return each part's start, end and count.

    An element that is a string is a part by itself.
    """

def read_json(rows: bytes, tables: Sequence[object], verb: int, with_orders: bool, /) -> list[_Run]:
    """Read rows with commas in between. Return runs of a table's place, a verb, keys and bodies.

    Rows that are left unread have the place -1, and their texts for keys. `with_orders`, each body comes as
    a value of order 0.
    """

def cut_protobuf(message: bytes, start: int, tag: int, most: int, parts: list[bytes], /) -> int:
    """Append the contents of the next fields, for as long as they have this tag. Return where they end."""

def read_protobuf(updates: list[bytes], tables: Sequence[object], /) -> list[_Run]:
    """As `read_json`, for encoded `Update` messages."""
