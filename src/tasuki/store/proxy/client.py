"""The caller's end of a proxy."""

import asyncio
import contextlib
import itertools
import socket
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, cast

import structlog

from tasuki.errors import UnavailableError
from tasuki.store.backends.interface import MAX_WRITE_BYTES, KeyRange, StoreWrite, Usage
from tasuki.store.proxy.messages import BEAT_EVERY_S, Pipe, ProxyAnswer, ProxyBeat, ProxyCall, ScanPart
from tasuki.system.child_processes import progress_of

STANDS_STILL_AFTER_LOOKS = 8
"""A replacement must be up well within `Timing.silence_s`, or the leader loses its term."""
_MOST_SILENT_WORK_S = 10.0

log = structlog.get_logger()


class ProxiedStore:
    """The store at `url`, through a proxy that logs under `name`. The first call starts the proxy."""

    def __init__(self, url: str, name: str) -> None:
        self._command = sys.executable, "-P", "-m", __name__.rpartition(".")[0], name, url
        self._proxy: _ProxyProcess | None = None

    @property
    def pid(self) -> int | None:
        return self._proxy.pid if self._proxy else None

    async def get(self, key: str) -> bytes | None:
        return cast(bytes | None, await self._call("get", key))

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        return cast(dict[str, bytes], await self._call("scan", keys, keys_only=keys_only))

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        return cast(dict[str, bytes], await self._call("scan_several", ranges))

    async def swap(self, key: str, old: bytes | None, new: bytes, write: StoreWrite) -> bytes | None:
        return cast(bytes | None, await self._call("swap", key, old, new, write))

    async def silent_members(self, timeout_s: float) -> list[str]:
        """A lost proxy says nothing about the members, so its successor is asked."""
        while True:
            with contextlib.suppress(UnavailableError):
                return cast(list[str], await self._call("silent_members", timeout_s))
            await asyncio.sleep(BEAT_EVERY_S)

    async def usage(self) -> Usage:
        return cast(Usage, await self._call("usage"))

    async def settle(self) -> None:
        await self._call("settle")

    async def compact(self) -> None:
        await self._call("compact")

    async def close(self) -> None:
        if self._proxy:
            await self._proxy.close()

    async def _call(self, method: str, *arguments: object, **options: object) -> object:
        if self._proxy is None or self._proxy.has_ended:
            try:
                self._proxy = _ProxyProcess(self._command)
            except OSError as error:
                raise UnavailableError(f"The store's proxy does not start: {error}.") from error
        return await self._proxy.call(method, arguments, options)


@dataclass(slots=True)
class _Awaited:
    answer: asyncio.Future[object]
    pairs: dict[str, bytes] = field(default_factory=dict)


class _ProxyProcess:
    """One process, from its start until it is lost."""

    def __init__(self, command: Sequence[str]) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            for end in (ours, theirs):  # A write should leave in one turn of a busy event loop.
                end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * MAX_WRITE_BYTES)
            try:
                self._process = subprocess.Popen(command, stdin=theirs.fileno())
            except OSError:
                ours.close()
                raise
        self.pid, self.has_ended = self._process.pid, False
        self._awaited: dict[int, _Awaited] = {}
        self._numbers = itertools.count()
        self._messages = 0
        self._pipe = Pipe(self._hear, lambda: self._end("has died"))
        self._is_connected = asyncio.Event()
        self._running = asyncio.create_task(self._run(ours))

    async def call(self, method: str, arguments: tuple[object, ...], options: dict[str, object]) -> Any:
        number = next(self._numbers)
        awaited = self._awaited[number] = _Awaited(asyncio.get_running_loop().create_future())
        try:
            await self._is_connected.wait()
            if not self.has_ended:
                self._pipe.send(ProxyCall(number, method, arguments, options))
            outcome = await awaited.answer
        finally:
            del self._awaited[number]
        if isinstance(outcome, Exception):
            raise outcome
        return awaited.pairs | outcome if isinstance(outcome, dict) else outcome

    async def close(self) -> None:
        self._end("is closed")
        await self._running

    async def _run(self, ours: socket.socket) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: self._pipe, ours)
            self._is_connected.set()
            try:
                await self._until_ended_or_hung()
            finally:
                self._pipe.close()
        finally:
            self._end("stands still")
            self._is_connected.set()
            await asyncio.to_thread(self._process.wait)

    async def _until_ended_or_hung(self) -> None:
        """Count looks and not seconds, since this process may itself be paused or starved.

        A proxy that is silent while it waits for a core is not hung, however long that takes.
        """
        seen, idle_looks, used_at_first_s = self._messages, 0, None
        while not self.has_ended and idle_looks < STANDS_STILL_AFTER_LOOKS:
            await asyncio.sleep(BEAT_EVERY_S)
            if seen != self._messages or not self._awaited:
                seen, idle_looks, used_at_first_s = self._messages, 0, None
                continue
            is_runnable, used_s = progress_of(self.pid)
            idle_looks = 0 if is_runnable else idle_looks + 1
            used_at_first_s = used_s if used_at_first_s is None else used_at_first_s
            if used_s - used_at_first_s > _MOST_SILENT_WORK_S:
                return

    def _hear(self, message: ScanPart | ProxyAnswer | ProxyBeat) -> None:
        self._messages += 1
        if isinstance(message, ProxyBeat) or (awaited := self._awaited.get(message.number)) is None:
            return
        if isinstance(message, ScanPart):
            awaited.pairs |= message.pairs
        elif not awaited.answer.done():
            awaited.answer.set_result(message.outcome)

    def _end(self, why: str) -> None:
        if self.has_ended:
            return
        self.has_ended = True
        self._process.kill()
        for awaited in self._awaited.values():
            if not awaited.answer.done():
                awaited.answer.set_result(UnavailableError(f"The store's proxy {why}."))
        if self._awaited:
            log.warning("the store's proxy is lost", why=why)
