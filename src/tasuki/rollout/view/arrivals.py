"""Lets a crowd of one tenant's first versions be loaded together, and then routed together.

Whatever is loaded or routed while more are coming must be done again for each of them: a switch that several
share is reprogrammed for each, and a running deployment detours for each. All waits are bounded.
"""

from collections import defaultdict
from collections.abc import Iterator

from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def awaiting_routes(situation: Situation) -> set[str]:
    """Return the first versions that get no routes yet."""
    return {name for crowd, _ in _growing_crowds(situation) for name in crowd}


def awaiting_loads(situation: Situation) -> set[str]:
    """Return the first versions for which no switch is claimed yet.

    The last one's arrival ends the wait. The switches that could not join the crowd's wave then wait for most
    of it to return, and so go together too.
    """
    waiting = {name for crowd, newcomers in _growing_crowds(situation) if newcomers for name in crowd}
    state, policy, away = situation.state, situation.policy, situation.reprogramming()
    if len(away) < policy.fewest_in_a_crowd:
        return waiting
    for crowd in _acknowledged_s(state).values():
        wave = away & set[str]().union(*(state.target(state.deployments[name]).switches for name in crowd))
        if 0 <= situation.now_s - min(crowd.values()) < policy.patience_s(len(wave)):
            waiting.update(crowd)
    return waiting


def is_a_crowd_arriving(situation: Situation) -> bool:
    """Say whether the switches of a first version that is placed now will be loaded along with others."""
    is_announced = max(situation.memory.newcomers.values(), default=0) >= situation.policy.fewest_in_a_crowd
    return is_announced or bool(awaiting_loads(situation))


def _growing_crowds(situation: Situation) -> Iterator[tuple[list[str], int]]:
    """Yield each crowd that may yet grow, with the number of its first versions that are being admitted."""
    policy = situation.policy
    for tenant, crowd in _acknowledged_s(situation.state).items():
        ages_s = [situation.now_s - at_s for at_s in crowd.values()]
        newcomers = situation.memory.newcomers[tenant]
        is_growing = newcomers >= policy.fewest_in_a_crowd or min(ages_s) < policy.crowd_lull_s
        if is_growing and min(ages_s) >= 0 and max(ages_s) < policy.patience_s(len(crowd) + newcomers):
            yield list(crowd), newcomers


def _acknowledged_s(state: State) -> dict[str, dict[str, float]]:
    """Say, by tenant and deployment, when each first version that has no traffic yet was acknowledged."""
    acknowledged_s: dict[str, dict[str, float]] = defaultdict(dict)
    for deployment in unsettled_deployments(state):
        if deployment.serving is None and deployment.target is not None:
            acknowledged_s[deployment.tenant][deployment.id] = state.target(deployment).created_s
    return acknowledged_s
