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
    successors = (successor for _, successor in Damage(situation).under_repair())
    return any(situation.now_s < successor.created_s + RIGHT_OF_WAY_S for successor in successors)


def has_closed_one(before: Situation, after: State) -> bool:
    still_open = {number for number, g in after.generations.items() if g.stage is Stage.COMMITTED}
    ended = (g for number, g in before.state.generations.items() if number not in still_open)
    return any(g.stage is Stage.COMMITTED and _is_hit(before, g) for g in ended)


class Damage:
    """The generations that are hit and still open, at one instant. A step has seen those in `tried`."""

    def __init__(self, situation: Situation, tried: Container[int] = ()) -> None:
        self._situation, self._tried = situation, tried
        generations = situation.state.generations.values()
        self._hit = [g for g in generations if g.stage is Stage.COMMITTED and _is_hit(situation, g)]
        self.hit = frozenset(generation.number for generation in self._hit)

    def is_worth_waiting_for(self) -> bool:
        """Whether a repair will yet close some, though their losses may be known."""
        return any(self._awaited())

    def has_uncounted_losses(self) -> bool:
        return any(lost_at_dead_links(self._situation, hit) is None for hit in self._awaited())

    def known_losses(self) -> dict[int, int]:
        found = ((hit.number, lost_at_dead_links(self._situation, hit)) for hit in self._hit)
        return {number: lost for number, lost in found if lost is not None}

    def under_repair(self) -> Iterator[tuple[Generation, Generation]]:
        """Each that has a successor, with that."""
        for deployment in {hit.deployment for hit in self._hit}:
            pairs = pairwise(self._situation.state.generations_of(deployment))
            yield from ((old, successor) for old, successor in pairs if old.number in self.hit)

    def repair_ages_s(self) -> dict[int, float]:
        """For each generation under repair, how long its failure has been known at least.

        The evidence goes when the node returns and the successor is replaced, so a caller keeps the earliest.
        """
        down, ages_s = self._situation.observed.down, {}
        for hit, successor in self.under_repair():
            known_s = [successor.created_s, *(down[node] for node in hit.routing.carrying if node in down)]
            ages_s[hit.number] = self._situation.now_s - min(known_s)
        return ages_s

    def _awaited(self) -> Iterator[Generation]:
        """One that a step has left with no successor is out of reach, and waiting tells nothing.

        A deleted deployment shows no counts, and is slow to close, since nothing resumes its parked packets.
        """
        state = self._situation.state
        for hit in self._hit:
            is_out_of_reach = hit.number in self._tried and hit is state.generations_of(hit.deployment)[-1]
            if not is_out_of_reach and state.deployments[hit.deployment].target is not None:
                yield hit


class LossMemory:
    """A further failure makes a generation's losses unknown for a while. What was known must still show."""

    def __init__(self) -> None:
        self._lost: dict[int, int] = {}

    def update(self, situation: Situation) -> dict[int, int]:
        known = self._lost | Damage(situation).known_losses()
        self._lost = {number: lost for number, lost in known.items() if number in situation.state.generations}
        return self._lost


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
