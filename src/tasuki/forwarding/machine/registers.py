"""A node's cells, their stamps, and the rules that say who may use them when.

A register is right across a hand-over because three waits form a chain: the new owner's `Run` waits for
its `Import`, which closes after the old owner's `Export`, which waits for the old `Run`. Each waits only
for its own generation or older ones, and within a generation the chain follows the acyclic graph, so
there is no deadlock.

A hand-over that breaks costs nothing either. The new `Run` then runs no packet and leaves the stamp alone,
the earlier holders keep their cells until the leader lets them go, and it is tried again: by
`hand_overs.py`, or in the next generation.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import NamedTuple, Protocol

from tasuki.forwarding.entries import Export, Import, Register, Run
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.messages import Order, Stamp, Writes
from tasuki.forwarding.pages import Page
from tasuki.p4 import BUCKETS_PREFIX, is_added

UNUSED: Stamp = (0, 0)
RESTORED: Stamp = (0, 1)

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


class Update(NamedTuple):
    """What to send along an `Export`."""

    export: Vertex
    register: str
    stamp: Stamp
    cells: bytes
    replace: bool
    orders: tuple[Order, ...] = ()
    since: Stamp | None = None

    def message(self) -> Writes:
        """Returns it with no tag yet."""
        number = self.export.generation.number
        return Writes(0, number, self.register, self.stamp, self.cells, self.replace, self.orders, self.since)


class _Array:
    def __init__(self, register: Register, cells: Cells) -> None:
        self.register = register
        self.cells = cells
        self.stamp = UNUSED
        # Whether the cells have had writes that the stamp does not stand for.
        self.has_strayed = False
        # The last epoch that this node has given them as a standby.
        self.own_epoch = 0
        # The highest stamp that an owner has flooded. It outlasts the generation in which that was.
        self.heard_of = UNUSED
        self.users: list[Vertex] = []
        # The exports that have had all the cells, and now get the changes.
        self.followers: list[Vertex] = []
        # The recent orders whose writes are in the cells, oldest first. They go wherever those go.
        self.orders: dict[str, float] = {}

    def remember(self, orders: Iterable[Order]) -> None:
        for name, at_s in orders:
            self.orders.pop(name, None)
            self.orders[name] = at_s
            while self.orders:
                oldest = next(iter(self.orders))
                if len(self.orders) <= _MOST_ORDERS and at_s - self.orders[oldest] < ORDERS_LAST_S:
                    break
                del self.orders[oldest]

    def open_users(self, kinds: type | tuple[type, ...], newest: int) -> bool:
        users = (user for user in self.users if user.is_open and (user.gated_packets or not user.is_deposed))
        return any(
            user.generation.number <= newest and isinstance(user.entry.action, kinds) for user in users
        )

    def exports_to_standby(self, generation: Generation) -> list[Vertex]:
        """Lists the starts of the routes to the standby: that of the writes, and then the witness's."""
        exports = []
        for user in self.users:
            action = user.entry.action
            if isinstance(action, Export) and not action.hand_over and user.generation is generation:
                exports.append(user)
        return sorted(exports, key=lambda export: export.is_witness)

    def imports_from_owner(self, generation: Generation) -> list[Vertex]:
        imports = []
        for user in self.users:
            action = user.entry.action
            if isinstance(action, Import) and not action.hand_over and user.generation is generation:
                imports.append(user)
        return imports

    def carrying_exports(self, generation: Generation) -> list[Vertex]:
        """Lists those that are to carry the cells. The witness is, while only its route works."""
        exports = self.exports_to_standby(generation)
        needs_witness = bool(exports) and exports[0].is_broken and not exports[-1].is_broken
        return exports if needs_witness else exports[:1]

    def begin_following(self, export: Vertex) -> Iterator[Update]:
        if export not in self.followers:
            self.followers.append(export)
            yield self.whole_copy(export)

    def whole_copy(self, export: Vertex) -> Update:
        cells, orders = self.cells.snapshot(), tuple(self.orders.items())
        return Update(export, self.register.id, self.stamp, cells, replace=True, orders=orders)

    def updates(self, cells: bytes, orders: tuple[Order, ...], *, replace: bool) -> Iterator[Update]:
        for export in self.followers:
            if export.is_open:
                yield Update(export, self.register.id, self.stamp, cells, replace, orders)


class Registers:
    """Each method that gives updates expects `note_use` to have been told of every packet run so far."""

    def __init__(self, new_cells: NewCells, new_buckets: NewCells) -> None:
        self._new_cells, self._new_buckets = new_cells, new_buckets
        self._arrays: dict[str, _Array] = {}
        self._kept: Collection[str] = ()
        # The saved cells that have come so far, each with the generation that is to bring them into use.
        self._restoring: dict[str, tuple[int, Cells]] = {}

    def __bool__(self) -> bool:
        return bool(self._arrays)

    def cells(self, register_id: str) -> Cells | None:
        array = self._arrays.get(register_id)
        return array.cells if array else None

    def stamp(self, register_id: str) -> Stamp:
        array = self._arrays.get(register_id)
        return array.stamp if array else UNUSED

    def has_open_run(self, register_id: str) -> bool:
        users = self._arrays[register_id].users if register_id in self._arrays else ()
        return any(user.is_open and isinstance(user.entry.action, Run) for user in users)

    def later_users(self, register_id: str, generation: Generation) -> list[Vertex]:
        """Lists the entries of later generations that are committed, and name a register."""
        users = self._arrays[register_id].users
        return [
            user for user in users if user.generation.awake and user.generation.number > generation.number
        ]

    def user_of(self, register_id: str, generation: int) -> Vertex | None:
        """A `Run` of this generation that would run a packet on these cells now, if there is one."""
        for user in self._arrays[register_id].users if register_id in self._arrays else ():
            is_late = user.deferred_from_s is not None or (user.gate and user.gate.is_overdue)
            is_waiting = user.holding and not is_late
            is_running = user.is_open and not (is_waiting or user.is_deposed or user.buffers_unrun)
            if is_running and user.generation.number == generation and isinstance(user.entry.action, Run):
                return user
        return None

    def restore(self, register: Register, generation: int, page: Page) -> None:
        """Takes a page of saved cells, for a generation that is about to be installed.

        Even if the node has the register now, it may drop that with the very same change.
        """
        if self._restoring.get(register.id, (None,))[0] != generation:
            self._restoring[register.id] = generation, self._cells_for(register)
        self._restoring[register.id][1].restore(page)

    def attach(self, vertex: Vertex) -> dict[str, Cells]:
        """Gives the cells that a new entry names, by the name of their array."""
        for register in vertex.registers:
            number, restored = self._restoring.pop(register.id, (None, None))
            saved = restored if number == vertex.generation.number else None
            if (array := self._arrays.get(register.id)) is None:
                self._arrays[register.id] = self._new_array(register, saved)
            elif saved and register.id in vertex.generation.routes.obsolete_registers:
                array.cells, array.stamp, array.followers, array.orders = saved, RESTORED, [], {}
                array.heard_of = UNUSED
            self._arrays[register.id].users.append(vertex)
        return {array.register.name: array.cells for array in self._arrays_of(vertex)}

    def detach(self, vertex: Vertex) -> None:
        for array in self._arrays_of(vertex):
            array.users = [user for user in array.users if user is not vertex]
            array.followers = [export for export in array.followers if export is not vertex]
            self._drop_if_unwanted(array)

    def keep(self, register_ids: Collection[str]) -> None:
        """Keeps these registers' cells even if no entry names them, and no others."""
        self._kept = register_ids
        for array in list(self._arrays.values()):
            self._drop_if_unwanted(array)

    def sharing(self, vertex: Vertex) -> list[Vertex]:
        """The entries that may have been waiting for this one."""
        return [user for array in self._arrays_of(vertex) for user in array.users]

    def must_wait(self, vertex: Vertex) -> bool:
        """Whether a `Run` must hold its packets, or an `Export` stay open."""
        number, arrays = vertex.generation.number, self._arrays_of(vertex)
        match vertex.entry.action:
            case Run():
                return any(a.open_users(Import, number) or a.open_users(Run, number - 1) for a in arrays)
            case Export(hand_over=hand_over):
                return any(a.open_users((Run, Import), number - hand_over) for a in arrays)
        return False

    def lacks_cells(self, run: Vertex, *, standby: bool) -> bool:
        """Whether a `Run` would meet other cells than the register's, if it were given packets.

        An owner needs every hand-over whole. A standby needs that and cells that an owner has had, or else
        those of its own owner. To have missed an earlier generation's writes is as bad as a broken hand-over,
        and a standby may have if it has no stamp of the last.
        """
        generation = run.generation
        broken = {register.id for vertex in generation.broken_hand_overs for register in vertex.registers}
        for array in self._arrays_of(run):
            has_missed = array.stamp < array.heard_of < (2 * generation.number, 0)
            has_missed |= not is_added(array.register.name) and array.stamp[0] < 2 * (
                generation.predecessor or 0
            )
            is_short = array.register.id in broken or (standby and (has_missed or array.stamp <= RESTORED))
            if is_short and array.register.id not in generation.confirmed:
                return True
        return self.is_left_out(run) or any(register.id in generation.behind for register in run.registers)

    def _is_carried_on(self, array: _Array, generation: Generation) -> bool:
        """Whether later routes have a use for these cells. If not, another holder may be running by now."""
        if is_added(array.register.name):
            return True
        has_a_later_owners = array.stamp[0] > max(2 * generation.number + 1, array.own_epoch)
        return bool(self.later_users(array.register.id, generation)) and not has_a_later_owners

    def is_left_out(self, run: Vertex) -> bool:
        """Whether this is a standby's `Run`, and later routes do without its cells."""
        arrays = self._arrays_of(run) if run.generation.superseded and not run.is_owner else ()
        return not all(self._is_carried_on(array, run.generation) for array in arrays)

    def may_have_a_rival(self, run: Vertex) -> bool:
        """Whether a `Run` must not go on, since the other holder may be running. See `standbys.py`.

        A standby is judged only once it has claimed the segment, which tells an owner in reach to stop.
        """
        generation = run.generation
        if run.is_deposed or run.segment_to_claim is not None:
            return False
        for array in self._arrays_of(run):
            if is_added(array.register.name) or array.register.id in generation.took_over:
                continue
            if run.is_owner:
                ends = array.exports_to_standby(generation)
                is_in_touch = not all(end.is_broken for end in ends)
            else:
                ends = array.imports_from_owner(generation)
                is_in_touch = any(end.is_open or end.whole for end in ends)
            if not (is_in_touch or all(end.finds_far_end_gone for end in ends)):
                return True
        return False

    def hear_of(self, register_id: str, stamp: Stamp) -> None:
        if array := self._arrays.get(register_id):
            array.heard_of = max(array.heard_of, stamp)

    def behind(self, generation: Generation) -> frozenset[str]:
        """Returns the registers of which this node is the standby, and lacks writes that it has heard of."""
        lacking = set()
        for vertex in generation.vertices:
            if isinstance(action := vertex.entry.action, Run) and action.standby:
                for register in vertex.registers:
                    if self.stamp(register.id) < generation.ahead.get(register.id, UNUSED):
                        lacking.add(register.id)
        return frozenset(lacking)

    def begin_owning(self, run: Vertex) -> list[Update]:
        """Makes an owner's cells *the* register, once it has them and need wait for nothing.

        It raises their stamp above that of every other copy. Its standby may have gone another way in an
        earlier generation, and then asks for them whole. Packets wait for that, so it is not done unasked.
        """
        generation = run.generation
        updates: list[Update] = []
        if run.runner and not generation.confirmed.issuperset(each.id for each in run.registers):
            run.runner.take_up_registers()
        for array in self._arrays_of(run):
            if array.register.id in generation.confirmed:
                continue  # Another `Run` of the same segment has begun already.
            generation.confirmed.add(array.register.id)
            since = array.stamp
            array.stamp = max(array.stamp, (2 * generation.number, array.stamp[1] + 1))
            name = array.register.name
            array.has_strayed |= bool(array.cells.take_changes())
            later = [export for export in array.followers if export.generation.number > generation.number]
            array.followers = [*array.carrying_exports(generation), *later]
            may_have_them = RESTORED < since < array.stamp and not (array.has_strayed or is_added(name))
            for export in (export for export in array.followers if export.is_open):
                if may_have_them and export not in later:
                    updates.append(Update(export, array.register.id, array.stamp, b"", False, since=since))
                else:
                    updates.append(array.whole_copy(export))
            array.has_strayed = False
        return updates

    def has_carried_out(self, register_id: str, order: Order) -> bool:
        """Whether the writes of a recent order of this name are in a register's cells."""
        name, at_s = order
        earlier_s = self._arrays[register_id].orders.get(name)
        return earlier_s is not None and at_s - earlier_s < ORDERS_LAST_S

    def note_use(self, run: Vertex, orders: Mapping[str, Order], *, standby: bool) -> Iterator[Update]:
        """Stamps and exports what a `Run` has written, and what `orders` have, which are by register."""
        generation = run.generation
        for array in self._arrays_of(run):
            epoch = 2 * generation.number + standby
            if standby:
                generation.took_over.add(array.register.id)
                epoch = array.own_epoch = max(epoch, array.own_epoch)
            changes = array.cells.take_changes()
            new = (orders[array.register.id],) if array.register.id in orders else ()
            array.remember(new)
            if epoch > array.stamp[0] or ((changes or new) and epoch == array.stamp[0]):
                array.stamp = (epoch, array.stamp[1] + 1)
                yield from array.updates(changes, new, replace=False)
            elif changes or new:
                array.has_strayed = True

    def inherits_a_take_over(self, run: Vertex) -> bool:
        """Whether a standby has taken over in the generation before, of which this one's routes know nothing.

        Its owner would go on from cells that lack those writes.
        """
        generation, action = run.generation, run.entry.action
        if not (isinstance(action, Run) and action.standby and generation.awake and generation.predecessor):
            return False
        for array in self._arrays_of(run):
            has_taken_over = array.stamp[0] == array.own_epoch == 2 * generation.predecessor + 1
            hands_over = any(
                isinstance(user.entry.action, Export) and user.generation is generation
                for user in array.users
            )
            if has_taken_over and not hands_over:
                return True
        return False

    def raise_stamps(self, register_ids: Iterable[str], generation: Generation) -> Iterator[Update]:
        """Has an owner export although it has no changes, so that it gets a new receipt."""
        for array in (self._arrays[register_id] for register_id in register_ids):
            if array.stamp[0] == 2 * generation.number:
                array.stamp = (array.stamp[0], array.stamp[1] + 1)
                yield from array.updates(b"", (), replace=False)

    def exports_in_use(self, register_id: str, generation: Generation) -> list[Vertex]:
        """Lists the routes by which an owner sends its standby the cells, broken or not."""
        array = self._arrays[register_id]
        return [export for export in array.exports_to_standby(generation) if export in array.followers]

    def choose_routes(self, export: Vertex) -> Iterator[Update]:
        """Has the witness carry an owner's cells if it alone can. It goes on with that until it closes."""
        for array in self._arrays_of(export):
            for carrying in array.carrying_exports(export.generation):
                if carrying.is_open and array.register.id in export.generation.confirmed:
                    yield from array.begin_following(carrying)

    def last_cells(self, witness: Vertex) -> Iterator[Update]:
        """Sends a deposed owner's cells by the witness. Their own route may have broken unnoticed."""
        generation = witness.generation
        for array in self._arrays_of(witness):
            is_deposed = any(user.is_deposed and user.generation is generation for user in array.users)
            if is_deposed and array.register.id in generation.confirmed:
                yield from array.begin_following(witness)

    def cut_off_from_standby(self, generation: Generation) -> Iterator[str]:
        """Yields the tenants' registers that this node owns, and can send to their standby by no route."""
        for register_id in sorted(generation.confirmed):
            array = self._arrays[register_id]
            exports = array.exports_to_standby(generation)
            is_owner = array.stamp[0] == 2 * generation.number and not is_added(array.register.name)
            if is_owner and exports and all(export.is_broken for export in exports):
                yield register_id

    def begin_hand_over(self, export: Vertex) -> Iterator[Update]:
        for array in self._arrays_of(export):
            array.followers.append(export)
        return self.snapshots(export)

    def snapshots(self, export: Vertex) -> Iterator[Update]:
        for array in self._arrays_of(export):
            if array.stamp != UNUSED:
                yield array.whole_copy(export)

    def is_exporting(self, export: Vertex) -> bool:
        """Whether an `Export` has begun."""
        arrays = self._arrays_of(export)
        return bool(arrays) and all(export in array.followers for array in arrays)

    def has_all_before(self, register_id: str, stamp: Stamp) -> bool:
        """Whether this node has the cells to which an owner's changes with this stamp were made."""
        epoch, writes = stamp
        return self.stamp(register_id) >= (epoch, writes - 1)

    def can_follow(self, writes: Writes) -> bool:
        """Whether a standby has the cells from which a message of its owner's goes on."""
        array = self._arrays[writes.register]
        if writes.since is None:
            return writes.replace or self.has_all_before(writes.register, writes.stamp)
        return array.stamp >= writes.stamp or (array.stamp == writes.since and not array.has_strayed)

    def apply(self, writes: Writes) -> list[Update]:
        """Takes imported writes if they are newer, and passes them on."""
        array = self._arrays[writes.register]
        if writes.stamp <= array.stamp:
            return []
        array.cells.apply(writes.cells, replace=writes.replace)
        array.cells.take_changes()
        array.stamp = writes.stamp
        if writes.replace:
            array.orders.clear()
            array.has_strayed = False
        array.remember(writes.orders)
        return list(array.updates(writes.cells, writes.orders, replace=writes.replace))

    def _cells_for(self, register: Register) -> Cells:
        new = self._new_buckets if register.name.startswith(BUCKETS_PREFIX) else self._new_cells
        return new(register.width_bits, register.size)

    def _new_array(self, register: Register, saved: Cells | None) -> _Array:
        """Owner and standby get the same saved cells, and any write, of any generation, is newer."""
        array = _Array(register, saved or self._cells_for(register))
        array.stamp = RESTORED if saved else UNUSED
        return array

    def _drop_if_unwanted(self, array: _Array) -> None:
        if not array.users and array.register.id not in self._kept:
            self._arrays.pop(array.register.id, None)

    def _arrays_of(self, vertex: Vertex) -> list[_Array]:
        return [self._arrays[register.id] for register in vertex.registers if register.id in self._arrays]
