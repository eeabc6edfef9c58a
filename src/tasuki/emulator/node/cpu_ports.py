"""A node's side towards tenants' controllers: each deployment's queue of packet-ins or digests.

An endpoint also remembers how far each controller's packet-outs have come, since a new leader may send some
again.
"""

import asyncio
import contextlib
import secrets
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace

from cachetools import LRUCache

from tasuki.forwarding.controller_queue import PACKET_IN, Batch, ControllerQueue, Message
from tasuki.forwarding.cpu_port import OVER_RATE, WAIT_FOR_A_LISTENER_S, PacketsIn, RateLimit
from tasuki.forwarding.packets import split_records
from tasuki.wire.p4runtime.externs import QueueOrder

_MOST_DEPLOYMENTS, _MOST_SENDERS = 4096, 256


class CpuPorts:
    """`count` is given a deployment, a reason and a number lost. `on_change` is told that a report is due."""

    def __init__(self, count: Callable[[str, str, int], None], on_change: Callable[[], None]) -> None:
        self._count, self._on_change = count, on_change
        self._queues = defaultdict[str, ControllerQueue](lambda: ControllerQueue(secrets.token_hex(8)))
        self._rates = defaultdict[str, RateLimit](RateLimit)
        self._arrivals: weakref.WeakValueDictionary[str, asyncio.Event] = weakref.WeakValueDictionary()
        self._next_numbers: LRUCache[str, LRUCache[str, int]] = LRUCache(_MOST_DEPLOYMENTS)

    def queued(self) -> dict[str, int]:
        return {deployment: len(queue) for deployment, queue in self._queues.items() if queue}

    def forget(self, deployment: str) -> None:
        self._queues.pop(deployment, None)
        self._rates.pop(deployment, None)

    def put_packets(self, packets: PacketsIn) -> None:
        within_rate = self._rates[packets.deployment].admit(packets.count, time.monotonic())
        frames = zip(range(within_rate), split_records(packets.records), strict=False)
        messages = [Message(PACKET_IN, packets.origin, bytes(frame)) for _, (_, frame) in frames]
        self.put(packets.deployment, messages, lost={OVER_RATE: packets.count - within_rate})

    def put(self, deployment: str, messages: Iterable[Message], *, lost: Mapping[str, int]) -> None:
        """`lost` has, by reason, the messages that never got as far as the queue."""
        queue = self._queues[deployment]
        queue.put(messages, time.monotonic())
        self._book(deployment, {**lost, **queue.take_losses()})
        self._on_change()
        if arrival := self._arrivals.pop(deployment, None):
            arrival.set()

    async def carry_out(self, order: QueueOrder) -> Batch:
        """With nothing to give, it answers as soon as a message comes, or once the order's wait is over.

        An order that has waited takes nothing, since the stream that it was for may have ended meanwhile.
        """
        queue = self._queues[order.deployment]
        waiting_before = len(queue)
        queue.set_listeners(order.listeners, order.stamp)
        queue.expire_packet_ins(time.monotonic() - WAIT_FOR_A_LISTENER_S)
        batch = queue.read(order.reading, order.stamp) if order.reading else Batch(queue.name)
        self._book(order.deployment, queue.take_losses())
        if len(queue) != waiting_before:
            self._on_change()
        if batch.messages or not order.wait_s:
            return batch
        arrival = self._arrivals.setdefault(order.deployment, asyncio.Event())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(order.wait_s):
                await arrival.wait()
            return replace(batch, is_last=False)
        return batch

    def enter_once(
        self, deployment: str, sender: str, frames: Mapping[int, bytes], enter: Callable[[list[bytes]], None]
    ) -> None:
        """Give `enter` each of a sender's numbered packet-outs that it has not taken before."""
        next_numbers = self._next_numbers.setdefault(deployment, LRUCache(_MOST_SENDERS))
        next_number = next_numbers.get(sender, 0)
        if fresh := [frame for number, frame in frames.items() if number >= next_number]:
            enter(fresh)
            next_numbers[sender] = max(frames) + 1

    def _book(self, deployment: str, losses: Mapping[str, int]) -> None:
        for reason, lost in losses.items():
            if lost:
                self._count(deployment, reason, lost)
