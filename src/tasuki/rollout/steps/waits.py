"""Ways that lack a route only until a switch has been reprogrammed. They park their packets, and drop none.

The generation goes ahead all the same, so no other flow waits, and nor does the count of what was lost.
"""

from collections.abc import Iterator, Sequence

from tasuki.forwarding import Deliver, Ingress, Resume, Run
from tasuki.place import FAR, Outage, PickUp, Routing
from tasuki.rollout.facts.room import wanted_segments
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Release, Wait


def find_waits(
    situation: Situation, release: Release, routing: Routing, pickups: Sequence[PickUp]
) -> tuple[Wait, ...]:
    """A backup's way may have no route only because it avoids a failure. If that comes, it will need one."""
    ways = list(_ways_without_hops(release, routing, pickups))
    if not ways or not situation.is_reprogramming():
        return ()
    outlook = Outlook(situation, release, routing)
    return tuple(
        wait
        for wait in ways
        if outlook.must_wait(wait) or (_follows_a_run(routing, wait) and outlook.has_way_soon(wait))
    )


def _follows_a_run(routing: Routing, wait: Wait) -> bool:
    return isinstance(routing.entries[wait.node][wait.entry].action, Run)


def _ways_without_hops(release: Release, routing: Routing, pickups: Sequence[PickUp]) -> Iterator[Wait]:
    resumed = {(pickup.node, pickup.resume): pickup.goal for pickup in pickups}
    last_segment = len(release.chain.segments) - 1
    for node, entries in routing.entries.items():
        for index, entry in enumerate(entries):
            for way in (way for way, hops in entry.groups.items() if not hops):
                match entry.action:
                    case Ingress(port=port):
                        yield Wait(node, index, way, Run(0, port))
                    case Run(segment=segment):
                        yield Wait(
                            node, index, way, Deliver(way) if segment == last_segment else Run(segment + 1)
                        )
                    case Resume() as resume if goal := resumed[node, resume]:
                        yield Wait(node, index, way, goal)


class Outlook:
    """Whether a generation's packets could go on now, and once the switches being reprogrammed are back."""

    def __init__(self, situation: Situation, release: Release, routing: Routing) -> None:
        self._situation, self._release, self._routing = situation, release, routing
        self._outage, self._hosts = situation.outage(), situation.hosts(release)
        # A switch that is being drained is recalled only once the others are back, and it completes a way.
        self._returning = situation.reprogramming().union(filter(situation.up, situation.recallable()))
        self._wanted = wanted_segments(situation.state)

    def must_wait(self, wait: Wait) -> bool:
        return self.has_way_soon(wait) and not self._has_way(wait, frozenset())

    def has_way_soon(self, wait: Wait) -> bool:
        """A switch cannot empty while it holds packets, so one that is leaving waits for no other that is."""
        leaving = self._outage.draining
        return self._has_way(wait, self._returning - leaving if wait.node in leaving else self._returning)

    def _has_way(self, wait: Wait, returning: frozenset[str]) -> bool:
        absent = (self._outage.nodes | self._outage.draining) - returning - {wait.node}
        view = self._situation.network.without(Outage(absent, self._outage.links))
        return all(
            any(view.hops(wait.node, node) < FAR for node in group)
            for group in self._needs(wait.goal, returning)
        )

    def _needs(self, goal: Run | Deliver, returning: frozenset[str]) -> Iterator[Sequence[str]]:
        """Groups of nodes, of which one each must be in reach. Packets can join only a lane that is whole."""
        chain, holders = self._release.chain, self._routing.holders
        endpoints = {port.port: port.endpoint for port in chain.service.ports}
        if isinstance(goal, Deliver):
            yield [endpoints[goal.port]]
            return
        yield list(endpoints.values()) if goal.segment else [endpoints[goal.in_port]]
        for segment, hosts in zip(chain.segments, self._hosts, strict=True):
            owners = [holders[register.id][0] for register in segment.registers if register.id in holders]
            yield owners or [*hosts, *(s for s in returning if segment.id in self._wanted.get(s, ()))]
