"""Claims switches for loading before their detours have been found, where those are all but sure to exist.

`claims.py` takes a switch only together with a detour for each deployment that crosses it. Routes go out of
date as other switches leave and return, so a large wave seldom has all its detours at hand in the same step.

A *prompt* claim only marks the switch as draining. Each deployment then gets its detour by itself, as soon as
that is found, and `routes.py` holds the detour to the same `objections`. Nothing is at stake meanwhile, since
a draining switch forwards as before and is touched only once it is empty. If any deployment cannot leave, the
switch is put back in service, and its next claim is the careful kind, which says why.
"""

from collections.abc import Collection
from dataclasses import replace
from functools import partial
from itertools import groupby

from tasuki.rollout.draining.detours import breaches, deployments_crossing
from tasuki.rollout.draining.switches import cannot_empty, load_order
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def is_calm(situation: Situation) -> bool:
    """Say whether nothing has failed or is yet to be drained, and no link is known to be tight."""
    state, memory, observed = situation.state, situation.memory, situation.observed
    if observed.down or observed.troubled or state.hold_downs or state.may_drop():
        return False
    if not state.requested().issubset(situation.switches_in(AdminState.DRAINED)):
        return False
    if state.steps or state.resting or memory.routes or memory.awaiting_rest:
        return False
    return not any(each.routing.stranded or each.borrows_from for each in state.generations.unusual)


def is_allowed(situation: Situation, switches: Collection[str]) -> bool:
    """Say whether these switches could go together, and none was given back since it was last loaded."""
    state, memory = situation.state, situation.memory
    if any(memory.given_back.get(each) == state.node(each).pipeline.number for each in switches):
        return False
    return not (
        breaches(situation, list(switches)) or any(cannot_empty(situation, each) for each in switches)
    )


def with_a_turn(situation: Situation, switches: list[str]) -> list[str]:
    """Leave out the switches whose claim would undo a detour that an earlier claim still waits for.

    The switches of one release go together, so that a deployment detours once for all, and no later release
    overtakes them. Switches that a flip waits for do not stand back for switches that none does.
    """
    state, draining = situation.state, sorted(situation.claimed_for_loading())
    for_flips = [switch for switch in draining if not load_order(state, switch).is_after_the_flip]
    busy = {True: _still_crossing(state, draining), False: _still_crossing(state, for_flips)}
    key, due, queueing = partial(load_order, state), list[str](), set[str]()
    for order, group in groupby(sorted(switches, key=key), key):
        together = list(group)
        crossing = {each.deployment for each in state.generations.on(*together)}
        if crossing.isdisjoint(busy[order.is_after_the_flip]) and crossing.isdisjoint(queueing):
            due += together
        else:
            queueing |= crossing
    return due


def _still_crossing(state: State, switches: list[str]) -> set[str]:
    currents = filter(None, (state.current(each.deployment) for each in state.generations.on(*switches)))
    return {each.deployment for each in currents if not each.routing.lasting.isdisjoint(switches)}


def claim(situation: Situation, switches: list[str]) -> Situation:
    """Mark the switches as draining, and return a draft whose focus has the deployments that must detour."""
    draft = situation.draft()
    state = draft.state
    for switch in switches:
        draft.transition(switch, Cause.CLAIMED)
        draft.update_node(switch, blocked=(), hindered=())
    crossing = {each.id for each in deployments_crossing(state, switches)}
    for generation in state.generations.on(*switches):
        if generation.stage is Stage.PENDING and not generation.routing.lasting.isdisjoint(switches):
            del state.generations[generation.number]
            crossing.add(generation.deployment)
    return draft if draft.focus is None else replace(draft, focus=draft.focus | crossing)
