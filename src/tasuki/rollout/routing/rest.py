"""The fabric at rest: every rollout that can finish has finished, and every temporary detour has ended.

Each rollout and each detour holds room twice over, so on full links much that fails beside them would succeed
at rest. A failure is therefore final only at rest. Until then, the request that has failed has the *right of
way*: new work waits, and detours end at once. Without that, steady edits would never let the fabric come to
rest.
"""

from collections.abc import Callable
from dataclasses import replace

from tasuki.forwarding import NodeReport
from tasuki.place import Placement
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import TableToken
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.room import wanted_by, wanted_segments
from tasuki.rollout.model.state import link_ends
from tasuki.rollout.routing.schedule import holds_unscheduled_room
from tasuki.rollout.view.jobs import Outcome, Procedure, until
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.observed import Observed
from tasuki.rollout.view.situation import Situation


def what_is_back(situation: Situation, generation: Generation) -> set[str]:
    """Return the nodes and links that a generation had to do without, and that have returned.

    A link has not returned while one of its ends is down.
    """
    state, observed = situation.state, situation.observed
    nodes = situation.fabric.neighbours.keys() & generation.missing
    back = (observed.reports.keys() & nodes).difference(observed.down).difference(state.nodes.out_of_service)
    links = (generation.missing - nodes).difference(state.hold_downs)
    return back.union(link for link in links if link_ends(link).isdisjoint(observed.down))


def are_routes_at_rest(situation: Situation, *, besides: str | None = None) -> bool:
    """Say whether no switch is away for a moment, and no deployment's routes are about to change."""
    deployments = [each for each in unsettled_deployments(situation.state) if each.id != besides]
    return not situation.reprogramming() and not any(is_between_routes(situation, d) for d in deployments)


def is_at_rest(situation: Situation, *, stalled: str | None = None) -> bool:
    """Say whether no deployment holds room that will be released by itself, and no switch is expected back.

    The rollout of a deployment that is known to be `stalled` is not expected to end.
    """
    if just_failed(situation):
        return False
    deployments = [each for each in unsettled_deployments(situation.state) if each.id != stalled]
    return are_routes_at_rest(situation) and not any(_is_rolling_out(situation, d) for d in deployments)


def flips_awaiting_rest(situation: Situation) -> set[str]:
    """Return the deployments whose flip has failed only while routes were not at rest.

    They have the right of way, and are not placed again yet. Beside a failure, rest may be long in coming.
    """
    state, policy, waiting = situation.state, situation.policy, set()
    patience_s = policy.wait_for_rest_s if situation.observed.down else policy.stalled_after_s
    for name, setback in situation.memory.routes.items():
        deployment = state.deployments.get(name) if setback.may_pass else None
        coming = state.next_release(deployment) if deployment else None
        if deployment and coming and coming.serial != deployment.serving:
            is_in_time = situation.now_s < max(setback.first_s, coming.created_s) + patience_s
            if is_in_time and all(situation.up(port.endpoint) for port in coming.chain.service.ports):
                waiting.add(name)
    return waiting


def is_off_its_reservation(situation: Situation, generation: Generation) -> bool:
    """Say whether routes that go round nothing hold room on links beyond what their release has reserved.

    They were laid while another's repair had their own room. They go back once the room is wanted.
    """
    release = situation.state.release(generation.release)
    if release is None or generation.missing or generation.hosts != release.hosts:
        return False
    return holds_unscheduled_room(situation.state, generation.deployment, release, generation.routing)


def may_links_come_free(situation: Situation) -> bool:
    """Say whether some routes are off their reservation, and have yet to try to go back."""
    newest, failed = situation.state.newest_generations(), situation.memory.routes
    return any(
        name not in failed and is_off_its_reservation(situation, each) for name, each in newest.items()
    )


def is_link_room_wanted(situation: Situation, *, besides: str) -> bool:
    """Say whether anything has the right of way, or has failed for want of room on a link."""
    state, memory = situation.state, situation.memory
    failures = (
        *(node.blocked for node in state.nodes.blocked.values()),
        *(state.deployments[name].stuck for name in memory.moves.keys() & state.deployments.keys()),
        *(setback.reasons for name, setback in memory.routes.items() if name != besides),
    )
    return bool(memory.awaiting_rest) or any(r.code == "link_capacity" for each in failures for r in each)


def at_rest(given: Situation, *, stalled: str | None = None) -> Situation:
    """Return a draft of how things will be at rest. It is for trying placements on, and never stored."""
    situation = replace(given.draft(), is_at_rest_by_supposition=True)
    if returning := just_failed(given):
        down = {name: since_s for name, since_s in given.observed.down.items() if name not in returning}
        situation = replace(situation, observed=replace(given.observed, down=down, pipelines=TableToken()))
    state = situation.state
    if returning or not given.switches_to_avoid() - state.requested():
        _unblock(situation)
    for deployment in unsettled_deployments(given.state):
        is_rolling_out = deployment.id != stalled and _is_rolling_out(situation, deployment)
        if is_rolling_out or is_between_routes(situation, deployment):
            for generation in state.generations_of(deployment.id):
                del state.generations[generation.number]
        if deployment.target is None:
            del state.deployments[deployment.id]
        elif is_rolling_out and (coming := state.next_release(deployment)):
            situation.update_deployment(deployment, serving=coming.serial, interim=None)
    for switch in given.reprogramming():
        if situation.admin_state(switch) is AdminState.REPROGRAMMING:
            situation.transition(switch, Cause.LOADING_ENDED)
        situation.transition(switch, Cause.RELEASED)
    for switch, segments in wanted_segments(state).items():
        node = state.node(switch)
        if not node.blocked and not node.segments.issuperset(segments):
            situation.update_node(switch, pipeline=replace(node.pipeline, segments=tuple(segments.values())))
    return situation


def _unblock(draft: Situation) -> None:
    """Forget which switches could not be drained for a rollout. Only a failure causes that, and it passes."""
    for switch in draft.state.nodes.blocked.keys() - draft.state.requested():
        draft.update_node(switch, blocked=())


def unhealed(situation: Situation) -> set[str]:
    """Name the nodes that are down or that a failure has left blocked, and the links that are held down.

    A switch under maintenance is away at the operator's request, and is not expected back.
    """
    state = situation.state
    return {*situation.observed.down, *state.nodes.blocked, *state.hold_downs} - state.requested()


def healed(given: Situation) -> Situation:
    """Return a draft of how things will be at rest once every failure has healed, however old it is."""
    draft, failed = given.draft(), unhealed(given)
    state, observed = draft.state, given.observed
    for link in list(state.hold_downs):
        del state.hold_downs[link]
    for deployment in unsettled_deployments(given.state):
        draft.update_deployment(deployment, stuck=(), stuck_release=None)
    reports = observed.outlines.copy()
    for node in failed & observed.down.keys():
        reports[node] = NodeReport(boot="", sequence=0, pipeline=state.node(node).pipeline.number)
    down = {node: since_s for node, since_s in observed.down.items() if node not in failed}
    observed = Observed(reports=reports, outlines=reports, down=down)
    return at_rest(replace(draft, observed=observed, memory=Memory(faults=given.memory.faults)))


def suppose_moved(draft: Situation, deployment: Deployment, old: Release, placed: Release) -> None:
    """Edit a draft as if a release that was `placed` again had been loaded, and had taken over from `old`."""
    state = draft.state
    new = replace(placed, serial=state.next_serial(), created_s=draft.now_s, detour_load={}, detour_routes=())
    state.releases[new.serial] = new
    if old.serial == deployment.target:
        draft.update_deployment(deployment, target=new.serial)
    if old is state.next_release(deployment) or old.serial == deployment.serving:
        draft.update_deployment(deployment, interim=None, serving=new.serial, stuck=(), stuck_release=None)
        for switch, segment in wanted_by(None, new):
            pipeline = state.node(switch).pipeline
            draft.update_node(switch, pipeline=replace(pipeline, segments=(*pipeline.segments, segment)))


def suppose_live(
    draft: Situation, deployment: Deployment, version: int, build: Build, placement: Placement
) -> None:
    """Edit a draft as if a version had been rolled out to this placement, and all else of it had gone."""
    state, release = draft.state, Release(0, version, build, placement, draft.now_s)
    for generation in state.generations_of(deployment.id):
        del state.generations[generation.number]
    afresh = Deployment(
        deployment.id, deployment.name, deployment.tenant, version, release.serial, release.serial
    )
    state.deployments[afresh.id], state.releases[release.serial] = afresh, release
    suppose_moved(draft, afresh, release, release)
    del state.releases[release.serial]


def until_free(
    now: Callable[[], Situation],
    deadline_s: float,
    is_free: Callable[[], bool] = lambda: False,
    *,
    stalled: str | None = None,
) -> Procedure[None]:
    """Wait until some room is free, or else until it is no use: the fabric is at rest, or the time is up."""
    yield from until(lambda: now().now_s >= deadline_s or is_at_rest(now(), stalled=stalled) or is_free())


class RightOfWay:
    """The queue of edits and moves that are known to fit at rest. The queue of switches is in `claims.py`."""

    def __init__(self, now: Callable[[], Situation]) -> None:
        self._now = now
        self._line: list[object] = []

    def take(self, deployment: str, work: Procedure[Outcome]) -> Procedure[Outcome]:
        """Do some work once all work ahead of it in the queue is done.

        Meanwhile, temporary detours end at once.
        """
        awaiting_rest = self._now().memory.awaiting_rest
        self._line.append(work)
        try:
            yield from until(lambda: self._line[0] is work)
            awaiting_rest[deployment] = self._now().now_s
            return (yield from work)
        finally:
            if self._line[0] is work:
                awaiting_rest.pop(deployment, None)
            self._line.remove(work)

    def give_way(self) -> Procedure[None]:
        """Wait until the queue is empty, and room that has come back has been offered to the failed moves.

        Both waits are bounded, so that one tenant cannot stall the others.
        """
        began_s, policy, now = self._now().now_s, self._now().policy, self._now
        yield from until(lambda: not self._line or now().now_s >= began_s + policy.give_way_s)
        yield from until(lambda: not owed_room(now()) or now().now_s >= began_s + policy.wait_for_rest_s)


def is_stalled(situation: Situation, deployment: Deployment, release: Release) -> bool:
    """Say whether some segment of a release can get no copy to run on, or its flip finds no routes."""
    requested = situation.state.requested()
    failed = situation.switches_to_avoid() - requested
    undrainable = situation.state.nodes.blocked.keys() - requested
    for segment, hosts in zip(release.chain.segments, release.hosts, strict=True):
        never_loaded = {each for each in undrainable & set(hosts) if segment.id not in situation.loaded(each)}
        if set(hosts) <= failed | never_loaded:
            return True
    return release.serial != deployment.serving and deployment.id in situation.memory.routes


def what_withholds_room(situation: Situation) -> frozenset[str]:
    return situation.hindrances().union(situation.observed.down.keys() & situation.fabric.switches.keys())


def owed_room(situation: Situation) -> set[str]:
    """Return the deployments whose move has failed before a switch came back, or a deployment went.

    What is acknowledged has the first claim on that room. A spare copy may otherwise never get any.
    """
    lacking = situation.memory.lacking_room
    withholding = what_withholds_room(situation) if lacking else frozenset()
    is_stopped = situation.state.stop is not None  # No move is tried then.
    return {name for name, earlier in lacking.items() if not (is_stopped or earlier <= withholding)}


def just_failed(situation: Situation) -> set[str]:
    """Return the switches that are down, and have not been for long enough to be given up."""
    down = situation.observed.down.keys() & situation.fabric.switches.keys()
    return (down & situation.observed.reports.keys()) - situation.switches_to_avoid()


def is_between_routes(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment is changing its routes, rides out an outage, or can now leave its detour."""
    generations = situation.state.generations_of(deployment.id)
    running = [generation for generation in generations if generation.stage is not Stage.CLOSED]
    if len(running) != 1:
        return bool(running)
    could_not_leave = deployment.id in situation.memory.routes
    return running[0].stage is Stage.PENDING or (
        bool(running[0].ride or what_is_back(situation, running[0])) and not could_not_leave
    )


def _is_rolling_out(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment is on its way to another release or to deletion, with no known obstacle."""
    state = situation.state
    coming = state.next_release(deployment)
    if coming is state.release(deployment.serving) or deployment.is_stuck_on(coming):
        return False
    away = state.requested().union(situation.observed.down, state.nodes.blocked)
    return coming is None or coming.switches.isdisjoint(away)
