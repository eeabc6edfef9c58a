"""Repeats a hand-over, or a standby's stream, that has broken, with no help from the control plane.

An `Export` that has closed has nothing more to say than its final cells, and its node still has those. So the
`Import` keeps sending `Repeat` back along the route. The exporter answers with its cells, whole, and then
with `Repeated`, which has their stamps. An importer whose own stamps are as high has all that the exporter
had, whatever was lost on the way. None of this needs the route's edges, which stay closed: every message
names its generation, whose number is never reused.

Each attempt gets the cells once, however often it is asked for, so a slow link is not filled with copies.

A standby's stream has no final cells. Its owner's changes go on along the route once every link is back,
and the standby takes each only if it has all before it. It never stops asking, and is answered with the
owner's present stamps. If it is behind those it has missed something, and begins another attempt.
A witness that carries no cells answers with no stamps, or the standby would go on believing in the break.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from tasuki.forwarding.entries import Export, Forward, Hop
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.registers import Registers
from tasuki.forwarding.machine.standbys import Standbys
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Commit, Repeat, Repeated, Writes


class HandOvers:
    def __init__(
        self,
        traffic: Traffic,
        closing: Closing,
        registers: Registers,
        standbys: Standbys,
        commits: Mapping[str, Commit],
    ) -> None:
        """`commits` has the newest that the node knows, by deployment."""
        self._traffic = traffic
        self._closing = closing
        self._registers = registers
        self._standbys = standbys
        self._commits = commits

    def ask_again(self, generation: Generation) -> None:
        for vertex in generation.hand_overs_to_repeat():
            self._ask(vertex, vertex.attempt + 1)
        for vertex in generation.standby_streams_to_follow():
            if generation.dead.isdisjoint(vertex.entry.sources):
                self._ask(vertex, vertex.attempt + 1)

    def receive_repeat(self, neighbour: str, generation: Generation, repeat: Repeat) -> None:
        asker = (Hop(neighbour, repeat.entry),)
        for vertex in generation.vertices:
            if not (generation.awake and vertex.entry.watched and vertex.entry.groups.get(0) == asker):
                continue
            if neighbour not in generation.dead:
                self._standbys.note_break_after(vertex, None)
            match vertex.entry.action:
                case Forward():
                    self._ask(vertex, repeat.attempt)
                case Export(hand_over=True) if vertex.closed:
                    self._answer(vertex, repeat.attempt)
                case Export(hand_over=False) if self._registers.is_exporting(vertex):
                    self._answer(vertex, repeat.attempt)
                case Export(hand_over=False):
                    self._send_stamps(vertex, Repeated(generation.number, 0, repeat.attempt, ()))

    def receive_cells(self, vertex: Vertex, writes: Writes) -> None:
        """Takes cells that have come to a closed entry of a route of register writes.

        A whole copy shows that the route works. A standby must know that before it has cells to run on.
        """
        if writes.replace and vertex.generation.dead.isdisjoint(vertex.entry.sources):
            self._standbys.note_break_before(vertex, None)
        if isinstance(vertex.entry.action, Forward):
            if writes.replace or vertex.hop_for_writes:
                self._send_cells(vertex, writes)
        elif self._can_take(vertex, writes):
            self._closing.receive_writes(vertex, writes)

    def _can_take(self, vertex: Vertex, writes: Writes) -> bool:
        if writes.replace:
            return vertex in vertex.generation.streams_to_repeat()
        is_followed = vertex in vertex.generation.standby_streams_to_follow()
        return is_followed and self._registers.has_all_before(writes.register, writes.stamp)

    def receive_repeated(self, vertex: Vertex, repeated: Repeated) -> None:
        generation = vertex.generation
        if generation.dead.isdisjoint(vertex.entry.sources):
            self._standbys.note_break_before(vertex, None)
        if isinstance(vertex.entry.action, Forward):
            self._send_stamps(vertex, repeated)
        elif vertex in generation.streams_to_repeat():
            if vertex in generation.broken_standby_streams:
                self._closing.receipts.due[vertex] = None  # The last may have been lost in the break.
            stamps = zip(vertex.registers, repeated.stamps, strict=False)
            if any(self._registers.stamp(register.id) < stamp for register, stamp in stamps):
                vertex.attempt = max(vertex.attempt, repeated.attempt)
            elif vertex in generation.broken_hand_overs:
                generation.broken_hand_overs.remove(vertex)
                self._closing.examine(generation.vertices)
            elif repeated.is_final and not vertex.whole:
                vertex.whole = True
                self._closing.examine(generation.vertices)

    def _ask(self, vertex: Vertex, attempt: int) -> None:
        """The commit goes ahead, since the node that broke the stream may have missed that too."""
        generation = vertex.generation
        for source in vertex.entry.sources:
            if commit := self._commits.get(generation.routes.deployment):
                self._traffic.send(source, commit)
            self._traffic.send(source, Repeat(generation.number, vertex.index, attempt))

    def _answer(self, export: Vertex, attempt: int) -> None:
        self._closing.account()
        number, is_new = export.generation.number, attempt > export.attempt
        is_hand_over = isinstance(export.entry.action, Export) and export.entry.action.hand_over
        if is_new:
            export.attempt = attempt
            for update in self._registers.snapshots(export):
                self._send_cells(export, update.message())
        if is_new or not is_hand_over:
            export.sent_stamps = tuple(self._registers.stamp(register.id) for register in export.registers)
        self._send_stamps(export, Repeated(number, 0, attempt, export.sent_stamps, is_final=export.closed))

    def _send_cells(self, vertex: Vertex, writes: Writes) -> None:
        hop = vertex.entry.groups[0][0]
        tag = vertex.generation.routes.first_tags[hop.node] + hop.entry
        self._traffic.send(hop.node, replace(writes, tag=tag))

    def _send_stamps(self, vertex: Vertex, repeated: Repeated) -> None:
        hop = vertex.entry.groups[0][0]
        self._traffic.send(hop.node, replace(repeated, entry=hop.entry))
