"""Names the orders that write to registers, and tells each register which of its orders are settled.

A register remembers the names beside its cells: see `forwarding/machine/registers/orders.py`. That an order
is settled goes along with the register's next order. If the leader ends first, the register only remembers
longer.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from tasuki.forwarding.snapshots import OrderId

Settled = defaultdict[str, set[int]]
"""By register, the settled orders that it has yet to hear of."""


class RegisterRequest:
    """One try of a request. It has the same `name` in every try if it `is_repeatable`."""

    def __init__(self, name: str, settled: Settled, *, is_repeatable: bool) -> None:
        self.name, self._settled, self._is_repeatable = name, settled, is_repeatable
        self._unsettled: set[tuple[str, int]] = set()

    @contextmanager
    def ordering(self, register: str, piece: str) -> Iterator[tuple[OrderId, tuple[int, ...]]]:
        """Give the order for a piece of the request, and the settled orders that are to go with it."""
        name = int.from_bytes(
            hashlib.blake2b(f"{self.name} {piece}".encode(), digest_size=8).digest(), signed=True
        )
        if self._is_repeatable:
            self._unsettled.add((register, name))
        settled = tuple(self._settled.get(register, ()))
        yield OrderId(name, is_settled=not self._is_repeatable), settled
        self._settled[register].difference_update(settled)

    def settle(self) -> None:
        """Call this once the store has the request's outcome."""
        for register, name in self._unsettled:
            self._settled[register].add(name)
