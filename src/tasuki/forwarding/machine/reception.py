"""Hands each message from a neighbour to the part of the machine that it is for."""

from collections.abc import Iterable
from itertools import groupby

from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.lifecycle import Lifecycle
from tasuki.forwarding.messages import (
    BarrierReply,
    Bind,
    Close,
    Commit,
    Confirm,
    DeadEnd,
    EdgeMessage,
    InBand,
    Invite,
    LastDelivery,
    LeaseProbe,
    LeaseReply,
    Leave,
    Message,
    Ping,
    Pong,
    Rebind,
    Recall,
    Refuse,
    StreamMessage,
    Suspend,
    Suspended,
    Unbind,
)

_MOVES_NO_PACKET = Leave | Refuse | BarrierReply | Confirm | InBand


class Reception(Lifecycle):
    """The part of `NodeMachine` that takes messages."""

    def receive(self, neighbour: str, *messages: Message) -> None:
        """Takes messages that came with no packet between them.

        Each entry sends its own news, so that comes by the hundred. It is acted on once for all of them.
        """
        try:
            self._receive_all(neighbour, messages)
        finally:
            self._rebinding.act_on_news()

    def _receive_all(self, neighbour: str, messages: Iterable[Message]) -> None:
        for message, repeats in groupby(messages):
            if not isinstance(message, _MOVES_NO_PACKET):
                self._rebinding.act_on_news()
            if isinstance(message, Close):
                self._receive_close(neighbour, message, len(list(repeats)))
                continue
            for each in repeats:
                self._receive(neighbour, each)

    def _receive_close(self, neighbour: str, close: Close, edges: int) -> None:
        generation = self._generations.get(close.generation)
        if generation and neighbour not in generation.dead:
            self._closing.hear_close(neighbour, generation, close, edges)

    def _receive(self, neighbour: str, message: Message) -> None:
        """A message that fits no open edge is ignored: its generation may just have been removed."""
        if isinstance(message, Commit):
            self.commit(message.deployment, message.generations, message.invited)
        elif isinstance(message, LastDelivery):
            self._closing.deliveries.hear(message, neighbour)
        elif isinstance(message, Ping):
            self._traffic.send(neighbour, Pong())
        elif isinstance(message, Pong):
            self._closing.changed |= self._probes.hear_answer(neighbour)
        elif not isinstance(message, StreamMessage):
            self._receive_for_generation(neighbour, message)
        elif message.generation in self._offered[neighbour]:
            self._offered[neighbour][message.generation].append(message)
        else:
            self._registers.receive(neighbour, message)

    def _receive_for_generation(self, neighbour: str, message: EdgeMessage) -> None:
        if isinstance(message, Rebind) and message.generation in self._rebinding.void_promises[neighbour]:
            self._hang_up(neighbour)
            return
        if isinstance(message, Suspend):
            self._traffic.send(neighbour, Suspended(message.generation))
        if isinstance(message, Invite) and self._may_accept(neighbour, message):
            self._accept(message.routes)
        generation = self._generations.get(message.generation)
        if generation is None:
            self._receive_about_unknown(neighbour, message)
        elif isinstance(message, Refuse):
            self._rebinding.hear_refusal(generation, neighbour, message)
            self._awaited = None
        elif isinstance(message, Suspend | Suspended):
            self._rebinding.hear_of_suspension(neighbour, generation, message)
        elif neighbour in generation.dead:
            self._receive_from_lost(neighbour, generation, message)
        else:
            self._receive_from_live(neighbour, generation, message)

    def _receive_about_unknown(self, neighbour: str, message: Message) -> None:
        if isinstance(message, Bind):
            self._offered[neighbour][message.generation] = []
        elif isinstance(message, Unbind):
            self._offered[neighbour].pop(message.generation, None)
            self._rebinding.void_promises[neighbour].discard(message.generation)
        elif isinstance(message, Recall | Invite | Rebind):
            self._traffic.send(neighbour, Unbind(message.generation, self._newest_held < message.generation))

    def _receive_from_lost(self, neighbour: str, generation: NodeGeneration, message: Message) -> None:
        if isinstance(message, Recall | Invite | Rebind):
            self._rebinding.receive(neighbour, generation, message)
        elif isinstance(message, Bind):
            # This node has only now installed the generation, so it is not the process that was lost.
            self._traffic.send(neighbour, Unbind(generation.number))
        if isinstance(message, Bind | Unbind) and neighbour in generation.recovering:
            self._rebinding.give_up(generation, neighbour)
            if not (isinstance(message, Unbind) and message.has_restarted):
                self._dead_ends.give_up(generation, neighbour)
        self._awaited = None

    def _receive_from_live(self, neighbour: str, generation: NodeGeneration, message: EdgeMessage) -> None:
        if isinstance(message, DeadEnd):
            self._dead_ends.hear(neighbour, generation, message)
        elif isinstance(message, InBand):
            self._closing.receive(neighbour, generation, message)
        elif isinstance(message, Leave):
            self._rebinding.hear_leave(generation, neighbour, message)
        elif isinstance(message, LeaseProbe):
            self._lease_probes.hear(neighbour, generation, message)
        elif isinstance(message, LeaseReply) and message.way_back:
            self._lease_probes.pass_back(generation, message)
        elif isinstance(message, LeaseReply):
            self._closing.changed |= self._renewals.hear(generation, message)
        elif isinstance(message, BarrierReply):
            self._closing.barriers.hear_reply(generation, message)
        elif isinstance(message, Bind | Unbind | Confirm) and neighbour in generation.neighbours:
            self._receive_about(neighbour, generation, message)

    def _receive_about(
        self, neighbour: str, generation: NodeGeneration, message: Bind | Unbind | Confirm
    ) -> None:
        phase = generation.phase
        if isinstance(message, Bind):
            self._hear_bind(neighbour, generation)
        elif isinstance(message, Unbind):
            self._rebinding.give_up(generation, neighbour)
        elif not generation.outbound[neighbour]:
            generation.unconfirmed.discard(neighbour)
        self._awaited = None
        if generation.phase != phase:
            self._note_change()
