"""Checks a new version against the fabric's reserve, which `place/reserve.py` explains."""

from operator import sub

from tasuki.fabric import Reason, StageUse
from tasuki.place import Chain, Network, reserve
from tasuki.place.hosts.room import MANY_SWITCHES
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.indexed import cached_while_alive, mapped
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

_charge_of = cached_while_alive(reserve.charge_of)


def reserve_faults(situation: Situation, deployment: str, chain: Chain) -> tuple[Reason, ...]:
    """Say why a deployment may not grow to this chain."""
    capacity, kept = capacity_and_reserve(situation.network)
    state, wanted = situation.state, _charge_of(chain)
    known = state.deployments.get(deployment)
    before = charge(state, known) if known else StageUse()
    if not any(kept) or all(new <= old for new, old in zip(wanted, before, strict=True)):
        return ()
    others = _charge_of_others(state, deployment)
    return reserve.growth_faults(capacity, kept, wanted=wanted, before=before, others=others)


def room_left(situation: Situation, deployment: str) -> tuple[StageUse, StageUse] | None:
    """Return what the others leave of the fabric, and all that it has. None unless it is large and busy."""
    switches = situation.network.census.switches
    if switches < MANY_SWITCHES or 2 * len(wanted_segments(situation.state)) < switches:
        return None
    capacity, _ = capacity_and_reserve(situation.network)
    return StageUse(*map(sub, capacity, _charge_of_others(situation.state, deployment))), capacity


def _charge_of_others(state: State, deployment: str) -> StageUse:
    return reserve.total(each for name, each in _charges(plans_of(state)).items() if name != deployment)


def charge(state: State, deployment: Deployment) -> StageUse:
    """Return the charge of a deployment's latest version, or of a larger version that a pause keeps."""
    return _charges(plans_of(state))[deployment.id]


@mapped
def _charges(plan: ReleasePlan) -> StageUse:
    target = plan.releases[-1] if plan.deployment.target is not None else None
    serving = plan.serving if plan.deployment.paused else None
    if target and serving:
        return StageUse(*map(max, _charge_of(target.chain), _charge_of(serving.chain)))
    return _charge_of(target.chain) if target else StageUse()


@cached_while_alive
def capacity_and_reserve(network: Network) -> tuple[StageUse, StageUse]:
    return reserve.capacity_of(network.fabric.switches.values()), reserve.held_back(network.fabric)
