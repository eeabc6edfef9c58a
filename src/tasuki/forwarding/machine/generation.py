"""One node's share of one generation, and which of its edges are still open."""

import enum
import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, cast

from tasuki.fabric import Port
from tasuki.forwarding.entries import (
    TO_STANDBY,
    UNRUN,
    Action,
    Deliver,
    Entry,
    Export,
    Forward,
    Hop,
    Import,
    Ingress,
    Register,
    Resume,
    Run,
)
from tasuki.forwarding.machine.outbox import Batch
from tasuki.forwarding.marks import Lanes
from tasuki.forwarding.messages import Refuse, StreamMessage
from tasuki.forwarding.node import NodeRoutes, Phase, Progress
from tasuki.forwarding.packets import NO_TAG, Allowance, Runner
from tasuki.forwarding.terms import Stamp

_NONE: frozenset[Any] = frozenset()
_NO_FLUSHES: Mapping[Hop, int] = {}


class Recovery(enum.Enum):
    """How far a node has come in getting a lost neighbour back. See `rebinding.py`."""

    DOWN = enum.auto()
    RECALLED = enum.auto()
    PROMISED = enum.auto()
    SUSPENDING = enum.auto()
    """This switch has sent `Suspend`, and awaits the answer."""
    AWAY = enum.auto()
    """The neighbour has sent `Suspend`. It is neither dialled nor probed, and will recall this node."""


_AWAITING_AN_ANSWER = (Recovery.RECALLED, Recovery.PROMISED, Recovery.SUSPENDING)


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
class Lot:
    """What has come to a gate before the export with this stamp. `on_outcome` is a controller's.

    Its `followers` are barriers, which go on once it has gone.
    """

    stamp: Stamp
    pieces: list[Batch]
    digests: Sequence[tuple[Digests, range]]
    exported_bytes: int
    on_outcome: Callable[[bool], None] | None
    ticks: int = 0
    followers: list[Callable[[], None]] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Gate:
    """Where the packets of a holder's `runs` wait for a receipt. See `custody/gates.py`.

    `bytes_per_s` is the speed of the slowest link to the follower, and `lag_ticks` how long receipts have
    lately taken.
    """

    runs: list["Vertex"]
    bytes_per_s: float = math.inf
    unstamped: list[Batch] = field(default_factory=list)
    lots: deque[Lot] = field(default_factory=deque)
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

    def __init__(self, generation: "Generation", entry: Entry, index: int, tag: int) -> None:
        self.generation = generation
        self.entry = entry
        self.index = index
        self.tag = tag
        action = entry.action
        self.registers = _registers_of(action, generation.routes)
        self.duty = Duty.RUN
        self.sources = list(entry.sources)
        self.runner: Runner | None = None
        self.holder = NO_TAG
        self.gate: Gate | None = None
        self.gated_packets = 0
        self.holding = False
        self.is_unsorted = isinstance(action, Run) and action.is_resumed
        self.deferred_from_s: float | None = None
        self.held: deque[Batch] = deque()
        self.has_backlog = False
        self.hops_in_use: dict[int, Hop] = {}
        self.moving: frozenset[int] = _NONE
        self.displaced: frozenset[int] = _NONE
        self.is_leaving = self.is_vacated = self.was_vacated = False
        self.has_to_leave = self.is_aside = self.keeps_its_turn = False  # See `custody/switchover.py`.
        self.leave_serial = 0
        self.vacated_by: frozenset[str] = _NONE
        self.is_passed = entry.is_passed
        self.arrivals = 0
        self.is_a_dead_end = self.is_held_back = self.is_handed_on = False
        self.sent_to: frozenset[str] = _NONE
        self.received_from: frozenset[str] = _NONE
        self.flushes: Mapping[Hop, int] = _NO_FLUSHES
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
        """Whether a group sends packets on, or will as soon as its barrier has ended."""
        return group in self.moving or bool(self.next_hop(group))

    def next_hop(self, group: int) -> Hop | None:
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

    def ways(self, group: int) -> list[Hop]:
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

    def kept_backup(self, group: int) -> Hop | None:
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

    def hops(self) -> list[Hop]:
        """Each distinct hop of every group, once."""
        return list(dict.fromkeys(hop for group in self.entry.groups.values() for hop in group))

    def neighbours(self) -> tuple[str, ...]:
        return (*self.entry.sources, *(hop.node for hop in self.hops()))

    def live_hops(self) -> list[Hop]:
        return list(filter(self.is_live, self.hops()))

    @property
    def has_no_way_on(self) -> bool:
        """Whether it has lost its cells or the hops of all its groups, and could only buffer a packet."""
        if self.duty is Duty.BUFFER:
            return True
        groups = []
        for group, hops in self.entry.groups.items():
            if hops and (group == TO_STANDBY) == (self.duty is Duty.PASS):
                groups.append(group)
        return bool(groups) and not any(map(self._takes_packets, groups))

    @property
    def buffers_all(self) -> bool:
        """Whether none of its groups would send a packet on, or drop it."""
        return not any(map(self._takes_packets, self.entry.groups))

    def is_live(self, hop: Hop) -> bool:
        """Whether this entry may send to a hop now."""
        return hop.node not in self.generation.dead


def _stuck_at(vertex: Vertex, group: int) -> tuple[int, int] | None:
    """Names a place of buffered packets for the leader, unless they have a hop and only wait their turn."""
    if group == UNRUN and isinstance(vertex.entry.action, Ingress):
        return (vertex.index, 0) if vertex.buffers_all else None
    return None if vertex.is_open and vertex.has_a_hop(group) else (vertex.index, group)


class Generation:
    """Nothing is sent to a neighbour in `dead`. Its edges are closed, or only down if it is `recovering`.

    `restored` has each neighbour that has ever come back, with the packets that its link had lost by then.
    `unjoined` has the far end of each link of an invited endpoint, until that link first comes up. `refused`
    has the hops that want no packets for now, with their `Refuse` messages. `loading` has each neighbour that
    is yet to bind after its outage, with the messages that wait for that.

    `leaves` has each hop that is leaving, with the serial of its `Leave`, or 0 if its link is suspended. This
    node sends nothing to the `vacated_hops`. The dead neighbours in `away` were suspended, and have not
    failed. `outages.py` explains the `order`, and the stages that follow it.
    """

    def __init__(self, routes: NodeRoutes, first_tag: int) -> None:
        self.routes = routes
        self.number = routes.generation
        self.vertices = [Vertex(self, entry, i, first_tag + i) for i, entry in enumerate(routes.entries)]
        self.runners: dict[int, Runner] = {}
        self.digests: dict[int, Sequence[Digests]] = {}
        self.allowances = {segment: Allowance(*rates) for segment, rates in routes.allowances.items()}
        self.open_vertices = len(self.vertices)
        self.dead: set[str] = set()
        self.recovering: dict[str, Recovery] = {}
        self.restored: dict[str, int] = {}
        self.unjoined: set[str] = set()
        self.refused: dict[Hop, Refuse] = {}
        self.leaves: dict[Hop, int] = {}
        self.vacated_hops: set[Hop] = set()
        self.away: set[str] = set()
        self.order = 0
        self.is_sealed = self.is_empty = self.is_unloaded = self.is_mending = False
        self.inbound = Counter(source for entry in routes.entries for source in entry.sources)
        self.outbound = Counter(hop.node for vertex in self.vertices for hop in vertex.live_hops())
        self.neighbours = sorted({*self.inbound, *self.outbound})
        self.unbound = set(self.neighbours)
        self.loading: dict[str, list[StreamMessage]] = {n: [] for n in self.neighbours if n in routes.loading}
        self.unconfirmed = set(self.outbound)
        self.cut: set[str] = set()
        self.awake = self.superseded = self.is_doubted = self.is_by_invitation = False
        self.balance = self.copier_exits = 0
        self.run_s = self.recent_work_s = 0.0
        self.admitted: Counter[str] = Counter()
        self.net_sent: Counter[str] = Counter()
        self.received: Counter[str] = Counter()
        self.buffered: set[tuple[int, int]] = set()
        streams = (vertex for vertex in self.vertices if vertex.entry.watched)
        self._stream_neighbours = frozenset(each for vertex in streams for each in vertex.neighbours())
        self._has_turns = any(entry.turn for entry in routes.entries)
        self._faultless = Progress(Phase.INSTALLED)

    @property
    def phase(self) -> Phase:
        if not self.awake:
            return Phase.INSTALLED if self.unbound else Phase.READY
        if self.vertices and not (self.open_vertices or self.unconfirmed or self.buffered):
            return Phase.CLOSED
        if self.superseded:
            return Phase.SUPERSEDED if self.vertices else Phase.CLOSED
        return Phase.AWAKE

    def progress(self, has_successor: Callable[[Vertex], bool]) -> Progress:
        """The packets of an `Ingress` that `has_successor` need no leader, and are not reported."""
        if not (self.dead or self.cut or self.restored or self.buffered or self.is_empty or self.is_mending):
            return self._faultless_progress()
        failed = self.failed
        places = ((self.vertices[index], group) for index, group in self.buffered)
        return Progress(
            self.phase,
            frozenset(self.cut),
            self.balance,
            admitted=dict(self.admitted),
            buffered=frozenset(
                filter(None, (_stuck_at(*place) for place in places if not has_successor(place[0])))
            ),
            severed={neighbour: self.net_sent[neighbour] for neighbour in failed},
            restored={each: lost for each, lost in self.restored.items() if each not in failed},
            copier_exits=self.copier_exits,
            received_from_severed={neighbour: self.received[neighbour] for neighbour in failed},
            left_for=self.order if self.is_empty else 0,
            is_unloaded=self.is_unloaded,
            is_mending=self.is_mending,
            away={neighbour: self.net_sent[neighbour] for neighbour in self.away},
        )

    @property
    def failed(self) -> set[str]:
        return self.dead - self.away

    def _faultless_progress(self) -> Progress:
        """Gives the very same object until it changes. A spine may hold hundreds of idle generations."""
        last, admitted = self._faultless, dict(self.admitted)
        present = self.phase, self.balance, admitted, self.copier_exits
        if (last.phase, last.balance, last.admitted, last.copier_exits) != present:
            self._faultless = Progress(
                self.phase, balance=self.balance, admitted=admitted, copier_exits=self.copier_exits
            )
        return self._faultless

    def live_neighbours(self) -> list[str]:
        return [neighbour for neighbour in self.neighbours if neighbour not in self.dead]

    def listeners(self) -> list[str]:
        """The neighbours that may send this generation's packets, and so must hear of commits."""
        return [n for n in self.neighbours if n not in self.dead or self.has_promised(n)]

    def has_promised(self, neighbour: str) -> bool:
        return self.recovering.get(neighbour) is Recovery.PROMISED

    def has_open_edge(self, neighbour: str) -> bool:
        return self.inbound[neighbour] > 0 or self.outbound[neighbour] > 0

    def hops_on(self, neighbour: str) -> list[Hop]:
        hops = (hop for vertex in self.vertices for hop in vertex.hops() if hop.node == neighbour)
        return list(dict.fromkeys(hops))

    def note_leave(self, hop: Hop, serial: int) -> None:
        self.vacated_hops.discard(hop)
        if serial:
            self._displace(hop, serial)
        else:
            self.leaves.pop(hop, None)

    def _displace(self, hop: Hop, serial: int) -> None:
        self.leaves[hop] = serial
        for vertex in self.vertices:
            if groups := [group for group, hops in vertex.entry.groups.items() if hop in hops]:
                vertex.displaced = vertex.displaced.union(groups)

    def await_answers_from(self, neighbour: str) -> None:
        """What a source has said on an earlier session binds it no more."""
        for vertex in self.vertices:
            if neighbour in vertex.vacated_by:
                vertex.vacated_by -= {neighbour}

    def suspend(self, neighbour: str, recovery: Recovery) -> None:
        """Takes a neighbour's edges down with no failure. They count as leaving and vacated until rebound."""
        if neighbour not in self.dead:
            self.away.add(neighbour)
        self._cut(neighbour)
        self.recovering[neighbour] = recovery
        if recovery is Recovery.SUSPENDING:
            self.unconfirmed.add(neighbour)
        self.refused = {hop: word for hop, word in self.refused.items() if hop.node != neighbour}
        for hop in self.hops_on(neighbour):
            self._displace(hop, 0)
            self.vacated_hops.add(hop)
        for vertex in self.vertices:
            if neighbour in vertex.entry.sources:
                vertex.vacated_by |= {neighbour}

    def start_down(self, neighbour: str) -> None:
        """Starts with a neighbour's edges down, because one of the two is invited. Nothing has failed."""
        self.take_down(neighbour)
        self.cut.discard(neighbour)
        self.unjoined.add(neighbour)

    def take_down(self, neighbour: str) -> None:
        """Stops using a neighbour's edges until it is restored."""
        self._cut(neighbour)
        self.recovering[neighbour] = Recovery.DOWN

    def give_up(self, neighbour: str) -> None:
        """Closes every edge to and from a neighbour."""
        self._cut(neighbour)
        for vertex in self.vertices:
            vertex.sources = [source for source in vertex.sources if source != neighbour]
        self.recovering.pop(neighbour, None)

    def restore(self, neighbour: str, lost_packets: int) -> list[Hop]:
        """Brings a neighbour's edges up again. Gives the far end of each that this node has closed."""
        del self.recovering[neighbour]
        self.dead.remove(neighbour)
        if lost_packets or neighbour not in self.away:
            self.restored[neighbour] = lost_packets
        self.away.discard(neighbour)
        self.unjoined.discard(neighbour)
        if neighbour in self.routes.invitations:
            self.admitted.setdefault(neighbour, 0)
        closed = []
        for vertex in self.vertices:
            if not vertex.closed:
                edges_in = vertex.entry.sources.count(neighbour)
                vertex.sources = [s for s in vertex.sources if s != neighbour] + [neighbour] * edges_in
                self.inbound[neighbour] += edges_in
            for hop in (hop for hop in vertex.hops() if hop.node == neighbour):
                if vertex.closed:
                    closed.append(hop)
                else:
                    self.outbound[neighbour] += 1
                    self.unconfirmed.add(neighbour)
        return closed

    def _cut(self, neighbour: str) -> None:
        if self.has_open_edge(neighbour) and neighbour not in self.away:
            self.cut.add(neighbour)
        self.dead.add(neighbour)
        self.loading.pop(neighbour, None)
        self.unconfirmed.discard(neighbour)
        self.inbound[neighbour] = self.outbound[neighbour] = 0

    def awaited(self) -> Iterable[str]:
        """The neighbours whose silence would hold something up, or hide a holder's death."""
        is_wholly_open = self.awake and not self.superseded and 0 < self.open_vertices == len(self.vertices)
        is_unsettled = self.unbound or self.recovering or self.refused or self.is_doubted or self.order
        if is_wholly_open and not (is_unsettled or self._has_turns):
            # This is the case for all but a few of the hundreds of generations on a spine.
            return self._stream_neighbours
        return self._awaited_amid_changes()

    def _awaited_amid_changes(self) -> Iterator[str]:
        yield from self.unbound.difference(self.dead, self.loading)
        yield from (neighbour for neighbour, step in self.recovering.items() if step in _AWAITING_AN_ANSWER)
        if self.superseded or not self.open_vertices:
            yield from self.unconfirmed
            yield from +self.inbound
        elif self.awake:
            yield from (hop.node for hop in self.refused if hop.node not in self.dead)
            if self.is_doubted:
                yield from +self.outbound
        for vertex in self.vertices if self.awake else ():
            # A stream's messages outlast its edges, and a holder may still be waiting for one.
            if vertex.entry.watched and (self.superseded or not vertex.closed):
                yield from (each for each in vertex.neighbours() if each not in self.recovering)
            elif vertex.entry.turn:  # A port may be waiting for it to close.
                yield from set(vertex.sources) - self.dead
            elif self.order and vertex.is_leaving:
                yield from set(vertex.sources) - self.dead - vertex.vacated_by
