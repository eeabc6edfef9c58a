"""The queue in which procedures wait for one of a few slots, ordered by class and age.

A slot is handed on at the moment when it is freed. So waiting procedures cost next to nothing, however many
there are.
"""

import enum
from bisect import insort
from collections.abc import Callable
from dataclasses import dataclass

from tasuki.rollout.view.jobs import Outcome, Procedure, until
from tasuki.rollout.view.situation import Situation


class Rank(enum.IntEnum):
    """A request's class.

    Each class counts as `Policy.head_start_s` later than the class before, so none starves.
    """

    EDIT = 0
    MOVE = 1
    FIRST_VERSION = 2


@dataclass(eq=False, slots=True)
class _QueueTurn:
    rank: Rank
    due_s: float
    has_come: bool = False


class SlotQueue:
    """A queue for slots.

    `places` gives the most procedures that may be at work when one of some rank joins.
    """

    def __init__(self, now: Callable[[], Situation], places: Callable[[Rank], float]) -> None:
        self._now = now
        self._places = places
        self._waiting: list[_QueueTurn] = []
        self._working = 0

    def in_turn(
        self, rank: Rank, work: Procedure[Outcome], *, at_once: bool = False, ahead_s: float = 0.0
    ) -> Procedure[Outcome]:
        """Do some work once it has a place, or `at_once` and beyond their number.

        It queues as if it had come `ahead_s` sooner.
        """
        turn = _QueueTurn(rank, self._now().now_s + rank * self._now().policy.head_start_s - ahead_s)
        insort(self._waiting, turn, key=lambda each: each.due_s)
        try:
            if at_once:
                self._let_in(turn)
            self._fill_places()
            yield from until(lambda: turn.has_come)
            return (yield from work)
        finally:
            if turn.has_come:
                self._working -= 1
            else:
                self._waiting.remove(turn)
            self._fill_places()

    def _fill_places(self) -> None:
        while self._waiting:
            ranks = [rank for rank in Rank if self._working < self._places(rank)]
            turn = next((each for each in self._waiting if each.rank in ranks), None) if ranks else None
            if turn is None:
                return
            self._let_in(turn)

    def _let_in(self, turn: _QueueTurn) -> None:
        self._waiting.remove(turn)
        self._working += 1
        turn.has_come = True
