"""A model of marks: two flows of one port cross a group with two ways to a register.

Each way is first in, first out. Both flows share lane 0 until the flip, which moves one of them to lane 1.
The old generation's ways may deliver at any later time, as a `Resume` would. A segment that drops or copies
packets is checked apart, in `tests/forwarding/test_marks.py`.
"""

import enum
from collections.abc import Iterator
from typing import NamedTuple

REORDER = "a packet has met the register after a later one of its flow"
NEEDLESS_DROP = "a packet was dropped as late, although no hop had changed and no wait had ended early"


class MarksFault(enum.Enum):
    """Each breaks one rule."""

    TIMERS_ONLY = enum.auto()
    ONE_NUMBER_FOR_A_BATCH = enum.auto()
    ONE_NUMBER_FOR_A_GENERATION = enum.auto()
    NO_MARK_FOR_THE_GENERATION = enum.auto()
    MARKS_ARE_NOT_REPLICATED = enum.auto()


class Packet(NamedTuple):
    generation: int
    lane: int
    number: int
    flow: int
    serial: int


FRESH = (0, 0)


class Cells(NamedTuple):
    """The port's newest generation and its lanes' marks. Only the check reads each flow's `last_met`."""

    generation: int = 0
    marks: tuple[int, ...] = FRESH
    last_met: tuple[int, ...] = (0, 0)


class State(NamedTuple):
    """`ways` has both of each generation. `turns` counts changes of hop, and `held` waits at the owner."""

    faults_left: int
    entered: int = 0
    generation: int = 0
    numbers: tuple[int, ...] = (0, 0)
    turns: int = 0
    ways: tuple[tuple[Packet, ...], ...] = ((),) * 4
    held: tuple[Packet, ...] = ()
    cells: Cells = Cells()
    violation: str | None = None


class Step(NamedTuple):
    label: str
    state: State

    def __repr__(self) -> str:
        return self.label


class Marks:
    """A fault loses a packet, or has the standby take over.

    If it `is_patient`, a flip waits until the old generation has closed, and no group changes its hop. Then
    no packet may be dropped.
    """

    def __init__(
        self, *, packets=4, turns=2, faults=2, is_patient=False, planted: MarksFault | None = None
    ) -> None:
        self._packets, self._is_patient, self._planted = packets, is_patient, planted
        self._turns = 0 if is_patient else turns
        self.start = State(faults)

    def violation(self, state: State) -> str | None:
        return state.violation

    def after(self, _state: State, step: Step) -> State:
        return self._settled(step.state)

    def steps(self, state: State) -> Iterator[Step]:
        if state.entered < self._packets:
            yield from self._entries(state)
        if state.turns < self._turns:
            yield Step("the group changes its hop", state._replace(turns=state.turns + 1))
        if not state.generation:
            yield Step("the port flips", state._replace(generation=1, numbers=(0, 0), turns=0))
        yield from self._arrivals(state)
        if state.held and not self._is_patient:
            yield Step(f"the wait of packet {state.held[0].serial} ends", _run(state, state.held[0]))
        if state.faults_left:
            # The model of terms shows that the new owner has the cells of every packet that has left.
            forgets = self._planted is MarksFault.MARKS_ARE_NOT_REPLICATED
            cells = state.cells._replace(marks=FRESH) if forgets else state.cells
            for held in dict.fromkeys(((), state.held)):
                new = state._replace(cells=cells, held=held, faults_left=state.faults_left - 1)
                yield Step("the standby takes over", new)

    def _entries(self, state: State) -> Iterator[Step]:
        for flow in (0, 1):
            lane, serial = flow if state.generation else 0, state.entered + 1
            last = state.numbers[lane]
            wrong = {
                MarksFault.ONE_NUMBER_FOR_A_BATCH: {last or 1, last + 1},
                MarksFault.ONE_NUMBER_FOR_A_GENERATION: {1},
            }
            for number in wrong.get(self._planted, {last + 1}):
                packet = Packet(state.generation, lane, number, flow, serial)
                way = 2 * state.generation + state.turns % 2
                ways = _with(state.ways, way, (*state.ways[way], packet))
                new = state._replace(entered=serial, numbers=_with(state.numbers, lane, number), ways=ways)
                yield Step(f"packet {serial} of flow {flow} enters as number {number} of lane {lane}", new)

    def _arrivals(self, state: State) -> Iterator[Step]:
        for at, way in enumerate(state.ways):
            if way:
                rest = state._replace(ways=_with(state.ways, at, way[1:]))
                held = (*state.held, way[0])
                yield Step(f"packet {way[0].serial} arrives", rest._replace(held=held))
                if state.faults_left:
                    yield Step(
                        f"packet {way[0].serial} is lost", rest._replace(faults_left=state.faults_left - 1)
                    )

    def _settled(self, state: State) -> State:
        """The owner drops what is late, and runs what is due."""
        for packet in state.held:
            if self._is_late(state.cells, packet):
                violation = state.violation or (NEEDLESS_DROP if self._is_patient else None)
                return self._settled(state._replace(held=_without(state.held, packet), violation=violation))
            if _is_due(state, packet):
                return self._settled(_run(state, packet))
        return state

    def _is_late(self, cells: Cells, packet: Packet) -> bool:
        if self._planted is MarksFault.TIMERS_ONLY:
            return False
        if (
            packet.generation < cells.generation
            and self._planted is not MarksFault.NO_MARK_FOR_THE_GENERATION
        ):
            return True
        return packet.generation <= cells.generation and packet.number < cells.marks[packet.lane]


def _is_due(state: State, packet: Packet) -> bool:
    """A later generation waits until the older has closed."""
    return not packet.generation or not (
        any(state.ways[:2]) or any(not each.generation for each in state.held)
    )


def _run(state: State, packet: Packet) -> State:
    old = state.cells
    marks = FRESH if packet.generation > old.generation else old.marks
    cells = Cells(
        max(old.generation, packet.generation),
        _with(marks, packet.lane, packet.number),
        _with(old.last_met, packet.flow, packet.serial),
    )
    violation = REORDER if packet.serial < old.last_met[packet.flow] else state.violation
    return state._replace(held=_without(state.held, packet), cells=cells, violation=violation)


def _with(things: tuple, at: int, thing) -> tuple:
    return (*things[:at], thing, *things[at + 1 :])


def _without(packets: tuple[Packet, ...], packet: Packet) -> tuple[Packet, ...]:
    return tuple(each for each in packets if each != packet)
