"""A split says which frames are too long for it, and one that takes all of the fabric's is preferred."""

import time
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.p4 import op
from tasuki.split import ALL_PASSES, Split, split
from tests.split.test_corners import program
from tests.split.test_written_segments import (
    NO_ENTRIES,
    ONE_STAGE,
    looping_over_options,
    on_engines,
    with_parser,
)
from tests.support.chains import compile_at_random, differences
from tests.support.programs.samples import SUM, A, frame, header
from tests.support.simple_switch import interpret

LOOPING = looping_over_options(1, 128)
MANY_OPTIONS = frame(rest=bytes([1, *bytes(17)]) * 150 + bytes(9))
SKIPPING = program(parsing=(p4.Advance(op("*", SUM, 8)), p4.Extract("extra")))
LONG_SKIP = frame(rest=b"")[:-2] + (2049).to_bytes(2) + bytes(range(250)) * 20


def split_for(whole: p4.Program, **limits) -> Split:
    found = split(whole, replace(ONE_STAGE, **limits), time_limit_s=0.2, clock=time.process_time)
    assert isinstance(found, Split), found
    return found


@pytest.mark.parametrize(
    ("whole", "packet"), [(LOOPING, MANY_OPTIONS), (SKIPPING, LONG_SKIP)], ids=["loop", "skip"]
)
def test_a_jumbo_frame_of_which_the_parser_consumes_over_2_kb_is_delivered(whole, packet):
    chain = split_for(whole, mtu_bytes=9000)
    assert chain.frame_limit_bytes is None
    assert on_engines(whole, chain, packet) == interpret(whole, NO_ENTRIES, [(1, packet)]) != []


def test_if_the_plain_split_does_not_fit_the_compilers_split_states_its_frame_limit():
    budget_bytes = split_for(LOOPING).carried_bytes
    assert budget_bytes < split_for(LOOPING, mtu_bytes=9000).carried_bytes
    chain = split_for(LOOPING, mtu_bytes=9000, carried_budget_bytes=budget_bytes)
    longest = MANY_OPTIONS[: chain.frame_limit_bytes]
    assert len(longest) > 2000
    assert not differences(LOOPING, chain, NO_ENTRIES, [(1, longest)])


@pytest.mark.xfail(
    reason="A replayed parser keeps what it consumes in one field, of 2 KB.",
    raises=AssertionError,
    strict=True,
)
def test_the_split_of_a_looping_parser_takes_jumbo_frames():
    chain = split_for(LOOPING, mtu_bytes=9000, carried_budget_bytes=split_for(LOOPING).carried_bytes)
    assert chain.frame_limit_bytes is None


@pytest.mark.parametrize(
    ("skipped_bits", "is_limited"),
    [
        (op("&", op("*", op("-", A, 5), 32), 0xFFFFFFFF), False),
        (op("*", A, 8 * 9), True),
        (op("*", p4.Lookahead(0, 16), 8), True),
        (p4.Const(8 * 3000), True),
    ],
)
def test_only_a_skip_that_can_exceed_2_kb_limits_the_frames(skipped_bits, is_limited):
    chain = compile_at_random(program(parsing=(p4.Advance(skipped_bits),)), Random(0), ALL_PASSES)
    assert (chain.frame_limit_bytes is not None) == is_limited


def looping_over_varbits() -> p4.Program:
    """Each round takes three steps, so 5,460 use up all that ParserTimeout allows."""
    steps = p4.Extract("option"), p4.Extract("options", op("*", p4.Field("option", "length"), 8))
    last = p4.Case((p4.Masked(0, 0xFF),), None)
    state = p4.ParserState("option", steps, (p4.Field("option", "kind"),), (last,), "option")
    before = p4.ParserState("before", (p4.SetInvalid("extra"),), default="option")
    return with_parser(before, state, headers=[header("option", kind=8, length=8)])


@pytest.mark.parametrize("rounds", [4400, 5450, 5460])
def test_the_plain_splits_notes_make_no_long_loop_time_out(rounds):
    whole, packet = looping_over_varbits(), frame(rest=bytes([1, 0]) * (rounds - 1) + bytes(9))
    chain = split_for(whole, mtu_bytes=16000)
    assert on_engines(whole, chain, packet) == interpret(whole, NO_ENTRIES, [(1, packet)]) != []


def test_a_parser_loop_that_just_times_out_also_times_out_once_it_is_split():
    whole, packet = looping_over_varbits(), frame(rest=bytes([1, 0]) * 5460 + bytes(9))
    chain = split_for(whole, mtu_bytes=16000)
    assert on_engines(whole, chain, packet) == interpret(whole, NO_ENTRIES, [(1, packet)])
