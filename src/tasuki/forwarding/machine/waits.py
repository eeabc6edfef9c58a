"""When an entry holds its packets so that earlier ones of their flows can meet a register first.

**Resumed packets meet a register before later ones.** Packets that a failure has left on switches have
entries of their own as far as their last register. Such a `Run` gathers them until its sources have closed,
and the segment's other entries wait for it.

**Held packets join the resumed ones.** Generations take a register in turn, so the packets that one
generation holds would run before the packets that a later generation resumes, although the resumed packets
may be older. An owner that still holds its packets when a later generation offers to resume them therefore
hands them on, to be sorted with the others.

**A backup that refuses has earlier packets.** With a register ahead, its source waits for it although a
better hop has returned, since what has failed together usually returns together.

No wait needs a clock while nothing fails. After a failure a wait might never end, so it has a time-out. That
ends a wait only once each live source has sent `Flush`, behind the packets that are sure to come. So a slow
link costs no packet. The time-out decides only how many are lost: `marks.py` keeps late ones from registers.
"""

from typing import cast

from tasuki.forwarding.entries import UNRUN, NextHop, Run
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.traffic import NoRoute
from tasuki.forwarding.machine.vertex import Duty, Vertex

PATIENCE_TICKS = 40
"""Twice what a silent neighbour gets before it is fenced."""
BACKUP_PATIENCE_TICKS = 20
"""Enough for a few attempts to rebind a link."""


class Waits:
    def __init__(self) -> None:
        self._resumed: dict[Vertex, None] = {}
        self._ticks_left: dict[Vertex, int] = {}
        self._held_pieces: dict[Vertex, int] = {}
        self._backup_ticks_left: dict[Vertex, int] = {}

    def wake(self, generation: NodeGeneration) -> None:
        for vertex in generation.vertices:
            action = vertex.entry.action
            if isinstance(action, Run) and action.is_resumed:
                self._resumed[vertex], self._ticks_left[vertex] = None, PATIENCE_TICKS

    def retire(self, vertex: Vertex) -> list[Vertex]:
        """Forgets an entry that has closed. Returns the entries that may have waited for it."""
        behind = self.behind(vertex)
        for entries in (
            self._resumed,
            self._ticks_left,
            self._held_pieces,
            self._backup_ticks_left,
        ):
            entries.pop(vertex, None)
        return behind

    def behind(self, vertex: Vertex) -> list[Vertex]:
        """Lists the entries that may be waiting for this one."""
        others = vertex.generation.vertices if vertex in self._resumed else ()
        return [other for other in others if other.holding and _runs_before(vertex, other)]

    def must_wait(self, vertex: Vertex) -> bool:
        if vertex in self._resumed:
            return self._is_gathering(vertex)
        return any(
            _runs_before(other, vertex) and (other.held or self._is_gathering(other))
            for other in self._resumed
        )

    @property
    def needs_tick(self) -> bool:
        return bool(self._backup_ticks_left) or any(
            left and self._delays_packets(vertex) for vertex, left in self._ticks_left.items()
        )

    def tick(self) -> list[Vertex]:
        """Returns the entries whose wait may be over. A `Run`'s begins again whenever it gets packets."""
        ended = []
        for vertex, left in self._ticks_left.items():
            if not (left and self._delays_packets(vertex)):
                continue
            if len(vertex.held) > self._held_pieces.get(vertex, 0):
                self._held_pieces[vertex], left = len(vertex.held), PATIENCE_TICKS
            self._ticks_left[vertex] = left - 1
            if left == 1:
                ended += [vertex, *self.behind(vertex)]
        return ended

    def review_backups(self, vertex: Vertex) -> None:
        """Starts or ends an entry's wait for the backups that refuse its packets."""
        if _groups_on_refusing_backups(vertex):
            self._backup_ticks_left.setdefault(vertex, BACKUP_PATIENCE_TICKS)
        else:
            self._backup_ticks_left.pop(vertex, None)

    def leave_backups(self) -> dict[Vertex, list[NextHop]]:
        """To be called at each tick. Returns the backups that entries have given up. They need new rules."""
        self._backup_ticks_left = {vertex: left - 1 for vertex, left in self._backup_ticks_left.items()}
        impatient = [vertex for vertex, left in self._backup_ticks_left.items() if not left]
        for vertex in impatient:
            del self._backup_ticks_left[vertex]
        return {
            vertex: [vertex.hops_in_use.pop(group) for group in _groups_on_refusing_backups(vertex)]
            for vertex in impatient
        }

    def _is_patient(self, vertex: Vertex) -> bool:
        return self._ticks_left.get(vertex) != 0

    def _is_gathering(self, resumed: Vertex) -> bool:
        is_sure_of_more = bool(resumed.entry.turn) and not resumed.flushed_for
        return resumed.has_input and (is_sure_of_more or self._is_patient(resumed))

    def _delays_packets(self, vertex: Vertex) -> bool:
        # A resumed `Run` keeps its patience while it lacks its cells, or an earlier step still waits.
        earlier = (
            other
            for other in self._resumed
            if other.generation is vertex.generation and _step(other) < _step(vertex)
        )
        if vertex.duty is not Duty.RUN or any(other.held or self._is_gathering(other) for other in earlier):
            return False
        return any(other.held for other in self.behind(vertex))


def takes_over_a_hold(resume: Vertex, place: NoRoute) -> bool:
    """Whether a `Resume` has a way on for packets that a register's owner still holds unrun."""
    is_held = place.group == UNRUN and place.vertex.holding and bool(place.vertex.registers)
    return is_held and bool(resume.live_hops()) and not resume.is_relocating


def _step(run: Vertex) -> tuple[int, int]:
    action = cast(Run, run.entry.action)
    return action.earlier_passes, action.segment


def _groups_on_refusing_backups(vertex: Vertex) -> list[int]:
    return [group for group in vertex.hops_in_use if vertex.kept_backup(group) in vertex.generation.refused]


def _runs_before(resumed: Vertex, other: Vertex) -> bool:
    """Whether an entry runs the same segment on later packets than a resumed `Run`."""
    ours, theirs = resumed.entry.action, other.entry.action
    if not (isinstance(ours, Run) and isinstance(theirs, Run)) or theirs.is_resumed:
        return False
    return ours.segment == theirs.segment and resumed.generation is other.generation
