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

from dataclasses import dataclass, field
from typing import cast

from tasuki.forwarding.entries import UNRUN, NextHop, Run
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.next_hops import NextHopGroup
from tasuki.forwarding.machine.traffic import NoRoute
from tasuki.forwarding.machine.vertex import Duty, Vertex

PATIENCE_TICKS = 40
"""Twice what a silent neighbour gets before it is fenced."""
BACKUP_PATIENCE_TICKS = 20
"""Enough for a few attempts to rebind a link."""


@dataclass(slots=True)
class _SegmentRuns:
    """The open entries that run one segment of one generation, if some are for resumed packets."""

    resumed: dict[Vertex, None] = field(default_factory=dict)
    later: list[Vertex] = field(default_factory=list)


class Waits:
    def __init__(self) -> None:
        self._runs: dict[tuple[NodeGeneration, int], _SegmentRuns] = {}
        self._ticks_left: dict[Vertex, int] = {}  # For each resumed `Run`.
        self._held_pieces: dict[Vertex, int] = {}
        self._backup_ticks_left: dict[Vertex, int] = {}

    def wake(self, generation: NodeGeneration) -> None:
        runs = [(each, run) for each in generation.vertices if isinstance(run := each.entry.action, Run)]
        for vertex in (vertex for vertex, run in runs if run.is_resumed):
            self._runs.setdefault(_segment_of(vertex), _SegmentRuns()).resumed[vertex] = None
            self._ticks_left[vertex] = PATIENCE_TICKS
        for vertex in (vertex for vertex, run in runs if not run.is_resumed):
            if of_segment := self._runs.get(_segment_of(vertex)):
                of_segment.later.append(vertex)

    def retire(self, vertex: Vertex) -> list[Vertex]:
        """Forgets an entry that has closed. Returns the entries that may have waited for it."""
        behind = self.behind(vertex)
        if self._ticks_left.pop(vertex, None) is not None:
            del self._runs[segment := _segment_of(vertex)].resumed[vertex]
            if not self._runs[segment].resumed:
                del self._runs[segment]
        self._held_pieces.pop(vertex, None)
        self._backup_ticks_left.pop(vertex, None)
        return behind

    def behind(self, vertex: Vertex) -> list[Vertex]:
        """Lists the entries that may be waiting for this one."""
        later = self._runs[_segment_of(vertex)].later if vertex in self._ticks_left else ()
        return [other for other in later if other.holding]

    def must_wait(self, vertex: Vertex) -> bool:
        if vertex in self._ticks_left:
            return self._is_gathering(vertex)
        runs = self._runs.get(_segment_of(vertex)) if isinstance(vertex.entry.action, Run) else None
        return runs is not None and any(map(self._is_awaited, runs.resumed))

    @property
    def needs_tick(self) -> bool:
        return bool(self._backup_ticks_left or (self._ticks_left and self._delaying()))

    def tick(self) -> list[Vertex]:
        """Returns the entries whose wait may be over. A `Run`'s begins again whenever it gets packets."""
        ended = []
        for vertex in self._delaying():
            if len(vertex.held) > self._held_pieces.get(vertex, 0):
                self._held_pieces[vertex], self._ticks_left[vertex] = len(vertex.held), PATIENCE_TICKS
            self._ticks_left[vertex] -= 1
            if not self._ticks_left[vertex]:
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
        return {vertex: _give_up_refusing_backups(vertex) for vertex in impatient}

    def _is_patient(self, vertex: Vertex) -> bool:
        return self._ticks_left.get(vertex) != 0

    def _is_gathering(self, resumed: Vertex) -> bool:
        is_sure_of_more = bool(resumed.entry.turn) and not resumed.flushed_for
        return resumed.has_input and (is_sure_of_more or self._is_patient(resumed))

    def _is_awaited(self, resumed: Vertex) -> bool:
        return bool(resumed.held) or self._is_gathering(resumed)

    def _delaying(self) -> list[Vertex]:
        """Lists the resumed entries that keep packets waiting, and have patience left to lose.

        An entry keeps its patience while it lacks its cells, or an earlier step still waits.
        """
        first_awaited: dict[NodeGeneration, tuple[int, int]] = {}
        for vertex in filter(self._is_awaited, self._ticks_left):
            step = _step(vertex)
            first_awaited[vertex.generation] = min(step, first_awaited.get(vertex.generation, step))
        return [
            vertex
            for runs in self._runs.values()
            if any(other.holding and other.held for other in runs.later)
            for vertex in runs.resumed
            if self._ticks_left[vertex] and vertex.duty is Duty.RUN
            if _step(vertex) <= first_awaited.get(vertex.generation, _step(vertex))
        ]


def takes_over_a_hold(resume: Vertex, place: NoRoute) -> bool:
    """Whether a `Resume` has a way on for packets that a register's owner still holds unrun."""
    is_held = place.group == UNRUN and place.vertex.holding and bool(place.vertex.registers)
    return is_held and bool(resume.live_hops()) and not resume.is_relocating


def _step(run: Vertex) -> tuple[int, int]:
    action = cast(Run, run.entry.action)
    return action.earlier_passes, action.segment


def _groups_on_refusing_backups(vertex: Vertex) -> list[NextHopGroup]:
    refused = vertex.generation.refused
    return [group for group in vertex.own_groups if group.kept_backup() in refused] if refused else []


def _give_up_refusing_backups(vertex: Vertex) -> list[NextHop]:
    groups = _groups_on_refusing_backups(vertex)
    backups = [group.hop_in_use for group in groups if group.hop_in_use]
    for group in groups:
        group.use(None)
    return backups


def _segment_of(run: Vertex) -> tuple[NodeGeneration, int]:
    return run.generation, cast(Run, run.entry.action).segment
