"""The packet-ins or digests that wait on one node for one deployment's controllers.

The queue numbers its messages, and keeps a cursor for each *listener*: a role whose primary gets them,
whether that primary is connected at present or on its way back. Leaders, relays and streams only hold copies,
so any of them may fail at any time.

The invariant: a cursor passes a message only if the listener has confirmed it, or if it is counted as lost.
Time alone never moves a listener's cursor. A message is lost to a listener if

- the queue is full, and the message is the oldest;
- the role has stopped listening;
- the leader can no longer put it in the form that the controller expects; or
- it is a packet-in that went to a stream which ended without saying how far it had come. The role's next
  stream could get it twice. A digest is given again instead, since a controller must expect digests to
  repeat.

While no role listens, one cursor stands for whichever role comes first.

A queue outlasts the end of its node's process as a `SavedQueue`, with its name and its cursors.
"""

import itertools
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import NamedTuple

import msgspec

from tasuki.forwarding.cpu_port import UNREAD, WAIT_FOR_A_LISTENER_S, Origin
from tasuki.forwarding.node import DIGEST_CHANGED, DIGEST_UNREAD, QueueSummary
from tasuki.values.digests import digest

ROOM_BYTES = 16 << 20
MOST_UNCONFIRMED_BYTES = 1 << 20
"""The most bytes that one listener may have taken and not confirmed, in addition to `ROOM_BYTES`."""
MOST_IN_A_BATCH, MOST_BYTES_IN_A_BATCH = 1024, 512 << 10
PACKET_IN = ""
"""The kind of a packet-in. A digest's kind is the name of its table."""
_BYTES_TO_KEEP_A_MESSAGE = 400

Stamp = tuple[int, int]
"""A leader's epoch, and its clock. Of two orders, the one with the higher stamp was given later."""


@lru_cache(maxsize=256)
def position_key(queue: str, kind: str) -> str:
    """Name one kind of message in one queue. Each digest has its own lists, and so its own position."""
    return digest(f"{queue} {kind}".encode())[:16]


class Message(NamedTuple):
    """A packet-in's `data` is its frame. A digest's has each value in whole little-endian words."""

    kind: str
    origin: Origin
    data: bytes
    segment: str = ""
    widths: tuple[int, ...] = ()

    @property
    def size_bytes(self) -> int:
        return len(self.data) + _BYTES_TO_KEEP_A_MESSAGE


@dataclass(frozen=True, slots=True)
class QueueReading:
    """How far one stream of a role has read. Sending the same reading again is harmless.

    The controller has the messages of each kind up to `confirmed`, which is by `position_key`. Of the queue
    named `queue`, the leader could not use the `unusable` messages, and wants the messages after
    `fetched_through`, or none if that is None. If it `is_final`, the stream has had only what is confirmed,
    and gets no more.
    """

    role: str
    stream: str
    queue: str = ""
    fetched_through: int | None = 0
    confirmed: Mapping[str, int] = field(default_factory=dict)
    unusable: frozenset[int] = frozenset()
    is_final: bool = False


@dataclass(frozen=True, slots=True)
class ListenerBatch:
    """A listener's next messages, by number.

    The batch `is_last` if no others wait. The listener `must_confirm` some before it is given any more.
    The `overrun` listeners have lost messages to a full queue since they last fetched.
    """

    queue: str
    messages: tuple[tuple[int, Message], ...] = ()
    is_last: bool = True
    must_confirm: bool = False
    overrun: frozenset[str] = frozenset()


class SavedCursor(NamedTuple):
    role: str | None
    next: int
    taken: tuple[int, ...]
    stream: str | None
    is_overrun: bool


@dataclass(frozen=True, slots=True)
class Cursors:
    """All of a queue that reading it changes. The `counted` messages have been lost to some listener."""

    end: int
    listeners: tuple[SavedCursor, ...]
    counted: frozenset[int]


@dataclass(frozen=True, slots=True)
class SavedQueue:
    name: str
    messages: bytes
    cursors: Cursors


@dataclass(frozen=True, slots=True)
class HandOver:
    """Has a node `seal` the queues of some deployments. `fetch` and `release` name sealed queues."""

    seal: tuple[str, ...] = ()
    fetch: str | None = None
    release: tuple[str, ...] = ()


@dataclass(slots=True)
class _Item:
    number: int
    message: Message
    came_s: float
    is_counted: bool = False


@dataclass(slots=True)
class _Cursor:
    """The listener has `taken` some messages without confirming them, and is yet to take all from `next` on.

    `stream` is the stream that may have received some of the taken messages.
    """

    next: int = 1
    taken: list[_Item] = field(default_factory=list)
    stream: str | None = None
    stamp: Stamp = (0, 0)
    is_overrun: bool = False


class ControllerQueue:
    """`name` tells this queue's numbers from those of the queue that the node had before a restart."""

    def __init__(self, name: str) -> None:
        self.name = name
        self._items: deque[_Item] = deque()  # The messages that some listener has yet to take.
        self._size_bytes = 0
        self._end = 1
        self._cursors: dict[str | None, _Cursor] = {None: _Cursor()}
        self._stamp: Stamp = (0, 0)
        self._latest_digests: dict[Message, int] = {}
        self._losses = Counter[str]()

    def __len__(self) -> int:
        """Say how many messages wait for the listener that is furthest behind."""
        return max(len(cursor.taken) + self._end - cursor.next for cursor in self._cursors.values())

    @classmethod
    def load(cls, saved: SavedQueue, now_s: float) -> "ControllerQueue":
        queue, cursors = cls(saved.name), saved.cursors
        messages = msgspec.msgpack.decode(saved.messages, type=dict[int, Message])
        items = {n: _Item(n, message, now_s, n in cursors.counted) for n, message in messages.items()}
        queue._end = cursors.end
        queue._cursors = {
            each.role: _Cursor(
                each.next, [items[n] for n in each.taken], each.stream, is_overrun=each.is_overrun
            )
            for each in cursors.listeners
        }
        for number in range(min(each.next for each in cursors.listeners), cursors.end):
            queue._append(items[number])
        return queue

    def save(self) -> SavedQueue:
        messages = {item.number: item.message for item in self._needed()}
        return SavedQueue(self.name, msgspec.msgpack.encode(messages), self.cursors())

    def cursors(self) -> Cursors:
        listeners = tuple(
            SavedCursor(
                role, each.next, tuple(item.number for item in each.taken), each.stream, each.is_overrun
            )
            for role, each in self._cursors.items()
        )
        return Cursors(
            self._end, listeners, frozenset(item.number for item in self._needed() if item.is_counted)
        )

    def summary(self, deployment: str) -> QueueSummary:
        messages = {item.number: item.message for item in self._needed()}.values()
        has_packet_ins = any(message.kind == PACKET_IN for message in messages)
        return QueueSummary(deployment, len(self), sum(each.size_bytes for each in messages), has_packet_ins)

    def _needed(self) -> Iterable[_Item]:
        """Return the messages that some listener has not confirmed. Some may come more than once."""
        return itertools.chain(self._items, *(cursor.taken for cursor in self._cursors.values()))

    def take_losses(self) -> Counter[str]:
        """Return, by reason, the messages that any listener has lost since the last call, each once."""
        losses, self._losses = self._losses, Counter()
        return losses

    def put(self, messages: Iterable[Message], now_s: float, *, merges: bool = False) -> dict[int, Message]:
        """Return the new messages by number.

        If their config `merges` them, a digest is left out if an equal one waits for all listeners.
        """
        untaken, added = max(cursor.next for cursor in self._cursors.values()), {}
        for message in messages:
            if not merges or self._latest_digests.get(message, 0) < untaken:
                self._append(_Item(self._end, message, now_s))
                added[self._end] = message
                self._end += 1
        self.make_room()
        return added

    def make_room(self) -> None:
        """Lose the oldest messages until the others fit."""
        while self._size_bytes > ROOM_BYTES:
            self._lose_oldest()

    def _append(self, item: _Item) -> None:
        self._items.append(item)
        self._size_bytes += item.message.size_bytes
        if item.message.kind != PACKET_IN:
            self._latest_digests[item.message] = item.number

    def serve(
        self, listeners: frozenset[str], reading: QueueReading | None, stamp: Stamp, now_s: float
    ) -> ListenerBatch:
        """Take in which roles listen, and give one of them its next messages."""
        self.set_listeners(listeners, stamp)
        self.expire_packet_ins(now_s - WAIT_FOR_A_LISTENER_S)
        return self.read(reading, stamp) if reading else ListenerBatch(self.name)

    def set_listeners(self, roles: frozenset[str], stamp: Stamp) -> None:
        """Set the listeners.

        A new listener starts at the furthest cursor, and so gets all unconfirmed messages.
        """
        if stamp < self._stamp:
            return
        self._stamp, furthest = stamp, max(self._cursors.values(), key=lambda cursor: cursor.next)
        if not roles:
            for cursor in self._cursors.values():
                if cursor is not furthest:
                    self._give_up(cursor, before=furthest.next)
            self._cursors = {None: furthest}
        elif None in self._cursors:
            self._cursors = {
                role: _Cursor(furthest.next, [*furthest.taken], furthest.stream) for role in roles
            }
        else:
            for role in roles - self._cursors.keys():
                self._cursors[role] = _Cursor(furthest.next, [*furthest.taken])
            for gone in self._cursors.keys() - roles:
                self._give_up(self._cursors.pop(gone), before=self._end)
        self._trim()

    def expire_packet_ins(self, came_before_s: float) -> None:
        """Drop old packet-ins, but only if no role listens."""
        if (cursor := self._cursors.get(None)) is None:
            return

        def is_expired(item: _Item) -> bool:
            return item.message.kind == PACKET_IN and item.came_s < came_before_s

        for item in filter(is_expired, cursor.taken):
            self._count(item)
        cursor.taken = list(itertools.filterfalse(is_expired, cursor.taken))
        while self._items and is_expired(self._items[0]):
            self._lose_oldest()

    def read(self, reading: QueueReading, stamp: Stamp) -> ListenerBatch:
        """Note how far a stream has come, and give it the messages that follow."""
        cursor = self._cursors.get(reading.role)
        if cursor is None or stamp < cursor.stamp:
            return ListenerBatch(self.name)
        if reading.queue != self.name:
            reading = replace(reading, fetched_through=reading.fetched_through and 0, unusable=frozenset())
        cursor.stamp, cursor.is_overrun = stamp, False
        self._release(cursor, reading)
        after = reading.fetched_through
        return ListenerBatch(self.name) if after is None else self._take(cursor, after)

    def _release(self, cursor: _Cursor, reading: QueueReading) -> None:
        is_in_doubt = cursor.stream not in (None, reading.stream)
        taken, cursor.taken = cursor.taken, []
        cursor.stream = None if reading.is_final else reading.stream
        for item in taken:
            if item.number in reading.unusable:
                self._count(item, UNREAD if item.message.kind == PACKET_IN else DIGEST_CHANGED)
            elif item.number <= reading.confirmed.get(position_key(self.name, item.message.kind), 0):
                continue
            elif is_in_doubt and item.message.kind == PACKET_IN:
                self._count(item)
            else:
                cursor.taken.append(item)

    def _take(self, cursor: _Cursor, after: int) -> ListenerBatch:
        """Take a listener's next messages.

        Any that were taken before, and that the leader lacks, come first.
        """
        again = deque(item for item in cursor.taken if item.number > after)
        untaken = itertools.islice(self._items, len(self._items) - (self._end - cursor.next), None)
        taken_bytes = sum(item.message.size_bytes for item in cursor.taken)
        batch: list[tuple[int, Message]] = []
        batch_bytes = 0
        while len(batch) < MOST_IN_A_BATCH and batch_bytes < MOST_BYTES_IN_A_BATCH:
            if again:
                item = again.popleft()
            elif cursor.next < self._end and taken_bytes < MOST_UNCONFIRMED_BYTES:
                cursor.taken.append(item := next(untaken))
                cursor.next += 1
                taken_bytes += item.message.size_bytes
            else:
                break
            batch.append((item.number, item.message))
            batch_bytes += item.message.size_bytes
        self._trim()
        return ListenerBatch(
            self.name,
            tuple(batch),
            is_last=not again and cursor.next == self._end,
            must_confirm=taken_bytes >= MOST_UNCONFIRMED_BYTES,
            overrun=frozenset(r for r, each in self._cursors.items() if each.is_overrun and r is not None),
        )

    def _give_up(self, cursor: _Cursor, *, before: int) -> None:
        for item in (*cursor.taken, *(item for item in self._items if cursor.next <= item.number < before)):
            self._count(item)

    def _lose_oldest(self) -> None:
        self._count(oldest := self._items[0])
        for cursor in self._cursors.values():
            if cursor.next == oldest.number:
                cursor.next, cursor.is_overrun = oldest.number + 1, True
        self._trim()

    def _trim(self) -> None:
        first_needed = min(cursor.next for cursor in self._cursors.values())
        while self._items and self._items[0].number < first_needed:
            item = self._items.popleft()
            self._size_bytes -= item.message.size_bytes
            if item.message.kind != PACKET_IN and self._latest_digests[item.message] == item.number:
                del self._latest_digests[item.message]

    def _count(self, item: _Item, reason: str | None = None) -> None:
        if not item.is_counted:
            item.is_counted = True
            self._losses[reason or (UNREAD if item.message.kind == PACKET_IN else DIGEST_UNREAD)] += 1
