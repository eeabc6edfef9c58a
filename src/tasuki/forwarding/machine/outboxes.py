"""All of a node's outboxes. A datapath may keep them, so that a backlog never passes through Python."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple, Protocol

from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, NO_SHARE, LinkOutbox, LinkShare, PacketBatch
from tasuki.forwarding.messages import Message
from tasuki.forwarding.packets import LARGEST_PIECE_BYTES, PIECE_BYTES, PIECE_S, Loop

NO_GENERATION = 0


class SendingGeneration(NamedTuple):
    """One generation's entries on a node. `reserved_bytes_per_s` has, by link, its demand and its backups."""

    generation: int
    deployment: str
    tags: range
    reserved_bytes_per_s: Mapping[int, tuple[float, float]]


class Outboxes(Protocol):
    """Links go by their numbers. Whoever keeps the outboxes also empties them, and then tells the machine."""

    @property
    def waiting(self) -> Collection[int]:
        """The links for which something waits."""

    def set_speed(self, link: int, bytes_per_s: float, /) -> None: ...

    def add_sender(self, sender: SendingGeneration, /) -> None: ...

    def remove_sender(self, generation: int, /) -> None: ...

    def put_packets(self, link: int, batch: PacketBatch, /) -> None:
        """Queues each packet for the deployment of the entry that it has left."""

    def put_message(
        self, link: int, deployment: str, generation: int, message: Message, copies: int = 1, /
    ) -> None: ...

    def has_packets_of(self, tag: int, /) -> bool: ...

    def packet_bytes(self, link: int, /) -> int: ...

    def sizes_bytes(self, link: int, /) -> dict[str, int]:
        """Returns how much waits, for each deployment that has anything."""

    def shed(self, link: int, keep_bytes: float, /) -> list[PacketBatch]:
        """Removes the longest queues' newest pieces until the rest fit, and returns them."""

    def take_pieces(self, link: int, /) -> list[PacketBatch]:
        """Empties an outbox. Its messages are lost."""


class PlainOutboxes:
    """`Outboxes` in Python, for a machine that runs with no datapath. Its caller must `take` what waits."""

    def __init__(self, loop: Loop) -> None:
        self.waiting: dict[int, LinkOutbox] = {}
        self._loop = loop
        self._bytes_per_s: dict[int, float] = {}
        self._senders: dict[int, SendingGeneration] = {}

    def set_speed(self, link: int, bytes_per_s: float, /) -> None:
        self._bytes_per_s[link] = bytes_per_s

    def add_sender(self, sender: SendingGeneration, /) -> None:
        self._senders[sender.generation] = sender

    def remove_sender(self, generation: int, /) -> None:
        del self._senders[generation]

    def put_packets(self, link: int, batch: PacketBatch, /) -> None:
        in_time_bytes = self._bytes_per_s.get(link, math.inf) * PIECE_S
        for piece in batch.pieces(
            self._loop, round(min(max(in_time_bytes, PIECE_BYTES), LARGEST_PIECE_BYTES))
        ):
            tag, _ = piece.place
            sender = next((each for each in self._senders.values() if tag in each.tags), None)
            self._put(link, sender.deployment if sender else NO_DEPLOYMENT, piece, sender)

    def put_message(
        self, link: int, deployment: str, generation: int, message: Message, copies: int = 1, /
    ) -> None:
        for _ in range(copies):
            self._put(link, deployment, message, self._senders.get(generation))

    def has_packets_of(self, tag: int, /) -> bool:
        return any(outbox.holds_packets_of(tag) for outbox in self.waiting.values())

    def packet_bytes(self, link: int, /) -> int:
        return self.waiting[link].packet_bytes if link in self.waiting else 0

    def sizes_bytes(self, link: int, /) -> dict[str, int]:
        return self.waiting[link].sizes_bytes() if link in self.waiting else {}

    def take(
        self, link: int, packet_credit_bytes: float, link_credit_bytes: float
    ) -> list[PacketBatch | Message]:
        """Returns what to send now, with markers. See `LinkOutbox.take`."""
        if (outbox := self.waiting.get(link)) is None:
            return []
        items = outbox.take(packet_credit_bytes, link_credit_bytes)
        for index, item in enumerate(items):
            if isinstance(item, PacketBatch):
                items[index] = PacketBatch(self._loop.with_markers(link, *item), item.origins)
        if not outbox:
            del self.waiting[link]
        return items

    def shed(self, link: int, keep_bytes: float, /) -> list[PacketBatch]:
        return self.waiting[link].shed(keep_bytes) if link in self.waiting else []

    def take_pieces(self, link: int, /) -> list[PacketBatch]:
        return list(self.waiting.pop(link).pieces()) if link in self.waiting else []

    def _put(
        self, link: int, deployment: str, item: PacketBatch | Message, sender: SendingGeneration | None
    ) -> None:
        if (outbox := self.waiting.get(link)) is None:
            outbox = self.waiting[link] = LinkOutbox()
        reserved = sender.reserved_bytes_per_s.get(link) if sender else None
        share = LinkShare(*(part / self._bytes_per_s[link] for part in reserved)) if reserved else NO_SHARE
        outbox.put(deployment, item, share)
