"""The state of a model of terms.

The network is the set of all that was ever `said`. Any of it may be heard at any time, again and again, or
never, and any node may take no step for ever. That covers loss, reordering, every partition and every pause.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple


class Segment(NamedTuple):
    """One stateful segment of one generation. Nodes and registers are letters, and "" is no node."""

    generation: int
    registers: str
    owner: str
    standby: str = ""
    arbiter: str = ""

    @property
    def holders(self) -> str:
        return self.owner + self.standby

    @property
    def members(self) -> str:
        return self.holders + self.arbiter

    def other(self, holder: str) -> str:
        return self.standby if holder == self.owner else self.owner

    def __repr__(self) -> str:
        return f"{self.registers} in generation {self.generation}"


def parse(generations: str) -> list[Segment]:
    """Reads "rs:abx > r:bcy s:a". Owner, standby and arbiter follow the registers, or stand for "r"."""
    segments = []
    for number, generation in enumerate(generations.split(">"), 1):
        for word in generation.split():
            registers, _, nodes = word.rpartition(":")
            segments.append(Segment(number, registers or "r", *nodes))
    return segments


class Stamp(NamedTuple):
    """In an even round the holders are paired. In an odd one, the winner of a vote writes to the arbiter."""

    generation: int = 0
    round: int = 0
    count: int = 0

    def __repr__(self) -> str:
        return f"{self.generation}.{self.round}.{self.count}"


class Copy(NamedTuple):
    """A register's cells are the list of their writes, each a generation and a packet.

    `recovered` is the newest generation whose holders this history has done without. Only the checks read it.
    A node that `knows_of_a_loss` reports that to the leader.
    """

    stamp: Stamp = Stamp()
    writes: tuple[tuple[int, int], ...] = ()
    recovered: int = 0
    knows_of_a_loss: bool = False

    def __repr__(self) -> str:
        return f"{self.stamp} {[packet for _, packet in self.writes]}"


Written = tuple[tuple[str, Copy], ...]
"""The registers that one packet has written, each as the packet left it."""


class Lot(NamedTuple):
    """A packet at a gate. It leaves on one member's receipts for the `awaited` stamps of its registers."""

    written: Written
    awaited: tuple[Stamp, ...]


class Recovery(NamedTuple):
    """The newest generation that a base does without, or 0. A holder reports it only if it `is_known`."""

    generation: int = 0
    is_known: bool = False


class Holder(NamedTuple):
    """One node's part in one segment. It `is_gone` once it has restarted empty, or been fenced.

    It `is_unsure` if it has come back from a log that may lack writes.
    """

    base: tuple[Recovery, ...] = ()  # For each register, once it has them all.
    round: int = 0
    runs: bool = False
    has_won: bool = False
    yielded_at: tuple[Stamp, ...] = ()
    closed_at: tuple[Stamp, ...] = ()
    is_over: bool = False
    is_gone: bool = False
    is_unsure: bool = False
    gate: tuple[Lot, ...] = ()


class Arbiter(NamedTuple):
    """It has voted for `winner` in `round`. Once it `has_left` the generation, it only offers its cells."""

    round: int = -1
    winner: str = ""
    has_left: bool = False
    is_gone: bool = False
    is_unsure: bool = False


class Message(NamedTuple):
    """`segment` is None for cells, which anyone may take from anyone."""

    kind: str
    segment: Segment | None
    sender: str
    body: object


class Offer(NamedTuple):
    register: str
    stamp: Stamp
    round: int
    is_decisive: bool
    committed: int  # The newest generation when it was made.
    is_sure: bool = True


@dataclass
class State:
    """`packets` and the numbers of failures are what is left of the bounds. `shown` has left a gate."""

    copies: dict[tuple[str, str], Copy]
    holders: dict[tuple[Segment, str], Holder]
    arbiters: dict[Segment, Arbiter]
    oldest_kept: dict[tuple[int, str], int]  # In the list of each generation and register.
    packets: int
    restarts: int
    give_ups: int
    crashes: int = 0
    power_losses: int = 0
    committed: int = 1
    said: frozenset[Message] = frozenset()
    shown: frozenset[tuple[str, Copy]] = frozenset()
    written_off: frozenset[tuple[Segment, str]] = frozenset()
    returned: frozenset[tuple[Segment, str]] = frozenset()
    is_unfenced: bool = False
    _key: tuple = field(default=(), repr=False)

    def draft(self) -> "State":
        tables = {name: dict(value) for name, value in vars(self).items() if isinstance(value, dict)}
        return replace(self, **tables, _key=())

    def key(self) -> tuple:
        if not self._key:
            self._key = tuple(tuple(v.values()) if isinstance(v, dict) else v for v in vars(self).values())
        return self._key

    def __eq__(self, other) -> bool:
        return self.key() == other.key()

    def __hash__(self) -> int:
        return hash(self.key())

    def stamps(self, segment: Segment, node: str) -> tuple[Stamp, ...]:
        return tuple(self.copies[node, register].stamp for register in segment.registers)

    def change(self, segment: Segment, node: str, **changes) -> None:
        self.holders[segment, node] = self.holders[segment, node]._replace(**changes)

    def heard(self, kind: str, segment: Segment | None, sender: str) -> list:
        return [each.body for each in self.said if each[:3] == (kind, segment, sender)]
