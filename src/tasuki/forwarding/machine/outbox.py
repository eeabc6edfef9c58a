"""What waits to be sent to one neighbour.

Each deployment has a queue of its own, in which its packets and messages keep one order. So a `Close` is
always behind the packets that it ends, and a `Commit` ahead of the packets that it lets in. No rule of the
protocol orders two deployments: a tag changes hands only once its edges have closed, or their session has
ended.

A message that says nothing of the packets ahead of it passes a long queue of them, or each step of a flip
would wait for the whole backlog again. It passes no message but those that only follow packets on their edge.
That is safe, since it could as well have had a link that those packets do not cross.

When the link is congested, the queues take turns. First come the queues that have had less than the share of
the link that is reserved for their demand, then the queues within what is reserved for their backups. The
rest is divided equally. So a deployment that sends more over a link than was planned delays only itself.
"""

import enum
import math
from collections import Counter, deque
from collections.abc import Iterator
from itertools import takewhile
from typing import NamedTuple

from tasuki.forwarding import messages
from tasuki.forwarding.messages import AheadOfPackets, CellWrites, Commit, Message
from tasuki.forwarding.packets import (
    ORIGIN_BYTES,
    PIECE_BYTES,
    RECORD_HEADER,
    RELEASED,
    GroupExit,
    Loop,
    split_origins,
)

NO_DEPLOYMENT = ""
# About what Python needs to keep an item, besides its contents.
_ITEM_BYTES = 256
PASSED_FROM_BYTES = PIECE_BYTES
"""Fewer packets than these are gone too soon to be worth passing."""


class PacketBatch(NamedTuple):
    """Only `records` is sent. The origins let a packet that was never sent take a backup, or be counted."""

    records: bytes
    origins: bytes

    @property
    def packets(self) -> int:
        return len(self.origins) // ORIGIN_BYTES

    @property
    def frame_bytes(self) -> int:
        return len(self.records) - self.packets * RECORD_HEADER.size

    @property
    def place(self) -> tuple[int, int]:
        """The tag that its first packet had on this node, and the group it took. A *piece* has only one."""
        return next(split_origins(self.origins))[1:3]

    def tags(self) -> Iterator[int]:
        return iter(memoryview(self.origins).cast("H")[1 :: ORIGIN_BYTES // 2])

    def pieces(self, loop: Loop, most_bytes: int = PIECE_BYTES) -> list["PacketBatch"]:
        return [PacketBatch(*piece) for piece in loop.divide(*self, most_bytes)]

    def addressed_to(self, tag: int, loop: Loop) -> "PacketBatch":
        """Returns the packets for an entry of this node. Buffered ones may bear the tag of a next hop."""
        return PacketBatch(*loop.readdress(*self, tag, 0, GroupExit(RELEASED, tag)))

    def put_back(self, loop: Loop) -> None:
        """Gives the packets to the entries that their tags name, with all that their origins say of them."""
        loop.process(RELEASED, loop.with_markers(RELEASED, *self))


class LinkShare(NamedTuple):
    """The parts of a link's capacity that are reserved for one deployment."""

    demand: float = 0.0
    backups: float = 0.0


NO_SHARE = LinkShare()


def charged_bytes(item: PacketBatch | Message) -> int:
    """Returns the credit that an item waits for. Other messages than register writes are too small to."""
    if isinstance(item, PacketBatch):
        return len(item.records)
    return sum(len(update.cells) for update in item.updates) if isinstance(item, CellWrites) else 0


class OutboxLane(enum.IntEnum):
    """An `EXPRESS` message passes a long queue as far as all in it are `PASSABLE`."""

    PASSABLE = 0
    ORDINARY = 1
    EXPRESS = 2


_PASSABLE = (
    PacketBatch | messages.Close | messages.Flush | messages.Waited | messages.Barrier | messages.Passed
)
_ANSWER = messages.Confirm | messages.BarrierReply | messages.Refuse
_EXPRESS = messages.StreamMessage | messages.Bind | Commit | messages.LastDelivery | _ANSWER


def lane_of(item: PacketBatch | Message) -> OutboxLane:
    if isinstance(item, _PASSABLE):
        return OutboxLane.PASSABLE
    return OutboxLane.EXPRESS if isinstance(item, _EXPRESS) else OutboxLane.ORDINARY


class _DeploymentQueue:
    """`owed_bytes` is what the link owes this deployment by each part of its share.

    Its `turn` rises by the bytes that it is given beyond its share.
    """

    def __init__(self) -> None:
        self.items: deque[PacketBatch | Message] = deque()
        self.share = NO_SHARE
        self.size_bytes = self.packet_bytes = self.turn = 0
        self.owed_bytes = [0.0, 0.0]

    def rank(self) -> tuple[int, int]:
        """The queue with the lowest goes next."""
        for part, owed_bytes in enumerate(self.owed_bytes):
            if self.share[part] and owed_bytes >= 0:
                return part, self.turn
        return len(self.share), self.turn

    def charge(self, size_bytes: int) -> None:
        part, _ = self.rank()
        if part < len(self.share):
            self.owed_bytes[part] -= size_bytes
        else:
            self.turn += size_bytes

    def earn(self, link_bytes: int) -> None:
        """Credits the queue once the link has carried `link_bytes`.

        A queue cannot save up for more than it holds, and a piece.
        """
        for part, share in enumerate(self.share):
            earned_bytes = self.owed_bytes[part] + share * link_bytes
            self.owed_bytes[part] = min(earned_bytes, self.size_bytes + PIECE_BYTES)


class LinkOutbox:
    """Every batch in it is a piece. `size_bytes` is all that waits, and `packet_bytes` only the packets."""

    def __init__(self) -> None:
        self.size_bytes = self.packet_bytes = 0
        self._count = self._turn = 0
        self._queues = {
            NO_DEPLOYMENT: _DeploymentQueue()
        }  # It comes first, so that nothing overtakes its messages.
        self._pieces_by_tag: Counter[int] = Counter()
        self._deployments: dict[int, str] = {}

    def __len__(self) -> int:
        return self._count

    def put(self, deployment: str, item: PacketBatch | Message, share: LinkShare = NO_SHARE) -> None:
        """Queues an item.

        A message stays behind its generation's other items, even once its deployment is unknown.
        """
        if not isinstance(item, PacketBatch | Commit | AheadOfPackets):
            if deployment == NO_DEPLOYMENT:
                deployment = self._deployments.get(item.generation, deployment)
            self._deployments[item.generation] = deployment
        if (queue := self._queues.get(deployment)) is None:
            queue = self._queues[deployment] = _DeploymentQueue()
        if share != queue.share:
            queue.share = LinkShare(*map(max, queue.share, share))
        queue.turn = max(queue.turn, self._turn)
        place = len(queue.items)
        if queue.packet_bytes >= PASSED_FROM_BYTES and lane_of(item) is OutboxLane.EXPRESS:
            place -= sum(
                1 for _ in takewhile(lambda each: lane_of(each) is OutboxLane.PASSABLE, reversed(queue.items))
            )
        queue.items.insert(place, item)
        self._count_in(queue, item, 1)

    def take(
        self, packet_credit_bytes: float, link_credit_bytes: float = math.inf
    ) -> list[PacketBatch | Message]:
        """Gives items until the credit is spent. Register writes need only the link's, and packets both."""
        taken, spent_bytes = [], 0
        while queue := self._next_queue(packet_credit_bytes - spent_bytes, link_credit_bytes - spent_bytes):
            taken.append(item := queue.items.popleft())
            self._count_in(queue, item, -1)
            if size_bytes := charged_bytes(item):
                spent_bytes += size_bytes
                self._charge(queue, size_bytes)
        if not self._count:
            self._queues, self._deployments, self._turn = {NO_DEPLOYMENT: _DeploymentQueue()}, {}, 0
        return taken

    def shed(self, keep_bytes: float) -> list[PacketBatch]:
        """Removes the longest queues' newest packets until the rest fit, and gives them. Messages stay."""
        shed = []
        while self.size_bytes > keep_bytes:
            queue = max(self._queues.values(), key=lambda each: each.size_bytes)
            if not queue.packet_bytes:
                break
            behind = []
            while not isinstance(item := queue.items.pop(), PacketBatch):
                behind.append(item)
            queue.items.extend(reversed(behind))
            self._count_in(queue, item, -1)
            shed.append(item)
        return shed

    def sizes_bytes(self) -> dict[str, int]:
        """Returns how much waits, for each deployment that has anything."""
        return {deployment: queue.size_bytes for deployment, queue in self._queues.items() if queue.items}

    def pieces(self) -> Iterator[PacketBatch]:
        for queue in self._queues.values():
            yield from (item for item in queue.items if isinstance(item, PacketBatch))

    def holds_packets_of(self, tag: int) -> bool:
        return self._pieces_by_tag[tag] > 0

    def _next_queue(self, packet_credit_bytes: float, link_credit_bytes: float) -> _DeploymentQueue | None:
        ready = []
        for queue in self._queues.values():
            if not queue.items:
                continue
            if not charged_bytes(first := queue.items[0]):
                return queue
            if link_credit_bytes > 0 and (packet_credit_bytes > 0 or isinstance(first, CellWrites)):
                ready.append(queue)
        return min(ready, key=_DeploymentQueue.rank, default=None)

    def _charge(self, queue: _DeploymentQueue, size_bytes: int) -> None:
        part, turn = queue.rank()
        if part == len(queue.share):
            self._turn = turn
        queue.charge(size_bytes)
        for each in self._queues.values():
            each.earn(size_bytes)

    def _count_in(self, queue: _DeploymentQueue, item: PacketBatch | Message, sign: int) -> None:
        """An item has joined a queue, or with a `sign` of -1 has left it."""
        size_bytes = sign * (charged_bytes(item) + _ITEM_BYTES)
        queue.size_bytes += size_bytes
        self.size_bytes += size_bytes
        self._count += sign
        if isinstance(item, PacketBatch):
            queue.packet_bytes += sign * len(item.records)
            self.packet_bytes += sign * len(item.records)
            self._pieces_by_tag[item.place[0]] += sign
