"""The messages between the leader and a domain controller."""

from collections.abc import Mapping
from dataclasses import replace

import msgspec

from tasuki.fabric import Cabling
from tasuki.forwarding import NodeRoutes, Pipeline, SenderRule
from tasuki.forwarding.entries import Arbiter, Export, Import
from tasuki.wire.directory import NodeAddresses
from tasuki.wire.p4runtime.externs import BankKey, Query, RestoreOrder, banks_of, pack
from tasuki.wire.p4runtime.service import ElectionId


class PackedRoutes(msgspec.Struct, frozen=True, array_like=True):
    """An encoded `NodeRoutes`, with the little that a controller must know about it."""

    deployment: str
    generation: int
    banks: frozenset[BankKey]
    encoded: bytes
    saved_cells: tuple[RestoreOrder, ...] = ()
    """Sent separately, since together they may be larger than one write can hold."""
    has_cells: bool = False
    """For routes with banks, whether they give the node a part in a register."""

    @classmethod
    def of(cls, routes: NodeRoutes) -> "PackedRoutes":
        orders = []
        for binding in routes.bindings.values():
            for register in binding.registers:
                if stored := routes.saved_cells.get(register.id):
                    orders += [RestoreOrder(register, routes.generation, part) for part in stored.parts()]
        encoded = pack(replace(routes, saved_cells={}) if routes.saved_cells else routes)
        banks = banks_of(routes)
        has_cells = any(each.registers for each in routes.bindings.values()) or (
            bool(banks) and any(isinstance(each.action, Export | Import | Arbiter) for each in routes.entries)
        )
        return cls(routes.deployment, routes.generation, banks, encoded, tuple(orders), has_cells)


class _DomainMessage(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Lead(_DomainMessage, frozen=True):
    """The leader's first message. `added` are the nodes that the fabric has gained since it was started."""

    epoch: int
    added: Mapping[str, NodeAddresses] = {}


class AssignNode(_DomainMessage, frozen=True, tag="Assign"):
    """Assigns a node to a controller.

    Once the fabric has changed, the node may have started on an earlier fabric, and is told its `cabling`.
    """

    assignment: int
    nodes: tuple[str, ...]
    cabling: Mapping[str, Cabling] = {}


class ReleaseNodes(_DomainMessage, frozen=True, tag="Release"):
    nodes: tuple[str, ...]


class OfferNode(_DomainMessage, frozen=True, tag="Offer"):
    """Asks a controller to try to reach a node that another controller has under this `assignment`.

    The controller answers only if it succeeds.
    """

    node: str
    assignment: int


class Configure(_DomainMessage, frozen=True):
    """A `NodeConfig`, whose `routes` and `commits` are patches to this assignment's previous config.

    It `can_wait` if nobody is waiting for what it changes. If it `is_urgent`, the node reports at once.
    """

    node: str
    boot: str
    revision: int
    routes: Mapping[int, PackedRoutes | None]
    commits: Mapping[str, tuple[int, ...] | None]
    reprogram: Pipeline | None
    forget: tuple[str, ...] = ()
    senders: tuple[SenderRule, ...] = ()
    invited: Mapping[int, frozenset[str]] = {}
    sweeps: Mapping[str, int] = {}
    probes: frozenset[str] = frozenset()
    kept_registers: frozenset[str] = frozenset()
    ports: Mapping[int, str] = {}
    transfers: Mapping[int, int] = {}
    closed: frozenset[int] = frozenset()
    leaving: Mapping[int, int] = {}
    can_wait: bool = False
    is_urgent: bool = True


class Blob(_DomainMessage, frozen=True):
    """Answers a `Fetch`. `content` is None if the leader could not read it."""

    digest: str
    content: bytes | None


class BlobPiece(_DomainMessage, frozen=True):
    """Part of the answer to a `Fetch` of long content. Other messages go in between the pieces."""

    digest: str
    start: int
    content: bytes
    is_last: bool


class Ask(_DomainMessage, frozen=True):
    number: int
    node: str
    query: Query


class RelayedFeed(_DomainMessage, frozen=True, tag="Relay"):
    """An encoded `Feed` on its way to a node, or the node's `Fed` on its way back. Either may be lost."""

    node: str
    encoded: bytes


class ControllerBeat(_DomainMessage, frozen=True, tag="Beat"):
    """The controller is alive, and follows this leader."""


class ReportPatch(_DomainMessage, frozen=True, tag="Report"):
    """An encoded patch to the last `NodeReport`, or None if the node cannot be reached.

    The node `is_dead`, and not just silent, if its supervisor says that it has no process. A dead node
    `has_cells` if its next process will bring its registers back.
    """

    node: str
    assignment: int
    encoded: bytes | None
    is_dead: bool = False
    has_cells: bool = False


class Reached(_DomainMessage, frozen=True):
    """The node of an `OfferNode` has answered this controller."""

    node: str
    assignment: int


class Outranked(_DomainMessage, frozen=True):
    """The controller, or one of its nodes, has seen this higher election id."""

    by: ElectionId


class Fetch(_DomainMessage, frozen=True):
    digest: str


class NodeAnswer(_DomainMessage, frozen=True, tag="Answer"):
    """`status` is gRPC's. Unless it is 0, `content` says what went wrong."""

    number: int
    status: int
    content: bytes


FromLeader = Lead | AssignNode | ReleaseNodes | OfferNode | Configure | Blob | BlobPiece | Ask | RelayedFeed
FromController = ControllerBeat | ReportPatch | Reached | Outranked | Fetch | NodeAnswer | RelayedFeed
