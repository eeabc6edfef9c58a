"""A cut of only the control plane costs no packet."""

import pytest

from tests.simulator.unheard import UnheardWorld


@pytest.mark.parametrize("seed", range(20, 50))
def test_no_packet_is_lost_while_the_leader_loses_nodes_and_gets_them_back(seed):
    UnheardWorld.of(seed).run()
