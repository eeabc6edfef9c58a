from array import array

class Slots:
    """The cell of each slot. The given `cells` have the first slots, for good."""

    def __init__(self, cells: array[int], seed: int, /) -> None: ...
    def __len__(self) -> int: ...
    def __getitem__(self, slot: int, /) -> int: ...
    def find(self, cell: int, /) -> int | None: ...
    def take(self, cell: int, is_new: bool = False, /) -> int:
        """Return a row's slot, which stays its own until each `take` has had its `release`.

        A row that `is_new` shares no slot with a deleted row of the same cell.
        """

    def mirror(self, words: memoryview, /) -> None:
        """Write the cell of each slot to these words, now and whenever a slot is taken."""

    def superseded(self) -> list[int]:
        """Return the list to which each such deleted row's slot is added. `find` no longer finds those."""

    def release(self, slot: int, /) -> int | None:
        """Return how many takes are left, or None if the slot had none."""

def pack_changes(
    encoded: bytes, start: int, count: int, layout: object, slots: Slots | None, /
) -> tuple[bytearray, int] | None:
    """Lay out so many changes from a byte on, and return where they end. If one is unusual, take no slot."""

def sort_rows(rows: bytearray, ranks: bytearray, ids: bytearray, slot_word: int, /) -> None:
    """Put the highest rank first. Add each row's place to its rank, and to any `slot_word` that it has."""

def pack_rows(
    columns: bytes, layout: object, rows: memoryview, ranks: memoryview, ids: memoryview, /
) -> bool:
    """Lay out the items of a decompressed chunk. Return False if one is unusual."""
