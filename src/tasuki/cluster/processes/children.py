"""The supervisor's side of the fork server."""

import asyncio
import os
import resource
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass

import msgspec

from tasuki.cluster.processes.messages import Event, Exited, NotStarted, Spawn, Started
from tasuki.cluster.state import StateFolder
from tasuki.errors import TasukiError, UnavailableError

# Otherwise numpy starts a thread for each core: unsafe to fork, and thousands in all.
_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


@dataclass(frozen=True, slots=True)
class Child:
    pid: int
    exit_code: asyncio.Future[int]

    @property
    def running(self) -> bool:
        return not self.exit_code.done()

    def signal(self, number: int) -> None:
        if self.running:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    async def wait(self) -> int:
        return await asyncio.shield(self.exit_code)


class Children:
    """One of each name runs at a time."""

    def __init__(self, requests: asyncio.StreamWriter, events: asyncio.StreamReader) -> None:
        self._requests = requests
        self._events = events
        self._starting: dict[str, asyncio.Future[Child]] = {}
        self._running: dict[str, Child] = {}

    async def spawn(self, request: Spawn) -> Child:
        self._starting[request.name] = asyncio.get_running_loop().create_future()
        self._requests.write(msgspec.json.encode(request) + b"\n")
        return await asyncio.shield(self._starting[request.name])

    async def follow(self) -> None:
        """Must run for `spawn` and `Child.wait` to return."""
        decoder = msgspec.json.Decoder(Event)
        async for line in self._events:
            match decoder.decode(line):
                case Started(name, pid):
                    child = self._running[name] = Child(pid, asyncio.get_running_loop().create_future())
                    self._starting.pop(name).set_result(child)
                case NotStarted(name, error):
                    self._starting.pop(name).set_exception(UnavailableError(f"{name} cannot start: {error}."))
                case Exited(name, code):
                    self._running.pop(name).exit_code.set_result(code)
        raise TasukiError("The parent of the cluster's processes died, and took them with it.")


@asynccontextmanager
async def open_fork_server(state: StateFolder) -> AsyncIterator[Children]:
    """On leaving, every child has ended."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    fork_server = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", "tasuki.cluster.processes.fork_server", state.path),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | _ONE_THREAD,
        process_group=0,  # out of the way of Ctrl-C, so that it is there to clean up
    )
    if fork_server.stdin is None or fork_server.stdout is None:
        raise TasukiError("The fork server has no pipes.")
    try:
        yield Children(fork_server.stdin, fork_server.stdout)
    finally:
        fork_server.stdin.transport.abort()
        await fork_server.stdout.read()
        await fork_server.wait()
