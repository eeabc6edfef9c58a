"""Keeps each flow's order at its port, from one generation to the next.

**A `Deliver` holds its packets until every `Deliver` that it follows has closed, on whichever rack.** On its
own rack it follows the same port's entries of older generations, and those for resumed packets. If an edit
has changed its port, it also follows the racks and generations in `NodeRoutes.earlier_ports`.

Its rack asks about each of those by a `LastDelivery`. Every node of the deployment passes on the furthest
stage that it knows, so the question and the answer need no leader. The leader also says which generations
have ended, since the old routes and the new may have no node in common.

No clock decides the order while nothing fails. A wait gets a time limit only on evidence that it may never
end: a failure has hit the old routes on their way to another rack, or a rack that lacks the new routes keeps
the old ones open. Such a rack sends `Flush` instead of `Close`, behind the other racks' last packets.

Resumed packets have a `Deliver` for each turn. An entry on their way that loses its source, or that cannot
close, sends `Flush` too. The port then waits only while resumed packets keep coming. It also goes on when its
holds are nearly full. What comes after that is late.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import cast

from tasuki.forwarding.entries import Deliver, Turn
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.machine.waits import PATIENCE_TICKS
from tasuki.forwarding.messages import Ending, LastDelivery


class Deliveries:
    """`has_news` is set whenever some entry's wait may have ended."""

    def __init__(self, traffic: NodeTraffic, account: Callable[[], None]) -> None:
        self.has_news = False
        self._traffic, self._account = traffic, account
        self._arrivals: dict[Vertex, int] = {}  # For each that waits, those of the resumed entries ahead.
        self._ticks_left: dict[Vertex, int] = {}  # For each open `Deliver`.
        self._by_port: dict[tuple[str, int], list[Vertex]] = {}  # The same entries, by deployment and port.
        self._is_leaving = False
        self._committed: dict[str, tuple[int, ...]] = {}
        # By deployment, and then by rack and generation.
        self._endings: defaultdict[str, dict[tuple[str, int], Ending]] = defaultdict(dict)

    def wake(self, generation: NodeGeneration) -> None:
        for vertex in generation.vertices:
            if isinstance(vertex.entry.action, Deliver):
                self._ticks_left[vertex] = PATIENCE_TICKS
                self._by_port.setdefault(_port_of(vertex), []).append(vertex)
                for rack, number in _earlier_ports(vertex):
                    self.hear(LastDelivery(generation.routes.deployment, rack, number, Ending.AWAITED))

    def retire(self, vertex: Vertex) -> None:
        if self._ticks_left.pop(vertex, None) is None:
            return
        self.has_news = True
        self._arrivals.pop(vertex, None)
        self._by_port[port := _port_of(vertex)].remove(vertex)
        if not self._by_port[port]:
            del self._by_port[port]

    def must_wait(self, delivery: Vertex) -> bool:
        ending = Ending.OVER if self._is_leaving else self._ending_before(delivery)
        return ending is Ending.AWAITED or (ending is Ending.IN_DOUBT and self._ticks_left[delivery] > 0)

    def pass_earlier(self, delivery: Vertex) -> None:
        """Takes in that an entry waits no longer. Resumed packets that are still to come will be late."""
        for other in self._resumed_before(delivery):
            self._account()
            other.is_passed = True

    def settle(self) -> list[Vertex]:
        """Answers what this node can, and returns the entries whose wait may have ended."""
        for deployment, endings in list(self._endings.items()):
            for (rack, number), known in list(endings.items()):
                if known is not Ending.OVER:
                    self.hear(
                        LastDelivery(deployment, rack, number, self._seen_here(deployment, rack, number))
                    )
        self.has_news = False
        return [vertex for vertex in self._ticks_left if vertex.holding]

    @property
    def needs_tick(self) -> bool:
        return any(self._timed())

    def tick(self) -> None:
        for vertex in list(self._timed()):
            self._account()
            arrivals = sum(each.arrivals for each in self._resumed_before(vertex))
            if arrivals != self._arrivals.get(vertex, 0):
                self._arrivals[vertex], self._ticks_left[vertex] = arrivals, PATIENCE_TICKS
            self._ticks_left[vertex] -= 1
            self.has_news |= not self._ticks_left[vertex]

    def give_up_order(self) -> bool:
        """Ends all waits, since the rack is about to end. Says whether every packet has been delivered."""
        self._is_leaving = self.has_news = True
        return not any(vertex.held for vertex in self._ticks_left)

    def awaited(self) -> Iterator[str]:
        """Yields the neighbours whose silence would keep a port waiting."""
        for vertex in self._ticks_left:
            if vertex.entry.turn:
                yield from _live_sources(vertex)
        for deployment, endings in self._endings.items():
            if racks := {rack for (rack, _), ending in endings.items() if ending is Ending.AWAITED}:
                yield from racks & self._listeners(deployment)

    # Ports on other racks

    def hear(self, word: LastDelivery, neighbour: str | None = None) -> None:
        """Notes how far a rack has come, and passes that on if it is news."""
        if word.generation not in self._committed.get(word.deployment, ()):
            return
        endings, key = self._endings[word.deployment], (word.rack, word.generation)
        if key not in endings or endings[key] < word.ending:
            endings[key], self.has_news = word.ending, True
            for listener in sorted(self._listeners(word.deployment) - {neighbour}):
                self._traffic.send(listener, word)

    def repeat(self, deployment: str, neighbour: str) -> None:
        """Tells a neighbour that has returned what it may have missed."""
        for (rack, number), ending in self._endings.get(deployment, {}).items():
            self._traffic.send(neighbour, LastDelivery(deployment, rack, number, ending))

    def note_commit(self, deployment: str, generations: tuple[int, ...]) -> None:
        """The leader has forgotten any older generation that a commit leaves out. Commits may come late."""
        known = self._committed.get(deployment, ())
        older, newer = sorted((known, generations), key=lambda numbers: max(numbers, default=0))
        kept = tuple(each for each in newer if each in older or each > max(older, default=0))
        self._committed[deployment] = kept
        if endings := self._endings.pop(deployment, None):
            self.has_news = True
            for key in (key for key in endings if key[1] in kept):
                self._endings[deployment][key] = endings[key]

    def note_closed(self, numbers: Collection[int]) -> None:
        """The leader has closed these generations, perhaps without some of their nodes."""
        for deployment, endings in self._endings.items():
            for rack, number in [key for key in endings if key[1] in numbers]:
                self.hear(LastDelivery(deployment, rack, number, Ending.IN_DOUBT))

    def review(self) -> None:
        """To be called when a neighbour is lost."""
        self.has_news |= bool(self._endings) or any(vertex.holding for vertex in self._ticks_left)

    def forget(self, deployment: str) -> None:
        self._committed.pop(deployment, None)
        self._endings.pop(deployment, None)

    def _seen_here(self, deployment: str, rack: str, number: int) -> Ending:
        """Says what this node can tell of a rack's deliveries in the generations up to `number`."""
        older = [each for each in self._generations_of(deployment) if each.number <= number]
        is_hit = any(rack in each.failed or each.cut & each.failed for each in older)
        least = Ending.IN_DOUBT if is_hit else Ending.AWAITED
        if rack != self._traffic.node:
            return least
        newest = max(number + 1, *self._committed[deployment])
        endings = (_ending_of(each, newest) for each in self._ticks_left if each.generation in older)
        return max(least, min(endings, default=Ending.OVER))

    def _generations_of(self, deployment: str) -> Iterator[NodeGeneration]:
        return (each for each in self._traffic.generations.values() if each.routes.deployment == deployment)

    def _listeners(self, deployment: str) -> set[str]:
        return {
            neighbour
            for generation in self._generations_of(deployment)
            for neighbour in generation.listeners()
            if generation.awake
        }

    # Waiting

    def _ending_before(self, delivery: Vertex) -> Ending:
        """Says how far the slowest of the entries that a `Deliver` follows has come."""
        known = self._endings.get(delivery.generation.routes.deployment, {})
        elsewhere = (known.get(key, Ending.OVER) for key in _earlier_ports(delivery))
        has_room = delivery.generation.routes.deployment not in self._traffic.holds.nearly_full()
        here = (
            _ending_of(other, delivery.generation.number)
            for other in self._before(delivery)
            if has_room or not other.entry.turn
        )
        return min((*elsewhere, *here), default=Ending.OVER)

    def _resumed_before(self, delivery: Vertex) -> list[Vertex]:
        return [each for each in self._before(delivery) if each.entry.turn]

    def _before(self, delivery: Vertex) -> list[Vertex]:
        """Lists the open entries that deliver older packets to the same port."""
        return [each for each in self._by_port[_port_of(delivery)] if _turn(each) < _turn(delivery)]

    def _timed(self) -> Iterator[Vertex]:
        """A rack that is cut off gets no packets, and keeps its patience for resumed ones meanwhile."""
        for vertex, left in self._ticks_left.items():
            is_in_doubt = left and vertex.holding and self._ending_before(vertex) is Ending.IN_DOUBT
            if is_in_doubt and (vertex.held or _live_sources(vertex) or not self._resumed_before(vertex)):
                yield vertex


def _action(delivery: Vertex) -> Deliver:
    return cast(Deliver, delivery.entry.action)


def _earlier_ports(delivery: Vertex) -> tuple[tuple[str, int], ...]:
    return delivery.generation.routes.earlier_ports.get(_action(delivery).port, ())


def _ending_of(open_delivery: Vertex, later_generation: int) -> Ending:
    if open_delivery.held:
        return Ending.AWAITED
    if open_delivery.entry.turn and not _live_sources(open_delivery):
        return Ending.IN_DOUBT  # Its edges are only down, and may stay open until there is a leader.
    return Ending.IN_DOUBT if open_delivery.flushed_for >= later_generation else Ending.AWAITED


def _live_sources(delivery: Vertex) -> set[str]:
    return set(delivery.sources) - delivery.generation.dead


def _turn(delivery: Vertex) -> tuple[int, bool, Turn]:
    return delivery.generation.number, not delivery.entry.turn, delivery.entry.turn


def _port_of(delivery: Vertex) -> tuple[str, int]:
    return delivery.generation.routes.deployment, _action(delivery).port
