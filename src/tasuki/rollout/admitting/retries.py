"""Keeps a placement that must be retried many times from starting from nothing each time.

Placements are made side by side, and the first at the gate takes the room. On a full fabric they all want the
same room, so a slow placement could lose every race: `Races` lets it win. And a request may run out of time
while its search is getting on well: its repeat takes up the `PlacementSearch` where it stopped.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from tasuki.place import Chain, Placement
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.view.jobs import Outcome, Procedure, until
from tasuki.rollout.view.situation import Situation


class Races:
    """Favours one placement at a time. Others go on beside it, and let it come to the gate first.

    The `favoured` search waits in no line for a placer. All searches ahead of it would be placed on the same
    fabric while they wait, and all but one of them would lose.
    """

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self.favoured: PlacementSearch | None = None
        self._favoured_until_s = 0.0
        self._standing_back = 0

    def favour(self, search: "PlacementSearch", placing: Procedure[Outcome]) -> Procedure[Outcome]:
        """Make a placement that no other overtakes. If its turn takes too long, it goes ahead unfavoured."""
        deadline_s = self._now().now_s + self._now().policy.wait_for_rest_s
        yield from until(lambda: self._is_free() or self._now().now_s >= deadline_s)
        if not self._is_free():
            return (yield from placing)
        self.favoured, self._favoured_until_s = search, self._now().now_s + self._now().policy.give_way_s
        try:
            return (yield from placing)
        finally:
            self.favoured = None

    def stand_back(self) -> Procedure[None]:
        """Wait for the favoured placement, but not once it has proved slow: one must not stall all others."""
        deadline_s = self._favoured_until_s
        self._standing_back += 1
        try:
            yield from until(lambda: self.favoured is None or self._now().now_s >= deadline_s)
        finally:
            self._standing_back -= 1

    def _is_free(self) -> bool:
        return self.favoured is None and not self._standing_back


class UndrainableSwitches:
    """The switches that rehearsals have lately found impossible to drain, for whichever deployment.

    Nobody can load such a switch, so it stays roomy, and every placement would choose it in its turn.
    """

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._blamed_s: dict[str, float] = {}

    def note(self, obstacle: Obstacle) -> None:
        if not obstacle.is_at_flip:
            self._blamed_s.update(dict.fromkeys(obstacle.switches, self._now().now_s))

    def recent(self) -> frozenset[str]:
        since_s = self._now().now_s - self._now().policy.suspect_undrainable_s
        return frozenset(switch for switch, at_s in self._blamed_s.items() if at_s > since_s)


@dataclass(slots=True)
class PlacementSearch:
    """How far the search for one chain's placement has come. `placement` has yet to be accepted.

    `obstacle` is the first that a rehearsal met, and `undrainable` are the switches that any has blamed.
    It `spares_suspects` until that has left it without a placement.
    """

    chain: Chain
    is_dry: bool
    seed: int = 0
    placement: Placement | None = None
    obstacle: Obstacle | None = None
    undrainable: frozenset[str] = frozenset()
    spares_suspects: bool = True
    blind_retries: int = 0
    races_lost: int = 0


@dataclass(slots=True)
class SearchLog:
    """An edit's searches: its own are `begun`, and any of the request that it repeats are `inherited`."""

    inherited: list[PlacementSearch] = field(default_factory=list)
    begun: list[PlacementSearch] = field(default_factory=list)

    def begin(self, chain: Chain, *, is_dry: bool) -> PlacementSearch:
        """Take up the first inherited search of this chain, or else start one."""
        search = PlacementSearch(chain, is_dry)
        for index, earlier in enumerate(self.inherited):
            if (earlier.chain, earlier.is_dry) == (chain, is_dry):
                search = self.inherited.pop(index)
                break
        self.begun.append(search)
        return search


@dataclass(frozen=True, slots=True)
class CutShort:
    """An edit that ran out of time. Its segments are named for `deployment`, which may never have existed."""

    deployment: str
    version: int
    document: str
    searches: tuple[PlacementSearch, ...]
    hindrances: frozenset[str]
    at_s: float

    def searches_for_a_repeat(self, situation: Situation) -> SearchLog:
        """Once a switch is back or a deployment gone, what was ruled out may be possible after all."""
        if self.hindrances <= situation.hindrances():
            return SearchLog(list(self.searches))
        return SearchLog(
            [PlacementSearch(each.chain, each.is_dry, placement=each.placement) for each in self.searches]
        )
