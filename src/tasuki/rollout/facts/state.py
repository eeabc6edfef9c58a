"""Everything that the control plane stores. A new leader needs this and the nodes' reports, no more."""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, field, fields, replace

from tasuki.errors import NotFoundError
from tasuki.fabric import Reason
from tasuki.forwarding import Deliver, Pipeline, Run
from tasuki.place import Chain, Placement, Routing
from tasuki.rollout.facts.retention import name_prefix, to_forget

KEPT_EVENTS = 4096

Cells = Mapping[int, tuple[int, int]]


@dataclass(frozen=True, slots=True)
class Version:
    """One acknowledged deployment. `document` is the digest of the request as it was sent."""

    deployment: str
    number: int
    document: str
    author: str
    metadata_bytes: int
    acknowledged_s: float
    live_s: float | None = None


@dataclass(frozen=True, slots=True)
class Receipt:
    """What a request with an idempotency key was answered, for whoever asks again.

    `restores` is the number of the version that it asked for, if it did not bring its own document.
    """

    document: str
    version: int
    metadata_bytes: int
    serial: int
    restores: int | None = None


@dataclass(frozen=True, slots=True)
class Build:
    """A version compiled into segments. `source` is the hash of its program, and the rest name blobs."""

    chain: Chain
    source: str
    split: str
    programs: tuple[str, ...]
    banks: tuple[str, ...]


@dataclass(frozen=True, eq=False)
class Release:
    """A build and its placement. A repair or a better split is a new release of the same version."""

    serial: int
    version: int
    build: Build
    placement: Placement
    created_s: float

    @property
    def chain(self) -> Chain:
        return self.build.chain


@dataclass(frozen=True, slots=True)
class Deployment:
    """`target` and `serving` are serials of releases. A deleted deployment has no target.

    `id` differs between two deployments that had the same name. `stuck` says why the copies of
    `stuck_release` could not be moved off some switches when that was last tried, at `stuck_s`. While a
    pause holds the target back, the serving version may have to move, and `interim` is where it moves to.
    """

    id: str
    name: str
    tenant: str
    version: int
    target: int | None
    serving: int | None = None
    live_version: int | None = None
    paused: bool = False
    stuck: tuple[Reason, ...] = ()
    stuck_s: float = 0.0
    stuck_release: int | None = None
    interim: int | None = None

    def is_stuck_on(self, release: Release | None) -> bool:
        return bool(self.stuck and release and release.serial == self.stuck_release)


class Stage(enum.Enum):
    PENDING = "pending"
    COMMITTED = "committed"
    CLOSED = "closed"


@dataclass(frozen=True, slots=True)
class Wait:
    """A way with no hops that parks its packets, and what is to happen to them next."""

    node: str
    entry: int
    way: int
    goal: Run | Deliver


@dataclass(frozen=True, eq=False)
class Generation:
    """One release on one set of routes. With no release it has no routes, and ends a deployment.

    `hosts` are the copies that it could choose from. It is worth replacing once one of the nodes or
    links in `missing` is back. `lost` is the packets that it seems so far to have lost to failures, and
    `doubtful` the registers that may have lost writes. At most `unseen` packets entered it unreported.
    `waits` are the ways that lack a route only while a switch is being reprogrammed.
    """

    number: int
    deployment: str
    release: int | None
    routing: Routing
    first_tags: Mapping[str, int]
    hosts: tuple[tuple[str, ...], ...]
    missing: frozenset[str]
    created_s: float
    stage: Stage = Stage.PENDING
    lost: int = 0
    doubtful: frozenset[str] = frozenset()
    unseen: int = 0
    waits: tuple[Wait, ...] = ()


class Duty(enum.Enum):
    """Whether a switch is in service. The legal moves are:

    IN -> LEAVING        every deployment that crosses it has routes that avoid it
    LEAVING -> IN        a failure made it needed again, or it is no longer wanted
    LEAVING -> LOADING   it is proved empty, and lacks a segment or holds only retired ones
    LEAVING -> OUT       it is proved empty, and is under maintenance
    LOADING -> IN        it has its new pipeline, and stranded flows are waiting
    LOADING -> LEAVING   it has its new pipeline, refused it, or failed
    OUT -> IN            its maintenance has ended
    """

    IN = "in_service"
    LEAVING = "draining"
    LOADING = "reprogramming"
    OUT = "drained"


@dataclass(frozen=True, slots=True)
class Node:
    """`pipeline` is the last one ordered in this boot. `blocked` says why it cannot be drained."""

    boot: str = ""
    duty: Duty = Duty.IN
    pipeline: Pipeline = field(default_factory=Pipeline)
    blocked: tuple[Reason, ...] = ()
    blocked_s: float = 0.0
    tried_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Maintenance:
    switches: tuple[str, ...]
    allow_drops: bool
    created_s: float


@dataclass(frozen=True, slots=True)
class Elsewhere:
    """What the other nodes of a generation had reported before an endpoint's last report.

    `exits` are the packets that left it there, and `received` those that the switches had from the endpoint.
    """

    exits: int = 0
    received: int = 0


@dataclass(frozen=True, slots=True)
class Tally:
    """The last counts heard from a node, kept because the node may die.

    `deleted` are the deployments that no longer exist, and of which the node still reports counts.
    """

    boot: str = ""
    sequence: int = 0
    pipeline: int = 0
    counts: Mapping[str, Mapping[str, int]] = field(default_factory=dict)
    balances: Mapping[int, int] = field(default_factory=dict)
    counters: Mapping[str, Mapping[str, Cells]] = field(default_factory=dict)
    admitted: Mapping[int, Mapping[str, int]] = field(default_factory=dict)
    deleted: tuple[str, ...] = ()
    elsewhere: Mapping[int, Elsewhere] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Totals:
    """A deployment's counts from boots, pipelines and generations that are gone."""

    counts: Mapping[str, int] = field(default_factory=dict)
    counters: Mapping[str, Cells] = field(default_factory=dict)
    register_losses: int = 0


@dataclass(frozen=True, slots=True)
class Event:
    """A line of the timeline. With an `author` it is also a line of the audit trail."""

    at_s: float
    kind: str
    message: str
    deployment: str | None = None
    version: int | None = None
    switches: tuple[str, ...] = ()
    author: str | None = None

    @property
    def owner(self) -> tuple[str | None, str]:
        """Whose share of the stored events it takes: its author's, or else its deployment's tenant's."""
        return self.author, "" if self.author else name_prefix(self.deployment or "")


@dataclass(frozen=True, slots=True)
class Tenant:
    """Who may do what. Only the hash of the token is kept.

    Without `senders`, whoever reaches an endpoint may send. Without `receivers`, the cluster's list holds.
    """

    token_sha256: str
    endpoints: frozenset[str] | None
    vni_ranges: tuple[tuple[int, int], ...]
    most_deployments: int
    created_s: float
    senders: tuple[str, ...] | None = None
    receivers: tuple[str, ...] | None = None


@dataclass
class State:
    """Tables of immutable records. A published state never changes: a decision edits a `draft`.

    `serial` is the last number given to anything, and the revision of every node's config.
    `shunned` has the links that broke between two live nodes, by `link_name`, and until when.
    """

    serial: int = 0
    deployments: dict[str, Deployment] = field(default_factory=dict)
    versions: dict[str, Version] = field(default_factory=dict)
    receipts: dict[str, Receipt] = field(default_factory=dict)
    releases: dict[int, Release] = field(default_factory=dict)
    generations: dict[int, Generation] = field(default_factory=dict)
    nodes: dict[str, Node] = field(default_factory=dict)
    shunned: dict[str, float] = field(default_factory=dict)
    maintenance: dict[str, Maintenance] = field(default_factory=dict)
    tenants: dict[str, Tenant] = field(default_factory=dict)
    tallies: dict[str, Tally] = field(default_factory=dict)
    totals: dict[str, Totals] = field(default_factory=dict)
    events: dict[int, Event] = field(default_factory=dict)

    def draft(self) -> "State":
        return replace(self, **{name: getattr(self, name).copy() for name in TABLES})

    def next_serial(self) -> int:
        self.serial += 1
        return self.serial

    def record(self, event: Event) -> None:
        self.events[self.next_serial()] = event
        if len(self.events) > KEPT_EVENTS:
            for serial in to_forget((serial, kept.owner) for serial, kept in self.events.items()):
                del self.events[serial]

    def node(self, name: str) -> Node:
        return self.nodes.get(name, _NEVER_SEEN)

    def named(self, name: str) -> Deployment | None:
        return next((d for d in self.deployments.values() if d.name == name and d.target is not None), None)

    def release(self, serial: int | None) -> Release | None:
        return None if serial is None else self.releases[serial]

    def target(self, deployment: Deployment) -> Release:
        """Of a deployment that is not deleted."""
        if deployment.target is None:
            raise NotFoundError(f"{deployment.name} is deleted.")
        return self.releases[deployment.target]

    def is_held(self, deployment: Deployment) -> bool:
        """A pause holds back another version, and no move of the one that serves."""
        if not deployment.paused:
            return False
        serving = self.release(deployment.serving)
        return serving is None or serving.version != self.target(deployment).version

    def next_release(self, deployment: Deployment) -> Release | None:
        """The release that is to serve next, or to go on serving."""
        held = self.is_held(deployment)
        return self.release((deployment.interim or deployment.serving) if held else deployment.target)

    def generations_of(self, deployment: str) -> list[Generation]:
        """Oldest first."""
        return [g for g in self.generations.values() if g.deployment == deployment]

    def current(self, deployment: str) -> Generation | None:
        return next(
            (g for g in reversed(self.generations_of(deployment)) if g.stage is not Stage.PENDING), None
        )

    def pending(self, deployment: str) -> Generation | None:
        return next((g for g in self.generations_of(deployment) if g.stage is Stage.PENDING), None)

    def under_maintenance(self) -> frozenset[str]:
        return frozenset(switch for request in self.maintenance.values() for switch in request.switches)


TABLES = tuple(f.name for f in fields(State) if f.name != "serial")
_NEVER_SEEN = Node()


def link_name(a: str, b: str) -> str:
    return "\t".join(sorted((a, b)))


def link_ends(name: str) -> frozenset[str]:
    return frozenset(name.split("\t"))


def version_key(deployment: str, number: int) -> str:
    return f"{deployment}/{number}"
