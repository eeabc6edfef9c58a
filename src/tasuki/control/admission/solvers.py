"""The processes that split and place. They yield to packets, and no job may hold one for long."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import resource
import signal
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import msgspec
import structlog

from tasuki import priorities
from tasuki.control.admission.builds import TargetCompiler
from tasuki.control.admission.request import Request, read_request
from tasuki.control.workers import follow_parent
from tasuki.errors import InputError, UnavailableError
from tasuki.fabric import Fabric, Refusal, dump_fabric, load_fabric
from tasuki.place import Chain, Network, Occupancy, Placement, place

LONGEST_JOB_S = 60
MOST_MEMORY_BYTES = 8 << 30
PLACERS = 4
"""Placements made side by side may want the same room, so more of them would mostly be thrown away."""
_COLLECTION_THRESHOLDS = (50_000, 1, 1)
"""With Python's own, a quarter of an edit's split goes on walking a program that is still in use."""

Result = TypeVar("Result")
_network: Network
log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class PlaceJob:
    chain: Chain
    occupancy: Occupancy
    previous: tuple[Chain, Placement] | None
    serving: tuple[Chain, Placement] | None
    avoid: frozenset[str]
    seed: int = 0
    loosely: bool = False
    successor: tuple[Chain, Placement] | None = None


class Solvers:
    """Splits and placements have separate processes, so that an edit never waits behind a long search."""

    def __init__(self, fabric: Fabric, target_compiler: TargetCompiler, processes: int | None = None) -> None:
        self.target_compiler = target_compiler
        self.splitters = max(2, processes or len(os.sched_getaffinity(0)))
        self.waiting = 0
        self._fabric = dump_fabric(fabric)
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(["tasuki.control.admission", target_compiler.__module__])
        self._sizes = {"split": self.splitters, "place": min(PLACERS, self.splitters)}
        self._pools = {kind: self._start(kind) for kind in self._sizes}
        self._turns = asyncio.Semaphore(self.splitters)
        self._shares: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(max(1, self.splitters // 4))
        )
        self.placing = asyncio.Semaphore(self._sizes["place"])

    def _start(self, kind: str) -> ProcessPoolExecutor:
        fabric = self._fabric if kind == "place" else None
        pool = ProcessPoolExecutor(self._sizes[kind], self._context, initializer=_begin, initargs=(fabric,))
        for _ in range(min(PLACERS, self._sizes[kind])):
            pool.submit(os.getpid)
        return pool

    @contextlib.asynccontextmanager
    async def turn(self, tenant: str | None) -> AsyncIterator[None]:
        """The right to one splitter. A tenant gets a quarter of them at most; None is the operator."""
        async with contextlib.AsyncExitStack() as stack:
            if tenant is not None:
                await stack.enter_async_context(self._shares[tenant])
            self.waiting += 1
            stack.callback(self._leave)
            await stack.enter_async_context(self._turns)
            yield

    def _leave(self) -> None:
        self.waiting -= 1

    async def run(self, job: Callable[[], Result]) -> Result:
        """Runs a picklable job in a splitter. The caller holds a `turn`."""
        return await self._run("split", job)

    async def read(self, name: str, body: bytes, tenant: str | None) -> Request:
        """Parses a deployment's document in a splitter, where it can harm only its sender's share."""
        async with self.turn(tenant):
            return await self._run("split", partial(read_request, name, body))

    async def place(self, job: PlaceJob) -> Placement | Refusal:
        # Pickling so many small records took longer than placing them, and in the leader's process.
        encoded = await asyncio.to_thread(msgspec.msgpack.encode, job, enc_hook=lambda m: dict(m.items()))
        answer = await self._run("place", partial(_place, encoded))
        return answer if isinstance(answer, Refusal) else msgspec.msgpack.decode(answer, type=Placement)

    async def _run(self, kind: str, job: Callable[[], Result]) -> Result:
        pool, began_s = self._pools[kind], time.monotonic()
        try:
            result = await asyncio.wrap_future(pool.submit(_bounded, job))
            log.info("solved", job=kind, took_s=round(time.monotonic() - began_s, 3))
            return result
        except BrokenProcessPool:
            if self._pools[kind] is pool:
                self._pools[kind] = self._start(kind)
            raise UnavailableError("A solver process died. Nothing has changed.") from None

    def close(self) -> None:
        for pool in self._pools.values():
            pool.shutdown(wait=False, cancel_futures=True)


def _begin(fabric: Any) -> None:
    global _network
    priorities.become_solver()
    gc.set_threshold(*_COLLECTION_THRESHOLDS)
    resource.setrlimit(resource.RLIMIT_DATA, (MOST_MEMORY_BYTES, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    signal.signal(signal.SIGPROF, _give_up)
    follow_parent()
    if fabric is not None:
        _network = Network(load_fabric(fabric))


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


def _place(encoded: bytes) -> bytes | Refusal:
    job = msgspec.msgpack.decode(encoded, type=PlaceJob)
    answer = place(
        _network,
        job.chain,
        job.occupancy,
        previous=job.previous,
        serving=job.serving,
        successor=job.successor,
        avoid=job.avoid,
        seed=job.seed,
        loosely=job.loosely,
    )
    return answer if isinstance(answer, Refusal) else msgspec.msgpack.encode(answer)
