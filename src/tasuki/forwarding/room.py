"""How much memory a node gives to packets that wait, and how many of them it moves at once."""

from collections import Counter
from collections.abc import Hashable
from typing import Generic, TypeVar

MOST_BUFFERED_BYTES = 128 << 20
TURN_BYTES = 2 << 20
"""How much is moved at once. A node that ran a long hold in one go would fall silent, and be fenced."""

User = TypeVar("User", bound=Hashable)


class Room(Generic[User]):
    """Memory that tenants share, and within each tenant its *users*: its deployments, or its ports.

    A tenant may take four fifths of what the other tenants leave, and a user four fifths of what its tenant's
    other users leave of that. So no flood, of however many users, takes the room of another tenant.
    """

    def __init__(self) -> None:
        self.taken_bytes: Counter[User] = Counter()
        self._tenants: dict[User, str] = {}
        self._by_tenant: Counter[str] = Counter()
        self._total_bytes = 0

    def fits(self, size_bytes: int, user: User, tenant: str, most_bytes: int) -> bool:
        """Says whether a user may keep more. One that is alone may have `most_bytes`."""
        of_user, of_tenant = self.taken_bytes[user], self._by_tenant[self._tenants.get(user, tenant)]
        for_tenant = (most_bytes * 25 // 16 - (self._total_bytes - of_tenant)) * 4 // 5
        return of_user + size_bytes <= (for_tenant - (of_tenant - of_user)) * 4 // 5

    def nearly_full(self, most_bytes: int) -> list[User]:
        """Returns the users that have no room to keep a third more."""
        sizes = self.taken_bytes.items()
        return [
            user for user, size in sizes if not self.fits(size // 3, user, self._tenants[user], most_bytes)
        ]

    def note(self, size_bytes: int, user: User, tenant: str) -> None:
        """Notes that a user keeps more, or less if that is negative."""
        tenant = self._tenants.setdefault(user, tenant)
        self.taken_bytes[user] += size_bytes
        self._by_tenant[tenant] += size_bytes
        self._total_bytes += size_bytes
        if not self.taken_bytes[user]:
            del self.taken_bytes[user], self._tenants[user]
        if not self._by_tenant[tenant]:
            del self._by_tenant[tenant]
