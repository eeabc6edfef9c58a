"""Decides which registers' cells the store takes, so that they cannot fill it.

Each method returns the readings that it is given, with one that `lacks_room` in place of each that does not
fit. The smallest go first.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

import structlog

from tasuki.rollout import CellsRead, State
from tasuki.store import LeaderTerm

Readings = Mapping[str, CellsRead]
_Cost = Callable[[int, int], int]
"""Gives the room that cells need, from their size and the size of the stored cells that they replace."""

log = structlog.get_logger()


class CellRoom:
    def __init__(self, term: LeaderTerm) -> None:
        self._term = term
        self._reserved_bytes = 0
        self._turned_away: set[str] = set()

    @contextmanager
    def reserve(self, state: State, found: Readings) -> Iterator[Readings]:
        """Admit cells with room for their checkpoint, and hold that room while the caller commits them."""
        admitted, taken_bytes = self._admit(
            state, found, self._term.peak_bytes, lambda new, old: new + max(0, new - old)
        )
        self._reserved_bytes += taken_bytes
        try:
            yield admitted
        finally:
            self._reserved_bytes -= taken_bytes

    def admit_for_a_stop(self, state: State, found: Readings) -> Readings:
        """Only growth needs room, since the ledger can make the commit itself a checkpoint.

        That holds up all other commits, so it is not counted on while there is traffic.
        """
        used_bytes = self._term.used_bytes + self._term.live_bytes
        return self._admit(state, found, used_bytes, lambda new, old: 2 * max(0, new - old))[0]

    def _admit(self, state: State, found: Readings, used_bytes: int, cost: _Cost) -> tuple[Readings, int]:
        room_bytes = self._term.usage.fillable_bytes - used_bytes - self._reserved_bytes
        admitted, taken_bytes = dict(found), 0
        for register in sorted(found, key=lambda each: found[each].snapshot.size_bytes):
            new, old = found[register].snapshot, state.saved_cells.get(register)
            if not (new.size_bytes and new.is_news_to(old)):
                continue
            needed_bytes = cost(new.size_bytes, old.size_bytes if old else 0)
            if taken_bytes + needed_bytes <= room_bytes:
                taken_bytes += needed_bytes
            else:
                admitted[register] = CellsRead(lacks_room=True)
                self._warn_once(register)
        return admitted, taken_bytes

    def _warn_once(self, register: str) -> None:
        if register not in self._turned_away:
            self._turned_away.add(register)
            log.warning("the store has no room for a register's cells", register=register)
