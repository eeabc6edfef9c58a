"""Which deployments a step of the planner looks at.

An edit takes a dozen steps, and on a large fabric nearly all deployments have nothing to do with it. So most
steps look only at the deployments that are `changing` or troubled, and have been *woken*: their own records,
their generations' progress or their switches have changed since the last step. Once a tick, a step looks at
all that are changing or on detours, and at the next few of all others in turn. After any mishap it looks at
all. A reason to act that this file does not know of therefore costs only time.
"""

import math
from collections.abc import Iterator, Mapping

from tasuki.rollout.model.indexed import differences
from tasuki.rollout.model.plans import ReleasePlan, plans_of, unsettled
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.room import wanting
from tasuki.rollout.view.situation import Situation


def changing(situation: Situation) -> frozenset[str]:
    """Return the deployments that are between two releases or two sets of routes, or wait for better ones."""
    memory = situation.memory
    do_detours_hinder = bool(memory.awaiting_rest or memory.routes)
    outlived = filter(None, map(situation.state.generations.get, situation.observed.outlived))
    leaving = situation.state.generations.on(*situation.claimed_for_loading())
    renewing = (each.deployment for each in (*outlived, *leaving))
    return memory.drain_plan.to_detour.union(memory.routes, renewing).union(
        plan.deployment.id
        for plan in unsettled(situation.state)
        if do_detours_hinder or not plan.is_steady or plan.deployment.id in memory.orders
    )


def nodes_at_rest(situation: Situation) -> set[str]:
    """Return the nodes for which no rollout, repair or operation is known to wait. Errors cost only time."""
    state, observed = situation.state, situation.observed
    if state.stop or state.move or observed.troubled:
        return set()
    nodes = {name for name, each in observed.reports.items() if each.revision and state.node(name).is_usual}
    return nodes.difference(*(each.routing.entries for plan in unsettled(state) for each in plan.generations))


def _troubled(situation: Situation) -> Iterator[str]:
    generations = map(situation.state.generations.get, situation.observed.troubled)
    return (each.deployment for each in generations if each)


def _woken(before: Situation, plans_before: Mapping[str, ReleasePlan], now: Situation) -> set[str]:
    """Return the deployments for which something has changed that they could be waiting for."""
    state, memory = now.state, now.memory
    woken = memory.put_off.union(memory.drain_plan.to_detour, memory.orders) - memory.orders.under_way()
    woken.update(differences(plans_before, plans_of(state)))
    stirred = differences(before.observed.stirred, now.observed.stirred)
    for subject in (
        *stirred,
        *differences(before.state.nodes, state.nodes),
        *before.observed.lagging - now.observed.lagging,
        *now.observed.outlived - before.observed.outlived,
    ):
        if isinstance(subject, str):
            woken.update(wanting(state, subject), (each.deployment for each in state.generations.on(subject)))
        elif generation := state.generations.get(subject):
            woken.add(generation.deployment)
    return woken


def _offered_a_path(before: Situation, now: Situation) -> Iterator[str]:
    """Yield the deployments with stranded flows for which a node or a link that they miss has changed.

    They hold no room on it. So they must be in the first step that could give that room to another.
    """
    changed = {
        *differences(before.state.nodes, now.state.nodes),
        *before.state.hold_downs.keys() - now.state.hold_downs.keys(),
    }
    for plan in unsettled(now.state) if changed else ():
        if any(each.routing.stranded and not changed.isdisjoint(each.missing) for each in plan.generations):
            yield plan.deployment.id


def _may_await_the_settled(situation: Situation) -> bool:
    """Say whether anything may be waiting for a settled deployment to change its routes."""
    state, memory = situation.state, situation.memory
    lacks_room = memory.awaiting_rest or memory.routes or memory.moves or state.resting or state.nodes.blocked
    is_fabric_changing = state.move or (state.topology and state.topology.change) or state.maintenance
    return bool(lacks_room or is_fabric_changing or state.stop or situation.observed.down)


class Focus:
    """One leader's record of which deployments its next step must look at."""

    def __init__(self) -> None:
        self._ticked_s = self._rested_s = self._mishap_s = -math.inf
        self._seen_mishaps: int | None = None
        self._waiting: list[str] = []
        self._last: tuple[Situation, Mapping[str, ReleasePlan]] | None = None

    def widen(self) -> None:
        """Have the next step look at all."""
        self._seen_mishaps = None

    def next_tick_s(self, policy: Policy) -> float:
        """Return when a step is due that looks beyond the woken deployments."""
        return max(self._ticked_s + policy.tick_s, self._rested_s)

    def note_finished_step(self, situation: Situation, took_s: float) -> None:
        """Rest after a wide step. If those are slow, every step would be one, and edits wait for each."""
        if situation.now_s == self._ticked_s:
            policy = situation.policy
            rest_s = min(policy.steps_between_retries * took_s, policy.slow_step_s)
            self._rested_s = situation.now_s + took_s + rest_s

    def _has_a_mishap_to_see(self, before: Situation, now: Situation) -> bool:
        """During a rest only nodes that go or come count. Other mishaps wake their own deployments."""
        if self._seen_mishaps is None or not before.now_s <= now.now_s < self._rested_s:
            return now.observed.mishaps != self._seen_mishaps
        old, new = before.observed, now.observed
        return (old.down.keys(), old.dead) != (new.down.keys(), new.dead)

    def of_step(self, situation: Situation) -> frozenset[str] | None:
        """Return the deployments for a step that begins now, or None for all."""
        policy, now_s = situation.policy, situation.now_s
        last, self._last = self._last, (situation, plans_of(situation.state))
        if last is None or self._has_a_mishap_to_see(last[0], situation):
            self._seen_mishaps, self._mishap_s = situation.observed.mishaps, now_s
        elif self._ticked_s <= now_s < self.next_tick_s(policy):
            await_each_other = (
                situation.memory.awaiting_rest or situation.memory.routes or situation.state.resting
            )
            watched = changing(situation).union(_troubled(situation))
            if not (await_each_other or situation.state.stop):
                watched &= _woken(*last, situation)
            return watched.union(_offered_a_path(last[0], situation))
        self._ticked_s = now_s
        deployments = situation.state.deployments
        count = (
            policy.settled_while_hindered if _may_await_the_settled(situation) else policy.settled_in_a_tick
        )
        if now_s < self._mishap_s + policy.calm_after_failure_s or len(deployments) <= count:
            return None
        waiting = self._waiting or list(deployments)
        in_turn, self._waiting = waiting[:count], waiting[count:]
        return changing(situation).union(in_turn, (plan.deployment.id for plan in unsettled(situation.state)))
