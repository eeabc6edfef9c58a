"""What a client can ask of the reconciler, the events that go in, and the orders that come out."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from tasuki.fabric import Refusal
from tasuki.forwarding import NodeConfig
from tasuki.rollout.admitting.submissions import Submission
from tasuki.rollout.model.state import State
from tasuki.rollout.view.jobs import (
    Job,
)
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.situation import Situation

# What a client can ask for


@dataclass(frozen=True, slots=True)
class Submit:
    """Submits a version. Answered with a `Receipt` or a `Refusal`."""

    submission: Submission


@dataclass(frozen=True, slots=True)
class DryRun:
    """Plans a version, and stores nothing. Answered with a `Proposal` or a `Refusal`."""

    submission: Submission


@dataclass(frozen=True, slots=True)
class DryRunDrain:
    """Plans a drain, and stores nothing. Answered with a `DrainForecast`."""

    name: str
    switches: tuple[str, ...]
    allow_drops: bool
    links: tuple[tuple[str, str], ...] = ()


@dataclass(frozen=True, slots=True)
class ChangeIntent:
    """A change of intent that needs no solver, such as `intent.delete`. Answered with what it decided."""

    decide: Callable[[Situation], State | Refusal]


@dataclass(frozen=True, slots=True)
class Refit:
    """A change that may take parts of the fabric away, and is tried first.

    Answered with a `ChangeVerdict`.
    """

    decide: Callable[[Situation], State | Refusal]
    is_dry_run: bool = False


@dataclass(frozen=True, slots=True)
class Stop:
    """A planned stop of the whole cluster. Answered with what the switches hold and could not be saved."""

    author: str
    lease_s: float | None = None


Request = Submit | DryRun | DryRunDrain | ChangeIntent | Refit | Stop


# What goes in


@dataclass(frozen=True, slots=True)
class Asked:
    """A request. Its `ticket` is positive, and comes back on all that is done for it.

    Its `guard` is given each state in which it is to change something, and raises if its caller may not.
    """

    ticket: int
    request: Request
    guard: Callable[[State], None] | None = None


@dataclass(frozen=True, slots=True)
class Withdrawn:
    """A request's caller has gone. The request ends as if its time were up."""

    ticket: int


@dataclass(frozen=True, slots=True)
class Reported:
    """What the nodes have said, up to now."""

    observed: Observed


@dataclass(frozen=True, slots=True)
class Done:
    """The outcome of a `Solve`, which may be an exception."""

    ticket: int
    outcome: object


@dataclass(frozen=True, slots=True)
class BlobsSaved:
    """The blobs of one `SaveBlobs` are durable. If the store refuses them, the term is over."""

    ticket: int


@dataclass(frozen=True, slots=True)
class Saved:
    """The `Save` under way is durable. If the store refuses it the term is over, and nothing comes in."""


@dataclass(frozen=True, slots=True)
class Tick:
    """Time to work. Other events decide nothing."""


Input = Asked | Withdrawn | Reported | Done | BlobsSaved | Saved | Tick


# What comes out


@dataclass(frozen=True, slots=True)
class Save:
    """Store the difference between two states, all or nothing."""

    before: State
    after: State


@dataclass(frozen=True, slots=True)
class SaveBlobs:
    """Store these, and keep them at least until the ticket is answered."""

    ticket: int
    blobs: Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class Send:
    """Send configs to nodes.

    While a link is cut, every config `is_urgent`: a switch may not hear of a commit from its neighbours.
    """

    configs: Mapping[str, NodeConfig]
    is_urgent: bool = True


@dataclass(frozen=True, slots=True)
class Solve:
    """Run a job in a worker, within a tenant's share of the workers. A tenant of None is the operator."""

    ticket: int
    job: Job
    tenant: str | None


@dataclass(frozen=True, slots=True)
class Answer:
    """The end of a ticket. `outcome` may be an exception. The reconciler's own work has negative tickets."""

    ticket: int
    outcome: object


@dataclass(frozen=True, slots=True)
class Planned:
    """A step of the planner is in force. It saw what was known at `began_s`, when `hit` were damaged.

    The counts that were known at `counted_s` are stored.
    """

    began_s: float
    hit: frozenset[int]
    counted_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Fault:
    """A bug, which has stopped one procedure or the work for one deployment, and nothing else."""

    error: Exception
    deployment: str | None = None


Output = Save | SaveBlobs | Send | Solve | Answer | Planned | Fault
