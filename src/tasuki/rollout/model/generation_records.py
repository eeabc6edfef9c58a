"""What is stored of each set of a deployment's routes."""

import enum
from collections.abc import Iterator, Mapping, Sized
from dataclasses import dataclass, field
from functools import cached_property

from tasuki.forwarding import Deliver, Run
from tasuki.forwarding.terms import NO_VOTE, ReplicaSet
from tasuki.place import Load, Routing
from tasuki.rollout.model.count_records import Uptime
from tasuki.rollout.model.indexed import IndexedTable, inverted, mapped


class Stage(enum.Enum):
    PENDING = "pending"
    COMMITTED = "committed"
    CLOSED = "closed"


@dataclass(frozen=True, slots=True)
class BufferingGroup:
    """A next-hop group with no hops that buffers its packets, and what is to happen to them next."""

    node: str
    entry: int
    group: int
    goal: Run | Deliver
    is_unexplained: bool = False
    """All that it needs seemed in reach, and yet no route was found. Only a return can change that."""


@dataclass(frozen=True, slots=True)
class Absence:
    """A switch's `order` to leave a generation, and the number of its latest `grant` since, if any.

    A switch is granted when it is handed over, and each time that it is reprogrammed.
    """

    order: int
    since_s: float
    grant: int = 0
    counting: tuple[str, ...] = ()
    """The deployment's segments that were counting on the switch, and will again as soon as it returns."""


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Ride:
    """A generation's time on its backups, while some switches are away by plan: see `riding_out.py`.

    `load` has the links that may get more than usual meanwhile, and `carrying` the nodes that may get
    packets. `returned_s` is when an order last ended. A ride outlasts its `absences`, until flows are back.
    """

    absences: Mapping[str, Absence]
    load: Load
    carrying: frozenset[str]
    returned_s: float = 0.0


@dataclass(frozen=True, eq=False)
class Generation:
    """One release on one set of routes. With no release it has no routes, and ends a deployment's traffic.

    After a stop or a restore, the `load` of such an empty generation keeps room on links for the start.

    `hosts` are the copies that it could choose from. It is worth replacing once one of the nodes or links in
    `missing` is back. `lost` is the packets that it is known so far to have lost to failures, `doubtful` the
    registers that may lack writes of earlier generations, and `written_off` those whose own members are all
    lost. At most `unseen` packets entered it unreported. `waits` are the next-hop groups that lack a route
    only while a switch is being reprogrammed, and `silent_waits` the groups that would have a route if silent
    switches woke. `invited` are the endpoints that were silent. They have their entries all the same, and get
    them from their switches when they answer. `unheard` are the nodes that were out of reach when it was
    closed, and may still have packets of it.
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
    written_off: frozenset[str] = frozenset()
    unseen: int = 0
    waits: tuple[BufferingGroup, ...] = ()
    silent_waits: tuple[BufferingGroup, ...] = ()
    invited: frozenset[str] = frozenset()
    gone_endpoints: frozenset[str] = frozenset()
    """The `invited` endpoints that were known to run no more when it was laid."""
    unheard: frozenset[str] = frozenset()
    restarted: frozenset[str] = frozenset()
    """Its racks and copiers that have restarted since it was committed, and have lost their last counts."""
    recounted: frozenset[str] = frozenset()
    """Its nodes whose last counts came from their next process, and are later than their balances."""
    has_leave_to_drop: bool = False
    """The generation strands flows, and has done so since a drain allowed drops."""
    borrows_from: frozenset[int] = frozenset()
    """The releases whose reserved room this detour uses. They do not need the room before their flip."""
    keepers: Mapping[str, tuple[ReplicaSet, ...]] = field(default_factory=dict)
    """The earlier holders of each register that its own have not confirmed. See `keeping.py`."""
    is_withheld: bool = False
    """Its split is known to be wrong, so its ports drop all that comes."""
    fenced: frozenset[str] = frozenset()
    """The switches that the operator has given up. A switch that returns is to drop these routes."""
    awaits_machine_code: bool = False
    """The generation is no repair, and has more demand than bytecode can be trusted to carry."""
    loading: frozenset[str] = frozenset()
    """The switches that were being reprogrammed when it was laid. See `early_routes.py`."""
    unswept: frozenset[str] = frozenset()
    """The nodes that no sweep has reached for long. They drop their stale packets as the generation wakes."""
    retired_balance: int = 0
    """What the nodes that have been retired since it closed add to its balance."""
    ended_on: frozenset[str] = frozenset()
    ended_ports: frozenset[tuple[str, int]] = frozenset()
    """If it `stands_for_ended_routes`: the switches of those routes, and their ports by rack."""
    ended_vnis: frozenset[tuple[str, int]] = frozenset()
    ended_documents: frozenset[str] = frozenset()
    """If it `stands_for_ended_routes`: their VNIs by rack, and the documents of their versions."""
    misplaced_racks: frozenset[str] = frozenset()
    """The racks that it could not relieve as standbys, or could not make standbys. See `standbys.py`."""
    ride: Ride | None = None
    committed_after: Uptime | None = None
    """Set if it has `invited` endpoints. A later leader may be the first to hear that they restarted."""

    @property
    def absences(self) -> Mapping[str, Absence]:
        """The switches that are ordered to stay out of it."""
        return self.ride.absences if self.ride else {}

    @property
    def granted(self) -> frozenset[str]:
        """The `absences` that are proved empty. No packet of this generation is on them, or can come."""
        return frozenset(switch for switch, absence in self.absences.items() if absence.grant)

    @property
    def members(self) -> set[str]:
        """The nodes that have its registers' cells or votes."""
        return set(self.routing.arbiters.values()).union(*self.routing.holders.values())

    @property
    def carrying(self) -> frozenset[str]:
        """The nodes that may carry its packets while nothing fails."""
        return self.ride.carrying - self.granted if self.ride else self.routing.carrying

    @property
    def load(self) -> Load:
        """The most that its packets put on each link while nothing fails."""
        return {**self.routing.load, **self.ride.load} if self.ride else self.routing.load

    @property
    def stands_for_ended_routes(self) -> bool:
        """Whether a restore has ended routes that its `unheard` racks may use: see `ended_routes.py`."""
        return self.release is None and bool(self.unheard)

    @property
    def is_usual(self) -> bool:
        """Whether it is committed, with a path for every flow, and holds nothing beyond its own routes."""
        lacks_paths = self.routing.stranded or self.waits or self.silent_waits
        holds_more = self.keepers or self.borrows_from or self.routing.cells_only or self.ride
        return self.stage is Stage.COMMITTED and not (lacks_paths or holds_more)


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


@mapped
def _closed_generations(generation: Generation) -> Generation | None:
    return generation if generation.stage is Stage.CLOSED else None


class Generations(IndexedTable[int, Generation]):
    @cached_property
    def by_deployment(self) -> IndexedTable[str, list[Generation]]:
        return _oldest_first(_generations_by_deployment(self))

    @cached_property
    def unusual(self) -> list[Generation]:
        """The generations that are not `is_usual`, oldest first."""
        return [self[number] for number in sorted(_unusual_generations(self))]

    @cached_property
    def closed(self) -> list[Generation]:
        """The closed generations, oldest first."""
        return [self[number] for number in sorted(_closed_generations(self))]

    @cached_property
    def entries_by_node(self) -> Mapping[str, Mapping[int, Sized]]:
        """Each node's route entries, by the number of their generation."""
        return _entries_by_node(self)

    def on(self, *nodes: str) -> list[Generation]:
        """List the generations with route entries on any of these nodes, oldest first."""
        numbers = set[int]().union(*(self.entries_by_node.get(node, ()) for node in nodes))
        return [self[number] for number in sorted(numbers)]


def as_stored(generation: Generation | None, register: str) -> Iterator[ReplicaSet]:
    """Yield the replica sets that keep a register, with no member newly written off."""
    holders = generation.routing.holders.get(register) if generation else None
    if generation and holders:
        arbiter = generation.routing.arbiters.get(register)
        yield ReplicaSet(holders, generation.number, arbiter, None if arbiter else NO_VOTE)
    yield from generation.keepers.get(register, ()) if generation else ()
