"""A split program makes the same copies and passes as the whole, and their bytes count against the budget."""

import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import pytest

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.p4 import Assign
from tasuki.split import ALL_PASSES, Limits, Split, split, split_with_what_fits
from tasuki.workload import RMT
from tests.support.chains import differences, on_simple_switch, split_at_random
from tests.support.programs import replicating
from tests.support.programs.drawing import draw
from tests.support.programs.ordinary import ordinary_program
from tests.support.programs.reshaping import reshaping_program
from tests.support.programs.samples import OUT, SCRATCH
from tests.support.simple_switch import interpret, needs_simple_switch, run_document

EXAMPLES = Path(__file__).parents[2] / "examples"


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
    assert split_within(found.envelope_bytes - 1, program).reasons[0].proven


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
