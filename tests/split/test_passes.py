"""Each pass on the smallest program that shows it: a writer, a cut, and a reader."""

from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.p4 import Assign, Const, Extract, Field, Param, ParserState, op, valid
from tasuki.split import ALL_PASSES
from tasuki.split.carry import abstract, parts_of
from tasuki.split.dataflow import lower
from tasuki.split.packaging import SplitWriter
from tests.support.chains import differences
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.programs.small import ADDRESS, FLAG, KIND, MARK, X, Y, program, reader, table


def carried_bytes(source, passes, *, repeated=()):
    """With the tables named `read...` after the cut, and all else as early as can be."""
    abstraction = abstract(lower(source), passes)
    units, later = abstraction.problem.units, set()
    for i, unit in enumerate(units):
        if unit.name.startswith(("read", "the output")) or any(earlier in later for earlier, _ in unit.after):
            later.add(i)
    again = {i for i, unit in enumerate(units) if unit.name in repeated and unit.repeatable}
    segments = [sorted(set(range(len(units))) - later), sorted(later | again)]
    split = SplitWriter(abstraction, parts_of(abstraction, segments)).whole()
    assert not differences(source, split, *draw(source, 1))
    return split.segments[0].carried_bytes


SET_X = (Assign(X, Param(0)),)
CASES = {
    "a copy of a header field is made again from the action's number": (
        "recompute",
        program(
            table("write", KIND, (Assign(X, ADDRESS),), (Assign(X, MARK),), then="read"), reader("read", X)
        ),
        1,
    ),
    "only the bits that are read cross": (
        "narrow",
        program(
            table("write", KIND, SET_X, then="read"),
            table("read", KIND, (Assign(p4.EGRESS_SPEC, op("+", Param(0), op(">>", X, 24))),)),
        ),
        1,
    ),
    "a value waits in bits that the parser has matched": (
        "park",
        program(
            p4.Conditional("if", valid("inner"), "write", None),
            table("write", ADDRESS, SET_X, then="read"),
            reader("read", X),
        ),
        1,
    ),
    "a field's new value waits in the field": (
        "park",
        program(table("write", KIND, (Assign(ADDRESS, Param(0)),), then="read"), reader("read", KIND)),
        0,
    ),
    "a header that the packet will leave with goes ahead": (
        "grow",
        program(
            table(
                "write", KIND, (p4.SetValid("added"), Assign(Field("added", "value"), Param(0))), then="read"
            ),
            reader("read", KIND),
        ),
        1,
    ),
    "the values of two branches share their bits": (
        "overlay",
        program(
            table("write_flag", ADDRESS, (Assign(FLAG, Param(0)),), then="if"),
            p4.Conditional("if", op("==", FLAG, 0), "write_x", "write_y"),
            table("write_x", KIND, SET_X, then="read_x"),
            table("write_y", KIND, (Assign(Y, Param(0)),), then="read_y"),
            reader("read_x", X),
            reader("read_y", Y),
        ),
        5,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_pass_carries_less_than_is_carried_without_it(case):
    name, source, expected_bytes = CASES[case]
    assert carried_bytes(source, ALL_PASSES) == expected_bytes
    assert carried_bytes(source, {name}) < carried_bytes(source, set())


def test_a_rewritten_field_is_free_though_nobody_asks_whether_its_header_is_there():
    source = program(
        table("write", KIND, SET_X, then="fold"),
        table("fold", X, (Assign(MARK, op("+", MARK, X)),), then="read"),
        table("read", KIND, (Assign(MARK, op("+", MARK, Param(0))),)),
    )
    assert carried_bytes(source, ALL_PASSES - {"repeat"}) == 0


def test_what_an_absent_header_remembers_crosses_where_it_can_change_the_output():
    source = program(
        table("write", KIND, (Assign(MARK, Param(0)),), then="read"),
        table("read", KIND, (Assign(p4.EGRESS_SPEC, op("+", Param(0), op(">>", MARK, 24))),)),
    )
    assert carried_bytes(source, ALL_PASSES) == 1


def test_the_bytes_of_a_removed_header_are_room():
    source = program(
        p4.Conditional("if", valid("inner"), "write", "read"),
        table("write", ADDRESS, (*SET_X, Assign(Y, Param(1)), p4.SetInvalid("inner")), then="read"),
        table("read", X, (Assign(p4.EGRESS_SPEC, op("+", Param(0), op("<", X, Y))),)),
    )
    assert carried_bytes(source, ALL_PASSES) == 1


def test_a_header_that_a_loop_extracts_again_still_holds_its_new_value():
    source = program(table("write", KIND, (Assign(ADDRESS, Param(0)),), then="read"), reader("read", KIND))
    states = {**source.parser.states, "inner": ParserState("inner", (Extract("inner"),), default="start")}
    assert carried_bytes(replace(source, parser=p4.Parser("start", states)), ALL_PASSES) == 0


def test_a_repeated_table_carries_nothing_and_counts_each_packet_once():
    counting = replace(table("write", KIND, SET_X, then="read"), direct_counter="hits")
    source = program(counting, reader("read", X))
    assert carried_bytes(source, ALL_PASSES, repeated=["write"]) == 0
    assert carried_bytes(source, ALL_PASSES - {"repeat"}, repeated=["write"]) == 4


def test_an_added_header_is_not_put_in_the_frame_early_if_the_packet_may_lose_another_header():
    adding = (p4.SetValid("added"), Assign(Field("added", "value"), Param(0)))
    source = program(
        table("write", KIND, adding, then="read"), table("read", KIND, (p4.SetInvalid("inner"),), ())
    )
    assert carried_bytes(source, ALL_PASSES) == 4


def test_reusing_a_temporary_does_not_order_tables():
    source = program(
        table("first", KIND, SET_X, then="uses_first"),
        reader("uses_first", X, then="second"),
        table("second", KIND, SET_X, then="uses_second"),
        table("uses_second", X, (Assign(MARK, Param(0)),)),
    )

    def waits(passes):
        return {unit.name: unit.after for unit in abstract(lower(source), passes).problem.units}["second"]

    assert not waits(ALL_PASSES)
    assert waits(ALL_PASSES - {"rename"})


def test_one_of_a_few_constants_crosses_as_its_index():
    constants = [(Assign(X, Const(value)),) for value in (0x12345678, 0xFFFF0000, 0x0000FFFF)]
    source = program(table("write", KIND, *constants, then="read"), reader("read", X))
    assert carried_bytes(source, {"narrow"}) == 1


def test_a_field_crosses_once_however_many_packets_have_returned_early_with_their_own_version():
    steps = []
    for i in range(12):
        onward = f"write_{i + 1}" if i < 11 else "read_last"
        steps.append(table(f"write_{i}", X, SET_X, (), then=f"if_{i}"))
        steps.append(p4.Conditional(f"if_{i}", op("==", op("&", X, 1), 1), "read", onward))
    source = program(*steps, table("read_last", KIND, SET_X, (), then="read"), reader("read", X))
    assert carried_bytes(source, {"rename", "recompute", "narrow"}) == 5


def test_no_room_is_kept_for_a_packet_whose_headers_contradict_what_the_parser_noted():
    source = program(
        p4.Conditional("if_noted", op("==", FLAG, 0), "write_x", "if_there"),
        table("write_x", KIND, SET_X, then="if_there"),
        p4.Conditional("if_there", valid("inner"), "read_x", None),
        reader("read_x", X),
    )
    noting = ParserState("inner", (Extract("inner"), Assign(FLAG, Const(1))))
    source = replace(source, parser=replace(source.parser, states={**source.parser.states, "inner": noting}))
    assert carried_bytes(source, {"rename", "recompute"}) == 0


def test_a_field_that_was_only_set_to_constants_or_left_alone_crosses_as_a_bit_for_each():
    setting = [(Assign(KIND, Const(0x8100)),), (Assign(KIND, Const(0x8847)),), ()]
    steps = [table(f"write_{i}", ADDRESS, *setting, then=f"write_{i + 1}") for i in range(19)]
    source = program(*steps, table("write_19", ADDRESS, *setting, then="read"), reader("read", ADDRESS))
    assert carried_bytes(source, ALL_PASSES) == 1


def test_a_decider_takes_no_bits_in_a_packet_that_lacks_the_header_it_is_about():
    source = program(
        p4.Conditional("if", valid("inner"), "write_flag", "write_y"),
        table("write_flag", MARK, (Assign(FLAG, Param(0)),), then="if_flag"),
        p4.Conditional("if_flag", op("==", FLAG, 0), "write_a", "write_b"),
        table("write_a", KIND, (Assign(X, op("&", Param(0), 0xFFFFFF)),), then="read_a"),
        table("write_b", KIND, (Assign(X, op("&", Param(0), 0xFFFFFF)),), then="read_b"),
        table("write_y", KIND, (Assign(Y, Param(0)),), then="read_y"),
        *(reader(name, key) for name, key in (("read_a", X), ("read_b", X), ("read_y", Y))),
    )
    assert carried_bytes(source, {"rename", "recompute", "overlay"}) == 4


def test_a_packet_that_ingress_has_dropped_is_not_sent_the_header_that_egress_would_add():
    adding = table(
        "write", KIND, (p4.SetValid("added"), Assign(Field("added", "value"), Param(0))), then="read"
    )
    egress = program(adding, table("read", KIND, (Assign(ADDRESS, Param(0)),))).ingress
    source = replace(program(table("route", KIND, (Assign(p4.EGRESS_SPEC, Param(0)),))), egress=egress)
    assert carried_bytes(source, ALL_PASSES) == 2


def test_an_absent_header_remembers_only_the_slice_that_was_written():
    wide = Field("inner", "mark")
    prefixing = Assign(wide, op("|", op("&", wide, 2**96 - 1), op("<<", Param(0), 96)))
    source = program(
        *(table(f"write_{i}", KIND, (prefixing,), (), then=f"write_{i + 1}") for i in range(6)),
        table("write_6", ADDRESS, (p4.SetInvalid("inner"),), (), then="read"),
        table("read", KIND, (Assign(p4.EGRESS_SPEC, op("+", Param(0), op("<", wide, Param(1)))),)),
    )
    source = replace(source, headers={**source.headers, "inner": samples.header("inner", mark=128)})
    assert carried_bytes(source, ALL_PASSES) == 5


def test_a_rewritten_field_that_steers_the_parser_costs_only_the_parsers_choice():
    source = program(table("write", KIND, (Assign(KIND, Param(0)),), then="read"), reader("read", KIND))
    assert carried_bytes(source, ALL_PASSES) == 1
