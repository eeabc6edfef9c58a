"""Everything that the control plane stores. A new leader needs this and the nodes' reports, no more."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field, fields, replace
from functools import cached_property

from tasuki.errors import NotFoundError
from tasuki.fabric import Reason
from tasuki.forwarding import Pipeline, Snapshot
from tasuki.forwarding.node import QueueSummary
from tasuki.rollout.model.count_records import Checkpoint, StoredQueue, Tallies, Totals
from tasuki.rollout.model.deletion_records import Deleted
from tasuki.rollout.model.deployment_records import (
    CarriedOut,
    Deployment,
    ExplicitRoutes,
    Receipt,
    Release,
    Step,
    Version,
)
from tasuki.rollout.model.generation_records import Generation, Generations, Stage
from tasuki.rollout.model.indexed import IndexedTable, cached_while_alive, differ, inverted, mapped
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.records import MachineRecord, NamedToken, NodeMove, OperatorToken, Topology
from tasuki.rollout.model.refusal_records import SpentKeys, TurnedDown
from tasuki.rollout.model.retention import name_prefix, owner_of_author, to_forget
from tasuki.rollout.model.sign_outs import SignOuts

KEPT_EVENTS = 4096
WRITE_EVENT = "written"
KEPT_WRITE_EVENTS = 4096
"""Events of writes are kept besides the others, so that they displace none."""
ROUTINE_EVENTS = frozenset({"draining", "drained", "reprogramming", "reprogrammed", "restarted", "detoured"})
"""The kinds that come for each switch or wave, and so by the thousand in a maintenance of the fleet."""


@dataclass(frozen=True)
class NodeRecord:
    """A switch or an endpoint, in one boot. `pipeline` is the last one that it was ordered to load.

    `blocked` says why it cannot be drained, and `blocked_s` since when. A switch that is `recalled` is not
    under maintenance for the time being, although a request names it, and `recalled` has the reasons.
    `sweeps` has the number of the last sweep of each deployment that has packets buffered there. Its machine
    has been told to end `ended_boot`.
    """

    boot: str = ""
    admin_state: AdminState = AdminState.IN_SERVICE
    pipeline: Pipeline = field(default_factory=Pipeline)
    blocked: tuple[Reason, ...] = ()
    blocked_s: float = 0.0
    recalled: tuple[Reason, ...] = ()
    sweeps: Mapping[str, int] = field(default_factory=dict)
    ended_boot: str | None = None
    ended_s: float = 0.0
    """When a rack was ordered to restart."""
    probes: frozenset[str] = frozenset()
    """The neighbours that it is to probe: see `links.py`."""
    ordered_s: float = 0.0
    """When it was ordered to load its `pipeline`."""
    hindered: tuple[Reason, ...] = ()
    hindered_s: float = 0.0
    """Why a switch under maintenance cannot be drained before the fabric is at rest, and since when."""
    missed_s: float | None = None
    """When any leader first found a switch out of reach, if it has not answered since."""
    on_disk: frozenset[int] = frozenset()
    """The generations whose registers it had a part in before this boot, or before a restore.

    It has those copies on its disk, so they outlast a reprogramming: see `registers/keeping.py`.
    """
    rode_out: frozenset[int] = frozenset()
    """The generations whose cells or votes it has kept through its last reprogramming."""

    @property
    def is_restarting(self) -> bool:
        return self.ended_boot == self.boot

    @property
    def is_usual(self) -> bool:
        is_marked = self.blocked or self.hindered or self.recalled or self.probes or self.is_restarting
        return self.admin_state is AdminState.IN_SERVICE and not is_marked

    @cached_property
    def segments(self) -> frozenset[str]:
        """The ids of the segments in its pipeline."""
        return frozenset(segment.id for segment in self.pipeline.segments)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Maintenance:
    switches: tuple[str, ...]
    allow_drops: bool
    created_s: float
    links: tuple[tuple[str, str], ...] = ()
    claimed_before: tuple[str, ...] = ()
    """The request's switches that had already been claimed without `allow_drops` when drops were allowed."""
    said_off: tuple[str, ...] = ()
    said_off_s: float = 0.0
    """If it allows drops: its switches that were down when it was made, and have not answered since."""
    given_up: tuple[str, ...] = ()
    """The switches in `said_off` for which nothing waits any more. See `giving_up.py`."""
    keep_registers: bool = False
    """Whether a switch is waited for, rather than given up, while it has a register's cells or vote."""


@dataclass(frozen=True, slots=True)
class PlannedStop:
    """The operator's request that the cluster carry no traffic. `boots` are the nodes' boots at that time."""

    asked_s: float
    boots: Mapping[str, str]
    lapses_s: float | None = None
    """When it ends by itself, if only requests with a lease have asked for it."""


@dataclass(frozen=True, slots=True)
class TimelineEvent:
    """A line of the timeline. With an `author` it is also a line of the audit trail.

    `tenant` is the identity of the tenant that may see it, if any. `State.record` fills it in.
    """

    at_s: float
    kind: str
    message: str
    deployment: str | None = None
    version: int | None = None
    switches: tuple[str, ...] = ()
    author: str | None = None
    tenant: str = ""

    @property
    def owner(self) -> tuple[str | None, str]:
        """Whose share of the stored events it takes: whoever asked, or else its deployment's tenant."""
        return (
            (owner_of_author(self.author), "") if self.author else (None, name_prefix(self.deployment or ""))
        )


@dataclass(frozen=True, slots=True)
class Tenant:
    """Who may do what. Only the hash of the token is kept.

    Without `senders` or `receivers`, the cluster's own networks hold.
    """

    token_sha256: str
    endpoints: frozenset[str] | None
    vni_ranges: tuple[tuple[int, int], ...]
    most_deployments: int
    created_s: float
    senders: tuple[str, ...] | None = None
    receivers: tuple[str, ...] | None = None
    most_port_pairs: int = 2048
    link_share: float = 0.25
    room_share: float = 0.4

    def identity(self, name: str) -> str:
        """Tell a tenant from an earlier or a later one of the same name. Identities have no order."""
        return f"{name} {self.created_s}"


@dataclass(frozen=True, slots=True, order=True)
class TenantToken:
    """The token that a tenant was given last. It outlives the tenant, whose removal empties `sha256`.

    A token `is_in_doubt`, and does not work, if a store that might have recorded its end was lost.
    """

    changed_s: float
    sha256: str
    is_in_doubt: bool = False


@dataclass(frozen=True, slots=True)
class VniOwner:
    """`transfer` is the serial number under which it took the VNI over, or 0 if it is the first owner."""

    deployment: str
    transfer: int


@dataclass(frozen=True, slots=True)
class VniOwners:
    """The present or last owner of each VNI at one rack: see `vni_transfers.py`."""

    by_vni: Mapping[int, VniOwner]
    has_forgotten: bool = False


@mapped
def _unusual_nodes(node: NodeRecord) -> NodeRecord | None:
    return None if node.is_usual else node


@mapped
def _nodes_with_segments(node: NodeRecord) -> bool | None:
    return bool(node.pipeline.segments) or None


class Nodes(IndexedTable[str, NodeRecord]):
    @cached_property
    def _unusual(self) -> Mapping[str, NodeRecord]:
        return dict(sorted(_unusual_nodes(self).items()))

    @cached_property
    def out_of_service(self) -> Mapping[str, NodeRecord]:
        unusual = self._unusual.items()
        return {name: node for name, node in unusual if node.admin_state is not AdminState.IN_SERVICE}

    @cached_property
    def with_segments(self) -> Set[str]:
        return _nodes_with_segments(self).keys()

    @cached_property
    def blocked(self) -> Mapping[str, NodeRecord]:
        return {name: node for name, node in self._unusual.items() if node.blocked}

    @cached_property
    def hindered(self) -> Mapping[str, NodeRecord]:
        return {name: node for name, node in self._unusual.items() if node.hindered}

    @cached_property
    def probing(self) -> frozenset[str]:
        return frozenset(name for name, node in self._unusual.items() if node.probes)

    @cached_property
    def restarting(self) -> Mapping[str, NodeRecord]:
        return {name: node for name, node in self._unusual.items() if node.is_restarting}

    @cached_property
    def recalled(self) -> Mapping[str, NodeRecord]:
        return {name: node for name, node in self._unusual.items() if node.recalled}


@inverted
def _deployments_by_name(deployment: Deployment) -> Mapping[str, Deployment]:
    return {deployment.name: deployment}


@inverted
def _versions_by_deployment(version: Version) -> Mapping[str, Version]:
    return {version.deployment: version}


class Versions(IndexedTable[str, Version]):
    """By `version_key`."""

    def of(self, deployment: str) -> Mapping[str, Version]:
        return _versions_by_deployment(self).get(deployment, {})


@mapped
def _write_events(event: TimelineEvent) -> TimelineEvent | None:
    return event if event.kind == WRITE_EVENT else None


@dataclass
class State:
    """Tables of immutable records. A published state never changes: a decision edits a `draft`.

    `serial` is the last number given to anything, and the revision of every node's config. `hold_downs` has
    the links that broke between two live nodes, by `link_name`, and when they did. `saved_cells` has the
    registers that were saved by a planned stop, or for lack of a standby. `strings` has, by deployment, the
    numbers of its controllers' strings, and `string_types` the types of the fields that have them: see
    `p4runtime/strings.py`. `steps` and `resting` are the schedule of the unfinished rollouts: see
    `schedule.py`. `operator_tokens` has, by a cluster's id, its oldest token that has not ended.

    Only a restore reads `tenant_tokens`, by `Tenant.identity`, and `deleted_versions`, which has the highest
    version number of each owner's deleted deployments: see `reverting.py`.
    """

    serial: int = 0
    deployments: IndexedTable[str, Deployment] = field(default_factory=IndexedTable)
    versions: Versions = field(default_factory=Versions)
    receipts: IndexedTable[str, Receipt] = field(default_factory=IndexedTable)
    carried_out: IndexedTable[str, CarriedOut] = field(default_factory=IndexedTable)
    turned_down: IndexedTable[str, TurnedDown] = field(default_factory=IndexedTable)
    spent_keys: IndexedTable[int, SpentKeys] = field(default_factory=IndexedTable)
    releases: IndexedTable[int, Release] = field(default_factory=IndexedTable)
    generations: Generations = field(default_factory=Generations)
    nodes: Nodes = field(default_factory=Nodes)
    hold_downs: dict[str, float] = field(default_factory=dict)
    maintenance: dict[str, Maintenance] = field(default_factory=dict)
    tenants: dict[str, Tenant] = field(default_factory=dict)
    operator_tokens: dict[str, OperatorToken] = field(default_factory=dict)
    tenant_tokens: dict[str, TenantToken] = field(default_factory=dict)
    named_tokens: IndexedTable[str, NamedToken] = field(default_factory=IndexedTable)
    sign_outs: dict[str, SignOuts] = field(default_factory=dict)
    deleted_versions: dict[str, int] = field(default_factory=dict)
    trash: IndexedTable[str, Deleted] = field(default_factory=IndexedTable)
    vni_owners: IndexedTable[str, VniOwners] = field(default_factory=IndexedTable)
    tallies: Tallies = field(default_factory=Tallies)
    checkpoints: IndexedTable[str, Checkpoint] = field(default_factory=IndexedTable)
    totals: IndexedTable[str, Totals] = field(default_factory=IndexedTable)
    events: IndexedTable[int, TimelineEvent] = field(default_factory=IndexedTable)
    saved_cells: dict[str, Snapshot] = field(default_factory=dict)
    strings: dict[str, Mapping[str, Mapping[bytes, int]]] = field(default_factory=dict)
    string_types: dict[str, Mapping[str, str]] = field(default_factory=dict)
    steps: dict[str, tuple[Step, ...]] = field(default_factory=dict)
    resting: dict[str, tuple[ExplicitRoutes, ...]] = field(default_factory=dict)
    topologies: dict[str, Topology] = field(default_factory=dict)
    machines: dict[str, MachineRecord] = field(default_factory=dict)
    stops: dict[str, PlannedStop] = field(default_factory=dict)
    stored_queues: dict[str, StoredQueue] = field(default_factory=dict)
    stored_messages: dict[str, bytes] = field(default_factory=dict)
    clock_origins: dict[str, int] = field(default_factory=dict)

    @property
    def clock_origin_us(self) -> int:
        """The time of day from which programs' timestamps count, and so do the times in their registers."""
        return self.clock_origins.get("programs", 0)

    @property
    def has_several_tenants(self) -> bool:
        """Whether a host in the cluster's networks may be another tenant's, and so may send only by name."""
        return len(self.tenants) > 1

    @property
    def topology(self) -> Topology | None:
        """The stored topology, or None until the fabric first changes."""
        return self.topologies.get("fabric")

    def set_topology(self, topology: Topology) -> None:
        self.topologies["fabric"] = topology

    @property
    def move(self) -> NodeMove | None:
        return self.topology.move if self.topology else None

    @property
    def stop(self) -> PlannedStop | None:
        """The only record of its table, from a stop until the start."""
        return self.stops.get("cluster")

    def set_stop(self, stop: PlannedStop) -> None:
        self.stops["cluster"] = stop

    def draft(self) -> "State":
        return replace(self, **{name: getattr(self, name).copy() for name in TABLES})

    def outline(self) -> "State":
        """Leave out the history and the counts, on which no placement or rehearsal depends."""
        return State(self.serial, **{name: getattr(self, name) for name in OUTLINED_TABLES})

    def changed_tables(self, other: "State") -> set[str]:
        return {table for table in TABLES if differ(getattr(self, table), getattr(other, table))}

    def next_serial(self) -> int:
        self.serial += 1
        return self.serial

    def record(self, event: TimelineEvent) -> None:
        self.events[self.next_serial()] = replace(event, tenant=self._tenant_to_see(event))
        of_writes, is_of_a_write = _write_events(self.events), event.kind == WRITE_EVENT
        if (
            len(of_writes) > KEPT_WRITE_EVENTS
            if is_of_a_write
            else len(self.events) - len(of_writes) > KEPT_EVENTS
        ):
            alike = ((n, kept.owner) for n, kept in self.events.items() if (n in of_writes) == is_of_a_write)
            routine = {n for n, kept in self.events.items() if kept.kind in ROUTINE_EVENTS}
            for serial in to_forget(alike, routine=routine):
                del self.events[serial]

    def _tenant_to_see(self, event: TimelineEvent) -> str:
        """A deleted deployment may outlast its tenant, so it stays with whoever saw its last event."""
        name = owner_of_author(event.author or "")
        if name not in self.tenants and event.deployment:
            deployment = self.deployments.get(event.deployment)
            if deployment is None or deployment.target is None:
                for earlier in reversed(self.events.values()):
                    if earlier.deployment == event.deployment:
                        return earlier.tenant
            name = deployment.tenant if deployment else ""
        return self.tenants[name].identity(name) if name in self.tenants else ""

    def node(self, name: str) -> NodeRecord:
        return self.nodes.get(name, _NEVER_SEEN)

    def named(self, name: str) -> Deployment | None:
        """Find the deployment that has this name now.

        A deleted deployment keeps its name until it is gone.
        """
        namesakes = _deployments_by_name(self.deployments).get(name, {}).values()
        return next((each for each in namesakes if each.target is not None), None)

    def release(self, serial: int | None) -> Release | None:
        return None if serial is None else self.releases[serial]

    def target(self, deployment: Deployment) -> Release:
        """Return the latest release of a deployment that is not deleted."""
        if deployment.target is None:
            raise NotFoundError(f"{deployment.name} is deleted.")
        return self.releases[deployment.target]

    def is_held(self, deployment: Deployment) -> bool:
        """Say whether a pause holds the target back, or a move of the version that serves goes first.

        A pause holds back no such move.
        """
        if deployment.interim not in (None, deployment.serving):
            return True
        if not deployment.paused:
            return False
        serving = self.release(deployment.serving)
        return serving is None or serving.version != self.target(deployment).version

    def next_release(self, deployment: Deployment) -> Release | None:
        """Return the release that is to serve next, or to go on serving."""
        held = self.is_held(deployment)
        return self.release((deployment.interim or deployment.serving) if held else deployment.target)

    def awaits_flip(self, deployment: Deployment) -> bool:
        """Say whether an acknowledged version is waiting to get the traffic, and is not held back."""
        coming, serving = self.next_release(deployment), self.release(deployment.serving)
        return coming is not None and (serving is None or serving.version != coming.version)

    def awaits_arrays_of(self, deployment: Deployment) -> bool:
        """Say whether a deleted deployment's registers and counters have yet to be read, and so must stay."""
        remains = deleted.remains if (deleted := self.trash.get(deployment.name)) else None
        return remains is not None and remains.arrays is None and remains.deployment.id == deployment.id

    def releases_of(self, deployment: Deployment) -> list[Release]:
        """List the releases that hold room: the one that serves first, and the target last."""
        serials = dict.fromkeys((deployment.serving, deployment.interim, deployment.target))
        return [self.releases[serial] for serial in serials if serial is not None]

    def generations_of(self, deployment: str) -> list[Generation]:
        """List a deployment's generations, oldest first."""
        return list(self.generations.by_deployment.get(deployment, ()))

    def newest_generations(self) -> dict[str, Generation]:
        """Return each deployment's pending generation, or else its current one."""
        return {generation.deployment: generation for generation in self.generations.values()}

    def newest(self, deployment: str) -> Generation | None:
        generations = self.generations.by_deployment.get(deployment)
        return generations[-1] if generations else None

    def current(self, deployment: str) -> Generation | None:
        """Return the generation that was committed last, and that packets which enter now get."""
        for generation in reversed(self.generations.by_deployment.get(deployment, ())):
            if generation.stage is not Stage.PENDING:
                return generation
        return None

    def last_routed(self, deployment: str) -> Generation | None:
        """Return the last committed generation that has routes. It is the current one, except in a stop."""
        for generation in reversed(self.generations.by_deployment.get(deployment, ())):
            if generation.stage is not Stage.PENDING and generation.release is not None:
                return generation
        return None

    def pending(self, deployment: str) -> Generation | None:
        """Return the generation that is being installed. A deployment has one at most."""
        for generation in self.generations.by_deployment.get(deployment, ()):
            if generation.stage is Stage.PENDING:
                return generation
        return None

    def stored_queues_of(self, deployment: str) -> dict[str, StoredQueue]:
        """Return the stored queues in which anything waits for a deployment's controllers, oldest first."""
        queues = self.stored_queues.items()
        own = [
            (n, each) for n, each in queues if each.summary.deployment == deployment and each.summary.waiting
        ]
        return dict(sorted(own, key=lambda named: named[1].serial))

    def unstored_queues(self, node: str) -> dict[str, QueueSummary]:
        """Return the sealed queues of which a node has the only copy."""
        sealed = self.tallies[node].sealed_queues if node in self.tallies else {}
        return {name: summary for name, summary in sealed.items() if name not in self.stored_queues}

    def requested(self) -> frozenset[str]:
        """Return the switches that any request for maintenance names."""
        return _named_by(*self.maintenance.values())

    def under_maintenance(self) -> frozenset[str]:
        """Return the switches that are to be drained, or to stay so."""
        requested, recalled = self.requested(), self.nodes.recalled
        return requested.difference(recalled) if recalled else requested

    def may_drop(self) -> frozenset[str]:
        """Return the switches that the operator wants drained even if that cuts flows off."""
        switches: set[str] = set()
        for request in self.maintenance.values():
            if request.allow_drops:
                switches.update(request.switches)
        return frozenset(switches)

    def given_up(self) -> frozenset[str]:
        """Return the switches that the operator has declared off, and that are given up."""
        return frozenset[str]().union(*(request.given_up for request in self.maintenance.values()))


TABLES = tuple(f.name for f in fields(State) if f.name != "serial")
OUTLINED_TABLES = (
    "deployments",
    "releases",
    "generations",
    "nodes",
    "hold_downs",
    "maintenance",
    "tenants",
    "steps",
    "resting",
    "topologies",
    "stops",
)
_NEVER_SEEN = NodeRecord()


@cached_while_alive
def _named_by(*requests: Maintenance) -> frozenset[str]:
    return frozenset(switch for request in requests for switch in request.switches)


def link_name(a: str, b: str) -> str:
    return "\t".join(sorted((a, b)))


def link_ends(name: str) -> frozenset[str]:
    return frozenset(name.split("\t"))


def version_key(deployment: str, number: int) -> str:
    return f"{deployment}/{number}"
