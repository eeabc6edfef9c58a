"""Route entries: the vertices of the acyclic graph that a generation's packets follow."""

from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from tasuki.forwarding.pages import Shape
from tasuki.p4 import PASS_PORT

TO_STANDBY = 0xFFFF
"""The next-hop group by which an owner's `Run` passes packets on, unrun, once its standby has taken over."""
UNRUN = 0xFFFE
"""The group at which a `Run` buffers its packets, unrun, if its registers' cells have not reached it."""
BY_GROUP = -1


@dataclass(frozen=True, slots=True)
class Register:
    """A register array, as one version declares it. `id` names its contents, which last through edits.

    `writes_per_packet` bounds how many cells one packet can change. `presets` is a digest of its presets, if
    it has any.
    """

    id: str
    name: str
    width_bits: int
    size: int
    writes_per_packet: int = field(default=1, compare=False)
    is_signed: bool = field(default=False, compare=False)
    presets: str = ""

    @property
    def shape(self) -> Shape:
        return Shape(self.width_bits, self.size, self.is_signed)


Rank = tuple[int, ...]
"""Where packets that a switch had buffered belong among the others. It is empty for all other packets.

It starts with the generation that they entered, and goes on with how far they still had to go.
"""


# Entries are msgspec structs because there are very many, and their union crosses the wire.
class Hop(msgspec.Struct, frozen=True, array_like=True):
    """An entry on a neighbour, by its index among that node's entries of the same generation."""

    node: str
    entry: int


class _Action(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Ingress(_Action, frozen=True):
    """On an endpoint: takes a port's packets, and gives each flow group i with probability shares[i]."""

    port: int
    shares: tuple[float, ...]


class Forward(_Action, frozen=True):
    """Passes packets, or register writes, along group 0."""


class Run(_Action, frozen=True):
    """Runs a segment as if the packet came in on `in_port`, and takes the group of its output port.

    Each pass through the program has entries of its own, so the graph stays acyclic and counts the passes.
    """

    segment: int
    in_port: int = 0
    standby: bool = False
    earlier_passes: int = 0
    rank: Rank = ()


class Deliver(_Action, frozen=True):
    """On an endpoint: hands the packet to a port's host."""

    port: int
    rank: Rank = ()


class Resume(_Action, frozen=True):
    """Passes along group 0 the packets that are buffered here, at a group of an older generation's entry.

    With no group, nothing can finish them. Their flow may have a path, so they count as `switch_failure`.
    """

    generation: int
    entry: int
    group: int


class Export(_Action, frozen=True):
    """Streams this node's cells of some registers along group 0, until nothing here can change them.

    A hand-over waits only for earlier generations. With no registers it is a witness: it closes
    with the registers named in `witness_of`, and sends their cells only if their own route has broken.

    On two routes to a standby, `relays` is how many of the switches between the ends the owner must reach,
    to go on once both have broken. Without it, owner and standby may both run. So they may if each reaches
    exactly as many as are before a switch that the routes have `shared`, since that alone may have died.
    See `machine/standbys.py`.
    """

    registers: tuple[Register, ...]
    hand_over: bool = False
    witness_of: tuple[Register, ...] = ()
    relays: int | None = None
    shared: tuple[int, ...] = ()


class Import(_Action, frozen=True):
    """Applies a stream of cells. Until it closes, these registers may not be used here.

    If a hand-over closes with some of its stream missing, they may not be used in its generation at all.
    `relays` and `shared` are as in an `Export`, but for the standby, and counted from this end.
    """

    registers: tuple[Register, ...]
    hand_over: bool = False
    relays: int | None = None
    shared: tuple[int, ...] = ()


Action = Ingress | Forward | Run | Deliver | Resume | Export | Import


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """A next-hop group lists its next hop and then its backups: the first whose link is not dead is taken.

    A group whose hops are all dead buffers its packets. It drops them as `no_path` if it leads to an invited
    endpoint that has yet to join, or if it has no hops and is not among `NodeRoutes.waits`. A port with no
    group drops them as `no_such_port`. `sources` names each neighbour once for each of its entries that can
    send here. `watched` marks the routes of register writes, whose links are probed even when idle.
    Behind the last segment, `to_port` is the port that it leads to. That segment's `Run` has `BY_GROUP`.
    """

    action: Action
    groups: Mapping[int, tuple[Hop, ...]]
    sources: tuple[str, ...]
    watched: bool = False
    to_port: int | None = None

    def port_of(self, group: int) -> int | None:
        """Returns the port to which a group's packets are bound, or None if that is not known yet."""
        if self.to_port != BY_GROUP:
            return self.to_port
        return group if group < PASS_PORT else None


def ordered_groups(
    entries: Mapping[str, Sequence[Entry]], stateful_segments: Container[int]
) -> dict[str, dict[int, tuple[int, ...]]]:
    """Finds, by node and entry, the groups from which packets come to a `Run` of one of these segments."""
    groups_before: dict[Hop, list[tuple[Hop, int]]] = defaultdict(list)
    ahead = []
    for node, of_node in entries.items():
        for index, entry in enumerate(of_node):
            if isinstance(entry.action, Run) and entry.action.segment in stateful_segments:
                ahead.append(Hop(node, index))
            for group, hops in entry.groups.items():
                for hop in hops if group != TO_STANDBY else ():
                    groups_before[hop].append((Hop(node, index), group))
    found: dict[str, dict[int, tuple[int, ...]]] = {node: {} for node in entries}
    while ahead:
        for at, group in groups_before.pop(ahead.pop(), ()):
            found[at.node][at.entry] = tuple(sorted({group, *found[at.node].get(at.entry, ())}))
            ahead.append(at)
    return found


def hops_beyond(
    entries: Mapping[str, Sequence[Entry]], ordered: Mapping[str, Mapping[int, Sequence[int]]], node: str
) -> tuple[tuple[Hop, tuple[Hop, ...]], ...]:
    """Pairs each hop that a node's ordered groups can go round with its own hops towards a register."""
    found: dict[Hop, tuple[Hop, ...]] = {}
    for index, groups in ordered.get(node, {}).items():
        for hops in (entries[node][index].groups[group] for group in groups):
            for hop in hops if len(hops) > 1 else ():
                far_groups = entries[hop.node][hop.entry].groups
                beyond = (far for group in ordered[hop.node].get(hop.entry, ()) for far in far_groups[group])
                found[hop] = tuple(dict.fromkeys(beyond))
    return tuple((hop, beyond) for hop, beyond in found.items() if beyond)
