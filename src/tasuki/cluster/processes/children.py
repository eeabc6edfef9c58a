"""The supervisor's side of its fork servers.

There is one fork server, except during an upgrade. The supervisor then becomes the new version, and keeps the
pipes to the old version's fork server until that server has no child left. Every new child comes from the new
version's fork server.
"""

import asyncio
import os
import resource
import subprocess
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass

import msgspec

from tasuki.cluster.processes.messages import Event, Exited, NotStarted, Pipes, Spawn, Started
from tasuki.cluster.state import StateFolder
from tasuki.errors import TasukiError, UnavailableError
from tasuki.system import shared_heap

# Otherwise numpy starts a thread for each core: unsafe to fork, and thousands in all.
_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
_MOST_STARTING = 128
"""This many requests always fit in a pipe, so writing a request never blocks."""

_decode_event = msgspec.json.Decoder(Event).decode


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
    """The children of one fork server, at most one of each name.

    An `inherited` server ends with its last child.
    """

    def __init__(self, pipes: Pipes, *, inherited: bool) -> None:
        self._loop = asyncio.get_running_loop()
        self._pipes = pipes
        self.inherited = inherited
        self.running = {name: Child(pid, self._loop.create_future()) for name, pid in pipes.children.items()}
        self._starting: dict[str, asyncio.Future[Child]] = {}
        self._room = asyncio.Semaphore(_MOST_STARTING)
        self._is_open = True
        self._ended: asyncio.Future[None] = self._loop.create_future()
        os.set_blocking(pipes.events, False)
        self._loop.add_reader(pipes.events, self._read)

    async def spawn(self, request: Spawn) -> Child:
        async with self._room:
            self._starting[request.name] = self._loop.create_future()
            os.write(self._pipes.requests, msgspec.json.encode(request) + b"\n")
            return await asyncio.shield(self._starting[request.name])

    async def follow(self) -> None:
        """Raise if the fork server dies."""
        await asyncio.shield(self._ended)
        if self._is_open:
            raise TasukiError("The parent of the cluster's processes died, and took them with it.")

    def close(self) -> None:
        """Have it end every child, and then itself."""
        if self._is_open:
            self._is_open = False
            os.close(self._pipes.requests)

    async def wait_closed(self) -> None:
        await self._ended
        with suppress(ChildProcessError):
            await asyncio.to_thread(os.waitpid, self._pipes.pid, 0)

    def bequeath(self) -> Pipes | None:
        """Leave its pipes open for the program that this process is about to become."""
        if not self._is_open:
            return None
        os.set_inheritable(self._pipes.requests, True)
        os.set_inheritable(self._pipes.events, True)
        children = {name: child.pid for name, child in self.running.items()}
        return msgspec.structs.replace(self._pipes, children=children)

    def _read(self) -> None:
        """Each event is written in one piece. So once the pipe is empty, no part of one is left over."""
        received, has_ended = b"", False
        with suppress(BlockingIOError):
            while more := os.read(self._pipes.events, 1 << 16):
                received += more
            has_ended = True
        for line in received.splitlines() if self._is_open else ():
            self._take(_decode_event(line))
        if self.inherited and not self.running:
            self.close()
        if has_ended:
            self._loop.remove_reader(self._pipes.events)
            os.close(self._pipes.events)
            self._ended.set_result(None)
            if self.inherited:
                os.waitpid(self._pipes.pid, 0)

    def _take(self, event: Event) -> None:
        match event:
            case Started(name, pid):
                child = self.running[name] = Child(pid, self._loop.create_future())
                self._starting.pop(name).set_result(child)
            case NotStarted(name, error):
                self._starting.pop(name).set_exception(UnavailableError(f"{name} cannot start: {error}."))
            case Exited(name, code):
                self.running.pop(name).exit_code.set_result(code)


@asynccontextmanager
async def open_fork_servers(state: StateFolder, inherited: Sequence[Pipes]) -> AsyncIterator[list[Children]]:
    """Yield the inherited fork servers, and last a new one. On leaving, every child has ended."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    (its_input, requests), (events, its_output) = os.pipe(), os.pipe()
    process = subprocess.Popen(  # noqa: ASYNC220
        (
            sys.executable,
            "-P",
            shared_heap.__file__,
            "tasuki.cluster.processes.fork_server",
            state.path,
            *(["--warm"] if inherited else []),
        ),
        stdin=its_input,
        stdout=its_output,
        env=os.environ | _ONE_THREAD,
        process_group=0,  # out of the way of Ctrl-C, so that it is there to clean up
    )
    os.close(its_input)
    os.close(its_output)
    servers = [Children(pipes, inherited=True) for pipes in inherited]
    servers.append(Children(Pipes(process.pid, requests, events), inherited=False))
    try:
        yield servers
    finally:
        for server in servers:
            server.close()
        for server in servers:
            await server.wait_closed()
        process.poll()
