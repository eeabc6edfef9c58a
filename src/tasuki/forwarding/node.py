"""What a node, switch or endpoint, is told and what it reports."""

import enum
from bisect import bisect_right
from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec

from tasuki.fabric import Demand, Port, StageLayout, StageUse
from tasuki.forwarding.cpu_port import UNREAD
from tasuki.forwarding.entries import Arbiter, Export, Forward, Import, Register, RouteEntry, Run
from tasuki.forwarding.snapshots import Snapshot
from tasuki.forwarding.terms import Holding, ReplicaSet
from tasuki.p4 import is_added

TICK_S = 0.05
"""A node sends its registers' changes at least this often."""
RETRY_S = 0.2
"""A node asks its lost neighbours to come back this often."""

SHED_EXCESS = "shed_excess"
"""The packets counted as `over_demand` that never entered."""
UNREAD_TRAINS = "unread_trains"
"""The packets counted as `switch_failure` that stand for dropped trains, and never entered."""
DIGEST_OVER_RATE, DIGEST_UNREAD = "digest_over_rate", "digest_unread"
DIGEST_CHANGED, DIGEST_SWITCH_FAILURE = "digest_changed", "digest_switch_failure"
LOST_DIGESTS = (DIGEST_CHANGED, DIGEST_OVER_RATE, DIGEST_SWITCH_FAILURE, DIGEST_UNREAD)
"""These count digests, and not packets."""
ENTERED_OR_REPLICATED = "entered_or_replicated"
"""Packets that came out of a rack and a copier which crashed together. Only the leader counts them."""
UNSENT_PACKET_OUTS = "unsent_packet_outs"
"""The packet-outs that the leader gave up, and counted as `no_path` or `switch_failure`."""
NEVER_ENTERED = (SHED_EXCESS, UNREAD_TRAINS, UNSENT_PACKET_OUTS)
UNKNOWN_FATE = "unknown_fate"
"""The packets counted as `switch_failure` that are not known to be lost. No other drop is ever taken back."""
WAITING = "waiting"
"""The packets that nodes hold at present. The leader shows them with the counts, which are totals."""
LATE = "late"
"""The packets that waited beside a failure, and went on although later ones may have passed them."""
NOT_DROPS = (
    "entered",
    "replicated",
    ENTERED_OR_REPLICATED,
    "delivered",
    UNKNOWN_FATE,
    WAITING,
    LATE,
    *NEVER_ENTERED,
    *LOST_DIGESTS,
)
"""All other counts in a report are of drops."""


@dataclass(frozen=True, slots=True, weakref_slot=True)
class LoadedSegment:
    """`program` is the digest of a BMv2 program."""

    id: str
    program: str
    layout: StageLayout


@dataclass(frozen=True, slots=True)
class Pipeline:
    """The tables that a switch holds. `number` is never reused; a switch boots with number 0."""

    number: int = 0
    segments: tuple[LoadedSegment, ...] = ()
    clock_origin_us: int = 0
    """The time of day from which its programs' timestamps count. It changes only on an empty switch."""


@dataclass(frozen=True, slots=True)
class Binding:
    """What a `Run` entry runs. `bank` is the digest of the segment's entries file.

    The writes of `lineage` apply on top of the bank: see `feeds.py`. It counts in `counter_epoch`: see
    `epochs.py`.
    """

    segment: str
    bank: str
    registers: tuple[Register, ...] = ()
    lineage: int = 0
    counter_epoch: int = 0


@dataclass(frozen=True, slots=True)
class SenderRule:
    """Only hosts in these networks may send on these VNIs. A range includes both its ends.

    While any rule `closes_the_rest`, a VNI that no rule names is open only to the cluster's own machines.
    """

    vni_ranges: tuple[tuple[int, int], ...]
    networks: tuple[str, ...]
    closes_the_rest: bool = False


@dataclass(slots=True)
class PortDemand:
    """The sum of the rows of a demand that start at one port."""

    pps: float = 0
    bytes_per_s: float = 0


@dataclass(frozen=True, slots=True)
class NodeRoutes:
    """One node's share of one generation. The tag of its entry i is `first_tags[node] + i`.

    `first_tags` holds this node and the nodes that it sends to. `ports` are those of this endpoint. `waits`
    has the entry and the group of each group with no hops that buffers its packets for a later generation.
    `demand` has the rows that start at `ports`, and `ingresses` the endpoints of all the deployment's ports.
    `copiers` are the switches that may make copies of packets. For each segment that does so here,
    `allowances` has the packets and the bytes a second that are reserved behind it, and the time between two
    packets that come to it.
    """

    deployment: str
    generation: int
    entries: tuple[RouteEntry, ...]
    first_tags: Mapping[str, int]
    bindings: Mapping[int, Binding]
    ports: tuple[Port, ...]
    tenant_mtu_bytes: int
    waits: tuple[tuple[int, int], ...] = ()
    saved_cells: Mapping[str, Snapshot] = field(default_factory=dict)
    """The stored snapshots by register. They go to the node page by page, ahead of the routes."""
    obsolete_registers: frozenset[str] = frozenset()
    """The registers in `saved_cells` that have no holder.

    Any cells that the node still has of them are replaced.
    """
    needs_standbys: bool = False
    """The deployment has several copies, so an owner with no standby takes no write from a controller."""
    earlier_holders: Mapping[str, tuple[ReplicaSet, ...]] = field(default_factory=dict)
    """By register that this node is to hold, the generations that must be concluded before it may be used."""
    demand: tuple[Demand, ...] = ()
    ingresses: tuple[str, ...] = ()
    copiers: frozenset[str] = frozenset()
    allowances: Mapping[int, tuple[float, float, float]] = field(default_factory=dict)
    invitations: Mapping[str, "NodeRoutes"] = field(default_factory=dict)
    """The shares of this switch's endpoints that were silent, to be handed to them once they answer."""
    gone_endpoints: frozenset[str] = frozenset()
    """The endpoints in `invitations` that are known to run no more. Packets wait only for the others."""
    senders: tuple[SenderRule, ...] = ()
    """In an invited endpoint's share, the rules for senders, which the endpoint may also have missed."""
    transfers: Mapping[int, int] = field(default_factory=dict)
    """In an invited endpoint's share, the `transfers` of the config that it has missed."""
    reserved_mbps: Mapping[str, tuple[float, float]] = field(default_factory=dict)
    """By neighbour, what the link to it has reserved for this deployment's demand, and for its backups."""
    version: int = 0
    """The deployment's version when these routes were sent.

    A later version with the same build may take them over.
    """
    packet_out_fields: tuple[tuple[str, int], ...] | None = None
    """The widths in the header of a controller's packets, if they are known."""
    growth_bytes: int = 0
    """The most that the program can add to a packet."""
    segment_hosts: tuple[tuple[str, ...], ...] = ()
    """By step of a pass, the switches that may run it. Only they are told, and only if packets can grow."""
    further_shards: tuple[int, ...] = ()
    """The segments that a packet runs instead of the one before them, and so in the same step."""
    last_segments: frozenset[int] = frozenset()
    """The segments on this switch that end a pass, and choose a packet's port."""
    twinned_segments: frozenset[int] = frozenset()
    """The segments on this switch that have no registers, and a copy on another switch."""
    ordered_groups: Mapping[int, tuple[int, ...]] = field(default_factory=dict)
    """By entry, the groups whose packets have a register of the tenant's ahead. They must stay in order."""
    copying_steps: int = 0
    """How often a packet may be copied before it meets its last register. See `marks.py`."""
    awaits_machine_code: bool = False
    """Whether a switch is to say that it is `READY` only once it has compiled the segments."""
    loading: frozenset[str] = frozenset()
    """The switches that may still be in the outage of a reprogramming. Their silence is no failure."""
    drops_stale_packets: bool = False
    """Whether the node has missed the leader's sweeps, and is to make up for them as these routes wake."""
    earlier_ports: Mapping[int, tuple[tuple[str, int], ...]] = field(default_factory=dict)
    """By port that an edit has changed, the racks and generations that may have its flows' older packets."""
    cpu_port: int | None = None
    """The port whose frames come from a controller, and may begin with a header of its own."""
    relocating: frozenset[int] = frozenset()
    """The entries by which buffered packets go to wait on another switch. Their age goes with them."""
    is_withheld: bool = False
    """Whether the split is known to be wrong. Its ports then drop all that comes, as `no_path`."""
    tenant: str = ""
    """Whose deployment it is. A node's memory and a rack's sockets are shared out by tenant."""

    @property
    def only_forwards(self) -> bool:
        """Whether the node just passes packets from neighbour to neighbour."""
        is_plain = all(isinstance(entry.action, Forward) for entry in self.entries)
        return is_plain and not (self.ports or self.waits or self.invitations)

    @property
    def has_a_tenants_register(self) -> bool:
        """Whether the node keeps a copy of a register that is neither a meter's buckets nor a stash."""
        actions = [entry.action for entry in self.entries]
        run = [self.bindings[each.segment].registers for each in actions if isinstance(each, Run)]
        streamed = [each.registers for each in actions if isinstance(each, Export | Import | Arbiter)]
        return any(not is_added(register.name) for registers in (*run, *streamed) for register in registers)

    def demand_by_vni(self) -> dict[int, PortDemand]:
        by_port = {port.port: PortDemand() for port in self.ports}
        for row in self.demand:
            if of_port := by_port.get(row.from_port):
                of_port.pps += row.pps
                of_port.bytes_per_s += row.pps * row.packet_bytes
        return {port.vni: by_port[port.port] for port in self.ports if not port.is_cpu}

    def step_of(self, run: Run) -> int:
        """Returns how many segments a packet has run before this one, in all its passes."""
        return run.earlier_passes * len(self.segment_hosts) + self.step_in_a_pass(run)

    def step_in_a_pass(self, run: Run) -> int:
        return run.segment - bisect_right(self.further_shards, run.segment)

    def nodes_before(self, step: int) -> tuple[str, ...]:
        """Returns the nodes that may have made the packets which come to a step."""
        if not step:
            return self.ingresses
        return self.segment_hosts[(step - 1) % len(self.segment_hosts)] if self.segment_hosts else ()


@dataclass(frozen=True, slots=True)
class NodeConfig:
    """All that a node should hold. It is void for any other boot, and after a higher revision.

    `commits` gives each deployment's committed generations in rising order, those that do not touch this node
    included. A committed generation that the node lacks is never installed. `reprogram` is set only once the
    switch has been proved empty, and is done unless the switch has that number. `forget` names deleted
    deployments, whose counts the node need no longer keep. Only an endpoint has `senders`. `invited` has, by
    generation, the endpoints that get it from their switches instead. Each new number in `sweeps` drops the
    buffered packets of a deployment that are stale, and a negative number drops them all. The
    cells of `kept_registers`, and the votes on them, stay even if no route names them.
    """

    boot: str
    revision: int
    routes: tuple[NodeRoutes, ...] = ()
    commits: Mapping[str, tuple[int, ...]] = field(default_factory=dict)
    reprogram: Pipeline | None = None
    forget: tuple[str, ...] = ()
    senders: tuple[SenderRule, ...] = ()
    invited: Mapping[int, frozenset[str]] = field(default_factory=dict)
    sweeps: Mapping[str, int] = field(default_factory=dict)
    probes: frozenset[str] = frozenset()
    """The neighbours that it is to probe, with or without traffic."""
    kept_registers: frozenset[str] = frozenset()
    ports: Mapping[int, str] = field(default_factory=dict)
    """The deployment of each VNI that is served at this endpoint, whether or not it has the routes yet."""
    transfers: Mapping[int, int] = field(default_factory=dict)
    """By VNI, the number of each change of owner that the endpoint has not confirmed."""
    closed: frozenset[int] = frozenset()
    """For an endpoint, those of the committed generations that have closed on every node in reach."""
    leaving: Mapping[int, int] = field(default_factory=dict)
    """The generations that are to do without this switch, each with the number of that order, above 0.

    The switch returns to a generation that is no longer listed. A generation that it has left is the one kind
    of committed generation that it installs again after a reprogramming. See `machine/leaving.py`.
    """


class Phase(enum.IntEnum):
    """How far a generation has come on one node. It only rises."""

    INSTALLED = 0
    READY = 1
    AWAKE = 2
    SUPERSEDED = 3
    CLOSED = 4


@dataclass(frozen=True, slots=True)
class Progress:
    """`cut` names the neighbours whose link died with an edge of this generation open on it.

    They stay there even if the link has come back, since packets and register writes may have been lost.
    `restored` has the neighbours whose link carries the generation again, with the packets that it lost both
    ways.

    `balance` is the packets that entered or were copied here, less those delivered or dropped here.
    `copier_exits` is the packets that a copier has dropped, or has moved to a later generation.
    `took_over` names registers that a standby runs here, `confirmed` those of which this holder has cells of
    this generation, and `lacking` those that it cannot run. `recovered` has the last generation, if any,
    in which each may have lost writes with a holder that was written off. A new holder `is_catching_up` while
    their cells are on their way.

    `admitted` is the packets that went from each endpoint to its switches, and from each copier to its
    neighbours. Both ends count them, so that the number outlives either. An invited endpoint is listed there
    from when it joins. `buffered` has the entry and the group of each place where packets are buffered.
    `severed` has each neighbour whose link is dead, with the packets sent to it less those received from it.
    `received_from_severed` has only the packets received.
    """

    phase: Phase
    cut: frozenset[str] = frozenset()
    balance: int = 0
    took_over: frozenset[str] = frozenset()
    lacking: frozenset[str] = frozenset()
    admitted: Mapping[str, int] = field(default_factory=dict)
    buffered: frozenset[tuple[int, int]] = frozenset()
    severed: Mapping[str, int] = field(default_factory=dict)
    restored: Mapping[str, int] = field(default_factory=dict)
    confirmed: frozenset[str] = frozenset()
    recovered: Mapping[str, int] = field(default_factory=dict)
    is_catching_up: bool = False
    copier_exits: int = 0
    received_from_severed: Mapping[str, int] = field(default_factory=dict)
    unlogged: frozenset[str] = frozenset()
    """The `confirmed` registers whose cells this holder's disk has refused."""
    left_for: int = 0
    """The order in `NodeConfig.leaving` for which this switch is empty. No packet comes while that stands."""
    is_unloaded: bool = False
    """The switch has left, has been reprogrammed since, and has yet to install its share again."""
    away: Mapping[str, int] = field(default_factory=dict)
    """Like `severed`, for links that are suspended since one end has left. They are not `cut`."""
    is_mending: bool = False
    """A register's member or stream here has left, and the register is not yet as it was before.

    Until then no other switch of that register may leave.
    """
    stands_in: frozenset[str] = frozenset()
    """The registers in `took_over` whose owner has left as planned, and will ask for them back."""

    @property
    def down(self) -> frozenset[str]:
        """The neighbours that were cut and have not come back."""
        return self.cut.difference(self.restored)

    @property
    def troubles(self) -> object:
        """All that the planner must look at again when it changes, besides the phase."""
        registers = self.took_over, self.lacking, self.confirmed, self.recovered, self.is_catching_up
        outage = self.left_for, self.is_unloaded, self.is_mending, self.stands_in
        return self.cut, self.cut and self.down, self.buffered, registers, self.unlogged, outage


class LastCounts(msgspec.Struct, frozen=True):
    """What one boot of a node had counted when its process ended. `counts` and `strays` are as in a report.

    `counters` has all cells that had counted in this `pipeline`, by segment and array. The pipeline is 0 if
    they are not known.
    """

    boot: str
    counts: Mapping[str, Mapping[str, int]] = {}
    strays: Mapping[int, int] = {}
    pipeline: int = 0
    counters: Mapping[str, Mapping[str, Mapping[int, tuple[int, int]]]] = {}


@dataclass(frozen=True, slots=True)
class QueueSummary:
    """What waits for a deployment's controllers in a queue that is sealed or stored."""

    deployment: str
    waiting: int
    size_bytes: int
    has_packet_ins: bool

    @property
    def unread_reason(self) -> str:
        return UNREAD if self.has_packet_ins else DIGEST_UNREAD


class NodeReport(msgspec.Struct, frozen=True):
    """`boot` is drawn at random when the process starts, and `sequence` rises within a boot.

    `counts` are totals since boot, by deployment: `entered`, `replicated`, `delivered`, and each drop reason.
    `idle_counters` has the nonzero (packets, bytes) cells of each loaded segment that no open entry runs, by
    segment and array, so that they can be saved before the switch is touched. The other segments that have
    counters are `counting`. `rejected` says why the switch refused the config of `rejected_revision`, until
    it applies a later one. `once_admitted` is the final `admitted` of the last generations that a switch
    removed. A switch that was frozen may be told to remove a generation before it has reported all that it
    took in.
    """

    boot: str
    sequence: int
    revision: int = 0
    pipeline: int = 0
    reprogramming: bool = False
    reprogram_count: int = 0
    stages: tuple[StageUse, ...] = ()
    route_entries: int = 0
    generations: Mapping[int, Progress] = {}
    counts: Mapping[str, Mapping[str, int]] = {}
    idle_counters: Mapping[str, Mapping[str, Mapping[int, tuple[int, int]]]] = {}
    rejected: str | None = None
    rejected_revision: int = 0
    once_admitted: Mapping[int, Mapping[str, int]] = {}
    probed: Mapping[str, bool] = {}
    """Whether each probed neighbour answers. A neighbour whose probe has no outcome yet is left out."""
    has_left: bool = False
    """The node has said goodbye to its neighbours, and is about to restart. So its counts are final."""
    counting: tuple[str, ...] = ()
    strays: Mapping[int, int] = {}
    """By VNI, the packets that an endpoint keeps for ports that have not opened. They are in no count yet."""
    last_transfer: int = 0
    """The number of the latest transfer of a VNI that an endpoint has heard of."""
    registers: Mapping[str, Holding] = {}
    """Each register that the node has cells of or votes for, even if it only keeps them."""
    queued_packet_ins: Mapping[str, int] = {}
    queued_digests: Mapping[str, int] = {}
    """By deployment, what waits for a controller: packet-ins at an endpoint, and digests at a switch.

    Each deployment that can queue any here is listed, since a crash leaves a gap in its counts.
    """
    last_counts: tuple[LastCounts, ...] = ()
    """Those of the boots just before this one, oldest first, until the node has had a config."""
    sealed_queues: Mapping[str, QueueSummary] = {}
    """By name, the queues that the node keeps only until the store has them. They do not count as queued."""
    inherited_queues_of: tuple[str, ...] = ()
    """The earlier boots whose queues this one has: they were left to it, or it recovered them."""
    waiting: Mapping[str, int] = {}
    """By deployment, the packets that have entered, and are buffered or held here."""
    slow_path_packets: Mapping[str, int] = {}
    """The packets that the datapath has handed to Python since boot, by what they waited for."""
    slow_path_turns: int = 0
    """How often Python has taken the datapath's lock since boot."""
    clock_s: float | None = None
    """When the report was made, by the node's own steady clock."""
    uptime_s: float = 0.0
    """For at least how long its process had run by then."""
    kept_sram_blocks: int = 0
    """The SRAM that its routes take beside its pipeline, for an arbiter's or a cells-only standby's cells."""
    link_mbps: Mapping[str, float] = {}
    """What it has sent to each neighbour in the last few seconds, to within a tenth."""
