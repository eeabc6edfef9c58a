"""New releases between the gate and the store, while workers rehearse them.

On full links a rehearsal takes seconds, and the leader goes on with repairs and other edits meanwhile. So the
state in which a release is stored is not the one on which it was rehearsed. Four rules make up for that.

1. A release that has passed the gate is a *candidate*. Later placements and rehearsals see an *outlook*, in
   which every candidate is accepted already. Of two releases, the later is thus rehearsed beside the earlier.
2. The gate runs again on the state that is stored. The rehearsal is repeated if its deployment has changed,
   or if something has been granted that would have had to respect the release.
3. A release that fails beside a candidate is tried again if that candidate is then rejected. One that passed
   beside a candidate which hid an unfinished rollout *depends* on that. It is decided after it, in the same
   write if possible, and is withdrawn with it.
4. Whichever of two releases is stored first, the later one's schedule is kept, since only it allows for both.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from tasuki.errors import TasukiError
from tasuki.fabric import Refusal
from tasuki.rollout.admitting import loading_first
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import State
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.rehearsing.rehearsal import Rehearsed
from tasuki.rollout.routing.schedule import Schedule
from tasuki.rollout.view.jobs import Procedure, commit, in_worker, until
from tasuki.rollout.view.situation import Situation

Decide = Callable[[Situation], State | Refusal]
"""Gives the state in which one deployment has a new release, unless the gate rejects it."""

_OUT_OF_DATE = Refusal(())
_OUT_OF_TURN = Refusal(())
_MOST_SECOND_CHANCES = 2
"""After this many second chances, the caller should try another placement."""


@dataclass(eq=False, slots=True)
class Candidate:
    """A release, and its deployment before and after it. `is_accepted` is None until it is durable or out.

    It `is_in_line` once it has asked for its commit, and `is_decided` once a write has taken it in.
    """

    before: Deployment | None
    after: Deployment
    release: Release
    is_in_line: bool = False
    is_decided: bool = False
    is_accepted: bool | None = None

    @property
    def hides_a_rollout(self) -> bool:
        """Whether it replaces an unfinished release, which later rehearsals then do not see."""
        return self.before is not None and self.before.serving != self.before.target

    @property
    def is_an_edit(self) -> bool:
        return self.before is None or self.before.version != self.after.version

    def put_into(self, draft: State) -> None:
        draft.deployments[self.after.id] = self.after
        draft.releases[self.release.serial] = self.release


class _RehearsalTurn(NamedTuple):
    """A rehearsal's place in the order in which they began, and its schedule."""

    number: int
    schedule: Schedule


class Candidates:
    """One leader's candidates. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._by_deployment: dict[str, Candidate] = {}
        self._depended_on: dict[Candidate, list[Candidate]] = {}
        self._held: list[tuple[str, Candidate]] = []
        self._awaited: dict[str, Callable[[], Procedure[None]]] = {}
        self._turns = itertools.count(1)
        self._latest = _RehearsalTurn(0, Schedule())
        # Planning goes on, and takes the serial that a candidate was given. No stored serial is negative.
        self._own_serials = itertools.count(-1, -1)

    @contextlib.contextmanager
    def holding(self, planned: Sequence[tuple[str, Release]]) -> Iterator[None]:
        """Keep others out of the room of these deployments' releases, which are to be accepted one by one.

        Each is shown as the paused first version of a deployment of its own, so that it holds only room.
        """
        held = []
        for deployment, release in planned:
            serial = next(self._own_serials)
            name = f"{deployment}{serial}"
            stand_in = Deployment(name, name, "", release.version, serial, paused=True)
            held.append((deployment, Candidate(None, stand_in, replace(release, serial=serial))))
        self._held += held
        try:
            yield
        finally:
            for each in held:
                self._held.remove(each)
                # A release that failed beside this one tries again, beside its outcome.
                each[1].is_accepted = False

    @contextlib.contextmanager
    def awaiting(self, deployment: str, procedure: Callable[[], Procedure[None]]) -> Iterator[None]:
        """Have a deployment's candidate wait for this procedure between its rehearsal and the store."""
        self._awaited[deployment] = procedure
        try:
            yield
        finally:
            del self._awaited[deployment]

    def outlook(self, deployment: str, *, has_held_room: bool = False) -> tuple[Situation, list[Candidate]]:
        """Return the situation that a deployment sees if all candidates are accepted, and the candidates."""
        situation = self._now()
        for name, candidate in list(self._by_deployment.items()):
            if situation.state.deployments.get(name) != candidate.before:
                self._remove(candidate)  # It has been stored, or overtaken.
        rivals = list(self._by_deployment.values())
        if not has_held_room:
            rivals += [candidate for owner, candidate in self._held if owner != deployment]
        if rivals:
            situation = situation.draft()
        for candidate in rivals:
            candidate.put_into(situation.state)
        return situation, rivals

    def accept(
        self, deployment: str, decide: Decide, *, has_held_room: bool = False
    ) -> Procedure[State | Refusal]:
        """Store what `decide` gives, if the new release's rollout can finish. Otherwise give an `Obstacle`.

        Any other refusal is the gate's, and may be for the sake of a candidate.
        """
        second_chances = _MOST_SECOND_CHANCES
        while True:
            yield from until(lambda: deployment not in self._by_deployment)
            outlook, rivals = self.outlook(deployment, has_held_room=has_held_room)
            try:
                outcome = yield from self._rehearse_and_store(outlook, rivals, decide)
            except TasukiError:
                if (yield from were_all_accepted(rivals)):
                    raise
                continue
            may_be_undeserved = isinstance(outcome, Obstacle) and second_chances > 0
            if may_be_undeserved and not (yield from were_all_accepted(rivals)):
                second_chances -= 1
            elif outcome is not _OUT_OF_DATE:
                return outcome

    def _remove(self, candidate: Candidate) -> None:
        """Show a candidate no longer. Unless it has been decided, neither show those that depend on it."""
        if self._is_shown(candidate):
            del self._by_deployment[candidate.after.id]
            for other in [] if candidate.is_decided else list(self._by_deployment.values()):
                if candidate in self._depended_on[other]:
                    self._remove(other)

    def _is_shown(self, candidate: Candidate) -> bool:
        return self._by_deployment.get(candidate.after.id) is candidate

    def _await_turn(self, candidate: Candidate, is_ahead: Callable[[Candidate], bool]) -> Procedure[None]:
        ahead = self._depended_on[candidate]
        yield from until(lambda: not self._is_shown(candidate) or all(map(is_ahead, ahead)))

    def _rehearse_and_store(
        self, outlook: Situation, rivals: Sequence[Candidate], decide: Decide
    ) -> Procedure[State | Refusal]:
        decided = decide(outlook)
        if isinstance(decided, Refusal):
            return decided
        candidate = _candidate_between(outlook.state, decided)
        if candidate.release.serial not in outlook.state.releases:
            _renumber(candidate, next(self._own_serials))
        name, granted = candidate.after.id, rehearsal.grants(outlook)
        number = next(self._turns)

        def store(verdict: Rehearsed, ordered: frozenset[str], situation: Situation) -> State | Refusal:
            is_overtaken = situation.state.deployments.get(name) != candidate.before
            if is_overtaken or not self._is_shown(candidate) or not rehearsal.grants(situation) <= granted:
                return _OUT_OF_DATE
            if not all(each.is_decided for each in self._depended_on[candidate]):
                return _OUT_OF_TURN  # One of them awaits its blobs, or has just been rejected.
            decided = _with_verdict(situation.state, decide(situation), verdict)
            if isinstance(decided, State) and ordered:
                loading_first.add_to_timeline(replace(situation, state=decided), candidate.after, ordered)
            if isinstance(decided, State) and number > self._latest.number:
                self._latest = _RehearsalTurn(number, verdict.schedule)
            elif isinstance(decided, State):
                self._latest.schedule.put_into(decided)
            candidate.is_decided = isinstance(decided, State)
            return decided

        self._by_deployment[name] = candidate
        self._depended_on[candidate] = [rival for rival in rivals if rival.hides_a_rollout]
        outcome: State | Refusal = _OUT_OF_DATE
        try:
            ordered = yield from self._load_first(candidate)
            verdict = yield from in_worker(outlook, partial(_rehearse, candidate))
            if isinstance(verdict, Obstacle):
                return verdict
            if candidate.is_an_edit and name in self._awaited:
                yield from self._awaited[name]()
            for is_ahead in (attrgetter("is_in_line"), attrgetter("is_decided")):
                yield from self._await_turn(candidate, is_ahead)
                if not self._is_shown(candidate):
                    return _OUT_OF_DATE
                candidate.is_in_line = True
                outcome = yield from commit(partial(store, verdict, ordered))
                if outcome is not _OUT_OF_TURN:
                    break
            return outcome
        finally:
            candidate.is_accepted = isinstance(outcome, State)
            self._remove(candidate)
            del self._depended_on[candidate]

    def _load_first(self, candidate: Candidate) -> Procedure[frozenset[str]]:
        """Have the switches that an edit lacks reprogrammed at once, if they are idle.

        Return the switches.
        """
        subject = candidate.after, candidate.release
        if not candidate.is_an_edit:
            return frozenset()
        if loading_first.possible_orders(self._now(), *subject):
            yield from commit(partial(loading_first.give_orders, *subject))
        return loading_first.under_way(self._now(), candidate.release)


def were_all_accepted(rivals: Sequence[Candidate]) -> Procedure[bool]:
    """Wait for these candidates, and say if all were accepted. Only then does a refusal beside them stand."""
    yield from until(lambda: all(rival.is_accepted is not None for rival in rivals))
    return all(rival.is_accepted for rival in rivals)


def try_out(situation: Situation, decide: Decide) -> Procedure[State | Refusal]:
    """Give what `Candidates.accept` would store if nothing else changed, and hold no room for it."""
    decided = decide(situation)
    if isinstance(decided, Refusal):
        return decided
    candidate = _candidate_between(situation.state, decided)
    verdict = yield from in_worker(situation, partial(_rehearse, candidate))
    return verdict if isinstance(verdict, Obstacle) else _with_verdict(situation.state, decided, verdict)


def _candidate_between(before: State, after: State) -> Candidate:
    [release] = filter(None, differences(before.releases, after.releases).values())
    [owner] = [each for each in after.deployments.values() if release.serial in (each.target, each.interim)]
    return Candidate(before.deployments.get(owner.id), owner, release)


def _renumber(candidate: Candidate, serial: int) -> None:
    if candidate.after.target == candidate.release.serial:
        candidate.after = replace(candidate.after, target=serial)
    else:
        candidate.after = replace(candidate.after, interim=serial)
    candidate.release = replace(candidate.release, serial=serial)


def _with_verdict(before: State, decided: State | Refusal, verdict: Rehearsed) -> State | Refusal:
    """Add a rehearsal's schedule, and the way round drained switches that it reserves for the new release."""
    if isinstance(decided, Refusal):
        return decided
    for detour in verdict.detours.values():
        if detour.routes:
            release = _candidate_between(before, decided).release
            decided.releases[release.serial] = release.with_detour(detour)
    verdict.schedule.put_into(decided)
    return decided


def _rehearse(candidate: Candidate, before: Situation) -> Obstacle | Rehearsed:
    after = before.draft()
    candidate.put_into(after.state)
    return rehearsal.rehearse(before, after, candidate.after, candidate.release, is_edit=candidate.is_an_edit)
