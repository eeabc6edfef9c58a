"""What is stored of the nodes' counts and the programs' counters."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from tasuki.forwarding.controller_queue import Cursors
from tasuki.forwarding.node import QueueSummary
from tasuki.rollout.model.indexed import IndexedTable, mapped

Cells = Mapping[int, tuple[int, int]]
Arrays = Mapping[str, Cells]


@dataclass(frozen=True, slots=True)
class Elsewhere:
    """What the other nodes of a generation had reported before a source's last report.

    `exits` are the packets that left the generation there, and `received` the packets that the source's
    neighbours had from it.
    """

    exits: int = 0
    received: int = 0


class Tally(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last counts heard from a node, kept because the node may die.

    `deleted` are the deployments that no longer exist, and of which the node still reports counts.
    `closed` are the generations that it has reported as closed, in this boot or an earlier one.
    `counting` are the segments that may have counted more than `counters` says.
    """

    boot: str = ""
    sequence: int = 0
    pipeline: int = 0
    counts: Mapping[str, Mapping[str, int]] = {}
    balances: Mapping[int, int] = {}
    counters: Mapping[str, Mapping[str, Cells]] = {}
    admitted: Mapping[int, Mapping[str, int]] = {}
    deleted: tuple[str, ...] = ()
    elsewhere: Mapping[int, Elsewhere] = {}
    copier_exits: Mapping[int, int] = {}
    closed: tuple[int, ...] = ()
    left: tuple[int, ...] = ()
    """The generations of which it gave its final counts as it left, to be restarted."""
    left_boot: str = ""
    """The last boot that has left so. It had no part in any other generation."""
    counting: tuple[str, ...] = ()
    is_loss_booked: bool = False
    """Whether the node is known to have died while it was counting, and that has been reported."""
    strays: Mapping[int, int] = {}
    """By VNI, the packets that the node keeps for unopened ports. They are lost if it restarts."""
    recovered_boots: tuple[str, ...] = ()
    """The boots just before this one whose last packet counts are in the totals."""
    earlier_boots: tuple[str, ...] = ()
    """The latest of all its earlier boots that have any counts in the totals."""
    last_transfer: int = 0
    """The latest transfer of a VNI that the rack has heard of, in this boot or an earlier one."""
    heard_s: float = 0.0
    """When a report of the node was last taken in. A node with no news sends none."""
    silent_since_s: float | None = None
    """For a node that is out of reach, when it was last in reach. A new leader could not know this."""
    queued_packet_ins: Mapping[str, int] = {}
    queued_digests: Mapping[str, int] = {}
    """What waits here for a controller, by each deployment that can queue any. A crash loses it."""
    stand_ins: Mapping[int, int] = {}
    """By each of its generations that a restore has ended, the empty generation that stands for it."""
    sealed_queues: Mapping[str, QueueSummary] = {}
    waiting: Mapping[str, int] = {}
    """By deployment, the packets that are buffered or held on the node."""
    queues_orphaned_s: float | None = None
    """When its process was found dead with queues, which its next process may yet recover."""
    are_queues_written_off: bool = False
    """Whether the messages in this boot's queues have been counted as lost."""
    void_queues: tuple[str, ...] = ()
    """The sealed queues that it recovered too late. Their messages count as lost, so nobody may get them."""

    @property
    def queued(self) -> Mapping[str, int]:
        return self.queued_packet_ins or self.queued_digests


@dataclass(frozen=True, slots=True)
class StoredQueue:
    """A queue of packet-ins or digests that `node` handed over at `serial`. Its messages are kept apart."""

    node: str
    serial: int
    summary: QueueSummary
    cursors: Cursors


@mapped
def _tallies_with_queues(tally: Tally) -> Tally | None:
    return tally if any(tally.queued.values()) or tally.sealed_queues or tally.void_queues else None


class Tallies(IndexedTable[str, Tally]):
    """By node."""

    @cached_property
    def with_queues(self) -> Mapping[str, Tally]:
        """The nodes on which anything waits for a controller, in an open or a sealed queue."""
        return _tallies_with_queues(self)

    @cached_property
    def queues(self) -> Mapping[str, Mapping[str, Tally]]:
        """By deployment, the nodes on which packet-ins or digests wait for its controllers."""
        found: dict[str, dict[str, Tally]] = {}
        for node, tally in self.with_queues.items():
            for deployment, waiting in tally.queued.items():
                if waiting:
                    found.setdefault(deployment, {})[node] = tally
        return found


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The counters that were last read from a switch, by segment. They are of the pipeline of its tally.

    `overruled` has the cells that were set while it was silent, with what they were taken to hold.
    """

    counters: Mapping[str, Arrays] = field(default_factory=dict)
    overruled: Mapping[str, Arrays] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Uptime:
    """A moment, by the steady clock of one node's process. Unlike a leader's time, any leader can read it."""

    node: str
    boot: str
    uptime_s: float


@dataclass(frozen=True, slots=True)
class AwaitedCounts:
    """A node in this `boot` has yet to give its final counts of this generation, and of earlier ones.

    `since` is the earliest generation for which it is awaited, and `committed_after` is that generation's.
    """

    boot: str
    generation: int
    is_source: bool
    since: int = 0
    committed_after: Uptime | None = None


@dataclass(frozen=True, slots=True)
class Unsettled:
    """The nodes whose final counts a deployment lacks: see `settlement.py`."""

    awaited: Mapping[str, AwaitedCounts] = field(default_factory=dict)
    crashed: frozenset[str] = frozenset()
    """The sources whose last counts will never come."""
    given_up: frozenset[str] = frozenset()
    """The sources for which a gap was reported, although their last counts have come or may yet come."""
    beyond_balances: int = 0
    """What forgotten generations booked as lost beyond their balances, to cover unreported packets."""
    feared_lost: int = 0
    """What has been counted as of unknown fate meanwhile. It is known once all nodes have answered."""
    is_due: bool = True
    """Whether a generation has closed, or a node has answered, since the counts were last settled."""
    left_without_routes: int = 0
    """The part of `feared_lost` that was in routes which a restore has ended, while no node had failed."""


@dataclass(frozen=True, slots=True)
class Totals:
    """A deployment's counts from boots, pipelines and generations that are gone."""

    counts: Mapping[str, int] = field(default_factory=dict)
    counters: Mapping[str, Cells] = field(default_factory=dict)
    register_losses: int = 0
    counter_losses: int = 0
    count_gaps: int = 0
    """How often its packet counts may have missed an unknown number of packets."""
    unsettled: Unsettled | None = None
    overestimate: int = 0
    """By how much `switch_failure` exceeded what the other counts explain, when they were last settled."""
    counter_writes: int = 0
    """How often any cells of its counters have been set."""
    held_packet_outs: Mapping[str, int] = field(default_factory=dict)
    """By stream, the packet-outs that wait in the leader for their rack, and that no relay would resend."""
    packet_out_senders: Mapping[str, bool] = field(default_factory=dict)
    """For each open stream that has sent a packet-out, whether it comes through a relay."""
    wound_back_at: int = 0
    """The serial at which a restore last gave its registers a backup's cells."""
