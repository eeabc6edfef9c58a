"""Route entries: the vertices of the acyclic graph that a generation's packets follow."""

import enum
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from tasuki.fabric.cost import array_blocks
from tasuki.forwarding.pages import DeclaredShape
from tasuki.p4 import PASS_PORT

TO_STANDBY = 0xFFFF
"""The next-hop group by which an owner's `Run` passes packets on, unrun, while its standby runs them."""
UNRUN = 0xFFFE
"""The group at which a `Run` buffers its packets if it lacks its cells, and an `Ingress` its backlog."""

Turn = tuple[int, ...]
"""The rank of some resumed packets at their port. A lower one goes first: see `rollout/routing/turns.py`."""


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
    is_signed: bool = False
    presets: str = ""

    @property
    def shape(self) -> DeclaredShape:
        return DeclaredShape(self.width_bits, self.size, self.is_signed)

    @property
    def sram_blocks(self) -> int:
        return array_blocks(self.size, self.width_bits)


# Entries are msgspec structs because there are very many, and their union crosses the wire.
class NextHop(msgspec.Struct, frozen=True, array_like=True):
    """An entry on a neighbour, by its index among that node's entries of the same generation."""

    node: str
    entry: int


class _RouteAction(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Ingress(_RouteAction, frozen=True):
    """On an endpoint: takes a port's packets, and gives each flow group i with probability shares[i]."""

    port: int
    shares: tuple[float, ...]


class Forward(_RouteAction, frozen=True):
    """Passes packets, or a stream's messages, along group 0."""


class Run(_RouteAction, frozen=True):
    """Runs a segment as if the packet came in on `in_port`, and takes the group of its output port.

    Each pass through the program has entries of its own, so the graph stays acyclic and counts the passes. An
    entry that `is_resumed` is for packets that switches had buffered, which are to meet its registers first.
    """

    segment: int
    in_port: int = 0
    standby: bool = False
    earlier_passes: int = 0
    is_resumed: bool = False


class Deliver(_RouteAction, frozen=True):
    """On an endpoint: hands the packet to a port's host.

    An entry that `resumes` an older generation is for packets that wait on the endpoint's own switches, or
    are relocated to wait there.
    """

    port: int
    resumes: int = 0


class Resume(_RouteAction, frozen=True):
    """Passes along group 0 the packets that are buffered here, at a group of an older generation's entry.

    With no group, nothing can finish them. Their flow may have a path, so they count as `switch_failure`.
    """

    generation: int
    entry: int
    group: int


class Purpose(enum.IntEnum):
    """What a stream is for. A stream is a route that carries cells, and messages about them both ways."""

    WRITES = 0
    """From a segment's owner to its standby."""
    WITNESS = 1
    """A second route between the two holders, by way of their arbiter if they have one.

    It carries cells if the first route has broken, and to the arbiter if a holder is lost.
    """
    HAND_OVER = 2
    """From a holder of an earlier generation to a holder of this generation."""


class Export(_RouteAction, frozen=True):
    """Starts a stream, along group 0. It closes once the holders need that stream no more."""

    registers: tuple[Register, ...]
    purpose: Purpose = Purpose.WRITES


class Import(_RouteAction, frozen=True):
    """Ends a stream. A standby that `is_cells_only` has no `Run`, and keeps the cells beside its pipeline."""

    registers: tuple[Register, ...]
    purpose: Purpose = Purpose.WRITES
    is_cells_only: bool = False


class Arbiter(_RouteAction, frozen=True):
    """Passes a witness's messages on, and keeps the cells for a holder that has lost the other."""

    registers: tuple[Register, ...]


Action = Ingress | Forward | Run | Deliver | Resume | Export | Import | Arbiter


class RouteEntry(msgspec.Struct, frozen=True, array_like=True):
    """A next-hop group lists its next hop and then its backups: the first whose link is not dead is taken.

    A group whose hops are all dead buffers its packets. It drops them as `no_path` if it leads to an invited
    endpoint that has yet to join, or if it has no hops and is not among `NodeRoutes.waits`. A port with no
    group drops them as `no_such_port`. `sources` names each neighbour once for each of its entries that can
    send here. `watched` marks the entries of streams, whose links are probed even when idle.

    An entry with a `turn` carries only resumed packets, which go ahead of their port's other packets. A
    `Resume` `is_passed` if later packets of its flows may reach their port first all the same.
    """

    action: Action
    groups: Mapping[int, tuple[NextHop, ...]]
    sources: tuple[str, ...]
    watched: bool = False
    turn: Turn = ()
    is_passed: bool = False


def blocks_beside_the_pipeline(entries: Iterable[RouteEntry]) -> dict[str, int]:
    """Gives, by register, the SRAM blocks that a node takes as an arbiter or a cells-only standby."""
    blocks: dict[str, int] = {}
    for action in (entry.action for entry in entries if entry.watched):
        if isinstance(action, Arbiter) or (isinstance(action, Import) and action.is_cells_only):
            blocks.update((r.id, max(r.sram_blocks, blocks.get(r.id, 0))) for r in action.registers)
    return blocks


def ordered_groups(
    entries: Mapping[str, Sequence[RouteEntry]],
    stateful_segments: Container[int],
    waiting: Iterable[tuple[NextHop, int]] = (),
    *,
    last_segment: int | None = None,
) -> dict[str, dict[int, tuple[int, ...]]]:
    """Finds, by node and entry, the groups from which packets come to a `Run` of one of these segments.

    The groups in `waiting` have no hops, and buffer packets that will come to such a `Run` in a later
    generation.
    """
    groups_before: dict[NextHop, list[tuple[str, int, int]]] = defaultdict(list)
    ahead = []
    for node, of_node in entries.items():
        for index, entry in enumerate(of_node):
            groups, action = entry.groups, entry.action
            if isinstance(action, Run):
                if action.segment in stateful_segments:
                    ahead.append(NextHop(node, index))
                # No `Run` lies behind a group to a port, of which there may be one for each pair of ports.
                if action.segment == last_segment:
                    groups = {PASS_PORT: groups.get(PASS_PORT, ())}
            for group, hops in groups.items():
                for hop in hops if group != TO_STANDBY else ():
                    groups_before[hop].append((node, index, group))
    found: dict[str, dict[int, tuple[int, ...]]] = {node: {} for node in entries}
    for at, group in waiting:
        found[at.node][at.entry] = (*found[at.node].get(at.entry, ()), group)
        ahead.append(at)
    while ahead:
        for node, index, group in groups_before.pop(ahead.pop(), ()):
            if known := found[node].get(index):
                found[node][index] = tuple(sorted({group, *known}))
            else:
                found[node][index] = (group,)
                ahead.append(NextHop(node, index))
    return found
