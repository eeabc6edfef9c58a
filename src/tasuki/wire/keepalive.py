"""The cheapest probe: a datagram to the port number of a node's P4Runtime server, which echoes it.

A keepalive holds the controller's election id, and only a node whose primary has that id echoes it. So an
echo also says that the node has not rebooted, and still holds the controller's stream. A keepalive that is
lost costs only a more expensive probe on that stream. Keepalives cannot use TLS, so a cluster with TLS has
none. A peer whose bytes on the stream go unacknowledged neither sends nor echoes keepalives.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime.service import ElectionId

_KEEPALIVE = struct.Struct("!QQ")


class _KeepaliveSocket:
    def __init__(self, address: Address, on_readable: Callable[[], None]) -> None:
        self._socket = socket.socket(address.family, socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket.fileno(), on_readable)

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()


class KeepaliveSender(_KeepaliveSocket):
    def __init__(self, address: Address, election_id: ElectionId, on_echo: Callable[[], None]) -> None:
        super().__init__(address, self._receive)
        self._address = (address.host, address.port)
        self._keepalive = _KEEPALIVE.pack(*election_id)
        self._on_echo = on_echo

    def send(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.sendto(self._keepalive, self._address)

    def _receive(self) -> None:
        with contextlib.suppress(OSError):
            if self._socket.recv(_KEEPALIVE.size) == self._keepalive:
                self._on_echo()


class KeepaliveEcho(_KeepaliveSocket):
    def __init__(self, address: Address, primary: Callable[[], ElectionId | None]) -> None:
        super().__init__(address, self._echo)
        self._primary = primary
        self._socket.bind((address.host, address.port))

    def _echo(self) -> None:
        # This is nearly all that an idle node does, on cold caches, so the three calls of `suppress` count.
        try:
            keepalive, sender = self._socket.recvfrom(_KEEPALIVE.size)
            if _KEEPALIVE.unpack(keepalive) == self._primary():
                self._socket.sendto(keepalive, sender)
        except (OSError, struct.error):
            return
