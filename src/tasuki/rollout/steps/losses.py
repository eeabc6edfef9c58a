"""Hurries the generations that have lost packets, since those are counted only once they have closed."""

from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Generation, Stage
from tasuki.rollout.steps.generations import hurry

RIGHT_OF_WAY_S = 2.0


def replace_lossy(situation: Situation) -> bool:
    """Renews all of them in one step. Says whether a successor is about to be committed."""
    lossy = [d for d in situation.state.deployments.values() if _serves_with_losses(situation, d)]
    return hurry(situation, lossy, RIGHT_OF_WAY_S)


def has_uncounted_losses(situation: Situation) -> bool:
    """Whether some `switch_failure` waits for a successor to be committed, or for its generation to close."""
    generations = situation.state.generations.values()
    return any(g.stage is Stage.COMMITTED and _may_have_lost(situation, g) for g in generations)


def _serves_with_losses(situation: Situation, deployment: Deployment) -> bool:
    current = situation.state.current(deployment.id)
    return current is not None and _may_have_lost(situation, current)


def _may_have_lost(situation: Situation, generation: Generation) -> bool:
    """A backup carries nothing until one of these nodes or links has failed, so its own failure can wait."""
    carrying = generation.routing.carrying
    for node in carrying:
        progress = situation.progress(node, generation) if situation.up(node) else None
        if progress is None or not progress.cut.isdisjoint(carrying):
            return True
    return False
