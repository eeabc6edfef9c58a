"""The leader's view of all nodes, through whichever controllers are alive.

Each handing of a node to a controller has a higher *assignment* number than the last, and the
controller bids for the node with (epoch, assignment). So the node obeys only its latest controller, and
the leader heeds only reports that bear the node's present assignment. Those were all made after any
that it heeded before, which keeps a node's reports in order across takeovers.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

import msgspec
import structlog
from grpclib.const import Status

from tasuki.control.domain import messages
from tasuki.control.domain.messages import FromController, FromLeader, PackedRoutes
from tasuki.control.domain.shares import homes, stand_in
from tasuki.errors import NotFoundError, TasukiError, UnavailableError
from tasuki.fabric import Fabric
from tasuki.forwarding import NodeConfig, NodeReport
from tasuki.wire.channel import Channel, dial
from tasuki.wire.directory import Directory
from tasuki.wire.p4runtime import externs
from tasuki.wire.p4runtime.externs import CapturedPacket, Counters, Query
from tasuki.wire.p4runtime.service import ElectionId, error_of
from tasuki.wire.watchdog import Watchdog

_REDIAL_S = 0.2
_START_GRACE_S = 1.0
_ANSWER_TIMEOUT_S = 10.0
_STORM_S = 15.0
_DEAD_INTERVAL_WHEN_DIALLING = 4

_ControllerChannel = Channel[FromController, FromLeader]
_decode_report = msgspec.msgpack.Decoder(NodeReport).decode

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class ControllerStatus:
    name: str
    alive: bool
    nodes: int


@dataclass(slots=True)
class _Posting:
    """Where a node is now, and the generations whose routes its controller has."""

    controller: str
    assignment: int
    generations: frozenset[int] = frozenset()


@dataclass(slots=True)
class _Connection:
    channel: _ControllerChannel
    heard_s: float = -math.inf
    answers: dict[int, asyncio.Future[messages.Answer | None]] = field(default_factory=dict)

    def settle(self, number: int, answer: messages.Answer | None) -> None:
        future = self.answers.get(number)
        if future is not None and not future.done():
            future.set_result(answer)

    def give_up(self) -> None:
        for number in self.answers:
            self.settle(number, None)


class Fleet:
    """For one leader's one epoch. It reaches nodes only while `run` runs.

    `blob` fetches a program or bank by digest. `on_report` gets None when a live controller cannot reach
    the node; the loss of a controller says nothing about its nodes. `ahead` is the epoch of any
    later leader that a node or controller has seen: this one is deposed, or the store has gone back.
    """

    def __init__(
        self,
        fabric: Fabric,
        directory: Directory,
        *,
        epoch: int,
        blob: Callable[[str], Awaitable[bytes]],
        on_report: Callable[[str, NodeReport | None], None],
    ) -> None:
        self.ahead: int | None = None
        self._directory = directory
        self._epoch = epoch
        self._blob = blob
        self._on_report = on_report
        self._homes = homes(fabric, directory.controllers)
        self._configs: dict[str, NodeConfig] = {}
        self._postings: dict[str, _Posting] = {}
        self._unreported_since_s = dict.fromkeys(self._homes, -math.inf)
        self._connections: dict[str, _Connection] = {}
        self._starting = set(directory.controllers)
        self._assignment = 0
        self._losses_s: deque[float] = deque(maxlen=4)
        self._question_numbers = itertools.count()
        self._watchdog = Watchdog()

    async def run(self) -> None:
        """Until cancelled. If any part of it fails, all of it does, and so the leader's term ends."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watchdog.run())
                tasks.create_task(self._end_grace())
                for controller in self._directory.controllers:
                    tasks.create_task(self._keep_up(controller))
        finally:
            for connection in self._connections.values():
                connection.give_up()
            self._connections.clear()
            self._postings.clear()

    def configure(self, configs: Mapping[str, NodeConfig]) -> None:
        """Never waits. A node's latest config replaces its earlier ones, sent or not."""
        for node, config in configs.items():
            if config != self._configs.get(node):
                self._configs[node] = config
                self._send_config(node)

    def heard_until_s(self) -> float:
        """On the monotonic clock. Later news may be stuck in a silent controller, or between two."""
        heard_s = (connection.heard_s for connection in self._connections.values())
        return min(itertools.chain(heard_s, self._unreported_since_s.values()), default=-math.inf)

    def controllers(self) -> list[ControllerStatus]:
        shares = Counter(posting.controller for posting in self._postings.values())
        return [
            ControllerStatus(name, name in self._connections, shares[name])
            for name in self._directory.controllers
        ]

    async def read_counters(self, node: str, segment: str) -> Counters:
        answer = await self._ask(node, externs.CountersQuery(segment))
        return msgspec.json.decode(answer, type=dict[str, dict[int, tuple[int, int]]])

    async def read_register(self, node: str, register_id: str) -> dict[int, int]:
        """The nonzero cells, by index."""
        answer = await self._ask(node, externs.RegisterQuery(register_id))
        return externs.decode_cells(answer)

    async def capture(
        self, node: str, neighbour: str, *, seconds: float, most_packets: int
    ) -> list[CapturedPacket]:
        """The packets that cross one link, in both directions, until either limit is reached."""
        answer = await self._ask(node, externs.CaptureQuery(neighbour, seconds, most_packets), seconds)
        return msgspec.json.decode(answer, type=list[CapturedPacket])

    async def _ask(self, node: str, query: Query, takes_s: float = 0.0) -> bytes:
        if node not in self._homes:
            raise NotFoundError(f"The fabric has no node named {node}.")
        if node not in self._postings:
            raise UnavailableError(f"No controller has {node} at present.")
        connection = self._connections[self._postings[node].controller]
        number = next(self._question_numbers)
        connection.answers[number] = asyncio.get_running_loop().create_future()
        connection.channel.send(messages.Ask(number, node, query))
        try:
            answer = await asyncio.wait_for(connection.answers[number], takes_s + _ANSWER_TIMEOUT_S)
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
        self._starting.clear()
        self._share_out()

    async def _keep_up(self, controller: str) -> None:
        while True:
            try:
                await self._converse(controller)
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
        """A takeover is work for another controller, which on a full machine then seems dead in its turn.

        So one that is still dialling its nodes gets longer, and each loss that follows close upon another
        doubles the silence that the next one takes.
        """
        recent = sum(at_s > time.monotonic() - _STORM_S for at_s in self._losses_s)
        postings = filter(None, map(self._postings.get, self._unreported_since_s))
        is_dialling = any(posting.controller == controller for posting in postings)
        return max(1 << max(0, recent - 1), _DEAD_INTERVAL_WHEN_DIALLING * is_dialling)

    async def _converse(self, controller: str) -> None:
        address, dead_interval = (
            self._directory.controllers[controller],
            partial(self._dead_interval, controller),
        )
        async with self._watchdog.watching(dead_interval) as watch, asyncio.TaskGroup() as fetches:
            connection = _Connection(await dial(controller, address, self._directory, FromController))
            with contextlib.closing(connection.channel) as channel:
                channel.send(messages.Lead(self._epoch))
                while True:
                    message = await channel.receive()
                    watch.heard()
                    connection.heard_s = time.monotonic()
                    match message:
                        case messages.Report():
                            self._heed(message)
                        case messages.Beat() if controller not in self._connections:
                            self._connections[controller] = connection
                            self._starting.discard(controller)
                            self._share_out()
                        case messages.Fetch(digest):
                            fetches.create_task(self._send_blob(channel, digest))
                        case messages.Answer(number):
                            connection.settle(number, message)
                        case messages.Outranked(by):
                            self._note_rank(by)

    def _heed(self, report: messages.Report) -> None:
        posting = self._postings.get(report.node)
        if posting is not None and posting.assignment == report.assignment:
            self._unreported_since_s.pop(report.node, None)
            self._on_report(report.node, None if report.encoded is None else _decode_report(report.encoded))

    def _note_rank(self, seen: ElectionId) -> None:
        if seen > (self._epoch, self._assignment) and (self.ahead is None or seen.epoch > self.ahead):
            self.ahead = seen.epoch

    async def _send_blob(self, channel: _ControllerChannel, digest: str) -> None:
        try:
            content = await self._blob(digest)
        except (TasukiError, LookupError) as error:
            log.warning("content missing", digest=digest, why=str(error))
            content = None
        channel.send(messages.Blob(digest, content))

    def _lose(self, controller: str) -> None:
        connection = self._connections.pop(controller, None)
        if connection is None:
            return
        connection.give_up()
        for node in [node for node, at in self._postings.items() if at.controller == controller]:
            del self._postings[node]
            self._unreported_since_s.setdefault(node, connection.heard_s)
        self._share_out()

    def _share_out(self) -> None:
        """Sends nodes home where they can go. Any other stays where it is, or gets a stand-in."""
        alive = sorted(self._connections)
        moves: dict[str, list[str]] = defaultdict(list)
        releases: dict[str, list[str]] = defaultdict(list)
        for node, home in self._homes.items():
            posting = self._postings.get(node)
            if posting is None and alive and home not in self._starting:
                moves[home if home in self._connections else stand_in(node, alive)].append(node)
            elif posting is not None and posting.controller != home and home in self._connections:
                releases[posting.controller].append(node)
                moves[home].append(node)
                self._unreported_since_s.setdefault(node, self._connections[posting.controller].heard_s)
        for controller, nodes in releases.items():
            self._connections[controller].channel.send(messages.Release(tuple(nodes)))
        for controller, nodes in moves.items():
            self._assignment += 1
            self._connections[controller].channel.send(messages.Assign(self._assignment, tuple(nodes)))
            for node in nodes:
                self._postings[node] = _Posting(controller, self._assignment)
                self._send_config(node)

    def _send_config(self, node: str) -> None:
        config, posting = self._configs.get(node), self._postings.get(node)
        if config is None or posting is None:
            return
        routes = tuple(
            each.generation if each.generation in posting.generations else PackedRoutes.of(each)
            for each in config.routes
        )
        posting.generations = frozenset(each.generation for each in config.routes)
        self._connections[posting.controller].channel.send(
            messages.Configure(
                node,
                config.boot,
                config.revision,
                routes,
                config.commits,
                config.reprogram,
                config.forget,
                config.senders,
            )
        )
