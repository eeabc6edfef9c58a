"""What neighbours tell each other, in order with their packets. `entry` is an index on the receiver."""

import math

import msgspec

from tasuki.forwarding.node import NodeRoutes

Stamp = tuple[int, int]

Order = tuple[str, float]
"""A controller's write of a register: its name, and the time of day at the leader that ordered it."""


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Bind(_Message, frozen=True):
    """The sender has installed this generation, and ties its edges to this session."""

    generation: int


class Unbind(_Message, frozen=True):
    """The sender will never use this generation on this session.

    One that `has_restarted` has held none so recent since, and so cannot say that there are later routes.
    """

    generation: int
    has_restarted: bool = False


class Recall(_Message, frozen=True):
    """The sender lost this generation's edges with an earlier session, and asks for a `Rebind`."""

    generation: int


class Invite(_Message, frozen=True):
    """A `Recall` for an endpoint that was silent when the generation was laid, with its share of it."""

    generation: int
    routes: NodeRoutes


class Rebind(_Message, frozen=True):
    """The sender still holds this generation, and ties its edges to this session.

    `net_sent` is the generation's packets that it has ever sent on this link, less those it has received.
    """

    generation: int
    net_sent: int


class Claim(_Message, frozen=True):
    """A segment's standby has been sent packets. In this generation its owner must run it no more."""

    generation: int
    segment: int


class Refuse(_Message, frozen=True):
    """This entry of the *sender's* has no way on, or has one again. It still takes what is on its way.

    If it `is_soft`, the entry still reaches some ports, and is to get packets unless another hop wants them.
    If it also `has_a_twin`, that hop may have them: any copy of its segment does the same.
    """

    generation: int
    entry: int
    stands: bool = True
    is_soft: bool = False
    has_a_twin: bool = False


class Doubt(_Message, frozen=True):
    """Packets wait because the receiver, a backup, does not refuse. It is to probe its links."""

    generation: int


class DeadEnd(_Message, frozen=True):
    """Some packets of this entry of the *sender's* will never get a hop. Their ingress is to wait."""

    generation: int
    entry: int


class Commit(_Message, frozen=True):
    """`invited` are the endpoints that the newest of these generations was committed without."""

    deployment: str
    generations: tuple[int, ...]
    invited: frozenset[str] = frozenset()


class Close(_Message, frozen=True):
    """Nothing more follows on one edge. On a route of register writes, `whole` says that none is missing."""

    generation: int
    entry: int
    whole: bool = False


class Confirm(_Message, frozen=True):
    """Every edge of this generation from the receiver to the sender has closed."""

    generation: int


class Writes(_Message, frozen=True):
    """Absolute values of some cells. With `replace`, all the others are zero.

    Like a packet, it names its entry by tag, so that a node on the way need only swap that. `orders` are
    the recent ones that are in these cells. An owner that begins sends none, but the stamp that it has had
    them `since`. A standby with that stamp has them already.
    """

    tag: int
    generation: int
    register: str
    stamp: Stamp
    cells: bytes
    replace: bool
    orders: tuple[Order, ...] = ()
    since: Stamp | None = None
    marks: bytes = b""


class Ping(_Message, frozen=True):
    """The sender probes this link, and asks for a `Pong`."""


class Pong(_Message, frozen=True):
    """A `Ping` has come on this session."""


class Repeat(_Message, frozen=True):
    """Asks, back along its route, for a hand-over that has broken. Here `entry` is an index on the sender."""

    generation: int
    entry: int
    attempt: int


class Repeated(_Message, frozen=True):
    """An attempt's cells have been sent ahead of this, and had these stamps, which may be their last."""

    generation: int
    entry: int
    attempt: int
    stamps: tuple[Stamp, ...]
    is_final: bool = False


class Receipt(_Message, frozen=True):
    """A standby has these stamps. It goes back along a route of writes, as a `Repeat` does.

    `bytes_per_s` is the speed of the slowest link beyond the sender.
    """

    generation: int
    entry: int
    stamps: tuple[Stamp, ...]
    bytes_per_s: float = math.inf


class Broken(_Message, frozen=True):
    """A route of register writes has a dead link, beyond so many relays. If it `goes_back` along that route,
    `entry` is an index on the sender.
    """

    generation: int
    entry: int
    relays: int
    goes_back: bool


class Ahead(_Message, frozen=True):
    """An owner has this stamp, and no route to its standby. That must not stand in without. It is flooded."""

    generation: int
    register: str
    stamp: Stamp


class Goodbye(_Message, frozen=True):
    """Nothing more follows on this session. A node that is about to end says so, and is answered alike.

    It is for the links, and no forwarding machine sees it.
    """


GenerationMessage = (
    Bind
    | Unbind
    | Recall
    | Invite
    | Rebind
    | Claim
    | Refuse
    | Doubt
    | DeadEnd
    | Close
    | Confirm
    | Writes
    | Repeat
    | Repeated
    | Receipt
    | Broken
    | Ahead
)
Message = GenerationMessage | Commit | Ping | Pong
