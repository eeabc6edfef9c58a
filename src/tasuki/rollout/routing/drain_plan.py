"""Lets routes leave the switches of a drain while the copies on those switches are still moving.

A switch with a copy stays in service until the copy's successor has taken over, which takes an outage. During
that time every new generation *keeps off* all the switches that are to leave, and the deployments that only
cross them detour. So each deployment gets one generation, and the claim at the end has no deployment left to
reroute.

This grants nothing. To all other code those routes are passing detours round switches that are in service.
So no failure beside them is final, and the plan is given up as soon as anything is obstructed: the detours
then end, and `claims.py` claims the switches as if there had been no plan.
"""

from collections.abc import Iterator
from dataclasses import replace
from itertools import filterfalse, islice

from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.plans import ReleasePlan, plans_of, unsettled
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import pace
from tasuki.rollout.view.memory import DrainPlan
from tasuki.rollout.view.situation import Situation


def advance(situation: Situation) -> None:
    """Begin a plan for switches that are newly asked for, bring the plan up to date, or end it."""
    state, memory = situation.state, situation.memory
    is_new = not state.requested() <= memory.drain_plan.requested
    plan = memory.drain_plan = replace(memory.drain_plan, requested=state.requested())
    if not (is_new or plan.leaving):
        return
    leaving = frozenset(filter(situation.in_service, state.under_maintenance()))
    hosts = releases_by_host(state.releases).keys() & leaving
    if is_new and (hosts or plan.leaving or pace.is_busy(situation)):
        is_crowded = len(hosts) >= situation.policy.fewest_in_a_crowd
        plan = DrainPlan(plan.requested, leaving, situation.now_s, is_crowded)
    longest_s = situation.policy.stalled_after_s + situation.policy.patience_s(len(plan.requested))
    if not plan.leaving or _is_obstructed(situation) or situation.now_s > plan.began_s + longest_s:
        memory.drain_plan = DrainPlan(plan.requested)
        return
    crossing = filterfalse(plan.excepted.__contains__, _only_crossing(situation, leaving))
    memory.drain_plan = replace(
        plan,
        leaving=leaving,
        claimed_s=plan.claimed_s if plan.leaving <= leaving else situation.now_s,
        to_detour=frozenset(islice(crossing, situation.policy.detours_ahead_of_a_drain)),
    )


def _is_obstructed(situation: Situation) -> bool:
    state, memory = situation.state, situation.memory
    if memory.awaiting_rest or memory.routes or state.nodes.blocked or state.may_drop() or state.stop:
        return True
    return any(plan.deployment.stuck for plan in unsettled(state))


def _only_crossing(situation: Situation, leaving: frozenset[str]) -> Iterator[str]:
    """Yield the deployments to detour.

    They wait until all moves, which take longer, are placed. If they have to take turns they begin at once,
    since no move can use a turn before its outage has ended.
    """
    plans = list(map(plans_of(situation.state).__getitem__, situation.state.deployments))
    staying = [plan for plan in plans if not _must_move(situation.state, plan, leaving)]
    if len(staying) == len(plans) or pace.is_busy(situation):
        for plan in staying:
            crosses = plan.generations and not leaving.isdisjoint(plan.generations[-1].routing.lasting)
            if crosses and plan.coming is plan.serving and plan.deployment.id not in situation.state.resting:
                yield plan.deployment.id


def _must_move(state: State, plan: ReleasePlan, leaving: frozenset[str]) -> bool:
    if plan.coming is None or leaving.isdisjoint(plan.coming.switches):
        return False
    return not flips_before_it_moves(state, plan.deployment, plan.coming)


def flips_before_it_moves(state: State, deployment: Deployment, release: Release) -> bool:
    """Say whether a new version's routes are being installed. A move now would cost it another outage."""
    pending = state.pending(deployment.id)
    return pending is not None and pending.release == release.serial and state.awaits_flip(deployment)


def to_keep_off(situation: Situation, deployment: str, release: Release) -> frozenset[str]:
    """Return the switches in service that a release's next routes should do without."""
    plan = situation.memory.drain_plan
    is_bound = deployment in plan.excepted or deployment in situation.state.resting
    can_keep_off = plan.leaving.isdisjoint(release.switches)
    return plan.leaving if can_keep_off and not is_bound else frozenset()


def make_an_exception(situation: Situation, deployment: str) -> None:
    """Let a deployment cross the leaving switches. Their claim will find its detour, or say why not."""
    plan = situation.memory.drain_plan
    situation.memory.drain_plan = replace(
        plan, excepted=plan.excepted | {deployment}, to_detour=plan.to_detour - {deployment}
    )
