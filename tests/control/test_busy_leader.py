"""A leader with much to do shares its thread, and leaves its routes to the routers."""

import asyncio
import contextlib
import threading
import time
from types import SimpleNamespace

from structlog.testing import capture_logs

from tasuki.control.leading.slices import LONGEST_SLICE_S, SHORTEST_SLICE_S, TimeSlices
from tasuki.control.pool.workers import Workers
from tasuki.rollout import RouteBatch, reconciler
from tests.control.test_leader import server  # noqa: F401
from tests.control.test_workers import detours
from tests.support.waiting import until


async def test_the_event_loop_turns_between_slow_decisions(server):  # noqa: F811
    turns, seen = [], []

    def decide(situation):
        seen.append(len(turns))
        asyncio.get_running_loop().call_soon(turns.append, None)
        time.sleep(LONGEST_SLICE_S)
        return situation.state

    await asyncio.gather(*(server.leader.change(decide) for _ in range(4)))
    assert seen == [0, 1, 2, 3]


def test_work_that_readers_have_kept_waiting_gets_a_longer_slice_but_not_an_endless_one():
    clock = SimpleNamespace(now_s=0.0)
    slices = TimeSlices(lambda: clock.now_s)
    is_over = slices.begin()
    clock.now_s = SHORTEST_SLICE_S
    assert is_over()
    clock.now_s = 60
    is_over = slices.begin()
    clock.now_s = 60 + 2 * SHORTEST_SLICE_S
    assert not is_over()
    clock.now_s = 60 + LONGEST_SLICE_S
    assert is_over()


async def test_orders_that_find_no_router_share_one_thread(server, monkeypatch):  # noqa: F811
    alone, were_alone = threading.Lock(), []

    def route(*_):
        were_alone.append(not alone.locked())
        with alone:
            time.sleep(0.05)

    monkeypatch.setattr(server.leader._reconciler, "is_under_way", lambda _: True)
    batch = RouteBatch({}, (SimpleNamespace(deployment="a", run=route),), is_ordered=True)
    await asyncio.gather(*(server.leader._solve(reconciler.Solve(-1, batch, None)) for _ in range(6)))
    assert were_alone == [True] * 6


async def test_a_repair_overtakes_a_queue_of_orders_and_a_routers_failure_is_logged_with_its_exception():
    network, jobs = detours(30)
    with contextlib.closing(Workers(network.fabric, preload=[], splitters=2, routers=1)) as workers:
        workers.start_routers()
        await until(lambda: workers.idle_routers)
        order = RouteBatch({}, (jobs[0],), is_ordered=True)
        orders = [asyncio.create_task(workers.route(order)) for _ in range(20)]
        assert await asyncio.create_task(workers.route(RouteBatch({}, (jobs[1],))))
        assert sum(each.done() for each in orders) <= 3
        assert all(await asyncio.gather(*orders))

        with capture_logs() as logged:
            assert await workers.route(RouteBatch({}, (threading.Lock(),))) == {}
        assert [type(each["exc_info"]) for each in logged if each["event"] == "routers failed"] == [TypeError]
