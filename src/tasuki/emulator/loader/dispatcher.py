"""Gives the switches' requests to workers, and keeps the results. It never opens a request or a result.

Equal requests are one job, whose result all of them get, and later ones too for a while. Usually there is a
worker for each core. But **the queue never stands still**: once no job has ended for `longest_stall_s`, each
waiting job gets a new worker, while memory allows. So a tenant's endless jobs take their share of the
cores, and block nobody.
"""

import contextlib
import os
import selectors
import socket
import time
from collections import deque
from dataclasses import dataclass, field
from io import FileIO

from cachetools import TTLCache

from tasuki.emulator.loader import parcels
from tasuki.emulator.loader.workers import LoaderVerdict, LoaderWorker
from tasuki.system import priorities

_NODE_BYTES, _WORKER_BYTES = 15 << 20, 16 << 20
_FEWEST_WORKERS = 64
_CACHE_BYTES = 256 << 20
_LEAST_RESULT_BYTES = 64 << 10
"""Each result is charged this much at least, which limits the cache's open files."""
_IDLE_TICK_S, _BUSY_TICK_S = 2.0, 0.1


def workers_that_fit(nodes: int) -> int:
    """Give workers a third of the memory that this many nodes leave. The control plane needs the rest."""
    spare_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") - nodes * _NODE_BYTES
    return max(_FEWEST_WORKERS, spare_bytes // 3 // _WORKER_BYTES)


@dataclass(frozen=True, slots=True, kw_only=True)
class LoaderLimits:
    usual_workers: int = field(default_factory=priorities.available_cores)
    most_workers: int = _FEWEST_WORKERS
    longest_stall_s: float = 0.5
    longest_job_s: float = 120.0
    """Its switch takes no other change meanwhile. With less, a large program would never load."""
    keep_s: float = 60.0
    """Results are kept for this long, and a loader with no work for this long ends."""


@dataclass(eq=False, slots=True)
class _LoaderJob:
    """`since_s` is when it came or, once it has a worker, when it began."""

    key: bytes
    request: FileIO
    since_s: float
    askers: list[socket.socket] = field(default_factory=list)

    @property
    def segment(self) -> bytes:
        return self.key.partition(b" ")[0]


class Dispatcher:
    """It has one thread, which makes it safe to fork."""

    def __init__(self, requests: socket.socket, limits: LoaderLimits) -> None:
        self._requests, self._limits = requests, limits
        self._results = TTLCache[bytes, FileIO](_CACHE_BYTES, limits.keep_s, getsizeof=_charged_bytes)
        self._jobs: dict[bytes, _LoaderJob] = {}
        self._waiting = deque[_LoaderJob]()
        self._busy: dict[LoaderWorker, _LoaderJob] = {}
        self._idle: list[LoaderWorker] = []
        self._ended: list[LoaderWorker] = []
        self._last_outcome_s = 0.0
        self._selector = selectors.DefaultSelector()
        self._selector.register(requests, selectors.EVENT_READ)

    def run(self) -> None:
        """Serve until there has been no work for long, or until no process is left that could ask."""
        last_work_s = time.monotonic()
        with contextlib.suppress(EOFError):
            while self._jobs or time.monotonic() < last_work_s + self._limits.keep_s:
                tick_s = _BUSY_TICK_S if self._jobs else min(_IDLE_TICK_S, self._limits.keep_s)
                for ready, _ in self._selector.select(tick_s):
                    last_work_s = time.monotonic()
                    self._hear(ready.data) if ready.data else self._take_request()
                self._end_overdue_jobs()
                self._begin_waiting_jobs()
                self._tidy_up()
        for worker in (*self._idle, *self._busy):
            self._end(worker)

    def _take_request(self) -> None:
        try:
            key, descriptors = parcels.receive(self._requests, 2)
        except OSError:
            return  # The switch sees its socket close.
        request, asker = FileIO(descriptors[0]), socket.socket(fileno=descriptors[1])
        if result := self._results.get(key):
            _answer(asker, result)
        elif job := self._jobs.get(key):
            job.askers.append(asker)
        else:
            self._jobs[key] = job = _LoaderJob(key, request, time.monotonic(), [asker])
            self._waiting.append(job)
            return
        request.close()

    def _hear(self, worker: LoaderWorker) -> None:
        """Take a worker's outcome, or the news of its death."""
        try:
            verdict, outcome = worker.outcome()
        except (EOFError, OSError):
            self._end(worker)
            return
        job, self._last_outcome_s = self._busy.pop(worker), time.monotonic()
        self._finish(job, outcome)
        if LoaderVerdict.IS_A_RESULT in verdict and _charged_bytes(outcome) <= _CACHE_BYTES // 2:
            self._results[job.key] = outcome
        self._idle.append(worker)
        if LoaderVerdict.CAN_GO_ON not in verdict:
            self._end(worker)

    def _begin_waiting_jobs(self) -> None:
        while self._waiting and (self._idle or self._may_add_a_worker()):
            # A segment's next step goes first, before its worker has forgotten the program.
            parsed = {segment for worker in self._idle for segment in worker.segments}
            job = next((each for each in self._waiting if each.segment in parsed), self._waiting[0])
            self._waiting.remove(job)
            try:
                worker = self._worker_for(job)
                self._busy[worker], job.since_s = job, time.monotonic()
                worker.begin(job.segment, job.request)
            except OSError:
                self._finish(job, None)

    def _may_add_a_worker(self) -> bool:
        limits = self._limits
        stalled_s = time.monotonic() - max(self._waiting[0].since_s, self._last_outcome_s)
        is_stalled = stalled_s >= limits.longest_stall_s
        return len(self._busy) < (limits.most_workers if is_stalled else limits.usual_workers)

    def _worker_for(self, job: _LoaderJob) -> LoaderWorker:
        """Prefer the worker that has parsed the job's segment, and then the one that has rested longest."""
        if not self._idle:
            worker = LoaderWorker()
            self._selector.register(worker.socket, selectors.EVENT_READ, worker)
            return worker
        worker = max(self._idle, key=lambda each: job.segment in each.segments)
        self._idle.remove(worker)
        return worker

    def _end_overdue_jobs(self) -> None:
        long_ago_s = time.monotonic() - self._limits.longest_job_s
        for worker in [worker for worker, job in self._busy.items() if job.since_s < long_ago_s]:
            self._end(worker)

    def _tidy_up(self) -> None:
        for worker in self._idle[: -self._limits.usual_workers]:
            self._end(worker)
        self._ended = [worker for worker in self._ended if not worker.has_gone()]
        self._results.expire()

    def _end(self, worker: LoaderWorker) -> None:
        self._selector.unregister(worker.socket)
        worker.end()
        self._ended.append(worker)
        if job := self._busy.pop(worker, None):
            self._finish(job, None)
        else:
            self._idle.remove(worker)

    def _finish(self, job: _LoaderJob, outcome: FileIO | None) -> None:
        if self._jobs.get(job.key) is job:
            del self._jobs[job.key]
        job.request.close()
        while job.askers:
            _answer(job.askers.pop(), outcome)


def _answer(asker: socket.socket, outcome: FileIO | None) -> None:
    """This never waits for a switch, since the socket is empty. With no outcome, the switch sees it close."""
    with asker, contextlib.suppress(OSError):
        if outcome:
            parcels.send(asker, b"outcome", [outcome])


def _charged_bytes(result: FileIO) -> int:
    return max(_LEAST_RESULT_BYTES, parcels.size_bytes(result))
