"""Takes over the queues of nodes that leave, and serves them. See `rollout/hardware/stored_queues.py`."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Awaitable, Callable
from functools import partial

from tasuki.control.domain import Fleet
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.forwarding.controller_queue import (
    ControllerQueue,
    HandOver,
    ListenerBatch,
    QueueReading,
    SavedQueue,
)
from tasuki.rollout import Situation, State
from tasuki.rollout.hardware import stored_queues

_LOOK_EVERY_S = 0.1


class StoredQueues:
    """`change` returns once the state that it is given is durable."""

    def __init__(
        self,
        fleet: Fleet,
        situation: Callable[[], Situation],
        change: Callable[[Callable[[Situation], State]], Awaitable[State]],
    ) -> None:
        self._fleet, self._situation, self._change = fleet, situation, change
        self._loaded: dict[str, ControllerQueue] = {}
        self._turns: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    async def take_over(self) -> None:
        """Run until cancelled. A node that is slow to answer holds up no other."""
        under_way: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_LOOK_EVERY_S)
                situation = self._situation()
                under_way = {node: task for node, task in under_way.items() if not task.done()}
                for node, order in stored_queues.orders(situation).items():
                    if node not in under_way:
                        under_way[node] = tasks.create_task(self._carry_out(node, order))
                for name in self._loaded.keys() - situation.state.stored_queues.keys():
                    del self._loaded[name]

    async def _carry_out(self, node: str, order: HandOver) -> None:
        with contextlib.suppress(ConflictError, NotFoundError, UnavailableError):
            if saved := await self._fleet.hand_over_queues(node, order):
                await self._change(partial(stored_queues.store, node=node, saved=saved))

    async def read(
        self, name: str, listeners: frozenset[str], reading: QueueReading | None = None, wait_s: float = 0.0
    ) -> ListenerBatch:
        """Do for a stored queue what `Fleet.read_queue` does for a node's."""
        async with self._turns.setdefault(name, asyncio.Lock()):
            state, now_s = self._situation().state, time.monotonic()
            if (stored := state.stored_queues.get(name)) is None or not stored.summary.waiting:
                raise NotFoundError("Nothing waits in that queue any more.")
            queue = self._loaded.pop(name, None)  # It is put back only if the store agrees with it.
            if queue is None or queue.cursors() != stored.cursors:
                saved = SavedQueue(name, state.stored_messages[name], stored.cursors)
                queue = await asyncio.to_thread(ControllerQueue.load, saved, now_s)
            batch = queue.serve(listeners, reading, (0, 0), now_s)
            if (after := queue.cursors()) != stored.cursors:
                note = partial(stored_queues.note_reading, name=name, before=stored.cursors, after=after)
                await self._change(partial(note, waiting=len(queue), losses=queue.take_losses()))
            self._loaded[name] = queue
        if not batch.messages:
            await asyncio.sleep(wait_s)
        return batch
