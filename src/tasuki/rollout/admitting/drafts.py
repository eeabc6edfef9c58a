"""Places an edit, and begins its outage, while its worker is still compiling it.

A switch needs only its segments to be reprogrammed. So a worker sends a *draft* as soon as it has written the
segments, and then reads the rows and tries the segments. The draft is placed, loaded first and rehearsed.
Only the finished build is ever stored, and only if it has the draft's chain. Otherwise the edit goes on as if
there had been no draft, and has at most cost some idle switches a reprogramming (see `loading_first.py`).
"""

import contextlib
from collections.abc import Callable
from dataclasses import replace

from tasuki.errors import TasukiError
from tasuki.fabric import Refusal
from tasuki.rollout import intent
from tasuki.rollout.admitting import hosts_first
from tasuki.rollout.admitting.making_room import Decide
from tasuki.rollout.admitting.placing import Placer
from tasuki.rollout.admitting.submissions import Subject
from tasuki.rollout.model.deployment_records import Build
from tasuki.rollout.model.state import State
from tasuki.rollout.view.jobs import Compiled, Draft, ForBlobs, Procedure
from tasuki.rollout.view.situation import Situation


class _DraftWasWrongError(Exception):
    """The compiler has ended with a refusal, an error, or other segments than it drafted."""


def is_worth_a_draft(situation: Situation, subject: Subject) -> bool:
    """Say whether an edit would be placed at once, and as it is split."""
    known = situation.state.deployments.get(subject.deployment)
    if known is None or known.paused or known.serving != known.target:
        return False
    return not intent.is_leaving(situation, subject.name)


class Unfinished:
    """A compilation that has given its draft. `compile_on` waits for its end."""

    def __init__(self, draft: Draft, compile_on: Callable[[], Procedure[Compiled | Refusal]]) -> None:
        self._draft, self._compile_on = draft, compile_on
        self._outcome: Compiled | Refusal | TasukiError | None = None

    def store(
        self, situation: Situation, placer: Placer, subject: Subject, decide: Decide
    ) -> Procedure[State | None]:
        """Place the draft, and commit what `decide` makes of the finished build there.

        Give None if anything is in the way. Only the finished build's own attempt may give a reason.
        """
        yield ForBlobs(self._draft.blobs)
        with (
            placer.candidates.awaiting(subject.deployment, self._confirm),
            contextlib.suppress(_DraftWasWrongError, TasukiError),
        ):
            yield from hosts_first.begin_outage(situation, subject, self._draft.build)
            outcome = yield from placer.place(
                subject.deployment,
                self._draft.build.chain,
                lambda situation, placement: decide(self._latest_build(), situation, placement),
                may_wait=False,
                tenant=subject.tenant,
            )
            return outcome if isinstance(outcome, State) else None
        return None

    def finished(self) -> Procedure[Compiled | Refusal]:
        """Return or raise what the compiler ends with."""
        if self._outcome is None:
            try:
                self._outcome = yield from self._compile_on()
            except TasukiError as error:
                self._outcome = error
        if isinstance(self._outcome, TasukiError):
            raise self._outcome
        return self._outcome

    def _latest_build(self) -> Build:
        return self._outcome.build if isinstance(self._outcome, Compiled) else self._draft.build

    def _confirm(self) -> Procedure[None]:
        """Wait for the finished build, and have the rest of its blobs stored."""
        is_first_call = self._outcome is None
        try:
            compiled = yield from self.finished()
        except TasukiError:
            raise _DraftWasWrongError from None
        if isinstance(compiled, Refusal) or not _is_placed_alike(compiled.build, self._draft.build):
            raise _DraftWasWrongError
        if is_first_call:
            saved = self._draft.blobs
            yield ForBlobs({name: blob for name, blob in compiled.blobs.items() if name not in saved})


def _is_placed_alike(build: Build, drafted: Build) -> bool:
    chain = replace(build.chain, warnings=drafted.chain.warnings)
    return (chain, build.programs) == (drafted.chain, drafted.programs)
