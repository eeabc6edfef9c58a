"""Which records to forget when a table that all tenants share is full.

Forgetting the oldest record would let one busy tenant erase everyone else's. So the owner with the most
records always loses one, and no owner loses any while it holds less than an equal share.
"""

from collections import defaultdict, deque
from collections.abc import Hashable, Iterable
from typing import TypeVar

Key = TypeVar("Key")

_FORGOTTEN_AT_ONCE = 32
"""Choosing takes a walk of the whole table, which is too slow to repeat for every new record."""


def to_forget(records: Iterable[tuple[Key, Hashable]]) -> list[Key]:
    """Picks a few keys to delete, given each record's key and owner, oldest first."""
    by_owner: dict[Hashable, deque[Key]] = defaultdict(deque)
    for key, owner in records:
        by_owner[owner].append(key)
    return [max(by_owner.values(), key=len).popleft() for _ in range(_FORGOTTEN_AT_ONCE)]


def name_prefix(name: str) -> str:
    """Return the tenant that a deployment's name begins with.

    The operator's deployments mostly have no prefix.
    """
    prefix, dot, _ = name.partition(".")
    return prefix if dot else ""
