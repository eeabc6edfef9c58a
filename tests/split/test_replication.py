"""A split program makes the same copies and passes as the whole, and their bytes count against the budget."""

import time
from collections import Counter
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import NativeLoop, Segment
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal, Service
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import RELEASED, GroupExit, PacketEvent, Rule, record
from tasuki.p4 import Assign, op
from tasuki.place import Chain
from tasuki.split import ALL_PASSES, Limits, Split, split, split_with_what_fits, tables_left_out
from tasuki.workload import RMT
from tests.support.chains import (
    copies_from,
    differences,
    loaded,
    on_simple_switch,
    split_at_random,
    through_engines,
)
from tests.support.programs import replicating
from tests.support.programs.drawing import MOST_PASSES, draw
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.replicating import WIDE_FIELDS
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.samples import OUT, SCRATCH, A, B, frame, out_of
from tests.support.simple_switch import interpret, needs_simple_switch, run_document

EXAMPLES = Path(__file__).parents[2] / "examples"
SESSION_TO_PORT_3 = {"clone_session_id": 0, "replicas": [{"egress_port": 3}]}


def check_random_split(program: p4.Program, seed: int) -> None:
    entries, packets = draw(program, seed, count=24, groups=True)
    assert not differences(program, split_at_random(program, Random(seed), ALL_PASSES), entries, packets), (
        seed
    )


@pytest.mark.parametrize("seed", range(12))
def test_every_kind_of_copy_and_pass_survives_random_cuts(seed):
    check_random_split(p4.load_program(replicating.everything()), seed)


@pytest.mark.parametrize("draw_program", [ordinary_program, reshaping_program])
@pytest.mark.parametrize("first", range(0, 40, 10))
def test_generated_programs_that_ask_for_copies_survive_random_cuts(draw_program, first):
    checked = 0
    for seed in range(first, first + 10):
        try:
            check_random_split(
                p4.load_program(replicating.with_requests(draw_program(Random(seed)), Random(seed))), seed
            )
        except UnsupportedError:
            continue
        checked += 1
    assert checked > 2


def split_within(budget_bytes: int, program: p4.Program, stages: int = 12):
    return split(
        program, Limits(replace(RMT, stages=stages), budget_bytes), time_limit_s=0.2, clock=time.monotonic
    )


def test_an_envelope_and_the_worst_cut_must_fit_the_budget_together():
    program = p4.load_program((EXAMPLES / "programs/mirror.json").read_bytes())
    found = split_within(999, program, stages=2)
    assert found.envelope_bytes == p4.envelope_bytes(program) > 0 < found.carried_bytes
    assert split_within(found.envelope_bytes, program, stages=2).reasons[0].code == "metadata_budget"
    [reason] = split_within(found.envelope_bytes - 1, program).reasons
    assert (reason.code, reason.needed) == ("metadata_budget", found.envelope_bytes)
    assert not reason.proven  # A preserved field might be narrowed.


@pytest.mark.parametrize("sessions", [[], [{"clone_session_id": 0}]])
def test_egress_clones_that_do_not_fit_are_left_out_with_a_warning_unless_they_have_a_session(sessions):
    source = replicating.simple_program([], [Assign(OUT, SCRATCH), replicating.request(replicating.CLONE)])

    def load(without: tuple[str, ...]):
        program = p4.load_program(replicating.document(source, [SCRATCH]), without=without)
        return program, p4.load_entries({"clone_session_entries": sessions}, program)

    found = split_with_what_fits(load, partial(split_within, 2), None)
    if sessions:
        assert isinstance(found, Refusal)
    else:
        (warning,) = found[2].warnings
        assert "clones from egress (out) are left out" in warning.message


def test_clones_from_ingress_are_left_out_last_and_an_edit_does_not_try_them_again():
    source, tried = replicating.everything(), []

    def load(without: tuple[str, ...]):
        return p4.load_program(source, without=without), p4.Entries()

    def refuse_clones(program: p4.Program):
        tried.append(len(program.tables().keys() & {p4.INGRESS_SESSIONS, p4.EGRESS_SESSIONS}))
        return Refusal((Reason("metadata_budget", "Too wide."),)) if tried[-1] else Split((), 0)

    *_, first = split_with_what_fits(load, refuse_clones, None)
    *_, second = split_with_what_fits(load, refuse_clones, first)
    assert tried == [2, 1, 0, 0]
    assert [each.subjects for each in second.warnings] == [(p4.EGRESS_SESSIONS,), (p4.INGRESS_SESSIONS,)]


@needs_simple_switch
@pytest.mark.parametrize("seed", range(2))
def test_with_no_group_or_session_the_segments_run_on_a_stock_switch(seed):
    program = p4.load_program((EXAMPLES / "programs/mirror.json").read_bytes())
    entries, packets = draw(program, seed)
    chain = split_at_random(program, Random(seed), ALL_PASSES)
    expected = interpret(program, entries, packets)
    assert sorted(run_document(p4.dump_program(program), packets, range(4))) == sorted(
        interpret(program, p4.Entries(), packets)
    )
    assert sorted(on_simple_switch(program, chain, entries, packets, range(4))) == sorted(expected) != []


def stashing() -> tuple[p4.Program, p4.Program]:
    """Returns a program whose egress clones keep some wide fields, with whole envelopes and with a stash."""
    return tuple(
        p4.load_program(replicating.everything(WIDE_FIELDS), without=each)
        for each in ((), [p4.WHOLE_ENVELOPES])
    )


@pytest.mark.parametrize("seed", range(6))
def test_clones_whose_values_wait_in_a_stash_come_out_the_same_at_any_cuts(seed):
    whole, stashed = stashing()
    assert p4.envelope_bytes(stashed) < p4.envelope_bytes(whole)
    entries, packets = draw(whole, seed, groups=True)
    expected = interpret(whole, entries, packets, max_passes=MOST_PASSES)
    assert interpret(stashed, entries, packets, max_passes=MOST_PASSES) == expected
    chain = split_at_random(stashed, Random(seed), ALL_PASSES)
    segments = [(Segment(part), bank) for part, bank in loaded(stashed, chain, entries)]
    runners = [segment.bind(segment.load_bank(bank)) for segment, bank in segments]
    found = [each for sent in packets for each in through_engines(runners, *sent, MOST_PASSES)]
    assert sorted(found) == sorted(expected)


def cloning_wide_fields(without=()) -> tuple[p4.Program, p4.Entries]:
    """The original notes `a` in two wide fields, and its clone shows their sum."""
    first, second = WIDE_FIELDS[:2]
    original = (Assign(first, A), Assign(second, A), replicating.request(replicating.CLONE))
    body = p4.If(op("==", p4.INSTANCE_TYPE, 0), original, (Assign(OUT, op("+", first, second)),))
    program = p4.load_program(
        replicating.document(replicating.simple_program([], [body]), [first, second]), without=without
    )
    session = {"clone_session_id": 0, "replicas": [{"egress_port": 2}]}
    return program, p4.load_entries({"clone_session_entries": [session]}, program)


def is_lost(outcome: p4.PacketOutcome) -> bool:
    return (outcome.port, outcome.frame) == (p4.PASS_PORT, b"")


def test_a_clone_whose_cell_was_lost_is_dropped_and_never_gets_another_packets_values():
    switch = p4.Interpreter(*cloning_wide_fields([p4.WHOLE_ENVELOPES]))
    _, first = switch.process_copies(1, frame(a=3))
    switch.state.registers.clear()
    assert is_lost(switch.process(p4.PASS_PORT, first.frame))
    _, second = switch.process_copies(1, frame(a=4))
    assert is_lost(switch.process(p4.PASS_PORT, first.frame))
    assert out_of(switch.process(p4.PASS_PORT, second.frame)) == 8


@pytest.mark.parametrize("new_loop", [PacketLoop, NativeLoop])
@pytest.mark.parametrize("seed", range(4))
def test_a_clone_whose_cell_was_lost_is_not_counted_as_one_that_its_program_dropped(new_loop, seed):
    program, entries = cloning_wide_fields([p4.WHOLE_ENVELOPES])
    _, clone = p4.Interpreter(program, entries).process_copies(1, frame(a=3))
    parts = loaded(program, split_at_random(program, Random(seed), ALL_PASSES), entries)
    loop, port, records, counts = new_loop(999), p4.PASS_PORT, record(1, clone.frame), Counter()
    for part, bank in parts:
        segment = Segment(part)
        exits = dict.fromkeys((0, 2, p4.PASS_PORT), GroupExit(5, 1))
        loop.set_rule(1, Rule(frozenset([RELEASED]), exits, segment.bind(segment.load_bank(bank)), port))
        loop.process(RELEASED, records)
        port, records = 0, b"".join(records for _, records, _ in loop.take())
        counts.update({event: count for _, event, count in loop.take_counts()})
    assert (counts[PacketEvent.CLONE_LOST], counts[PacketEvent.PROGRAM], records) == (1, 0, b"")


def test_a_program_whose_envelope_is_too_long_gets_a_stash_and_keeps_it_through_an_edit():
    budget_bytes = p4.envelope_bytes(cloning_wide_fields()[0]) - 1
    program, _, first = split_with_what_fits(cloning_wide_fields, partial(split_within, budget_bytes), None)
    assert [warning.code for warning in first.warnings] == ["clones_stashed"]
    assert cloning_wide_fields(tables_left_out(first.warnings))[0] == program
    assert split_with_what_fits(cloning_wide_fields, partial(split_within, 999), first)[0] == program


def cloning_on_a_later_pass(
    again: int, selecting_by: p4.Field, emitted=("h", "extra"), *, skips=False
) -> bytes:
    """A packet goes round once, and is then cloned in ingress. The parser takes `extra` by one field."""
    first_pass = op("==", p4.INSTANCE_TYPE, 0)
    asks = p4.If(first_pass, (replicating.request(again),), (replicating.request(replicating.CLONE),))
    tagged = p4.Case((p4.Masked(1, 1),), "extra")
    states = {
        "start": p4.ParserState(
            "start", (p4.Extract("h"), Assign(SCRATCH, selecting_by)), (SCRATCH,), (tagged,)
        ),
        "extra": p4.ParserState("extra", (p4.Extract("extra"), *[p4.Advance(p4.Const(8))] * skips)),
    }
    source = replicating.simple_program([asks], [Assign(B, p4.valid("extra"))])
    source = replace(source, parser=p4.Parser("start", states), deparser=emitted)
    return replicating.document(source, [])


@pytest.mark.parametrize("again", [replicating.RESUBMIT, replicating.RECIRCULATE])
def test_a_clone_on_a_later_pass_is_parsed_with_the_first_port(again):
    program = p4.load_program(cloning_on_a_later_pass(again, p4.INGRESS_PORT))
    entries = p4.load_entries({"clone_session_entries": [SESSION_TO_PORT_3]}, program)
    chain = split_within(46, program, stages=2)
    passes = Chain.of("app", Service((), ()), chain).passes
    segments = [(Segment(part), bank) for part, bank in loaded(program, chain, entries)]
    runners = [segment.bind(segment.load_bank(bank)) for segment, bank in segments]
    for first_port, clone_has_extra in ((1, 1), (2, 0)):
        left = through_engines(runners, first_port, frame(), passes)
        assert sorted((port, sent[2]) for port, sent in left) == [(0, 0), (3, clone_has_extra)]


@pytest.mark.parametrize("max_passes", [1, 2, 4, 16])
@pytest.mark.parametrize("is_the_clone_sent_round", [False, True])
def test_the_passes_of_clones_neither_use_up_max_passes_nor_add_to_it(max_passes, is_the_clone_sent_round):
    """A packet counts `a` down to 0, one in each pass. It is cloned in its last pass, or else in each."""
    is_clone, clone = op("==", p4.INSTANCE_TYPE, 1), replicating.request(replicating.CLONE)
    again = p4.If(op("!=", A, 0), (Assign(A, op("-", A, 1)), replicating.request(replicating.RECIRCULATE)))
    if is_the_clone_sent_round:
        ingress, egress = [clone], [p4.If(is_clone, (again,), (p4.Drop(),))]
    else:
        ingress, egress = [p4.If(op("==", A, 0), (clone,))], [again]
    source = replace(replicating.simple_program(ingress, egress), parser=replicating.steered_parser())
    program = p4.load_program(replicating.document(source, []))
    entries = p4.load_entries({"clone_session_entries": [SESSION_TO_PORT_3]}, program)
    passes = Chain.of("app", Service((), (), max_passes=max_passes), split_within(46, program)).passes

    def ports_after(own_passes: int) -> set[int]:
        outcomes = p4.Interpreter(program, entries).process_passes(1, frame(a=own_passes - 1), passes)
        return {outcome.port for outcome in outcomes if outcome.frame}

    assert ports_after(max_passes) == ({3} if is_the_clone_sent_round else {0, 3})
    assert ports_after(max_passes + 1) == {p4.PASS_PORT}


@pytest.mark.parametrize("again", [replicating.RESUBMIT, replicating.RECIRCULATE])
def test_a_clone_takes_no_pass_of_its_own_where_every_pass_is_parsed_alike(again):
    found = split_within(46, p4.load_program(cloning_on_a_later_pass(again, A)))
    assert Chain.of("app", Service((), ()), found).passes == 2


@pytest.mark.parametrize("seed", range(6))
def test_clones_that_are_parsed_again_survive_random_cuts(seed):
    check_random_split(p4.load_program(replicating.everything(parser=replicating.steered_parser())), seed)


def cloning_a_frame_that_is_lost() -> p4.Program:
    return p4.load_program(cloning_on_a_later_pass(replicating.RECIRCULATE, p4.INGRESS_PORT, skips=True))


def test_a_clone_that_cannot_be_parsed_again_is_refused_and_not_misparsed():
    [reason] = split_within(46, cloning_a_frame_that_is_lost()).reasons
    assert (reason.code, reason.subjects) == ("unsupported", ("start",))


@pytest.mark.parametrize("stages", [2, 12])
def test_a_deployed_version_drops_and_counts_clones_that_cannot_be_parsed_again(stages):
    """An earlier compiler misparsed them, and its split would stay if this one were refused."""
    source = cloning_on_a_later_pass(replicating.RECIRCULATE, p4.INGRESS_PORT, skips=True)

    def load(without):
        program = p4.load_program(source, without=without)
        return program, p4.load_entries({"clone_session_entries": [SESSION_TO_PORT_3]}, program)

    def split_it(program):
        return split_within(46, program, stages=stages)

    assert not isinstance(split_with_what_fits(load, split_it, None), tuple)
    program, entries, chain = split_with_what_fits(load, split_it, None, is_deployed=True)
    assert [warning.code for warning in chain.warnings] == ["later_clones_dropped"]
    assert split_with_what_fits(load, split_it, chain).reasons[0].code == "data_loss"
    assert split_with_what_fits(load, split_it, chain, accepts_loss=True)[0] == program
    assert split_with_what_fits(load, split_it, chain, is_deployed=True)[0] == program
    segments = [(Segment(part), bank) for part, bank in loaded(program, chain, entries)]
    runners = [segment.bind(segment.load_bank(bank)) for segment, bank in segments]
    left = [(1, frame())]
    for runner in runners * 2:
        left = [(each.port, each.frame) for sent in left for each in copies_from(runner, *sent)]
    assert sorted((port, bool(sent)) for port, sent in left) == [(0, True), (p4.PASS_PORT, False)]


def test_a_later_pass_is_counted_without_its_envelope():
    again = p4.If(op("==", p4.INSTANCE_TYPE, 0), (replicating.request(replicating.RECIRCULATE),))
    source = replicating.simple_program([p4.Count("seen", p4.Const(0))], [again])
    switch = p4.Interpreter(p4.load_program(replicating.document(source, [SCRATCH])))
    switch.process_passes(1, frame(), 2)
    assert (switch.state.packets["seen", 0], switch.state.octets["seen", 0]) == (2, 2 * len(frame()))


@pytest.mark.xfail(
    reason="The bytes that the parser skipped are gone, so the clone cannot be parsed again.",
    raises=AssertionError,
    strict=True,
)
def test_a_clone_on_a_later_pass_is_supported_where_the_parser_skips_bytes():
    assert isinstance(split_within(46, cloning_a_frame_that_is_lost()), Split)


def test_a_clone_on_a_later_pass_is_supported_where_the_deparser_leaves_a_header_out():
    source = cloning_on_a_later_pass(replicating.RECIRCULATE, p4.INGRESS_PORT, emitted=("h",))
    found = split_within(46, p4.load_program(source))
    assert found.parses_clones_again and not found.warnings


@pytest.mark.parametrize("seed", range(3))
def test_clones_whose_frame_the_deparser_would_change_survive_random_cuts(seed):
    check_random_split(p4.load_program(replicating.reordering(seed)), seed)
