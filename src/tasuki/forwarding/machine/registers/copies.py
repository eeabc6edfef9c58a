"""A node's copies of registers: their cells, their stamps, and how long it keeps them."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, Protocol

from msgspec import structs

from tasuki.forwarding.entries import Register
from tasuki.forwarding.fast_path import SteadyCopy
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.registers.log import (
    NO_LOG,
    Checkpoint,
    Membership,
    Record,
    SavedCopy,
    WriteAheadLog,
)
from tasuki.forwarding.machine.registers.orders import Orders
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.messages import CellsUpdate
from tasuki.forwarding.pages import Page
from tasuki.forwarding.snapshots import OrderId, Snapshot
from tasuki.forwarding.terms import RESTORED, UNUSED, Stamp, Standing, Vote
from tasuki.p4 import BUCKETS_PREFIX, is_added


class TrackedCells(Protocol):
    """An array that knows which of its cells have changed. The bytes mean nothing to the protocol."""

    def restore(self, page: Page, /) -> None: ...
    def snapshot(self) -> bytes: ...
    def take_changes(self) -> bytes: ...
    def apply(self, data: bytes, /, *, replace: bool = False) -> None: ...

    def freeze(self) -> Callable[[], tuple[Page, ...]]:
        """Copy the cells now. Return a function that packs the copy, and that any thread may call."""


NewCells = Callable[[int, int], TrackedCells]
"""It is given a width and a size."""


class NodeCopy:
    """One register on one node. `standings` and `votes` have the node's part as a member, by generation."""

    def __init__(
        self,
        register: Register,
        cells: TrackedCells,
        marks: Marks,
        log: WriteAheadLog = NO_LOG,
        on_synced: Callable[[], None] = lambda: None,
    ) -> None:
        self.id = register.id
        self.is_the_tenants = not is_added(register.name)
        self.log = log if self.is_the_tenants else NO_LOG
        self.cells = cells
        self.orders = Orders()
        self._marks = marks
        self.stamp = UNUSED
        self._is_fuzzy = False  # Another copy with the same stamp may differ, so changes cannot pass between.
        self.unreceipted_at: Stamp | None = None  # This node's last write, until another member has it.
        self.recovered_in = 0
        self.synced_in = (
            0  # The disk has cells of this generation. Only then may earlier members drop theirs.
        )
        self.is_unlogged = False  # The disk has refused those cells.
        self._syncing_in, self._on_synced = 0, on_synced
        self.standings: Mapping[int, Standing] = {}
        self.votes: Mapping[int, Vote] = {}
        self.generations: set[int] = set()  # The installed ones that name it.

    @property
    def marks(self) -> bytes:
        return self._marks.export(self.id)

    @property
    def membership(self) -> Membership:
        return Membership(self.id, self.standings, self.votes)

    def stand(self, generation: int, standing: Standing, vote: Vote | None = None) -> None:
        votes = {**self.votes, generation: vote} if vote else self.votes
        self.change_membership({**self.standings, generation: standing}, votes)

    def change_membership(self, standings: Mapping[int, Standing], votes: Mapping[int, Vote]) -> None:
        if (standings, votes) != (self.standings, self.votes):
            self.standings, self.votes = standings, votes
            self.log.append(self.membership)

    def note_logged(self) -> None:
        """Have the disk sync the first cells of each generation at once."""
        if self.stamp.generation > self._syncing_in:
            self._syncing_in = self.stamp.generation
            self.log.after_sync(partial(self._note_synced, self._syncing_in))

    def _note_synced(self, generation: int) -> None:
        self.synced_in, self.is_unlogged = max(generation, self.synced_in), self.log.is_failing
        if self.is_unlogged:
            self.log.after_mending(partial(self._note_synced, generation))
        self._on_synced()

    def start_from(self, snapshot: Snapshot, cells: TrackedCells) -> None:
        """`cells` have the snapshot's pages."""
        self.cells, self.orders, self.unreceipted_at = cells, Orders(snapshot.orders), None
        self.stamp, self._is_fuzzy = snapshot.stamp, snapshot.is_fuzzy
        self._marks.apply(self.id, snapshot.marks)

    def freeze(self, *, is_final: bool) -> Callable[[], SavedCopy]:
        """Copy all of it now. Return a function that packs the copy, and that any thread may call."""
        head = Snapshot(self.stamp, marks=self.marks, is_fuzzy=self._is_fuzzy)
        membership = self.membership.after_a_crash(is_log_whole=True) if is_final else self.membership
        pack, orders, recovered_in = self.cells.freeze(), self.orders.freeze(), self.recovered_in
        return lambda: SavedCopy(
            structs.replace(head, pages=pack(), orders=orders()), membership, recovered_in
        )

    def advance(self, stamp: Stamp, orders: tuple[OrderId, ...] = ()) -> CellsUpdate:
        """Give the present cells a new stamp, and return what has changed since the last."""
        since, self.stamp = self.stamp, stamp
        self.orders.add(orders)
        changes = self._update(since, self.cells.take_changes(), orders)
        was_fuzzy, self._is_fuzzy = self._is_fuzzy, False
        return self.whole() if was_fuzzy else changes

    def for_fast_path(self) -> SteadyCopy:
        return SteadyCopy(self.id, self.cells, self._marks.table(self.id), self.recovered_in)

    def whole(self) -> CellsUpdate:
        return self._update(None, self.cells.snapshot(), tuple(self.orders))

    def _update(self, since: Stamp | None, cells: bytes, orders: tuple[OrderId, ...]) -> CellsUpdate:
        return CellsUpdate(
            self.id, since, self.stamp, cells, orders, self.marks, self.recovered_in, self._is_fuzzy
        )

    def can_apply(self, update: CellsUpdate) -> bool:
        return update.since is None or (RESTORED < update.since == self.stamp and not self._is_fuzzy)

    def apply(self, update: CellsUpdate) -> None:
        self.cells.apply(update.cells, replace=update.since is None)
        self.unreceipted_at = None  # The sender has all that this copy now has.
        self._marks.apply(self.id, update.marks)
        self.stamp, self.recovered_in = update.stamp, max(self.recovered_in, update.recovered_in)
        if update.since is None:
            self.orders, self._is_fuzzy = Orders(), update.is_fuzzy
        self.orders.add(update.orders)


def log_of(copies: Iterable[NodeCopy]) -> WriteAheadLog:
    return next((copy.log for copy in copies if copy.is_the_tenants), NO_LOG)


def _log_together(copies: Sequence[NodeCopy], updates: Sequence[CellsUpdate]) -> None:
    log_of(copies).append(tuple(updates))
    for copy in copies:
        copy.note_logged()


def advance_together(
    copies: Sequence[NodeCopy], stamp: Stamp, orders: Mapping[str, tuple[OrderId, ...]]
) -> list[CellsUpdate]:
    """Give copies a new stamp. Log what has changed since the last, and return it."""
    updates = [copy.advance(stamp, orders.get(copy.id, ())) for copy in copies]
    _log_together(copies, updates)
    return updates


def apply_together(copies: Mapping[str, NodeCopy], updates: Iterable[CellsUpdate]) -> bool:
    """Apply all that is new or nothing, so that a packet's writes stay together. Say if it was all."""
    news = [each for each in updates if each.register in copies and copies[each.register].stamp < each.stamp]
    if not all(copies[update.register].can_apply(update) for update in news):
        return False
    for update in news:
        copies[update.register].apply(update)
        copies[update.register].cells.take_changes()
    _log_together([copies[update.register] for update in news], news)
    return True


def have_one_user(copies: Iterable[NodeCopy]) -> bool:
    """Say whether only one generation on this node names these copies."""
    return all(len(copy.generations) == 1 for copy in copies)


class _StoredSnapshot(NamedTuple):
    """A stored snapshot, its pages that have come so far, and the generation that is to use them."""

    generation: int
    head: Snapshot
    cells: TrackedCells


class RegisterCopies:
    """A copy lasts while a generation names it, or while the leader has this node keep it."""

    def __init__(
        self, new_cells: NewCells, new_buckets: NewCells, marks: Marks, log: WriteAheadLog = NO_LOG
    ) -> None:
        self.by_id: dict[str, NodeCopy] = {}
        self._new_cells, self._new_buckets, self._marks, self.log = new_cells, new_buckets, marks, log
        self._restoring: dict[str, _StoredSnapshot] = {}
        self.on_synced: Callable[[], None] = lambda: None

    def restore(self, register: Register, generation: int, part: Snapshot) -> None:
        """Take one of the `parts` of a stored snapshot, for a generation that is about to be installed.

        Even if the node has the register now, it may drop that with the very same change.
        """
        stored = self._restoring.get(register.id)
        if stored is None or stored.generation != generation or not part.pages:
            stored = self._restoring[register.id] = _StoredSnapshot(
                generation, part, self._cells_for(register)
            )
        for page in part.pages:
            stored.cells.restore(page)

    def attach(self, register: Register, generation: NodeGeneration) -> NodeCopy:
        """Return the copy that a new generation names. It takes a stored snapshot of a higher stamp."""
        stored = self._restoring.pop(register.id, None)
        copy = self._add(register) if (is_new := register.id not in self.by_id) else self.by_id[register.id]
        has_changed = is_new
        if stored and stored.generation == generation.number:
            head = stored.head
            if is_new or register.id in generation.routes.obsolete_registers:
                copy.start_from(head, stored.cells)
                has_changed = True
            elif copy.stamp < head.stamp:
                cells = stored.cells.snapshot()
                whole = CellsUpdate(
                    copy.id, None, head.stamp, cells, head.orders, head.marks, is_fuzzy=head.is_fuzzy
                )
                apply_together(self.by_id, [whole])
        if has_changed and copy.log is not NO_LOG:
            copy.log.append((copy.whole(),))
        copy.generations.add(generation.number)
        return copy

    def detach(self, number: int) -> None:
        for copy in self.by_id.values():
            copy.generations.discard(number)

    def drop_all_but(self, kept: Collection[str]) -> None:
        """Forget what no installed generation needs, except for the `kept` registers."""
        for copy in [each for each in self.by_id.values() if each.id not in kept]:
            if copy.generations:
                copy.change_membership(
                    {n: each for n, each in copy.standings.items() if n in copy.generations},
                    {n: each for n, each in copy.votes.items() if n in copy.generations},
                )
            else:
                copy.log.append(Membership(copy.id, is_dropped=True))
                self._drop(copy.id)

    # From one process to the next: see `log.py`

    def freeze(self, *, is_final: bool) -> Callable[[], Checkpoint]:
        """Copy every logged register now, or every register if the process ends with this checkpoint."""
        worth_it = (copy for copy in self.by_id.values() if is_final or copy.is_the_tenants)
        frozen = [copy.freeze(is_final=is_final) for copy in worth_it]
        return lambda: tuple(pack() for pack in frozen)

    def recover(self, checkpoint: Checkpoint, records: Iterable[Record], *, is_log_whole: bool) -> None:
        """Take up the copies of this node's last process. The node must have none, and logs nothing here."""
        for saved in checkpoint:
            copy = self._add(_named(saved.membership.register))
            for page in saved.snapshot.pages:
                copy.cells.restore(page)
            copy.start_from(saved.snapshot, copy.cells)
            copy.recovered_in = saved.recovered_in
            self._replay(saved.membership)
        for record in records:
            self._replay(record)
        for copy in self.by_id.values():
            copy.cells.take_changes()
            copy.unreceipted_at = copy.stamp  # No receipt is logged.
            self._replay(copy.membership.after_a_crash(is_log_whole=is_log_whole))

    def _replay(self, record: Record) -> None:
        if not isinstance(record, Membership):
            for update in record:
                if not is_added((register := _named(update.register)).name):
                    (self.by_id.get(register.id) or self._add(register)).apply(update)
        elif record.is_dropped:
            self._drop(record.register)
        else:
            copy = self.by_id[record.register]
            copy.standings, copy.votes = record.standings, record.votes

    def _add(self, register: Register) -> NodeCopy:
        copy = NodeCopy(register, self._cells_for(register), self._marks, self.log, self.on_synced)
        self.by_id[register.id] = copy
        return copy

    def _drop(self, register_id: str) -> None:
        del self.by_id[register_id]
        self._marks.forget(register_id)

    def _cells_for(self, register: Register) -> TrackedCells:
        new = self._new_buckets if register.name.startswith(BUCKETS_PREFIX) else self._new_cells
        return new(register.width_bits, register.size)


def _named(register_id: str) -> Register:
    """Describe a register by its id alone. Its first page or its first update gives the cells their shape."""
    return Register(register_id, register_id.partition(":")[2], 1, 1)
