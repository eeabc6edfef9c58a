"""Runs the reconciler's procedures (see `view/jobs.py`), and holds each request to its deadline."""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Generator
from typing import Any

from tasuki.errors import TasukiError, TooLateError, UnavailableError
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.state import State
from tasuki.rollout.reconciler.events import (
    Answer,
    Asked,
    DryRun,
    Output,
    SaveBlobs,
    Solve,
    Stop,
    Submit,
)
from tasuki.rollout.view.jobs import (
    ForBlobs,
    ForCommit,
    ForCondition,
    ForJob,
    ForSlice,
    Procedure,
    Wait,
)
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.situation import Situation


class Procedures:
    """By ticket, all that is under way. Each waits for a `Done`, for a `Saved`, or in one of three queues."""

    def __init__(
        self,
        policy: Policy,
        memory: Memory,
        emit: Callable[[Output], None],
        is_slice_over: Callable[[], bool],
    ) -> None:
        self.step_ticket: int | None = None
        """The ticket of the planner's step, if one is under way. It gets no answer."""
        self._policy = policy
        self._memory = memory
        self._emit = emit
        self._is_slice_over = is_slice_over
        self._procedures: dict[int, Procedure[Any]] = {}
        self._runnable: dict[int, object] = {}
        self._sleeping: dict[int, ForCondition] = {}
        self._committing: dict[int, ForCommit] = {}
        self._decided: set[int] = set()  # The tickets that have yet to hear the outcome of their commit.
        self._guards: dict[int, Callable[[State], None]] = {}
        self._unsaved_blobs: Counter[int] = Counter()
        self._deadlines_s: dict[int, float] = {}
        self._own_tickets = itertools.count(-1, -1)

    def __contains__(self, ticket: int) -> bool:
        return ticket in self._procedures

    def __len__(self) -> int:
        return len(self._procedures)

    @property
    def runnable(self) -> Collection[int]:
        return self._runnable.keys()

    @property
    def owes_an_outcome(self) -> bool:
        """Whether a procedure has yet to hear what its commit has decided."""
        return bool(self._decided)

    def ready_to_commit(self) -> list[int]:
        """List the tickets that wait for a commit, and whose state would name no blob that is not durable."""
        return [ticket for ticket in self._committing if ticket not in self._unsaved_blobs]

    def start_request(self, asked: Asked, procedure: Procedure[object], now_s: float) -> None:
        """Queue a request's procedure. A stop has no deadline, since it cannot be left half done."""
        ticket, request = asked.ticket, asked.request
        self._procedures[ticket], self._runnable[ticket] = procedure, None
        if asked.guard:
            self._guards[ticket] = asked.guard
        if not isinstance(request, Stop):
            arrived_s = request.submission.arrived_s if isinstance(request, Submit | DryRun) else None
            self._deadlines_s[ticket] = (arrived_s or now_s) + self._policy.answer_within_s

    def withdraw(self, ticket: int) -> None:
        if ticket in self._deadlines_s:
            self._deadlines_s[ticket] = -math.inf

    def start_own(self, procedure: Procedure[object]) -> int:
        ticket = next(self._own_tickets)
        self._procedures[ticket], self._runnable[ticket] = procedure, None
        return ticket

    def start_own_at_once(self, procedure: Procedure[object]) -> None:
        ticket = self.start_own(procedure)
        self._resume(ticket, self._runnable.pop(ticket))

    def note_outcome(self, ticket: int, outcome: object) -> None:
        if ticket in self._procedures:
            self._runnable[ticket] = outcome

    def note_saved_blobs(self, ticket: int) -> None:
        self._unsaved_blobs -= Counter([ticket])

    def run(self) -> Generator[None, None, bool]:
        """Resume the procedures whose outcome has come, and then any that can wake, in order of arrival.

        Returns whether any woke. It may have ended, and so unblocked a procedure that began to wait earlier.
        """
        runnable, self._runnable, has_any_woken = self._runnable, {}, False
        for ticket, outcome in runnable.items():
            self._decided.discard(ticket)
            self._resume(ticket, outcome)
            yield
        for ticket, wait in list(self._sleeping.items()):
            yield
            try:
                outcome = None
                if not wait.holds():
                    continue
            except Exception as error:
                outcome = error
            del self._sleeping[ticket]
            self._resume(ticket, outcome)
            has_any_woken = True
        return has_any_woken

    def decide(self, ticket: int, situation: Situation, *, frozen: str | None) -> object:
        """Return the outcome of a ticket's commit, which may be an exception."""
        wait = self._committing.pop(ticket)
        self._decided.add(ticket)
        if self._is_overdue(ticket, situation.now_s):  # A slow round may outlast a deadline.
            return too_late(self._policy)
        if frozen:
            return UnavailableError(frozen)
        try:
            if guard := self._guards.get(ticket):
                guard(situation.state)
            return wait.decide(situation)
        except Exception as error:
            return error

    def turn_away_overdue_requests(self, now_s: float) -> None:
        """End each request whose time is up, so that nothing is applied after its client has gone.

        A request whose decision is already being saved goes on, and gets its real answer.
        """
        for ticket in list(self._deadlines_s):
            if self._is_overdue(ticket, now_s) and ticket not in self._decided:
                self.cancel(ticket, too_late(self._policy))

    def cancel(self, ticket: int, outcome: object = None) -> None:
        self._runnable.pop(ticket, None)
        self._sleeping.pop(ticket, None)
        self._committing.pop(ticket, None)
        self._procedures[ticket].close()
        self._end(ticket, outcome)

    def _is_overdue(self, ticket: int, now_s: float) -> bool:
        return now_s > self._deadlines_s.get(ticket, math.inf)

    def _resume(self, ticket: int, outcome: object) -> None:
        procedure = self._procedures[ticket]
        try:
            wait = procedure.throw(outcome) if isinstance(outcome, Exception) else procedure.send(outcome)
            while isinstance(wait, ForSlice) and not self._is_slice_over():
                wait = procedure.send(None)
        except StopIteration as stop:
            self._end(ticket, stop.value)
        except Exception as error:
            if ticket < 0 or not isinstance(error, TasukiError):
                self._memory.faults.append((None, error))
            self._end(ticket, error)
        else:
            self._begin_wait(ticket, wait)

    def _begin_wait(self, ticket: int, wait: Wait) -> None:
        match wait:
            case ForJob(job, tenant):
                self._emit(Solve(ticket, job, tenant))
            case ForBlobs(blobs):
                self._emit(SaveBlobs(ticket, blobs))
                self._unsaved_blobs[ticket] += 1
                self._resume(ticket, None)
            case ForCondition():
                self._sleeping[ticket] = wait
            case ForCommit():
                self._committing[ticket] = wait
            case ForSlice():
                self._runnable[ticket] = None

    def _end(self, ticket: int, outcome: object) -> None:
        del self._procedures[ticket]
        self._guards.pop(ticket, None)
        self._deadlines_s.pop(ticket, None)
        if ticket == self.step_ticket:
            self.step_ticket = None
        else:
            self._emit(Answer(ticket, outcome))


def too_late(policy: Policy) -> TooLateError:
    """Return the answer to a request whose time is up."""
    return TooLateError(
        f"The request could not be decided within {policy.answer_within_s:.0f} s, and will not be applied."
    )
