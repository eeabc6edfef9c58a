"""When copies move so that routes get shorter. Edits and repairs lengthen routes, a segment at a time."""

from statistics import fmean

from tasuki.place import Chain, Placement, single_failures
from tasuki.rollout.policy import Policy
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Release


def release_at_rest(situation: Situation, name: str) -> Release | None:
    """Return a deployment's release, if its tenant has left it alone and no switch is coming or going."""
    state = situation.state
    deployment = state.deployments.get(name)
    if deployment is None or deployment.paused or deployment.serving != deployment.target:
        return None
    release = state.release(deployment.target)
    if release is None or state.maintenance or situation.reprogramming():
        return None
    return release if situation.now_s > release.created_s + situation.policy.shorten_after_s else None


def mean_hops(chain: Chain, placement: Placement) -> float:
    """Return the number of switches that a packet visits, on average over the deployment's traffic."""
    pps = {(demand.from_port, demand.to_port): demand.pps for demand in chain.service.demand}
    weights = [route.share * pps.get((route.from_port, route.to_port), 0) for route in placement.routes]
    return fmean([len(route.path) for route in placement.routes], weights) if any(weights) else 0.0


def is_less_safe(old: Release, new: Placement) -> bool:
    """Say whether a move would cost a backup, or a copy meanwhile."""
    evicts = any(copy.evicts or copy.late for copies in new.copies for copy in copies)
    has_new_flaws = {w.code for w in new.warnings} - {w.code for w in old.placement.warnings}
    has_new_flaws |= single_failures(new.warnings) - single_failures(old.placement.warnings)
    return evicts or bool(has_new_flaws)


def shortening(old: Release, new: Placement, policy: Policy) -> str | None:
    """Say why a new placement is worth a rollout, if it is. It may cost no backup, and no copy meanwhile."""
    before, after = mean_hops(old.chain, old.placement), mean_hops(old.chain, new)
    worthwhile_hops = max(policy.worthwhile_hops, policy.worthwhile_hops_share * before)
    if is_less_safe(old, new) or before - after < worthwhile_hops:
        return None
    return f"Copies move, so that routes take {after:.1f} hops instead of {before:.1f}."
