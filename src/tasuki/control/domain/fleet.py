"""The leader's view of all nodes, through whichever controllers are alive.

This module owns the connections. `assignments.py` decides which controller has which node, and whose reports
are accepted.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Collection, Container, Mapping, Set
from dataclasses import dataclass, field
from functools import partial

import msgspec
import structlog
from cachetools import LRUCache
from grpclib.const import Status

from tasuki.control.domain import messages
from tasuki.control.domain.assignments import Assignments
from tasuki.control.domain.messages import FromController, FromLeader
from tasuki.errors import NotFoundError, TasukiError, UnavailableError
from tasuki.fabric import Fabric
from tasuki.forwarding import NodeConfig, NodeReport, Pipeline
from tasuki.forwarding.controller_queue import HandOver, ListenerBatch, QueueReading, SavedQueue
from tasuki.forwarding.cpu_port import Entered
from tasuki.forwarding.feeds import Fed, Feed
from tasuki.forwarding.reports import NO_REPORT, decode_report
from tasuki.p4runtime.hits import Hits
from tasuki.system.cancelling import unless_cancelled
from tasuki.system.timeouts import timeout_while_listening
from tasuki.wire.channel import Channel, dial
from tasuki.wire.directory import Directory
from tasuki.wire.p4runtime import externs
from tasuki.wire.p4runtime.externs import Counters, LinkPacket, Query
from tasuki.wire.p4runtime.service import ElectionId, error_of
from tasuki.wire.watchdog import TICK_S, Watchdog

_REDIAL_S = 0.2
_START_GRACE_S = 1.0
_ROLL_CALL_S, _ROLL_CALL_HOLDS_S = 0.4, 2.0
_ANSWER_TIMEOUT_S = 10.0
_STORM_S = 15.0
_HANDSHAKE_TIMEOUT_S = 1.5
_DEAD_INTERVAL_WHEN_DIALLING = 4
_BELOW_EVERY_EPOCH = -1
_PIECE_BYTES = 1 << 20
_PROGRAMS_A_CONTROLLER_KEEPS = 64  # An estimate. A controller fetches any program that it turns out to lack.

_ControllerChannel = Channel[FromController, FromLeader]
_decode_fed = msgspec.msgpack.Decoder(Fed).decode

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class ControllerStatus:
    name: str
    alive: bool
    nodes: int


@dataclass(slots=True)
class _Connection:
    channel: _ControllerChannel
    answers: dict[int, asyncio.Future[messages.NodeAnswer | None]] = field(default_factory=dict)
    sent_ahead: LRUCache[str, None] = field(default_factory=lambda: LRUCache(_PROGRAMS_A_CONTROLLER_KEEPS))

    def settle(self, number: int, answer: messages.NodeAnswer | None) -> None:
        future = self.answers.get(number)
        if future is not None and not future.done():
            future.set_result(answer)

    def give_up(self) -> None:
        for number in self.answers:
            self.settle(number, None)


async def reaches_a_controller(directory: Directory) -> bool:
    """Say whether any controller completes a handshake.

    No `Lead` is sent, so the present leader is not disturbed.
    """
    return any(await asyncio.gather(*(_reaches(each, directory) for each in directory.controllers)))


async def _reaches(controller: str, directory: Directory, within_s: float = _HANDSHAKE_TIMEOUT_S) -> bool:
    try:
        async with timeout_while_listening(within_s):
            channel = await dial(controller, directory.controllers[controller], directory, FromController)
    except OSError:
        return False
    channel.close()
    return True


class RollCall:
    """Gives the controllers their grace while a candidate waits out the leader's silence."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._calling: asyncio.Task[None] | None = None
        self._absent, self._called_s = set[str](), -math.inf

    def begin(self) -> asyncio.Task[None]:
        """Start to check which controllers answer, unless a check is under way."""
        if self._calling is None or self._calling.done():
            self._calling = asyncio.create_task(self._call())
        return self._calling

    def absent(self) -> frozenset[str]:
        """Return the controllers that a recent check could not reach. It need not have ended."""
        is_recent = time.monotonic() < self._called_s + _ROLL_CALL_HOLDS_S
        return frozenset(self._absent if is_recent else ())

    async def _call(self) -> None:
        async def ask(controller: str) -> None:
            is_there = await _reaches(controller, self._directory, within_s=_ROLL_CALL_S)
            (self._absent.discard if is_there else self._absent.add)(controller)

        if not self.absent():
            self._absent.clear()
        self._called_s = time.monotonic()
        # The pause keeps the checks few while a leader is only busy.
        await asyncio.gather(*map(ask, self._directory.controllers), asyncio.sleep(_ROLL_CALL_S))


async def highest_epoch(directory: Directory) -> int:
    """Ask the controllers in reach for the latest epoch that they have followed. This disturbs no leader.

    For a silent controller, the time of day in seconds is used instead. Leaders change less than once a
    second, so that number is above every epoch so far, even an epoch that an earlier restore got in this way.
    """

    async def ask(controller: str) -> int:
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                channel = await dial(controller, directory.controllers[controller], directory, FromController)
                with contextlib.closing(channel):
                    channel.send(messages.Lead(_BELOW_EVERY_EPOCH, {}))
                    if isinstance(answer := await channel.receive(), messages.Outranked):
                        return answer.by.epoch
        except ConnectionRefusedError:
            return 0  # The controller is not running, so it remembers no epoch.
        except OSError:
            pass
        return int(time.time())

    return max(await asyncio.gather(*map(ask, directory.controllers)), default=0)


class Fleet:
    """A leader's connections to the controllers, for one epoch. It reaches nodes only while `run` runs.

    `blob` fetches a program or bank by digest, and `cached_blob` returns one that is already in memory.
    `on_report` gets None when a live controller cannot reach the node, and `on_death` follows if its process
    is known to be gone. The loss of a controller says nothing about its nodes. `ahead` is the epoch of any
    later leader that a node or controller has seen: this leader is deposed, or the store has gone back. Once
    the fabric has changed, controllers and nodes are told of the `cabled` fabric, and of the nodes `added`.
    No share is kept for the controllers that a `RollCall` has found `absent`.
    """

    def __init__(
        self,
        fabric: Fabric,
        directory: Directory,
        *,
        epoch: int,
        blob: Callable[[str], Awaitable[bytes]],
        on_report: Callable[[str, NodeReport | None], None],
        cached_blob: Callable[[str], bytes | None] = lambda digest: None,
        on_fed: Callable[[str, Fed], None] = lambda node, fed: None,
        on_death: Callable[[str, bool], None] = lambda node, has_cells: None,
        cabled: Fabric | None = None,
        added: Collection[str] = (),
        absent: Collection[str] = (),
    ) -> None:
        self.ahead: int | None = None
        self.waiting_packet_outs: dict[tuple[str, str], Collection[int]] = {}
        """By deployment and sender, the numbers of the packet-outs that have yet to reach their rack."""
        self._directory = directory
        self._epoch = epoch
        self._blob, self._cached_blob = blob, cached_blob
        self._on_report = on_report
        self._on_fed = on_fed
        self._on_death = on_death
        self._nodes = fabric.neighbours.keys()
        self._assignments = Assignments(fabric, directory.controllers, self._send, cabled, absent=absent)
        self._lead = messages.Lead(epoch, {name: directory.nodes[name] for name in added})
        self._connections: dict[str, _Connection] = {}
        self._last_reports: dict[str, NodeReport] = {}
        self._losses_s: deque[float] = deque(maxlen=4)
        self._question_numbers = itertools.count()
        self._watchdog = Watchdog()

    async def run(self) -> None:
        """Until cancelled. If any part of it fails, all of it does, and so the leader's term ends."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watchdog.run())
                tasks.create_task(self._end_grace())
                tasks.create_task(self._make_offers())
                for controller in self._directory.controllers:
                    tasks.create_task(self._keep_up(controller))
        finally:
            for connection in self._connections.values():
                connection.give_up()
            self._connections.clear()

    def configure(
        self, configs: Mapping[str, NodeConfig], *, is_urgent: bool = True, at_rest: Container[str] = ()
    ) -> None:
        """Never waits. A node's latest config replaces its earlier ones, sent or not."""
        self._assignments.configure(configs, is_urgent=is_urgent, at_rest=at_rest)
        for connection in self._connections.values():
            connection.channel.flush()

    def feed(self, node: str, feed: Feed) -> None:
        """Never waits, and the feed may be lost."""
        if controller := self._assignments.controller_of(node):
            self._send(controller, messages.RelayedFeed(node, externs.pack(feed)))

    def heard_until_s(self) -> float:
        """On the monotonic clock. Later news may be stuck in a silent controller, or between two."""
        return self._assignments.heard_until_s()

    def controllers(self) -> list[ControllerStatus]:
        shares = Counter(map(self._assignments.controller_of, self._nodes))
        return [
            ControllerStatus(name, name in self._connections, shares[name])
            for name in self._directory.controllers
        ]

    async def read_counters(
        self, node: str, segment: str, only: Mapping[str, tuple[int, ...] | None] | None = None
    ) -> Counters:
        answer = await self._ask(node, externs.CountersQuery(segment, only))
        return msgspec.json.decode(answer, type=dict[str, dict[int, tuple[int, int]]])

    async def close_replaced_rows(self, node: str, order: externs.ReplacedRowsOrder) -> Counters:
        return msgspec.json.decode(await self._ask(node, order), type=dict[str, dict[int, tuple[int, int]]])

    async def read_hits(self, node: str, query: externs.HitsQuery) -> Hits:
        return msgspec.json.decode(await self._ask(node, query), type=Hits)

    async def offer_cells(self, node: str, segment: str, sweep: str) -> dict[str, list[int]]:
        answer = await self._ask(node, externs.OfferOrder(segment, sweep))
        return msgspec.json.decode(answer, type=dict[str, list[int]])

    async def forget_cells(self, node: str, segment: str, sweep: str, cells: Mapping[str, Set[int]]) -> None:
        listed = {counter: tuple(each) for counter, each in cells.items()}
        await self._ask(node, externs.ForgetOrder(segment, sweep, listed))

    async def read_page(
        self, node: str, query: externs.RegisterQuery | externs.OwnerQuery
    ) -> externs.NextPage:
        """Raises ConflictError if the query is for an owner, and the node is not that at present."""
        return msgspec.msgpack.decode(await self._ask(node, query), type=externs.NextPage)

    async def fill_cells(self, node: str, order: externs.FillOrder) -> None:
        """Raises ConflictError if the node does not own that register at present."""
        await self._ask(node, order)

    async def send_packets_out(
        self, endpoint: str, deployment: str, frames: list[bytes], *, vni: int | None = None
    ) -> None:
        await self._ask(endpoint, externs.PacketOutOrder(deployment, frames, vni))

    async def send_numbered_packets(self, endpoint: str, order: externs.NumberedPacketsOrder) -> Entered:
        """Raises ConflictError, and no frame has entered, if the CPU port is not there at present."""
        return msgspec.json.decode(await self._ask(endpoint, order), type=Entered)

    def count_waiting_packet_outs(self) -> Counter[str]:
        counts = Counter[str]()
        for (deployment, _), numbers in self.waiting_packet_outs.items():
            counts[deployment] += len(numbers)
        return +counts

    async def packet_counts(self, node: str, deployment: str) -> dict[str, int]:
        """Return what a node has counted of a deployment's packets since it booted, by their fate."""
        answer = await self._ask(node, externs.PacketCountsQuery(deployment))
        return msgspec.json.decode(answer, type=dict[str, int])

    async def sample(
        self, switch: str, deployment: str, *, goes_on: bool, with_outputs: bool = False
    ) -> bytes:
        """Return the encoded `SegmentRun`s that a switch has gathered, and have it start afresh or stop."""
        return await self._ask(switch, externs.SampleOrder(deployment, goes_on, with_outputs))

    async def read_queue(
        self,
        node: str,
        deployment: str,
        listeners: frozenset[str],
        reading: QueueReading | None = None,
        wait_s: float = 0.0,
    ) -> ListenerBatch:
        """Tell a node which roles listen now, and fetch the next packet-ins or digests of one of them."""
        order = externs.QueueOrder(deployment, (self._epoch, time.monotonic_ns()), listeners, reading, wait_s)
        return msgspec.msgpack.decode(await self._ask(node, order, wait_s), type=ListenerBatch)

    async def hand_over_queues(self, node: str, steps: HandOver) -> SavedQueue | None:
        answer = await self._ask(node, externs.HandOverOrder(steps))
        return msgspec.msgpack.decode(answer, type=SavedQueue | None)

    async def capture(
        self, node: str, neighbour: str, *, seconds: float, most_packets: int
    ) -> list[LinkPacket]:
        """The packets that cross one link, in both directions, until either limit is reached."""
        answer = await self._ask(node, externs.CaptureQuery(neighbour, seconds, most_packets), seconds)
        return msgspec.json.decode(answer, type=list[LinkPacket])

    async def _ask(self, node: str, query: Query, takes_s: float = 0.0) -> bytes:
        if node not in self._nodes:
            raise NotFoundError(f"The fabric has no node named {node}.")
        connection = self._connections.get(self._assignments.controller_of(node) or "")
        if connection is None:
            raise UnavailableError(f"No controller has {node} at present.")
        number = next(self._question_numbers)
        connection.answers[number] = asyncio.get_running_loop().create_future()
        connection.channel.send(messages.Ask(number, node, query))
        try:
            # Python 3.11's `wait_for` would swallow a cancellation that comes together with the answer.
            async with asyncio.timeout(takes_s + _ANSWER_TIMEOUT_S):
                answer = await connection.answers[number]
        except TimeoutError:
            answer = None
        finally:
            del connection.answers[number]
        if answer is None:
            raise UnavailableError(f"{node} did not answer.")
        if answer.status:
            raise error_of(Status(answer.status), answer.content.decode())
        return answer.content

    async def _end_grace(self) -> None:
        """Controllers that start with the leader get a moment to claim their own shares."""
        await asyncio.sleep(_START_GRACE_S)
        self._assignments.end_grace()

    async def _make_offers(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self._assignments.make_offers(time.monotonic())
            self._assignments.send_reminders()

    async def _keep_up(self, controller: str) -> None:
        while True:
            try:
                await unless_cancelled(self._converse(controller))
            except* OSError as failures:
                if controller in self._connections:
                    self._losses_s.append(time.monotonic())
                    log.warning("controller lost", controller=controller, why=repr(failures.exceptions[0]))
            except* Exception:
                # The next controller of these nodes reports them all afresh, so nothing stays lost.
                log.exception("report not handled", controller=controller)
            self._lose(controller)
            await asyncio.sleep(_REDIAL_S)

    def _dead_interval(self, controller: str) -> int:
        """Return the factor by which to lengthen the time-out for a silent controller.

        A takeover loads another controller, which on a busy machine may then seem dead too. So a controller
        that is still dialling its nodes gets longer, and each loss that closely follows another doubles the
        time-out.
        """
        recent = sum(at_s > time.monotonic() - _STORM_S for at_s in self._losses_s)
        is_dialling = self._assignments.is_dialling(controller)
        return max(1 << max(0, recent - 1), _DEAD_INTERVAL_WHEN_DIALLING * is_dialling)

    async def _converse(self, controller: str) -> None:
        address, dead_interval = (
            self._directory.controllers[controller],
            partial(self._dead_interval, controller),
        )
        async with self._watchdog.watching(dead_interval) as watch, asyncio.TaskGroup() as fetches:
            connection = _Connection(await dial(controller, address, self._directory, FromController))
            with contextlib.closing(connection.channel) as channel:
                channel.send(self._lead)
                while True:
                    message = await channel.receive()
                    watch.heard()
                    self._assignments.heard(controller, time.monotonic())
                    match message:
                        case messages.ReportPatch():
                            self._heed(message)
                        case messages.RelayedFeed(node, encoded):
                            self._on_fed(node, _decode_fed(encoded))
                        case messages.ControllerBeat() if controller not in self._connections:
                            self._connections[controller] = connection
                            self._assignments.join(controller, time.monotonic())
                        case messages.Reached(node, assignment):
                            self._assignments.hand_over(node, assignment, controller)
                        case messages.Fetch(digest):
                            fetches.create_task(self._send_blob(channel, digest))
                        case messages.NodeAnswer(number):
                            connection.settle(number, message)
                        case messages.Outranked(by):
                            self._note_rank(by)

    def _heed(self, report: messages.ReportPatch) -> None:
        if self._assignments.heeds(report):
            self._assignments.note_reach(report)
            last, heard = self._last_reports.pop(report.node, NO_REPORT), None
            if report.encoded is not None:
                heard = self._last_reports[report.node] = decode_report(last, report.encoded)
            self._on_report(report.node, heard)
            if report.is_dead:
                self._on_death(report.node, report.has_cells)

    def _note_rank(self, seen: ElectionId) -> None:
        if seen > (self._epoch, self._assignments.latest) and (self.ahead is None or seen.epoch > self.ahead):
            self.ahead = seen.epoch

    async def _send_blob(self, channel: _ControllerChannel, digest: str) -> None:
        try:
            content = await self._blob(digest)
        except (TasukiError, LookupError) as error:
            log.warning("content missing", digest=digest, why=str(error))
            content = None
        if content is None or len(content) <= _PIECE_BYTES:
            channel.send(messages.Blob(digest, content))
            return
        for start in range(0, len(content), _PIECE_BYTES):
            end = start + _PIECE_BYTES
            channel.send(messages.BlobPiece(digest, start, content[start:end], end >= len(content)))
            await channel.drain()

    def _lose(self, controller: str) -> None:
        connection = self._connections.pop(controller, None)
        if connection is None:
            return
        connection.give_up()
        self._assignments.lose(controller)

    def _send(self, controller: str, message: FromLeader) -> None:
        if connection := self._connections.get(controller):
            if isinstance(message, messages.Configure) and message.reprogram:
                self._send_ahead(connection, message.reprogram)
            connection.channel.send(message)

    def _send_ahead(self, connection: _Connection, pipeline: Pipeline) -> None:
        """A controller that had to fetch the programs would wait for this busy thread, and so the outage."""
        for digest in (segment.program for segment in pipeline.segments):
            if digest not in connection.sent_ahead and (content := self._cached_blob(digest)):
                connection.sent_ahead[digest] = None
                connection.channel.send(messages.Blob(digest, content))
