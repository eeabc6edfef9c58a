"""A repeated write keeps what a row has counted since its first try, and nothing that was merely set."""

import pytest

from tasuki.control.inspection import arrays, baselines
from tasuki.rollout import Totals

WRITES = [arrays.CounterWrite("hits", [7], (1000, 0))]


def counts(packets: int, *, in_totals: int = 0, writes: int = 0, epoch: int = 0) -> arrays.ArrayCounts:
    totals = Totals(counters={"hits": {7: (in_totals, 0)}}, counter_writes=writes)
    return arrays.ArrayCounts({"hits": {7: (packets, 0)}}, {}, (), (), (), epoch, totals=totals)


@pytest.mark.parametrize(
    ("later", "wanted"),
    [
        pytest.param(counts(8), 1003, id="it has counted"),
        pytest.param(counts(8, in_totals=6), 1003, id="its switch was reprogrammed"),
        pytest.param(counts(8, writes=1), 1003, id="another cell was set"),
        pytest.param(counts(500, in_totals=495, writes=1), 1000, id="it was set"),
        pytest.param(counts(8, epoch=1), 1000, id="an edit has cleared it"),
    ],
)
async def test_a_repeat_adds_only_packets_to_the_count_that_it_sets(later, wanted):
    baseline = await baselines.take_baseline(counts(5), WRITES)
    changes = await arrays.cells_to_change(await baselines.as_of(baseline, later), WRITES)
    assert changes == {"hits": {7: (wanted, 0)}}
