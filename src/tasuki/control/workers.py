"""An orchestrator's one pool of worker processes, for all that is too slow or too risky to do in the leader.

Each kind of job has workers of its own, started as they are needed. So an edit's
placement never waits behind long searches, and one tenant never has all the splitters. Workers yield the
processor to packets while they split. The few that place and route do not, since all else waits for those.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import multiprocessing.connection
import os
import pickle
import resource
import signal
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field, replace
from functools import cache, partial
from typing import Any, Literal, TypeVar

import structlog

from tasuki import priorities
from tasuki.control.mirrors import Mirror, Sent, Update
from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Fabric
from tasuki.place import Network, NoRoom, RoomMade, Routing
from tasuki.rollout import DEFAULT_POLICY, RoomJob, RouteBatch, Situation, SituationJob

LONGEST_JOB_S = 60
LONGEST_ROUTING_S = 5.0
MOST_MEMORY_BYTES = 8 << 30
MOST_ROUTERS = 8
SWITCHES_FOR_A_ROUTER = 20
"""On a small fabric routes are found sooner than they could be sent."""
_FEWEST_READY = 4
_REHEARSERS = 4
"""So many rehearsals can be under way, and leave a worker for each placement."""
_TAKING_OVER_S = 1.5
"""A new leader has better things to do than to start processes, for about this long."""
_OBJECTS_TO_COLLECT_IN_A_JOB = 3_000_000
_OBJECTS_TO_COLLECT_AFTER_ONE = 50_000
"""Collecting in a job mostly walks a program that is still in use, and took up to a third of a split."""
_SENDING_S = 0.05

Result = TypeVar("Result")
Kind = Literal["split", "place", "route"]

log = structlog.get_logger()


@dataclass(eq=False, slots=True)
class _Worker:
    """One process, with an executor of its own so that its death fails no other's job."""

    executor: ProcessPoolExecutor
    kind: Kind
    sent: Sent = field(default_factory=Sent)


class Workers:
    """`preload` names modules for the fork server to import once, instead of each worker."""

    def __init__(
        self, fabric: Fabric, *, preload: list[str], splitters: int | None = None, routers: int | None = None
    ) -> None:
        cores = len(os.sched_getaffinity(0))
        worthwhile = min(MOST_ROUTERS, cores // 2, len(fabric.switches) // SWITCHES_FOR_A_ROUTER)
        self.splitters = max(2, splitters or cores)
        self._routers = routers or (worthwhile if worthwhile > 1 else 0)
        self._placers = min(DEFAULT_POLICY.placers + _REHEARSERS, self.splitters)
        self._fabric = pickle.dumps(replace(fabric))  # A copy, which has none of its indexes.
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__, *preload])
        self._idle: list[_Worker] = []
        self._executors: set[ProcessPoolExecutor] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._turns = {"split": asyncio.Semaphore(self.splitters), "place": asyncio.Semaphore(self._placers)}
        self._shares: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(max(1, self.splitters // 4))
        )
        self._routers_alive = 0
        self._warm_up(min(_FEWEST_READY, self.splitters), min(_FEWEST_READY, self._placers))

    def prepare_to_lead(self) -> None:
        """Start the routers. On a fabric large enough to have any, start all the others too, for bursts."""
        self.start_routers()
        if self._routers:
            self._background(self._warm_up_later())

    async def _warm_up_later(self) -> None:
        await asyncio.sleep(_TAKING_OVER_S)
        self._warm_up(self.splitters, self._placers)

    def _warm_up(self, splitters: int, placers: int) -> None:
        for _ in range(splitters):
            self._background(self._run("split", os.getpid))
        for _ in range(placers):
            self._background(self._run("place", _prepare))

    def start_routers(self) -> None:
        """Start those that are missing. Only a leader needs any."""
        for _ in range(self._routers - self._routers_alive):
            self._routers_alive += 1
            self._background(self._start_router())

    @property
    def idle_routers(self) -> int:
        return sum(worker.kind == "route" for worker in self._idle)

    async def run(self, job: Callable[[], Result], tenant: str | None) -> Result:
        """Run a picklable job in a splitter. A tenant gets a quarter at most; None is the operator."""
        async with contextlib.nullcontext() if tenant is None else self._shares[tenant]:
            return await self._run("split", job)

    async def work_on(self, job: SituationJob) -> Any:
        """Run a job in a placer, on its mirror of the situation."""
        if job.is_the_planners:
            return await self._run_on_mirror(self._take("place"), job)
        return await self._in_turn("place", partial(self._run_on_mirror, job=job))

    def refresh_mirrors(self, outline: Situation) -> None:
        """Bring one idle placer up to date, so that a burst finds them all with little to catch up on."""
        placers = [worker for worker in self._idle if worker.kind == "place"]
        if len(placers) > 1:
            self._idle.remove(placers[0])
            self._background(self._run_on_mirror(placers[0], SituationJob(outline, _do_nothing)))

    async def make_room(self, job: RoomJob, tenant: str | None) -> RoomMade | NoRoom:
        """This may take seconds, so it runs in a splitter, where no edit's placement waits for it."""
        return await self.run(partial(_make_room, job), tenant)

    async def route(self, batch: RouteBatch) -> dict[str, Routing]:
        """Share a batch out among the idle routers. What they do not answer in time is left out."""
        self.start_routers()
        routers = [worker for worker in self._idle if worker.kind == "route"][: len(batch.jobs)]
        if not routers:
            return {}
        shares = []
        for index, router in enumerate(routers):
            self._idle.remove(router)
            share = RouteBatch(batch.charges, batch.jobs[index :: len(routers)])
            shares.append(self._background(self._run_on(router, partial(_route, share))))
        finished, _ = await asyncio.wait(shares, timeout=LONGEST_ROUTING_S)
        answers = [share.result() for share in finished if not share.exception()]
        if len(answers) < len(shares):
            log.warning("routers failed", failed=len(shares) - len(answers))
        return {name: routing for answer in answers for name, routing in answer.items()}

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for executor in self._executors:
            executor.shutdown(wait=False, cancel_futures=True)

    async def _run(self, kind: Kind, job: Callable[[], Result]) -> Result:
        return await self._in_turn(kind, partial(self._run_on, job=job))

    async def _in_turn(self, kind: Kind, run_on: Callable[[_Worker], Awaitable[Result]]) -> Result:
        async def run() -> Result:
            try:
                began_s = time.monotonic()
                result = await run_on(self._take(kind))
                log.info("solved", job=kind, took_s=round(time.monotonic() - began_s, 3))
                return result
            finally:
                self._turns[kind].release()

        await self._turns[kind].acquire()
        # The worker and the turn stay taken until the job has ended, even if its caller gives up.
        return await asyncio.shield(self._background(run()))

    def _take(self, kind: Kind) -> _Worker:
        """Take the worker that became idle last, whose caches are the warmest, or else start one."""
        for worker in reversed(self._idle):
            if worker.kind == kind:
                self._idle.remove(worker)
                return worker
        return self._new_worker(kind)

    async def _run_on_mirror(self, worker: _Worker, job: SituationJob) -> Any:
        try:
            update = worker.sent.update_to(job.outline)
            outcome, faults = await self._run_on(worker, partial(_work_on, update, job.work))
        except BaseException:
            worker.sent.forget()
            raise
        for deployment, fault in faults:
            log.error("a fault was contained", deployment=deployment, exception=fault)
        return outcome

    def _new_worker(self, kind: Kind) -> _Worker:
        executor = ProcessPoolExecutor(1, self._context, initializer=_begin, initargs=(self._fabric, kind))
        self._executors.add(executor)
        return _Worker(executor, kind)

    async def _start_router(self) -> None:
        await self._run_on(self._new_worker("route"), _prepare)

    async def _run_on(self, worker: _Worker, job: Callable[[], Result]) -> Result:
        try:
            # The first job starts the process, and that takes a while.
            future = await asyncio.to_thread(worker.executor.submit, _bounded, job)
        except (BrokenProcessPool, OSError) as error:
            raise self._bury(worker, error) from None
        try:
            return await asyncio.wrap_future(future)
        except BrokenProcessPool as error:
            raise self._bury(worker, error) from None
        finally:
            if worker.executor in self._executors:
                self._idle.append(worker)

    def _bury(self, worker: _Worker, error: Exception) -> UnavailableError:
        log.warning("worker lost", job=worker.kind, why=repr(error))
        worker.executor.shutdown(wait=False)
        self._executors.discard(worker.executor)
        if worker.kind == "route":
            self._routers_alive -= 1
        return UnavailableError("A solver process died. Nothing has changed.")

    def _background(self, work: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda done: done.cancelled() or done.exception())  # Its caller may be gone.
        return task


# In a worker

_pickled_fabric = b""
_last_batch: RouteBatch | None = None


def _begin(fabric: bytes, kind: Kind) -> None:
    global _pickled_fabric
    _pickled_fabric = fabric
    if kind == "split":
        priorities.become_solver()
    gc.freeze()
    gc.set_threshold(_OBJECTS_TO_COLLECT_IN_A_JOB, 1, 1)
    resource.setrlimit(resource.RLIMIT_DATA, (MOST_MEMORY_BYTES, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    signal.signal(signal.SIGPROF, _give_up)
    # It leaves Ctrl-C to the orchestrator, and ends when that does, however that ends.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_die_with_parent, daemon=True).start()


def _die_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        multiprocessing.connection.wait([parent.sentinel])
        os._exit(0)


def _give_up(*_: object) -> None:
    raise InputError(f"The deployment is too large: compiling it takes more than {LONGEST_JOB_S} s.")


def _bounded(job: Callable[[], Result]) -> Result:
    signal.setitimer(signal.ITIMER_PROF, LONGEST_JOB_S)
    try:
        return job()
    except MemoryError:
        raise InputError("The deployment is too large: compiling it takes too much memory.") from None
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        if gc.get_count()[0] > _OBJECTS_TO_COLLECT_AFTER_ONE:
            threading.Timer(_SENDING_S, gc.collect).start()


@cache
def _network() -> Network:
    return Network(pickle.loads(_pickled_fabric))


def _prepare() -> None:
    _network()


@cache
def _mirror() -> Mirror:
    return Mirror(_network())


def _work_on(
    update: Update, work: Callable[[Situation], Result]
) -> tuple[Result, list[tuple[str | None, str]]]:
    situation = _mirror().after(update)
    outcome = work(situation)
    faults = [(name, "".join(traceback.format_exception(error))) for name, error in situation.memory.faults]
    return outcome, faults


def _do_nothing(_situation: Situation) -> None:
    return


def _make_room(job: RoomJob) -> RoomMade | NoRoom:
    return job.run(_network())


def _route(batch: RouteBatch) -> dict[str, Routing]:
    global _last_batch
    _last_batch = batch  # The next has mostly the same charges, and these need not be decoded again.
    return batch.run(_network())
