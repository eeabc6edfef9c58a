"""Reading or setting very many counters holds neither the leader nor a switch for long."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from tasuki import api
from tasuki.control.inspection import arrays
from tasuki.control.p4runtime.batches import MOST_COUNTER_CELLS
from tasuki.emulator.device import reads
from tasuki.rollout import Totals
from tasuki.rollout.counters import set_counters
from tasuki.wire.p4runtime.externs import CountersQuery
from tests.rollout.test_custody import counting_cluster


async def listed(cells_by_array):
    counts = arrays.Counts(cells_by_array, {}, ("leaf",), ())
    return [chunk async for chunk in arrays._as_json(counts, 3)]


async def test_counters_are_listed_a_few_cells_at_a_time():
    many = {index: (index, 2 * index) for index in reversed(range(50_000))}
    chunks = await listed({"many": many, "cleared": {1: (0, 0)}, 'a "name"': {7: (0, 1)}, "none": {}})
    assert max(map(len, chunks)) < 1 << 17
    shown = api.Counters.model_validate_json(b"".join(chunks))
    assert (list(shown.arrays), shown.unreachable, shown.losses) == (['a "name"', "many"], ("leaf",), 3)
    assert [(c.index, c.packets, c.size_bytes) for c in shown.arrays["many"]] == [
        (index, index, 2 * index) for index in range(1, 50_000)
    ]
    assert json.loads(b"".join(await listed({})))["arrays"] == {}


class CountedLooks(dict):
    looks = 0

    def items(self):
        self.looks += 1
        return super().items()


def test_setting_many_arrays_does_not_go_through_them_all_for_each():
    wanted = CountedLooks({f"c{number}": {0: (number + 1, 0)} for number in range(300)})
    state = set_counters(counting_cluster().situation, "a", wanted, {}, ())
    assert wanted.looks < 10
    assert {name: state.totals["a"].counters[name] for name in wanted} == wanted


async def test_a_switch_answers_one_query_for_counters_in_each_round_of_its_loop():
    order = []
    engine = SimpleNamespace(counters=lambda: order.append("read") or {})
    tables = SimpleNamespace(segment=lambda _: SimpleNamespace(engine=engine))
    device = SimpleNamespace(tables=tables, counters_turn=asyncio.Lock())
    answers = asyncio.gather(*(reads.answer(device, CountersQuery("segment")) for _ in range(8)))
    while not answers.done():
        order.append("round")
        await asyncio.sleep(0)
    assert order.count("read") == 8
    assert "read read" not in " ".join(order)


@pytest.mark.xfail(reason="a deployment's counts are one record, which one step of the leader changes whole")
async def test_no_step_clears_more_cells_than_a_batch_may_set():
    situation, changed = counting_cluster().situation, []
    held = dict.fromkeys(range(MOST_COUNTER_CELLS + 1), (1, 64))
    situation.state.totals["a"] = Totals(counters={"c": held})

    async def change(decide):
        before, after = (each.totals["a"].counters["c"] for each in (situation.state, decide(situation)))
        changed.append(sum(count != after[cell] for cell, count in before.items()))

    counts, deployment = arrays.Counts({"c": held}, {}, (), ()), situation.state.deployments["a"]
    await arrays.write_counters(
        SimpleNamespace(change=change), deployment, counts, [arrays.CounterWrite("c", None)]
    )
    assert max(changed) <= MOST_COUNTER_CELLS
