"""The rules by which a register's owner `p` leaves for an outage, and takes its place back from `q`.

Two sources each send one flow to a holder, and go to the other behind a barrier. Each holder has a hold, a
gate and a way of its own to the port. One stream joins them. `rideout` models how a source learns that the
owner is leaving, and `terms.py` votes and failures. So here a source learns at any time, and nothing fails.
"""

import enum
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tests.model.rideout.state import frozen

REORDERED = "a flow was reordered, at the register or at the port"
FORK = "a packet has not met every earlier write"
NOT_EMPTY = "the owner has sealed with a packet in it, or one has come since"
STALLED = "a packet or a barrier waits for ever"
NEVER_LEAVES = "the owner does not seal"
NEVER_RETURNS = "the owner does not get its place back"

FLOWS, OTHER = "xy", {"p": "q", "q": "p"}


class Planted(enum.Enum):
    PASSES_PACKETS_ON = enum.auto()
    BARRIER_PASSES_THE_GATE = enum.auto()
    TIRES_WITHOUT_QUIESCING = enum.auto()
    YIELDS_ONLY_WHEN_VACATED = enum.auto()
    NEVER_YIELDS_UNASKED = enum.auto()
    ASKS_ONLY_WITH_PACKETS = enum.auto()
    RUNS_BEFORE_THE_OTHER_HAS_YIELDED = enum.auto()


class Step(NamedTuple):
    action: str
    name: str

    @property
    def kind(self) -> "Step":
        return self

    def __repr__(self) -> str:
        return f"{self.name} {self.action}"


class Word(NamedTuple):
    wants_to_run: bool = False
    yielded_at: int | None = None


@dataclass
class Holder:
    """A packet is a flow and a number, and a barrier its origin's name. `writes` counts packets run."""

    runs: bool
    stamp: int = 0
    writes: int = 0
    receipt: int = 0
    held: tuple = ()
    gate: tuple = ()
    yielded_at: int | None = None
    told: Word = field(default_factory=Word)
    heard: Word = field(default_factory=Word)


@dataclass
class State:
    """`at` has the holder of each flow, and `wanted` where it last heard that it should go."""

    holders: dict[str, Holder]
    wires: dict[str, tuple]
    at: dict[str, str]
    wanted: dict[str, str]
    moving: set[str]
    numbers: dict[tuple[str, str], int]
    orders_left: int
    is_leaving: bool = False
    is_sealed: bool = False
    turns_left: int = 0
    has_tired: bool = False
    was_vacated: bool = False
    quiescing: bool | None = None
    violation: str | None = None

    def __hash__(self) -> int:
        return hash((frozen({**vars(self), "holders": 0}), *(frozen(vars(h)) for h in self.holders.values())))

    def draft(self) -> "State":
        parts = {name: each.copy() for name, each in vars(self).items() if isinstance(each, dict | set)}
        return replace(self, **parts | {"holders": {name: replace(h) for name, h in self.holders.items()}})

    def send(self, wire: str, item) -> None:
        self.wires[wire] = (*self.wires.get(wire, ()), item)


class Switchover:
    """The owner is ordered out `orders` times. Each order may be withdrawn at any step."""

    def __init__(
        self, *, packets: int = 3, orders: int = 1, most_turns: int = 3, planted: Planted | None = None
    ) -> None:
        self._packets, self._most_turns, self._planted = packets, most_turns, planted
        numbers = {(place, flow): 0 for place in ("entered", "run", "delivered") for flow in FLOWS}
        holders, at_the_owner = {"p": Holder(runs=True), "q": Holder(runs=False)}, dict.fromkeys(FLOWS, "p")
        self.start = State(holders, {}, at_the_owner, dict(at_the_owner), set(), numbers, orders)

    def steps(self, state: State) -> Iterator[Step]:
        return map(Step._make, self._steps(state))

    def _steps(self, state: State) -> Iterator[tuple[str, str]]:
        yield from self._steps_of_nodes(state)
        if sum(state.numbers["entered", flow] for flow in FLOWS) < self._packets:
            yield from (("enters", flow) for flow in FLOWS if flow not in state.moving)
        if state.is_leaving or state.orders_left:
            yield ("returns" if state.is_leaving else "leaves"), "p"

    def _steps_of_nodes(self, state: State) -> Iterator[tuple[str, str]]:
        yield from (("arrives", wire) for wire in sorted(state.wires))
        best = "q" if state.is_leaving else "p"
        yield from (("learns", flow) for flow in FLOWS if state.wanted[flow] != best)
        owner, standby = state.holders.values()
        if state.is_sealed and not (standby.runs and standby.receipt == standby.stamp):
            yield "is answered by the arbiter", "q"
        follows = not owner.runs and owner.stamp > (owner.yielded_at or 0)
        if self._is_vacated(state) and follows and not state.is_sealed:
            yield "seals", "p"

    def after(self, state: State, step: Step) -> State:
        state, (kind, name) = state.draft(), step
        owner, standby = state.holders.values()
        match kind:
            case "enters":
                state.numbers["entered", name] += 1
                state.send(name + state.at[name], (name, state.numbers["entered", name]))
            case "learns":
                state.wanted[name] = OTHER[state.wanted[name]]
            case "arrives":
                self._arrive(state, name)
            case "is answered by the arbiter":  # It may have yielded to a request that came too late.
                standby.stamp += not standby.runs
                standby.runs, standby.receipt = True, standby.stamp
            case "seals":
                state.is_sealed = True
                state.wires = {wire: each for wire, each in state.wires.items() if wire not in ("pq", "qp")}
            case "leaves" | "returns":
                state.is_leaving, state.orders_left = kind == "leaves", state.orders_left - (kind == "leaves")
                if state.is_sealed:  # It catches up, and the holders tell each other where they stand.
                    owner.stamp, owner.writes, standby.receipt = standby.stamp, standby.writes, standby.stamp
                    owner.heard, standby.heard, state.is_sealed = standby.told, owner.told, False
                if owner.runs or state.turns_left:
                    state.turns_left = self._most_turns
        before = None
        while before != (before := state.draft()):
            self._settle(state)
        return state

    def _arrive(self, state: State, wire: str) -> None:
        item, *rest = state.wires.pop(wire)
        if rest:
            state.wires[wire] = tuple(rest)
        if wire[1] == "o":
            self._reach_the_port(state, item)
            return
        holder = state.holders[wire[1]]
        if wire not in ("pq", "qp"):
            holder.held += (item,)
        elif isinstance(item, Word):
            holder.heard = item
        elif item[0] == "receipt":
            holder.receipt = max(holder.receipt, item[1])
        else:
            holder.receipt, (holder.stamp, holder.writes) = holder.stamp, item[1:]
            state.send(wire[::-1], ("receipt", holder.stamp))

    def _reach_the_port(self, state: State, item) -> None:
        if item == "p":
            state.quiescing = None if state.quiescing is None else True
        elif isinstance(item, str):
            state.moving.remove(item)
            state.at[item] = state.wanted[item]
        else:
            self._count(state, "delivered", item)

    def _count(self, state: State, place: str, packet: tuple[str, int]) -> None:
        state.numbers[place, packet[0]] += 1
        if state.numbers[place, packet[0]] != packet[1]:
            state.violation = REORDERED

    # What follows from the state

    def _settle(self, state: State) -> None:
        for flow in FLOWS:
            if state.at[flow] != state.wanted[flow] and flow not in state.moving:
                state.moving.add(flow)
                state.send(flow + state.at[flow], flow)
        if self._is_vacated(state) and not state.was_vacated:
            state.turns_left, state.has_tired = self._most_turns, False
        state.was_vacated = self._is_vacated(state)
        if state.is_sealed and (state.holders["p"].held or state.holders["p"].gate):
            state.violation = NOT_EMPTY
        for name, holder in state.holders.items():
            self._change_places(state, name, holder)
            self._move_packets(state, name, holder)
            wants_its_place = name == "p" and state.turns_left > 0 and not state.is_leaving
            wants_its_place &= self._planted is not Planted.ASKS_ONLY_WITH_PACKETS
            word = Word(not holder.runs and (wants_its_place or bool(holder.held)), holder.yielded_at)
            if word != holder.told and not state.is_sealed:
                holder.told = word
                state.send(name + OTHER[name], word)

    def _is_vacated(self, state: State) -> bool:
        have_gone = all(state.at[flow] == state.wanted[flow] == "q" for flow in FLOWS) and not state.moving
        return state.is_leaving and have_gone

    def _change_places(self, state: State, name: str, holder: Holder) -> None:
        is_hasty = self._planted is Planted.RUNS_BEFORE_THE_OTHER_HAS_YIELDED and bool(holder.held)
        if not holder.runs and (holder.heard.yielded_at == holder.stamp or is_hasty):
            holder.runs = True
            self._export(state, name, holder)
        elif holder.runs and not state.is_sealed and self._yields(state, name, holder):
            holder.runs, holder.yielded_at, state.quiescing = False, holder.stamp, None

    def _yields(self, state: State, name: str, holder: Holder) -> bool:
        if name == "q" or not state.turns_left:
            return holder.heard.wants_to_run and not holder.held
        if self._is_vacated(state) and self._planted is not Planted.NEVER_YIELDS_UNASKED:
            return True
        if not holder.heard.wants_to_run or self._planted is Planted.YIELDS_ONLY_WHEN_VACATED:
            return False
        if state.turns_left == 1 and self._planted is not Planted.TIRES_WITHOUT_QUIESCING:
            if state.quiescing is None:
                state.quiescing, holder.gate = False, (*holder.gate, (0, "p"))
            if not state.quiescing:
                return False
        elif holder.held:
            return False
        state.turns_left -= 1
        state.has_tired = not state.turns_left
        return True

    def _move_packets(self, state: State, name: str, holder: Holder) -> None:
        takes_turns = state.turns_left and self._planted is not Planted.PASSES_PACKETS_ON
        passes_on = name == "p" and not (holder.runs or takes_turns)
        may_run = holder.runs and (name == "q" or state.quiescing is None)
        while holder.held and (may_run or passes_on or isinstance(holder.held[0], str)):
            item, holder.held = holder.held[0], holder.held[1:]
            if passes_on:
                state.send("gq", item)
            elif not isinstance(item, str):
                self._run(state, name, holder, item)
            elif self._planted is Planted.BARRIER_PASSES_THE_GATE:
                state.send(name + "o", item)
            else:
                holder.gate += ((0, item),)
        while holder.gate and holder.gate[0][0] <= holder.receipt:
            state.send(name + "o", holder.gate[0][1])
            holder.gate = holder.gate[1:]

    def _run(self, state: State, name: str, holder: Holder, packet: tuple[str, int]) -> None:
        if holder.writes != sum(state.numbers["run", flow] for flow in FLOWS):
            state.violation = FORK
        self._count(state, "run", packet)
        holder.writes += 1
        self._export(state, name, holder)
        holder.gate += ((holder.stamp, packet),)

    def _export(self, state: State, name: str, holder: Holder) -> None:
        holder.stamp += 1
        if not state.is_sealed:
            state.send(name + OTHER[name], ("writes", holder.stamp, holder.writes))

    def violation(self, state: State) -> str | None:
        if state.violation or any(self._steps_of_nodes(state)):
            return state.violation
        if state.moving or any(each.held or each.gate for each in state.holders.values()):
            return STALLED
        if state.is_leaving:
            return None if state.is_sealed else NEVER_LEAVES
        return None if state.holders["p"].runs or state.has_tired else NEVER_RETURNS
