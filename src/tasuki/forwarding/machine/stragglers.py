"""Tells a deployment's ports of packets that are stuck on a switch, so that later ones do not pass them.

A generation closes without such *stragglers*, since the hop that they wait for is dead. So their switch
floods that it has some, and again when it has none. By then the commit of any generation that has resumed
them has gone ahead on every link, and that one has a `Deliver` of their own for them.

A register's owner waits for them too. But generations use a register in order, so it cannot let a later one's
`Run` go first. That generation resumes the owner's packets as well, with a higher rank.

The nodes behind a silent switch give it up at about the time when those before it begin to buffer. So packets
that only wait for a link are announced too, well before that.
"""

from collections.abc import Collection, Iterator

from msgspec.structs import replace

from tasuki.forwarding.entries import Deliver
from tasuki.forwarding.machine.buffering import NoRoute
from tasuki.forwarding.machine.generation import Generation, Vertex
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.messages import Stuck

# How many ticks a superseded generation's packets wait for a link, before they count as stuck.
STUCK_AFTER_TICKS = 3
# How many they still do once they have taken a backup. The next switch may have to announce them in turn.
LINGER_TICKS = 2 * STUCK_AFTER_TICKS


class Stragglers:
    def __init__(self, traffic: Traffic) -> None:
        self._traffic = traffic
        # By deployment, the latest word of each switch on each generation.
        self._heard: dict[str, dict[tuple[int, str], Stuck]] = {}
        self._announced: dict[Generation, set[int | None]] = {}
        self._committed: dict[str, Collection[int]] = {}
        self._serial = 0
        self._waited_ticks: dict[Generation, int] = {}
        self._lingering: dict[NoRoute, int] = {}

    def needs_tick(self, behind_packets: Collection[Vertex]) -> bool:
        is_due = any(each not in self._announced for each in self._slow_to_close(behind_packets))
        return is_due or bool(self._lingering)

    def tick(self, behind_packets: Collection[Vertex]) -> None:
        waited = self._waited_ticks
        self._waited_ticks = {each: waited.get(each, 0) + 1 for each in self._slow_to_close(behind_packets)}
        self._lingering = {place: left - 1 for place, left in self._lingering.items() if left > 1}
        self.review(behind_packets)

    def linger(self, place: NoRoute) -> None:
        """Goes on announcing packets that are about to take a backup, which may lead nowhere by now."""
        if place.vertex.generation.superseded and place in self._traffic.buffer:
            self._lingering[place] = LINGER_TICKS

    def _slow_to_close(self, behind_packets: Collection[Vertex]) -> Iterator[Generation]:
        if self._traffic.node not in self._traffic.endpoints:
            yield from (vertex.generation for vertex in behind_packets if vertex.generation.superseded)

    def review(self, behind_packets: Collection[Vertex]) -> None:
        """Announces what has changed on this switch."""
        if self._traffic.node in self._traffic.endpoints:
            return
        stuck: dict[Generation, set[int | None]] = {generation: set() for generation in self._announced}
        for vertex, group in (*self._traffic.buffer.places(), *self._lingering):
            stuck.setdefault(vertex.generation, set()).add(vertex.entry.port_of(group))
        for vertex in behind_packets:
            generation = vertex.generation
            is_overdue = self._waited_ticks.get(generation, 0) >= STUCK_AFTER_TICKS
            if generation.superseded and (is_overdue or generation in self._announced):
                stuck.setdefault(generation, set()).update(map(vertex.entry.port_of, vertex.entry.groups))
        for generation, ports in stuck.items():
            is_news = ports != self._announced.pop(generation, set())
            if ports:
                self._announced[generation] = ports
            if is_news:
                self._serial += 1
                deployment, switch = generation.routes.deployment, self._traffic.node
                self.hear(Stuck(deployment, generation.number, switch, self._serial, frozenset(ports)))

    def hear(self, word: Stuck) -> bool:
        """Passes it on over the links of all the deployment's generations. Says whether it was news."""
        held = [g for g in self._traffic.generations.values() if g.routes.deployment == word.deployment]
        committed = self._committed.get(word.deployment, ())
        is_forgotten = word.generation < max(committed, default=0) and word.generation not in committed
        if not held or is_forgotten:
            return False
        heard = self._heard.setdefault(word.deployment, {})
        known = heard.get((word.generation, word.switch))
        if known and known.serial >= word.serial:
            return False
        is_announced = any(each.number == word.generation for each in self._announced)
        if word.switch == self._traffic.node and word.ports and not is_announced:
            # Its own old word has come back, from nodes that had no link to it when it took that back.
            self._serial = max(self._serial, word.serial) + 1
            word = replace(word, serial=self._serial, ports=frozenset())
        heard[word.generation, word.switch] = word
        for neighbour in sorted({name for generation in held for name in generation.listeners()}):
            self._traffic.send(neighbour, word)
        return True

    def repeat(self, deployment: str, neighbour: str) -> None:
        """For a neighbour that is new to the deployment's routes, or has been away."""
        for word in self._heard.get(deployment, {}).values():
            self._traffic.send(neighbour, word)

    def are_ahead_of(self, vertex: Vertex) -> bool:
        """Whether some generation has stragglers, which are older than an entry's packets and may come to it.

        Those that have a port have met every segment, so they do not count for a `Run`.
        An endpoint that was invited waits for none. It is back before any leader knows, who would drop them.
        """
        generation, action = vertex.generation, vertex.entry.action
        if generation.is_by_invitation:
            return False
        ports = (None, action.port) if isinstance(action, Deliver) else (None,)
        for word in self._heard.get(generation.routes.deployment, {}).values():
            is_senior = (word.generation,) < vertex.seniority
            if is_senior and not word.ports.isdisjoint(ports):
                return True
        return False

    def note_removed(self, generation: Generation) -> None:
        """What was said of it no longer counts. Its switch may have died before it could take that back.

        A switch that has been cut off all along speaks only later, and is heeded.
        """
        heard = self._heard.get(generation.routes.deployment, {})
        for key, word in heard.items():
            if word.generation == generation.number and word.switch != self._traffic.node:
                heard[key] = replace(word, ports=frozenset())

    def keep_only(self, deployment: str, generations: Collection[int]) -> None:
        """Forgets what was said of a deployment's other generations, though a neighbour may say it again."""
        self._committed[deployment] = generations
        if not generations:
            del self._committed[deployment]
        heard = self._heard.pop(deployment, {})
        if kept := {key: word for key, word in heard.items() if word.generation in generations}:
            self._heard[deployment] = kept
