"""Tests the way to a silent neighbour on another machine, with a new connection.

The silence of a TCP session proves little. A full queue can drop its large segments and let every small
datagram through, and after two losses the session sends nothing for most of the fence time, even on a network
that is empty again. A new connection has only small segments, and no history of losses.
"""

import asyncio
import contextlib

from tasuki.emulator.node.handshake import Handshake


class Greeting:
    """One attempt, which runs on the event loop until it is answered or cancelled."""

    def __init__(self, handshake: Handshake, neighbour: str) -> None:
        self.has_reached_the_kernel = self.has_reached_the_process = False
        self._task = asyncio.get_running_loop().create_task(self._greet(handshake, neighbour))

    def cancel(self) -> None:
        self._task.cancel()

    async def _greet(self, handshake: Handshake, neighbour: str) -> None:
        with contextlib.suppress(OSError):
            await handshake.greet(neighbour, self._on_connect)
            self.has_reached_the_process = True

    def _on_connect(self) -> None:
        self.has_reached_the_kernel = True
