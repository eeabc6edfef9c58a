"""Everything that the control plane stores. A new leader needs this and the nodes' reports, no more."""

import enum
from collections.abc import Iterator, Mapping, Set, Sized
from dataclasses import dataclass, field, fields, replace
from functools import cached_property

import msgspec

from tasuki.errors import NotFoundError
from tasuki.fabric import Reason
from tasuki.forwarding import Deliver, Page, Pipeline, Register, Run
from tasuki.forwarding.terms import ReplicaSet
from tasuki.place import (
    SINGLE_FAILURE,
    Chain,
    ChainSegment,
    Copy,
    Load,
    Placed,
    Placement,
    Route,
    Routing,
    SidePaths,
    single_failures,
)
from tasuki.rollout.hardware.records import Machine, Topology
from tasuki.rollout.indexed import IndexedTable, cached_while_alive, differ, inverted, mapped
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.retention import name_prefix, to_forget
from tasuki.rollout.run_states import RunState
from tasuki.shards import Sharding
from tasuki.split.result import COMPILER_VERSION

KEPT_EVENTS = 4096

Cells = Mapping[int, tuple[int, int]]
Arrays = Mapping[str, Cells]


@dataclass(frozen=True, slots=True)
class Version:
    """One acknowledged deployment. `document` is the digest of its request.

    The times are those at which its phases ended (see `phases.py`). `detoured` are the other deployments
    whose traffic had to leave a switch for it.

    `file` is the document whose entries the next edit's are compared with: its own, unless a controller made
    it. `set_aside` names a blob with the writes that it did not keep as writes, for an undo to bring back.
    One that `lacks_its_entries` kept some that are stored nowhere, and cannot be restored.
    If an earlier version's settings were added to the request, `as_submitted` names it without those.
    """

    deployment: str
    number: int
    document: str
    author: str
    metadata_bytes: int
    acknowledged_s: float
    live_s: float | None = None
    arrived_s: float | None = None
    read_s: float | None = None
    split_s: float | None = None
    loading_s: float | None = None
    routed_s: float | None = None
    flipped_s: float | None = None
    detoured: frozenset[str] = frozenset()
    message: str = ""
    file: str = ""
    set_aside: str = ""
    discarded_rows: int = 0
    lacks_its_entries: bool = False
    as_submitted: str = ""
    counter_epoch: int = 0
    row_texts: tuple[str, ...] = ()
    """The blobs that its documents name: see `entries/large_files.py`."""

    @property
    def submitted(self) -> str:
        return self.as_submitted or self.document

    @property
    def blobs(self) -> set[str]:
        return {self.document, self.submitted, self.file, self.set_aside, *self.row_texts} - {""}


@dataclass(frozen=True, slots=True)
class EntriesChange:
    """What a new version does to the present entries. `file` and `set_aside` are as in a `Version`."""

    file: str = ""
    set_aside: str = ""
    discarded_rows: int = 0
    restored_rows: int = 0
    row_texts: tuple[str, ...] = ()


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
    discarded_rows: int = 0
    restored_rows: int = 0
    warnings: tuple[Reason, ...] = ()


@dataclass(frozen=True, slots=True)
class CarriedOut:
    """A request that made no version, kept by its idempotency key so that a repeat changes nothing.

    `request` is its digest. `token_sha256` is that of the token that it gave a tenant, if it did.
    """

    author: str
    request: str
    serial: int
    token_sha256: str = ""


@dataclass(frozen=True, slots=True)
class Build:
    """A version compiled into segments. `source` is the hash of its program, and the rest name blobs.

    `lineage` names the log of the writes that it meets (see `writes/log.py`). `unused_registers` are still
    declared, though no table uses them any more. They take no room on a switch, and their cells are stored.
    If any of them has presets, `unused_presets` names a bank with only those. `counter_epoch` names the
    last clearing of the counters (see `forwarding/epochs.py`).
    """

    chain: Chain
    source: str
    split: str
    programs: tuple[str, ...]
    banks: tuple[str, ...]
    catalog: str = ""
    lineage: int = 0
    compiler: int = COMPILER_VERSION
    unused_registers: tuple[Register, ...] = ()
    unused_presets: str = ""
    packet_out_fields: tuple[tuple[str, int], ...] | None = None
    """The names and widths in the header of a controller's packets, if it has a CPU port."""
    counter_epoch: int = 0
    counter_sizes: Mapping[str, int] = field(default_factory=dict)
    """Of its counters that have an index."""
    lost_cells: tuple[Reason, ...] = ()
    """One warning for each array that has fewer cells or bits than before this version, or is gone."""
    was_misread: bool = False
    """An outdated split of its program is known to be wrong, and gives way even to more bytes."""
    sharding: Sharding = field(default_factory=Sharding)
    has_row_state: bool = True
    """Whether its document may have direct counters, direct meters or `key_changes`."""

    @property
    def registers(self) -> list[Register]:
        """All whose cells it keeps, in use or not."""
        used = [register for segment in self.chain.segments for register in segment.registers]
        return [*used, *self.unused_registers]

    def bank_with_presets_of(self, register: Register) -> str:
        holding = zip(self.chain.segments, self.banks, strict=True)
        return next((bank for segment, bank in holding if register in segment.registers), self.unused_presets)

    @property
    def is_outdated(self) -> bool:
        """Whether it was split by a compiler that has been mended since."""
        return self.compiler < COMPILER_VERSION


@dataclass(frozen=True, eq=False)
class Release:
    """A build and its placement. A repair or a better split is a new release of the same version."""

    serial: int
    version: int
    build: Build
    placement: Placement
    created_s: float
    detour_load: Load = field(default_factory=dict)
    detour_routes: tuple[Route, ...] = ()
    """Its way round drained switches, which is reserved if no generation keeps that room for it."""

    def with_detour(self, detour: Routing) -> "Release":
        routes = tuple(route for route in detour.routes if route.share)
        return replace(self, detour_load=detour.load, detour_routes=routes)

    def routes_without(self, absent: frozenset[str]) -> tuple[Route, ...]:
        """Return the paths to keep to while these switches are away."""
        is_detoured = self.detour_routes and not absent.isdisjoint(self.carrying)
        return self.detour_routes if is_detoured else self.placement.routes

    def is_flawed_on(self, routing: Routing, inevitable: frozenset[str]) -> bool:
        """Say whether routes have a kind of flaw that its primary paths do not.

        The single failures with the `inevitable` labels do not count.
        """
        expected = {SINGLE_FAILURE, *(warning.code for warning in self.placement.warnings)}
        if not single_failures(routing.warnings) <= single_failures(self.placement.warnings) | inevitable:
            return True
        return bool(routing.stranded) or any(warning.code not in expected for warning in routing.warnings)

    @property
    def warnings_on_acknowledgement(self) -> tuple[Reason, ...]:
        """What its tenant must hear at once: the cells that it loses, and the failures that would stop it."""
        return (*self.build.lost_cells, *(w for w in self.placement.warnings if w.code == SINGLE_FAILURE))

    @property
    def reserved_for_passes(self) -> Load | None:
        """Return its reserved load if packets may need another pass. Only that records their way back."""
        return self.placement.load if self.chain.passes > 1 else None

    @property
    def chain(self) -> Chain:
        return self.build.chain

    @property
    def placed(self) -> Placed:
        return self.chain, self.placement

    def copies(self) -> Iterator[tuple[ChainSegment, Copy]]:
        """Yield every copy, with the segment that it is a copy of."""
        for segment, copies in zip(self.chain.segments, self.placement.copies, strict=True):
            for copy in copies:
                yield segment, copy

    @cached_property
    def vnis(self) -> frozenset[int]:
        return frozenset(port.vni for port in self.chain.service.ports)

    @cached_property
    def switches(self) -> frozenset[str]:
        """The switches that are to hold a copy."""
        return frozenset(copy.switch for _, copy in self.copies())

    @cached_property
    def hosts(self) -> tuple[tuple[str, ...], ...]:
        """The switches that are to hold each segment, preferred first."""
        return tuple(tuple(copy.switch for copy in copies) for copies in self.placement.copies)

    @cached_property
    def copy_ids(self) -> frozenset[tuple[str, str]]:
        """The switch and the segment's id of each copy."""
        return frozenset((copy.switch, segment.id) for segment, copy in self.copies())

    @cached_property
    def carrying(self) -> frozenset[str]:
        """The switches that its packets and register writes cross while nothing is away."""
        paths = [route.path for route in self.placement.routes if route.share]
        return frozenset[str]().union(*paths, *self.placement.load)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class ExplicitRoutes:
    """All the paths of a routing that load a link, so that it can be laid again with no search.

    `shape` names the chain that it is for, and `hosts` are the copies that it uses. The switches
    `without_bypasses` have route entries for no more than these paths.
    """

    shape: str
    hosts: tuple[tuple[str, ...], ...]
    routes: tuple[Route, ...]
    side_paths: SidePaths
    load: Load
    without_bypasses: frozenset[str] = frozenset()


Step = tuple[ExplicitRoutes, ...]
"""Detours that fit together, for every release that may have to leave a switch so that it can be loaded."""


@dataclass(frozen=True, slots=True)
class Deployment:
    """A tenant's program, and the releases of it that matter now. Those are given by their serials.

    `serving` has the traffic and `target` is to get it. A deleted deployment has no target. While the
    target is paused or stalled, the serving version may have to move, and `interim` is where it moves to.
    That goes before the target.

    A planned stop or a restore takes its routes away, and leaves `serving` as it is: see `run_states.py`.

    `id` differs between two deployments that had the same name. `stuck` says why `stuck_release`, which
    ought to move to other switches, could not.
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
    stuck_release: int | None = None
    interim: int | None = None
    run_state: RunState = RunState.RUNNING
    counter_epoch: int = 0
    """That of the version that serves. The counts of earlier epochs are dropped."""
    reachable_version: int | None = None
    unreachable_ports: tuple[int, ...] = ()
    """No packet that enters at any other port gets a version older than `reachable_version`."""

    @property
    def is_interrupted(self) -> bool:
        """Whether it has served, and is not yet back from a stop or a restore."""
        return self.serving is not None and self.run_state is not RunState.RUNNING

    @property
    def lacks_routes(self) -> bool:
        """Whether a stop or a restore has taken the routes of a release that is to serve again."""
        return self.is_interrupted and self.target is not None and not self.run_state.has_routes

    def is_stuck_on(self, release: Release | None) -> bool:
        return bool(self.stuck and release and release.serial == self.stuck_release)


class Stage(enum.Enum):
    PENDING = "pending"
    COMMITTED = "committed"
    CLOSED = "closed"


@dataclass(frozen=True, slots=True)
class Wait:
    """A next-hop group with no hops that buffers its packets, and what is to happen to them next."""

    node: str
    entry: int
    group: int
    goal: Run | Deliver


@dataclass(frozen=True, eq=False)
class Generation:
    """One release on one set of routes. With no release it has no routes, and ends a deployment's traffic.

    After a stop or a restore, the `load` of such an empty generation keeps room on links for the start.

    `hosts` are the copies that it could choose from. It is worth replacing once one of the nodes or
    links in `missing` is back. `lost` is the packets that it is known so far to have lost to failures, and
    `doubtful` the registers that may have lost writes. At most `unseen` packets entered it unreported.
    `waits` are the next-hop groups that lack a route only while a switch is being reprogrammed, and
    `silent_waits` those that would have one if silent switches woke. `invited` are the endpoints that were
    silent. They have their entries all the same, and get them from their switches when they answer.
    `unheard` are the nodes that were out of reach when it was closed, and may still have packets of it.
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
    silent_waits: tuple[Wait, ...] = ()
    invited: frozenset[str] = frozenset()
    unheard: frozenset[str] = frozenset()
    restarted: frozenset[str] = frozenset()
    """Its racks and copiers that have restarted since it was committed."""
    has_leave_to_drop: bool = False
    """It strands flows, and has done so since a drain allowed that."""
    borrows_from: frozenset[int] = frozenset()
    """It is a detour through room that these releases have reserved, and do not use before their flip."""
    keepers: Mapping[str, tuple[ReplicaSet, ...]] = field(default_factory=dict)
    """The earlier holders of each register that its own have not confirmed. See `custody.py`."""
    fenced: frozenset[str] = frozenset()
    """The switches that the operator has given up. One that returns is to drop these routes."""
    awaits_machine_code: bool = False
    """It has more demand than bytecode can be trusted to carry, and is no repair."""
    loading: frozenset[str] = frozenset()
    """Those of its switches that were being reprogrammed when it was laid. See `early_routes.py`."""
    unswept: frozenset[str] = frozenset()
    """Those of its nodes that no sweep has reached for long. They drop their stale packets as it wakes."""

    @property
    def is_usual(self) -> bool:
        """Whether it is committed, with a path for every flow, and holds nothing beyond its own routes."""
        lacks_paths = self.routing.stranded or self.waits or self.silent_waits
        holds_more = self.keepers or self.borrows_from or self.routing.cells_only
        return self.stage is Stage.COMMITTED and not (lacks_paths or holds_more)


@dataclass(frozen=True)
class Node:
    """A switch or an endpoint, in one boot. `pipeline` is the last one that it was ordered to load.

    `blocked` says why it cannot be drained, and `blocked_s` since when. A switch that is `recalled` is not
    under maintenance for the time being, although a request names it, and those are the reasons.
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
    probes: frozenset[str] = frozenset()
    """The neighbours that it is to probe: see `links.py`."""
    ordered_s: float = 0.0
    """When it was ordered to load its `pipeline`."""

    @property
    def is_restarting(self) -> bool:
        return self.ended_boot == self.boot

    @property
    def is_usual(self) -> bool:
        is_marked = self.blocked or self.recalled or self.probes or self.is_restarting
        return self.admin_state is AdminState.IN_SERVICE and not is_marked

    @cached_property
    def segments(self) -> frozenset[str]:
        """The ids of those in its pipeline."""
        return frozenset(segment.id for segment in self.pipeline.segments)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Maintenance:
    switches: tuple[str, ...]
    allow_drops: bool
    created_s: float
    links: tuple[tuple[str, str], ...] = ()
    claimed_before: tuple[str, ...] = ()
    """Those of its switches that had been claimed with no leave to drop when it was given that leave."""
    said_off: tuple[str, ...] = ()
    said_off_s: float = 0.0
    """If it allows drops: its switches that were down when it was made, and have not answered since."""
    given_up: tuple[str, ...] = ()
    """Those of them for which nothing waits any more. See `giving_up.py`."""


@dataclass(frozen=True, slots=True)
class PlannedStop:
    """The operator's wish that the cluster carry no traffic. `boots` are the nodes' when that was asked."""

    asked_s: float
    boots: Mapping[str, str]


@dataclass(frozen=True, slots=True)
class Elsewhere:
    """What the other nodes of a generation had reported before an endpoint's last report.

    `exits` are the packets that left it there, and `received` those that the switches had from the endpoint.
    """

    exits: int = 0
    received: int = 0


class Tally(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last counts heard from a node, kept because the node may die.

    `deleted` are the deployments that no longer exist, and of which the node still reports counts.
    `closed` are the generations that it has reported as closed, in this boot or an earlier one.
    `counting` are the segments that may have counted more than `counters` says.
    """

    boot: str = ""
    sequence: int = 0
    pipeline: int = 0
    counts: Mapping[str, Mapping[str, int]] = {}
    balances: Mapping[int, int] = {}
    counters: Mapping[str, Mapping[str, Cells]] = {}
    admitted: Mapping[int, Mapping[str, int]] = {}
    deleted: tuple[str, ...] = ()
    elsewhere: Mapping[int, Elsewhere] = {}
    closed: tuple[int, ...] = ()
    left: tuple[int, ...] = ()
    """The generations of which it gave its final counts as it left, to be restarted."""
    counting: tuple[str, ...] = ()
    is_loss_booked: bool = False
    """Whether it is known to have died while it was counting, and that has been reported."""
    strays: Mapping[int, int] = {}
    """By VNI, what it keeps for unopened ports. They are lost if it restarts."""
    former_users: Mapping[int, str] = {}
    """As in its report."""
    heard_s: float = 0.0
    """When a report of it was last taken in. A node with no news sends none."""
    silent_since_s: float | None = None
    """When it was last known to be in reach, while it is not. A new leader could not tell that."""
    queued_packet_ins: Mapping[str, int] = {}
    queued_digests: Mapping[str, int] = {}
    """What waits here for a controller, by each deployment that can queue any. A restart loses it."""
    stand_ins: Mapping[int, int] = {}
    """By each of its generations that a restore has ended, the empty generation that stands for it."""


@mapped
def _tallies_with_queues(tally: Tally) -> Tally | None:
    return tally if tally.queued_packet_ins or tally.queued_digests else None


class Tallies(IndexedTable[str, Tally]):
    """By node."""

    @cached_property
    def queues(self) -> Mapping[str, Mapping[str, Tally]]:
        """By deployment, the nodes on which packet-ins or digests wait for its controllers."""
        found: dict[str, dict[str, Tally]] = {}
        for node, tally in _tallies_with_queues(self).items():
            for deployment, waiting in (tally.queued_packet_ins or tally.queued_digests).items():
                if waiting:
                    found.setdefault(deployment, {})[node] = tally
        return found


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The counters that were last read from a switch, by segment. They are of the pipeline of its tally.

    `overruled` has the cells that were set while it was silent, with what they were taken to hold.
    """

    counters: Mapping[str, Arrays] = field(default_factory=dict)
    overruled: Mapping[str, Arrays] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class AwaitedCounts:
    """A node in this `boot` has yet to give its final counts of this generation, and of earlier ones."""

    boot: str
    generation: int
    is_source: bool


@dataclass(frozen=True, slots=True)
class Unsettled:
    """The nodes whose final counts a deployment lacks: see `settlement.py`."""

    awaited: Mapping[str, AwaitedCounts] = field(default_factory=dict)
    crashed: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class Totals:
    """A deployment's counts from boots, pipelines and generations that are gone."""

    counts: Mapping[str, int] = field(default_factory=dict)
    counters: Mapping[str, Cells] = field(default_factory=dict)
    register_losses: int = 0
    counter_losses: int = 0
    count_gaps: int = 0
    """How often its packet counts may have missed packets, of which nobody knows how many."""
    unsettled: Unsettled | None = None
    overestimate: int = 0
    """By how much `switch_failure` exceeded what the other counts explain, when they were last settled."""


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
    most_port_pairs: int = 2048
    link_share: float = 0.25
    room_share: float = 0.4


@mapped
def _unusual_nodes(node: Node) -> Node | None:
    return None if node.is_usual else node


@mapped
def _nodes_with_segments(node: Node) -> bool | None:
    return bool(node.pipeline.segments) or None


class Nodes(IndexedTable[str, Node]):
    @cached_property
    def _unusual(self) -> Mapping[str, Node]:
        return dict(sorted(_unusual_nodes(self).items()))

    @cached_property
    def out_of_service(self) -> Mapping[str, Node]:
        unusual = self._unusual.items()
        return {name: node for name, node in unusual if node.admin_state is not AdminState.IN_SERVICE}

    @cached_property
    def with_segments(self) -> Set[str]:
        return _nodes_with_segments(self).keys()

    @cached_property
    def blocked(self) -> Mapping[str, Node]:
        return {name: node for name, node in self._unusual.items() if node.blocked}

    @cached_property
    def probing(self) -> frozenset[str]:
        return frozenset(name for name, node in self._unusual.items() if node.probes)

    @cached_property
    def restarting(self) -> Mapping[str, Node]:
        return {name: node for name, node in self._unusual.items() if node.is_restarting}

    @cached_property
    def recalled(self) -> Mapping[str, Node]:
        return {name: node for name, node in self._unusual.items() if node.recalled}


@inverted
def _generations_by_deployment(generation: Generation) -> Mapping[str, Generation]:
    return {generation.deployment: generation}


@mapped
def _oldest_first(by_number: Mapping[int, Generation]) -> list[Generation]:
    return [by_number[number] for number in sorted(by_number)]


@inverted
def _entries_by_node(generation: Generation) -> Mapping[str, Sized]:
    return generation.routing.entries


@mapped
def _unusual_generations(generation: Generation) -> Generation | None:
    return None if generation.is_usual else generation


class Generations(IndexedTable[int, Generation]):
    @cached_property
    def by_deployment(self) -> IndexedTable[str, list[Generation]]:
        return _oldest_first(_generations_by_deployment(self))

    @cached_property
    def unusual(self) -> list[Generation]:
        """Those that are not `is_usual`, oldest first."""
        return [self[number] for number in sorted(_unusual_generations(self))]

    @cached_property
    def entries_by_node(self) -> Mapping[str, Mapping[int, Sized]]:
        """Each node's route entries, by the number of their generation."""
        return _entries_by_node(self)

    def on(self, *nodes: str) -> list[Generation]:
        """List those with route entries on any of these nodes, oldest first."""
        numbers = set[int]().union(*(self.entries_by_node.get(node, ()) for node in nodes))
        return [self[number] for number in sorted(numbers)]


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


@dataclass
class State:
    """Tables of immutable records. A published state never changes: a decision edits a `draft`.

    `serial` is the last number given to anything, and the revision of every node's config.
    `hold_downs` has the links that broke between two live nodes, by `link_name`, and when they did.
    `saved_cells` has the registers that were saved by a planned stop, or for want of a standby.
    `strings` has, by deployment, the numbers of its controllers' strings: see `p4runtime/strings.py`.
    `steps` and `resting` are the schedule of the unfinished rollouts: see `schedule.py`.
    """

    serial: int = 0
    deployments: IndexedTable[str, Deployment] = field(default_factory=IndexedTable)
    versions: Versions = field(default_factory=Versions)
    receipts: IndexedTable[str, Receipt] = field(default_factory=IndexedTable)
    carried_out: IndexedTable[str, CarriedOut] = field(default_factory=IndexedTable)
    releases: IndexedTable[int, Release] = field(default_factory=IndexedTable)
    generations: Generations = field(default_factory=Generations)
    nodes: Nodes = field(default_factory=Nodes)
    hold_downs: dict[str, float] = field(default_factory=dict)
    maintenance: dict[str, Maintenance] = field(default_factory=dict)
    tenants: dict[str, Tenant] = field(default_factory=dict)
    tallies: Tallies = field(default_factory=Tallies)
    checkpoints: dict[str, Checkpoint] = field(default_factory=dict)
    totals: dict[str, Totals] = field(default_factory=dict)
    events: IndexedTable[int, Event] = field(default_factory=IndexedTable)
    saved_cells: dict[str, tuple[Page, ...]] = field(default_factory=dict)
    strings: dict[str, Mapping[str, Mapping[bytes, int]]] = field(default_factory=dict)
    steps: dict[str, tuple[Step, ...]] = field(default_factory=dict)
    resting: dict[str, tuple[ExplicitRoutes, ...]] = field(default_factory=dict)
    topologies: dict[str, Topology] = field(default_factory=dict)
    machines: dict[str, Machine] = field(default_factory=dict)
    stops: dict[str, PlannedStop] = field(default_factory=dict)

    @property
    def topology(self) -> Topology | None:
        """The only record of its table. There is none until the fabric first changes."""
        return self.topologies.get("fabric")

    def set_topology(self, topology: Topology) -> None:
        self.topologies["fabric"] = topology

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

    def record(self, event: Event) -> None:
        self.events[self.next_serial()] = event
        if len(self.events) > KEPT_EVENTS:
            for serial in to_forget((serial, kept.owner) for serial, kept in self.events.items()):
                del self.events[serial]

    def node(self, name: str) -> Node:
        return self.nodes.get(name, _NEVER_SEEN)

    def named(self, name: str) -> Deployment | None:
        """Find the deployment that has this name now. Deleted ones keep theirs until they have gone."""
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
        """Return the switches that are off by the operator's word."""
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
_NEVER_SEEN = Node()


@cached_while_alive
def _named_by(*requests: Maintenance) -> frozenset[str]:
    return frozenset(switch for request in requests for switch in request.switches)


def link_name(a: str, b: str) -> str:
    return "\t".join(sorted((a, b)))


def link_ends(name: str) -> frozenset[str]:
    return frozenset(name.split("\t"))


def version_key(deployment: str, number: int) -> str:
    return f"{deployment}/{number}"
