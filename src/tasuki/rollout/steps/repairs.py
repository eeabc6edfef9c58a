"""Hurries the generations that a failure has hit.

What they lost is counted only once they have closed, and what they have parked waits for a successor.
"""

from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Generation, Stage
from tasuki.rollout.steps.dead_ends import are_parked
from tasuki.rollout.steps.generations import renew

RIGHT_OF_WAY_S = 2.0


def repair(situation: Situation) -> bool:
    """Renews them all at once. Says whether other work should wait: a claim would replace the successors."""
    state = situation.state
    hit = [deployment for deployment in state.deployments.values() if _needs_repair(situation, deployment)]
    renew(situation, hit)
    successors = filter(None, (state.pending(deployment.id) for deployment in hit))
    return any(situation.now_s < pending.created_s + RIGHT_OF_WAY_S for pending in successors)


def has_uncounted_losses(situation: Situation) -> bool:
    generations = situation.state.generations.values()
    return any(g.stage is Stage.COMMITTED and _is_hit(situation, g) for g in generations)


def _needs_repair(situation: Situation, deployment: Deployment) -> bool:
    current = situation.state.current(deployment.id)
    return current is not None and (_is_hit(situation, current) or are_parked(situation, deployment.id))


def _is_hit(situation: Situation, generation: Generation) -> bool:
    """A backup carries nothing until one of these nodes or links has failed, so its own failure can wait."""
    carrying = generation.routing.carrying
    for node in carrying:
        progress = situation.progress(node, generation) if situation.up(node) else None
        if progress is None or not progress.cut.isdisjoint(carrying):
            return True
    return False
