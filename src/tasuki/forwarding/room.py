"""How much memory a node gives to packets that wait, and how many of them it moves at once."""

from collections import Counter
from collections.abc import Hashable
from typing import TypeVar

MOST_BUFFERED_BYTES = 128 << 20
TURN_BYTES = 2 << 20
"""How much is moved at once. A node that ran a long hold in one go would fall silent, and be fenced."""
_TAKEN_FOR_EACH_FREE_BYTE = 4

User = TypeVar("User", bound=Hashable)


def has_room(size_bytes: int, user: User, taken_bytes: Counter[User], most_bytes: int) -> bool:
    """Says whether a deployment or a port may keep more in memory, of which one alone may have `most_bytes`.

    Each may take four times what it leaves free. So one's flood always leaves room for another.
    """
    free_bytes = most_bytes + most_bytes // _TAKEN_FOR_EACH_FREE_BYTE - taken_bytes.total() - size_bytes
    return taken_bytes[user] + size_bytes <= _TAKEN_FOR_EACH_FREE_BYTE * free_bytes
