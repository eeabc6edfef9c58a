"""A node's copies of registers: their cells, their stamps, and how long it keeps them."""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple, Protocol

from tasuki.forwarding.entries import Register
from tasuki.forwarding.fast_path import SteadyCopy
from tasuki.forwarding.machine.generation import Generation
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.messages import Order, Update
from tasuki.forwarding.pages import Page
from tasuki.forwarding.terms import RESTORED, UNUSED, Stamp, Standing, stamp_of_stored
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
    """One register on one node. `standings` has the node's part as a member, by generation."""

    def __init__(self, register: Register, cells: Cells, marks: Marks) -> None:
        self.id = register.id
        self.is_the_tenants = not is_added(register.name)
        self.cells = cells
        self._marks = marks
        self.stamp = UNUSED
        self.unreceipted_at: Stamp | None = None  # This node's last write, until another member has it.
        self.recovered_in = 0
        self.standings: dict[int, Standing] = {}
        self.generations: set[int] = set()  # The installed ones that name it.
        self._orders: dict[str, float] = {}  # The recent ones whose writes are in the cells, oldest first.

    @property
    def marks(self) -> bytes:
        return self._marks.export(self.id)

    def start_from(self, saved: Cells, stamp: Stamp) -> None:
        self.cells, self.stamp, self._orders, self.unreceipted_at = saved, stamp, {}, None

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
        return Update(self.id, since, self.stamp, cells, orders, self.marks, self.recovered_in)

    def can_apply(self, update: Update) -> bool:
        return update.since is None or RESTORED < update.since == self.stamp

    def apply(self, update: Update) -> None:
        self.cells.apply(update.cells, replace=update.since is None)
        self.cells.take_changes()
        self.unreceipted_at = None  # The sender has all that this copy now has.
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


def apply_together(copies: Mapping[str, Copy], updates: Iterable[Update]) -> bool:
    """Apply all that is new or nothing, so that a packet's writes stay together. Say if it was all."""
    news = [each for each in updates if each.register in copies and copies[each.register].stamp < each.stamp]
    if not all(copies[update.register].can_apply(update) for update in news):
        return False
    for update in news:
        copies[update.register].apply(update)
    return True


def have_one_user(copies: Iterable[Copy]) -> bool:
    """Say whether only one generation on this node names these copies."""
    return all(len(copy.generations) == 1 for copy in copies)


class _Saved(NamedTuple):
    """The stored cells that have come so far, and the generation that is to bring them into use."""

    generation: int
    stamp: Stamp
    marks: bytes
    cells: Cells


class Copies:
    """A copy lasts while a generation names it, or while the leader has this node keep it."""

    def __init__(self, new_cells: NewCells, new_buckets: NewCells, marks: Marks) -> None:
        self.by_id: dict[str, Copy] = {}
        self._new_cells, self._new_buckets, self._marks = new_cells, new_buckets, marks
        self._restoring: dict[str, _Saved] = {}

    def restore(self, register: Register, generation: int, page: Page) -> None:
        """Take a page of saved cells, for a generation that is about to be installed.

        Even if the node has the register now, it may drop that with the very same change.
        """
        if (saved := self._restoring.get(register.id)) is None or saved.generation != generation:
            saved = _Saved(generation, stamp_of_stored(page.term), page.marks, self._cells_for(register))
            self._restoring[register.id] = saved
        saved.cells.restore(page)

    def attach(self, register: Register, generation: Generation) -> Copy:
        """Return the copy that a new generation names. It takes any stored cells that are newer."""
        saved = self._restoring.pop(register.id, None)
        if is_new := register.id not in self.by_id:
            self.by_id[register.id] = Copy(register, self._cells_for(register), self._marks)
        copy = self.by_id[register.id]
        if saved and saved.generation == generation.number:
            self._marks.apply(register.id, saved.marks)
            if is_new or register.id in generation.routes.obsolete_registers:
                copy.start_from(saved.cells, saved.stamp)
            elif copy.stamp < saved.stamp:
                copy.apply(Update(register.id, None, saved.stamp, saved.cells.snapshot()))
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
