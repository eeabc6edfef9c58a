"""Chooses switches to empty because they hold only retired segments, so that those do not gather.

They leave as any other switch does, but only with a wave that somebody asked for. So a fabric at rest, an
edit of entries and a refusal never begin a reprogramming.
"""

from collections import Counter

from tasuki.rollout.facts.room import copies_of, littered
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Duty, State

KEPT_FOR_UNDO = 12
"""So many are left as they are, the newest, since an undo may find its segments there and load nothing."""
TOLERATED_SHARE = 0.04
"""Up to this share of the switches that hold anything, none is worth a detour."""
USUAL_IN_A_WAVE = 2
CATCH_UP_SHARE = 0.005
"""A drain leaves many behind at once. Half of the excess may then join a wave, up to this share of all."""
CALM_AFTER_FAILURE_S = 10.0
TROUBLED_SHARE = 0.01
"""In a large fabric something has always just failed, and that must not stop tidying everywhere."""


def joining(situation: Situation) -> list[str]:
    """First those that disturb the fewest deployments, then the oldest. One that was blocked goes last."""
    state, switches = situation.state, situation.fabric.switches
    if not (wave := _wave_to_join(situation)) or not _is_calm(situation):
        return []
    in_service = filter(situation.in_service, littered(state))
    by_age = sorted(in_service, key=lambda switch: state.node(switch).pipeline.number)
    holders = sum(bool(node.pipeline.segments) for node in state.nodes.values())
    excess = len(by_age) - int(TOLERATED_SHARE * holders)
    carried, crossed = _crossings(state)
    needed = _on_detours(state) if excess > 0 else crossed.keys()
    wave_ms = max(switches[switch].model.reprogram_ms for switch in wave)
    candidates = [
        switch
        for switch in by_age[:-KEPT_FOR_UNDO]
        if switch not in needed and switches[switch].model.reprogram_ms <= wave_ms
    ]
    candidates.sort(key=lambda switch: (state.node(switch).tried_s, carried[switch], crossed[switch]))
    return candidates[: max(USUAL_IN_A_WAVE, min(excess // 2, int(CATCH_UP_SHARE * len(switches))))]


def to_empty(situation: Situation) -> frozenset[str]:
    """Those that are leaving. They stay after all if the calm ends first."""
    away = situation.reprogramming()
    return littered(situation.state) & away if away and _is_calm(situation) else frozenset()


def _wave_to_join(situation: Situation) -> set[str]:
    """The switches that say they are loading a new release, so that their orders wait for no tidying.

    None while others are still being emptied. Nobody asked for the reloading of a switch that has restarted.
    """
    state, away = situation.state, situation.reprogramming()
    loading = {switch for switch in away if situation.observed.reports[switch].reprogramming}
    if not loading or away & littered(state):
        return set()
    if not all(state.node(switch).pipeline.segments for switch in situation.on_duty(Duty.LOADING)):
        return set()
    coming = (state.release(d.target) for d in state.deployments.values() if d.target != d.serving)
    return loading & {copy.switch for release in coming if release for _, _, copy in copies_of(release)}


def _is_calm(situation: Situation) -> bool:
    """A drain or a repair may need any switch. One that is drained may be off."""
    state, recently_s = situation.state, situation.now_s - CALM_AFTER_FAILURE_S
    failed = {name for name, since_s in situation.observed.down.items() if since_s > recently_s}
    troubled = sum(state.node(name).duty is not Duty.OUT for name in failed | state.under_maintenance())
    return troubled <= TROUBLED_SHARE * len(situation.fabric.switches)


def _on_detours(state: State) -> set[str]:
    """The switches of deployments that already do without a node or a link."""
    return {switch for g in state.generations.values() if g.missing for switch in g.routing.entries}


def _crossings(state: State) -> tuple[Counter[str], Counter[str]]:
    """How many generations send traffic through each switch, and how many have or will have a route there."""
    routings = [generation.routing for generation in state.generations.values()]
    carried = Counter(switch for routing in routings for switch in routing.carrying)
    crossed = Counter(switch for routing in routings for switch in routing.entries)
    crossed.update(
        switch for release in state.releases.values() for switch in release.placement.route_entries
    )
    return carried, crossed
