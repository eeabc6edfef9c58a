"""An endpoint's side towards tenants' controllers: their packet-ins, until the leader fetches them.

It also remembers how far each controller's packet-outs have come, since a new leader may send some again.
"""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Callable, Mapping

from cachetools import LRUCache

from tasuki.forwarding.cpu_port import LONGEST_WAIT_S, UNREAD, ControllerQueue, PacketsIn

_MOST_IN_A_FETCH = 256
_MOST_DEPLOYMENTS, _MOST_SENDERS = 4096, 256
_EXPIRE_EVERY_S = LONGEST_WAIT_S / 4


class CpuPorts:
    """`count_drops` is given a deployment, a reason and a number of packets."""

    def __init__(self, count_drops: Callable[[str, str, int], None]) -> None:
        self._count_drops = count_drops
        self._queues: dict[str, ControllerQueue] = {}
        self._arrivals: weakref.WeakValueDictionary[str, asyncio.Event] = weakref.WeakValueDictionary()
        self._next_numbers: LRUCache[str, LRUCache[str, int]] = LRUCache(_MOST_DEPLOYMENTS)
        self._next_expiry: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._next_expiry:
            self._next_expiry.cancel()

    def put(self, packets: PacketsIn) -> None:
        deployment, now_s = packets.deployment, time.monotonic()
        queue = self._queues.setdefault(deployment, ControllerQueue(now_s))
        for reason, dropped in queue.put(packets, now_s).items():
            if dropped:
                self._count_drops(deployment, reason, dropped)
        if arrival := self._arrivals.pop(deployment, None):
            arrival.set()
        self._expire_later()

    def enter_once(
        self, deployment: str, sender: str, frames: Mapping[int, bytes], enter: Callable[[list[bytes]], None]
    ) -> None:
        """Give `enter` those of a sender's numbered packet-outs that it has not taken before."""
        next_numbers = self._next_numbers.setdefault(deployment, LRUCache(_MOST_SENDERS))
        next_number = next_numbers.get(sender, 0)
        if fresh := [frame for number, frame in frames.items() if number >= next_number]:
            enter(fresh)
            next_numbers[sender] = max(frames) + 1

    async def fetch(self, deployment: str, wait_s: float) -> list[bytes]:
        """Return the oldest frames. If none is there, return none as soon as one comes, or after `wait_s`.

        A fetch that has waited takes nothing, since the stream that it was for may have ended meanwhile.
        """
        if queue := self._queues.get(deployment):
            return queue.take(_MOST_IN_A_FETCH)
        arrival = self._arrivals.setdefault(deployment, asyncio.Event())
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(arrival.wait(), wait_s)
        return []

    def _expire_later(self) -> None:
        if self._queues and not self._next_expiry:
            self._next_expiry = asyncio.get_running_loop().call_later(_EXPIRE_EVERY_S, self._expire)

    def _expire(self) -> None:
        self._next_expiry, now_s = None, time.monotonic()
        for deployment, queue in list(self._queues.items()):
            if dropped := queue.expire(now_s):
                self._count_drops(deployment, UNREAD, dropped)
            if queue.is_idle(now_s):
                del self._queues[deployment]
        self._expire_later()
