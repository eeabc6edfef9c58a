"""How long a drain waits for repairs, for moves and for rest.

Each wait counts from a time that is stored. A drain therefore ends even if no leader lasts as long as a wait.
"""

from collections.abc import Mapping

from tasuki.fabric import Reason
from tasuki.rollout.draining.necessities import outlasts_the_drains
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.model.state import Maintenance
from tasuki.rollout.view.situation import Situation, in_words


def is_overruled(reason: Reason, request: Maintenance) -> bool:
    return request.allow_drops and reason.code in ("no_path", "copies")


def overdue_switches(situation: Situation) -> set[str]:
    """Return the switches that have stood back for repairs long enough, and have no stored reason to stay."""
    state, overdue = situation.state, set()
    for request in state.maintenance.values():
        if situation.now_s > request.created_s + situation.policy.right_of_way_s:
            for switch in set(request.switches).difference(state.nodes.out_of_service):
                node = state.node(switch)
                if all(is_overruled(reason, request) for reason in node.blocked + node.hindered):
                    overdue.add(switch)
    return overdue


def awaiting_moves(situation: Situation) -> set[str]:
    """Return the switches under maintenance whose copies have yet to move, and still have time for that.

    A switch that is allowed to drop packets goes on waiting while it may have the last copy of a segment.
    """
    state, tired = situation.state, set[str]()
    hosts = _movers_by_switch(plans_of(state)).keys() & state.under_maintenance()
    for request in state.maintenance.values() if hosts else ():
        if situation.now_s > deadline_s(situation, request) - situation.policy.wait_for_rest_s:
            tired |= hosts.intersection(request.switches)
    for switch in tired & state.may_drop():
        releases = releases_by_host(state.releases)[switch].values()
        if not all(outlasts_the_drains(situation, release) for release in releases):
            tired.remove(switch)
    return hosts - tired


@inverted
def _movers_by_switch(plan: ReleasePlan) -> Mapping[str, bool]:
    """Name the switches that stay in service until the copies that replace theirs have taken over."""
    releases = () if plan.deployment.is_stuck_on(plan.coming) else filter(None, (plan.serving, plan.coming))
    return {switch: True for release in releases for switch in release.switches}


def why_drops_wait(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Name the moves or the reprogrammings that keep a switch from using its `allow_drops`."""
    state = situation.state
    if switch in state.nodes.out_of_service:
        return ()
    if switch in awaiting_moves(situation):
        names = sorted(state.deployments[each].name for each in _movers_by_switch(plans_of(state))[switch])
        message = f"The copies of {', '.join(names)} are still being moved off it."
        return (Reason("rollout", message, subjects=tuple(names)),)
    if state.node(switch).blocked and (away := situation.reprogramming()):
        message = f"No flow is cut off before the reprogramming of {in_words(away)} has ended."
        return (Reason("rollout", message, subjects=tuple(sorted(away))),)
    return ()


def has_run_out(situation: Situation, request: Maintenance) -> bool:
    """Say whether a request has had the time for all its waits. Even a reason that may pass is then shown."""
    return situation.now_s > deadline_s(situation, request)


def deadline_s(situation: Situation, request: Maintenance) -> float:
    return request.created_s + time_to_drain_s(situation, len(request.switches))


def time_to_drain_s(situation: Situation, switches: int) -> float:
    """Say how long a drain of so many switches may take: to place its moves, to load them, and for rest."""
    policy = situation.policy
    search_s = policy.stalled_after_s + policy.patience_s(switches)
    return search_s + policy.most_moves * situation.network.longest_outage_s + policy.wait_for_rest_s
