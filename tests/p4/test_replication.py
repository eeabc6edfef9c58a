"""Multicast, clones and further passes mean what they mean on simple_switch."""

from collections import Counter
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.errors import InputError, UnsupportedError
from tasuki.p4 import Assign, Const, op
from tests.support.programs import replicating, samples
from tests.support.programs.drawing import draw, with_replicas
from tests.support.programs.replicating import CLONE, GROUP, RECIRCULATE, RESUBMIT, RID, SESSION, request
from tests.support.programs.samples import OUT, SCRATCH, A, B, frame, out_of
from tests.support.simple_switch import interpret, needs_simple_switch, run_source

REPLICAS = [{"egress_port": 2, "instance": 7}, {"egress_port": 3, "instance": 8}]
ENTRIES = {
    "multicast_group_entries": [{"multicast_group_id": 5, "replicas": REPLICAS}, {"multicast_group_id": 6}],
    "clone_session_entries": [
        {"clone_session_id": 0, "replicas": REPLICAS[:1]},
        {"clone_session_id": 1, "replicas": REPLICAS, "packet_length_bytes": 13},
    ],
}


def switch(ingress, egress, *lists) -> p4.Interpreter:
    program = p4.load_program(replicating.document(replicating.simple_program(ingress, egress), *lists))
    return p4.Interpreter(program, p4.load_entries(ENTRIES, program))


def once(statement: p4.Statement) -> p4.Statement:
    return p4.If(op("==", p4.INSTANCE_TYPE, 0), (statement,))


@pytest.mark.parametrize(("group", "expected"), [(5, [(2, 7), (3, 8)]), (6, []), (9, []), (0, [(0, 0)])])
def test_a_group_sends_one_copy_to_each_replica_and_nothing_else(group, expected):
    outcomes = switch([Assign(GROUP, A)], [Assign(OUT, RID)]).process_copies(1, frame(a=group))
    assert [(each.port, out_of(each)) for each in outcomes if not each.dropped] == expected


def test_ingress_runs_once_and_egress_once_for_each_copy():
    counting = switch([Assign(GROUP, Const(5)), p4.Count("seen", Const(0))], [p4.Count("seen", Const(1))])
    counting.process_copies(1, frame())
    assert counting.state.packets == {("seen", 0): 1, ("seen", 1): 2}


def test_an_ingress_clone_has_the_headers_that_arrived_and_only_the_preserved_metadata():
    colour = p4.Field("m", "colour")
    ingress = [request(CLONE), Assign(A, Const(9)), Assign(SCRATCH, Const(40)), Assign(colour, Const(1))]
    cloning = switch([*ingress, p4.Drop(), p4.Exit()], [Assign(OUT, op("+", SCRATCH, colour))], [SCRATCH])
    original, clone = cloning.process_copies(1, frame(a=4))
    assert original.dropped
    assert (clone.port, clone.frame[1], out_of(clone)) == (2, 4, 40)


def test_an_ingress_clone_reads_0_in_an_unemitted_header_that_only_ingress_had_filled():
    bridged = p4.Field("saved[0]", "value")
    ingress = [request(CLONE), p4.SetValid(bridged.header), Assign(bridged, Const(9))]
    outcomes = switch(ingress, [Assign(OUT, bridged)]).process_copies(1, frame())
    assert list(map(out_of, outcomes)) == [9, 0]


@pytest.mark.parametrize("in_egress", [False, True])
def test_a_session_cuts_its_clones_short_and_not_the_original(in_egress):
    asking = [Assign(SESSION, Const(1)), once(request(CLONE))]
    cloning = switch([], asking) if in_egress else switch(asking, [])
    outcomes = cloning.process_passes(1, frame(), 2)
    assert [(each.port, each.frame) for each in outcomes] == [
        (0, frame()),
        (2, frame()[:13]),
        (3, frame()[:13]),
    ]


def test_a_packet_that_needs_more_passes_than_it_may_have_never_leaves():
    looping = switch([Assign(A, op("+", A, 1))], [p4.If(op("<", A, B), (request(RECIRCULATE),))])
    assert [each.frame[1] for each in looping.process_passes(1, frame(b=3), 3)] == [3]
    assert [each.port for each in looping.process_passes(1, frame(b=4), 3)] == [p4.PASS_PORT]


def test_an_envelope_holds_only_preserved_fields_that_something_reads():
    program = switch([Assign(OUT, SCRATCH)], [request(RECIRCULATE)], [SCRATCH, p4.INGRESS_PORT]).program
    assert p4.envelope_bytes(program) == 2


def test_a_program_that_asks_for_nothing_is_loaded_as_it_is():
    program = p4.load_program(p4.dump_program(samples.everything()))
    assert not any(map(p4.is_added, [*program.headers, *program.tables()]))


def test_a_rewritten_program_is_not_rewritten_again():
    written = p4.dump_program(p4.load_program(replicating.everything()))
    assert p4.dump_program(p4.load_program(written)) == written


def test_a_segment_that_was_placed_before_there_were_groups_keeps_its_tables():
    written = replicating.document(replicating.simple_program([Assign(GROUP, A)], []))
    assert list(p4.load_segment(written).tables()) == ["in", "out"]


def test_resubmit_is_refused_where_the_frame_that_arrived_is_lost():
    skipping = samples.running(request(RESUBMIT))
    with pytest.raises(UnsupportedError, match=r"at 'only': resubmit .* the parser skips bytes"):
        p4.load_program(replicating.document(skipping))
    unemitted = replace(replicating.simple_program([request(RESUBMIT)], []), deparser=("h",))
    with pytest.raises(UnsupportedError, match="the deparser does not emit"):
        p4.load_program(replicating.document(unemitted))


@pytest.mark.parametrize(
    ("steps", "emitted"),
    [
        ((p4.Extract("label[0]"), p4.CopyHeader("label[1]", "label[0]")), samples.LABELS),
        ((p4.Hash(B, Const(0), p4.Calculation("crc16", (A,)), Const(256)),), ()),
        ((p4.ExtractNext("label"),), samples.LABELS[1:]),
        ((p4.Extract("extra"), p4.ExtractNext("label")), (*samples.LABELS[:2], "extra", samples.LABELS[2])),
        ((p4.Extract("extra"),), ("extra", "extra")),
        ((p4.SetValid("extra"),), ("extra", "extra")),
    ],
    ids=["a copy", "a hash", "part of a stack", "amid a stack", "emitted twice", "added twice"],
)
def test_no_packet_is_resubmitted_with_another_frame_than_it_came_with(steps, emitted):
    parser = p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"), *steps))})
    source = replace(samples.running(request(RESUBMIT)), parser=parser, deparser=("h", *emitted))
    with pytest.raises(UnsupportedError, match="resubmit is not supported here"):
        p4.load_program(replicating.document(source))


def test_a_header_that_the_parser_leaves_alone_may_be_emitted_twice_by_a_program_that_resubmits():
    parser = p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))})
    source = replace(samples.running(request(RESUBMIT)), parser=parser, deparser=("h", "extra", "extra"))
    assert p4.load_program(replicating.document(source)).deparser.count("extra") == 2


def test_an_egress_clone_is_refused_where_a_varbit_is_copied():
    program = samples.program(
        [], [samples.step("out", request(CLONE), p4.CopyHeader("options_copy", "options"))]
    )
    with pytest.raises(UnsupportedError, match=r"at 'out': .* options_copy\.data"):
        p4.load_program(replicating.document(program))


@pytest.mark.parametrize(
    "group", [{"multicast_group_id": 0}, {"multicast_group_id": 1, "replicas": [{"egress_port": 512}]}]
)
def test_a_group_that_no_switch_could_hold_is_an_error(group):
    with pytest.raises(InputError, match="multicast_group_entries"):
        p4.load_entries({"multicast_group_entries": [group]}, switch([Assign(GROUP, A)], []).program)


@needs_simple_switch
@pytest.mark.parametrize("seed", range(2))
def test_every_kind_of_copy_and_pass_is_what_simple_switch_makes(seed):
    program = p4.load_program(source := replicating.everything())
    entries, packets = draw(program, seed, count=24)
    entries = with_replicas(program, entries, packets, seed)
    expected = interpret(program, entries, packets, max_passes=3)
    assert len(expected) > len(packets)
    assert Counter(run_source(source, entries, packets, range(4))) == Counter(expected)


@needs_simple_switch
@pytest.mark.parametrize("seed", [1, 3, 10])
@pytest.mark.parametrize("reorders", [False, True])
def test_a_clone_on_a_later_pass_is_parsed_as_simple_switch_parses_it(seed, reorders):
    source = (
        replicating.reordering(seed)
        if reorders
        else replicating.everything(parser=replicating.steered_parser())
    )
    program = p4.load_program(source)
    entries, packets = draw(program, seed, count=24)
    entries = with_replicas(program, entries, packets, seed)
    expected = interpret(program, entries, packets, max_passes=2 * 4 - 1)
    assert Counter(run_source(source, entries, packets, range(4))) == Counter(expected)


TO_THE_DROP_PORT = {
    "multicast_group_entries": [{"multicast_group_id": 5, "replicas": [{"egress_port": p4.DROP_PORT}]}],
    "clone_session_entries": [{"clone_session_id": 0, "replicas": [{"egress_port": p4.DROP_PORT}]}],
}
ASKING_FOR_A_COPY = [([Assign(GROUP, Const(5))], []), ([request(CLONE)], []), ([], [request(CLONE)])]


@pytest.mark.parametrize(("ingress", "egress"), ASKING_FOR_A_COPY)
def test_egress_runs_for_a_copy_to_the_drop_port_which_then_goes_nowhere(ingress, egress):
    counting = p4.If(op("==", p4.EGRESS_PORT, p4.DROP_PORT), (p4.Count("seen", Const(0)),))
    program = switch(ingress, [*map(once, egress), counting]).program
    interpreter = p4.Interpreter(program, p4.load_entries(TO_THE_DROP_PORT, program))
    left = [each.port for each in interpreter.process_passes(1, frame(), 2) if not each.dropped]
    assert interpreter.state.packets == {("seen", 0): 1}
    assert left == ([] if ingress[:1] == [Assign(GROUP, Const(5))] else [0])


@needs_simple_switch
@pytest.mark.parametrize(("ingress", "egress"), ASKING_FOR_A_COPY)
def test_simple_switch_also_lets_egress_recirculate_a_copy_to_the_drop_port(ingress, egress):
    again = p4.If(op("==", p4.EGRESS_PORT, p4.DROP_PORT), (Assign(OUT, Const(7)), request(RECIRCULATE)))
    first = [p4.If(op("!=", OUT, 7), tuple(each)) for each in (ingress, [*map(once, egress)])]
    source = replicating.document(replicating.simple_program(first[:1], [first[1], again]))
    program, packets = p4.load_program(source), [(1, frame())]
    entries = p4.load_entries(TO_THE_DROP_PORT, program)
    expected = interpret(program, entries, packets, max_passes=3)
    assert Counter(run_source(source, entries, packets, range(4))) == Counter(expected)
