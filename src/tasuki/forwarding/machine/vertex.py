"""One route entry on a node: its state, and the hop that each of its groups takes."""

import enum
import math
from collections import deque
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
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
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.marks import Lanes
from tasuki.forwarding.messages import Refuse
from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.packets import NO_TAG, SegmentRunner
from tasuki.forwarding.terms import Stamp

if TYPE_CHECKING:
    from tasuki.forwarding.machine.generation import NodeGeneration

_NONE: frozenset[Any] = frozenset()
_NO_FLUSHES: Mapping[NextHop, int] = {}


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

    Its `followers` are barriers, which go on once it has gone.
    """

    stamp: Stamp
    pieces: list[PacketBatch]
    digests: Sequence[tuple[Digests, range]]
    exported_bytes: int
    on_outcome: Callable[[bool], None] | None
    ticks: int = 0
    followers: list[Callable[[], None]] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Gate:
    """Where the packets of a holder's `runs` wait for a receipt. See `registers/gates.py`.

    `bytes_per_s` is the speed of the slowest link to the follower, and `lag_ticks` how long receipts have
    lately taken.
    """

    runs: list["Vertex"]
    bytes_per_s: float = math.inf
    unstamped: list[PacketBatch] = field(default_factory=list)
    lots: deque[GateLot] = field(default_factory=deque)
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

    `sent_to` and `received_from` have the neighbours with which it has exchanged packets, and `hops_in_use`
    the hop that each group has last chosen. The groups in `moving` await a barrier, and an entry `is_passed`
    from when later packets may pass its own until it gets more. See `barriers.py`. An `Ingress` at a dead end
    `is_held_back`. A `Run` that `is_handed_on` leaves its packets to a later generation. See `waits.py`.

    `flushes` has the last `Flush.missed` of each edge that leads here, and `flushed_for` the last that has
    come by all of them. `waited_s` is the age of the last packets of an entry that `is_relocating`.

    `vacated_by` has the sources that have answered its `Leave`, or are suspended. The groups in `displaced`
    have a leaving hop, or have yet to return to one. Their moves are planned. An entry that `was_vacated`
    since it began to leave gets no packet, although its sources may have to say so again. See `leaving.py`.
    """

    __slots__ = (
        "arrivals",
        "closed",
        "deferred_from_s",
        "displaced",
        "duty",
        "entry",
        "flushed_for",
        "flushes",
        "gate",
        "gated_packets",
        "generation",
        "has_backlog",
        "has_heard_of_silence",
        "has_refused",
        "has_softened",
        "has_to_leave",
        "has_told_of_silence",
        "held",
        "holder",
        "holding",
        "hops_in_use",
        "index",
        "is_a_dead_end",
        "is_aside",
        "is_handed_on",
        "is_held_back",
        "is_leaving",
        "is_passed",
        "is_unsorted",
        "is_vacated",
        "keeps_its_turn",
        "lanes",
        "leases",
        "leave_serial",
        "moving",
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
        self.sources = list(entry.sources)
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
        self.hops_in_use: dict[int, NextHop] = {}
        self.moving: frozenset[int] = _NONE
        self.displaced: frozenset[int] = _NONE
        self.is_leaving = self.is_vacated = self.was_vacated = False
        self.has_to_leave = self.is_aside = self.keeps_its_turn = False  # See `registers/switchover.py`.
        self.leave_serial = 0
        self.vacated_by: frozenset[str] = _NONE
        self.is_passed = entry.is_passed
        self.arrivals = 0
        self.is_a_dead_end = self.is_held_back = self.is_handed_on = False
        self.sent_to: frozenset[str] = _NONE
        self.received_from: frozenset[str] = _NONE
        self.flushes: Mapping[NextHop, int] = _NO_FLUSHES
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
        number = cast(Ingress | Deliver, self.entry.action).port
        return next(port for port in self.generation.routes.ports if port.port == number)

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

    def waits(self, group: int) -> bool:
        """Whether a group with no hops buffers its packets."""
        return (self.index, group) in self.generation.routes.waits

    def drops(self, group: int) -> bool:
        """Whether the leader knew that a group would have no route, so that buffering would be useless."""
        if group == UNRUN:
            return False
        if self.generation.routes.is_withheld and isinstance(self.entry.action, Ingress):
            return True
        if not (hops := self.entry.groups[group]):
            return not self.waits(group)
        gone = self.generation.routes.gone_endpoints
        return self.lacks_an_invited_endpoint(group) and any(hop.node in gone for hop in hops)

    def lacks_an_invited_endpoint(self, group: int) -> bool:
        """Whether a group has no live hop, and leads to a silent endpoint that has yet to join."""
        generation, hops = self.generation, self.entry.groups.get(group, ())
        is_invited = any(hop.node in generation.routes.invitations for hop in hops)
        is_unjoined = any(hop.node in generation.unjoined for hop in hops)
        return is_invited and is_unjoined and not any(map(self.is_live, hops))

    def _takes_packets(self, group: int) -> bool:
        """Whether a group sends packets on, drops them, or is where they are to await an endpoint."""
        return self.has_a_hop(group) or self.drops(group) or self.lacks_an_invited_endpoint(group)

    def has_a_hop(self, group: int) -> bool:
        """Whether a group sends packets on, or will as soon as its barrier has ended or its probe is back."""
        return not self.is_denied(group) and (group in self.moving or bool(self.next_hop(group)))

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
        """The first of its `ways`, unless that refuses. A backup's packets would overtake earlier ones there.

        A soft refusal counts only if some other hop does not refuse, since waiting would otherwise save no
        packet. It also does not count if the hop has a twin: its earlier packets have run every segment, and
        no wait helps them.

        With a register ahead, a backup is kept while it lives. A better hop that has returned may be faster,
        and the packets on the backup would be lost as overtaken. See `waits.py` for a backup that refuses.
        """
        if self.is_held_back or group in self.moving:
            return None
        live, refused = self.ways(group), self.generation.refused
        if (kept := self.kept_backup(group)) is not None:
            return None if kept in refused else kept
        if not live or live[0] not in refused:
            return next(iter(live), None)
        refusal, willing = refused[live[0]], [hop for hop in live if hop not in refused]
        if not refusal.is_soft:
            return None
        if not willing:
            return live[0]
        return willing[0] if refusal.has_a_twin else None

    def ways(self, group: int) -> list[NextHop]:
        """A group's live hops that are not leaving, or as a last resort one that is, and is not vacated."""
        generation = self.generation
        live = list(filter(self.is_live, self.entry.groups.get(group, ())))
        if not generation.leaves:
            return live
        staying = [hop for hop in live if hop not in generation.leaves]
        if self.is_vacated or (staying and staying[0] not in generation.refused):
            return staying
        last_resorts = [hop for hop in live if hop not in staying and hop not in generation.vacated_hops]
        if (used := self.hops_in_use.get(group)) in last_resorts:
            return staying if staying and used in generation.refused else [used]
        return staying or last_resorts[:1]

    def kept_backup(self, group: int) -> NextHop | None:
        """The backup that a failure has left an ordered group on, if it lives and so does a better hop."""
        is_keeping = group in self.ordered_groups and group not in self.displaced
        kept = self.hops_in_use.get(group) if is_keeping else None
        if kept is None or kept.node not in self.sent_to or not self.is_live(kept):
            return None
        return kept if kept != next(filter(self.is_live, self.entry.groups[group])) else None

    @property
    def refusal(self) -> Refuse:
        """What its sources are to know of it now."""
        action, generation = self.entry.action, self.generation
        has_a_twin = isinstance(action, Run) and action.segment in generation.routes.twinned_segments
        kind = self.has_softened, has_a_twin, self.refuses_for_a_receipt
        return Refuse(generation.number, self.index, self.has_refused, *kind)

    def hops(self) -> list[NextHop]:
        """Each distinct hop of every group, once."""
        return list(dict.fromkeys(hop for group in self.entry.groups.values() for hop in group))

    def neighbours(self) -> tuple[str, ...]:
        return (*self.entry.sources, *(hop.node for hop in self.hops()))

    def live_hops(self) -> list[NextHop]:
        return list(filter(self.is_live, self.hops()))

    def ways_to_switches(self, endpoints: Container[str]) -> list[NextHop]:
        """One live hop for each switch that it may send to."""
        return list({hop.node: hop for hop in self.live_hops() if hop.node not in endpoints}.values())

    @property
    def has_no_way_on(self) -> bool:
        """Whether it has lost its cells or the hops of all its groups, and could only buffer a packet."""
        if self.duty is Duty.BUFFER:
            return True
        groups = self.groups_on_duty()
        return bool(groups) and not any(map(self._takes_packets, groups))

    def groups_on_duty(self) -> list[int]:
        """The groups with hops that its next packets may take."""
        is_passing, groups = self.duty is Duty.PASS, self.entry.groups
        return [group for group, hops in groups.items() if hops and (group == TO_STANDBY) == is_passing]

    @property
    def buffers_all(self) -> bool:
        """Whether none of its groups would send a packet on, or drop it."""
        return not any(map(self._takes_packets, self.entry.groups))

    def is_live(self, hop: NextHop) -> bool:
        """Whether this entry may send to a hop now."""
        return hop.node not in self.generation.dead
