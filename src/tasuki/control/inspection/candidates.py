"""Tests, traces and replays a candidate version, and compares it with the serving version.

This module runs in a worker, on the unsplit source. `trials` gathers its inputs in the leader.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import islice

import msgspec

from tasuki import api, p4, trial
from tasuki.control.compiling.builds import TargetCompiler, load_version
from tasuki.control.compiling.presets import inherit_presets
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.control.inspection.narration import Narrator
from tasuki.control.inspection.sources import sessions_left_out
from tasuki.control.inspection.traces import (
    MOST_COPIES,
    PagedCells,
    TraceInputs,
    narrated,
    with_varying_fields,
)
from tasuki.entries import ContentsView
from tasuki.errors import ConflictError, InputError, UnsupportedError
from tasuki.fabric import Refusal
from tasuki.forwarding import DeclaredShape
from tasuki.forwarding.packets import drop_after_segment
from tasuki.forwarding.pages import RegisterCopy, presets_of
from tasuki.inputs import read_tests
from tasuki.p4.presets import as_given
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.values.json_text import parse_json

_NEW = "the new version"


@dataclass(frozen=True, slots=True)
class CandidateVersion:
    """A document that has not been acknowledged, and the rows that it starts from if it keeps any."""

    request: ParsedRequest
    merged_rows: ContentsView | None
    meter_rates: Mapping[str, Mapping[bytes, bytes]] | None
    inheritance: Inheritance = field(default_factory=Inheritance)
    inheritance_blobs: Mapping[str, bytes] = field(default_factory=dict)

    def load_for_tests(self) -> trial.Unsplit:
        return self.with_inherited_presets(self.load(), self.request.entries)

    def with_inherited_presets(self, version: trial.Unsplit, file: bytes) -> trial.Unsplit:
        """Give each register that a `file` does not name the presets that it has in the serving version."""
        own = as_given(version.entries.presets, file, version.program)
        presets = inherit_presets(self.inheritance, self.inheritance_blobs, version.program, own).for_switches
        version.entries = replace(version.entries, presets=presets)
        return version

    def load(self) -> trial.Unsplit:
        if self.merged_rows:
            return _load_with_rows(self.request, _NEW, self.merged_rows, with_presets=True)
        program, entries = load_version(self.request, None, self.meter_rates)
        return trial.Unsplit(_NEW, self.request.program, program, entries, self.request.service)


def failed_tests(candidate: CandidateVersion, tests: bytes) -> list[trial.FailedTest]:
    """A program that Tasuki does not support fails no test here, since compiling it gets it refused."""
    read = read_tests(parse_json(tests, "`tests`"))
    try:
        version = candidate.load_for_tests()
    except UnsupportedError:
        return []
    return trial.failed_tests(version, read)


def refusal_for(
    failures: Sequence[trial.FailedTest], candidate: CandidateVersion, live: TraceInputs | None
) -> Refusal:
    """The live version runs the tests as the candidate did: from its presets, and not from its registers."""
    compared = candidate.with_inherited_presets(_load_live(live), b"{}") if live and live.document else None
    return trial.refusal_for(failures, candidate.load_for_tests(), compared)


def replay(
    candidate: CandidateVersion, live: TraceInputs, sample: trial.Sample, compiler: TargetCompiler
) -> api.Replay:
    sides = []
    for version, file in ((_load_live(live), b"{}"), (candidate.load(), candidate.request.entries)):
        target = compiler(version.program)
        bank = target.load_bank(replace(version.entries, presets={}))
        sides.append(trial.Side(version, partial(target.sandbox, bank, _registers_for(version, file, live))))
    return trial.replay(sample, sides[0], sides[1], live.version)


def trace_candidate(
    candidate: CandidateVersion, number: int, live: TraceInputs | None, port: int, frame: bytes
) -> api.Trace:
    return _trace(candidate.request, candidate.load(), number, live, port, frame)


def trace_waiting(
    name: str,
    document: bytes,
    entries: ContentsView,
    number: int,
    live: TraceInputs | None,
    port: int,
    frame: bytes,
) -> api.Trace:
    """Trace a version that is acknowledged, and does not serve yet."""
    request = read_request(name, document)
    return _trace(
        request,
        _load_with_rows(request, f"version {number}", entries, with_presets=True),
        number,
        live,
        port,
        frame,
    )


def _trace(
    request: ParsedRequest,
    version: trial.Unsplit,
    number: int,
    live: TraceInputs | None,
    port: int,
    frame: bytes,
) -> api.Trace:
    """The version has no routes, so its trace has steps and no hops."""
    if port not in version.ports:
        ports = ", ".join(map(str, sorted(version.ports)))
        raise InputError(f"Version {number} of {request.name} has no port {port}, only {ports}.")
    narrator, state = Narrator(request, without=()), p4.ArrayState()
    for name, copy in _registers_for(version, request.entries, live).items():
        present = live.registers.get(name) if live else None
        cells = state.registers[name] = PagedCells(
            copy.pages, copy.shape, 0 if present is None else present.lag_us
        )
        cells.update((index, int.from_bytes(value, "little")) for index, value in copy.presets.items())
    source = p4.Interpreter(narrator.program, version.entries, state=state)
    made = trial.copies_of(source, port, frame, version.max_passes, live.now_us if live else 0)
    copies = list(islice(made, MOST_COPIES))
    ending = api.Trace(version=number, generation=0, hops=(), serves=False)
    if delivered := version.delivered(copies):
        ending = ending.model_copy(update={"out_port": delivered[0].port, "frame": delivered[0].frame.hex()})
    else:
        ending = ending.model_copy(update={"drop": _drop_reason(copies)})
    trace = narrated(ending, narrator, copies, [], source.parsed_headers(port, frame))
    fresh = p4.Interpreter(narrator.program, version.entries, state=p4.ArrayState())
    return with_varying_fields(trace, fresh, port, frame, version.max_passes)


def _drop_reason(copies: Sequence[trial.Passes]) -> str:
    sent = next((passes[-1] for passes in copies if not passes[-1].dropped), None)
    drop = drop_after_segment(sent.port, sent.frame, ()) if sent else None
    return drop.name.lower() if drop else "program"


def _load_live(live: TraceInputs) -> trial.Unsplit:
    if live.document is None:
        raise ConflictError(
            f"{live.name} no longer keeps the source of version {live.version}, which serves."
        )
    request, left_out = read_request(live.name, live.document), tuple(sessions_left_out(live.split))
    return _load_with_rows(
        request, f"version {live.version}", live.entries, without=left_out, with_presets=False
    )


def _load_with_rows(
    request: ParsedRequest,
    label: str,
    view: ContentsView,
    *,
    with_presets: bool,
    without: tuple[str, ...] = (),
) -> trial.Unsplit:
    program = request.load_program(without=without)
    entries = view.entries(program.tables())
    if with_presets:
        entries = replace(entries, presets=_presets_in(request, program))
    return trial.Unsplit(label, request.program, program, entries, request.service)


def _presets_in(request: ParsedRequest, program: p4.Program) -> Mapping[str, Mapping[int, int]]:
    """Read a document's presets without its rows, of which there may be millions."""
    keys = msgspec.json.decode(request.entries, type=dict[str, msgspec.Raw])
    presets = {key: raw for key, raw in keys.items() if key == "register_entries"}
    return p4.load_entries(msgspec.json.encode(presets), program).presets


def _registers_for(version: trial.Unsplit, file: bytes, live: TraceInputs | None) -> dict[str, RegisterCopy]:
    """Give each of a version's registers as it would be if that version took over now.

    `file` is the entries file from which the version's own presets were read.
    """
    inheritance, blobs = (live.inheritance, live.inheritance_blobs) if live else (Inheritance(), {})
    own = as_given(version.entries.presets, file, version.program)
    all_presets, copies = inherit_presets(inheritance, blobs, version.program, own).for_switches, {}
    for array in version.program.arrays.values():
        if array.kind == "register":
            present = live.registers.get(array.name) if live else None
            pages = [] if present is None else present.pages
            # Tasuki's own registers hold records, which cannot be cast to another width.
            kept = [
                each for each in pages if not p4.is_added(array.name) or each.shape.width_bits == array.bits
            ]
            presets = presets_of(all_presets.get(array.name, {}))
            copies[array.name] = RegisterCopy.taken_up(kept, DeclaredShape(array.bits, array.size), presets)
    return copies
