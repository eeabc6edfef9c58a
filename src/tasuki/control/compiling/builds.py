"""Compiles a version into named segments and their banks. It runs in a worker process."""

import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Any, Protocol

import msgspec

from tasuki import stock
from tasuki.control.compiling.inheritance import Arrays, inherit_arrays, refuse_data_loss, registers_as_cut
from tasuki.control.compiling.presets import encode_given
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.entries import Catalog, Schema, starting_entries
from tasuki.entries.banks import fit_together, without_packed_rows
from tasuki.entries.groups import check_groups
from tasuki.entries.keeping import with_earlier_buckets
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.forwarding.pages import RegisterCopy
from tasuki.p4 import (
    EGRESS_SESSIONS,
    FAN_OUT_TABLES,
    INGRESS_SESSIONS,
    LATER_CLONES,
    MEMORY_FOR_A_BYTE_OF_CODE,
    Entries,
    Program,
    Settings,
    drops_later_clones,
    find_omissions,
    load_entries,
    load_externs,
    load_profiles,
    load_segment,
    signature_of,
    unused_rows,
    unused_tables,
)
from tasuki.p4.limits import words
from tasuki.p4.presets import as_given, write_presets
from tasuki.p4.runtime import load_presets
from tasuki.p4runtime.message_form import message_form
from tasuki.p4runtime.p4info import packet_out_fields, register_signs
from tasuki.p4runtime.pipeline import load_pipeline
from tasuki.place import Chain, ChainSegment
from tasuki.place.reserve import memory_faults
from tasuki.rollout import Build, Compiled, CompileJob, Draft
from tasuki.shards import ArrayShards, Sharding, program_for_banks
from tasuki.split import (
    Split,
    SplitSegment,
    segment_entries,
    sharding_for,
    split,
    split_with_what_fits,
    tables_left_out,
    with_omissions,
)
from tasuki.system.side_by_side import Mapper, one_by_one, side_by_side
from tasuki.trial import VersionSandbox
from tasuki.values.digests import digest
from tasuki.values.memo import recall, without_memo
from tasuki.writes import KeptEntries

_WORTH_FORKS_SEGMENTS, _WORTH_A_FORK_BYTES = 4, 400_000
"""An edit writes and tries its new segments side by side if they are this many, and the old ones this long.

Less work than that ends within the outage that the draft has begun.
"""
_MOST_DRAFTED_ROWS, _MOST_DRAFTED_CATALOG_BYTES = 4_000_000, 32 << 20
"""This many ordinary rows take about 6 s to compile if the memo lacks them, and under 1 s otherwise."""


class Target(Protocol):
    """A segment as a switch holds it."""

    def load_bank(self, entries: Entries) -> object: ...

    def sandbox(self, bank: Any, registers: Mapping[str, RegisterCopy]) -> VersionSandbox: ...


MeterRates = Mapping[str, Mapping[bytes, bytes]]
TargetCompiler = Callable[[Program], Target]
"""What a switch does with a segment.

It raises UnsupportedError for a segment that the switch could not run.
"""


def blobs_needed(job: CompileJob) -> set[str]:
    """Return the digests of the latest earlier build's split, the banks of all of them, and the presets."""
    digests = {build.split for build in job.earlier[-1:]} | job.inheritance.blobs
    for build in job.earlier:
        digests.update(filter(None, build.banks))
    return digests


def same_entries(build: Build, catalog: bytes) -> KeptEntries:
    """Return the entries of a version that is only being split again.

    It keeps the clones that it has, since a session may be written at any time.
    """
    return KeptEntries(
        build.lineage, catalog, frozenset(FAN_OUT_TABLES).difference(tables_left_out(build.chain.warnings))
    )


def decode_split(blob: bytes) -> Split:
    return msgspec.msgpack.decode(blob, type=Split)


def compile_version(
    job: CompileJob,
    request: ParsedRequest,
    blobs: Mapping[str, bytes],
    target_compiler: TargetCompiler,
    kept: KeptEntries | None = None,
    written_rows: Mapping[str, int] | None = None,
    meter_rates: MeterRates | None = None,
    ended_rows: tuple[Reason, ...] = (),
    on_draft: Callable[[Draft], object] | None = None,
) -> Compiled | Refusal:
    """Split a request's program and its entries, or those `kept`. `blobs` are those of `blobs_needed`.

    A blob that is missing from `blobs` is damaged in the store, and is done without. `written_rows` counts,
    by table, the rows that writes have put beside the earlier builds' banks. `on_draft` is called once at
    most, as soon as new segments are written. It changes no result.
    """
    source = request.source()
    earlier_split = blobs.get(job.earlier[-1].split) if job.earlier else None
    earlier_split = job.split_to_carve or earlier_split
    previous = decode_split(earlier_split) if earlier_split else None
    if previous and not job.split_to_carve and job.earlier[-1].is_outdated:
        previous = previous.as_a_hint()
    targets = _Targets(job, target_compiler)
    refusal_on_stock = partial(stock.refusal_of, request.name, request.service)
    loader = _VersionLoader(request, kept, meter_rates, rows_can_wait=on_draft is not None)

    def split_program(program: Program) -> Split | Refusal:
        def send_draft(written: Split) -> None:
            nonlocal on_draft
            arrays = _arrays(job, request, blobs, program, written, loader.first_entries, ended_rows)
            if on_draft and isinstance(arrays, Arrays) and (draft := _draft(job, request, written, arrays)):
                on_draft(draft)
                on_draft = None  # The program may be split again, without its clones.

        if refusal := refuse_data_loss(job, program) or refusal_on_stock([program]):
            return refusal
        registers, copies = registers_as_cut(job.inheritance), request.service.copies
        drafting = (
            send_draft if on_draft and _has_few_rows(request, kept) and not request.service.stock else None
        )
        return _split(job, program, source, previous, targets, registers, copies, drafting)

    try:
        found = split_with_what_fits(
            loader.load,
            split_program,
            previous if _is_up_to_date(job, source) else None,
            kept.clones if kept else (),
            is_deployed=job.own_build is not None,
            accepts_loss=job.accepts_loss or job.inheritance.amends,
        )
        entries = loader.all_entries()
    except UnsupportedError as error:
        return Refusal((Reason("unsupported", str(error)),))
    if isinstance(found, Refusal):
        return found
    program, _, fitting = found
    if refusal := refusal_on_stock(load_segment(each.program) for each in fitting.segments):
        return refusal
    if refusal := stock.refusal_of_groups(request.service, program, entries):
        return refusal
    is_deployed = job.own_build is not None or any(build.source == source for build in job.earlier)
    result = with_omissions(
        fitting, find_omissions(request.program, request.entries), is_deployed=is_deployed
    )
    if isinstance(result, Refusal):
        return result
    arrays = _arrays(job, request, blobs, program, result, entries, ended_rows)
    if isinstance(arrays, Refusal):
        return arrays
    entries = replace(entries, presets=arrays.presets)
    idle = {each.name: entries.presets[each.name] for each in arrays.unused if each.presets}
    idle_bank = msgspec.json.encode({"register_entries": write_presets(idle)}) if idle else b""
    given_presets = encode_given(arrays.given_presets)
    banks = segment_entries(program, result, entries)
    try:
        targets.load_banks(result.segments, banks)
    except UnsupportedError as error:
        return Refusal((Reason("unsupported", f"A switch could not load its entries: {error}"),))
    fits_beside = partial(
        _fits_beside, program_for_banks(program, result.sharding), result.sharding, blobs, written_rows or {}
    )
    ids = [
        _segment_id(job, segment, partial(fits_beside, segment, bank))
        for segment, bank in zip(result.segments, banks, strict=True)
    ]
    chain = _chain(request, result, ids, arrays)
    programs, stored = [segment.program for segment in result.segments], msgspec.msgpack.encode(result)
    catalog = Catalog.of(
        program, _schema(request, program, tables_left_out(result.warnings)), entries
    ).encode()
    build = Build(
        chain,
        source,
        split=digest(stored),
        programs=tuple(map(_program_digest, programs)),
        banks=tuple(map(digest, banks)),
        catalog=digest(catalog),
        lineage=kept.lineage if kept else job.version,
        unused_registers=arrays.unused,
        unused_presets=digest(idle_bank) if idle else "",
        packet_out_fields=packet_out_fields(program, request.p4info) if request.service.cpu_port else None,
        message_form=message_form(program, request.program, request.p4info),
        counter_epoch=job.inheritance.counter_epoch,
        counter_sizes=arrays.counter_sizes,
        lost_cells=arrays.lost_cells,
        sharding=result.sharding,
        has_row_state=request.has_row_state,
        types_outline=request.types().outline(),
        given_presets=digest(given_presets) if given_presets else "",
    )
    names = (build.split, build.catalog, *build.programs, *build.banks)
    made = dict(zip(names, (stored, catalog, *programs, *banks), strict=True))
    return Compiled(build, made | {digest(blob): blob for blob in (idle_bank, given_presets) if blob})


def _arrays(
    job: CompileJob,
    request: ParsedRequest,
    blobs: Mapping[str, bytes],
    program: Program,
    result: Split,
    entries: Entries,
    ended_rows: Sequence[Reason],
) -> Arrays | Refusal:
    shapes = [shape for segment in result.segments for shape in segment.registers]
    presets = as_given(entries.presets, request.entries, program)
    signs = register_signs(program, request.program, request.p4info)
    return inherit_arrays(job, blobs, program, result.sharding, shapes, presets, signs, ended_rows)


def _chain(request: ParsedRequest, result: Split, ids: Sequence[str], arrays: Arrays) -> Chain:
    segments = tuple(
        ChainSegment(name, segment.needs, tuple(arrays.used[shape.name] for shape in segment.registers))
        for name, segment in zip(ids, result.segments, strict=True)
    )
    return Chain.with_segments(request.name, request.service, result, segments)


def _has_few_rows(request: ParsedRequest, kept: KeptEntries | None) -> bool:
    """Say whether a request has few enough rows to be drafted.

    A draft holds room until its rows are compiled, and other tenants' refusals wait for that.
    """
    if kept:
        return len(kept.catalog) <= _MOST_DRAFTED_CATALOG_BYTES
    return sum(chunk.count for chunk in request.chunks or ()) <= _MOST_DRAFTED_ROWS


def _draft(job: CompileJob, request: ParsedRequest, written: Split, arrays: Arrays) -> Draft | None:
    """Suppose that each unchanged segment has room for its new bank. Return None if no segment is new."""
    programs = tuple(_program_digest(segment.program) for segment in written.segments)
    if any(set(build.programs).issuperset(programs) for build in job.earlier):
        return None
    ids = [_segment_id(job, segment, lambda _: True) for segment in written.segments]
    build = Build(_chain(request, written, ids, arrays), "", "", programs, ("",) * len(programs))
    return Draft(build, {name: each.program for name, each in zip(programs, written.segments, strict=True)})


class _VersionLoader:
    """Loads a version for the splitter, which needs no rows but those of clone sessions.

    If the `rows_can_wait`, the `first_entries` may be only the registers' presets. `all_entries` then loads
    the rest, for the program that was loaded last.
    """

    first_entries: Entries
    all_entries: Callable[[], Entries]

    def __init__(
        self,
        request: ParsedRequest,
        kept: KeptEntries | None,
        meter_rates: MeterRates | None,
        *,
        rows_can_wait: bool,
    ) -> None:
        self._request, self._rows_can_wait = request, rows_can_wait
        self._starting_entries = partial(_starting_entries, request, kept, meter_rates)

    def load(self, without: tuple[str, ...]) -> tuple[Program, Entries]:
        program = self._request.load_program(without=without, is_new=True)
        self.all_entries = cache(partial(self._starting_entries, program, without))
        if self._rows_can_wait and program.tables().keys().isdisjoint((INGRESS_SESSIONS, EGRESS_SESSIONS)):
            self.first_entries = load_presets(self._request.entries, program)
        else:
            self.first_entries = self.all_entries()
        return program, self.first_entries


def load_version(
    request: ParsedRequest,
    kept: KeptEntries | None,
    meter_rates: MeterRates | None,
) -> tuple[Program, Entries]:
    """Return a new version's program, and the entries that it starts from."""
    program = request.load_program(is_new=True)
    return program, _starting_entries(request, kept, meter_rates, program, ())


def _starting_entries(
    request: ParsedRequest,
    kept: KeptEntries | None,
    meter_rates: MeterRates | None,
    program: Program,
    without: tuple[str, ...],
) -> Entries:
    if kept:  # The merge has read the rows of any chunks, and `kept` has those that count.
        request = request.without_chunks()
    entries = with_earlier_buckets(_load_entries(request, program, without), program, meter_rates or {})
    if kept:
        entries = starting_entries(Catalog.decode(kept.catalog), entries)
    selecting = {name: signature_of(t, program) for name, t in program.tables().items() if t.selector}
    check_groups(selecting, entries)
    if request.p4info is not None:
        schema = Schema.of(program, load_profiles(request.program))
        load_pipeline(program, schema, request.p4info, load_externs(request.program), Settings())
    return entries


def catalog_of(name: str, body: bytes, row_texts: bytes = b"") -> bytes:
    """Encode the schema and the entries that a deployment's document gives."""
    request = read_request(name, body).with_row_texts(row_texts)
    program = request.load_program()
    return Catalog.of(program, _schema(request, program), _load_entries(request, program)).encode()


def _schema(request: ParsedRequest, program: Program, left_out: tuple[str, ...] = ()) -> Schema:
    schema = Schema.of(program, load_profiles(request.program)).with_unused_tables(left_out)
    schema = schema.with_added_params(request.added_params).with_owned_tables(request.owned_tables)
    return replace(schema, types=request.types())


def _load_entries(request: ParsedRequest, program: Program, left_out: tuple[str, ...] = ()) -> Entries:
    entries = request.load_entries(program)
    unused = unused_rows(request.entries, unused_tables({*program.tables(), *left_out}))
    return replace(entries, tables={**entries.tables, **unused})


def _split(
    job: CompileJob,
    program: Program,
    source: str,
    previous: Split | None,
    targets: "_Targets",
    registers: Mapping[str, ArrayShards],
    copies: int,
    on_draft: Callable[[Split], object] | None,
) -> Split | Refusal:
    if previous and job.may_keep_split and not job.improve and _is_up_to_date(job, source):
        held = {name for segment in previous.segments for name in segment.tables}
        drops_alike = drops_later_clones(program) == (LATER_CLONES in tables_left_out(previous.warnings))
        if drops_alike and held.intersection(FAN_OUT_TABLES) == program.tables().keys() & FAN_OUT_TABLES:
            return previous
    if job.room_left and (reasons := memory_faults(program, copies, *job.room_left)):
        return Refusal(reasons)
    return split(
        program,
        job.limits,
        time_limit_s=job.search_s,
        clock=time.process_time,
        seed=job.seed,
        previous=previous,
        improve=job.improve,
        try_segment=targets.compile,
        sharding=sharding_for(program, job.limits, None if job.improve else previous, registers, steers=True),
        renames_statements=True,
        on_draft=on_draft,
        mapper=mapper_for_an_edit_of(previous) if on_draft and previous else one_by_one,
        on_tried=targets.note,
    )


def mapper_for_an_edit_of(previous: Split) -> Mapper:
    segments = previous.segments
    is_dear = sum(len(each.program) for each in segments) > len(segments) * _WORTH_A_FORK_BYTES
    return partial(side_by_side, fewest_items=_WORTH_FORKS_SEGMENTS) if is_dear else one_by_one


def _is_up_to_date(job: CompileJob, source: str) -> bool:
    """Say whether the latest build is of this source, and by this compiler."""
    return bool(job.earlier) and job.earlier[-1].source == source and not job.earlier[-1].is_outdated


@dataclass(slots=True)
class _Trial:
    """A segment as a switch holds it. It is compiled only once some bank needs it."""

    loaded: tuple[Program, Target] | None = None


class _Targets:
    """Loads segments and banks as a switch would, so that a fault is found before the acknowledgement."""

    def __init__(self, job: CompileJob, target_compiler: TargetCompiler) -> None:
        self._target_compiler = target_compiler
        self._compiled: dict[bytes, tuple[Program, Target]] = {}
        self._known_to_load: set[tuple[str, str]] = set()
        for build in job.earlier:
            if not build.is_outdated:
                self._known_to_load.update(zip(build.programs, build.banks, strict=True))

    def compile(self, segment: SplitSegment, program: Program) -> tuple[Program, Target]:
        return program, self._target_compiler(program)

    def note(self, segment: SplitSegment, compiled: tuple[Program, Target]) -> None:
        self._compiled[segment.program] = compiled

    def load_banks(self, segments: Sequence[SplitSegment], banks: Sequence[bytes]) -> None:
        """Load each segment's bank. The target compiler is no memo input, since a worker has only one."""
        for segment, bank in zip(segments, banks, strict=True):
            text = segment.program
            trial = recall("trial", text, (), _Trial, size_bytes=_trial_bytes(segment))
            trial.loaded = trial.loaded or self._compiled.get(text)
            if (_program_digest(text), digest(bank)) not in self._known_to_load:
                program, target = trial.loaded = trial.loaded or self.compile(segment, load_segment(text))
                with without_memo():  # A bank spells its rows otherwise than the file does.
                    target.load_bank(load_entries(without_packed_rows(bank), program))


def _trial_bytes(segment: SplitSegment) -> int:
    """Estimate a trial's memory. Registers are never touched, but count against a worker's limit."""
    registers_bytes = sum(each.size * (1 + 8 * words(each.width_bits)) for each in segment.registers)
    return MEMORY_FOR_A_BYTE_OF_CODE * len(segment.program) + registers_bytes // 8


def _program_digest(program: bytes) -> str:
    return recall("digest", program, (), partial(digest, program), size_bytes=len(program))


def _segment_id(job: CompileJob, segment: SplitSegment, fits_beside: Callable[[str], bool]) -> str:
    """Name a segment. An unchanged one keeps its name, and so its switches, if its two banks fit there."""
    content = _program_digest(segment.program)
    rivals = [
        (earlier.id, build.banks[i])
        for build in job.earlier
        for i, earlier in enumerate(build.chain.segments)
        if build.programs[i] == content
    ]
    if not rivals:
        return f"{job.deployment}:{content[:24]}"
    kept = rivals[-1][0]
    others = {other for name, other in rivals if name == kept}
    return kept if all(map(fits_beside, others)) else f"{job.deployment}:{content[:24]}.{job.version}"


def _fits_beside(
    program: Program,
    sharding: Sharding,
    blobs: Mapping[str, bytes],
    written_rows: Mapping[str, int],
    segment: SplitSegment,
    bank: bytes,
    other_bank: str,
) -> bool:
    """Say whether a segment's tables hold its new bank beside an earlier one, which is given by digest.

    A segment's tables are the source's, so the source stands in for it, which saves loading the segment.
    """
    written = {table: written_rows.get(sharding.whole_name(table)) for table in segment.tables}
    written_here = {table: count for table, count in written.items() if count is not None}
    other = bank if digest(bank) == other_bank else blobs.get(other_bank)
    if bank == other and not written_here:
        return True
    return other is not None and fit_together(program, bank, other, written_here)
