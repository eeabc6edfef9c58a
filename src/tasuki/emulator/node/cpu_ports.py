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
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from cachetools import LRUCache

from tasuki.emulator.node.queue_log import Boots, QueueLog, Queues, recover
from tasuki.errors import UnavailableError
from tasuki.forwarding.controller_queue import (
    PACKET_IN,
    ControllerQueue,
    HandOver,
    ListenerBatch,
    Message,
    SavedQueue,
)
from tasuki.forwarding.cpu_port import OVER_RATE, Entered, Entrance, Origin, PacketsIn, RateLimit
from tasuki.forwarding.node import QueueSummary
from tasuki.forwarding.packets import split_records
from tasuki.wire.p4runtime.externs import NumberedPacketsOrder, QueueOrder

_MOST_DEPLOYMENTS, _MOST_SENDERS = 4096, 256


class Bequest(NamedTuple):
    """A queue that an endpoint leaves to its next process."""

    deployment: str
    queue: SavedQueue
    is_sealed: bool


class SavedSenders(NamedTuple):
    """A record of packet-outs that an endpoint leaves to its next process. `numbers` are starts and stops."""

    name: str
    version: int
    numbers: dict[str, tuple[int, int]]


@dataclass(slots=True)
class _Senders:
    """A deployment's record of the packet-outs that have been dealt with here, by their sender.

    `version` last took any. A record that `is_inherited` holds only for that version, since another may have
    had its CPU port elsewhere while no process was here to hear of it.
    """

    name: str
    numbers: LRUCache[str, range] = field(default_factory=lambda: LRUCache(_MOST_SENDERS))
    version: int = 0
    is_inherited: bool = False


class CpuPorts:
    """`count` is given a deployment, a reason and a number lost. `on_change` is told that a report is due."""

    def __init__(self, count: Callable[[str, str, int], None], on_change: Callable[[], None]) -> None:
        self._count, self._on_change = count, on_change
        self._queues = defaultdict[str, ControllerQueue](lambda: ControllerQueue(secrets.token_hex(8)))
        self._sealed: dict[str, tuple[QueueSummary, SavedQueue]] = {}  # by the queue's name
        self._has_left = False
        self._log: QueueLog | None = None
        self._rates = defaultdict[str, RateLimit](RateLimit)
        self._arrivals: weakref.WeakValueDictionary[str, asyncio.Event] = weakref.WeakValueDictionary()
        self._senders: LRUCache[str, _Senders] = LRUCache(_MOST_DEPLOYMENTS)

    def start_log(self, boots: Boots, keep: Callable[[int], None], earlier_log: bytes | None) -> Boots:
        """Log the queues from now on. Seal those in a crashed process's log, and return that log's boots."""
        earlier_boots, queues = recover(earlier_log) if earlier_log else ((), [])
        self._log = QueueLog(boots + earlier_boots, self._all_queues, keep)
        for deployment, queue in queues:
            self._seal(deployment, queue)
        if self._sealed or self._queues:
            self._log.begin_afresh()
        return earlier_boots

    def offer_log_again(self) -> None:
        if self._log:
            self._log.offer_again()

    def discard_log(self) -> None:
        if self._log:
            self._log.discard()
        self._log = None

    def _all_queues(self) -> Queues:
        yield from ((summary.deployment, saved) for summary, saved in self._sealed.values())
        yield from ((deployment, queue.save()) for deployment, queue in self._queues.items())

    def _seal(self, deployment: str, queue: ControllerQueue) -> None:
        self._sealed[queue.name] = queue.summary(deployment), queue.save()

    def _release(self, name: str) -> None:
        if (sealed := self._sealed.pop(name, None)) and self._log:
            self._log.note_end(sealed[0].deployment, name)

    def queued(self) -> dict[str, int]:
        return {deployment: len(queue) for deployment, queue in self._queues.items() if queue}

    def sealed(self) -> dict[str, QueueSummary]:
        return {name: summary for name, (summary, _) in self._sealed.items()}

    def hand_over(self, order: HandOver) -> SavedQueue | None:
        """Do this node's part in moving its queues to the store: see `rollout/hardware/stored_queues.py`."""
        self._require_queues()
        for deployment in order.seal:
            if queue := self._queues.pop(deployment, None):
                self._seal(deployment, queue)
        for name in order.release:
            self._release(name)
        return self._sealed[order.fetch][1] if order.fetch in self._sealed else None

    def bequeath(self) -> list[Bequest]:
        """Give up all queues, once no more messages can come."""
        self._has_left = True
        self.discard_log()
        sealed = [Bequest(each.deployment, saved, is_sealed=True) for each, saved in self._sealed.values()]
        return sealed + [
            Bequest(name, each.save(), is_sealed=False) for name, each in self._queues.items() if each
        ]

    def inherit(self, bequests: Iterable[Bequest]) -> None:
        """Go on after a planned restart."""
        for deployment, saved, is_sealed in bequests:
            queue = ControllerQueue.load(saved, time.monotonic())
            if is_sealed:
                self._sealed[saved.name] = queue.summary(deployment), saved
            else:
                self._queues[deployment] = queue

    def bequeath_senders(self) -> dict[str, SavedSenders]:
        """Return the records of packet-outs, once no more can enter."""
        return {
            deployment: SavedSenders(
                each.name, each.version, {s: (r.start, r.stop) for s, r in each.numbers.items()}
            )
            for deployment, each in self._senders.items()
        }

    def inherit_senders(self, records: Mapping[str, SavedSenders]) -> None:
        for deployment, saved in records.items():
            record = self._senders[deployment] = _Senders(
                saved.name, version=saved.version, is_inherited=True
            )
            record.numbers.update({sender: range(*bounds) for sender, bounds in saved.numbers.items()})

    def log_content(self) -> bytes:
        """Return what `start_log` needs of this process."""
        return self._log.content() if self._log else b""

    def _require_queues(self) -> None:
        if self._has_left:
            raise UnavailableError("This process has left its queues to its successor.")

    def forget(self, deployment: str) -> None:
        for name, summary in self.sealed().items():
            if summary.deployment == deployment:
                self._release(name)
        if (queue := self._queues.pop(deployment, None)) is not None and self._log:
            self._log.note_end(deployment, queue.name)
        self._rates.pop(deployment, None)

    def put_packets(self, packets: PacketsIn) -> None:
        within_rate = self._rates[packets.deployment].admit(packets.count, time.monotonic())
        frames = zip(range(within_rate), split_records(packets.records), strict=False)
        messages = [Message(PACKET_IN, packets.origin, bytes(frame)) for _, (_, frame) in frames]
        self.put(packets.deployment, messages, lost={OVER_RATE: packets.count - within_rate})

    def put(
        self, deployment: str, messages: Iterable[Message], *, lost: Mapping[str, int], merges: bool = False
    ) -> None:
        """`lost` has, by reason, the messages that never got as far as the queue. `merges` is the queue's."""
        queue = self._queues[deployment]
        added = queue.put(messages, time.monotonic(), merges=merges)
        if self._log:
            self._log.note_messages(deployment, queue.name, added)
        self._book(deployment, {**lost, **queue.take_losses()})
        self._on_change()
        if arrival := self._arrivals.pop(deployment, None):
            arrival.set()

    def serve(self, order: QueueOrder) -> ListenerBatch:
        self._require_queues()
        queue = self._queues[order.deployment]
        waiting_before = len(queue)
        batch = queue.serve(order.listeners, order.reading, order.stamp, time.monotonic())
        if self._log:
            self._log.note_cursors(order.deployment, queue)
        self._book(order.deployment, queue.take_losses())
        if len(queue) != waiting_before:
            self._on_change()
        return batch

    async def carry_out(self, order: QueueOrder) -> ListenerBatch:
        """With nothing to give, it answers as soon as a message comes, or once the order's wait is over.

        An order that has waited takes nothing, since the stream that it was for may have ended meanwhile.
        """
        batch = self.serve(order)
        if batch.messages or not order.wait_s:
            return batch
        arrival = self._arrivals.setdefault(order.deployment, asyncio.Event())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(order.wait_s):
                await arrival.wait()
            return replace(batch, is_last=False)
        return batch

    def enter_once(
        self, order: NumberedPacketsOrder, origin: Origin, enter: Callable[[list[bytes]], None]
    ) -> Entered:
        """Give `enter` each of a sender's numbered packet-outs that is sure not to have entered before."""
        record = self._senders.get(order.deployment)
        if record is None or (record.is_inherited and record.version != origin.version):
            record = self._senders[order.deployment] = _Senders(secrets.token_hex(8))
        record.version, record.is_inherited = origin.version, False
        entrance = Entrance(origin, record.name)
        if order.made_for != entrance:
            return Entered(entrance)
        known = record.numbers.setdefault(order.sender, range(order.fresh_from, order.fresh_from))
        if fresh := [frame for number, frame in order.frames.items() if number >= known.stop]:
            enter(fresh)
            record.numbers[order.sender] = range(known.start, max(order.frames) + 1)
        return Entered(entrance, known.start)

    def forget_senders(self, deployment: str) -> None:
        """Call this while the CPU port is elsewhere, since packet-outs may enter there meanwhile."""
        if (record := self._senders.get(deployment)) and not record.is_inherited:
            del self._senders[deployment]

    def _book(self, deployment: str, losses: Mapping[str, int]) -> None:
        for reason, lost in losses.items():
            if lost:
                self._count(deployment, reason, lost)
