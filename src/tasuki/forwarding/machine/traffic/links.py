"""A node's links: their numbers in the packet loop, their sizes, and what waits to be sent on each."""

import math
from collections import defaultdict
from collections.abc import Container, Mapping

from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, NO_SHARE, Batch, Outbox, Share
from tasuki.forwarding.messages import Commit, LastDelivery, Message, Ping, Pong, StreamMessage
from tasuki.forwarding.packets import LARGEST_PIECE_BYTES, PIECE_BYTES, PIECE_S, RELEASED, Loop


class Links:
    """`most_bytes` has each one's largest packet, less the tag. `waiting` has the outboxes in use.

    The `suspects` are silent, and have not been fenced yet.
    """

    def __init__(
        self, loop: Loop, generations: Mapping[int, Generation], vertices: Mapping[int, Vertex]
    ) -> None:
        self.numbers: dict[str, int] = {}
        self.neighbours: dict[int, str] = {}
        self.endpoints: Container[str] = ()
        self.suspects: set[str] = set()
        self.most_bytes: dict[str, int] = {}
        self.outboxes: defaultdict[str, Outbox] = defaultdict(Outbox)
        self.waiting: dict[str, Outbox] = {}
        self._mbps: dict[str, float | None] = {}
        self._loop, self._generations, self._vertices = loop, generations, vertices

    def add(self, neighbour: str, most_bytes: int, mbps: float | None) -> None:
        number = self.numbers.setdefault(neighbour, RELEASED + 1 + len(self.numbers))
        self.neighbours[number], self.most_bytes[neighbour] = neighbour, most_bytes
        self._mbps[neighbour] = mbps

    def bytes_per_s(self, neighbour: str) -> float:
        return (self._mbps.get(neighbour) or math.inf) * 1e6 / 8

    def has_packets_of(self, vertex: Vertex) -> bool:
        return any(outbox.holds_packets_of(vertex.tag) for outbox in self.waiting.values())

    def send(self, neighbour: str, item: Batch | Message) -> None:
        """Puts a message or a piece in its deployment's queue for a neighbour."""
        held = self._generations.get(item.generation) if isinstance(item, StreamMessage) else None
        if held and neighbour in held.loading and isinstance(item, StreamMessage):
            held.loading[neighbour].append(item)
            return
        outbox = self.waiting[neighbour] = self.outboxes[neighbour]
        if isinstance(item, Commit | LastDelivery):
            outbox.put(item.deployment, item)
            return
        if isinstance(item, Batch):
            vertex = self._vertices.get(item.place[0])
            generation = vertex.generation if vertex else None
        else:
            generation = None if isinstance(item, Ping | Pong) else self._generations.get(item.generation)
        if generation is None:
            outbox.put(NO_DEPLOYMENT, item)
        else:
            outbox.put(generation.routes.deployment, item, self._share(generation, neighbour))

    def send_packets(self, neighbour: str, batch: Batch) -> None:
        mbps = self._mbps[neighbour]
        most_bytes = LARGEST_PIECE_BYTES if mbps is None else round(mbps * 1e6 / 8 * PIECE_S)
        for piece in batch.pieces(self._loop, min(max(most_bytes, PIECE_BYTES), LARGEST_PIECE_BYTES)):
            self.send(neighbour, piece)

    def _share(self, generation: Generation, neighbour: str) -> Share:
        mbps, reserved = self._mbps.get(neighbour), generation.routes.reserved_mbps.get(neighbour)
        return Share(reserved[0] / mbps, reserved[1] / mbps) if mbps and reserved else NO_SHARE
