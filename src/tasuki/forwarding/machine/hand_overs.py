"""Repeats a hand-over whose stream has broken, with no help from the control plane.

An `Export` that has closed has nothing more to say than its final cells, and its node still has those. So the
`Import` keeps sending `Repeat` back along the route. The exporter answers with its cells, whole, and then
with `Repeated`, which has their stamps. An importer whose own stamps are as high has all that the exporter
had, whatever was lost on the way. None of this needs the route's edges, which stay closed: every message
names its generation, whose number is never reused.

Each attempt gets the cells once, however often it is asked for, so a slow link is not filled with copies.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from tasuki.forwarding.entries import Export, Forward, Hop
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.registers import Registers
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Commit, Repeat, Repeated, Writes


class HandOvers:
    def __init__(
        self, traffic: Traffic, closing: Closing, registers: Registers, commits: Mapping[str, Commit]
    ) -> None:
        """`commits` has the newest that the node knows, by deployment."""
        self._traffic = traffic
        self._closing = closing
        self._registers = registers
        self._commits = commits

    def ask_again(self, generation: Generation) -> None:
        for vertex in generation.hand_overs_to_repeat():
            self._ask(vertex, vertex.attempt + 1)

    def receive_repeat(self, neighbour: str, generation: Generation, repeat: Repeat) -> None:
        asker = (Hop(neighbour, repeat.entry),)
        for vertex in generation.vertices:
            if not (vertex.closed and vertex.entry.watched and vertex.entry.groups.get(0) == asker):
                continue
            if isinstance(vertex.entry.action, Forward):
                self._ask(vertex, repeat.attempt)
            elif isinstance(vertex.entry.action, Export) and vertex.entry.action.hand_over:
                self._answer(vertex, repeat.attempt)

    def receive_cells(self, vertex: Vertex, writes: Writes) -> None:
        """Takes cells that have come to a closed entry of a route of register writes."""
        if isinstance(vertex.entry.action, Forward):
            self._send_cells(vertex, writes)
        elif vertex in vertex.generation.hand_overs_to_repeat():
            self._closing.receive_writes(vertex, writes)

    def receive_repeated(self, vertex: Vertex, repeated: Repeated) -> None:
        generation = vertex.generation
        if isinstance(vertex.entry.action, Forward):
            self._send_stamps(vertex, repeated)
        elif vertex in generation.hand_overs_to_repeat():
            stamps = zip(vertex.registers, repeated.stamps, strict=False)
            if all(self._registers.stamp(register.id) >= stamp for register, stamp in stamps):
                generation.broken_hand_overs.remove(vertex)
                self._closing.examine(generation.vertices)
            else:
                vertex.attempt = max(vertex.attempt, repeated.attempt)

    def _ask(self, vertex: Vertex, attempt: int) -> None:
        """The commit goes ahead, since the node that broke the stream may have missed that too."""
        generation = vertex.generation
        for source in vertex.entry.sources:
            if commit := self._commits.get(generation.routes.deployment):
                self._traffic.send(source, commit)
            self._traffic.send(source, Repeat(generation.number, vertex.index, attempt))

    def _answer(self, export: Vertex, attempt: int) -> None:
        self._closing.account()
        number = export.generation.number
        if attempt > export.attempt:
            export.attempt = attempt
            for _, register, stamp, cells, _ in self._registers.snapshots(export):
                self._send_cells(export, Writes(0, number, register, stamp, cells, replace=True))
            export.sent_stamps = tuple(self._registers.stamp(register.id) for register in export.registers)
        self._send_stamps(export, Repeated(number, 0, attempt, export.sent_stamps))

    def _send_cells(self, vertex: Vertex, writes: Writes) -> None:
        hop = vertex.entry.groups[0][0]
        tag = vertex.generation.routes.first_tags[hop.node] + hop.entry
        self._traffic.send(hop.node, replace(writes, tag=tag))

    def _send_stamps(self, vertex: Vertex, repeated: Repeated) -> None:
        hop = vertex.entry.groups[0][0]
        self._traffic.send(hop.node, replace(repeated, entry=hop.entry))
