"""Takes each decided state to the store, one at a time, and only then puts it in force.

A change to nothing but the nodes' counts may wait for a later save. This file also knows how old the stored
counts are.
"""

import math
from dataclasses import dataclass, field, replace

from tasuki.rollout.counts import accounts
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.state import State
from tasuki.rollout.reconciler.events import (
    Planned,
    Save,
)
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.situation import Counted, Situation


@dataclass(slots=True)
class StateWrite:
    """A state on its way to the store, and the procedures that go on once it is there."""

    state: State
    outcomes: dict[int, object] = field(default_factory=dict)
    planned: Planned | None = None
    counted: Counted | None = None
    """The reports whose counts it takes in, if it does."""


class StateSaver:
    """`state` is in force, and `stored` is what a new leader would find. They differ only in counts."""

    def __init__(self, state: State, now_s: float, policy: Policy) -> None:
        self.state = self.stored = state
        self.under_way: StateWrite | None = None
        self.counts_stored = self._counts_in_force = Counted(now_s)
        """The reports whose counts are in `stored`."""
        self.counted_s = -math.inf
        """When the last step began whose counts are stored."""
        self._policy = policy
        self._counts_saved_s = -math.inf
        self._reports_trusted_s = now_s

    def note_a_pause(self, now_s: float) -> None:
        """Take no report for a fresh one just after the leader was paused, since later ones are unread."""
        self._reports_trusted_s = now_s + self._policy.tick_s

    def date_of_reports_s(self, now_s: float) -> float:
        return now_s if now_s >= self._reports_trusted_s else self._counts_in_force.until_s

    def are_counts_due(self, now_s: float) -> bool:
        return not 0 <= now_s - self._counts_saved_s < self._policy.save_counts_every_s

    def begin(self, write: StateWrite, now_s: float) -> Save | None:
        """Return the save that a write needs. If it needs none, its state is in force at once."""
        changed = write.state.changed_tables(self.stored)
        has_counts = bool(changed) and accounts.have_tallies_moved(self.stored, write.state)
        is_to_be_saved = bool(changed - {"tallies"}) or (has_counts and self.are_counts_due(now_s))
        if write.planned and (is_to_be_saved or not has_counts):
            self.counted_s = write.planned.began_s
        if is_to_be_saved:
            write.state, self.under_way = replace(write.state, serial=write.state.serial + 1), write
            return Save(self.stored, write.state)
        # Serials that only discarded drafts took are given back: the store knows nothing of them.
        write.state = replace(write.state, serial=self.stored.serial)
        self._put_in_force(write, are_counts_stored=not has_counts)
        return None

    def begin_for_counts(self, situation: Situation) -> Save | None:
        """Return a save of the latest counts alone, if they have moved.

        It takes no serial, since a step that is under way is giving serials out.
        """
        state = accounts.with_latest_counts(self.state, situation.observed)
        counted = counted_from(situation, state, self.date_of_reports_s(situation.now_s))
        if accounts.have_tallies_moved(self.stored, state):
            self.under_way = StateWrite(state, counted=counted)
            return Save(self.stored, state)
        self.counts_stored = self._counts_in_force = counted
        self._counts_saved_s = situation.now_s  # Or every round of a long step would compare all tallies.
        return None

    def finish(self, now_s: float) -> StateWrite:
        """Put the write in force whose save has become durable, and return it."""
        write, self.under_way = self.under_way, None
        if write is None:
            raise RuntimeError("No save is under way.")
        self._put_in_force(write, are_counts_stored=True)
        self.stored, self._counts_saved_s = write.state, now_s
        return write

    def _put_in_force(self, write: StateWrite, *, are_counts_stored: bool) -> None:
        self.state = write.state
        if write.counted and write.counted.until_s >= self._counts_in_force.until_s:
            self._counts_in_force = write.counted
        if are_counts_stored:
            self.counts_stored = self._counts_in_force


def counted_from(reports: Situation, state: State, until_s: float) -> Counted:
    """Keep the reports from which a state takes its counts. The age of the counts follows from them."""
    return Counted(until_s, basis=replace(reports, state=state, memory=Memory()))
