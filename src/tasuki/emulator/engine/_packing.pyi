from collections.abc import Sequence

def pack_changes(
    keys: list[bytes], values: Sequence[bytes | None], layout: object, names: list[bytes] | None, /
) -> bytearray | None:
    """Return a change for each item, or None if one is unusual. `names` gets the text of each `row_id`."""

def sort_rows(changes: bytes, change_words: int, ids: bytes, /) -> tuple[bytearray, bytearray, bytearray]:
    """Return the changes' rows with the highest rank first, their ranks, and any `ids` in that order."""

def hash_table(
    rows: bytearray, row_words: int, key_words: int, start: int, stop: int, seed: int, /
) -> bytearray:
    """Return what `indexes._hash_table` does for some rows with one mask."""
