"""Runs a deployment's `tests`.

The reference interpreter runs them, with a clock that stands at 0 and the same random numbers each time. So
`tasuki test` and a cluster agree, and a test that passes once passes always.
"""

import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import Reason, Refusal
from tasuki.inputs import PacketTest
from tasuki.p4.faults import ErrorContext, full_name, read_number, shown
from tasuki.trial.parting import Comparison, last_choice_of_port
from tasuki.trial.unsplit import Passes, Unsplit, few, fields_in, ports_in_words

TEST_FAILED = "test_failed"
LONGEST_TESTING_S = 10
"""The most processor time for all of a version's tests together."""
MOST_EXPLAINED = 5


@dataclass(frozen=True, slots=True)
class FailedTest:
    """A failed test, which is the last of `sequence`. The tests before it set up its registers."""

    sequence: tuple[PacketTest, ...]
    complaint: str

    @property
    def test(self) -> PacketTest:
        return self.sequence[-1]


def failed_tests(version: Unsplit, tests: Sequence[PacketTest]) -> list[FailedTest]:
    """Raises InputError for a test that names a port or a field which the version does not have."""
    deadline_s, widths_bits = time.process_time() + LONGEST_TESTING_S, _widths_bits(version.program)
    failures: list[FailedTest] = []
    state, first = p4.ArrayState(), 0
    for number, test in enumerate(tests):
        if time.process_time() > deadline_s:
            raise InputError(
                f"The tests may take {LONGEST_TESTING_S} s of processor time, and {number:,} of the "
                f"{len(tests):,} took that. List fewer."
            )
        with ErrorContext("tests"), ErrorContext(test.label):
            if test.port not in version.ports:
                raise InputError(f"its packet enters by port {test.port}, which the deployment does not have")
            wanted = _wanted_fields(test, widths_bits)
        if not test.keep_registers:
            state, first = p4.ArrayState(), number
        if complaint := _complaint(version, test, wanted, version.run(test.port, test.frame, state)):
            needed = tests[first:number] if len(failures) < MOST_EXPLAINED else ()
            failures.append(FailedTest((*needed, test), complaint))
    return failures


def refusal_for(failures: Sequence[FailedTest], version: Unsplit, live: Unsplit | None = None) -> Refusal:
    """Explain the first few failures, each with the line where the version parts from the `live` one."""
    reasons = []
    for failure in failures[:MOST_EXPLAINED]:
        label = failure.test.label
        message = " ".join(
            [f"{label[0].upper()}{label[1:]}: {failure.complaint}.", *_why(failure, version, live)]
        )
        reasons.append(Reason(TEST_FAILED, message))
    if others := [failure.test.label.split(",")[0] for failure in failures[MOST_EXPLAINED:]]:
        reasons.append(Reason(TEST_FAILED, f"Also failed: {few(others, 20)}."))
    return Refusal(tuple(reasons))


def _why(failure: FailedTest, version: Unsplit, live: Unsplit | None) -> Iterator[str]:
    copies = _traced(version, failure.sequence)
    if live and failure.test.port in live.ports:
        live_copies = _traced(live, failure.sequence)
        if _ending(live, live_copies) == _ending(version, copies):
            yield f"The same happens in {live.label}."
        elif parting := Comparison(live, version).parting(live_copies, copies):
            yield parting.in_words(live)
            return
    ports = {outcome.port for outcome in version.delivered(copies)}
    if ports != set(failure.test.out_ports) and (choice := last_choice_of_port(version, copies[0])):
        yield f"That is decided where {choice}."


def _traced(version: Unsplit, sequence: Sequence[PacketTest]) -> list[Passes]:
    state = p4.ArrayState()
    for earlier in sequence[:-1]:
        version.run(earlier.port, earlier.frame, state)
    return version.run(sequence[-1].port, sequence[-1].frame, state, trace=True)


def _ending(version: Unsplit, copies: Sequence[Passes]) -> list[tuple[int | None, bytes]]:
    return [(outcome.port, outcome.frame) for outcome in version.delivered(copies)]


def _widths_bits(program: p4.Program) -> dict[str, int]:
    """Give the width of each field that a packet can leave with. Its header is listed too, with 0."""
    widths = {}
    for header in (program.headers[name] for name in program.deparser if not p4.is_added(name)):
        widths[header.name] = 0
        widths |= {f"{header.name}.{name}": kind.bits for name, kind in header.fields.items()}
    return widths


def _wanted_fields(test: PacketTest, widths_bits: Mapping[str, int]) -> dict[str, int | bool]:
    """Give each field's value by its full name, and for a header whether the packet must have it."""
    wanted: dict[str, int | bool] = {}
    for written, value in test.fields.items():
        bare = written if written in widths_bits else written.removeprefix("hdr.")
        name = full_name(bare, widths_bits, "field")
        with ErrorContext(name):
            if name in wanted:
                raise InputError("it is given twice")
            if widths_bits[name]:
                wanted[name] = read_number(value, widths_bits[name])
            elif isinstance(value, bool):
                wanted[name] = value
            else:
                raise InputError("this is a header: give true if the packet must have it, or else false")
    return wanted


def _complaint(
    version: Unsplit, test: PacketTest, wanted: Mapping[str, int | bool], copies: Sequence[Passes]
) -> str | None:
    delivered = version.delivered(copies)
    ports, wanted_ports = Counter(outcome.port for outcome in delivered), Counter(test.out_ports)
    if ports != wanted_ports if test.is_exhaustive else not ports >= wanted_ports:
        should = f"leave by {ports_in_words(test.out_ports)}" if test.out_ports else "be dropped"
        return f"the packet should {should}, but it {version.fate(copies)}"
    mismatches = [
        _mismatch(version.program, test, wanted, outcome)
        for outcome in delivered
        if outcome.port in wanted_ports
    ]
    is_met = not any(mismatches) if test.is_exhaustive else not all(mismatches)
    return None if is_met else next(filter(None, mismatches))


def _mismatch(
    program: p4.Program, test: PacketTest, wanted: Mapping[str, int | bool], outcome: p4.PacketOutcome
) -> str | None:
    """Say how the bytes of a copy differ from those that a test asks for."""
    fields, headers = fields_in(program, outcome) if wanted else {}, dict(outcome.emitted)
    for name, value in wanted.items():
        if isinstance(value, bool):
            if value != (name in headers):
                return f"the packet should leave {'with' if value else 'without'} the header {name}"
        elif name not in fields:
            return f"{name} should be {shown(value)}, but the packet leaves without that field"
        elif fields[name] != value:
            return f"{name} should be {shown(value)}, but it is {shown(fields[name])}"
    if test.out is None or test.out == outcome.frame:
        return None
    if len(test.out) != len(outcome.frame):
        return f"the packet should leave with {len(test.out)} bytes, but it has {len(outcome.frame)}"
    pairs = enumerate(zip(test.out, outcome.frame, strict=True))
    at = next((at for at, (one, other) in pairs if one != other and at not in test.unchecked_bytes), None)
    if at is None:
        return None
    mended = replace(outcome, frame=outcome.frame[:at] + test.out[at : at + 1] + outcome.frame[at + 1 :])
    changed = sorted(dict(fields_in(program, mended).items() - fields_in(program, outcome).items()))
    where = f"byte {at} of the packet" + (f", in {few(changed, 3)}," if changed else "")
    return f"{where} should be {test.out[at]:#04x}, but it is {outcome.frame[at]:#04x}"
