"""One node's share of one generation, and which of its edges are still open."""

import enum
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain

from tasuki.forwarding.entries import (
    UNRUN,
    Ingress,
    NextHop,
)
from tasuki.forwarding.machine.next_hops import GroupTable, NextHopGroup
from tasuki.forwarding.machine.vertex import Digests, Vertex
from tasuki.forwarding.messages import Refuse, StreamMessage
from tasuki.forwarding.node import NodeRoutes, Phase, Progress
from tasuki.forwarding.packets import CopyAllowance, SegmentRunner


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


def _stuck_at(vertex: Vertex, group: int) -> tuple[int, int] | None:
    """Names a place of buffered packets for the leader, unless they have a hop and only wait their turn."""
    if group == UNRUN and isinstance(vertex.entry.action, Ingress):
        return (vertex.index, 0) if vertex.buffers_all else None
    return None if vertex.is_open and vertex.has_a_hop(group) else (vertex.index, group)


class NodeGeneration:
    """Nothing is sent to a neighbour in `dead`. Its edges are closed, or only down if it is `recovering`.

    `restored` has each neighbour that has ever come back, with the packets that its link had lost by then.
    `unjoined` has the far end of each link of an invited endpoint, until that link first comes up. `refused`
    has the hops that want no packets for now, with their `Refuse` messages. `loading` has each neighbour that
    is yet to bind after its outage, with the messages that wait for that.

    `leaves` has each hop that is leaving, with the serial of its `Leave`, or 0 if its link is suspended. This
    node sends nothing to the `vacated_hops`. The dead neighbours in `away` were suspended, and have not
    failed. `outages.py` explains the `order`, and the stages that follow it.

    `senders` has, by neighbour, the entries that have sent it packets. `told_of_passing` has the hops that
    have been sent `Passed` since the last packet left. Only this class changes what the `groups` read.
    """

    def __init__(self, routes: NodeRoutes, first_tag: int) -> None:
        self.routes = routes
        self.number = routes.generation
        self.ports = {port.port: port for port in routes.ports}
        self.demand_by_vni = routes.demand_by_vni()
        self.vertices = [Vertex(self, entry, i, first_tag + i) for i, entry in enumerate(routes.entries)]
        self.runners: dict[int, SegmentRunner] = {}
        self.digests: dict[int, Sequence[Digests]] = {}
        self.allowances = {segment: CopyAllowance(*rates) for segment, rates in routes.allowances.items()}
        self.open_vertices = set(self.vertices)
        self.groups = GroupTable(self)
        self.groups.give_groups_to(self.vertices)
        self.senders: dict[str, set[Vertex]] = {}
        self.told_of_passing: set[NextHop] = set()
        self.dead: set[str] = set()
        self.recovering: dict[str, Recovery] = {}
        self.restored: dict[str, int] = {}
        self.unjoined: set[str] = set()
        self.refused: dict[NextHop, Refuse] = {}
        self.leaves: dict[NextHop, int] = {}
        self.vacated_hops: set[NextHop] = set()
        self.away: set[str] = set()
        self.order = 0
        self.is_sealed = self.is_empty = self.is_unloaded = self.is_mending = False
        self.inbound: Counter[str] = Counter()
        self.outbound: Counter[str] = Counter()
        for vertex in self.vertices:
            self.inbound.update(vertex.edges_in)
            self.outbound.update(vertex.edges_out)
        self.neighbours = sorted({*self.inbound, *self.outbound})
        self.unbound = set(self.neighbours)
        self.loading: dict[str, list[StreamMessage]] = {n: [] for n in self.neighbours if n in routes.loading}
        self.unconfirmed = set(self.outbound)
        self.cut: set[str] = set()
        self.awake = self.superseded = self.is_by_invitation = False
        self.balance = self.copier_exits = 0
        self.run_s = self.recent_work_s = 0.0
        self.admitted: Counter[str] = Counter()
        self.net_sent: Counter[str] = Counter()
        self.received: Counter[str] = Counter()
        self.buffered: set[tuple[int, int]] = set()
        self.streams = [vertex for vertex in self.vertices if vertex.entry.watched]
        self._stream_neighbours = frozenset(each for vertex in self.streams for each in vertex.neighbours())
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

    def listening_sources(self, vertex: Vertex) -> list[str]:
        return sorted(n for n in vertex.edges_in if n not in self.dead or self.has_promised(n))

    def has_promised(self, neighbour: str) -> bool:
        return self.recovering.get(neighbour) is Recovery.PROMISED

    def has_open_edge(self, neighbour: str) -> bool:
        return self.inbound[neighbour] > 0 or self.outbound[neighbour] > 0

    def tag_of(self, hop: NextHop) -> int:
        return self.routes.first_tags[hop.node] + hop.entry

    def dismantle(self) -> None:
        """Its parts point back at it, and would keep the segments' banks until a collection."""
        self.runners.clear()
        self.digests.clear()
        for vertex in self.vertices:
            vertex.gate = None
        for group in self.groups.all:
            group.users.clear()
        for entries in (self.vertices, self.streams, self.senders):
            entries.clear()

    def is_live(self, hop: NextHop) -> bool:
        """Whether packets may be sent to a hop now."""
        return hop.node not in self.dead

    def hops_on(self, neighbour: str) -> list[NextHop]:
        return [hop for hop in self.groups.by_hop if hop.node == neighbour]

    def groups_to(self, neighbour: str) -> list[NextHopGroup]:
        return list(dict.fromkeys(chain.from_iterable(map(self.groups.with_hop, self.hops_on(neighbour)))))

    def note_departure(self, vertex: Vertex, neighbour: str) -> None:
        self.told_of_passing.clear()
        if neighbour not in vertex.sent_to:
            vertex.sent_to |= {neighbour}
            self.senders.setdefault(neighbour, set()).add(vertex)

    def note_refusal(self, hop: NextHop, refusal: Refuse | None) -> None:
        if refusal:
            self.refused[hop] = refusal
        else:
            self.refused.pop(hop, None)
        self.groups.note_change(self.groups.with_hop(hop))

    def forget_refusals(self, neighbour: str) -> None:
        for hop in [hop for hop in self.refused if hop.node == neighbour]:
            self.note_refusal(hop, None)

    def note_leave(self, hop: NextHop, serial: int) -> None:
        self.vacated_hops.discard(hop)
        if serial:
            self._displace(hop, serial)
        else:
            self.leaves.pop(hop, None)
        self.groups.note_change(self.groups.with_hop(hop))

    def note_vacated(self, hop: NextHop) -> None:
        self.vacated_hops.add(hop)
        self.groups.note_change(self.groups.with_hop(hop))

    def _displace(self, hop: NextHop, serial: int) -> None:
        self.leaves[hop] = serial
        for group in self.groups.with_hop(hop):
            group.is_displaced = True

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
        self.forget_refusals(neighbour)
        for hop in self.hops_on(neighbour):
            self._displace(hop, 0)
            self.note_vacated(hop)
        for vertex in self.vertices:
            if neighbour in vertex.edges_in:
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
            vertex.sources.pop(neighbour, None)
        self.recovering.pop(neighbour, None)

    def restore(self, neighbour: str, lost_packets: int) -> Counter[NextHop]:
        """Brings a neighbour's edges up again. Counts, by their far end, those that this node has closed."""
        del self.recovering[neighbour]
        self.dead.remove(neighbour)
        if lost_packets or neighbour not in self.away:
            self.restored[neighbour] = lost_packets
        self.away.discard(neighbour)
        self.unjoined.discard(neighbour)
        if neighbour in self.routes.invitations:
            self.admitted.setdefault(neighbour, 0)
        self.groups.note_change(self.groups_to(neighbour))
        closed: Counter[NextHop] = Counter()
        for vertex in self.vertices:
            if vertex.closed:
                closed.update(vertex.hops() if neighbour in vertex.edges_out else ())
                continue
            if edges_in := vertex.edges_in[neighbour]:
                vertex.sources[neighbour] = edges_in
                self.inbound[neighbour] += edges_in
            if edges_out := vertex.edges_out[neighbour]:
                self.outbound[neighbour] += edges_out
                self.unconfirmed.add(neighbour)
        return Counter({hop: edges for hop, edges in closed.items() if hop.node == neighbour})

    def _cut(self, neighbour: str) -> None:
        if self.has_open_edge(neighbour) and neighbour not in self.away:
            self.cut.add(neighbour)
        self.dead.add(neighbour)
        self.groups.note_change(self.groups_to(neighbour))
        self.loading.pop(neighbour, None)
        self.unconfirmed.discard(neighbour)
        self.inbound[neighbour] = self.outbound[neighbour] = 0

    def awaited(self) -> Iterable[str]:
        """The neighbours whose silence would hold something up, or hide a holder's death."""
        is_wholly_open = (
            self.awake and not self.superseded and 0 < len(self.open_vertices) == len(self.vertices)
        )
        is_unsettled = self.unbound or self.recovering or self.refused or self.order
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
        for vertex in self.vertices if self.awake else ():
            # A stream's messages outlast its edges, and a holder may still be waiting for one.
            if vertex.entry.watched and (self.superseded or not vertex.closed):
                yield from (each for each in vertex.neighbours() if each not in self.recovering)
            elif vertex.entry.turn:  # A port may be waiting for it to close.
                yield from vertex.sources.keys() - self.dead
            elif self.order and vertex.is_leaving:
                yield from vertex.sources.keys() - self.dead - vertex.vacated_by
