"""Data that P4Runtime has no message for travels as extern entries, each a MessagePack value in an `Any`."""

import enum
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

import msgspec
from finsy.proto import p4r
from google.protobuf import any_pb2

from tasuki.errors import InputError
from tasuki.fabric import Cabling
from tasuki.forwarding import NodeRoutes, Page, Pipeline, Register, SenderRule, controller_queue
from tasuki.forwarding.cpu_port import Entrance
from tasuki.forwarding.snapshots import OrderId, Snapshot
from tasuki.forwarding.terms import Stamp
from tasuki.wire.directory import NodeAddresses

T = TypeVar("T")

REPORT_URL = "tasuki/report"
FEED_URL = "tasuki/feed"
CHANGE_URL = "tasuki/change"
"""A `NodeChange`, and its outcome: a gRPC status code and a message."""
PROBE_URL = "tasuki/probe"
LEAVING_URL = "tasuki/leaving"
"""Follows a node's last report. The controller hangs up, and the node then knows that it has been read."""


class Extern(enum.IntEnum):
    """Extern types, in the range that P4Runtime leaves to architectures. Each has one instance."""

    REVISION = 0x81
    ROUTES = 0x82
    BANK = 0x83
    COMMITS = 0x84
    QUERY = 0x85
    SENDERS = 0x86
    INVITATION = 0x87
    SWEEP = 0x88
    PROBE = 0x8A
    KEPT_REGISTER = 0x89
    PORT = 0x8B
    TRANSFER = 0x8F
    CLOSED = 0x93
    LEAVING = 0x94

    @property
    def instance_id(self) -> int:
        return self << 24 | 1

    def entity(self, value: bytes) -> p4r.Entity:
        entry = any_pb2.Any(type_url=f"tasuki/{self.name.lower()}", value=value)
        return p4r.Entity(
            extern_entry=p4r.ExternEntry(extern_type_id=self, extern_id=self.instance_id, entry=entry)
        )


class BankKey(NamedTuple):
    segment: str
    digest: str


def banks_of(routes: NodeRoutes) -> frozenset[BankKey]:
    return frozenset(BankKey(binding.segment, binding.bank) for binding in routes.bindings.values())


@dataclass(frozen=True, slots=True)
class Inventory:
    """What a node holds: all that a controller must know to take it over."""

    boot: str
    revision: int
    pipeline: int
    generations: frozenset[int]
    banks: frozenset[BankKey]
    unloaded: frozenset[int] = frozenset()
    """The generations that it had left when it was reprogrammed. Its next change installs or ends them."""


@dataclass(frozen=True, slots=True)
class NodeChange:
    """One Write. It is void for any other boot, and after a higher revision.

    Each of `add_routes` is an encoded `NodeRoutes`, which a controller has no need to open. `senders`
    replaces all the rules that the node had. The fields after it are as in a `NodeConfig`. Unless it
    `is_urgent`, the node may delay reports that the leader is not waiting for.
    """

    boot: str
    revision: int
    remove_generations: frozenset[int] = frozenset()
    remove_banks: frozenset[BankKey] = frozenset()
    add_banks: Mapping[BankKey, bytes] = field(default_factory=dict)
    add_routes: tuple[bytes, ...] = ()
    commits: Mapping[str, tuple[int, ...]] = field(default_factory=dict)
    forget: tuple[str, ...] = ()
    senders: tuple[SenderRule, ...] = ()
    invited: Mapping[int, frozenset[str]] = field(default_factory=dict)
    sweeps: Mapping[str, int] = field(default_factory=dict)
    probes: frozenset[str] = frozenset()
    kept_registers: frozenset[str] = frozenset()
    ports: Mapping[int, str] = field(default_factory=dict)
    transfers: Mapping[int, int] = field(default_factory=dict)
    closed: frozenset[int] = frozenset()
    leaving: Mapping[int, int] = field(default_factory=dict)
    is_urgent: bool = True


@dataclass(frozen=True, slots=True)
class DeviceConfig:
    """The `p4_device_config` of a pipeline, void as a `NodeChange` is. `programs` are by digest."""

    boot: str
    revision: int
    pipeline: Pipeline
    programs: Mapping[str, bytes]


class _ExternQuery(msgspec.Struct, frozen=True, tag=True):
    """Answers are JSON, unless they say otherwise."""


class InventoryQuery(_ExternQuery, frozen=True):
    """Answered with an `Inventory`, once any change under way has ended."""


class CountersQuery(_ExternQuery, frozen=True):
    """Answered with `Counters`: all, or `only` some arrays, and of each the cells that are listed, if any."""

    segment: str
    only: Mapping[str, tuple[int, ...] | None] | None = None


class HitsQuery(_ExternQuery, frozen=True):
    """Answered with `Hits`: of some `cells` in each replica that runs, or of all cells in `only_replica`."""

    segment: str
    counter: str
    cells: tuple[int, ...] = ()
    only_replica: int | None = None


class OfferOrder(_ExternQuery, frozen=True):
    """Answered with the cells of each direct counter that have counted, for a `sweep` to choose from."""

    segment: str
    sweep: str


class ForgetOrder(_ExternQuery, frozen=True):
    """Has a segment drop the given cells, if it offered them to this sweep and they were not read since."""

    segment: str
    sweep: str
    cells: Mapping[str, tuple[int, ...]]


class ReplacedRowsOrder(_ExternQuery, frozen=True):
    """Ends the counting for the rows that a revision has replaced. Answered with their `Counters`."""

    segment: str
    revision: int
    cells: Mapping[str, tuple[int, ...]]


AboutCounters = CountersQuery | HitsQuery | OfferOrder | ForgetOrder | ReplacedRowsOrder


class RegisterQuery(_ExternQuery, frozen=True):
    """Answered with the `NextPage` from `start` on, by any switch that holds a register."""

    register_id: str
    start: int


class NextPage(msgspec.Struct, frozen=True):
    """The first page in which any cell was ever written, if there is one. It travels as MessagePack.

    Of two holders, the one with the higher `stamp` has the later writes. `now_us` is the switch's clock.
    The cells `may_change` while an entry there that runs packets on them has not closed. A
    `RegisterQuery` that finds no more pages gets the register's `marks` and `orders`.
    """

    page: Page | None
    stamp: Stamp
    now_us: int = 0
    may_change: bool = False
    marks: bytes = b""
    orders: tuple[OrderId, ...] = ()


class CaptureQuery(_ExternQuery, frozen=True):
    """Answered with a list of `LinkPacket`."""

    neighbour: str
    seconds: float
    most_packets: int


class OwnerQuery(_ExternQuery, frozen=True):
    """Answered with the `NextPage` from `start` up to `stop`, by a generation's owner of a register."""

    register_id: str
    generation: int
    start: int
    stop: int


class Fill(NamedTuple):
    """Gives the cells from `start` up to `stop` a value, which is in hex."""

    start: int
    stop: int
    value: str


class FillOrder(_ExternQuery, frozen=True):
    """Has a generation's owner of a register write to it, unless the register has had this `order`.

    `settled` names earlier orders that are settled by now.
    """

    register_id: str
    generation: int
    fills: tuple[Fill, ...]
    order: OrderId
    settled: tuple[int, ...] = ()


class RestoreOrder(_ExternQuery, frozen=True):
    """Gives a switch a part of a register's stored snapshot, ahead of the generation that starts with it."""

    register: Register
    generation: int
    part: Snapshot


class PacketOutOrder(_ExternQuery, frozen=True):
    """Has an endpoint send frames in by a deployment's CPU port, or by its port with that `vni`."""

    deployment: str
    frames: list[bytes]
    vni: int | None = None


class NumberedPacketsOrder(_ExternQuery, frozen=True):
    """Has an endpoint send in by a CPU port those of a sender's frames that cannot have entered before.

    No frame enters unless it was `made_for` the present entrance. The frames before `fresh_from` may have
    been offered before, to any endpoint. The answer is an `Entered`.
    """

    deployment: str
    sender: str
    frames: dict[int, bytes]
    made_for: Entrance
    fresh_from: int


class PacketCountsQuery(_ExternQuery, frozen=True):
    """Asks for one deployment's part of the `counts` that the node would report now."""

    deployment: str


class SampleOrder(_ExternQuery, frozen=True):
    """Takes what a deployment's segments have been seen to do, as a list of `SegmentRun`."""

    deployment: str
    goes_on: bool
    with_outputs: bool = False


class QueueOrder(_ExternQuery, frozen=True):
    """Says which roles listen to a deployment's packet-ins and digests, and how far one of them has read.

    The answer is that role's next `ListenerBatch`, for which the node waits up to `wait_s`.
    """

    deployment: str
    stamp: controller_queue.Stamp
    listeners: frozenset[str]
    reading: controller_queue.QueueReading | None = None
    wait_s: float = 0.0


class HandOverOrder(_ExternQuery, frozen=True):
    """Moves a leaving node's queues to the store. The answer is the `SavedQueue` that it fetches, if any."""

    steps: controller_queue.HandOver


class RecableOrder(_ExternQuery, frozen=True):
    """Tells a node its part of a fabric that has changed, and where the added nodes are that it needs."""

    cabling: Cabling
    added: Mapping[str, NodeAddresses]


class PrepareBanksOrder(_ExternQuery, frozen=True):
    """Has a switch parse banks for this pipeline, in its outage or later. The answer says if it has.

    The switch takes other changes meanwhile, and does not install the banks yet. The `NodeChange` that adds
    them need not bring their contents. A `NodeChange` that removes them discards them.
    """

    pipeline: int
    banks: Mapping[BankKey, bytes]


Order = (
    OfferOrder
    | PrepareBanksOrder
    | ForgetOrder
    | ReplacedRowsOrder
    | RecableOrder
    | FillOrder
    | RestoreOrder
    | SampleOrder
    | PacketOutOrder
    | NumberedPacketsOrder
    | QueueOrder
    | HandOverOrder
)
"""Orders change a node's state, but nothing that is stored.

Only the node's primary controller may give one.
"""

Query = (
    InventoryQuery
    | CountersQuery
    | HitsQuery
    | RegisterQuery
    | OwnerQuery
    | CaptureQuery
    | PacketCountsQuery
    | Order
)

Counters = Mapping[str, Mapping[int, tuple[int, int]]]
"""The nonzero (packets, bytes) cells of a segment, by array and index."""


@dataclass(frozen=True, slots=True)
class LinkPacket:
    """`data` is all that the packet had on the link: its tag, its carried values and the tenant's frame."""

    time_s: float
    sent: bool
    data: bytes


pack = msgspec.msgpack.encode


def unpack(data: bytes, kind: type[T] | Any) -> T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except msgspec.DecodeError as error:
        raise InputError(f"The request holds a malformed value: {error}.") from error


def encode_change(change: NodeChange) -> list[p4r.Update]:
    insert, modify, delete = p4r.Update.INSERT, p4r.Update.MODIFY, p4r.Update.DELETE
    steps = [
        (modify, Extern.REVISION, pack((change.boot, change.revision))),
        *((delete, Extern.ROUTES, pack(generation)) for generation in change.remove_generations),
        *((delete, Extern.BANK, pack(key)) for key in change.remove_banks),
        *((delete, Extern.COMMITS, pack(deployment)) for deployment in change.forget),
        *((insert, Extern.BANK, pack(bank)) for bank in change.add_banks.items()),
        *((insert, Extern.ROUTES, routes) for routes in change.add_routes),
        (modify, Extern.COMMITS, pack(change.commits)),
        *((modify, Extern.SENDERS, pack(rule)) for rule in change.senders),
        *((modify, Extern.INVITATION, pack(invited)) for invited in change.invited.items()),
        *((modify, Extern.SWEEP, pack(sweep)) for sweep in change.sweeps.items()),
        *((modify, Extern.PROBE, pack(neighbour)) for neighbour in change.probes),
        *((modify, Extern.KEPT_REGISTER, pack(register)) for register in change.kept_registers),
        *((modify, Extern.PORT, pack(port)) for port in change.ports.items()),
        *((modify, Extern.TRANSFER, pack(transfer)) for transfer in change.transfers.items()),
        *((modify, Extern.CLOSED, pack(generation)) for generation in change.closed),
        *((modify, Extern.LEAVING, pack(order)) for order in change.leaving.items()),
    ]
    return [p4r.Update(type=verb, entity=extern.entity(value)) for verb, extern, value in steps]


def decode_change(updates: Iterable[p4r.Update]) -> NodeChange:
    values: dict[tuple[int, int], list[bytes]] = {}
    for update in updates:
        extern = update.entity.extern_entry
        values.setdefault((update.type, extern.extern_type_id), []).append(extern.entry.value)

    def take(verb: int, extern: Extern, kind: Any) -> list[Any]:
        return [unpack(value, kind) for value in values.pop((verb, extern), ())]

    revisions = take(p4r.Update.MODIFY, Extern.REVISION, tuple[str, int])
    if len(revisions) != 1:
        raise InputError("A write must name the node's boot and a revision, once.")
    commits = take(p4r.Update.MODIFY, Extern.COMMITS, dict[str, tuple[int, ...]])
    change = NodeChange(
        boot=revisions[0][0],
        revision=revisions[0][1],
        remove_generations=frozenset(take(p4r.Update.DELETE, Extern.ROUTES, int)),
        remove_banks=frozenset(take(p4r.Update.DELETE, Extern.BANK, BankKey)),
        add_banks=dict(take(p4r.Update.INSERT, Extern.BANK, tuple[BankKey, bytes])),
        add_routes=tuple(values.pop((p4r.Update.INSERT, Extern.ROUTES), ())),
        commits={name: generations for each in commits for name, generations in each.items()},
        forget=tuple(take(p4r.Update.DELETE, Extern.COMMITS, str)),
        senders=tuple(take(p4r.Update.MODIFY, Extern.SENDERS, SenderRule)),
        invited=dict(take(p4r.Update.MODIFY, Extern.INVITATION, tuple[int, frozenset[str]])),
        sweeps=dict(take(p4r.Update.MODIFY, Extern.SWEEP, tuple[str, int])),
        probes=frozenset(take(p4r.Update.MODIFY, Extern.PROBE, str)),
        kept_registers=frozenset(take(p4r.Update.MODIFY, Extern.KEPT_REGISTER, str)),
        ports=dict(take(p4r.Update.MODIFY, Extern.PORT, tuple[int, str])),
        transfers=dict(take(p4r.Update.MODIFY, Extern.TRANSFER, tuple[int, int])),
        closed=frozenset(take(p4r.Update.MODIFY, Extern.CLOSED, int)),
        leaving=dict(take(p4r.Update.MODIFY, Extern.LEAVING, tuple[int, int])),
    )
    if values:
        raise InputError("Only routes, banks, commits and senders can be written. Entries go in a bank.")
    return change
