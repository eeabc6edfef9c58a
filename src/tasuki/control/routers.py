"""The processes in which the planner has many deployments routed at once."""

import contextlib
import multiprocessing
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from functools import lru_cache
from itertools import chain
from typing import Any

import msgspec
import structlog

from tasuki.control.workers import follow_parent
from tasuki.fabric import Fabric, dump_fabric, load_fabric
from tasuki.place import Network, Occupancy, Routing
from tasuki.rollout import Charges, RouteJob, Router, route_here

MOST_ROUTERS = 8
SWITCHES_FOR_A_ROUTER = 100
"""On a small fabric routes are found sooner than they could be sent."""
PATIENCE_S = 5.0
_KEPT_CHARGES = 512

_network: Network
log = structlog.get_logger()


@contextlib.contextmanager
def routers_for(fabric: Fabric) -> Iterator[Router | None]:
    cores = len(os.sched_getaffinity(0))
    size = min(MOST_ROUTERS, cores // 2, len(fabric.switches) // SWITCHES_FOR_A_ROUTER)
    if size < 2:
        yield None
    else:
        with contextlib.closing(Routers(fabric, size)) as routers:
            yield routers


class Routers:
    """A `Router`. While it has no processes, at first or after they failed, it routes by itself."""

    def __init__(self, fabric: Fabric, size: int) -> None:
        self._fabric = fabric
        self._size = size
        self._starter = ThreadPoolExecutor(1)
        self._pool = self._starter.submit(self._start)

    @property
    def are_ready(self) -> bool:
        return self._pool.done() and not self._pool.exception()

    def _start(self) -> ProcessPoolExecutor:
        context, fabric = multiprocessing.get_context("forkserver"), dump_fabric(self._fabric)
        try:
            pool = ProcessPoolExecutor(self._size, context, initializer=_begin, initargs=(fabric,))
            wait([pool.submit(os.getpid) for _ in range(self._size)])
        except Exception as error:
            log.warning("routers did not start", why=repr(error))
            raise
        return pool

    def __call__(self, network: Network, charges: Charges, jobs: Sequence[RouteJob]) -> Sequence[Routing]:
        if not (jobs and self.are_ready):
            return route_here(network, charges, jobs)
        encoded = {name: msgspec.msgpack.encode(charge) for name, charge in charges.items()}
        each = -(-len(jobs) // self._size)
        shares = [msgspec.msgpack.encode(jobs[first : first + each]) for first in range(0, len(jobs), each)]
        try:
            answers = self._pool.result().map(_route, [encoded] * len(shares), shares, timeout=PATIENCE_S)
            return list(chain.from_iterable(msgspec.msgpack.decode(a, type=list[Routing]) for a in answers))
        except (BrokenProcessPool, TimeoutError) as error:
            log.warning("routers failed", why=repr(error))
            self._stop()
            self._pool = self._starter.submit(self._start)
            return route_here(network, charges, jobs)

    def close(self) -> None:
        self._stop()
        self._starter.shutdown(wait=False)

    def _stop(self) -> None:
        """Behind the start, which may still be under way."""
        self._starter.submit(lambda pool: pool.result().shutdown(wait=False, cancel_futures=True), self._pool)


def _begin(fabric: Any) -> None:
    global _network
    follow_parent()
    _network = Network(load_fabric(fabric))


@lru_cache(_KEPT_CHARGES)
def _decode_charge(encoded: bytes) -> Occupancy:
    return msgspec.msgpack.decode(encoded, type=Occupancy)


def _route(encoded: dict[str, bytes], share: bytes) -> bytes:
    charges = {name: _decode_charge(charge) for name, charge in encoded.items()}
    jobs = msgspec.msgpack.decode(share, type=list[RouteJob])
    return msgspec.msgpack.encode(route_here(_network, charges, jobs))
