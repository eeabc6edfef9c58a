"""Places deployments again in the background, for shorter routes and to refill the pool.

Edits and repairs move a segment at a time, to whatever switch can be loaded soonest. That lengthens routes,
and uses up the switches that no route crosses: see `place/hosts/pool.py`.
"""

from collections.abc import Mapping
from statistics import fmean

from tasuki.place import Chain, Placement, single_failures
from tasuki.place.transit import backbone
from tasuki.rollout.admitting.place_jobs import ReleaseMove, place_job
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.view import backups
from tasuki.rollout.view.situation import Situation

_HOPS_BETWEEN_RACKS = 3
"""About what good routes take beside one hop for each segment."""


class Shortening:
    """Whose routes are looked at next. A new leader begins afresh."""

    def __init__(self, now_s: float) -> None:
        self._began_s = self._last_s = now_s
        self._looked_s: dict[str, float] = {}

    def next_due(self, situation: Situation) -> str | None:
        """Choose the deployment whose packets have taken the most needless hops since it was looked at."""
        now_s = situation.now_s
        if 0 <= now_s - self._last_s < situation.policy.shorten_every_s:
            return None
        self._last_s = now_s
        self._looked_s = {
            name: self._looked_s.get(name, self._began_s) for name in situation.state.deployments
        }
        needless_hops = {
            name: (now_s - looked_s) * _needless_hops_per_s(release)
            for name, looked_s in self._looked_s.items()
            if (release := release_at_rest(situation, name))
        }
        if chosen := max(needless_hops, key=needless_hops.__getitem__, default=None):
            self._looked_s[chosen] = now_s
        return chosen


@cached_while_alive
def _needless_hops_per_s(release: Release) -> float:
    chain = release.chain
    hops = mean_hops(chain, release.placement) - len(chain.segments) - _HOPS_BETWEEN_RACKS
    return max(1.0, hops) * max(1.0, sum(demand.pps for demand in chain.service.demand))


def release_at_rest(situation: Situation, name: str) -> Release | None:
    """Return a deployment's release, if its tenant has left it alone and no switch is under maintenance.

    On a fabric with no backbone any move gets in the way of other rollouts, so it also waits for them to end.
    """
    state = situation.state
    deployment = state.deployments.get(name)
    if deployment is None or deployment.paused or deployment.serving != deployment.target:
        return None
    release = state.release(deployment.target)
    if (
        release is None
        or state.maintenance
        or (not backbone(situation.network) and situation.reprogramming())
    ):
        return None
    return release if situation.now_s > release.created_s + situation.policy.shorten_after_s else None


def find_shorter(name: str, old: Release, situation: Situation) -> tuple[Placement, str] | None:
    """Place a release loosely, and say why the result is worth a rollout, if it is. It runs in a worker."""
    job = place_job(situation, name, old.chain, ReleaseMove(old, situation.switches_to_avoid(), loosely=True))
    new, policy = job.run(situation.network), situation.policy
    if not isinstance(new, Placement) or backups.spent_by(situation, old.chain, new):
        return None
    others, switches = job.occupancy.routed, len(situation.fabric.switches)
    is_pool_low = backbone(situation.network) and switches - len(others) < policy.pool_share * switches
    freed = _crossed_alone(old.placement, others) - _crossed_alone(new, others) if is_pool_low else 0
    return (new, why) if (why := shortening(old, new, policy, freed)) else None


def _crossed_alone(placement: Placement, others: Mapping[str, int]) -> int:
    return len(placement.route_entries.keys() - others.keys())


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


def shortening(old: Release, new: Placement, policy: Policy, freed: int = 0) -> str | None:
    """Say why a new placement is worth a rollout, if it is. It may cost no backup, and no copy meanwhile.

    `freed` counts the switches that it gives back to the pool.
    """
    before, after = mean_hops(old.chain, old.placement), mean_hops(old.chain, new)
    worthwhile_hops = max(policy.worthwhile_hops, policy.worthwhile_hops_share * before)
    if is_less_safe(old, new) or before - after + policy.hops_for_a_freed_switch * freed < worthwhile_hops:
        return None
    also = f", and {freed} more of the switches are free for edits" if freed > 0 else ""
    return f"Copies move, so that routes take {after:.1f} hops instead of {before:.1f}{also}."
