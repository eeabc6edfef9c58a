"""A cluster does what a plain model of one switch does, whatever is written, edited and undone."""

from random import Random

import pytest

from tests.p4runtime import one_register
from tests.p4runtime.one_switch import comparison
from tests.p4runtime.racing_writes import Race
from tests.support.programs.pairs import Pairs


@pytest.mark.parametrize("seed", range(3))
def test_reads_and_packets_agree_with_one_switch_after_every_step(rig, seed):
    with comparison(rig, seed) as both:
        both.run(60, with_faults=False)


@pytest.mark.parametrize("seed", range(3))
def test_a_register_agrees_with_one_switch_that_gets_only_the_versions_that_serve(tmp_path, seed):
    one_register.compare(tmp_path, seed, 40)


@pytest.mark.parametrize("seed", range(2))
def test_writes_that_race_edits_mean_what_was_sent_and_their_late_copies_change_nothing(new_switch, seed):
    Race(new_switch(**Pairs().document()), Random(seed)).run(12)
