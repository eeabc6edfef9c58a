"""How many switches are *idle*, with no copy of any release, and which can be reprogrammed together."""

from collections import defaultdict
from functools import lru_cache

from tasuki.place import Network
from tasuki.place.hosts import idle_share_is_low
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.view.situation import Situation


def is_crowded(situation: Situation) -> bool:
    """Say whether few switches are idle."""
    programmable = situation.network.census.switches
    return idle_share_is_low(programmable - len(wanted_segments(situation.state)), programmable)


def idle_switches(situation: Situation) -> frozenset[str]:
    return situation.network.census.whole_switches.difference(wanted_segments(situation.state))


def twins(situation: Situation) -> dict[str, set[str]]:
    """Map each switch to those that cannot be out with it: they hold both copies of some segment."""
    found = defaultdict(set)
    for release in situation.state.releases.values():
        for one, other in (copies for copies in release.placement.copies if len(copies) == 2):
            found[one.switch].add(other.switch)
            found[other.switch].add(one.switch)
    return found


def twins_for_loading(situation: Situation) -> dict[str, set[str]]:
    """Add to the `twins` each two switches that are the only ways on from a third."""
    found = twins(situation)
    for one, other in _only_ways_on(situation.network):
        found.setdefault(one, set()).add(other)
        found.setdefault(other, set()).add(one)
    return found


@lru_cache(maxsize=2)
def _only_ways_on(network: Network) -> set[frozenset[str]]:
    return {beside for beside in map(network.switches_beside, network.switches) if len(beside) == 2}
