from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, Masked, Param, op
from tests.support.programs import samples
from tests.support.programs.samples import (
    H_BYTES,
    LABELS,
    OUT,
    SAT,
    SCRATCH,
    A,
    B,
    S,
    frame,
    out_of,
    running,
    step,
)


def process(program, packet=None, entries=None, **options):
    """Through the writer and the loader, so that each test holds those to the same behaviour."""
    loaded = p4.load_program(p4.dump_program(program))
    return p4.Interpreter(loaded, entries).process(1, frame() if packet is None else packet, **options)


@pytest.mark.parametrize(
    ("target", "value", "reads_as"),
    [(A, 257, 1), (A, -1, 255), (S, 200, -56), (S, -129, 127), (SAT, 300, 255), (SAT, -5, 0)],
)
def test_a_field_wraps_or_saturates_what_it_stores(target, value, reads_as):
    assert out_of(process(running(Assign(target, Const(value)), Assign(OUT, target)))) == reads_as % 2**64


@pytest.mark.parametrize(
    ("expression", "value"),
    [
        (op("/", 5, A), 0),
        (op("%", 5, A), 0),
        (op("<<", 1, 2**40), 0),
        (op(">>", -1, 2**40), -1),
        (op("<<", 3, -1), 3),
    ],
)
def test_arithmetic_that_has_no_answer_or_a_huge_one_does_no_harm(expression, value):
    assert out_of(process(running(Assign(OUT, expression)))) == value % 2**64


@pytest.mark.parametrize(
    ("packet", "error"),
    [
        (frame(kind=1, rest=b"\x02\x03"), "NoError"),
        (frame(kind=1, rest=b"\x02"), "PacketTooShort"),
        (frame(kind=1, rest=bytes(9)), "StackOutOfBounds"),
        (frame(kind=2, a=5), "HeaderTooShort"),
        (frame(kind=3, b=7), "NoMatch"),
        (frame(kind=3, a=4), "ParserInvalidArgument"),
    ],
)
def test_a_parser_error_reaches_ingress_and_loses_no_byte(packet, error):
    outcome = process(running(Assign(OUT, samples.PARSER_ERROR)), packet)
    assert p4.CORE_ERRORS[out_of(outcome)] == error
    assert outcome.frame[H_BYTES:] == packet[H_BYTES:]


def test_a_packet_shorter_than_its_first_header_passes_as_it_is():
    assert process(running(Assign(OUT, Const(1))), b"abc") == p4.PacketOutcome(0, b"abc")


def test_a_parser_that_loops_without_consuming_times_out():
    program = running(Assign(OUT, samples.PARSER_ERROR))
    states = [
        p4.ParserState("start", (p4.Extract("h"),), default="spin"),
        p4.ParserState("spin", default="spin"),
    ]
    outcome = process(replace(program, parser=p4.Parser("start", {s.name: s for s in states})))
    assert p4.CORE_ERRORS[out_of(outcome)] == "ParserTimeout"


def test_the_outcome_says_how_long_each_header_was():
    assert process(running(), frame(kind=2, a=3)).emitted == (("h", H_BYTES), ("options", 3))


def test_push_and_pop_move_the_elements():
    packet = frame(kind=1, rest=b"\x02\x05!")
    pushed = running(p4.ShiftStack("label", 1), p4.SetValid(LABELS[0]))
    assert process(pushed, packet).frame[H_BYTES:] == b"\x00\x02\x05!"
    assert process(running(p4.ShiftStack("label", -1)), packet).frame[H_BYTES:] == b"\x05!"


def test_a_removed_header_keeps_its_values_but_a_key_sees_zero():
    remove = step("remove", p4.SetInvalid(LABELS[0]), Assign(OUT, Field(LABELS[0], "value")), then="look")
    look = replace(step("look"), keys=(p4.Key("value", Field(LABELS[0], "value"), "exact"),))
    outcome = process(samples.program([remove, look]), frame(kind=1, rest=b"\x0b"), trace=True)
    assert (out_of(outcome), outcome.trace[-1].key) == (5, (0,))


def test_exit_ends_ingress_after_the_action_and_egress_still_runs():
    ingress = [
        step("first", p4.Exit(), Assign(A, Const(1)), then="second"),
        step("second", Assign(A, Const(2))),
    ]
    assert out_of(process(samples.program(ingress, [step("last", Assign(OUT, A))]))) == 1


def test_egress_sees_its_port_and_the_new_length_and_cannot_change_port():
    ingress = [step("in", Assign(p4.EGRESS_SPEC, Const(3)), p4.SetValid("extra"))]
    egress = [
        step("out", Assign(OUT, op("+", p4.PACKET_LENGTH, p4.EGRESS_PORT)), Assign(p4.EGRESS_SPEC, Const(2)))
    ]
    outcome = process(samples.program(ingress, egress))
    assert (outcome.port, out_of(outcome)) == (3, len(frame()) + 2 + 3)


@pytest.mark.parametrize("name", ["mcast_grp", "priority"])
def test_a_packet_for_a_group_or_a_queue_that_does_not_exist_is_dropped(name):
    assert process(running(Assign(Field(p4.STANDARD_METADATA, name), Const(1)))).dropped


def test_a_drop_can_be_undone_in_ingress_and_holds_in_egress():
    assert process(running(p4.Drop(), Assign(p4.EGRESS_SPEC, Const(2)))).port == 2
    assert process(samples.program(egress=[step("out", p4.Drop())])).dropped


def test_the_shortest_truncation_wins():
    assert len(process(running(p4.Truncate(Const(6)), p4.Truncate(Const(9)))).frame) == 6


def test_registers_and_counters_live_in_the_state_that_is_passed_in():
    program = running(
        p4.ReadRegister(OUT, "cells", A), p4.WriteRegister("cells", A, op("+", OUT, 1)), p4.Count("seen", A)
    )
    state = p4.ArrayState(registers={"cells": {2: 4095}})
    interpreter = p4.Interpreter(program, state=state)
    assert [out_of(interpreter.process(1, frame(a=a))) for a in (2, 2, 9)] == [4095, 0, 0]
    assert state.registers == {"cells": {2: 1}}
    assert (state.packets, state.octets) == ({("seen", 2): 2}, {("seen", 2): 2 * len(frame())})


def test_time_and_randomness_are_arguments():
    clock = running(Assign(OUT, Field(p4.STANDARD_METADATA, "ingress_global_timestamp")))
    assert out_of(process(clock, now_us=77)) == 77
    dice = p4.Interpreter(running(p4.Random(OUT, Const(1), Const(10**9))), random=Random(5))
    assert out_of(dice.process(1, frame())) == Random(5).randint(1, 10**9)


def test_a_selector_picks_the_member_by_its_hash():
    action = p4.Action("set", (p4.Parameter("p", 8),), (Assign(OUT, Param(0)),))
    table = p4.Table(
        "t", (p4.Key("a", A, "exact"),), (action,), None, None, selector=p4.Calculation("identity", (B,))
    )
    group = p4.Entry((Masked(0, 255),), tuple(p4.Call("set", (n,)) for n in (10, 11, 12)))
    entries = p4.Entries({"t": p4.TableEntries((group,))})
    assert [out_of(process(samples.program([table]), frame(b=b), entries)) for b in range(4)] == [
        10,
        11,
        12,
        10,
    ]


def test_the_trace_shows_each_node_with_the_values_after_it():
    nodes = [p4.Conditional("test", op("==", A, 0), "set", None), step("set", Assign(SCRATCH, Const(9)))]
    trace = process(samples.program(nodes), trace=True).trace
    assert [(s.node, s.hit, s.values.get(SCRATCH)) for s in trace] == [
        ("test", True, None),
        ("set", False, 9),
    ]


@pytest.mark.parametrize(
    ("algorithm", "check"),
    [
        ("crc8_custom", 0xF4),
        ("crc16", 0xBB3D),
        ("crcCCITT", 0x29B1),
        ("crc32", 0xCBF43926),
        ("csum16", 0xF62A),
    ],
)
def test_hashes_give_their_published_check_values(algorithm, check):
    assert p4.HASHES[algorithm](b"123456789") == check
