"""Packets that are held at their entry, in order, until the entry's turn, its cells, or processor time."""

import math
from collections import deque
from collections.abc import Callable, Mapping

from tasuki.forwarding.entries import TO_STANDBY, UNRUN
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.traffic.books import Books
from tasuki.forwarding.machine.traffic.buffering import NoRoute, PacketBuffer
from tasuki.forwarding.machine.traffic.rules import Rules
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.packets import LARGEST_PIECE_BYTES, Loop
from tasuki.forwarding.room import TURN_BYTES, Room

MOST_HELD_BYTES = 256 << 20
"""For one deployment. See `Room`."""
_LONGEST_TURN_BYTES = 8 * TURN_BYTES
MOST_DEFERRED_S = 30.0
"""An entry drops its deferred packets if it has not caught up in this much of all segments' run time.

Otherwise the packets would hold up every drain.
"""


class Holds:
    """`size_bytes` is by deployment, and includes the packets that wait at gates.

    `deferring` has the entries that hold packets for lack of processor time, with what `Books.run_s` was when
    each began to.
    """

    def __init__(
        self, loop: Loop, books: Books, rules: Rules, buffer: PacketBuffer, sort_output: Callable[[], None]
    ) -> None:
        self._room = Room[str]()
        self.size_bytes = self._room.taken_bytes
        self.is_filling = False
        """Set when some deployment's packets come to a hold that is nearly full."""
        self.deferring: dict[Vertex, float] = {}
        self._ahead: dict[Vertex, int] = {}  # See `has_caught_up`.
        self._added_bytes: dict[Vertex, int] = {}  # To a hold that is being released, since its last turn.
        self._loop, self._books, self._rules, self._buffer = loop, books, rules, buffer
        self._sort_output = sort_output

    def put(self, vertex: Vertex, batch: PacketBatch) -> None:
        size_bytes, routes = len(batch.records), vertex.generation.routes
        if self._room.fits(size_bytes, routes.deployment, routes.tenant, MOST_HELD_BYTES):
            self.note(vertex, size_bytes)
            vertex.held += batch.pieces(self._loop, LARGEST_PIECE_BYTES)
            if vertex in self._added_bytes:
                self._added_bytes[vertex] += size_bytes
            self.is_filling |= routes.deployment in self.nearly_full()
        else:
            self._books.count_out(vertex.tag, "hold_overflow", batch.packets)

    def nearly_full(self) -> list[str]:
        """Returns the deployments that have no room to hold a third more."""
        return self._room.nearly_full(MOST_HELD_BYTES)

    def has_caught_up(self, vertex: Vertex) -> bool:
        """Says whether an entry has run the packets that it had deferred when this was first asked."""
        if vertex in self.deferring and vertex not in self._ahead:
            self._ahead[vertex] = sum(batch.packets for batch in vertex.held)
        if vertex in self.deferring and self._ahead[vertex] > 0:
            return False
        self._ahead.pop(vertex, None)
        return True

    def retire(self, vertex: Vertex) -> None:
        self.deferring.pop(vertex, None)
        self._ahead.pop(vertex, None)
        self._added_bytes.pop(vertex, None)

    def release(self, vertex: Vertex) -> None:
        """Lets one turn's worth of held packets go. The hold ends with the last, so none is overtaken.

        A turn also makes up for what has come since the last. To hold a packet is cheaper than to run it, so
        the backlogs of all the links ahead would otherwise pour into this one hold.
        """
        held, turn_bytes = vertex.held, 0
        enough_bytes = min(TURN_BYTES + self._added_bytes.pop(vertex, 0), _LONGEST_TURN_BYTES)
        if vertex.is_unsorted and vertex.duty is not Duty.BUFFER:
            self._sort(vertex)
        vertex.holding = False
        self._rules.open(vertex)
        while held and turn_bytes < enough_bytes and not self._loop.has_deferred():
            turn_bytes += len(held[0].records)
            self._count_ahead(vertex, -held[0].packets)
            held.popleft().put_back(self._loop)
            self._books.uncounted = self._books.unstamped = True
        self.note(vertex, -turn_bytes)
        self._sort_output()
        while held and self._books.run_s - self.deferring.get(vertex, math.inf) > MOST_DEFERRED_S:
            self.note(vertex, -len(held[-1].records))
            self._books.count_out(vertex.tag, "hold_overflow", held.pop().packets)
        if held:
            self._added_bytes[vertex] = 0
        if held or vertex in self.deferring:
            self._set_holding(vertex)

    def hold_again(self, vertex: Vertex) -> None:
        """Puts back in a `Run`'s hold what it has buffered unrun, ahead of all that came later."""
        self._sort_output()
        vertex.deferred_from_s = None
        self.deferring.pop(vertex, None)
        later, vertex.held, vertex.holding = vertex.held, deque(), True
        self.note(vertex, -sum(len(batch.records) for batch in later))
        self._rules.open(vertex)
        for place in (NoRoute(vertex, TO_STANDBY), NoRoute(vertex, UNRUN)):
            while place in self._buffer:
                self.put(vertex, self._buffer.take(place).addressed_to(vertex.tag, self._loop))
        for batch in later:
            self.put(vertex, batch)

    def defer(self, batch: PacketBatch, vertices: Mapping[int, Vertex]) -> None:
        """Holds packets that the loop had no time to run. They are older than any that their entry holds."""
        deferring: dict[Vertex, None] = {}
        for piece in reversed(batch.pieces(self._loop, LARGEST_PIECE_BYTES)):
            vertex = vertices[piece.place[0]]
            vertex.held.appendleft(piece)
            self._count_ahead(vertex, piece.packets)
            self.note(vertex, len(piece.records))
            deferring[vertex] = None
        for vertex in deferring:
            if vertex not in self.deferring:
                vertex.deferred_from_s = self.deferring[vertex] = math.inf
            self._set_holding(vertex)

    def time_deferrals(self) -> None:
        """Starts the clocks of the entries that have begun to defer. Counts must be up to date."""
        for vertex in self.deferring:
            if vertex.deferred_from_s == math.inf:
                vertex.deferred_from_s, self.deferring[vertex] = vertex.generation.run_s, self._books.run_s

    def note(self, vertex: Vertex, size_bytes: int) -> None:
        """Notes that an entry keeps `size_bytes` more bytes, or fewer if that is negative."""
        routes = vertex.generation.routes
        self._room.note(size_bytes, routes.deployment, routes.tenant)

    def _count_ahead(self, vertex: Vertex, packets: int) -> None:
        if vertex in self._ahead:
            self._ahead[vertex] += packets

    def _sort(self, vertex: Vertex) -> None:
        """Puts resumed packets, which have come from several places, in the order in which they entered."""
        records, origins = (b"".join(each[part] for each in vertex.held) for part in (0, 1))
        vertex.is_unsorted = False
        vertex.held.clear()
        vertex.held += PacketBatch(*self._loop.sort_by_marks(records, origins)).pieces(
            self._loop, LARGEST_PIECE_BYTES
        )

    def _set_holding(self, vertex: Vertex) -> None:
        vertex.holding = bool(vertex.held)
        if not vertex.held:
            vertex.deferred_from_s = None
            self.deferring.pop(vertex, None)
        self._rules.open(vertex)
