"""One route entry on a node, and its state."""

import enum
import math
from collections import Counter, deque
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter
from typing import TYPE_CHECKING, Any, Protocol, cast

from tasuki.fabric import Port
from tasuki.forwarding.entries import (
    TO_STANDBY,
    UNRUN,
    Action,
    Deliver,
    Export,
    Forward,
    Import,
    Ingress,
    NextHop,
    Register,
    Resume,
    RouteEntry,
    Run,
)
from tasuki.forwarding.leases import PortLeases
from tasuki.forwarding.machine.next_hops import GroupTest, NextHopGroup
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.marks import Lanes
from tasuki.forwarding.messages import Refuse
from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.packets import NO_TAG, SegmentRunner
from tasuki.forwarding.terms import Stamp

if TYPE_CHECKING:
    from tasuki.forwarding.machine.generation import NodeGeneration

_NONE: frozenset[Any] = frozenset()
_hops_of, _node_of = attrgetter("hops"), attrgetter("node")


class Digests(Protocol):
    """The digests of one kind that a segment has made, by number. A withheld digest cannot be read."""

    @property
    def count(self) -> memoryview: ...
    def take_new(self, *, withhold: bool, until: int | None = None) -> range: ...
    def let_out(self, numbers: range, /) -> None: ...


class Duty(enum.Enum):
    """What a `Run` does with its packets. A `Run` with no registers always runs them."""

    RUN = enum.auto()
    HOLD = enum.auto()
    """Hold the packets in order, expecting to run them or to pass them on in a moment."""
    PASS = enum.auto()
    """Send the packets to the standby without running them."""
    BUFFER = enum.auto()
    """Buffer the packets at `UNRUN` and refuse more, until a route or a later generation takes them."""


@dataclass(slots=True)
class GateLot:
    """What has come to a gate before the export with this stamp. `on_outcome` is a controller's.

    Its `followers` are barriers, which go on once it has gone. At its receipt, its `ticks` begin again, and
    `position` is set to the end of the log.
    """

    stamp: Stamp
    pieces: list[PacketBatch]
    digests: Sequence[tuple[Digests, range]]
    exported_bytes: int
    on_outcome: Callable[[bool], None] | None
    ticks: int = 0
    position: int = 0
    followers: list[Callable[[], None]] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Gate:
    """Where the packets of a holder's `runs` wait. See `registers/gates.py`.

    The `lots` await receipts. The `syncing` lots are older: they have had theirs, and await the disk.
    `bytes_per_s` is the speed of the slowest link to the follower, and `lag_ticks` how long receipts have
    lately taken.
    """

    runs: list["Vertex"]
    bytes_per_s: float = math.inf
    unstamped: list[PacketBatch] = field(default_factory=list)
    lots: deque[GateLot] = field(default_factory=deque)
    syncing: deque[GateLot] = field(default_factory=deque)
    is_overdue: bool = False
    is_slow: bool = False
    lag_ticks: int = 0


def _registers_of(action: Action, routes: NodeRoutes) -> tuple[Register, ...]:
    if isinstance(action, Run):
        return routes.bindings[action.segment].registers
    return action.registers if isinstance(action, Export | Import) else ()


class Vertex:
    """An entry and its state. While `holding`, its packets wait in `held`.

    A resumed entry `is_unsorted` until it first lets them go. An `Ingress` that `has_backlog` buffers them
    behind older ones of its port. See `traffic/ports.py`. A `Run` also holds packets for lack of processor
    time. `deferred_from_s` is then what its generation's `run_s` was at its first turn since.

    `groups` has its next-hop groups by number: its `own_groups`, and the `port_groups` that it shares with
    other entries. Packets are buffered at the numbers in `buffered`. `sources` counts its open edges from
    each neighbour, and `edges_in` all that it has had.

    `sent_to` and `received_from` have the neighbours with which it has exchanged packets. An entry
    `is_passed` from when later packets may pass its own until it gets more. See `barriers.py`. A `Run` that
    `is_handed_on` leaves its packets to a later generation. See `waits.py`.

    `flushes` has the last `Flush.missed` of each edge that leads here, and `flushed_for` the last that has
    come by all of them. `waited_s` is the age of the last packets of an entry that `is_relocating`.

    `vacated_by` has the sources that have answered its `Leave`, or are suspended. An entry that `was_vacated`
    since it began to leave gets no packet, although its sources may have to say so again. See `leaving.py`.
    """

    __slots__ = (
        "_edges_out",
        "_hop_by_node",
        "_hops",
        "arrivals",
        "buffered",
        "closed",
        "deferred_from_s",
        "duty",
        "edges_in",
        "entry",
        "flushed_for",
        "flushes",
        "gate",
        "gated_packets",
        "generation",
        "groups",
        "has_backlog",
        "has_heard_of_silence",
        "has_refused",
        "has_softened",
        "has_to_leave",
        "has_told_of_silence",
        "held",
        "holder",
        "holding",
        "index",
        "is_a_dead_end",
        "is_aside",
        "is_handed_on",
        "is_leaving",
        "is_passed",
        "is_unsorted",
        "is_vacated",
        "keeps_its_turn",
        "lanes",
        "leases",
        "leave_serial",
        "own_groups",
        "port_groups",
        "received_from",
        "refuses_for_a_receipt",
        "registers",
        "runner",
        "sent_to",
        "sources",
        "tag",
        "vacated_by",
        "vni",
        "waited_s",
        "was_vacated",
    )

    def __init__(self, generation: "NodeGeneration", entry: RouteEntry, index: int, tag: int) -> None:
        self.generation = generation
        self.entry = entry
        self.index = index
        self.tag = tag
        action = entry.action
        self.registers = _registers_of(action, generation.routes)
        self.duty = Duty.RUN
        self.edges_in = Counter(entry.sources)
        self.sources = dict(self.edges_in)
        self.groups: dict[int, NextHopGroup] = {}
        self.own_groups: tuple[NextHopGroup, ...] = ()
        self.port_groups: tuple[NextHopGroup, ...] = ()
        self._hops: tuple[NextHop, ...] | None = None
        self._edges_out: Counter[str] | None = None
        self._hop_by_node: dict[str, NextHop] | None = None
        self.buffered: set[int] = set()
        self.runner: SegmentRunner | None = None
        self.holder = NO_TAG
        self.gate: Gate | None = None
        self.gated_packets = 0
        self.holding = False
        self.is_unsorted = isinstance(action, Run) and action.is_resumed
        self.deferred_from_s: float | None = None
        self.held: deque[PacketBatch] = deque()
        self.has_backlog = False
        self.leases: PortLeases | None = None
        self.is_leaving = self.is_vacated = self.was_vacated = False
        self.has_to_leave = self.is_aside = self.keeps_its_turn = False  # See `registers/switchover.py`.
        self.leave_serial = 0
        self.vacated_by: frozenset[str] = _NONE
        self.is_passed = entry.is_passed
        self.arrivals = 0
        self.is_a_dead_end = self.is_handed_on = False
        self.sent_to: frozenset[str] = _NONE
        self.received_from: frozenset[str] = _NONE
        self.flushes: dict[NextHop, int] = {}
        self.flushed_for = 0
        self.waited_s = 0.0
        self.closed = False
        self.has_refused = self.has_softened = self.refuses_for_a_receipt = False
        self.has_heard_of_silence = self.has_told_of_silence = False  # See `silences.py`.
        self.vni = self.port.vni if isinstance(action, Ingress) and not self.port.is_cpu else None
        self.lanes: Lanes | None = None
        if isinstance(action, Ingress) and self.ordered_groups:
            self.lanes = Lanes.of(generation.number, action.port, len(action.shares))

    @property
    def port(self) -> Port:
        """The port of an `Ingress` or a `Deliver`."""
        return self.generation.ports[cast(Ingress | Deliver, self.entry.action).port]

    @property
    def entrance_key(self) -> int | str:
        """The VNI of an `Ingress`, or for a CPU port, which has none, its deployment."""
        return self.generation.routes.deployment if self.vni is None else self.vni

    @property
    def is_open(self) -> bool:
        return self.generation.awake and not self.closed

    @property
    def is_relocating(self) -> bool:
        return self.index in self.generation.routes.relocating

    @property
    def is_last_segment(self) -> bool:
        action = self.entry.action
        return isinstance(action, Run) and action.segment in self.generation.routes.last_segments

    @property
    def may_leave(self) -> bool:
        """Whether it can ask its sources to use other hops. Resumed packets just go on, until they end."""
        return isinstance(self.entry.action, Forward | Run) and not (self.entry.watched or self.entry.turn)

    @property
    def standing_leave(self) -> int:
        return self.leave_serial if self.is_leaving else 0

    @property
    def deferred_s(self) -> float:
        """For how long its generation's segments have run here since it last had nothing deferred."""
        return 0 if self.deferred_from_s is None else max(self.generation.run_s - self.deferred_from_s, 0)

    @property
    def has_input(self) -> bool:
        """Whether packets can still arrive."""
        if isinstance(self.entry.action, Ingress):
            return not self.generation.superseded
        return bool(self.sources)

    @property
    def admits(self) -> bool:
        """Whether its packets start from an endpoint."""
        return isinstance(self.entry.action, Ingress | Resume) and bool(self.generation.routes.ports)

    @property
    def digests(self) -> Sequence[Digests]:
        action = self.entry.action
        return self.generation.digests.get(action.segment, ()) if isinstance(action, Run) else ()

    @property
    def ordered_groups(self) -> tuple[int, ...]:
        """The groups whose packets have a register ahead."""
        return self.generation.routes.ordered_groups.get(self.index, ())

    @property
    def is_moving(self) -> bool:
        """Whether any of its groups awaits a barrier."""
        moving = self.generation.groups.moving
        return bool(moving) and not moving.isdisjoint(self.groups.values())

    def has_a_group(self, test: GroupTest) -> bool:
        """Whether any of its groups passes a test. The test must be the same object at each call."""
        return any(map(test, self.own_groups)) or self._has_a_port_group(test)

    def _has_a_port_group(self, test: GroupTest) -> bool:
        passed = self.generation.groups.to_ports_where(test) if self.port_groups else _NONE
        return bool(passed) and not passed.isdisjoint(self.port_groups)

    def waits(self, group: int) -> bool:
        """Whether a group with no hops buffers its packets."""
        return group in self.groups and self.groups[group].waits

    def drops(self, group: int) -> bool:
        """Whether the leader knew that a group would have no route, so that buffering would be useless."""
        if group == UNRUN:
            return False
        is_withheld = self.generation.routes.is_withheld and isinstance(self.entry.action, Ingress)
        return is_withheld or self.groups[group].drops()

    def lacks_an_invited_endpoint(self, group: int) -> bool:
        return group in self.groups and self.groups[group].lacks_an_invited_endpoint()

    def _takes_packets(self, group: int) -> bool:
        """Whether a group sends packets on, drops them, or is where they are to await an endpoint."""
        return self.has_a_hop(group) or self.drops(group) or self.lacks_an_invited_endpoint(group)

    def has_a_hop(self, group: int) -> bool:
        """Whether a group sends packets on, or will as soon as its barrier has ended or its probe is back."""
        return group in self.groups and not self.is_denied(group) and self.groups[group].has_a_hop()

    def is_denied(self, group: int) -> bool:
        return self.leases is not None and group in self.leases.denied

    def may_send(self, group: int) -> bool:
        """Whether a group has a hop now, and a lease if it needs one.

        A superseded `Ingress` probes no more. If no later one takes its packets, only a denial keeps them.
        """
        if self.is_denied(group) or not self.next_hop(group):
            return False
        return self.leases is None or not self.has_input or self.leases.holds(group)

    def next_hop(self, group: int) -> NextHop | None:
        return self.groups[group].next_hop() if group in self.groups else None

    def ways(self, group: int) -> list[NextHop]:
        return self.groups[group].ways() if group in self.groups else []

    @property
    def refusal(self) -> Refuse:
        """What its sources are to know of it now."""
        action, generation = self.entry.action, self.generation
        has_a_twin = isinstance(action, Run) and action.segment in generation.routes.twinned_segments
        kind = self.has_softened, has_a_twin, self.refuses_for_a_receipt
        return Refuse(generation.number, self.index, self.has_refused, *kind)

    def hops(self) -> tuple[NextHop, ...]:
        """Each distinct hop of every group, once."""
        if self._hops is None:
            self._hops = tuple(dict.fromkeys(chain.from_iterable(map(_hops_of, self.groups.values()))))
        return self._hops

    @property
    def edges_out(self) -> Counter[str]:
        """How many hops it has on each neighbour."""
        if self._edges_out is None:
            self._edges_out = Counter(map(_node_of, self.hops()))
        return self._edges_out

    def neighbours(self) -> tuple[str, ...]:
        return (*self.edges_in, *self.edges_out)

    def live_hops(self) -> Sequence[NextHop]:
        is_any_dead = not self.generation.dead.isdisjoint(self.edges_out)
        return list(filter(self.generation.is_live, self.hops())) if is_any_dead else self.hops()

    def ways_to_switches(self, endpoints: Container[str]) -> list[NextHop]:
        """One live hop for each switch that it may send to."""
        if self._hop_by_node is None:
            self._hop_by_node = dict(zip(map(_node_of, self.hops()), self.hops(), strict=True))
        hops = self._hop_by_node.values()
        return [hop for hop in hops if hop.node not in endpoints and self.generation.is_live(hop)]

    @property
    def has_no_way_on(self) -> bool:
        """Whether it has lost its cells or the hops of all its groups, and could only buffer a packet."""
        if self.duty is Duty.BUFFER:
            return True
        own, has_ports = self.own_groups_on_duty(), self.duty is not Duty.PASS
        if any(map(self._takes_packets, own)) or (has_ports and self._has_a_port_group(_leads_to_its_port)):
            return False
        return bool(own) or (has_ports and self._has_a_port_group(_has_hops))

    def own_groups_on_duty(self) -> list[int]:
        """Those of its `own_groups` that have hops, and that its next packets may take."""
        is_passing = self.duty is Duty.PASS
        return [
            each.number for each in self.own_groups if each.hops and (each.number == TO_STANDBY) == is_passing
        ]

    @property
    def buffers_all(self) -> bool:
        """Whether none of an `Ingress`'s groups would send a packet on, or drop it."""
        return not any(map(self._takes_packets, self.groups))


def _has_hops(group: NextHopGroup) -> bool:
    return bool(group.hops)


def _leads_to_its_port(group: NextHopGroup) -> bool:
    return group.has_a_hop() or group.lacks_an_invited_endpoint()
