"""Accepts connections from anyone, and limits the resources that unauthenticated peers can hold.

A plain cap on unauthenticated connections would let an attacker fill it and shut everyone out. So a new
connection is always accepted, and room is made by dropping the oldest connection of the origin that has the
most.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Sequence

import structlog

from tasuki.wire.directory import Address
from tasuki.wire.peers import Origin, is_own_user, origin_of

BACKLOG = 4096

# On a full machine, an honest peer may wait this long for a core.
_HANDSHAKE_TIMEOUT_S = 30.0
_ACCEPTS_PER_TURN = 16

Handshake = Callable[[socket.socket, Origin], Awaitable[None]]
"""Returns once the peer is trusted, or else raises OSError. Unless it returns, it closes the connection."""

_log = structlog.get_logger()


def tcp_listener(address: Address) -> socket.socket:
    return socket.create_server((address.host, address.port), family=address.family, backlog=BACKLOG)


class ConnectionLimit:
    """Shares a limit on connections among their origins.

    A connection is known by the function that drops it.
    """

    def __init__(self, most: int) -> None:
        self._most = most
        self._count = 0
        self._by_origin: dict[Origin, dict[Callable[[], object], None]] = {}

    def add(self, origin: Origin, drop: Callable[[], object]) -> None:
        self._by_origin.setdefault(origin, {})[drop] = None
        self._count += 1
        if self._count > self._most:
            greediest = max(self._by_origin, key=lambda each: len(self._by_origin[each]))
            drop_oldest = next(iter(self._by_origin[greediest]))
            self.discard(greediest, drop_oldest)
            drop_oldest()

    def discard(self, origin: Origin, drop: Callable[[], object]) -> None:
        held = self._by_origin.get(origin, {})
        if drop in held:
            del held[drop]
            self._count -= 1
            if not held:
                del self._by_origin[origin]


class Listener:
    """Runs `handshake` for each connection, on the running event loop, until it is closed.

    At most `most_strangers` handshakes are under way with peers other than this process's own user.
    """

    def __init__(
        self, sockets: Sequence[socket.socket], handshake: Handshake, *, most_strangers: int
    ) -> None:
        self._sockets = sockets
        self._handshake = handshake
        self._strangers = ConnectionLimit(most_strangers)
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        for sock in sockets:
            sock.setblocking(False)
            self._loop.add_reader(sock, self._accept, sock)

    def close(self) -> None:
        for sock in self._sockets:
            self._loop.remove_reader(sock)
            sock.close()
        for task in self._tasks:
            task.cancel()

    def _accept(self, sock: socket.socket) -> None:
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                connection, _ = sock.accept()
            except OSError:
                return
            try:
                self._begin(connection, origin_of(connection))
            except OSError:
                connection.close()

    def _begin(self, connection: socket.socket, origin: Origin) -> None:
        if connection.family == socket.AF_UNIX and not is_own_user(origin):
            raise PermissionError("One user runs all of a machine's processes.")
        connection.setblocking(False)
        task = self._loop.create_task(self._shake_hands(connection, origin))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _shake_hands(self, connection: socket.socket, origin: Origin) -> None:
        deadline = asyncio.timeout(_HANDSHAKE_TIMEOUT_S)

        def drop() -> None:
            if not deadline.expired():
                deadline.reschedule(0)

        try:
            async with deadline:
                if not is_own_user(origin):
                    self._strangers.add(origin, drop)
                await self._handshake(connection, origin)
        except OSError as error:
            _log.debug("refused a connection", origin=origin, reason=repr(error))
        finally:
            self._strangers.discard(origin, drop)
