"""The slow work that the reconciler hands out, and how its procedures wait for it.

Whatever takes several steps, such as admitting an edit, is a *procedure*: a generator that yields what it
is waiting for, and is sent the outcome. So it reads from top to bottom like a coroutine, but needs no event
loop and does no I/O. `reconciler/procedures.py` runs them.
"""

from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from tasuki.fabric import Reason, Refusal, StageUse
from tasuki.forwarding import Snapshot
from tasuki.place import (
    Bookings,
    Chain,
    Network,
    NoRoom,
    Occupancy,
    Placed,
    Placement,
    RoomMade,
    make_room,
    place,
)
from tasuki.rollout.model.deployment_records import Build, Deployment, EntriesChange
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.rollout.model.state import State
from tasuki.rollout.view.route_jobs import RouteBatch
from tasuki.rollout.view.situation import Situation
from tasuki.split import Limits

Outcome = TypeVar("Outcome")
Decision = TypeVar("Decision", bound=State | Refusal)


@dataclass(frozen=True, slots=True)
class Prepared:
    """A version as it is to be split and stored. Its `document` may have gained settings of the last."""

    document: str
    entries: EntriesChange


@dataclass(frozen=True, slots=True)
class MergeJob:
    """Merge a submitted version's entries with those of the deployment that it edits, and run its tests.

    It gives `Prepared`, and anything else is the request's answer. `known` is None for a first version.
    """

    submitted: Prepared
    known: Deployment | None
    inheritance: Inheritance

    def run(self, _network: Network) -> Prepared:
        """Give the outcome for a version that has no tests and no written entries to merge."""
        return self.submitted


@dataclass(frozen=True, slots=True)
class CompileJob:
    """Split one version of a program, and name its segments. Gives `Compiled` or a `Refusal`.

    `document` is the digest of the request. `earlier` are the builds that may still be running when this one
    starts, the latest last. To `improve` is to search on from the latest's split although the program is the
    same. `search_s` is processor time, so a busy machine delays an edit and does not refuse it.
    """

    deployment: str
    name: str
    version: int
    document: str
    limits: Limits
    earlier: tuple[Build, ...]
    search_s: float
    may_keep_split: bool = True
    improve: bool = False
    seed: int = 0
    inheritance: Inheritance = field(default_factory=Inheritance)
    accepts_loss: bool = True
    """Otherwise it is refused if it would destroy cells that it inherits, or has `orphaned_rows`."""
    orphaned_rows: tuple[Reason, ...] = ()
    own_build: Build | None = None
    """The build among the `earlier` ones that is of this same version, if it is being split again."""
    room_left: tuple[StageUse, StageUse] | None = field(default=None, compare=False)
    """What the other deployments leave, of all that the fabric has.

    A program that needs more is not split.
    """
    split_to_carve: bytes = b""
    """The split whose segments `limits.carving` names, unless that is the latest earlier build's."""
    takes_a_draft: bool = field(default=False, compare=False)
    """The job may give a `Draft` instead. The same job without this flag then gives the outcome."""


@dataclass(frozen=True, slots=True)
class Compiled:
    """A build, and by their digests those blobs that may have to be stored before it."""

    build: Build
    blobs: Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class Draft:
    """What a compiler expects to build. It has no banks or catalog, and its blobs are the segments."""

    build: Build
    blobs: Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class PlaceJob:
    """The arguments of `place`."""

    chain: Chain
    occupancy: Occupancy
    previous: Placed | None
    serving: Placed | None
    avoid: frozenset[str]
    seed: int = 0
    loosely: bool = False
    successor: Placed | None = None
    without_spares: bool = False

    def run(self, network: Network) -> Placement | Refusal:
        return place(
            network,
            self.chain,
            self.occupancy,
            previous=self.previous,
            serving=self.serving,
            successor=self.successor,
            avoid=self.avoid,
            seed=self.seed,
            loosely=self.loosely,
            without_spares=self.without_spares,
        )


@dataclass(frozen=True, slots=True)
class RoomJob:
    """The arguments of `make_room`. The `residents` may move, and the nodes that are `away` are out."""

    chain: Chain
    residents: tuple[Placed, ...]
    fixed: Occupancy
    away: frozenset[str]
    avoid: frozenset[str]
    other_splits: Mapping[str, tuple[Chain, ...]]
    seed: int = 0

    def run(self, network: Network) -> RoomMade | NoRoom:
        bookings = Bookings(network.fabric, self.away)
        for resident in self.residents:
            bookings.book(*resident)
        return make_room(
            network,
            self.chain,
            bookings,
            fixed=self.fixed,
            avoid=self.avoid,
            other_splits=self.other_splits,
            seed=self.seed,
        )


@dataclass(frozen=True, slots=True)
class SituationJob:
    """Call `work`, which must be picklable, on the outline of a situation.

    A job that `is_the_planners` waits behind no other job, since no decision is made until it has ended.
    """

    outline: Situation
    work: Callable[[Situation], Any]
    is_the_planners: bool = False

    def run(self, _network: Network) -> Any:
        return self.work(self.outline)


@dataclass(frozen=True, slots=True)
class ReadCellsJob:
    """Read each register from the holder that has its latest writes. Gives a `CellsRead` for each."""

    holders: Mapping[str, tuple[str, ...]]


@dataclass(frozen=True, slots=True)
class CellsRead:
    """The `snapshot` has every write that any of the switches which `answered` had.

    The cells `may_change` if one of those switches could still run packets on them.
    """

    snapshot: Snapshot = field(default_factory=Snapshot)
    answered: frozenset[str] = frozenset()
    may_change: bool = False
    lacks_room: bool = False
    """The store cannot take the cells. All else is then as if no switch had answered."""


@dataclass(frozen=True, slots=True)
class CallJob:
    """Call a function that brings all that it needs, even a fabric of its own. It must be picklable."""

    function: Callable[[], object]

    def run(self, _network: Network) -> object:
        return self.function()


Job = CallJob | MergeJob | CompileJob | SituationJob | RoomJob | RouteBatch | ReadCellsJob


@dataclass(frozen=True, slots=True)
class ForJob:
    """Wait for a worker. `tenant` is whose share of the workers it takes, and None is the operator's."""

    job: Job
    tenant: str | None = None


@dataclass(frozen=True, slots=True)
class ForBlobs:
    """Have these stored, and kept until the procedure ends.

    The procedure goes on at once, and only its commits wait.
    """

    blobs: Mapping[str, bytes]


@dataclass(frozen=True, slots=True)
class ForCommit:
    """Have `decide` called on the latest state. If it gives a new state, wait until that is durable."""

    decide: Callable[[Situation], State | Refusal]


@dataclass(frozen=True, slots=True)
class ForCondition:
    """Wait until `holds` is true. No other procedure runs between then and this procedure's next wait."""

    holds: Callable[[], bool]


@dataclass(frozen=True, slots=True)
class ForSlice:
    """Wait for the leader's next time slice, if the present one is used up.

    A loop over deployments or nodes yields this for each, so that heartbeats and reads go on meanwhile.
    """


Wait = ForJob | ForBlobs | ForCommit | ForCondition | ForSlice
Procedure = Generator[Wait, Any, Outcome]


def commit(decide: Callable[[Situation], Decision]) -> Procedure[Decision]:
    decision: Decision = yield ForCommit(decide)
    return decision


def in_worker(
    situation: Situation, work: Callable[[Situation], Outcome], *, is_the_planners: bool = False
) -> Procedure[Outcome]:
    """Have a worker call `work` on the `Situation.outline`."""
    outcome: Outcome = yield ForJob(SituationJob(situation.outline(), work, is_the_planners))
    return outcome


def until(holds: Callable[[], bool]) -> Procedure[None]:
    if not holds():
        yield ForCondition(holds)


def run_here(procedure: Procedure[Outcome], network: Network) -> Outcome:
    """Run a procedure that waits only for jobs which need no more than a network."""
    outcome = None
    while True:
        try:
            wait: Any = procedure.send(outcome)
        except StopIteration as stop:
            result: Outcome = stop.value
            return result
        outcome = None if isinstance(wait, ForSlice) else wait.job.run(network)
