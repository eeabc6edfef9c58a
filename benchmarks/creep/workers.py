"""A placer or a router with a process, a mirror and caches of its own. Its caller waits for each job."""

import gc
import pickle
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from multiprocessing.reduction import ForkingPickler

from tasuki.control.pool.mirrors import Changes, Mirror, MirrorUpdate, Sent
from tasuki.fabric import Fabric
from tasuki.place import Network
from tasuki.rollout import RouteBatch, RouteJob, Situation, SituationJob
from tasuki.rollout.view.jobs import Job

_own: tuple[Mirror, Network]


class Worker:
    def __init__(self, network: Network) -> None:
        self.free_s = 0.0
        self._sent = Sent()
        self._process = ProcessPoolExecutor(1, get_context("spawn"), _set_up, (replace(network.fabric),))

    def close(self) -> None:
        self._process.shutdown()

    def request_for(self, job: Job) -> bytes:
        match job:
            case SituationJob(outline, work):
                request = partial(_work_on, self._sent.update_to(outline), work)
            case RouteBatch(charges, jobs):
                request = partial(_route, self._sent.update_charges_to(charges), jobs)
            case _:
                request = partial(_run, job)
        return bytes(ForkingPickler.dumps(request))

    def run(self, request: bytes) -> tuple[bytes, float]:
        """Return the pickled outcome, and the processor time that it took."""
        return self._process.submit(_timed, request).result()


def _set_up(fabric: Fabric) -> None:
    global _own
    gc.disable()  # A real worker collects between its jobs.
    network = Network(fabric)
    _own = Mirror(network), network


def _timed(request: bytes) -> tuple[bytes, float]:
    began_s = time.thread_time()
    reply = bytes(ForkingPickler.dumps(pickle.loads(request)(*_own)))
    return reply, time.thread_time() - began_s


def _work_on(update: MirrorUpdate, work: Callable[[Situation], object], mirror: Mirror, _: Network) -> object:
    return work(mirror.after(update))


def _route(changes: Changes, jobs: tuple[RouteJob, ...], mirror: Mirror, network: Network) -> object:
    return RouteBatch(mirror.charges_after(changes), jobs).run(network)


def _run(job: Job, _: Mirror, network: Network) -> object:
    return job.run(network)
