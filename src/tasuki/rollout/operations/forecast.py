"""What an edit or a maintenance would do, worked out on a draft that is then thrown away."""

import heapq
from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from statistics import median_low
from typing import NamedTuple

from tasuki.fabric import Reason, Refusal
from tasuki.place import Chain, Placement, lacks_room
from tasuki.rollout import intent
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.admitting.making_room import RoomPlan
from tasuki.rollout.admitting.place_jobs import ReleaseMove
from tasuki.rollout.admitting.submissions import subject_of
from tasuki.rollout.draining import displacing
from tasuki.rollout.draining.claims import claim
from tasuki.rollout.draining.necessities import needs_by_switch
from tasuki.rollout.draining.patience import is_overruled
from tasuki.rollout.draining.wanted_moves import wanted_moves
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.state import Maintenance, State
from tasuki.rollout.operations.deadlines import STOPPED
from tasuki.rollout.rehearsing.rehearsal import granted_switches
from tasuki.rollout.rehearsing.rollouts import Rehearsal
from tasuki.rollout.routing import early_routes, rest, spares
from tasuki.rollout.routing.phases import phases_of
from tasuki.rollout.view import backups
from tasuki.rollout.view.jobs import Compiled, Procedure, in_worker, run_here
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.situation import Situation

_USUAL_GENERATION_S = 0.15
"""How long it takes to install a generation and flip to it, until some edit has been timed."""
_VERSIONS_TO_LEARN_FROM = 5
_FEWEST_OWN_VERSIONS = 2
_LINKS_SHOWN = 5

Reasons = dict[str, tuple[Reason, ...]]


@dataclass(frozen=True, slots=True)
class RolloutForecast:
    switches: tuple[str, ...]
    detoured: tuple[Deployment, ...]
    waves: int
    expected_s: float
    warnings: tuple[Reason, ...]


class ReservedLink(NamedTuple):
    ends: tuple[str, str]
    mbps: float
    capacity_mbps: float


@dataclass(frozen=True, slots=True)
class DrainForecast:
    """`drained` and `blocked` are of switches. The rest are of deployments, by name.

    The `degraded` would lack a spare when the switches are granted.
    """

    drained: tuple[str, ...]
    blocked: Reasons
    moved: tuple[str, ...]
    detoured: tuple[str, ...]
    stuck: Reasons
    stranded: Reasons
    degraded: tuple[str, ...] = ()
    fullest_links: tuple[ReservedLink, ...] = ()


def forecast_rollout(situation: Situation, chain: Chain, placement: Placement) -> RolloutForecast:
    """Say which switches an edit would drain, and how long it would take to go live."""
    lacking, early = set(), set()
    for segment, copies in zip(chain.segments, placement.copies, strict=True):
        for copy in copies:
            if segment.id not in situation.loaded(copy.switch):
                lacking.add(copy.switch)
                if not copy.late:  # Late copies are loaded after the flip, and cost no time before it.
                    early.add(copy.switch)
    waves = list(_waves(situation, sorted(early)))
    expected_s = generation_s = _generation_s(situation.state, chain.name)
    for wave in waves:
        expected_s += max(_time_to_load_s(situation, switch, generation_s) for switch in wave)
    warnings = backups.spent_by(situation, chain, placement)
    return RolloutForecast(
        tuple(sorted(lacking)), _crossing(situation, lacking), len(waves), expected_s, warnings
    )


def _generation_s(state: State, name: str) -> float:
    """Return how long the latest edits took to install and flip: the deployment's own, or else anyone's.

    That depends on its rows and registers, and on the machines. First versions often come in crowds, and
    say little about either.
    """
    known = state.named(name)
    timed = [
        each for each in state.versions.values() if each.number > 1 and each.arrived_s and each.flipped_s
    ]
    own = [version for version in timed if known and version.deployment == known.id]
    timed = own if len(own) >= _FEWEST_OWN_VERSIONS else timed
    latest = heapq.nlargest(_VERSIONS_TO_LEARN_FROM, timed, key=lambda version: version.acknowledged_s)
    taken_s = [phases["install"] + phases["flip"] for phases in map(phases_of, latest) if "flip" in phases]
    return median_low(taken_s) if taken_s else _USUAL_GENERATION_S


def _time_to_load_s(situation: Situation, switch: str, generation_s: float) -> float:
    """Any outage under way must end first, and routes that cross the switch must be replaced."""
    waiting_s = generation_s if situation.state.generations.on(switch) else 0.0
    if situation.admin_state(switch) is AdminState.REPROGRAMMING:
        waiting_s = max(0.0, early_routes.due_s(situation, switch) - situation.now_s)
    return waiting_s + situation.fabric.switches[switch].model.reprogram_ms / 1000


def _waves(situation: Situation, waiting: list[str]) -> Iterator[set[str]]:
    """Group switches so that no wave takes a last copy, a rack's last switch, or a backup that turns keep."""
    needs = run_here(needs_by_switch(situation, waiting), situation.network)
    groups = backups.alternatives_by_switch(situation, waiting)
    while waiting:
        wave = {waiting[0]}
        for switch in waiting:
            is_needed = any(need.is_unmet_without(switch, wave) for need in needs.get(switch, ()))
            if not (is_needed or backups.should_await_a_return(groups.get(switch, ()), wave, wave)):
                wave.add(switch)
        yield wave
        waiting = [switch for switch in waiting if switch not in wave]


def _crossing(situation: Situation, names: Collection[str]) -> tuple[Deployment, ...]:
    """Return the deployments whose packets cross any of these switches now."""
    crossing = []
    for deployment in situation.state.deployments.values():
        current = situation.state.current(deployment.id)
        if current and not current.routing.carrying.isdisjoint(names):
            crossing.append(deployment)
    return tuple(crossing)


def forecast_drain(
    present: Situation, name: str, names: tuple[str, ...], *, allow_drops: bool
) -> Procedure[DrainForecast]:
    """Move the copies and claim the switches, with the real placer, rehearsal and planner."""
    if present.state.stop:
        asked = intent.request_maintenance(present, name, names, tenancy.OPERATOR, allow_drops=allow_drops)
        granted = tuple(s for s in names if asked.node(s).admin_state is AdminState.DRAINED)
        return DrainForecast(granted, {s: (STOPPED,) for s in names if s not in granted}, (), (), {}, {})
    draft, moved, stuck = yield from suppose_vacated(
        _without_deleted(present), name, names, allow_drops=allow_drops
    )
    claimed = yield from claim(draft)
    if moves := _second_moves(claimed, stuck):
        yield from _suppose_moves(claimed, moves, moved, stuck)
        claimed.memory.drains.clear()
        claimed = yield from claim(claimed)
    state = claimed.state
    blocked = {s: state.node(s).blocked for s in names if claimed.admin_state(s) is AdminState.IN_SERVICE}
    if waiting := [switch for switch, reasons in blocked.items() if not reasons]:
        blocked |= yield from in_worker(claimed, partial(_harms_at_rest, waiting, state.maintenance[name]))
    drained = tuple(switch for switch in names if not blocked.get(switch))
    stranded = {}
    for deployment in state.deployments.values():
        if (pending := state.pending(deployment.id)) and pending.routing.stranded:
            stranded[deployment.name] = pending.routing.stranded
    rerouted = {name for name in moved if _keeps_its_copies(name, present.state, state)}
    return DrainForecast(
        drained=drained,
        blocked={switch: reasons for switch, reasons in blocked.items() if reasons},
        moved=tuple(sorted(moved - rerouted)),
        detoured=tuple(sorted(rerouted.union(each.name for each in _crossing(present, drained)))),
        stuck=stuck,
        stranded=stranded,
        degraded=tuple(sorted(_lacking_copies(claimed, frozenset(drained)))),
        fullest_links=(yield from in_worker(claimed, _fullest_links)),
    )


def _keeps_its_copies(name: str, before: State, after: State) -> bool:
    """Say whether a deployment that is placed again gets only other routes, as round a drained link."""
    old, new = (
        [
            {(segment.id, copy.switch) for segment, copy in release.copies()}
            for release in state.releases_of(deployment)
        ]
        for state in (before, after)
        if (deployment := state.named(name))
    )
    return all(copies in old for copies in new)


def _second_moves(claimed: Situation, stuck: Reasons) -> dict[str, ReleaseMove]:
    """Give the moves of paused versions that hold the drain up, and those that such a version obstructed."""
    moves = wanted_moves(claimed)
    obstructed = {name for name, reasons in stuck.items() if reasons[0].code == "rollout"}
    first = {key: move for key, move in moves.items() if move.afresh}
    return first | {key: move for key, move in moves.items() if move.old.chain.name in obstructed}


def _lacking_copies(claimed: Situation, drained: frozenset[str]) -> Iterator[str]:
    away = granted_switches(claimed) | drained
    for deployment in claimed.state.deployments.values():
        if serving := claimed.state.release(deployment.serving):
            in_reach = backups.copies_in_reach(claimed.network, serving, away)
            if min(map(len, in_reach)) < serving.chain.service.copies:
                yield deployment.name


def _fullest_links(claimed: Situation) -> tuple[ReservedLink, ...]:
    """Add up the routes that the deployments would settle on, without the switches that are granted."""
    rehearsal, load = Rehearsal(claimed, granted_switches(claimed)), Counter[tuple[str, str]]()
    for deployment in claimed.state.deployments.values():
        if serving := claimed.state.release(deployment.serving):
            load.update(rehearsal.healed_routes(deployment.id, serving).load)
    links = [
        ReservedLink(each, mbps, claimed.fabric.capacity_mbps[each]) for each, mbps in load.items() if mbps
    ]
    return tuple(heapq.nlargest(_LINKS_SHOWN, links, key=lambda each: each.mbps / each.capacity_mbps))


def _without_deleted(present: Situation) -> Situation:
    """Return a draft in which the routes of deleted deployments have closed, as a real drain would await."""
    draft = present.draft()
    for deployment in unsettled_deployments(present.state):
        if deployment.target is None:
            for generation in present.state.generations_of(deployment.id):
                del draft.state.generations[generation.number]
            del draft.state.deployments[deployment.id]
    return draft


def _harms_at_rest(switches: list[str], request: Maintenance, claimed: Situation) -> Reasons:
    """Judge the switches that the planner would try only after rollouts, or after other switches."""
    calm, harms = rest.at_rest(claimed), {}
    absent = granted_switches(calm)
    for switch in switches:
        reasons = Rehearsal(calm, absent).harm_of_draining(switch)
        harms[switch] = tuple(reason for reason in reasons if not is_overruled(reason, request))
        absent |= set() if harms[switch] else {switch}
    return harms


def suppose_vacated(
    present: Situation, name: str, names: tuple[str, ...], *, allow_drops: bool = False
) -> Procedure[tuple[Situation, set[str], Reasons]]:
    """Return a draft with no copies on these switches, and the deployments that moved and could not."""
    asked = intent.request_maintenance(present, name, names, tenancy.OPERATOR, allow_drops=allow_drops)
    draft = replace(
        present,
        state=asked,
        memory=Memory(),
        policy=replace(present.policy, wait_for_rest_s=0, wait_for_room_s=0),
    )
    moved, stuck = set[str](), dict[str, tuple[Reason, ...]]()
    cornered = {key: move for key, move in wanted_moves(draft).items() if move.without_spares}
    yield from _suppose_moves(draft, cornered, moved, stuck)
    others = {key: move for key, move in wanted_moves(draft).items() if move.old.chain.name not in stuck}
    yield from _suppose_moves(draft, others, moved, stuck)
    return draft, moved, stuck


def _suppose_moves(
    draft: Situation, moves: dict[str, ReleaseMove], moved: set[str], stuck: Reasons
) -> Procedure[None]:
    """The moves that fit free room go first. They begin at once, while the others are still searching."""
    made = set[str]()
    for insists, (key, move) in product((False, True), moves.items()):
        deployment = draft.state.deployments[key]
        if deployment.name in made:
            continue  # The deployment has moved already, if only to make room for another.
        outcome = yield from _suppose_move(draft, deployment, move, insists=insists)
        if not isinstance(outcome, Refusal):
            made.update(outcome)
            stuck.pop(deployment.name, None)
            _suppose_routes_closed(draft, deployment.id)
        elif insists:
            stuck[deployment.name] = outcome.reasons
            draft.update_deployment(deployment, stuck=outcome.reasons, stuck_release=move.old.serial)
    moved |= made


def _suppose_routes_closed(draft: Situation, name: str) -> None:
    """Drop the routes of a deployment that has moved clear of the drain. They hold its old room and cells."""
    state = draft.state
    serving = state.release(state.deployments[name].serving)
    if serving and state.requested().isdisjoint(serving.placement.route_entries):
        for generation in state.generations_of(name):
            if generation.release != serving.serial:
                del state.generations[generation.number]


def _suppose_move(
    draft: Situation, deployment: Deployment, move: ReleaseMove, *, insists: bool
) -> Procedure[list[str] | Refusal]:
    """Try what `Upkeep` would, and edit the draft as if that had ended. Name the deployments that moved."""
    admission, old = Admission(lambda: draft, 1), move.old

    def decide(build: Build, situation: Situation, placement: Placement) -> State | Refusal:
        return intent.rearrange(situation, old, build, placement, "")

    def fit(compiled: Compiled) -> Procedure[State | Refusal]:
        deciding = partial(decide, compiled.build)
        return admission.placer.place(
            deployment.id, compiled.build.chain, deciding, move=move, dry=True, may_wait=False
        )

    outcome = yield from fit(whole := Compiled(old.build, {}))
    if isinstance(outcome, Refusal) and not insists:
        return outcome
    if isinstance(outcome, Refusal) and move.without_spares:
        if plan := (yield from in_worker(draft, partial(displacing.find_plan, deployment.id, move))):
            return _suppose_room_made(draft, deployment, old, plan)
    elif isinstance(outcome, Refusal) and spares.is_room_scarce(draft):
        return outcome  # The searches for all such spares would take minutes.
    if isinstance(outcome, Refusal) and not move.successor:
        outcome = yield from admission.fitter.fit_in_pieces(
            subject_of(draft.state, deployment, old), whole, fit, outcome
        )
    if isinstance(outcome, Refusal) and not move.successor:
        subject = subject_of(draft.state, deployment, old)
        plan = (
            (yield from admission.fitter.room_maker(subject, decide).plan(old.build))
            if lacks_room(outcome)
            else None
        )
        if plan:
            return _suppose_room_made(draft, deployment, old, plan)
        outcome = yield from admission.fitter.first_split_that_fits(subject, fit)
    if isinstance(outcome, Refusal):
        return outcome
    for serial in draft.state.releases.keys() & outcome.releases.keys():
        if outcome.releases[serial] is not draft.state.releases[serial]:  # It may have other layouts.
            draft.state.releases[serial] = outcome.releases[serial]
    old = draft.state.releases[old.serial]
    rest.suppose_moved(draft, deployment, old, outcome.releases[max(outcome.releases)])
    return [deployment.name]


def _suppose_room_made(draft: Situation, deployment: Deployment, old: Release, plan: RoomPlan) -> list[str]:
    moved = []
    for move in plan.moves:
        other = draft.state.deployments[move.deployment]
        release = draft.state.target(other)
        placed = replace(release, build=move.compiled.build, placement=move.placement)
        rest.suppose_moved(draft, other, release, placed)
        moved.append(other.name)
    latest = draft.state.deployments[deployment.id]
    rest.suppose_moved(draft, latest, draft.state.target(latest), replace(old, placement=plan.placement))
    return [*moved, deployment.name]
