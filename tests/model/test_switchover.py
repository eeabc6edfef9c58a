"""An owner leaves and returns with each flow in order, and each planted fault is found."""

import pytest

from tests.model import switchover
from tests.model.search import advance, search, walk
from tests.model.switchover import Planted, Switchover

PLANTED = {
    Planted.PASSES_PACKETS_ON: (switchover.REORDERED, {}),
    Planted.BARRIER_PASSES_THE_GATE: (switchover.REORDERED, {}),
    Planted.YIELDS_ONLY_WHEN_VACATED: (switchover.STALLED, {}),
    Planted.NEVER_YIELDS_UNASKED: (switchover.NEVER_LEAVES, {"packets": 0}),
    Planted.ASKS_ONLY_WITH_PACKETS: (switchover.NEVER_RETURNS, {}),
    Planted.RUNS_BEFORE_THE_OTHER_HAS_YIELDED: (switchover.FORK, {}),
}


def test_every_state_keeps_the_promises():
    outcome = search(Switchover(packets=1, most_turns=2))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("most_turns", [1, 2, 8])
def test_walks_through_several_outages_keep_the_promises(most_turns):
    outcome = walk(Switchover(packets=10, orders=3, most_turns=most_turns), range(150), length=300)
    assert not outcome.violation, outcome


@pytest.mark.parametrize("planted", PLANTED)
def test_each_broken_rule_is_found(planted):
    violation, options = PLANTED[planted]
    model = Switchover(planted=planted, **{"packets": 12, "orders": 3} | options)
    assert any(walk(model, range(seed, seed + 1), 300).violation == violation for seed in range(3000))


@pytest.mark.parametrize("planted", [None, Planted.TIRES_WITHOUT_QUIESCING])
def test_an_owner_that_tires_of_turns_must_quiesce_before_it_passes_packets_on(planted):
    first_steps = "p leaves", "x learns", "xp arrives", "po arrives", "x enters", "xq arrives", "y enters"
    model = advance(
        Switchover(packets=3, most_turns=1, planted=planted), *first_steps, "yp arrives", "y enters"
    )
    assert search(model).violation == (planted and switchover.REORDERED)
