"""A domain controller.

All of its state comes from the leader's connection, and is dropped when that closes.
"""

import asyncio
import contextlib
import gc
import socket

import structlog
import uvloop

from tasuki.control.domain import messages
from tasuki.control.domain.blobs import FetchedBlobs
from tasuki.control.domain.driver import Driver, Surroundings
from tasuki.control.domain.messages import FromController, FromLeader
from tasuki.control.domain.spares import SpareChannels
from tasuki.errors import TasukiError, UnavailableError
from tasuki.fabric import Cabling
from tasuki.wire.channel import Channel, accept
from tasuki.wire.directory import Directory
from tasuki.wire.listener import Listener, tcp_listener
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.externs import RecableOrder
from tasuki.wire.p4runtime.service import ElectionId, status_of
from tasuki.wire.peers import Origin
from tasuki.wire.process_probe import ProcessStates
from tasuki.wire.watchdog import TICK_S, Watchdog

_MOST_STRANGERS = 32
_COLLECTION_THRESHOLDS = (5000, 5, 2)
_OFFER_TIMEOUT_S = 1.5

_LeaderChannel = Channel[FromLeader, FromController]

log = structlog.get_logger()


def run_controller(name: str, directory: Directory) -> None:
    """The whole life of a controller's process."""
    log.info("controller starting", address=str(directory.controllers[name]))
    gc.freeze()  # Collections took a third of its time as it dialled its nodes for a new leader.
    gc.set_threshold(*_COLLECTION_THRESHOLDS)
    uvloop.run(serve_controller(name, directory))


async def serve_controller(name: str, directory: Directory) -> None:
    """Runs until cancelled."""
    controller = _Controller(name, directory)
    sockets = [tcp_listener(directory.controllers[name])]
    listener = Listener(sockets, controller.handshake, most_strangers=_MOST_STRANGERS)
    with contextlib.closing(listener), contextlib.closing(controller):
        await controller.watchdog.run()


class _Controller:
    """Follows the leader with the highest epoch, on that leader's latest connection."""

    def __init__(self, name: str, directory: Directory) -> None:
        self.watchdog = Watchdog()
        self._name = name
        self._directory = directory
        self._process_states = ProcessStates(directory)
        self._spares = SpareChannels()
        self._following = asyncio.Lock()
        self._epoch = 0
        self._serving: set[asyncio.Task[None]] = set()
        self._leader: _LeaderChannel | None = None

    def close(self) -> None:
        self._leave_leader()
        self._process_states.close()
        self._spares.close()

    def _leave_leader(self) -> None:
        if self._leader is not None:
            self._leader.close()

    async def handshake(self, sock: socket.socket, _origin: Origin) -> None:
        """Start to serve a peer once it has shown the cluster's secret."""
        serving = asyncio.create_task(
            self._serve(await accept(self._name, sock, self._directory, FromLeader))
        )
        self._serving.add(serving)
        serving.add_done_callback(self._serving.discard)

    async def _serve(self, channel: _LeaderChannel) -> None:
        try:
            greeting = await channel.receive()
            if isinstance(greeting, messages.Lead):
                await self._follow(channel, greeting)
        except* OSError as failures:
            log.info("leader's connection ended", why=repr(failures.exceptions[0]))
        finally:
            channel.close()

    async def _follow(self, channel: _LeaderChannel, lead: messages.Lead) -> None:
        epoch = lead.epoch
        if epoch < self._epoch:
            channel.send(messages.Outranked(ElectionId(self._epoch, 0)))
            await channel.receive()  # closing first could lose that message
            return
        self._leave_leader()
        self._epoch, self._leader = epoch, channel
        self._directory.learn(lead.added)
        log.info("following leader", epoch=epoch)
        blobs = FetchedBlobs(lambda digest: channel.send(messages.Fetch(digest)))
        around = Surroundings(
            self._directory, self.watchdog, self._process_states, blobs, channel.send, self._spares
        )
        async with self._following, asyncio.TaskGroup() as tasks:
            share = _NodeShare(lead, around, tasks)
            tasks.create_task(_beat(channel))
            try:
                while True:
                    share.obey(await channel.receive())
            finally:
                around.has_leader_gone.set()


async def _beat(channel: _LeaderChannel) -> None:
    while True:
        channel.send(messages.ControllerBeat())
        await asyncio.sleep(TICK_S)


class _NodeShare:
    """The nodes that one leader has given this controller.

    Each node has its own task, so no node delays another.
    """

    def __init__(self, lead: messages.Lead, around: Surroundings, tasks: asyncio.TaskGroup) -> None:
        self._epoch, self._added = lead.epoch, lead.added
        self._around = around
        self._tasks = tasks
        self._drivers: dict[str, Driver] = {}
        self._running: dict[str, asyncio.Task[None]] = {}

    def obey(self, message: FromLeader) -> None:
        match message:
            case messages.Configure():
                self._drivers[message.node].configure(message)
            case messages.RelayedFeed(node, encoded):
                self._drivers[node].feed(encoded)
            case messages.Blob(digest, content):
                self._around.blobs.arrived(digest, content)
            case messages.BlobPiece():
                self._around.blobs.piece_arrived(message)
            case messages.AssignNode(assignment, nodes, cabling):
                for node in nodes:
                    bid, recabling = ElectionId(self._epoch, assignment), self._recabling(cabling.get(node))
                    self._drivers[node] = Driver(node, bid, self._around, recabling)
                    self._running[node] = self._tasks.create_task(self._drivers[node].run())
            case messages.ReleaseNodes(nodes):
                for node in nodes:
                    del self._drivers[node]
                    self._running.pop(node).cancel()
            case messages.OfferNode():
                self._tasks.create_task(self._try_to_reach(message))
            case messages.Ask():
                self._tasks.create_task(self._answer(message))

    def _recabling(self, cabling: Cabling | None) -> RecableOrder | None:
        """A node talks to its neighbours, and tells endpoints when it is overloaded."""
        if cabling is None:
            return None
        return RecableOrder(
            cabling, {n: at for n, at in self._added.items() if at.vxlan or n in cabling.mbps}
        )

    async def _try_to_reach(self, offer: messages.OfferNode) -> None:
        client = NodeClient(offer.node, self._around.directory, ElectionId(self._epoch, 0))
        if await client.answers(within_s=_OFFER_TIMEOUT_S):
            self._around.tell_leader(messages.Reached(offer.node, offer.assignment))

    async def _answer(self, ask: messages.Ask) -> None:
        try:
            if ask.node not in self._drivers:
                raise UnavailableError(f"{ask.node} is moving to another controller.")
            answer = messages.NodeAnswer(ask.number, 0, await self._drivers[ask.node].ask(ask.query))
        except TasukiError as error:
            answer = messages.NodeAnswer(ask.number, status_of(error).value, str(error).encode())
        self._around.tell_leader(answer)
