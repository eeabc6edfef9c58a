"""One deployment's progress: which limits it is split for, its best split, and what to try next."""

import math
from dataclasses import dataclass, field

from tasuki.fabric import Refusal
from tasuki.offline.jobs import CompiledSplit, FinishedJob
from tasuki.offline.workload import WorkloadDeployment
from tasuki.place import Attempt, Network, refusal_of
from tasuki.split import Limits

_MOST_FRUITLESS = 8
"""Slices in a row that find nothing better, after which a program is left alone."""

_RETRIES = 3
"""Slices that a program gets while the splitter refuses it without proof."""

_MOST_ATTEMPTS = 10


@dataclass(slots=True)
class OfflineTenant:
    """`placed` is the split in the plan, and `candidate` a better one that awaits placing.

    `unsplit` is the splitter's latest refusal under the present limits, while it has found no split.
    `attempts` are the limits that have been given up, and `unplaced` their splits. `jobs` counts the slices
    of search under the present limits, of which the last `fruitless` gained nothing.
    """

    deployment: WorkloadDeployment
    limits: Limits
    placed: CompiledSplit | None = None
    candidate: CompiledSplit | None = None
    unsplit: Refusal | None = None
    attempts: list[Attempt] = field(default_factory=list)
    unplaced: list[CompiledSplit] = field(default_factory=list)
    is_refused: bool = False
    jobs: int = 0
    running: int = 0
    fruitless: int = 0
    spent_s: float = 0.0

    @property
    def best(self) -> CompiledSplit | None:
        return self.candidate or self.placed

    @property
    def is_settled(self) -> bool:
        """Whether it is placed, or refused with no other limits left to try."""
        return self.placed is not None or self.is_refused

    @property
    def awaits_first_split(self) -> bool:
        return not (self.best or self.unsplit or self.attempts)

    def learn(self, done: FinishedJob) -> None:
        """Takes the result of a slice. Once it has a place, any better split is worth trying."""
        self.running -= 1
        self.spent_s += done.took_s
        if not self.placed and (self.is_refused or done.job.limits != self.limits):
            return
        self.fruitless += 1
        if isinstance(done.result, Refusal):
            self.unsplit = None if self.best else done.result
        elif done.result and (self.best is None or done.result.cost < self.best.cost):
            self.candidate, self.unsplit = done.result, None

    def urgency(self) -> float:
        """Estimates what another slice may gain, for the time already spent.

        Zero means that another slice is not worthwhile.
        """
        if self.best is None:
            hopeless = self.unsplit is None or self.unsplit.is_final
            return 0.0 if hopeless or self.fruitless + self.running >= _RETRIES else math.inf
        carried_bytes = self.best.split.carried_bytes
        if not carried_bytes or self.fruitless + self.running >= _MOST_FRUITLESS:
            return 0.0
        return carried_bytes / ((1 + self.running) * (1 + self.fruitless) * math.sqrt(1 + self.spent_s))

    def note_refusal(self, refusal: Refusal, compiled: CompiledSplit | None) -> None:
        """Records that the present limits gave no split, or one that could not be placed."""
        self.attempts.append(
            Attempt(self.limits, refusal, len(compiled.split.segments) if compiled else None)
        )
        self.unsplit = None
        if compiled:
            self.unplaced.append(compiled)

    def turn_to(self, limits: Limits | None) -> None:
        """Starts afresh under other limits.

        With no limits, or after too many attempts, the deployment is refused.
        """
        if limits is None or len(self.attempts) >= _MOST_ATTEMPTS:
            self.is_refused = True
        else:
            self.limits = limits
            self.jobs = self.fruitless = 0

    def refusal(self, network: Network) -> Refusal:
        """Says why it has no place."""
        return refusal_of(network, self.deployment.service, self.attempts)
