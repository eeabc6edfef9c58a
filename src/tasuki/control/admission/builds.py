"""Compiles a version into named segments and their banks. It runs in a solver process."""

import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import msgspec

from tasuki.control.admission.request import Request
from tasuki.digests import digest
from tasuki.errors import UnsupportedError
from tasuki.fabric import TAG_BYTES, Reason, Refusal
from tasuki.forwarding import Register
from tasuki.p4 import Program, fit_together, load_entries, load_program
from tasuki.place import Chain, ChainSegment
from tasuki.rollout import Build
from tasuki.split import Limits, RegisterShape, Segment, Split, segment_entries, split

TargetCompiler = Callable[[Program], object]
"""What a switch does with a segment. It raises UnsupportedError for one that the switch could not run."""


@dataclass(frozen=True, slots=True)
class Job:
    """`earlier` are the builds that may still be running when this one starts, the latest last.

    `blobs` has the latest one's split, and the banks of all. To `improve` is to search on from that
    split although the program is the same.
    """

    deployment: str
    version: int
    request: Request
    limits: Limits
    earlier: tuple[Build, ...]
    blobs: Mapping[str, bytes]
    target_compiler: TargetCompiler
    may_keep_split: bool = True
    improve: bool = False
    seed: int = 0


@dataclass(frozen=True, slots=True)
class Compiled:
    build: Build
    blobs: Mapping[str, bytes]


def decode_split(blob: bytes) -> Split:
    return msgspec.msgpack.decode(blob, type=Split)


def compile_version(job: Job, time_limit_s: float) -> Compiled | Refusal:
    """The limit is in processor time, so a busy machine delays an edit and does not refuse it."""
    try:
        program = load_program(job.request.program)
        entries = load_entries(job.request.entries, program)
        result = _split(job, program, time_limit_s)
    except UnsupportedError as error:
        return Refusal((Reason("unsupported", str(error), proven=True),))
    if isinstance(result, Refusal):
        return result
    source = digest(job.request.program)
    banks = segment_entries(program, result, entries)
    segments = tuple(
        ChainSegment(
            _segment_id(job, segment, bank),
            segment.needs,
            tuple(_register(job, r) for r in segment.registers),
        )
        for segment, bank in zip(result.segments, banks, strict=True)
    )
    chain = Chain(job.request.name, job.request.service, TAG_BYTES + result.carried_bytes, segments)
    programs, stored = [segment.program for segment in result.segments], msgspec.msgpack.encode(result)
    build = Build(chain, source, digest(stored), tuple(map(digest, programs)), tuple(map(digest, banks)))
    names = (build.split, *build.programs, *build.banks)
    return Compiled(build, dict(zip(names, (stored, *programs, *banks), strict=True)))


def _split(job: Job, program: Program, time_limit_s: float) -> Split | Refusal:
    previous = decode_split(job.blobs[job.earlier[-1].split]) if job.earlier else None
    if (
        previous
        and job.may_keep_split
        and not job.improve
        and job.earlier[-1].source == digest(job.request.program)
    ):
        return previous
    result = split(
        program,
        job.limits,
        time_limit_s=time_limit_s,
        clock=time.process_time,
        seed=job.seed,
        previous=previous,
        improve=job.improve,
    )
    if isinstance(result, Split):
        # A switch would find out only once it has been emptied, and the version acknowledged.
        for segment in result.segments:
            if previous is None or all(segment.program != old.program for old in previous.segments):
                job.target_compiler(load_program(segment.program))
    return result


def _segment_id(job: Job, segment: Segment, bank: bytes) -> str:
    """An unchanged segment keeps its name, and so its switches, unless its two banks would not fit there."""
    content = digest(segment.program)
    rivals = [
        (earlier.id, build.banks[i])
        for build in job.earlier
        for i, earlier in enumerate(build.chain.segments)
        if build.programs[i] == content
    ]
    if not rivals:
        return f"{job.deployment}:{content[:24]}"
    kept = rivals[-1][0]
    if others := {other for name, other in rivals if name == kept} - {digest(bank)}:
        program = load_program(segment.program)
        ours = load_entries(bank, program)
        if not all(fit_together(program, ours, load_entries(job.blobs[other], program)) for other in others):
            return f"{job.deployment}:{content[:24]}.{job.version}"
    return kept


def _register(job: Job, shape: RegisterShape) -> Register:
    """A register keeps its contents for as long as each version keeps its name, width and size."""
    for segment in job.earlier[-1].chain.segments if job.earlier else ():
        for register in segment.registers:
            if RegisterShape(register.name, register.width_bits, register.size) == shape:
                return register
    return Register(f"{job.deployment}:{shape.name}.{job.version}", shape.name, shape.width_bits, shape.size)
