"""A node's links: their numbers in the packet loop, their sizes, and what waits to be sent on each."""

import math
from collections.abc import Container, Mapping

from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, PacketBatch
from tasuki.forwarding.machine.outboxes import NO_GENERATION, Outboxes, SendingGeneration
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import AheadOfPackets, Commit, LastDelivery, Message, StreamMessage
from tasuki.forwarding.packets import RELEASED

_BYTES_PER_MEGABIT = 1e6 / 8


class LinkStates:
    """`most_bytes` has each one's largest packet, less the tag.

    The `suspects` are silent, and have not been fenced yet.
    """

    def __init__(self, outboxes: Outboxes, generations: Mapping[int, NodeGeneration]) -> None:
        self.numbers: dict[str, int] = {}
        self.neighbours: dict[int, str] = {}
        self.endpoints: Container[str] = ()
        self.suspects: set[str] = set()
        self.most_bytes: dict[str, int] = {}
        self.outboxes = outboxes
        self._mbps: dict[str, float | None] = {}
        self._generations = generations

    def add(self, neighbour: str, most_bytes: int, mbps: float | None) -> None:
        number = self.numbers.setdefault(neighbour, RELEASED + 1 + len(self.numbers))
        self.neighbours[number], self.most_bytes[neighbour] = neighbour, most_bytes
        self._mbps[neighbour] = mbps
        self.outboxes.set_speed(number, self.bytes_per_s(neighbour))

    def bytes_per_s(self, neighbour: str) -> float:
        return (self._mbps.get(neighbour) or math.inf) * _BYTES_PER_MEGABIT

    def add_sender(self, generation: NodeGeneration, first_tag: int) -> None:
        """Has the outboxes queue a generation's packets for its deployment, with what its routes reserve."""
        reserved = {
            self.numbers[neighbour]: (demand_mbps * _BYTES_PER_MEGABIT, backup_mbps * _BYTES_PER_MEGABIT)
            for neighbour, (demand_mbps, backup_mbps) in generation.routes.reserved_mbps.items()
            if self._mbps.get(neighbour)
        }
        tags = range(first_tag, first_tag + len(generation.vertices))
        self.outboxes.add_sender(
            SendingGeneration(generation.number, generation.routes.deployment, tags, reserved)
        )

    def has_packets_of(self, vertex: Vertex) -> bool:
        return self.outboxes.has_packets_of(vertex.tag)

    def send(self, neighbour: str, message: Message, copies: int = 1) -> None:
        """Puts a message in its deployment's queue for a neighbour."""
        link = self.numbers[neighbour]
        if isinstance(message, Commit | LastDelivery):
            self.outboxes.put_message(link, message.deployment, NO_GENERATION, message)
            return
        number = NO_GENERATION if isinstance(message, AheadOfPackets) else message.generation
        held = self._generations.get(number)
        if held and neighbour in held.loading and isinstance(message, StreamMessage):
            held.loading[neighbour].append(message)
        else:
            self.outboxes.put_message(
                link, held.routes.deployment if held else NO_DEPLOYMENT, number, message, copies
            )

    def send_packets(self, neighbour: str, batch: PacketBatch) -> None:
        self.outboxes.put_packets(self.numbers[neighbour], batch)
