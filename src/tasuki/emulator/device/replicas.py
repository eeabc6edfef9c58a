"""A switch's replicas of written entries, and the feeds that wait to be applied to them."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import cast

import structlog

from tasuki.emulator import engine
from tasuki.emulator.node import Node
from tasuki.forwarding import Binding, NodeRoutes
from tasuki.forwarding.feeds import Fed, Feed, FeedAssembly, take_feed

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class _ReplicaJob:
    generation: int
    segment: int
    number: int
    steps: Iterator[Fed | None]
    answer: Callable[[Fed], None]


class Replicas:
    """A replica lasts while some generation runs it.

    Replicas with feeds take turns, a step each, so one tenant's large write does not hold up another's.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        self._replicas: dict[Binding, engine.Replica] = {}
        self._queues: dict[engine.Replica, deque[_ReplicaJob]] = {}
        self._assemblies: dict[tuple[int, int], FeedAssembly] = {}

    def of(self, binding: Binding, segment: engine.RunningSegment, bank: engine.Bank) -> engine.Replica:
        if binding not in self._replicas:
            self._replicas[binding] = segment.replica(bank, self._node.exclusive, binding.counter_epoch)
        return self._replicas[binding]

    def merges_digests(self, segment: str, table: str) -> bool:
        """Say whether a digest is on, and every version that runs a segment lets its repeats be left out."""
        own = (each for binding, each in self._replicas.items() if binding.segment == segment)
        configs = [each.digest_configs[table] for each in own if table in each.digest_configs]
        return bool(configs) and all(config.merges_repeats for config in configs)

    def keep_only(self, routes: Iterable[NodeRoutes]) -> None:
        """Forget the replicas that none of these generations runs."""
        in_use = {binding for each in routes for binding in each.bindings.values()}
        self._replicas = {binding: each for binding, each in self._replicas.items() if binding in in_use}
        self._assemblies = {key: each for key, each in self._assemblies.items() if self._node.runner(*key)}

    def feed(self, feed: Feed, answer: Callable[[Fed], None]) -> None:
        """Queue a feed, replacing any feed that it repeats. A feed for an unknown generation is dropped."""
        runner = cast(engine.Runner | None, self._node.runner(feed.generation, feed.segment))
        if runner is None:
            return
        if feed.pieces > 1:
            whole = self._assemble(feed, runner.replica, answer)
            if whole is None:
                return
            feed = whole
        self._assemblies.pop((feed.generation, feed.segment), None)
        is_idle = runner.replica not in self._queues
        queue = self._queues.setdefault(runner.replica, deque())
        for job in list(queue)[1:]:
            if (job.generation, job.segment) == (feed.generation, feed.segment):
                queue.remove(job)
        queue.append(_ReplicaJob(feed.generation, feed.segment, feed.number, take_feed(feed, runner), answer))
        if is_idle:
            self._step(runner.replica)

    def _assemble(self, piece: Feed, replica: engine.Replica, answer: Callable[[Fed], None]) -> Feed | None:
        """Return the whole feed if this piece completes it.

        A piece of a feed that is being applied is dropped.
        """
        key = piece.generation, piece.segment
        for job in self._queues.get(replica, ()):
            if (job.generation, job.segment, job.number) == (*key, piece.number):
                return None
        outcome = self._assemblies.setdefault(key, FeedAssembly()).add(piece)
        if isinstance(outcome, Fed):
            answer(outcome)
            return None
        return outcome

    def _step(self, replica: engine.Replica) -> None:
        queue = self._queues[replica]
        job = queue[0]
        try:
            fed = next(job.steps)
        except Exception:
            log.exception("a feed was not applied", generation=job.generation)
            fed = Fed(job.number, job.generation, job.segment, replica.through, 0, has_failed=True)
        if fed:
            queue.popleft().answer(fed)
        if queue:
            asyncio.get_running_loop().call_soon(self._step, replica)
        else:
            del self._queues[replica]
