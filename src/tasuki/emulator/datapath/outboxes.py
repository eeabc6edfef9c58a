"""Adapts the native datapath to the forwarding machine's `Outboxes`."""

from tasuki.emulator.datapath import frames
from tasuki.emulator.engine import NativeDatapath
from tasuki.forwarding import NO_DEPLOYMENT, Message, PacketBatch
from tasuki.forwarding.machine.outbox import charged_bytes, lane_of
from tasuki.forwarding.machine.outboxes import SendingGeneration


class NativeOutboxes:
    """The datapath knows a deployment by the hash of its name, and has each link's speed from `add_link`."""

    def __init__(self, datapath: NativeDatapath) -> None:
        self._datapath = datapath
        self._deployments: dict[int, str] = {}  # By generation.
        self.has_packets_of = datapath.has_pieces_of

    @property
    def waiting(self) -> list[int]:
        return self._datapath.waiting_links()

    def set_speed(self, link: int, bytes_per_s: float, /) -> None:
        pass

    def add_sender(self, sender: SendingGeneration, /) -> None:
        generation, deployment, tags, reserved = sender
        self._deployments[generation] = deployment
        self._datapath.add_sender(
            generation, _number(deployment), tags.start, len(tags), list(reserved.items())
        )

    def remove_sender(self, generation: int, /) -> None:
        del self._deployments[generation]
        self._datapath.remove_sender(generation)

    def put_packets(self, link: int, batch: PacketBatch, /) -> None:
        self._datapath.put_packets(link, *batch)

    def put_message(
        self, link: int, deployment: str, generation: int, message: Message, copies: int = 1, /
    ) -> None:
        frame, _ = frames.encode([message])
        self._datapath.put_message(
            link, _number(deployment), generation, frame * copies, charged_bytes(message), lane_of(message)
        )

    def packet_bytes(self, link: int, /) -> int:
        return sum(packet_bytes for _, _, packet_bytes in self._datapath.outbox_sizes(link))

    def sizes_bytes(self, link: int, /) -> dict[str, int]:
        """What a deployment with no generation here has left counts as no deployment's."""
        names = {_number(name): name for name in self._deployments.values()}
        sizes_bytes: dict[str, int] = {}
        for number, size_bytes, _ in self._datapath.outbox_sizes(link):
            name = names.get(number, NO_DEPLOYMENT)
            sizes_bytes[name] = sizes_bytes.get(name, 0) + size_bytes
        return sizes_bytes

    def shed(self, link: int, keep_bytes: float, /) -> list[PacketBatch]:
        return [PacketBatch(*piece) for piece in self._datapath.shed_pieces(link, keep_bytes)]

    def take_pieces(self, link: int, /) -> list[PacketBatch]:
        return [PacketBatch(*piece) for piece in self._datapath.take_pieces(link)]


def _number(deployment: str) -> int:
    return 0 if deployment == NO_DEPLOYMENT else hash(deployment)
