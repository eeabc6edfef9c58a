"""What an edit or a maintenance would do, worked out on a draft that is then thrown away."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace

from tasuki.fabric import Reason
from tasuki.forwarding import LoadedSegment
from tasuki.place import Chain, Placement
from tasuki.rollout.facts.room import copies_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Release
from tasuki.rollout.steps import switches

STEP_S = 0.15
"""About how long it takes to install a generation, commit it, and see the last one close."""


@dataclass(frozen=True, slots=True)
class RolloutForecast:
    switches: tuple[str, ...]
    detoured: tuple[Deployment, ...]
    waves: int
    expected_s: float


@dataclass(frozen=True, slots=True)
class DrainForecast:
    drained: tuple[str, ...]
    blocked: dict[str, tuple[Reason, ...]]
    stranded: dict[str, tuple[Reason, ...]]


def forecast_rollout(situation: Situation, chain: Chain, placement: Placement) -> RolloutForecast:
    """Late copies are loaded after the flip, so they are drained too but cost no time before it."""
    lacking = [
        copy
        for segment, copies in zip(chain.segments, placement.copies, strict=True)
        for copy in copies
        if segment.id not in situation.loaded(copy.switch)
    ]
    names = sorted({copy.switch for copy in lacking})
    waves = list(_waves(situation, sorted({copy.switch for copy in lacking if not copy.late})))
    models = [[situation.fabric.switches[switch].model for switch in wave] for wave in waves]
    waves_s = sum(STEP_S + max(model.reprogram_ms for model in wave) / 1000 for wave in models)
    return RolloutForecast(tuple(names), crossing(situation, names), len(waves), STEP_S + waves_s)


def _waves(situation: Situation, waiting: list[str]) -> Iterator[set[str]]:
    """No wave takes all the copies of a segment, or all the switches of an endpoint in use."""
    needs = switches.needs_by_switch(situation)
    while waiting:
        wave = {waiting[0]}
        for switch in waiting:
            if not any(group - wave == {switch} for _, group in needs.get(switch, ())):
                wave.add(switch)
        yield wave
        waiting = [switch for switch in waiting if switch not in wave]


def crossing(situation: Situation, names: Collection[str]) -> tuple[Deployment, ...]:
    """The deployments whose packets cross any of these switches now."""
    state = situation.state
    return tuple(
        deployment
        for deployment in state.deployments.values()
        if (current := state.current(deployment.id)) and not current.routing.carrying.isdisjoint(names)
    )


def suppose_moved(draft: Situation, deployment: Deployment, old: Release, placement: Placement) -> None:
    """Edits the draft as if the deployment's copies had been rebuilt, and served, where `placement` says."""
    state = draft.state
    release = replace(old, serial=state.next_serial(), placement=placement, created_s=draft.now_s)
    state.releases[release.serial] = release
    is_to_serve = old is state.next_release(deployment)
    if old.serial == deployment.target:
        draft.update_deployment(deployment, target=release.serial)
    if not is_to_serve:
        return
    draft.update_deployment(deployment, interim=None, serving=release.serial)
    for segment, program, copy in copies_of(release):
        pipeline = state.node(copy.switch).pipeline
        segments = (*pipeline.segments, LoadedSegment(segment.id, program, copy.layout))
        draft.update_node(copy.switch, pipeline=replace(pipeline, segments=segments))


def forecast_drain(draft: Situation, names: Collection[str]) -> DrainForecast:
    """Lets the planner claim the switches, in a draft with the maintenance and its moves."""
    for switch in names:
        draft.update_node(switch, tried_s=0.0)
    state = switches.claim(draft).state
    nodes = {switch: state.node(switch) for switch in names}
    pending = ((d, state.pending(d.id)) for d in state.deployments.values())
    return DrainForecast(
        drained=tuple(switch for switch, node in nodes.items() if node.duty is not Duty.IN),
        blocked={switch: node.blocked for switch, node in nodes.items() if node.duty is Duty.IN},
        stranded={d.name: new.routing.stranded for d, new in pending if new and new.routing.stranded},
    )
