"""A register's snapshot: the one form in which a copy is kept on a node's disk, in the store and in a backup.

Of two copies of a register, in a snapshot or on a node, the copy with the higher stamp wins: see `terms.py`.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from msgspec import structs

from tasuki.forwarding.pages import Page
from tasuki.forwarding.terms import RESTORED, Stamp


class OrderId(NamedTuple):
    """A controller's write of a register, by its `name`.

    It `is_settled` once no repeat depends on the register's memory of it. Either the store has the outcome of
    its request, or the request has no idempotency key.
    """

    name: int
    is_settled: bool = False


class Snapshot(msgspec.Struct, frozen=True):
    """`pages` have every cell that was ever written, and every visible write up to `stamp`.

    `marks` are the highest marks that the cells have met, and `orders` the controllers' writes in them. A
    snapshot `is_fuzzy` if it was read while packets ran. It may then have parts of later writes too.
    """

    stamp: Stamp = RESTORED
    pages: tuple[Page, ...] = ()
    marks: bytes = b""
    orders: tuple[OrderId, ...] = ()
    is_fuzzy: bool = False

    @property
    def contents(self) -> tuple[object, ...]:
        return self.pages, self.marks, self.orders

    @property
    def size_bytes(self) -> int:
        orders_bytes = len(msgspec.msgpack.encode(self.orders)) if self.orders else 0
        return sum(len(page.packed) for page in self.pages) + orders_bytes

    def is_news_to(self, stored: "Snapshot | None") -> bool:
        """Say whether this snapshot is to replace a stored one. Reads raise a stamp, and are no news."""
        if stored is None:
            return any(self.contents)
        is_the_same = (self.stamp.term, self.contents) == (stored.stamp.term, stored.contents)
        return not is_the_same and (self.stamp, not self.is_fuzzy) >= (stored.stamp, not stored.is_fuzzy)

    def parts(self) -> Iterator["Snapshot"]:
        """Yield pieces that each fit a message. The first has all but the pages, and the others one page."""
        yield structs.replace(self, pages=())
        yield from (Snapshot(self.stamp, (page,)) for page in self.pages)
