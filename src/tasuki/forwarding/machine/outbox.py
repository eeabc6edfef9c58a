"""What waits to be sent to one neighbour."""

from array import array
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tasuki.forwarding.messages import Message
from tasuki.forwarding.packets import (
    ORIGIN_BYTES,
    ORIGIN_SHIFT,
    RECORD_HEADER,
    REVISIONS,
    origin,
    record,
    split_origin,
    split_records,
)


class Packet(NamedTuple):
    """A packet outside the loop, with the revision of the writes that it has met so far."""

    frame: bytes
    revision: int


class Batch(NamedTuple):
    """Only `records` is sent. The origins let a packet that was never sent take a backup, or be counted."""

    records: bytes
    origins: bytes

    @classmethod
    def of(cls, packets: Sequence[Packet], tag: int, group: int, next_tag: int) -> "Batch":
        """Return the batch in which packets leave one of an entry's groups."""
        origins = array("Q", [origin(packet.revision, tag, group) for packet in packets])
        return cls(b"".join([record(next_tag, packet.frame) for packet in packets]), origins.tobytes())

    def packets(self) -> Iterator[tuple[int, int, Packet]]:
        """The tag that each packet had on this node, the group it took, and the packet."""
        for each, (_, frame) in zip(
            memoryview(self.origins).cast("Q"), split_records(self.records), strict=True
        ):
            revision, tag, group = split_origin(each)
            yield tag, group, Packet(frame, revision)

    def tags(self) -> Iterator[int]:
        return (each % REVISIONS >> ORIGIN_SHIFT for each in memoryview(self.origins).cast("Q"))

    def split(self, most_bytes: float) -> tuple["Batch", "Batch"]:
        """The packets that fit, and the rest."""
        end = count = 0
        while end < len(self.records):
            following = end + RECORD_HEADER.size + RECORD_HEADER.unpack_from(self.records, end)[0]
            if following > most_bytes:
                break
            end, count = following, count + 1
        cut = count * ORIGIN_BYTES
        return Batch(self.records[:end], self.origins[:cut]), Batch(self.records[end:], self.origins[cut:])


class Outbox:
    """Batches and messages in one order, so that a `Close` is always behind the packets that it ends."""

    def __init__(self) -> None:
        self.items: deque[Batch | Message] = deque()
        self.packet_bytes = 0

    def put(self, item: Batch | Message) -> None:
        self.items.append(item)
        if isinstance(item, Batch):
            self.packet_bytes += len(item.records)

    def take(self, credit_bytes: float) -> list[Batch | Message]:
        """From the front, up to the first batch that finds the credit spent."""
        items, taken = self.items, []
        while items:
            item = items[0]
            if isinstance(item, Batch):
                if credit_bytes <= 0:
                    break
                credit_bytes -= len(item.records)
                self.packet_bytes -= len(item.records)
            taken.append(items.popleft())
        return taken

    def shed(self, keep_bytes: float) -> list[Batch]:
        """Removes the newest packets until the rest fit, and gives them. Messages are never shed."""
        shed: list[Batch] = []
        kept: list[Batch | Message] = []
        while self.packet_bytes > max(keep_bytes, 0):
            item = self.items.pop()
            if isinstance(item, Batch):
                item, excess = item.split(keep_bytes - (self.packet_bytes - len(item.records)))
                self.packet_bytes -= len(excess.records)
                shed.append(excess)
                if not item.records:
                    continue
            kept.append(item)
        self.items.extend(reversed(kept))
        return shed

    def holds_packets_of(self, tag: int) -> bool:
        return self.packet_bytes > 0 and any(
            isinstance(item, Batch) and tag in item.tags() for item in reversed(self.items)
        )
