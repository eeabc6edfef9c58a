"""Which copy owns each register, and the routes of its writes. See docs/design/forwarding.md."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

from tasuki.fabric import Fabric, Reason
from tasuki.forwarding import TICK_S, Action, Arbiter, Export, Forward, Import, Purpose, Register, Run
from tasuki.place.model import Chain, ChainSegment, Placed, Witness
from tasuki.place.network import NetworkView
from tasuki.place.routes.arbiters import Exposure, HasRoom, exposure, find_witness
from tasuki.place.routes.graph import RouteGraph
from tasuki.place.routes.paths import LinkLedger, Margin, Obstacles, Path, Pathfinder
from tasuki.place.routes.traffic import TrafficMatrix

_INDEX_BYTES = 4
# The most that a register takes of a `CellWrites` message, besides its cells, its marks and its id.
_MESSAGE_BYTES = 48
_MARK_BYTES = 16
_SLACK_HOPS = 2

Holders = Mapping[str, tuple[str, ...]]


@dataclass(frozen=True, slots=True)
class SegmentHosts:
    """The copies of a segment that may run it. With registers, the owner is the only active one.

    In place of a `standby` that is a copy, an owner may have a node that keeps its `cells_only`.
    """

    active: tuple[str, ...]
    standby: str | None = None
    cells_only: str | None = None

    def runners(self) -> tuple[str, ...]:
        return (*self.active, self.standby) if self.standby else self.active

    def holders(self) -> tuple[str, ...]:
        return (*self.active, self.cells_only) if self.cells_only else self.runners()


@dataclass(frozen=True, slots=True)
class StreamPath:
    """A path on which one switch sends the cells of some registers to another."""

    path: Path
    registers: tuple[Register, ...]
    purpose: Purpose
    arbiter_index: int | None = None
    is_cells_only: bool = False

    def add_to(self, graph: RouteGraph) -> None:
        actions: list[Action] = [Forward() for _ in self.path]
        actions[0] = Export(self.registers, self.purpose)
        actions[-1] = Import(self.registers, self.purpose, self.is_cells_only)
        if self.arbiter_index is not None:
            actions[self.arbiter_index] = Arbiter(self.registers)
        graph.stream(self.path, actions)


def assign_hosts(
    view: NetworkView, chain: Chain, traffic: TrafficMatrix, hosts: Sequence[Sequence[str]], holders: Holders
) -> list[SegmentHosts]:
    """Picks each segment's active copies, and where it has registers, the owner and the standby.

    The owner is the preferred copy if that is usable, and else the present holder of the cells.
    """
    alive = [[host for host in copies if host not in view.absent] for copies in hosts]
    owners = [nodes[0] for nodes in holders.values() if nodes and nodes[0] in view.network.fabric.switches]
    has_registers = any(segment.registers for segment in chain.segments)
    island = _best_island(view, traffic, alive, owners) if has_registers else None
    assigned = []
    for segment, given, copies in zip(chain.segments, hosts, alive, strict=True):
        if not segment.registers or not copies:
            assigned.append(SegmentHosts(tuple(copies)))
            continue
        usable = [host for host in copies if island in (None, view.island(host))]
        present = [node for register in segment.registers for node in holders.get(register.id, ())[:1]]
        owner = next(host for host in (given[0], *present, *usable) if host in usable)
        standbys = (host for host in usable if host != owner and view.island(host) == view.island(owner))
        shared_risks = view.network.risks_shared_with([owner])
        standby = min(standbys, key=lambda host: shared_risks[view.network.index[host]], default=None)
        assigned.append(
            SegmentHosts((owner,), standby if _has_a_witness(view, traffic, owner, standby) else None)
        )
    return assigned


def _has_a_witness(view: NetworkView, traffic: TrafficMatrix, owner: str, standby: str | None) -> bool:
    """Says whether two holders reach a third switch or a rack. If they do not, no packet reaches them."""
    if standby is None:
        return False
    holders = {owner, standby}
    has_a_rack = any(not holders.isdisjoint(view.beside(rack)) for rack in traffic.endpoints.values())
    return has_a_rack or not holders >= view.beside(owner) | view.beside(standby)


def _best_island(
    view: NetworkView, traffic: TrafficMatrix, hosts: Sequence[Sequence[str]], owners: Sequence[str]
) -> int | None:
    """Picks the part of a divided fabric that serves the most demand. All owners must be in one part.

    Among equals it is that of the present `owners`, whose cells have no way into any other.
    """

    def served(island: int) -> tuple[float, int, int]:
        ports = {p for p, name in traffic.endpoints.items() if island in map(view.island, view.beside(name))}
        mbps = sum(traffic.mbps[a][b] for a, b in traffic.pairs() if a in ports and b in ports)
        return mbps, len(ports), sum(view.island(owner) == island for owner in owners)

    islands = [[view.island(host) for host in copies] for copies in hosts]
    with_every_segment = [island for island in islands[0] if all(island in row for row in islands)]
    return max(with_every_segment, key=served, default=None)


def writes_mbps(segment: ChainSegment, traffic: TrafficMatrix) -> float:
    """Returns the most that replicating a segment's registers can take, while traffic is within its demand.

    That is one message a tick, with each cell that has changed in it once.
    """
    bytes_per_s, messages_per_s = 0.0, min(traffic.pps, 1 / TICK_S)
    marks_bytes = _MARK_BYTES * traffic.passes * sum(map(bool, traffic.sent_mbps.values()))
    for register in segment.registers:
        writes_per_s = traffic.pps * register.writes_per_packet
        cells_per_s = min(writes_per_s, register.size / TICK_S)
        bytes_per_s += cells_per_s * (_INDEX_BYTES + math.ceil(register.width_bits / 8))
        bytes_per_s += messages_per_s * (_MESSAGE_BYTES + marks_bytes + len(register.id.encode()))
    return bytes_per_s * 8e-6


@dataclass(frozen=True, slots=True)
class Replication:
    """The two routes from a segment's owner to its standby."""

    writes: Path
    witness: Witness | None = None
    has_an_arbiter: bool = False
    """Whether either holder can go on with the middle of the witness's route."""

    def exposure(self, fabric: Fabric) -> Exposure:
        return exposure(fabric, self.writes, self.witness, has_an_arbiter=self.has_an_arbiter)

    def way_without(self, dead: Set[str]) -> Path:
        """Returns the path that the writes take while these nodes are dead, or an empty one if they stop."""
        ways = [self.writes]
        if self.witness:
            ways += [self.witness.path, *(self.witness.halves if self.has_an_arbiter else ())]
        return next(filter(dead.isdisjoint, ways), ())

    def arbiter_of(self, segment: ChainSegment) -> str | None:
        """Meters' buckets and stashes go on without a vote, so they have no arbiter."""
        is_needed = self.has_an_arbiter and segment.has_tenants_registers
        return self.witness.arbiter if self.witness and is_needed else None

    def streams(self, segment: ChainSegment, hosts: SegmentHosts) -> Iterator[StreamPath]:
        yield StreamPath(self.writes, segment.registers, Purpose.WRITES, is_cells_only=bool(hosts.cells_only))
        if self.witness:
            arbiter_index = self.witness.arbiter_index if self.arbiter_of(segment) else None
            yield StreamPath(self.witness.path, segment.registers, Purpose.WITNESS, arbiter_index)


class Arbiters(NamedTuple):
    """Tests of switches, for one segment. The witness goes by one that `is_preferred`, if it can."""

    has_room: HasRoom
    is_preferred: HasRoom


def replicate(
    finder: Pathfinder,
    ledger: LinkLedger,
    hosts: SegmentHosts,
    mbps: float,
    racks: Collection[str],
    arbiters: Arbiters,
    *,
    known_writes: Path = (),
    known_witness: Witness | None = None,
) -> Replication | None:
    """Routes the owner's writes and the witness as far apart as can be. There are none without a standby.

    The writes keep to the known path if they can. Otherwise they may go round whatever the witness needs.
    """
    if not (standby := hosts.standby or hosts.cells_only):
        return None
    fabric, ends = finder.view.network.fabric, (hosts.active[0], standby)

    def beside(writes: Path | None) -> Replication | None:
        witness = writes and find_witness(finder, writes, racks, known_witness, arbiters.is_preferred)
        if not (writes and witness):
            return None
        middle = witness.arbiter
        return Replication(writes, witness, middle in fabric.switches and arbiters.has_room(middle))

    if kept := finder.take_again(known_writes, *ends, ledger, mbps):
        return beside(kept)
    if (best := beside(finder.find_with_room(*ends, ledger, mbps))) is None:
        return None
    flaws, has_room = best.exposure(fabric), ledger.admits(mbps, Margin(), {})
    for group in fabric.risk_groups_of(best.writes):
        is_suspect = group.kind != "switch" or group in (*flaws.stop, *flaws.divide)
        if any(flaws) and is_suspect and group.nodes.isdisjoint(ends):
            other = beside(finder.find(*ends, Obstacles(group.nodes), has_room))
            if other and other.exposure(fabric).badness(ends[1]) < flaws.badness(ends[1]):
                best, flaws = other, other.exposure(fabric)
    return best


def keep_cells(graph: RouteGraph, chain: Chain, hosts: Sequence[SegmentHosts]) -> None:
    """Gives each copy that holds a register a `Run`, even if no packet can reach it: that names its cells."""
    for index, segment in enumerate(chain.segments):
        for node in hosts[index].runners() if segment.registers else ():
            if not graph.runs(node, index):
                graph.add(node, Run(index, standby=node == hosts[index].standby))


def holders_at_rest(placed: Placed | None) -> Holders:
    """Returns the owner and the standby of each register of a placement, while nothing is away."""
    if placed is None:
        return {}
    chain, placement = placed
    holders = {}
    writes = placement.side_paths.writes or [()] * len(chain.segments)
    for segment, copies, path in zip(chain.segments, placement.copies, writes, strict=True):
        for register in segment.registers:
            holders[register.id] = (copies[0].switch, *path[-1:])
    return holders


def hand_overs(
    chain: Chain, hosts: Sequence[SegmentHosts], holders: Holders
) -> dict[tuple[str, str], list[Register]]:
    """Lists the registers that must go from an earlier holder to a new one.

    Each earlier holder has a stream to each new holder, so that the flip outlasts the loss of any of them.
    Between the two new holders, the stream is the route of the writes.
    """
    moves: dict[tuple[str, str], list[Register]] = defaultdict(list)
    for segment, new in zip(chain.segments, hosts, strict=True):
        for register in segment.registers:
            leaving = (each for each in holders.get(register.id, ()) if each not in new.holders())
            for holder, receiver in product(leaving, new.holders()):
                moves[holder, receiver].append(register)
    return moves


def route_hand_overs(
    finders: Sequence[Pathfinder],
    graph: RouteGraph,
    draining: frozenset[str],
    moves: Mapping[tuple[str, str], list[Register]],
) -> Iterator[StreamPath | Reason]:
    """Yields a stream for each hand-over, or why it has none.

    The first of the `finders` that has a path gives it. They must see the draining nodes.
    """
    for (holder, receiver), moved in moves.items():
        registers = tuple(moved)
        for finder in finders:
            if path := finder.find_round(holder, receiver, draining, slack_hops=_SLACK_HOPS):
                path, _ = finder.round_full_switches(path, Obstacles(draining), graph.counts)
                yield StreamPath(path, registers, Purpose.HAND_OVER)
                break
        else:
            if holder not in finder.view.absent:
                names = tuple(register.name for register in registers)
                cells = f"its cells of {', '.join(names)}"
                message = f"{holder} cannot reach {receiver}, so {cells} are not handed over."
                yield Reason("no_path", message, subjects=(*names, holder))
