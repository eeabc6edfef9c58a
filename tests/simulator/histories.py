"""The record of every register's writes, as hosts and controllers could piece it together.

A simulated segment leaves its write's number in the cells, and notes the number that it found there. So the
writes form a tree, and each packet knows the whole history that it has met. A write is *shown* once its
packet is delivered or its answer is given. `verdicts.py` judges the record, and neither file knows how nodes
agree on anything.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping
from dataclasses import dataclass, field

LATEST = "latest"
"""The cell that every write changes."""
FLOW_CELLS = 3
"""Each write also changes one of this many cells, which exposes a copy that has missed a change."""


@dataclass(eq=False, repr=False)
class Write:
    """`serial` is its packet's place among all that were sent. A controller's write has no `flow`."""

    number: int
    register: str
    parent: "Write | None"
    switch: str
    at_s: float
    flow: Hashable | None
    serial: int
    cell: str
    overwrote: int
    shown_at: float = math.inf
    """The moment when it was first shown. Moments put all showings and deaths in order."""
    is_copied: bool = False
    """Whether a second node has had it."""
    was_shown_uncopied: bool = False

    def __repr__(self) -> str:
        return f"write {self.number} (on {self.switch} at {self.at_s:.1f})"


def includes(latest: Write | None, write: Write | None) -> bool:
    """Says whether cells whose last write is `latest` have had `write`."""
    while write and latest and latest.number > write.number:
        latest = latest.parent
    return write is None or latest is write


@dataclass(frozen=True)
class Read:
    """An answer with a register's cells. `shown_before` is the last write shown when it was asked for."""

    register: str
    switch: str
    at_s: float
    found: Write | None
    shown_before: Write | None


@dataclass
class Death:
    """A switch was killed, or given up, with these last writes in its registers.

    `failures` are the moments of all failures since the fabric was last at rest. The last is this one.
    """

    switch: str
    at_s: float
    moment: int
    writes_before: int
    held: Mapping[str, Write | None]
    failures: tuple[int, ...]
    is_given_up: bool
    returned_s: float = math.inf
    has_lost_power: bool = False


@dataclass(frozen=True)
class LossReport:
    """The leader says that a register may have lost writes. `kept` is what its living holders had then."""

    at_s: float
    kept: Mapping[str, Write | None]


@dataclass
class Histories:
    now_s: float = 0.0
    failures: tuple[int, ...] = ()
    """When each failure began, since the fabric was last at rest.

    A domain or machine that fails counts once.
    """
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    deaths: list[Death] = field(default_factory=list)
    reports: defaultdict[str, list[LossReport]] = field(default_factory=lambda: defaultdict(list))
    last_made: dict[str, Write] = field(default_factory=dict)
    last_shown: dict[str, Write] = field(default_factory=dict)
    trace: Callable[[str], None] | None = None
    _moments: Iterator[int] = field(default_factory=itertools.count)

    def latest_in(self, cells) -> Write | None:
        number = cells.values.get(LATEST, 0) if cells else 0
        return self.writes[number - 1] if number else None

    def write(self, register: str, cells, flow: Hashable | None = None, serial: int = 0) -> Write:
        number, parent, cell = len(self.writes) + 1, self.latest_in(cells), f"c{serial % FLOW_CELLS}"
        overwrote = cells.swap(cell, number)
        write = Write(number, register, parent, cells.switch, self.now_s, flow, serial, cell, overwrote)
        cells.swap(LATEST, number)
        self.writes.append(write)
        last, self.last_made[register] = self.last_made.get(register), write
        if self.trace and not (last and last is parent and last.switch == write.switch):
            self.trace(f"= {register}: {write} follows {parent or 'none'}; the last was {last or 'none'}")
        return write

    def note_copy(self, cells) -> None:
        """Notes that a node has been given these cells."""
        write = self.latest_in(cells)
        while write and not write.is_copied:
            write.is_copied, write = True, write.parent

    def show(self, write: Write | None) -> None:
        if write:
            write.was_shown_uncopied |= not write.is_copied
            write.shown_at = min(write.shown_at, next(self._moments))
            if write.number >= self.last_shown.get(write.register, write).number:
                self.last_shown[write.register] = write

    def begin_read(self, register: str, cells) -> Read:
        return Read(register, cells.switch, self.now_s, self.latest_in(cells), self.last_shown.get(register))

    def answer(self, read: Read) -> None:
        self.reads.append(read)
        self.show(read.found)

    def note_failure(self) -> None:
        self.failures += (next(self._moments),)

    def note_death(self, switch: str, cells_of: Callable[[str], object], *, is_given_up=False) -> Death:
        held = {register: self.latest_in(cells_of(register)) for register in self.last_made}
        when = self.now_s, next(self._moments), len(self.writes)
        self.deaths.append(Death(switch, *when, held, self.failures, is_given_up))
        return self.deaths[-1]
