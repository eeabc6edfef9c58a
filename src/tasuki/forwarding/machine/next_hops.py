"""A generation's next-hop groups on one node, and the hop that each takes.

**Entries share their groups to ports.** A last segment has an entry for each port, and each entry has a group
for each port, but few of those groups differ. Equal ones are one `NextHopGroup`, as in a switch's group
table. It has one hop in use and moves behind one barrier, as if its entries sent their packets to it over a
link inside the node. So news of a hop costs time with the ports, and not with their square.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import chain
from typing import TYPE_CHECKING

from tasuki.forwarding.entries import TO_STANDBY, NextHop, Run
from tasuki.forwarding.packets import SharedExit
from tasuki.p4 import PASS_PORT

if TYPE_CHECKING:
    from tasuki.forwarding.machine.generation import NodeGeneration
    from tasuki.forwarding.machine.vertex import Vertex

GroupTest = Callable[["NextHopGroup"], bool]


class NextHopGroup:
    """A next hop and its backups. Its `users` are the entries that have it, all under the same `number`.

    It `is_ordered` if its packets have a register ahead, and `waits` if it buffers them although it has no
    hops. It `is_displaced` if it has a leaving hop, or has yet to return to one. Its moves are then planned.
    It `is_vacated` once its open users are. See `leaving.py`. At a dead end, a port's group `is_held_back`.
    """

    __slots__ = (
        "exit",
        "generation",
        "hop_in_use",
        "hops",
        "index",
        "is_displaced",
        "is_held_back",
        "is_ordered",
        "is_vacated",
        "number",
        "users",
        "waits",
    )

    def __init__(
        self, generation: "NodeGeneration", index: int, number: int, hops: tuple[NextHop, ...]
    ) -> None:
        self.generation, self.index, self.number, self.hops = generation, index, number, hops
        self.users: list[Vertex] = []
        self.hop_in_use: NextHop | None = None
        self.exit: SharedExit | None = None  # Of a group to a port: see `GroupTable.unrouted_of`.
        self.is_ordered = self.waits = self.is_displaced = self.is_vacated = self.is_held_back = False

    @property
    def is_open(self) -> bool:
        return self.generation.awake and not self.generation.open_vertices.isdisjoint(self.users)

    @property
    def is_moving(self) -> bool:
        """Whether it awaits a barrier, to leave its hop in use. See `barriers.py`."""
        return self in self.generation.groups.moving

    def use(self, hop: NextHop | None) -> None:
        if hop != self.hop_in_use:
            self.hop_in_use = hop
            self.generation.groups.note_change([self])

    def has_sent_to(self, hop: NextHop) -> bool:
        """Whether a hop lives, and may have had this group's packets."""
        senders = self.generation.senders.get(hop.node)
        return senders is not None and self.generation.is_live(hop) and not senders.isdisjoint(self.users)

    def drops(self) -> bool:
        """Whether the leader knew that it would have no route, so that buffering would be useless."""
        if not self.hops:
            return not self.waits
        gone = self.generation.routes.gone_endpoints
        return any(hop.node in gone for hop in self.hops) and self.lacks_an_invited_endpoint()

    def lacks_an_invited_endpoint(self) -> bool:
        """Whether it has no live hop, and leads to a silent endpoint that has yet to join."""
        generation = self.generation
        is_invited = any(hop.node in generation.routes.invitations for hop in self.hops)
        is_unjoined = any(hop.node in generation.unjoined for hop in self.hops)
        return is_invited and is_unjoined and not any(map(generation.is_live, self.hops))

    def has_a_hop(self) -> bool:
        """Whether it sends packets on, or will as soon as its barrier has ended."""
        return self.is_moving or bool(self.next_hop())

    def next_hop(self) -> NextHop | None:
        """The first of its `ways`, unless that refuses. A backup's packets would overtake earlier ones there.

        A soft refusal counts only if some other hop does not refuse, since waiting would otherwise save no
        packet. It also does not count if the hop has a twin: its earlier packets have run every segment, and
        no wait helps them.

        With a register ahead, a backup is kept while it lives. A better hop that has returned may be faster,
        and the packets on the backup would be lost as overtaken. See `waits.py` for a backup that refuses.
        """
        if self.is_held_back or self.is_moving:
            return None
        live, refused = self.ways(), self.generation.refused
        if (kept := self.kept_backup()) is not None:
            return None if kept in refused else kept
        if not live or live[0] not in refused:
            return next(iter(live), None)
        refusal, willing = refused[live[0]], [hop for hop in live if hop not in refused]
        if not refusal.is_soft:
            return None
        if not willing:
            return live[0]
        return willing[0] if refusal.has_a_twin else None

    def ways(self) -> list[NextHop]:
        """Its live hops that are not leaving, or as a last resort one that is, and is not vacated."""
        generation = self.generation
        live = list(filter(generation.is_live, self.hops))
        if not generation.leaves:
            return live
        staying = [hop for hop in live if hop not in generation.leaves]
        if self.is_vacated or (staying and staying[0] not in generation.refused):
            return staying
        last_resorts = [hop for hop in live if hop not in staying and hop not in generation.vacated_hops]
        if (used := self.hop_in_use) and used in last_resorts:
            return staying if staying and used in generation.refused else [used]
        return staying or last_resorts[:1]

    def kept_backup(self) -> NextHop | None:
        """The backup that a failure has left an ordered group on, if it lives and so does a better hop."""
        kept = self.hop_in_use if self.is_ordered and not self.is_displaced else None
        if kept is None or not self.has_sent_to(kept):
            return None
        return kept if kept != next(filter(self.generation.is_live, self.hops)) else None


class GroupTable:
    """All the groups of a generation's entries on a node. Those in `moving` await a barrier.

    What is worked out about a group to a port is kept, so whoever changes anything that a group reads must
    call `note_change`.
    """

    def __init__(self, generation: "NodeGeneration") -> None:
        self.all: list[NextHopGroup] = []
        self.by_hop: dict[NextHop, list[NextHopGroup]] = {}
        self.moving: set[NextHopGroup] = set()
        self._generation = generation
        self._to_ports: set[NextHopGroup] = set()
        self._unrouted: set[NextHopGroup] = set()
        # For each test, the groups to ports that passed it, and those that have changed since.
        self._results: dict[GroupTest, tuple[set[NextHopGroup], set[NextHopGroup]]] = {}

    def give_groups_to(self, vertices: Iterable["Vertex"]) -> None:
        waiting: defaultdict[int, set[int]] = defaultdict(set)
        for index, number in self._generation.routes.waits:
            waiting[index].add(number)
        # By segment, and then by port, hops and whether it waits.
        shared: defaultdict[int, dict[tuple[int, tuple[NextHop, ...], bool], NextHopGroup]] = defaultdict(
            dict
        )
        for vertex in vertices:
            waits, own = waiting.get(vertex.index, ()), vertex.entry.groups
            if isinstance(run := vertex.entry.action, Run) and vertex.is_last_segment:
                to_ports = dict(own)
                private = dict.fromkeys((*vertex.ordered_groups, PASS_PORT, TO_STANDBY))
                own = {number: to_ports.pop(number) for number in private if number in to_ports}
                vertex.port_groups = self._share(shared[run.segment], to_ports, waits)
                vertex.groups = dict(zip(to_ports, vertex.port_groups, strict=True))
            for number, hops in own.items():
                group = vertex.groups[number] = self._add(number, hops, waits=number in waits)
                group.is_ordered = number in vertex.ordered_groups
                vertex.own_groups += (group,)
            for group in vertex.groups.values():
                group.users.append(vertex)
        self._unrouted = set(self._to_ports)

    def _share(
        self,
        known: dict[tuple[int, tuple[NextHop, ...], bool], NextHopGroup],
        to_ports: Mapping[int, tuple[NextHop, ...]],
        waits: Collection[int],
    ) -> tuple[NextHopGroup, ...]:
        groups = []
        for number, hops in to_ports.items():
            if (group := known.get(key := (number, hops, number in waits))) is None:
                group = known[key] = self._add(number, hops, waits=number in waits)
                self._to_ports.add(group)
            groups.append(group)
        return tuple(groups)

    def _add(self, number: int, hops: tuple[NextHop, ...], *, waits: bool) -> NextHopGroup:
        group = NextHopGroup(self._generation, len(self.all), number, hops)
        group.waits = waits
        self.all.append(group)
        for hop in dict.fromkeys(hops):
            self.by_hop.setdefault(hop, []).append(group)
        return group

    def with_hop(self, hop: NextHop) -> list[NextHopGroup]:
        return self.by_hop.get(hop, [])

    def note_change(self, groups: Iterable[NextHopGroup]) -> None:
        if self._to_ports and (changed := self._to_ports.intersection(groups)):
            self._unrouted |= changed
            for _, untested in self._results.values():
                untested |= changed

    def to_ports_where(self, test: GroupTest) -> set[NextHopGroup]:
        """Returns the groups to ports that pass a test. It is run again only on those that have changed."""
        if test not in self._results:
            self._results[test] = set(), set(self._to_ports)
        passed, untested = self._results[test]
        if untested:
            passed -= untested
            passed.update(filter(test, untested))
            untested.clear()
        return passed

    def unrouted_of(self, vertex: "Vertex") -> set[NextHopGroup]:
        """Returns an entry's groups to ports that have changed since their `exit` was set."""
        return self._unrouted.intersection(vertex.port_groups) if self._unrouted else set()

    def set_exit(self, group: NextHopGroup, exit_: SharedExit) -> None:
        group.exit = exit_
        self._unrouted.discard(group)


def users_of(groups: Iterable[NextHopGroup]) -> list["Vertex"]:
    return list(dict.fromkeys(chain.from_iterable(group.users for group in groups)))


def in_order(groups: Iterable[NextHopGroup]) -> list[NextHopGroup]:
    """Sorts a set of one generation's groups, so that a simulation replays exactly."""
    return sorted(groups, key=lambda group: group.index)
