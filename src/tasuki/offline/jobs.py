"""Slices of search, each on one program, and the processes that run them."""

import math
import multiprocessing
import os
import queue
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from tasuki.errors import TasukiError, UnsupportedError
from tasuki.fabric import Reason, Refusal, parse_document
from tasuki.offline.workload import Deployment, naming
from tasuki.p4 import Entries, Program, load_entries, load_program
from tasuki.split import Limits, Solver, Split, segment_entries, split

_CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")

Cost = tuple[int, int]
"""Carried bytes, and then segments."""


@dataclass(frozen=True, slots=True)
class Compiled:
    """A split, and each segment's entries file."""

    split: Split
    entries: tuple[bytes, ...]

    @property
    def cost(self) -> Cost:
        return _cost(self.split)


def _cost(found: Split) -> Cost:
    return found.carried_bytes, len(found.segments)


@dataclass(frozen=True, slots=True)
class Job:
    """It searches for `slice_s`, on from `previous` if given, and stops sooner at `deadline_s`.

    A split that does not beat `to_beat` is not sent back, since the one process that places must read it.
    """

    deployment: Deployment
    limits: Limits
    solver: Solver
    previous: Split | None
    to_beat: Cost | None
    seed: int
    slice_s: float
    deadline_s: float


@dataclass(frozen=True, slots=True)
class Done:
    job: Job
    result: Compiled | Refusal | None
    took_s: float


class Workers:
    """Forked, so they start at once with everything imported. Leaving the block ends them, busy or not."""

    def __init__(self, cores: int) -> None:
        context = multiprocessing.get_context("fork")
        self.cores = cores
        self._done: queue.SimpleQueue[Done | BaseException] = queue.SimpleQueue()
        self._started = context.Value("i", 0)
        self._pool = context.Pool(cores, _start_worker, (self._started,))

    def __enter__(self) -> "Workers":
        return self

    def __exit__(self, *_: object) -> None:
        self._pool.terminate()

    def submit(self, job: Job) -> None:
        self._pool.apply_async(_run, (job,), callback=self._done.put, error_callback=self._done.put)

    def collect(self, timeout_s: float) -> Iterator[Done]:
        """The jobs that have finished. It waits only for the first."""
        with suppress(queue.Empty):
            done = self._done.get(timeout=timeout_s)
            while not isinstance(done, BaseException):
                yield done
                done = self._done.get_nowait()
            raise done

    def lost_a_job(self) -> bool:
        """The pool replaces a worker that dies, and says nothing of the job that it had."""
        return bool(self._started.value > self.cores)


def _start_worker(started: "Synchronized[int]") -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with started.get_lock():
        started.value += 1


def _run(job: Job) -> Done:
    started_s = time.monotonic()
    try:
        with naming(job.deployment.file):
            result = _compile(job)
    except UnsupportedError as error:
        result = Refusal((Reason("unsupported", str(error), proven=True),))
    except TasukiError:
        raise
    except Exception as error:  # A fault of ours on one program must not cost the others their plan.
        result = Refusal((Reason("internal_error", f"The splitter failed with {error!r}."),))
    return Done(job, result, time.monotonic() - started_s)


def _compile(job: Job) -> Compiled | Refusal | None:
    program, entries = _load(job.deployment.program, job.deployment.entries)
    found = split(
        program,
        job.limits,
        time_limit_s=max(0.0, min(job.slice_s, job.deadline_s - time.monotonic())),
        clock=time.monotonic,
        seed=job.seed,
        solver=job.solver,
        previous=job.previous,
        improve=job.previous is not None,
    )
    if isinstance(found, Refusal):
        return found
    if job.to_beat and job.to_beat <= _cost(found):
        return None
    return Compiled(found, segment_entries(program, found, entries))


@lru_cache(maxsize=8)
def _load(program_source: Path | bytes, entries_source: Path | bytes | None) -> tuple[Program, Entries]:
    program = load_program(_read(program_source))
    document = None if entries_source is None else parse_document(_read(entries_source), "entries")
    return program, load_entries(document, program)


def _read(source: Path | bytes) -> bytes:
    return source.read_bytes() if isinstance(source, Path) else source


def available_cores() -> int:
    """A container may be given fewer cores' worth of time than it can see."""
    cores = len(os.sched_getaffinity(0))
    try:
        quota, period = _CPU_QUOTA.read_text().split()
        return min(cores, math.ceil(int(quota) / int(period)))
    except (OSError, ValueError):
        return cores
