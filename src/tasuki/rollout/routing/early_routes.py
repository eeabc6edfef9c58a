"""Lets a release be routed and installed during the outage of its last switches, and not after it.

An *early* generation is laid as if some switches that are being reprogrammed were back, and names them in
`Generation.loading`. The other nodes install it at once. A loading switch takes no write, so it gets its
banks and routes when its outage has ended, and only then binds its links.

This needs no new argument for safety. An early generation is pending like any other, and is committed only
once all its nodes are in service and ready. It must just never keep a deployment from other routes. So it is
void as soon as the current generation needs replacing, or one of those switches is late.
"""

from dataclasses import replace

from tasuki.place import Outage
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.view.situation import Situation


def switches_to_count_on(situation: Situation, release: Release) -> frozenset[str]:
    """Return the loading switches that will be back when a release's own are, if those are all it lacks."""
    own = set()
    for segment, copy in release.copies():
        switch = copy.switch
        if segment.id in situation.state.node(switch).segments and _is_on_time(situation, switch):
            own.add(switch)
        elif not copy.late and not (situation.in_service(switch) and segment.id in situation.loaded(switch)):
            return frozenset()
    if not own:
        return frozenset()
    latest_s = max(due_s(situation, switch) for switch in own) + situation.policy.same_wave_s
    others = (each for each in situation.reprogramming() if due_s(situation, each) <= latest_s)
    return frozenset(switch for switch in others if _is_on_time(situation, switch))


def still_loading(situation: Situation, pending: Generation) -> frozenset[str]:
    """Return the switches for whose outage a generation may go on waiting."""
    return frozenset(switch for switch in pending.loading if _is_on_time(situation, switch))


def has_a_rejected_pipeline(situation: Situation, pending: Generation) -> bool:
    """Say whether a switch that a generation counted on is back without the pipeline that it was to load."""
    back = filter(situation.in_service, pending.loading)
    reports, state = situation.observed.reports, situation.state
    return any(reports[switch].pipeline != state.node(switch).pipeline.number for switch in back)


def hosts(situation: Situation, release: Release, back: frozenset[str]) -> tuple[tuple[str, ...], ...]:
    """Return what `Situation.hosts` will, once these switches are back."""
    rows = []
    for segment, copies, ready in zip(
        release.chain.segments, release.placement.copies, situation.hosts(release), strict=True
    ):
        coming = {
            each for each in back & release.switches if segment.id in situation.state.node(each).segments
        }
        rows.append(tuple(copy.switch for copy in copies if copy.switch in ready or copy.switch in coming))
    return tuple(rows)


def outage(situation: Situation, back: frozenset[str]) -> Outage:
    present = situation.outage()
    return replace(present, nodes=present.nodes - back)


def due_s(situation: Situation, switch: str) -> float:
    """Return when the last reprogramming of a switch ends, if it began as soon as it was ordered."""
    return (
        situation.state.node(switch).ordered_s + situation.fabric.switches[switch].model.reprogram_ms / 1000
    )


def _is_on_time(situation: Situation, switch: str) -> bool:
    """Say whether a switch is being reprogrammed, and can be expected back in service when that is due."""
    node = situation.state.node(switch)
    if node.admin_state is not AdminState.REPROGRAMMING or node.is_restarting or not situation.up(switch):
        return False
    is_late = not node.ordered_s <= situation.now_s < due_s(situation, switch) + situation.policy.late_after_s
    return not is_late and switch not in situation.state.requested()
