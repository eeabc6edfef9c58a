"""One slice of search on one program. It runs in a worker process."""

import time
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import msgspec

from tasuki import stock
from tasuki.errors import TasukiError, UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.inputs import read_entries, read_program, read_tests
from tasuki.offline.workload import WorkloadDeployment, naming
from tasuki.p4 import Entries, Omission, Program, find_omissions, load_entries, load_program, load_segment
from tasuki.p4.faults import Document
from tasuki.place import Chain
from tasuki.split import Limits, Solver, Split, segment_entries, split, split_with_what_fits, with_omissions
from tasuki.trial import Unsplit, failed_tests, refusal_for

Cost = tuple[int, int]
"""Carried bytes, and then segments."""


@dataclass(frozen=True, slots=True)
class CompiledSplit:
    """A split, each segment's entries file, and the split as placement sees it."""

    split: Split
    entries: tuple[bytes, ...]
    chain: Chain

    @property
    def cost(self) -> Cost:
        return _cost(self.split)


def _cost(found: Split) -> Cost:
    return found.carried_bytes, len(found.segments)


@dataclass(frozen=True, slots=True)
class SplitJob:
    """A search of `slice_s` for a split. It goes on from `previous` if given, and stops at `deadline_s`.

    A split that does not beat `to_beat` is not sent back, since the one process that places must read it.
    """

    deployment: WorkloadDeployment
    limits: Limits
    solver: Solver
    previous: Split | None
    to_beat: Cost | None
    seed: int
    slice_s: float
    deadline_s: float


@dataclass(frozen=True, slots=True)
class FinishedJob:
    """A finished job. Its result is None where it found nothing that beats `to_beat`."""

    job: SplitJob
    result: CompiledSplit | Refusal | None
    took_s: float


def run_job(job: SplitJob) -> FinishedJob:
    """Runs a job. A bad input is raised, and any other failure becomes a refusal of this one program."""
    started_s = time.monotonic()
    try:
        with naming(job.deployment.file):
            result = _compile(job)
    except UnsupportedError as error:
        result = Refusal((Reason("unsupported", str(error)),))
    except TasukiError:
        raise
    except Exception as error:  # A bug that one program triggers must not cost the other programs their plan.
        result = Refusal((Reason("internal_error", f"The splitter failed with {error!r}."),))
    return FinishedJob(job, result, time.monotonic() - started_s)


def _compile(job: SplitJob) -> CompiledSplit | Refusal | None:
    name, service = job.deployment.name, job.deployment.service

    def split_program(program: Program) -> Split | Refusal:
        return stock.refusal_of(name, service, [program]) or split(
            program,
            job.limits,
            time_limit_s=max(0.0, min(job.slice_s, job.deadline_s - time.monotonic())),
            clock=time.monotonic,
            seed=job.seed,
            solver=job.solver,
            previous=job.previous,
            improve=job.previous is not None,
        )

    if job.previous is None and (refusal := _run_tests(job.deployment)):
        return refusal
    load = partial(_load, job.deployment.program, job.deployment.entries)
    outcome = split_with_what_fits(load, split_program, job.previous)
    if isinstance(outcome, Refusal):
        return outcome
    program, entries, found = outcome
    if refusal := stock.refusal_of(name, service, (load_segment(each.program) for each in found.segments)):
        return refusal
    if refusal := stock.refusal_of_groups(service, program, entries):
        return refusal
    if job.to_beat and job.to_beat <= _cost(found):
        return None
    warned = with_omissions(found, _omissions(job.deployment.program, job.deployment.entries))
    if isinstance(warned, Refusal):
        return warned
    return CompiledSplit(
        warned,
        segment_entries(program, warned, entries),
        Chain.of(job.deployment.name, job.deployment.service, warned),
    )


def _run_tests(deployment: WorkloadDeployment) -> Refusal | None:
    if deployment.tests is None:
        return None
    text, _ = _read(deployment.program, deployment.entries)
    program, entries = _load(deployment.program, deployment.entries, ())
    version = Unsplit(deployment.name, text, program, entries, deployment.service)
    failures = failed_tests(version, read_tests(msgspec.json.decode(deployment.tests)))
    return refusal_for(failures, version) if failures else None


@lru_cache(maxsize=8)
def _load(
    program_source: Path | bytes, entries_source: Path | bytes | None, without: tuple[str, ...]
) -> tuple[Program, Entries]:
    text, document = _read(program_source, entries_source)
    program = load_program(text, document, without=without, is_new=True)
    return program, load_entries(document, program)


@lru_cache(maxsize=8)
def _omissions(program_source: Path | bytes, entries_source: Path | bytes | None) -> tuple[Omission, ...]:
    return find_omissions(*_read(program_source, entries_source))


@lru_cache(maxsize=1)
def _read(program: Path | bytes, entries: Path | bytes | None) -> tuple[bytes, Document | None]:
    text = read_program(program) if isinstance(program, Path) else program
    given = msgspec.json.decode(entries) if isinstance(entries, bytes) else entries
    return text, None if given is None else read_entries(given, text)
