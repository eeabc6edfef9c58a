"""Runs a switch's slow work in a thread, so packets keep moving, and in a fork, to keep the switch small.

Switches share their parent's memory pages until they write to them. Parsing one program dirties 6 MB of
pages, and no allocator can make them shared again. They are freed only when the process that dirtied them
exits.
"""

import asyncio
import contextlib
import gc
import os
import signal
import threading
from array import array
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from mmap import mmap
from multiprocessing.connection import Connection, Pipe
from typing import Any, Generic, NamedTuple, NoReturn, TypeVar, TypeVarTuple, cast

from tasuki import priorities
from tasuki.emulator.device.loader_slots import LoaderSlots
from tasuki.emulator.engine.memory import WORD_BYTES, room_to_wrap
from tasuki.errors import UnavailableError

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

# A switch takes no other change meanwhile. Too short a wait would keep a large program from ever loading.
_LONGEST_STEP_S = 120.0
# While other switches wait for its slot, a loader stays only for the next step of the same change.
_LINGER_WHILE_AWAITED_S = 0.3


async def in_worker(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Runs in a thread that ends with the work: packets move meanwhile, and an idle switch has no thread."""
    pool = ThreadPoolExecutor(1)
    result = pool.submit(work, *arguments)
    pool.shutdown(wait=False)
    # Loading makes many objects and no garbage, and a full collection of them stops every thread.
    gc.disable()
    try:
        return await asyncio.wrap_future(result)
    finally:
        gc.enable()


class OneAtATime:
    """Every thread that runs makes the packet loop wait longer for the interpreter."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()

    async def in_worker(self, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """A thread cannot be cancelled, so the turn lasts as long as the work, even if the caller leaves."""
        await self._turn.acquire()
        working = asyncio.create_task(in_worker(work, *arguments))
        working.add_done_callback(lambda _: self._turn.release())
        return await asyncio.shield(working)


@dataclass(frozen=True, slots=True)
class WithWords(Generic[T]):
    """A loader's result, and `count` words that go straight into their `room_to_wrap` in the switch.

    Pickled, a bank of a million rows was copied five times more, which took as long as laying it out.
    """

    result: T
    count: int
    words: "array[int] | mmap | None"


class _Fork(NamedTuple):
    pid: int
    connection: Connection


class Loader:
    """A fork of this process, made when there is work and ended after `linger_s` without any.

    The steps of one change thus find in its caches what the earlier ones parsed.
    """

    def __init__(
        self, linger_s: float, longest_step_s: float = _LONGEST_STEP_S, slots: LoaderSlots | None = None
    ) -> None:
        self._slots = slots
        self._slot = contextlib.ExitStack()
        self._linger_s = linger_s
        self._longest_step_s = longest_step_s
        self._in_use = threading.RLock()
        self._fork: _Fork | None = None
        self._dismissal: threading.Timer | None = None

    def run(self, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Returns or raises what `work` does, which must have no other effect. Blocks: use `in_worker`."""
        with self._in_use:
            if self._dismissal:
                self._dismissal.cancel()
            try:
                self._fork = self._fork or self._start_in_a_slot()
                with _killed_after(self._longest_step_s, self._fork.pid):
                    self._fork.connection.send((work, arguments))
                    outcome = _receive(self._fork.connection)
            except (EOFError, OSError) as error:
                self._dismiss()
                raise UnavailableError(f"The switch's loader failed: {error!r}.") from error
            is_awaited = self._slots and self._slots.are_awaited()
            linger_s = _LINGER_WHILE_AWAITED_S if is_awaited else self._linger_s
            self._dismissal = threading.Timer(linger_s, self._dismiss)
            self._dismissal.daemon = True
            self._dismissal.start()
        if isinstance(outcome, Exception):
            raise outcome
        return cast(T, outcome)

    def _start_in_a_slot(self) -> _Fork:
        if self._slots:
            self._slot.callback(self._slots.give_back, self._slots.take())
        return _start()

    def _dismiss(self) -> None:
        with self._in_use:
            fork, self._fork = self._fork, None
            self._slot.close()
        if fork:
            os.kill(fork.pid, signal.SIGKILL)
            os.waitpid(fork.pid, 0)
            fork.connection.close()


@contextlib.contextmanager
def _killed_after(patience_s: float, pid: int) -> Iterator[None]:
    killer = threading.Timer(patience_s, os.kill, (pid, signal.SIGKILL))
    killer.daemon = True
    killer.start()
    try:
        yield
    finally:
        killer.cancel()
        killer.join()  # Join before the fork can be reaped and its pid reused.


def _start() -> _Fork:
    ours, theirs = Pipe()
    with theirs:
        if (pid := os.fork()) == 0:
            _serve(theirs)
    return _Fork(pid, ours)


def _serve(connection: Connection) -> NoReturn:
    """Ends with its switch, whose end of the connection then closes."""
    try:
        gc.disable()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        # A link must close when its switch closes it or dies, so no copy of its socket may stay open here.
        os.closerange(0, connection.fileno())
        os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        priorities.become_loader()  # Lower the priority only now that the switch's sockets are closed.
        while True:
            _send(connection, _outcome(*connection.recv()))
    finally:
        os._exit(0)


def _outcome(work: Callable[..., object], arguments: tuple[Any, ...]) -> object:
    try:
        return work(*arguments)
    except Exception as error:
        return error


def _send(connection: Connection, outcome: object) -> None:
    if isinstance(outcome, WithWords):
        connection.send(replace(outcome, words=None))
        with open(connection.fileno(), "wb", closefd=False) as pipe:
            pipe.write(outcome.words or b"")
    else:
        connection.send(outcome)


def _receive(connection: Connection) -> object:
    if not isinstance(outcome := connection.recv(), WithWords):
        return outcome
    words = room_to_wrap(outcome.count)
    unread = memoryview(words)[: outcome.count * WORD_BYTES]
    while unread:
        if not (size_bytes := os.readv(connection.fileno(), [unread])):
            raise EOFError
        unread = unread[size_bytes:]
    return replace(outcome, words=words)
