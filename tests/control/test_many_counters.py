"""Reading or setting very many counters holds neither the leader nor a switch for long."""

import asyncio
import json
import sys
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from tasuki import api
from tasuki.control.inspection import arrays
from tasuki.control.p4runtime.batches import MOST_COUNTER_CELLS
from tasuki.control.tenants.gates import NamedLocks
from tasuki.emulator.device import reads
from tasuki.rollout import Totals
from tasuki.rollout.counts.counters import CopyId, set_counters
from tasuki.wire.p4runtime.externs import CountersQuery
from tests.rollout.test_keepers import counting_cluster


async def listed(cells_by_array):
    counts = arrays.ArrayCounts(cells_by_array, {}, ("leaf",), (), ("leaf",))
    return [chunk async for chunk in arrays._as_json(counts, 3, {})]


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
    device = SimpleNamespace(counting=lambda _: engine, counters_turn=asyncio.Lock())
    answers = asyncio.gather(*(reads.answer(device, CountersQuery("segment")) for _ in range(8)))
    while not answers.done():
        order.append("round")
        await asyncio.sleep(0)
    assert order.count("read") == 8
    assert "read read" not in " ".join(order)


class TracedLeader:
    """Counts the lines that each of its steps runs. `meanwhile` happens just before the first."""

    def __init__(self, situation, meanwhile=None):
        self._situation, self._meanwhile, self.lines = situation, meanwhile, []
        self.checkpoints = SimpleNamespace(reading=NamedLocks())

    def situation(self):
        return self._situation

    def _become(self, state):
        self._situation = replace(self._situation, state=state)

    async def change(self, decide):
        def count(*_):
            self.lines[-1] += 1
            return count

        if self._meanwhile and not self.lines:
            self._become(self._meanwhile(self._situation))
        self.lines.append(0)
        tracer = sys.gettrace()
        sys.settrace(count)
        try:
            self._become(decide(self._situation))
        finally:
            sys.settrace(tracer)


@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_no_step_of_the_leader_goes_through_the_cells_that_are_cleared(is_overtaken):
    situation = counting_cluster().situation
    switch = situation.state.current("a").routing.holders["a:r0"][0]
    tally, held = situation.state.tallies[switch], dict.fromkeys(range(MOST_COUNTER_CELLS + 1), (1, 64))
    copy = CopyId(switch, "a:X0", tally.boot, tally.pipeline)
    situation.state.totals["a"] = Totals(counters={"c": held})
    another = partial(set_counters, deployment="a", wanted={"d": {0: (7, 7)}}, read={}, silent=())
    leader = TracedLeader(situation, another if is_overtaken else None)

    counts = arrays.ArrayCounts({"c": dict.fromkeys(held, (2, 128))}, {copy: {"c": held}}, (), (), ())
    await arrays.write_counters(
        leader, situation.state.deployments["a"], counts, [arrays.CounterWrite("c", None)]
    )
    state = leader.situation().state
    assert max(leader.lines) < MOST_COUNTER_CELLS // 10
    assert state.totals["a"].counters["c"] == dict.fromkeys(held, (-1, -64))
    assert state.checkpoints[switch].counters["a:X0"]["c"] == held
    assert ("d" in state.totals["a"].counters) == is_overtaken
