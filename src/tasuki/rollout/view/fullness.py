"""How many switches are *idle*, with no copy of any release, and which can be reprogrammed together."""

from collections import defaultdict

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
