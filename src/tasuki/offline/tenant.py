"""One deployment's progress: which limits it is split for, its best split, and what to try next."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from tasuki.fabric import Reason, Refusal
from tasuki.offline.jobs import Compiled, Done
from tasuki.offline.workload import Deployment
from tasuki.split import Limits

_PATIENCE = 8
"""Slices in a row that find nothing better, after which a program is left alone."""

_OUT_OF_TIME = Reason("time_limit", "No placement was found in time.", remedy="Raise --time-limit.")


@dataclass(slots=True)
class Tenant:
    """`candidate` is a split that awaits placing, and `placed` the one in the plan.

    `settled` means that it has had its turn: it is placed or refused, and later deployments may follow.
    """

    deployment: Deployment
    limits: Limits
    candidate: Compiled | None = None
    placed: Compiled | None = None
    best: Compiled | None = None
    lower_bound_bytes: int = 0
    settled: bool = False
    refusals: list[Refusal] = field(default_factory=list)
    other_limits: Iterator[Limits] | None = None
    unsplit: Refusal | None = None
    running: int = 0
    jobs: int = 0
    fruitless: int = 0
    spent_s: float = 0.0

    def learn(self, done: Done) -> None:
        self.running -= 1
        self.spent_s += done.took_s
        if done.job.limits != self.limits:
            return
        self.fruitless += 1
        if isinstance(done.result, Refusal):
            self.unsplit = None if self.best else done.result
            return
        self.unsplit = None
        self.lower_bound_bytes = max(self.lower_bound_bytes, done.result.split.lower_bound_bytes)
        if self.best is None or done.result.cost < self.best.cost:
            self.best = self.candidate = done.result
            self.fruitless = 0

    def split_for(self, limits: Limits) -> None:
        self.limits, self.best, self.candidate, self.unsplit = limits, None, None, None
        self.jobs = self.fruitless = self.lower_bound_bytes = 0

    def urgency(self) -> float:
        """What another slice may gain, for the time already spent. At zero it is not worth one."""
        if self.fruitless >= _PATIENCE:
            return 0.0
        if self.best is None:
            hopeless = self.settled or self.unsplit is None or any(r.proven for r in self.unsplit.reasons)
            return 0.0 if hopeless else 1e6 / (1 + self.running)
        carried_bytes = self.best.split.carried_bytes
        if carried_bytes <= self.lower_bound_bytes or (self.settled and self.placed is None):
            return 0.0
        gain = carried_bytes + (carried_bytes - self.lower_bound_bytes)
        return gain / ((1 + self.running) * (1 + self.fruitless) * math.sqrt(1 + self.spent_s))

    def refusal(self) -> Refusal:
        """The first attempt's reasons, and those of other kinds that later attempts met.

        What was proven under narrower limits than the first is no proof for the fabric.
        """
        first, *later = self.refusals or [Refusal((_OUT_OF_TIME,))]
        reasons = list(first.reasons)
        for refusal in later:
            known = {reason.code for reason in reasons}
            reasons += [r for r in refusal.reasons if r.code not in known and not r.proven]
        return Refusal(tuple(reasons))
