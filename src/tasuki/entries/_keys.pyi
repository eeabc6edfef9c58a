from collections.abc import Callable

def row_ids(keys: list[bytes], ranges: int, hashing: Callable[[bytes], int], bits: int, /) -> bytes | None:
    """Return each key's `p4.row_id` as a word, or None if one is unusual. `ranges` is a mask of keys."""

def steered_homes(keys: list[bytes], exact_bits: bytes, shards: int, /) -> bytes | None:
    """Return each key's `RowOrder.home` in a steered table, or None if one is unusual.

    `exact_bits` has a word for each of the table's keys, which is 0 for a prefix.
    """

def steered_positions(keys: list[bytes], exact_bits: bytes, prefix_bits: int, /) -> list[bytes] | None:
    """As `steered_homes`, for `RowOrder.position`."""

def changed_keys(changes: bytes, /) -> list[bytes]:
    """Return the key of each of some encoded changes."""

def changes_by_home(changes: bytes, homes: bytes, /) -> list[tuple[int, bytes, int]]:
    """Return each home that has any of some encoded changes, its own of them, and how many rows they add."""
