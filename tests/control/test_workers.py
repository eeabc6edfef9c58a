"""Routes made side by side are those that the planner would have made, or are made again."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import time
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from tasuki.control.p4runtime.switch import Pipelines
from tasuki.control.pool.worker import send_interim
from tasuki.control.pool.workers import Workers
from tasuki.errors import UnavailableError
from tasuki.place import Network, Occupancy, Outage, Route
from tasuki.rollout import Observed, RouteBatch, RouteJob, Situation, SituationJob, State
from tasuki.rollout.model.sums import still_fits
from tasuki.workload import clos
from tests.place.chains import chain_of, graph_fabric, segment
from tests.support.p4runtime import document
from tests.support.waiting import PATIENCE_S, until


def detours(mbps):
    """Two deployments whose home through x is dead. The short way round takes 100 Mbit/s."""
    fabric = graph_fabric("a-x x-b a-y y-b a-p p-q q-b", {"west": "a", "east": "b"})
    home, outage = (Route(1, 2, 1.0, ("a", "x", "b"), (0,)),), Outage(frozenset("x"))
    chains = (chain_of([segment("s")], ["west", "east"], name=n, mbps=mbps, pairs=[(1, 2)]) for n in "12")
    return Network(fabric), [RouteJob(c.name, c, (("a",),), home, outage, {}, ()) for c in chains]


def second_in_its_turn(mbps):
    network, jobs = detours(mbps)
    first, second = RouteBatch({}, tuple(jobs)).run(network).values()
    charges = {"1": Occupancy(load=first.load, spare_load=first.spare_load)}
    fits = still_fits(second, "2", network.fabric.capacity_mbps, before={}, now=charges)
    return fits, jobs[1].run(network, charges)


def test_two_detours_share_a_link_that_has_room_for_both():
    fits, _ = second_in_its_turn(30)
    assert fits


def test_a_detour_is_made_again_if_another_took_its_room():
    fits, again = second_in_its_turn(70)
    assert not fits
    assert ("p", "q") in again.load
    assert not [warning for warning in again.warnings if warning.code == "link_capacity"]


async def test_routers_give_the_planners_own_routes_and_return_when_they_are_killed():
    network, jobs = detours(30)
    batch = RouteBatch({"3": Occupancy(load={("a", "y"): 90.0})}, tuple(jobs))
    expected, others = batch.run(network), set(multiprocessing.active_children())
    with contextlib.closing(Workers(network.fabric, preload=[], splitters=2, routers=2)) as workers:
        assert await workers.route(batch) is None, "the planner does not wait for them to start"
        await until(lambda: workers.idle_routers == 2)
        assert await workers.route(batch) == expected
        for worker in set(multiprocessing.active_children()) - others:
            worker.kill()
        assert await workers.route(batch) == {}
        workers.start_routers()
        await until(lambda: workers.idle_routers == 2)
        assert await workers.route(batch) == expected


def test_the_widest_deployments_are_routed_first_and_alone_and_each_is_routed_once():
    job = detours(30)[1][0]
    widths = [2] * 30 + [160] + [2] * 30 + [90]
    chains = (chain_of([segment("s")], ["west"] * ports, name=str(n)) for n, ports in enumerate(widths))
    batch = RouteBatch({}, tuple(replace(job, deployment=each.name, chain=each) for each in chains))
    portions = [[each.deployment for each in portion.jobs] for portion in batch.portions_for(4)]
    assert portions[:2] == [["30"], ["61"]]
    assert sorted(int(name) for portion in portions for name in portion) == list(range(len(widths)))


def compute_for(seconds, *_):
    until_s = time.process_time() + seconds
    while time.process_time() < until_s:
        pass
    return "routes"


def stop_this_process(*_):
    signal.raise_signal(signal.SIGSTOP)


async def test_a_slow_router_is_waited_for_and_one_that_stands_still_is_not(monkeypatch):
    monkeypatch.setattr("tasuki.control.pool.workers.CHECK_ROUTERS_EVERY_S", 0.01)
    others = set(multiprocessing.active_children())
    with contextlib.closing(Workers(detours(30)[0].fabric, preload=[], splitters=2, routers=1)) as workers:
        workers.start_routers()
        await until(lambda: workers.idle_routers)
        slow = SimpleNamespace(deployment="a", run=partial(compute_for, 0.1))
        assert await workers.route(RouteBatch({}, (slow,))) == {"a": "routes"}
        stopping = SimpleNamespace(deployment="b", run=stop_this_process)
        try:
            with capture_logs() as logged:
                assert await workers.route(RouteBatch({}, (stopping,))) == {}
        finally:
            for worker in set(multiprocessing.active_children()) - others:
                worker.kill()
        assert [type(each["exc_info"]) for each in logged if each["event"] == "routers failed"] == [
            TimeoutError
        ]


async def test_jobs_that_are_running_or_waiting_when_the_workers_are_replaced_end_with_an_answer():
    workers = Workers(detours(30)[0].fabric, preload=[], splitters=2)
    jobs = [asyncio.create_task(workers.run(partial(time.sleep, 1), None)) for _ in range(5)]
    await asyncio.sleep(0)
    workers.close()
    async with asyncio.timeout(30):
        outcomes = await asyncio.gather(*jobs, return_exceptions=True)
    assert all(isinstance(outcome, UnavailableError) for outcome in outcomes)


async def test_a_job_that_kills_its_worker_fails_no_other():
    with contextlib.closing(Workers(detours(30)[0].fabric, preload=[], splitters=2)) as workers:
        bystander = asyncio.create_task(workers.run(partial(time.sleep, 1), "a"))
        with pytest.raises(UnavailableError):
            await workers.run(partial(os._exit, 1), "b")
        await bystander
        assert await workers.run(os.getpid, "b")


async def test_a_worker_that_hangs_is_killed_and_its_job_fails():
    with contextlib.closing(Workers(detours(30)[0].fabric, preload=[], splitters=2)) as workers:
        with pytest.raises(UnavailableError):
            async with asyncio.timeout(50):
                await workers.run(partial(signal.raise_signal, signal.SIGSTOP), "a")
        assert await workers.run(os.getpid, "a")


class InPlace(Workers):
    """A fake worker that starts no process. A job that is `endless` runs until it is closed."""

    def __init__(self) -> None:
        super().__init__(detours(30)[0].fabric, preload=[], splitters=2)

    async def _run_on(self, _member, job, _on_interim=None):
        return await asyncio.Event().wait() if job is endless else job()

    def _start_up_to(self, _kind, _count) -> None:
        pass


def endless() -> None:
    pass


async def test_a_job_keeps_its_tenants_share_though_its_caller_gives_up():
    with contextlib.closing(InPlace()) as workers:
        for _ in range(2):
            caller = asyncio.create_task(workers.run(endless, "greedy"))
            await asyncio.sleep(0)
            caller.cancel()
            await asyncio.wait([caller])
        assert await asyncio.wait_for(workers.run(partial(abs, -1), "neighbour"), PATIENCE_S) == 1


async def test_a_pipeline_is_loaded_while_compilations_take_every_splitter():
    body = document(100)
    with contextlib.closing(InPlace()) as workers:
        busy = [asyncio.create_task(workers.run(endless, tenant)) for tenant in ("own", "other")]
        await asyncio.sleep(0)
        leader = SimpleNamespace(workers=workers, blobs=SimpleNamespace(get=lambda _: asyncio.sleep(0, body)))
        config = await asyncio.wait_for(Pipelines().of("app", "digest", leader, "own"), PATIENCE_S)
        assert config.pipeline.tables
    await asyncio.gather(*busy, return_exceptions=True)


def process_id(_situation: Situation) -> int:
    return os.getpid()


async def test_on_three_cores_one_placer_does_all_the_placing():
    network, cores = detours(30)[0], os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:3])
    try:
        workers = Workers(network.fabric, preload=[])
    finally:
        os.sched_setaffinity(0, cores)
    job = SituationJob(Situation(network, State(), Observed(), 0).outline(), process_id)
    with contextlib.closing(workers):
        await until(lambda: workers._idle["place"])
        assert len(set(await asyncio.gather(*(workers.work_on(job) for _ in range(3))))) == 1


def echo_in_three(message: bytes) -> bytes:
    send_interim(message[::-1])
    send_interim(len(message))
    return message


async def test_interim_results_and_the_last_arrive_whole_and_in_order_whatever_their_length():
    with contextlib.closing(Workers(clos(), preload=[], splitters=2)) as workers:
        for message in map(os.urandom, (0, 5 << 20, 100)):
            heard = []
            heard.append(await workers.run(partial(echo_in_three, message), None, on_interim=heard.append))
            assert heard == [message[::-1], len(message), message]


async def test_a_caller_who_fails_on_an_interim_result_leaves_no_reply_for_the_next_job():
    def fail(_interim) -> None:
        raise ValueError

    with contextlib.closing(Workers(clos(), preload=[], splitters=2)) as workers:
        await until(lambda: workers.idle_splitters == 2)
        with contextlib.suppress(ValueError):
            await workers.run(partial(echo_in_three, b"first"), "a", on_interim=fail)
        for message in (b"second", b"third"):
            assert await workers.run(partial(echo_in_three, message), "b") == message
