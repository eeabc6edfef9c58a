"""Packets that wait in sight of the leader keep their order."""

import pytest

from tests.simulator.order import OrderWorld
from tests.simulator.promises import ORDER, BrokenPromiseError
from tests.support.known_issues import KnownIssueError, expect_once_mended


@pytest.mark.xfail(
    reason="Packets that are still on their way to a wait are resumed a flip after later ones.",
    raises=KnownIssueError,
    strict=False,  # The seed's history depends on all the planner's choices.
)
def test_a_rack_that_wakes_as_its_links_go_into_hold_down_gets_its_packets_in_order():
    try:
        OrderWorld.of(961016).run()
    except BrokenPromiseError as error:
        expect_once_mended(error.promise != ORDER)
        raise
