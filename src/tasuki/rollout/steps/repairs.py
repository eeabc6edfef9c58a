"""Hurries the generations that a failure has hit.

What they have parked waits for a successor. What they lost is counted once they have closed, unless the
dead links have already told (`losses.py`).
"""

from collections.abc import Container, Iterator
from itertools import pairwise

from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Generation, Stage, State
from tasuki.rollout.steps.dead_ends import are_parked
from tasuki.rollout.steps.generations import is_due, renew
from tasuki.rollout.steps.losses import lost_at_dead_links

RIGHT_OF_WAY_S = 5.0
"""A claim would replace a successor with a later one, and any routing delays the steps that follow."""


def repair(situation: Situation) -> bool:
    """Renews them all at once. Says whether other work should wait for them to close."""
    deployments = situation.state.deployments.values()
    renew(situation, [d for d in deployments if _needs_repair(situation, d) and is_due(situation, d)])
    return any(
        situation.now_s < successor.created_s + RIGHT_OF_WAY_S for _, successor in _under_way(situation)
    )


def repair_ages_s(situation: Situation) -> dict[int, float]:
    """For each generation under repair, how long its failure has been known at least.

    The evidence is lost when the node returns and the successor is replaced, so a caller keeps the earliest.
    """
    down, ages_s = situation.observed.down, {}
    for hit, successor in _under_way(situation):
        known_s = [successor.created_s, *(down[node] for node in hit.routing.carrying if node in down)]
        ages_s[hit.number] = situation.now_s - min(known_s)
    return ages_s


def _under_way(situation: Situation) -> Iterator[tuple[Generation, Generation]]:
    """Each generation that is hit and still open, with its successor."""
    for deployment in situation.state.deployments:
        for old, successor in pairwise(situation.state.generations_of(deployment)):
            if old.stage is Stage.COMMITTED and _is_hit(situation, old):
                yield old, successor


def has_closed_one(before: Situation, after: State) -> bool:
    still_open = {number for number, g in after.generations.items() if g.stage is Stage.COMMITTED}
    ended = (g for number, g in before.state.generations.items() if number not in still_open)
    return any(g.stage is Stage.COMMITTED and _is_hit(before, g) for g in ended)


def hit_generations(situation: Situation) -> frozenset[int]:
    return frozenset(generation.number for generation in _hit(situation))


def has_uncounted_losses(situation: Situation, tried: Container[int] = ()) -> bool:
    return any(lost_at_dead_links(situation, hit) is None for hit in _awaited(situation, tried))


def is_repairing(situation: Situation, tried: Container[int]) -> bool:
    """Whether a generation that is worth waiting for is still open, though its losses may be known."""
    return any(_awaited(situation, tried))


def _awaited(situation: Situation, tried: Container[int]) -> Iterator[Generation]:
    """The hit generations that are worth waiting for. A step has seen those in `tried`.

    One that a step has left with no successor is out of reach, and waiting tells nothing. A deleted
    deployment shows no counts, and is slow to close, since nothing resumes its parked packets.
    """
    state = situation.state
    for hit in _hit(situation):
        is_out_of_reach = hit.number in tried and hit is state.generations_of(hit.deployment)[-1]
        if not is_out_of_reach and state.deployments[hit.deployment].target is not None:
            yield hit


def early_losses(situation: Situation) -> dict[int, int]:
    """For each generation that is hit and still open, what it has lost, if that is known already."""
    found = ((generation.number, lost_at_dead_links(situation, generation)) for generation in _hit(situation))
    return {number: lost for number, lost in found if lost is not None}


class LossMemory:
    """A further failure makes a generation's losses unknown for a while. What was known must still show."""

    def __init__(self) -> None:
        self._lost: dict[int, int] = {}

    def update(self, situation: Situation) -> dict[int, int]:
        known = self._lost | early_losses(situation)
        self._lost = {number: lost for number, lost in known.items() if number in situation.state.generations}
        return self._lost


def _hit(situation: Situation) -> Iterator[Generation]:
    generations = situation.state.generations.values()
    return (g for g in generations if g.stage is Stage.COMMITTED and _is_hit(situation, g))


def _needs_repair(situation: Situation, deployment: Deployment) -> bool:
    """Flows that are stranded lose packets for as long as they wait, once a way has come back."""
    current = situation.state.current(deployment.id)
    return current is not None and (
        bool(current.routing.stranded) or _is_hit(situation, current) or are_parked(situation, deployment.id)
    )


def _is_hit(situation: Situation, generation: Generation) -> bool:
    """A backup carries nothing until one of these nodes or links has failed, so its own failure can wait."""
    carrying = generation.routing.carrying
    for node in carrying:
        progress = situation.heard(node, generation)
        if progress is None and not _was_emptied(situation, node, generation):
            return True
        if progress is not None and not progress.cut.isdisjoint(carrying):
            return True
    return False


def _was_emptied(situation: Situation, switch: str, generation: Generation) -> bool:
    """A switch is reprogrammed or handed over once it has closed, and others may still be closing."""
    node = situation.state.node(switch)
    superseded = generation is not situation.state.current(generation.deployment)
    return superseded and (node.duty is Duty.OUT or node.pipeline.number > generation.number)
