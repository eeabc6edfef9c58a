"""Chooses the *stale* switches to empty. A stale switch holds only retired segments.

A stale switch is drained and emptied as any other, but only along with a wave that somebody asked for. So a
fabric at rest, an edit of entries and a refusal reprogram nothing.
"""

from collections import Counter
from collections.abc import Mapping

from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.room import stale_switches
from tasuki.rollout.model.state import State
from tasuki.rollout.view.frequent_editors import kept_switches
from tasuki.rollout.view.situation import Situation


def stale_to_collect(situation: Situation) -> list[str]:
    """Choose stale switches to join a wave: the least disruptive first, then the oldest."""
    state, switches, policy = situation.state, situation.fabric.switches, situation.policy
    wave = _wave_to_join(situation)
    rollouts = sum(each.target != each.serving for each in unsettled_deployments(state)) if wave else 0
    if not wave or rollouts >= policy.fewest_in_a_crowd or not _is_calm(situation):
        return []
    if paid_for := stale_switches(state, among=set[str]().union(*situation.memory.orders.waves)):
        return sorted(paid_for)
    stale = sorted(filter(situation.in_service, stale_switches(state) - kept_switches(situation)))
    stale.sort(key=lambda switch: state.node(switch).pipeline.number)
    if len(stale) <= policy.stale_kept_for_undo:
        return []
    in_use = len(state.nodes.with_segments)
    excess = len(stale) - int(policy.stale_tolerated_share * in_use)
    carried, crossed = _crossings(state, set(stale))
    budget = situation.memory.collecting
    needed = _in_flux(state) if excess > 0 and budget.allows(situation.now_s) else crossed.keys()
    wave_ms = max(switches[switch].model.reprogram_ms for switch in wave)
    candidates = []
    for switch in stale[: -policy.stale_kept_for_undo]:
        if switch not in needed and switches[switch].model.reprogram_ms <= wave_ms:
            candidates.append(switch)
    candidates.sort(key=lambda switch: (switch in situation.memory.drains, carried[switch], crossed[switch]))
    catching_up = min(excess // 2, int(policy.stale_catch_up_share * len(switches)))
    return candidates[: max(policy.stale_in_a_wave, catching_up)]


def being_collected(situation: Situation) -> frozenset[str]:
    """Return the stale switches that are draining. They stay after all if the calm ends first."""
    away = situation.reprogramming()
    stale = stale_switches(situation.state, among=away)
    return stale if stale and _is_calm(situation) else frozenset()


def _wave_to_join(situation: Situation) -> set[str]:
    """Return the switches that report loading a new release, whose orders no collection can delay.

    The set is empty while other switches are still being emptied. The reloading of a restarted switch does
    not count.
    """
    state, away = situation.state, situation.reprogramming()
    loading = {switch for switch in away if situation.observed.reports[switch].reprogramming}
    if not loading or away & stale_switches(state):
        return set()
    if not all(state.node(s).pipeline.segments for s in situation.switches_in(AdminState.REPROGRAMMING)):
        return set()
    wave: set[str] = set()
    for deployment in unsettled_deployments(state):
        if deployment.target not in (None, deployment.serving):
            wave |= loading & state.target(deployment).switches
    return wave


def _is_calm(situation: Situation) -> bool:
    """Say whether few drains and repairs are under way, since they may need any switch."""
    recently_s = situation.now_s - situation.policy.calm_after_failure_s
    failed = {name for name, since_s in situation.observed.down.items() if since_s > recently_s}
    drained = situation.switches_in(AdminState.DRAINED)
    troubled = failed.union(situation.state.under_maintenance()).difference(drained)
    return len(troubled) <= situation.policy.troubled_share * len(situation.fabric.switches)


def _in_flux(state: State) -> set[str]:
    """Return the switches of deployments that already do without a node or a link, or are rolling out."""
    switches: set[str] = set()
    for generation in state.generations.values():
        deployment = state.deployments[generation.deployment]
        if generation.missing or deployment.serving != deployment.target:
            switches.update(generation.routing.entries)
            switches.update(*(each.placement.route_entries for each in state.releases_of(deployment)))
    return switches


@inverted
def _releases_by_routed_node(release: Release) -> Mapping[str, bool]:
    return dict.fromkeys(release.placement.route_entries, True)


def _crossings(state: State, switches: set[str]) -> tuple[Counter[str], Counter[str]]:
    """Count, for each switch, the generations that send traffic through it, and all with routes there."""
    carried, crossed = Counter[str](), Counter[str]()
    for generation in state.generations.on(*switches):
        carried.update(switches & generation.routing.carrying)
        crossed.update(switches & generation.routing.entries.keys())
    reserving = _releases_by_routed_node(state.releases)
    crossed.update({switch: len(reserving[switch]) for switch in switches if switch in reserving})
    return carried, crossed
