"""Which records to forget when a table that all tenants share is full.

Forgetting the oldest record would let one busy tenant erase everyone else's. So the owner with the most
records always loses one, and no owner loses any while it holds less than an equal share.

An owner's routine records can flood its own share in the same way. So it loses a routine one unless the
others are more, and a flood of routine leaves half of the share to the others.
"""

from collections import defaultdict, deque
from collections.abc import Container, Hashable, Iterable
from typing import TypeVar

Key = TypeVar("Key")

_FORGOTTEN_AT_ONCE = 32
"""Choosing takes a walk of the whole table, which is too slow to repeat for every new record."""


def to_forget(records: Iterable[tuple[Key, Hashable]], *, routine: Container[Key] = ()) -> list[Key]:
    """Picks a few keys to delete, given each record's key and owner, oldest first."""
    by_owner: dict[Hashable, deque[Key]] = defaultdict(deque)
    routine_by_owner: dict[Hashable, deque[Key]] = defaultdict(deque)
    for key, owner in records:
        (routine_by_owner if key in routine else by_owner)[owner].append(key)
    held = {
        owner: len(by_owner[owner]) + len(routine_by_owner[owner]) for owner in by_owner | routine_by_owner
    }
    forgotten = []
    for _ in range(_FORGOTTEN_AT_ONCE):
        owner = max(held, key=held.__getitem__)
        held[owner] -= 1
        forgotten.append(max(routine_by_owner[owner], by_owner[owner], key=len).popleft())
    return forgotten


def name_prefix(name: str) -> str:
    """Return the tenant that a deployment's name begins with.

    The operator's deployments mostly have no prefix.
    """
    prefix, dot, _ = name.partition(".")
    return prefix if dot else ""


def owner_of_author(author: str) -> str:
    """Return the tenant, or the operator, behind an author. A named token is the author `OWNER/NAME`."""
    return author.partition("/")[0]
