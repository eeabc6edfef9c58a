"""When copies move only to shorten routes, which edits and repairs lengthen a segment at a time."""

from statistics import fmean

from tasuki.place import Chain, Placement
from tasuki.rollout import Release, Situation

SHORTEN_EVERY_S = 10.0
"""One deployment is looked at this often, each in its turn."""
AT_REST_S = 60.0
WORTH_HOPS = 1.5
WORTH_SHARE = 0.15


def release_at_rest(situation: Situation, name: str) -> Release | None:
    """The deployment's release, if its tenant has left it alone and no switch is coming or going."""
    state = situation.state
    deployment = state.deployments.get(name)
    if deployment is None or deployment.paused or deployment.serving != deployment.target:
        return None
    release = state.release(deployment.target)
    is_quiet = not (state.maintenance or situation.is_reprogramming())
    return release if release and is_quiet and situation.now_s > release.created_s + AT_REST_S else None


def mean_hops(chain: Chain, placement: Placement) -> float:
    """Switches visited, by the deployment's traffic."""
    pps = {(demand.from_port, demand.to_port): demand.pps for demand in chain.service.demand}
    weights = [route.share * pps.get((route.from_port, route.to_port), 0) for route in placement.routes]
    return fmean([len(route.path) for route in placement.routes], weights) if any(weights) else 0.0


def shortening(old: Release, new: Placement) -> str | None:
    """Why the new placement is worth a rollout, if it is. It may cost no backup, and no copy meanwhile."""
    before, after = mean_hops(old.chain, old.placement), mean_hops(old.chain, new)
    evicts = any(copy.evicts or copy.late for copies in new.copies for copy in copies)
    if evicts or len(new.warnings) > len(old.placement.warnings):
        return None
    if before - after < max(WORTH_HOPS, WORTH_SHARE * before):
        return None
    return f"Copies move, so that routes take {after:.1f} hops instead of {before:.1f}."
