"""One slice of search on one program. It runs in a worker process."""

import math
import os
import time
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal, parse_document
from tasuki.offline.workload import Deployment, naming
from tasuki.p4 import Entries, Program, load_entries, load_program
from tasuki.split import Limits, Solver, Split, segment_entries, split

_CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")


@dataclass(frozen=True, slots=True)
class Compiled:
    """A split, and each segment's entries file."""

    split: Split
    entries: tuple[bytes, ...]

    @property
    def cost(self) -> tuple[int, int]:
        return self.split.carried_bytes, len(self.split.segments)


@dataclass(frozen=True, slots=True)
class Job:
    """It searches for `slice_s`, on from `previous` if given, and stops sooner at `deadline_s`."""

    deployment: Deployment
    limits: Limits
    solver: Solver
    previous: Split | None
    seed: int
    slice_s: float
    deadline_s: float


@dataclass(frozen=True, slots=True)
class Done:
    job: Job
    result: Compiled | Refusal
    took_s: float


def run_job(job: Job) -> Done:
    started_s = time.monotonic()
    try:
        with naming(job.deployment.file):
            result = _compile(job)
    except UnsupportedError as error:
        result = Refusal((Reason("unsupported", str(error), proven=True),))
    return Done(job, result, time.monotonic() - started_s)


def _compile(job: Job) -> Compiled | Refusal:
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
    return found if isinstance(found, Refusal) else Compiled(found, segment_entries(program, found, entries))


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
