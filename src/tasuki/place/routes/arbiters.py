"""Chooses the arbiter of a segment's registers, and the witness's route through it.

Two routes join the holders: the direct one of the writes, and the witness's, which goes by the arbiter. A
register goes on while either route is whole, or while either holder reaches an arbiter that has room for the
cells. No choice made here can give a register two histories. A poor one lets a single failure stop it.
"""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from tasuki.fabric import Fabric, RiskGroup
from tasuki.place.model import Witness
from tasuki.place.network import FAR
from tasuki.place.routes.paths import Obstacles, Path, Pathfinder

_SLACK_HOPS = 2
_NEW_ARBITER_HOPS = 0.5

HasRoom = Callable[[str], bool]


class Exposure(NamedTuple):
    """The single failures that would trouble a register.

    Failures that `stop` it leave no holder that can go on. Failures that `divide` it break both routes
    between living holders, so that only one goes on, and packets that reach the other wait for a leader.
    """

    stop: tuple[RiskGroup, ...]
    divide: tuple[RiskGroup, ...]

    def badness(self, standby: str) -> tuple[int, ...]:
        """Orders exposures. Where one holder's failure must stop the register, it should be the owner's."""
        switches = sum(group.kind == "switch" for group in self.stop)
        with_standby = sum(standby in group.nodes for group in self.stop)
        return switches, len(self.stop), with_standby, len(self.divide)


def exposure(
    fabric: Fabric, writes: Path, witness: Witness | None, *, has_an_arbiter: bool = True
) -> Exposure:
    """Tries each failure that breaks the route of the writes."""
    stop, divide = [], []
    for group in fabric.risk_groups_of(writes):
        whole_halves = sum(group.nodes.isdisjoint(half) for half in witness.halves) if witness else 0
        if whole_halves < (1 if has_an_arbiter else 2):
            stop.append(group)
        elif whole_halves == 1 and group.nodes.isdisjoint((writes[0], writes[-1])):
            divide.append(group)
    return Exposure(tuple(stop), tuple(divide))


def find_witness(
    finder: Pathfinder, writes: Path, racks: Collection[str], known: Witness | None, has_room: HasRoom
) -> Witness | None:
    """Finds the witness's route that the fewest single failures break together with that of the `writes`.

    A `known` route is kept while it has no flaw. If no third switch `has_room` for the cells, the witness is
    only a second route: by any switch, or else by one of the `racks`. There is none if no rack is in reach.
    """
    fabric = finder.view.network.fabric
    for may_serve in (has_room, any_switch):
        for witness in _cheap_guesses(finder, writes, known):
            if may_serve(witness.arbiter) and not any(exposure(fabric, writes, witness)):
                return witness
        if found := _by_a_switch(finder, writes, may_serve):
            return found
    return _by_a_rack(finder, writes, racks)


def any_switch(_switch: str) -> bool:
    return True


def _cheap_guesses(finder: Pathfinder, writes: Path, known: Witness | None) -> Iterator[Witness]:
    """Yields the known route, and then a short one that is apart from the writes, with each arbiter on it."""
    fabric, ends = finder.view.network.fabric, (writes[0], writes[-1])
    is_of_use = known and (known.path[0], known.path[-1]) == ends and known.arbiter in fabric.switches
    if known and is_of_use and finder.is_intact(known.path):
        finder.footprint.update(known.path)
        yield known
    crossed = (group.nodes for group in fabric.risk_groups_of(writes) if group.nodes.isdisjoint(ends))
    obstacles = Obstacles.of_links(writes, frozenset[str]().union(*crossed))
    path = finder.find(*ends, obstacles, slack_hops=_SLACK_HOPS) or ()
    for index in sorted(range(1, len(path) - 1), key=lambda index: abs(2 * index + 1 - len(path))):
        yield Witness(path, index)


class _Bans(NamedTuple):
    """The nodes that each holder's half must keep off. The arbiter is on both halves."""

    owners_half: frozenset[str] = frozenset()
    standbys_half: frozenset[str] = frozenset()

    def plus(self, other: "_Bans") -> "_Bans":
        return _Bans(self.owners_half | other.owners_half, self.standbys_half | other.standbys_half)


def _preferences(fabric: Fabric, writes: Path) -> list[_Bans]:
    """Lists what would make each failure harmless, in the order of `Exposure.badness`."""
    owner, standby = writes[0], writes[-1]
    against_stops, against_divisions = list[_Bans](), list[_Bans]()
    for group in sorted(
        fabric.risk_groups_of(writes), key=lambda group: (group.kind != "switch", standby not in group.nodes)
    ):
        if owner not in group.nodes:
            against_stops.append(_Bans(owners_half=group.nodes))
        if standby not in group.nodes:
            preferences = against_stops if owner in group.nodes else against_divisions
            preferences.append(_Bans(standbys_half=group.nodes))
    return against_stops + against_divisions


def _by_a_switch(finder: Pathfinder, writes: Path, may_serve: HasRoom) -> Witness | None:
    """Follows each preference in turn that still leaves some switch in reach of both holders."""
    ends, bans = (writes[0], writes[-1]), _Bans()
    if (arbiter := _nearest_arbiter(finder, ends, bans, may_serve)) is None:
        return None
    for preference in _preferences(finder.view.network.fabric, writes):
        if other := _nearest_arbiter(finder, ends, bans.plus(preference), may_serve):
            arbiter, bans = other, bans.plus(preference)
    halves = []
    for holder, banned in zip(ends, bans, strict=True):
        choices = Obstacles.of_links(writes, banned), Obstacles(banned)
        halves.append(next(filter(None, (finder.find(holder, arbiter, each) for each in choices))))
    return Witness.joining(*halves)


def _nearest_arbiter(
    finder: Pathfinder, holders: Sequence[str], bans: _Bans, may_serve: HasRoom
) -> str | None:
    network = finder.view.network
    hops = _NEW_ARBITER_HOPS * ~network.mask(finder.footprint)
    for holder, banned in zip(holders, bans, strict=True):
        hops += np.asarray(finder.view.distances(holder, banned))
    hops[[network.index[holder] for holder in holders]] = FAR
    nearest_first = np.argsort(hops, kind="stable")[: (hops < FAR).sum()].tolist()
    return next(filter(may_serve, map(network.switches.__getitem__, nearest_first)), None)


def _by_a_rack(finder: Pathfinder, writes: Path, racks: Collection[str]) -> Witness | None:
    """Finds a witness by way of a rack, when the holders are the only switches.

    A rack of both holders is best, and then a rack of the owner.
    """
    owner, standby = writes[0], writes[-1]
    routes: Mapping[tuple[bool, bool], tuple[Path, Path]] = {
        (True, True): ((owner,), (standby,)),
        (True, False): ((owner,), (standby, owner)),
        (False, True): ((owner, standby), (standby,)),
    }
    for uplinks, (from_owner, from_standby) in routes.items():
        for rack in racks:
            if (owner in finder.view.beside(rack), standby in finder.view.beside(rack)) == uplinks:
                return Witness.joining((*from_owner, rack), (*from_standby, rack))
    return None
