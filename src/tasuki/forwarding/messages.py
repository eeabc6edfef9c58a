"""What neighbours tell each other, in order with their packets. `entry` is an index on the receiver."""

import enum
import math
from collections.abc import Mapping

import msgspec

from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.snapshots import OrderId
from tasuki.forwarding.terms import Stamp, Standing, Vote


class _LinkMessage(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Bind(_LinkMessage, frozen=True):
    """The sender has installed this generation, and ties its edges to this session."""

    generation: int


class Unbind(_LinkMessage, frozen=True):
    """The sender will never use this generation on this session.

    A sender that `has_restarted` has held no generation this recent since, and so cannot say that there are
    later routes.
    """

    generation: int
    has_restarted: bool = False


class Recall(_LinkMessage, frozen=True):
    """The sender lost this generation's edges with an earlier session, and asks for a `Rebind`."""

    generation: int


class Invite(_LinkMessage, frozen=True):
    """A `Recall` for an endpoint that was silent when the generation was laid, with its share of it."""

    generation: int
    routes: NodeRoutes


class Rebind(_LinkMessage, frozen=True):
    """The sender still holds this generation, and ties its edges to this session.

    `net_sent` is the generation's packets that it has ever sent on this link, less those it has received.
    `leaves` has the serial of each `Leave` that stands, by the sender's entry.
    """

    generation: int
    net_sent: int
    leaves: Mapping[int, int] = {}


class Suspend(_LinkMessage, frozen=True):
    """The sender takes this generation's edges down for a planned outage, and will recall the receiver."""

    generation: int


class Suspended(_LinkMessage, frozen=True):
    """All that was ahead of a `Suspend` has arrived."""

    generation: int


class Leave(_LinkMessage, frozen=True):
    """Asks the sources of an entry of the *sender's* to use other hops. Serial 0 takes that back."""

    generation: int
    entry: int
    serial: int


class Vacated(_LinkMessage, frozen=True):
    """No more packets follow from the sender to this entry, while its `Leave` of this serial stands."""

    generation: int
    entry: int
    serial: int


class Refuse(_LinkMessage, frozen=True):
    """Says that an entry of the *sender's* has no way on, or has one again.

    Packets in flight are still accepted.

    If it `is_soft`, the entry still reaches some ports, and is to get packets unless another hop wants them.
    If it also `has_a_twin`, that hop may have them: any copy of its segment does the same.
    If it `is_for_a_receipt`, a register's owner ahead only awaits one, and may still run all that comes.
    """

    generation: int
    entry: int
    stands: bool = True
    is_soft: bool = False
    has_a_twin: bool = False
    is_for_a_receipt: bool = False


class DeadEnd(_LinkMessage, frozen=True):
    """Some packets of this entry of the *sender's* will never get a hop. Their ingress is to wait."""

    generation: int
    entry: int


class _OfALease(_LinkMessage, frozen=True):
    """About the lane that is the `group` of the `Ingress` with this tag. `sent_s` is by its rack's clock.

    `weight` is the part of `WHOLE_PROBE` that has come this way. `way_back` has, for each switch that is yet
    to pass the answer on, the number that it gives the link by which the probe came.
    """

    generation: int
    ingress_tag: int
    group: int
    sent_s: float
    weight: int
    way_back: tuple[int, ...]


class LeaseProbe(_OfALease, frozen=True):
    """Asks whether a lane's packets would come from the receiver's entry `tag` through every segment."""

    tag: int
    ends_here: bool = False


class LeaseReply(_OfALease, frozen=True):
    """Answers one part of a `LeaseProbe`."""

    is_granted: bool


class Commit(_LinkMessage, frozen=True):
    """`invited` are the endpoints that the newest of these generations was committed without."""

    deployment: str
    generations: tuple[int, ...]
    invited: frozenset[str] = frozenset()


class Close(_LinkMessage, frozen=True):
    """Nothing more follows on one edge."""

    generation: int
    entry: int


class Flush(_LinkMessage, frozen=True):
    """All that follows on one edge has entered at racks which lack the committed generation `missed`.

    On the way of resumed packets it may name their own generation. A failure then holds up all that follows.
    """

    generation: int
    entry: int
    senders_entry: int
    missed: int


class Waited(_LinkMessage, frozen=True):
    """The relocated packets that follow on one edge have already been buffered for so long."""

    generation: int
    entry: int
    age_s: float


class Barrier(_LinkMessage, frozen=True):
    """Asks for a `BarrierReply` once all the packets ahead of it on one edge have reached their ports.

    One that `is_planned` is for a planned outage, and no node on its way gives it up.
    """

    generation: int
    entry: int
    serial: int
    is_planned: bool = False


class BarrierReply(_LinkMessage, frozen=True):
    generation: int
    serial: int


class Passed(_LinkMessage, frozen=True):
    """Later packets have taken another way, and may pass those that are ahead of this on one edge.

    If it is `for_resumed` packets, it goes as far as their port, where they may be waiting for their turn.
    """

    generation: int
    entry: int
    for_resumed: bool = False


class Silence(_LinkMessage, frozen=True):
    """A link of this stream, between the arbiter or the owner and the sender, is silent. Or none is now."""

    generation: int
    entry: int
    stands: bool


class Ending(enum.IntEnum):
    """What is known of the end of some deliveries. It only rises."""

    AWAITED = 0
    IN_DOUBT = 1
    """They may never end, or word of their end may never come."""
    OVER = 2


class LastDelivery(_LinkMessage, frozen=True):
    """How far a rack has come in delivering a deployment's packets of this generation and all older ones."""

    deployment: str
    rack: str
    generation: int
    ending: Ending


class Confirm(_LinkMessage, frozen=True):
    """Every edge of this generation from the receiver to the sender has closed."""

    generation: int


class Ping(_LinkMessage, frozen=True):
    """The sender probes this link, and asks for a `Pong`."""


class Pong(_LinkMessage, frozen=True):
    """A `Ping` has come on this session."""


class _OnAStream(_LinkMessage, frozen=True):
    """Like a packet, it names an entry by tag, so that a relay need only swap that.

    The tag is the receiver's. If the message `goes_back`, towards the `Export`, it is the sender's.
    """

    tag: int
    generation: int
    goes_back: bool


class CellsUpdate(msgspec.Struct, frozen=True, array_like=True):
    """The cells of a register that have changed `since` a stamp, or with None all of them.

    `orders` are the orders that are in these cells, and `marks` the highest marks that the cells have
    met. `recovered_in` is the last generation that began on them although a holder may have had later writes.
    Whole cells may be those of a snapshot that `is_fuzzy`.
    """

    register: str
    since: Stamp | None
    stamp: Stamp
    cells: bytes
    orders: tuple[OrderId, ...] = ()
    marks: bytes = b""
    recovered_in: int = 0
    is_fuzzy: bool = False


class CellWrites(_OnAStream, frozen=True, tag="Writes"):
    """To be applied together."""

    updates: tuple[CellsUpdate, ...]


class CellsReceipt(_OnAStream, frozen=True, tag="Receipt"):
    """Another member has cells of this stamp. `bytes_per_s` is the speed of the slowest link so far."""

    stamp: Stamp
    bytes_per_s: float = math.inf


class StampOffer(msgspec.Struct, frozen=True, array_like=True):
    """The stamp of a node's copy, and where that node stands in each generation."""

    stamp: Stamp
    standings: Mapping[int, Standing]
    recovered_in: int = 0


class Pair(msgspec.Struct, frozen=True, array_like=True):
    """What a holder tells the other, and the arbiter.

    It `asks` for the vote of its `round`. A holder that `has_won` the vote, or a standby that `wants_to_run`
    its packets, begins once it has the stamp that the other has `yielded_at`. A holder that was left behind
    names the odd round that it has `caught_up_in`. With `closed_at`, a holder will run no packet again. A
    holder that `is_stuck` runs no packet and sends no receipt.

    A holder `is_covered` while it is paired and both its streams are whole. It `takes_packets` if it has
    entries that run them, and none is leaving. An owner that `takes_turns` holds its packets after it has
    yielded, and `wants_to_run` them itself. See `machine/registers/switchover.py`.
    """

    round: int
    has_base: bool
    asks: bool
    caught_up_in: int | None
    has_won: bool
    wants_to_run: bool
    yielded_at: Stamp | None
    closed_at: Stamp | None
    is_stuck: bool
    is_covered: bool = False
    takes_packets: bool = False
    takes_turns: bool = False


class Status(_OnAStream, frozen=True):
    """All that one end of a stream has to say. It replaces the one before, and `is_ping` asks for another.

    `offers` are by register. It `fetches` the cells whole by raising that number, and the last such request
    that it has `answered` is ahead of this message. It `feeds` its changes along this stream.
    """

    sender: str
    offers: Mapping[str, StampOffer]
    fetches: int
    answered: int
    feeds: bool
    needs_nothing: bool
    pair: Pair | None
    is_ping: bool = False

    def runs(self, register: str) -> bool:
        return any(standing.is_running for standing in self.offers[register].standings.values())

    def has_settled(self, register: str) -> bool:
        """Says whether its copy is worth fetching, although it runs no packets on it."""
        standings = self.offers[register].standings.values()
        return bool(self.pair and self.pair.has_base) or any(standing.is_over for standing in standings)


class Grant(_OnAStream, frozen=True):
    """The arbiter's answer to a holder that has asked for its vote, or has won it."""

    vote: Vote


class Broken(_OnAStream, frozen=True):
    """A session on this stream has ended, or could not be opened. Messages may have been lost."""

    is_past_the_arbiter: bool = False


class WatchCover(_OnAStream, frozen=True, tag="Watch"):
    """A switch on this stream is to leave. Asks the end for its `Status` whenever `is_covered` changes."""


class Goodbye(_LinkMessage, frozen=True):
    """Nothing more follows on this session. A node that is about to end says so, and is answered alike.

    It is for the links, and no forwarding machine sees it.
    """


StreamMessage = CellWrites | CellsReceipt | Status | Grant | Broken | WatchCover
InBand = Close | Flush | Waited | Barrier | Passed | Silence | Vacated
"""These follow the packets on one edge."""
AboutALink = Bind | Unbind | Recall | Invite | Rebind | Suspend | Suspended | Confirm
AheadOfPackets = Ping | Pong | LeaseProbe | LeaseReply
"""These pass all that waits for their link."""
EdgeMessage = AboutALink | LeaseProbe | LeaseReply | Refuse | Leave | DeadEnd | BarrierReply | InBand
Message = EdgeMessage | StreamMessage | Commit | LastDelivery | Ping | Pong
