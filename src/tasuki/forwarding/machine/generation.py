"""One node's share of one generation, and which of its edges are still open."""

import enum
import math
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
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
    Hop,
    Import,
    Ingress,
    Register,
    Resume,
    Run,
)
from tasuki.forwarding.machine.outbox import Batch
from tasuki.forwarding.marks import Lanes
from tasuki.forwarding.messages import Refuse, Stamp
from tasuki.forwarding.node import NodeRoutes, Phase, Progress
from tasuki.forwarding.packets import Allowance, Runner
from tasuki.p4 import is_added

_NONE: frozenset[Any] = frozenset()


class Recovery(enum.Enum):
    """How far a node has come in getting a lost neighbour back. See `rebinding.py`."""

    DOWN = enum.auto()
    RECALLED = enum.auto()
    PROMISED = enum.auto()


class Digests(Protocol):
    """Those of one kind that a segment has made, by their numbers. None that is withheld can be read."""

    def take_new(self, *, withhold: bool) -> range: ...
    def let_out(self, numbers: range, /) -> None: ...


@dataclass(slots=True)
class Lot:
    """Packets that ran before an export with these stamps. A controller's write has `on_outcome` instead."""

    stamps: dict[str, Stamp]
    pieces: list[Batch]
    on_outcome: Callable[[bool], None] | None = None
    exported_bytes: int = 0
    digests: Sequence[tuple[Digests, range]] = ()
    is_urgent: bool = False
    ticks: int = 0


@dataclass(eq=False, slots=True)
class Gate:
    """Where the packets of an owner's `runs` wait for its standby. See `receipts.py`.

    Packets with stamps up to `left_without_receipt` may have left while it was open, or in an earlier
    generation. `lag_ticks` is how long receipts have lately taken.
    """

    runs: list["Vertex"]
    registers: tuple[str, ...]
    left_without_receipt: dict[str, Stamp]
    receipts: dict[str, Stamp] = field(default_factory=dict)
    unstamped: list[Batch] = field(default_factory=list)
    lots: deque[Lot] = field(default_factory=deque)
    is_open: bool = False
    is_overdue: bool = False
    is_slow: bool = False
    lag_ticks: int = 0
    unstamped_export_bytes: int = 0

    @property
    def has_begun(self) -> bool:
        return self.runs[0].generation.confirmed.issuperset(self.registers)

    def is_ahead(self, register_id: str) -> bool:
        """Whether the standby may lack the writes of a packet that has left."""
        return self.is_open or self.receipts.get(register_id, (0, 0)) < self.left_without_receipt[register_id]


def _registers_of(action: Action, routes: NodeRoutes) -> tuple[Register, ...]:
    match action:
        case Run(segment=segment):
            return routes.bindings[segment].registers
        case Export(registers=registers, witness_of=witness_of):
            return registers + witness_of
        case Import(registers=registers):
            return registers
    return ()


class Vertex:
    """An entry and its state. While `holding`, its packets wait in `held`.

    A `Run` that `lacks_cells` buffers its packets, until it has them or a later generation takes over.
    A resumed one `is_unsorted` until it first lets them go.
    An `Ingress` that `has_backlog` buffers them behind older ones of its port. See `traffic/ports.py`.
    At both ends of a hand-over, `attempt` is the last repetition of it that is over. On a route of register
    writes, `break_before` and `break_after` are the relays between it and the nearest dead link, if any.
    An end of one `is_waking` while a break may be due to its own node's standstill.
    A `Run` also holds packets for want of processor time. `deferred_from_s` is then what its generation's
    `run_s` was at its first turn since.

    `sent_to` and `received_from` have the neighbours with which it has exchanged packets, and `hops_in_use`
    the hop that each ordered group has last chosen. An `Ingress` at a dead end `is_held_back`.
    """

    __slots__ = (
        "attempt",
        "break_after",
        "break_before",
        "bytes_per_s_beyond",
        "closed",
        "deferred_from_s",
        "entry",
        "gate",
        "gated_packets",
        "generation",
        "has_backlog",
        "has_refused",
        "has_softened",
        "held",
        "holding",
        "hops_in_use",
        "index",
        "is_a_dead_end",
        "is_held_back",
        "is_owner",
        "is_unsorted",
        "is_waking",
        "lacks_cells",
        "lanes",
        "received_from",
        "registers",
        "runner",
        "sent_stamps",
        "sent_to",
        "sources",
        "tag",
        "vni",
        "was_broken",
        "whole",
    )

    def __init__(self, generation: "Generation", entry: Entry, index: int, tag: int) -> None:
        self.generation = generation
        self.entry = entry
        self.index = index
        self.tag = tag
        action = entry.action
        self.registers = _registers_of(action, generation.routes)
        self.is_owner = isinstance(action, Run) and not action.standby and bool(self.registers)
        self.sources = list(entry.sources)
        self.runner: Runner | None = None
        self.gate: Gate | None = None
        self.gated_packets = 0
        self.holding = False
        self.is_unsorted = isinstance(action, Run) and action.is_resumed
        self.deferred_from_s: float | None = None
        self.held: deque[Batch] = deque()
        self.lacks_cells = self.has_backlog = False
        self.hops_in_use: dict[int, Hop] = {}
        self.is_a_dead_end = self.is_held_back = False
        self.sent_to: frozenset[str] = _NONE
        self.received_from: frozenset[str] = _NONE
        self.attempt = 0
        self.sent_stamps: tuple[Stamp, ...] = ()
        self.break_before: int | None = None
        self.break_after: int | None = None
        self.bytes_per_s_beyond = math.inf  # Of the slowest link after the next, by the last receipt.
        self.whole = self.was_broken = self.is_waking = False
        self.closed = False
        self.has_refused = self.has_softened = False
        self.vni = self.port.vni if isinstance(action, Ingress) and not self.port.is_cpu else None
        self.lanes: Lanes | None = None
        if isinstance(action, Ingress) and self.ordered_groups:
            self.lanes = Lanes.of(generation.number, action.port, len(action.shares))

    @property
    def port(self) -> Port:
        """That of an `Ingress` or a `Deliver`."""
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
    def is_broken(self) -> bool:
        """Whether register writes that it sends are known not to reach the end of their route."""
        return self.break_after is not None

    @property
    def finds_far_end_gone(self) -> bool:
        """Whether this is one end of a route to a standby, which has broken only near the other end.

        A break at a switch that both routes cross counts too, or one dead relay would stop both holders.
        """
        action = self.entry.action
        reached = self.break_after if isinstance(action, Export) else self.break_before
        if reached is None or not isinstance(action, Export | Import) or self.is_waking:
            return False
        return action.relays is None or reached >= action.relays or reached in action.shared

    @property
    def is_witness(self) -> bool:
        return isinstance(self.entry.action, Export) and bool(self.entry.action.witness_of)

    @property
    def is_deposed(self) -> bool:
        """Whether this is an owner's `Run` whose standby has taken over."""
        action = self.entry.action
        return isinstance(action, Run) and not action.standby and action.segment in self.generation.claimed

    @property
    def segment_to_claim(self) -> int | None:
        """The segment that this entry would run as a standby, until that has been claimed."""
        action = self.entry.action
        if isinstance(action, Run) and action.standby and action.segment not in self.generation.claimed:
            return action.segment
        return None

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
        """Those whose packets have a register ahead."""
        return self.generation.routes.ordered_groups.get(self.index, ())

    def waits(self, group: int) -> bool:
        """Whether a group with no hops buffers its packets."""
        return (self.index, group) in self.generation.routes.waits

    def drops(self, group: int) -> bool:
        """Whether the leader knew that a group would have no route, so that buffering would be in vain."""
        if group == UNRUN:
            return False
        if not (hops := self.entry.groups[group]):
            return not self.waits(group)
        generation = self.generation
        is_invited = any(hop.node in generation.routes.invitations for hop in hops)
        is_unjoined = any(hop.node in generation.unjoined for hop in hops)
        return is_invited and is_unjoined and not any(map(self.is_live, hops))

    def next_hop(self, group: int) -> Hop | None:
        """The first live hop, unless it refuses. It has earlier packets, which a backup's would overtake.

        A soft refusal counts only if some other hop does not refuse. Otherwise to wait would save no packet.
        Nor does it if the hop has a twin: its earlier packets have met every segment, and no wait helps them.

        With a register ahead, a backup is kept for as long as it works. A better hop that has returned could
        be faster, and the packets on the backup would be lost as overtaken.
        """
        if self.is_held_back:
            return None
        live, refused = list(filter(self.is_live, self.entry.groups.get(group, ()))), self.generation.refused
        kept = self.hops_in_use.get(group)
        if kept and kept in live and kept not in refused and kept.node in self.sent_to:
            return kept
        if not live or live[0] not in refused:
            return next(iter(live), None)
        refusal, willing = refused[live[0]], [hop for hop in live if hop not in refused]
        if not refusal.is_soft:
            return None
        if not willing:
            return live[0]
        return willing[0] if refusal.has_a_twin else None

    @property
    def refusal(self) -> Refuse:
        """What its sources are to know of it now."""
        action, generation = self.entry.action, self.generation
        has_a_twin = isinstance(action, Run) and action.segment in generation.routes.twinned_segments
        return Refuse(generation.number, self.index, self.has_refused, self.has_softened, has_a_twin)

    @property
    def hop_for_writes(self) -> Hop | None:
        """Where register writes go on, even if the edge has closed. See `hand_overs.py`."""
        return next(
            (hop for hop in self.entry.groups.get(0, ()) if hop.node not in self.generation.dead), None
        )

    def hops(self) -> list[Hop]:
        """Each distinct hop of every group, once."""
        return list(dict.fromkeys(hop for group in self.entry.groups.values() for hop in group))

    def live_hops(self) -> list[Hop]:
        return list(filter(self.is_live, self.hops()))

    @property
    def has_no_way_on(self) -> bool:
        """Whether it has lost the hops of all its groups, and could only buffer a packet."""
        groups = []
        for group, hops in self.entry.groups.items():
            if hops and (group == TO_STANDBY) == self.is_deposed:
                groups.append(group)
        return bool(groups) and not any(self.next_hop(group) or self.drops(group) for group in groups)

    @property
    def buffers_all(self) -> bool:
        """Whether none of its groups would send a packet on, or drop it."""
        return not any(self.next_hop(group) or self.drops(group) for group in self.entry.groups)

    def is_live(self, hop: Hop) -> bool:
        """Whether this entry may send to a hop now."""
        generation = self.generation
        has_missed_writes = self.entry.watched and hop.node in generation.restored
        return hop.node not in generation.dead and not has_missed_writes


def _stuck_at(vertex: Vertex, group: int) -> tuple[int, int] | None:
    """Names a place of buffered packets for the leader, unless they have a hop and only wait their turn."""
    if group == UNRUN and isinstance(vertex.entry.action, Ingress):
        return (vertex.index, 0) if vertex.buffers_all else None
    return None if vertex.is_open and vertex.next_hop(group) else (vertex.index, group)


class Generation:
    """Nothing is sent to a neighbour in `dead`. Its edges are closed, or only down if it is `recovering`.

    `restored` has each neighbour that has ever come back, with the packets that its link had lost by then.
    `claimed` has the segments whose standby has taken over. `unjoined` has the far end of each link of an
    invited endpoint, until that link first comes up. `broken_hand_overs` has each `Import` whose stream
    from an earlier holder did not arrive whole, and `broken_standby_streams` each one from its owner.
    `refused` has the hops that want no packets for now, with what they have said.
    It `has_invited` if it was committed without some endpoint.
    `ahead` has the stamps that owners have flooded, `announced` those that this node has flooded since its
    routes last changed, and `behind` the registers of which it is the standby and lacks that stamp.
    `gates` are by register, and `senders_of_writes` has the entries of their routes by their next hop.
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
        self.claimed: set[int] = set()
        self.unjoined: set[str] = set()
        self.refused: dict[Hop, Refuse] = {}
        self.inbound = Counter(source for entry in routes.entries for source in entry.sources)
        self.outbound = Counter(hop.node for vertex in self.vertices for hop in vertex.live_hops())
        self.neighbours = sorted({*self.inbound, *self.outbound})
        self.unbound = set(self.neighbours)
        self.unconfirmed = set(self.outbound)
        self.cut: set[str] = set()
        self.awake = self.superseded = self.is_doubted = self.has_invited = False
        self.balance = 0
        self.run_s = self.recent_work_s = 0.0
        self.admitted: Counter[str] = Counter()
        self.net_sent: Counter[str] = Counter()
        self.took_over: set[str] = set()
        self.broken_hand_overs: list[Vertex] = []
        self.broken_standby_streams: list[Vertex] = []
        self.confirmed: set[str] = set()
        self.ahead: dict[str, Stamp] = {}
        self.announced: dict[str, tuple[Stamp, ...]] = {}
        self.behind: frozenset[str] = frozenset()
        self.buffered: set[tuple[int, int]] = set()
        watched = [vertex for vertex in self.vertices if vertex.entry.watched]
        self.senders_of_writes = {hop: vertex for vertex in watched for hop in vertex.hops()}
        self.gates: dict[str, Gate] = {}
        self.predecessor: int | None = None  # The one that was committed just before it.
        self._add_gates(watched)

    def _add_gates(self, watched: list[Vertex]) -> None:
        """Gives one to each segment that this node owns, and of which a tenant's register has a standby."""
        exported: set[str] = set()
        for vertex in watched:
            if isinstance(action := vertex.entry.action, Export) and not action.hand_over:
                exported.update(register.id for register in vertex.registers if not is_added(register.name))
        for run in (vertex for vertex in self.vertices if exported and vertex.is_owner):
            if registers := tuple(register.id for register in run.registers if register.id in exported):
                new = Gate([], registers, dict.fromkeys(registers, (2 * self.number, 0)))
                run.gate = self.gates.get(registers[0], new)
                run.gate.runs.append(run)
                self.gates.update(dict.fromkeys(registers, run.gate))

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
        places = ((self.vertices[index], group) for index, group in self.buffered)
        return Progress(
            self.phase,
            frozenset(self.cut),
            self.balance,
            frozenset(self.took_over),
            frozenset(each.id for vertex in self.vertices if vertex.lacks_cells for each in vertex.registers),
            dict(self.admitted),
            frozenset(filter(None, (_stuck_at(*place) for place in places if not has_successor(place[0])))),
            {neighbour: self.net_sent[neighbour] for neighbour in self.dead},
            {neighbour: lost for neighbour, lost in self.restored.items() if neighbour not in self.dead},
            confirmed=frozenset(self.confirmed),
            ahead=dict(self.ahead),
            behind=self.behind,
        )

    def hand_overs_to_repeat(self) -> list[Vertex]:
        """Those that broke, unless a standby has had its owner's cells since, or it is superseded."""
        if self.superseded:
            return []
        return [v for v in self.broken_hand_overs if any(r.id not in self.confirmed for r in v.registers)]

    def standby_streams_to_follow(self) -> list[Vertex]:
        """Those that broke, unless this standby has taken over since, or it is superseded."""
        if self.superseded:
            return []
        return [
            v for v in self.broken_standby_streams if self.took_over.isdisjoint(r.id for r in v.registers)
        ]

    def streams_to_repeat(self) -> list[Vertex]:
        return [*self.hand_overs_to_repeat(), *self.standby_streams_to_follow()]

    def live_neighbours(self) -> list[str]:
        return [neighbour for neighbour in self.neighbours if neighbour not in self.dead]

    def listeners(self) -> list[str]:
        """The neighbours that may send this generation's packets, and so must hear of commits and claims."""
        return [n for n in self.neighbours if n not in self.dead or self.has_promised(n)]

    def has_promised(self, neighbour: str) -> bool:
        return self.recovering.get(neighbour) is Recovery.PROMISED

    def has_open_edge(self, neighbour: str) -> bool:
        return self.inbound[neighbour] > 0 or self.outbound[neighbour] > 0

    def start_down(self, neighbour: str) -> None:
        """Starts with a neighbour's edges down, because one of the two is invited. Nothing has failed."""
        self.take_down(neighbour)
        self.cut.discard(neighbour)
        self.unjoined.add(neighbour)

    def take_down(self, neighbour: str) -> None:
        """Stops using a neighbour's edges until it is restored. Those of register writes close."""
        self._cut(neighbour, [vertex for vertex in self.vertices if vertex.entry.watched])
        self.recovering[neighbour] = Recovery.DOWN

    def give_up(self, neighbour: str) -> None:
        """Closes every edge to and from a neighbour."""
        self._cut(neighbour, self.vertices)
        self.recovering.pop(neighbour, None)

    def restore(self, neighbour: str, lost_packets: int) -> list[Hop]:
        """Brings a neighbour's edges up again. Gives the far end of each that this node has closed."""
        del self.recovering[neighbour]
        self.dead.remove(neighbour)
        self.restored[neighbour] = lost_packets
        self.unjoined.discard(neighbour)
        if neighbour in self.routes.invitations:
            self.admitted.setdefault(neighbour, 0)
        closed = []
        for vertex in (vertex for vertex in self.vertices if not vertex.entry.watched):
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

    def _cut(self, neighbour: str, closing_on: list[Vertex]) -> None:
        if self.has_open_edge(neighbour):
            self.cut.add(neighbour)
        self.dead.add(neighbour)
        self.unconfirmed.discard(neighbour)
        self.inbound[neighbour] = self.outbound[neighbour] = 0
        for vertex in closing_on:
            vertex.sources = [source for source in vertex.sources if source != neighbour]

    def passing_writes(self) -> set[str]:
        """The neighbours on routes of register writes that have not ended in order, open or not."""
        neighbours: set[str] = set()
        for vertex in self.vertices:
            if vertex.entry.watched and not vertex.whole:
                neighbours.update(vertex.entry.sources, (hop.node for hop in vertex.hops()))
        return neighbours

    def awaited(self) -> Iterator[str]:
        """The neighbours whose silence would hold something up, or hide an owner's death."""
        yield from self.unbound - self.dead
        yield from (neighbour for neighbour, step in self.recovering.items() if step is not Recovery.DOWN)
        if self.superseded or not self.open_vertices:
            yield from self.unconfirmed
            yield from +self.inbound
        elif self.awake:
            yield from (hop.node for hop in self.refused if hop.node not in self.dead)
            if self.is_doubted:
                yield from +self.outbound
        if self.awake and not self.superseded:
            yield from self.passing_writes() - self.dead
