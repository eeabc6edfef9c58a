"""One worker process: its main loop, and the leader's end of its socket.

A process pool would give each worker two threads in the leader. On a full machine, every hand-over of the GIL
between those threads and the event loop waits for a core. So the loop itself talks to workers.
"""

import asyncio
import contextlib
import gc
import os
import resource
import select
import signal
import socket
import threading
import traceback
from collections.abc import Callable
from functools import partial
from multiprocessing import connection, get_context, parent_process
from multiprocessing.context import ForkServerContext, SpawnContext
from multiprocessing.process import BaseProcess
from typing import Any, NamedTuple, TypeVar, cast

from tasuki.control.pool.mailbox import KEPT_BYTES, Mailbox, Pickled
from tasuki.errors import InputError, TasukiError, UnavailableError
from tasuki.system.child_processes import progress_of

LONGEST_JOB_S = 60
MOST_MEMORY_BYTES = 8 << 30

HUNG_AFTER_LOOKS = 10
"""A worker is checked every second. Jobs never block, so a job that is idle for this long is hung."""

_STALLED_AFTER_LOOKS = 2
_LOOK_EVERY_S = 1.0
_LENGTH_BYTES = 8
_WORTH_A_THREAD_BYTES = 8 << 20
_OBJECTS_TO_COLLECT_IN_A_JOB = 3_000_000
"""Collecting in a job mostly walks a program that is still in use, and took up to a third of a split."""
_IDLE_BEFORE_COLLECTING_S = 0.1
"""Longer than the gap between two jobs of one edit, and shorter than that between two edits."""
_OBJECTS_WORTH_COLLECTING = 50_000
_COLLECTIONS_FOR_A_FULL_ONE = 500
"""A full one also walks all the memos, which can take half a second."""

Result = TypeVar("Result")
_Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter, Mailbox]
OnInterim = Callable[[Any], object]


class _Interim(NamedTuple):
    result: object


class WorkerLostError(UnavailableError):
    """The process has died, and its job with it."""


class WorkerNotStartedError(WorkerLostError):
    """The machine lacks something that a new process needs, such as memory."""


class Worker:
    """Runs one job at a time. The first starts the process, which calls `set_up`."""

    def __init__(self, context: ForkServerContext, set_up: Callable[[], None]) -> None:
        self._context = context
        self._set_up = set_up
        self._streams: _Streams | None = None
        self._process: BaseProcess | None = None
        self._idle_looks = 0

    async def run(self, job: Callable[[], Result], on_interim: OnInterim | None = None) -> Result:
        """Return or raise what a picklable job does. A worker whose caller is cancelled must be closed.

        `on_interim` is given whatever the job passes to `send_interim`.
        """
        request = Pickled(job)
        try:
            streams = self._streams = self._streams or await self._start()
            watchdog = asyncio.create_task(self._kill_if_hung())
            try:
                outcome = await _exchange(request, *streams, on_interim)
            finally:
                watchdog.cancel()
                self._idle_looks = 0
        except (EOFError, OSError) as error:
            self.close()
            raise WorkerLostError("A solver process died. Nothing has changed.") from error
        if isinstance(outcome, Exception):
            raise outcome
        return cast(Result, outcome)

    @property
    def has_died(self) -> bool:
        return self._streams is not None and self._streams[0].at_eof()

    @property
    def is_stalled(self) -> bool:
        """Whether it has yet to start, or stands still in a job. Waiting for a core does not count."""
        return self._streams is None or self._idle_looks >= _STALLED_AFTER_LOOKS

    def close(self) -> None:
        """The process ends once it has finished its job."""
        if self._streams:
            self._streams[1].transport.abort()

    async def _kill_if_hung(self) -> None:
        """Kill the process if it stands still, or runs on in native code that its own limit cannot stop.

        A process that only waits for a core is not hung, however long it takes.
        """
        first_s, last_s = None, None
        while self._process:
            await asyncio.sleep(_LOOK_EVERY_S)
            is_runnable, used_s = progress_of(self._process.pid)
            first_s = used_s if first_s is None else first_s
            self._idle_looks = 0 if is_runnable or used_s != last_s else self._idle_looks + 1
            last_s = used_s
            if self._idle_looks >= HUNG_AFTER_LOOKS or used_s - first_s > 2 * LONGEST_JOB_S:
                self._process.kill()
                self.close()  # A process that is stuck in the kernel survives the kill.
                return

    async def _start(self) -> _Streams:
        ours, theirs = socket.socketpair()

        def start_by(context: ForkServerContext | SpawnContext) -> None:
            self._process = context.Process(target=_serve, args=(theirs, self._set_up), daemon=True)
            self._process.start()

        def start() -> None:
            """Runs to its end even if the caller is cancelled: half a request kills the fork server."""
            with theirs:
                try:
                    start_by(self._context)
                # The fork server needs a temporary folder. Spawning is slower, and needs no folder.
                except OSError:
                    start_by(get_context("spawn"))

        try:
            mailbox = Mailbox.shared_through(ours)
            await asyncio.shield(asyncio.get_running_loop().run_in_executor(None, start))
        except (EOFError, OSError) as error:
            ours.close()
            raise WorkerNotStartedError(f"No solver process starts: {error}. Nothing has changed.") from error
        except BaseException:
            ours.close()
            raise
        return *await asyncio.open_unix_connection(sock=ours), mailbox


async def _exchange(
    request: Pickled,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    mailbox: Mailbox,
    on_interim: OnInterim | None,
) -> object:
    mailbox.rewind()
    await _copying(request.size_bytes, partial(mailbox.write, request))
    mailbox.rewind()
    if writer.is_closing():
        raise EOFError
    writer.write(request.size_bytes.to_bytes(_LENGTH_BYTES))
    replied_bytes = 0
    while True:
        replied_bytes += (size_bytes := int.from_bytes(await reader.readexactly(_LENGTH_BYTES)))
        if not isinstance(outcome := await _copying(size_bytes, mailbox.load), _Interim):
            break
        if on_interim:  # If it raised here, the next job would be given this one's reply.
            asyncio.get_running_loop().call_soon(on_interim, outcome.result)
    if (used_bytes := max(request.size_bytes, replied_bytes)) > KEPT_BYTES:
        await _copying(used_bytes, mailbox.shrink)
    return outcome


async def _copying(size_bytes: int, work: Callable[[], Result]) -> Result:
    """Move a long message in a thread. The kernel does the copying, and the event loop runs meanwhile."""
    return work() if size_bytes < _WORTH_A_THREAD_BYTES else await asyncio.to_thread(work)


# In the worker

_to_leader: tuple[socket.socket, Mailbox]


def send_interim(result: object) -> None:
    """Send the caller of the present job a result, and go on with the job."""
    _send(Pickled(_Interim(result)))


def _send(message: Pickled) -> None:
    sock, mailbox = _to_leader
    mailbox.write(message)
    sock.sendall(message.size_bytes.to_bytes(_LENGTH_BYTES))


def _serve(sock: socket.socket, set_up: Callable[[], None]) -> None:
    global _to_leader
    _confine()
    set_up()
    sock.setblocking(True)
    with sock.makefile("rb") as incoming, contextlib.suppress(ConnectionError):
        mailbox = Mailbox.received_through(sock)
        _to_leader = sock, mailbox
        while incoming.read(_LENGTH_BYTES):
            _send(_reply_to_request_in(mailbox))
            _collect_when_idle(sock)


def _confine() -> None:
    gc.freeze()
    gc.set_threshold(_OBJECTS_TO_COLLECT_IN_A_JOB, 1, 1)
    resource.setrlimit(resource.RLIMIT_DATA, (MOST_MEMORY_BYTES, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    signal.signal(signal.SIGPROF, _give_up)
    # A worker leaves Ctrl-C to the orchestrator, and exits whenever the orchestrator does.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_die_with_parent, daemon=True).start()


def _die_with_parent() -> None:
    if parent := parent_process():
        connection.wait([parent.sentinel])
        os._exit(0)


class _OutOfTime(BaseException):
    """Ends a job. It is no `Exception`, or a job that contains faults would go on, and give a verdict."""


def _give_up(*_: object) -> None:
    raise _OutOfTime


def _take_request(mailbox: Mailbox) -> Callable[[], object]:
    mailbox.rewind()
    try:
        return cast(Callable[[], object], mailbox.load())
    finally:
        mailbox.rewind()


def _reply_to_request_in(mailbox: Mailbox) -> Pickled:
    try:
        signal.setitimer(signal.ITIMER_PROF, LONGEST_JOB_S)
        try:
            return Pickled(_take_request(mailbox)())
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
    except _OutOfTime:
        why = f"compiling, placing or routing it takes more than {LONGEST_JOB_S} s"
        return Pickled(InputError(f"The deployment is too large: {why}."))
    except MemoryError:
        return Pickled(InputError("The deployment is too large: compiling it takes too much memory."))
    except Exception as error:
        if not isinstance(error, TasukiError):
            error.add_note(f"In a worker:\n{traceback.format_exc()}")
        return Pickled(error)


def _collect_when_idle(sock: socket.socket) -> None:
    """An edit's next job often comes at once, and should not wait for the garbage of its last."""
    if gc.get_count()[0] > _OBJECTS_WORTH_COLLECTING:
        poller = select.poll()
        poller.register(sock, select.POLLIN)
        if not poller.poll(1000 * _IDLE_BEFORE_COLLECTING_S):
            gc.collect(2 if gc.get_count()[2] >= _COLLECTIONS_FOR_A_FULL_ONE else 1)
