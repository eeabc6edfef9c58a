"""A cluster does what a plain model of one switch does, whatever is written, edited and undone."""

import pytest

from tests.p4runtime.one_switch import comparison


@pytest.mark.parametrize("seed", range(3))
def test_reads_and_packets_agree_with_one_switch_after_every_step(rig, seed):
    with comparison(rig, seed) as both:
        both.run(60, with_faults=False)
