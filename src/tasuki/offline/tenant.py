"""One deployment's progress: which limits it is split for, its best split, and what to try next."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from tasuki.fabric import Reason, Refusal
from tasuki.offline.jobs import Compiled, Done
from tasuki.offline.workload import Deployment
from tasuki.split import Limits

_PATIENCE = 8
"""Slices in a row that find nothing better, after which a program is left alone."""

_RETRIES = 3
"""Slices that a program gets while the splitter refuses it without proof."""

_MOST_LIMITS = 10
_OUT_OF_TIME = Reason("time_limit", "No placement was found in time.", remedy="Raise --time-limit.")


@dataclass(slots=True)
class Tenant:
    """`placed` is the split in the plan, and `candidate` a better one that awaits placing.

    `unsplit` is the splitter's latest refusal under the present limits, while it has found no split.
    `refusals` are those under the limits that have been given up.
    """

    deployment: Deployment
    limits: Limits
    placed: Compiled | None = None
    candidate: Compiled | None = None
    unsplit: Refusal | None = None
    refusals: dict[Limits, Refusal] = field(default_factory=dict)
    jobs: int = 0
    running: int = 0
    fruitless: int = 0
    spent_s: float = 0.0

    @property
    def best(self) -> Compiled | None:
        return self.candidate or self.placed

    @property
    def is_settled(self) -> bool:
        """Placed, or refused with nothing left to try."""
        return self.placed is not None or self.limits in self.refusals

    @property
    def awaits_first_split(self) -> bool:
        return not (self.best or self.unsplit or self.refusals)

    def learn(self, done: Done) -> None:
        self.running -= 1
        self.spent_s += done.took_s
        if done.job.limits != self.limits or self.limits in self.refusals:
            return
        self.fruitless += 1
        if isinstance(done.result, Refusal):
            self.unsplit = None if self.best else done.result
        elif done.result and (self.best is None or done.result.cost < self.best.cost):
            self.candidate, self.unsplit = done.result, None

    def urgency(self) -> float:
        """What another slice may gain, for the time already spent. At zero it is not worth one."""
        if self.best is None:
            hopeless = self.unsplit is None or any(reason.proven for reason in self.unsplit.reasons)
            return 0.0 if hopeless or self.fruitless + self.running >= _RETRIES else math.inf
        carried_bytes = self.best.split.carried_bytes
        if not carried_bytes or self.fruitless + self.running >= _PATIENCE:
            return 0.0
        return carried_bytes / ((1 + self.running) * (1 + self.fruitless) * math.sqrt(1 + self.spent_s))

    def give_up_limits(self, refusal: Refusal, segments: int, others: Iterable[Limits]) -> None:
        """Moves on to limits that the refused split, of so many `segments`, does not already meet."""
        self.refusals[self.limits], self.unsplit = refusal, None
        models = {limits.model for limits in self.refusals}
        for limits in others if len(self.refusals) < _MOST_LIMITS else ():
            fewer = limits.model == self.limits.model and (limits.max_segments or segments) < segments
            if limits not in self.refusals and (fewer or limits.model not in models):
                self.limits = limits
                self.jobs = self.fruitless = 0
                return

    def refusal(self) -> Refusal:
        """The first attempt's reasons, and those of other kinds that later attempts met.

        What was proven under narrower limits than the first is no proof for the fabric.
        """
        first, *later = self.refusals.values() or [self.unsplit or Refusal((_OUT_OF_TIME,))]
        reasons = list(first.reasons)
        for refusal in later:
            known = {reason.code for reason in reasons}
            reasons += [r for r in refusal.reasons if r.code not in known and not r.proven]
        return Refusal(tuple(reasons))
