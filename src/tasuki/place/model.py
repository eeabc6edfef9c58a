"""The input and output types of placement."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, fields, replace
from itertools import pairwise
from typing import TypeVar

from tasuki.fabric import (
    Fabric,
    Needs,
    Reason,
    Service,
    StageLayout,
    StageUse,
    stage_use,
    sum_stage_use,
)
from tasuki.forwarding import Deliver, Import, Purpose, Register, Resume, RouteEntry, Run, Turn
from tasuki.forwarding.packets import TAGS
from tasuki.p4 import FAN_OUT_TABLES, is_added
from tasuki.place.folding import Folds, fold, unfold
from tasuki.shards import Forks
from tasuki.split.result import Split
from tasuki.values.digests import digest

Load = Mapping[tuple[str, str], float]
"""Mbit/s on each direction of a link between switches."""

TOLERANCE_MBPS = 1e-7
"""What rounding may add to a link that is exactly full."""

GENERATIONS = 2
"""A switch holds the entries of the next generation of routes beside those of the present one."""

SINGLE_FAILURE = "single_failure"
"""The code of the warning whose subjects are the labels of the risk groups that would stop a deployment."""

_Key = TypeVar("_Key")
_Amount = TypeVar("_Amount", int, float)


def single_failures(warnings: Iterable[Reason]) -> frozenset[str]:
    """Returns the label of each failure that these warnings say would stop a deployment."""
    return frozenset(label for each in warnings if each.code == SINGLE_FAILURE for label in each.subjects)


def most_route_entries(fabric: Fabric, node: str) -> int:
    """How many entries a node can hold. Each needs a tag, however large its model."""
    switch = fabric.switches.get(node)
    return min(switch.model.route_entries, TAGS) if switch else TAGS


@dataclass(frozen=True, slots=True)
class ChainSegment:
    """Two segments with one `id` are the same tables: a copy of one serves as a copy of the other."""

    id: str
    needs: Needs
    registers: tuple[Register, ...] = ()

    @property
    def register_blocks(self) -> int:
        return sum(register.sram_blocks for register in self.registers)

    @property
    def has_tenants_registers(self) -> bool:
        """Whether it has cells that are worth stopping a packet for. Meters' buckets and stashes are not."""
        return not all(is_added(register.name) for register in self.registers)

    @property
    def makes_copies(self) -> bool:
        return any(table.name in FAN_OUT_TABLES for table in self.needs.tables)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Chain:
    """A split deployment, as placement sees it. `metadata_bytes` includes the tag.

    Where it has several `passes`, any packet may go through all the segments that many times.
    The program's own headers add between the two `growth_bytes` to a packet, in one pass.
    """

    name: str
    service: Service
    metadata_bytes: int
    segments: tuple[ChainSegment, ...]
    passes: int = 1
    warnings: tuple[Reason, ...] = ()
    growth_bytes: tuple[int, int] = (0, 0)
    frame_limit_bytes: int | None = None
    forks: Forks = field(default_factory=Forks)

    def tenant_mtu_bytes(self, mtu_bytes: int) -> int:
        """Return the longest frame that may enter, on a fabric of this MTU."""
        return min(mtu_bytes - self.metadata_bytes, self.frame_limit_bytes or mtu_bytes)

    def warnings_at(self, mtu_bytes: int) -> tuple[Reason, ...]:
        """Return all that its split leaves out or limits, on a fabric of this MTU."""
        message = (
            "Its MTU is lower than the fabric allows, since its segments keep only 2 KB of what its parser"
            " skips or overwrites. The plain split has no such limit, and takes over if it fits."
        )
        remedy = "Extract into a header stack, or skip by a narrower field."
        limited = [Reason("frames_limited", message, remedy=remedy)] * self.limits_frames(mtu_bytes)
        return *self.warnings, *limited

    def limits_frames(self, mtu_bytes: int) -> bool:
        """Say whether its split keeps out frames that the links would carry."""
        return self.tenant_mtu_bytes(mtu_bytes) < mtu_bytes - self.metadata_bytes

    @property
    def stateful_segments(self) -> frozenset[int]:
        """The segments with a register of the tenant's, which each flow's packets must meet in order."""
        return frozenset(index for index, each in enumerate(self.segments) if each.has_tenants_registers)

    @property
    def reserved_bytes(self) -> int:
        """What links keep room for beside each packet of the demand: the metadata, and its certain growth."""
        return self.metadata_bytes + self.growth_bytes[0]

    @property
    def greatest_growth_bytes(self) -> int:
        return self.growth_bytes[1] * self.passes

    @classmethod
    def of(cls, name: str, service: Service, split: Split) -> "Chain":
        """Describes the split of a deployment that has no other versions."""
        segments = []
        for index, segment in enumerate(split.segments):
            registers = [
                Register(f"{name}:{r.name}", r.name, r.width_bits, r.size, r.writes_per_packet)
                for r in segment.registers
            ]
            segment_id = f"{name}:{index}:{digest(segment.program)}"
            segments.append(ChainSegment(segment_id, segment.needs, tuple(registers)))
        return cls.with_segments(name, service, split, tuple(segments))

    @classmethod
    def with_segments(
        cls, name: str, service: Service, split: Split, segments: tuple[ChainSegment, ...]
    ) -> "Chain":
        """Describes a split whose segments have been named."""
        passes = service.passes(
            can_ask_for_more=split.envelope_bytes > 0, parses_clones_again=split.parses_clones_again
        )
        metadata_bytes = service.tag_bytes + split.carried_bytes + split.envelope_bytes
        chain = cls(name, service, metadata_bytes, segments, passes, split.warnings, split.growth_bytes)
        return replace(chain, frame_limit_bytes=split.frame_limit_bytes, forks=split.forks)


@dataclass(frozen=True, slots=True)
class Copy:
    """One segment on one host.

    `evicts` names segments of the deployment's serving version that must leave this switch to make
    room. A `late` copy can be loaded only once that version has stopped serving.
    """

    switch: str
    layout: StageLayout
    evicts: frozenset[str] = frozenset()
    late: bool = False

    def use(self, segment: ChainSegment) -> tuple[StageUse, ...]:
        """What this copy of the segment takes of each of its host's stages."""
        return stage_use([(self.layout, segment.needs)])


Copies = tuple[tuple[Copy, ...], ...]
"""The copies of each segment of a chain. Where it has registers, the first is their owner."""


@dataclass(frozen=True, slots=True)
class Route:
    """Switches visited from port to port; segment i runs at `path[runs[i]]`. A backup has share 0.

    A chain with forks has a route for each `way`. There the segments of one fork all name the same visit.
    """

    from_port: int
    to_port: int
    share: float
    path: tuple[str, ...]
    runs: tuple[int, ...]
    way: int = 0


@dataclass(frozen=True, slots=True)
class Witness:
    """The second route from a segment's owner to its standby, by way of its arbiter.

    It may visit a node more than once, holders included, so the arbiter is given by its place on the path.
    That node is never a holder, and is the only one that may be an endpoint. It is a plain relay unless it is
    a switch with room for the cells.
    """

    path: tuple[str, ...]
    arbiter_index: int

    @classmethod
    def joining(cls, from_owner: tuple[str, ...], from_standby: tuple[str, ...]) -> "Witness":
        return cls((*from_owner, *from_standby[-2::-1]), len(from_owner) - 1)

    @property
    def arbiter(self) -> str:
        return self.path[self.arbiter_index]

    @property
    def halves(self) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """The paths to the arbiter from the owner, and from the standby."""
        return self.path[: self.arbiter_index + 1], self.path[: self.arbiter_index - 1 : -1]


@dataclass(frozen=True, slots=True)
class SidePaths:
    """The paths that load links beside the routes. An empty one stands for none.

    `writes` go from the owner of each segment's registers to its standby. `ways_back` has one for each of a
    port's ECMP paths, from its last host to its first, for the packets that need another pass.
    Each route of writes has one of the `witnesses` beside it, except in what was placed by Tasuki 0.3.0.
    """

    writes: tuple[tuple[str, ...], ...] = ()
    ways_back: Mapping[int, tuple[tuple[str, ...], ...]] = field(default_factory=dict)
    witnesses: tuple[Witness | None, ...] = ()


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Placement:
    """The steady state: each segment's copies, owner first, and the primary paths between them.

    `load` and `route_entries` stay reserved during a detour, so that returning to them always fits.
    `route_entries` is room for two generations on each switch, and `rack_entries` on each endpoint. The
    i-th routes with a share of all the pairs that start at one port are the same as far as the last
    segment, since only it knows where a packet goes.
    """

    copies: Copies
    routes: tuple[Route, ...]
    load: Load
    route_entries: Mapping[str, int]
    warnings: tuple[Reason, ...] = ()
    spare_load: Load = field(default_factory=dict)
    rack_entries: Mapping[str, int] = field(default_factory=dict)
    side_paths: SidePaths = field(default_factory=SidePaths)

    @classmethod
    def of(cls, fabric: Fabric, copies: Copies, routing: "Routing") -> "Placement":
        """Makes a routing between these copies the steady state.

        A holder gets an entry for a hand-over even if this routing has none: a drain may replace its partner.
        """
        on_switches: dict[str, int] = {}
        on_racks: dict[str, int] = {}
        partners = Counter(end for path in routing.side_paths.writes if path for end in (path[0], path[-1]))
        for node, entries in routing.entries.items():
            if node in routing.lasting:
                count = len(entries) + max(0, partners[node] - sum(map(_ends_a_hand_over, entries)))
                (on_switches if node in fabric.switches else on_racks)[node] = GENERATIONS * count
        return cls(
            copies,
            routing.routes,
            routing.load,
            on_switches,
            routing.warnings,
            routing.spare_load,
            on_racks,
            routing.side_paths,
        )

    def hosts(self) -> frozenset[str]:
        """The switches that hold a copy."""
        return frozenset(copy.switch for copies in self.copies for copy in copies)

    def links(self, chain: Chain) -> set[tuple[str, str]]:
        """The links that its routes cross or that it reserves room on, uplinks included."""
        endpoints = {port.port: port.endpoint for port in chain.service.ports}
        links = {*self.load, *self.spare_load}
        for route in self.routes:
            links.update(pairwise((endpoints[route.from_port], *route.path, endpoints[route.to_port])))
        return links

    def primary_switches(self) -> frozenset[str]:
        """The switches that hold a copy or lie on a primary path."""
        return self.hosts().union(*(route.path for route in self.routes if route.share))


def _ends_a_hand_over(entry: RouteEntry) -> bool:
    return isinstance(entry.action, Import) and entry.action.purpose is Purpose.HAND_OVER


Placed = tuple[Chain, Placement]


def each_copy(placed: Placed | None) -> Iterator[tuple[ChainSegment, Copy]]:
    """Yields every copy with its segment."""
    if placed is None:
        return
    chain, placement = placed
    for segment, copies in zip(chain.segments, placement.copies, strict=True):
        for copy in copies:
            yield segment, copy


def lacks_a_spare(placed: Placed) -> bool:
    chain, placement = placed
    return any(len(copies) < chain.service.copies for copies in placement.copies)


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Occupancy:
    """What other deployments hold, which a new placement or detour must leave to them.

    `spare_load` is what their backups would add to a link in the worst single failure. `crossings`
    counts the deployments that would have to leave a switch if it were reprogrammed. A `pinned`
    switch cannot be reprogrammed now, so it keeps its copies and takes no new one. A `stale` one
    holds only retired segments. They take no room, since they go when the switch is next reprogrammed.

    The rest only steers new copies. `routed` counts the deployments with any route over a switch, even a
    bypass. A `busy` switch could not begin to load until another reprogramming has ended.
    `hops_per_s` says how much longer the new routes may be, for each second that their rollout is spared.
    """

    stages: Mapping[str, tuple[StageUse, ...]] = field(default_factory=dict)
    load: Load = field(default_factory=dict)
    spare_load: Load = field(default_factory=dict)
    route_entries: Mapping[str, int] = field(default_factory=dict)
    crossings: Mapping[str, int] = field(default_factory=dict)
    pinned: frozenset[str] = frozenset()
    stale: frozenset[str] = frozenset()
    routed: Mapping[str, int] = field(default_factory=dict)
    busy: frozenset[str] = frozenset()
    disturbed: frozenset[str] = frozenset()
    """The switches that some deployment crosses which would now need a detour, and at rest would not."""
    away: frozenset[str] = frozenset()
    """The switches that are being emptied or reprogrammed, or are to go in one wave with the new copies."""
    alternatives: Mapping[str, list[frozenset[str]]] = field(default_factory=dict)
    """Where no pool can be counted on: the sets of each other's backups that each switch is in."""
    detour_nodes: Mapping[str, int] = field(default_factory=dict)
    """For an edit, a move or one of a crowd of first versions: the nodes that detours round a switch span."""
    loaded: Mapping[str, list[str]] = field(default_factory=dict)
    """By segment, the stale switches that hold it or are being loaded with it, and need no further outage."""
    unloaded: frozenset[tuple[str, str]] = frozenset()
    """The switch and segment of each serving copy that has been evicted, or is still to be loaded."""
    residents: Mapping[str, Mapping[str, Needs]] = field(default_factory=dict)
    """By switch and segment, all that is in `stages` there, if `relayout.py` may lay it out again."""
    is_filling_up: bool = False
    """Deployments that have yet to be placed will take the switches that are idle now."""
    hops_per_s: float = 0.0
    last_backups: tuple[frozenset[str], ...] = ()
    """Sets of switches whose outage would leave traffic with no backup, the largest first.

    New copies keep off the first set that leaves them room."""
    needed_open: int | None = None
    """How many switches must stay unpinned for the others' edits. None where no fabric is running."""

    def plus(self, other: "Occupancy") -> "Occupancy":
        """Adds up two occupancies."""
        stages = dict(self.stages)
        for switch, use in other.stages.items():
            stages[switch] = sum_stage_use([stages[switch], use]) if switch in stages else use
        return replace(
            self,
            stages=stages,
            load=added(self.load, other.load),
            spare_load=added(self.spare_load, other.spare_load),
            route_entries=added(self.route_entries, other.route_entries),
            crossings=added(self.crossings, other.crossings),
            pinned=self.pinned | other.pinned,
        )


def added(first: Mapping[_Key, _Amount], second: Mapping[_Key, _Amount]) -> dict[_Key, _Amount]:
    """Adds up two mappings, key by key."""
    total = dict(first.items())
    for key, amount in second.items():
        total[key] = total.get(key, 0) + amount
    return total


@dataclass(frozen=True, slots=True)
class Claim:
    """Room that another deployment waits for, and that must be free once the new placement serves.

    The serving version may use it until then. `vacate` lists its copies that are in the way, each as a
    segment's id and a switch.
    """

    room: Occupancy
    vacate: frozenset[tuple[str, str]] = frozenset()


@dataclass(frozen=True, slots=True)
class Contest:
    """Room that is `held` by deployments which could move, so that a placement may take it at a price.

    The penalties raise that price on the switches and links from which moving a deployment has failed.
    """

    held: Occupancy
    switch_penalties: Mapping[str, float]
    link_penalties: Mapping[tuple[str, str], float]


@dataclass(frozen=True, slots=True)
class Outage:
    """Nodes, and links by their two ends, that routes may not use.

    `nodes` are dead. The nodes in `draining` are alive, and may still take part in a hand-over.
    """

    nodes: frozenset[str] = frozenset()
    links: frozenset[frozenset[str]] = frozenset()
    draining: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class PickUp:
    """Packets that are buffered on a node, and their next step. With no goal they are dropped."""

    node: str
    resume: Resume
    goal: Run | Deliver | None
    awaits_a_rack: bool = False
    """Their goal is a port of a silent rack, so they will wait on their last switch."""
    turn: Turn = ()
    is_passed: bool = False
    """Routes that did not resume them have served since they were buffered."""


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Routing:
    """The forwarding graph of one generation.

    `lasting` are the nodes that it needs for as long as it serves, and `carrying` those of them that
    carry packets while nothing fails; other nodes only take part in a hand-over or a pick-up. `holders`
    gives each register's owner and then its standby. `stranded` has a reason for each pair of ports with
    no way. `copiers` are the switches that may make copies of packets.
    """

    entries: Mapping[str, tuple[RouteEntry, ...]]
    lasting: frozenset[str]
    carrying: frozenset[str]
    holders: Mapping[str, tuple[str, ...]]
    routes: tuple[Route, ...]
    load: Load
    spare_load: Load
    stranded: tuple[Reason, ...] = ()
    warnings: tuple[Reason, ...] = ()
    copiers: frozenset[str] = frozenset()
    side_paths: SidePaths = field(default_factory=SidePaths)
    arbiters: Mapping[str, str] = field(default_factory=dict)
    """The arbiter of each of the tenant's registers that has a standby, where a third switch has room."""
    cells_only: Mapping[str, str] = field(default_factory=dict)
    """The standby of each register, where it keeps the cells but has no copy of their segment."""
    lacked_sram: Mapping[int, frozenset[str]] = field(default_factory=dict)
    """By segment that has no arbiter, the switches that were too full to keep its cells."""
    awaited_standbys: tuple[str, ...] = ()
    """The nodes out of reach for which a register has no owner, since no other could be its standby."""
    partial_routes: tuple[Route, ...] = ()
    """While a steered shard is lost, the routes by way of the others. `routes` is then empty."""
    folds: Mapping[str, Folds] = field(default_factory=dict)
    """What `folded` has left out of the `entries`. Decoding puts it back at once, so this is empty."""

    def __post_init__(self) -> None:
        if self.folds:
            object.__setattr__(self, "entries", unfold(self.entries, self.folds))
            object.__setattr__(self, "folds", {})

    def folded(self) -> dict[str, object]:
        """Return its fields in a form that is short to encode, and that decodes as an equal `Routing`."""
        entries, folds = fold(self.entries)
        return {each.name: getattr(self, each.name) for each in fields(self)} | {
            "entries": entries,
            "folds": folds,
        }

    @property
    def beside_pipelines(self) -> set[str]:
        """The nodes that keep cells outside any segment."""
        return {*self.arbiters.values(), *self.cells_only.values()}
