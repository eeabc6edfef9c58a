"""A node's cells, their stamps, and the rules that say who may use them when.

A register is right across a hand-over because three waits form a chain: the new owner's `Run` waits for
its `Import`, which closes after the old owner's `Export`, which waits for the old `Run`. Each waits only
for its own generation or older ones, and within a generation the chain follows the acyclic graph, so
there is no deadlock.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

from tasuki.forwarding.entries import Export, Import, Register, Run
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.messages import Stamp
from tasuki.forwarding.node import Preset

UNUSED: Stamp = (0, 0)
PRESET: Stamp = (0, 1)


class Cells(Protocol):
    """An array that knows which of its cells have changed. The bytes mean nothing to the protocol."""

    def preset(self, values: Preset, /) -> None: ...
    def snapshot(self) -> bytes: ...
    def take_changes(self) -> bytes: ...
    def apply(self, data: bytes, /, *, replace: bool = False) -> None: ...


class Update(NamedTuple):
    """What to send along an `Export`."""

    export: Vertex
    register: str
    stamp: Stamp
    cells: bytes
    replace: bool


class _Array:
    def __init__(self, register: Register, cells: Cells) -> None:
        self.register = register
        self.cells = cells
        self.stamp = UNUSED
        self.users: list[Vertex] = []
        # The newest generation whose imports have begun to close, and whether any of them was whole.
        self.imported = (0, True)

    def open_users(self, kinds: type | tuple[type, ...], newest: int) -> bool:
        users = (user for user in self.users if user.is_open and not user.is_deposed)
        return any(
            user.generation.number <= newest and isinstance(user.entry.action, kinds) for user in users
        )

    def updates(self, cells: bytes, *, replace: bool) -> Iterator[Update]:
        for user in self.users:
            action = user.entry.action
            if user.is_open and isinstance(action, Export) and self.register in action.registers:
                yield Update(user, self.register.id, self.stamp, cells, replace)


class Registers:
    """Each method that gives updates expects `note_use` to have been told of every packet run so far."""

    def __init__(self, new_cells: Callable[[int, int], Cells]) -> None:
        self._new_cells = new_cells
        self._arrays: dict[str, _Array] = {}

    def __bool__(self) -> bool:
        return bool(self._arrays)

    def cells(self, register_id: str) -> Cells | None:
        array = self._arrays.get(register_id)
        return array.cells if array else None

    def user_of(self, register_id: str, generation: int) -> Vertex | None:
        """A `Run` of this generation that would run a packet on these cells now, if there is one."""
        for user in self._arrays[register_id].users if register_id in self._arrays else ():
            is_running = user.is_open and not (user.holding or user.is_deposed)
            if is_running and user.generation.number == generation and isinstance(user.entry.action, Run):
                return user
        return None

    def attach(self, vertex: Vertex) -> dict[str, Cells]:
        """Gives the cells that a new entry names, by the name of their array."""
        for register in vertex.registers:
            if register.id not in self._arrays:
                self._arrays[register.id] = self._new_array(register, vertex.generation)
            self._arrays[register.id].users.append(vertex)
        return {array.register.name: array.cells for array in self._arrays_of(vertex)}

    def detach(self, vertex: Vertex) -> None:
        for array in self._arrays_of(vertex):
            array.users = [user for user in array.users if user is not vertex]
            if not array.users:
                self._arrays.pop(array.register.id, None)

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

    def note_use(self, run: Vertex, *, standby: bool) -> Iterator[Update]:
        """Stamps and exports what a `Run` has written."""
        generation = run.generation
        epoch = 2 * generation.number + standby
        for array in self._arrays_of(run):
            if standby:
                generation.took_over.add(array.register.id)
            if not array.imported[1]:
                generation.incomplete.add(array.register.id)
                array.imported = (array.imported[0], True)  # The loss is reported once.
            changes = array.cells.take_changes()
            if epoch > array.stamp[0] or (changes and epoch == array.stamp[0]):
                array.stamp = (epoch, array.stamp[1] + 1)
                yield from array.updates(changes, replace=False)

    def begin_export(self, export: Vertex, registers: tuple[Register, ...]) -> Iterator[Update]:
        for register in registers:
            array = self._arrays[register.id]
            if array.stamp != UNUSED:
                yield Update(export, register.id, array.stamp, array.cells.snapshot(), replace=True)

    def apply(self, register_id: str, stamp: Stamp, cells: bytes, *, replace: bool) -> list[Update]:
        """Takes imported writes if they are newer, and passes them on."""
        array = self._arrays[register_id]
        if stamp <= array.stamp:
            return []
        array.cells.apply(cells, replace=replace)
        array.cells.take_changes()
        array.stamp = stamp
        return list(array.updates(cells, replace=replace))

    def end_import(self, vertex: Vertex) -> None:
        for array in self._arrays_of(vertex):
            array.imported = max(array.imported, (vertex.generation.number, vertex.whole))

    def are_whole(self, registers: tuple[Register, ...]) -> bool:
        """A witness has no registers, and vouches for none."""
        return bool(registers) and all(self._arrays[register.id].imported[1] for register in registers)

    def _new_array(self, register: Register, generation: Generation) -> _Array:
        """Owner and standby get the same preset, and any write, of any generation, is newer than that."""
        array = _Array(register, self._new_cells(register.width_bits, register.size))
        if preset := generation.routes.presets.get(register.id):
            array.cells.preset(preset)
            array.cells.take_changes()
            array.stamp = PRESET
        return array

    def _arrays_of(self, vertex: Vertex) -> list[_Array]:
        return [self._arrays[register.id] for register in vertex.registers if register.id in self._arrays]
