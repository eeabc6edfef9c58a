"""An endpoint's side towards tenants' controllers: their packet-ins, until the leader has passed them on.

It also remembers how far each controller's packet-outs have come, since a new leader may send some again.
"""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass

from cachetools import LRUCache

from tasuki.forwarding.cpu_port import (
    LONGEST_LOAN_S,
    LONGEST_WAIT_S,
    UNREAD,
    ControllerQueue,
    Origin,
    PacketsIn,
)

_MOST_IN_A_FETCH = 256
_UNREAD_AFTER_S = 5.0
"""A loan that has been renewed for so long is held up by a controller that does not read."""
_MOST_DEPLOYMENTS, _MOST_SENDERS = 4096, 256
_EXPIRE_EVERY_S = LONGEST_WAIT_S / 4


@dataclass(slots=True)
class _Loan:
    """Packet-ins that the leader has fetched. Silence counts only while this process runs.

    `renewed_s` is for how long a leader has been there and has held them.
    """

    deployment: str
    frames: list[tuple[Origin, bytes]]
    silent_s: float = 0.0
    renewed_s: float = 0.0


class CpuPorts:
    """`count_drops` is given a deployment, a reason and a number of packets."""

    def __init__(self, count_drops: Callable[[str, str, int], None]) -> None:
        self._count_drops = count_drops
        self._queues: dict[str, ControllerQueue] = {}
        self._loans: dict[str, _Loan] = {}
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

    def lend_again(
        self, deployment: str, held: Container[str]
    ) -> tuple[str, list[tuple[Origin, bytes]]] | None:
        """Return the name and the frames of the oldest open loan that the leader does not hold."""
        for name, loan in list(self._loans.items()):
            if loan.deployment != deployment or name in held:
                continue
            if loan.renewed_s >= _UNREAD_AFTER_S:
                self.settle({name: len(loan.frames)})
                continue
            loan.silent_s = loan.renewed_s = 0.0
            self._note_reader(deployment)
            return name, loan.frames
        return None

    async def fetch(self, deployment: str, wait_s: float, loan: str) -> list[tuple[Origin, bytes]]:
        """Lend the oldest frames. If none is there, return none as soon as one comes, or after `wait_s`.

        A fetch that has waited takes nothing, since the stream that it was for may have ended meanwhile.
        """
        if queue := self._note_reader(deployment):
            frames = queue.take(_MOST_IN_A_FETCH)
            self._loans[loan] = _Loan(deployment, frames)
            return frames
        arrival = self._arrivals.setdefault(deployment, asyncio.Event())
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(arrival.wait(), wait_s)
        return []

    def note_unread(self, deployment: str) -> None:
        """The leader is there, and fetches nothing for want of a controller that reads."""
        if deployment in self._queues:
            self._queues[deployment].hear_from_leader(time.monotonic(), has_a_reader=False)

    def settle(self, missed: Mapping[str, int | None]) -> None:
        """Count what controllers have missed of each loan, once. None renews a loan."""
        for name in missed.keys() & self._loans.keys():
            if (packets := missed[name]) is None:
                loan = self._loans[name]
                loan.renewed_s, loan.silent_s = loan.renewed_s + min(loan.silent_s, LONGEST_WAIT_S), 0.0
                continue
            loan = self._loans.pop(name)
            if packets:
                self._count_drops(loan.deployment, UNREAD, packets)

    def _note_reader(self, deployment: str) -> ControllerQueue:
        queue = self._queues.setdefault(deployment, ControllerQueue(now_s := time.monotonic()))
        queue.hear_from_leader(now_s, has_a_reader=True)
        self._expire_later()
        return queue

    def _expire_later(self) -> None:
        if (self._queues or self._loans) and not self._next_expiry:
            self._next_expiry = asyncio.get_running_loop().call_later(_EXPIRE_EVERY_S, self._expire)

    def _expire(self) -> None:
        self._next_expiry, now_s = None, time.monotonic()
        for deployment, queue in list(self._queues.items()):
            if dropped := queue.expire(now_s):
                self._count_drops(deployment, UNREAD, dropped)
            if queue.is_idle(now_s):
                del self._queues[deployment]
        awaited = {deployment for deployment, queue in self._queues.items() if queue.has_a_reader(now_s)}
        for name, loan in list(self._loans.items()):
            loan.silent_s += _EXPIRE_EVERY_S
            if loan.silent_s >= LONGEST_LOAN_S and loan.deployment not in awaited:
                self.settle({name: len(loan.frames)})
        self._expire_later()
