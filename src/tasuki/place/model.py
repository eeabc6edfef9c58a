"""What placement is given, and what it gives back."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tasuki.fabric import Layout, Needs, Reason, Service, StageUse
from tasuki.forwarding import Deliver, Entry, Register, Resume, Run

Load = Mapping[tuple[str, str], float]
"""Mbit/s on each direction of a link between switches."""

TOLERANCE_MBPS = 1e-7
"""What rounding may add to a link that is exactly full."""


@dataclass(frozen=True, slots=True)
class ChainSegment:
    """Two segments with one `id` are the same tables: a copy of one serves as a copy of the other."""

    id: str
    needs: Needs
    registers: tuple[Register, ...] = ()


@dataclass(frozen=True, slots=True)
class Chain:
    """A split deployment, as placement sees it. `metadata_bytes` includes the tag."""

    name: str
    service: Service
    metadata_bytes: int
    segments: tuple[ChainSegment, ...]


@dataclass(frozen=True, slots=True)
class Copy:
    """One segment on one host.

    `evicts` names segments of the deployment's serving version that must leave this switch to make
    room. A `late` copy can be loaded only once that version has stopped serving.
    """

    switch: str
    layout: Layout
    evicts: frozenset[str] = frozenset()
    late: bool = False


@dataclass(frozen=True, slots=True)
class Route:
    """Switches visited from port to port; segment i runs at `path[runs[i]]`. A backup has share 0."""

    from_port: int
    to_port: int
    share: float
    path: tuple[str, ...]
    runs: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Placement:
    """The steady state: each segment's copies, owner first, and the primary paths between them.

    `load` and `route_entries` stay reserved during a detour, so that returning to them always fits.
    `route_entries` is room for two generations. The i-th routes with a share of all the pairs that
    start at one port are the same as far as the last segment, since only it knows where a packet goes.
    """

    copies: tuple[tuple[Copy, ...], ...]
    routes: tuple[Route, ...]
    load: Load
    route_entries: Mapping[str, int]
    warnings: tuple[Reason, ...] = ()
    spare_load: Load = field(default_factory=dict)


Placed = tuple[Chain, Placement]


@dataclass(frozen=True, slots=True)
class Occupancy:
    """What other deployments hold, which a new placement or detour must leave to them.

    `spare_load` is what their backups would add to a link in the worst single failure. `crossings`
    counts the deployments that would have to leave a switch if it were reprogrammed. A `pinned`
    switch cannot be reprogrammed now, so it keeps its copies and takes no new one. A `littered` one
    holds only retired segments. They take no room, since they go when the switch is next reprogrammed.
    """

    stages: Mapping[str, tuple[StageUse, ...]] = field(default_factory=dict)
    load: Load = field(default_factory=dict)
    spare_load: Load = field(default_factory=dict)
    route_entries: Mapping[str, int] = field(default_factory=dict)
    crossings: Mapping[str, int] = field(default_factory=dict)
    pinned: frozenset[str] = frozenset()
    littered: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class Outage:
    """Nodes, and links by their two ends, that routes may not use.

    `nodes` are dead. Those in `draining` are alive, and may still take part in a hand-over.
    """

    nodes: frozenset[str] = frozenset()
    links: frozenset[frozenset[str]] = frozenset()
    draining: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class PickUp:
    """Packets that are parked on a node, and their next step. With no goal they are dropped."""

    node: str
    resume: Resume
    goal: Run | Deliver | None


@dataclass(frozen=True, slots=True)
class Routing:
    """The forwarding graph of one generation.

    `lasting` are the nodes that it needs for as long as it serves, and `carrying` those of them that
    carry packets while nothing fails; other nodes only take part in a hand-over or a pick-up. `holders`
    gives each register's owner and then its standby. `stranded` has a reason for each pair of ports with
    no way.
    """

    entries: Mapping[str, tuple[Entry, ...]]
    lasting: frozenset[str]
    carrying: frozenset[str]
    holders: Mapping[str, tuple[str, ...]]
    routes: tuple[Route, ...]
    load: Load
    spare_load: Load
    stranded: tuple[Reason, ...] = ()
    warnings: tuple[Reason, ...] = ()
