"""A node's copies of registers: their cells, their stamps, and how long it keeps them."""

from collections.abc import Callable, Collection, Iterable
from typing import Protocol

from tasuki.forwarding.entries import Register
from tasuki.forwarding.fast_path import SteadyCopy
from tasuki.forwarding.machine.generation import Generation
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.messages import Order, Update
from tasuki.forwarding.pages import Page
from tasuki.forwarding.terms import RESTORED, UNUSED, Stamp, Standing
from tasuki.p4 import BUCKETS_PREFIX, is_added

ORDERS_LAST_S = 50.0
"""A holder forgets an order's name sooner than a leader forgets an idempotency key."""
_MOST_ORDERS = 1 << 14


class Cells(Protocol):
    """An array that knows which of its cells have changed. The bytes mean nothing to the protocol."""

    def restore(self, page: Page, /) -> None: ...
    def snapshot(self) -> bytes: ...
    def take_changes(self) -> bytes: ...
    def apply(self, data: bytes, /, *, replace: bool = False) -> None: ...


NewCells = Callable[[int, int], Cells]
"""It is given a width and a size."""


class Copy:
    """One register on one node. `standings` has the node's part as a holder, by generation."""

    def __init__(self, register: Register, cells: Cells, marks: Marks) -> None:
        self.id = register.id
        self.is_the_tenants = not is_added(register.name)
        self.cells = cells
        self._marks = marks
        self.stamp = UNUSED
        self.recovered_in = 0
        self.standings: dict[int, Standing] = {}
        self.generations: set[int] = set()  # The installed ones that name it.
        self._orders: dict[str, float] = {}  # The recent ones whose writes are in the cells, oldest first.

    def start_from(self, saved: Cells) -> None:
        self.cells, self.stamp, self._orders = saved, RESTORED, {}

    def advance(self, stamp: Stamp, orders: tuple[Order, ...] = ()) -> Update:
        """Give the present cells a new stamp, and return what has changed since the last."""
        since, self.stamp = self.stamp, stamp
        self._remember(orders)
        return self._update(since, self.cells.take_changes(), orders)

    def for_fast_path(self) -> SteadyCopy:
        return SteadyCopy(self.id, self.cells, self._marks.table(self.id), self.recovered_in)

    def whole(self) -> Update:
        return self._update(None, self.cells.snapshot(), tuple(self._orders.items()))

    def _update(self, since: Stamp | None, cells: bytes, orders: tuple[Order, ...]) -> Update:
        marks = self._marks.export(self.id)
        return Update(self.id, since, self.stamp, cells, orders, marks, self.recovered_in)

    def can_apply(self, update: Update) -> bool:
        return update.since is None or RESTORED < update.since == self.stamp

    def apply(self, update: Update) -> None:
        self.cells.apply(update.cells, replace=update.since is None)
        self.cells.take_changes()
        self._marks.apply(self.id, update.marks)
        self.stamp, self.recovered_in = update.stamp, max(self.recovered_in, update.recovered_in)
        if update.since is None:
            self._orders.clear()
        self._remember(update.orders)

    def has_carried_out(self, order: Order) -> bool:
        """Say whether the writes of a recent order of this name are in the cells."""
        name, at_s = order
        earlier_s = self._orders.get(name)
        return earlier_s is not None and at_s - earlier_s < ORDERS_LAST_S

    def _remember(self, orders: Iterable[Order]) -> None:
        for name, at_s in orders:
            self._orders.pop(name, None)
            self._orders[name] = at_s
            while self._orders:
                oldest = next(iter(self._orders))
                if len(self._orders) <= _MOST_ORDERS and at_s - self._orders[oldest] < ORDERS_LAST_S:
                    break
                del self._orders[oldest]


class Copies:
    """A copy lasts while a generation names it, or while the leader has this node keep it."""

    def __init__(self, new_cells: NewCells, new_buckets: NewCells, marks: Marks) -> None:
        self.by_id: dict[str, Copy] = {}
        self._new_cells, self._new_buckets, self._marks = new_cells, new_buckets, marks
        # The saved cells that have come so far, each with the generation that is to bring them into use.
        self._restoring: dict[str, tuple[int, Cells]] = {}

    def restore(self, register: Register, generation: int, page: Page) -> None:
        """Take a page of saved cells, for a generation that is about to be installed.

        Even if the node has the register now, it may drop that with the very same change.
        """
        if self._restoring.get(register.id, (None,))[0] != generation:
            self._restoring[register.id] = generation, self._cells_for(register)
        self._restoring[register.id][1].restore(page)

    def attach(self, register: Register, generation: Generation) -> Copy:
        """Return the copy that a new generation names."""
        number, restored = self._restoring.pop(register.id, (None, None))
        saved = restored if number == generation.number else None
        if is_new := register.id not in self.by_id:
            self.by_id[register.id] = Copy(register, saved or self._cells_for(register), self._marks)
        copy = self.by_id[register.id]
        if saved and (is_new or register.id in generation.routes.obsolete_registers):
            copy.start_from(saved)
        copy.generations.add(generation.number)
        return copy

    def detach(self, number: int) -> None:
        for copy in self.by_id.values():
            copy.generations.discard(number)

    def drop_all_but(self, kept: Collection[str]) -> None:
        """Forget what no installed generation needs, except for the `kept` registers."""
        for copy in [each for each in self.by_id.values() if each.id not in kept]:
            copy.standings = {n: each for n, each in copy.standings.items() if n in copy.generations}
            if not copy.generations:
                del self.by_id[copy.id]
                self._marks.forget(copy.id)

    def _cells_for(self, register: Register) -> Cells:
        new = self._new_buckets if register.name.startswith(BUCKETS_PREFIX) else self._new_cells
        return new(register.width_bits, register.size)
