"""Processes that run jobs, and that can be ended at any moment.

The standard pools cannot be ended safely: `ProcessPoolExecutor` waits for its jobs, and
`multiprocessing.Pool` can deadlock if it is terminated while a worker is writing to the shared queue. Here
each worker has a pipe of its own.
"""

import gc
import multiprocessing
import signal
from collections.abc import Iterator
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess

from tasuki.errors import TasukiError
from tasuki.fabric import Reason, Refusal
from tasuki.offline.jobs import FinishedJob, SplitJob, run_job

_DIED = Refusal(
    (Reason("internal_error", "The process that was splitting died, perhaps for lack of memory."),)
)


class ForkedWorkers:
    """Runs jobs in processes that are forked as they are needed, and so start with everything imported."""

    def __init__(self, cores: int) -> None:
        self.cores = cores
        self._processes: dict[Connection, BaseProcess] = {}
        self._jobs: dict[Connection, SplitJob] = {}

    def __enter__(self) -> "ForkedWorkers":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes.values():
            process.kill()
        for pipe in list(self._processes):
            self._bury(pipe)

    @property
    def idle(self) -> int:
        return self.cores - len(self._jobs)

    def submit(self, job: SplitJob) -> None:
        pipe = next((pipe for pipe in self._processes if pipe not in self._jobs), None) or self._start()
        self._jobs[pipe] = job
        with suppress(ConnectionError):  # Collecting finds that it has died.
            pipe.send(job)

    def collect(self, timeout_s: float) -> Iterator[FinishedJob]:
        """Yields the jobs that have finished. It waits only for the first."""
        ready = wait(self._jobs, timeout_s)
        for pipe in [pipe for pipe in self._jobs if pipe in ready]:
            job = self._jobs.pop(pipe)
            try:
                outcome = pipe.recv()
            except (EOFError, OSError):
                self._bury(pipe)
                outcome = _DIED, 0.0
            if isinstance(outcome, TasukiError):
                raise outcome
            yield FinishedJob(job, *outcome)

    def _start(self) -> Connection:
        context = multiprocessing.get_context("fork")
        ours, theirs = context.Pipe()
        process = context.Process(target=_serve, args=(theirs, [ours, *self._processes]), daemon=True)
        process.start()
        theirs.close()
        self._processes[ours] = process
        return ours

    def _bury(self, pipe: Connection) -> None:
        pipe.close()
        self._processes.pop(pipe).join()


def _serve(pipe: Connection, inherited: list[Connection]) -> None:
    """Runs jobs until the parent ends, which it can see only once it has closed the parent's pipes."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    for other in inherited:
        other.close()
    # A job makes a million objects that live to its end, so garbage is looked for only between jobs.
    gc.freeze()
    gc.disable()
    with suppress(EOFError, ConnectionError):
        while True:
            try:
                done = run_job(pipe.recv())
                pipe.send((done.result, done.took_s))
            except TasukiError as error:
                pipe.send(error)
            gc.collect()
