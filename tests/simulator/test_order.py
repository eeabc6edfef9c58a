"""After failures, a flow is passed at its port only where packets were hidden, and those count as late."""

import pytest

from tests.simulator.order import OrderWorld


@pytest.mark.parametrize("seed", [3, 5, 6, 9, 12, 34, 58, 132])
def test_flows_keep_their_order_at_their_ports_or_are_counted_as_late(seed):
    OrderWorld.of(seed).run()
