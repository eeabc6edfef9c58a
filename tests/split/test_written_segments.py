"""What `split` returns runs as the source does, in the engine and on simple_switch, within the limits."""

import time
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import Refusal, needs_of
from tasuki.p4 import Assign, Const, Field, Param, op
from tasuki.p4.limits import MAX_PACKET_OPERATIONS
from tasuki.p4.work import worst_case
from tasuki.split import ALL_PASSES, Limits, Split, split
from tasuki.workload import RMT
from tests.split.test_corners import program, splits
from tests.support.chains import (
    compile_at_random,
    differences,
    loaded,
    on_simple_switch,
    split_plainly_at_random,
    through_engines,
)
from tests.support.programs import samples
from tests.support.programs.samples import KIND, OUT, SCRATCH, A, B, S, frame, out_of
from tests.support.simple_switch import interpret, needs_simple_switch

ONE_STAGE = Limits(replace(RMT, stages=1), 46)
NO_ENTRIES = p4.Entries()
EXTRA = Field("extra", "y")


def split_in_two(whole: p4.Program, **options) -> Split:
    found = split(whole, ONE_STAGE, time_limit_s=0.2, clock=time.process_time, **options)
    assert isinstance(found, Split), found
    assert len(found.segments) > 1
    return found


def on_engines(whole: p4.Program, chain: Split, packet: bytes):
    segments = [(Segment(part), bank) for part, bank in loaded(whole, chain, NO_ENTRIES)]
    return through_engines([each.bind(each.load_bank(bank)) for each, bank in segments], 1, packet, 1)


def with_default(whole: p4.Program, table: str, argument: int) -> p4.Program:
    changed = replace(whole.ingress.nodes[table], default=p4.Call("do", (argument,)))
    return replace(whole, ingress=replace(whole.ingress, nodes={**whole.ingress.nodes, table: changed}))


def judging_by(argument: int) -> p4.Program:
    """It shows its argument, widened, and whether that is below 0."""
    shown = op("|", op("<<", op("&", Param(0), 0xFFFF), 8), op("<", Param(0), 0))
    return with_default(program(Assign(OUT, shown)), "second", argument)


def test_a_split_keeps_the_sign_of_a_negative_argument():
    whole = judging_by(-2)
    assert out_of(p4.Interpreter(whole).process(1, frame())) == 0xFFFE01
    for chain in splits(whole):
        assert not differences(whole, chain, NO_ENTRIES, [(1, frame())])


def test_the_engine_runs_a_negative_default_beside_rows_whose_arguments_are_unsigned():
    segment = Segment(judging_by(-128))
    rows = {
        "first": p4.TableEntries((p4.Entry((p4.Masked(1, 0xFF),), (p4.Call("do", (7,)),)),)),
        "second": p4.TableEntries((p4.Entry((p4.Masked(7, 0x1FFF),), (p4.Call("do", (0xFE,)),)),)),
    }
    runner = segment.bind(segment.load_bank(p4.Entries(rows)))
    assert [out_of(runner.process(1, frame(a=a))) for a in (0, 1)] == [0xFF8001, 0x00FE00]


@pytest.mark.parametrize("argument", [256, -129])
def test_an_argument_that_its_parameter_cannot_hold_is_turned_down_when_it_is_read(argument):
    with pytest.raises(InputError, match="does not fit in 8 bits"):
        p4.load_program(p4.dump_program(judging_by(argument)))


def test_to_write_a_signed_field_takes_no_stage_that_the_search_has_not_counted():
    whole = program(Assign(S, Param(0)))
    for seed in range(6):
        chain = compile_at_random(whole, Random(seed), ALL_PASSES)
        assert not any(t.name.startswith("tasuki_") for s in chain.segments for t in s.needs.tables)
    assert len(needs_of(whole).tables) == 2


def test_counters_count_the_packets_own_bytes_wherever_it_is_cut():
    whole = program(p4.Count("seen", Const(1)), Assign(OUT, op("+", op("*", OUT, B), SCRATCH)))
    for chain in splits(whole):
        sent, segments = (1, frame()), []
        for part, bank in loaded(whole, chain, NO_ENTRIES):
            segments.append(Segment(part))
            sent = segments[-1].bind(segments[-1].load_bank(bank)).process(*sent)[:2]
        [counted] = [each.counters()["seen"] for each in segments if "seen" in each.counters()]
        assert counted == {1: (1, len(frame()))}


def with_parser(*states: p4.ParserState, headers=(), stacks=None) -> p4.Program:
    """Packets that the parser cannot finish are dropped."""
    failed = op("!=", samples.PARSER_ERROR, 0)
    whole = program(Assign(p4.EGRESS_SPEC, op("?", failed, p4.DROP_PORT, 2)))
    start = p4.ParserState("start", (p4.Extract("h"),), default=states[0].name)
    return replace(
        whole,
        parser=p4.Parser("start", {state.name: state for state in (start, *states)}),
        headers={**whole.headers, **{header.name: header for header in headers}},
        deparser=("h", *(header.name for header in headers)),
        stacks=stacks or {},
    )


def looping_over_options(kinds: int, value_bits: int) -> p4.Program:
    """The last option of each kind is kept. Kind 0 ends them."""
    names = [f"option{kind}" for kind in range(1, kinds + 1)]
    cases = tuple(p4.Case((p4.Masked(kind, 0xFF),), name) for kind, name in enumerate(names, 1))
    return with_parser(
        p4.ParserState("options", (), (p4.Lookahead(0, 8),), cases),
        *(p4.ParserState(name, (p4.Extract(name),), default="options") for name in names),
        headers=[samples.header(name, kind=8, flags=4, scope=4, value=value_bits) for name in names],
    )


@pytest.mark.parametrize("rounds", [10, 80, 370])
def test_a_loop_of_many_rounds_does_not_time_out_once_it_is_split(rounds):
    whole, packet = looping_over_options(24, 16), frame(rest=bytes([1, 2, 3, 4]) * rounds + bytes(9))
    assert on_engines(whole, split_in_two(whole), packet) == interpret(whole, NO_ENTRIES, [(1, packet)]) != []


def operations(chain: Split) -> int:
    counts = (worst_case(p4.load_segment(segment.program)) for segment in chain.segments)
    return max(sum(place.operations for place in places) for places in counts)


def test_no_segment_passes_the_limit_on_work():
    assert operations(split_in_two(looping_over_options(24, 16))) <= MAX_PACKET_OPERATIONS


@pytest.mark.parametrize("rounds", [0, 1, 2, 80])
def test_a_loop_over_longer_headers_is_replayed_within_the_limit_on_work(rounds):
    whole = looping_over_options(3, 128)
    chain = compile_at_random(whole, Random(rounds), ALL_PASSES)
    options = b"".join(bytes([1 + number % 3, *range(number, number + 17)]) for number in range(rounds))
    assert operations(chain) <= MAX_PACKET_OPERATIONS
    assert not differences(whole, chain, NO_ENTRIES, [(1, frame(rest=options + bytes(9)))])


def skipping_options() -> p4.Program:
    steps = p4.Extract("option"), p4.Advance(op("*", Field("option", "length"), 8))
    last = p4.Case((p4.Masked(0, 0xFF),), None)
    state = p4.ParserState("option", steps, (Field("option", "kind"),), (last,), "option")
    return with_parser(state, headers=[samples.header("option", kind=8, length=8)])


def test_a_loop_that_skips_is_never_replayed_through_one_varbit():
    for segment in split_in_two(skipping_options()).segments:
        headers = p4.load_segment(segment.program).headers.values()
        assert not any(kind.varbit for h in headers for kind in h.fields.values() if "tasuki" in h.name)


@needs_simple_switch
def test_a_loop_that_skips_loses_no_packet_on_simple_switch():
    whole, options = skipping_options(), bytes([1, 2, 9, 9, 2, 10, *bytes(10), 0, 2, 5, 5])
    packets = [(1, frame(rest=options + bytes(size))) for size in (0, 4, 16)]
    found = on_simple_switch(whole, split_in_two(whole), NO_ENTRIES, packets, (1, 2))
    assert found == interpret(whole, NO_ENTRIES, packets) != []


def test_segments_that_could_not_be_loaded_give_way_to_the_plain_split():
    names = tuple(f"option[{i}]" for i in range(64))
    steps = p4.ExtractNext("option"), p4.Advance(op("*", p4.LastField("option", "length"), 8))
    last = p4.Case((p4.Masked(0, 0xFF),), None)
    whole = with_parser(
        p4.ParserState("option", steps, (p4.LastField("option", "kind"),), (last,), "option"),
        headers=[samples.header(name, kind=8, length=8) for name in names],
        stacks={"option": names},
    )
    packet = frame(rest=bytes([1, 2, 9, 9, 0, 0, 5]))
    assert on_engines(whole, split_in_two(whole), packet) == interpret(whole, NO_ENTRIES, [(1, packet)]) != []


@pytest.mark.parametrize("error", [UnsupportedError("Too odd."), RecursionError()])
def test_whatever_goes_wrong_with_the_compilers_segments_the_plain_split_has_its_turn(error):
    def plain_only(_, segment: p4.Program) -> None:
        if "tasuki_values" in segment.headers:
            raise error

    whole = program(Assign(OUT, A))
    assert not differences(whole, split_in_two(whole, try_segment=plain_only), NO_ENTRIES, [(1, frame())])


def test_a_program_that_fits_one_switch_is_refused_if_the_switch_could_not_load_it():
    def refuse(*_) -> None:
        raise UnsupportedError("Too odd.")

    found = split(program(), Limits(RMT, 46), time_limit_s=0.2, clock=time.process_time, try_segment=refuse)
    assert isinstance(found, Refusal)
    assert "Too odd." in found.reasons[0].message


def moving_options() -> p4.Program:
    whole = program(p4.CopyHeader("options_copy", "options"), p4.SetInvalid("options"))
    return replace(whole, parser=samples.program().parser)


@pytest.mark.parametrize("seed", range(4))
def test_the_plain_split_follows_a_varbit_that_is_moved_before_a_cut(seed):
    whole = moving_options()
    packets = [(1, frame(kind=kind, a=size, rest=b"\1\1data")) for kind in (0, 2) for size in range(5)]
    assert not differences(whole, split_plainly_at_random(whole, Random(seed)), NO_ENTRIES, packets)


def reading_an_absent_header() -> p4.Program:
    """Only kind 1 has `extra`, and every packet's parser goes by its field."""
    one = (p4.Masked(1, 1),)
    whole = with_parser(
        p4.ParserState("kind", (), (KIND,), (p4.Case(one, "extra"),), "judge"),
        p4.ParserState("extra", (p4.Extract("extra"),), default="judge"),
        p4.ParserState("judge", (), (EXTRA,), (p4.Case(one, "more"),)),
        p4.ParserState("more", (p4.Extract("label[0]"), p4.Verify(Const(0), Const(1)))),
    )
    return replace(whole, deparser=("h", "extra", "label[0]"))


@pytest.mark.parametrize(
    ("whole", "header"), [(moving_options(), "options"), (reading_an_absent_header(), "extra")]
)
def test_a_segment_clears_a_header_that_it_may_read_while_it_is_absent(whole, header):
    last = p4.load_segment(compile_at_random(whole, Random(0), ALL_PASSES).segments[-1].program)
    assert any(p4.SetValid(header) in state.steps for state in last.parser.states.values())


def test_the_first_segment_of_a_plain_split_clears_an_absent_header_that_it_may_read():
    first = p4.load_segment(
        split_plainly_at_random(reading_an_absent_header(), Random(0)).segments[0].program
    )
    assert p4.SetValid("extra") in first.parser.states[first.parser.start].steps


@needs_simple_switch
@pytest.mark.parametrize(("whole", "kind"), [(moving_options(), 2), (reading_an_absent_header(), 1)])
def test_what_an_earlier_packet_left_on_simple_switch_neither_kills_nor_steers_a_segment(whole, kind):
    packets = [(1, frame(kind=each, a=2, rest=b"\1\1data")) for each in (kind, 0) for _ in range(3)] * 8
    chain = compile_at_random(whole, Random(0), ALL_PASSES)
    found = on_simple_switch(whole, chain, NO_ENTRIES, packets, (0, 1, 2))
    assert found == interpret(whole, NO_ENTRIES, packets) != []
