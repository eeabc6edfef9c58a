"""Does one job's independent pieces on several cores, in forks or threads that last no longer than those.

A fork only saves time. Whatever it fails to deliver is done in the caller's process, so results, errors and
limits are those of `map`.
"""

import contextlib
import os
import pickle
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection, Pipe
from typing import Any, NoReturn, Protocol, TypeVar

from tasuki.system.priorities import available_cores

Item = TypeVar("Item")
Result = TypeVar("Result")

MOST_PROCESSES = 8
LONGEST_FORK_S = 5
"""A fork gets this much processor time, since no job's limit counts it."""
LONGEST_WAIT_S = 5
"""Forks get this long after the caller's own share, since a worker that idles for 10 s counts as hung."""


class Mapper(Protocol):
    def __call__(self, work: Callable[[Item], Result], items: Sequence[Item], /) -> Iterable[Result]: ...


def one_by_one(work: Callable[[Item], Result], items: Sequence[Item]) -> Iterator[Result]:
    return map(work, items)


def side_by_side(
    work: Callable[[Item], Result], items: Sequence[Item], *, fewest_items: int = 0, processes: int = 0
) -> Iterator[Result]:
    """As `map`. No other thread may hold a lock that `work` needs, and its side effects may be lost."""
    count = max(1, min(processes or min(MOST_PROCESSES, available_cores()), len(items)))
    count = count if len(items) >= fewest_items else 1
    own, *shares = (items[len(items) * n // count : len(items) * (n + 1) // count] for n in range(count))
    with contextlib.ExitStack() as forks:
        connections = [forks.enter_context(_forked(work, share)) for share in shares]
        yield from map(work, own)
        deadline_s = time.monotonic() + LONGEST_WAIT_S
        for share, connection in zip(shares, connections, strict=True):
            yield from (done := _results(connection, deadline_s))
            yield from map(work, share[len(done) :])


@contextlib.contextmanager
def in_threads(count: int) -> Iterator[Mapper]:
    """Give a mapper with so many threads beside the caller's, for work that releases the interpreter's lock.

    The caller takes each item that no thread has begun, so it never waits for a thread to get a core.
    """

    def mapper(work: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
        offered = [threads.submit(work, item) for item in items[1:]]
        results = dict(enumerate(map(work, items[:1])))
        for number, offer in reversed(list(enumerate(offered, 1))):
            if offer.cancel():
                results[number] = work(items[number])
        return [results[n] if n in results else offered[n - 1].result() for n in range(len(items))]

    with ThreadPoolExecutor(max(1, count)) as threads:
        yield mapper


@contextlib.contextmanager
def _forked(work: Callable[[Item], object], share: Sequence[Item]) -> Iterator[Connection]:
    ours, theirs = Pipe(duplex=False)
    pid = None
    with theirs, contextlib.suppress(OSError):
        if (pid := os.fork()) == 0:
            _work_and_end(work, share, theirs)
    try:
        yield ours
    finally:
        ours.close()
        if pid:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def _work_and_end(work: Callable[[Item], object], share: Sequence[Item], connection: Connection) -> NoReturn:
    try:
        signal.signal(signal.SIGPROF, signal.SIG_DFL)
        signal.setitimer(signal.ITIMER_PROF, LONGEST_FORK_S)
        # The caller's peers must see its sockets close when it dies.
        os.closerange(0, connection.fileno())
        os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        results = []
        with contextlib.suppress(Exception):
            for item in share:
                results.append(work(item))
        connection.send_bytes(pickle.dumps(results))
    finally:
        os._exit(0)


def _results(connection: Connection, deadline_s: float) -> list[Any]:
    with contextlib.suppress(EOFError, OSError):
        if connection.poll(max(0.0, deadline_s - time.monotonic())):
            return list(pickle.loads(connection.recv_bytes()))
    return []
