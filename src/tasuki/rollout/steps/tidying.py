"""Chooses switches to empty because they hold only retired segments, so that those do not gather.

They leave as any other switch does, but only with a wave that somebody asked for. So a fabric at rest, an
edit of entries and a refusal never reprogram anything.
"""

from collections import Counter
from collections.abc import Collection
from itertools import takewhile

from tasuki.rollout.facts.room import littered
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Duty, State

KEPT_FOR_UNDO = 12
"""So many are left as they are, the newest, since an undo may find its segments there and load nothing."""
TOLERATED_SHARE = 0.04
"""Up to this share of the switches that hold anything, none is worth a detour."""
MOST_IN_A_WAVE = 2
CALM_AFTER_FAILURE_S = 10.0


def joining(situation: Situation, wave: Collection[str]) -> list[str]:
    """First those that disturb the fewest deployments, then the oldest. One that was blocked goes last."""
    state, switches = situation.state, situation.fabric.switches
    if not wave or not _is_calm(situation):
        return []
    by_age = sorted(
        filter(situation.in_service, littered(state)), key=lambda s: state.node(s).pipeline.number
    )
    carried, crossed = _crossings(state)
    holders = sum(bool(node.pipeline.segments) for node in state.nodes.values())
    is_crowded = len(by_age) > TOLERATED_SHARE * holders
    wave_ms = max(switches[switch].model.reprogram_ms for switch in wave)
    candidates = [
        switch
        for switch in by_age[:-KEPT_FOR_UNDO]
        if switches[switch].model.reprogram_ms <= wave_ms and (is_crowded or not crossed[switch])
    ]
    candidates.sort(key=lambda switch: (state.node(switch).tried_s, carried[switch], crossed[switch]))
    return candidates[:MOST_IN_A_WAVE]


def to_empty(situation: Situation, wave: Collection[str]) -> frozenset[str]:
    """Those that are leaving. They stay after all if the wave is over first, or something fails."""
    if not wave or not _is_calm(situation):
        return frozenset()
    return littered(situation.state) & situation.reprogramming()


def _is_calm(situation: Situation) -> bool:
    """A drain or a repair may need any switch. One that is drained may be off."""
    state, recently_s = situation.state, situation.now_s - CALM_AFTER_FAILURE_S
    failed = {name for name, since_s in situation.observed.down.items() if since_s > recently_s}
    recent = takewhile(lambda event: event.at_s > recently_s, reversed(state.events.values()))
    failed.update(name for event in recent if event.kind == "restarted" for name in event.switches)
    return all(state.node(name).duty is Duty.OUT for name in failed | state.under_maintenance())


def _crossings(state: State) -> tuple[Counter[str], Counter[str]]:
    """How many generations send traffic through each switch, and how many have or will have a route there."""
    routings = [generation.routing for generation in state.generations.values()]
    carried = Counter(switch for routing in routings for switch in routing.carrying)
    crossed = Counter(switch for routing in routings for switch in routing.entries)
    crossed.update(
        switch for release in state.releases.values() for switch in release.placement.route_entries
    )
    return carried, crossed
