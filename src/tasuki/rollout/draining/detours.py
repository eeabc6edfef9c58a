"""Routes every deployment that crosses some switches round them, in a draft, or says what that would harm."""

from dataclasses import replace

from tasuki.fabric import Reason, Refusal
from tasuki.rollout.draining import arbiters
from tasuki.rollout.draining.switches import cannot_empty
from tasuki.rollout.model.deployment_records import Deployment, Release, Step
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.lifecycle import Cause
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.room import lasting_entries
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import buffering
from tasuki.rollout.routing.harms import newly_stranded
from tasuki.rollout.routing.relocations import nodes_with_long_waits
from tasuki.rollout.routing.router import Router, unreserved_entries
from tasuki.rollout.routing.routes import install, objections, record_detour
from tasuki.rollout.view.backups import breaches_by_taking, guarded_plans
from tasuki.rollout.view.jobs import ForSlice, Procedure
from tasuki.rollout.view.situation import Situation


def deployments_crossing(state: State, switches: list[str]) -> list[Deployment]:
    """List the deployments that need new routes if these switches go, in the order in which they get them."""
    crossing = []
    for name in sorted({generation.deployment for generation in state.generations.on(*switches)}):
        if state.current(name) and _would_lose_a_part(state, state.generations_of(name)[-1], switches):
            crossing.append(state.deployments[name])
    return crossing


def _would_lose_a_part(state: State, newest: Generation, switches: list[str]) -> bool:
    """An early generation takes over only after an outage, so the current one must leave the switches too."""
    if not nodes_with_long_waits(newest).isdisjoint(switches):
        return True
    current = state.current(newest.deployment) if newest.loading else None
    return any(not each.routing.lasting.isdisjoint(switches) for each in (newest, current) if each)


def try_claiming(
    situation: Situation,
    switches: list[str],
    *,
    allow_drops: bool,
    lenders: frozenset[int] = frozenset(),
    first: str | None = None,
    step: Step = (),
) -> Procedure[tuple[Situation, tuple[Reason, ...], str | None]]:
    """Claim switches in a new draft, with routes around them for all that cross them, `first` before others.

    Returns the draft, any reasons against it, and the deployment that they concern unless it went first.
    """
    draft = situation.draft()
    for switch in filter(situation.up, switches):
        if held := cannot_empty(situation, switch):
            return draft, held, None
    if not allow_drops and (broken := breaches(situation, switches)):
        return draft, broken, None
    for switch in switches:
        draft.transition(switch, Cause.CLAIMED)
        draft.update_node(switch, blocked=(), hindered=())
    state = draft.state
    crossing = sorted(deployments_crossing(state, switches), key=lambda deployment: deployment.id != first)
    router = yield from Router.prepared(draft, crossing, lenders, step=step)
    for deployment in crossing:
        yield ForSlice()
        message = f"{deployment.name} cannot be routed, by a fault of the leader's. Its log has the details."
        reasons: tuple[Reason, ...] = (Reason("internal", message, subjects=(deployment.name,)),)
        with draft.containing_faults(deployment.id):
            reasons = yield from _detour(
                draft, router, deployment, frozenset(switches), allow_drops=allow_drops
            )
        if reasons:
            reasons = tuple(_naming(deployment, reason) for reason in reasons)
            return draft, reasons, None if deployment is crossing[0] else deployment.id
    return draft, (), None


def breaches(situation: Situation, switches: list[str]) -> tuple[Reason, ...]:
    """Hold each release that serves to its `min_copies`, and each whose flip has been laid."""
    state, outage = situation.state, situation.outage()
    for plan in guarded_plans(plans_of(state)).values():
        pending = state.pending(plan.deployment.id)
        flipping = state.release(pending.release) if pending and not pending.loading else None
        for release in filter(None, {plan.serving: None, flipping: None}):
            hosts = situation.hosts(release)
            if reasons := breaches_by_taking(situation.network, release.chain, hosts, outage, switches):
                return reasons
    return ()


def _naming(deployment: Deployment, reason: Reason) -> Reason:
    """Say whose detour a full link has no room for, since the operator cannot tell that from the link."""
    if reason.code != "link_capacity":
        return reason
    return replace(
        reason,
        message=f"The detour of {deployment.name} does not fit. {reason.message}",
        remedy="Add capacity beside this link, or lower the demand of a deployment that crosses it.",
    )


def _detour(
    draft: Situation, router: Router, deployment: Deployment, switches: frozenset[str], *, allow_drops: bool
) -> Procedure[tuple[Reason, ...]]:
    """Install one deployment's routes around the switches, unless there are reasons not to."""
    state = draft.state
    current, before = state.current(deployment.id), state.generations_of(deployment.id)[-1]
    if current and before.loading:
        before = current
    if current and allow_drops and not buffering.is_dropping(draft, current):
        # A silent node may be forwarding as well as ever, and the leave does not cover its registers.
        for node in sorted(current.routing.lasting - current.invited):
            if not draft.up(node):
                message = f"{deployment.name} cannot move until {node}, which is out of reach, answers again."
                return (Reason("out_of_reach", message, subjects=(deployment.name, node)),)
    after, _ = yield from router.propose(draft, deployment)
    if isinstance(after, Refusal):
        return after.reasons
    other = yield from router.still_cut_off(draft, deployment, after)
    if other and not newly_stranded(before.routing, other.routing):
        after = other
    if reasons := objections(draft, before, after, switches, allow_drops=allow_drops):
        return reasons
    release = state.release(after.release)
    if (
        release
        and not allow_drops
        and (reasons := arbiters.lost_by_a_detour(state, release, before.routing, after.routing, switches))
    ):
        return reasons
    is_to_last = not switches.isdisjoint(state.under_maintenance())
    if release and is_to_last and (reasons := _takes_more_entries(draft, deployment, release, before, after)):
        return reasons
    install(state, after)
    record_detour(draft, before, after, switches)
    return ()


def _takes_more_entries(
    situation: Situation, deployment: Deployment, release: Release, before: Generation, after: Generation
) -> tuple[Reason, ...]:
    """List the nodes on which a detour grows into the entries that a later generation will need."""
    old, new = lasting_entries(before.routing), lasting_entries(after.routing)
    shortages = unreserved_entries(situation, deployment, release, after.routing)
    return tuple(each for each in shortages if new[each.subjects[0]] > old.get(each.subjects[0], 0))
