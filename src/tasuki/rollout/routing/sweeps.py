"""The leader's orders to drop buffered packets that have no path, so that they are counted in time.

A *sweep* drops what the sweep before it found on that node. Nothing else makes packets expire, so they
outlast any time with no leader. `buffering.py` says what packets wait for.
"""

import dataclasses
import math
from collections import defaultdict
from functools import cache, partial

from tasuki.place import Routing
from tasuki.rollout.routing.buffering import (
    buffering_groups,
    has_a_path_through,
    is_in_doubt,
    is_resumed,
    likely_awake,
    may_wait_in_vain,
)
from tasuki.rollout.view.memory import Backlog, Sweep
from tasuki.rollout.view.situation import Situation

_Place = tuple[str, str]
"""A node, and a deployment that has packets buffered there."""


def unswept_nodes(situation: Situation, deployment: str, routing: Routing) -> frozenset[str]:
    """Return the nodes of new routes that this leader has long missed, and closed earlier routes without.

    A node cannot tell that from a time with no leader, in which its packets must not expire.
    """
    observed, unswept = situation.observed, set()
    for generation in situation.state.generations_of(deployment):
        for node in filter(routing.entries.__contains__, generation.unheard):
            since_s = observed.down.get(node)
            away_s = observed.back.get(node, 0.0) if since_s is None else situation.now_s - since_s
            if away_s >= situation.policy.long_absence_s:
                unswept.add(node)
    return frozenset(unswept)


def sweep(situation: Situation) -> None:
    """Order the sweeps that are due. To be called once this step's repairs have been laid."""
    state, earlier = situation.state, situation.memory.sweeps
    intervals_s, doubtful, unprobed = _sweep_intervals_s(situation)
    latest: dict[tuple[str, str], Sweep] = {}
    orders: dict[str, dict[str, int]] = defaultdict(dict)
    for (node, deployment), every_s in intervals_s.items():
        last = earlier.get((node, deployment))
        if last and last.done_s == math.inf and abs(last.order) <= situation.observed.reports[node].revision:
            until_s = last.drops_until_s if last.order > 0 else last.dropped_until_s
            last = dataclasses.replace(last, done_s=situation.now_s, dropped_until_s=until_s)
        standing = _next_sweep(situation, last, every_s, awaits_probes=(node, deployment) in unprobed)
        if last:
            standing = dataclasses.replace(standing, dropped_until_s=last.dropped_until_s)
        elif (backlog := situation.memory.backlogs.get(deployment)) and backlog.was_swept:
            standing = _without_grace(situation, standing, every_s)
        latest[node, deployment], orders[node][deployment] = standing, standing.order
    for node in sorted({node for node, _ in (*earlier, *latest)}):
        if orders[node] != state.node(node).sweeps:
            situation.update_node(node, sweeps=orders[node])
    situation.memory.sweeps = latest
    _note_backlogs(situation, doubtful)


def _without_grace(situation: Situation, first: Sweep, every_s: float) -> Sweep:
    """Packets gain no time when new routes make them wait for the same silent switches on another node."""
    if every_s > situation.policy.sweep_for_silent_every_s:
        return first
    due_s = first.at_s + situation.policy.sweep_after_a_move_s
    return dataclasses.replace(first, is_first=False, at_s=due_s - every_s)


def _note_backlogs(situation: Situation, doubtful: set[tuple[str, str]]) -> None:
    """Keep the age of buffered packets as new routes move them from one node to the next."""
    policy, now_s, sweeps = situation.policy, situation.now_s, situation.memory.sweeps
    backlogs = {}
    for deployment, backlog in situation.memory.backlogs.items():
        if now_s < backlog.seen_s + policy.backlog_unseen_s:
            backlogs[deployment] = dataclasses.replace(backlog, is_undecided=False)
    undecided = {place[1] for place in doubtful if not sweeps[place].has_dropped}
    swept = {deployment for (_, deployment), each in sweeps.items() if each.has_dropped}
    for deployment in {deployment for _, deployment in sweeps}:
        if earlier := situation.memory.backlogs.get(deployment):
            held_up_s = earlier.held_up_s
        else:
            dates_s = situation.observed.held_up_since_s
            held_up_s = min(
                dates_s.get(each.number, now_s) for each in situation.state.generations_of(deployment)
            )
        if deployment in swept - undecided:
            held_up_s = max(held_up_s, now_s - policy.sweep_for_silent_every_s)
        first_sent_s = earlier.uncounted_since_s if earlier else held_up_s - policy.noticing_silence_s
        dropped_s = min(each.dropped_until_s for place, each in sweeps.items() if place[1] == deployment)
        was_swept = deployment in swept or bool(earlier and earlier.was_swept)
        backlogs[deployment] = Backlog(
            held_up_s, now_s, deployment in undecided, max(first_sent_s, dropped_s), was_swept
        )
    situation.memory.backlogs = backlogs


def _next_sweep(situation: Situation, last: Sweep | None, every_s: float, *, awaits_probes: bool) -> Sweep:
    """Return the sweep that stands after this step.

    The first sweep only finds the packets, and goes out at once. So the time that it takes to learn that they
    have no path counts towards their wait. It also replaces any order that an earlier leader has left.

    A packet is dropped as `no_path` only if it had no path after it was found. So the node must have said
    that it has done the last sweep, and after that the probes get their time to be answered.
    """
    policy, now_s = situation.policy, situation.now_s
    if last is None:
        return Sweep(-situation.state.next_serial(), now_s, now_s, is_first=True)
    if last.is_first and every_s < policy.sweep_every_s:
        due_s = max(last.at_s + policy.first_sweep_for_silent_s, now_s + policy.probes_answered_within_s)
        return Sweep(last.order, due_s - every_s, last.ordered_s, done_s=last.done_s)
    wait_s = max(every_s, policy.sweep_every_s) if awaits_probes else every_s
    if now_s < max(last.at_s + wait_s, last.done_s + policy.probes_answered_within_s):
        return last
    number = situation.state.next_serial()
    return Sweep(-number if last.is_first else number, now_s, now_s, drops_until_s=last.ordered_s)


def _sweep_intervals_s(situation: Situation) -> tuple[dict[_Place, float], set[_Place], set[_Place]]:
    """Say for each node and deployment with buffered packets how often they are to be swept.

    Also returns the deployments whose packets are not known to get a path, and which of them await probes.
    """
    state, policy = situation.state, situation.policy
    intervals_s: dict[tuple[str, str], float] = defaultdict(float)
    doubtful, unprobed = set(), set()
    awake = cache(partial(likely_awake, situation))
    for number in sorted(situation.observed.troubled & state.generations.keys()):
        generation = state.generations[number]
        for group in buffering_groups(situation, generation):
            if not situation.up(group.node):
                continue
            place = group.node, generation.deployment
            is_doubtful = may_wait_in_vain(situation, generation, group)
            if is_doubtful and not has_a_path_through(situation, generation, group, awake()):
                every_s = policy.sweep_for_silent_every_s
                doubtful.add(place)
                if has_a_path_through(situation, generation, group, awake(or_unprobed=True)):
                    unprobed.add(place)
            else:
                has_routes_coming = state.pending(generation.deployment) or is_resumed(
                    situation, generation, group
                )
                every_s = math.inf if has_routes_coming else policy.sweep_every_s
                if place not in doubtful and is_in_doubt(situation, generation, group):
                    doubtful.add(place)
            intervals_s[place] = max(intervals_s[place], every_s)
    return intervals_s, doubtful, unprobed
