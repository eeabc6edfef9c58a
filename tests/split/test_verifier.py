"""What a program may not do to a shared switch, however it is split."""

import time
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.fabric import Refusal
from tasuki.p4 import Assign, Const, Field, op
from tasuki.p4.work import worst_case
from tasuki.split import Limits, split
from tasuki.workload import RMT
from tests.support.programs import samples
from tests.support.programs.samples import OUT, SCRATCH, A

WIDE = Field("wide", "value")
LARGEST = (1 << 31) - 1


def hashing(size_bytes, algorithm="crc32"):
    inputs = (*[p4.Literal(1, 800)] * (size_bytes // 100), A)
    return p4.Hash(SCRATCH, Const(0), p4.Calculation(algorithm, inputs), Const(256))


def looping(*steps, program=None):
    """Runs the steps again and again, for as long as the parser lets it."""
    states = {
        "start": p4.ParserState("start", (p4.Extract("h"),), default="head"),
        "head": p4.ParserState("head", (), (A,), (p4.Case((p4.Masked(0, 0xFF),), None),), default="body"),
        "body": p4.ParserState("body", steps, default="head"),
    }
    return replace(program or samples.running(), parser=p4.Parser("start", states))


def outcome(program):
    return split(program, Limits(RMT, 46), time_limit_s=1, clock=time.process_time)


def only_reason(program):
    refusal = outcome(program)
    assert isinstance(refusal, Refusal)
    [reason] = refusal.reasons
    return reason


@pytest.mark.parametrize(
    "steps",
    [
        (hashing(1000),),
        (hashing(0, "hash_ex"),),
        (p4.Advance(Const(8)), hashing(1000)),
        (p4.ExtractNext("label"), p4.ShiftStack("label", -1), hashing(1000)),
    ],
    ids=["uses nothing up", "in software", "a byte at a time", "rewinds its stack"],
)
def test_an_expensive_loop_is_refused_by_the_name_of_its_most_expensive_state(steps):
    reason = only_reason(looping(*steps))
    assert (reason.code, reason.proven, reason.subjects) == ("packet_work", False, ("body", "head"))
    assert reason.needed > reason.available
    assert "loop through state body" in reason.message


@pytest.mark.parametrize(
    "steps",
    [
        (p4.ExtractNext("label"), hashing(1000)),
        (p4.Extract("h"), hashing(1000)),
        (p4.Advance(op("*", A, 8)), Assign(A, op("-", A, 1))),
    ],
    ids=["fills a stack", "uses up the packet", "skips options until it times out"],
)
def test_a_loop_that_must_end_soon_or_does_little_is_accepted(steps):
    assert not isinstance(outcome(looping(*steps)), Refusal)


def test_loops_in_a_row_share_one_timeout():
    states = {}
    for number in range(20):
        again = p4.Case((p4.Masked(number, 0xFF),), f"loop{number}")
        after = f"loop{number + 1}" if number < 19 else None
        states[f"loop{number}"] = p4.ParserState(f"loop{number}", (), (A,), (again,), default=after)
    assert not isinstance(outcome(replace(samples.running(), parser=p4.Parser("loop0", states))), Refusal)


def test_wide_arithmetic_in_an_action_is_refused_by_its_table():
    program = samples.running(Assign(WIDE, op("*", WIDE, WIDE)))
    headers = program.headers | {"wide": samples.header("wide", metadata=True, value=16384)}
    reason = only_reason(replace(program, headers=headers))
    assert (reason.code, reason.subjects) == ("packet_work", tuple(program.tables()))


def test_tables_add_up_along_a_path_but_not_across_branches():
    def operations(*nodes):
        return sum(place.operations for place in worst_case(samples.program(nodes)))

    first, second = samples.step("first", hashing(10_000)), samples.step("second", hashing(10_000))
    assert 20_000 < operations(replace(first, next="second"), second) < 21_000
    assert (
        10_000 < operations(p4.Conditional("if", op("==", A, 1), "first", "second"), first, second) < 11_000
    )


def test_an_array_that_only_the_parser_uses_is_refused():
    arrays = {"seen": p4.Array("seen", "counter", 400_000_000)}
    counting = (p4.Extract("h"), p4.Count("seen", Const(0)))
    reason = only_reason(looping(*counting, program=replace(samples.running(), arrays=arrays)))
    assert (reason.code, reason.subjects) == ("unsupported", ("seen",))

    program = replace(samples.running(counting[1]), arrays={"seen": p4.Array("seen", "counter", 4)})
    [segment] = outcome(looping(*counting, program=program)).segments
    assert [array.name for array in segment.needs.arrays] == ["seen"]


def test_an_array_that_nothing_uses_never_reaches_a_switch():
    arrays = {"idle": p4.Array("idle", "counter", LARGEST)}
    [segment] = outcome(replace(samples.running(Assign(OUT, A)), arrays=arrays)).segments
    assert p4.load_segment(segment.program).arrays == {}
