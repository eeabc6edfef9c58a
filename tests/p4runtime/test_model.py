"""A cluster does what a plain model of one switch does, whatever is written, edited and undone."""

from dataclasses import replace
from random import Random

import pytest

from tests.p4runtime import one_register
from tests.p4runtime.held_versions import HeldVersions
from tests.p4runtime.one_switch import comparison, run_short_histories
from tests.p4runtime.racing_writes import Race
from tests.p4runtime.test_keeping import submit
from tests.support.cluster import running_rig
from tests.support.programs.pairs import Pairs


@pytest.mark.parametrize("seed", range(3))
def test_reads_and_packets_agree_with_one_switch_after_every_step(rig, seed):
    with comparison(rig, seed) as both:
        both.run(60, with_faults=False)


@pytest.mark.parametrize("seed", range(2))
def test_written_rows_agree_with_one_switch_while_held_versions_remove_their_table(rig, seed):
    with comparison(rig, seed) as both:
        both.run_with_a_table_that_comes_and_goes(4)


def test_short_histories_of_writes_edits_undos_and_restores_agree_with_one_switch(rig):
    run_short_histories(rig, range(8), steps=14)


@pytest.mark.parametrize("seed", range(3, 6))
def test_rows_agree_with_one_switch_that_never_hears_of_the_held_versions(rig, seed):
    with comparison(rig, seed, kind=HeldVersions) as both:
        both.run_rounds(10)


@pytest.mark.parametrize("seed", range(3))
def test_a_register_agrees_with_one_switch_that_gets_only_the_versions_that_serve(tmp_path, seed):
    one_register.compare(tmp_path, seed, 40)


@pytest.mark.parametrize("is_signed", [False, True])
def test_the_undo_of_a_second_widening_sets_no_cell_whose_preset_is_unchanged(tmp_path, is_signed):
    with running_rig(tmp_path, fabric=one_register.FABRIC) as rig, one_register.comparison(rig, 0) as both:
        both.widen_twice_and_undo({0: -1, 2: 200, 7: 7}, is_signed=is_signed)


def test_a_pause_shows_no_held_preset_in_a_slice_that_never_had_cells(tmp_path):
    form = one_register.Form(64, 5000, is_used=False)
    with running_rig(tmp_path, fabric=one_register.FABRIC) as rig, one_register.comparison(rig, 0) as both:
        both.switch.deploy(**replace(form, size=8).keys(), accept_loss=True)
        both.switch.deploy(**form.keys())
        rig.client.pause(both.switch.name)
        submit(both.switch, **form.keys({4999: 7}))
        assert one_register.read(both.switch.controller(), form, 4999) == [0]


@pytest.mark.parametrize("seed", range(2))
def test_writes_that_race_edits_mean_what_was_sent_and_their_late_copies_change_nothing(new_switch, seed):
    Race(new_switch(**Pairs().document()), Random(seed)).run(12)
