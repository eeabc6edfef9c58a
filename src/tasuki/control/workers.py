"""An orchestrator's one pool of worker processes, for all that is too slow or too risky to do in the leader.

Any idle worker takes any job. Limits on each kind of job keep workers free for the others: an edit's
placement never waits behind long searches, and one tenant never has all the splitters. Workers yield the
processor to packets, but for the few that route, since repairs wait for those.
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
from collections import defaultdict
from collections.abc import Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, replace
from functools import cache, lru_cache, partial
from typing import Any, Literal, TypeVar

import msgspec
import structlog

from tasuki import priorities
from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Fabric, Refusal
from tasuki.place import Network, NoRoom, Occupancy, Placement, RoomMade, Routing
from tasuki.rollout import DEFAULT_POLICY, PlaceJob, RoomJob, RouteBatch, RouteJob

LONGEST_JOB_S = 60
LONGEST_ROUTING_S = 5.0
MOST_MEMORY_BYTES = 8 << 30
MOST_ROUTERS = 8
SWITCHES_FOR_A_ROUTER = 100
"""On a small fabric routes are found sooner than they could be sent."""
_FEWEST_READY = 4
_TAKING_OVER_S = 1.5
"""A new leader has better things to do than to start processes, for about this long."""
_KEPT_CHARGES = 512
_OBJECTS_TO_COLLECT_IN_A_JOB = 3_000_000
_OBJECTS_TO_COLLECT_AFTER_ONE = 50_000
"""Collecting in a job mostly walks a program that is still in use, and took up to a third of a split."""
_SENDING_S = 0.05

Result = TypeVar("Result")
Kind = Literal["split", "place", "route"]

log = structlog.get_logger()


@dataclass(slots=True)
class _Worker:
    """One process, with an executor of its own so that its death fails no other's job."""

    executor: ProcessPoolExecutor
    last_kind: Kind


class Workers:
    """`preload` names modules for the fork server to import once, instead of each worker."""

    def __init__(
        self, fabric: Fabric, *, preload: list[str], splitters: int | None = None, routers: int | None = None
    ) -> None:
        cores = len(os.sched_getaffinity(0))
        worthwhile = min(MOST_ROUTERS, cores // 2, len(fabric.switches) // SWITCHES_FOR_A_ROUTER)
        self.splitters = max(2, splitters or cores)
        self._routers = routers or (worthwhile if worthwhile > 1 else 0)
        self._placers = min(DEFAULT_POLICY.placers, self.splitters)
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
        return sum(worker.last_kind == "route" for worker in self._idle)

    async def run(self, job: Callable[[], Result], tenant: str | None) -> Result:
        """Run a picklable job in a splitter. A tenant gets a quarter at most; None is the operator."""
        async with contextlib.nullcontext() if tenant is None else self._shares[tenant]:
            return await self._run("split", job)

    async def place(self, job: PlaceJob) -> Placement | Refusal:
        answer = await self._run("place", partial(_place, await asyncio.to_thread(_encode, job)))
        return answer if isinstance(answer, Refusal) else msgspec.msgpack.decode(answer, type=Placement)

    async def make_room(self, job: RoomJob, tenant: str | None) -> RoomMade | NoRoom:
        """This may take seconds, so it runs in a splitter, where no edit's placement waits for it."""
        return await self.run(partial(_make_room, await asyncio.to_thread(_encode, job)), tenant)

    async def route(self, batch: RouteBatch) -> dict[str, Routing]:
        """Share a batch out among the idle routers. What they do not answer in time is left out."""
        self.start_routers()
        routers = [worker for worker in self._idle if worker.last_kind == "route"][: len(batch.jobs)]
        if not routers:
            return {}
        charges = {name: msgspec.msgpack.encode(charge) for name, charge in batch.charges.items()}
        shares = []
        for index, router in enumerate(routers):
            self._idle.remove(router)
            jobs = msgspec.msgpack.encode(batch.jobs[index :: len(routers)])
            shares.append(self._background(self._run_on(router, partial(_route, charges, jobs))))
        finished, _ = await asyncio.wait(shares, timeout=LONGEST_ROUTING_S)
        answers = [share.result() for share in finished if not share.exception()]
        if len(answers) < len(shares):
            log.warning("routers failed", failed=len(shares) - len(answers))
        return await asyncio.to_thread(_decode_routings, answers)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for executor in self._executors:
            executor.shutdown(wait=False, cancel_futures=True)

    async def _run(self, kind: Kind, job: Callable[[], Result]) -> Result:
        async def run_in_turn() -> Result:
            try:
                began_s = time.monotonic()
                result = await self._run_on(self._take(kind), job)
                log.info("solved", job=kind, took_s=round(time.monotonic() - began_s, 3))
                return result
            finally:
                self._turns[kind].release()

        await self._turns[kind].acquire()
        # The worker and the turn stay taken until the job has ended, even if its caller gives up.
        return await asyncio.shield(self._background(run_in_turn()))

    def _take(self, kind: Kind) -> _Worker:
        """Take an idle worker, if possible one whose caches suit the job, or else start one."""
        idle = [worker for worker in reversed(self._idle) if worker.last_kind != "route"]
        alike = [worker for worker in idle if worker.last_kind == kind]
        is_full = len(self._executors) - self._routers_alive >= self.splitters + self._placers
        if not alike and not (idle and is_full):
            return self._new_worker(kind)
        worker = (alike or idle)[0]
        self._idle.remove(worker)
        worker.last_kind = kind
        return worker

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
        log.warning("worker lost", job=worker.last_kind, why=repr(error))
        worker.executor.shutdown(wait=False)
        self._executors.discard(worker.executor)
        if worker.last_kind == "route":
            self._routers_alive -= 1
        return UnavailableError("A solver process died. Nothing has changed.")

    def _background(self, work: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda done: done.cancelled() or done.exception())  # Its caller may be gone.
        return task


def _encode(job: PlaceJob | RoomJob) -> bytes:
    """Pickling so many small records took longer than placing them, and in the leader's process."""
    return msgspec.msgpack.encode(job, enc_hook=lambda mapping: dict(mapping.items()))


def _decode_routings(answers: list[bytes]) -> dict[str, Routing]:
    routings = {}
    for answer in answers:
        routings.update(msgspec.msgpack.decode(answer, type=dict[str, Routing]))
    return routings


# In a worker

_pickled_fabric = b""


def _begin(fabric: bytes, kind: Kind) -> None:
    global _pickled_fabric
    _pickled_fabric = fabric
    if kind != "route":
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


def _place(encoded: bytes) -> bytes | Refusal:
    answer = msgspec.msgpack.decode(encoded, type=PlaceJob).run(_network())
    return answer if isinstance(answer, Refusal) else msgspec.msgpack.encode(answer)


def _make_room(encoded: bytes) -> RoomMade | NoRoom:
    return msgspec.msgpack.decode(encoded, type=RoomJob).run(_network())


@lru_cache(_KEPT_CHARGES)
def _decode_charge(encoded: bytes) -> Occupancy:
    return msgspec.msgpack.decode(encoded, type=Occupancy)


def _route(encoded_charges: dict[str, bytes], encoded_jobs: bytes) -> bytes:
    charges = {name: _decode_charge(charge) for name, charge in encoded_charges.items()}
    jobs = msgspec.msgpack.decode(encoded_jobs, type=tuple[RouteJob, ...])
    return msgspec.msgpack.encode(RouteBatch(charges, jobs).run(_network()))
