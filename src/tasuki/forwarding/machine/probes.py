"""Finds out, on the leader's order, whether some neighbours can be reached.

An idle link has no heartbeat, so a node learns nothing of it by itself. The leader names the links that it
doubts. The node pings each until it is answered, and from then on watches its session.
"""

from collections.abc import Collection

from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.messages import Ping


class Probes:
    """`outcomes` says of a neighbour that it has answered on the present session, or that a ping was lost."""

    def __init__(self, traffic: NodeTraffic) -> None:
        self.neighbours: frozenset[str] = frozenset()
        self.outcomes: dict[str, bool] = {}
        self._traffic = traffic
        self._pinged: set[str] = set()

    def follow(self, neighbours: Collection[str]) -> None:
        """Takes the leader's list, which replaces the last."""
        self.neighbours = frozenset(self._traffic.links.numbers.keys() & neighbours)
        self.outcomes = {name: each for name, each in self.outcomes.items() if name in self.neighbours}
        self._pinged &= self.neighbours
        self.ping()

    def due(self) -> list[str]:
        """Lists the neighbours that have not answered, and to which no ping is on its way."""
        return sorted(name for name in self.neighbours - self._pinged if not self.outcomes.get(name))

    def ping(self) -> None:
        for neighbour in self.due():
            self._pinged.add(neighbour)
            self._traffic.send(neighbour, Ping())

    def hear_answer(self, neighbour: str) -> bool:
        """Says whether that is news."""
        if neighbour not in self._pinged:
            return False
        self._pinged.remove(neighbour)
        self.outcomes[neighbour] = True
        return True

    def end_session(self, neighbour: str) -> bool:
        """Says whether that is news. Sessions end for many reasons, so only a lost ping is a failure."""
        before = self.outcomes.get(neighbour)
        if neighbour in self._pinged:
            self._pinged.remove(neighbour)
            self.outcomes[neighbour] = False
        elif before:
            del self.outcomes[neighbour]
        return self.outcomes.get(neighbour) != before
