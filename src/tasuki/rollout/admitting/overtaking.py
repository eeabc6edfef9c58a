"""Decides whether an edit supersedes its deployment's previous edit, or lets that edit flip first.

An edit that overtakes another begins a new wave, and the other is live only with it. If edits came faster
than waves end, none would ever be live. So once a deployment has waited for half a wave, its next edit waits
for a flip that is near. A restore never does, since it may be meant to keep that version from traffic.
"""

from collections.abc import Callable

from tasuki.rollout.model.state import version_key
from tasuki.rollout.routing import early_routes
from tasuki.rollout.view.jobs import Procedure, until
from tasuki.rollout.view.situation import Situation


def let_a_near_flip_pass(now: Callable[[], Situation], name: str) -> Procedure[None]:
    deadline_s = now().now_s + now().policy.give_way_s
    if _has_waited_half_a_wave(now(), name):
        yield from until(lambda: now().now_s > deadline_s or not _flips_by(now(), name, deadline_s))


def _has_waited_half_a_wave(situation: Situation, name: str) -> bool:
    state, deployment = situation.state, situation.state.named(name)
    if deployment is None or not state.awaits_flip(deployment):
        return False
    serving, switches = state.release(deployment.serving), situation.fabric.switches
    oldest = state.versions.get(version_key(deployment.id, serving.version + 1 if serving else 1))
    hosts = state.target(deployment).switches & switches.keys()
    wave_s = max((switches[each].model.reprogram_ms for each in hosts), default=0) / 1000
    return oldest is None or situation.now_s > oldest.acknowledged_s + wave_s / 2


def _flips_by(situation: Situation, name: str, deadline_s: float) -> bool:
    """Say whether a version awaits its flip, and nothing is known that would delay that beyond a time."""
    state, deployment = situation.state, situation.state.named(name)
    if deployment is None or not state.awaits_flip(deployment) or state.stop:
        return False
    if deployment.stuck or deployment.id in situation.memory.routes:
        return False
    for segment, copy in state.target(deployment).copies():
        node = state.node(copy.switch)
        if node.blocked or not situation.up(copy.switch):
            return False
        due_s = early_routes.due_s(situation, copy.switch)
        if segment.id not in node.segments:
            due_s += situation.now_s - node.ordered_s
        if due_s > deadline_s and not copy.late:
            return False
    return True
