"""The proxy: `python -m tasuki.store.proxy NAME URL`, with its parent's socket as standard input."""

import asyncio
import gc
import signal
import socket
import sys
import traceback

import uvloop

from tasuki.errors import TasukiError
from tasuki.store.backends.interface import Store
from tasuki.store.backends.urls import open_store
from tasuki.store.proxy.messages import BEAT_EVERY_S, Pipe, ProxyAnswer, ProxyBeat, ProxyCall, ScanPart
from tasuki.system.logs import configure_logging

_PART_BYTES = 256 << 10


class _ProxyServer:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._calls: set[asyncio.Task[None]] = set()
        self._has_ended = False
        self._pipe = Pipe(self._begin, self._end)

    async def serve(self, parent: socket.socket) -> None:
        """Return once the parent has gone."""
        await asyncio.get_running_loop().connect_accepted_socket(lambda: self._pipe, parent)
        while not self._has_ended:
            if self._calls and self._pipe.has_room.is_set():
                self._pipe.send(ProxyBeat())
            await asyncio.sleep(BEAT_EVERY_S)

    def _end(self) -> None:
        self._has_ended = True
        for call in self._calls:
            call.cancel()

    def _begin(self, call: ProxyCall) -> None:
        self._calls.add(task := asyncio.create_task(self._answer(call)))
        task.add_done_callback(self._calls.discard)

    async def _answer(self, call: ProxyCall) -> None:
        try:
            outcome = await getattr(self._store, call.method)(*call.arguments, **call.options)
        except TasukiError as error:
            outcome = error
        except Exception:
            outcome = RuntimeError(f"In the store's proxy:\n{traceback.format_exc()}")
        if isinstance(outcome, dict):
            outcome = await self._send_all_but_the_last_part(call.number, outcome)
        self._pipe.send(ProxyAnswer(call.number, outcome))

    async def _send_all_but_the_last_part(self, number: int, pairs: dict[str, bytes]) -> dict[str, bytes]:
        part, size_bytes = dict[str, bytes](), 0
        for key, value in pairs.items():
            if size_bytes >= _PART_BYTES:
                self._pipe.send(ScanPart(number, part))
                part, size_bytes = {}, 0
                await asyncio.sleep(0)
                await self._pipe.has_room.wait()
            part[key] = value
            size_bytes += len(key) + len(value)
        return part


async def _run(url: str) -> None:
    async with open_store(url) as store:
        gc.freeze()
        await _ProxyServer(store).serve(socket.socket(fileno=sys.stdin.fileno()))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, with which the proxy ends.
    configure_logging(sys.argv[1])
    uvloop.run(_run(sys.argv[2]))
